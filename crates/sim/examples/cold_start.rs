//! How long a cluster takes to start, and to recover from a blackout, in simulated time.
//!
//! `cargo run --example cold_start -- NODES PARTITIONS_PER_DISK`

use cairn_cluster::Upkeep;
use cairn_sim::Run;
use cairn_sim::cluster::machinery::{DELTA_BYTES, executor, trace};
use cairn_sim::cluster::{Crash, Layout, ms, script};

fn main() {
    let argument = |at| std::env::args().nth(at).and_then(|it| it.parse().ok()).expect("a number");
    let (nodes, partitions_per_disk) = (argument(1), argument(2));
    let layout = move || {
        let upkeep =
            Upkeep { first_nodes: nodes as usize, partitions_per_disk, ..Upkeep::default() };
        let mut layout = Layout { drives: 12, zones: 3, upkeep, ..Layout::plain(nodes) };
        layout.weather.delay = ms(4);
        layout
    };
    let tell = |what| {
        let (deltas, conflicts) = (trace::counted("delta"), trace::counted("conflict"));
        let bytes = trace::counted(DELTA_BYTES);
        println!(
            "{:.2?}: {what}, after {deltas} deltas of {bytes} bytes and {conflicts} conflicts",
            executor::now()
        );
    };
    let outcome = script(Run::quiet(0), layout, async move |world| {
        tell("whole");
        world.machines().iter().for_each(|machine| machine.crash(Crash::Power));
        // Machines come back one by one, as real ones do.
        for machine in world.machines() {
            machine.start();
            executor::sleep(ms(10)).await;
        }
        world.until_whole().await?;
        tell("whole again after a blackout");
        Ok(())
    });
    outcome.expect("no promise is broken");
}
