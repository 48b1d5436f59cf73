//! Taking a client's write.

use std::pin::pin;
use std::sync::Arc;

use cairn_disk::Priority;
use cairn_map::Rule;
use cairn_store::{
    Block, Handle, Header, Key, ObjectStat, Pending, Stat, Upload, Version, Written,
};
use futures::StreamExt;
use tokio::sync::{Mutex, MutexGuard, Notify};

use super::{Handler, Replica};
use crate::cache::Role;
use crate::counters::Event;
use crate::entry::{displaces, holds, is_gathered};
use crate::message::{Content, LeaseId, Refusal, Reply, Response, Source, Window, length};
use crate::policy::Share;
use crate::route::{Route, home_seat};
use crate::{Node, key};

/// How many missing parts of one link are fetched at once.
const PARTS_AT_ONCE: usize = 4;

/// A streamed put.
pub type Incoming = Arc<Stream>;

/// What has arrived of a streamed put.
#[derive(Default)]
pub struct Stream {
    /// Locked through each append, so a duplicate waits for its original.
    progress: Mutex<Progress>,
    /// Rings after each append, for a window that has overtaken the one before it.
    appended: Notify,
}

#[derive(Default)]
struct Progress {
    /// `None` before the first append, and after one has failed.
    upload: Option<Upload>,
    received_bytes: u64,
    size_bytes: u64,
    /// The body so far, if it is to be offered to the cache.
    kept: Option<Kept>,
}

type Link = fn(&Handle, Header, Vec<(Key, Version)>) -> Pending<Written>;

type Kept = (Vec<Block>, Share);

impl Stream {
    /// How much it has received, if all of that is stored and more is to come.
    pub fn awaiting_client(&self) -> Option<u64> {
        let progress = self.progress.try_lock().ok()?;
        (progress.received_bytes < progress.size_bytes).then_some(progress.received_bytes)
    }

    /// Waits until all before `offset` has been appended, or never will be.
    async fn turn_of(&self, offset: u64, node: &Node) -> MutexGuard<'_, Progress> {
        let mut is_hopeful = true;
        loop {
            let progress = self.progress.lock().await;
            if offset <= progress.received_bytes || progress.upload.is_none() || !is_hopeful {
                return progress;
            }
            let appended = self.appended.notified();
            drop(progress);
            is_hopeful =
                node.env.runtime.within(node.config.quorum_timeout, appended).await.is_some();
        }
    }
}

impl Handler<'_> {
    /// Appends make nothing visible, so they are not fenced and outlast changes of epoch.
    pub async fn append(
        &self,
        lease: LeaseId,
        size_bytes: u64,
        offset: u64,
        home: bool,
        blocks: Vec<Block>,
    ) -> Response {
        let (uploads, now) = (&self.replica.uploads, self.node.now());
        let incoming = match offset {
            0 => uploads.grant(lease, Incoming::default(), now)?,
            _ => uploads.renew(lease, now)?,
        };
        let mut progress = incoming.turn_of(offset, self.node).await;
        if offset < progress.received_bytes && progress.upload.is_some() {
            return Ok(Reply::Done);
        }
        let appended = async {
            // Room is not reserved for what is only declared, so others may have taken it since.
            self.require_room(size_bytes.saturating_sub(offset))?;
            self.replica.make_room(length(&blocks));
            let mut upload = match progress.upload.take() {
                Some(upload) if offset == progress.received_bytes => upload,
                None if offset == 0 => self.replica.store.stream(size_bytes).await?,
                _ => return Err(Refusal::Missing),
            };
            let received_bytes = offset + length(&blocks);
            let mut kept = progress.kept.take();
            if offset == 0 && home {
                kept = self.node.cache.stage(size_bytes).map(|share| (Vec::new(), share));
            }
            if let Some((body, _)) = &mut kept {
                body.extend_from_slice(&blocks);
            }
            if !blocks.is_empty() {
                upload.append(blocks).await?;
            }
            let window_bytes = self.node.config.window_bytes;
            if received_bytes / window_bytes > offset / window_bytes {
                uploads.advance(lease, self.node.now())?;
            }
            *progress = Progress { upload: Some(upload), received_bytes, size_bytes, kept };
            Ok(Reply::Done)
        };
        let response = appended.await;
        incoming.appended.notify_waiters();
        response.inspect_err(|_| drop(uploads.release(lease)))
    }

    pub async fn commit(&self, key: Key, version: Version, content: Content) -> Response {
        self.refresh_cache(&key, version, &content);
        let Content::Object { attributes, metadata, body } = content else {
            let delete = |store: &Handle| Some(store.delete(key.clone(), version));
            let note_and_delete = pin!(async {
                self.replica.note_date_to_replace(&key, version, None).await?;
                self.write(&key, version, delete).await
            });
            self.replica.store.with_one_flush(note_and_delete).await?;
            self.replica.unfinished.close_claim(&key, version, self.node.now());
            return self.replica.note_deleted_date(&key).await.map(|()| Reply::Done);
        };
        self.replica.note_date_to_replace(&key, version, Some(attributes)).await?;
        // Otherwise all three are asked to vote.
        if !self.node.expects_memory_snapshots() {
            Box::pin(self.watch_date(&key)).await;
        }
        let metadata_bytes = metadata.len() as u64;
        let header = Header { key: key.clone(), version, attributes, metadata };
        let response = match body {
            Source::Inline(blocks) => {
                // A call from this very node leaves the queue when its coordinator stops waiting.
                if self.from == self.node.id
                    && self.replica.store.queued_bytes() > self.node.config.disk_queue_bytes
                {
                    return Err(Refusal::Busy);
                }
                let size_bytes = length(&blocks) + metadata_bytes;
                self.require_room_to_replace(&key, size_bytes).await?;
                self.replica.make_room(size_bytes);
                return self.write(&key, version, |store| Some(store.put(header, blocks))).await;
            }
            Source::Streamed(lease) => {
                // The upload is given up only once admitted: a refused commit will be sent again.
                let commit = |_: &Handle| Some(self.take_upload(lease)?.commit(header.clone()));
                match self.write(&key, version, commit).await {
                    Err(Refusal::Missing) => Box::pin(self.give_new_birth(header)).await,
                    response => response,
                }
            }
            Source::Parts(upload, parts) => Box::pin(self.link_parts(header, &upload, parts)).await,
            Source::Shared(other) => {
                Box::pin(self.link(header, vec![*other], Handle::link_when_full)).await
            }
            Source::SharedIfRoom(other, disk) => {
                if disk == self.replica.disk {
                    self.require_room_to_replace(&key, metadata_bytes).await?;
                }
                self.replica.make_room(metadata_bytes);
                Box::pin(self.link(header, vec![*other], Handle::link_when_full)).await
            }
            Source::SharedBeside(other, body_bytes) => {
                let size_bytes = body_bytes.saturating_add(metadata_bytes);
                self.require_room_to_replace(&key, size_bytes).await?;
                self.replica.make_room(size_bytes);
                Box::pin(self.link(header, vec![*other], Handle::link_beside)).await
            }
            Source::Nothing => {
                Box::pin(self.link(header, Vec::new(), Handle::link_when_full)).await
            }
            Source::Lost(_) => return Err(Refusal::Missing),
        };
        // A commit that is sent again in a new epoch finds that the first used up its body.
        match response {
            Err(Refusal::Missing) if holds(self.stat(&key).await?, version) => Ok(Reply::Done),
            response => response,
        }
    }

    /// Writes `header` with the body that this disk has from an earlier commit of the same write.
    async fn give_new_birth(&self, header: Header) -> Response {
        let (key, version) = (header.key.clone(), header.version);
        let held = self.stat(&key).await?.filter(|it| !it.is_damaged()).map(|it| it.version);
        let earlier = held.filter(|&it| it < version && it.is_same_write(version));
        let body = vec![(key.clone(), earlier.ok_or(Refusal::Missing)?)];
        self.write(&key, version, |store| Some(store.link_when_full(header, body))).await
    }

    /// Frees the room of what a write replaces, and offers the new value to the cache.
    ///
    /// On a slow disk that waits for the flush, until which gets are answered with the old value.
    /// A flush may take any time, so it waits only as far as the cache has memory for that.
    fn refresh_cache(&self, key: &Key, version: Version, content: &Content) {
        let store = &self.replica.store;
        let streamed = match content {
            Content::Object { body: Source::Streamed(lease), .. } => self.take_kept(*lease),
            _ => None,
        };
        let stage = || self.node.cache.stage(held_bytes(key, content));
        let Some(share) = store.commits_slowly().then(stage).flatten() else {
            return self.replica.cache_write(key, version, content, streamed);
        };
        let (replica, key, content) = (self.replica.clone(), key.clone(), content.clone());
        self.node.spawn(async move {
            if replica.store.flush_accepted().await.is_ok() {
                replica.cache_write(&key, version, &content, streamed);
            }
            drop(share);
        });
    }

    pub(super) async fn take_over(&self, key: Key, version: Version, content: Content) -> Response {
        let (route, map) = (self.admit(&key, Route::clone).await?, self.node.map());
        let mut _turn = None;
        if is_gathered(&map, &route, &key) {
            _turn = Some(self.replica.gifts.wait_for(&key).await);
            match self.stat(&key).await?.map(|it| it.version) {
                Some(held) if displaces(&map, &route, held, version) => {
                    return self.replica.gate.before_ack(&key).await.map(|()| Reply::Done);
                }
                Some(held) if displaces(&map, &route, version, held) => {
                    tracing::warn!(path = "put-displaced", "a put of {key:?} had failed");
                    self.replica.gate.before_write(&key, self.target.basis).await?;
                    self.admit(&key, |_| self.replica.store.forget(key.clone(), held))
                        .await?
                        .await?;
                }
                _ => {}
            }
        }
        let new = match content {
            Content::Tombstone => None,
            Content::Object { attributes, .. } => Some(attributes),
        };
        self.replica.note_date_to_replace(&key, version, new).await?;
        if let Content::Object { attributes, body: Source::Lost(size_bytes), .. } = content {
            let object = Some(ObjectStat { size_bytes, attributes, damaged: true, position: 0 });
            self.replica.gate.before_write(&key, self.target.basis).await?;
            let route = self.admit(&key, Route::clone).await?;
            self.replica.record_loss(&route, &key, Stat { version, object }).await?;
            return self.replica.gate.before_ack(&key).await.map(|()| Reply::Done);
        }
        let judged = self.replica.floors.judge(&key, version).await?;
        let submit = |_: &Route| match content {
            Content::Tombstone => Some(self.replica.store.delete(key.clone(), version)),
            Content::Object { attributes, metadata, body: Source::Streamed(lease) } => {
                let version = self.replica.reported(&key, version, judged());
                let header = Header { key: key.clone(), version, attributes, metadata };
                Some(self.take_upload(lease)?.commit(header))
            }
            Content::Object { .. } => None,
        };
        self.replica.gate.before_write(&key, self.target.basis).await?;
        self.admit_copy(&key, submit).await?.ok_or(Refusal::Missing)?.await?;
        self.replica.gate.before_ack(&key).await?;
        Ok(Reply::Done)
    }

    pub(super) fn take_upload(&self, lease: LeaseId) -> Option<Upload> {
        self.replica.uploads.release(lease)?.progress.try_lock().ok()?.upload.take()
    }

    fn take_kept(&self, lease: LeaseId) -> Option<Kept> {
        let incoming = self.replica.uploads.renew(lease, self.node.now()).ok()?;
        let mut progress = incoming.progress.try_lock().ok()?;
        // A member that the stream left behind is sent the commit too.
        let is_whole = progress.received_bytes == progress.size_bytes;
        progress.kept.take_if(|_| is_whole)
    }

    /// Admits and submits a client's write, and answers once it is durable.
    async fn write(
        &self,
        key: &[u8],
        version: Version,
        submit: impl FnOnce(&Handle) -> Option<Pending<Written>>,
    ) -> Response {
        let submit = |route: &Route| {
            // Tombstones from before the seal may be dropped at any time, and with them the only
            // evidence that this version has been superseded, or that it superseded another.
            if version.born_in() < route.seal.0 {
                return Err(Refusal::Sealed);
            } else if route.is_bucket_removed {
                return Err(Refusal::Stale(route.map_epoch()));
            }
            submit(&self.replica.store).ok_or(Refusal::Missing)
        };
        self.replica.gate.before_write(key, self.target.basis).await?;
        let written = self.admit(key, submit).await??;
        if self.node.peek_map().obeys(Rule::DurableVersions) {
            written.await?;
            self.replica.gate.before_ack(key).await?;
        }
        self.replica.unfinished.finish(key, version);
        if key::is_version(key) && !self.node.peek_map().obeys(Rule::RememberEveryPut) {
            self.replica.unfinished.forget_beneath(key);
        }
        Ok(Reply::Done)
    }

    async fn link_parts(
        &self,
        header: Header,
        upload: &[u8],
        parts: Vec<(u16, Version)>,
    ) -> Response {
        key::Kind::Upload.is_kind_of(upload).then_some(()).ok_or(Refusal::Missing)?;
        let parts = parts.into_iter().map(|(number, version)| (key::part(upload, number), version));
        self.link(header, parts.collect(), Handle::link).await
    }

    /// Each part reached some two replicas, so it may be that none has all of them.
    async fn link(&self, header: Header, parts: Vec<(Key, Version)>, link: Link) -> Response {
        let write = |parts: Vec<(Key, Version)>| {
            self.write(&header.key, header.version, |store| {
                Some(link(store, header.clone(), parts))
            })
        };
        match write(parts.clone()).await {
            Err(Refusal::Missing) => {}
            response => return response,
        }
        // A claim has the bytes of its object, so the two are not copied side by side.
        let is_claim = |key: &Key| key::Kind::Claim.is_kind_of(key);
        let _turn = match &parts[..] {
            [(part, _)] if is_claim(part) && !is_claim(&header.key) => {
                Some(self.replica.copies.wait_for(&header.key).await)
            }
            _ => None,
        };
        if let Some(own) = self.version_with_bytes_of(&header).await {
            match write(vec![(header.key.clone(), own)]).await {
                Err(Refusal::Missing) => {}
                response => return response,
            }
        }
        let mut fetches = futures::stream::iter(parts.clone())
            .map(|(key, version)| self.fetch_part(key, version))
            .buffer_unordered(PARTS_AT_ONCE);
        while let Some(fetched) = fetches.next().await {
            fetched?;
        }
        write(parts).await
    }

    /// What this disk has under the key, if `header` only changes its tags. That spares a member
    /// which has missed the claim a copy of it.
    async fn version_with_bytes_of(&self, header: &Header) -> Option<Version> {
        let own = self.replica.store.stat(header.key.clone()).await.ok()??;
        let object = Some(ObjectStat { attributes: header.attributes, ..own.object? });
        let later = Stat { version: header.version, object };
        self.replica.shares_bytes(&header.key, later, own).then_some(own.version)
    }

    async fn fetch_part(&self, key: Key, version: Version) -> Result<(), Refusal> {
        let stat = async || self.replica.store.stat(key.clone()).await.or(Err(Refusal::Missing));
        let mut held = stat().await?;
        if !holds(held, version) {
            self.node.counters.note(Event::PartFetch);
            self.replica
                .fetch(&key, version, Priority::Foreground)
                .await
                .or(Err(Refusal::Missing))?;
            held = stat().await?;
        }
        // Whoever has replaced a claim finishes its write, so that is worth waiting for.
        let is_claim = key::Kind::Claim.is_kind_of(&key);
        let is_replaced = held.is_some_and(|held| held.version > version) && !is_claim;
        if is_replaced { Err(Refusal::Replaced) } else { Ok(()) }
    }
}

/// About what a task takes that keeps a write until its flush. A streamed body has its own share.
fn held_bytes(key: &Key, content: &Content) -> u64 {
    const TASK_BYTES: u64 = 1024;
    let content_bytes = match content {
        Content::Object { metadata, body, .. } => {
            let body_bytes = match body {
                Source::Inline(blocks) => length(blocks),
                Source::Parts(_, parts) => size_of_val(&parts[..]) as u64,
                _ => 0,
            };
            metadata.len() as u64 + body_bytes
        }
        Content::Tombstone => 0,
    };
    TASK_BYTES + key.len() as u64 + content_bytes
}

impl Replica {
    /// Offers a value where it will be looked for: here if the old one was, or if this disk is the
    /// key's home. A short one that costs nobody its room spares gets through this node a transfer.
    fn cache_write(&self, key: &Key, version: Version, content: &Content, streamed: Option<Kept>) {
        let was_cached = self.node.cache.remove(key, |cached| cached < version);
        let flash = self.node.flash_cache.load();
        flash.iter().for_each(|flash| flash.remove(key));
        let Content::Object { attributes, metadata, body } = content else { return };
        let is_home = || {
            self.node.route(key).is_ok_and(|route| route.seat_of(self.disk) == Some(home_seat(key)))
        };
        let (blocks, role) = match (body, &streamed) {
            (Source::Inline(blocks), _) if was_cached || key::is_cached(key) && is_home() => {
                (blocks, Role::Home)
            }
            (Source::Inline(blocks), _)
                if key::is_cached(key)
                    && blocks.len() == 1
                    && self.node.cache.has_room_to_spare(key) =>
            {
                (blocks, Role::Spare)
            }
            (_, Some((blocks, _))) => (blocks, Role::Home),
            _ => return,
        };
        let (size_bytes, attributes) = (length(blocks), *attributes);
        let object = Some(ObjectStat { size_bytes, attributes, damaged: false, position: 0 });
        let stat = Stat { version, object };
        self.node.cache.offer(key, stat, metadata, blocks, role);
        // A longer body is worth the wear only once it is read.
        if let Some(flash) = &*flash
            && size_bytes <= self.node.config.window_bytes
            && is_home()
        {
            flash.offer(key, 0, &stat, metadata, &Window { offset: 0, blocks: blocks.clone() });
        }
    }
}
