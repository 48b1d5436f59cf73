//! A plain write: its place, its date, its lock, and its commit.

use super::commit::Resend;
use super::reserve::Author;
use super::versions::{Placement, marker};
use crate::key::{self};
use crate::message::{Content, Source};
use crate::{Coordinator, Error, ObjectInfo, Sender};
use cairn_store::{Attributes, Key};
use std::sync::Arc;

impl Coordinator {
    /// Writes `content` under a version higher than that of any write that has been answered.
    /// Gives what it wrote. In a bucket with versions, a delete marker takes the place of a tombstone.
    pub async fn write(
        self: &Arc<Self>,
        key: &Key,
        mut content: Content,
        size_bytes: u64,
    ) -> Result<ObjectInfo, Error> {
        // A reservation that is not used makes the key's conditional writes need every member.
        Sender::confirm()?;
        let mut chosen = self.registers.choose_version(key, Author::Plain).await?;
        let is_delete = matches!(content, Content::Tombstone);
        if is_delete && chosen.versioning.has_versions() {
            let (attributes, metadata) = marker();
            content = Content::Object { attributes, metadata, body: Source::Nothing };
        }
        if matches!(content, Content::Object { .. }) && chosen.dating.has_waited(&self.node).await {
            chosen = Box::pin(self.registers.choose_version_as(
                key,
                Author::Plain,
                chosen.version.writer,
            ))
            .await?;
        }
        // From here on only its birth may change. Somebody may already have read it and seen it
        // overwritten, and under a second version the value would come back.
        let Placement { id, version, dating, .. } = chosen;
        Sender::confirm()?;
        let mut dated = Attributes::default();
        if let Content::Object { attributes, body, .. } = &mut content {
            let new = dating.date(&self.node, key, *attributes).await?;
            dated = if is_delete { new.attributes } else { self.retain_by_default(key, id, new)? };
            *attributes = dated;
            self.admit_inline(key, body)?;
        }
        let register = key::register(key, id);
        let resend = Resend::of_plain_write(key);
        let version =
            self.registers.commit(&register, version, &content, size_bytes, resend).await?;
        Ok(ObjectInfo { version, size_bytes, attributes: dated, version_id: id })
    }
}
