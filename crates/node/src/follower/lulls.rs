//! Leaving conditional writes time between fences.
//!
//! A claim must be made and carried out in one epoch, and some changes to a bucket fence every
//! partition. So after a *spell* of fences, such changes wait for a *lull*, in which there is none.
//! Every node sees every fence in its map, so they all hold back together, with no further message.

use std::time::Duration;

use crate::Instant;

/// A spell is over when it has had so many fences, and has lasted for half as long as a lull.
const FENCES_PER_SPELL: u32 = 8;

/// The fences of all partitions that one node has seen.
pub struct Lulls {
    length: Duration,
    spell: Option<Spell>,
}

#[derive(Clone, Copy)]
struct Spell {
    first_at: Instant,
    last_at: Instant,
    fences: u32,
}

impl Lulls {
    /// A lull is a time of this `length` without a fence.
    pub fn new(length: Duration) -> Self {
        Self { length, spell: None }
    }

    /// Notes that the map has got a new fence.
    pub fn note_fence(&mut self, now: Instant) {
        // Most of a lull will do. Or a node that hears of fences late would never have its turn.
        self.spell.take_if(|it| now - it.last_at >= self.length * 3 / 4);
        let spell = self.spell.get_or_insert(Spell { first_at: now, last_at: now, fences: 0 });
        (spell.last_at, spell.fences) = (now, spell.fences.saturating_add(1));
    }

    /// What is left of the lull that is due, unless another fence comes.
    pub fn delay(&self, now: Instant) -> Option<Duration> {
        let Spell { first_at, last_at, fences } = self.spell?;
        let is_over = fences >= FENCES_PER_SPELL && now - first_at >= self.length / 2;
        let end = last_at + self.length;
        (is_over && now < end).then(|| end - now)
    }
}
