//! What a cluster has of a bucket, seen from a disk that has been exported.
//!
//! That one side lacks a write says nothing by itself. The other may have added it, or this one deleted it.

use std::sync::Arc;

use cairn_cluster::{Coordinator, Error, Floors, ListQuery, key, read_label};
use cairn_map::{BucketId, Epoch, Map, Timeline};
use cairn_store::{Label, Version};
use serde::{Deserialize, Serialize};

const PAGE_ENTRIES: usize = 1000;

/// Which cluster the disk is of, and which history of that.
#[derive(Clone, Serialize, Deserialize)]
pub struct History {
    pub label: [u8; 32],
    /// `None` if it is damaged, or the disk is of a release that kept none.
    pub timeline: Option<Timeline>,
    /// Below these, the disk had all that was not deleted. `None` if a part of its index is lost.
    #[serde(default)]
    pub floors: Option<Floors>,
}

/// Asks for a [`Page`] of the versions that the cluster has.
#[derive(Serialize, Deserialize)]
pub struct Comparison {
    pub disk: History,
    pub bucket: u64,
    pub prefix: String,
    /// A key and a version id.
    pub after: Option<(String, String)>,
}

#[derive(Serialize, Deserialize)]
pub struct Page {
    /// The last epoch that both sides came through.
    pub shared: Epoch,
    pub versions: Vec<Held>,
    pub next: Option<(String, String)>,
}

/// A version or a delete marker that the cluster has.
#[derive(Serialize, Deserialize)]
pub struct Held {
    pub key: String,
    pub version_id: String,
    /// Its last write.
    pub write: Version,
    /// Whether the disk has had it, as it is from before both the parting and the disk's floor. The
    /// tombstone of no other version can have been dropped there.
    pub was_on_disk: bool,
}

impl Comparison {
    /// `None` if the disk is another cluster's, or this one does not have the bucket.
    pub(super) async fn page(self, coordinator: &Arc<Coordinator>) -> Result<Option<Page>, Error> {
        let (map, History { label, timeline, floors }) =
            (coordinator.current_map().await?, self.disk);
        let bucket = read_label(Label(label), map.cluster()).and(map.bucket(BucketId(self.bucket)));
        let Some(bucket) = bucket else { return Ok(None) };
        let shared = timeline.map_or(Epoch(0), |it| last_shared(&map, &it));
        let (after, after_id) = self.after.unzip();
        let after_id = after_id.map(|it| it.parse()).transpose()?;
        // A disputed object would stop any other listing.
        let query = ListQuery {
            prefix: self.prefix,
            after,
            limit: PAGE_ENTRIES,
            possibly_stale: true,
            ..ListQuery::default()
        };
        let listing = coordinator.registers.list_versions(bucket, &query, after_id).await?;
        let last = listing.entries.last().filter(|_| listing.next.is_some());
        let next = last.map(|(key, it)| (key.clone(), it.marker().to_string()));
        let mut versions = Vec::new();
        for (key, listed) in listing.entries {
            let (object, write) = (key::object(bucket, &key)?, listed.info.version);
            let origin = origin_of(write);
            let was_on_disk = origin.born_in() <= shared.0
                && floors.as_ref().is_some_and(|it| it.cover(&map, &object, origin));
            let version_id = listed.info.version_id.to_string();
            versions.push(Held { key, version_id, write, was_on_disk });
        }
        Ok(Some(Page { shared, versions, next }))
    }
}

/// A step, such as a change of tags, is as old as the write that it stands on.
fn origin_of(write: Version) -> Version {
    match write.step > 0 && (write.counter, write.writer) != (0, 0) {
        true => Version { born: cairn_store::Birth::new(write.epoch), ..write },
        false => write,
    }
}

/// A rebuilt map may have admitted several histories, and the disk may have left each at another point.
fn last_shared(map: &Map, disk: &Timeline) -> Epoch {
    let shared = map.timeline(Epoch(0), map.epoch()).last_shared(disk);
    if shared >= map.rebuilt_at() {
        return shared;
    }
    let partings = map.admitted_branches().1.into_iter().map(|it| it.timeline.last_shared(disk));
    partings.min().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_tags_leave_an_object_as_old_as_it_was() {
        for (write, born) in [
            ([10, 1, 1, 0, 10], 10),
            // A put that was sent again, new tags on an old object, and a conditional put of a new one.
            ([10, 1, 1, 0, 20], 20),
            ([10, 1, 1, 1, 20], 10),
            ([10, 0, 0, 1, 20], 20),
        ] {
            assert_eq!(origin_of(Version::from_words(write)).born_in(), born, "{write:?}");
        }
    }
}
