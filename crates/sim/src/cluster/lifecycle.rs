//! Runs in which the bucket has lifecycle rules, and days last a fraction of a second.

use std::collections::BTreeMap;
use std::rc::Rc;

use cairn_cluster::ObjectInfo;
use cairn_map::{Day, Expiration, Filter, LifecycleRule, NoncurrentExpiration};

use super::machinery::{DAWN_MS, dice, executor, trace};
use super::{Layout, World, ms, timekeeper, until_nothing};
use crate::Violation;

pub(super) fn draw_layout() -> Layout {
    let mut layout = Layout { has_one_wrong_clock: true, ..Layout::draw_perhaps_never_restored() };
    layout.config.lifecycle_day = Day(dice::one_of([ms(100), ms(400), ms(1500)]));
    layout
}

fn draw_rule() -> LifecycleRule {
    let days = || dice::within(1..=3);
    let noncurrent = NoncurrentExpiration { days: days(), newer_versions: dice::one_of([0, 0, 2]) };
    let current = dice::one_of([Expiration::Days(days()), Expiration::LoneMarkers(true)]);
    LifecycleRule {
        filter: Filter {
            prefix: dice::chance(0.2).then(|| "cats/".into()),
            below_bytes: dice::chance(0.2).then_some(300),
            ..Filter::default()
        },
        current: dice::chance(0.8).then_some(current),
        noncurrent: dice::chance(0.8).then_some(noncurrent),
        ..LifecycleRule::default()
    }
}

impl World {
    /// Gives the bucket a rule, and in some runs keeps taking it away again. It never ends.
    pub(super) async fn keep_setting_rules(self: &Rc<Self>) {
        let (rule, change_chance) = (draw_rule(), dice::one_of([0.0, 0.1, 0.4]));
        let (mut is_on, mut is_set) = (true, false);
        loop {
            if is_set && dice::chance(if is_on { change_chance } else { 0.5 }) {
                (is_on, is_set) = (!is_on, false);
            }
            if !is_set {
                let set =
                    self.client(self.any_machine().id).set_lifecycle(is_on.then(|| rule.clone()));
                is_set = executor::timeout(ms(1000), set).await == Some(Ok(()));
            }
            executor::sleep(dice::within(ms(50)..ms(600))).await;
        }
    }

    /// Once the cluster has healed, all that is due must expire. The rules are then removed, as the
    /// finale goes on to set every clock ahead.
    pub(super) async fn finish_expiring(self: &Rc<Self>) -> Result<(), Violation> {
        let rules = self.expiries.rules();
        if rules.is_empty() {
            return Ok(());
        }
        if self.layout.demands_settled_keys {
            self.set_rules(&rules).await?;
            until_nothing(async || {
                timekeeper::correct_a_late_start(self).await;
                let obstacle = match self.client(self.any_machine().id).list_versions("", 100).await
                {
                    Ok(names) => overdue(&rules, &names)?,
                    Err(error) => format!("what is to expire cannot be listed: {error}"),
                };
                (!self.has_spoilt_versions()).then_some(obstacle)
            })
            .await?;
            trace::count("runs in which all that was due had to expire");
        }
        self.set_rules(&[]).await
    }

    /// What is damaged, disputed or in doubt does not expire.
    fn has_spoilt_versions(&self) -> bool {
        let map = self.map();
        let has_any = |disk| {
            let store = self.drive(disk).contents().in_use();
            store.entries.values().any(|it| it.is_damaged() || it.version.is_disputed())
        };
        let has_cause = self.drives().any(|(_, it)| it.is_harmed())
            || map.has_had_doubts()
            || map.rebuilt_at().0 > 0;
        has_cause
            && (map.doubted().next().is_some()
                || map.disks().filter(|it| !it.is_lost()).any(has_any))
    }

    async fn set_rules(self: &Rc<Self>, rules: &[LifecycleRule]) -> Result<(), Violation> {
        until_nothing(async || {
            let error =
                self.client(self.any_machine().id).set_lifecycle(rules.to_vec()).await.err()?;
            Some(format!("the lifecycle rules cannot be changed: {error}"))
        })
        .await
    }
}

/// A version that is bound to fall due.
fn overdue(rules: &[LifecycleRule], names: &BTreeMap<String, Vec<ObjectInfo>>) -> Option<String> {
    let now_ms = DAWN_MS + executor::now().as_millis() as u64;
    // Of two clocks that differ, the later dates a write.
    let is_dated_ahead = |it: &ObjectInfo| it.attributes.modified_ms > now_ms;
    names.iter().find_map(|(name, versions)| {
        let is_doomed = |&(at, version): &(usize, &ObjectInfo)| {
            let newer = versions[..at].iter().skip(1).filter(|it| !it.is_marker()).count();
            let mut rules = rules.iter().filter(|it| {
                name.starts_with(it.filter.prefix()) && it.filter.admits_size(version.size_bytes)
            });
            // The days of a noncurrent version count from the date of the one above it, or its own.
            !versions[at.saturating_sub(1)..=at].iter().any(is_dated_ahead)
                && rules.any(|rule| match (at, version.is_marker()) {
                    (0, false) => matches!(rule.current, Some(Expiration::Days(_))),
                    (0, true) => rule.current.is_some() && versions.len() == 1,
                    _ if version.lock().binds_at(now_ms) => false,
                    _ => rule.noncurrent.is_some_and(|it| newer >= it.newer_versions as usize),
                })
        };
        let (_, version) = versions.iter().enumerate().find(is_doomed)?;
        Some(format!("{version:?} of {name} does not expire"))
    })
}
