//! Naming where an exported bucket differs from the same bucket in the cluster. This only reads.

use std::collections::BTreeSet;

use anyhow::Result;
use cairn_map::Epoch;
use serde::Serialize;

use super::load::{Exported, Keys};
use crate::admin::parting::{Comparison, Held};
use crate::operator::client::PutBackSession;

/// One version in which the two sides differ.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Difference {
    pub kind: Kind,
    pub key: String,
    /// As the disk or the cluster has it. Its copy in the new bucket has another.
    pub version_id: String,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// The disk took it after the sides had parted, and the cluster lacks it.
    Written,
    /// The same of a delete marker.
    Marked,
    /// The cluster has it, and the disk's side has deleted it.
    Deleted,
    /// It is from before the parting. The cluster has deleted, replaced or lost it since.
    Missing,
}

impl Kind {
    pub fn in_words(self) -> &'static str {
        match self {
            Self::Written => "written on the disk's side",
            Self::Marked => "hidden by a delete marker on the disk's side",
            Self::Deleted => "deleted on the disk's side",
            Self::Missing => "deleted, replaced or lost on the cluster's side",
        }
    }
}

/// `None` if the cluster does not have the bucket.
pub fn differences(
    session: &PutBackSession,
    mut question: Comparison,
    keys: &Keys,
    is_wanted: impl Fn(&str) -> bool,
) -> Result<Option<Vec<Difference>>> {
    let mut tally = Tally { keys, matched: BTreeSet::new(), deleted: Vec::new() };
    while let Some(page) = session.compare(&question)? {
        for held in page.versions.into_iter().filter(|it| is_wanted(&it.key)) {
            tally.note(held, page.shared);
        }
        question.after = page.next;
        if question.after.is_none() {
            return Ok(Some(tally.finish(page.shared)));
        }
    }
    Ok(None)
}

struct Tally<'a> {
    keys: &'a Keys,
    /// The keys and version ids of the lines that the cluster has.
    matched: BTreeSet<(&'a str, &'a str)>,
    deleted: Vec<Difference>,
}

impl<'a> Tally<'a> {
    fn note(&mut self, held: Held, shared: Epoch) {
        let exported: Option<&'a Exported> = self.keys.get(&held.key);
        let line =
            exported.and_then(|it| it.lines.iter().find(|it| it.version_id == held.version_id));
        if let Some(line) = line {
            // Under an id of its own, only its tags or its lock can have changed since.
            let is_there = line.write.is_same_write(held.write)
                || (line.write.born_in() <= shared.0 && line.version_id != "null");
            self.matched.extend(is_there.then_some((&*line.key, &*line.version_id)));
            return;
        }
        let absent =
            exported.and_then(|it| it.absent.iter().find(|it| it.version_id == held.version_id));
        let is_deleted = match absent {
            // A delete that both sides have had came before what the cluster has now.
            Some(it) => it.is_deleted() && (it.write.born_in() > shared.0 || it.write > held.write),
            None => held.was_on_disk,
        };
        if is_deleted {
            let Held { key, version_id, .. } = held;
            self.deleted.push(Difference { kind: Kind::Deleted, key, version_id });
        }
    }

    fn finish(self, shared: Epoch) -> Vec<Difference> {
        let mut all = self.deleted;
        for line in self.keys.values().flat_map(|it| &it.lines) {
            let kind = match (line.write.born_in() > shared.0, &line.file) {
                (false, _) => Kind::Missing,
                (true, Some(_)) => Kind::Written,
                (true, None) => Kind::Marked,
            };
            if !self.matched.contains(&(&*line.key, &*line.version_id)) {
                all.push(Difference {
                    kind,
                    key: line.key.clone(),
                    version_id: line.version_id.clone(),
                });
            }
        }
        all.sort();
        all
    }
}

#[cfg(test)]
mod tests {
    use cairn_store::Version;

    use super::*;
    use crate::offline::listing::{Absence, Absent, Line};

    const SHARED: Epoch = Epoch(10);

    fn write(epoch: u64) -> Version {
        Version::from_words([epoch, 1, 1, 0, epoch])
    }

    #[test]
    fn each_difference_is_laid_at_the_door_of_the_side_that_made_it() {
        use Absence::{Damaged, DamagedOlder, Deleted};
        // What the disk has, what it knows to be absent, and what the cluster has with `was_on_disk`.
        for (line, absent, held, expected) in [
            (Some(5), None, Some((5, true)), None),
            (Some(5), None, None, Some(Kind::Missing)),
            (Some(5), None, Some((20, false)), Some(Kind::Missing)),
            (Some(20), None, None, Some(Kind::Written)),
            (Some(20), None, Some((5, true)), Some(Kind::Written)),
            (Some(20), None, Some((30, false)), Some(Kind::Written)),
            (None, None, Some((5, true)), Some(Kind::Deleted)),
            (None, None, Some((5, false)), None),
            (None, Some((Deleted, 20)), Some((5, false)), Some(Kind::Deleted)),
            (None, Some((Deleted, 20)), Some((30, false)), Some(Kind::Deleted)),
            (None, Some((Deleted, 5)), Some((20, false)), None),
            (None, Some((Deleted, 20)), None, None),
            (None, Some((Damaged, 5)), Some((5, true)), None),
            (None, Some((DamagedOlder, 5)), Some((5, true)), None),
        ] {
            let (key, id) = (|| "key".to_string(), || "null".to_string());
            let lines = Vec::from_iter(line.map(|epoch| {
                let (file, write) = (Some("file".into()), write(epoch));
                Line { key: key(), version_id: id(), write, file, ..Line::default() }
            }));
            let absent = Vec::from_iter(absent.map(|(why, epoch)| {
                let (bucket, bucket_name, write) = (0, None, write(epoch));
                Absent { why, bucket, bucket_name, key: key(), version_id: id(), write }
            }));
            let keys = Keys::from([(key(), Exported { lines, absent })]);
            let mut tally = Tally { keys: &keys, matched: BTreeSet::new(), deleted: Vec::new() };
            if let Some((epoch, was_on_disk)) = held {
                let write = write(epoch);
                tally.note(Held { key: key(), version_id: id(), write, was_on_disk }, SHARED);
            }
            let found = Vec::from_iter(tally.finish(SHARED).into_iter().map(|it| it.kind));
            assert_eq!(found, Vec::from_iter(expected), "{line:?} {held:?}");
        }
    }
}
