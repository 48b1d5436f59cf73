//! The owner who sets rules for the change feed, and the operator who looks after its targets.

use std::collections::BTreeSet;
use std::time::Duration;

use cairn_cluster::Error;
use cairn_cluster::feed::{ResyncCursor, Sent};
use cairn_map::{Change, FeedRule, FeedRules, NodeId, Setting, Target, Topic, WriteKind};

use super::machinery::{SinkHealth, dice, executor, trace};
use super::{World, ms, oracle, until_nothing};
use crate::Violation;

/// What the finale lets the feed have for itself, before an operator may step in.
const RESYNC_AFTER: Duration = ms(8000);

/// A rule for the names under `prefix`, that wants what S3's events tell of.
pub fn events_rule(prefix: &str) -> FeedRule {
    let kinds = [WriteKind::Put, WriteKind::Completion, WriteKind::Delete, WriteKind::Marker];
    let (id, target, prefix) = ("events".into(), "events".into(), prefix.into());
    FeedRule { id, target, prefix, kinds: kinds.into(), ..FeedRule::default() }
}

/// One that wants every write. It is set as a rule for a second site.
pub fn mirror_rule() -> FeedRule {
    let mut rule = FeedRule { id: "mirror".into(), target: "mirror".into(), ..events_rule("") };
    rule.kinds.insert(WriteKind::Amendment);
    rule
}

impl World {
    /// Adds the targets of `rules`, and gives those to the bucket that clients use. They must want all
    /// that earlier ones did.
    pub async fn set_feed_rules(&self, through: NodeId, rules: &[FeedRule]) -> Result<(), Error> {
        for rule in rules {
            self.add_target(through, &rule.target, true).await?;
        }
        let (mirrors, events): (Vec<_>, Vec<_>) =
            rules.iter().cloned().partition(|it| it.target == mirror_rule().target);
        let (bucket, machine) = (self.bucket.id, self.machine(through));
        let set = machine.perform(async move |it| {
            it.coordinator().configure(bucket, Setting::Events(FeedRules(events.into()))).await?;
            if mirrors.is_empty() {
                return Ok(());
            }
            it.coordinator()
                .configure(bucket, Setting::Replication(FeedRules(mirrors.into())))
                .await
        });
        set.await.unwrap_or(Err(Error::Unavailable))?;
        tracing::info!("the feed has promised {rules:?}");
        self.feed.promise(rules);
        Ok(())
    }

    /// Or removes it.
    pub async fn add_target(&self, through: NodeId, name: &str, exists: bool) -> Result<(), Error> {
        let (topic, text) = (Topic::Target(name.into()), if exists { "sink" } else { "" }.into());
        let machine = self.machine(through);
        let add = machine.perform(async move |host| {
            host.feed.prepare_spool().await?;
            host.coordinator().change(Change::SetTerms { topic, text }).await.map(drop)
        });
        add.await.unwrap_or(Err(Error::Unavailable))
    }

    /// Does what `cairn admin resync` does, and gives how many batches that has discarded.
    pub async fn resync(&self, through: NodeId, target: &str) -> Result<u64, Error> {
        let (machine, target) = (self.machine(through), target.to_owned());
        let resync = machine.perform(async move |host| {
            let (mut next, mut discarded) = (Some(ResyncCursor::default()), 0);
            while let Some(at) = next {
                let step = host.feed.resync(&target, at).await?;
                (next, discarded) = (step.next, discarded + step.discarded_batches);
            }
            Ok(discarded)
        });
        resync.await.unwrap_or(Err(Error::Unavailable))
    }

    /// Sets wider and wider rules, and upsets the sink, for as long as `goes_on`.
    pub(super) async fn keep_feeding(&self, mut step: usize, goes_on: impl Fn() -> bool) {
        let set_rules = async {
            while goes_on() {
                step += usize::from(self.take_feed_step(step).await);
                executor::sleep(dice::up_to(ms(4000))).await;
                if dice::chance(0.05) {
                    let target = dice::one_of(["events", "mirror"]);
                    executor::timeout(ms(2000), self.resync(self.any_machine().id, target)).await;
                }
            }
        };
        let upset = async {
            use SinkHealth::{Down, Flaky, Slow, Stalled, Well};
            while goes_on() {
                self.sink.set_health(dice::one_of([Well, Well, Down, Stalled, Flaky, Slow]));
                executor::sleep(ms(dice::within(200..2000))).await;
            }
        };
        let ask = async {
            while goes_on() {
                executor::timeout(ms(2000), self.check_what_is_sent(self.any_machine().id)).await;
                executor::sleep(ms(1000)).await;
            }
        };
        futures::join!(set_rules, upset, ask);
    }

    /// Asks a node what the second site is known to have, and holds it to that. Gives its answer.
    pub async fn check_what_is_sent(&self, through: NodeId) -> Option<Sent> {
        let machine = self.machine(through);
        let ask = machine.perform(async |it| it.feed.sent_by("mirror", it.node().map()).await);
        ask.await?.ok()?.inspect(|it| oracle::check_sent(self, it))
    }

    /// Whether the rules of that step are acknowledged.
    pub(super) async fn take_feed_step(&self, step: usize) -> bool {
        let steps = [
            vec![events_rule("cats/")],
            vec![events_rule("")],
            vec![events_rule(""), mirror_rule()],
        ];
        let Some(rules) = steps.get(step) else { return false };
        self.set_feed_rules(self.any_machine().id, rules).await.is_ok()
    }

    /// Adds each target again whose address a restore has lost, for the rest of the run.
    pub(super) async fn keep_targets(&self) {
        self.sink.set_health(SinkHealth::Well);
        loop {
            for name in ["events", "mirror"] {
                if self.map().target(name) == Target::Lost && self.registry.restorations() > 0 {
                    self.add_target(self.any_machine().id, name, true).await.ok();
                }
            }
            executor::sleep(ms(1000)).await;
        }
    }

    /// A resync of every target, for a batch in the spool that is beyond repair.
    pub(super) async fn resync_all(&self) {
        for target in BTreeSet::from_iter(self.map().targets().map(str::to_owned)) {
            self.resync(self.any_machine().id, &target).await.ok();
        }
    }

    /// The sink must come to have all that was promised, with a resync only where the promise asks for one.
    pub async fn demand_all_events(&self) -> Result<(), Violation> {
        let began = executor::now();
        until_nothing(async || {
            let missed = oracle::missed_event(self)?;
            if executor::now() > began + RESYNC_AFTER && oracle::may_need_a_resync(self) {
                trace::count("an operator had to resync the feed");
                self.resync_all().await;
            }
            Some(missed)
        })
        .await
    }
}
