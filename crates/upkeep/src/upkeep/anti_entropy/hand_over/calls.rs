//! The calls that a hand-over makes to the members, and having them read their copies.

use cairn_disk::Priority;
use cairn_map::{DiskId, NodeId};
use cairn_store::{Key, Span, Stat};

use super::{HandOver, QUORUM};
use crate::message::{Answer, Op, Question, Refusal, Reply, length};
use crate::route::{Route, Seat};
use crate::upkeep::disk::ServingDisk;

/// What is known of the members' copies of one key.
#[derive(PartialEq)]
pub enum Copies {
    NoneIsDamaged,
    SomeAreDamaged,
}

impl HandOver<'_> {
    /// Has two of `seats` read their copies. If that fails the copy is known to be damaged, and the
    /// next pass replaces it.
    pub(super) async fn verify(
        &self,
        route: &Route,
        seats: &[Seat],
        key: &Key,
    ) -> Result<Copies, Refusal> {
        let (mut copies, mut read) = (Copies::NoneIsDamaged, 0);
        for &seat in seats {
            let theirs = self.stat(route, seat, key).await?;
            if theirs.is_some_and(|it| it.is_damaged()) {
                copies = Copies::SomeAreDamaged;
            } else if theirs.is_some_and(|it| it.object.is_some()) {
                let member = &route.disks[seat];
                if let Err(refusal) = self.have_read(member.node, member.disk, key).await {
                    // A client may have deleted it since, and then all that was asked is out of date.
                    let now = self.stat(route, seat, key).await?;
                    let is_same = now.map(|it| it.version) == theirs.map(|it| it.version);
                    return Err(if is_same { refusal } else { Refusal::Stale(route.map_epoch()) });
                }
                read += 1;
            }
            if read == QUORUM {
                break;
            }
        }
        Ok(copies)
    }

    /// Has `disk` read all of an object from its medium.
    pub(super) async fn have_read(
        &self,
        node: NodeId,
        disk: DiskId,
        key: &Key,
    ) -> Result<(), Refusal> {
        let mut next = Some(0);
        while let Some(offset) = next {
            match self.ask(node, disk, Question::Verify { disk, key: key.clone(), offset }).await {
                Some(Answer::Verified(rest)) => next = rest,
                _ => return Err(Refusal::Unreachable),
            }
        }
        Ok(())
    }

    /// Waits for a member that is busy. The pass itself may be what keeps it so, and then the next
    /// pass would fail in the same way.
    pub async fn stat(
        &self,
        route: &Route,
        seat: Seat,
        key: &Key,
    ) -> Result<Option<Stat>, Refusal> {
        let (node, upkeep) = (&self.host.node, &self.host.upkeep);
        let (deadline, mut backoff) = (node.now() + upkeep.work_timeout(), upkeep.backoff());
        let stat = async {
            loop {
                match node.ask_once(route, seat, Op::Stat { key: key.clone() }).await {
                    Ok(Reply::Stat(stat)) => return Ok(stat),
                    Err(Refusal::Busy) if node.now() < deadline => {
                        self.host.sleep(backoff.next_delay()).await;
                    }
                    other => return Err(other.err().unwrap_or(Refusal::Unreachable)),
                }
            }
        };
        self.silent.call(self.host, route.disks[seat].disk, stat).await
    }

    pub async fn ask(&self, node: NodeId, disk: DiskId, question: Question) -> Option<Answer> {
        let call = async { self.host.ask(node, question).await.ok_or(Refusal::Unreachable) };
        self.silent.call(self.host, disk, call).await.ok()
    }

    pub async fn ask_once(&self, route: &Route, seat: Seat, op: Op) -> Result<Reply, Refusal> {
        let call = self.host.node.ask_once(route, seat, op);
        self.silent.call(self.host, route.disks[seat].disk, call).await
    }

    pub(super) fn still_heard(&self, route: &Route, mut seats: Vec<Seat>) -> Vec<Seat> {
        seats.retain(|&seat| !self.silent.has(self.host, route.disks[seat].disk));
        seats
    }
}

impl ServingDisk {
    /// Reads a stretch of an object from the medium, and says where the next begins.
    pub async fn verify(&self, key: Key, offset: u64) -> Result<Option<u64>, Refusal> {
        let reader = self.replica.store.open(key).await?.ok_or(Refusal::Missing)?;
        let size_bytes = reader.stat().object.ok_or(Refusal::Missing)?.size_bytes;
        let range = offset.min(size_bytes)..size_bytes;
        let piece = reader.read(Span { range, metadata: true, priority: Priority::Bulk }).await?;
        Ok(Some(offset + length(&piece.blocks)).filter(|&end| end < size_bytes))
    }
}
