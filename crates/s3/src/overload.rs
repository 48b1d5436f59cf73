//! Turning requests away. At three times capacity that happens twice for each one that is served,
//! so it comes before the signature is checked, and keeps the connection if it can.

use std::sync::Arc;
use std::time::{Duration, Instant};

use cairn_cluster::Node;
use http_body_util::BodyExt;
use hyper::body::{Body as _, Incoming};
use hyper::header::{CONNECTION, CONTENT_TYPE, EXPECT, HeaderValue};
use hyper::{Method, Request, StatusCode};
use s3s::HttpResponse;
use tokio::sync::Semaphore;

use crate::text;

const REFUSALS_AT_ONCE: usize = 8;
const LONGEST_HOLD: Duration = Duration::from_secs(1);

/// How long a request that finds no room waits for the end of a stall.
const LONGEST_STALL: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// Up to this size, reading a body to discard it costs less than the client's next connection.
const DISCARDED_BYTES: u64 = 1 << 20;
const DISCARD_TIME: Duration = Duration::from_secs(1);

/// Decides who gets in, and how soon the others are told.
pub struct Gate {
    node: Arc<Node>,
    turnstile: Turnstile,
}

impl Gate {
    pub fn new(node: Arc<Node>) -> Self {
        Self { node, turnstile: Turnstile::new() }
    }

    /// Whether to begin a request.
    pub async fn admits(&self, method: &Method) -> bool {
        self.has_room(method) || Box::pin(self.admits_after_all(method)).await
    }

    fn has_room(&self, method: &Method) -> bool {
        if method.is_safe() { self.node.admits_read() } else { self.node.admits_write() }
    }

    /// Told at once, a client would use up all its retries within one stall.
    async fn admits_after_all(&self, method: &Method) -> bool {
        let began = Instant::now();
        while self.node.has_stalled() && began.elapsed() < LONGEST_STALL {
            tokio::time::sleep(LOOK_EVERY).await;
            if self.has_room(method) {
                return true;
            }
        }
        self.turnstile.pass().await;
        false
    }
}

/// Lets refusals use the processor time that admitted requests leave over.
///
/// A refusal costs a fifth as much as a small request, most of it in the kernel, so answering every
/// one at once would starve the rest. Instead a few at a time go once round the scheduler's queue.
/// That takes microseconds when disks are what is short, and holds clients back when processors are.
struct Turnstile(Semaphore);

impl Turnstile {
    fn new() -> Self {
        Self(Semaphore::new(REFUSALS_AT_ONCE))
    }

    async fn pass(&self) {
        let _turn = tokio::time::timeout(LONGEST_HOLD, self.0.acquire()).await;
        tokio::task::yield_now().await;
    }
}

/// `503 SlowDown`. The request has had no effect.
pub async fn turn_away(request: Request<Incoming>, request_id: &str) -> HttpResponse {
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

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;

    #[tokio::test]
    async fn admitted_work_does_not_wait_for_a_crowd_to_be_refused() {
        let (turnstile, refused) = (Arc::new(Turnstile::new()), Arc::new(AtomicUsize::new(0)));
        let mut crowd = tokio::task::JoinSet::new();
        for _ in 0..2000 {
            let (turnstile, refused) = (turnstile.clone(), refused.clone());
            crowd.spawn(async move {
                turnstile.pass().await;
                refused.fetch_add(1, Relaxed);
            });
        }
        let admitted = tokio::spawn(async move { refused.load(Relaxed) });
        assert!(admitted.await.unwrap() < 1000);
        assert_eq!(crowd.join_all().await.len(), 2000);
    }
}
