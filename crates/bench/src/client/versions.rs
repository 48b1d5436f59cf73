//! Listing versions, and deleting them for good.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::{StreamExt, TryStreamExt, stream};

use super::sign::escape;
use super::{Cause, Client, Failure, Request, Setup, element, unquoted};

/// How many clients delete a run's versions at its end.
const CLEANERS: usize = 32;

/// One entry of a listing of versions.
#[derive(Clone, Debug)]
pub struct Listed {
    pub name: String,
    pub id: String,
    /// `None` for a delete marker.
    pub size_bytes: Option<u64>,
    pub etag: Option<String>,
    pub is_latest: bool,
}

impl Client {
    /// The first 1,000 versions and markers under `prefix`, in the order of the answer.
    pub async fn list_versions(&mut self, prefix: &str) -> Result<Vec<Listed>, Failure> {
        let query = &format!("prefix={}&versions=", escape(prefix));
        let (_, listing) = self.call(Request { query, ..Request::new("GET", None) }).await?;
        let entries = listing.split("<Version>").flat_map(|it| it.split("<DeleteMarker>")).skip(1);
        let read = |entry| {
            Some(Listed {
                name: element(entry, "Key")?.into(),
                id: element(entry, "VersionId")?.into(),
                size_bytes: element(entry, "Size").map(str::parse).transpose().ok()?,
                etag: element(entry, "ETag").map(|it| unquoted(it).into()),
                is_latest: element(entry, "IsLatest")?.parse().ok()?,
            })
        };
        let listed: Option<_> = entries.map(read).collect();
        Ok(listed.ok_or(Cause::Malformed("an entry of a listing of versions"))?)
    }

    pub async fn delete_version(&mut self, name: &str, id: &str) -> Result<(), Failure> {
        let (query, name) = (&version_query(id), Some(name));
        self.call(Request { query, name, ..Request::new("DELETE", None) }).await.map(drop)
    }

    /// Deletes every version and marker under `prefix`.
    pub async fn delete_versions(&mut self, prefix: &str) -> Result<(), Failure> {
        let mut deleted = None;
        loop {
            let page = self.list_versions(prefix).await?;
            let first = page.first().map(|it| (it.name.clone(), it.id.clone()));
            if first.is_none() {
                return Ok(());
            } else if first == deleted {
                return Err(Cause::Malformed("a deleted version is still listed").into());
            }
            for Listed { name, id, .. } in &page {
                self.delete_version(name, id).await?;
            }
            deleted = first;
        }
    }
}

impl Setup {
    /// Deletes the run's versions, if the bucket has kept any, and says so if some may be left.
    pub async fn delete_versions(self: &Arc<Self>) {
        if !self.has_versions.load(Relaxed) {
            return;
        }
        let (prefix, mut failure) = (self.namespace.prefix(), None);
        for node in 0..self.target.nodes.len() {
            // Names go on in hexadecimal.
            let clean = async |byte: u8| {
                Client::new(self, node).delete_versions(&format!("{prefix}{byte:02x}")).await
            };
            let all = stream::iter(0..=u8::MAX).map(clean).buffer_unordered(CLEANERS);
            failure = all.try_collect::<()>().await.err();
            if failure.is_none() {
                break;
            }
        }
        if let Some(failure) = failure {
            eprintln!("Old versions are left under {prefix}: {failure}");
        }
    }
}

pub(super) fn version_query(id: &str) -> String {
    format!("versionId={}", escape(id))
}
