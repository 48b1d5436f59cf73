//! The live objects of a run, by rank, and which of their values a get may still return.
//!
//! This check runs on every get, in constant time and space. It never blames a right answer, but it
//! lets some wrong orders among overlapping operations pass; a recorded history finds those too.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::client::Seen;

pub struct Population {
    ranks: Vec<Mutex<Object>>,
    next_key: AtomicU64,
}

/// One key. Its puts are numbered as they begin: from 1, or from 0 if it displaced another.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Object {
    pub key: u64,
    /// Of the put that was acknowledged last.
    size_bytes: Option<u64>,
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
    #[cfg(test)]
    fn new(objects: u64) -> Self {
        Self::resume(Vec::new(), 0, objects)
    }

    /// Begins with the `stored` objects, and gives the other ranks keys after `last_key`.
    pub fn resume(stored: Vec<Object>, last_key: u64, objects: u64) -> Self {
        let next_key = last_key + 1 + objects - stored.len() as u64;
        let added = (last_key + 1..next_key).map(|key| Object { key, ..Object::default() });
        let ranks = stored.into_iter().chain(added).map(Mutex::new).collect();
        Self { ranks, next_key: AtomicU64::new(next_key) }
    }

    pub fn objects(&self) -> Vec<Object> {
        self.ranks.iter().map(|object| object.lock().clone()).collect()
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

    /// Gives `rank` to a newly stored key, and returns the key that is now to be deleted, with its
    /// size. That is the new one if the old is being overwritten, since the overwrite might outlive
    /// a delete.
    pub fn displace(&self, rank: usize, key: u64, size_bytes: u64) -> (u64, Option<u64>) {
        let mut other = Object { key, size_bytes: Some(size_bytes), ..Object::default() };
        let mut object = self.ranks[rank].lock();
        if object.puts_in_flight == 0 {
            std::mem::swap(&mut *object, &mut other);
        }
        (other.key, other.size_bytes)
    }

    /// Notes the size of an overwrite, and returns that of what it replaced.
    pub fn resize(&self, rank: usize, size_bytes: u64) -> Option<u64> {
        self.ranks[rank].lock().size_bytes.replace(size_bytes)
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
        assert_eq!(population.displace(0, population.new_key(), 16).0, read.key());
        assert!(population.end_read(&read, &Seen::Absent).is_ok());
    }
}
