//! Changing an object's tags.
//!
//! Tags that are set after the put are a register of their own, whose key names the object's
//! version. So setting them never writes the object: it cannot undo a put or a delete, and if it
//! comes late it lands where nobody looks. A sweep removes those whose object has gone.
//!
//! A copy onto itself that keeps the tags also keeps their id, and so goes on reading those of the
//! versions before it. Copying their values would undo a change that was made while it ran.

use std::sync::Arc;

use bytes::Bytes;
use cairn_map::Bucket;
use cairn_store::Key;

use super::Object;
use super::completion::unconditional;
use super::failed_writes::Sought;
use super::list::Item;
use crate::key::{self, Tagged};
use crate::message::Source;
use crate::{ByteRange, Coordinator, Error, ObjectInfo, Read};

impl Coordinator {
    /// Replaces the tags of the object that `name` now has. To the cluster they are opaque.
    pub async fn set_tags(
        self: &Arc<Self>,
        bucket: &Bucket,
        name: &str,
        tags: Bytes,
    ) -> Result<(), Error> {
        let key = key::object(bucket, name)?;
        // A write that has failed must take effect now or never, or it would take these tags away.
        self.surface(&key, Sought::Puts).await?;
        self.settle_claim(key.clone()).await.map_err(unconditional)?;
        let object = self.stat(&key, false).await?.ok_or(Error::NoSuchKey)?;
        let (register, empty) = (key::tags(&key, Tagged::of(&object)), Source::Inline(Vec::new()));
        self.write_object(&register, Default::default(), tags, empty, 0).await.map(drop)
    }

    /// Like [`get`](Self::get), with the tags that the object was last given since its put.
    pub async fn get_with_tags(
        self: &Arc<Self>,
        bucket: &Bucket,
        name: &str,
        read: Read,
    ) -> Result<(Object, Option<Bytes>), Error> {
        let key = key::object(bucket, name)?;
        let mut object = self.get(bucket, name, read).await?;
        loop {
            let tags = self.tags_of(&key, &object.info).await?;
            // Finding none proves nothing if the object has gone meanwhile: they may be swept.
            if tags.is_some() || self.stat(&key, read.possibly_stale).await? == Some(object.info) {
                return Ok((object, tags));
            }
            // What replaced it was put during this call, and at that moment had no other tags.
            object = self.get(bucket, name, read).await?;
            if !may_inherit(&object.info) {
                return Ok((object, None));
            }
        }
    }

    async fn tags_of(
        self: &Arc<Self>,
        key: &Key,
        object: &ObjectInfo,
    ) -> Result<Option<Bytes>, Error> {
        let mut register = key::tags(key, Tagged::of(object));
        if may_inherit(object) {
            let first =
                key::tags(key, Tagged { version: Default::default(), ..Tagged::of(object) });
            let found = self.enumerate_beside(key, first..key::successor(&register), usize::MAX);
            let latest = found.await?.into_iter().rev().find_map(|item| match item {
                Item::Entry(found, _) if found.len() == register.len() => Some(found),
                _ => None,
            });
            register = latest.unwrap_or(register);
        }
        // If the object is newer than a partition's doubt, so are its tags.
        match self.open(register, Read { range: ByteRange::Nothing, possibly_stale: true }).await {
            Err(Error::NoSuchKey) => Ok(None),
            opened => Ok(Some(opened?.metadata)),
        }
    }

    /// Deletes the tags at `register` if their object has gone. `local` is a disk that has them.
    pub(crate) async fn remove_tags_if_orphaned(
        self: &Arc<Self>,
        local: &cairn_store::Handle,
        register: &Key,
    ) {
        let Some((key, tagged)) = key::tagged_by(register) else { return };
        let is_theirs = |object: Option<ObjectInfo>| object.is_some_and(|it| owns(&it, tagged));
        // Nearly all are in use, which the disk can tell without a call.
        let here = local.stat(key.clone()).await.ok().flatten();
        if !is_theirs(here.as_ref().and_then(ObjectInfo::of))
            && self.stat(&key, false).await.is_ok_and(|object| !is_theirs(object))
        {
            self.erase(register).await.ok();
        }
    }
}

/// Whether it may have been copied onto itself, or written again above a partial write. It then has
/// another version than it was put with, and its own tags are the latest that have its id.
fn may_inherit(object: &ObjectInfo) -> bool {
    object.version.step > 0
}

fn owns(object: &ObjectInfo, tagged: Tagged) -> bool {
    let own = Tagged::of(object);
    own == tagged || (may_inherit(object) && own.id == tagged.id)
}
