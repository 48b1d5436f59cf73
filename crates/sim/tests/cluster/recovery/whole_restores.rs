//! The registry is restored from a backup together with the machines that could tell.

use cairn_cluster::OperationError;
use cairn_disk::{Faults, Image};
use cairn_map::registry::State;
use cairn_sim::cluster::machinery::REGISTRY;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{Crash, Files, ms, until};

use crate::stage::*;

/// All but the drive of A.
pub struct Backup {
    registry: State,
    folders: Vec<Files>,
    drives: [Image; 2],
}

impl Backup {
    /// Takes one, and then makes a put that only A and B have.
    pub async fn before_a_put(stage: &Stage) -> Self {
        stage.let_reports_pass().await;
        let backup = Self {
            registry: stage.registry.backup(),
            folders: stage.machines().iter().map(|it| it.folder().files()).collect(),
            drives: [B, C].map(|node| stage.snapshot(node)),
        };
        stage.put_without(C).await.expect("two are well");
        backup
    }

    /// Leaves A down.
    pub fn restore(self, stage: &Stage) {
        for (machine, files) in stage.machines().into_iter().zip(self.folders) {
            machine.crash(Crash::Power);
            machine.folder().replace(files);
        }
        [B, C].into_iter().zip(self.drives).for_each(|(node, it)| stage.roll_back(node, 0, it));
        stage.registry.restore(self.registry);
        [B, C, WRITER, READER].into_iter().for_each(|node| stage.machine(node).start());
    }
}

#[test]
fn members_that_crashed_wait_for_the_third_while_its_disk_is_opening() {
    holds(async |stage| {
        Backup::before_a_put(&stage).await.restore(&stage);
        let late = [B, C].map(|node| stage.hold_change(node, "OpenDisk"));
        stage.machine(A).drives()[0].stick_flushes(ms(3000));
        stage.machine(A).start();
        until("it runs", || stage.machine(A).host().is_some()).await?;
        sleep(ms(100)).await;
        drop(late);
        stage.probe().await;
        Ok(())
    });
}

/// This is how the operator's guide says to do it.
#[test]
fn a_restore_that_begins_with_an_empty_registry_waits_for_every_disk() {
    holds(async |stage| {
        let backup = Backup::before_a_put(&stage).await;
        Backup { registry: State::default(), ..backup }.restore(&stage);
        stage.machine(A).drives()[0]
            .disk()
            .set_faults(Faults { failed: true, ..Faults::default() });
        stage.machine(A).start();
        stage.order(REBUILD).await?;
        assert!(stage.client(READER).hanging_up_after(ms(3000)).get(KEY).await.is_err());
        stage.machine(A).drives()[0].disk().set_faults(Faults::default());
        stage.probe().await;
        Ok(())
    });
}

#[test]
fn a_registry_is_not_called_sound_before_the_disks_have_been_looked_at() {
    holds(async |stage| {
        let backup = Backup::before_a_put(&stage).await;
        stage.restart(A);
        sleep(ms(1000)).await;
        stage.until_whole().await?;
        let unopened = stage.hold_reports();
        backup.restore(&stage);
        stage.machine(A).start();
        until("all run", || stage.machines().iter().all(|it| it.host().is_some())).await?;
        let open = async {
            sleep(ms(200)).await;
            drop(unopened);
        };
        let (outcome, ()) = futures::join!(stage.operate(READER, REBUILD), open);
        assert_ne!(outcome, Err(OperationError::RegistryIsSound.to_string()));
        Ok(())
    });
}

/// Nobody that the reader can ask has the last put.
async fn expect_no_answer(stage: &Stage) {
    sleep(ms(2000)).await;
    let answer = stage.client(READER).hanging_up_after(ms(2000)).get(KEY).await;
    assert!(answer.is_err(), "the value before the put was served");
}

/// C has not heard that it is behind, and so votes. A has the put, but its disk has failed and it
/// cannot end the restored log. No read is answered, either before `next` or after it.
async fn restore_b_with_the_registry<T>(stage: &Stage, next: impl FnOnce() -> T) -> Played {
    stage.let_reports_pass().await;
    let away = [C, READER].map(|node| stage.isolate(node));
    let (registry, machine) = (stage.registry.backup(), stage.back_up(B));
    stage.put().await?;

    let (_gone, _deaf) = (stage.isolate(WRITER), stage.cut(REGISTRY, [A]));
    let drive = stage.machine(A).drives()[0].clone();
    drive.disk().set_faults(Faults { failed: true, ..Faults::default() });
    stage.restore(B, machine);
    stage.registry.restore(registry);
    stage.machine(B).start();
    drop(away);
    expect_no_answer(stage).await;
    let _fault = next();
    expect_no_answer(stage).await;
    drive.disk().set_faults(Faults::default());
    Ok(())
}

#[test]
fn a_member_with_no_mark_is_not_believed_while_the_node_of_a_failed_disk_knows_a_later_map() {
    holds_uncached(async |stage| restore_b_with_the_registry(&stage, || ()).await);
}

#[test]
fn a_peer_that_has_told_of_a_later_map_still_stops_the_round_when_it_falls_silent() {
    holds_uncached(async |stage| restore_b_with_the_registry(&stage, || stage.isolate(A)).await);
}

#[test]
fn members_that_crashed_do_not_merge_while_the_third_stays_closed_because_it_knows_a_later_map() {
    holds_uncached(async |stage| {
        Backup::before_a_put(&stage).await.restore(&stage);
        stage.machine(A).start();
        expect_no_answer(&stage).await;
        Ok(())
    });
}

/// They would get their votes back without a round.
#[test]
fn members_restored_to_a_clean_stop_do_not_vote_while_the_third_knows_a_later_map() {
    holds_uncached(async |stage| {
        for node in [B, C] {
            stage.machine(node).stop().await;
        }
        let away = stage.isolate(READER);
        let (registry, machines) = (stage.registry.backup(), [B, C].map(|it| stage.back_up(it)));
        stage.machine(B).start();
        until("it serves", || !stage.machine(B).replicas().is_empty()).await?;
        stage.put().await?;

        let (_gone, _deaf) = (stage.isolate(WRITER), stage.cut(REGISTRY, [A]));
        [B, C].into_iter().zip(machines).for_each(|(node, it)| stage.restore(node, it));
        stage.registry.restore(registry);
        [B, C].into_iter().for_each(|node| stage.machine(node).start());
        drop(away);
        expect_no_answer(&stage).await;
        Ok(())
    });
}
