//! Changing an object's tags.
//!
//! Tags are part of an object's metadata, which to the cluster is opaque. A change of them is a
//! conditional write of the object that links its bytes. So whatever keeps a failed write from
//! undoing a conditional one keeps it from undoing tags.
//!
//! Earlier releases kept tags *apart*, in a register whose key names the object's version. None is
//! written any more. They are read until the object is next written, and then swept.

use std::sync::Arc;

use bytes::Bytes;
use cairn_map::{Bucket, Epoch};
use cairn_store::{Attributes, Key, Version};

use super::claim::{Claim, Proposer, Write};
use super::completion::unconditional;
use super::conditional::next_step;
use super::get::{Subject, shown};
use super::list::Item;
use super::quorum_read::Goal;
use super::{Object, alone};
use crate::key::{self, Tagged};
use crate::message::Source;
use crate::{Address, ByteRange, Coordinator, Error, ObjectInfo, Read, VersionId};

/// All that an object has beside its bytes and attributes.
pub struct Description {
    /// As it was last written.
    pub metadata: Bytes,
    /// Tags that an earlier release kept apart. They take the place of those in the metadata.
    pub tags_apart: Option<Bytes>,
}

impl Coordinator {
    /// Writes an object again with the metadata that `retag` makes of its own, or fails if that
    /// cannot be decoded. Its bytes, ETag and time stay, and tags that were kept apart go.
    ///
    /// Gives what was written, or `None` if a put or a delete replaced the object at once.
    pub async fn change_tags(
        self: &Arc<Self>,
        bucket: &Bucket,
        address: impl Into<Address<'_>>,
        retag: impl FnOnce(&[u8]) -> Option<Bytes>,
    ) -> Result<Option<ObjectInfo>, Error> {
        let address = address.into();
        let (subject, null) = (Subject::of(bucket, address)?, key::object(bucket, address.name)?);
        let proposer =
            Proposer::prepare_to_check(&self.registers, &null).await.map_err(unconditional)?;
        let Object { info, metadata, .. } =
            shown(address, self.registers.open_subject(&subject, ByteRange::Nothing.into()).await)?;
        let key = key::register(&null, info.version_id);
        let metadata = retag(&metadata).ok_or(Error::Damaged)?;
        let tags_id = Some(Tagged::id_from(self.node.env.runtime.random()));
        let attributes = Attributes { tags_id, ..info.attributes };
        let body = self.registers.link_if_room(&key, &info, metadata.len()).await?;
        let epoch = proposer.epoch();
        let retagged = ObjectInfo { version: next_step(info.version), attributes, ..info };
        match propose(proposer, retagged, metadata, body).await {
            Ok(written) => Ok(Some(written)),
            Err(_) if self.is_replaced_since(&key, info.version, epoch).await => Ok(None),
            Err(error) => Err(unconditional(error)),
        }
    }

    /// Whether a plain write of `epoch` or later has replaced `version`. One of an earlier epoch may
    /// have failed long ago, and have come back with a disk. A damaged one may yet be made void. A put
    /// that was sent again replaces only its own earlier birth.
    async fn is_replaced_since(
        self: &Arc<Self>,
        key: &Key,
        version: Version,
        epoch: Epoch,
    ) -> bool {
        let now = self
            .registers
            .read_quorum(key, Goal::Stat)
            .await
            .ok()
            .and_then(|finding| finding.holding);
        now.filter(|now| !now.is_damaged() && now.version.step == 0)
            .filter(|now| !now.version.is_same_write(version))
            .is_some_and(|now| now.version > version && now.version.epoch >= epoch.0)
    }

    /// Like [`get`](Self::get), with the object's [`Description::tags_apart`].
    pub async fn get_with_tags(
        self: &Arc<Self>,
        bucket: &Bucket,
        address: impl Into<Address<'_>>,
        read: Read,
    ) -> Result<(Object, Option<Bytes>), Error> {
        self.get_with_tags_unless(bucket, address.into(), read, |_| false).await
    }

    /// The same in one read, if the object's metadata says that it `has_own_tags`.
    pub async fn get_with_tags_unless(
        self: &Arc<Self>,
        bucket: &Bucket,
        address: Address<'_>,
        read: Read,
        has_own_tags: fn(&[u8]) -> bool,
    ) -> Result<(Object, Option<Bytes>), Error> {
        let key = key::object(bucket, address.name)?;
        let mut object = self.registers.get(bucket, address, read).await?;
        while object.info.version_id == VersionId::Null
            && (object.has_outdated_tags || !has_own_tags(&object.metadata))
        {
            let (before, tags) =
                (object.info, alone::allowed(self.tags_apart(&key, &object.info)).await?);
            // Meanwhile they may have been swept with their object, or have come into doubt with it.
            if alone::allowed(self.registers.stat(&key, read.possibly_stale)).await
                == Ok(Some(before))
            {
                return Ok((object, tags));
            }
            object = self.registers.get(bucket, address, read).await?;
            if owns(&object.info, Tagged::of(&before)) {
                return Ok((object, tags));
            } else if object.info.version > before.version {
                // It is new, so nothing has been kept apart from it.
                break;
            }
        }
        Ok((object, None))
    }

    /// The tags of `object` that are stored apart from it.
    pub async fn tags_apart(
        self: &Arc<Self>,
        key: &Key,
        object: &ObjectInfo,
    ) -> Result<Option<Bytes>, Error> {
        if object.version_id != VersionId::Null {
            return Ok(None);
        }
        let mut register = key::tags(key, Tagged::of(object));
        if Tagged::of(object).may_inherit() {
            let found =
                self.registers.enumerate_beside(key, key::tags_apart(key, object), usize::MAX);
            let latest = found.await?.into_iter().rev().find_map(|item| match item {
                Item::Entry(found, _) if found.len() == register.len() => Some(found),
                _ => None,
            });
            register = latest.unwrap_or(register);
        }
        // If the object is newer than a partition's doubt, so are its tags.
        match self
            .registers
            .open(register, Read { range: ByteRange::Nothing, possibly_stale: true })
            .await
        {
            Err(Error::NoSuchKey) => Ok(None),
            opened => Ok(Some(opened?.metadata)),
        }
    }

    /// Deletes the tags at `register` if their object has gone. `local` is a disk that has them.
    pub async fn remove_tags_if_orphaned(
        self: &Arc<Self>,
        local: &cairn_store::Handle,
        register: &Key,
    ) {
        let Some((key, tagged)) = key::tagged_by(register) else { return };
        let is_theirs = |object: Option<ObjectInfo>| object.is_some_and(|it| owns(&it, tagged));
        // Nearly all are in use, which the disk can tell without a call.
        let here = local.stat(key.clone()).await.ok().flatten();
        if !is_theirs(here.as_ref().and_then(ObjectInfo::of))
            && self.registers.stat(&key, false).await.is_ok_and(|object| !is_theirs(object))
        {
            self.registers.erase(register).await.ok();
        }
    }
}

/// Writes `object`, and gives it with the version that it got.
pub async fn propose(
    mut proposer: Proposer<'_>,
    object: ObjectInfo,
    metadata: Bytes,
    body: Source,
) -> Result<ObjectInfo, Error> {
    let ObjectInfo { version, size_bytes, attributes, version_id: id } = object;
    let write = Some(Write { id, version, object: Some((attributes, metadata)) });
    let written = proposer.propose(Claim { write, body, size_bytes, ..Claim::NOTHING }).await?;
    Ok(ObjectInfo { version: written.unwrap_or(version), ..object })
}

fn owns(object: &ObjectInfo, tagged: Tagged) -> bool {
    let own = Tagged::of(object);
    own == tagged || (own.may_inherit() && own.id == tagged.id)
}
