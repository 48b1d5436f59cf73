//! The controller's lease, and the housekeeping of etcd that goes with holding it.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use super::Etcd;
use super::layout::{decode, encode};
use super::messages::{Compaction, Compare, LeaseGrant, LeaseId, LeaseReply, Operation, Range};
use crate::NodeId;
use crate::registry::Error;

pub(super) const COMPACTION_REFUSED: &str = "etcd does not let Cairn compact its history, so it will \
    fill up and stop; give Cairn's user in etcd the role `root`, or start etcd with \
    `--auto-compaction-retention=5m` and set `registry.compact_history = false`";

/// A revision of etcd, and when it was the latest.
#[derive(Clone, Copy)]
pub(super) struct Sighting {
    revision: i64,
    at: Instant,
}

impl Etcd {
    pub(super) async fn take_lease(&self, node: NodeId, term: Duration) -> Result<NodeId, Error> {
        let Self { client, layout, .. } = self;
        loop {
            let (mut holder, revision) = self.holder().await?;
            // A copy of etcd's keys, such as a mirror, has none of its leases. That key would never go.
            let copied = holder.take_if(|(_, lease)| lease.id == 0).map(|it| encode(&it.0));
            match (holder, revision) {
                (Some((holder, _)), _) if holder != node => {
                    // Compacting is for the holder to do, and to complain of.
                    self.is_compaction_refused.store(false, Relaxed);
                    self.sighting.lock().take();
                    return Ok(holder);
                }
                (Some((_, lease)), revision) => {
                    let renewed = client.call("/etcdserverpb.Lease/LeaseKeepAlive", lease).await?;
                    let LeaseReply { seconds, .. } = renewed.reply;
                    if seconds == 0 {
                        return Err(Error::Unavailable(
                            "the lease ran out as it was renewed".into(),
                        ));
                    }
                    self.drop_history(revision).await;
                    return Ok(node);
                }
                (None, _) => {
                    let grant = LeaseGrant { seconds: term.as_secs_f64().ceil() as i64 };
                    let lease: LeaseReply =
                        client.call("/etcdserverpb.Lease/LeaseGrant", grant).await?.reply;
                    let vacant = Compare::is(layout.controller(), copied);
                    let take = Operation::put_leased(layout.controller(), encode(&node), lease.id);
                    match client.transact(vec![vacant], vec![take]).await {
                        // Our lease, now unused, runs out by itself.
                        Err(Error::Conflict) => {}
                        taken => return taken.map(|()| node),
                    }
                }
            }
        }
    }

    pub(super) async fn give_up_lease(&self, node: NodeId) -> Result<(), Error> {
        if let (Some((holder, lease)), _) = self.holder().await?
            && holder == node
        {
            self.client.call::<()>("/etcdserverpb.Lease/LeaseRevoke", lease).await?;
        }
        Ok(())
    }

    /// Who has the lease, and etcd's revision.
    async fn holder(&self) -> Result<(Option<(NodeId, LeaseId)>, i64), Error> {
        let reply =
            self.client.range(Range { key: self.layout.controller(), ..Range::default() }).await?;
        let holder = match reply.pairs.first() {
            Some(pair) => Some((decode(pair)?, LeaseId { id: pair.lease })),
            None => None,
        };
        Ok((holder, reply.header.revision))
    }

    /// etcd keeps every old value until it is told otherwise, and stops at its quota. A thousand
    /// nodes that report every second would fill the default of 2 GB in about an hour.
    async fn drop_history(&self, revision: i64) {
        let Some(keep) = self.keep_history else { return };
        let now = Sighting { revision, at: Instant::now() };
        let due = {
            let mut sighting = self.sighting.lock();
            // To compact nothing shows a new holder at once whether it may.
            let first = sighting.is_none().then_some(Sighting { revision: 0, ..now });
            let due = sighting.take_if(|sighting| sighting.at.elapsed() >= keep).or(first);
            sighting.get_or_insert(now);
            due
        };
        let Some(Sighting { revision, .. }) = due else { return };
        let compact = "/etcdserverpb.KV/Compact";
        let outcome = self.client.call_if_allowed::<()>(compact, Compaction { revision }).await;
        let is_refused = matches!(outcome, Ok(None));
        // It is then tried again at each renewal, so that the complaint ends soon after its cause.
        self.sighting.lock().take_if(|_| is_refused);
        if !self.is_compaction_refused.swap(is_refused, Relaxed) && is_refused {
            tracing::warn!("{COMPACTION_REFUSED}");
        }
        if let Err(error) = outcome {
            // Most likely somebody else has compacted further already.
            tracing::debug!(%error, "etcd's history was not compacted");
        }
    }
}
