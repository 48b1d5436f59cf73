//! Giving a streamed body back to its coordinator, if this disk left the partition before the commit or
//! is the last that has it.
//!
//! A store reads only objects. So the body is committed under a local key, opened, and forgotten at
//! once. It lasts as long as its reader, and is never seen under its own key.

use std::sync::Arc;

use bytes::Bytes;
use cairn_store::{Attributes, Header, Key, Version};

use super::read::Opened;
use super::{Handler, Replica};
use crate::key;
use crate::message::{LeaseId, Refusal, Reply, Response};

fn scratch_key() -> Key {
    key::local(b"recalled")
}

impl Handler<'_> {
    /// Turns the upload under `lease` into a reader under the same, of as much as has come.
    pub async fn recall(&self, lease: LeaseId) -> Response {
        let Replica { store, readers, scratch, .. } = &**self.replica;
        let (key, _turn) = (scratch_key(), scratch.lock().await);
        if readers.renew(lease, self.node.now()).is_ok() {
            return Ok(Reply::Done);
        }
        let mut upload = self.take_upload(lease).ok_or(Refusal::Missing)?;
        upload.cut_short()?;
        let counter =
            store.stat(key.clone()).await?.map_or(0, |it| it.version.counter.saturating_add(1));
        // Equal versions must mean equal contents, and earlier ones may still be being read.
        let version = Version { counter, writer: lease.0, ..Version::default() };
        let (attributes, metadata) = (Attributes::default(), Bytes::new());
        upload.commit(Header { key: key.clone(), version, attributes, metadata }).await?;
        let reader = store.open(key.clone()).await?.filter(|it| it.stat().version == version);
        store.forget(key.clone(), version).await?;
        let opened = Opened::uncached(key, reader.ok_or(Refusal::Missing)?);
        readers.grant(lease, Arc::new(opened), self.node.now())?;
        Ok(Reply::Done)
    }
}

impl Replica {
    /// Frees the body that a recall has left, if it was cut short.
    pub(super) async fn clear_scratch(&self) -> Option<()> {
        let (store, _turn) = (&self.store, self.scratch.try_lock().ok()?);
        let left = match store.peek(&scratch_key()) {
            Some(known) => known,
            // After a restart, its leaf may not be in memory.
            None => store.stat(scratch_key()).await.ok()?,
        };
        // It is carried out whether or not it is awaited.
        drop(store.forget(scratch_key(), left?.version));
        Some(())
    }
}
