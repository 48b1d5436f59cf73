//! The live objects of a run, by rank, and which of their values a get may still return.
//!
//! This check runs on every get, in constant time and space. It never blames a right answer, but it
//! lets some wrong orders among overlapping operations pass; a recorded history finds those too.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;

use crate::client::Seen;

pub struct Population {
    ranks: Vec<Mutex<Object>>,
    next_key: AtomicU64,
}

/// One key. Its puts are numbered as they begin: from 1, or from 0 if it displaced another.
#[derive(Clone, Default)]
struct Object {
    key: u64,
    newest: u32,
    /// Puts before this one had ended when a put that is now acknowledged began.
    floor: u32,
    /// Covers the puts that failed, which may take effect at any time.
    in_doubt: Option<RangeInclusive<u32>>,
    puts_in_flight: u32,
    /// The put that began when none was in flight.
    first_overlapping: u32,
}

/// A get in flight, with what was known when it began.
pub struct Read {
    rank: usize,
    object: Object,
}

/// A put in flight to a live key.
pub struct Overwrite {
    rank: usize,
    pub key: u64,
    pub generation: u32,
    floor_if_acknowledged: u32,
}

impl Read {
    pub fn key(&self) -> u64 {
        self.object.key
    }
}

impl Population {
    /// Every rank has the same key in every run, and must be written before it is read.
    pub fn new(objects: u64) -> Self {
        if let Ok(text) = std::fs::read_to_string(std::env::var("POPULATION").unwrap_or_default()) {
            let keys: Vec<u64> = text.lines().map(|it| it.parse().unwrap()).collect();
            let ranks = keys.iter().map(|&key| Mutex::new(Object { key, ..Object::default() })).collect();
            return Self { ranks, next_key: AtomicU64::new(keys.iter().max().unwrap() + 1000) };
        }
        let ranks = (1..=objects).map(|key| Mutex::new(Object { key, ..Object::default() }));
        Self { ranks: ranks.collect(), next_key: AtomicU64::new(objects + 1) }
    }

    pub fn len(&self) -> usize {
        self.ranks.len()
    }

    pub fn key_at(&self, rank: usize) -> u64 {
        self.ranks[rank].lock().key
    }

    pub fn new_key(&self) -> u64 {
        self.next_key.fetch_add(1, Relaxed)
    }

    /// Gives `rank` to a newly stored key, and returns the key that is now to be deleted. That is
    /// the new one if the old is being overwritten, since the overwrite might outlive a delete.
    pub fn displace(&self, rank: usize, key: u64) -> u64 {
        let mut object = self.ranks[rank].lock();
        if object.puts_in_flight > 0 {
            return key;
        }
        std::mem::replace(&mut *object, Object { key, ..Object::default() }).key
    }

    pub fn begin_overwrite(&self, rank: usize) -> Overwrite {
        let mut object = self.ranks[rank].lock();
        object.newest += 1;
        if object.puts_in_flight == 0 {
            object.first_overlapping = object.newest;
        }
        object.puts_in_flight += 1;
        let Object { key, newest: generation, first_overlapping, .. } = *object;
        Overwrite { rank, key, generation, floor_if_acknowledged: first_overlapping }
    }

    pub fn end_overwrite(&self, put: Overwrite, acknowledged: bool) {
        let mut object = self.ranks[put.rank].lock();
        object.puts_in_flight -= 1;
        if acknowledged {
            object.floor = object.floor.max(put.floor_if_acknowledged);
        } else {
            let this = put.generation;
            let (first, last) =
                object.in_doubt.take().map_or((this, this), RangeInclusive::into_inner);
            object.in_doubt = Some(first.min(this)..=last.max(this));
        }
    }

    pub fn begin_read(&self, rank: usize) -> Read {
        Read { rank, object: self.ranks[rank].lock().clone() }
    }

    /// Says what is wrong with the answer, if anything.
    pub fn end_read(&self, read: &Read, seen: &Seen) -> Result<(), String> {
        let Object { key, floor, in_doubt, .. } = &read.object;
        match seen {
            Seen::Corrupt(what) => Err(what.clone()),
            Seen::Absent if self.key_at(read.rank) == *key => {
                Err("missing, yet not deleted".into())
            }
            Seen::Absent => Ok(()),
            Seen::Intact(value) => {
                let generation = value.generation;
                if generation >= *floor
                    || in_doubt.as_ref().is_some_and(|g| g.contains(&generation))
                {
                    Ok(())
                } else {
                    Err(format!("stale: put {generation} came back after put {floor} replaced it"))
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::object::Value;

    /// The generations, up to 3, that a get which begins now may return.
    fn allowed(population: &Population) -> Vec<u32> {
        let read = population.begin_read(0);
        let seen = |generation| Seen::Intact(Value { generation, size_bytes: 16 });
        (0..=3)
            .filter(|&generation| population.end_read(&read, &seen(generation)).is_ok())
            .collect()
    }

    #[test]
    fn either_of_two_overlapping_puts_may_win_but_nothing_before_them() {
        let population = Population::new(1);
        let (first, second) = (population.begin_overwrite(0), population.begin_overwrite(0));
        assert_eq!(allowed(&population), [0, 1, 2, 3]);
        population.end_overwrite(second, true);
        population.end_overwrite(first, true);
        assert_eq!(allowed(&population), [1, 2, 3]);
    }

    #[test]
    fn a_failed_put_may_land_after_later_ones() {
        let population = Population::new(1);
        for acknowledged in [false, true, true] {
            population.end_overwrite(population.begin_overwrite(0), acknowledged);
        }
        assert_eq!(allowed(&population), [1, 3]);
    }

    #[test]
    fn a_miss_is_right_only_once_the_key_is_displaced() {
        let population = Population::new(1);
        let read = population.begin_read(0);
        assert!(population.end_read(&read, &Seen::Absent).is_err());
        assert_eq!(population.displace(0, population.new_key()), read.key());
        assert!(population.end_read(&read, &Seen::Absent).is_ok());
    }
}
