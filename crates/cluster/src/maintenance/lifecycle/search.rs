//! Applying one bucket's rules to what this disk has.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cairn_map::{Bucket, BucketId, LifecycleRevision, LifecycleRule, TagSet};
use cairn_store::Key;

use super::Filters;
use super::cursor::Cursor;
use crate::coordinator::{Due, OldVersions, Proposal};
use crate::key::{self, Kind};
use crate::maintenance::Maintenance;
use crate::message::Refusal;
use crate::node::calendar::TrustedTime;
use crate::{Error, ObjectInfo, pieces};

/// The most versions that one claim deletes. It must also fit in a window, at so many bytes for each.
const CLAIM_VERSIONS: u64 = 127;
const REMOVAL_BYTES: u64 = 100;
/// So many are gathered before they are sorted by partition, or as many as are found in this time.
const GATHERED_VERSIONS: usize = 16_384;
const GATHERING_TIME: Duration = Duration::from_secs(60);

/// One pass over one bucket.
pub(super) struct Search<'a> {
    disk: &'a Maintenance,
    bucket: BucketId,
    revision: LifecycleRevision,
    rules: Vec<&'a LifecycleRule>,
    now: TrustedTime,
    /// `None` at the end.
    cursor: Option<Cursor>,
    name: Option<Name<'a>>,
    found: Vec<Proposal>,
    found_writes: usize,
    /// An error if the tags of some version could not be read.
    pub outcome: Result<(), Error>,
}

/// The name whose versions are being judged.
struct Name<'a> {
    null: Key,
    /// Those that it has the prefix of.
    rules: Vec<&'a LifecycleRule>,
    current: ObjectInfo,
    /// How many noncurrent objects have been passed that stay.
    kept: u32,
    /// What is due beneath the last version that stays. Ages count from the date of that one, so it
    /// does not matter which of the others go, or in what order.
    old: OldVersions,
}

impl<'a> Search<'a> {
    pub fn new(
        disk: &'a Maintenance,
        (bucket, revision): (&'a Arc<Bucket>, LifecycleRevision),
        filters: Filters,
        now: TrustedTime,
    ) -> Self {
        let rules = Vec::from_iter(filters.rules_of(bucket));
        let prefixes = BTreeSet::from_iter(rules.iter().map(|it| it.filter.prefix()));
        let mut prefixes = Vec::from_iter(prefixes);
        prefixes.dedup_by(|longer, shorter| longer.starts_with(*shorter));
        let starts =
            prefixes.into_iter().filter_map(|it| key::prefix(bucket, Kind::Object, it).ok());
        let names = starts.map(|start| start.clone()..key::beyond(&start)).collect();
        Self {
            disk,
            bucket: bucket.id,
            revision,
            rules,
            now,
            cursor: Some(Cursor::new(disk.node.map(), disk.replica.disk, names)),
            name: None,
            found: Vec::new(),
            found_writes: 0,
            outcome: Ok(()),
        }
    }

    pub fn has_its_rules(&self) -> bool {
        self.disk.node.peek_map().lifecycle_revision(self.bucket) == Some(self.revision)
    }

    pub fn is_over(&self) -> bool {
        self.cursor.is_none() || !self.has_its_rules()
    }

    /// The next proposals, in order of name.
    pub async fn gather(&mut self) -> Result<Vec<Proposal>, Error> {
        let deadline = self.disk.node.now() + GATHERING_TIME;
        self.found_writes = 0;
        while self.found_writes < GATHERED_VERSIONS
            && self.disk.node.now() < deadline
            && let Some(cursor) = &mut self.cursor
        {
            let next = cursor.next(self.disk).await?;
            let has_ended = |it: &mut Name| next.as_ref().is_none_or(|(null, _)| *null != it.null);
            if let Some(name) = self.name.take_if(has_ended) {
                self.judge_current(name).await;
            }
            match (next, self.name.take()) {
                (None, _) => self.cursor = None,
                (Some((null, current)), None) => self.name = Some(self.begin(null, current)),
                (Some((_, version)), Some(mut name)) => {
                    self.judge_noncurrent(&mut name, version).await;
                    self.name = Some(name);
                }
            }
        }
        Ok(std::mem::take(&mut self.found))
    }

    fn begin(&self, null: Key, current: ObjectInfo) -> Name<'a> {
        let applies = |it: &&LifecycleRule| {
            null[key::HEAD_BYTES..].starts_with(it.filter.prefix().as_bytes())
        };
        let rules = self.rules.iter().copied().filter(applies).collect();
        Name { null, rules, current, kept: 0, old: nothing_beneath(current) }
    }

    async fn judge_noncurrent(&mut self, name: &mut Name<'a>, version: ObjectInfo) {
        let since_ms = name.old.beneath.attributes.modified_ms.max(version.attributes.modified_ms);
        let (kept, day) = (name.kept, self.now.day());
        match self.rule_for(name, &version, |it| it.noncurrent_due_ms(since_ms, kept, day)).await {
            Some(rule) => {
                let most = CLAIM_VERSIONS.min(self.disk.node.config.window_bytes / REMOVAL_BYTES);
                if name.old.versions.len() as u64 >= most {
                    self.propose_old(name, name.old.beneath);
                }
                let needed = rule.noncurrent.map_or(0, |it| it.newer_versions);
                name.old.newer_versions = name.old.newer_versions.max(needed);
                name.old.days = name.old.days.max(rule.noncurrent.map_or(0, |it| it.days));
                name.old.versions.push(version);
            }
            None => {
                self.propose_old(name, version);
                name.kept = kept.saturating_add((!version.is_marker()).into());
            }
        }
    }

    /// Comes after the name's other versions.
    async fn judge_current(&mut self, mut name: Name<'a>) {
        let (current, day) = (name.current, self.now.day());
        let due_ms = |it: &LifecycleRule| match current.is_marker() {
            true => it.lone_marker_due_ms(current.attributes.modified_ms, day),
            false => it.object_due_ms(current.attributes.modified_ms, day),
        };
        let is_due = self.rule_for(&name, &current, due_ms).await.is_some();
        name.old.with_marker = is_due && current.is_marker() && name.old.beneath == current;
        self.propose_old(&mut name, current);
        if is_due && !current.is_marker() {
            self.propose(&name, Due::Current(current));
        }
    }

    /// Proposes the old versions that have been found so far, and goes on beneath `next`.
    fn propose_old(&mut self, name: &mut Name, next: ObjectInfo) {
        let old = std::mem::replace(&mut name.old, nothing_beneath(next));
        if old.with_marker || !old.versions.is_empty() {
            self.propose(name, Due::Versions(old));
        }
    }

    fn propose(&mut self, name: &Name, due: Due) {
        let proposal =
            Proposal { null: name.null.clone(), rules: self.revision, now: self.now, due };
        self.found_writes += proposal.writes();
        self.found.push(proposal);
    }

    /// A rule whose filter holds of `version`, and whose time for it has come.
    async fn rule_for(
        &mut self,
        name: &Name<'a>,
        version: &ObjectInfo,
        due_ms: impl Fn(&LifecycleRule) -> Option<u64>,
    ) -> Option<&'a LifecycleRule> {
        let now = self.now;
        let is_due = |it: &LifecycleRule| {
            it.filter.admits_size(version.size_bytes)
                && due_ms(it).is_some_and(|it| now.has_reached(it))
        };
        let first = *name.rules.iter().find(|it| is_due(it))?;
        if first.filter.tags.is_empty() {
            return Some(first);
        }
        let tags = Box::pin(self.tags_of(&name.null, version)).await;
        let tags = tags.inspect_err(|&error| self.outcome = Err(error)).ok()??;
        name.rules.iter().copied().find(|it| is_due(it) && it.filter.admits_tags(&tags))
    }

    /// Those of exactly this write. `None` if it has been replaced, or is a marker.
    async fn tags_of(&self, null: &Key, version: &ObjectInfo) -> Result<Option<TagSet>, Error> {
        let Maintenance { node, coordinator, replica, .. } = self.disk;
        let opened = replica.store.open(key::register(null, version.version_id));
        let is_it =
            |it: ObjectInfo| (it.version, it.attributes) == (version.version, version.attributes);
        let reader = opened.await.map_err(Refusal::from)?.filter(|_| !version.is_marker());
        let Some(reader) = reader.filter(|it| ObjectInfo::of(it.stat()).is_some_and(is_it)) else {
            return Ok(None);
        };
        let metadata = pieces::read_from(&reader, None).await.map_err(Refusal::from)?;
        let apart = coordinator.tags_apart(null, version).await?;
        Ok((node.config.decode_tags)(&metadata.ok_or(Error::Damaged)?, apart))
    }
}

fn nothing_beneath(beneath: ObjectInfo) -> OldVersions {
    OldVersions { beneath, versions: Vec::new(), days: 0, newer_versions: 0, with_marker: false }
}
