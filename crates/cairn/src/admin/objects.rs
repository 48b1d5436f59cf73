//! Listing, uploading, downloading and deleting for the console's bucket browser.
//!
//! Objects are other people's bytes, and this port holds the admin token. So whatever an object
//! says that it is, it leaves here as an opaque attachment.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, put};
use axum::{Extension, Json, Router};
use cairn_cluster::{Address, ByteRange, Error, ListQuery, ListedVersion};
use cairn_map::Versioning;
use futures::StreamExt;
use md5::{Digest, Md5};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::api::ObjectName;
use super::tickets::{Ticket, Tickets};
use super::{Answer, Shared, unavailable};
use crate::daemon::Daemon;

const PAGE_ENTRIES: usize = 100;

/// These need the token.
pub(super) fn routes(tickets: Tickets) -> Router<Arc<Daemon>> {
    Router::new()
        .route("/v1/objects", get(list))
        .route("/v1/versions", get(versions))
        .route("/v1/link", get(link))
        .route("/v1/object", put(upload).delete(delete))
        .layer(Extension(tickets))
}

pub(super) fn download_route(tickets: Tickets) -> Router<Arc<Daemon>> {
    let download = async move |daemon, Query(ticket): Query<Ticket>| {
        if !tickets.admits(&ticket) {
            return Err((StatusCode::FORBIDDEN, "this link is wrong or has expired\n".into()));
        }
        download(daemon, ticket).await
    };
    Router::new().route("/download", get(download))
}

#[derive(Deserialize)]
struct Folder {
    bucket: String,
    prefix: String,
    after: Option<String>,
}

#[derive(Serialize)]
struct Contents {
    versioning: &'static str,
    folders: Vec<String>,
    objects: Vec<Listed>,
    next: Option<String>,
}

#[derive(Serialize)]
struct Listed {
    key: String,
    size_bytes: u64,
    modified_ms: u64,
    link: String,
}

/// An object, or one of its versions.
#[derive(Deserialize)]
struct VersionName {
    bucket: String,
    key: String,
    version: Option<String>,
}

#[derive(Serialize)]
struct History {
    versions: Vec<Version>,
    next: Option<String>,
}

#[derive(Serialize)]
struct Version {
    version: String,
    size_bytes: u64,
    modified_ms: u64,
    is_marker: bool,
    is_latest: bool,
}

fn address<'a>(name: &'a str, version: Option<&str>) -> Answer<Address<'a>> {
    Ok(Address { name, version_id: version.map(str::parse).transpose().map_err(refused)? })
}

fn refused(error: Error) -> (StatusCode, String) {
    let status = match error {
        Error::NoSuchBucket
        | Error::NoSuchKey
        | Error::NoSuchVersion
        | Error::DeleteMarker { .. } => StatusCode::NOT_FOUND,
        Error::KeyTooLong | Error::InvalidVersionId | Error::LostMarker => StatusCode::BAD_REQUEST,
        Error::ConditionFailed { .. } => {
            return (StatusCode::PRECONDITION_FAILED, "an object of that name exists\n".into());
        }
        _ => StatusCode::SERVICE_UNAVAILABLE,
    };
    (status, format!("{error}\n"))
}

async fn list(
    State(daemon): Shared,
    Query(folder): Query<Folder>,
    Extension(tickets): Extension<Tickets>,
) -> Answer<Json<Contents>> {
    let coordinator = daemon.host().map_err(unavailable)?.coordinator();
    let bucket = coordinator.bucket(&folder.bucket).await.map_err(refused)?;
    let (prefix, after, delimiter) = (folder.prefix, folder.after, Some("/".into()));
    let query = ListQuery { prefix, after, delimiter, limit: PAGE_ENTRIES, possibly_stale: false };
    let page = coordinator.list(&bucket, &query).await.map_err(refused)?;
    let objects = page.entries.into_iter().map(|(key, info)| Listed {
        link: tickets.link(&bucket, key.as_str().into()),
        size_bytes: info.size_bytes,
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
        objects: objects.collect(),
        next: page.next,
    }))
}

/// Newest first, from after the version that is named.
async fn versions(State(daemon): Shared, Query(name): Query<VersionName>) -> Answer<Json<History>> {
    let coordinator = daemon.host().map_err(unavailable)?.coordinator();
    let bucket = coordinator.bucket(&name.bucket).await.map_err(refused)?;
    let after_id = address(&name.key, name.version.as_deref())?.version_id;
    let (prefix, after) = (name.key.clone(), after_id.map(|_| name.key.clone()));
    let query = ListQuery { prefix, after, limit: PAGE_ENTRIES, ..ListQuery::default() };
    let page = coordinator.list_versions(&bucket, &query, after_id).await.map_err(refused)?;
    let own = page.entries.into_iter().take_while(|(key, _)| *key == name.key);
    let versions = Vec::from_iter(own.map(|(_, ListedVersion { info, is_latest })| Version {
        version: info.version_id.to_string(),
        size_bytes: info.size_bytes,
        modified_ms: info.attributes.modified_ms,
        is_marker: info.is_marker(),
        is_latest,
    }));
    let last = versions.last().filter(|_| page.next == Some(name.key));
    Ok(Json(History { next: last.map(|it| it.version.clone()), versions }))
}

/// A link to an object that exists.
async fn link(
    State(daemon): Shared,
    Query(name): Query<VersionName>,
    Extension(tickets): Extension<Tickets>,
) -> Answer<Json<String>> {
    let coordinator = daemon.host().map_err(unavailable)?.coordinator();
    let bucket = coordinator.bucket(&name.bucket).await.map_err(refused)?;
    let address = address(&name.key, name.version.as_deref())?;
    match coordinator.get_ignoring_tags(&bucket, address, ByteRange::Nothing.into()).await {
        // It is there to be replaced, and the download will say why it cannot be read.
        Ok(_) | Err(Error::Damaged) => Ok(Json(tickets.link(&bucket, address))),
        Err(error) => Err(refused(error)),
    }
}

async fn delete(State(daemon): Shared, Query(name): Query<ObjectName>) -> Answer<()> {
    let coordinator = daemon.host().map_err(unavailable)?.coordinator();
    let bucket = coordinator.bucket(&name.bucket).await.map_err(refused)?;
    tracing::info!(?name, "an operator deletes an object");
    coordinator.delete(&bucket, &name.key).await.map(drop).map_err(refused)
}

async fn upload(
    State(daemon): Shared,
    Query(name): Query<ObjectName>,
    headers: HeaderMap,
    body: Body,
) -> Answer<()> {
    let coordinator = daemon.host().map_err(unavailable)?.coordinator();
    let bucket = coordinator.bucket(&name.bucket).await.map_err(refused)?;
    if bucket.has_reached_quota() {
        let why = "the bucket has reached its quota; delete objects, or raise it\n";
        return Err((StatusCode::FORBIDDEN, why.into()));
    }
    let size_bytes =
        headers.get(header::CONTENT_LENGTH).and_then(|value| value.to_str().ok()?.parse().ok());
    let size_bytes =
        size_bytes.ok_or((StatusCode::LENGTH_REQUIRED, "say how long it is\n".into()))?;
    let (mut put, mut digest) = (coordinator.put(&bucket, &name.key, size_bytes), Md5::new());
    let mut pieces = body.into_data_stream();
    let stalled = |_| (StatusCode::REQUEST_TIMEOUT, "the upload stopped coming\n".into());
    let stall = daemon.limits().stall;
    while let Some(piece) = timeout(stall, pieces.next()).await.map_err(stalled)? {
        let piece = piece.map_err(|error| unavailable(error.into()))?;
        digest.update(&piece);
        put.write(piece).await.map_err(refused)?;
    }
    let metadata =
        headers.get(header::CONTENT_TYPE).map(cairn_s3::of_content_type).unwrap_or_default();
    let etag = digest.finalize().into();
    let written = match headers.contains_key(header::IF_NONE_MATCH) {
        true => put.commit_if(etag, metadata, &|present| present.is_none()).await,
        false => put.commit(etag, metadata).await,
    };
    written.map(drop).map_err(refused)
}

async fn download(State(daemon): Shared, ticket: Ticket) -> Answer<Response> {
    let coordinator = daemon.host().map_err(unavailable)?.coordinator();
    let bucket = coordinator.bucket(&ticket.bucket).await.map_err(refused)?;
    if bucket.id.0 != ticket.bucket_id {
        return Err(refused(Error::NoSuchBucket));
    }
    let address = address(&ticket.key, ticket.version.as_deref())?;
    let object = coordinator
        .get_ignoring_tags(&bucket, address, ByteRange::ALL.into())
        .await
        .map_err(refused)?;
    let file_name =
        utf8_percent_encode(ticket.key.rsplit('/').next().unwrap_or_default(), NON_ALPHANUMERIC);
    let headers = [
        (header::CONTENT_TYPE, "application/octet-stream".into()),
        (header::CONTENT_LENGTH, object.info.size_bytes.to_string()),
        (header::CONTENT_DISPOSITION, format!("attachment; filename*=UTF-8''{file_name}")),
    ];
    Ok((headers, Body::from_stream(object.body.into_stream())).into_response())
}
