//! An S3-compatible server on loopback, with its objects in memory.

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::time::Duration;

use handoff_store::StoreConfig;
use parking_lot::Mutex;

#[derive(Default)]
pub struct ServerState {
    /// The key is `/BUCKET/NAME`.
    pub objects: BTreeMap<String, Vec<u8>>,
    /// A `GET` of a key that contains the text gets the status, until a `PUT` replaces such an object.
    pub read_failure: Option<(&'static str, u16)>,
    /// A `PUT` of a key that contains the text gets the status.
    pub write_failure: Option<(&'static str, u16)>,
    /// Each request waits this long.
    pub delay: Duration,
}

impl ServerState {
    /// `target` is `/BUCKET?QUERY`.
    fn format_listing(&self, target: &str) -> String {
        let (bucket, query) = target.split_once('?').unwrap();
        let prefix = query.split('&').find_map(|pair| pair.strip_prefix("prefix="));
        let prefix = prefix.unwrap().replace("%2F", "/");
        let names = self.objects.keys().filter_map(|key| key.strip_prefix(bucket)?.get(1..));
        let contents = names.filter(|name| name.starts_with(&prefix)).map(|name| {
            format!(
                "<Contents><Key>{name}</Key><Size>0</Size>\
                 <LastModified>2026-01-01T00:00:00Z</LastModified></Contents>"
            )
        });
        format!("<ListBucketResult>{}</ListBucketResult>", String::from_iter(contents))
    }
}

#[derive(Clone, Default)]
pub struct Server(pub Arc<Mutex<ServerState>>);

impl Server {
    /// Returns the settings of `url` at a new endpoint of this server.
    pub fn add_endpoint(&self, url: &str) -> StoreConfig {
        let (listener, server) = (TcpListener::bind("127.0.0.1:0").unwrap(), self.clone());
        let endpoint = Some(format!("http://{}", listener.local_addr().unwrap()));
        std::thread::spawn(move || {
            for (stream, server) in listener.incoming().flatten().zip(std::iter::repeat(server)) {
                std::thread::spawn(move || server.serve_request(&stream));
            }
        });
        StoreConfig { endpoint, ..StoreConfig::new(url) }
    }

    fn serve_request(&self, mut stream: &TcpStream) -> io::Result<()> {
        let mut reader = BufReader::new(stream);
        let lines = reader.by_ref().lines().map_while(Result::ok);
        let lines = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
        let find_header = |prefix: &str| lines.iter().find_map(|line| line.strip_prefix(prefix));
        let mut body =
            vec![0; find_header("content-length: ").map_or(0, |text| text.parse().unwrap())];
        reader.read_exact(&mut body)?;
        let words = Vec::from_iter(lines.iter().take(1).flat_map(|line| line.split(' ')));
        let [method, key, _] = words[..] else { return Ok(()) };

        let delay = self.0.lock().delay;
        std::thread::sleep(delay);
        let (mut state, mut headers) = (self.0.lock(), String::new());
        let failure = if method == "PUT" { state.write_failure } else { state.read_failure };
        let failure = failure.filter(|(text, _)| key.contains(text) && method != "HEAD");
        let (status, body) = match (method, failure, state.objects.get(key)) {
            (_, Some((_, status)), _) => (status, Vec::new()),
            ("GET", ..) if key.contains('?') => (200, state.format_listing(key).into()),
            ("PUT", _, Some(_)) if find_header("if-none-match").is_some() => (412, Vec::new()),
            ("PUT", ..) => {
                state.read_failure.take_if(|(text, _)| key.contains(*text));
                state.objects.insert(key.into(), body);
                (200, Vec::new())
            }
            ("DELETE", ..) => {
                state.objects.remove(key);
                (204, Vec::new())
            }
            (_, _, None) => (404, Vec::new()),
            (_, _, Some(bytes)) => match find_header("range: bytes=") {
                None => (200, bytes.clone()),
                Some(range) => {
                    headers = format!("content-range: bytes {range}/{}\r\n", bytes.len());
                    let (first, last) = range.split_once('-').unwrap();
                    (206, bytes[first.parse().unwrap()..=last.parse().unwrap()].to_vec())
                }
            },
        };
        drop(state);
        write!(
            stream,
            "HTTP/1.1 {status} \r\nconnection: close\r\netag: \"1\"\r\n{headers}\
             last-modified: Thu, 01 Jan 2026 00:00:00 GMT\r\ncontent-length: {}\r\n\r\n",
            body.len()
        )?;
        stream.write_all(if method == "HEAD" { &[] } else { &body })
    }
}
