//! What a service manager, a reverse proxy and a page of another origin need from a node.

use anyhow::{Context, Result};
use handoff_devnet::Signal;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::cluster::{Cluster, LONG_EPOCH_MS, wait_until};

async fn send_bytes(cluster: &Cluster, bytes: &[u8]) -> Result<TcpStream> {
    let address = cluster.get_node(0).get_url().trim_start_matches("http://");
    let mut stream = TcpStream::connect(address).await?;
    stream.write_all(bytes).await?;
    Ok(stream)
}

/// Returns the responses to `requests`, the last of which must close the connection.
async fn exchange_bytes(cluster: &Cluster, requests: &[u8]) -> Result<String> {
    let mut text = String::new();
    send_bytes(cluster, requests).await?.read_to_string(&mut text).await?;
    Ok(text)
}

#[tokio::test(flavor = "multi_thread")]
async fn sighup_does_not_stop_a_node() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    cluster.send_signal(&[0], Signal::HUP)?;
    let log_path = cluster.nodes[0].get_log_path();
    wait_until(async || std::fs::read_to_string(&log_path).is_ok_and(|log| log.contains("SIGHUP")))
        .await?;
    wait_until(async || cluster.get_node(0).check_readiness().await.is_ok()).await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_early_refusal_leaves_the_connection_usable() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let body = " ".repeat(1 << 20);
    for (path, expected_status) in [("/v1/transactions/batch?other=1", 400), ("/missing", 404)] {
        let requests = format!(
            "POST {path} HTTP/1.1\r\ncontent-length: {}\r\n\r\n{body}\
             GET /health/live HTTP/1.1\r\nconnection: close\r\n\r\n",
            body.len()
        );
        let text = exchange_bytes(&cluster, requests.as_bytes()).await?;
        let (first, _) = text.split_once("HTTP/1.1 200").context("one response is missing")?;
        assert!(first.starts_with(&format!("HTTP/1.1 {expected_status}")), "{text}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn only_configured_origins_may_read_responses() -> Result<()> {
    let allowed_origin = "https://wallet.example";
    let cluster = Cluster::start_with_config(LONG_EPOCH_MS, |config| {
        config.cors_origins = vec![allowed_origin.into()];
    })
    .await?;
    for request in ["GET /v1/status", "GET /missing", "OPTIONS /v1/transactions"] {
        for origin in [allowed_origin, "https://other.example"] {
            let head =
                format!("{request} HTTP/1.1\r\norigin: {origin}\r\nconnection: close\r\n\r\n");
            let text = exchange_bytes(&cluster, head.as_bytes()).await?;
            let header = format!("access-control-allow-origin: {origin}\r\n");
            assert_eq!(text.contains(&header), origin == allowed_origin, "{request}: {text}");
            let has_allowed_headers = text.contains("allow-headers: authorization,content-type");
            assert_eq!(has_allowed_headers, request.starts_with("OPTIONS"), "{request}: {text}");
        }
    }
    Ok(())
}
