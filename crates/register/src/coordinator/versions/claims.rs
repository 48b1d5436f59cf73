//! Where a conditional write goes among a name's versions, and deleting one by its id.

use std::sync::Arc;

use bytes::Bytes;
use cairn_map::{Rule, Versioning};
use cairn_store::{Attributes, Key, Stat, Version};

use super::walk::{Next, Walk, one_name};
use crate::coordinator::conditional::{above_the_floor, next_step};
use crate::coordinator::dating::Dating;
use crate::coordinator::quorum_read::Finding;
use crate::coordinator::reserve::Author;
use crate::coordinator::tally::{Holding, version};
use crate::extension::ObjectExtension;
use crate::{Error, Position, Registers, VersionId, key};

/// Where a write goes.
#[derive(Clone, Copy)]
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct Placement {
    /// Which register of its name.
    pub id: VersionId,
    /// Its version in that register.
    pub version: Version,
    pub dating: Dating,
    /// The mode under which that was decided.
    pub versioning: Versioning,
}

/// The attributes, so far without a date, and the metadata of a delete marker.
pub fn marker() -> (Attributes, Bytes) {
    let extension = ObjectExtension::marker().into();
    (Attributes { extension, ..Attributes::default() }, Bytes::new())
}

impl Registers {
    /// The register and the version that come directly after `current`, so that any plain write which
    /// overlaps this one is the later. `null` is what the null version had just before that was read.
    pub(in crate::coordinator) async fn place_above(
        self: &Arc<Self>,
        ballot: Version,
        current: &Finding,
        null: &Finding,
    ) -> Result<(VersionId, Version), Error> {
        let (name, route) = (key::null_of(&current.key), &current.route);
        let mut base = current.position();
        // A write that no member has may turn up yet, and must stay beneath this one.
        if route.versioning.has_versions() && self.obeys(Rule::StepFromModeChange) {
            // Its search for such writes may have been before they began, and they may yet be read.
            if ballot.epoch < route.unseen_before.0 {
                return Err(Error::Unavailable);
            }
            base = base.max(Some(Position { epoch: route.unseen_before.0, ..Position::default() }));
        }
        let base = base.unwrap_or_default();
        if route.versioning != Versioning::Enabled {
            let mut below = version(&null.holding).unwrap_or_default().max(base.to_version());
            // Members may still have tombstones from below the floor, which they report as absence.
            if null.holding.is_none_or(|it| it.object.is_none()) && self.obeys(Rule::StepFromFloor)
            {
                below = below.max(above_the_floor(&null.route));
            }
            return Ok((VersionId::Null, Version { born: ballot.born, ..next_step(below) }));
        } else if !self.obeys(Rule::StepFromCurrent) {
            return self.choose_version(&name, Author::Claim).await.map(|it| (it.id, it.version));
        }
        let nonce = if self.obeys(Rule::Nonce) { self.node.env.runtime.random() as u32 } else { 0 };
        let position =
            Position { step: base.step.checked_add(1).ok_or(Error::Damaged)?, nonce, ..base };
        let level = self.node.peek_map().active_level();
        // The position orders it. Its version is of this epoch, so that no floor has passed that.
        Ok((key::id_of_write(&name, route.versioning, position, level)?, ballot))
    }

    /// What the version of a name holds that `is_wanted`, of those with ids.
    pub(in crate::coordinator) async fn find_version(
        self: &Arc<Self>,
        null: &Key,
        is_wanted: impl Fn(Stat) -> bool,
    ) -> Result<Holding, Error> {
        let mut found = None;
        let visit = |register: Key, stat| {
            found = Some(stat).filter(|&it| key::is_version(&register) && is_wanted(it));
            Ok(if found.is_some() { Next::Stop } else { Next::Older })
        };
        self.walk(one_name(null), Walk::default(), visit).await?;
        Ok(found)
    }
}
