//! Requests that are shed, or held back for their key's sake.

use std::time::Duration;

use cairn_map::{Map, Topic};
use cairn_port::Connection;
use cairn_traffic::{Hindrance, LONGEST_WAIT, Limit, Turn};
use http_body_util::BodyExt;
use hyper::body::{Body as _, Incoming};
use hyper::header::{CONNECTION, CONTENT_TYPE, EXPECT, HeaderValue};
use hyper::{Request, StatusCode};
use s3s::{HttpResponse, S3Result, s3_error};

use crate::metrics::Metrics;
use crate::text;

/// Up to this size, reading a body to discard it costs less than the client's next connection.
const DISCARDED_BYTES: u64 = 1 << 20;
const DISCARD_TIME: Duration = Duration::from_secs(1);

/// What an operator allows the key with this id.
pub fn key_limit(map: &Map, id: &str) -> Limit {
    map.terms(&Topic::KeyLimit(id.into())).map(|it| Limit::from_text(&it.text)).unwrap_or_default()
}

/// A refusal waits too, as a client that asks again at once would otherwise keep the node busy.
pub async fn await_turn(turn: Turn, connection: &Connection, metrics: &Metrics) -> S3Result<()> {
    let (wait, hindrance) = match turn {
        Turn::Now => return Ok(()),
        Turn::After(wait, hindrance) => (wait, hindrance),
        Turn::Refused(hindrance) => (LONGEST_WAIT, hindrance),
    };
    let (counter, why) = match hindrance {
        Hindrance::Limit => (&metrics.limited_requests, "this key is over its limit; slow down"),
        Hindrance::Share => (
            &metrics.yielded_requests,
            "the cluster is overloaded, and this key is among its busiest; slow down",
        ),
    };
    counter.inc();
    Box::pin(connection.hold_back(tokio::time::sleep(wait))).await;
    match matches!(turn, Turn::Refused(_)) || connection.is_evicted() {
        true => Err(s3_error!(SlowDown, "{why}")),
        false => Ok(()),
    }
}

/// `503 SlowDown`. The request has had no effect. At three times capacity there are two for each request
/// that is served, so it comes before the signature is checked, and keeps the connection if it can.
pub async fn shed(request: Request<Incoming>, request_id: &str) -> HttpResponse {
    let xml = [
        text::XML_DECLARATION,
        "<Error><Code>SlowDown</Code>",
        "<Message>the cluster is overloaded; try again</Message><RequestId>",
        request_id,
        "</RequestId></Error>",
    ];
    let mut response = HttpResponse::new(xml.concat().into());
    *response.status_mut() = StatusCode::SERVICE_UNAVAILABLE;
    response.headers_mut().insert(CONTENT_TYPE, text::XML_TYPE);
    // Reading would invite the body of a client that is waiting for leave to send it.
    if request.headers().contains_key(EXPECT) || !discard(request.into_body()).await {
        response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    }
    response
}

/// Whether `body` was read to its end.
async fn discard(mut body: Incoming) -> bool {
    if body.is_end_stream() {
        return true;
    }
    let is_small = body.size_hint().upper().is_some_and(|bytes| bytes <= DISCARDED_BYTES);
    let read = async {
        while body.frame().await.transpose()?.is_some() {}
        hyper::Result::Ok(())
    };
    is_small && matches!(tokio::time::timeout(DISCARD_TIME, read).await, Ok(Ok(())))
}
