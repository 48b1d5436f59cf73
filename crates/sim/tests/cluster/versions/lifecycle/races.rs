//! What a disk proposes may be out of date, and the claim that carries it out may be interrupted.

use cairn_sim::cluster::Crash;

use super::*;

impl Stage {
    /// Sets `rule`, and has the writer's `claim` keep its turn until a proposal waits behind it.
    async fn overtake_expiry<F>(&self, rule: LifecycleRule, claim: impl FnOnce() -> F) -> Played
    where
        F: Future<Output = Result<(), Error>>,
    {
        self.set_rules([rule]).await;
        let commits = self.hold(WRITER, [A, B, C], "Commit");
        let (answer, (proposer, _)) = (claim(), self.proposer());
        let is_waiting = |it: &cairn_cluster::JobStatus| {
            it.name.starts_with("lifecycle")
                && it.waiting_for.iter().any(|it| it.contains("other members"))
        };
        let host = self.machine(proposer).host().expect("it runs");
        until("a proposal waits", || host.node().jobs().iter().any(is_waiting)).await?;
        sleep(ms(50)).await;
        commits.release();
        answer.await.expect("it has the turn");
        sleep(DAY * 3).await;
        Ok(())
    }
}

#[test]
fn a_put_that_comes_at_any_step_of_an_expiry_stays_current() {
    let scene = |step| {
        async move |stage: Stage| {
            stage.set_rules([current_after(2)]).await;
            for mode in [Versioning::Enabled, Versioning::Suspended, Versioning::Enabled] {
                let (proposer, others) = stage.proposer();
                let held = stage.hold(proposer, others, step);
                stage.until_caught(&held, 2).await?;
                let later = stage.client(WRITER).put(KEY, 200).await.expect("all is well");
                held.release();
                sleep(DAY).await;
                demand(stage.current().await, Ok(Some(later)))?;
                stage.set_mode(mode).await;
            }
            Ok(())
        }
    };
    expiry_needs(Rule::ExpiryIsConditional, scene("Reserve"));
    holds_with(with_short_days, scene("Commit"));
}

#[test]
fn a_version_whose_tags_have_changed_since_it_was_proposed_stays() {
    expiry_needs(
        Rule::ExpiryIsConditional,
        enabled(async |stage| {
            let (saved, current) = (stage.add().await, stage.add().await);
            let filter =
                Filter { tags: [("tagged".into(), "false".into())].into(), ..Filter::default() };
            let retag = || stage.client(WRITER).tag_version(KEY, Some(saved.id));
            stage.overtake_expiry(LifecycleRule { filter, ..trash_bin(1, 0) }, retag).await?;
            demand(stage.listed().await, Ok(vec![current.id, saved.id]))
        }),
    );
}

#[test]
fn an_object_that_is_taken_out_of_the_bin_at_the_last_moment_stays() {
    expiry_needs(
        Rule::OnlyNoncurrentExpire,
        enabled(async |stage| {
            let (before, marker) = (stage.current().await, stage.hide().await);
            stage
                .overtake_expiry(trash_bin(1, 0), || {
                    stage.client(WRITER).delete_version(KEY, marker)
                })
                .await?;
            demand(stage.current().await, before)
        }),
    );
}

#[test]
fn a_version_stays_if_one_of_the_newer_that_a_rule_keeps_has_been_deleted_meanwhile() {
    expiry_needs(
        Rule::ExpiryCountsNewerVersions,
        enabled(async |stage| {
            let (older, newer, current) = (stage.add().await, stage.add().await, stage.add().await);
            stage
                .overtake_expiry(trash_bin(1, 2), || {
                    stage.client(WRITER).delete_version(KEY, newer.id)
                })
                .await?;
            demand(stage.listed().await, Ok(vec![current.id, older.id, VersionId::Null]))?;
            let newest = stage.add().await;
            stage.until_left(&[newest.id, current.id, older.id]).await
        }),
    );
}

#[test]
fn the_oracle_notices_by_itself_if_that_version_goes() {
    expiry_needs(
        Rule::ExpiryCountsNewerVersions,
        enabled(async |stage| {
            stage.erase(VersionId::Null).await;
            let [_, _, newer, _] =
                [stage.add().await, stage.add().await, stage.add().await, stage.add().await];
            let delete = || stage.client(WRITER).delete_version(KEY, newer.id);
            stage.overtake_expiry(trash_bin(1, 2), delete).await
        }),
    );
}

#[test]
fn a_marker_stays_above_a_failed_put_that_its_proposer_knows_nothing_of() {
    expiry_needs(
        Rule::OnlyLoneMarkersExpire,
        enabled(async |stage| {
            stage.erase(VersionId::Null).await;
            stage.set_rules([lone_markers()]).await;
            let (proposer, [other, _]) = stage.proposer();
            let commits = stage.hold(WRITER, [proposer, other], "Commit");
            assert!(stage.client(WRITER).hanging_up_after(ms(200)).put(KEY, 200).await.is_err());
            drop(commits);
            stage.hide().await;
            sleep(DAY * 3).await;
            demand(stage.current().await, Ok(None))
        }),
    );
}

/// [`KEY`] has two versions beneath a marker, and one claim has begun to delete all three.
async fn interrupt_emptying(stage: &Stage) -> Result<Hold, Violation> {
    let kept = stage.add().await;
    stage.hide().await;
    sleep(DAY * 2).await;
    let held = stage.hold_expiry_of(&key::register(&stage.store_key(KEY), kept.id));
    stage.set_rules([trash_bin(1, 0)]).await;
    stage.until_caught(&held, 2).await.map(|()| held)
}

#[test]
fn a_deleted_object_does_not_show_while_it_expires_with_its_marker() {
    expiry_needs(
        Rule::MarkersExpireLast,
        enabled(async |stage| {
            let held = interrupt_emptying(&stage).await?;
            stage.probe().await;
            held.release();
            stage.until_left(&[]).await
        }),
    );
}

#[test]
fn nor_does_it_when_another_node_finishes_that_claim() {
    expiry_needs(
        Rule::EveryRemovalIsFinished,
        enabled(async |stage| {
            let held = interrupt_emptying(&stage).await?;
            stage.machine(stage.proposer().0).crash(Crash::Power);
            drop(held);
            stage.client(WRITER).tag_version(KEY, None).await.ok();
            demand(stage.current().await, Ok(None))?;
            demand(stage.listed().await, Ok(Vec::new()))
        }),
    );
}

/// The survivor has missed that the object was taken out of the bin.
#[test]
fn nothing_expires_in_a_doubt_until_an_operator_has_accepted_it() {
    expiry_needs(
        Rule::NoExpiryInDoubt,
        enabled(async |stage| {
            stage.set_rules([trash_bin(3, 0)]).await;
            let (before, marker) = (stage.current().await, stage.hide().await);
            let away = stage.isolate(C);
            stage.erase(marker).await;
            stage.wipe_a_and_b();
            drop(away);
            until("it is in doubt", || stage.map().doubted().next().is_some()).await?;
            sleep(DAY * 30).await;
            let null = Address { name: KEY, version_id: Some(VersionId::Null) };
            demand(stage.client(READER).get_salvaged(null).await, before)?;
            stage.order(cairn_cluster::Operation::AcceptSurvivors).await?;
            stage.until_left(&[]).await
        }),
    );
}
