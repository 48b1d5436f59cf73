//! Handing over a copy that has gaps.
//!
//! Each of its intact pieces may be the last. So it may be erased only once the members have been
//! given the whole, or each piece that they lack as a [scrap](crate::pieces). Whichever disk comes
//! last finds the rest there, however long it has been away.

use bytes::Bytes;
use cairn_map::Disk;
use cairn_store::{Block, Header, Key, Reader, Stat};
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::HandOver;
use crate::message::{Content, LeaseId, Op, Refusal, Source, length};
use crate::route::{Route, Seat};
use crate::{key, pieces};

/// What is done about disks that may have the key, are not lost, and do not answer.
#[derive(Clone, Copy, PartialEq)]
pub enum Absentees {
    Awaited,
    /// For a write that may have failed, or a member that others are waiting for.
    PassedOver,
}

impl HandOver<'_> {
    /// A piece of `value` from any other disk that has had its partition. `Damaged` if none has it.
    pub(super) async fn fill_gap(
        &self,
        (key, value): (&Key, Stat),
        offset: Option<u64>,
        absentees: Absentees,
    ) -> Result<Bytes, Refusal> {
        let map = self.host.node.map();
        let id = key::partition(&map, key).ok_or(Refusal::Unreachable)?;
        let may_have_it = |it: &&Disk| it.partitions.contains(id) || it.leftover.contains(id);
        let others =
            map.disks().filter(may_have_it).filter(|it| it.id != self.disk && !it.is_lost());
        let ask = async |it: &Disk| (it.id, self.ask_for_piece(it, (key, value), offset).await);
        let (mut answers, mut unheard) = (FuturesUnordered::from_iter(others.map(ask)), None);
        while let Some((disk, answer)) = answers.next().await {
            match answer {
                Ok(Some(bytes)) => return Ok(bytes),
                Ok(None) => {}
                Err(_) => unheard = Some(disk),
            }
        }
        let unheard =
            unheard.filter(|_| absentees == Absentees::Awaited).ok_or(Refusal::Damaged)?;
        tracing::warn!(
            path = "block-awaits-absentee",
            "{unheard} may have the rest of {key:?}; bring it back, or declare it lost"
        );
        Err(Refusal::Unreachable)
    }

    /// Gives the member in `seat` each piece that `reader` can read and it cannot.
    pub(super) async fn leave_scraps(
        &self,
        route: &Route,
        seat: Seat,
        key: &Key,
        reader: &Reader,
    ) -> Result<(), Refusal> {
        let (map, value) = (self.host.node.map(), *reader.stat());
        let Some(owner) = key::owner_of_scraps(key).filter(|_| !value.is_lost()) else {
            return Ok(());
        };
        let member = map.disk(route.disks[seat].disk).ok_or(Refusal::Unreachable)?;
        let mut offset = None;
        loop {
            let mut piece = self.ask_for_piece(member, (key, value), offset).await?;
            if piece.is_none() {
                piece = pieces::read_from(reader, offset).await?;
                if let Some(bytes) = piece.clone() {
                    let scrap = pieces::scrap((&owner, value), offset, bytes, route.epoch);
                    self.give_scrap(route, seat, scrap).await?;
                }
            }
            offset = pieces::next(reader, offset, piece.as_ref())?;
            if offset.is_none() {
                return Ok(());
            }
        }
    }

    async fn give_scrap(
        &self,
        route: &Route,
        seat: Seat,
        (Header { key, version, attributes, metadata }, blocks): (Header, Vec<Block>),
    ) -> Result<(), Refusal> {
        let (lease, size_bytes) = (LeaseId(self.host.node.env.runtime.random()), length(&blocks));
        let append = Op::Append { lease, size_bytes, offset: 0, home: false, blocks };
        self.ask_once(route, seat, append).await?;
        let content = Content::Object { attributes, metadata, body: Source::Streamed(lease) };
        self.ask_once(route, seat, Op::HandOver { key, version, content }).await?;
        tracing::debug!(path = "scrap-left");
        Ok(())
    }

    async fn ask_for_piece(
        &self,
        disk: &Disk,
        value: (&Key, Stat),
        offset: Option<u64>,
    ) -> Result<Option<Bytes>, Refusal> {
        let timeout = self.host.upkeep.work_timeout();
        let call = self.host.node.ask_for_piece(timeout, (disk.node, disk.id), value, offset);
        self.silent.call(self.host, disk.id, call).await
    }
}
