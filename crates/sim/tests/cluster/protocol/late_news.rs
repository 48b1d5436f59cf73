//! What can go wrong between two steps that the model of the protocol takes as one.

use cairn_cluster::Operation;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::machinery::{Message, trace};
use cairn_sim::cluster::{ms, until};

use crate::stage::*;

#[test]
fn a_round_that_is_recorded_while_its_disk_reopens_old_gives_the_disk_away() {
    assert!(cairn_cluster::Frame::is_request_name("Report"));
    holds(async |stage| {
        let (reports, before_w) = (
            stage.network.hold(|it: &Message| it.from == A && (it.text)() == "Report"),
            stage.back_up(A),
        );
        let record = stage.hold_change(A, "FinishRound");
        stage.put_without(A).await?;
        stage.until_caught(&record, 1).await?;

        let (stamp, opening) = (stage.disk(A).stamp, stage.hold_change(A, "OpenDisk"));
        stage.restore(A, before_w);
        drop(reports);
        stage.machine(A).start();
        stage.until_caught(&opening, 1).await?;
        record.release();
        sleep(ms(50)).await;
        // On some seeds another change gets in first, and the record is lost.
        let recorded = stage.disk(A).stamp > stamp;
        opening.release();
        stage.probe().await;
        assert_eq!(trace::counted("old-disk"), u64::from(recorded));
        Ok(())
    });
}

#[test]
fn a_newcomer_saves_the_map_that_seats_it_before_it_copies_anything() {
    holds(async |stage| {
        stage.add_newcomer().await?;
        let rounds = stage.hold_rounds(D);
        stage.order(Operation::Drain(vec![stage.disk(C).id])).await?;
        until("D starts a round", || rounds.caught() > 0).await?;
        let move_began = stage.map().partition(PARTITION).expect("it is placed").seated_at;
        assert!(stage.machine(D).archived() >= move_began);
        Ok(())
    });
}
