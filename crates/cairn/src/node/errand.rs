//! What one node asks of another on an operator's behalf, so that any admin endpoint serves for
//! the whole cluster.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use cairn_cluster::Format;
use cairn_net::{Lane, Message, Responder};
use serde::{Deserialize, Serialize};

use super::{Daemon, LocalDisk};

/// Every errand is answered with the state of the node's disks afterwards.
#[derive(Serialize, Deserialize)]
pub enum Errand {
    /// Changes nothing.
    Look,
    /// Takes this disk into service; or with `None`, each configured one that is not.
    AddDisks(Option<PathBuf>),
    /// Takes this disk into service, whatever is on it.
    ReplaceDisk(PathBuf),
}

type Outcome = Result<Vec<LocalDisk>, String>;

impl Errand {
    /// An errand has no header, as every call of the cluster's own has one.
    pub(super) fn from_message(message: &Message) -> Option<Self> {
        let json = message.payload.first().filter(|_| message.header.is_empty())?;
        serde_json::from_slice(json).ok()
    }

    fn patience(&self) -> Duration {
        Duration::from_secs(match self {
            Self::Look => 3,
            Self::AddDisks(_) | Self::ReplaceDisk(_) => 90,
        })
    }
}

impl Daemon {
    /// Has `node`, which may be this one, run `errand`.
    pub async fn send(&self, node: &cairn_map::Node, errand: Errand) -> Result<Vec<LocalDisk>> {
        let peer =
            self.network.peer(node.id).with_context(|| format!("{} has no address", node.name))?;
        let call =
            tokio::time::timeout(errand.patience(), peer.call(Lane::Small, to_message(&errand)));
        let silent = || format!("{} does not answer", node.name);
        let reply = call.await.with_context(silent)?.with_context(silent)?;
        let outcome: Outcome = serde_json::from_slice(reply.payload.first().with_context(silent)?)?;
        outcome.map_err(|why| anyhow!("{}: {why}", node.name))
    }

    pub(super) async fn run_errand(self: Arc<Self>, errand: Errand, responder: Responder) {
        let done = match errand {
            Errand::Look => Ok(()),
            Errand::AddDisks(path) => self.add_disks(path, Format::Blank).await,
            Errand::ReplaceDisk(path) => self.add_disks(Some(path), Format::Anything).await,
        };
        let outcome: Outcome =
            done.and_then(|()| self.local_disks()).map_err(|error| format!("{error:#}"));
        responder.reply(to_message(&outcome));
    }
}

fn to_message(value: &impl Serialize) -> Message {
    let json = serde_json::to_vec(value).expect("plain data always encodes");
    Message { header: Bytes::new(), payload: vec![json.into()] }
}
