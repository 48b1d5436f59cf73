//! Copying one key from a peer: for write-backs, links, repairs and rounds alike.
//!
//! A copy keeps its version, and the store keeps the higher of two, so a copy never replaces newer
//! data. What remains to guard against is a slow copy that arrives after the key was deleted and
//! the tombstone dropped. So a copy is written only in an epoch in which the source still had it.

use std::sync::Arc;

use bytes::Bytes;
use cairn_disk::Priority;
use cairn_map::DiskId;
use cairn_store::{Handle, Header, Key, Pending, Stat, Version, Written};

use super::{Replica, Visit, holds};
use crate::coordinator::Body;
use crate::message::{Op, Refusal, Reply, Response};
use crate::policy::Cost;
use crate::route::Route;
use crate::{ByteRange, Node};

/// How many changes of epoch one copy follows before it leaves the retrying to its caller.
const MAX_EPOCHS: usize = 8;

pub(super) type Submit = Box<dyn FnOnce(&Handle) -> Pending<Written> + Send>;

impl Visit<'_> {
    pub(super) async fn pull(&self, key: Key, version: Version, from: DiskId) -> Response {
        let _turn = self.replica.copies.wait_for(&key).await;
        let mut stat = self.stat(&key).await?;
        if !holds(stat, version) {
            self.node.copy(self.replica, &key, from, Priority::Foreground).await?;
            stat = self.stat(&key).await?;
        }
        Ok(Reply::Stat(stat))
    }
}

impl Node {
    /// Has each member copy `version` from disk `from`. One that fails gets it in its next round.
    pub(super) async fn spread(
        self: &Arc<Self>,
        route: &Route,
        key: &Key,
        version: Version,
        from: DiskId,
    ) {
        for seat in route.seats() {
            self.ask_once(route, seat, Op::Pull { key: key.clone(), version, from }).await.ok();
        }
    }

    /// Gives `replica` what disk `from` has under `key`, durably, unless its own is newer.
    ///
    /// Both must be members of the key's partition. Bytes that are damaged at `from` are taken
    /// from any other member that has the same version.
    pub(crate) async fn copy(
        self: &Arc<Self>,
        replica: &Arc<Replica>,
        key: &Key,
        from: DiskId,
        priority: Priority,
    ) -> Result<(), Refusal> {
        let mut staged: Option<(Version, Submit)> = None;
        for _ in 0..MAX_EPOCHS {
            let route = self.route(key)?;
            let source = route.seat_of(from).ok_or(Refusal::Unreachable)?;
            let visit = self.visit(replica, &route)?;
            let range = if staged.is_some() { ByteRange::Nothing } else { ByteRange::ALL };
            let open = Op::Open { key: key.clone(), range, opener: priority.into() };
            let (stat, contents) = match self.ask_once(&route, source, open).await {
                Ok(Reply::Opened(Some(stat), contents)) => (stat, contents),
                Ok(_) => return Ok(()),
                Err(Refusal::Stale(epoch)) if self.catch_up(epoch).await => continue,
                Err(refusal) => return Err(refusal),
            };
            match &staged {
                Some((version, _)) if *version == stat.version && !stat.is_damaged() => {}
                Some(_) => {
                    staged = None;
                    continue;
                }
                None => {
                    let mut body = self.body_of(key, stat, priority);
                    let metadata = contents.map(|contents| body.start(route, source, contents));
                    if holds(replica.store.stat(key.clone()).await?, stat.version) {
                        return Ok(());
                    }
                    let submit = self.stage(&replica.store, key.clone(), stat, metadata, body);
                    staged = Some((stat.version, submit.await?));
                }
            }
            let submit = |_: &Route| staged.take().map(|(_, submit)| submit(&replica.store));
            match visit.admit(key, submit).await {
                Ok(written) => return Ok(written.ok_or(Refusal::Missing)?.await.map(drop)?),
                Err(Refusal::Stale(_)) => {}
                Err(refusal) => return Err(refusal),
            }
        }
        Err(Refusal::Unreachable)
    }

    /// Gives `replica` an intact `version` of `key`, or a higher one, from whichever peer has it.
    pub(super) async fn fetch(
        self: &Arc<Self>,
        replica: &Arc<Replica>,
        key: &Key,
        version: Version,
        priority: Priority,
    ) -> Result<(), Refusal> {
        let route = self.route(key)?;
        // This disk is among them, since its cache may have what it has not.
        for seat in self.by_health(&route, 0, Cost::Disk) {
            let peer = route.disks[seat].disk;
            if self.copy(replica, key, peer, priority).await.is_ok()
                && holds(replica.store.stat(key.clone()).await?, version)
            {
                return Ok(());
            }
        }
        Err(Refusal::Missing)
    }

    pub(crate) fn body_of(self: &Arc<Self>, key: &Key, stat: Stat, priority: Priority) -> Body {
        Body::new(self, key.clone(), stat, ByteRange::ALL, priority)
    }

    pub(super) fn stage_tombstone(key: Key, version: Version) -> Submit {
        Box::new(move |store| store.delete(key, version))
    }

    /// Brings the bytes over, and leaves one step to make them visible.
    pub(super) async fn stage(
        &self,
        store: &Handle,
        key: Key,
        stat: Stat,
        metadata: Option<Bytes>,
        mut body: Body,
    ) -> Result<Submit, Refusal> {
        let version = stat.version;
        let Some(object) = stat.object else {
            return Ok(Self::stage_tombstone(key, version));
        };
        let metadata = match metadata {
            Some(metadata) => metadata,
            None => body.reopen().await?,
        };
        let header = Header { key, version, attributes: object.attributes, metadata };
        if object.size_bytes <= self.config.window_bytes {
            let mut whole = Vec::new();
            while let Some(blocks) = body.next_blocks().await? {
                whole.extend(blocks);
            }
            let priority = body.priority();
            return Ok(Box::new(move |store| store.put_at(priority, header, whole)));
        }
        let mut upload = store.upload(object.size_bytes).await?;
        while let Some(blocks) = body.next_blocks().await? {
            upload.append(blocks).await?;
        }
        Ok(Box::new(move |_| upload.commit(header)))
    }
}
