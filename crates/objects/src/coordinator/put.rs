//! Taking a client's bytes, and deleting.
//!
//! A body is cut into blocks. If it is longer than a window, `put_stream.rs` sends it ahead. Then
//! `reserve.rs` chooses its version, and `commit.rs` has it stored.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::{Bytes, BytesMut};
use cairn_map::Bucket;
use cairn_store::{Attributes, BLOCK_BYTES, Block, Key};

use super::Description;
use super::address::Address;
use super::claim::{Claim, Write};
use super::conditional::blind_to_markers;
use super::copies::RunningCopy;
use super::dating::Dating;
use super::onto_itself::Body;
use super::put_stream::PutStream;
use super::versions::Placement;
use crate::key::{self, Kind, Tagged};
use crate::message::{Content, Source, length};
use crate::policy::{Promise, Share};
use crate::{
    Condition, Coordinator, Deletion, Error, Instant, ObjectInfo, ObjectLock, Sender, VersionId,
};

/// What a put is charged at most: a window here, and one more for its copies on their way to the
/// disks.
const WINDOWS_HELD: u64 = 2;

/// An object on its way in. Nothing of it is visible before [`commit`](Self::commit), and dropping
/// it gives its space back.
pub struct Put {
    coordinator: Arc<Coordinator>,
    address: Address,
    /// Or why the put cannot succeed.
    key: Result<Key, Error>,
    size_bytes: u64,
    /// How much of the body is in blocks.
    cut_bytes: u64,
    /// The start of a block whose bytes come in several pieces.
    partial: BytesMut,
    /// Blocks not yet given to `put_stream`.
    window: Vec<Block>,
    window_began: Instant,
    /// An object of one window needs none: it travels with its commit.
    put_stream: Option<Box<PutStream>>,
    /// For the bytes that have come. Those that are only declared cost nothing.
    share: Share,
    /// Until its first window is in.
    promise: Option<Promise>,
    lock: ObjectLock,
    parts: u16,
    overhead_bytes: u64,
    copy: Option<Arc<RunningCopy>>,
}

impl Coordinator {
    /// Begins a put of exactly `size_bytes`. If it is refused, the first use of it says why.
    pub fn put(self: &Arc<Self>, bucket: &Bucket, name: &str, size_bytes: u64) -> Put {
        Put::new(self, bucket, key::object(bucket, name), size_bytes)
    }

    /// Writes a tombstone, whether or not the key has a value: replicas that agree that it has
    /// none may be about to be lost, and the third may still hold one. In a bucket with versions it
    /// writes a delete marker.
    pub async fn delete(self: &Arc<Self>, bucket: &Bucket, name: &str) -> Result<Deletion, Error> {
        let key = key::object(bucket, name)?;
        let _turn = self.registers.turn_to_delete(&key).await?;
        self.registers.require_room_to_delete(&key).await?;
        let written = self.write(&key, Content::Tombstone, 0).await?;
        let marker = written.is_marker().then_some(written.version_id);
        Ok(Deletion { version: written.version, marker })
    }

    /// Those of an object that may be a step above the one that it replaces. It must not be given
    /// that one's tags, even if both have the same time.
    pub(super) async fn attributes_of_claim(
        &self,
        key: &Key,
        id: VersionId,
        undated: Attributes,
        dating: Dating,
    ) -> Result<Attributes, Error> {
        let dated =
            self.retain_by_default(key, id, dating.date(&self.node, key, undated).await?)?;
        Ok(Attributes { tags_id: Some(Tagged::id_from(self.node.env.runtime.random())), ..dated })
    }

    /// Fails if `body` travels with its commit, and the queues have no room for it. Asked last of
    /// all, or those that were waiting for their versions would join the queues together.
    pub(super) fn admit_inline(&self, key: &Key, body: &Source) -> Result<(), Error> {
        match body {
            Source::Inline(blocks) => self.node.admit_commit(key, length(blocks)),
            _ => Ok(()),
        }
    }

    /// Makes `body` the key's value.
    pub(super) async fn write_object(
        self: &Arc<Self>,
        key: &Key,
        attributes: Attributes,
        metadata: Bytes,
        body: Source,
        size_bytes: u64,
    ) -> Result<ObjectInfo, Error> {
        if metadata.len() > BLOCK_BYTES {
            return Err(Error::TooLarge);
        }
        let content = Content::Object { attributes, metadata, body };
        self.write(key, content, size_bytes).await
    }
}

impl Put {
    /// Begins a put. A bad `key` is reported once the put is used.
    pub fn new(
        coordinator: &Arc<Coordinator>,
        bucket: &Bucket,
        key: Result<Key, Error>,
        size_bytes: u64,
    ) -> Self {
        // As of a get, the first window is for admission to judge. Otherwise gets of two windows would
        // keep all puts of their size out.
        let later_bytes = size_bytes.saturating_sub(coordinator.node.config.window_bytes);
        Self {
            coordinator: coordinator.clone(),
            address: Address::of(bucket),
            key: coordinator.node.admit_body(later_bytes).and(key),
            size_bytes,
            cut_bytes: 0,
            partial: BytesMut::new(),
            window: Vec::new(),
            window_began: coordinator.node.now(),
            put_stream: None,
            share: coordinator.node.transfers.share(),
            promise: coordinator.node.expect_body(size_bytes),
            lock: ObjectLock::default(),
            parts: 0,
            overhead_bytes: 0,
            copy: None,
        }
    }

    /// Has the object written with this lock. See [`Coordinator::require_bucket_lock`] first.
    #[must_use]
    pub fn with_lock(self, lock: ObjectLock) -> Self {
        Self { lock, ..self }
    }

    /// For an object that is put back, and was first uploaded in so many parts.
    #[must_use]
    pub fn with_parts(self, parts: u16) -> Self {
        Self { parts, ..self }
    }

    /// For a body of which so much is [framing](Attributes::overhead_bytes). It needs the fourth level.
    #[must_use]
    pub fn with_overhead(self, overhead_bytes: u64) -> Self {
        Self { overhead_bytes, ..self }
    }

    /// Says that the body is another object's, and so is sure to come. Fails if it will not fit beside
    /// the copies that this node has under way.
    pub async fn announce_copy(&mut self) -> Result<(), Error> {
        if self.size_bytes > self.coordinator.node.config.window_bytes {
            let key = self.key.clone()?;
            self.copy = Box::pin(self.coordinator.admit_copy(&key, self.size_bytes)).await?;
        }
        Ok(())
    }

    fn undated(&self, etag: [u8; 16]) -> Attributes {
        let &Self { parts, overhead_bytes, lock, .. } = self;
        Attributes { etag, parts, overhead_bytes, extension: lock.into(), ..Attributes::default() }
    }

    /// Takes the next bytes of the body, and waits while the replicas are too far behind.
    pub async fn write(&mut self, bytes: Bytes) -> Result<(), Error> {
        // If this fails, or is dropped half way, the body has a gap and must never be committed.
        let key = std::mem::replace(&mut self.key, Err(Error::WrongLength))?;
        let taken = self.take(&key, bytes).await;
        self.key = taken.map(|()| key);
        taken
    }

    async fn take(&mut self, key: &Key, mut bytes: Bytes) -> Result<(), Error> {
        if (self.partial.len() + bytes.len()) as u64 > self.size_bytes - self.cut_bytes {
            return Err(Error::WrongLength);
        }
        let window_bytes = self.coordinator.node.config.window_bytes;
        let come_bytes = self.cut_bytes + (self.partial.len() + bytes.len()) as u64;
        self.coordinator
            .node
            .charge(&mut self.share, come_bytes.min(WINDOWS_HELD * window_bytes))?;
        let _waiting = self.waits();
        while let Some(block) = self.cut(&mut bytes) {
            self.cut_bytes += block.bytes().len() as u64;
            self.window.push(block);
            let full =
                self.cut_bytes.is_multiple_of(window_bytes) || self.cut_bytes == self.size_bytes;
            if full && self.size_bytes > window_bytes {
                self.send(key).await?;
            }
        }
        match &mut self.put_stream {
            // A client may be too slow to fill a window within a lease.
            Some(put_stream) if put_stream.needs_renewal() => self.send(key).await,
            Some(put_stream) => Box::pin(put_stream.catch_up()).await,
            None => Ok(()),
        }
    }

    fn confine<F: Future<Output = Result<ObjectInfo, Error>>>(
        &self,
        write: F,
    ) -> impl Future<Output = F::Output> + use<F> {
        self.address.confine(self.coordinator.node.clone(), write)
    }

    fn waits(&self) -> Share {
        self.coordinator.node.body_waits(&self.share)
    }

    /// The next whole block, copied only if it does not lie within `bytes`.
    fn cut(&mut self, bytes: &mut Bytes) -> Option<Block> {
        let window = self.coordinator.node.config.first_window(&(self.cut_bytes..self.size_bytes));
        let block_bytes = (window.end - window.start).min(BLOCK_BYTES as u64) as usize;
        let lacking = block_bytes - self.partial.len();
        if bytes.is_empty() {
            return None;
        }
        if self.partial.is_empty() && bytes.len() >= lacking {
            return Some(Block::new(bytes.split_to(lacking)));
        }
        self.partial.reserve(lacking);
        self.partial.extend_from_slice(&bytes.split_to(lacking.min(bytes.len())));
        (self.partial.len() == block_bytes)
            .then(|| Block::new(std::mem::take(&mut self.partial).freeze()))
    }

    async fn send(&mut self, key: &Key) -> Result<(), Error> {
        let filled_in = self.coordinator.node.now() - self.window_began;
        let put_stream = match &mut self.put_stream {
            Some(put_stream) => put_stream,
            unset => {
                Box::pin(self.coordinator.registers.require_fit(key, self.size_bytes)).await?;
                Box::pin(self.coordinator.registers.require_room(key, self.size_bytes, 0)).await?;
                self.coordinator.registers.require_disk_time(key, self.size_bytes).await?;
                self.promise = None;
                self.coordinator.node.admit_commit(key, self.size_bytes)?;
                unset.insert(Box::new(
                    Box::pin(PutStream::new(&self.coordinator.registers, key, self.size_bytes))
                        .await?,
                ))
            }
        };
        if let Some(copy) = &self.copy {
            // No body breaks off when its client leaves, and the room is needed for the retry.
            Sender::confirm()?;
            copy.due_bytes.store(self.size_bytes - self.cut_bytes, Relaxed);
        }
        Box::pin(put_stream.push(std::mem::take(&mut self.window), filled_in)).await?;
        self.window_began = self.coordinator.node.now();
        Ok(())
    }

    /// The whole body, as a commit names it.
    async fn finish(&mut self, metadata_bytes: usize) -> Result<(Key, Source), Error> {
        let key = self.key.clone()?;
        if self.cut_bytes != self.size_bytes {
            return Err(Error::WrongLength);
        }
        let body = match &mut self.put_stream {
            Some(put_stream) => {
                let lease = Box::pin(put_stream.finish()).await?;
                // The others may have had ample room when this began, and no longer.
                if put_stream.has_outgrown_a_member() {
                    Box::pin(self.coordinator.registers.require_room(
                        &key,
                        self.size_bytes,
                        metadata_bytes,
                    ))
                    .await?;
                }
                Source::Streamed(lease)
            }
            None => {
                self.coordinator
                    .registers
                    .require_room(&key, self.size_bytes, metadata_bytes)
                    .await?;
                self.coordinator.registers.require_disk_time(&key, self.size_bytes).await?;
                self.promise = None;
                Source::Inline(std::mem::take(&mut self.window))
            }
        };
        Ok((key, body))
    }

    /// Commits a copy of `source` in its place, if the key still has that object. Its tags may have
    /// changed meanwhile, so `metadata` is told what it has now.
    pub async fn commit_over(
        mut self,
        source: &ObjectInfo,
        etag: [u8; 16],
        metadata: impl FnOnce(Description) -> Option<Bytes>,
    ) -> Result<ObjectInfo, Error> {
        let _waiting = self.waits();
        let (key, body) = self.finish(0).await?;
        let (undated, body) = (self.undated(etag), Body::Copied(body, self.size_bytes));
        self.confine(self.coordinator.replace_with_copy(&key, source, undated, body, metadata))
            .await
    }

    /// Like [`commit`](Self::commit), but only if `condition` holds of the object that it replaces.
    pub async fn commit_if(
        self,
        etag: [u8; 16],
        metadata: Bytes,
        condition: &Condition<'_>,
    ) -> Result<ObjectInfo, Error> {
        self.commit_if_current(etag, metadata, &blind_to_markers(condition)).await
    }

    /// The same, but `condition` is shown a current delete marker too.
    pub async fn commit_if_current(
        mut self,
        etag: [u8; 16],
        metadata: Bytes,
        condition: &Condition<'_>,
    ) -> Result<ObjectInfo, Error> {
        let _waiting = self.waits();
        let (key, body) = self.finish(metadata.len()).await?;
        let Self { coordinator, size_bytes, .. } = &self;
        let undated = self.undated(etag);
        self.confine(async {
            let (mut proposer, Placement { id, version, dating, .. }) =
                coordinator.registers.prepare_if(&key, condition).await?;
            let attributes = coordinator.attributes_of_claim(&key, id, undated, dating).await?;
            coordinator.admit_inline(&key, &body)?;
            let write = Some(Write { id, version, object: Some((attributes, metadata)) });
            let claim = Claim { write, body, size_bytes: *size_bytes, ..Claim::NOTHING };
            let version = proposer.propose(claim).await?.unwrap_or(version);
            Ok(ObjectInfo { version, size_bytes: *size_bytes, attributes, version_id: id })
        })
        .await
    }

    /// Makes the object visible. Done once two replicas have flushed it, and the third has too or
    /// is marked behind.
    pub async fn commit(mut self, etag: [u8; 16], metadata: Bytes) -> Result<ObjectInfo, Error> {
        let _waiting = self.waits();
        let (key, body) = self.finish(metadata.len()).await?;
        let Self { coordinator, size_bytes, .. } = &self;
        let undated = self.undated(etag);
        if Kind::Part.is_kind_of(&key) {
            let write = coordinator.write_part(&key, undated, metadata, body, *size_bytes);
            return self.confine(Box::pin(write)).await;
        }
        self.confine(coordinator.write_object(&key, undated, metadata, body, *size_bytes)).await
    }
}
