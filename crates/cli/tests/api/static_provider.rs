//! A mock of a node that has stopped following the chain.

mod tests;

use anyhow::Result;
use handoff_client::api::{ApiError, ErrorCode, headers};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

/// A route with this body has status 404, like one that a proxy hides. So has an [`ApiError`].
pub const NOT_FOUND_PAGE: &str = "<html>Not Found</html>";

async fn send_response(stream: TcpStream, routes: Vec<(&str, String)>) -> Result<()> {
    let (mut stream, mut head) = (BufReader::new(stream), String::new());
    while stream.read_line(&mut head).await? > "\r\n".len() {}
    let route = routes.into_iter().find(|(path, _)| head.split(' ').nth(1) == Some(path));
    let (status, body) = if let Some((_, body)) = route {
        let is_error = body == NOT_FOUND_PAGE || serde_json::from_str::<ApiError>(&body).is_ok();
        (if is_error { "404 Not Found" } else { "200 OK" }, body)
    } else {
        let error = ApiError::new(ErrorCode::Stale, "the node has no peers");
        ("503 Service Unavailable", serde_json::to_string(&error)?)
    };
    // The mock belongs to the chain that the request names.
    let chain_header =
        head.split_inclusive('\n').find(|line| line.starts_with(headers::GENESIS_HASH));
    let chain_header = chain_header.unwrap_or_default();
    let response = format!("HTTP/1.1 {status}\r\n{chain_header}connection: close\r\n\r\n{body}");
    Ok(stream.write_all(response.as_bytes()).await?)
}

/// Returns the URL of a server that responds to `path` with `value`, and to every other path with `stale`.
pub async fn start_static_provider(
    path: &'static str,
    value: &impl serde::Serialize,
) -> Result<String> {
    start_static_routes(vec![(path, serde_json::to_string(value)?)]).await
}

/// Like [`start_static_provider`], for several pairs of a path and a body.
pub async fn start_static_routes(routes: Vec<(&'static str, String)>) -> Result<String> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let url = format!("http://{}", listener.local_addr()?);
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(send_response(stream, routes.clone()));
        }
    });
    Ok(url)
}
