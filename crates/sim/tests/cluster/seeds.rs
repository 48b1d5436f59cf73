//! Random runs: fixed seeds, so that a failure here is the change's doing.

use cairn_map::Rule;
use cairn_sim::cluster::{simulate, simulate_without};
use cairn_sim::{Campaign, Run};

#[test]
fn measure() {
    for rule in Rule::ALL {
        let campaign = Campaign {
            max_violations: 10000,
            threads: 8.try_into().unwrap(),
            ..Campaign::new(0, 1000)
        };
        let summary = campaign.run(|run| simulate_without(Some(rule), run).map(|it| it.counters));
        let wrong =
            summary.violations.iter().filter(|it| crate::stage::breaks_a_promise(&it.1)).count();
        println!(
            "{rule:?}: {} violations, {wrong} wrong, in {}",
            summary.violations.len(),
            summary.runs
        );
    }
}
