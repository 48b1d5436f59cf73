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

use super::{Access, Permit, unknown_key};
use crate::guard::policy::{BucketTerms, StoredPolicy};
use crate::guard::{Input, Operation};

/// The policy of a request's key, and the terms of its bucket and its source.
pub type Policies = (Option<StoredPolicy>, [Option<BucketTerms>; 2]);

/// The permit of a request that is being carried out.
pub struct InUse {
    pub permit: Permit,
    /// What was left of it when the request's XML had arrived. The operation judges that by the
    /// present map, and can say which parts it denies.
    renewed: Option<Box<Permit>>,
    node: Arc<Node>,
    is_read: bool,
}

impl InUse {
    pub fn new(permit: Permit, coordinator: &Coordinator, operation: &Operation) -> Arc<Self> {
        let node = coordinator.registers.node().clone();
        let renew = || permit.renewed_in(&node.peek_map()).ok().map(Box::new);
        let renewed = (matches!(operation.input, Input::Xml | Input::Json)
            && permit.bucket.is_some())
        .then(renew)
        .flatten();
        Arc::new(Self { permit, renewed, node, is_read: operation.is_read() })
    }

    /// Has each write of `operation` given up, if the permit has lapsed by the time of its commit.
    pub fn scope<F: Future>(self: Arc<Self>, operation: F) -> impl Future<Output = F::Output> {
        Sender::only_while(move || self.confirm().is_ok()).scope(operation)
    }

    /// Withholds `answer` if the permit has lapsed. Even a 404 or a 412 tells something of the bucket.
    pub fn release(&self, answer: HttpResponse) -> S3Result<HttpResponse> {
        match self.confirm() {
            Err(denial) if self.is_read => Err(denial),
            // A denial would say that nothing was done.
            Err(_) if answer.status() != StatusCode::FORBIDDEN => Err(narrowed()),
            _ => Ok(answer),
        }
    }

    /// Fails if anything has been taken away that the operation may have relied on. That can be more
    /// than it was admitted with, as for a delete by id.
    fn confirm(&self) -> S3Result<()> {
        let (map, first) = (self.node.peek_map(), self.renewed.as_deref().unwrap_or(&self.permit));
        if map.epoch() != first.judged_in && first.renewed_in(&map)?.has_less_than(first) {
            return Err(narrowed());
        }
        // Its other actions are not kept, so any change of a policy may have been about those.
        let relied_on =
            self.permit.relied_on.get().filter(|_| map.epoch() != self.permit.judged_in);
        match relied_on {
            Some(then) if **then != self.permit.policies_in(&map) => Err(narrowed()),
            _ => Ok(()),
        }
    }
}

impl Permit {
    /// The same under `map`, if that allows it. Time is not looked at: what began in time may end late.
    fn renewed_in(&self, map: &Map) -> S3Result<Self> {
        let renew = |it: &super::Signer| {
            map.access_key(&it.key.id).map(|key| it.with(key, map)).ok_or_else(unknown_key)
        };
        let signer = self.signer.as_ref().map(renew).transpose()?;
        let [bucket, source] = self.accesses().map(|access| access.map(|it| it.renewed_in(map)));
        bucket.iter().chain(&source).try_for_each(|it| it.check_own(signer.as_ref()))?;
        let (source, relied_on) = (source.map(Box::new), Default::default());
        Ok(Self { signer, bucket, source, judged_in: map.epoch(), relied_on })
    }

    fn accesses(&self) -> [Option<&Access>; 2] {
        [self.bucket.as_ref(), self.source.as_deref()]
    }

    /// Those that it was admitted by.
    pub(super) fn policies(&self) -> Policies {
        let of_key = self.signer.as_ref().and_then(|it| it.policy.clone());
        (of_key, self.accesses().map(|access| access.map(|it| it.terms.clone())))
    }

    pub(super) fn policies_in(&self, map: &Map) -> Policies {
        let of_key = self.signer.as_ref().and_then(|it| StoredPolicy::of_key(map, &it.key.id));
        (of_key, self.accesses().map(|access| access.map(|it| it.renewed_in(map).terms)))
    }

    fn has_less_than(&self, earlier: &Self) -> bool {
        let (Some(now), Some(then)) = (&self.signer, &earlier.signer) else { return false };
        let Some(own) = self.bucket.as_ref().zip(earlier.bucket.as_ref()) else {
            return then.key.creates_buckets && !now.key.creates_buckets;
        };
        let mut both =
            [own].into_iter().chain(self.source.as_deref().zip(earlier.source.as_deref()));
        both.any(|(new, old)| has_less((&now.key, &new.bucket), (&then.key, &old.bucket)))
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
