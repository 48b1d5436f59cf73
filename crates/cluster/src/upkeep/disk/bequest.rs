//! Giving the survivor of two losses what it lacks and an old disk has, so that the disk can go.
//!
//! An old disk never feeds a round, since what it lacks proves nothing. What it has was really
//! written, though, and nothing is concluded from it here: the survivor keeps its marks, so all of
//! this is possibly stale until an operator accepts it.

use std::collections::BTreeSet;
use std::sync::Arc;

use cairn_disk::Priority;
use cairn_map::{Map, PartitionId};
use cairn_store::{Handle, Key, Span, Stat};
use futures::TryStreamExt;

use crate::message::{Content, LeaseId, Op, Refusal, Reply, Source, Window};
use crate::replica::holds;
use crate::route::{Route, Seat};
use crate::{Node, key};

const PAGE_ENTRIES: usize = 512;
const KEYS_AT_ONCE: usize = 32;

pub(super) struct Bequest<'a> {
    pub node: &'a Arc<Node>,
    /// The old disk's.
    pub store: &'a Handle,
    /// Every request is made under this one map, in which the survivors are unproven. So none is
    /// served once a survivor has been accepted, or has new peers.
    pub map: &'a Map,
}

impl Bequest<'_> {
    /// Done when the survivors of `partitions` have all that the old disk has, or something newer.
    /// [`Refusal::Damaged`] means that they never will.
    pub async fn make(&self, partitions: &BTreeSet<PartitionId>) -> Result<(), Refusal> {
        let matters = |(key, _): &(Key, Stat)| {
            !key::is_in_removed_bucket(self.map, key)
                && key::partition(self.map, key).is_some_and(|it| partitions.contains(&it))
        };
        let mut next = Some(Key::new());
        while let Some(start) = next {
            let page = self.store.scan(start, None, PAGE_ENTRIES).await.map_err(unreadable)?;
            let entries = futures::stream::iter(page.entries.into_iter().filter(matters).map(Ok));
            entries
                .try_for_each_concurrent(KEYS_AT_ONCE, |(key, stat)| self.give(key, stat))
                .await?;
            next = page.next;
        }
        Ok(())
    }

    async fn give(&self, key: Key, Stat { version, object }: Stat) -> Result<(), Refusal> {
        let route = Route::of(self.map, &key).ok_or(Refusal::Unreachable)?;
        // A tombstone is worth handing over, but not worth keeping a disk for.
        let hopeless = if object.is_some() { Err(Refusal::Damaged) } else { Ok(()) };
        let Some(survivor) = route.seats().next() else { return hopeless };
        match self.node.ask_once(&route, survivor, Op::Stat { key: key.clone() }).await? {
            // Below the floor the survivor had all that its peers had, so it was deleted.
            Reply::Stat(None) if version.born < route.floor.0 => return Ok(()),
            Reply::Stat(found) if holds(found, version) => return Ok(()),
            Reply::Stat(Some(damaged)) if damaged.version > version => return hopeless,
            Reply::Stat(_) => {}
            _ => return Err(Refusal::Unreachable),
        }
        let content = match object {
            Some(_) => self.stream(&route, survivor, &key).await?,
            None => Content::Tombstone,
        };
        self.node.ask_once(&route, survivor, Op::Bequeath { key, version, content }).await?;
        tracing::debug!(path = "bequeathed");
        Ok(())
    }

    async fn stream(&self, route: &Route, survivor: Seat, key: &Key) -> Result<Content, Refusal> {
        let reader = self.store.open(key.clone()).await.map_err(unreadable)?;
        let reader = reader.ok_or(Refusal::Missing)?;
        let object = reader.stat().object.ok_or(Refusal::Missing)?;
        let (lease, size_bytes) = (LeaseId(self.node.env.runtime.random()), object.size_bytes);
        let read =
            |range, metadata| reader.read(Span { range, metadata, priority: Priority::Bulk });
        let metadata = read(0..0, true).await.map_err(unreadable)?.metadata.unwrap_or_default();
        let mut offset = 0;
        loop {
            let blocks = read(offset..size_bytes, false).await.map_err(unreadable)?.blocks;
            let window = Window { offset, blocks };
            let end = window.end();
            let append =
                Op::Append { lease, size_bytes, offset, home: false, blocks: window.blocks };
            self.node.ask_once(route, survivor, append).await?;
            if end == size_bytes {
                let body = Source::Streamed(lease);
                return Ok(Content::Object { attributes: object.attributes, metadata, body });
            }
            offset = end;
        }
    }
}

fn unreadable(_: cairn_store::Error) -> Refusal {
    Refusal::Damaged
}
