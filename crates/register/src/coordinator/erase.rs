//! Deleting keys that no client can write again.

use super::commit::Resend;
use super::conditional::next_step;
use super::reserve::Author;
use crate::message::Content;
use crate::{Error, Registers};
use cairn_store::{Birth, Key, Version};
use std::sync::Arc;

impl Registers {
    /// Deletes what no client can write again, so it goes on even if the request's sender has left.
    pub async fn erase(self: &Arc<Self>, key: &Key) -> Result<(), Error> {
        let version = self.choose_version(key, Author::Plain).await?.version;
        self.commit(key, version, &Content::Tombstone, 0, Resend::of_plain_write(key))
            .await
            .map(drop)
    }

    /// Deletes `reviewed` and nothing from `spared` on, however late the delete arrives.
    ///
    /// This is for a key whose values come with versions that were chosen long ago. A tombstone with a
    /// new version would hide those too. So this one sorts directly above the value: it is the same
    /// write born later or, failing that, its next step. If neither fits, a later epoch may make room.
    pub async fn erase_version(
        self: &Arc<Self>,
        key: &Key,
        reviewed: Version,
        spared: Option<Version>,
    ) -> Result<(), Error> {
        let born = Birth::new(self.node.route(key)?.epoch.0);
        let fits = |it: &Version| reviewed < *it && spared.is_none_or(|spared| *it < spared);
        let above = [reviewed, next_step(reviewed)].map(|it| Version { born, ..it });
        let version = above.into_iter().find(fits).ok_or(Error::Conflict)?;
        self.commit(key, version, &Content::Tombstone, 0, Resend::Freely).await.map(drop)
    }
}
