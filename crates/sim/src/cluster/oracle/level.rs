//! Invariant: a healed cluster has the feature level that an operator was told it has.

use std::cell::Cell;
use std::time::Duration;

use cairn_map::{CatalogEntry, Level};

use super::Excuse;
use super::records::{drives_that_flushed, was_every_record_lost};
use crate::Violation;
use crate::cluster::World;
use crate::cluster::machinery::executor;

/// The level of the last raise that was acknowledged, and when that was asked for.
#[derive(Default)]
pub struct PromisedLevel(Cell<Option<(Level, Duration)>>);

impl PromisedLevel {
    /// An operator has been told of `level`.
    pub fn note(&self, level: Level, asked: Duration) {
        self.0.set(self.0.get().max(Some((level, asked))));
    }

    /// Only the first limit excuses a lower one: it had been flushed, and faults took every record of it.
    pub fn check(&self, world: &World) -> Result<(), Violation> {
        let level = world.map().level();
        let promised = self.0.get().or(Some((world.layout.first_level, Duration::ZERO)));
        let Some((promised, asked)) = promised.filter(|it| level < it.0) else { return Ok(()) };
        let (span, is_record) =
            ((asked, executor::now()), |it: &_| *it == CatalogEntry::Level(promised));
        if drives_that_flushed(world, span.1, is_record) > 0
            && was_every_record_lost(world, span, is_record)
        {
            Excuse::LostWithoutRecord.invoke();
            return Ok(());
        }
        Err(Violation(format!("the cluster went back from {promised} to {level}")))
    }
}
