//! Listing, uploading and downloading for the console's bucket browser.
//!
//! Objects are other people's bytes, and this port holds the admin token. So whatever an object
//! says that it is, it leaves here as an opaque attachment.

use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use aws_lc_rs::hmac;
use axum::body::Body;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, put};
use axum::{Json, Router};
use cairn_cluster::{ByteRange, Error, ListQuery};
use cairn_map::Bucket;
use futures::StreamExt;
use md5::{Digest, Md5};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::api::ObjectName;
use super::{Answer, Shared, unavailable};
use crate::daemon::Daemon;

const PAGE_ENTRIES: usize = 100;
const TICKET_LIFE_S: u64 = 600;

/// A browser cannot add the token to an image or a download, and a cookie would also go to the S3
/// port. So each listed object comes with a link that is good for that object, for a while.
#[derive(Clone)]
pub struct Tickets(hmac::Key);

#[derive(Deserialize)]
struct Ticket {
    bucket: String,
    /// The name may pass to another owner.
    bucket_id: u64,
    key: String,
    expires: u64,
    signature: String,
}

impl Tickets {
    pub fn new(token: &str) -> Self {
        Self(hmac::Key::new(hmac::HMAC_SHA256, token.as_bytes()))
    }

    fn link(&self, bucket: &Bucket, key: &str) -> String {
        let (bucket, id, expires) = (&bucket.name, bucket.id.0, now_s() + TICKET_LIFE_S);
        let signature = hex::encode(hmac::sign(&self.0, &signed(bucket, id, key, expires)));
        let key = utf8_percent_encode(key, NON_ALPHANUMERIC);
        format!(
            "/download?bucket={bucket}&bucket_id={id}&key={key}&expires={expires}&signature={signature}"
        )
    }

    fn admits(&self, Ticket { bucket, bucket_id, key, expires, signature }: &Ticket) -> bool {
        let signature = hex::decode(signature).unwrap_or_default();
        hmac::verify(&self.0, &signed(bucket, *bucket_id, key, *expires), &signature).is_ok()
            && now_s() < *expires
    }
}

fn signed(bucket: &str, id: u64, key: &str, expires: u64) -> Vec<u8> {
    serde_json::to_vec(&("download", bucket, id, key, expires)).expect("plain data always encodes")
}

fn now_s() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_secs())
}

/// These need the token.
pub(super) fn routes(tickets: Tickets) -> Router<Arc<Daemon>> {
    let list = async move |daemon, query| list(daemon, query, &tickets).await;
    Router::new().route("/v1/objects", get(list)).route("/v1/object", put(upload))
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

fn refused(error: Error) -> (StatusCode, String) {
    match error {
        Error::NoSuchBucket | Error::NoSuchKey | Error::DeleteMarker { .. } => {
            (StatusCode::NOT_FOUND, format!("{error}\n"))
        }
        error => unavailable(error.into()),
    }
}

async fn list(
    State(daemon): Shared,
    Query(folder): Query<Folder>,
    tickets: &Tickets,
) -> Answer<Json<Contents>> {
    let coordinator = daemon.host().map_err(unavailable)?.coordinator();
    let bucket = coordinator.bucket(&folder.bucket).await.map_err(refused)?;
    let (prefix, after, delimiter) = (folder.prefix, folder.after, Some("/".into()));
    let query = ListQuery { prefix, after, delimiter, limit: PAGE_ENTRIES, possibly_stale: false };
    let page = coordinator.list(&bucket, &query).await.map_err(refused)?;
    let objects = page.entries.into_iter().map(|(key, info)| Listed {
        link: tickets.link(&bucket, &key),
        size_bytes: info.size_bytes,
        modified_ms: info.attributes.modified_ms,
        key,
    });
    Ok(Json(Contents { folders: page.prefixes, objects: objects.collect(), next: page.next }))
}

async fn upload(
    State(daemon): Shared,
    Query(name): Query<ObjectName>,
    headers: HeaderMap,
    body: Body,
) -> Answer<()> {
    let coordinator = daemon.host().map_err(unavailable)?.coordinator();
    let bucket = coordinator.bucket(&name.bucket).await.map_err(refused)?;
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
    put.commit(digest.finalize().into(), metadata).await.map(drop).map_err(refused)
}

async fn download(State(daemon): Shared, ticket: Ticket) -> Answer<Response> {
    let coordinator = daemon.host().map_err(unavailable)?.coordinator();
    let bucket = coordinator.bucket(&ticket.bucket).await.map_err(refused)?;
    if bucket.id.0 != ticket.bucket_id {
        return Err(refused(Error::NoSuchBucket));
    }
    let object = coordinator
        .get_ignoring_tags(&bucket, &ticket.key, ByteRange::ALL.into())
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
