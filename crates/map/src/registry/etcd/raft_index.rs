//! Noticing that etcd was restored from one of its own snapshots.
//!
//! That keeps the keys and their revision, and begins a new Raft log. A revision takes an entry of that
//! log, so the *lead* of the Raft index over the revision never falls otherwise. The index alone would
//! soon pass its old value again, while the lead stays lower by about the revision of the snapshot.
//!
//! A copy of the members' folders has their Raft logs too, and leaves no such sign.

use std::sync::atomic::Ordering::Relaxed;

use super::Etcd;
use super::messages::{MemberStatus, Range};
use crate::registry::Error;

pub(super) const HIDDEN: &str = "etcd does not show Cairn its Raft index, so a restore of its \
    snapshot may pass for a restart; give Cairn's user in etcd the role `root`";

/// Bounds on the lead at one moment. Others write while it is being measured.
pub(super) struct Lead {
    pub least: i64,
    pub most: i64,
}

impl Etcd {
    /// `None` if etcd's access control hides it, as that of the first releases of 3.6 does.
    pub(super) async fn raft_lead(&self) -> Result<Option<Lead>, Error> {
        let before = self.revision().await?;
        let status = self.client.call_if_allowed("/etcdserverpb.Maintenance/Status", ()).await?;
        self.hides_raft_index.store(status.is_none(), Relaxed);
        let Some(MemberStatus { header, raft_index }) = status else { return Ok(None) };
        if header.revision < before {
            return Err(Error::Unavailable("a member of etcd lags behind the others".into()));
        }
        let (index, after) = (raft_index as i64, self.revision().await?);
        Ok(Some(Lead { least: index - after, most: index - before }))
    }

    async fn revision(&self) -> Result<i64, Error> {
        let any_key = Range { key: self.layout.controller(), ..Range::default() };
        Ok(self.client.range(any_key).await?.header.revision)
    }
}
