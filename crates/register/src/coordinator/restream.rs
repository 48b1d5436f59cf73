//! Streaming a body again, if the members that took it have left the partition before its commit.
//!
//! One member with the body is enough, as the others copy it from there. With none, the client
//! cannot be asked again, so the body is read back from a former member. Nothing of it is visible
//! meanwhile, and the commit that follows is the same write, sent again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cairn_store::Key;
use parking_lot::Mutex;
use smallvec::SmallVec;

use super::put_stream::PutStream;
use crate::message::{Content, LeaseId, Op, Reply, Source};
use crate::route::{MAX_SEATS, Route, Seat};
use crate::{Node, Registers};

/// Where each body is that has been streamed whole, for as long as its [`PutStream`] lasts.
pub type StreamedBodies = Mutex<BTreeMap<LeaseId, Holders>>;

/// The disks that have a body, or its start, by their seats in the route that it took.
pub struct Holders {
    pub route: Route,
    pub seats: SmallVec<[Seat; MAX_SEATS]>,
    pub size_bytes: u64,
}

/// The same write, with its body on the present members.
pub struct Restreamed {
    pub content: Content,
    _stream: PutStream,
}

impl Registers {
    /// For when no member of `route` could commit `content`. `None` if no former member can give its
    /// body back, or the members do not take it. Each body is tried once.
    pub(super) async fn restream(
        self: &Arc<Self>,
        key: &Key,
        content: &Content,
        route: &Route,
    ) -> Option<Box<Restreamed>> {
        let &Content::Object { attributes, ref metadata, body: Source::Streamed(lease) } = content
        else {
            return None;
        };
        let has_left =
            |it: &Holders, seat: Seat| route.seat_of(it.route.disks[seat].disk).is_none();
        let is_stranded = |_: &_, it: &mut Holders| it.seats.iter().any(|&seat| has_left(it, seat));
        let (_, mut holders) =
            self.streamed.lock().extract_if(lease..=lease, is_stranded).next()?;
        holders.seats =
            holders.seats.iter().copied().filter(|&it| has_left(&holders, it)).collect();
        let mut stream = PutStream::new(self, key, holders.size_bytes).await.ok()?;
        holders.pour(&self.node, lease, &mut stream).await?;
        tracing::debug!(path = "body-restreamed");
        let (metadata, body) = (metadata.clone(), Source::Streamed(stream.finish().await.ok()?));
        let content = Content::Object { attributes, metadata, body };
        Some(Box::new(Restreamed { content, _stream: stream }))
    }
}

impl Holders {
    /// Reads back what they have under `lease`, into a new `stream`. `None` unless that gets all of it.
    pub async fn pour(
        &self,
        node: &Arc<Node>,
        lease: LeaseId,
        stream: &mut PutStream,
    ) -> Option<()> {
        let mut offset = 0;
        for &seat in &self.seats {
            let ask = |op| node.ask_once(&self.route, seat, op);
            if ask(Op::Recall { lease }).await.is_err() {
                continue;
            }
            // If this one fails, the next goes on from here.
            while offset < self.size_bytes
                && let Ok(Reply::Window(window)) =
                    ask(Op::Read { lease, range: offset..self.size_bytes }).await
                && window.offset == offset
                && !window.blocks.is_empty()
            {
                offset = window.end();
                stream.push(window.blocks, Duration::MAX).await.ok()?;
            }
            if offset == self.size_bytes {
                return Some(());
            }
        }
        None
    }
}
