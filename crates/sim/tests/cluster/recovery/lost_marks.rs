//! A restore forgets that a member was marked as behind, but not the write that it has missed.

use cairn_cluster::Operation;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{ms, until};

use super::registry_runs::{Backup, FOUNDERS, expect_service, start, value};
use crate::stage::*;

#[test]
fn a_member_that_kept_running_is_not_believed_if_both_peers_may_have_forgotten_its_mark() {
    for both_keep_the_put in [true, false] {
        holds(async move |stage| {
            let (before, cut_off) = (stage.back_up(B), stage.isolate(C));
            let marks = FOUNDERS.map(|node| stage.hold_change(node, "MarkBehind"));
            let reports = stage.hold_reports();
            let put = stage.client(WRITER).put(KEY, 100);
            let backup = Backup::with_drives_of(&stage, &[A, B]).await;
            marks.into_iter().chain([reports]).for_each(|it| it.release());
            put.await.expect("two members are well");

            let restored = [A, B, WRITER, READER];
            backup.restore_only(&stage, &restored);
            if !both_keep_the_put {
                stage.restore(B, before);
            }
            drop(cut_off);
            let _no_copies = [stage.hold_rounds(C), stage.hold(B, [A], "Compare")];
            start(&stage, restored);
            until("B serves", || !stage.machine(B).replicas().is_empty()).await?;
            sleep(ms(1000)).await;
            for away in [&[A, B][..], &[A]] {
                let _cut = stage.cut(READER, away.iter().copied());
                stage.client(READER).hanging_up_after(ms(2000)).get(KEY).await.ok();
            }
            Ok(())
        });
    }
}

/// The drives that have the put may only be out of sight.
#[test]
fn nor_is_it_believed_if_both_come_back_blank() {
    holds_uncached(async |stage| {
        value(&stage).await;
        stage.let_reports_pass().await;
        let cut_off = stage.isolate(C);
        let backup = Backup::with_drives_of(&stage, &[A, B]).await;
        stage.put().await?;

        let restored = [A, B, WRITER, READER];
        backup.restore_only(&stage, &restored);
        start(&stage, restored);
        stage.wipe_a_and_b();
        drop(cut_off);
        sleep(ms(5000)).await;
        let found = stage.client(READER).hanging_up_after(ms(2000)).get(KEY).await;
        assert!(found.is_err(), "a get gives {found:?}");
        Ok(())
    });
}

/// No node can tell this from the scene above.
#[test]
#[should_panic(expected = "all say: stuck since N.Ns: a get gives Err(PossiblyStale)")]
fn known_issue_it_needs_an_operator_if_both_come_back_blank_and_nothing_was_restored() {
    holds(async |stage| {
        let value = value(&stage).await;
        stage.let_reports_pass().await;
        stage.registry.restart();
        stage.wipe_a_and_b();
        sleep(ms(3000)).await;
        expect_service(&stage, value).await
    });
}

#[test]
fn status_does_not_say_that_a_lone_member_in_doubt_can_be_read() {
    holds_in_production(async |stage| {
        stage.let_reports_pass().await;
        stage.registry.restart();
        stage.wipe_a_and_b();
        until("it is in doubt", || stage.map().doubted().next().is_some()).await?;
        sleep(ms(6000)).await;
        stage.order(Operation::TrustRegistry).await?;
        sleep(ms(6000)).await;
        let troubles = stage.machine(READER).perform(async |host| host.troubles().await).await;
        let told = troubles.expect("it runs").join("\n");
        assert!(told.contains("in doubt, so reads of older keys fail too"), "{told}");
        until("both are replaced", || {
            [A, B].into_iter().for_each(|node| stage.machine(node).offer_drives());
            [A, B].into_iter().all(|node| !stage.machine(node).replicas().is_empty())
        })
        .await
    });
}
