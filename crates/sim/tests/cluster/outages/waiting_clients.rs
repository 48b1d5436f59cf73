//! What clients cost a cluster that is starting. The simulator charges nothing for processors, so
//! this counts the calls that take their time.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use cairn_sim::Violation;
use cairn_sim::cluster::machinery::Message;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{Crash, ms, until};

use crate::recovery::registry_runs::serves;
use crate::stage::*;

#[test]
#[should_panic(expected = "all say: a get that cannot succeed calls the starting nodes")]
fn known_issue_a_get_calls_the_members_though_the_map_shows_that_they_have_no_quorum() {
    holds_uncached(async |stage| {
        let _rounds = [A, B, C].map(|node| stage.hold_rounds(node));
        [A, B, C].into_iter().for_each(|node| stage.machine(node).crash(Crash::Power));
        [A, B, C].into_iter().for_each(|node| stage.machine(node).start());
        until("all have opened", || [A, B, C].into_iter().all(|it| serves(&stage, it))).await?;
        sleep(ms(1000)).await;
        assert!([A, B, C].into_iter().all(|it| stage.disk(it).unsynced.contains(PARTITION)));

        let calls = Arc::new(AtomicUsize::new(0));
        let counter = calls.clone();
        let _counting = stage.network.hold(move |it: &Message| {
            let is_a_read = |text: String| ["Open", "Stat"].iter().any(|it| text.starts_with(it));
            counter.fetch_add(usize::from(it.from == READER && is_a_read((it.text)())), SeqCst);
            false
        });
        let get = stage.client(READER).hanging_up_after(ms(1000)).get(KEY).await;
        assert!(get.is_err(), "they have a quorum");
        match calls.load(SeqCst) {
            0 => Ok(()),
            _ => Err(Violation("a get that cannot succeed calls the starting nodes".into())),
        }
    });
}
