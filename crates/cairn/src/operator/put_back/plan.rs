//! Which of a key's exported versions to write, given those that the cluster has.
//!
//! A version that is put back gets a new id. So it is known by what it is, and a second run finds
//! what the first has written. A client may have written the same, so such a likeness is a reason to
//! skip a line, and never one to write.

use anyhow::{Result, ensure};
use cairn_cluster::{ObjectLock, VersionId};

use crate::admin::put_back::{Held, Holdings};
use crate::offline::listing::Line;

// Both are off by default, as either can undo what a client did later. Give them once you have looked
// at what was left. No gain was measured. See `journal/putting-an-export-back.md`.
#[derive(Clone, Copy, Default, clap::Args)]
pub struct Leave {
    /// Also where the cluster has something under the key that may be newer. Without versioning that is destroyed
    #[arg(long)]
    overwrite: bool,
    /// Also what may have been deleted: disputed objects, and those of removed buckets
    #[arg(long)]
    disputed: bool,
}

/// The `lines` to write, in order. They are given oldest first.
pub fn steps<'a>(lines: &'a [Line], held: &Holdings, leave: Leave) -> Result<Vec<&'a Line>> {
    let is_whole =
        |it: &Line| it.file.is_some() == (it.description.is_some() && it.sha256.is_some());
    ensure!(lines.iter().all(is_whole), "the export has only its bytes; put them by hand");
    let twins = twins(lines, &held.versions);
    let mut steps = Vec::from_iter((0..lines.len()).filter(|it| !twins.contains(&Some(*it))));
    // Each write becomes current, so after an older version the newest must come again.
    let (newest, current) = (lines.len() - 1, twins.first().copied());
    if steps.last().copied().or(current.flatten()).is_some_and(|top| top != newest) {
        let is_on_top = steps.is_empty() && stands_for(&held.versions[0], &lines[newest]);
        steps.extend((!is_on_top).then_some(newest));
    }
    // A run may end after any write, so even the first must be newer than what it covers.
    let is_older = |it: &Held| {
        steps.first().is_some_and(|&first| lines[..first].iter().any(|line| is_original(it, line)))
    };
    let mut hits_another = !held.versions.first().is_none_or(is_older);
    let steps = Vec::from_iter(steps.into_iter().map(|nth| &lines[nth]));
    if steps.is_empty() {
        return Ok(steps);
    }

    ensure!(
        leave.disputed || steps.iter().all(|it| !it.disputed),
        "it may have been deleted; add --disputed to put it back"
    );
    if !held.keeps_versions {
        // Each write then replaces the null version.
        let null =
            held.versions.iter().position(|it| is_null(&it.version_id)).map(|nth| twins[nth]);
        let is_one_object = matches!(steps[..], [only] if only.file.is_some());
        ensure!(
            is_one_object && null.flatten().is_none(),
            "it has versions; enable the bucket's versioning first"
        );
        hits_another |= null.is_some();
    }
    ensure!(
        leave.overwrite || !hits_another,
        "what the cluster has there may be newer than what it lacks; add --overwrite to write over it"
    );
    Ok(steps)
}

/// For each version that is held, which line it stands for. No two stand for the same.
fn twins(lines: &[Line], held: &[Held]) -> Vec<Option<usize>> {
    let (mut twins, mut is_taken) = (vec![None; held.len()], vec![false; lines.len()]);
    for by_id in [true, false] {
        for (version, twin) in held.iter().zip(&mut twins).rev().filter(|(_, it)| it.is_none()) {
            let fits = |line: &Line| {
                (!by_id || line.version_id == version.version_id) && stands_for(version, line)
            };
            *twin = (0..lines.len()).find(|&nth| !is_taken[nth] && fits(&lines[nth]));
            twin.iter().for_each(|&nth| is_taken[nth] = true);
        }
    }
    twins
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

    const OVERWRITE: Leave = Leave { overwrite: true, disputed: false };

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
            description: description(it),
        });
        let held =
            Holdings { keeps_versions, versions: versions.collect(), current: None, next: None };
        Some(steps(&lines, &held, leave).ok()?.iter().map(|it| &*it.order).collect())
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
