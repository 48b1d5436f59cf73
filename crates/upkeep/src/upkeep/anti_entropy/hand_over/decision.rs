//! What follows from the [facts](super::facts) about one entry. Nothing here reads a map or makes a call.

use cairn_map::Epoch;
use cairn_store::{Stat, Version};

use super::QUORUM;
use super::settle::Fate;
use crate::entry::{holds, is_later_conditional};

/// What the disk is to the partition of an entry.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Role {
    /// It has left, or is lost.
    Former,
    /// It was rolled back, and still has all that is below the floor.
    Member,
    /// It was rolled back so far that it may have values which were deleted below the floor.
    MemberPastFloor,
}

/// What has become of the bucket of an entry.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Bucket {
    Exists,
    /// And this entry is garbage, or a tombstone.
    IsRemoved,
    /// It is removed, and this entry is a value. Only a tombstone shows that to have been deleted.
    IsKept,
}

/// What the map says about an entry.
#[derive(Debug, Clone, Copy)]
pub struct Standing {
    pub role: Role,
    pub bucket: Bucket,
    pub is_below_floor: bool,
    /// Whether it is a value, or a tombstone above the horizon.
    pub counts: bool,
    pub is_lost_delete: bool,
    /// How many live members have lost their writes.
    pub members_to_refill: usize,
    /// Whether a member must ask the others before it keeps such a write.
    pub is_vetted: bool,
    /// False only where a simulation leaves out that rule.
    pub is_handed_over: bool,
}

/// What a look-up shows of an entry.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Glance {
    Stays,
    MayGo,
    /// It takes fenced calls.
    Unsure,
}

/// What follows from `theirs`, which the members were seen to have.
pub(super) fn at_a_glance(standing: &Standing, ours: Stat, theirs: &[Option<Stat>]) -> Glance {
    let &Standing { role, bucket, is_below_floor, .. } = standing;
    let any = |test: &dyn Fn(Stat) -> bool| theirs.iter().flatten().any(|&it| test(it));
    let unless_unsure = |is_sure, glance| if is_sure { glance } else { Glance::Unsure };
    let is_alive = any(&|it| it.version == ours.version);
    let is_on_two = holders(theirs, ours.version) >= QUORUM;
    let is_deleted = any(&|it| it.object.is_none() && it.version > ours.version);
    match (role, bucket) {
        // No member takes it, so it must not wait for one: their round may be waiting for it.
        (Role::Former, Bucket::IsRemoved) => Glance::MayGo,
        (Role::Former | Role::MemberPastFloor, Bucket::IsKept) if is_deleted => Glance::MayGo,
        (Role::Former, Bucket::IsKept) => Glance::Unsure,
        (Role::Member | Role::MemberPastFloor, Bucket::IsRemoved | Bucket::IsKept) => Glance::Stays,
        (Role::Former, Bucket::Exists)
            if standing.is_lost_delete
                && any(&|it| it.object.is_some() && it.version < ours.version) =>
        {
            Glance::Unsure
        }
        // Garbage counts again if the members turn out to have been rolled back. So one of them keeps
        // it until it has caught up, and any other disk until they have answered, and not only those
        // that have lost their writes.
        (Role::Member | Role::MemberPastFloor, _) if !standing.counts => Glance::Stays,
        (Role::Former, _) if !standing.counts => {
            let have_answered = theirs.len() >= QUORUM.max(standing.members_to_refill + 1);
            unless_unsure(have_answered, Glance::MayGo)
        }
        (Role::Member | Role::MemberPastFloor, _) if !is_below_floor => {
            let is_known =
                any(&|it| it.version >= ours.version && !may_be_made_void(it, ours.version));
            unless_unsure(is_known || !standing.is_vetted, Glance::Stays)
        }
        (Role::Member, _) => Glance::Stays,
        (Role::MemberPastFloor, _) if is_alive => Glance::Stays,
        (Role::MemberPastFloor, _) => unless_unsure(is_on_two, Glance::MayGo),
        // An object has to be read first, as an index knows nothing of rot that nobody has met.
        (Role::Former, _) => {
            let is_safe = ours.object.is_none() && is_on_two;
            unless_unsure(is_safe || !standing.is_handed_over, Glance::MayGo)
        }
    }
}

/// What else is known of an entry below the floor.
#[derive(Debug, Clone, Copy)]
pub struct Past {
    pub is_member: bool,
    /// Whether an operator may have given it up, and nothing shows a later write.
    pub is_given_up: bool,
    /// Whether it is a delete of a lost history, which the members have never had.
    pub is_lost_delete: bool,
}

/// What an entry below the floor is, going by a member that has settled that.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum BelowFloor {
    /// The member has it too.
    Alive,
    /// The member has a later value, which this one is to copy.
    TakeNewer(Stat),
    /// It may go once enough members have that later write, or else this one as salvaged.
    SecureNewer(Stat),
    /// It is handed over as a younger one is, but as disputed.
    GivenUp,
    /// It is handed over as a younger one is.
    LostDelete,
    /// It was deleted, or had failed.
    Dead,
}

pub(super) fn below_floor(past: Past, ours: Stat, theirs: Option<Stat>) -> BelowFloor {
    match theirs {
        Some(theirs) if theirs.version == ours.version => BelowFloor::Alive,
        Some(theirs) if theirs.version > ours.version => {
            match past.is_member && theirs.object.is_some() && !theirs.is_damaged() {
                true => BelowFloor::TakeNewer(theirs),
                false => BelowFloor::SecureNewer(theirs),
            }
        }
        _ if past.is_given_up => BelowFloor::GivenUp,
        Some(Stat { object: Some(_), version })
            if past.is_lost_delete && !is_later_conditional(version, ours.version) =>
        {
            BelowFloor::LostDelete
        }
        _ => BelowFloor::Dead,
    }
}

/// Whether a later conditional write has found a write absent, if `theirs` show that or the opposite.
pub(super) fn is_passed_over(ours: Version, theirs: &[Version]) -> Option<bool> {
    if theirs.iter().any(|&it| it >= ours) {
        return Some(false);
    }
    theirs.iter().any(|&it| is_later_conditional(it, ours)).then_some(true)
}

/// A write above the floor that a member has after its roll-back, and that the others still lack.
#[derive(Debug, Clone, Copy)]
pub struct LoneWrite {
    pub is_vetoed: bool,
    /// Whether it was offered to two voters, and could not be read.
    pub is_unreadable: bool,
    /// Whether an operator may have given it up. Otherwise a write that two voters lack has failed.
    pub is_given_up: bool,
    pub voters: usize,
    /// Whether a member has answered that has every write, or all that have not gone back are there.
    pub has_heard_enough: bool,
}

/// `None` until that can be told.
pub(super) fn fate_of(write: LoneWrite) -> Option<Fate> {
    if write.is_vetoed {
        return Some(Fate::MayGo);
    } else if write.is_unreadable {
        // The fault may pass. But a failed put would be made void, and no floor can pass it meanwhile.
        return Some(if write.is_given_up { Fate::Unsent } else { Fate::MayGo });
    }
    // With fewer than two voters it must not wait for votes, as the others wait for it. Nor need it: one
    // that has restarted asks all members about failed writes until it has compared with this disk.
    (write.voters < QUORUM && write.has_heard_enough).then_some(Fate::Stays)
}

/// How many of `theirs` are `version` or a higher one.
pub(super) fn holders(theirs: &[Option<Stat>], version: Version) -> usize {
    theirs.iter().filter(|&&it| holds(it, version)).count()
}

pub fn is_below(version: Version, floor: Epoch) -> bool {
    version.born_in() < floor.0
}

/// Whether a member may be making `version` void. That is a conditional write, and relies on there being
/// no copy on its way.
pub(super) fn may_be_made_void(theirs: Stat, version: Version) -> bool {
    theirs.is_damaged() && theirs.version.is_same_write(version)
}

#[cfg(test)]
mod tests {
    use cairn_store::{Birth, ObjectStat};

    use super::Bucket::{IsKept, IsRemoved};
    use super::Glance::{MayGo, Stays, Unsure};
    use super::Role::{Former, Member, MemberPastFloor};
    use super::*;

    /// Ours is always of epoch 5.
    fn tombstone(epoch: u64) -> Stat {
        Stat {
            version: Version { epoch, born: Birth::new(epoch), ..Version::default() },
            object: None,
        }
    }

    fn object(epoch: u64, damaged: bool) -> Stat {
        let object =
            ObjectStat { size_bytes: 1, attributes: Default::default(), damaged, position: 1 };
        Stat { object: Some(object), ..tombstone(epoch) }
    }

    fn value(epoch: u64) -> Stat {
        object(epoch, false)
    }

    /// It has replaced a value of epoch 4, after ours was born.
    fn conditional() -> Stat {
        Stat { version: Version { step: 1, born: Birth::new(6), ..value(4).version }, ..value(4) }
    }

    fn young(role: Role) -> Standing {
        Standing {
            role,
            bucket: Bucket::Exists,
            is_below_floor: false,
            counts: true,
            is_lost_delete: false,
            members_to_refill: 0,
            is_vetted: true,
            is_handed_over: true,
        }
    }

    fn old(role: Role) -> Standing {
        Standing { is_below_floor: true, ..young(role) }
    }

    #[test]
    fn what_a_look_up_shows() {
        let (ours, delete) = (value(5), tombstone(5));
        let [older, same, newer, rotten] = [value(4), ours, value(6), object(5, true)].map(Some);
        let expired = |role| Standing { counts: false, ..old(role) };
        let removed = |bucket, role| Standing { bucket, ..old(role) };
        let refilling = Standing { members_to_refill: 2, ..expired(Former) };
        let lost_delete = Standing { is_lost_delete: true, ..expired(Former) };
        let unvetted = Standing { is_vetted: false, ..young(Member) };
        let table: &[(Standing, Stat, &[Option<Stat>], Glance)] = &[
            // A disk that has left.
            (young(Former), ours, &[same, same, same], Unsure),
            (old(Former), ours, &[None, None, None], Unsure),
            (young(Former), delete, &[Some(delete), newer], MayGo),
            (young(Former), delete, &[Some(delete), older, None], Unsure),
            (young(Former), delete, &[Some(delete), Some(object(6, true))], Unsure),
            (expired(Former), delete, &[None, older], MayGo),
            (expired(Former), delete, &[None], Unsure),
            (refilling, delete, &[None, None], Unsure),
            (refilling, delete, &[None, None, None], MayGo),
            (lost_delete, delete, &[None, older], Unsure),
            (lost_delete, delete, &[None, newer], MayGo),
            (removed(IsRemoved, Former), delete, &[], MayGo),
            (removed(IsKept, Former), ours, &[None, None, None], Unsure),
            (removed(IsKept, Former), ours, &[same, same, same], Unsure),
            (removed(IsKept, Former), ours, &[None, Some(tombstone(4))], Unsure),
            (removed(IsKept, Former), ours, &[None, Some(tombstone(6))], MayGo),
            // A member, above the floor.
            (young(Member), ours, &[same], Stays),
            (young(MemberPastFloor), ours, &[None, newer], Stays),
            (young(Member), ours, &[older, None], Unsure),
            (young(Member), ours, &[rotten, None], Unsure),
            (unvetted, ours, &[None, None], Stays),
            // A member, below the floor.
            (old(Member), ours, &[None, None], Stays),
            (old(MemberPastFloor), ours, &[rotten, newer], Stays),
            (old(MemberPastFloor), ours, &[newer, newer], MayGo),
            (old(MemberPastFloor), ours, &[newer, None], Unsure),
            (old(MemberPastFloor), ours, &[None, None], Unsure),
            (expired(MemberPastFloor), delete, &[None, None], Stays),
            (removed(IsRemoved, MemberPastFloor), delete, &[None, None], Stays),
            (removed(IsKept, Member), ours, &[None, None], Stays),
            (removed(IsKept, MemberPastFloor), ours, &[None, None], Stays),
            (removed(IsKept, MemberPastFloor), ours, &[None, newer], Stays),
            (removed(IsKept, MemberPastFloor), ours, &[None, Some(tombstone(6))], MayGo),
        ];
        for (standing, ours, theirs, expected) in table {
            assert_eq!(at_a_glance(standing, *ours, theirs), *expected, "{standing:?} {theirs:?}");
        }
    }

    #[test]
    fn what_a_settled_member_shows() {
        use BelowFloor::{Alive, Dead, GivenUp, LostDelete, SecureNewer, TakeNewer};
        let former = Past { is_member: false, is_given_up: false, is_lost_delete: false };
        let member = Past { is_member: true, ..former };
        let given_up = Past { is_given_up: true, ..former };
        let lost_delete = Past { is_lost_delete: true, ..former };
        for (past, ours, theirs, expected) in [
            (former, value(5), Some(object(5, true)), Alive),
            (former, value(5), Some(value(6)), SecureNewer(value(6))),
            (member, value(5), Some(value(6)), TakeNewer(value(6))),
            (member, value(5), Some(object(6, true)), SecureNewer(object(6, true))),
            (member, value(5), Some(tombstone(6)), SecureNewer(tombstone(6))),
            (former, value(5), None, Dead),
            (member, value(5), Some(value(4)), Dead),
            (given_up, value(5), None, GivenUp),
            (given_up, value(5), Some(value(4)), GivenUp),
            (given_up, value(5), Some(tombstone(6)), SecureNewer(tombstone(6))),
            (lost_delete, tombstone(5), Some(value(4)), LostDelete),
            (lost_delete, tombstone(5), Some(conditional()), Dead),
            (lost_delete, tombstone(5), None, Dead),
        ] {
            assert_eq!(below_floor(past, ours, theirs), expected, "{past:?} {theirs:?}");
        }
    }

    #[test]
    fn what_the_others_show_of_a_restored_write() {
        let [older, ours, passing] = [value(4), value(5), conditional()].map(|it| it.version);
        for (theirs, expected) in [
            (&[][..], None),
            (&[older, older], None),
            (&[older, passing], Some(true)),
            (&[passing, ours], Some(false)),
        ] {
            assert_eq!(is_passed_over(ours, theirs), expected, "{theirs:?}");
        }
    }

    #[test]
    fn what_becomes_of_a_restored_write_that_the_others_lack() {
        let write = LoneWrite {
            is_vetoed: false,
            is_unreadable: false,
            is_given_up: false,
            voters: 2,
            has_heard_enough: true,
        };
        let given_up = LoneWrite { is_unreadable: true, is_given_up: true, ..write };
        for (write, expected) in [
            (write, None),
            (LoneWrite { is_vetoed: true, ..write }, Some(Fate::MayGo)),
            (LoneWrite { is_unreadable: true, ..write }, Some(Fate::MayGo)),
            (given_up, Some(Fate::Unsent)),
            (LoneWrite { is_vetoed: true, ..given_up }, Some(Fate::MayGo)),
            (LoneWrite { voters: 1, ..write }, Some(Fate::Stays)),
            (LoneWrite { voters: 1, has_heard_enough: false, ..write }, None),
        ] {
            assert_eq!(fate_of(write), expected, "{write:?}");
        }
    }
}
