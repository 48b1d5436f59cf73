//! A healthy disk is told to copy objects, and their source falls silent.

use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::machinery::trace;
use cairn_sim::cluster::{Layout, ms};

use crate::stage::*;

/// Only A has `puts` long puts. Gets have C copy them, and it waits for A. Its queue has 16 places.
fn ask_a_disk_that_waits_for(puts: usize) {
    let short_queue = |layout: &mut Layout| layout.config.disk_queue_bytes = 256 << 10;
    holds_with(short_queue, async move |stage| {
        let _missed = stage.hold(WRITER, [B, C], "Commit");
        let _rest = ([B, C].map(|node| stage.hold_rounds(node)), stage.cut(READER, [B]));
        let unsent = stage.hold(C, [A], "Read");
        for number in 0..puts {
            let name = format!("long-{number}");
            drop(stage.client(WRITER).put(&name, 3000));
            sleep(ms(100)).await;
            drop(stage.client(READER).get(&name));
        }
        stage.until_caught(&unsent, puts).await?;
        sleep(stage.layout.config.quorum_timeout / 4).await;
        stage.client(READER).hanging_up_after(ms(500)).get(KEY).await.ok();
        assert!(trace::counted("overloads") == 0, "an idle disk refuses to vote");
        Ok(())
    });
}

#[test]
fn a_disk_votes_while_a_copy_waits_for_its_source() {
    ask_a_disk_that_waits_for(1);
}

#[test]
#[should_panic(expected = "all say: an idle disk refuses to vote")]
fn known_issue_a_disk_counts_as_stalled_while_many_copies_wait_for_their_source() {
    ask_a_disk_that_waits_for(3);
}
