//! Sending the body of one copy to one member.

use cairn_disk::Priority;
use cairn_store::{Block, Key, Reader, Span, Version};

use super::HandOver;
use super::gaps::Absentees;
use crate::message::{Content, LeaseId, Op, Refusal, Source, length};
use crate::pieces::rest_of_block;
use crate::route::{Route, Seat};

impl HandOver<'_> {
    /// Sends the body, with any gaps filled. After `Damaged` the member has each piece that is intact.
    pub(super) async fn stream(
        &self,
        route: &Route,
        seat: Seat,
        key: &Key,
        version: Version,
        lease: LeaseId,
        absentees: Absentees,
    ) -> Result<Content, Refusal> {
        let reader = self.store.open(key.clone()).await?;
        let reader = reader.filter(|it| it.stat().version == version).ok_or(Refusal::Missing)?;
        let sent = self.send(route, seat, (key, &reader), lease, absentees).await;
        if matches!(sent, Err(Refusal::Damaged)) {
            self.leave_scraps(route, seat, key, &reader).await?;
        }
        sent
    }

    async fn send(
        &self,
        route: &Route,
        seat: Seat,
        (key, reader): (&Key, &Reader),
        lease: LeaseId,
        absentees: Absentees,
    ) -> Result<Content, Refusal> {
        let object = reader.stat().object.ok_or(Refusal::Missing)?;
        let size_bytes = object.size_bytes;
        let read =
            |range, metadata| reader.read(Span { range, metadata, priority: Priority::Bulk });
        let fill = |offset| self.fill_gap((key, *reader.stat()), offset, absentees);
        let metadata = match read(0..0, true).await.map_err(Refusal::from) {
            Err(Refusal::Damaged) => fill(None).await?,
            piece => piece?.metadata.unwrap_or_default(),
        };
        let mut offset = 0;
        loop {
            let mut own = read(offset..size_bytes, false).await.map_err(Refusal::from);
            let fills = matches!(own, Err(Refusal::Damaged));
            if fills {
                own = read(offset..offset + 1, false).await.map_err(Refusal::from);
            }
            let blocks = match own {
                Ok(own) if own.offset == offset => own.blocks,
                Ok(own) => vec![Block::new(rest_of_block(&own, offset).ok_or(Refusal::Missing)?)],
                Err(_) if size_bytes == 0 && fills => Vec::new(),
                Err(Refusal::Damaged) if fills => Block::split(fill(Some(offset)).await?).collect(),
                Err(refusal) => return Err(refusal),
            };
            let end = offset + length(&blocks);
            let append = Op::Append { lease, size_bytes, offset, home: false, blocks };
            self.ask_once(route, seat, append).await?;
            if end == size_bytes {
                let body = Source::Streamed(lease);
                return Ok(Content::Object { attributes: object.attributes, metadata, body });
            }
            offset = end;
        }
    }
}
