//! The protocol's rules by name, so that tests can show that each one is needed.

use serde::{Deserialize, Serialize};

/// A rule that a simulation can switch off, with [`Map::omitting`](crate::Map::omitting).
///
/// None is left out by default, as each omission breaks a promise. Only tests leave one out, to
/// show that they would notice, and there is no other gain to measure. See
/// `journal/simulating-the-cluster.md`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Rule {
    /// A get whose replicas disagree writes the newer version to a quorum before it answers.
    ReadRepair,
    /// A replica refuses requests from an earlier epoch of the partition.
    Fencing,
    /// A replica reports only versions that are durable.
    DurableVersions,
    /// During a move, a quorum is two of the previous three and two of the next three.
    JointQuorums,
    /// A disk that opens after a crash does not vote until a round gives it its vote back.
    UnsyncedDoNotVote,
    /// A member that has not flushed a write is put on record before the write is acknowledged.
    BehindRecords,
    /// The same, before a read shows the write.
    ReadsNeedEverySeat,
    /// A disk gets its vote back from some of its peers only if they must have every write.
    CompleteRounds,
    /// A disk that was joining counts among those that may have the last copy of a write.
    JoinersAreHeard,
    /// So does a former member that has yet to hand over, once a member has lost its writes.
    FormerMembersAreHeard,
    /// Commits with versions from sealed epochs are refused.
    Seal,
    /// A disk that lacks something that it was known to hold is put on record as rolled back.
    OldDisks,
    /// A write is acknowledged or shown only once its node has durably noted the disk's flush count.
    FlushesAreNoted,
    /// A disk that was rolled back past the floor drops deleted values before it shows any.
    DeletedValuesAreDropped,
    /// A disk forgets its keys, or is erased, only once the members have them.
    HandOver,
    /// Just before that it reads the map, to see that nothing has happened to those members since.
    HandOversAreRechecked,
    /// A quorum that the third member does not bear out checks that it has not been turned back.
    WitnessesConfirm,
    /// A replica acknowledges a write only once its node cannot forget the map that it rests on.
    Vows,
    /// A disk gives the map the buckets, removals, revocations and withdrawals that the map has forgotten.
    Catalogs,
    /// The end of a move changes who makes a quorum only once it is ratified.
    Probation,
    /// A quorum of voters knows a write's version before anything is written under it.
    Reservations,
    /// A conditional write is agreed on as a claim, which gets do not see, before it is committed.
    Claims,
    /// A claim counts only if no higher ballot has been reserved by the time it is durable.
    ConfirmedClaims,
    /// A claim is confirmed and committed only in the epoch of its ballot.
    FreshBallots,
    /// The seal and the floor judge a conditional write by the epoch in which it is committed.
    BornEpochs,
    /// A conditional write on an absent key sorts above every tombstone below the floor.
    StepFromFloor,
    /// A claim from below the floor is not finished on an absent key, which may have been deleted.
    ClaimsExpire,
    /// Before such a claim is dropped, every member is asked whether it has committed it.
    ExpiredClaimsSought,
    /// An expired claim steps from the new floor only if that has not passed its first ballot.
    OnlyYoungClaimsAreLifted,
    /// A conditional write first brings to light, or fences off, the plain writes that have failed.
    FailedPutsFirst,
    /// A commit that is sent again in a new epoch is first reserved again.
    RenewedReservations,
    /// A partial write is made void by way of a claim, so that no conditional write is passed over.
    ClaimedVoids,
    /// A disk that was rolled back shows no write that the others lack until it has asked them.
    RestoredWritesAreVetted,
    /// A conditional write looks for failed writes again if its ballot is of a later epoch.
    FailedPutsInEachEpoch,
    /// The floor passes the completion of an upload only once that has been finished.
    CompletionsBeforeFloors,
    /// A tombstone counts until a second floor has passed whatever it may have replaced.
    Horizon,
    /// A node that went down together with the registry opens no disk until every node has been heard.
    RegistryRuns,
    /// Its disks then get their votes back only from a peer with no mark, or from all members.
    UnvouchedDisks,
    /// A claim whose parts cannot be linked is freed before its proposer says that nothing was written.
    Withdrawals,
    /// It says so only if no higher ballot has been reserved by then.
    ConfirmedWithdrawals,
    /// A disk that went down together with the registry is in doubt if both its peers lose their writes.
    UnvouchedSurvivors,
    /// Under a rebuilt map, a disk stays closed if another history has written to one of its partitions.
    OneHistory,
    /// Only a member with no mark answers a read by itself.
    LoneMembersAreUnmarked,
    /// The registry must show afterwards that it still has none, in the same epoch.
    LoneReadsAskTheRegistry,
    /// That registry must not have restarted since it was vouched for.
    LoneReadsNeedAVouchedRegistry,
    /// It answers only with absence, or with a version that is known to be committed.
    LoneVersionsAreCommitted,
    /// A member takes its version as committed only once each seat has it or is marked as behind.
    SettlingNeedsEverySeat,
    /// Those answers and marks are all of one epoch.
    SettlingInOneEpoch,
    /// A put of a version goes above every counter that was reserved for its name.
    ReserveByName,
    /// A read of a name writes back the tombstones that it passes, and not only its answer.
    WriteBackTombstones,
    /// A member that stopped at a version which is deleted elsewhere is asked for those beneath it.
    AskDeeper,
    /// A read that rests on a tombstone, or on a null version of an earlier mode, which it did not
    /// know to be committed, reads once more.
    SecondLook,
    /// So does a get whose answer has been rewritten, perhaps after it ceased to be current.
    SecondLookAtChangedTags,
    /// A member with a newer version of a name does not count as having an older one.
    ExactHolders,
    /// A delete by id first settles the failed puts of its name.
    SettleBeforeDeletes,
    /// So do a conditional write and a change of tags.
    SettleBeforeConditions,
    /// A voter remembers an unfinished put of a version even after a later put of its name.
    RememberEveryPut,
    /// A conditional put takes the id directly above the version that it read.
    StepFromCurrent,
    /// That id ends in a random number, so that no id is used twice.
    Nonce,
    /// It is no lower than the epoch of the last change of versioning.
    StepFromModeChange,
    /// A change of versioning is answered only when a quorum of every partition has it.
    ModeBarrier,
    /// A write that meets a change of versioning fails, and is not sent again.
    NoResendAcrossModes,
    /// A former member drops a version that the members lack, if its name has one born later.
    VetHandOversByName,
    /// Making a partial write void never lifts a null version above one with an id.
    NullIsNotLifted,
    /// A disk flushes a bucket's mode of versioning before it takes a write in that mode.
    VersioningInCatalogs,
    /// One member does not answer alone if a node in reach has seen more than the registry has.
    LoneReadsHearTheNodes,
    /// A read does without the joining disk, or a silent member that has no mark, only if a member has settled the version.
    OnlySettledVersionsSkipTheJoiner,
    /// Lifecycle rules judge ages by the lower median of several clocks.
    ExpiryByClusterTime,
    /// They, aborts of uploads and the ends of locks also wait for the count of the time.
    ExpiryByTheCount,
    /// A short day or lifetime of uploads counts only if other nodes have it too.
    LifetimesAreAgreed,
    /// A version expires only if a quorum has it just as the disk that judged it did.
    ExpiryIsConditional,
    /// A noncurrent version expires only while the version exists that its age counts from.
    OnlyNoncurrentExpire,
    /// Its days count from when a quorum had the version above it, and not from that one's date.
    NoncurrentSinceShown,
    /// The newer versions that a rule keeps are counted again under the claim.
    ExpiryCountsNewerVersions,
    /// A current marker expires only if, under the claim, no other version is left.
    OnlyLoneMarkersExpire,
    /// Its tombstone is sent only once those of the versions beneath it are committed.
    MarkersExpireLast,
    /// Whoever finishes the claim of an expiry deletes each of its versions.
    EveryRemovalIsFinished,
    /// Nothing expires in a partition that is in doubt.
    NoExpiryInDoubt,
    /// An expiry is proposed only if its rules still stand in the epoch of its ballot.
    ExpiryChecksItsRules,
    /// A change of lifecycle rules is answered only when a quorum of every partition has it.
    LifecycleBarrier,
    /// An interrupted expiry is not finished once its rules have been replaced.
    WithdrawnExpiriesAreDropped,
    /// A delete by id judges the lock that it finds under its ballot, and not one from before.
    LocksAreReadUnderTheClaim,
    /// A lock is written even if the version has it already, which ends any failed request to lift it.
    UnchangedLocksAreWritten,
    /// A retention has ended only once several clocks say so.
    RetentionByClusterTime,
    /// A change of a bucket's lock begins an epoch in every partition, as one of its versioning does.
    BucketLocksFence,
    /// The versioning of a bucket with a lock is enabled, whatever is asked or recalled.
    LocksKeepVersioning,
    /// A plain write that is sent again in a new epoch is born in that one.
    ResentWritesAreBornAnew,
    /// A conditional write is born only in an epoch in which puts above it were sought, whoever commits it.
    FailedPutsBeforeEachBirth,
    /// A partition's owner settles a seal only once the feed has what it owes.
    FeedHoldsTheFloor,
    /// That duty belongs to one seat, and not to whichever member is well.
    FeedFollowsTheSeat,
    /// What is owed includes all that the round has copied.
    FeedIsOwedAfterPulls,
    /// An owner searches its index for the writes that it has not watched.
    FeedSearchesItsIndex,
    /// A write counts as above the floor by its birth, and not by its version's epoch.
    FeedChoosesByBirth,
    /// Only what a quorum read has returned is reported.
    FeedReadsAtQuorum,
    /// A key stays owed until that is as high as the owner's own entry.
    FeedAwaitsItsOwnEntry,
    /// A version expires only once each second site of its bucket has answered that it has it.
    ExpiryAwaitsTheSecondSite,
}

impl Rule {
    /// Every rule.
    pub const ALL: [Self; 96] = [
        Self::ReadRepair,
        Self::Fencing,
        Self::DurableVersions,
        Self::JointQuorums,
        Self::UnsyncedDoNotVote,
        Self::BehindRecords,
        Self::ReadsNeedEverySeat,
        Self::CompleteRounds,
        Self::JoinersAreHeard,
        Self::FormerMembersAreHeard,
        Self::Seal,
        Self::OldDisks,
        Self::FlushesAreNoted,
        Self::DeletedValuesAreDropped,
        Self::HandOver,
        Self::HandOversAreRechecked,
        Self::WitnessesConfirm,
        Self::Vows,
        Self::Catalogs,
        Self::Probation,
        Self::Reservations,
        Self::Claims,
        Self::ConfirmedClaims,
        Self::FreshBallots,
        Self::BornEpochs,
        Self::StepFromFloor,
        Self::ClaimsExpire,
        Self::ExpiredClaimsSought,
        Self::OnlyYoungClaimsAreLifted,
        Self::FailedPutsFirst,
        Self::RenewedReservations,
        Self::ClaimedVoids,
        Self::RestoredWritesAreVetted,
        Self::FailedPutsInEachEpoch,
        Self::CompletionsBeforeFloors,
        Self::Horizon,
        Self::RegistryRuns,
        Self::UnvouchedDisks,
        Self::Withdrawals,
        Self::ConfirmedWithdrawals,
        Self::UnvouchedSurvivors,
        Self::OneHistory,
        Self::LoneMembersAreUnmarked,
        Self::LoneReadsAskTheRegistry,
        Self::LoneReadsNeedAVouchedRegistry,
        Self::LoneVersionsAreCommitted,
        Self::SettlingNeedsEverySeat,
        Self::SettlingInOneEpoch,
        Self::ReserveByName,
        Self::WriteBackTombstones,
        Self::AskDeeper,
        Self::SecondLook,
        Self::SecondLookAtChangedTags,
        Self::ExactHolders,
        Self::SettleBeforeDeletes,
        Self::SettleBeforeConditions,
        Self::RememberEveryPut,
        Self::StepFromCurrent,
        Self::Nonce,
        Self::StepFromModeChange,
        Self::ModeBarrier,
        Self::NoResendAcrossModes,
        Self::VetHandOversByName,
        Self::NullIsNotLifted,
        Self::VersioningInCatalogs,
        Self::LoneReadsHearTheNodes,
        Self::OnlySettledVersionsSkipTheJoiner,
        Self::ExpiryByClusterTime,
        Self::ExpiryByTheCount,
        Self::LifetimesAreAgreed,
        Self::ExpiryIsConditional,
        Self::OnlyNoncurrentExpire,
        Self::NoncurrentSinceShown,
        Self::ExpiryCountsNewerVersions,
        Self::OnlyLoneMarkersExpire,
        Self::MarkersExpireLast,
        Self::EveryRemovalIsFinished,
        Self::NoExpiryInDoubt,
        Self::ExpiryChecksItsRules,
        Self::LifecycleBarrier,
        Self::WithdrawnExpiriesAreDropped,
        Self::LocksAreReadUnderTheClaim,
        Self::UnchangedLocksAreWritten,
        Self::RetentionByClusterTime,
        Self::BucketLocksFence,
        Self::LocksKeepVersioning,
        Self::ResentWritesAreBornAnew,
        Self::FailedPutsBeforeEachBirth,
        Self::FeedHoldsTheFloor,
        Self::FeedFollowsTheSeat,
        Self::FeedIsOwedAfterPulls,
        Self::FeedSearchesItsIndex,
        Self::FeedChoosesByBirth,
        Self::FeedReadsAtQuorum,
        Self::FeedAwaitsItsOwnEntry,
        Self::ExpiryAwaitsTheSecondSite,
    ];
}
