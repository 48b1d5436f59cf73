//! Copying an object onto itself, which is how S3 changes its metadata.
//!
//! It is a conditional write. Its body is a new copy of the bytes, or a *link* to the ones that each
//! member has. With versions the source stays, and the two then share their bytes on each disk that
//! has taken the link. They count twice all the same, as a disk that copies them has them twice.

use std::sync::Arc;

use bytes::Bytes;
use cairn_map::{Bucket, Level, Presence, REPLICAS};
use cairn_store::{Attributes, Key};

use super::address::Address;
use super::claim::Proposer;
use super::conditional::next_step;
use super::get::Subject;
use super::tags::propose;
use super::{Description, Object};
use crate::message::Source;
use crate::{
    ByteRange, Coordinator, Error, ObjectInfo, ObjectLock, VersionId, key, lasting_attributes,
};

/// The bytes of a copy onto itself.
pub(super) enum Body {
    /// So many have been sent again. They may be framed otherwise than the source's.
    Copied(Source, u64),
    Linked,
}

impl Coordinator {
    /// Whether a copy of `source` onto itself should [link](Self::link_over) its bytes.
    ///
    /// A short object is best kept in one piece with its metadata. And a disk that is catching up starts
    /// over at each new version, so while there is one, those must come no faster than bytes can be copied.
    pub fn should_link(&self, bucket: &Bucket, name: &str, source: &ObjectInfo) -> bool {
        let route = key::object(bucket, name).ok().and_then(|key| self.node.route(&key).ok());
        let is_settled = route.is_some_and(|route| {
            let mut present = route.seats().filter(|&it| route.disks[it].presence == Presence::Up);
            present.all(|seat| seat < REPLICAS && !route.disks[seat].behind)
        });
        is_settled
            && source.size_bytes > self.node.config.window_bytes
            && self.node.peek_map().active_level() >= Level::FOURTH
    }

    /// Like [`Put::commit_over`](crate::Put::commit_over), but no byte of `source` moves. The copy is
    /// framed alike, and counts as having come in one part.
    pub async fn link_over(
        self: &Arc<Self>,
        (bucket, name): (&Bucket, &str),
        source: &ObjectInfo,
        (etag, lock): ([u8; 16], ObjectLock),
        metadata: impl FnOnce(Description) -> Option<Bytes>,
    ) -> Result<ObjectInfo, Error> {
        if self.node.peek_map().active_level() < Level::FOURTH {
            return Err(Error::NeedsLevel(Level::FOURTH));
        }
        let (key, overhead_bytes) = (key::object(bucket, name)?, source.attributes.overhead_bytes);
        let undated =
            Attributes { etag, overhead_bytes, extension: lock.into(), ..Attributes::default() };
        let link = self.replace_with_copy(&key, source, undated, Body::Linked, metadata);
        Address::of(bucket).confine(self.node.clone(), link).await
    }

    /// Writes a copy of `source`, if `key` still has that. It asks for the same bytes and not for the
    /// same version, or changes of tags could starve it.
    pub(super) async fn replace_with_copy(
        self: &Arc<Self>,
        key: &Key,
        source: &ObjectInfo,
        undated: Attributes,
        body: Body,
        metadata: impl FnOnce(Description) -> Option<Bytes>,
    ) -> Result<ObjectInfo, Error> {
        let mut proposer = Proposer::prepare_to_check(&self.registers, key).await?;
        proposer.await_date().await?;
        let Object { info, metadata: now, .. } = self
            .registers
            .open_subject(&Subject::Current(key.clone()), ByteRange::Nothing.into())
            .await?;
        let untagged = |it: &ObjectInfo| {
            let put = (it.version_id, it.version.epoch, it.version.counter, it.version.writer);
            (put, it.size_bytes, lasting_attributes(it.attributes))
        };
        if untagged(&info) != untagged(source) {
            return Err(Error::ConditionFailed { exists: !info.is_marker() });
        }
        let now = Description { metadata: now, tags_apart: self.tags_apart(key, &info).await? };
        let metadata = metadata(now).ok_or(Error::Damaged)?;
        let (mut version_id, mut version) = (VersionId::Null, next_step(info.version));
        if self.registers.has_versions(key) {
            let is_same = |now: Option<&ObjectInfo>| now == Some(&info);
            let (placement, _) = self.registers.place_if(&mut proposer, &is_same).await?;
            (version_id, version) = (placement.id, placement.version);
        }
        let (body, size_bytes) = match body {
            Body::Copied(body, size_bytes) => (body, size_bytes),
            Body::Linked => {
                (self.link_to(key, &info, version_id, metadata.len()).await?, info.size_bytes)
            }
        };
        let attributes = self
            .attributes_of_claim(key, version_id, undated, proposer.dating(Some(&info)))
            .await?;
        propose(
            proposer,
            ObjectInfo { version, size_bytes, attributes, version_id },
            metadata,
            body,
        )
        .await
    }

    /// The body of a claim that gives the version `id` the bytes of `source`, if there is room for it.
    async fn link_to(
        self: &Arc<Self>,
        null: &Key,
        source: &ObjectInfo,
        id: VersionId,
        metadata_bytes: usize,
    ) -> Result<Source, Error> {
        let register = key::register(null, source.version_id);
        let in_its_place = self.registers.link_if_room(&register, source, metadata_bytes).await?;
        if id == source.version_id {
            return Ok(in_its_place);
        }
        Ok(Source::SharedBeside(Box::new((register, source.version)), source.size_bytes))
    }
}
