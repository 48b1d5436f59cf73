//! Opening a body at a member that has no lease on it yet.

use bytes::Bytes;
use cairn_map::Presence;
use cairn_store::Stat;

use super::Body;
use crate::ByteRange;
use crate::counters::Event;
use crate::message::{Contents, Op, Refusal, Reply};
use crate::policy::Cost;
use crate::retry::{Retries, Verdict};

impl Body {
    /// The metadata, for a body that has no source yet. It may come from a member whose bytes are
    /// damaged.
    pub(crate) async fn open(&mut self) -> Result<Bytes, Refusal> {
        let opened = match self.reopen().await {
            Err(_) if self.has_met_damage && !self.unread.is_empty() => {
                let (key, stat) = (self.key.clone(), self.value);
                Self::new(&self.node, key, stat, ByteRange::Nothing, self.priority).reopen().await
            }
            opened => opened,
        };
        match opened {
            Err(refusal) if self.has_met_damage => {
                Box::pin(self.find_piece(None)).await.ok_or(refusal)
            }
            opened => opened,
        }
    }

    pub(super) async fn resume(&mut self) -> Result<(), Refusal> {
        self.reopen().await?;
        self.node.counters.note(Event::Resume);
        Ok(())
    }

    /// Finds a member, other than the present source, that has the rest intact at this very
    /// version. Gives the metadata.
    async fn reopen(&mut self) -> Result<Bytes, Refusal> {
        let node = self.node.clone();
        let mut retries = Retries::new(&node, node.config.quorum_timeout);
        loop {
            match self.try_members().await {
                Err(stale @ Refusal::Stale(_)) if retries.recover(stale).await.is_ok() => {}
                outcome => return outcome,
            }
        }
    }

    async fn try_members(&mut self) -> Result<Bytes, Refusal> {
        let route = self.node.route(&self.key)?;
        let stalled = self.source.as_ref().map(|source| source.route.disks[source.seat].disk);
        let range = match self.unread.is_empty() {
            true => ByteRange::Nothing,
            false => ByteRange::Between(self.unread.start, self.unread.end - 1),
        };
        let next_byte = self.unread.start..self.unread.end.min(self.unread.start + 1);
        let mut verdict = Verdict::default();
        for seat in self.node.by_health(&route, 0, Cost::Disk) {
            if Some(route.disks[seat].disk) == stalled {
                continue;
            }
            let open = Op::Open { key: self.key.clone(), range, opener: self.priority.into() };
            match self.node.ask_once(&route, seat, open).await {
                Ok(Reply::Opened(Some(stat), contents)) if self.continues_in(&stat) => {
                    match contents {
                        // It would be opened again and again, with nothing else getting a turn.
                        Some(it) if !it.window.covers(&next_byte) => verdict.note(Refusal::Missing),
                        Some(contents) => return Ok(self.start(route, seat, contents)),
                        None => {
                            self.has_met_damage = true;
                            verdict.note(Refusal::Damaged);
                        }
                    }
                }
                Ok(Reply::Opened(_, Some(Contents { lease: Some(lease), .. }))) => {
                    self.node.release(&route, seat, lease);
                    verdict.note(Refusal::Missing);
                }
                // Whatever it has, nobody is waiting for it to come back.
                Err(_) if route.disks[seat].presence == Presence::GivenUp => {}
                other => verdict.note(other.err().unwrap_or(Refusal::Missing)),
            }
        }
        Err(verdict.refusal())
    }

    /// Whether the rest can be had from what `stat` describes. A shorter object of this version
    /// would be opened over and over.
    fn continues_in(&self, stat: &Stat) -> bool {
        let size_bytes = stat.size_bytes();
        stat.version == self.value.version && self.unread.end <= size_bytes
    }
}
