//! Finding the failed puts that cover a later conditional one.
//!
//! A conditional put is placed above every version that it finds. So if it began after a version was
//! born, and stands beneath that, the version had failed.

use std::ops::ControlFlow;

use cairn_map::REPLICAS;
use cairn_store::{Key, Stat};

use crate::coordinator::tally::Tally;
use crate::message::{Op, Refusal};
use crate::route::{Route, Seat};
use crate::{Registers, VersionId, key};

impl Registers {
    /// Has the `asked` members dispute each such version of the name at `null`.
    pub async fn dispute_covering_puts(
        &self,
        route: &Route,
        asked: Vec<Seat>,
        null: &Key,
    ) -> Result<(), Refusal> {
        // Versions come from the top down. These are the young ones so far, and who has each.
        let (mut above, mut covering) = (Vec::<(u64, VersionId, (Seat, Stat))>::new(), Vec::new());
        let visit = |id, tally: &Tally| {
            let VersionId::Own(position) = id else { return ControlFlow::Continue(()) };
            let held = asked.iter().filter_map(|&seat| Some((seat, tally.holding(seat)?)));
            let held = Vec::from_iter(held.filter(|it| it.1.object.is_some()));
            if let Some(began) = held.iter().map(|it| it.1.version.epoch).min()
                && position.step > 0
            {
                covering.extend(above.extract_if(.., |&mut (born, ..)| born < began));
            }
            let born = tally.reports().flatten().map(|it| it.version.born_in()).max();
            let is_served = |(_, it): &(_, Stat)| !it.version.is_disputed();
            if let Some(born) = born.filter(|&it| it >= route.floor.0) {
                above.extend(held.into_iter().filter(is_served).map(|it| (born, id, it)));
            }
            ControlFlow::Continue(())
        };
        let heard = self.compare_name(route, asked.clone(), null, visit).await;
        if heard.len() < asked.len().min(REPLICAS / 2 + 1) {
            return Err(Refusal::Unreachable);
        }
        for (_, id, (seat, Stat { version, .. })) in covering {
            tracing::debug!(path = "covering-put-disputed");
            let key = key::register(null, id);
            self.node.ask_once(route, seat, Op::Dispute { key, version }).await?;
        }
        Ok(())
    }
}
