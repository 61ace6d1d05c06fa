//! The command behind a TLS proxy that requires basic authentication, and through `HTTPS_PROXY`.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::Result;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::pki_types::PrivateKeyDer;

use crate::cluster::{Cluster, LONG_EPOCH_MS};
use crate::command::build_command;

/// The base64 encoding of `user:secret/1`.
const EXPECTED_HEADER: &str = "authorization: Basic dXNlcjpzZWNyZXQvMQ==\r\n";

async fn forward_connection(acceptor: TlsAcceptor, stream: TcpStream, node: String) -> Result<()> {
    let (mut stream, mut head) = (BufReader::new(acceptor.accept(stream).await?), String::new());
    while stream.read_line(&mut head).await? > "\r\n".len() {}
    if !head.contains(EXPECTED_HEADER) {
        stream
            .write_all(
                b"HTTP/1.1 401 Unauthorized\r\nconnection: close\r\ncontent-length: 0\r\n\r\n",
            )
            .await?;
        return Ok(stream.shutdown().await?);
    }
    let mut upstream = TcpStream::connect(node).await?;
    upstream.write_all(head.as_bytes()).await?;
    tokio::io::copy_bidirectional(&mut stream, &mut upstream).await?;
    Ok(())
}

/// Tunnels one connection to `target`, and returns the head of its `CONNECT` request.
async fn tunnel_connection(listener: TcpListener, target: SocketAddr) -> Result<String> {
    let (mut stream, mut head) = (BufReader::new(listener.accept().await?.0), String::new());
    while stream.read_line(&mut head).await? > "\r\n".len() {}
    stream.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await?;
    let mut upstream = TcpStream::connect(target).await?;
    tokio::spawn(async move { tokio::io::copy_bidirectional(&mut stream, &mut upstream).await });
    Ok(head)
}

#[tokio::test(flavor = "multi_thread")]
async fn credentials_are_sent_over_verified_tls_and_never_printed() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let directory = cluster.directory.path();
    let generate_certificate = || rcgen::generate_simple_self_signed(["127.0.0.1".into()]);
    let certified = generate_certificate()?;
    std::fs::write(directory.join("proxy.pem"), certified.cert.pem())?;
    std::fs::write(directory.join("other.pem"), generate_certificate()?.cert.pem())?;
    let key = PrivateKeyDer::Pkcs8(certified.signing_key.serialize_der().into());
    #[allow(deprecated, reason = "ring is the only provider in this build")]
    let config = ServerConfig::builder().with_no_client_auth();
    let config = config.with_single_cert(vec![certified.cert.der().clone()], key)?;
    let (acceptor, listener) =
        (TlsAcceptor::from(Arc::new(config)), TcpListener::bind("127.0.0.1:0").await?);
    let (address, node) =
        (listener.local_addr()?, cluster.get_node(0).get_url().replace("http://", ""));
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(forward_connection(acceptor.clone(), stream, node.clone()));
        }
    });

    let cases = [
        ("trusted-hash --allow-not-ready", "secret%2F1", "proxy.pem", 0, "trusted_hash"),
        ("trusted-hash", "secret2", "proxy.pem", 3, "status 401"),
        ("trusted-hash", "secret%2F1", "other.pem", 4, "certificate"),
        ("trusted-hash", "secret/1", "proxy.pem", 3, "percent-encoded"),
        ("trusted-hash", "secret,secret", "proxy.pem", 3, "percent-encoded"),
        ("status --help", "secret%2F1", "proxy.pem", 0, "HANDOFF_NODE"),
    ];
    for (arguments, password, certificate_file, expected_code, expected_text) in cases {
        let output = build_command(directory, arguments)
            .env("HANDOFF_NODE", format!("https://user:{password}@{address}"))
            .env("SSL_CERT_FILE", certificate_file)
            .env("HTTPS_PROXY", "")
            .output()
            .await?;
        let text = String::from_utf8([output.stdout, output.stderr].concat())?;
        assert_eq!(output.status.code(), Some(expected_code), "{password}: {text}");
        assert!(text.contains(expected_text) && !text.contains("secret"), "{password}: {text}");
    }

    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let proxy_address = listener.local_addr()?;
    let tunnel = tokio::spawn(tunnel_connection(listener, address));
    for (scheme, no_proxy, expected_code, is_tunneled) in
        [("http", "127.0.0.1", 0, false), ("socks5", "", 3, false), ("http", "", 0, true)]
    {
        let output = build_command(directory, "epoch 0")
            .env("HANDOFF_NODE", format!("https://user:secret%2F1@{address}"))
            .env("SSL_CERT_FILE", "proxy.pem")
            .env("HTTPS_PROXY", format!("{scheme}://user:secret%2F1@{proxy_address}"))
            .env("NO_PROXY", no_proxy)
            .output()
            .await?;
        let actual = (output.status.code(), tunnel.is_finished());
        assert_eq!(actual, (Some(expected_code), is_tunneled), "{output:?}");
        assert!(!format!("{output:?}").contains("secret"), "{output:?}");
    }
    let head = tunnel.await??.to_lowercase();
    assert!(head.starts_with(&format!("connect {address} ")), "{head}");
    assert!(head.contains(&format!("proxy-{}", EXPECTED_HEADER.to_lowercase())), "{head}");
    Ok(())
}
