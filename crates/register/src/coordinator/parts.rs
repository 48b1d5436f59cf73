//! Clearing up after a claim that ends an upload.

use super::list::Item;
use crate::key::{self, Parsed};
use crate::{Error, ObjectInfo, Registers};
use cairn_store::Key;
use futures::StreamExt;
use std::sync::Arc;

/// How many parts of a finished upload are deleted at once.
const DELETES_AT_ONCE: usize = 16;

/// For how many finished uploads the parts are looked for at once. Each may take megabytes.
pub(super) const SEARCHES_AT_ONCE: usize = 8;

impl Registers {
    /// Up to `limit` of an upload's parts, with numbers above `after`.
    pub async fn parts(
        self: &Arc<Self>,
        upload: &Key,
        after: u16,
        limit: usize,
    ) -> Result<Vec<(u16, ObjectInfo)>, Error> {
        let range = key::parts_after(upload, after);
        let part = |item| match item {
            Item::Entry(key, info) => Some((Parsed::of(&key)?.part_number()?, info)),
            Item::Prefix(_) => None,
        };
        Ok(self
            .enumerate_beside(upload, range, limit)
            .await?
            .into_iter()
            .filter_map(part)
            .collect())
    }

    /// The record goes first, so that a sweep can tell any part that is left for an orphan.
    pub(super) async fn remove_upload(self: &Arc<Self>, upload: Key) -> Result<(), Error> {
        self.erase(&upload).await?;
        let coordinator = self.clone();
        self.node.spawn(async move { coordinator.remove_parts(&upload).await });
        Ok(())
    }

    /// Removes the parts, if the upload is seen to have ended.
    pub async fn remove_parts_if_orphaned(self: &Arc<Self>, upload: Key) {
        if self.stat(&upload, false).await == Ok(None) {
            self.remove_parts(&upload).await;
        }
    }

    async fn remove_parts(self: &Arc<Self>, upload: &Key) {
        let numbers: Vec<_> = {
            let _turn = self.part_searches.acquire().await;
            let parts = self.parts(upload, 0, usize::from(u16::MAX)).await.unwrap_or_default();
            parts.iter().map(|(number, _)| *number).collect()
        };
        let remove =
            |number| async move { self.erase(&key::part(upload, number)).await.unwrap_or(()) };
        futures::stream::iter(numbers).for_each_concurrent(DELETES_AT_ONCE, remove).await;
    }
}
