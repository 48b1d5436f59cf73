//! Keeping a write to the bucket that its client named.
//!
//! Keys hold their bucket's id, and a removed bucket that comes back has its old id under another name.
//! A write from before the removal would find that id open, and be acknowledged where nobody looks for it.

use std::sync::Arc;

use cairn_map::{Bucket, BucketId};
use futures::FutureExt;

use crate::{Error, Node, Sender};

/// A bucket, as a request has found it.
#[derive(Clone, Copy)]
pub struct Address {
    id: BucketId,
    had_come_back: bool,
}

impl Address {
    /// That of `bucket`, as the map has it now.
    pub fn of(bucket: &Bucket) -> Self {
        Self { id: bucket.id, had_come_back: bucket.in_doubt }
    }

    /// Has `write` give up, and fail, if the bucket has come back since it was found.
    ///
    /// Its return fences every partition, so the node knows of it before it can write there.
    pub fn confine<T, F: Future<Output = Result<T, Error>>>(
        self,
        node: Arc<Node>,
        write: F,
    ) -> impl Future<Output = F::Output> {
        let is_current = move || {
            self.had_come_back || node.peek_map().bucket(self.id).is_none_or(|it| !it.in_doubt)
        };
        let write = Sender::only_while(is_current.clone()).scope(write);
        write.map(move |it| it.and_then(|it| is_current().then_some(it).ok_or(Error::Unavailable)))
    }
}
