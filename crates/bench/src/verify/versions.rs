//! The versions of one key that were acknowledged, and what answers about them must show.
//!
//! Only a version with a newer one above it is deleted for good. So the key's current value is
//! still a register, which its ledger checks.

use std::ops::Range;

use rand::Rng;
use rand::seq::IteratorRandom;

use crate::client::{Listed, Seen};
use crate::object::Value;

/// The id of a version that the next write may replace.
const NULL_ID: &str = "null";
const NEVER: u64 = u64::MAX;

#[derive(Default)]
pub struct Versions(Vec<Version>);

struct Version {
    id: String,
    /// `None` for a delete marker.
    value: Option<Value>,
    written: Range<u64>,
    /// From when its first delete began, to when the first was acknowledged.
    deleted: Range<u64>,
}

impl Version {
    /// Checks that a read during `time` may have found it, or missed it.
    fn check_presence(&self, is_found: bool, time: &Range<u64>) -> Result<(), String> {
        match is_found {
            true if self.deleted.end < time.start => Err(format!("{} was deleted", self.id)),
            false if self.written.end < time.start && time.end < self.deleted.start => {
                Err(format!("the version {} is missing", self.id))
            }
            _ => Ok(()),
        }
    }
}

impl Versions {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn find(&self, id: &str) -> Option<&Version> {
        self.0.iter().find(|it| it.id == id)
    }

    pub fn add(&mut self, id: &str, value: Option<Value>, time: Range<u64>) -> Result<(), String> {
        if self.find(id).is_some() {
            return Err(format!("two writes got the version id {id}"));
        } else if id != NULL_ID {
            self.0.push(Version { id: id.into(), value, written: time, deleted: NEVER..NEVER });
        }
        Ok(())
    }

    /// The id of a put, which may have been deleted since.
    pub fn choose_to_read(&self, random: &mut impl Rng) -> Option<String> {
        Some(self.0.iter().filter(|it| it.value.is_some()).choose(random)?.id.clone())
    }

    /// The id of a version that is not current, and whose delete begins `now`.
    pub fn begin_delete(&mut self, now: u64, random: &mut impl Rng) -> Option<String> {
        let last_start = self.0.iter().map(|it| it.written.start).max()?;
        let is_old = |it: &&mut Version| it.written.end < last_start && it.deleted.end == NEVER;
        let version = self.0.iter_mut().filter(is_old).choose(random)?;
        version.deleted.start = version.deleted.start.min(now);
        Some(version.id.clone())
    }

    pub fn end_delete(&mut self, id: &str, now: u64) {
        for version in self.0.iter_mut().filter(|it| it.id == id) {
            version.deleted.end = version.deleted.end.min(now);
        }
    }

    pub fn check_get(&self, id: &str, seen: Seen, time: &Range<u64>) -> Result<(), String> {
        let version = self.find(id).expect("only known versions are read");
        match seen {
            Seen::Absent => version.check_presence(false, time),
            Seen::Intact(value) if Some(value) == version.value => {
                version.check_presence(true, time)
            }
            Seen::Intact(value) => Err(format!("{id} is {:?}, not {value:?}", version.value)),
            Seen::Corrupt(what) => Err(what),
        }
    }

    /// Checks the `id` that a read of the current version gave with `value`.
    pub fn check_id(&self, id: Option<&str>, value: Value) -> Result<(), String> {
        match self.0.iter().find(|it| (Some(&*it.id) == id) != (it.value == Some(value))) {
            Some(it) => Err(format!(
                "{value:?} came as the version {id:?}, but {} is {:?}",
                it.id, it.value
            )),
            None => Ok(()),
        }
    }

    /// Entries of writes that were not acknowledged are passed over.
    pub fn check_listing(&self, listed: &[Listed], time: &Range<u64>) -> Result<(), String> {
        if (0..).zip(listed).any(|(place, entry)| entry.is_latest != (place == 0)) {
            return Err("the first entry is not the one that is called the latest".into());
        }
        let mut shown = Vec::new();
        for version in &self.0 {
            let mut entries = listed.iter().enumerate().filter(|(_, it)| it.id == version.id);
            let found = entries.next();
            version.check_presence(found.is_some(), time)?;
            let Some((place, entry)) = found else { continue };
            if entry.size_bytes != version.value.map(|it| it.size_bytes) || entries.next().is_some()
            {
                return Err(format!("{} is listed twice, or with another size", version.id));
            }
            shown.push((place, version));
        }
        for (place, version) in &shown {
            let mut above = shown.iter().filter(|(other, _)| other < place);
            if let Some((_, older)) = above.find(|(_, it)| it.written.end < version.written.start) {
                return Err(format!("{} is listed above the later {}", older.id, version.id));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: Value = Value { generation: 0, size_bytes: 20 };
    const SECOND: Value = Value { generation: 1, size_bytes: 30 };
    const LATE: Range<u64> = 100..101;

    /// The puts `a` and `b`, and the marker `m`, which overlaps `b`.
    fn history() -> Versions {
        let mut versions = Versions::default();
        versions.add("a", Some(FIRST), 0..10).unwrap();
        versions.add("b", Some(SECOND), 20..30).unwrap();
        versions.add("m", None, 25..40).unwrap();
        versions
    }

    fn listing(ids: &str) -> Vec<Listed> {
        let entry = |(place, id): (usize, char)| Listed {
            name: "key".into(),
            id: id.into(),
            size_bytes: history().find(&id.to_string()).and_then(|it| Some(it.value?.size_bytes)),
            etag: None,
            is_latest: place == 0,
        };
        ids.chars().enumerate().map(entry).collect()
    }

    #[test]
    fn a_listing_has_each_version_once_and_in_order() {
        let passes = |listed: &[Listed]| history().check_listing(listed, &LATE).is_ok();
        assert!(["mba", "bma", "xmba"].map(listing).iter().all(|it| passes(it)));
        assert!(!["", "mb", "ba", "mab", "mbba"].map(listing).iter().any(|it| passes(it)));
        assert!(history().check_listing(&listing("a"), &(29..50)).is_ok());
        let (mut resized, mut twice_latest) = (listing("mba"), listing("mba"));
        (resized[2].size_bytes, twice_latest[1].is_latest) = (None, true);
        assert!(!passes(&resized) && !passes(&twice_latest));
        assert!(history().add("a", None, LATE).is_err());
    }

    #[test]
    fn a_value_comes_with_the_id_that_its_put_got() {
        let ids = [Some("a"), Some("b"), Some("m"), Some("x"), None];
        let verdicts = |value| ids.map(|id| history().check_id(id, value).is_ok());
        assert_eq!(verdicts(FIRST), [true, false, false, false, false]);
        let unacknowledged = Value { generation: 2, size_bytes: 40 };
        assert_eq!(verdicts(unacknowledged), [false, false, false, true, true]);
    }

    #[test]
    fn a_version_is_read_until_it_is_deleted_and_not_afterwards() {
        let mut versions = history();
        let verdicts = |versions: &Versions| {
            let answers = [Seen::Intact(FIRST), Seen::Absent, Seen::Intact(SECOND)];
            answers.map(|seen| versions.check_get("a", seen, &LATE).is_ok())
        };
        assert_eq!(verdicts(&versions), [true, false, false]);
        assert_eq!(versions.begin_delete(50, &mut rand::rng()).unwrap(), "a");
        assert_eq!(verdicts(&versions), [true, true, false]);
        versions.end_delete("a", 60);
        assert_eq!(verdicts(&versions), [false, true, false]);
        assert!(versions.check_listing(&listing("mba"), &LATE).is_err());
        assert_eq!(versions.begin_delete(70, &mut rand::rng()), None, "either may be current");
    }
}
