//! Runs that broke earlier drafts of the protocol, and runs that lie beyond its promises.

use cairn_map::Rule;
use cairn_spec::Action::*;
use cairn_spec::Disk::*;
use cairn_spec::Fault::*;
use cairn_spec::{Action, Allow, Bounds, Disk, Disks, Limit, Request, Value, World};

/// What client 0 puts.
const NEW: Option<Value> = Some(Value::Of(0));
const ERROR: Option<Value> = None;

fn set(disks: &[Disk]) -> Disks {
    disks.iter().copied().collect()
}

/// One run, told step by step.
#[derive(Clone)]
struct Story {
    world: World,
    violated: bool,
}

impl Story {
    fn new(requests: &[Request], omitted: Option<Rule>) -> Self {
        let bounds = Bounds { omitted, ..Bounds::new(requests, &[Allow::Any; 8]) };
        Self { world: World::new(&bounds), violated: false }
    }

    /// Client 0 has chosen the version for its write.
    fn writing(request: Request, omitted: Option<Rule>) -> Self {
        Self::new(&[request, Request::Get], omitted).then([Ask(0, A), Ask(0, B)])
    }

    /// Client 0's put is acknowledged, and all three have flushed it.
    fn put([first, second, third]: [Disk; 3], omitted: Option<Rule>) -> Self {
        Self::writing(Request::Put, omitted).then([
            Store(0, first),
            Store(0, second),
            Store(0, third),
        ])
    }

    /// The same, but the third is on record as behind and has nothing.
    fn put_without([first, second, third]: [Disk; 3], omitted: Option<Rule>) -> Self {
        let story =
            Self::writing(Request::Put, omitted).then([Fault(MarkBehind(third)), Refresh(0)]);
        story.then([Store(0, first), Store(0, second)])
    }

    fn then(mut self, actions: impl IntoIterator<Item = Action>) -> Self {
        for action in actions {
            self.world =
                self.world.after(action).unwrap_or_else(|| panic!("{action:?} is refused"));
            self.violated |= self.world.violation().is_some();
        }
        self
    }

    fn copies(self, disk: Disk, sources: &[Disk]) -> Self {
        let story = self.then([StartRound(disk, set(sources))]);
        story.then(sources.iter().map(|&source| Copy(disk, source)))
    }

    fn round(self, disk: Disk, sources: &[Disk]) -> Self {
        self.copies(disk, sources).then([FinishRound(disk)])
    }

    fn raise_floor(self) -> Self {
        self.then([Fault(Seal)]).round(A, &[B, C]).round(B, &[A, C]).round(C, &[A, B])
    }

    fn refuses(&self, action: Action) -> bool {
        self.world.after(action).is_none()
    }

    /// Nothing went wrong, and once the cluster has healed every get gives `value`.
    fn ends_with(&self, value: Option<Value>) {
        assert!(!self.violated);
        assert_eq!(self.world.healed().readable(), [value]);
    }

    fn goes_wrong(&self, excuse: Option<Limit>) {
        assert!(self.violated);
        assert_eq!(self.world.limit(), excuse);
    }
}

#[test]
fn a_delete_that_waits_out_the_floor_is_refused() {
    let story = |omitted| Story::writing(Request::Delete, omitted).raise_floor();
    assert!(story(None).refuses(Store(0, A)));
    story(None).ends_with(Some(Value::Initial));
    let excused = story(Some(Rule::Seal)).then([Fault(MarkBehind(C)), Refresh(0)]);
    excused.then([Store(0, A), Store(0, B)]).goes_wrong(None);
}

#[test]
fn an_old_disk_does_not_get_its_vote_by_restarting() {
    let story = |omitted| {
        Story::put_without([A, B, C], omitted).then([Fault(RollBack(A)), Fault(Restart(A))])
    };
    story(None).ends_with(NEW);
    story(Some(Rule::UnsyncedDoNotVote)).goes_wrong(None);
}

#[test]
fn two_old_disks_do_not_agree_with_the_one_that_missed_a_write() {
    let story = |omitted| {
        Story::put_without([A, B, C], omitted).then([Fault(Restore(A)), Fault(Restore(B))])
    };
    assert!(story(None).refuses(StartRound(A, set(&[C]))));
    story(None).ends_with(ERROR);
    story(Some(Rule::OldDisks)).round(A, &[B, C]).goes_wrong(None);
}

#[test]
fn two_old_disks_catch_up_with_the_one_that_missed_nothing() {
    Story::put([A, B, C], None)
        .then([LoseFlushes(A), Restore(B), Crash(C)].map(Fault))
        .ends_with(NEW);
}

#[test]
fn an_old_disk_is_not_promoted_as_the_last_survivor() {
    let faults = [LoseFlushes(A), Destroy(B), Destroy(C)].map(Fault);
    Story::put([A, B, C], None).then(faults).ends_with(ERROR);
}

#[test]
fn a_restored_disk_drops_a_value_whose_tombstone_is_dropped() {
    let story = |omitted| {
        let deleted =
            Story::writing(Request::Delete, omitted).then([A, B, C].map(|it| Store(0, it)));
        deleted.raise_floor().then([A, B, C].map(DropTombstone)).then([Fault(Restore(A))])
    };
    story(None).ends_with(Some(Value::Absent));
    let careless = story(Some(Rule::DeletedValuesAreDropped)).then([DropDeleted(A)]);
    careless.round(A, &[B, C]).goes_wrong(None);
}

#[test]
fn a_disk_that_crashed_does_not_merge_with_one_that_is_behind_however_long_the_third_is_away() {
    let story =
        |omitted| Story::put_without([A, B, C], omitted).then([GiveUp(B), RollBack(A)].map(Fault));
    assert!(story(None).refuses(StartRound(A, set(&[C]))));
    story(None).ends_with(NEW);
    story(Some(Rule::CompleteRounds)).round(A, &[C]).goes_wrong(None);
}

/// A, B and D, which is joining, have flushed client 0's put. C is behind.
fn put_during_a_move(omitted: Option<Rule>) -> Story {
    let moving = [Move(C, D), MarkBehind(C)].map(Fault);
    let story = Story::writing(Request::Put, omitted).then(moving).then([Refresh(0)]);
    story.then([A, B, D].map(|disk| Store(0, disk)))
}

#[test]
fn a_disk_whose_move_is_cancelled_is_heard_before_the_members_are_believed() {
    let story = |omitted| put_during_a_move(omitted).then([RollBack(A), Destroy(B)].map(Fault));
    assert!(story(None).refuses(StartRound(A, set(&[C]))));
    story(None).ends_with(NEW);
    story(Some(Rule::JoinersAreHeard)).round(A, &[C]).goes_wrong(None);
}

#[test]
fn a_former_member_is_heard_before_the_members_are_believed() {
    let story = |omitted| {
        let moving = [Move(A, D), MarkBehind(C)].map(Fault);
        let story = Story::writing(Request::Put, omitted).then(moving).then([Refresh(0)]);
        let moved = story.then([A, B, D].map(|disk| Store(0, disk))).round(D, &[B, C]);
        moved.then([RollBack(B), Destroy(D)].map(Fault))
    };
    assert!(story(None).refuses(StartRound(B, set(&[C]))));
    story(None).ends_with(NEW);
    story(Some(Rule::FormerMembersAreHeard)).round(B, &[C]).goes_wrong(None);
}

#[test]
fn a_disk_whose_move_is_cancelled_does_not_forget_the_last_copy() {
    let story = |omitted| {
        put_during_a_move(omitted).then([Fault(Destroy(A)), Fault(Destroy(B)), HandOver(D)])
    };
    story(None).ends_with(ERROR);
    story(Some(Rule::HandOver)).goes_wrong(None);
}

#[test]
fn a_disk_cannot_go_back_unnoticed_to_a_value_whose_tombstone_is_dropped() {
    let deleted =
        Story::writing(Request::Delete, None).then([Store(0, A), Store(0, B), Store(0, C)]);
    let dropped = deleted.raise_floor().then([A, B, C].map(DropTombstone));
    dropped.then([Fault(RollBack(A))]).ends_with(Some(Value::Absent));
}

#[test]
fn a_newcomer_does_not_take_its_seat_from_an_old_disk_and_one_that_missed_a_write() {
    let story =
        |omitted| Story::put_without([B, C, A], omitted).then([RollBack(B), Move(C, D)].map(Fault));
    assert!(story(None).refuses(StartRound(D, set(&[A, B]))));
    story(None).ends_with(NEW);
    story(Some(Rule::UnsyncedDoNotVote)).round(D, &[A, B]).goes_wrong(None);
}

#[test]
fn a_behind_record_that_comes_after_the_promotion_acknowledges_nothing() {
    let flushed = Story::writing(Request::Put, None).then([Store(0, A), Store(0, B)]);
    let story = flushed.then([Destroy(A), Destroy(B)].map(Fault));
    assert!(story.refuses(Fault(MarkBehind(C))));
    let story = story.then([Refresh(0)]);
    assert!(story.world.is_under_way(0));
    story.ends_with(Some(Value::Initial));
}

#[test]
fn a_put_cannot_rely_on_a_behind_record_that_a_round_is_clearing() {
    let story = |omitted| {
        let excused =
            Story::writing(Request::Put, omitted).then([Fault(MarkBehind(C)), Refresh(0)]);
        excused.then([BeginRound(C)]).round(C, &[A, B]).then([Store(0, A), Store(0, B)])
    };
    assert!(story(None).world.is_under_way(0));
    story(Some(Rule::Fencing)).then([Destroy(A), Destroy(B)].map(Fault)).goes_wrong(None);
}

#[test]
fn the_late_record_of_a_round_does_nothing_for_a_disk_that_has_reopened() {
    let copied = Story::put_without([B, C, A], None).then([BeginRound(A)]).copies(A, &[B, C]);
    assert!(!copied.refuses(FinishRound(A)));
    let story = copied.then([Fault(RollBack(A))]);
    assert!(story.refuses(FinishRound(A)));
    story.ends_with(NEW);
}

#[test]
fn a_survivor_that_is_not_behind_is_promoted_even_if_it_crashed() {
    let losses = [Destroy(A), Destroy(B)].map(Fault);
    let story = Story::put([A, B, C], None);
    story.clone().then(losses).ends_with(NEW);
    story.clone().then([Fault(Restart(C))]).then(losses).ends_with(NEW);
    story.then([Fault(Crash(C))]).then(losses).ends_with(NEW);
    Story::put_without([A, B, C], None).then(losses).ends_with(ERROR);
}

#[test]
fn an_acknowledgement_from_before_a_disk_reopened_is_not_counted() {
    let forgotten = Story::writing(Request::Put, None).then([Store(0, A), Fault(RollBack(A))]);
    let story = forgotten.round(A, &[B, C]).then([Store(0, B), Store(0, C)]);
    assert!(story.world.is_under_way(0));
    story.then([Store(0, A)]).ends_with(NEW);
}

#[test]
fn after_a_power_cut_two_disks_serve_without_the_third() {
    let story = Story::put([A, B, C], None).then([A, B, C].map(|disk| Fault(Crash(disk))));
    assert_eq!(story.world.readable(), []);
    assert_eq!(story.round(B, &[C]).round(C, &[B]).world.readable(), [NEW]);
}

#[test]
fn a_rebuilt_registry_knows_of_the_disks_that_took_over() {
    let moved = Story::writing(Request::Put, None).then([Fault(Move(A, D))]).round(D, &[B, C]);
    let moved = moved.then([Fault(Move(B, E))]).round(E, &[C, D]);
    moved.then([Store(0, D), Store(0, E), Store(0, C), Fault(Refound)]).ends_with(NEW);
}

#[test]
fn a_rebuilt_registry_does_not_trust_a_promotion_that_writes_may_have_followed() {
    let reseated = || {
        let lost = Story::writing(Request::Put, None).then([Destroy(A), Destroy(B)].map(Fault));
        lost.then([Archive, Reseat(set(&[D, E]))])
    };
    reseated().then([Fault(Refound)]).ends_with(ERROR);
    // The newcomers save the map before they take a write, so that one is not even in doubt.
    reseated().then([Store(0, D), Store(0, E), Store(0, C), Fault(Refound)]).ends_with(NEW);
}

#[test]
fn a_get_does_not_show_a_write_that_the_third_member_lacks_unrecorded() {
    let story = |omitted| {
        Story::writing(Request::Put, omitted).then([Store(0, A), Store(0, B), Ask(1, A), Ask(1, B)])
    };
    let losses = [Destroy(A), Destroy(B)].map(Fault);
    assert!(story(None).world.is_under_way(1));
    story(None).then([Store(1, C)]).then(losses).ends_with(NEW);
    let lost = story(Some(Rule::ReadsNeedEverySeat)).then(losses);
    lost.then([Reseat(set(&[D, E]))]).round(D, &[C]).goes_wrong(None);
}

#[test]
fn limit_the_last_copy_is_rolled_back_unnoticed() {
    let story = Story::put([A, B, C], None).then([RollBack(A), Destroy(B), Destroy(C)].map(Fault));
    let story = story.then([Reseat(set(&[D, E]))]).round(A, &[D, E]).round(D, &[A]);
    story.goes_wrong(Some(Limit::EveryCopyLost));
}

#[test]
fn limit_two_nodes_that_go_back_unnoticed_look_like_two_that_lost_power() {
    let story = Story::put([A, B, C], None).then([RollBack(A), RollBack(B)].map(Fault));
    story.round(A, &[B]).round(B, &[A]).goes_wrong(Some(Limit::TurnedBack));
}

#[test]
fn limit_two_disks_that_are_wrongly_declared_lost_go_on_answering_a_node_that_lags() {
    let declared = Story::new(&[Request::Put], None).then([Lag, Declare(A), Declare(B)].map(Fault));
    let rebuilt = declared.then([Reseat(set(&[D, E]))]).round(D, &[C]);
    let story = rebuilt.then([Ask(0, C), Ask(0, D), Store(0, C), Store(0, D), Store(0, E)]);
    story.goes_wrong(Some(Limit::GivenUp));
}

#[test]
fn a_rebuilt_registry_knows_of_a_joining_disk_that_has_taken_a_write() {
    let joining = Story::new(&[Request::Put, Request::Delete], None).then([Fault(Move(A, D))]);
    let rebuilt = joining.then([Ask(0, B), Ask(0, C), Store(0, D), Fault(Refound)]);
    let synced = rebuilt.round(A, &[B, C, D]).round(B, &[A, C]).round(C, &[A, B]).round(D, &[B, C]);
    assert_eq!((synced.world.limit(), synced.world.violation()), (None, None));
}

#[test]
fn a_member_does_not_settle_a_write_by_a_behind_record_that_a_round_is_clearing() {
    let story = |omitted| {
        let story = Story::new(&[Request::Put, Request::Settle, Request::GetAlone], omitted);
        let asking =
            story.then([Ask(0, A), Ask(0, B), Store(0, A), Fault(MarkBehind(B)), Ask(1, A)]);
        asking.then([BeginRound(B)]).round(B, &[C]).then([Store(0, C)])
    };
    assert!(story(None).refuses(Ask(1, C)));
    assert!(story(None).then([Ask(2, A)]).refuses(AnswerAlone(2)));
    let settled = story(Some(Rule::SettlingInOneEpoch)).then([Ask(1, C), Ask(2, A)]);
    assert!(!settled.violated && settled.then([AnswerAlone(2)]).violated);
}

/// Client 0 has chosen the version for its put. Client 1 settles, and client 2 gets.
fn writing_and_settling(omitted: Option<Rule>) -> Story {
    let requests = [Request::Put, Request::Settle, Request::Get];
    Story::new(&requests, omitted).then([Ask(0, A), Ask(0, B)])
}

#[test]
fn a_get_of_a_version_that_was_settled_before_a_move_does_without_the_joining_disk() {
    let put = writing_and_settling(None).then([A, B, C].map(|disk| Store(0, disk)));
    let settled = put.then([A, B, C].map(|disk| Ask(1, disk)));
    let story = settled.then([Fault(Destroy(C)), Rebuild(C, D), Ask(2, A), Ask(2, B)]);
    assert!(story.world.is_under_way(2));
    let story = story.then([AskIfSettled(2, A)]);
    assert!(!story.world.is_under_way(2));
    story.round(D, &[A, B]).then([Destroy(A), Destroy(B)].map(Fault)).ends_with(NEW);
}

#[test]
fn a_get_waits_for_the_joining_disk_if_its_round_has_missed_an_unfinished_put() {
    let story = |omitted| {
        let copied = writing_and_settling(omitted).then([Fault(Destroy(C)), Rebuild(C, D)]);
        let unfinished = copied.copies(D, &[A, B]).then([Store(0, A), Store(0, B)]);
        unfinished.then([Ask(1, A), Ask(1, B), Ask(2, A), Ask(2, B)])
    };
    assert!(story(None).refuses(AskIfSettled(2, A)));
    story(None).then([Store(2, D), FinishRound(D)]).ends_with(NEW);
    for rule in [Rule::OnlySettledVersionsSkipTheJoiner, Rule::SettlingNeedsEverySeat] {
        story(Some(rule)).then([AskIfSettled(2, A), FinishRound(D)]).goes_wrong(None);
    }
}
