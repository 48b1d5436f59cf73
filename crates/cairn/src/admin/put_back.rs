//! The node's side of `cairn admin put-back`: saying what a key holds, and writing an object as an
//! export describes it. S3 could not carry all of that, such as the ETag of an upload in parts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use aws_lc_rs::digest::{self, SHA256};
use axum::body::{Body, BodyDataStream};
use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use bytes::BytesMut;
use cairn_cluster::{
    Address, ByteRange, Coordinator, Description, Error, ObjectInfo, VersionId, key, read_label,
};
use cairn_map::{Bucket, PartitionId, Versioning};
use cairn_s3::ObjectDescription;
use cairn_store::{Label, Version};
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};

use super::api::VersionName;
use super::objects::{next_piece, receive, refused, versions_of, write};
use super::parting::{History, Parting};
use super::{Answer, Shared, unavailable};
use crate::daemon::Daemon;

/// A get gives [`Holdings`]. A put takes a line with a [`Request`] and then the object's bytes, and
/// gives the [`Request::over`] of the next. A post takes a [`History`], and gives a [`Comparison`].
pub const PATH: &str = "/v1/put-back";

const LONGEST_REQUEST_BYTES: usize = 1 << 20;

/// How the cluster stands to an exported disk.
#[derive(Serialize, Deserialize)]
pub struct Comparison {
    /// `None` if the disk is another cluster's.
    pub parting: Option<Parting>,
    /// Their ids, by name.
    pub buckets: BTreeMap<String, u64>,
    pub removed_buckets: BTreeSet<u64>,
}

/// One page of a key's versions, newest first.
#[derive(Default, Serialize, Deserialize)]
pub struct Holdings {
    pub partition: PartitionId,
    /// Whether the bucket's versioning is enabled.
    pub keeps_versions: bool,
    pub versions: Vec<Held>,
    /// On the first page, the [`Request::over`] of a write that follows these.
    pub current: Option<String>,
    /// The version after which the next page begins.
    pub next: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub struct Held {
    pub version_id: String,
    /// Its last write.
    pub write: Version,
    /// See [`order_of`]. This and the next are `None` for a delete marker.
    pub order: Option<String>,
    pub description: Option<ObjectDescription>,
}

#[derive(Serialize, Deserialize)]
pub struct Request {
    pub bucket: String,
    /// Nothing is written to another bucket that has taken the name.
    pub bucket_id: Option<u64>,
    pub key: String,
    /// The order of the current object or marker, if there is one. Nothing is written over another.
    pub over: Option<String>,
    /// Whether the sender counts on versioning being enabled.
    pub keep_versions: bool,
    /// With the SHA-256 of its bytes, in hexadecimal. `None` for a delete marker.
    pub object: Option<(ObjectDescription, String)>,
}

/// Text that tells the versions of a key apart, even null ones, and sorts them oldest first.
pub fn order_of(info: &ObjectInfo) -> String {
    VersionId::Own(info.position()).to_string()
}

/// These need the token.
pub(super) fn routes() -> Router<Arc<Daemon>> {
    Router::new().route(PATH, get(holdings).put(put_back).post(compare))
}

async fn compare(State(daemon): Shared, Json(disk): Json<History>) -> Answer<Json<Comparison>> {
    let map = daemon.host().map_err(unavailable)?.coordinator().node().map();
    let ours = read_label(Label(disk.label), map.cluster());
    Ok(Json(Comparison {
        parting: ours.map(|_| Parting::find(&map, disk.timeline.as_ref())),
        buckets: map.buckets().map(|it| (it.name.clone(), it.id.0)).collect(),
        removed_buckets: map.removed_buckets().iter().map(|it| it.0).collect(),
    }))
}

async fn holdings(
    State(daemon): Shared,
    Query(name): Query<VersionName>,
) -> Answer<Json<Holdings>> {
    let coordinator = daemon.host().map_err(unavailable)?.coordinator();
    let bucket = coordinator.bucket(&name.bucket).await.map_err(refused)?;
    let held = |version_id| held(coordinator, &bucket, Address { name: &name.key, version_id });
    let (mut versions, mut next) = (Vec::from_iter(held(None).await?), None);
    let mut current = versions.first().and_then(|it| it.order.clone());
    // A listing asks every partition, so it is made only where it can find more.
    if bucket.settings.versioning.has_versions() && !versions.is_empty() {
        let listed;
        (listed, next) = versions_of(coordinator, &bucket, &name).await?;
        current = listed.first().map(|it| order_of(&it.info));
        versions.clear();
        for version in listed {
            let (found, write) = (held(Some(version.info.version_id)).await?, version.info.version);
            versions.extend(found.map(|it| Held { write, ..it }));
        }
    }
    let keeps_versions = bucket.settings.versioning == Versioning::Enabled;
    let object = key::object(&bucket, &name.key).map_err(refused)?;
    let partition = key::partition(&coordinator.node().map(), &object);
    let partition = partition.ok_or_else(|| refused(Error::Unavailable))?;
    Ok(Json(Holdings { partition, keeps_versions, versions, current, next }))
}

async fn held(
    coordinator: &Arc<Coordinator>,
    bucket: &Bucket,
    address: Address<'_>,
) -> Answer<Option<Held>> {
    match coordinator.get_with_tags(bucket, address, ByteRange::Nothing.into()).await {
        Ok((object, tags_apart)) => {
            let (info, metadata) = (object.info, object.metadata);
            let description = ObjectDescription::of(&info, Description { metadata, tags_apart });
            let description = Some(
                description
                    .ok_or_else(|| bad("its metadata is of a newer format; upgrade this node"))?,
            );
            Ok(Some(Held {
                version_id: info.version_id.to_string(),
                write: info.version,
                order: Some(order_of(&info)),
                description,
            }))
        }
        Err(Error::DeleteMarker { version_id, .. }) => {
            // Only a listing tells the write of a marker.
            let (version_id, write) = (version_id.to_string(), Version::default());
            Ok(Some(Held { version_id, write, order: None, description: None }))
        }
        Err(Error::NoSuchKey | Error::NoSuchVersion) => Ok(None),
        Err(error) => Err(refused(error)),
    }
}

async fn put_back(State(daemon): Shared, body: Body) -> Answer<Json<Option<String>>> {
    let mut pieces = body.into_data_stream();
    let written = write_from(&daemon, &mut pieces).await;
    // The command reads the answer only once it has sent everything.
    while let Ok(Some(_)) = next_piece(&daemon, &mut pieces).await {}
    written.map(Json)
}

async fn write_from(daemon: &Daemon, pieces: &mut BodyDataStream) -> Answer<Option<String>> {
    let mut start = BytesMut::new();
    let line = loop {
        if let Some(end) = start.iter().position(|&byte| byte == b'\n') {
            break start.split_to(end + 1);
        }
        let piece =
            next_piece(daemon, pieces).await?.filter(|_| start.len() < LONGEST_REQUEST_BYTES);
        start.extend_from_slice(
            &piece.ok_or_else(|| bad("begin with a line of JSON, of at most 1 MiB"))?,
        );
    };
    let Request { bucket, bucket_id, key, over, keep_versions, object } =
        serde_json::from_slice(&line).map_err(bad)?;
    if key.is_empty() {
        return Err(bad("the key is empty"));
    }
    let coordinator = daemon.host().map_err(unavailable)?.coordinator();
    let bucket = coordinator.bucket(&bucket).await.map_err(refused)?;
    if bucket_id.is_some_and(|it| it != bucket.id.0) {
        return Err(refused(Error::NoSuchBucket));
    }
    let is_unchanged = |current: Option<&ObjectInfo>| current.map(order_of) == over;
    let Some((description, sha256)) = object else {
        let delete = coordinator.delete_if_current(&bucket, &key, &is_unchanged);
        let deletion = write(coordinator, &bucket, keep_versions, delete).await?;
        return Ok(deletion.marker.map(|it| it.to_string()));
    };

    let (size_bytes, lock) = (description.size_bytes, description.lock);
    if lock != Default::default() {
        coordinator.require_bucket_lock(&bucket).await.map_err(bad)?;
    }
    let (attributes, metadata) = description.into_stored().map_err(bad)?;
    let mut put =
        coordinator.put(&bucket, &key, size_bytes).with_lock(lock).with_parts(attributes.parts);
    let (bytes, mut digest) =
        (stream::iter([Ok(start.freeze())]).chain(pieces), digest::Context::new(&SHA256));
    receive(daemon, &bucket, bytes, &mut put, |it| digest.update(it)).await?;
    if hex::encode(digest.finish()) != sha256 {
        return Err(bad("its file has changed since it was exported"));
    }
    let commit = put.commit_if_current(attributes.etag, metadata, &is_unchanged);
    write(coordinator, &bucket, keep_versions, commit).await.map(|it| Some(order_of(&it)))
}

fn bad(why: impl std::fmt::Display) -> (StatusCode, String) {
    (StatusCode::BAD_REQUEST, format!("{why}\n"))
}
