//! Counts of what the data path did out of the ordinary.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

macro_rules! events {
    ($($variant:ident $name:literal $help:literal,)*) => {
        /// Something worth counting. None happens on every request from memory, so the counts can be shared.
        #[derive(Debug, Clone, Copy)]
        pub enum Event {
            $(#[doc = $help] $variant,)*
        }

        const EVENTS: &[(&str, &str)] = &[$(($name, $help),)*];

        impl Counters {
            /// Counts `event`, and traces it for the simulator, which insists on rare paths.
            pub fn note(&self, event: Event) {
                self.0[event as usize].fetch_add(1, Relaxed);
                match event {
                    $(Event::$variant => tracing::debug!(path = $name),)*
                }
            }
        }
    };
}

events! {
    Hedge "hedges" "Reads that asked a further replica because one was slow",
    Occupied "redirected_reads" "Reads that looked for another replica because a hard disk had a queue",
    ReadRepair "read_repairs" "Reads that first copied their answer to a quorum",
    Resume "resumed_streams" "Bodies that went on from another replica",
    Restart "epoch_restarts" "Requests that started over in a newer epoch",
    LowGuess "second_reservations" "Writes that took a second round trip to reserve their version",
    SecondLook "second_looks" "Reads repeated because a version had lately been deleted or retagged, or may have landed late",
    Outbid "outbid_claims" "Claims that had to be proposed again under a higher ballot",
    Adoption "adopted_claims" "Conditional writes that were finished by another coordinator",
    ExpiredClaim "expired_claims" "Interrupted conditional writes that the floor had overtaken",
    Fence "fenced_writes" "Epochs begun so that a failed put could not undo a conditional write",
    Straggler "dropped_stragglers" "Streamed puts that left a slow replica behind",
    Behind "behind_waits" "Requests that waited for a replica to be recorded as behind",
    Sealed "sealed_commits" "Commits refused because their version was older than the seal",
    Rescue "rescued_commits" "Commits that a replica took from a peer, having missed the body",
    PartFetch "fetched_parts" "Parts fetched from a peer in order to link them",
    Repair "repairs" "Damaged objects replaced from a peer",
    Scrub "scrubs" "Scrubs that have read a whole disk",
    Void "voided_partial_writes" "Failed puts whose only copy rotted, replaced by the value before",
    Overload "overloads" "Requests refused for lack of memory or a full disk queue",
    ShedAtDisk "disk_shed_calls" "Gets and large puts that an overloaded hard disk would not begin",
    HeldRefusal "held_refusals" "Requests that were shed only after a delay, to save processor time",
    ThrottledCopy "throttled_copies" "Background copies that waited because clients were queueing",
    ThrottledPage "throttled_index_pages" "Pages of an index that background work had to wait for",
    BackgroundPause "background_pauses" "Times that background work left the processors to clients",
    CopiedByte "copied_bytes" "Bytes of objects that rounds have brought to this node's disks",
    HandOver "handed_over" "Writes that a former member gave to a member which lacked them",
    FlashHit "flash_hits" "Reads that the flash cache served",
    FlashMiss "flash_misses" "Reads for clients that a disk served in its place",
    FlashTimeout "flash_timeouts" "Reads that went to a disk because the flash cache was slow",
    FlashDamage "flash_damaged_entries" "Entries of the flash cache that failed their checksums",
    FlashError "flash_errors" "Reads, writes and flushes of the flash cache that failed",
    FlashWrittenByte "flash_written_bytes" "Bytes written to the flash cache",
    FlashCopiedByte "flash_copied_bytes" "Of those, bytes of entries that it had already, and kept",
    LoneRead "lone_reads" "Reads and rounds of listings that one replica answered without a quorum",
    Expiry "expired_uploads" "Abandoned multipart uploads removed",
    ExpiredObject "expired_objects" "Current objects that lifecycle rules have deleted",
    ExpiredVersion "expired_versions" "Old versions and markers that lifecycle rules have deleted",
    WithdrawnExpiry "withdrawn_expiries" "Interrupted expiries dropped as their rules had changed",
}

/// How often each [`Event`] has happened on one node.
#[derive(Debug)]
pub struct Counters([AtomicU64; EVENTS.len()]);

impl Default for Counters {
    fn default() -> Self {
        Self([const { AtomicU64::new(0) }; EVENTS.len()])
    }
}

impl Counters {
    /// Counts `event` so many times.
    pub fn add(&self, event: Event, count: u64) {
        self.0[event as usize].fetch_add(count, Relaxed);
    }

    /// How often `event` has happened.
    pub fn get(&self, event: Event) -> u64 {
        self.0[event as usize].load(Relaxed)
    }

    /// The name, meaning and value of each.
    pub fn read(&self) -> impl Iterator<Item = (&'static str, &'static str, u64)> {
        EVENTS.iter().zip(&self.0).map(|(&(name, help), count)| (name, help, count.load(Relaxed)))
    }
}
