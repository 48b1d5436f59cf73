//! Reading the metadata of one version, which is where a claim keeps its write.

use std::sync::Arc;

use bytes::Bytes;
use cairn_disk::Priority;
use cairn_store::{Key, Stat};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use crate::message::{Op, Refusal, Reply};
use crate::{Body, ByteRange, Registers};

impl Registers {
    /// The metadata of exactly this version. If that is known to be damaged somewhere, all of it is
    /// read, to find out whether the members still have it between them.
    pub(super) async fn metadata_at(
        self: &Arc<Self>,
        key: &Key,
        stat: Stat,
    ) -> Result<Bytes, Refusal> {
        let range = if stat.is_damaged() { ByteRange::ALL } else { ByteRange::Nothing };
        let mut body = Body::new(&self.node, key.clone(), stat, range, Priority::Foreground);
        let read = async {
            let metadata = body.open().await?;
            while body.next_blocks().await?.is_some() {}
            Ok(metadata)
        };
        // A body asks one member at a time, and would spend a claim's whole time on one that hangs.
        self.node.hedged(read, || self.metadata_from_any(key, stat).map(|it| it.map(Ok))).await
    }

    /// Asks all members at once, unless the version is known to be damaged.
    async fn metadata_from_any(&self, key: &Key, stat: Stat) -> Option<Bytes> {
        let route = self.node.route(key).ok().filter(|_| !stat.is_damaged())?;
        let (range, opener) = (ByteRange::Nothing, Priority::Foreground.into());
        let ask =
            |seat| self.node.ask_once(&route, seat, Op::Open { key: key.clone(), range, opener });
        let mut answers = FuturesUnordered::from_iter(route.seats().map(ask));
        loop {
            if let Ok(Reply::Opened(Some(found), Some(contents))) = answers.next().await?
                && found.version == stat.version
            {
                return Some(contents.metadata);
            }
        }
    }
}
