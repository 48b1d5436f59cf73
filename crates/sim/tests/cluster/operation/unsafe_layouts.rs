//! What a new cluster is refused, and one that has it already is warned of.

use std::sync::Arc;

use cairn_cluster::Host;
use cairn_map::Change;
use cairn_sim::cluster::{until, until_nothing};

use crate::stage::*;

/// How many of the warnings that an operator sees have these words.
pub async fn warnings(stage: &Stage, words: &str) -> usize {
    let diagnose = async |host: Arc<Host>| host.diagnose().await;
    let found = stage.machine(READER).perform(diagnose).await.expect("it runs");
    // While there is a trouble, the warnings are listed with it.
    found.troubles.iter().chain(&found.warnings).filter(|it| it.contains(words)).count()
}

#[test]
fn a_drive_with_large_sectors_serves_what_it_has_but_is_not_formatted() {
    holds(async |stage| {
        let machine = stage.machine(A);
        machine.drives()[0].set_hazard(Some("its sectors are large"));
        stage.restart(A);
        until("it serves", || !machine.replicas().is_empty()).await?;
        assert_eq!(warnings(&stage, "should be drained: its sectors are large").await, 1);

        stage.wipe(A);
        until_nothing(async || {
            let refusals = warnings(&stage, "it was not formatted: its sectors are large").await;
            (refusals == 0).then(|| "the drive is not refused".into())
        })
        .await?;
        assert!(machine.replicas().is_empty());
        machine.drives()[0].set_hazard(None);
        stage.restart(A);
        Ok(())
    });
}

#[test]
fn zones_that_differ_only_in_case_are_warned_of_until_one_is_changed() {
    holds(async |stage| {
        for (node, zone) in [(A, "rack"), (B, "Rack")] {
            let cairn_map::Node { name, address, .. } =
                stage.map().node(node).expect("it joined").clone();
            let change = Change::PutNode { name, zone: zone.into(), address };
            let put = async move |host: Arc<Host>| host.restore_guard().reshape(change).await;
            stage.machine(READER).perform(put).await.expect("it runs").expect("all are well");
        }
        assert_eq!(warnings(&stage, "differ only in case or blanks").await, 1);
        stage.restart(B);
        until("it has its own zone", || stage.map().node(B).is_some_and(|it| it.zone != "Rack"))
            .await?;
        assert_eq!(warnings(&stage, "differ only in case or blanks").await, 0);
        Ok(())
    });
}
