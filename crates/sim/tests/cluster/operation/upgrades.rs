//! Nodes of two releases in one cluster, and the raising of its feature level.

use cairn_cluster::RaiseError;
use cairn_map::registry::Call;
use cairn_map::{Change, Checksum, Level, NodeId, Rule};
use cairn_sim::cluster::machinery::REGISTRY;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{Crash, Layout, ms, until, until_nothing};

use crate::stage::*;

const ALL: [NodeId; 5] = [A, B, C, WRITER, READER];

/// The two nodes without disks join later, and so have the new release.
pub fn old_release(layout: &mut Layout) {
    layout.first_level = Level::FIRST;
}

pub async fn restart_as(stage: &Stage, node: NodeId, level: Level) {
    stage.machine(node).stop().await;
    stage.machine(node).install(level);
    stage.machine(node).start();
}

pub async fn upgrade(stage: &Stage, nodes: &[NodeId]) -> Played {
    for &node in nodes {
        restart_as(stage, node, Level::LATEST).await;
        stage.until_whole().await?;
        stage.put().await?;
    }
    Ok(())
}

pub async fn raise(stage: &Stage) -> Played {
    until_nothing(async || match stage.raise_level(READER).await {
        Some(Ok((_, Level::LATEST))) => None,
        other => Some(format!("the raise gives {other:?}")),
    })
    .await
}

#[test]
fn a_raise_names_the_nodes_that_are_not_ready_and_goes_by_the_last_report_of_one_that_is_down() {
    holds_with(old_release, async |stage| {
        upgrade(&stage, &[A]).await?;
        stage.machine(C).stop().await;
        let Some(Err(RaiseError::NotReady { nodes, .. })) = stage.raise_level(READER).await else {
            panic!("it was not refused");
        };
        assert!(nodes.iter().map(|(name, _)| name).eq(["n2", "n3"]), "{nodes:?}");
        assert_eq!(stage.map().level(), Level::FIRST);

        upgrade(&stage, &[C, B]).await?;
        stage.machine(C).stop().await;
        raise(&stage).await?;
        assert_eq!(stage.map().active_level(), Level::LATEST);
        Ok(())
    });
}

#[test]
fn a_level_is_not_used_before_most_nodes_have_vowed_to_keep_it() {
    holds_with(old_release, async |stage| {
        upgrade(&stage, &[A, B, C]).await?;
        let holds = ALL.map(|from| stage.hold(from, ALL, "Vow"));
        assert!(matches!(stage.raise_level(READER).await, Some(Err(RaiseError::Unmade(_)))));
        assert_eq!(
            (stage.map().level(), stage.map().active_level()),
            (Level::LATEST, Level::FIRST)
        );
        drop(holds);
        raise(&stage).await
    });
}

/// Its saved map is from before the raise and its vow from after, so the log seems to stop short of the vow.
#[test]
fn a_node_that_goes_back_after_the_raise_stops_and_harms_nothing() {
    let counters = holds_with(old_release, async |stage| {
        upgrade(&stage, &[A, B, C]).await?;
        let folder = || stage.machine(C).folder().files();
        let old_map = folder().map;
        raise(&stage).await?;
        stage.put().await?;
        stage.machine(C).stop().await;
        for map in [folder().map, old_map] {
            let mut files = folder();
            files.map = map;
            stage.machine(C).folder().replace(files);
            let requests = || stage.machine(C).drives()[0].requests();
            let before = (stage.disk(C).opened_at, requests());
            restart_as(&stage, C, Level::FIRST).await;
            sleep(ms(3000)).await;
            stage.put().await?;
            stage.machine(C).crash(Crash::Process);
            assert_eq!((stage.disk(C).opened_at, requests()), before);
            assert!(!stage.registry.has_amnesia(), "it disowned the registry");
        }
        upgrade(&stage, &[C]).await
    });
    assert!(counters.get("too old") > 0, "{counters}");
}

#[test]
fn the_disks_bring_the_level_back_when_the_registry_and_every_folder_have_forgotten_it() {
    for release in [Level::LATEST, Level::FIRST] {
        holds_with(old_release, async move |stage| {
            upgrade(&stage, &[A, B, C]).await?;
            stage.let_reports_pass().await;
            let backup = stage.registry.backup();
            let folders = ALL.map(|node| stage.machine(node).folder().files());
            raise(&stage).await?;
            ALL.into_iter().for_each(|node| stage.machine(node).crash(Crash::Power));
            stage.registry.restore(backup);
            for (node, files) in ALL.into_iter().zip(folders) {
                stage.machine(node).folder().replace(files);
                restart_as(&stage, node, release).await;
            }
            // It is needed only if a disk has also noted an epoch that the registry lacks.
            let rebuild = async || drop(stage.operate(READER, REBUILD).await);
            if release == Level::FIRST {
                for _ in 0..5 {
                    sleep(ms(1000)).await;
                    rebuild().await;
                }
                let serving =
                    [A, B, C].into_iter().filter(|&it| !stage.machine(it).replicas().is_empty());
                assert!(
                    serving.count() < 2,
                    "the old release serves disks that have the new level"
                );
                for node in ALL {
                    restart_as(&stage, node, Level::LATEST).await;
                }
            }
            until_nothing(async || {
                rebuild().await;
                (stage.map().active_level() < Level::LATEST).then(|| "the level is lower".into())
            })
            .await
        });
    }
}

#[test]
fn a_node_whose_rules_differ_says_so_and_takes_the_map_of_the_others() {
    // No snapshot must reach it by chance.
    let rarely_compacted = |layout: &mut Layout| layout.upkeep.compact_every = 1 << 20;
    holds_with(rarely_compacted, async |stage| {
        let odd = stage.add_machine(0);
        odd.omit(Rule::Horizon);
        odd.start();
        until("it has joined", || odd.host().is_some()).await?;
        // Only what it proposes as the controller would follow its rules.
        let _hold = stage.hold(odd.id, [REGISTRY], "Campaign");
        stage.raise_the_floor().await?;
        let host = odd.host().expect("it runs");
        let same = || Checksum::of(&host.node().map()) == Checksum::of(&stage.map());
        until("it has the same map", same).await?;
        assert!(host.last_map_mismatch().is_some());
        let diagnosis = stage.machine(READER).perform(async |it| it.diagnose().await).await;
        let said = diagnosis.map(|it| [it.troubles, it.warnings].concat()).unwrap_or_default();
        assert!(
            said.iter().any(|it| it.starts_with("node n6: its rules gave another")),
            "{said:?}"
        );
        Ok(())
    });
}

#[test]
fn a_delta_that_no_node_can_confirm_is_taken_by_none_until_the_registry_is_rebuilt() {
    holds(async |stage| {
        let (map, after) = (stage.map(), stage.registry.backup().head().expect("it has a log"));
        let drain = Change::SetDraining { disk: stage.disk(A).id, draining: true };
        let delta = map.delta(Checksum::of(&map.successor()), &[drain]).expect("it applies");
        stage.registry.execute(Call::Append { after, delta }).expect("that was the head");
        sleep(ms(2000)).await;
        for node in ALL {
            let host = stage.machine(node).host().expect("it runs on");
            assert_eq!(host.last_map_mismatch(), Some(map.successor().epoch()));
            assert_eq!(host.node().map().epoch(), map.epoch());
        }
        stage.order(REBUILD).await?;
        assert!(!stage.disk(A).draining);
        stage.until_whole().await?;
        stage.put().await
    });
}
