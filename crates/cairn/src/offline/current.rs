//! Which of the versions on one disk are current, as far as that disk knows.

use anyhow::Result;
use cairn_cluster::key::{self, Kind};
use cairn_cluster::{Position, VersionId};
use cairn_store::{Error, Handle, Key, Stat};

/// Only tombstones lie above a name's newest version, and seldom many.
const PAGE_ENTRIES: usize = 16;

/// To be shown every object and marker of a disk, in key order.
#[derive(Default)]
pub struct CurrentVersions {
    /// The null version of the name whose versions are going by, newest first.
    name: Key,
}

impl CurrentVersions {
    pub async fn includes(&mut self, store: &Handle, key: &Key, stat: &Stat) -> Result<bool> {
        let rival = if Kind::Version.is_kind_of(key) {
            if std::mem::replace(&mut self.name, key::null_of(key)) == self.name {
                return Ok(false);
            }
            match store.stat(self.name.clone()).await {
                Err(Error::Unknown) => None,
                null => {
                    null?.filter(|it| it.object.is_some()).map(|it| key::position(&self.name, &it))
                }
            }
        } else if Kind::Object.is_kind_of(key) {
            newest_with_an_id(store, key).await?
        } else {
            return Ok(false);
        };
        Ok(rival < Some(key::position(key, stat)))
    }
}

/// Whether a lost leaf of the index may have had a newer version of its name than that at `key`.
pub async fn may_have_lost_a_newer(store: &Handle, key: &Key) -> Result<bool> {
    let null = key::null_of(key);
    let versions = key::versions_of(&null);
    let end = if *key == null { versions.end } else { key.clone() };
    let read = async {
        store.stat(null.clone()).await?;
        let mut next = Some(versions.start).filter(|start| *start < end);
        while let Some(start) = next {
            next = store.scan(start, Some(end.clone()), PAGE_ENTRIES).await?.next;
        }
        Ok(false)
    };
    match read.await {
        Err(Error::Unknown) => Ok(true),
        read => Ok(read?),
    }
}

/// Of the name whose null version is at `null`.
pub async fn current_version(store: &Handle, null: &Key) -> Result<VersionId> {
    let value = store.stat(null.clone()).await?.filter(|it| it.object.is_some());
    let newest = newest_with_an_id(store, null).await?;
    let above = newest.filter(|_| newest > value.map(|it| key::position(null, &it)));
    Ok(above.map_or(VersionId::Null, VersionId::Own))
}

async fn newest_with_an_id(store: &Handle, null: &Key) -> Result<Option<Position>> {
    let range = key::versions_of(null);
    let mut next = Some(range.start).filter(|start| *start < range.end);
    while let Some(start) = next {
        let page = store.scan_readable(start, Some(range.end.clone()), PAGE_ENTRIES).await?;
        if let Some((key, stat)) = page.entries.iter().find(|(_, stat)| stat.object.is_some()) {
            return Ok(Some(key::position(key, stat)));
        }
        next = page.next;
    }
    Ok(None)
}
