//! Making one key at the second site like the first site's, while others may be doing the same.
//!
//! Nothing is recorded, so any step may be repeated or be made by two senders at once. Whoever has written
//! looks again, and so the last of them puts right what they have done together. `model` tries that.
//!
//! Two that keep appending would keep spoiling each other's order. So one that finds itself overtaken waits
//! until the key is quiet. That is only for speed.

use std::collections::{BTreeMap, BTreeSet};

use super::plan::{Found, Wanted, idle_markers, plan};
use crate::error::{Error, Result};

/// Only a key that keeps changing needs more than four.
const MAX_PASSES: usize = 32;

/// A version or a marker of the first site.
#[derive(Clone, Debug, Default)]
pub struct Version {
    /// `null` for the null version.
    pub id: String,
    /// Orders the versions that its key has ever had.
    pub rank: String,
    /// Whether it is a delete marker.
    pub is_marker: bool,
    /// Of its content.
    pub size_bytes: u64,
    /// As a listing gives it.
    pub date: String,
    /// Whether it has a retention or a hold.
    pub has_lock: bool,
    /// Tells its present tags and lock from any earlier ones. `None` if they are those that it came with.
    pub amendment: Option<String>,
}

/// How to go about one key.
#[derive(Default)]
pub struct Errand {
    /// Whether delete markers are left out.
    pub skips_markers: bool,
    /// If more than this is to be sent, nothing is.
    pub max_bytes: Option<u64>,
    /// The ids of versions whose copies are compared even if no sender can have left them wrong.
    pub suspects: BTreeSet<String>,
}

/// How an errand has ended, if not by an error.
#[derive(Clone, Debug, PartialEq)]
pub enum Ending {
    /// The second site has all that the first had when it began, but the versions with these ids, which
    /// only their clients can decrypt.
    Level(BTreeSet<String>),
    /// It would have taken too long.
    PutOff,
}

/// One key at both sites. A version that is gone gives [`Error::Changed`].
pub trait Sites {
    /// The second site's, oldest first, with their ids there.
    async fn copies(&self) -> Result<Vec<(String, Found)>>;
    /// The first site's, oldest first.
    async fn originals(&self) -> Result<Vec<Version>>;
    /// Adds a copy without a lock, and gives its id.
    async fn append(&self, version: &Version) -> Result<String>;
    async fn append_marker(&self) -> Result<String>;
    /// Whether the second site makes a marker that hides nothing.
    async fn makes_idle_markers(&self) -> Result<bool>;
    /// Whether the second site is known to have something above the version with this id.
    async fn is_covered(&self, id: &str) -> Result<bool>;
    /// Waits for a random while, which grows with the number of `collisions`.
    async fn give_way(&self, collisions: u32);
    /// Gives a copy the tags and the lock of `version`. Says whether it lacked them.
    async fn amend(&self, version: &Version, id: &str) -> Result<bool>;
    /// Whether that has ever been done.
    fn was_amended(&self, id: &str) -> bool;
    /// False if a lock forbids it.
    async fn remove(&self, id: &str, found: &Found) -> Result<bool>;
}

/// What one sender remembers between its passes.
#[derive(Default)]
struct Progress {
    /// The first site's top rank when it began. Later versions have senders of their own.
    goal: Option<String>,
    /// Whether the first site had a marker on top when it was last seen to have anything, or this sender
    /// has since removed a marker or appended a copy. Either may have landed after a later marker.
    may_be_deleted: bool,
    /// By id there: as of which amendment each copy is known to be right.
    checked: BTreeMap<String, Option<String>>,
    unreadable: BTreeSet<String>,
    has_appended: bool,
    collisions: u32,
    /// The ids that it last found there, if it has given way since.
    before_pause: Option<Vec<String>>,
    /// Surplus copies that a lock keeps.
    stuck: BTreeSet<String>,
}

pub async fn converge(sites: &impl Sites, errand: &Errand) -> Result<Ending> {
    let mut progress = Progress::default();
    for _ in 0..MAX_PASSES {
        match progress.pass(sites, errand).await {
            Ok(None) | Err(Error::Changed) => {}
            Ok(Some(ending)) => return Ok(ending),
            Err(error) => return Err(error),
        }
    }
    Ok(Ending::PutOff)
}

impl Progress {
    /// `None` if another must follow.
    async fn pass(&mut self, sites: &impl Sites, errand: &Errand) -> Result<Option<Ending>> {
        // In this order, so that a copy whose original is not listed is of one that has been deleted.
        let mut copies = sites.copies().await?;
        let mut versions = sites.originals().await?;
        versions.retain(|it| !self.unreadable.contains(&it.id));
        if errand.skips_markers {
            copies.retain(|it| it.1 != Found::Marker);
            versions.retain(|it| !it.is_marker);
        }
        let (ids, found): (Vec<_>, Vec<_>) = copies.into_iter().unzip();
        let idle = idle_markers(&Vec::from_iter(versions.iter().map(Version::wanted)), &found);
        if idle.contains(&true) && !sites.makes_idle_markers().await? {
            versions = versions.into_iter().zip(idle).filter(|it| !it.1).map(|it| it.0).collect();
        }
        let plan = plan(&Vec::from_iter(versions.iter().map(Version::wanted)), &found);
        let (placed, lacking) = versions.split_at(plan.places.len());
        self.may_be_deleted = versions.last().map_or(self.may_be_deleted, |it| it.is_marker);
        // Its own write may have uncovered the key just as that expired.
        let is_uncovered = versions.is_empty()
            && self.may_be_deleted
            && matches!(found.last(), Some(Found::Copy(_)));
        let top = versions.last().map(|it| it.rank.clone());
        let goal = self.goal.get_or_insert(top.unwrap_or_default());

        // A marker's own sender may have found it idle, before this one's copy landed.
        let is_due = lacking.first().is_some_and(|it| {
            it.rank <= *goal || !plan.is_only_behind || (it.is_marker && self.has_appended)
        });
        let hides_nothing =
            found.last() == Some(&Found::Marker) && lacking.iter().all(|it| it.is_marker);
        if is_due && (!hides_nothing || sites.makes_idle_markers().await?) {
            let bytes: u64 = lacking.iter().map(|it| it.size_bytes).sum();
            if errand.max_bytes.is_some_and(|most| bytes > most) {
                return Ok(Some(Ending::PutOff));
            }
            let is_contested = match self.before_pause.take() {
                Some(before) => before != ids,
                None => std::mem::take(&mut self.has_appended) && !plan.is_only_behind,
            };
            if is_contested {
                (self.collisions, self.before_pause) = (self.collisions + 1, Some(ids));
                sites.give_way(self.collisions).await;
                return Ok(None);
            }
            self.has_appended = true;
            return self.append(sites, lacking).await.map(|()| None);
        } else if plan.lacks_a_cover || (is_uncovered && !errand.skips_markers) {
            return sites.append_marker().await.map(|_| None);
        }

        let mut has_written = false;
        for (version, &at) in placed.iter().zip(&plan.places).filter(|it| !it.0.is_marker) {
            let id = &ids[at];
            let may_differ = version.amendment.is_some()
                || (version.has_lock && !sites.was_amended(id))
                || errand.suspects.contains(&version.id);
            if may_differ && self.checked.get(id) != Some(&version.amendment) {
                has_written |= sites.amend(version, id).await?;
                self.checked.insert(id.clone(), version.amendment.clone());
            }
        }
        for at in plan.surplus {
            self.may_be_deleted |= found[at] == Found::Marker;
            if !self.stuck.contains(&ids[at]) {
                match sites.remove(&ids[at], &found[at]).await? {
                    // A marker may have come to stand for a later one, whose sender is done.
                    true => (has_written, self.goal) = (true, None),
                    false => drop(self.stuck.insert(ids[at].clone())),
                }
            }
        }
        Ok((!has_written).then(|| Ending::Level(self.unreadable.clone())))
    }

    async fn append(&mut self, sites: &impl Sites, versions: &[Version]) -> Result<()> {
        let mut last: Option<String> = None;
        for version in versions {
            if let Some(id) = &last
                && sites.is_covered(id).await?
            {
                // No listing equals this, so the next pass gives way.
                self.before_pause = Some(Vec::new());
                break;
            }
            let appended = match version.is_marker {
                true => sites.append_marker().await,
                false => sites.append(version).await,
            };
            // What follows it may be in place already.
            if let Err(Error::Unreadable) = appended {
                self.unreadable.insert(version.id.clone());
                break;
            }
            let id = last.insert(appended?);
            self.may_be_deleted |= !version.is_marker;
            if !version.has_lock {
                self.checked.insert(id.clone(), version.amendment.clone());
            }
        }
        Ok(())
    }
}

impl Version {
    fn wanted(&self) -> Wanted<'_> {
        Wanted { rank: &self.rank, is_marker: self.is_marker }
    }
}
