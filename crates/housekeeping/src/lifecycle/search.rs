//! Applying one bucket's rules to what this disk has.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cairn_map::{Bucket, BucketId, Filter, Level, LifecycleRevision, LifecycleRule, TagSet};
use cairn_store::Key;

use super::Filters;
use super::cursor::Cursor;
use crate::Housekeeping;
use crate::coordinator::{Due, OldVersions, Proposal};
use crate::key::{self, Kind};
use crate::message::Refusal;
use crate::node::calendar::TrustedTime;
use crate::{Error, ObjectInfo, pieces};

/// So many versions are gathered at once, or as many as are found in this time.
pub struct Turn {
    pub versions: usize,
    pub time: Duration,
}

/// One pass over one bucket.
pub struct Search<'a> {
    disk: &'a Housekeeping,
    bucket: BucketId,
    revision: LifecycleRevision,
    rules: Vec<Arc<LifecycleRule>>,
    /// The filters of all the bucket's rules for noncurrent versions, if one may overtake another.
    rivals: Vec<Filter>,
    now: TrustedTime,
    /// `None` at the end.
    cursor: Option<Cursor>,
    name: Option<Name>,
    found: Vec<Proposal>,
    found_writes: usize,
    /// An error if some version could not be judged, or not be expired.
    pub outcome: Result<(), Error>,
    /// Whether that is because one has yet to be sent.
    pub awaits_a_second_site: bool,
}

/// The name whose versions are being judged.
struct Name {
    null: Key,
    /// Those that it has the prefix of.
    rules: Vec<Arc<LifecycleRule>>,
    current: ObjectInfo,
    /// How many noncurrent objects have been passed that stay.
    kept: u32,
    /// What is due beneath the last version that stays. Ages count from the date of that one, so it
    /// does not matter which of the others go, or in what order.
    old: OldVersions,
    /// The earlier time that they count from, if one is [noted](OldVersions::noted_for).
    noted_ms: Option<u64>,
}

impl<'a> Search<'a> {
    pub fn new(
        disk: &'a Housekeeping,
        (bucket, revision): (&Arc<Bucket>, LifecycleRevision),
        filters: Filters,
        now: TrustedTime,
    ) -> Self {
        let rules = Vec::from_iter(filters.rules_of(bucket).cloned().map(Arc::new));
        let prefixes = BTreeSet::from_iter(rules.iter().map(|it| it.filter.prefix()));
        let mut prefixes = Vec::from_iter(prefixes);
        prefixes.dedup_by(|longer, shorter| longer.starts_with(*shorter));
        let starts =
            prefixes.into_iter().filter_map(|it| key::prefix(bucket, Kind::Object, it).ok());
        let names = starts.map(|start| start.clone()..key::beyond(&start)).collect();
        let noncurrent = bucket.settings.lifecycle.in_force().filter(|it| it.noncurrent.is_some());
        let mut rivals = Vec::from_iter(noncurrent.map(|it| it.filter.clone()));
        if rivals.len() < 2 || disk.node.peek_map().active_level() < Level::FOURTH {
            rivals.clear();
        }
        Self {
            disk,
            bucket: bucket.id,
            revision,
            rules,
            rivals,
            now,
            cursor: Some(Cursor::new(disk.node.map(), disk.replica.disk, names)),
            name: None,
            found: Vec::new(),
            found_writes: 0,
            outcome: Ok(()),
            awaits_a_second_site: false,
        }
    }

    pub fn has_its_rules(&self) -> bool {
        self.disk.node.peek_map().lifecycle_revision(self.bucket) == Some(self.revision)
    }

    pub fn is_over(&self) -> bool {
        self.cursor.is_none() || !self.has_its_rules()
    }

    /// Gives up what it has read ahead.
    pub fn set_aside(&mut self) {
        self.cursor.iter_mut().for_each(Cursor::unread);
    }

    /// The next proposals, in order of name.
    pub async fn gather(&mut self, turn: Turn) -> Vec<Proposal> {
        let deadline = self.disk.node.now() + turn.time;
        self.found_writes = 0;
        while self.found_writes < turn.versions
            && self.disk.node.now() < deadline
            && let Some(cursor) = &mut self.cursor
        {
            let next = match cursor.next(self.disk).await {
                Ok(next) => next,
                Err(refusal) => {
                    (self.cursor, self.outcome) = (None, Err(refusal.into()));
                    break;
                }
            };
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
        std::mem::take(&mut self.found)
    }

    fn begin(&self, null: Key, current: ObjectInfo) -> Name {
        let applies = |it: &&Arc<LifecycleRule>| has_prefix(&null, &it.filter);
        let rules = self.rules.iter().filter(applies).cloned().collect();
        Name { null, rules, current, kept: 0, old: nothing_beneath(current), noted_ms: None }
    }

    async fn judge_noncurrent(&mut self, name: &mut Name, version: ObjectInfo) {
        let since_ms = name.noted_ms.unwrap_or(name.old.beneath.attributes.modified_ms);
        let mut rule = self.noncurrent_rule(name, &version, since_ms).await;
        if rule.is_none() && self.may_be_overtaken(name, &version) {
            rule = Box::pin(self.judge_heir(name, version)).await;
        }
        match rule {
            Some(rule) => {
                if name.old.versions.len() >= self.disk.node.config.versions_a_claim() {
                    let noted_for = name.old.noted_for;
                    self.propose_old(name, name.old.beneath);
                    name.old.noted_for = noted_for;
                }
                let needed = rule.noncurrent.map_or(0, |it| it.newer_versions);
                name.old.newer_versions = name.old.newer_versions.max(needed);
                name.old.days = name.old.days.max(rule.noncurrent.map_or(0, |it| it.days));
                name.old.versions.push(version);
            }
            None => {
                self.propose_old(name, version);
                name.noted_ms = None;
                name.kept = name.kept.saturating_add((!version.is_marker()).into());
            }
        }
    }

    /// Whether some rule will expire it, while another may expire a newer version sooner.
    fn may_be_overtaken(&self, name: &Name, version: &ObjectInfo) -> bool {
        let mut rivals = self.rivals.iter().filter(|it| has_prefix(&name.null, it));
        rivals.clone().nth(1).is_some() && rivals.any(|it| it.admits_size(version.content_bytes()))
    }

    /// Judges it by the time that is noted for it. If that makes it due, it begins a proposal of its own.
    async fn judge_heir(
        &mut self,
        name: &mut Name,
        heir: ObjectInfo,
    ) -> Option<Arc<LifecycleRule>> {
        name.old.heir = Some(heir);
        let since_ms = self.disk.cover_of(&name.null, &heir).await?.since_ms;
        let rule = self.noncurrent_rule(name, &heir, since_ms).await?;
        self.propose_old(name, name.old.beneath);
        (name.old.noted_for, name.noted_ms) = (Some(heir), Some(since_ms));
        Some(rule)
    }

    async fn noncurrent_rule(
        &mut self,
        name: &Name,
        version: &ObjectInfo,
        covered_ms: u64,
    ) -> Option<Arc<LifecycleRule>> {
        let (since_ms, day) = (covered_ms.max(version.attributes.modified_ms), self.now.day());
        self.rule_for(name, version, since_ms, |it| it.noncurrent_due_ms(since_ms, name.kept, day))
            .await
    }

    /// Comes after the name's other versions.
    async fn judge_current(&mut self, mut name: Name) {
        let (current, day) = (name.current, self.now.day());
        let made_ms = current.attributes.modified_ms;
        let due_ms = |it: &LifecycleRule| match current.is_marker() {
            true => it.lone_marker_due_ms(made_ms, day),
            false => it.object_due_ms(made_ms, day),
        };
        let is_due = self.rule_for(&name, &current, made_ms, due_ms).await.is_some();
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
            self.propose(name, Due::Versions(Box::new(old)));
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
        name: &Name,
        version: &ObjectInfo,
        since_ms: u64,
        due_ms: impl Fn(&LifecycleRule) -> Option<u64>,
    ) -> Option<Arc<LifecycleRule>> {
        let now = self.now;
        let is_due = |it: &LifecycleRule| {
            it.filter.admits_size(version.content_bytes())
                && due_ms(it).is_some_and(|it| now.has_reached(it, since_ms))
        };
        let first = name.rules.iter().find(|it| is_due(it))?;
        if first.filter.tags.is_empty() {
            return Some(first.clone());
        }
        let tags = Box::pin(self.tags_of(&name.null, version)).await;
        let tags = tags.inspect_err(|&error| self.outcome = Err(error)).ok()??;
        name.rules.iter().find(|it| is_due(it) && it.filter.admits_tags(&tags)).cloned()
    }

    /// Those of exactly this write. `None` if it has been replaced, or is a marker.
    async fn tags_of(&self, null: &Key, version: &ObjectInfo) -> Result<Option<TagSet>, Error> {
        let Housekeeping { node, coordinator, replica, .. } = self.disk;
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

fn has_prefix(null: &Key, filter: &Filter) -> bool {
    null[key::HEAD_BYTES..].starts_with(filter.prefix().as_bytes())
}

fn nothing_beneath(beneath: ObjectInfo) -> OldVersions {
    OldVersions {
        beneath,
        versions: Vec::new(),
        days: 0,
        newer_versions: 0,
        with_marker: false,
        heir: None,
        noted_for: None,
    }
}
