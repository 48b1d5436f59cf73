//! The targets of the change feed: where each is, and how records get there.
//!
//! It must not know how records are found or spooled.

mod events;
mod webhook;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use cairn_cluster::feed::{Courier, Left, Record};
use cairn_replication::{Replicator, SITE_ARN, Site};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub use self::webhook::Webhook;

const MAX_NAME_CHARS: usize = 63;

/// Where a target is, as the map keeps it in JSON. It holds secrets, and so cannot be printed.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Address {
    /// It is sent events.
    Webhook(Webhook),
    /// A second site.
    S3(Site),
}

impl Address {
    /// From the text in the map.
    pub fn parse(text: &str) -> Result<Self, String> {
        serde_json::from_str(text)
            .or(Err("its address is of a newer format; upgrade this node".into()))
    }

    /// Fails, with no secret in the reason, unless it can be tried.
    pub fn check(&self) -> Result<()> {
        match self {
            Self::Webhook(webhook) => webhook.client().map(drop),
            Self::S3(site) => site.check(),
        }
    }

    /// What a bucket's rules call it, if this is its `name`.
    pub fn arn(&self, name: &str) -> String {
        arn(name, matches!(self, Self::S3(_)))
    }

    /// Enough to tell it from others, and no secret.
    pub fn describe(&self) -> String {
        match self {
            Self::Webhook(webhook) => format!("webhook at {}", webhook.origin()),
            Self::S3(site) => site.describe(),
        }
    }
}

/// The name by which a bucket's rules refer to a target.
pub fn arn(name: &str, is_a_site: bool) -> String {
    [if is_a_site { SITE_ARN } else { cairn_s3::TARGET_ARN }, name].concat()
}

/// A name goes into an ARN, a label of a metric and the names of objects as it is.
pub fn check_name(name: &str) -> Result<()> {
    let is_plain = |it: char| it.is_ascii_alphanumeric() || matches!(it, '-' | '_');
    ensure!(
        (1..=MAX_NAME_CHARS).contains(&name.len()) && name.chars().all(is_plain),
        "a target's name is 1 to {MAX_NAME_CHARS} letters, digits, hyphens and underscores"
    );
    Ok(())
}

/// Delivers to any kind of target.
pub struct Couriers {
    region: String,
    replicator: Replicator,
    /// By target: the address that each was made for, and its connections.
    clients: Mutex<BTreeMap<String, (String, Arc<webhook::Client>)>>,
}

impl Couriers {
    /// Events name this `region`, and the `replicator` serves second sites.
    pub fn new(region: &str, replicator: Replicator) -> Arc<Self> {
        Arc::new(Self { region: region.into(), replicator, clients: Mutex::default() })
    }

    async fn client(
        &self,
        target: &str,
        address: &str,
        webhook: Webhook,
    ) -> Result<Arc<webhook::Client>, String> {
        if let Some((_, client)) = self.clients.lock().get(target).filter(|it| it.0 == address) {
            return Ok(client.clone());
        }
        let client =
            Arc::new(blocking(move || webhook.client().map_err(|it| it.to_string())).await?);
        self.clients.lock().insert(target.into(), (address.into(), client.clone()));
        Ok(client)
    }
}

impl Courier for Couriers {
    fn deliver<'a>(
        &'a self,
        target: &'a str,
        address: &'a str,
        records: &'a [Record],
        patience: Option<Duration>,
    ) -> BoxFuture<'a, Result<Left, String>> {
        Box::pin(async move {
            let Address::Webhook(webhook) = Address::parse(address)? else {
                return self.replicator.deliver(target, address, records, patience).await;
            };
            let client = self.client(target, address, webhook).await?;
            for records in records.chunks(webhook::RECORDS_PER_POST) {
                let (client, body) = (client.clone(), events::document(records, &self.region));
                blocking(move || client.post(&body)).await?;
            }
            Ok(Left::default())
        })
    }
}

async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, String> + Send + 'static,
) -> Result<T, String> {
    tokio::task::spawn_blocking(work).await.unwrap_or_else(|_| Err("this node is stopping".into()))
}
