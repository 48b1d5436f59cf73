//! Making an old version current again, from the console.
//!
//! It is copied to the top with its ETag, headers, tags, checksums and parts, so nothing is destroyed.
//! As with S3's copy, its lock stays behind.

use std::sync::Arc;

use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Extension, Json, Router};
use cairn_cluster::{ByteRange, Description, Error, ObjectInfo, ObjectLock};
use cairn_map::Versioning;
use cairn_s3::{ObjectDescription, PutBack};
use serde::Deserialize;

use super::encryption::refused_by_s3;
use super::objects::{address, clients_bucket, refused, require_room, write};
use super::put_back::order_of;
use super::token::Deeds;
use super::{Answer, Shared, unavailable};
use crate::daemon::Daemon;
use crate::daemon::audit::Deed;

/// It needs the token.
pub(super) fn routes() -> Router<Arc<Daemon>> {
    Router::new().route("/v1/restore", post(restore))
}

#[derive(Deserialize)]
struct Request {
    bucket: String,
    key: String,
    version: String,
    /// The order of the version or marker that the operator saw as current. No later one is covered.
    over: String,
}

/// Gives the id of the new version.
async fn restore(
    State(daemon): Shared,
    Query(Request { bucket, key, version, over }): Query<Request>,
) -> Answer<(Deeds, Json<String>)> {
    let coordinator = daemon.host().map_err(unavailable)?.coordinator();
    let id = clients_bucket(coordinator, &bucket).await?.id;
    let bucket = coordinator.bucket_in_force(id).await.map_err(refused)?;
    if bucket.settings.versioning != Versioning::Enabled {
        let why = "enable the bucket's versioning first, or the restore could destroy a version\n";
        return Err((StatusCode::CONFLICT, why.into()));
    }
    require_room(&bucket)?;
    let source = address(&key, Some(&version))?;
    let opened = coordinator.get_with_tags(&bucket, source, ByteRange::ALL.into()).await;
    let (mut old, tags_apart) = opened.map_err(refused)?;
    let stored = Description { metadata: old.metadata.clone(), tags_apart };
    let mut description = ObjectDescription::of(&old.info, stored).ok_or_else(|| {
        unavailable(anyhow::anyhow!("its metadata is of a newer format; upgrade this node"))
    })?;
    if description.is_under_a_customers_key() && !bucket.settings.replication.0.is_empty() {
        let why = "only its client has its key, so a copy could not be sent to the second site\n";
        return Err((StatusCode::CONFLICT, why.into()));
    }
    description.lock = ObjectLock::default();

    let keys = daemon.keys().map_err(unavailable)?;
    let PutBack { mut writer, sealing, etag, metadata } =
        description.put_back(coordinator, keys, &bucket, &key).await.map_err(refused_by_s3)?;
    writer.announce_copy().await.map_err(refused)?;
    while let Some(piece) = old.body.next().await.map_err(refused)? {
        writer.write(piece).await.map_err(refused)?;
    }
    let put = writer.finish().await.map_err(refused)?;
    sealing.confirm(keys).await.map_err(refused_by_s3)?;
    let is_unchanged = |now: Option<&ObjectInfo>| now.is_some_and(|it| order_of(it) == over);
    let commit = sealing.confine(async {
        match put.commit_if_current(etag, metadata, &is_unchanged).await {
            Err(Error::ConditionFailed { .. }) => Ok(None),
            outcome => outcome.map(Some),
        }
    });
    let changed =
        "the object has changed since its versions were listed, so nothing was restored\n";
    let new = write(coordinator, &bucket, true, commit).await?;
    let new = new.ok_or((StatusCode::PRECONDITION_FAILED, changed.into()))?.version_id.to_string();
    let (version_id, source_version_id) = (Some(new.clone()), Some(version));
    Ok((Extension(vec![Deed { version_id, source_version_id, ..Deed::default() }]), Json(new)))
}
