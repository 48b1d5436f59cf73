//! Holding a request to the rights that its sender has when it acts.
//!
//! A request is admitted by this node's map, which may be of any age. But taking a right away fences
//! every partition, so a node that a quorum has answered has heard of all that was taken before.
//! A permit is therefore looked at again when a write has found its place, and before any answer.

use std::sync::Arc;

use cairn_cluster::{Coordinator, Node, Sender};
use cairn_map::{AccessKey, Bucket, Map};
use hyper::StatusCode;
use s3s::{HttpResponse, S3Error, S3Result, s3_error};

use super::{Access, Permit, Signer, check, unknown_key};
use crate::guard::Operation;

/// The permit of a request that is being carried out.
pub struct InUse {
    pub permit: Permit,
    node: Arc<Node>,
    is_read: bool,
}

impl InUse {
    pub fn new(permit: Permit, coordinator: &Coordinator, operation: &Operation) -> Arc<Self> {
        Arc::new(Self { permit, node: coordinator.node().clone(), is_read: operation.is_read() })
    }

    /// Has each write of `operation` given up, if the permit has lapsed by the time of its commit.
    pub fn scope<F: Future>(self: Arc<Self>, operation: F) -> impl Future<Output = F::Output> {
        Sender::only_while(move || self.permit.holds_in(&self.node.peek_map()).is_ok())
            .scope(operation)
    }

    /// Withholds `answer` if the permit has lapsed. Even a 404 or a 412 tells something of the bucket.
    pub fn release(&self, answer: HttpResponse) -> S3Result<HttpResponse> {
        match self.permit.holds_in(&self.node.peek_map()) {
            Err(denial) if self.is_read => Err(denial),
            // A denial would say that nothing was done.
            Err(_) if answer.status() != StatusCode::FORBIDDEN => Err(narrowed()),
            _ => Ok(answer),
        }
    }
}

impl Permit {
    /// Fails if `map` has taken away anything that the request may have relied on.
    fn holds_in(&self, map: &Map) -> S3Result<()> {
        if map.epoch() == self.judged_in {
            return Ok(());
        }
        let renew = |it: &Signer| -> S3Result<_> {
            let key = map.access_key(&it.key.id).ok_or_else(unknown_key)?.clone();
            Ok(Signer { key, session: it.session.clone() })
        };
        let signer = self.signer.as_ref().map(renew).transpose()?;
        let keys = self.signer.as_ref().zip(signer.as_ref()).map(|(old, new)| (&old.key, &new.key));
        for Access { bucket, right, usage } in self.bucket.iter().chain(self.source.as_deref()) {
            // The coordinator knows what to say of a bucket that has gone.
            let now = map.bucket(bucket.id).unwrap_or(bucket);
            check(signer.as_ref(), *right, now, usage)?;
            // Some operations ask for more than they were admitted with, such as a delete by id.
            if keys.is_some_and(|(old, new)| has_less((new, now), (old, bucket))) {
                return Err(narrowed());
            }
        }
        let creates_no_more =
            keys.is_some_and(|(old, new)| old.creates_buckets && !new.creates_buckets);
        if self.bucket.is_none() && creates_no_more { Err(narrowed()) } else { Ok(()) }
    }
}

/// Whether a key lacks some right on a bucket that it once had.
fn has_less((key, bucket): (&AccessKey, &Bucket), once: (&AccessKey, &Bucket)) -> bool {
    let (on_all, on_a_part) = (key.right_on(bucket), bucket.prefix_grants.get(&key.id));
    on_all < once.0.right_on(once.1)
        || once.1.prefix_grants.get(&key.id).is_some_and(|old| {
            on_all < Some(old.right) && !on_a_part.is_some_and(|new| new.includes(old))
        })
}

fn narrowed() -> S3Error {
    s3_error!(ServiceUnavailable, "its sender lost a right while this request ran; send it again")
}
