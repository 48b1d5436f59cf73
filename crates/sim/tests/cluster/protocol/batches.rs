//! Listings and batches of deletes cost a call for each node, and not for each disk or key.

use std::rc::Rc;

use cairn_cluster::ListQuery;
use cairn_map::{Level, NodeId, Versioning};
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::machinery::{Hang, REGISTRY, trace};
use cairn_sim::cluster::{Client, Crash, Layout, World, ms, script, until};

use crate::operation::growth::layout;
use crate::stage::{Played, campaign};

const NODES: u32 = 10;
const DISKS: u64 = 2 * NODES as u64;
const CALLS: [&str; 4] = ["Scan", "Reserve", "Commit", "Confirm"];
const PAGES: &str = "pages asked for";

/// The client's node has no disks, so all its calls cross the network, where they are counted.
fn holds_with_depth(
    depth: u8,
    first_level: Level,
    scene: impl AsyncFn(&World, Client) -> Played + Copy + Sync + 'static,
) {
    let scene = async move |world: Rc<World>| {
        let outsider = world.add_machine(0);
        outsider.start();
        until("it has joined", || outsider.host().is_some()).await?;
        let from = outsider.id;
        let _watch = world.network.hold(move |message| {
            if message.from == from && message.to != REGISTRY {
                let text = (message.text)();
                CALLS.into_iter().filter(|it| text.starts_with(it)).for_each(trace::count);
                text.matches("(Scan {").for_each(|_| trace::count(PAGES));
            }
            false
        });
        scene(&world, world.client(from)).await
    };
    let run = |run| {
        script(
            run,
            move || Layout { has_versions: depth > 0, first_level, ..layout(NODES, depth) },
            scene,
        )
        .map(|passed| passed.counters)
    };
    campaign(2).run(run).expect_no_violation();
}

/// Folders of these sizes, in order.
async fn fill(client: &Client, sizes: &[u32]) -> Vec<String> {
    let folder = |(folder, &size)| (0..size).map(move |file| format!("{folder:02}/{file:03}"));
    let names = Vec::from_iter(sizes.iter().enumerate().flat_map(folder));
    for name in &names {
        client.put(name, 10).await.expect("nothing is wrong");
    }
    sleep(ms(100)).await;
    names
}

async fn list(client: &Client, limit: usize) -> Vec<String> {
    let (mut names, mut query) = (Vec::new(), ListQuery { limit, ..Default::default() });
    loop {
        let page = client.list(query.clone()).await.expect("two members of each partition answer");
        names.extend(page.entries.into_iter().map(|(name, _)| name));
        query.after = page.next;
        if query.after.is_none() {
            return names;
        }
    }
}

async fn counted<const N: usize>(what: [&'static str; N], work: impl Future) -> [u64; N] {
    let before = what.map(trace::counted);
    work.await;
    std::array::from_fn(|nth| trace::counted(what[nth]) - before[nth])
}

#[test]
fn a_listing_and_each_step_of_many_deletes_take_one_call_for_each_node() {
    holds_with_depth(0, Level::LATEST, async |_, client| {
        let (names, nodes) = (fill(&client, &[60]).await, u64::from(NODES));
        let listing = async { assert_eq!(list(&client, 1000).await, names) };
        assert_eq!(counted(["Scan", PAGES], listing).await, [nodes, DISKS]);
        let deletes = async { client.delete_all(names.clone()).await.expect("nothing is wrong") };
        let calls = counted(["Reserve", "Commit"], deletes).await;
        assert!(calls.iter().all(|&it| it <= nodes), "{calls:?}");
        assert!(list(&client, 1000).await.is_empty());
        Ok(())
    });
}

#[test]
fn a_listing_that_misses_a_node_has_each_other_node_confirmed_once() {
    holds_with_depth(0, Level::LATEST, async |world, client| {
        let machine = world.machine(NodeId(1));
        machine.crash(Crash::Process);
        let listing = async { assert!(list(&client, 1000).await.is_empty()) };
        let [calls] = counted(["Confirm"], listing).await;
        assert!((2..u64::from(NODES)).contains(&calls), "{calls} calls");
        machine.start();
        Ok(())
    });
}

#[test]
fn a_hung_disk_does_not_put_the_other_disk_of_its_node_behind() {
    holds_with_depth(0, Level::LATEST, async |world, client| {
        let (names, machine) = (fill(&client, &[60]).await, world.machine(NodeId(1)));
        machine.drives()[0].set_hang(Some(Hang::All));
        client.delete_all(names).await.expect("two members of each partition answer");
        assert!(trace::counted("batch-answered-in-part") > 0);
        assert_eq!(world.map().disks().filter(|it| !it.behind.is_empty()).count(), 1);
        assert!(list(&client, 1000).await.is_empty());
        machine.drives()[0].set_hang(None);
        Ok(())
    });
}

#[test]
fn a_page_of_a_grouped_bucket_asks_most_disks_only_once_and_misses_no_key() {
    for (has_versions, level) in
        [(false, Level::THIRD), (true, Level::THIRD), (true, Level::LATEST)]
    {
        holds_with_depth(1, level, async move |_, client| {
            let mut names = fill(&client, &[70, 1, 25, 2, 40, 12]).await;
            if has_versions {
                client.set_versioning(Versioning::Enabled).await.expect("nothing is wrong");
                fill(&client, &[0, 1, 25, 0, 9]).await;
            }
            let deleted = names.drain(80..90).collect();
            client.delete_all(deleted).await.expect("nothing is wrong");
            for limit in [11, 30, 59, 1000] {
                assert_eq!(list(&client, limit).await, names);
            }
            let page = client.list(ListQuery { limit: 60, ..Default::default() });
            let [pages, steps] = counted([PAGES, "pages-lengthened"], page).await;
            // With lanes, the first pages may be enough.
            let is_enough = steps == 1 || (steps == 0 && level >= Level::FOURTH);
            assert!(pages < 2 * DISKS && is_enough, "{pages} pages in {steps} further steps");
            Ok(())
        });
    }
}
