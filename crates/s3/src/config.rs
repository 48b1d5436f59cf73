//! The front door's settings.

use std::net::IpAddr;
use std::time::Duration;

use cairn_port::Limits;
use serde::{Deserialize, Serialize};

/// What an open connection takes, whatever it does.
const CONNECTION_BYTES: u64 = 24 * 1024;

/// The region that S3 names by leaving the name out.
pub(crate) const UNNAMED_REGION: &str = "us-east-1";
/// Every cluster answers for this one too. boto3 and the AWS CLI 1 presign with Version 4 there
/// unasked, and tools that check a region's name know it.
pub(crate) const VERSION_4_REGION: &str = "us-east-2";

/// The front door's settings: the `[s3]` table of a node's configuration.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The region that requests must be signed for, unless it is `us-east-2`.
    pub region: String,
    /// If set, a request to the host `BUCKET.DOMAIN` names its bucket that way.
    ///
    /// Off by default, as it needs a wildcard name in DNS. Set it for clients that cannot put the
    /// bucket in the path. No gain was measured, and the only journal entry is of a bug:
    /// `journal/bugs/a-host-in-another-spelling.md`.
    pub domain: Option<String>,
    /// Whether presigned URLs and forms may use Signature Version 2. Nothing else may ever use it.
    ///
    /// Off by default from feature level 4 on, as a link's holder can drop what that version does not
    /// sign. Turn it on for clients that can sign in no other way. See
    /// `journal/bugs/a-version-2-link-carries-unsigned-conditions.md`.
    pub presigned_v2: Option<bool>,
    /// The addresses of proxies that hold an upload back until it is whole, and say in `X-Forwarded-Age`
    /// for how long. From anybody else that header could revive an expired link.
    pub buffering_proxies: Vec<IpAddr>,
    /// The addresses of proxies that always set `X-Forwarded-Proto` and `X-Forwarded-Tls-Version`. From
    /// anybody else those could get round a policy that demands TLS.
    pub trusted_proxies: Vec<IpAddr>,
    /// A connection beyond this many takes the place of one that keeps the node waiting.
    pub max_connections: u32,
    /// The same for the connections of one address.
    pub max_connections_per_address: u32,
    /// For unfinished heads, and for bodies on their way in and out.
    #[serde(alias = "upload_memory_mib")]
    pub client_memory_mib: u32,
    /// How long a client may stop sending in the middle of a body.
    pub stall_timeout_s: u32,
    /// How long a client may take nothing of an answer, if that is longer. A slow reader opens its TCP
    /// window only now and then, and until then looks like one that has stopped.
    pub download_stall_timeout_s: u32,
    /// How long a connection may take to bring the head of its next request.
    pub idle_timeout_s: u32,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            region: UNNAMED_REGION.into(),
            domain: None,
            presigned_v2: None,
            buffering_proxies: Vec::new(),
            trusted_proxies: Vec::new(),
            max_connections: 8192,
            max_connections_per_address: 6144,
            client_memory_mib: 1024,
            stall_timeout_s: 20,
            download_stall_timeout_s: 300,
            idle_timeout_s: 60,
        }
    }
}

/// A setting has a value that cannot work.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("the setting s3.{setting} must be {expected}")]
pub struct ConfigError {
    setting: &'static str,
    expected: &'static str,
}

impl Config {
    /// Finds the first setting that cannot work.
    pub fn validate(&self) -> Result<(), ConfigError> {
        let require = |holds: bool, setting, expected| {
            holds.then_some(()).ok_or(ConfigError { setting, expected })
        };
        let is_label = |text: &str| {
            !text.is_empty() && text.bytes().all(|b| matches!(b, b'a'..=b'z' | b'0'..=b'9' | b'-'))
        };
        let is_domain = self.domain.as_ref().is_none_or(|name| name.split('.').all(is_label));
        require(is_label(&self.region), "region", "lower-case letters, digits and hyphens")?;
        require(is_domain, "domain", "a lower-case host name without a port")?;
        require(self.max_connections > 0, "max_connections", "at least 1")?;
        require(self.max_connections_per_address > 0, "max_connections_per_address", "at least 1")?;
        require(self.client_memory_mib >= 8, "client_memory_mib", "at least 8")?;
        let timeout = |seconds, name| require((1..=86_400).contains(&seconds), name, "1 to 86400");
        timeout(self.stall_timeout_s, "stall_timeout_s")?;
        timeout(self.download_stall_timeout_s, "download_stall_timeout_s")?;
        timeout(self.idle_timeout_s, "idle_timeout_s")
    }

    /// The region to give to clients.
    pub fn region_for_clients(&self) -> &str {
        if self.region == UNNAMED_REGION { VERSION_4_REGION } else { &self.region }
    }

    /// The region that a request is in, if it names this one.
    pub(crate) fn region_of(&self, named: Option<&str>) -> &str {
        if named == Some(VERSION_4_REGION) { VERSION_4_REGION } else { &self.region }
    }

    fn stall_timeout(&self) -> Duration {
        Duration::from_secs(self.stall_timeout_s.into())
    }

    /// What these settings allow the clients of the S3 port.
    ///
    /// The memory is shared out in sixteenths. What is left over is for answers that are too short
    /// to be charged, and for what the allocator has not yet used again. Bodies get less than the
    /// coordinator's `transfer_bytes` too. That refuses whoever comes last, so memory must run short
    /// here first, where it is known who holds it.
    pub fn limits(&self, transfer_bytes: u64) -> Limits {
        let memory_bytes = u64::from(self.client_memory_mib) << 20;
        let connections = memory_bytes / 16 * 3 / CONNECTION_BYTES;
        Limits {
            head_bytes: memory_bytes / 16,
            body_bytes: memory_bytes.min(transfer_bytes) / 16 * 10,
            memory_wait: self.stall_timeout() / 10,
            connections: connections.min(self.max_connections.into()) as usize,
            connections_per_address: self.max_connections_per_address as usize,
            stall: self.stall_timeout(),
            download_stall: self
                .stall_timeout()
                .max(Duration::from_secs(self.download_stall_timeout_s.into())),
            idle: Duration::from_secs(self.idle_timeout_s.into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wrong_setting_is_named() {
        assert_eq!(Config::default().validate(), Ok(()));
        let config = Config { domain: Some("s3.example.com:9000".into()), ..Config::default() };
        assert!(config.validate().unwrap_err().to_string().contains("s3.domain"));
    }
}
