//! Replacing a long object on a disk that has no room for both copies.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use cairn_disk::Priority;
use cairn_map::REPLICAS;
use cairn_store::{Block, Error, Handle, Header, Key, Reader, Span, Stat, Upload};

use super::Replica;
use crate::entry::holds;
use crate::message::{Op, Refusal, Reply, length};
use crate::route::Route;
use crate::{Body, ByteRange};

impl Replica {
    /// An intact body for `stat`, if `store` has a damaged one. Only the bad chunks are fetched.
    pub async fn mend(
        &self,
        store: &Handle,
        key: &Key,
        stat: Stat,
        priority: Priority,
    ) -> Result<Upload, Refusal> {
        let is_mendable = |own: &Stat| {
            (own.version, own.size_bytes()) == (stat.version, stat.size_bytes()) && !own.is_lost()
        };
        let own = store.open(key.clone()).await?;
        let own = own.filter(|it| is_mendable(it.stat())).ok_or(Refusal::Full)?;
        let mut upload = store.stream(stat.size_bytes()).await?;
        for segment in own.segments()?.into_iter().filter(|it| !it.range.is_empty()) {
            if !segment.has_metadata && is_intact(&own, segment.range.clone(), priority).await? {
                upload.keep(&own, segment).await?;
                continue;
            }
            let range = ByteRange::Between(segment.range.start, segment.range.end - 1);
            let mut body = Body::new(&self.node, key.clone(), stat, range, priority);
            // A peer's blocks may end elsewhere, and each short one would end a chunk.
            let mut bytes = Vec::new();
            while let Some(blocks) = self.gaps.next_blocks(key, &mut body).await? {
                blocks.iter().for_each(|block| bytes.extend_from_slice(block.bytes()));
            }
            upload.append(Block::split(Bytes::from(bytes)).collect()).await?;
        }
        Ok(upload)
    }

    /// Frees the bytes under `key`, if both other members have the `newer` object intact. The disk is then
    /// as if it had taken that write and its copy had rotted, so the caller must have it repaired.
    pub async fn give_way(self: &Arc<Self>, key: &Key, newer: Stat) -> Result<(), Refusal> {
        let (route, object) = (self.node.route(key)?, newer.object.ok_or(Refusal::Missing)?);
        let (version, attributes) = (newer.version, object.attributes);
        let mut holders = 0;
        for seat in route.seats().filter(|&it| it < REPLICAS && route.disks[it].disk != self.disk) {
            let answer = self.node.ask_once(&route, seat, Op::Attest { key: key.clone() }).await;
            holders += usize::from(matches!(answer, Ok(Reply::Stat(it)) if holds(it, version)));
        }
        // Where it is not known which value is the right one, none may go.
        let is_certain =
            route.doubt.is_none() && !self.version_of_copy(key, version).await?.is_disputed();
        if holders < REPLICAS - 1 || !is_certain {
            return Err(Refusal::Full);
        }
        // Their copies may have rotted unnoticed, and the value before is then worth keeping.
        let mut body = Body::whole(&self.node, key, newer, Priority::Background);
        while body.next_blocks().await.or(Err(Refusal::Full))?.is_some() {}
        self.note_date_to_replace(key, version, Some(attributes)).await?;
        let header = Header { key: key.clone(), version, attributes, metadata: Bytes::new() };
        let record = |_: &Route| self.store.put_lost(header, object.size_bytes);
        self.handler(&route)?.admit_copy(key, record).await?.await?;
        Ok(())
    }
}

async fn is_intact(
    reader: &Reader,
    mut range: Range<u64>,
    priority: Priority,
) -> Result<bool, Error> {
    while !range.is_empty() {
        match reader.read(Span { range: range.clone(), metadata: false, priority }).await {
            Ok(piece) if !piece.blocks.is_empty() => {
                range.start = piece.offset + length(&piece.blocks)
            }
            Ok(_) | Err(Error::Damaged(_)) => return Ok(false),
            Err(error) => return Err(error),
        }
    }
    Ok(true)
}
