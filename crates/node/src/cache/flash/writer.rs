//! The one task that writes to a flash cache.
//!
//! It appends at the ring's head. Ahead of that it *reclaims* the oldest segment: records that are still
//! worth their room are copied to the head, and the rest are forgotten. No order of writes matters, as a
//! record is verified whenever it is read.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use super::Flash;
use super::layout::{LISTINGS_PER_PAGE, Layout, Listing, PAGE_BYTES, Page, Place};
use crate::Instant;
use crate::counters::Event;
use crate::policy::Share;

/// Records gather for so long before they are written, as each write is padded to a sector.
const GATHER_FOR: Duration = Duration::from_millis(200);
/// A power cut may cost what was written in this time.
const FLUSH_AFTER: Duration = Duration::from_secs(1);
const PAUSE_AFTER_ERROR: Duration = Duration::from_secs(1);
/// Of each eight bytes that are reclaimed, at most so many are copied. So a new byte costs at most
/// eight that are written.
const COPIED_EIGHTHS: u64 = 7;
/// How much of that allowance may be saved up.
const SAVED_SEGMENTS: u64 = 4;
/// A record goes after so many turns with no use. Nothing else clears out objects that left without a
/// delete on this node, as when a partition moves.
const MAX_IDLE_TURNS: u8 = 15;
const PAGES_PER_READ: u64 = 64;

/// A record that waits to be written, or with no bytes the removal of one.
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct Queued {
    pub hash: u64,
    pub bytes: Bytes,
    pub origin: Origin,
}

/// Why a record is written.
#[expect(missing_docs, reason = "the names say the rest")]
pub enum Origin {
    /// It has been read from a disk.
    New { _share: Share },
    /// It is being kept from a segment that is about to be written over.
    Copied { from: Place, idle_turns: u8 },
}

/// Appends the queued records to the device.
pub struct Writer {
    flash: Arc<Flash>,
    layout: Layout,
    /// Where the next record goes.
    head: u64,
    /// That of the segment which was last written to.
    page: Page,
    /// The next segment to reclaim.
    tail: u64,
    /// These go before new records.
    copies: VecDeque<Queued>,
    allowance_bytes: u64,
}

impl Writer {
    /// Fills the index from the pages. Gets can use each record as soon as it is found.
    pub async fn open(flash: Arc<Flash>) -> Self {
        let (layout, mut head) = (flash.layout, 0);
        for first in (0..layout.segments).step_by(PAGES_PER_READ as usize) {
            let end = layout.segments.min(first + PAGES_PER_READ);
            let read = flash.drive.read(first * PAGE_BYTES..end * PAGE_BYTES).await;
            let bytes = read.unwrap_or_default();
            for page in bytes.chunks(PAGE_BYTES as usize).filter_map(|it| layout.decode_page(it)) {
                let mut state = flash.state.lock();
                for listing in &page.listings {
                    let place = layout.place(&page, listing);
                    state.index.load(listing.hash, place, listing.uses);
                    head = head.max(place.end()).max(place.position + 1);
                }
            }
        }
        let head = head.next_multiple_of(layout.segment_bytes);
        let oldest = head.saturating_sub(layout.ring_bytes());
        flash.state.lock().index.oldest = oldest;
        let (page, copies) = Default::default();
        let (tail, allowance_bytes) =
            (oldest / layout.segment_bytes, SAVED_SEGMENTS * layout.segment_bytes);
        Self { flash, layout, head, page, tail, copies, allowance_bytes }
    }

    /// Never ends.
    pub async fn run(mut self) {
        let flash = self.flash.clone();
        let runtime = &flash.runtime;
        let mut flush_at: Option<Instant> = None;
        loop {
            if flush_at.take_if(|at| *at <= runtime.now()).is_some() {
                flash.drive.flush().await.ok();
            }
            if !self.copies.is_empty() || !flash.state.lock().queue.is_empty() {
                self.make_room().await;
                let (began, pause) = (runtime.now(), self.write_batch().await);
                flush_at.get_or_insert(runtime.now() + FLUSH_AFTER);
                runtime.sleep(began + pause - runtime.now()).await;
                continue;
            }
            if flush_at.is_none() {
                flash.queued.notified().await;
            }
            runtime.sleep(GATHER_FOR).await;
        }
    }

    async fn make_room(&mut self) {
        let (layout, reach) = (self.layout, self.head + self.layout.longest_write_bytes());
        while self.tail * layout.segment_bytes + layout.ring_bytes() < reach {
            self.flash.state.lock().index.sweep(self.tail);
            self.reclaim().await;
            self.tail += 1;
        }
    }

    /// Queues copies of what is to be kept of the tail. The index sweeps out what cannot be read.
    async fn reclaim(&mut self) -> Option<()> {
        let (flash, layout) = (self.flash.clone(), self.layout);
        self.allowance_bytes = (self.allowance_bytes + layout.segment_bytes / 8 * COPIED_EIGHTHS)
            .min(SAVED_SEGMENTS * layout.segment_bytes);
        let offset = layout.page_offset(self.tail);
        let page = layout.decode_page(&flash.drive.read(offset..offset + PAGE_BYTES).await.ok()?);
        let kept = self.choose(&page.filter(|page| page.segment == self.tail)?);
        let position = kept.iter().map(|(_, place)| place.position).min()?;
        let bytes = kept.iter().map(|(_, place)| place.end()).max()? - position;
        let all = flash.drive.read(layout.span(Place { position, bytes })).await.ok()?;
        for (Listing { hash, idle_turns, .. }, from) in kept {
            let start = (from.position - position) as usize;
            let bytes = all.slice(start..start + from.bytes as usize);
            if layout.decode_record(&bytes).is_some() {
                let origin = Origin::Copied { from, idle_turns };
                self.copies.push_back(Queued { hash, bytes, origin });
                flash.counters.add(Event::FlashCopiedByte, from.bytes);
            } else {
                flash.counters.note(Event::FlashDamage);
                flash.state.lock().index.remove_at(hash, from);
            }
        }
        Some(())
    }

    /// Gives the records of `page` that are kept for another turn, and forgets the others.
    fn choose(&mut self, page: &Page) -> Vec<(Listing, Place)> {
        let index = &mut self.flash.state.lock().index;
        let mut records: Vec<_> = (page.listings.iter().filter(|it| it.bytes > 0))
            .map(|listing| (*listing, self.layout.place(page, listing)))
            .collect();
        records
            .sort_by_cached_key(|(it, place)| std::cmp::Reverse(index.grade_at(it.hash, *place)));
        records.retain_mut(|(Listing { hash, idle_turns, .. }, place)| {
            let Some(grade) = index.grade_at(*hash, *place) else { return false };
            *idle_turns = if index.uses(*hash) == 0 { idle_turns.saturating_add(1) } else { 0 };
            let is_worth_it = *idle_turns <= MAX_IDLE_TURNS && index.has_room(grade, 0);
            let left = self.allowance_bytes.checked_sub(index.room_for(place.bytes));
            match left.filter(|_| is_worth_it) {
                Some(left) => self.allowance_bytes = left,
                None => index.remove_at(*hash, *place),
            }
            is_worth_it && left.is_some()
        });
        records
    }

    /// Writes what can start in the head's segment. Gives the time until the next write may begin.
    async fn write_batch(&mut self) -> Duration {
        let (flash, layout, start) = (self.flash.clone(), self.layout, self.head);
        let batch = self.take_batch();
        let end = self.head.next_multiple_of(PAGE_BYTES);
        let is_full = self.page.listings.len() == LISTINGS_PER_PAGE;
        self.head = end.max((self.page.segment + u64::from(is_full)) * layout.segment_bytes);
        flash.state.lock().index.oldest = end.saturating_sub(layout.ring_bytes());

        let parts: Vec<_> = batch.iter().map(|(queued, _)| queued.bytes.clone()).collect();
        let span = layout.span(Place { position: start, bytes: end - start });
        let written = flash.drive.write(span.start, &parts).await;
        for (Queued { hash, origin, .. }, place) in batch.into_iter().filter(|it| it.1.bytes > 0) {
            let from = match origin {
                Origin::New { .. } => None,
                Origin::Copied { from, .. } => Some(from),
            };
            let index = &mut flash.state.lock().index;
            index.settle(hash, from, place);
            if written.is_err() {
                index.remove_at(hash, place);
            }
        }
        let page = [layout.encode_page(&self.page)];
        let listed = flash.drive.write(layout.page_offset(self.page.segment), &page).await;
        let seconds = (end - start + PAGE_BYTES) as f64 / flash.write_bytes_per_second as f64;
        let least = if written.and(listed).is_ok() { Duration::ZERO } else { PAUSE_AFTER_ERROR };
        Duration::from_secs_f64(seconds).max(least)
    }

    /// Gives each its place, and lists it in the page.
    fn take_batch(&mut self) -> Vec<(Queued, Place)> {
        let segment_bytes = self.layout.segment_bytes;
        let segment = self.head / segment_bytes;
        if self.page.segment != segment {
            self.page = Page { segment, listings: Vec::new() };
        }
        let (mut state, mut batch) = (self.flash.state.lock(), Vec::new());
        while self.head / segment_bytes == segment
            && self.page.listings.len() < LISTINGS_PER_PAGE
            && let Some(queued) = self.copies.pop_front().or_else(|| state.queue.pop_front())
        {
            let place = Place { position: self.head, bytes: queued.bytes.len() as u64 };
            self.page.listings.push(Listing {
                hash: queued.hash,
                offset: (self.head % segment_bytes) as u32,
                bytes: place.bytes as u32,
                uses: state.index.uses(queued.hash),
                idle_turns: match queued.origin {
                    Origin::New { .. } => 0,
                    Origin::Copied { idle_turns, .. } => idle_turns,
                },
            });
            self.head = place.end();
            batch.push((queued, place));
        }
        batch
    }
}
