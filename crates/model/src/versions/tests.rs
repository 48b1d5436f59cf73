//! Each history here passes as it is, and fails once one answer is doctored.

use super::Outcome::{Done, Failed, Unknown};
use super::Sight::{Current, Exists, Missing, NoObject, Nothing};
use super::*;

type Line = (u64, Outcome, Action<u64>);

/// The version whose id and value are both `number`.
fn v(number: u64) -> Version<u64> {
    Version { id: Id::Own(number), content: Content::Object(number) }
}

fn marker(number: u64) -> Version<u64> {
    Version { content: Content::Marker, ..v(number) }
}

fn null(value: u64) -> Version<u64> {
    Version { id: Id::Null, ..v(value) }
}

fn put(Version { id, content }: Version<u64>) -> Action<u64> {
    Action::Put { content, over: None, id: Some(id) }
}

fn put_over(Version { id, content }: Version<u64>, over: Sight<u64>) -> Action<u64> {
    Action::Put { content, over: Some(over), id: Some(id) }
}

fn attempt(version: Version<u64>) -> Action<u64> {
    Action::Put { content: version.content, over: None, id: None }
}

fn remove(version: Version<u64>) -> Action<u64> {
    Action::Remove(version.id, None)
}

fn tag(Version { id, content }: Version<u64>, tags: u64) -> Action<u64> {
    Action::Tag { content, id: Some(id), tags: Tags(tags) }
}

fn get(version: Version<u64>) -> Action<u64> {
    Action::Read(Current(version, None))
}

fn by_id(version: Version<u64>, tags: u64) -> Action<u64> {
    Action::Read(Exists(version, Some(Tags(tags))))
}

fn list<const N: usize>(versions: [Version<u64>; N]) -> Action<u64> {
    Action::List { versions: versions.into(), is_paged: false }
}

/// Acknowledged at once.
fn at(time: u64, action: Action<u64>) -> Line {
    (time, Done(time + 1), action)
}

fn failed(time: u64, action: Action<u64>) -> Line {
    (time, Failed(time + 1), action)
}

fn history(mode: Mode, lines: impl IntoIterator<Item = Line>) -> History<u64> {
    let operation = |(start, outcome, action)| Operation { start, outcome, action };
    History::new(mode, lines.into_iter().map(operation).collect())
}

/// After `past`, each of the `right` answers passes and each of the `wrong` ones fails.
#[track_caller]
fn judge(mode: Mode, past: &[Line], right: &[Action<u64>], wrong: &[Action<u64>]) {
    let check = |last: &Action<u64>| {
        history(mode, past.iter().cloned().chain([at(1000, last.clone())])).check()
    };
    for last in right {
        assert_eq!(check(last).map_err(|it| it.to_string()), Ok(()), "{last:?}");
    }
    for last in wrong {
        assert_eq!(check(last).map_err(|it| it.at), Err(1001), "{last:?}");
    }
}

#[test]
fn every_acknowledged_version_stays_as_it_was_put() {
    let past = [at(10, put(v(1))), at(20, put(marker(2))), at(30, put(v(3)))];
    let changed = Version { content: Content::Object(3), ..v(1) };
    let right = [get(v(3)), by_id(v(1), 0), list([v(3), marker(2), v(1)])];
    let wrong = [
        get(v(1)),
        get(v(9)),
        Action::Read(NoObject),
        Action::Read(Missing(v(1).id)),
        by_id(changed, 0),
        by_id(v(1), 7),
        list([v(3), v(1)]),
        list([v(3), marker(2), changed]),
        list([v(3), v(1), marker(2)]),
        list([v(3), v(3), marker(2), v(1)]),
        put(v(0)),
        put(marker(2)),
    ];
    judge(Mode::Enabled, &past, &right, &wrong);
}

#[test]
fn a_version_that_is_deleted_by_id_uncovers_the_one_before_and_never_returns() {
    let past = [at(10, put(v(1))), at(20, put(v(2))), at(30, remove(v(2)))];
    let again = |found| Action::Remove(v(2).id, Some(found));
    let wrong = [
        get(v(2)),
        by_id(v(2), 0),
        list([v(2), v(1)]),
        Action::Read(Nothing),
        again(Exists(v(2), None)),
    ];
    judge(Mode::Enabled, &past, &[get(v(1)), list([v(1)]), again(Missing(v(2).id))], &wrong);
}

#[test]
fn a_get_never_shows_a_version_that_was_covered_all_along() {
    let lines = |shown| {
        let writes =
            [at(10, put(v(1))), at(20, put(v(2))), at(40, put(v(3))), at(50, remove(v(2)))];
        writes.into_iter().chain([(30, Done(60), get(v(shown)))])
    };
    let passes = [1, 2, 3].map(|shown| history(Mode::Enabled, lines(shown)).check().is_ok());
    assert_eq!(passes, [false, true, true]);
}

#[test]
fn a_failed_put_may_show_late_but_only_beneath_a_later_one() {
    let past = [failed(10, attempt(v(1))), at(20, put(v(2))), at(30, list([v(2)]))];
    let above = Version { id: Id::Own(3), ..v(1) };
    judge(Mode::Enabled, &past, &[list([v(2), v(1)])], &[get(v(1)), get(above)]);
}

#[test]
fn a_failed_put_does_not_appear_once_its_retry_is_erased_though_an_unanswered_one_may() {
    let rest = [at(20, put(v(2))), at(30, remove(v(2))), at(40, Action::Read(Nothing))];
    let past = |outcome| [&[(10, outcome, attempt(v(1)))][..], &rest].concat();
    judge(Mode::Enabled, &past(Failed(11)), &[list([])], &[get(v(1)), list([v(1)])]);
    judge(Mode::Enabled, &past(Unknown), &[list([]), get(v(1))], &[get(v(2))]);
}

#[test]
fn each_marker_takes_a_delete_of_its_own() {
    let past = [at(10, put(v(1))), failed(20, attempt(marker(0))), failed(30, attempt(marker(0)))];
    let right = [get(v(1)), get(marker(2)), list([marker(3), marker(2), v(1)])];
    judge(Mode::Enabled, &past, &right, &[list([marker(4), marker(3), marker(2), v(1)]), list([])]);
}

#[test]
fn a_conditional_put_lies_directly_above_what_it_read() {
    let past = [
        at(10, put(v(1))),
        failed(20, attempt(v(2))),
        failed(20, attempt(v(4))),
        at(30, put_over(v(3), Current(v(1), None))),
    ];
    let right = [list([v(3), v(1)]), put_over(v(5), Current(v(3), None))];
    let wrong = [
        list([v(3), v(2), v(1)]),
        get(v(4)),
        put_over(v(5), Current(v(1), None)),
        put_over(v(5), NoObject),
    ];
    judge(Mode::Enabled, &past, &right, &wrong);
}

#[test]
fn tags_stay_with_their_version_and_failed_ones_undo_no_later_ones() {
    let past =
        [at(10, put(v(1))), at(20, put(v(2))), failed(30, tag(v(1), 7)), at(40, tag(v(1), 8))];
    let wrong = [by_id(v(1), 0), by_id(v(1), 7), by_id(v(2), 8), get(v(1)), tag(v(3), 9)];
    judge(Mode::Enabled, &past, &[by_id(v(1), 8), by_id(v(2), 0)], &wrong);
}

#[test]
fn a_failed_delete_by_id_outlives_a_plain_put_but_not_a_claim() {
    let past =
        |next| [at(10, put(v(1))), failed(20, remove(v(1))), at(30, next), at(40, by_id(v(1), 0))];
    let gone = [Action::Read(Missing(v(1).id))];
    judge(Mode::Enabled, &past(put(v(2))), &gone, &[]);
    judge(Mode::Enabled, &past(put_over(v(2), Current(v(1), None))), &[], &gone);
}

#[test]
fn a_failed_delete_by_id_need_not_take_effect() {
    let past = [at(10, put(v(1))), failed(20, remove(v(1)))];
    let finds = |found| Action::Remove(v(1).id, Some(found));
    judge(Mode::Enabled, &past, &[finds(Exists(v(1), None)), finds(Missing(v(1).id))], &[]);

    let over_it = Action::Put { content: v(2).content, over: Some(Current(v(1), None)), id: None };
    let past = [&past[..], &[failed(30, over_it), at(40, remove(v(1)))]].concat();
    judge(Mode::Enabled, &past, &[get(v(2)), Action::Read(Nothing)], &[get(v(1))]);
}

#[test]
fn the_null_version_keeps_its_place_and_is_replaced_only_while_versioning_is_off() {
    let mut past =
        vec![at(10, put(null(1))), at(20, Action::SetMode(Mode::Enabled)), at(30, put(v(2)))];
    let wrong =
        [put(null(3)), attempt(marker(0)), list([v(2)]), list([null(1), v(2)]), get(null(1))];
    judge(Mode::Unversioned, &past, &[list([v(2), null(1)]), put(v(3))], &wrong);

    past.extend([at(40, Action::SetMode(Mode::Suspended)), at(50, put(null(3)))]);
    let wrong =
        [put(v(4)), attempt(marker(0)), by_id(null(1), 0), list([v(2), null(3)]), get(v(2))];
    judge(Mode::Unversioned, &past, &[list([null(3), v(2)]), put(null(4))], &wrong);
}

#[test]
fn a_failed_change_of_mode_allows_either_until_the_next_is_acknowledged() {
    let mut past = vec![failed(10, Action::SetMode(Mode::Suspended))];
    judge(Mode::Enabled, &past, &[put(v(1)), put(null(1))], &[]);
    past.push(at(20, Action::SetMode(Mode::Enabled)));
    judge(Mode::Enabled, &past, &[put(v(1))], &[put(null(1))]);
}

#[test]
fn a_failed_null_version_may_land_late_but_never_on_top_or_over_a_later_one() {
    let mut past = vec![
        at(10, put(null(1))),
        failed(20, attempt(null(2))),
        failed(22, remove(null(0))),
        at(30, Action::SetMode(Mode::Enabled)),
        at(40, put(v(3))),
        at(50, by_id(null(1), 0)),
    ];
    let wrong = [get(null(2)), list([null(2), v(3)])];
    judge(Mode::Unversioned, &past, &[list([v(3), null(2)]), list([v(3)])], &wrong);

    past.extend([at(60, Action::SetMode(Mode::Suspended)), at(70, put(null(4)))]);
    judge(Mode::Unversioned, &past, &[get(null(4))], &[by_id(null(2), 0), list([v(3)])]);
}

#[test]
fn ignoring_a_version_excuses_nothing_about_the_others() {
    let check = |last| {
        let puts = (1..=3).map(|number| at(number * 10, put(v(number))));
        let mut history = history(Mode::Enabled, puts.chain([at(50, last)]));
        history.ignored.insert(v(2).id);
        history.check().map_err(|it| Vec::from_iter(it.ids))
    };
    assert_eq!(check(list([v(3), v(1)])), Ok(()));
    assert_eq!(check(list([v(3)])), Err(vec![v(1).id]));
    assert_eq!(check(get(v(2))), Err(vec![v(3).id]));
}

/// What overlapping clients of a real [`Stack`] are told. A third of their writes fail, and half
/// of those take effect.
fn long_history(seed: u64) -> History<u64> {
    let mut state = seed;
    let mut below = |bound: u64| {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (state >> 33) % bound
    };
    let (mut stack, mut mode, mut lines) = (Stack::EMPTY, Mode::Enabled, Vec::new());
    for now in (100..6100).step_by(10) {
        let (start, end, mut next) = (now - below(40), now + below(40), stack.clone());
        let (kind, fails) = (below(40), below(3) == 0);
        let content = if below(4) == 0 { Content::Marker } else { Content::Object(now) };
        let new =
            Version { id: if mode == Mode::Enabled { Id::Own(now) } else { Id::Null }, content };
        let action = match (kind, stack.list().nth(below(3) as usize)) {
            (0, _) if !fails && now > 2000 => {
                mode = if mode == Mode::Enabled { Mode::Suspended } else { Mode::Enabled };
                Action::SetMode(mode)
            }
            (1..8, Some(old)) if !(Id::Own(0)..Id::Own(500)).contains(&old.id) => {
                next.remove(old.id);
                remove(old)
            }
            (8..11, Some(old)) if old.content != Content::Marker => {
                next.tag(old, Tags(now));
                tag(old, now)
            }
            (11..24, _) => {
                next.add(new);
                if fails { attempt(new) } else { put(new) }
            }
            _ if fails => continue,
            (24, _) => Action::List { versions: stack.list().collect(), is_paged: false },
            _ => Action::Read(stack.current().map_or(Nothing, |it| Current(it.0, Some(it.1)))),
        };
        lines.push((start, if fails { Failed(end) } else { Done(end) }, action));
        if !fails || below(2) == 0 {
            stack = next;
        }
    }
    lines.push(at(9000, Action::List { versions: stack.list().collect(), is_paged: false }));
    history(Mode::Enabled, lines)
}

#[test]
fn long_histories_pass_and_a_version_that_the_last_listing_lacks_is_named() {
    for seed in 0..20 {
        let mut history = long_history(seed);
        assert_eq!(history.check().map_err(|it| it.to_string()), Ok(()), "seed {seed}");

        let actions = Vec::from_iter(history.operations.iter().map(|it| it.action.clone()));
        let is_safe = |&it: &Version<u64>| {
            it.id != Id::Null && actions.contains(&put(it)) && !actions.contains(&remove(it))
        };
        let Some(Operation { action: Action::List { versions, .. }, .. }) =
            history.operations.last_mut()
        else {
            unreachable!("it ends in a listing");
        };
        let lost = versions.remove(versions.iter().position(is_safe).expect("some stay"));
        let named = history.check().map_err(|it| Vec::from_iter(it.ids));
        assert_eq!(named, Err(vec![lost.id]), "seed {seed}");
    }
}

#[test]
fn many_requests_that_wait_together_are_judged_without_trying_every_order() {
    let puts = (1..=60).map(|nth| at(2 * nth, put(v(nth))));
    let waiting = (1..=30).flat_map(|nth| {
        [remove(v(nth)), tag(v(30 + nth), nth), Action::Remove(Id::Null, Some(Missing(Id::Null)))]
    });
    let past = puts.chain(waiting.map(|action| (200, Done(300), action)));
    let check = |last| history(Mode::Enabled, past.clone().chain([at(1000, last)])).check();
    check(get(v(60))).unwrap();
    assert!(check(get(v(59))).unwrap_err().to_string().starts_with("not linearizable"));
}

#[test]
fn so_are_many_expiries_that_may_each_have_left_a_marker() {
    let expiry = |nth| {
        let over = Some(Current(v(nth), None));
        (10 * nth + 5, Unknown, Action::Put { content: Content::Marker, over, id: None })
    };
    let puts = (1..=40).flat_map(|nth| [at(10 * nth, put(v(nth))), expiry(nth)]);
    let removals = (1..=40).chain([42]).map(|nth| (500, Unknown, remove(v(nth))));
    // To put 42 first leads nowhere, which shows only after all the orders of the removals.
    let others = [
        failed(450, Action::SetMode(Mode::Suspended)),
        (460, Unknown, attempt(v(41))),
        at(510, put(v(42))),
        at(600, list([v(42), v(41)])),
        at(605, get(v(42))),
        (610, Unknown, attempt(marker(43))),
        at(620, get(marker(43))),
    ];
    assert!(history(Mode::Enabled, puts.chain(removals).chain(others)).holds());
}

#[test]
fn an_expiry_that_no_answer_names_may_still_have_hidden_its_object() {
    let over = Some(Current(v(1), None));
    let expiry = (20, Unknown, Action::Put { content: Content::Marker, over, id: None });
    let past = [at(1, put(v(1))), at(10, Action::SetMode(Mode::Suspended)), expiry];
    judge(Mode::Enabled, &past, &[Action::Read(NoObject), get(v(1))], &[Action::Read(Nothing)]);
}

#[test]
fn an_expiry_leaves_no_marker_above_a_later_version_unless_that_was_gone() {
    let over = Some(Current(v(1), None));
    let expiry = (5, Unknown, Action::Put { content: Content::Marker, over, id: None });
    let past = [at(1, put(v(1))), expiry, at(10, put(v(2)))];
    judge(Mode::Enabled, &past, &[get(v(2))], &[get(marker(3))]);
    let past = [&past[..], &[at(20, remove(v(2)))]].concat();
    judge(Mode::Enabled, &past, &[get(marker(3))], &[get(v(2))]);
}
