//! The settings of one store.

use std::path::PathBuf;
use std::time::Duration;

use reqwest::Url;
use serde::{Deserialize, Serialize};

/// One `[[stores]]` table of a node's configuration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoreConfig {
    /// `s3://BUCKET`, `s3://BUCKET/PREFIX`, or the path of a directory.
    pub url: String,
    /// The URL of an S3-compatible server. The default is the variable `AWS_ENDPOINT_URL`, or Amazon's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub endpoint: Option<String>,
    /// The default is the variable `AWS_REGION` or `AWS_DEFAULT_REGION`, or `us-east-1`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub region: Option<String>,
    /// Replaces `AWS_` in the names of the environment variables, for a second provider.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub environment_prefix: Option<String>,
    /// The node reads and verifies the store, and other nodes publish to it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub read_only: bool,
    /// The time between two downloads that check a subtree for damage. The default is 60,000.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scrub_interval_ms: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StoreLocation {
    Directory(PathBuf),
    S3 { bucket: String, prefix: String },
}

/// The message omits `endpoint`, which may contain a password.
pub(crate) fn parse_endpoint(endpoint: &str) -> Result<Url, String> {
    let url = Url::parse(endpoint).ok().filter(|url| {
        matches!(url.scheme(), "http" | "https")
            && url.username().is_empty()
            && url.password().or(url.query()).or(url.fragment()).is_none()
    });
    url.ok_or_else(|| {
        "endpoint must be https://HOST[:PORT] or http://HOST[:PORT], without credentials".into()
    })
}

impl StoreConfig {
    pub fn new(url: impl Into<String>) -> Self {
        Self {
            url: url.into(),
            endpoint: None,
            region: None,
            environment_prefix: None,
            read_only: false,
            scrub_interval_ms: None,
        }
    }

    pub(crate) fn get_scrub_interval(&self) -> Duration {
        Duration::from_millis(self.scrub_interval_ms.unwrap_or(60_000))
    }

    /// Returns the name in messages, the status and the metrics. Two servers may have one `url`.
    pub fn format_name(&self) -> String {
        match self.endpoint.as_ref().or(self.environment_prefix.as_ref()) {
            Some(server) => format!("{} at {server}", self.url),
            None => self.url.clone(),
        }
    }

    /// Checks all settings. An error does not repeat an S3 URL, which may contain a password.
    pub fn parse_location(&self) -> Result<StoreLocation, String> {
        if self
            .scrub_interval_ms
            .is_some_and(|interval_ms| !(1..=86_400_000).contains(&interval_ms))
        {
            return Err("scrub_interval_ms must be from 1 to 86400000".into());
        }
        match self.url.split_once("://") {
            Some(("s3", path)) => {
                self.endpoint.as_deref().map(parse_endpoint).transpose()?;
                let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
                let prefix = prefix.strip_suffix('/').unwrap_or(prefix);
                let is_valid = |segment: &str| {
                    !matches!(segment, "" | "." | "..")
                        && (segment.bytes())
                            .all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte))
                };
                if !is_valid(bucket) || !(prefix.is_empty() || prefix.split('/').all(is_valid)) {
                    return Err(
                        "url must be s3://BUCKET or s3://BUCKET/PREFIX, with only letters, \
                                digits, '-', '.' and '_' between the slashes"
                            .into(),
                    );
                }
                Ok(StoreLocation::S3 { bucket: bucket.into(), prefix: prefix.into() })
            }
            Some((scheme, _)) => Err(format!(
                "url has the scheme {scheme:?}, expected s3://BUCKET or the path of a directory; \
                 the address of an S3-compatible server belongs in endpoint"
            )),
            None if self.url.is_empty() => Err("url is empty".into()),
            None if self.url.starts_with("s3:") => Err("url must begin with s3://".into()),
            None if [&self.endpoint, &self.region, &self.environment_prefix] != [&None; 3] => {
                Err("url is a directory, so endpoint, region and environment_prefix do not apply"
                    .into())
            }
            None => Ok(StoreLocation::Directory(self.url.clone().into())),
        }
    }
}
