//! The client of an S3-compatible server.
//!
//! The client always has static credentials and follows no redirect. So it contacts only its endpoint, or
//! the proxy in the environment, and never the instance metadata service that the library would fall back to.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::client::{HttpClient, HttpConnector};
use object_store::{ClientOptions, RetryConfig};
use parking_lot::Mutex;
use reqwest::Url;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};

use super::response_limits::LimitedClient;
use super::{Backend, REQUEST_TIMEOUT, ReadVariable};
use crate::StoreConfig;
use crate::config::parse_endpoint;
use crate::domain::{FailureDomain, normalize_host};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// A server keeps at most this many names and addresses.
const MAX_ADDRESS_COUNT: usize = 256;

#[derive(Debug)]
struct Connector(reqwest::Client);

impl HttpConnector for Connector {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(LimitedClient(self.0.clone())))
    }
}

/// Whether `host` is an endpoint of Amazon S3, such as `s3.dualstack.eu-central-1.amazonaws.com`. The
/// domain also has the names of customers' machines and load balancers.
fn is_amazon_s3(host: &str) -> bool {
    let Some(name) = host.strip_suffix(".amazonaws.com") else { return false };
    let labels = Vec::from_iter(name.split('.').filter(|label| *label != "dualstack"));
    let is_region = |label: &str| label.contains('-') && !label.starts_with("compute");
    match labels[..] {
        [service] => service == "s3" || service.starts_with("s3-"),
        ["s3" | "s3-fips", region] | [_, _, "s3", region, "vpce"] => is_region(region),
        _ => false,
    }
}

/// The resolver of a bucket's client. It keeps each address of the server, which two host names can
/// share. With round-robin DNS, a single response would not show that.
#[derive(Clone)]
pub(super) struct ServerAddresses {
    /// The host and the port of a server that may be one machine. Amazon's buckets share none.
    server: Option<(String, u16)>,
    names: Arc<Mutex<BTreeSet<String>>>,
}

impl ServerAddresses {
    fn new(endpoint: Option<&Url>, bucket: &str) -> Self {
        let server = endpoint.and_then(|url| {
            let host = url.host_str().filter(|host| !is_amazon_s3(host.trim_end_matches('.')))?;
            Some((normalize_host(host), url.port_or_known_default()?))
        });
        let name = match &server {
            Some((host, port)) => format!("{host}:{port}"),
            None => format!("s3://{bucket}"),
        };
        Self { server, names: Arc::new(Mutex::new([name].into())) }
    }

    pub fn get_domain(&self) -> FailureDomain {
        FailureDomain::Server(self.names.lock().clone())
    }

    /// Ignores the `addresses` of another `host`, which is a proxy.
    fn record_addresses(&self, host: &str, addresses: &[SocketAddr]) {
        if let Some((_, port)) =
            self.server.as_ref().filter(|(own, _)| *own == normalize_host(host))
        {
            let mut names = self.names.lock();
            for address in addresses.iter().take(MAX_ADDRESS_COUNT - names.len()) {
                names.insert(format!("{}:{port}", normalize_host(&address.ip().to_string())));
            }
        }
    }
}

impl Resolve for ServerAddresses {
    fn resolve(&self, name: Name) -> Resolving {
        let resolver = self.clone();
        Box::pin(async move {
            let addresses = Vec::from_iter(tokio::net::lookup_host((name.as_str(), 0)).await?);
            resolver.record_addresses(name.as_str(), &addresses);
            Ok(Box::new(addresses.into_iter()) as Addrs)
        })
    }
}

pub(super) fn build_client(
    config: &StoreConfig,
    bucket: String,
    read_variable: ReadVariable,
) -> Result<(Backend, AmazonS3), String> {
    let prefix = config.environment_prefix.as_deref().unwrap_or("AWS_");
    let find_variable = |name: &str| {
        let value = read_variable(&format!("{prefix}{name}"))?;
        Some(value.trim().to_owned()).filter(|value| !value.is_empty())
    };
    // The library panics at a value that is invalid in a header.
    let check_text = |name: &str, value: String| match value
        .bytes()
        .all(|byte| byte.is_ascii_graphic())
    {
        true => Ok(value),
        false => Err(format!("{name} contains a space or a character that is not printable ASCII")),
    };
    let find_credential = |name: &str| {
        find_variable(name).map(|value| check_text(&format!("{prefix}{name}"), value)).transpose()
    };
    let require_credential = |name: &str| {
        find_credential(name)?.ok_or_else(|| {
            format!(
                "the environment variable {prefix}{name} is not set; credentials come only from \
                 {prefix}ACCESS_KEY_ID, {prefix}SECRET_ACCESS_KEY and {prefix}SESSION_TOKEN"
            )
        })
    };
    let (key_id, secret_key) =
        (require_credential("ACCESS_KEY_ID")?, require_credential("SECRET_ACCESS_KEY")?);
    let token = find_credential("SESSION_TOKEN")?;
    let endpoint = (config.endpoint.clone())
        .or_else(|| find_variable("ENDPOINT_URL_S3"))
        .or_else(|| find_variable("ENDPOINT_URL"));
    let endpoint = endpoint.as_deref().map(parse_endpoint).transpose()?;
    let region = (config.region.clone())
        .or_else(|| find_variable("REGION"))
        .or_else(|| find_variable("DEFAULT_REGION"));

    // This fails only if the process already has a provider.
    #[allow(deprecated, reason = "the node links ring already, and the objects are public")]
    rustls::crypto::ring::default_provider().install_default().ok();
    let addresses = ServerAddresses::new(endpoint.as_ref(), &bucket);
    let mut client = reqwest::Client::builder()
        .dns_resolver(addresses.clone())
        .redirect(reqwest::redirect::Policy::none())
        .connect_timeout(CONNECT_TIMEOUT)
        .http1_only();
    if endpoint.as_ref().is_some_and(|url| url.scheme() == "http") {
        // The system may have no certificates.
        client = client.tls_certs_only([]);
    }
    let client = client.build().map_err(|error| format!("cannot create its client: {error:?}"))?;

    let mut builder = AmazonS3Builder::new()
        .with_http_connector(Connector(client))
        .with_bucket_name(&bucket)
        .with_access_key_id(&key_id)
        .with_secret_access_key(&secret_key)
        .with_disable_bulk_delete(true)
        // The tasks repeat what fails, and the library would log each of its own retries.
        .with_retry(RetryConfig {
            max_retries: 0,
            retry_timeout: REQUEST_TIMEOUT,
            ..Default::default()
        });
    let endpoint = endpoint.map(String::from);
    if let Some(endpoint) = &endpoint {
        builder = builder.with_endpoint(endpoint);
    }
    if let Some(region) = region {
        if region.is_empty()
            || !region.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
        {
            return Err(format!(
                "region is {region:?}, expected only letters, digits, '-' and '_'"
            ));
        }
        builder = builder.with_region(region);
    }
    if let Some(token) = &token {
        builder = builder.with_token(token);
    }
    let store = builder.build().map_err(|error| error.to_string())?;
    let secrets = token.into_iter().chain([secret_key, key_id]).collect();
    Ok((Backend::S3 { addresses, bucket, secrets }, store))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_addresses(host: &str) -> ServerAddresses {
        ServerAddresses::new(Some(&format!("http://{host}:9000").parse().unwrap()), "bucket")
    }

    fn find_server(host: &str) -> Option<(String, u16)> {
        create_addresses(host).server
    }

    #[test]
    fn two_names_are_one_server_once_they_have_had_a_common_address() {
        let [first, second] = ["first.example", "second.example."].map(create_addresses);
        let [shared, other] = ["192.0.2.1:0", "192.0.2.2:0"].map(|text| [text.parse().unwrap()]);
        let is_shared = || first.get_domain().overlaps_domain(&second.get_domain());
        first.record_addresses("first.example", &shared);
        second.record_addresses("proxy.example", &shared);
        assert!(!is_shared());
        for addresses in [shared, other] {
            second.record_addresses("second.example.", &addresses);
            assert!(is_shared());
        }
        assert!(first.get_domain().overlaps_domain(&create_addresses("192.0.2.1").get_domain()));
    }

    #[test]
    fn only_the_endpoints_of_s3_are_no_server() {
        for name in
            ["s3", "s3-eu-west-1", "s3.dualstack.eu-west-1", "bucket.vpce-1.s3.us-east-1.vpce"]
        {
            assert_eq!(find_server(&format!("{name}.amazonaws.com")), None, "{name}");
        }
        for name in ["ec2-192-0-2-1.compute-1", "s3-1.us-east-1.elb", "s3-1.elb.us-east-1"] {
            assert!(find_server(&format!("{name}.amazonaws.com")).is_some(), "{name}");
        }
    }

    #[test]
    fn the_names_of_the_loopback_address_are_one_server() {
        assert_eq!(["127.0.0.1", "[::1]"].map(find_server), ["localhost"; 2].map(find_server));
        assert_ne!(find_server("192.0.2.1"), find_server("localhost"));
    }
}
