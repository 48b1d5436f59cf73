//! The room that a disk keeps from clients' puts.
//!
//! A disk must be able to copy what it has missed: a get may have to write a value back to it, and
//! after a crash it has no vote until it has caught up. So puts stop short of its capacity, and
//! leave *headroom*. Clients' deletes that free nothing may use less than half of that, rounds half,
//! and read repairs and the deletes that make room all of it. If rounds came first, deletes that free
//! nothing still get an eighth.
//!
//! With versioning a delete adds a marker, and frees nothing. So each such object counts as using the
//! room of its marker too, for puts and for moves. Only a delete that hides an object may use that
//! room, and then a quarter of the headroom.
//!
//! Slow clients hold room too: a get that of an object which has been replaced, and an upload what
//! it has sent. Once their leases are idle, they keep it only while nobody else needs it.

use std::sync::atomic::Ordering::Relaxed;

use cairn_store::{Key, Stats, entry_bytes};

use super::{Handler, Replica};
use crate::Config;
use crate::extension::ObjectExtension;
use crate::key::{self, Kind};
use crate::message::{EntryFor, LeaseId, Refusal, Reply, Response, Room};

/// The headroom is one part in so many of the capacity, or else so many windows.
const HEADROOM_SHARE: u64 = 50;
const HEADROOM_WINDOWS: u64 = 4;
/// Room is ample while more than one part in so many is free.
const AMPLE_SHARE: u64 = 8;
/// No entry that frees nothing is let in once so many eighths of the headroom are used.
const MOST_EIGHTHS_FOR_ENTRIES: u64 = 6;
/// No more than one part in so many is kept for markers, so that versioning can be enabled at 85% full.
const MARKERS_SHARE: u64 = 10;

/// Stands for the room of the markers until the objects have been counted.
pub(super) const UNCOUNTED: u64 = u64::MAX;

impl Replica {
    /// Its store's, with the room that is kept for markers counted as used.
    pub fn stats(&self) -> Stats {
        let mut stats = self.store.stats();
        let free_bytes = stats.capacity_bytes.saturating_sub(stats.used_bytes);
        stats.used_bytes += self.counted_marker_bytes().unwrap_or(0).min(free_bytes);
        stats
    }

    /// Keeps so much room for delete markers, up to a fixed share of the disk.
    pub fn keep_for_markers(&self, bytes: u64) {
        self.marker_bytes.store(bytes.min(self.store.capacity_bytes() / MARKERS_SHARE), Relaxed);
    }

    fn counted_marker_bytes(&self) -> Option<u64> {
        Some(self.marker_bytes.load(Relaxed)).filter(|&it| it != UNCOUNTED)
    }

    /// Until they are counted, the most that they could need: as if every entry were such an object.
    pub fn marker_bytes(&self) -> u64 {
        self.counted_marker_bytes().unwrap_or_else(|| {
            if !self.node.peek_map().buckets().any(|it| it.settings.versioning.has_versions()) {
                return 0;
            }
            let stats = self.store.stats();
            // What is used beside the chunks covers the index, and so the keys.
            let keys_bytes = stats.used_bytes.saturating_sub(stats.live_bytes);
            (keys_bytes + stats.entries * entry_bytes(&[]))
                .min(stats.capacity_bytes / MARKERS_SHARE)
        })
    }

    /// The room that puts must leave, for deletes and the like.
    pub fn headroom_bytes(&self, config: &Config) -> u64 {
        (self.store.capacity_bytes() / HEADROOM_SHARE).max(HEADROOM_WINDOWS * config.window_bytes)
    }

    /// Ends idle leases until `bytes` fit beside the headroom, or none is left.
    pub(super) fn make_room(&self, bytes: u64) {
        if self.end_idle_readers_for(bytes) > 0 {
            let idle = self.idle_uploads().into_iter().take_while(|_| self.shortfall(bytes) > 0);
            idle.for_each(|(lease, _)| drop(self.uploads.release(lease)));
        }
    }

    /// Gives what is still lacking. A get whose object has not been replaced just opens it again.
    fn end_idle_readers_for(&self, bytes: u64) -> u64 {
        if self.shortfall(bytes) > 0 {
            let idle = self.readers.idle(self.node.now()).into_iter();
            let idle = idle.take_while(|_| self.shortfall(bytes) > 0);
            idle.for_each(|(lease, _)| drop(self.readers.release(lease)));
        }
        self.shortfall(bytes)
    }

    /// Those that wait for their client, each with the bytes that it holds.
    fn idle_uploads(&self) -> Vec<(LeaseId, u64)> {
        let idle = self.uploads.idle(self.node.now()).into_iter();
        idle.filter_map(|(lease, stream)| Some((lease, stream.awaiting_client()?))).collect()
    }

    fn shortfall(&self, bytes: u64) -> u64 {
        self.headroom_used_with(bytes + self.marker_bytes())
    }

    fn headroom_used_with(&self, bytes: u64) -> u64 {
        (bytes + self.headroom_bytes(&self.node.config)).saturating_sub(self.store.free_bytes())
    }
}

impl Handler<'_> {
    /// Refuses `size_bytes` that would use the headroom. What idle uploads hold counts as
    /// free, but is taken from them only for bytes that have come, by [`Replica::make_room`].
    pub fn require_room(&self, size_bytes: u64) -> Result<(), Refusal> {
        let store = &self.replica.store;
        let headroom_bytes = self.replica.headroom_bytes(&self.node.config);
        if size_bytes > store.capacity_bytes().saturating_sub(headroom_bytes) {
            return Err(Refusal::TooLarge);
        }
        let shortfall = self.replica.end_idle_readers_for(size_bytes);
        let idle_bytes = || self.replica.idle_uploads().iter().map(|(_, bytes)| bytes).sum();
        (shortfall == 0 || shortfall <= idle_bytes()).then_some(()).ok_or(Refusal::Full)
    }

    /// The same, but an overwrite takes no room for good if its body and metadata together are no
    /// longer than those before. Nor, therefore, does a commit that is sent again.
    pub(super) async fn require_room_to_replace(
        &self,
        key: &Key,
        size_bytes: u64,
    ) -> Result<(), Refusal> {
        let Err(refusal) = self.require_room(size_bytes) else { return Ok(()) };
        let before = self.replica.store.open(key.clone()).await?.ok_or(refusal)?;
        let freed_bytes = before.stat().size_bytes() + before.metadata_bytes()?;
        (freed_bytes >= size_bytes).then_some(()).ok_or(refusal)
    }

    pub(super) async fn room_for(&self, size_bytes: u64, replaces: Option<Key>) -> Response {
        match replaces {
            // With no key, the bytes may be those of several objects.
            Some(_) if size_bytes > self.replica.store.longest_body_bytes() => {
                return Err(Refusal::TooLarge);
            }
            Some(key) => self.require_room_to_replace(&key, size_bytes).await?,
            None => self.require_room(size_bytes)?,
        }
        Ok(Reply::Room(self.room()))
    }

    /// Only advice to a coordinator. The commit of a tombstone is taken regardless, since the key may
    /// have an object that this disk has missed.
    pub(super) async fn room_for_entry(&self, key: Key, purpose: EntryFor) -> Response {
        let held = self.replica.store.stat(key.clone()).await?;
        let eighth_bytes = self.replica.headroom_bytes(&self.node.config) / 8;
        let is_tight = held.is_none() && self.replica.shortfall(0) > 0;
        let (allowed_eighths, kept_bytes) = match purpose {
            EntryFor::Ending => (3, 0),
            EntryFor::Absence if is_tight && self.may_hide_an_object(&key).await? => (2, 0),
            EntryFor::Absence => (1, self.replica.marker_bytes()),
        };
        let has_used =
            |eighths| self.replica.headroom_used_with(kept_bytes) > eighths * eighth_bytes;
        if held.is_none() && has_used(allowed_eighths) {
            self.replica.make_room(0);
        }
        let added_bytes = &self.replica.entry_bytes_in_headroom;
        if self.replica.shortfall(0) == 0 {
            added_bytes.store(0, Relaxed);
        }
        let is_spent = added_bytes.load(Relaxed) > eighth_bytes
            || self.replica.headroom_used_with(0) > MOST_EIGHTHS_FOR_ENTRIES * eighth_bytes;
        match held {
            Some(held) if held.object.is_some() => Ok(Reply::Room(Room::Needless)),
            Some(_) => Ok(Reply::Room(self.room())),
            None if has_used(allowed_eighths) && is_spent => Err(Refusal::Full),
            None => {
                added_bytes.fetch_add(u64::from(has_used(0)) * entry_bytes(&key), Relaxed);
                Ok(Reply::Room(self.room()))
            }
        }
    }

    /// Whether `key` stands for a marker or a claim, on a name with versions, whose current one is an
    /// object. No other entry has a share in the room that is kept for markers.
    async fn may_hide_an_object(&self, key: &Key) -> Result<bool, Refusal> {
        let null = match key::is_top(key) {
            true => key::null_of(key),
            false if Kind::Claim.is_kind_of(key) => key::as_kind(key, Kind::Object),
            false => key.clone(),
        };
        if !key::versioning(&self.node.peek_map(), &null).has_versions() {
            return Ok(false);
        }
        let current = self.highest_live(&null).await?.and_then(|it| it.object);
        Ok(current.is_some_and(|it| !ObjectExtension::of(&it.attributes.extension).is_marker))
    }

    /// Adds to the answer to a commit that this disk is nearly full, if it is.
    pub(super) fn with_warning(&self, reply: Reply) -> Reply {
        match reply {
            Reply::Done if self.room() == Room::NearlyFull => Reply::DoneNearlyFull,
            reply => reply,
        }
    }

    fn room(&self) -> Room {
        let store = &self.replica.store;
        match store.free_bytes().saturating_sub(self.replica.marker_bytes()) {
            free if free < 2 * self.replica.headroom_bytes(&self.node.config) => Room::NearlyFull,
            free if free < store.capacity_bytes() / AMPLE_SHARE => Room::Scarce,
            _ => Room::Ample,
        }
    }
}
