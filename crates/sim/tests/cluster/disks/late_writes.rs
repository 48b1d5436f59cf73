//! A store that has failed may leave a write behind, which must not land under the next store.

use cairn_disk::{Command, Faults, Priority};
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{ms, until};
use cairn_store::{Error, Span};

use crate::stage::*;

/// Has the store of A fail, for a cause that passes at once, while one of its writes is stuck.
async fn fail_with_a_write_under_way(stage: &Stage) {
    let drive = stage.machine(A).drives()[0].clone();
    stage.let_reports_pass().await;
    let store = stage.machine(A).replicas()[0].store.clone();
    let reader = store.open(stage.store_key(KEY)).await.expect("all is well").expect("it was put");
    drive.delay_next_write(ms(30_000));
    stage.client(WRITER).put("another", 10).await.expect("two are well");
    sleep(ms(100)).await;
    drive.disk().set_faults(Faults { read_error: 1.0, ..Faults::default() });
    let span = Span { range: 0..1, metadata: false, priority: Priority::Foreground };
    assert!(matches!(reader.read(span).await, Err(Error::Failed(_))));
    drive.disk().set_faults(Faults::default());
    sleep(ms(100)).await;
}

/// Checks that A stays closed for as long as that write lasts, and says why.
async fn expect_it_to_be_waited_for(stage: &Stage) -> Played {
    let (machine, mut has_said_so) = (stage.machine(A), false);
    let drive = machine.drives()[0].clone();
    until("the write has landed", || {
        let is_under_way =
            drive.disk().in_flight().any(|io| matches!(io.command, Command::Write { .. }));
        let disks = machine.host().expect("it runs").disks();
        has_said_so |= disks[0].1.to_string().contains("has yet to end");
        assert!(machine.replicas().is_empty() || !is_under_way, "it was opened under a write");
        !is_under_way
    })
    .await?;
    assert!(has_said_so);
    stage.until_whole().await
}

#[test]
fn a_disk_is_not_opened_again_until_the_last_write_of_its_failed_store_has_ended() {
    holds(async |stage| {
        fail_with_a_write_under_way(&stage).await;
        expect_it_to_be_waited_for(&stage).await
    });
}

#[test]
fn nor_is_it_when_an_operator_adds_it_afresh() {
    holds(async |stage| {
        fail_with_a_write_under_way(&stage).await;
        let machine = stage.machine(A);
        let released = machine.perform(async |host| host.release_disk("0", ms(30_000)).await).await;
        assert_eq!(released, Some(Some(true)));
        machine.offer_drives();
        sleep(ms(1000)).await;
        expect_it_to_be_waited_for(&stage).await
    });
}

#[test]
fn a_disk_rejoins_after_an_operator_has_waited_in_vain_for_its_release() {
    holds(async |stage| {
        fail_with_a_write_under_way(&stage).await;
        let machine = stage.machine(A);
        let released = machine.perform(async |host| host.release_disk("0", ms(100)).await).await;
        assert_eq!(released, Some(None));
        expect_it_to_be_waited_for(&stage).await
    });
}
