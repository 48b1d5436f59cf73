//! Finding a name's current version: the highest of its registers that holds no tombstone.
//!
//! Nearly always that is its top, and takes one round trip (`tops.rs`). After a delete by id it lies
//! beneath tombstones, until they are dropped, and is found as a listing would find it.
//! A read that rests on a recent change takes a second look (`second_look.rs`).

use std::sync::Arc;

use cairn_map::{Epoch, Rule};
use cairn_store::{Key, Stat, Version};

use super::second_look::{MOST_LOOKS, Name, may_be_late};
use super::walk::one_name;
use crate::coordinator::quorum_read::{Finding, Goal};
use crate::counters::Event;
use crate::{Error, Registers, key};

impl Registers {
    /// Reads the current version of the name whose null version is at `null`. It may be a marker.
    pub(in crate::coordinator) async fn read_current(
        self: &Arc<Self>,
        null: &Key,
        goal: Goal,
    ) -> Result<Finding, Error> {
        for _ in 0..MOST_LOOKS {
            let floor = self.node.route(null).map_or(Epoch(0), |it| it.floor);
            let was_committed = self.committed.as_of_now(null);
            let Some(finding) = self.look(null, goal).await? else { continue };
            let shows_tags =
                matches!(goal, Goal::Contents { .. }) && self.obeys(Rule::SecondLookAtChangedTags);
            let is_unsure = |it: &Stat| {
                (shows_tags && it.version.step > 0)
                    || (!finding.is_unanimous
                        && may_be_late(&self.node.peek_map(), &finding.key, it)
                        && !was_committed(it.version))
            };
            let young = finding.holding.filter(|it| it.version.born_in() >= floor.0);
            let Some(stat) = young.filter(is_unsure) else {
                return Ok(finding);
            };
            self.node.counters.note(Event::SecondLook);
            let again = self.look(null, Goal::Stat).await;
            if matches!(&again, Ok(Some(it)) if it.is_still(&finding.key, stat.version)) {
                return Ok(finding);
            }
            again?;
        }
        Err(Error::Unavailable)
    }

    /// `None` if what it had found to be current was gone when it came to read that.
    async fn look(self: &Arc<Self>, null: &Key, goal: Goal) -> Result<Option<Finding>, Error> {
        if self.obeys(Rule::WriteBackTombstones) {
            let top = self.read_quorum(&key::top(null), goal).await?;
            let is_current = self.is_current(&top).await;
            if is_current == Ok(true) {
                return Ok(Some(top));
            }
            is_current?;
        }
        Box::pin(self.look_beneath_top(null, goal)).await
    }

    /// Whether a read of a name's top has found what a get may answer with.
    async fn is_current(self: &Arc<Self>, top: &Finding) -> Result<bool, Error> {
        let Finding { key, route, holding, .. } = top;
        Ok(match *holding {
            _ if key::is_top(key) => false,
            None => true,
            Some(Stat { object: None, .. }) => false,
            Some(Stat { version, .. }) => {
                self.knows_committed(route, key, version)
                    || !self.obeys(Rule::ExactHolders)
                    || Box::pin(self.read_quorum(key, Goal::Stat)).await?.is_still(key, version)
            }
        })
    }

    async fn look_beneath_top(
        self: &Arc<Self>,
        null: &Key,
        goal: Goal,
    ) -> Result<Option<Finding>, Error> {
        let mut name = Name::unseen(null.clone());
        let was_in_doubt = self.look_until_sure(&one_name(null), &mut name, 1).await?;
        let Some((register, info)) = name.current else {
            let route = self.node.route(null)?;
            let is_alike = route.doubt.is_some() || !was_in_doubt;
            return Ok(is_alike.then(|| Finding::of(null.clone(), route, None)));
        };
        let finding = self.read_quorum(&register, goal).await?;
        // Only the finding's route tells the caller of a doubt.
        if finding.is_still(&register, info.version)
            && (finding.route.doubt.is_some() || !was_in_doubt)
        {
            return Ok(Some(finding));
        }
        Ok(None)
    }
}

impl Finding {
    /// Whether it is `version` of `register`, or what conditional writes have made of that.
    fn is_still(&self, register: &Key, version: Version) -> bool {
        let put = |it: Version| (it.epoch, it.counter, it.writer);
        let follows = |it: Version| it >= version && put(it) == put(version);
        self.key == register
            && self.holding.is_some_and(|it| it.object.is_some() && follows(it.version))
    }
}
