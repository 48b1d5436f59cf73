//! Uploading, downloading and deleting for the console's bucket browser.
//!
//! Objects are other people's bytes, and this port holds the admin token. So whatever an object
//! says that it is, it leaves here as an opaque attachment.

use std::future::ready;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, put};
use axum::{Extension, Router};
use bytes::Bytes;
use cairn_cluster::{Address, ByteRange, Coordinator, Error, ObjectInfo, Sender};
use cairn_map::{Bucket, Versioning};
use cairn_s3::encryption::{Asked, Object, Writer};
use futures::{Stream, StreamExt};
use md5::{Digest, Md5};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Deserialize;
use tokio::time::timeout;

use super::api::ObjectName;
use super::encryption::refused_by_s3;
use super::tickets::{Ticket, Tickets};
use super::token::{Deeds, Holder};
use super::{Answer, Shared, unavailable};
use crate::daemon::Daemon;
use crate::daemon::audit::Deed;

/// These need the token.
pub(super) fn routes() -> Router<Arc<Daemon>> {
    Router::new().route("/v1/object", put(upload).delete(delete))
}

pub(super) fn download_route(tickets: Tickets) -> Router<Arc<Daemon>> {
    let download = async move |daemon, Query(ticket): Query<Ticket>| {
        if !tickets.admits(&ticket) {
            return Err((StatusCode::FORBIDDEN, "this link is wrong or has expired\n".into()));
        }
        Ok::<_, (_, String)>((
            ticket.by.clone().map(Holder).map(Extension),
            download(daemon, ticket).await,
        ))
    };
    Router::new().route("/download", get(download))
}

pub(super) fn address<'a>(name: &'a str, version: Option<&str>) -> Answer<Address<'a>> {
    Ok(Address { name, version_id: version.map(str::parse).transpose().map_err(refused)? })
}

/// One that is not the cluster's own.
pub(super) async fn clients_bucket(
    coordinator: &Arc<Coordinator>,
    name: &str,
) -> Answer<Arc<Bucket>> {
    match cairn_s3::is_hidden_bucket(name) {
        true => Err(refused(Error::NoSuchBucket)),
        false => coordinator.bucket(name).await.map_err(refused),
    }
}

pub(super) fn refused(error: Error) -> (StatusCode, String) {
    let status = match error {
        Error::NoSuchBucket
        | Error::NoSuchKey
        | Error::NoSuchVersion
        | Error::DeleteMarker { .. } => StatusCode::NOT_FOUND,
        Error::KeyTooLong | Error::BadName(_) | Error::InvalidVersionId | Error::LostMarker => {
            StatusCode::BAD_REQUEST
        }
        Error::ConditionFailed { .. } => {
            return (
                StatusCode::PRECONDITION_FAILED,
                "an object of that name exists, or has changed meanwhile\n".into(),
            );
        }
        _ => StatusCode::SERVICE_UNAVAILABLE,
    };
    (status, format!("{error}\n"))
}

#[derive(Deserialize)]
struct Promise {
    /// Whether the operator was told that the delete can be undone.
    #[serde(default)]
    keep_versions: bool,
}

async fn delete(
    State(daemon): Shared,
    Query(name): Query<ObjectName>,
    Query(promise): Query<Promise>,
) -> Answer<Deeds> {
    let coordinator = daemon.host().map_err(unavailable)?.coordinator();
    let bucket = clients_bucket(coordinator, &name.bucket).await?;
    tracing::info!(?name, "an operator deletes an object");
    let delete = coordinator.delete(&bucket, &name.key);
    let deletion = write(coordinator, &bucket, promise.keep_versions, delete).await?;
    let added_marker = deletion.marker.map(|it| it.to_string());
    Ok(Extension(vec![Deed { added_marker, ..Deed::default() }]))
}

/// Carries out a put or a delete. If it is to `keep_versions`, it acts only while versioning is enabled.
pub(super) async fn write<T>(
    coordinator: &Arc<Coordinator>,
    bucket: &Bucket,
    keep_versions: bool,
    write: impl Future<Output = Result<T, Error>>,
) -> Answer<T> {
    let (node, id, changes) =
        (coordinator.registers.node().clone(), bucket.id, bucket.mode_changes);
    let is_wanted = move || {
        let mode = node.peek_map().bucket(id).map(|it| (it.settings.versioning, it.mode_changes));
        !keep_versions || mode == Some((Versioning::Enabled, changes))
    };
    match Sender::only_while(is_wanted.clone()).scope(write).await {
        Err(_) if !is_wanted() => {
            let why = "the bucket's versioning has changed, so this was stopped before it destroyed \
                       anything; begin again\n";
            Err((StatusCode::PRECONDITION_FAILED, why.into()))
        }
        outcome => outcome.map_err(refused),
    }
}

pub(super) fn require_room(bucket: &Bucket) -> Answer<()> {
    let why = "the bucket has reached its quota; delete objects, or raise it\n";
    if bucket.has_reached_quota() { Err((StatusCode::FORBIDDEN, why.into())) } else { Ok(()) }
}

/// Tells the log which version was read or made.
fn deed_on(info: &ObjectInfo) -> Deeds {
    Extension(vec![Deed { version_id: Some(info.version_id.to_string()), ..Deed::default() }])
}

/// Gives `put` the rest of a request's body, and shows each piece to `digest`.
pub(super) async fn receive(
    daemon: &Daemon,
    bucket: &Bucket,
    mut pieces: impl Stream<Item = Result<Bytes, axum::Error>> + Unpin,
    put: &mut Writer,
    mut digest: impl FnMut(&[u8]),
) -> Answer<()> {
    require_room(bucket)?;
    while let Some(piece) = next_piece(daemon, &mut pieces).await? {
        digest(&piece);
        put.write(piece).await.map_err(refused)?;
    }
    Ok(())
}

pub(super) async fn next_piece(
    daemon: &Daemon,
    pieces: &mut (impl Stream<Item = Result<Bytes, axum::Error>> + Unpin),
) -> Answer<Option<Bytes>> {
    let stalled = |_| (StatusCode::REQUEST_TIMEOUT, "the upload stopped coming\n".into());
    let piece = timeout(daemon.limits().stall, pieces.next()).await.map_err(stalled)?;
    piece.transpose().map_err(|error| unavailable(error.into()))
}

async fn upload(
    State(daemon): Shared,
    Query(name): Query<ObjectName>,
    headers: HeaderMap,
    body: Body,
) -> Answer<Deeds> {
    let coordinator = daemon.host().map_err(unavailable)?.coordinator();
    let bucket = clients_bucket(coordinator, &name.bucket).await?;
    let size_bytes =
        headers.get(header::CONTENT_LENGTH).and_then(|value| value.to_str().ok()?.parse().ok());
    let size_bytes =
        size_bytes.ok_or((StatusCode::LENGTH_REQUIRED, "say how long it is\n".into()))?;
    let keys = daemon.keys().map_err(unavailable)?;
    let sealing = keys.sealing(&bucket, &name.key, Asked::Nothing).await.map_err(refused_by_s3)?;
    let begin = |size_bytes| ready(Ok(coordinator.put(&bucket, &name.key, size_bytes)));
    let (mut put, mut digest) =
        (sealing.writer(&[size_bytes], begin).await.map_err(refused)?, Md5::new());
    receive(&daemon, &bucket, body.into_data_stream(), &mut put, |it| digest.update(it)).await?;
    let put = put.finish().await.map_err(refused)?;
    sealing.confirm(keys).await.map_err(refused_by_s3)?;
    let metadata = cairn_s3::plain_metadata(headers.get(header::CONTENT_TYPE), sealing.envelope());
    let etag = digest.finalize().into();
    let written = match headers.contains_key(header::IF_NONE_MATCH) {
        true => sealing.confine(put.commit_if(etag, metadata, &|present| present.is_none())).await,
        false => sealing.confine(put.commit(etag, metadata)).await,
    };
    written.map(|it| deed_on(&it)).map_err(refused)
}

async fn download(State(daemon): Shared, ticket: Ticket) -> Answer<Response> {
    let coordinator = daemon.host().map_err(unavailable)?.coordinator();
    let bucket = clients_bucket(coordinator, &ticket.bucket).await?;
    if bucket.id.0 != ticket.bucket_id {
        return Err(refused(Error::NoSuchBucket));
    }
    let address = address(&ticket.key, ticket.version.as_deref())?;
    let object = coordinator
        .registers
        .get_ignoring_tags(&bucket, address, ByteRange::ALL.into())
        .await
        .map_err(refused)?;
    let object = Object::of_whole(object).map_err(refused_by_s3)?;
    if object.envelope().is_some_and(|it| it.is_customers()) {
        let why = "this object is encrypted with a key that only its client has\n";
        return Err((StatusCode::FORBIDDEN, why.into()));
    }
    let file_name =
        utf8_percent_encode(ticket.key.rsplit('/').next().unwrap_or_default(), NON_ALPHANUMERIC);
    let headers = [
        (header::CONTENT_TYPE, "application/octet-stream".into()),
        (header::CONTENT_LENGTH, object.info.content_bytes().to_string()),
        (header::CONTENT_DISPOSITION, format!("attachment; filename*=UTF-8''{file_name}")),
    ];
    let deeds = deed_on(&object.info);
    let content = object.content(daemon.keys().map_err(unavailable)?, &Asked::Nothing).await;
    Ok((deeds, headers, Body::from_stream(content.map_err(refused_by_s3)?.into_stream()))
        .into_response())
}
