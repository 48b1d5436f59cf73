//! The store under test: its nodes, and the key to sign with.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use tokio_rustls::TlsConnector;

use crate::trust;

/// The options that say which store to use.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Store")]
pub struct TargetArgs {
    /// A cluster.json, or the folder that holds it, as `cairn dev` writes
    #[arg(long, value_name = "PATH", default_value = "cairn-data")]
    cluster: PathBuf,
    /// S3 endpoints to use instead of a cluster.json, as http(s)://HOST[:PORT]
    #[arg(long, value_name = "URL,...", value_delimiter = ',', conflicts_with = "cluster")]
    endpoint: Vec<String>,
    /// Send requests only to these nodes of the cluster.json
    #[arg(long, value_name = "NAME,...", value_delimiter = ',', conflicts_with = "endpoint")]
    nodes: Vec<String>,
    /// The access key for --endpoint
    #[arg(long, env = "AWS_ACCESS_KEY_ID", hide_env_values = true)]
    access_key: Option<String>,
    /// The secret key for --endpoint
    #[arg(long, env = "AWS_SECRET_ACCESS_KEY", hide_env_values = true)]
    secret_key: Option<String>,
    /// The region for --endpoint
    #[arg(long, env = "AWS_REGION", default_value = "us-east-1")]
    region: String,
    /// The bucket, which is created if it is missing. Other keys in it are left alone
    #[arg(long, default_value = "bench", default_value_if("versioned", "true", "bench-versioned"))]
    bucket: String,
    // Off by default, as deletes then free no space until the run ends. Give it to measure or check
    // versioning. It has no gain. See `journal/versioning-through-s3.md`.
    /// Create the bucket with versioning enabled, and call it bench-versioned by default
    #[arg(long)]
    versioned: bool,
}

impl TargetArgs {
    pub(crate) fn cluster(&self) -> Option<&Path> {
        self.endpoint.is_empty().then_some(&self.cluster)
    }

    pub(crate) fn resolve(&self) -> Result<Target> {
        if self.endpoint.is_empty() {
            let target = Target::from_cluster_file(&self.cluster, &self.bucket)?;
            return Target { is_versioned: self.versioned, ..target }.only(&self.nodes);
        }
        let (Some(access_key), Some(secret_key)) = (&self.access_key, &self.secret_key) else {
            bail!("--endpoint needs a key: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
        };
        Ok(Target {
            credentials: Credentials {
                access_key: access_key.clone(),
                secret_key: secret_key.clone(),
                region: self.region.clone(),
            },
            nodes: self
                .endpoint
                .iter()
                .map(|url| Node::parse(url, url, None))
                .collect::<Result<_>>()?,
            bucket: self.bucket.clone(),
            is_versioned: self.versioned,
            disks: None,
            pid_files: Vec::new(),
        })
    }
}

/// A store to send requests to.
#[derive(Clone)]
pub struct Target {
    /// The key to sign with.
    pub credentials: Credentials,
    /// Its endpoints.
    pub nodes: Vec<Node>,
    pub(crate) bucket: String,
    /// Whether the bucket must have versioning enabled.
    pub(crate) is_versioned: bool,
    /// Of the whole cluster, whichever nodes get the requests. So are the `pid_files`.
    pub(crate) disks: Option<usize>,
    pub(crate) pid_files: Vec<PathBuf>,
}

/// What signs requests. It holds a secret, so it has no `Debug`.
#[derive(Clone, Deserialize)]
pub struct Credentials {
    /// The key's id.
    pub access_key: String,
    /// Its secret.
    pub secret_key: String,
    /// What requests are signed for.
    pub region: String,
}

/// One endpoint of a store.
#[derive(Clone)]
pub struct Node {
    pub(crate) name: String,
    /// What goes in the `Host` header.
    pub authority: String,
    pub(crate) host: String,
    pub(crate) port: u16,
    pub(crate) tls: Option<TlsConnector>,
}

#[derive(Deserialize)]
struct ClusterFile {
    #[serde(flatten)]
    credentials: Credentials,
    authority_file: Option<PathBuf>,
    nodes: Vec<ClusterFileNode>,
    #[serde(default)]
    other_pid_files: Vec<PathBuf>,
}

#[derive(Deserialize)]
struct ClusterFileNode {
    name: String,
    s3: String,
    pid_file: Option<PathBuf>,
    #[serde(default)]
    disks: Vec<PathBuf>,
}

impl Target {
    /// The cluster that a cluster.json describes. `path` may be the folder that holds it.
    pub fn from_cluster_file(path: &Path, bucket: &str) -> Result<Self> {
        let path = if path.is_dir() { path.join("cluster.json") } else { path.to_owned() };
        let text = std::fs::read(&path).with_context(|| {
            format!(
                "cannot read {}: start `cairn dev`, or give --cluster or --endpoint",
                path.display()
            )
        })?;
        let file: ClusterFile = serde_json::from_slice(&text)
            .with_context(|| format!("{} does not describe a cluster", path.display()))?;
        ensure!(!file.nodes.is_empty(), "{} lists no nodes", path.display());
        let authority_file = file.authority_file.as_deref();
        let nodes = file.nodes.iter().map(|node| Node::parse(&node.name, &node.s3, authority_file));
        let pid_files = file.nodes.iter().filter_map(|node| node.pid_file.clone());
        Ok(Self {
            credentials: file.credentials,
            nodes: nodes.collect::<Result<_>>()?,
            bucket: bucket.to_owned(),
            is_versioned: false,
            disks: Some(file.nodes.iter().map(|node| node.disks.len()).sum()).filter(|&n| n > 0),
            pid_files: pid_files.chain(file.other_pid_files).collect(),
        })
    }

    /// Keeps the named nodes, or all if none is named.
    fn only(mut self, names: &[String]) -> Result<Self> {
        let known: Vec<_> = self.nodes.iter().map(|node| &node.name).collect();
        if let Some(name) = names.iter().find(|name| !known.contains(name)) {
            bail!("--nodes names {name}, but the cluster's nodes are {known:?}");
        }
        self.nodes.retain(|node| names.is_empty() || names.contains(&node.name));
        Ok(self)
    }
}

impl Node {
    /// The endpoint at `url`, whose certificate is judged as [`trust::authorities`] says.
    pub fn parse(name: &str, url: &str, authority_file: Option<&Path>) -> Result<Self> {
        let advice = || format!("the endpoint {url} is not of the form http(s)://HOST[:PORT]");
        let uri: hyper::Uri = url.parse().with_context(advice)?;
        let (Some(scheme @ ("http" | "https")), Some(authority), "/") =
            (uri.scheme_str(), uri.authority(), uri.path())
        else {
            bail!(advice());
        };
        let tls = scheme == "https";
        Ok(Self {
            name: name.to_owned(),
            authority: authority.to_string(),
            host: authority.host().trim_matches(['[', ']']).to_owned(),
            port: authority.port_u16().unwrap_or(if tls { 443 } else { 80 }),
            tls: tls.then(|| trust::connector(authority_file)).transpose()?,
        })
    }

    /// The same endpoint, whose certificate must be from one of the authorities in `pem`.
    pub fn trusting(self, pem: &str) -> Result<Self> {
        ensure!(self.tls.is_some(), "an authority is only for a URL with https");
        Ok(Self { tls: Some(trust::connector_from(pem)?), ..self })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_endpoint_is_a_scheme_a_host_and_perhaps_a_port() {
        let parts = |url| {
            Node::parse("n", url, None).map(|node| (node.host, node.port, node.tls.is_some())).ok()
        };
        assert_eq!(parts("https://s3.example/"), Some(("s3.example".into(), 443, true)));
        assert_eq!(parts("http://[::1]:9000"), Some(("::1".into(), 9000, false)));
        assert_eq!(parts("s3.example:9000"), None);
        assert_eq!(parts("http://s3.example/bucket"), None);
    }
}
