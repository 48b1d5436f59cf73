//! Where each attempt at a request goes.

use std::sync::Arc;
use std::time::Duration;

use cairn_map::{BucketId, Epoch};

use crate::message::Refusal;
use crate::retry::Retries;
use crate::route::Route;
use crate::{Error, Registers, key};

/// Whether a request may go on in a bucket that is about to be removed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Access {
    /// It only reads.
    Read,
    /// It writes.
    Write,
}

/// The attempts of one step of a request. Each runs in a single epoch.
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct Attempts<'a> {
    coordinator: &'a Arc<Registers>,
    pub retries: Retries<'a>,
    /// If the last route is into a bucket that is closed, which that is and since when.
    pub closed: Option<(BucketId, Epoch)>,
}

impl<'a> Attempts<'a> {
    /// Attempts that end after `limit`.
    pub fn new(coordinator: &'a Arc<Registers>, limit: Duration) -> Self {
        Self { coordinator, retries: Retries::new(&coordinator.node, limit), closed: None }
    }

    /// Where the next attempt goes.
    ///
    /// This is the coordinator's gate before a write or a read. It waits until the bucket is ratified,
    /// so that no restored registry can lack it.
    pub async fn route(&mut self, key: &[u8], access: Access) -> Result<Route, Error> {
        let bucket = key::bucket_of(key).ok_or(Error::NoSuchBucket)?;
        let mut confirmed = None;
        loop {
            let (open, route, epoch) = {
                let map = self.coordinator.node.peek_map();
                let bucket = map.bucket(bucket);
                let open = bucket.is_some_and(|b| b.closing == confirmed || b.closing.is_none());
                let ratified = bucket.is_some_and(|b| b.opened_at <= map.ratified());
                self.closed = bucket.and_then(|b| Some((b.id, b.closing?)));
                (open, Route::of(&map, key).filter(|_| ratified), map.epoch())
            };
            match route {
                _ if !open => {
                    confirmed = Box::pin(self.coordinator.settle_bucket(bucket, access)).await?
                }
                Some(route) => return Ok(route),
                // The first placement or the ratification of the bucket's opening is yet to come.
                None => self.retries.recover(Refusal::Stale(Epoch(epoch.0 + 1))).await?,
            }
        }
    }
}
