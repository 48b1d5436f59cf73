//! Keeping a version's age when the one above it expires first.
//!
//! A version's days count from the one above it. If rules give that one fewer days, the next above is
//! younger, and with a key that keeps being overwritten it always will be. So before versions expire, the
//! disk that proposes it notes since when the one beneath them, their *heir*, has been covered.
//!
//! A client could make the heir current again, by deleting all above it. So a note names a *witness* above
//! the heir, and holds only while that exists. It passes to the next witness while both exist.

use cairn_store::Key;
use futures::future::try_join_all;

use crate::Housekeeping;
use crate::coordinator::{Due, OldVersions, Proposal};
use crate::message::Refusal;
use crate::notes::{self, Cover};
use crate::policy::tuning::INDEX_PAGE_COST;
use crate::{Error, ObjectInfo, key};

impl Housekeeping {
    /// Carries it out, and says how many versions have expired.
    pub(super) async fn expire(&self, proposal: &Proposal) -> Result<usize, Error> {
        let (null, mut noted_ms) = (&proposal.null, None);
        if let Due::Versions(old) = &proposal.due {
            if let Some(heir) = &old.noted_for {
                noted_ms = self.cover_of(null, heir).await.and_then(|it| it.beneath(&old.beneath));
            }
            self.pass_on_cover(null, old).await?;
        }
        self.coordinator.expire(proposal, noted_ms).await
    }

    /// One that cannot be read only makes expiry late.
    pub(super) async fn cover_of(&self, null: &Key, heir: &ObjectInfo) -> Option<Cover> {
        let name = key::register(null, heir.version_id);
        let cover: Cover = notes::read_one(&self.replica.store, &name).await.ok()??;
        (cover.heir == heir.position().to_bytes()).then_some(cover)
    }

    async fn pass_on_cover(&self, null: &Key, old: &OldVersions) -> Result<(), Error> {
        let Some((heir, going)) = old.heir.as_ref().zip(old.versions.last()) else { return Ok(()) };
        let cover = self.cover_of(null, heir).await;
        if cover.is_some_and(|it| it.beneath(&old.beneath).is_some()) {
            return Ok(());
        }
        let noted_ms = cover.and_then(|it| it.beneath(going));
        let since = self.coordinator.covered_since_ms(null, [&old.beneath, going], noted_ms);
        let Some(since_ms) = Box::pin(since).await? else { return Ok(()) };
        let (store, name) = (&self.replica.store, key::register(null, heir.version_id));
        let [heir, witness] = [heir, &old.beneath].map(|it| it.position().to_bytes());
        let last = notes::read_one::<Cover>(store, &name).await.ok().flatten();
        let cover =
            Cover { sequence: last.map_or(1, |it| it.sequence + 1), heir, witness, since_ms };
        // Expiry must go on even so, as it is what makes room.
        if let Err(error) = notes::write(store, &name, &cover).await {
            tracing::debug!("a version's days begin again, as they cannot be noted: {error}");
        }
        Ok(())
    }

    /// Drops the notes of versions that this disk no longer has.
    pub(super) async fn drop_spent_covers(&self) -> Result<(), Refusal> {
        let (store, mut next) = (&self.replica.store, Some(notes::start::<Cover>()));
        while let Some(start) = next {
            let page;
            (page, next) = notes::page::<Cover>(store, start).await?;
            let mut spent = Vec::new();
            for (register, _) in page {
                if store.stat(register.clone()).await?.is_none_or(|it| it.object.is_none()) {
                    spent.push(async move { notes::forget::<Cover>(store, &register).await });
                }
            }
            try_join_all(spent).await?;
            self.node.env.runtime.sleep(INDEX_PAGE_COST).await;
        }
        Ok(())
    }
}
