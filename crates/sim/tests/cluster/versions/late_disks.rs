//! A disk turns up with versions that the members have never had, or have lost.

use cairn_bench::history::Condition;
use cairn_cluster::Operation;
use cairn_disk::Image;
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::until;

use super::*;
use crate::hand_over::old_copies::plug_in;
use crate::losses::accepted_losses::{destroy_the_members, offer_drives};

/// Plays `scene` before any floor has risen. Below one, other rules would decide.
fn holds_above_the_floor(scene: impl AsyncFn(&Stage) -> Played + Copy + Sync + 'static) {
    let with_late_seals = |layout: &mut Layout| {
        with_versions(layout);
        layout.upkeep.seal_every = ms(25_000);
    };
    let checked = async move |stage: Stage| {
        scene(&stage).await?;
        assert_eq!(stage.map().partition(PARTITION).expect("it has one").floor.0, 0);
        Ok(())
    };
    holds_with(with_late_seals, enabled(checked));
}

/// Gives a backup of what the members have. They are destroyed, and that is accepted.
async fn give_everything_up(stage: &Stage) -> Result<Image, Violation> {
    stage.until_whole().await?;
    stage.let_reports_pass().await;
    let (image, _offers) = (stage.snapshot(A), offer_drives(stage));
    destroy_the_members(stage).await?;
    stage.order(Operation::AcceptSurvivors).await?;
    stage.until_whole().await.map(|()| image)
}

#[test]
fn a_version_that_was_given_up_is_not_taken_for_a_failed_put_because_another_was_deleted() {
    holds_above_the_floor(async |stage: &Stage| {
        let lost = stage.add().await;
        let image = give_everything_up(stage).await?;
        stage.erase(stage.add().await.id).await;
        plug_in(stage, image).await?;
        assert_eq!(stage.by_id(lost.id).await, Err(Error::PossiblyStale));
        for id in [lost.id, VersionId::Null] {
            stage.erase(id).await;
        }
        stage.until_current(Ok(None)).await
    });
}

#[test]
fn a_version_that_was_given_up_stays_beneath_a_later_conditional_put_even_if_it_is_kept() {
    holds_above_the_floor(async |stage: &Stage| {
        let lost = stage.add().await;
        let image = give_everything_up(stage).await?;
        let later = stage.client(READER).put_if(KEY, 300, Condition::Absent).await;
        let later = Ok(Some(later.expect("all is well")));
        plug_in(stage, image).await?;
        assert_eq!(stage.current().await, later, "a disputed version hides it");
        let (register, reader) =
            (key::register(&stage.store_key(KEY), lost.id), stage.machine(READER));
        let keep =
            reader.perform(async move |host| host.coordinator().keep_disputed(&register).await);
        assert_eq!(keep.await, Some(Ok(true)));
        assert_eq!(stage.current().await, later, "a kept version covers it");
        assert_eq!(stage.by_id(lost.id).await, Ok(Some(lost.value)));
        Ok(())
    });
}

#[test]
fn a_version_that_was_given_up_and_then_deleted_stays_deleted() {
    holds_above_the_floor(async |stage: &Stage| {
        let lost = stage.add().await;
        let image = give_everything_up(stage).await?;
        for id in [lost.id, VersionId::Null] {
            stage.erase(id).await;
        }
        plug_in(stage, image).await?;
        assert_eq!(stage.by_id(lost.id).await, Ok(None));
        stage.until_current(Ok(None)).await
    });
}

#[test]
fn a_failed_null_version_does_not_appear_after_a_delete_that_found_none() {
    holds_above_the_floor(async |stage: &Stage| {
        stage.set_mode(Versioning::Suspended).await;
        stage.erase(VersionId::Null).await;
        stage.add_newcomer().await?;
        drop(stage.fail_put([B, C]).await);
        let (leaver, away) = (stage.disk(A).id, stage.isolate(A));
        stage.give_up(A).await?;
        until("D has the seat", || !stage.holders(KEY).contains(&leaver)).await?;
        stage.erase(VersionId::Null).await;
        drop(away);
        sleep(ms(2000)).await;
        assert_eq!(stage.current().await, Ok(None));
        Ok(())
    });
}
