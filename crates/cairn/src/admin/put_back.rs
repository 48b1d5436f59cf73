//! The node's side of `cairn admin put-back`: making a bucket, and writing an object as an
//! export describes it. S3 could not carry all of that, such as the ETag of an upload in parts.

use std::sync::Arc;

use aws_lc_rs::digest::{self, SHA256};
use axum::body::{Body, BodyDataStream};
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::{post, put};
use axum::{Json, Router};
use bytes::{Bytes, BytesMut};
use cairn_cluster::{Error, ObjectInfo, VersionId};
use cairn_map::{BucketAccess, Setting, Versioning};
use cairn_s3::{ObjectDescription, PutBack};
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};

use super::encryption::refused_by_s3;
use super::objects::{clients_bucket, next_piece, receive, refused, write};
use super::parting::{Comparison, Page};
use super::{Answer, Shared, unavailable};
use crate::daemon::Daemon;

/// A put takes a line with a [`Request`] and then the object's bytes, and gives the [`Request::over`]
/// of the next. A post takes a [`Comparison`], and gives a [`Page`] or nothing.
pub const PATH: &str = "/v1/put-back";
/// A post takes a [`NewBucket`], and gives its id, or nothing if the name is taken.
pub const BUCKET_PATH: &str = "/v1/put-back/bucket";

const LONGEST_REQUEST_BYTES: usize = 1 << 20;

/// It is private, and has no owner.
#[derive(Serialize, Deserialize)]
pub struct NewBucket {
    pub name: String,
    pub grouping_depth: u8,
    pub has_versions: bool,
    pub has_lock: bool,
    #[serde(default)]
    pub encryption: Bytes,
    #[serde(default)]
    pub key_depth: u8,
}

#[derive(Serialize, Deserialize)]
pub struct Request {
    pub bucket: String,
    /// Nothing is written to another bucket that has taken the name.
    pub bucket_id: u64,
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
    Router::new().route(PATH, put(put_back).post(compare)).route(BUCKET_PATH, post(create))
}

async fn compare(State(daemon): Shared, Json(it): Json<Comparison>) -> Answer<Json<Option<Page>>> {
    let coordinator = daemon.host().map_err(unavailable)?.coordinator();
    it.page(coordinator).await.map(Json).map_err(refused)
}

async fn create(State(daemon): Shared, Json(new): Json<NewBucket>) -> Answer<Json<Option<u64>>> {
    if !cairn_s3::is_valid_bucket_name(&new.name) {
        return Err(bad(format_args!("S3 allows no bucket called {:?}", new.name)));
    }
    let coordinator = daemon.host().map_err(unavailable)?.coordinator();
    let keys = daemon.keys().map_err(unavailable)?;
    let mut settings = Vec::new();
    if !new.encryption.is_empty() {
        keys.prepare().await.map_err(refused_by_s3)?;
        settings.push(Setting::Encryption(new.encryption));
    }
    if new.key_depth > 0 {
        keys.prepare_folders().await.map_err(refused_by_s3)?;
        settings.push(Setting::KeyDepth(new.key_depth));
    }
    let access = BucketAccess { has_lock: new.has_lock, ..BucketAccess::default() };
    match coordinator.create_bucket(&new.name, new.grouping_depth, access).await {
        Err(Error::BucketExists) => return Ok(Json(None)),
        created => created.map_err(refused)?,
    }
    let id = coordinator.bucket(&new.name).await.map_err(refused)?.id;
    if new.has_versions && !new.has_lock {
        settings.push(Setting::Versioning(Versioning::Enabled));
    }
    for setting in settings {
        coordinator.configure(id, setting).await.map_err(refused)?;
    }
    Ok(Json(Some(id.0)))
}

async fn put_back(State(daemon): Shared, body: Body) -> Answer<Json<Option<String>>> {
    let mut pieces = body.into_data_stream();
    let written = write_from(&daemon, &mut pieces).await;
    // The command reads the answer only once it has sent everything.
    while let Ok(Some(_)) = next_piece(&daemon, &mut pieces).await {}
    written.map(Json)
}

async fn write_from(daemon: &Arc<Daemon>, pieces: &mut BodyDataStream) -> Answer<Option<String>> {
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
    let bucket = clients_bucket(coordinator, &bucket).await?;
    if bucket_id != bucket.id.0 {
        return Err(refused(Error::NoSuchBucket));
    }
    let is_unchanged = |current: Option<&ObjectInfo>| current.map(order_of) == over;
    let Some((description, sha256)) = object else {
        let delete = coordinator.registers.delete_if_current(&bucket, &key, &is_unchanged);
        let deletion = write(coordinator, &bucket, keep_versions, delete).await?;
        return Ok(deletion.marker.map(|it| it.to_string()));
    };

    if description.lock != Default::default() {
        coordinator.require_bucket_lock(&bucket).await.map_err(bad)?;
    }
    let keys = daemon.keys().map_err(unavailable)?;
    let begun = description.put_back(coordinator, keys, &bucket, &key).await;
    // Nothing has been written, which only such a status tells the command.
    let PutBack { mut writer, sealing, etag, metadata } =
        begun.map_err(|it| (StatusCode::BAD_REQUEST, refused_by_s3(it).1))?;
    let (bytes, mut digest) =
        (stream::iter([Ok(start.freeze())]).chain(pieces), digest::Context::new(&SHA256));
    receive(daemon, &bucket, bytes, &mut writer, |it| digest.update(it)).await?;
    if hex::encode(digest.finish()) != sha256 {
        return Err(bad("its file has changed since it was exported"));
    }
    let put = writer.finish().await.map_err(refused)?;
    sealing.confirm(keys).await.map_err(refused_by_s3)?;
    let commit = sealing.confine(put.commit_if_current(etag, metadata, &is_unchanged));
    write(coordinator, &bucket, keep_versions, commit).await.map(|it| Some(order_of(&it)))
}

fn bad(why: impl std::fmt::Display) -> (StatusCode, String) {
    (StatusCode::BAD_REQUEST, format!("{why}\n"))
}
