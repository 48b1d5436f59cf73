//! Listing open uploads, by name and then by age.
//!
//! They are stored in nearly that order. But in an upload's key, two zeros follow the name: its end,
//! and the first byte of the id. So a name that goes on with zeros may be stored before a shorter one,
//! its *stem*. Only release 0.2.0 and earlier ones began such uploads.

use std::collections::BTreeSet;
use std::sync::Arc;

use cairn_map::Bucket;

use super::list::{Item, Scope, page_of};
use crate::key::{self, HEAD_BYTES, Kind, Parsed};
use crate::{Error, ListQuery, Listing, Registers, UploadId};

impl Registers {
    /// One page of the open uploads. With `after_id`, it starts with the later uploads of the key
    /// `query.after`.
    pub async fn list_uploads(
        self: &Arc<Self>,
        bucket: &Bucket,
        query: &ListQuery,
        after_id: Option<UploadId>,
    ) -> Result<Listing<UploadId>, Error> {
        let limit = query.limit.saturating_add(1);
        // Later names may be stored even before the first upload of this one.
        let resume = |after: &str| key::prefix(bucket, Kind::Upload, after);
        let scope = Scope::of(bucket, Kind::Upload, query, resume)?;
        let is_wanted = follows_the_markers(query, after_id);
        let scope = Scope { filter: Some(Arc::new(is_wanted.clone())), ..scope };
        let mut items = self.enumerate(scope, limit).await?;

        let names = items.iter().map(|it| String::from_utf8_lossy(place(it).0));
        for stem in BTreeSet::from_iter(names.flat_map(|it| stems(&it))) {
            let (object, is_wanted) = (key::stored(bucket, &stem)?, is_wanted.clone());
            let scope = Scope {
                filter: Some(Arc::new(move |it| it.name == stem.as_bytes() && is_wanted(it))),
                possibly_stale: query.possibly_stale,
                ..Scope::beside(&object, key::uploads_for(&object))
            };
            items.extend(self.enumerate(scope, limit).await?);
            items.sort_by(|one, other| place(one).cmp(&place(other)));
            items.dedup_by(|one, other| place(one) == place(other));
            items.truncate(limit);
        }
        Ok(page_of(&items, query.limit, |key, _| key.upload()))
    }
}

/// A range cannot say that, as the zeros in an upload's key can match some in the query.
fn follows_the_markers(
    query: &ListQuery,
    after_id: Option<UploadId>,
) -> impl Fn(&Parsed) -> bool + Clone + use<> {
    let (prefix, after) = (query.prefix.clone(), query.after.clone());
    let last_id = after_id.or(Some(UploadId(u128::MAX)));
    move |key| {
        key.name.starts_with(prefix.as_bytes())
            && after.as_ref().is_none_or(|it| (key.name, key.upload()) > (it.as_bytes(), last_id))
    }
}

fn place(item: &Item) -> (&[u8], Option<UploadId>) {
    match item {
        Item::Entry(key, _) => Parsed::of(key).map(|it| (it.name, it.upload())).unwrap_or_default(),
        Item::Prefix(key) => (&key[HEAD_BYTES..], None),
    }
}

/// The names that are listed before `name`, and may be stored after it.
fn stems(name: &str) -> Vec<String> {
    let ends = name.match_indices('\0').map(|(end, _)| end);
    let is_stem = |end: &usize| name.as_bytes().get(end + 1).is_none_or(|&it| it == 0);
    ends.filter(is_stem).map(|end| name[..end].to_owned()).collect()
}
