//! Invalid settings and credentials, and the errors of a server on loopback.

use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::sync::Arc;

use handoff_storage::{MemoryDisk, Storage};
use handoff_store::{LogSettings, StopSignal, StoreConfig, StoreError, StoredLog, Stores};
use handoff_sync::ObjectStores;

use crate::fixtures::*;

fn open_store(config: StoreConfig, variables: &[(&str, &str)]) -> Result<Stores, StoreError> {
    let read_variable = |name: &str| {
        variables.iter().find(|(key, _)| *key == name).map(|(_, value)| value.to_string())
    };
    Stores::open(&[config], GENESIS_HASH, Path::new("/dev"), &read_variable, || {})
}

#[test]
fn invalid_settings_are_refused_without_repeating_a_password() {
    for (url, endpoint, expected) in [
        ("", None, "url is empty"),
        ("s3:/bucket", None, "must begin with s3://"),
        ("s3://", None, "url must be s3://BUCKET"),
        ("s3://bucket/a/../b", None, "url must be s3://BUCKET"),
        ("s3://user:secret@bucket", None, "url must be s3://BUCKET"),
        ("https://user:secret@127.0.0.1/bucket", None, "belongs in endpoint"),
        ("s3://bucket", Some("127.0.0.1:9000"), "endpoint must be"),
        ("s3://bucket", Some("http://user:secret@127.0.0.1"), "without credentials"),
        ("directory", Some("http://127.0.0.1"), "do not apply"),
    ] {
        let config = StoreConfig { endpoint: endpoint.map(Into::into), ..StoreConfig::new(url) };
        let error = config.parse_location().unwrap_err();
        assert!(error.contains(expected) && !error.contains("secret"), "{url}: {error}");
    }
}

#[test]
fn missing_credentials_are_an_error_before_any_request() {
    let config = StoreConfig {
        endpoint: Some("http://127.0.0.1:1".into()),
        ..StoreConfig::new("s3://bucket")
    };
    for (variables, expected) in [
        (&[][..], "AWS_ACCESS_KEY_ID is not set"),
        (
            &[("AWS_ACCESS_KEY_ID", "id"), ("AWS_SECRET_ACCESS_KEY", " ")],
            "AWS_SECRET_ACCESS_KEY is not set",
        ),
        (&[("AWS_ACCESS_KEY_ID", "i\nd")], "AWS_ACCESS_KEY_ID contains a space"),
    ] {
        let error = open_store(config.clone(), variables).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
    let variables = [("AWS_ACCESS_KEY_ID", "id\r\n"), ("AWS_SECRET_ACCESS_KEY", "secret")];
    open_store(config.clone(), &variables).unwrap();
    let config = StoreConfig { environment_prefix: Some("SECOND_".into()), ..config };
    let error = open_store(config, &variables).unwrap_err().to_string();
    assert!(error.contains("SECOND_ACCESS_KEY_ID is not set"), "{error}");
}

/// Returns the status's error for a server that responds with `head` and the request's headers.
fn read_status_error(head: String) -> String {
    read_server_error(move |mut stream, body| {
        let length = body.len();
        write!(stream, "{head}\r\nconnection: close\r\ncontent-length: {length}\r\n\r\n{body}")
    })
}

/// Returns the status's error for a server that calls `send_response` with the request's credentials.
fn read_server_error(
    send_response: impl Fn(&TcpStream, String) -> std::io::Result<()> + Send + 'static,
) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = Some(format!("http://{}", listener.local_addr().unwrap()));
    std::thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let lines = BufReader::new(&stream)
                .lines()
                .map_while(Result::ok)
                .take_while(|line| !line.is_empty());
            let body: String = lines
                .filter(|line| line.contains("private"))
                .map(|line| format!("{line:.60};"))
                .collect();
            send_response(&stream, body).ok();
        }
    });
    let variables = [
        ("AWS_ACCESS_KEY_ID", "private-id"),
        ("AWS_SECRET_ACCESS_KEY", "private-key"),
        ("AWS_SESSION_TOKEN", "private-token"),
    ];
    let stores = Arc::new(
        open_store(StoreConfig { endpoint, ..StoreConfig::new("s3://bucket") }, &variables)
            .unwrap(),
    );
    let storage = Storage::open(Arc::new(MemoryDisk::new())).unwrap().0;
    let (log, stop) = (
        StoredLog::new(stores.clone(), &storage, LogSettings::new(CHAIN_ID)),
        StopSignal::default(),
    );
    std::thread::scope(|scope| {
        log.spawn_verifiers(scope, &stop).unwrap();
        wait_until(|| stores.list_reports()[0].status.error.is_some());
        stop.stop_tasks();
    });
    stores.list_reports().remove(0).status.error.unwrap()
}

#[test]
fn an_error_response_that_quotes_the_credentials_is_redacted() {
    let error = read_status_error("HTTP/1.1 403 Forbidden".into());
    assert!(
        error.contains("403") && error.contains("[redacted]") && !error.contains("private"),
        "{error}"
    );
}

#[test]
fn a_redirect_is_not_followed() {
    let target = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = target.local_addr().unwrap();
    let error = read_status_error(format!(
        "HTTP/1.1 307 Temporary Redirect\r\nlocation: http://{address}/"
    ));
    target.set_nonblocking(true).unwrap();
    assert!(target.accept().is_err() && error.contains("307"), "{error}");
}

#[test]
fn an_endless_response_ends_at_its_limit_whatever_length_it_states() {
    for (head, expected) in [
        ("403 Forbidden\r\ncontent-length: 1125899906842624", "exceeds 65536 bytes"),
        ("403 Forbidden\r\ntransfer-encoding: chunked", "exceeds 65536 bytes"),
        ("200 OK\r\ncontent-length: 10\r\ntransfer-encoding: chunked", "Content-Length"),
        ("206 Partial Content\r\ncontent-range: bytes 0-18446744073709551615/9", "Content-Range"),
    ] {
        let error = read_server_error(move |mut stream, _| {
            let metadata = "etag: \"1\"\r\nlast-modified: Thu, 01 Jan 2026 00:00:00 GMT";
            write!(stream, "HTTP/1.1 {head}\r\n{metadata}\r\n\r\n")?;
            let chunk = format!("1000\r\n{}\r\n", "x".repeat(0x1000));
            (0..1024).try_for_each(|_| stream.write_all(chunk.as_bytes()))
        });
        assert!(error.contains(expected), "{head}: {error}");
    }
}
