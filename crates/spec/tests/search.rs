//! Exhaustive searches: with every rule they find nothing, and without any one they find a fault.

use std::collections::{BTreeSet, HashMap};
use std::hash::{BuildHasher, RandomState};

use cairn_map::Rule;
use cairn_spec::Allow::*;
use cairn_spec::Request::*;
use cairn_spec::{Bounds, World, suite};
use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_xoshiro::Xoshiro256PlusPlus;
use stateright::Model;

fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8))
}

#[test]
fn the_promises_hold_in_every_state_of_the_quick_suite() {
    for bounds in suite::quick() {
        let outcome = bounds.search(threads());
        println!("{bounds:?}: {} states", outcome.states);
        if let Some(counterexample) = outcome.counterexample {
            panic!("{counterexample}");
        }
    }
}

/// Bounds within which `rule` matters. A new rule does not compile until it has some.
fn bounds_for(rule: Rule) -> Option<Bounds> {
    Some(match rule {
        Rule::ReadRepair => Bounds::new(&[Put, Get], &[]),
        Rule::Fencing => Bounds::new(&[Put], &[Move]),
        Rule::DurableVersions => Bounds::new(&[Put, Get], &[Crash, Crash]),
        Rule::JointQuorums => Bounds::new(&[Put], &[Move, MarkBehind]),
        Rule::UnsyncedDoNotVote => Bounds::new(&[Put], &[MarkBehind, RollBack]),
        Rule::BehindRecords => Bounds::new(&[Put], &[Destroy, Destroy]),
        Rule::Seal => Bounds::new(&[Delete], &[Seal, MarkBehind]),
        Rule::Reservations => Bounds::new(&[Delete, Put], &[Fail]),
        Rule::ReadsNeedEverySeat => Bounds::new(&[Put, Get], &[Destroy, Destroy]),
        Rule::CompleteRounds => Bounds::new(&[Put], &[MarkBehind, RollBack]),
        Rule::OldDisks => Bounds::new(&[Put], &[Restore, Restore]),
        Rule::DeletedValuesAreDropped => Bounds::new(&[Delete], &[Seal, Restore]),
        Rule::LoneMembersAreUnmarked => Bounds::new(&[Put, GetAlone], &[MarkBehind]),
        Rule::LoneReadsAskTheRegistry => Bounds::new(&[Put, GetAlone], &[MarkBehind, Lag]),
        Rule::LoneVersionsAreCommitted => Bounds::new(&[Put, GetAlone], &[]),
        Rule::SettlingNeedsEverySeat => Bounds::new(&[Put, Settle, GetAlone], &[]),
        Rule::OnlySettledVersionsSkipTheJoiner => Bounds::new(&[Put, Get], &[Move]),
        // This takes a million states, and is in the deep suite. `stories.rs` misses it.
        Rule::SettlingInOneEpoch => return None,
        // The model's registry is never restored. The simulator's `lone_members` tests miss this.
        Rule::LoneReadsNeedAVouchedRegistry | Rule::LoneReadsHearTheNodes => return None,
        // These take four faults or more, too many for a quick search. `stories.rs` misses them.
        Rule::JoinersAreHeard | Rule::FormerMembersAreHeard | Rule::HandOver => return None,
        // These are missed in `conditional.rs`, and the last in the simulator's `conditions` tests.
        Rule::Claims
        | Rule::ConfirmedClaims
        | Rule::FreshBallots
        | Rule::BornEpochs
        | Rule::StepFromFloor
        | Rule::Horizon
        | Rule::ClaimsExpire
        | Rule::ExpiredClaimsSought
        | Rule::OnlyYoungClaimsAreLifted
        | Rule::Withdrawals
        | Rule::ConfirmedWithdrawals
        | Rule::FailedPutsFirst
        | Rule::RenewedReservations
        | Rule::ResentWritesAreBornAnew
        | Rule::FailedPutsBeforeEachBirth
        | Rule::RestoredWritesAreVetted
        | Rule::FailedPutsInEachEpoch
        | Rule::ClaimedVoids => return None,
        // In the model a disk hands over and forgets in one step. The simulator's `erasing` tests miss this.
        Rule::HandOversAreRechecked => return None,
        // No machine of the model is turned back. The simulator's `roll_backs` tests miss this.
        Rule::WitnessesConfirm => return None,
        // The model's roll-backs are noticed or silent by choice. The same tests miss this.
        Rule::FlushesAreNoted => return None,
        // The model has one history of the map. The simulator's `restored` tests miss these.
        Rule::Vows | Rule::Probation => return None,
        // And its `two_histories` tests miss this.
        Rule::OneHistory => return None,
        // The model has no uploads. The simulator's `failed_completions` tests miss this.
        Rule::CompletionsBeforeFloors => return None,
        // Nor does its registry restart. The simulator's `registry_runs` tests miss these.
        Rule::RegistryRuns | Rule::UnvouchedDisks | Rule::UnvouchedSurvivors => return None,
        // The model of conditional writes misses these.
        Rule::LocksAreReadUnderTheClaim | Rule::UnchangedLocksAreWritten => return None,
        // Neither model has clocks or settings. The simulator's `locks` tests miss these.
        Rule::RetentionByClusterTime | Rule::BucketLocksFence | Rule::LocksKeepVersioning => {
            return None;
        }
        // The model has no buckets. The simulator's `catalogs` tests miss this.
        Rule::Catalogs => return None,
        // Nor has it lifecycle rules. The simulator's `lifecycle` tests miss these.
        Rule::ExpiryByClusterTime
        | Rule::ExpiryByTheCount
        | Rule::LifetimesAreAgreed
        | Rule::ExpiryIsConditional
        | Rule::OnlyNoncurrentExpire
        | Rule::NoncurrentSinceShown
        | Rule::ExpiryCountsNewerVersions
        | Rule::OnlyLoneMarkersExpire
        | Rule::MarkersExpireLast
        | Rule::EveryRemovalIsFinished
        | Rule::NoExpiryInDoubt
        | Rule::ExpiryChecksItsRules
        | Rule::LifecycleBarrier
        | Rule::WithdrawnExpiriesAreDropped => return None,
        // Nor a change feed. The simulator's `feed` tests miss these.
        Rule::FeedHoldsTheFloor
        | Rule::FeedFollowsTheSeat
        | Rule::FeedIsOwedAfterPulls
        | Rule::FeedSearchesItsIndex
        | Rule::FeedChoosesByBirth
        | Rule::FeedReadsAtQuorum
        | Rule::FeedAwaitsItsOwnEntry
        | Rule::ExpiryAwaitsTheSecondSite => return None,
        // The model has one register for a name. The simulator's `versions` tests miss these.
        Rule::ReserveByName
        | Rule::WriteBackTombstones
        | Rule::AskDeeper
        | Rule::SecondLook
        | Rule::SecondLookAtChangedTags
        | Rule::ExactHolders
        | Rule::SettleBeforeDeletes
        | Rule::SettleBeforeConditions
        | Rule::RememberEveryPut
        | Rule::StepFromCurrent
        | Rule::Nonce
        | Rule::StepFromModeChange
        | Rule::ModeBarrier
        | Rule::NoResendAcrossModes
        | Rule::VetHandOversByName
        | Rule::NullIsNotLifted
        | Rule::VersioningInCatalogs => return None,
    })
}

#[test]
fn every_rule_is_needed() {
    for rule in Rule::ALL {
        let Some(bounds) = bounds_for(rule) else { continue };
        assert!(bounds.search(threads()).counterexample.is_none(), "{rule:?} is not to blame");
        let outcome = Bounds { omitted: Some(rule), ..bounds }.search_for_shortest(1);
        let Some(counterexample) = outcome.counterexample else { panic!("{rule:?} is not missed") };
        println!("without {rule:?}, after {} states: {counterexample}", outcome.states);
    }
}

#[test]
fn states_that_hash_alike_have_successors_that_hash_alike() {
    let (hasher, mut random) = (RandomState::new(), Xoshiro256PlusPlus::seed_from_u64(1));
    let mut met_again = 0;
    for bounds in suite::quick().into_iter().chain(suite::deep()) {
        let mut seen = HashMap::new();
        for _ in 0..200 {
            let (mut world, mut path) = (World::new(&bounds), Vec::new());
            for _ in 0..30 {
                let (hash, steps) = (hasher.hash_one(&world), bounds.next_steps(&world));
                let hashes = steps.iter().map(|(_, next)| hasher.hash_one(next));
                let hashes: BTreeSet<_> = hashes.filter(|&next| next != hash).collect();
                let (first, expected) = seen.entry(hash).or_insert((path.clone(), hashes.clone()));
                assert!(hashes == *expected, "{bounds:?} after {first:?} and after {path:?}");
                met_again += usize::from(*first != path);
                let Some((action, next)) = steps.choose(&mut random).cloned() else { break };
                path.push(action);
                world = next;
            }
        }
    }
    assert!(met_again > 10_000, "only {met_again} states were compared");
}
