//! Filling the gaps in a damaged copy that is being handed over.
//!
//! Each of its intact blocks may be the last. So it may be erased only once the members have been
//! given the whole, or every other disk that may have the key has said that it lacks some piece too.
//! That goes for former members, and for those that are given up. The map forgets lost disks, so
//! every node is asked about those, and one that is silent is not waited for.

use bytes::Bytes;
use cairn_disk::Priority;
use cairn_map::{Disk, DiskId, NodeId};
use cairn_store::{Block, Error, Handle, Key, Piece, Span, Stat};
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::silent::Silent;
use crate::key;
use crate::message::{Answer, Question, Refusal};
use crate::upkeep::Host;

impl Host {
    /// What [`Question::Piece`] gives, from any disk but `own`. `Damaged` means that none has it.
    pub(super) async fn fill_gap(
        &self,
        (own, silent): (DiskId, &Silent),
        key: &Key,
        value: Stat,
        offset: Option<u64>,
    ) -> Result<Bytes, Refusal> {
        let map = self.node.map();
        let id = key::partition(&map, key).ok_or(Refusal::Unreachable)?;
        let question = |disk| Question::Piece { disk, key: key.clone(), value, offset };
        let ask_disk = async |it: &Disk| {
            let call = async {
                match self.ask(it.node, question(Some(it.id))).await {
                    Some(Answer::Piece(piece)) => piece,
                    _ => Err(Refusal::Unreachable),
                }
            };
            silent.call(self, it.id, call).await.map_err(|_| it.id.to_string())
        };
        let ask_node = async |node: NodeId| {
            let ask = async {
                self.ask_briefly(node, Question::Probe).await?;
                self.ask(node, question(None)).await
            };
            match ask.await {
                Some(Answer::Piece(piece)) => piece.map_err(|_| format!("a disk of {node}")),
                _ => Ok(None),
            }
        };
        let may_have_it = |it: &&Disk| it.partitions.contains(id) || it.leftover.contains(id);
        let others = map.disks().filter(may_have_it).filter(|it| it.id != own && !it.is_lost());
        let found = match first_piece(others.map(ask_disk).collect()).await {
            Ok(None) => first_piece(map.nodes().map(|it| ask_node(it.id)).collect()).await,
            found => found,
        };
        let found = found.map_err(|unheard| {
            tracing::warn!(
                path = "block-awaits-absentee",
                "{unheard} may have the rest of {key:?}; bring it back, or declare it lost"
            );
            Refusal::Unreachable
        });
        let (bytes, sum) = found?.ok_or(Refusal::Damaged)?;
        (checksum(&bytes) == sum).then_some(bytes).ok_or(Refusal::Unreachable)
    }

    /// Answers [`Question::Piece`].
    pub(in crate::upkeep) async fn read_piece(
        &self,
        disk: Option<DiskId>,
        key: Key,
        value: Stat,
        offset: Option<u64>,
    ) -> Found<Refusal> {
        let read = async |store: &Handle| {
            let reader = store.open(key.clone()).await?;
            let reader = reader.filter(|it| is_same_value(*it.stat(), value));
            let Some(reader) = reader else { return Ok(None) };
            let range = offset.map_or(0..0, |it| it..it.saturating_add(1));
            let span = Span { range, metadata: offset.is_none(), priority: Priority::Bulk };
            let piece = reader.read(span).await?;
            Ok(offset.map_or(piece.metadata.clone(), |offset| rest_of_block(&piece, offset)))
        };
        let read = async |store: &Handle| match read(store).await {
            Err(Error::Damaged(_) | Error::Unknown) => Ok(None),
            bytes => Ok(bytes?.map(|it| (it.clone(), checksum(&it)))),
        };
        if let Some(disk) = disk {
            return read(&self.replica(disk).ok_or(Refusal::Unreachable)?.store).await;
        }
        let id = key::partition(&self.node.map(), &key).ok_or(Refusal::Unreachable)?;
        let read_at = async |path: String| match self.store_at(&path, id).await? {
            Some(store) => read(&store).await,
            None => Ok(None),
        };
        first_piece(self.disks().into_iter().map(|(path, _)| read_at(path)).collect()).await
    }
}

/// A piece and its checksum; or that there is none; or why that is not known.
type Found<E> = Result<Option<(Bytes, u64)>, E>;

async fn first_piece<E>(mut answers: FuturesUnordered<impl Future<Output = Found<E>>>) -> Found<E> {
    let mut outcome = Ok(None);
    while let Some(answer) = answers.next().await {
        match answer {
            Ok(Some(_)) => return answer,
            Ok(None) => {}
            Err(_) => outcome = answer,
        }
    }
    outcome
}

/// The bytes of the first block of `piece`, from `offset` on. Copies need not be cut into blocks alike.
pub(super) fn rest_of_block(piece: &Piece, offset: u64) -> Option<Bytes> {
    let (block, skipped) = (piece.blocks.first()?.bytes(), offset.checked_sub(piece.offset)?);
    (skipped < block.len() as u64).then(|| block.slice(skipped as usize..))
}

/// Whether pieces of the two may be put together. A dispute changes no byte.
fn is_same_value(one: Stat, other: Stat) -> bool {
    let identity =
        |it: Stat| (it.version.disputed(), it.object.map(|it| (it.size_bytes, it.attributes)));
    identity(one) == identity(other)
}

/// Metadata may be longer than a block.
fn checksum(bytes: &Bytes) -> u64 {
    Block::split(bytes.clone()).fold(0, |sum, block| sum.rotate_left(1) ^ block.checksum())
}
