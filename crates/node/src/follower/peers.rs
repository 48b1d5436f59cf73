//! Giving the map to a peer that cannot reach the registry, and taking it from one.
//!
//! A peer that is a little behind gets the deltas that it lacks. One that is further back fetches
//! the whole map, in pieces, and takes it under the same checks as a snapshot from the registry.

use bytes::BytesMut;
use cairn_map::registry::{Position, Snapshot, Tail};
use cairn_map::{Level, NodeId};

use super::Follower;
use super::mismatch::COMPACTION_TIMEOUT;
use crate::message::{Call, Refusal, Reply, Request, Response, Wire};

const PIECE_BYTES: usize = 1 << 20;

impl Follower {
    /// What a peer at `position` lacks, or that it should fetch the whole map.
    pub fn deltas_after(&self, position: Position) -> Response {
        let (log, map) = (self.log.lock(), self.peek());
        let lacking = log.recent.iter().skip_while(|(before, _)| *before != position);
        let lacking: Vec<_> = lacking.map(|(_, entry)| entry.clone()).collect();
        if !lacking.is_empty() || position.epoch >= log.head.epoch {
            return Ok(Reply::Deltas(lacking));
        }
        // Only the registry may lead a node to a map that cannot be shown to be of its history.
        let is_ancestor = position.lineage == log.head.lineage
            && map.has_passed(position.into())
            && !map.has_outrun(position.epoch);
        let may_fetch = is_ancestor && map.active_level() >= Level::THIRD;
        may_fetch.then_some(Reply::TooFarBack).ok_or(Refusal::Unreachable)
    }

    /// A piece of the encoded map. A first piece is of one from which the kept deltas lead on.
    pub fn map_piece(&self, offset: u64) -> Reply {
        let mut offered = self.offered.lock();
        let is_recent = |at| {
            let log = self.log.lock();
            log.head == at || log.recent.iter().any(|(before, _)| *before == at)
        };
        offered.take_if(|it| offset == 0 && !is_recent(it.position));
        let Snapshot { position, map } = offered.get_or_insert_with(|| self.snapshot());
        let mut rest = map.slice(offset.min(map.len() as u64) as usize..);
        let bytes = rest.split_to(rest.len().min(PIECE_BYTES));
        Reply::MapPiece { position: *position, bytes, is_last: rest.is_empty() }
    }

    /// Fetches the map of node `to`, for this node, which is `from`. False if that did not move this
    /// node on from `head`, nor had anything else.
    ///
    /// That node has offered it, so its level is active, even if this node's map is from before that.
    pub async fn fetch_map(&self, from: NodeId, to: NodeId, head: Position) -> bool {
        if self.head().0 == head
            && let Some(snapshot) = self.fetch_pieces(from, to).await
        {
            tracing::info!(path = "map-from-a-peer", "{to} has given this node the whole map");
            self.advance(Tail { snapshot: Some(snapshot), entries: Vec::new() });
        }
        self.head().0 != head
    }

    async fn fetch_pieces(&self, from: NodeId, to: NodeId) -> Option<Snapshot> {
        let (mut first, mut map) = (None, BytesMut::new());
        loop {
            let request = Request::MapPiece { offset: map.len() as u64 };
            let (lane, frame) = (request.lane(), Call { from, to, request }.encode());
            let call = self.env.transport.call(to, lane, frame);
            let answer = self.env.runtime.within(COMPACTION_TIMEOUT, call).await?.ok()?;
            let Ok(Reply::MapPiece { position, bytes, is_last }) = Response::decode(answer)? else {
                return None;
            };
            if *first.get_or_insert(position) != position {
                return None;
            }
            map.extend_from_slice(&bytes);
            if is_last {
                return Some(Snapshot { position, map: map.freeze() });
            }
        }
    }
}
