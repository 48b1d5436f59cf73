//! Turning requests away. At three times capacity that happens twice for each one that is served,
//! so it comes before the signature is checked, and keeps the connection if it can.

use std::sync::Arc;
use std::time::{Duration, Instant};

use cairn_cluster::Node;
use http_body_util::BodyExt;
use hyper::body::{Body as _, Incoming};
use hyper::header::{CONNECTION, CONTENT_TYPE, EXPECT, HeaderValue};
use hyper::{Method, Request, StatusCode};
use parking_lot::Mutex;
use s3s::HttpResponse;

use crate::text;

/// So many refusals a second for each thread, or one for so many requests served if that is more,
/// take about a thirtieth of the processors. Even the smallest node can afford those of a few threads.
const REFUSALS_PER_THREAD: u64 = 750;
const LEAST_THREADS: usize = 4;
const SERVED_PER_REFUSAL: u64 = 6;
/// The allowance of this much time may be used all at once.
const BURST: Duration = Duration::from_millis(100);
const LONGEST_HOLD: Duration = Duration::from_secs(1);

/// How long a request that finds no room waits for the end of a stall.
const LONGEST_STALL: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// Up to this size, reading a body to discard it costs less than the client's next connection.
const DISCARDED_BYTES: u64 = 1 << 20;
const DISCARD_TIME: Duration = Duration::from_secs(1);

/// Decides who gets in, and how soon the others are told.
pub struct LoadShedder {
    node: Arc<Node>,
    limiter: RefusalLimiter,
}

impl LoadShedder {
    pub fn new(node: Arc<Node>) -> Self {
        let threads = tokio::runtime::Handle::current().metrics().num_workers();
        Self { node, limiter: RefusalLimiter::new(threads, Instant::now()) }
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
        let hold = self.limiter.hold(Instant::now(), self.node.served_per_second());
        if !hold.is_zero() {
            tokio::time::sleep(hold).await;
        }
        false
    }
}

/// Keeps refusals from taking the processors.
///
/// A refusal costs a fifth as much as a small request, most of it in the kernel, so a node that is
/// short of processors and answered every one at once would serve half of what it could. Those
/// beyond an allowance are held back, which slows clients that have a limited number of connections.
struct RefusalLimiter {
    least_per_second: u64,
    spent_until: Mutex<Instant>,
}

impl RefusalLimiter {
    fn new(threads: usize, now: Instant) -> Self {
        Self {
            least_per_second: threads.max(LEAST_THREADS) as u64 * REFUSALS_PER_THREAD,
            spent_until: now.into(),
        }
    }

    /// How long the next refusal has to wait.
    fn hold(&self, now: Instant, served_per_second: u64) -> Duration {
        let per_second = self.least_per_second.max(served_per_second / SERVED_PER_REFUSAL);
        let mut spent_until = self.spent_until.lock();
        let next = now.max(*spent_until) + Duration::from_secs(1).div_f64(per_second as f64);
        *spent_until = next.min(now + BURST + LONGEST_HOLD);
        (*spent_until - now).saturating_sub(BURST)
    }
}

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

#[cfg(test)]
mod tests {
    use super::*;

    /// Of a second's refusals by a node of four threads.
    fn longest_hold(refused: u32, served: u64) -> Duration {
        let (began, gap) = (Instant::now(), Duration::from_secs(1) / refused);
        let limiter = RefusalLimiter::new(4, began);
        (0..refused).map(|nth| limiter.hold(began + gap * nth, served)).max().unwrap()
    }

    #[test]
    fn refusals_are_held_only_when_they_would_take_much_of_the_processors_and_never_for_long() {
        assert_eq!(longest_hold(2500, 1250), Duration::ZERO);
        assert_eq!(longest_hold(8000, 50_000), Duration::ZERO);
        assert_eq!(longest_hold(40_000, 20_000), LONGEST_HOLD);
    }
}
