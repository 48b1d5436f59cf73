//! The secrets and limits that follow their files without a restart.
//!
//! A file that cannot be used changes nothing, and the node reports it until it is corrected.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cairn_net::{Client, Credentials, Secret, Timing};
use parking_lot::RwLock;
use tokio::runtime::Handle;

use super::Daemon;
use crate::secrets;

const READ_EVERY: Duration = Duration::from_secs(2);
/// So many of the peers that refuse a new secret are named.
const NAMED_PEERS: usize = 5;
/// `disks` is read again by `cairn admin add`.
const NEED_NO_RESTART: [&str; 6] = [
    "disks",
    "s3.max_connections",
    "s3.max_connections_per_address",
    "s3.stall_timeout_s",
    "s3.download_stall_timeout_s",
    "s3.idle_timeout_s",
];

/// The token of `admin_token_file`. Clones change together.
#[derive(Clone)]
pub struct AdminToken(Arc<RwLock<Arc<str>>>);

impl AdminToken {
    pub fn new(token: String) -> Self {
        Self(Arc::new(RwLock::new(token.into())))
    }

    pub fn get(&self) -> Arc<str> {
        self.0.read().clone()
    }
}

struct Reloader {
    daemon: Arc<Daemon>,
    runtime: Handle,
    secrets: Vec<Secret>,
    credentials: Credentials,
    token: AdminToken,
    /// The settings in which the file differed from the node's start, when it was last read.
    changed: BTreeSet<String>,
}

impl Daemon {
    /// Takes what the node has started with. It has a thread of its own, as files may hang.
    pub fn keep_reloading(
        self: &Arc<Self>,
        secrets: Vec<Secret>,
        credentials: Credentials,
        token: AdminToken,
    ) -> Result<()> {
        let (daemon, runtime, changed) = (self.clone(), Handle::current(), BTreeSet::new());
        let reloader = Reloader { daemon, runtime, secrets, credentials, token, changed };
        std::thread::Builder::new().name("reload".into()).spawn(|| reloader.run())?;
        Ok(())
    }
}

impl Reloader {
    fn run(mut self) {
        let (mut has_failed, mut logged) = ([false; 3], Vec::new());
        loop {
            std::thread::sleep(READ_EVERY);
            let outcomes = [
                self.renew_token().context("the old admin token stays in use"),
                self.renew_settings().context("the old settings stay in use"),
                self.renew_secrets().context("the cluster's old secret stays in use"),
            ];
            // Once is no news, as the file may have been half written.
            let problems =
                outcomes.into_iter().zip(&mut has_failed).filter_map(|(outcome, before)| {
                    let is_news = std::mem::replace(before, outcome.is_err());
                    outcome.err().filter(|_| is_news).map(|why| format!("{why:#}"))
                });
            let problems = Vec::from_iter(problems);
            problems
                .iter()
                .filter(|it| !logged.contains(*it))
                .for_each(|it| tracing::warn!("{it}"));
            if let Some(host) = self.daemon.host.get() {
                host.set_outside_problems("reload", problems.clone());
            }
            logged = problems;
        }
    }

    fn renew_token(&self) -> Result<()> {
        let new = self.daemon.config.admin_token()?;
        if *new != *self.token.get() {
            *self.token.0.write() = new.into();
            tracing::info!("the new admin token is in use, and the old one has ended");
        }
        Ok(())
    }

    fn renew_settings(&mut self) -> Result<()> {
        let Daemon { config, config_path, .. } = &*self.daemon;
        // What the parser quotes of the file would go to pages that need no token.
        let new = config.reload(config_path).map_err(|error| {
            anyhow::anyhow!("{}; `cairn check-config` says more", first_line(&error))
        })?;
        let Some(clients) = self.daemon.s3_clients.get() else { return Ok(()) };
        let limits = self.daemon.limits_under(&new.s3);
        if clients.limits() != limits {
            clients.set_limits(limits);
            tracing::info!(limits.connections, "the S3 port has its new limits");
        }
        let changed = config.differences(&new);
        let mut news = changed.difference(&self.changed).map(String::as_str).collect::<Vec<_>>();
        news.retain(|it| !NEED_NO_RESTART.contains(it));
        if !news.is_empty() {
            tracing::warn!("restart this node to apply the new {}", news.join(", "));
        }
        self.changed = changed;
        Ok(())
    }

    fn renew_secrets(&mut self) -> Result<()> {
        let new = self.daemon.config.secrets()?;
        if new == self.secrets {
            return Ok(());
        }
        let credentials = secrets::credentials(&new);
        self.runtime.block_on(self.try_on_peers(&credentials))?;
        self.credentials.replace(&credentials);
        self.daemon.network.redial();
        tracing::info!(accepted = new.len(), "the new `secret_file` is in use");
        self.secrets = new;
        Ok(())
    }

    /// Fails if the `new` credentials would cut this node off from a peer. So a pass of a rotation
    /// that comes too early waits for the one before it.
    async fn try_on_peers(&self, new: &Credentials) -> Result<()> {
        let Some(host) = self.daemon.host.get() else { return Ok(()) };
        let (map, source) = (host.node().map(), self.daemon.config.listen.source());
        let answering = async |credentials: &Credentials| {
            let client = Client::new(credentials.clone(), source, Timing::default());
            self.daemon.peers_that_answer(&client, &map).await
        };
        let (before, after) = tokio::join!(answering(&self.credentials), answering(new));
        let lost = Vec::from_iter(before.difference(&after).take(NAMED_PEERS).map(String::as_str));
        ensure!(
            lost.is_empty(),
            "the new `secret_file` would cut this node off from {}. Make three passes over all \
             nodes: add the new secret as a second line; swap the lines; remove the old one",
            lost.join(", ")
        );
        let is_alone = map.nodes().all(|it| it.name == self.daemon.config.name);
        ensure!(is_alone || !after.is_empty(), "no other node answers to the new `secret_file`");
        Ok(())
    }
}

fn first_line(error: &anyhow::Error) -> String {
    format!("{error:#}").lines().next().unwrap_or_default().into()
}
