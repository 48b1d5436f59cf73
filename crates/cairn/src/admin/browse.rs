//! Listings of folders and of versions, for the console's bucket browser.

use std::sync::Arc;

use axum::extract::{Query, State};
use axum::routing::get;
use axum::{Extension, Json, Router};
use cairn_cluster::{ByteRange, Coordinator, Error, ListQuery, ListedVersion, Listing, ObjectInfo};
use cairn_map::{Bucket, Versioning};
use serde::{Deserialize, Serialize};

use super::api::VersionName;
use super::objects::{address, clients_bucket, refused};
use super::put_back::order_of;
use super::tickets::Tickets;
use super::token::Holder;
use super::{Answer, Shared, unavailable};
use crate::daemon::Daemon;

const PAGE_ENTRIES: usize = 100;
/// How many versions are read to fill a page with names, and how far objects are counted.
const MOST_ENTRIES: usize = 1000;

/// These need the token, and the [`Tickets`] as an extension.
pub(super) fn routes() -> Router<Arc<Daemon>> {
    Router::new()
        .route("/v1/objects", get(list))
        .route("/v1/count", get(count))
        .route("/v1/versions", get(versions))
        .route("/v1/link", get(link))
}

#[derive(Deserialize)]
struct Folder {
    bucket: String,
    prefix: String,
    after: Option<String>,
    /// Whether to show the objects that a delete marker hides.
    #[serde(default)]
    deleted: bool,
}

#[derive(Serialize)]
struct Contents {
    versioning: &'static str,
    folders: Vec<String>,
    /// Those of them that have no current object.
    deleted_folders: Vec<String>,
    objects: Vec<Listed>,
    next: Option<String>,
}

#[derive(Serialize)]
struct Listed {
    key: String,
    size_bytes: u64,
    modified_ms: u64,
    /// `None` if it is deleted.
    link: Option<String>,
}

/// The current objects under a prefix.
#[derive(Serialize)]
struct Count {
    objects: usize,
    has_more: bool,
}

#[derive(Serialize)]
struct History {
    versions: Vec<Version>,
    next: Option<String>,
}

#[derive(Serialize)]
struct Version {
    version: String,
    /// What a restore names it by, when it is the current one.
    order: String,
    size_bytes: u64,
    modified_ms: u64,
    is_marker: bool,
    is_latest: bool,
}

async fn list(
    State(daemon): Shared,
    Query(folder): Query<Folder>,
    Extension(tickets): Extension<Tickets>,
    Extension(holder): Extension<Holder>,
) -> Answer<Json<Contents>> {
    let coordinator = daemon.host().map_err(unavailable)?.coordinator();
    let bucket = clients_bucket(coordinator, &folder.bucket).await?;
    let (prefix, after, delimiter) = (folder.prefix, folder.after, Some("/".into()));
    let query = ListQuery { prefix, after, delimiter, limit: PAGE_ENTRIES, possibly_stale: false };
    let mut page = coordinator.registers.list(&bucket, &query).await.map_err(refused)?;
    let mut deleted_folders = Vec::new();
    if folder.deleted {
        let all = newest_of_each(coordinator, &bucket, query).await.map_err(refused)?;
        let is_covered = |name| page.next.as_ref().is_none_or(|last| name <= last);
        let absent =
            all.prefixes.iter().filter(|&it| is_covered(it) && !page.prefixes.contains(it));
        deleted_folders.extend(absent.cloned());
        page = all;
    }
    let objects = page.entries.into_iter().map(|(key, info)| Listed {
        link: (!info.is_marker()).then(|| tickets.link(&bucket, key.as_str().into(), &holder)),
        size_bytes: info.content_bytes(),
        modified_ms: info.attributes.modified_ms,
        key,
    });
    let in_force = coordinator.bucket_in_force(bucket.id).await;
    let versioning = match in_force.map(|it| it.settings.versioning) {
        Ok(Versioning::Off) => "off",
        Ok(Versioning::Enabled) => "enabled",
        Ok(Versioning::Suspended) => "suspended",
        // A lone survivor can still list.
        Err(_) => "unknown",
    };
    Ok(Json(Contents {
        versioning,
        folders: page.prefixes,
        deleted_folders,
        objects: objects.collect(),
        next: page.next,
    }))
}

/// A listing that has delete markers too, and the folders that hold nothing else.
async fn newest_of_each(
    coordinator: &Arc<Coordinator>,
    bucket: &Bucket,
    query: ListQuery,
) -> Result<Listing<ObjectInfo>, Error> {
    let (limit, query) = (query.limit, ListQuery { limit: MOST_ENTRIES, ..query });
    let Listing { mut entries, mut prefixes, mut next } =
        coordinator.registers.list_versions(bucket, &query, None).await?;
    entries.dedup_by(|older, newer| older.0 == newer.0);
    let mut names = Vec::from_iter(entries.iter().map(|it| &it.0).chain(&prefixes));
    if names.len() > limit {
        let last = names.select_nth_unstable(limit - 1).1.clone();
        entries.retain(|it| it.0 <= last);
        prefixes.retain(|it| *it <= last);
        next = Some(last);
    }
    let entries = entries.into_iter().map(|(key, it)| (key, it.info)).collect();
    Ok(Listing { entries, prefixes, next })
}

/// The disks' own counts do not tell current objects from old versions, so this takes a listing.
async fn count(State(daemon): Shared, Query(folder): Query<Folder>) -> Answer<Json<Count>> {
    let coordinator = daemon.host().map_err(unavailable)?.coordinator();
    let bucket = clients_bucket(coordinator, &folder.bucket).await?;
    let query = ListQuery { prefix: folder.prefix, limit: MOST_ENTRIES, ..ListQuery::default() };
    let page = coordinator.registers.list(&bucket, &query).await.map_err(refused)?;
    Ok(Json(Count { objects: page.entries.len(), has_more: page.next.is_some() }))
}

/// Newest first, from after the version that is named. If there are more, it says where to go on.
async fn versions(State(daemon): Shared, Query(name): Query<VersionName>) -> Answer<Json<History>> {
    let coordinator = daemon.host().map_err(unavailable)?.coordinator();
    let bucket = clients_bucket(coordinator, &name.bucket).await?;
    let after_id = address(&name.key, name.version.as_deref())?.version_id;
    let (prefix, after) = (name.key.clone(), after_id.map(|_| name.key.clone()));
    let query = ListQuery { prefix, after, limit: PAGE_ENTRIES, ..ListQuery::default() };
    let page = coordinator
        .registers
        .list_versions_of_one(&bucket, &query, after_id)
        .await
        .map_err(refused)?;
    let last = page.entries.last().filter(|_| page.next.is_some());
    let next = last.map(|(_, it)| it.marker().to_string());
    let versions = page.entries.into_iter().map(|(_, ListedVersion { info, is_latest })| Version {
        version: info.version_id.to_string(),
        order: order_of(&info),
        size_bytes: info.content_bytes(),
        modified_ms: info.attributes.modified_ms,
        is_marker: info.is_marker(),
        is_latest,
    });
    Ok(Json(History { versions: versions.collect(), next }))
}

/// A link to an object that exists.
async fn link(
    State(daemon): Shared,
    Query(name): Query<VersionName>,
    Extension(tickets): Extension<Tickets>,
    Extension(holder): Extension<Holder>,
) -> Answer<Json<String>> {
    let coordinator = daemon.host().map_err(unavailable)?.coordinator();
    let bucket = clients_bucket(coordinator, &name.bucket).await?;
    let address = address(&name.key, name.version.as_deref())?;
    match coordinator.registers.get_ignoring_tags(&bucket, address, ByteRange::Nothing.into()).await
    {
        // It is there to be replaced, and the download will say why it cannot be read.
        Ok(_) | Err(Error::Damaged) => Ok(Json(tickets.link(&bucket, address, &holder))),
        Err(error) => Err(refused(error)),
    }
}
