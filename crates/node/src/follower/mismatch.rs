//! What a node does when a delta does not lead it to the map that its proposer got.
//!
//! That takes two builds with different rules, which the feature level is there to prevent. The node
//! keeps the last map that it shared with the others. It then has a peer that could follow put its map
//! in the registry, and goes on from that. So all nodes have one map, whoever's rules were right.

use cairn_map::registry::{Error, Position};
use cairn_map::{Epoch, NodeId};

use super::recovery::descends;
use super::{FIRST_RETRY, Follower};
use crate::message::{Call, Reply, Request, Response, Wire};
use crate::policy::Backoff;

/// A peer has to encode and send the whole map.
pub(super) const COMPACTION_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(10);

impl Follower {
    /// The last epoch whose delta did not lead this process to the right map, if there was one.
    pub fn last_mismatch(&self) -> Option<Epoch> {
        self.log.lock().mismatch.map(|position| position.epoch)
    }

    /// The same, if this node has yet to get past it.
    pub(super) fn stuck_at(&self) -> Option<Position> {
        let log = self.log.lock();
        log.mismatch.filter(|it| it.epoch > log.head.epoch)
    }

    /// Makes sure that the registry has a snapshot at or after `position`.
    pub async fn compact_through(&self, position: Position) -> Result<(), Error> {
        let mut compacted = self.compacted.lock().await;
        let (head, map) = self.head();
        if !descends(&map, head, position) {
            return Err(Error::Mismatch(position.epoch));
        }
        if *compacted < position.epoch {
            self.env.registry.compact(self.snapshot()).await?;
            *compacted = head.epoch;
        }
        Ok(())
    }

    pub(super) async fn keep_mending(&self) {
        loop {
            self.current.until(|_| self.stuck_at().is_some()).await;
            let mut backoff = Backoff::new(FIRST_RETRY, COMPACTION_TIMEOUT / 2);
            while let Some(position) = self.stuck_at() {
                if self.find_a_compactor(position).await {
                    let head = self.head().0;
                    self.digest(head, self.env.registry.read(None).await).await.ok();
                }
                self.env.runtime.sleep(backoff.next_delay()).await;
            }
        }
    }

    /// Asks one node after another, as each that can will write a snapshot.
    async fn find_a_compactor(&self, position: Position) -> bool {
        let from = self.log.lock().own_id.unwrap_or(NodeId(0));
        for to in self.map().node_ids().filter(|&id| id != from) {
            let request = Request::Compact(position);
            let (lane, frame) = (request.lane(), Call { from, to, request }.encode());
            let call = self.env.transport.call(to, lane, frame);
            let answer = self.env.runtime.within(COMPACTION_TIMEOUT, call).await;
            if let Some(Ok(Reply::Done)) = answer.and_then(Result::ok).and_then(Response::decode) {
                return true;
            }
        }
        false
    }
}
