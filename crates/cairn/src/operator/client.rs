//! Calls to admin endpoints.

use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use ureq::http::{Response, StatusCode};
use ureq::tls::{Certificate, RootCerts, TlsConfig};
use ureq::{Agent, Body, SendBody};

use crate::admin::api::{
    COMMANDS_PATH, Command, Done, JOBS_PATH, KEYS_PATH, KeyStatus, LOCATE_PATH, Location, NodeJobs,
    Nodes, SAFE_TO_STOP_PATH, STATUS_PATH, Status, StopScope, StopVerdict, USAGE_PATH, UsageReport,
    VERIFY_PATH, VersionName,
};
use crate::admin::parting::{Comparison, Page};
use crate::admin::put_back::{self, NewBucket, Request};
use crate::daemon::Verification;
use crate::manifest::{Manifest, ManifestNode};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const QUESTION_TIMEOUT: Duration = Duration::from_secs(20);
const COMMAND_TIMEOUT: Duration = Duration::from_secs(120);
/// An object that is put back has a second more for so many of its bytes.
const SLOWEST_BYTES_PER_SECOND: u64 = 100_000;
/// The status of a thousand nodes is a few megabytes.
const LONGEST_ANSWER_BYTES: u64 = 256 << 20;

/// The admin endpoint of one node. Its calls block.
#[derive(Clone)]
pub struct AdminClient {
    url: String,
    authorization: String,
    earlier_tokens: Vec<String>,
    authority_file: Option<PathBuf>,
}

impl AdminClient {
    /// `url` is like `http://10.0.0.1:9001`. For `https`, only the authorities in `authority_file`
    /// are trusted, or without one the system's.
    pub fn new(url: &str, token: &str, authority_file: Option<&Path>) -> Self {
        let authority_file = authority_file.map(Into::into);
        let authorization = format!("Bearer {token}");
        Self { url: url.into(), authorization, earlier_tokens: Vec::new(), authority_file }
    }

    /// For one of the nodes in `manifest`.
    pub fn of(manifest: &Manifest, node: &ManifestNode) -> Self {
        Self {
            earlier_tokens: manifest.earlier_admin_tokens.clone(),
            ..Self::new(&node.admin, &manifest.admin_token, manifest.authority_file.as_deref())
        }
    }

    /// The status, and a client with the token that the node took, which may be an earlier one.
    pub(super) fn sign_in(&self) -> Result<(Self, Status)> {
        let (mut client, mut earlier) = (self.clone(), self.earlier_tokens.iter());
        let status = loop {
            match (client.status(), earlier.next()) {
                (Err(error), Some(token)) if error.is::<WrongToken>() => {
                    client = Self::new(&self.url, token, self.authority_file.as_deref());
                }
                (status, _) => break status?,
            }
        };
        if client.authorization != self.authorization {
            eprintln!(
                "Warning: {} still takes an earlier admin token; copy its folder and restart it.",
                self.url
            );
        }
        Ok((client, status))
    }

    /// The text at a path that needs no token, or why it was refused.
    pub fn text(&self, path: &str) -> Result<String> {
        self.read(self.agent(QUESTION_TIMEOUT)?.get(format!("{}{path}", self.url)).call())
    }

    /// The cluster, as this node sees it.
    pub fn status(&self) -> Result<Status> {
        self.get(STATUS_PATH)
    }

    pub(crate) fn jobs(&self) -> Result<Vec<NodeJobs>> {
        self.get(JOBS_PATH)
    }

    pub(crate) fn keys(&self) -> Result<Vec<KeyStatus>> {
        self.get(KEYS_PATH)
    }

    pub(crate) fn usage(&self) -> Result<UsageReport> {
        self.get(USAGE_PATH)
    }

    pub(super) fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        Ok(serde_json::from_str(&self.text_with_token(path)?)?)
    }

    /// Like [`text`](Self::text), for any path.
    pub fn text_with_token(&self, path: &str) -> Result<String> {
        let request = self.agent(QUESTION_TIMEOUT)?.get(format!("{}{path}", self.url));
        self.read(request.header("authorization", &self.authorization).call())
    }

    pub(crate) fn locate(&self, name: &VersionName) -> Result<Location> {
        let request = self.agent(QUESTION_TIMEOUT)?.get(format!("{}{LOCATE_PATH}", self.url));
        let request = request.query("bucket", &name.bucket).query("key", &name.key);
        let request = request.query_pairs(name.version.iter().map(|it| ("version", it)));
        self.parse(request.header("authorization", &self.authorization).call())
    }

    pub(crate) fn judge_stop(
        &self,
        Nodes { node, zone }: &Nodes,
        scope: StopScope,
    ) -> Result<StopVerdict> {
        let request = self.agent(QUESTION_TIMEOUT)?.get(format!("{}{SAFE_TO_STOP_PATH}", self.url));
        let request = request.query("etcd_stays", scope.etcd_stays.to_string());
        let names = [("node", node), ("zone", zone)].into_iter();
        let request = request.query_pairs(names.filter_map(|(key, it)| Some((key, it.as_ref()?))));
        self.parse(request.header("authorization", &self.authorization).call())
    }

    pub(crate) fn report(&self, verification: &Verification) -> Result<()> {
        let request = self.agent(CONNECT_TIMEOUT)?.post(format!("{}{VERIFY_PATH}", self.url));
        self.read(request.header("authorization", &self.authorization).send_json(verification))
            .map(drop)
    }

    /// Has the node carry out `command`.
    pub fn execute(&self, command: &Command) -> Result<Done> {
        let request = self.agent(COMMAND_TIMEOUT)?.post(format!("{}{COMMANDS_PATH}", self.url));
        self.parse(request.header("authorization", &self.authorization).send_json(command))
    }

    /// For a call that may take as long as a command.
    pub(super) fn put<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T> {
        let request = self.agent(COMMAND_TIMEOUT)?.put(format!("{}{path}", self.url));
        self.parse(request.header("authorization", &self.authorization).send_json(body))
    }

    pub(super) fn put_back(&self) -> Result<PutBackSession> {
        let url = format!("{}{}", self.url, put_back::PATH);
        Ok(PutBackSession { client: self.clone(), agent: self.agent(COMMAND_TIMEOUT)?, url })
    }

    fn parse<T: DeserializeOwned>(
        &self,
        response: Result<Response<Body>, ureq::Error>,
    ) -> Result<T> {
        Ok(serde_json::from_str(&self.read(response)?)?)
    }

    fn read(&self, response: Result<Response<Body>, ureq::Error>) -> Result<String> {
        let mut response =
            response.map_err(|error| anyhow!("{} does not answer ({error})", self.url))?;
        let text =
            response.body_mut().with_config().limit(LONGEST_ANSWER_BYTES).read_to_string()?;
        if response.status() == StatusCode::UNAUTHORIZED {
            return Err(WrongToken(text.trim_end().into()).into());
        }
        if !response.status().is_success() {
            bail!("{}", text.trim_end());
        }
        Ok(text)
    }

    fn agent(&self, timeout: Duration) -> Result<Agent> {
        // A proxy from the environment would be shown the token.
        let mut config =
            Agent::config_builder().proxy(None).max_redirects(0).http_status_as_error(false);
        if self.url.starts_with("https:") {
            let trusted = cairn_bench::authorities(self.authority_file.as_deref())?;
            let roots = trusted.iter().map(|root| Certificate::from_der(root).to_owned());
            let tls = TlsConfig::builder()
                .root_certs(RootCerts::from(roots))
                .unversioned_rustls_crypto_provider(Arc::new(default_provider()));
            config = config.tls_config(tls.build());
        }
        Ok(config
            .timeout_connect(Some(CONNECT_TIMEOUT))
            .timeout_global(Some(timeout))
            .build()
            .new_agent())
    }
}

/// A node's words on refusing the token.
#[derive(Debug)]
struct WrongToken(String);

impl std::fmt::Display for WrongToken {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.0)
    }
}

impl std::error::Error for WrongToken {}

/// The calls of `put-back`, which are many and so share a connection.
pub(super) struct PutBackSession {
    client: AdminClient,
    agent: Agent,
    url: String,
}

/// Marks the error of a write that may have been made all the same.
#[derive(Debug)]
pub(super) struct InDoubt;

impl std::fmt::Display for InDoubt {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("a write failed, but may still become current")
    }
}

impl PutBackSession {
    pub fn compare(&self, comparison: &Comparison) -> Result<Option<Page>> {
        self.post(&self.url, comparison)
    }

    /// Gives its id, or `None` if the name is taken.
    pub fn create(&self, bucket: &NewBucket) -> Result<Option<u64>> {
        self.post(&format!("{}{}", self.client.url, put_back::BUCKET_PATH), bucket)
    }

    fn post<T: DeserializeOwned>(&self, url: &str, body: &impl Serialize) -> Result<T> {
        let request = self.agent.post(url).header("authorization", &self.client.authorization);
        self.client.parse(request.send_json(body))
    }

    /// Gives the [`Request::over`] of the key's next write.
    pub fn write(&self, request: &Request, bytes: impl Read) -> Result<Option<String>> {
        let size_bytes = request.object.as_ref().map_or(0, |(it, _)| it.size_bytes);
        let timeout = COMMAND_TIMEOUT + Duration::from_secs(size_bytes / SLOWEST_BYTES_PER_SECOND);
        let line = serde_json::to_string(request)? + "\n";
        let call = self.agent.put(&self.url).header("authorization", &self.client.authorization);
        let call = call.config().timeout_global(Some(timeout)).build();
        let response = call.send(SendBody::from_reader(&mut line.as_bytes().chain(bytes)));
        // Only these are sure to come before the commit.
        let is_refused =
            response.as_ref().is_ok_and(|it| matches!(it.status().as_u16(), 400..=404));
        self.client
            .parse(response)
            .map_err(|why| if is_refused { why } else { why.context(InDoubt) })
    }
}
