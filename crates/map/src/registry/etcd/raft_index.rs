//! Noticing that etcd was restored from one of its own snapshots.
//!
//! That keeps the keys and their revision, and begins a new Raft log. A revision takes an entry of that
//! log, so the *lead* of the Raft index over the revision never falls otherwise. The index alone would
//! soon pass its old value again, while the lead stays lower by about the revision of the snapshot.
//!
//! But entries that make no revision raise the lead, and health probes are such. So the [`Term`] is a
//! second sign, which only elections wear away.
//!
//! A copy of the members' folders has their Raft logs too, and leaves no such sign.

use std::sync::atomic::Ordering::Relaxed;

use serde::{Deserialize, Serialize};

use super::Etcd;
use super::messages::{Compare, Header, MemberStatus, Operation, Range};
use crate::registry::Error;

pub(super) const HIDDEN: &str = "etcd does not show Cairn its Raft index, so a restore of its \
    snapshot may pass for a restart; give Cairn's user in etcd the role `root`";

/// Bounds on the lead at one moment. Others write while it is being measured.
pub(super) struct Lead {
    pub least: i64,
    pub most: i64,
}

/// The latest term of Raft that was seen. A new log counts its terms from the start again.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Term {
    pub number: u64,
    /// Whether the process of every member has been put on record since, and so that of its leader.
    pub has_every_process: bool,
}

impl Term {
    /// Whether a log that is `now` in that term is a new one. A leader that restarts must be elected
    /// again, in a later term.
    pub fn is_undone(self, now: u64, have_all_restarted: bool) -> bool {
        // A member gives zero until it has applied an entry.
        let least = self.number + u64::from(self.has_every_process && have_all_restarted);
        (1..least).contains(&now)
    }
}

impl Etcd {
    /// At least the term that Raft was in when this was called. It carries out `write` twice, if
    /// `condition` holds, and that must change nothing.
    ///
    /// A member gives the term of the last entry that it has applied, and one that has caught up by a
    /// snapshot has applied none since. It may answer a write just before it notes that one's term.
    pub(super) async fn present_term(
        &self,
        condition: &Compare,
        write: Operation,
    ) -> Result<u64, Error> {
        let once = async || {
            let replied =
                self.client.try_transaction(vec![condition.clone()], vec![write.clone()]).await?;
            replied.verdict().map(|()| replied.reply.header)
        };
        let (first, second) = (once().await?, once().await?);
        match first.member_id == second.member_id {
            true => Ok(second.raft_term),
            false => Err(Error::Unavailable("a member failed while its term was read".into())),
        }
    }

    /// `None` if etcd's access control hides it, as that of the first releases of 3.6 does.
    pub(super) async fn raft_lead(&self) -> Result<Option<Lead>, Error> {
        let before = self.header().await?.revision;
        let status = self.client.call_if_allowed("/etcdserverpb.Maintenance/Status", ()).await?;
        self.hides_raft_index.store(status.is_none(), Relaxed);
        let Some(MemberStatus { header, raft_index }) = status else { return Ok(None) };
        if header.revision < before {
            return Err(Error::Unavailable("a member of etcd lags behind the others".into()));
        }
        let (index, after) = (raft_index as i64, self.header().await?.revision);
        Ok(Some(Lead { least: index - after, most: index - before }))
    }

    async fn header(&self) -> Result<Header, Error> {
        let any_key = Range { key: self.layout.controller(), ..Range::default() };
        Ok(self.client.range(any_key).await?.header)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_same_term_shows_a_restore_only_if_its_leader_has_surely_restarted() {
        let shows = |has_every_process, have_all_restarted| {
            let term = Term { number: 3, has_every_process };
            [0, 2, 3, 4].map(|now| term.is_undone(now, have_all_restarted))
        };
        assert_eq!(shows(true, true), [false, true, true, false]);
        assert_eq!([shows(true, false), shows(false, true)], [[false, true, false, false]; 2]);
    }
}
