//! Keeping the last good value of a key whose newer version has no good copy.
//!
//! The newer one may have been acknowledged, so the key must read as an error. But it may also have
//! been a put that failed, and then the older value is the true one. So before a round writes the
//! loss over that value, it gives the bytes a second key in the same partition. A get that will
//! take a possibly stale answer is served from there, until the key is written again.

use std::sync::Arc;

use cairn_disk::Priority;
use cairn_store::{Header, Key, Reader, Span, Stat, Version};

use super::Replica;
use crate::key::{self, Kind};
use crate::message::Refusal;
use crate::route::Route;
use crate::{Body, pieces};

impl Replica {
    /// Keeps each piece that `reader` can read as a scrap of `value`, unless an earlier try has.
    async fn scrap(
        self: &Arc<Self>,
        route: &Route,
        (key, value): (&Key, Stat),
        reader: &Reader,
    ) -> Result<(), Refusal> {
        let mut offset = None;
        loop {
            let piece = pieces::read_from(reader, offset).await?;
            if let Some(bytes) = piece.clone()
                && pieces::read_scrap(&self.store, key, |it| pieces::is_scrap_of(it, value), offset)
                    .await?
                    .is_none_or(|it| it.len() < bytes.len())
            {
                let (header, body) = pieces::scrap((key, value), offset, bytes, route.epoch);
                let put = |_: &Route| self.store.put_at(Priority::Background, header, body);
                self.handler(route)?.admit(key, put).await?.await?;
            }
            offset = pieces::next(reader, offset, piece.as_ref())?;
            if offset.is_none() {
                return Ok(());
            }
        }
    }

    /// Sets aside what this disk has of `key`, if that is older than `lost`. A value with gaps is
    /// completed from the other members. Or else it is kept as it is, since the fault may pass, and its
    /// pieces as scraps for whichever disk comes last.
    pub async fn salvage(
        self: &Arc<Self>,
        route: &Route,
        key: &Key,
        lost: Version,
    ) -> Result<(), Refusal> {
        let Some(reader) = self.store.open(key.clone()).await? else { return Ok(()) };
        let stat @ Stat { version, object } = *reader.stat();
        // A damaged copy of the lost write itself is no earlier value.
        let is_useless = stat.is_lost()
            || self.damage.withholds(key, &stat)
            || (stat.is_damaged() && version.is_same_write(lost));
        if !key::is_salvaged(key) || is_useless || version >= lost {
            return Ok(());
        }
        let (store, salvage) = (&self.store, key::as_kind(key, Kind::Salvage));
        let handler = self.handler(route)?;
        let kept = match object {
            Some(_) if stat.is_damaged() => {
                // The round has asked for room only for the lost value, which may be far shorter.
                let kept_bytes = self.headroom_bytes(&self.node.config) / 2;
                if store.free_bytes() < 2 * stat.size_bytes() + kept_bytes {
                    return Err(Refusal::Full);
                }
                self.scrap(route, (key, stat), &reader).await?;
                let body = Body::whole(&self.node, key, stat, Priority::Background);
                match Box::pin(self.stage(store, salvage.clone(), stat, None, body)).await {
                    Err(Refusal::Damaged | Refusal::Missing) => {
                        // An older value that can be read keeps its place.
                        let is_taken = store.stat(salvage.clone()).await?.is_some_and(is_readable);
                        let place = if is_taken { key::spare(key, version) } else { salvage };
                        let (to, from) = ((place.clone(), version), (key.clone(), version));
                        handler.admit(&place, |_| store.link_as_it_is(to, from)).await?.await?;
                        self.report_damage(place);
                        return Ok(());
                    }
                    staged => {
                        let submit = staged?;
                        handler.admit(&salvage, |_| submit(store)).await?
                    }
                }
            }
            Some(_) => {
                let header = header_for(salvage.clone(), &reader).await?;
                handler
                    .admit(&salvage, |_| store.link(header, vec![(key.clone(), version)]))
                    .await?
            }
            // Or a member that missed the delete would offer the value that was deleted.
            None => handler.admit(&salvage, |_| store.delete(salvage.clone(), version)).await?,
        };
        kept.await?;
        tracing::warn!(path = "salvaged", "kept the value of {key:?} before its loss");
        self.spread(route, &salvage, version, self.disk).await;
        Ok(())
    }

    /// Makes the value at `spare`, which has been found intact, the one at `salvage` if it is newer.
    pub async fn promote_spare(
        self: &Arc<Self>,
        spare: &Key,
        salvage: &Key,
    ) -> Result<(), Refusal> {
        let route = self.node.route(spare)?;
        let reader = self.store.open(spare.clone()).await?.ok_or(Refusal::Missing)?;
        let (header, version) =
            (header_for(salvage.clone(), &reader).await?, reader.stat().version);
        let link = |_: &Route| self.store.link(header, vec![(spare.clone(), version)]);
        self.handler(&route)?.admit(salvage, link).await?.await?;
        self.spread(&route, salvage, version, self.disk).await;
        Ok(())
    }
}

/// The header that gives the value of `reader` to `key`.
async fn header_for(key: Key, reader: &Reader) -> Result<Header, Refusal> {
    let Stat { version, object } = *reader.stat();
    let attributes = object.ok_or(Refusal::Missing)?.attributes;
    let span = Span { range: 0..0, metadata: true, priority: Priority::Background };
    let metadata = reader.read(span).await?.metadata.unwrap_or_default();
    Ok(Header { key, version, attributes, metadata })
}

/// Whether it is a value that is not known to be damaged.
pub fn is_readable(stat: Stat) -> bool {
    stat.object.is_some_and(|it| !it.damaged)
}
