//! Lifecycle rules expire all that is due, and nothing else.

mod ages;
mod delays;
mod leaps;
mod leaps_back;
mod locks;
mod lost_rules;
mod outages;
mod races;
mod second_site;
mod split_clocks;
mod withdrawals;

use std::time::Duration;

use cairn_map::{Day, Expiration, Filter, LifecycleRule, NoncurrentExpiration};
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{simulate_lifecycle, until};
use cairn_sim::{Campaign, Run, Violation};

use super::*;

const DAY: Duration = ms(1000);

/// An object that a client has tagged has the tag `tagged=true`, and any other `tagged=false`.
fn with_short_days(layout: &mut Layout) {
    with_versions(layout);
    layout.config.lifecycle_day = Day(DAY);
    layout.config.decode_tags = |metadata, _| {
        Some([("tagged".into(), Value::split_tags(metadata).1.is_some().to_string())].into())
    };
}

fn expiry_needs(rule: Rule, scene: impl AsyncFn(Stage) -> Played + Copy + Sync + 'static) {
    holds_with_and_thanks_to(with_short_days, rule, scene);
}

fn current_after(days: u32) -> LifecycleRule {
    LifecycleRule { current: Some(Expiration::Days(days)), ..LifecycleRule::default() }
}

fn lone_markers() -> LifecycleRule {
    LifecycleRule { current: Some(Expiration::LoneMarkers(true)), ..LifecycleRule::default() }
}

fn trash_bin(days: u32, newer_versions: u32) -> LifecycleRule {
    LifecycleRule {
        noncurrent: Some(NoncurrentExpiration { days, newer_versions }),
        ..lone_markers()
    }
}

/// Fails as a broken promise, so that it counts when a rule of the protocol is left out.
fn demand<T: PartialEq + std::fmt::Debug>(found: T, expected: T) -> Played {
    let complaint =
        || Violation(format!("the cluster went back on {expected:?}: it has {found:?}"));
    (found == expected).then_some(()).ok_or_else(complaint)
}

impl Stage {
    async fn set_rules(&self, rules: impl IntoIterator<Item = LifecycleRule>) {
        self.client(READER).set_lifecycle(rules).await.expect("all is well");
    }

    /// The member that proposes while all are well, and the other two.
    fn proposer(&self) -> (NodeId, [NodeId; 2]) {
        let node = |seat: usize| self.map().seated(self.holders(KEY)[seat]).node;
        (node(0), [node(1), node(2)])
    }

    /// Deletes [`KEY`], and gives the marker's id.
    async fn hide(&self) -> VersionId {
        self.client(WRITER).delete(KEY).await.expect("two members are well");
        self.client(WRITER).known_ids(KEY).pop().expect("it was just told")
    }

    async fn until_left(&self, expected: &[VersionId]) -> Played {
        until_nothing(async || {
            let listed = self.listed().await;
            (listed.as_deref() != Ok(expected)).then(|| format!("the versions are {listed:?}"))
        })
        .await
    }

    /// Holds back the proposer's commits of `key` to the other members.
    fn hold_expiry_of(&self, key: &cairn_store::Key) -> Hold {
        let (start, (from, _)) = (format!("Commit {{ key: {key:?}"), self.proposer());
        self.network.hold(move |it: &Message| it.from == from && (it.text)().starts_with(&start))
    }
}

#[test]
fn random_runs_expire_all_that_is_due_and_nothing_else() {
    let run =
        |run: Run| simulate_lifecycle(Run { has_versions: !run.seed.is_multiple_of(4), ..run });
    let counters = Campaign::new(0, 160).run(run).expect_no_violation();
    for path in [
        "expired_objects",
        "expired_versions",
        "runs in which all that was due had to expire",
        "withdrawn_expiries",
    ] {
        assert!(counters.get(path) > 0, "no run reached {path}:\n{counters}");
    }
}

/// The finale demands that the object expires.
#[test]
fn the_operator_corrects_a_time_that_was_accepted_a_few_minutes_late() {
    let demanding = |layout: &mut Layout| {
        with_short_days(layout);
        layout.demands_settled_keys = true;
    };
    holds_with(demanding, async |stage| {
        let set_clocks =
            |by| stage.machines().iter().for_each(|it| stage.set_wall_error_ms(it.id, by));
        set_clocks(-360_000);
        stage.order(cairn_cluster::Operation::AcceptTime { seen_ms: None }).await?;
        set_clocks(0);
        stage.set_rules([current_after(1)]).await;
        sleep(DAY * 3).await;
        assert!(stage.current().await.is_ok_and(|it| it.is_some()), "the count is not late");
        Ok(())
    });
}
