//! A snapshot is restored under a running store, which is not told.

use std::collections::BTreeMap;

use bytes::Bytes;
use cairn_sim::store::Crash;
use cairn_sim::{Campaign, Counters, Run};
use cairn_store::*;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::fixture::*;

const KEYS: u64 = 60;

struct Story {
    disk: Fixture,
    rng: Xoshiro256PlusPlus,
    /// What each key may hold: what was acknowledged last, and whatever failed after that.
    possible: BTreeMap<u64, Vec<Option<Bytes>>>,
    counter: u64,
    counters: Counters,
}

impl Story {
    /// All objects have one size, so that new chunks lie exactly where old ones did.
    fn write(&mut self) {
        let (name, Self { disk, counter, .. }) = (self.rng.random_range(0..KEYS), &mut *self);
        *counter += 1;
        let value = (*counter % 5 != 0).then(|| body(*counter, 3_000));
        let written = match &value {
            Some(bytes) => disk.put(name, *counter, bytes),
            None => disk.delete(name, *counter),
        };
        let possible = self.possible.entry(name).or_insert(vec![None]);
        possible.retain(|_| written.is_err());
        possible.push(value);
    }

    fn check_every_key(&mut self) {
        for (name, possible) in &self.possible {
            match self.disk.get(name) {
                Ok(found) => assert!(possible.contains(&found), "key {name} is wrong"),
                Err(Error::Damaged(_)) => self.counters.hit("damaged"),
                Err(error) => {
                    assert_eq!(error, Error::Unknown);
                    self.counters.hit("unknown");
                }
            }
        }
        let Ok(page) = self.disk.wait(self.disk.store.scan(Key::new(), None, 1000)) else { return };
        for (name, _) in self.possible.iter().filter(|(_, possible)| !possible.contains(&None)) {
            let is_passed = page.next.as_ref().is_none_or(|next| key(name) < next);
            assert!(!is_passed || page.entries.iter().any(|entry| entry.0 == key(name)));
        }
    }

    fn go_on(&mut self, most_writes: u32) {
        (0..self.rng.random_range(0..most_writes)).for_each(|_| self.write());
        if self.rng.random() {
            self.disk.store.reclaim();
        }
        self.disk.settle();
    }
}

#[test]
fn it_answers_rightly_or_with_an_error_and_after_a_restart_it_cannot_pass_for_whole() {
    let story = |Run { seed, .. }| {
        let config = Config { index_cache_bytes: (seed % 2) << 20, ..Config::default() };
        let mut story = Story {
            disk: Fixture::with(Geometry::tiny(48), config, seed),
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
            possible: BTreeMap::new(),
            counter: 0,
            counters: Counters::default(),
        };
        let most_writes = [3, 30, 600][seed as usize % 3];
        story.go_on(400);
        let snapshot = story.disk.rig.disk().snapshot();
        story.go_on(most_writes);
        story.disk.rig.disk().roll_back(snapshot);
        for _ in 0..story.rng.random_range(0..4) {
            story.check_every_key();
            story.go_on(most_writes);
        }

        let flush_count = story.disk.store.flush_count();
        match story.disk.restart(Crash::Power) {
            Err(_) => story.counters.hit("refused"),
            Ok(opened) if opened.flush_count < flush_count => story.counters.hit("shown to be old"),
            Ok(_) => {
                story.counters.hit("opened at its count");
                story.check_every_key();
            }
        }
        Ok(story.counters)
    };
    let counters = Campaign::new(0, 600).run(story).expect_no_violation();
    println!("{counters}");
    for outcome in ["damaged", "unknown", "refused", "shown to be old", "opened at its count"] {
        assert!(counters.get(outcome) > 0, "none was {outcome}");
    }
}
