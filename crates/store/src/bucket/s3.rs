//! The client of an S3-compatible server.
//!
//! The client always has static credentials and follows no redirect. So it contacts only its endpoint, or
//! the proxy in the environment, and never the instance metadata service that the library would fall back to.

use std::time::Duration;

use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::client::{HttpClient, HttpConnector};
use object_store::{ClientOptions, RetryConfig};
use reqwest::Url;

use super::response_limits::LimitedClient;
use super::{Backend, FailureDomain, REQUEST_TIMEOUT, ReadVariable};
use crate::StoreConfig;
use crate::config::parse_endpoint;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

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

/// Returns the server behind `endpoint`, which may be one machine. Amazon's buckets share none.
fn find_server(endpoint: &Url) -> Option<String> {
    let host = endpoint.host_str().unwrap_or_default().trim_end_matches('.');
    let is_loopback = ["localhost", "127.0.0.1", "[::1]"].contains(&host);
    let port = endpoint.port_or_known_default().unwrap_or_default();
    (!is_amazon_s3(host))
        .then(|| format!("{}:{port}", if is_loopback { "localhost" } else { host }))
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
    let mut client = reqwest::Client::builder()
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
    let server = endpoint.as_ref().and_then(find_server).unwrap_or(format!("s3://{bucket}"));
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
    Ok((Backend::S3 { domain: FailureDomain::Server(server), bucket, secrets }, store))
}

#[cfg(test)]
mod tests {
    fn find_server(host: &str) -> Option<String> {
        super::find_server(&format!("http://{host}:9000").parse().unwrap())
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
