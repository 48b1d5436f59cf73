//! Which of a key's exported versions to write, given those that the cluster has.
//!
//! A version that is put back gets a new id. So it is known by what it is, and a second run finds
//! what the first has written. A client may have written the same, so such a likeness is a reason to
//! skip a line, and never one to write.
//!
//! That the cluster lacks a line is a reason to write it only in another bucket. In its own, a client may
//! have deleted it, even if it took an earlier run to put it there.

use anyhow::{Result, bail, ensure};
use cairn_cluster::{ObjectLock, VersionId};
use cairn_map::PartitionId;
use cairn_store::Version;

use super::load::Exported;
use crate::admin::parting::Origin;
use crate::admin::put_back::{Held, Holdings};
use crate::offline::listing::{Absent, Line};

// All are off by default, as each can undo what a client did later. Give them once you have looked
// at what was left. No gain was measured. See `journal/putting-an-export-back.md`.
#[derive(Clone, Copy, Default, clap::Args)]
pub struct Leave {
    /// Also where the cluster has something under the key that may be newer, or that a delete marker would hide. Without versioning that is destroyed
    #[arg(long)]
    overwrite: bool,
    /// Also, in its own bucket, what the disk took after it diverged. A client may have deleted that key, or what an earlier run wrote
    #[arg(long)]
    fill: bool,
    /// Also what may have been deleted: what the cluster may once have had, disputed objects, and those of removed buckets. It includes --fill
    #[arg(long)]
    pub disputed: bool,
}

/// What is known of the writes that the bucket has had.
pub trait Past {
    /// Of a write on the disk. Of one in the cluster, it tells only whether that is shared.
    fn origin(&self, partition: PartitionId, write: Version) -> Origin;

    /// Whether it is the very bucket that was exported.
    fn is_the_same_bucket(&self) -> bool;
}

/// One key in the cluster.
struct Kept<'a> {
    held: &'a Holdings,
    past: &'a dyn Past,
}

/// What to do with one key.
pub struct Plan<'a> {
    /// The lines to write, in order.
    pub steps: Vec<&'a Line>,
    /// What the key will lack even so, for the operator.
    pub undone: Vec<String>,
}

/// An error says why the key is left. Either way, each delete that the cluster lacks is named.
pub fn make<'a>(
    exported: &'a Exported,
    held: &Holdings,
    past: &dyn Past,
    leave: Leave,
) -> Result<Plan<'a>> {
    let kept = Kept { held, past };
    let steps = kept.steps(exported, leave);
    let overwrites = leave.overwrite && steps.as_ref().is_ok_and(|it| !it.is_empty());
    // To repeat such a delete would destroy what is put back.
    let is_replaced = |it: &Absent| overwrites && !held.keeps_versions && is_null(&it.version_id);
    let deletes = exported.absent.iter().filter(|it| it.is_deleted() && !is_replaced(it));
    let mut undone = Vec::from_iter(deletes.filter_map(|it| kept.lacks_delete(it)));
    match steps {
        Ok(steps) if overwrites || undone.is_empty() => {
            if let Some((_, loss)) = exported.lost_newest().filter(|_| overwrites) {
                undone.push(format!("{loss}; the newest that was saved is current"));
            }
            return Ok(Plan { steps, undone });
        }
        Ok(_) => {}
        Err(why) => undone.insert(0, why.to_string()),
    }
    bail!("{}", undone.join("; "))
}

impl Kept<'_> {
    /// The lines to write, whatever the disk's side has deleted by id.
    fn steps<'a>(&self, exported: &'a Exported, leave: Leave) -> Result<Vec<&'a Line>> {
        let steps = self.writes(&exported.lines, leave)?;
        match exported.lost_newest() {
            None => {}
            Some((newest, loss)) if steps.is_empty() => {
                let is_there = self.version(&newest.version_id).is_some_and(|it| {
                    it.write.is_same_write(newest.write) || self.has_replaced(it, newest.write)
                });
                ensure!(is_there, "{loss}, and the cluster lacks it");
            }
            Some((_, loss)) => ensure!(
                leave.overwrite,
                "{loss}; add --overwrite to make the newest that was saved current"
            ),
        }
        Ok(steps)
    }

    fn version(&self, id: &str) -> Option<&Held> {
        self.held.versions.iter().find(|it| it.version_id == id)
    }

    fn origin(&self, write: Version) -> Origin {
        self.past.origin(self.held.partition, write)
    }

    /// Whether `held` is known to have come after `write`, which was to the same version id.
    fn has_replaced(&self, held: &Held, write: Version) -> bool {
        self.origin(write) == Origin::Shared
            && held.write > write
            && !held.write.is_same_write(write)
    }

    /// What to tell the operator, if the cluster has what the disk's side has deleted.
    fn lacks_delete(&self, delete: &Absent) -> Option<String> {
        let id = &delete.version_id;
        let held = self.version(id).filter(|it| !self.has_replaced(it, delete.write))?;
        let advice = match self.origin(held.write) {
            Origin::Shared => "which the cluster still has, so repeat that delete if you want it",
            _ => "but the cluster may have written it since",
        };
        Some(format!("the disk's side deleted its version {id}, {advice}"))
    }

    /// Those of `lines` to write. Both are oldest first.
    fn writes<'a>(&self, lines: &'a [Line], leave: Leave) -> Result<Vec<&'a Line>> {
        let is_whole =
            |it: &Line| it.file.is_some() == (it.description.is_some() && it.sha256.is_some());
        ensure!(lines.iter().all(is_whole), "the export has only its bytes; put them by hand");
        let Some(newest) = lines.len().checked_sub(1) else { return Ok(Vec::new()) };
        let (held, twins) = (&self.held.versions, self.twins(lines));
        let mut steps = Vec::from_iter((0..lines.len()).filter(|it| !twins.contains(&Some(*it))));
        // Each write becomes current, so after an older version the newest must come again.
        let current =
            twins.first().and_then(|it| it.filter(|&nth| stands_for(&held[0], &lines[nth])));
        if steps.last().copied().or(current).is_some_and(|top| top != newest) {
            let is_on_top = steps.is_empty() && stands_for(&held[0], &lines[newest]);
            steps.extend((!is_on_top).then_some(newest));
        }
        let Some(&first) = steps.first() else { return Ok(Vec::new()) };
        // A run may end after any write, so even the first must be newer than what it covers.
        let is_older = |it: &Held| lines[..first].iter().any(|line| is_original(it, line));
        let mut hits_another = !held.first().is_none_or(is_older);
        let steps = Vec::from_iter(steps.into_iter().map(|nth| &lines[nth]));

        let may_be_deleted = |it: &&Line| {
            it.disputed
                || (self.origin(it.write) != Origin::Apart
                    && self.version(&it.version_id).is_none())
        };
        if let Some(line) = steps.iter().copied().rfind(may_be_deleted) {
            let what = if line.file.is_some() { "version" } else { "delete marker" };
            ensure!(
                leave.disputed,
                "its {what} {} may have been deleted on purpose; add --disputed to put it back",
                line.version_id
            );
        }
        let may_fill = leave.fill || leave.disputed || !self.past.is_the_same_bucket();
        // A key that was emptied looks like one that was never written.
        ensure!(
            may_fill || !held.is_empty(),
            "the cluster has nothing under it, and may have deleted it; add --fill to write it"
        );
        if !self.held.keeps_versions {
            // Each write then replaces the null version.
            let null = held.iter().position(|it| is_null(&it.version_id)).map(|nth| twins[nth]);
            let is_one_object = matches!(steps[..], [only] if only.file.is_some());
            ensure!(
                is_one_object && null.flatten().is_none(),
                "it has versions; enable the bucket's versioning first"
            );
            hits_another |= null.is_some();
        }
        // The sides may have parted within a shared epoch, so this is not certain.
        let seems_older = held.iter().all(|it| self.origin(it.write) == Origin::Shared)
            && steps.iter().all(|it| self.origin(it.write) == Origin::Apart);
        let doubt = match seems_older {
            true => "only the disk's side seems to have written it since the sides parted",
            false => "what the cluster has there may be newer than what it lacks",
        };
        ensure!(leave.overwrite || !hits_another, "{doubt}; add --overwrite to write over it");
        // The cluster's side may want that object, or have brought it back.
        let hides_an_object = steps.iter().any(|it| it.file.is_none())
            && held.first().is_some_and(|it| it.description.is_some());
        ensure!(
            leave.overwrite || !hides_an_object,
            "the disk has a delete marker that would hide the cluster's object; add --overwrite to \
             write it"
        );
        // Nothing records what an earlier run has written.
        ensure!(
            may_fill || leave.overwrite,
            "the cluster lacks its newest version; add --fill to write it, unless a client has \
             deleted that since an earlier run"
        );
        Ok(steps)
    }

    /// For each version that is held, which line it stands for or has replaced. No two have the same.
    fn twins(&self, lines: &[Line]) -> Vec<Option<usize>> {
        let held = &self.held.versions;
        let (mut twins, mut is_taken) = (vec![None; held.len()], vec![false; lines.len()]);
        for by_id in [true, false] {
            for (version, twin) in held.iter().zip(&mut twins).rev().filter(|(_, it)| it.is_none())
            {
                let fits = |line: &Line| match line.version_id == version.version_id {
                    true => stands_for(version, line) || self.has_replaced(version, line.write),
                    false => !by_id && stands_for(version, line),
                };
                *twin = (0..lines.len()).find(|&nth| !is_taken[nth] && fits(&lines[nth]));
                twin.iter().for_each(|&nth| is_taken[nth] = true);
            }
        }
        twins
    }
}

/// Whether `held` is the very write that `line` was exported from. All null versions have one id.
fn is_original(held: &Held, line: &Line) -> bool {
    held.version_id == line.version_id
        && (!is_null(&held.version_id) || held.order.as_ref() == Some(&line.order))
        && stands_for(held, line)
}

fn stands_for(held: &Held, line: &Line) -> bool {
    match (&held.description, &line.description) {
        (None, None) => true,
        (Some(held), Some(exported)) if held.etag == exported.etag => {
            let mut relocked = held.clone();
            relocked.lock = exported.lock;
            relocked == *exported && binds_as_much(held.lock, exported.lock)
        }
        _ => false,
    }
}

/// It may bind more, as a new version gets its bucket's default retention.
fn binds_as_much(held: ObjectLock, exported: ObjectLock) -> bool {
    exported.retention.is_none_or(|old| held.retention.is_some_and(|it| it.extends(old)))
        && (exported.legal_hold != Some(true) || held.legal_hold == Some(true))
}

fn is_null(version_id: &str) -> bool {
    version_id.parse() == Ok(VersionId::Null)
}

#[cfg(test)]
mod tests {
    use cairn_s3::ObjectDescription;

    use super::*;

    const OVERWRITE: Leave = Leave { overwrite: true, fill: false, disputed: false };

    impl Past for Origin {
        fn origin(&self, _: PartitionId, _: Version) -> Origin {
            *self
        }

        fn is_the_same_bucket(&self) -> bool {
            false
        }
    }

    /// A letter is an object, and a dash a delete marker. A capital that is held has its line's id.
    fn description(version: char) -> Option<ObjectDescription> {
        let mut description = ObjectDescription::default();
        description.etag = version.to_ascii_lowercase().into();
        (version != '-').then_some(description)
    }

    /// Both are given oldest first. Without versioning, all that is held is null.
    fn plan(exported: &str, held: &str, keeps_versions: bool, leave: Leave) -> Option<String> {
        let lines = Vec::from_iter(exported.chars().map(|it| Line {
            file: description(it).map(|_| "file".into()),
            sha256: Some(String::new()),
            description: description(it),
            disputed: it == '?',
            order: it.into(),
            version_id: it.into(),
            ..Line::default()
        }));
        let id = if keeps_versions { "new" } else { "null" };
        let versions = held.chars().rev().map(|it| Held {
            version_id: if it.is_uppercase() { it.to_ascii_lowercase().into() } else { id.into() },
            order: None,
            write: Version::default(),
            description: description(it),
        });
        let held = Holdings { keeps_versions, versions: versions.collect(), ..Holdings::default() };
        let exported = Exported { lines, absent: Vec::new() };
        Some(
            make(&exported, &held, &Origin::Apart, leave)
                .ok()?
                .steps
                .iter()
                .map(|it| &*it.order)
                .collect(),
        )
    }

    #[test]
    fn nothing_is_covered_destroyed_or_revived_unasked() {
        for (exported, held, keeps_versions, unasked, asked) in [
            ("a", "", false, Some("a"), Some("a")),
            ("a", "x", false, None, Some("a")),
            ("ab", "", false, None, None),
            ("ab", "a", false, None, None),
            ("-", "x", false, None, None),
            ("?", "", false, None, None),
            ("a", "ax", true, Some(""), Some("")),
            ("a", "a-", true, Some(""), Some("")),
            ("ab", "ax", true, None, Some("b")),
            ("ab", "a-", true, None, Some("b")),
            ("abc", "", true, Some("abc"), Some("abc")),
            ("abc", "A", true, Some("bc"), Some("bc")),
            // A marker would hide the cluster's object.
            ("a-", "A", true, None, Some("-")),
            ("ab-", "A", true, None, Some("b-")),
            ("a-b", "A", true, None, Some("-b")),
            ("a-", "", true, Some("a-"), Some("a-")),
            // A client may have written these since.
            ("ab", "Ba", true, None, Some("b")),
            ("a-", "-a", true, None, Some("-")),
            ("a-b", "A-", true, None, Some("b")),
            ("ab", "a", true, None, Some("b")),
            // An older version would be current, for a while or for good.
            ("ab", "B", true, None, Some("ab")),
            ("abc", "B", true, None, Some("ac")),
            ("abc", "ac", true, None, Some("bc")),
        ] {
            let found =
                [Leave::default(), OVERWRITE].map(|it| plan(exported, held, keeps_versions, it));
            assert_eq!(
                [found[0].as_deref(), found[1].as_deref()],
                [unasked, asked],
                "{exported} over {held}"
            );
        }
    }

    #[test]
    fn a_run_that_is_cut_short_anywhere_is_finished_by_the_next_and_a_third_writes_nothing() {
        let mut histories = vec![String::new()];
        for nth in 0..40 {
            histories.extend(['a', 'b', '-'].map(|it| format!("{}{it}", histories[nth])));
        }
        for (exported, before) in
            histories[1..].iter().flat_map(|it| histories.iter().map(move |held| (it, held)))
        {
            let run = |held: &str| plan(exported, held, true, OVERWRITE).unwrap();
            let first = run(before);
            for done in 1..=first.len() {
                let mut held = format!("{before}{}", &first[..done]);
                held += &run(&held);
                let has_all = exported
                    .chars()
                    .all(|it| held.matches(it).count() >= exported.matches(it).count());
                assert!(
                    has_all && held.chars().last() == exported.chars().last(),
                    "{exported} over {before}: {held}"
                );
                assert_eq!(run(&held), "", "{exported} over {before}: {held}");
            }
        }
    }
}
