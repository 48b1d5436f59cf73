//! Invariant: a healed cluster has the feature level that an operator was told it has.

use std::cell::Cell;
use std::time::Duration;

use cairn_map::{CatalogEntry, Level};

use super::Excuse;
use super::records::{was_duly_flushed, was_every_record_lost};
use crate::Violation;
use crate::cluster::World;
use crate::cluster::machinery::executor;

/// The level of the last raise that was acknowledged, and when that was asked for and answered.
#[derive(Default)]
pub struct PromisedLevel(Cell<Option<(Level, Duration, Duration)>>);

impl PromisedLevel {
    /// An operator has been told of `level`.
    pub fn note(&self, level: Level, asked: Duration) {
        self.0.set(self.0.get().max(Some((level, asked, executor::now()))));
    }

    /// Only the first limit excuses a lower one: it had been duly flushed, and faults took every record of it.
    pub fn check(&self, world: &World) -> Result<(), Violation> {
        let level = world.map().level();
        let first = (world.layout.first_level, Duration::ZERO, Duration::ZERO);
        let (promised, asked, told) = self.0.get().unwrap_or(first);
        let is_record = |it: &_| *it == CatalogEntry::Level(promised);
        if level >= promised {
            return Ok(());
        } else if was_duly_flushed(world, (asked, told), is_record)
            && was_every_record_lost(world, (asked, executor::now()), is_record)
        {
            Excuse::LostWithoutRecord.invoke();
            return Ok(());
        }
        Err(Violation(format!("the cluster went back from {promised} to {level}")))
    }
}
