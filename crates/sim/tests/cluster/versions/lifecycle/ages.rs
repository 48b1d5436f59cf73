//! Things expire when their days are up, whatever some clocks say.

use cairn_sim::cluster::Crash;

use super::*;
use crate::dates::clocks::{EIGHT_DAYS_MS, set_clock};

#[test]
fn a_trash_bin_keeps_each_version_for_its_days_and_then_empties_itself_with_a_member_away() {
    holds_with(
        with_short_days,
        enabled(async |stage| {
            stage.set_rules([trash_bin(5, 0)]).await;
            let kept = stage.add().await;
            stage.until_left(&[kept.id]).await?;
            // Its age counts from now.
            let marker = stage.hide().await;
            let _away = stage.isolate(stage.proposer().0);
            sleep(DAY * 9 / 2).await;
            demand(stage.listed().await, Ok(vec![marker, kept.id]))?;
            stage.until_left(&[]).await
        }),
    );
}

#[test]
fn one_wrong_clock_makes_nothing_expire_early() {
    let scene = |error_ms| {
        async move |stage: Stage| {
            stage.set_rules([current_after(5)]).await;
            for node in [stage.proposer().0, WRITER] {
                set_clock(&stage, node, error_ms);
                let value = stage.client(node).put(KEY, 200).await.expect("all is well");
                sleep(DAY * 9 / 2).await;
                demand(stage.current().await, Ok(Some(value)))?;
                stage.until_left(&[]).await?;
                set_clock(&stage, node, 0);
            }
            Ok(())
        }
    };
    expiry_needs(Rule::ExpiryByClusterTime, scene(EIGHT_DAYS_MS));
    holds_with(with_short_days, scene(-EIGHT_DAYS_MS));
}

#[test]
fn nothing_expires_early_if_all_clocks_leap_ahead_for_less_than_a_day() {
    expiry_needs(Rule::ExpiryByTheCount, async |stage| {
        stage.set_rules([current_after(5)]).await;
        let before = stage.current().await;
        for error_ms in [EIGHT_DAYS_MS, 0, EIGHT_DAYS_MS, 0] {
            stage.machines().iter().for_each(|it| set_clock(&stage, it.id, error_ms));
            sleep(DAY * 3 / 4).await;
        }
        demand(stage.current().await, before)?;
        stage.until_left(&[]).await
    });
}

#[test]
fn a_rule_gives_uploads_a_shorter_or_a_longer_life_than_the_clusters_own() {
    holds_with(with_short_days, async |stage| {
        let rule = |prefix: &str, days| LifecycleRule {
            filter: Filter { prefix: Some(prefix.into()), ..Filter::default() },
            upload_days: Some(days),
            ..LifecycleRule::default()
        };
        stage.set_rules([rule("short", 2), rule("long", 14)]).await;
        let (client, mut uploads) = (stage.client(WRITER), Vec::new());
        for name in ["short", "usual", "long"] {
            uploads.push(client.create_upload(name, 40).await.expect("all is well"));
        }
        // The cluster's own is 8 days, and a sweep comes within 3.
        for (wait_ms, ended) in [(1800, 0), (5200, 1), (6000, 2), (6000, 3)] {
            sleep(ms(wait_ms)).await;
            for (nth, upload) in uploads.iter_mut().enumerate() {
                let expected = if nth < ended { Err(Error::NoSuchUpload) } else { Ok(()) };
                demand(client.put_part(upload, 10).await, expected)?;
            }
        }
        Ok(())
    });
}

#[test]
fn a_trash_bin_that_has_filled_the_disks_makes_room_again() {
    holds_with(
        with_short_days,
        enabled(async |stage| {
            let ids = stage.fill_with_versions().await;
            stage.set_rules([trash_bin(1, 0)]).await;
            stage.until_left(&ids[..1]).await?;
            stage.demand_room().await
        }),
    );
}

/// Restarts the member that proposes expiries, with settings of its own.
async fn misconfigure(stage: &Stage, change: fn(&mut cairn_cluster::Config)) -> Played {
    let node = stage.proposer().0;
    stage.machine(node).configure(change);
    stage.restart(node);
    until("it serves", || !stage.machine(node).replicas().is_empty()).await?;
    stage.until_whole().await
}

#[test]
fn one_node_with_a_short_day_makes_no_object_expire_early() {
    expiry_needs(Rule::LifetimesAreAgreed, async |stage| {
        misconfigure(&stage, |it| it.lifecycle_day = Day(DAY / 100)).await?;
        let value = stage.client(WRITER).put(KEY, 200).await.expect("all is well");
        stage.set_rules([current_after(5)]).await;
        sleep(DAY * 4).await;
        demand(stage.current().await, Ok(Some(value)))?;
        misconfigure(&stage, |_| {}).await?;
        stage.until_left(&[]).await
    });
}

#[test]
fn one_node_with_a_short_day_or_upload_lifetime_ends_no_upload_early() {
    for upload_days in [None, Some(8)] {
        expiry_needs(Rule::LifetimesAreAgreed, async move |stage| {
            misconfigure(&stage, |it| {
                (it.lifecycle_day, it.upload_lifetime) = (Day(ms(10)), ms(10))
            })
            .await?;
            stage.set_rules([LifecycleRule { upload_days, ..lone_markers() }]).await;
            let client = stage.client(WRITER);
            let mut upload = client.create_upload(KEY, 40).await.expect("all is well");
            sleep(DAY * 7).await;
            demand(client.put_part(&mut upload, 10).await, Ok(()))?;
            sleep(DAY * 7).await;
            demand(client.put_part(&mut upload, 10).await, Err(Error::NoSuchUpload))
        });
    }
}

#[test]
fn the_days_beneath_a_failed_put_count_from_when_it_shows() {
    let layout = |layout: &mut Layout| {
        with_short_days(layout);
        layout.upkeep.rebuild_after = cairn_sim::cluster::NEVER;
    };
    let scene = async |stage: Stage| {
        let kept = stage.add().await;
        let unsent = stage.fail_put([B, C]).await;
        stage.machine(A).crash(Crash::Power);
        drop(unsent);
        sleep(DAY * 14).await;
        assert_eq!(stage.current().await, Ok(Some(kept.value)));
        let days = sleep(DAY * 12);
        stage.machine(A).start();
        stage.until_whole().await?;
        let unheard = stage.cut(READER, [C]);
        until_nothing(async || {
            let is_shown = stage.current().await.is_ok_and(|it| it != Some(kept.value));
            (!is_shown).then(|| "the failed put does not show".into())
        })
        .await?;
        drop(unheard);
        [B, C].into_iter().for_each(|node| stage.restart(node));
        sleep(DAY * 3).await;
        stage.set_rules([trash_bin(12, 0)]).await;
        days.await;
        demand(stage.by_id(kept.id).await, Ok(Some(kept.value)))?;
        stage.until_left(&stage.listed().await.expect("all is well")[..1]).await
    };
    holds_with_and_thanks_to(layout, Rule::NoncurrentSinceShown, enabled(scene));
}

#[test]
fn one_rebuilt_member_does_not_make_the_days_begin_again() {
    let scene = async |stage: Stage| {
        let kept = stage.add().await;
        sleep(DAY * 14).await;
        stage.wipe(A);
        sleep(DAY * 3).await;
        stage.until_whole().await?;
        stage.set_rules([trash_bin(12, 0)]).await;
        sleep(DAY * 2).await;
        demand(stage.listed().await, Ok(vec![kept.id]))
    };
    holds_with(with_short_days, enabled(scene));
}

#[test]
fn a_current_object_that_is_damaged_does_not_expire() {
    let scene = async |stage: Stage| {
        let kept = stage.add().await;
        sleep(ms(100)).await;
        [A, B, C].into_iter().for_each(|node| losses::rot_newest(&stage, node));
        stage.probe().await;
        assert_eq!(stage.current().await, Err(Error::Damaged));
        stage.set_rules([current_after(1)]).await;
        sleep(DAY * 5).await;
        demand(stage.current().await, Err(Error::Damaged))?;
        stage.erase(kept.id).await;
        Ok(())
    };
    holds_with(with_short_days, enabled(scene));
}

/// Its tombstone is just like that of an expiry.
#[test]
fn a_failed_put_that_rots_is_made_void_under_a_rule_and_no_other_version_goes() {
    let scene = async |stage: Stage| {
        stage.set_rules([lone_markers()]).await;
        let kept = stage.add().await;
        drop(stage.fail_put([B, C]).await);
        losses::rot_newest(&stage, A);
        stage.order(cairn_cluster::Operation::Scrub).await?;
        stage.probe().await;
        stage.until_left(&[kept.id, VersionId::Null]).await?;
        stage.until_current(Ok(Some(kept.value))).await
    };
    assert!(holds_with(with_short_days, enabled(scene)).get("voided_partial_writes") > 0);
}
