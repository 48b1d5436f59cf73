//! The answer to a request that is shed. At three times capacity there are two for each request
//! that is served, so it comes before the signature is checked, and keeps the connection if it can.

use std::time::Duration;

use http_body_util::BodyExt;
use hyper::body::{Body as _, Incoming};
use hyper::header::{CONNECTION, CONTENT_TYPE, EXPECT, HeaderValue};
use hyper::{Request, StatusCode};
use s3s::HttpResponse;

use crate::text;

/// Up to this size, reading a body to discard it costs less than the client's next connection.
const DISCARDED_BYTES: u64 = 1 << 20;
const DISCARD_TIME: Duration = Duration::from_secs(1);

/// `503 SlowDown`. The request has had no effect.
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
