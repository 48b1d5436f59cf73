//! Copying one key from a peer: for read repairs, links, repairs and rounds alike.
//!
//! A copy keeps its version, and the store keeps the higher of two, so a copy never replaces newer
//! data. What remains to guard against is a slow copy that arrives after the key was deleted and
//! the tombstone dropped. So a copy is written only in an epoch in which the source still had it.
//!
//! A change of tags makes a new version of the same bytes, and may come more often than a long object
//! can be copied. So those bytes are not fetched again, whether they are staged or stored.

use std::sync::Arc;

use bytes::Bytes;
use cairn_disk::Priority;
use cairn_map::DiskId;
use cairn_store::{Handle, Header, Key, Pending, Stat, Version, Written};

use super::{Handler, Replica};
use crate::entry::holds;
use crate::message::{Op, Refusal, Reply, Response, length};
use crate::pieces::is_retagged;
use crate::policy::Cost;
use crate::route::Route;
use crate::{Body, ByteRange, key};

/// How many changes of epoch one copy follows before it leaves the retrying to its caller.
const MAX_EPOCHS: usize = 8;

/// Hands a finished copy to the store.
pub type Submit = Box<dyn FnOnce(&Handle) -> Pending<Written> + Send>;

type Commit = Box<dyn FnOnce(&Handle, Header) -> Pending<Written> + Send>;

/// A copy whose bytes are on this disk.
struct Staged {
    /// As its source has it.
    stat: Stat,
    header: Header,
    commit: Commit,
}

impl Staged {
    fn submit(self, store: &Handle) -> Pending<Written> {
        (self.commit)(store, self.header)
    }
}

impl Handler<'_> {
    pub async fn pull(&self, key: Key, version: Version, from: DiskId) -> Response {
        self.replica.gate.before_write(&key, self.target.basis).await?;
        let mut stat = self.stat(&key).await?;
        if !holds(stat, version) {
            self.replica.copy(&key, from, Priority::Foreground).await?;
            stat = self.stat(&key).await?;
        }
        Ok(Reply::Stat(stat))
    }
}

impl Replica {
    /// Has each member copy `version` from disk `from`. One that fails gets it in its next round.
    pub async fn spread(
        self: &Arc<Self>,
        route: &Route,
        key: &Key,
        version: Version,
        from: DiskId,
    ) {
        for seat in route.seats() {
            self.node
                .ask_once(route, seat, Op::Pull { key: key.clone(), version, from })
                .await
                .ok();
        }
    }

    /// Gives this disk what disk `from` has under `key`, durably, unless its own is newer.
    ///
    /// Both must be members of the key's partition. Bytes that are damaged at `from` are taken
    /// from any other member that has the same version.
    pub async fn copy(
        self: &Arc<Self>,
        key: &Key,
        from: DiskId,
        priority: Priority,
    ) -> Result<(), Refusal> {
        let (mut staged, mut turn): (Option<Staged>, _) = (None, None);
        for _ in 0..MAX_EPOCHS {
            let route = self.node.route(key)?;
            let source = route.seat_of(from).ok_or(Refusal::Unreachable)?;
            let handler = self.handler(&route)?;
            if key::is_version(key) {
                self.gate.before_write(key, handler.target.basis).await?;
            }
            let range = if staged.is_some() { ByteRange::Nothing } else { ByteRange::ALL };
            let open = Op::Open { key: key.clone(), range, opener: priority.into() };
            let (stat, contents) = match self.node.ask_once(&route, source, open).await {
                Ok(Reply::Opened(Some(stat), contents)) => (stat, contents),
                Ok(_) => return Ok(()),
                Err(Refusal::Stale(epoch)) if self.node.catch_up(epoch).await => continue,
                Err(refusal) => return Err(refusal),
            };
            match (&mut staged, contents) {
                (Some(staged), _) if staged.stat.version == stat.version && !stat.is_damaged() => {}
                (Some(staged), Some(contents)) if self.shares_bytes(key, stat, staged.stat) => {
                    staged.header = self.header_of_copy(key, stat, contents.metadata).await?;
                    staged.stat = stat;
                }
                (Some(_), _) => {
                    staged = None;
                    continue;
                }
                (None, contents) => {
                    let mut body = Body::whole(&self.node, key, stat, priority);
                    let metadata = contents.map(|contents| body.start(route, source, contents));
                    // Only now, so that nobody waits behind a source that does not answer. From here
                    // on the body goes to another member if this one falls silent.
                    if priority == Priority::Foreground && turn.is_none() {
                        turn = self.copies.take(key);
                        if turn.is_none() && self.is_long(stat) {
                            // Each version that is kept open takes its whole size on the source.
                            drop(body);
                            turn = Some(self.copies.wait_for(key).await);
                            if holds(self.store.stat(key.clone()).await?, stat.version) {
                                return Ok(());
                            }
                            continue;
                        } else if turn.is_none() {
                            turn = Some(self.copies.wait_for(key).await);
                        }
                    }
                    let held = self.store.stat(key.clone()).await?;
                    if holds(held, stat.version) {
                        return Ok(());
                    }
                    self.note_date_to_replace(
                        key,
                        stat.version,
                        stat.object.map(|it| it.attributes),
                    )
                    .await?;
                    let own = held.filter(|&held| self.shares_bytes(key, stat, held));
                    staged = Some(match own.zip(metadata.clone()) {
                        Some((own, metadata)) => self.stage_link(key, stat, metadata, own).await?,
                        None => self.stage_body(&self.store, key, stat, metadata, body).await?,
                    });
                }
            }
            let submit = |_: &Route| staged.take().map(|it| it.submit(&self.store));
            match handler.admit_copy(key, submit).await {
                Ok(written) => {
                    written.ok_or(Refusal::Missing)?.await?;
                    return self.note_deleted_date(key).await;
                }
                Err(Refusal::Stale(_)) => {}
                Err(refusal) => return Err(refusal),
            }
        }
        Err(Refusal::Unreachable)
    }

    /// Whether `later` is a long object that differs from `earlier` only in its tags, and neither is
    /// known to be damaged.
    pub fn shares_bytes(&self, key: &Key, later: Stat, earlier: Stat) -> bool {
        key::is_written_by_claims(key)
            && self.is_long(later)
            && later.size_bytes() == earlier.size_bytes()
            && !(later.is_damaged() || earlier.is_damaged())
            && is_retagged(later, earlier)
    }

    fn is_long(&self, stat: Stat) -> bool {
        stat.size_bytes() > self.node.config.window_bytes
    }

    /// Gives this disk an intact `version` of `key`, or a higher one, from whichever peer has it.
    pub async fn fetch(
        self: &Arc<Self>,
        key: &Key,
        version: Version,
        priority: Priority,
    ) -> Result<(), Refusal> {
        let route = self.node.route(key)?;
        let mut refusal = Refusal::Missing;
        // This disk is among them, since its cache may have what it has not.
        for seat in self.node.by_health(&route, 0, Cost::Disk) {
            let peer = route.disks[seat].disk;
            match self.copy(key, peer, priority).await {
                Ok(()) if holds(self.store.stat(key.clone()).await?, version) => return Ok(()),
                Err(Refusal::Full) => refusal = Refusal::Full,
                _ => {}
            }
        }
        Err(refusal)
    }

    /// Copies an object into a partition in which this disk was rolled back and shows nothing yet. No
    /// floor rises before its next round, so a tombstone that comes meanwhile is there for that.
    pub async fn copy_unfenced(&self, key: &Key, stat: Stat) -> Result<(), Refusal> {
        let body = Body::whole(&self.node, key, stat, Priority::Background);
        self.note_date_to_replace(key, stat.version, stat.object.map(|it| it.attributes)).await?;
        let submit = self.stage(&self.store, key.clone(), stat, None, body).await?;
        Ok(submit(&self.store).await.map(drop)?)
    }

    pub(super) fn stage_tombstone(key: Key, version: Version) -> Submit {
        Box::new(move |store| store.delete(key, version))
    }

    /// Brings the bytes over, and leaves one step to make them visible.
    pub async fn stage(
        &self,
        store: &Handle,
        key: Key,
        stat: Stat,
        metadata: Option<Bytes>,
        body: Body,
    ) -> Result<Submit, Refusal> {
        let staged = self.stage_body(store, &key, stat, metadata, body).await?;
        Ok(Box::new(move |store| staged.submit(store)))
    }

    async fn stage_body(
        &self,
        store: &Handle,
        key: &Key,
        stat: Stat,
        metadata: Option<Bytes>,
        mut body: Body,
    ) -> Result<Staged, Refusal> {
        if stat.object.is_none() {
            let (key, version, attributes) = (key.clone(), stat.version, Default::default());
            let header = Header { key, version, attributes, metadata: Bytes::new() };
            let commit: Commit = Box::new(|store, it| store.delete(it.key, it.version));
            return Ok(Staged { stat, header, commit });
        }
        let metadata = match metadata {
            Some(metadata) => metadata,
            None => body.open().await?,
        };
        let header = self.header_of_copy(key, stat, metadata).await?;
        let commit: Commit = if self.is_long(stat) {
            Box::pin(self.gaps.check(key, &mut body)).await?;
            let upload = match store.upload_at(body.priority(), stat.size_bytes()).await {
                Err(cairn_store::Error::Full) => {
                    Box::pin(self.mend(store, key, stat, body.priority())).await?
                }
                upload => {
                    let mut upload = upload?;
                    while let Some(blocks) = self.gaps.next_blocks(key, &mut body).await? {
                        let bytes = length(&blocks);
                        upload.append(blocks).await?;
                        if body.priority() == Priority::Background && !body.unread().is_empty() {
                            self.rest_if_short_of_room(store, bytes).await;
                        }
                    }
                    upload
                }
            };
            Box::new(move |_, header| upload.commit(header))
        } else {
            let mut whole = Vec::new();
            while let Some(blocks) = body.next_blocks().await? {
                whole.extend(blocks);
            }
            let priority = body.priority();
            Box::new(move |store, header| store.put_at(priority, header, whole))
        };
        Ok(Staged { stat, header, commit })
    }

    /// For between the windows of a copy that nobody waits for.
    async fn rest_if_short_of_room(&self, store: &Handle, bytes: u64) {
        if store.seeks()
            && store.slack_bytes() == 0
            && let Some(rest) = self.copy_throttle.rest_without_slack(bytes, self.node.now())
        {
            self.node.env.runtime.sleep(rest).await;
        }
    }

    /// The same with the bytes of `own`, which this disk has under `key`.
    async fn stage_link(
        &self,
        key: &Key,
        stat: Stat,
        metadata: Bytes,
        own: Stat,
    ) -> Result<Staged, Refusal> {
        let header = self.header_of_copy(key, stat, metadata).await?;
        let parts = vec![(key.clone(), own.version)];
        Ok(Staged { stat, header, commit: Box::new(|store, header| store.link(header, parts)) })
    }

    async fn header_of_copy(
        &self,
        key: &Key,
        stat: Stat,
        metadata: Bytes,
    ) -> Result<Header, Refusal> {
        let attributes = stat.object.ok_or(Refusal::Missing)?.attributes;
        let version = self.version_of_copy(key, stat.version).await?;
        Ok(Header { key: key.clone(), version, attributes, metadata })
    }
}
