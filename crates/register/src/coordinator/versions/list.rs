//! Listing every version.

use std::sync::Arc;

use cairn_map::Bucket;
use cairn_store::Key;

use super::walk::{Next, Walk};
use crate::coordinator::alone;
use crate::coordinator::get::{Subject, undisputed};
use crate::coordinator::list::{Item, Reach, Scope, page_of};
use crate::coordinator::quorum_read::Goal;
use crate::key::{self, Kind};
use crate::{Error, ListQuery, ListedVersion, Listing, ObjectInfo, Position, Registers, VersionId};

/// What a listing has found so far.
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct Lines {
    pub items: Vec<Item>,
    limit: usize,
}

impl Lines {
    /// With room for `limit` lines.
    pub fn new(limit: usize) -> Self {
        Self { items: Vec::new(), limit }
    }

    /// Adds a version, or its common prefix. Says where to go on, if that leaves anything out.
    pub fn add(&mut self, scope: &Scope, register: Key, info: ObjectInfo) -> Option<Next> {
        let null = key::null_of(&register);
        let prefix = scope.common_prefix(&null);
        self.items.push(match prefix {
            Some(prefix) => Item::Prefix(null.slice_ref(prefix)),
            None => Item::Entry(register, info),
        });
        let is_full = self.items.len() >= self.limit;
        if is_full { Some(Next::Stop) } else { prefix.map(|it| Next::From(key::beyond(it))) }
    }
}

impl Registers {
    /// One page of a bucket's versions and markers, by name and then from the newest down. With
    /// `after_id`, it starts with the older versions of the name `query.after`.
    ///
    /// That version need not exist any more. But `null` does not say where its version stood, as that may
    /// have been replaced since. So it is refused if the name has versions that may have come before it.
    pub async fn list_versions(
        self: &Arc<Self>,
        bucket: &Bucket,
        query: &ListQuery,
        after_id: Option<VersionId>,
    ) -> Result<Listing<ListedVersion>, Error> {
        alone::allowed(self.page_of_versions(bucket, query, after_id, false)).await
    }

    /// The same for only the name that is `query.prefix`. That takes one partition, and not all.
    pub async fn list_versions_of_one(
        self: &Arc<Self>,
        bucket: &Bucket,
        query: &ListQuery,
        after_id: Option<VersionId>,
    ) -> Result<Listing<ListedVersion>, Error> {
        alone::allowed(self.page_of_versions(bucket, query, after_id, true)).await
    }

    async fn page_of_versions(
        self: &Arc<Self>,
        bucket: &Bucket,
        query: &ListQuery,
        after_id: Option<VersionId>,
        is_of_one: bool,
    ) -> Result<Listing<ListedVersion>, Error> {
        let mut resumed = None;
        let mut scope = Scope::of(bucket, Kind::Object, query, |after| {
            let null = key::stored(bucket, after)?;
            resumed = after_id.map(|id| (null.clone(), id));
            Ok(if after_id.is_some() { null } else { key::successor(&null) })
        })?;
        if is_of_one {
            let end = key::successor(&scope.anchor);
            (scope.range, scope.reach) =
                (scope.range.start.min(end.clone())..end, Reach::Partition);
        }
        let limit = query.limit.saturating_add(1);
        let mut walk = Walk { limit, only_objects: true, ..Walk::default() };
        // The name that is being listed, and where its current version stands.
        let (mut latest, mut unplaced) = (None, None);
        if let Some((null, id)) = resumed.filter(|(null, _)| scope.range.contains(null)) {
            let subject = Subject::Current(null.clone());
            let (held, current) = futures::try_join!(
                Box::pin(self.read_quorum(&null, Goal::Stat)),
                Box::pin(self.locate(&subject, Goal::Stat))
            )?;
            let position = match id {
                VersionId::Own(position) => position,
                VersionId::Null => held.position().unwrap_or(Position::TOP),
            };
            unplaced = (id == VersionId::Null).then(|| null.clone());
            walk.beneath = Some((position, held.holding));
            latest = Some((null[key::HEAD_BYTES..].to_vec(), current.position()));
        }
        let mut lines = Lines::new(limit);
        let visit = |register: Key, stat| {
            let info = undisputed(&register, &Some(stat), scope.possibly_stale)?;
            Ok(info.and_then(|info| lines.add(&scope, register, info)).unwrap_or(Next::Older))
        };
        self.walk(scope.clone(), walk, visit).await?;
        if let Some(Item::Entry(first, _)) = lines.items.first()
            && unplaced == Some(key::null_of(first))
        {
            return Err(Error::LostMarker);
        }
        Ok(page_of(&lines.items, query.limit, |key, info| {
            latest.take_if(|(name, _)| name != key.name);
            // Not by its id, as a null version may have been replaced since it was read.
            let position = Some(info.position());
            let (_, top) = latest.get_or_insert_with(|| (key.name.to_vec(), position));
            Some(ListedVersion { info, is_latest: *top == position })
        }))
    }
}
