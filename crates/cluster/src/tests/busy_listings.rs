//! Listings of current versions, among many markers and while others delete versions by id.

use std::ops::Range;
use std::pin::pin;

use cairn_map::Versioning::Enabled;
use cairn_map::{Change, Disk, DiskId, Grade, PartitionId, Synced};
use cairn_store::{Attributes, Geometry, Header, Version};
use futures::future::{Either, join, select, try_join_all};
use tokio::time::sleep;

use super::stage::{Stage, body};
use super::world::{Fate, HOP};
use crate::extension::ObjectExtension;
use crate::{Error, ListQuery, VersionId, key};

async fn enabled() -> Stage {
    let disks = [Geometry::new(256 << 20, None); 3];
    let stage = Stage::with_disks(&disks, vec![[1, 2, 3]], Stage::config()).await;
    stage.set_versioning(Enabled).await;
    stage
}

async fn add(stage: &Stage, name: &str) -> (String, VersionId) {
    (name.into(), stage.put(name, &body(1, 10)).await.unwrap().version_id)
}

async fn hide(stage: &Stage, name: &str) -> (String, VersionId) {
    (name.into(), stage.client.delete(&stage.bucket, name).await.unwrap().marker.unwrap())
}

async fn remove(stage: &Stage, (name, id): &(String, VersionId)) {
    stage.nodes[0].delete_version(&stage.bucket, name, *id, None).await.unwrap();
}

/// The keys and then the folders of the first page.
async fn root(stage: &Stage, limit: usize) -> Result<Vec<String>, Error> {
    let query = ListQuery { delimiter: Some("/".into()), limit, ..ListQuery::default() };
    let page = stage.client.registers.list(&stage.bucket, &query).await?;
    Ok(page.entries.into_iter().map(|(name, _)| name).chain(page.prefixes).collect())
}

/// Lists while one of `doomed` is deleted every `pause` hops. `None` if that ends first.
async fn root_beside_deletes(
    stage: &Stage,
    doomed: &[(String, VersionId)],
    pause: u32,
) -> Option<Result<Vec<String>, Error>> {
    let deletes = async {
        // As a delete by id would, but not held up by slow scans.
        for (name, id) in doomed {
            let register = key::register(&key::object(&stage.bucket, name).unwrap(), *id);
            let held = stage.store(1).stat(register.clone()).await.unwrap().unwrap().version;
            let above = Version { step: 1, ..held };
            let deletes = [1, 2, 3].map(|disk| stage.store(disk).delete(register.clone(), above));
            try_join_all(deletes).await.unwrap();
            sleep(pause * HOP).await;
        }
    };
    let listing = async {
        sleep(2 * pause * HOP).await;
        root(stage, 30).await
    };
    match select(pin!(listing), pin!(deletes)).await {
        Either::Left((page, _)) => Some(page),
        Either::Right(_) => None,
    }
}

/// Each round of a listing takes 100 hops from now on.
fn slow_scans(stage: &Stage) {
    stage.obstruct(&[1, 2, 3].map(|node| (node, "Scan", Fate::Delayed(100 * HOP))));
}

#[tokio::test(start_paused = true)]
async fn a_name_that_keeps_losing_its_newest_version_fails_no_long_listing() {
    let (stage, mut versions) = (enabled().await, Vec::new());
    for number in 0..1500 {
        hide(&stage, &format!("trash/{number}")).await;
    }
    for _ in 0..30 {
        versions.insert(0, add(&stage, "index").await);
    }
    slow_scans(&stage);
    assert_eq!(root_beside_deletes(&stage, &versions, 300).await, Some(Ok(vec!["index".into()])));
}

#[tokio::test(start_paused = true)]
async fn a_listing_does_not_wait_for_the_end_of_a_purge() {
    let (stage, mut markers) = (enabled().await, Vec::new());
    for number in 0..300 {
        markers.push(hide(&stage, &format!("old/{number:03}")).await);
    }
    add(&stage, "readme").await;
    slow_scans(&stage);
    assert_eq!(root_beside_deletes(&stage, &markers, 1).await, Some(Ok(vec!["readme".into()])));
}

/// The first name needs a second look, and is hidden at each moment of the listing in turn.
#[tokio::test(start_paused = true)]
async fn a_folder_is_listed_once_though_its_first_name_goes_before_the_second_look() {
    for folders in [2, 20] {
        let stage = enabled().await;
        let folders = Vec::from_iter((0..folders).map(|number| format!("{number:02}/")));
        for name in folders.iter().flat_map(|it| ["b", "c"].map(|name| format!("{it}{name}"))) {
            add(&stage, &name).await;
            remove(&stage, &hide(&stage, &name).await).await;
        }
        slow_scans(&stage);
        for hops in (0..400).step_by(40) {
            add(&stage, "00/a").await;
            remove(&stage, &hide(&stage, "00/a").await).await;
            let hidden = async {
                sleep(hops * HOP).await;
                hide(&stage, "00/a").await
            };
            assert_eq!(join(root(&stage, 100), hidden).await.0.as_ref(), Ok(&folders));
            assert_eq!(root(&stage, 1).await.unwrap(), folders[..1]);
        }
    }
}

/// Has the floor pass all that has been written.
async fn settle(stage: &Stage) {
    let (map, partition) = (|| stage.nodes[0].node.map(), PartitionId(0));
    stage.change(Change::Fence { partition, epoch: map().members(partition).unwrap().epoch }).await;
    let seal = map().epoch();
    stage.change(Change::Seal { partition, seal }).await;
    for disk in [1, 2, 3].map(DiskId) {
        let (map, sources) = (map(), [1, 2, 3].map(DiskId).into_iter().filter(|&it| it != disk));
        let (began, sources, grade) = (map.epoch(), sources.collect(), Grade::Synced);
        let synced = vec![Synced { partition, began, sources, grade, seal }];
        let &Disk { opened_at, stamp, .. } = map.seated(disk);
        stage.change(Change::FinishRound { disk, opened_at, stamp, synced }).await;
    }
    assert_eq!(map().partition(partition).unwrap().floor, seal);
    stage.client.node.refresh().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn disks_pass_over_settled_markers_by_themselves() {
    let (stage, name) = (enabled().await, |number: usize| format!("{number:04}"));
    let mut markers = Vec::new();
    for number in 0..1500 {
        add(&stage, &name(number)).await;
        markers.push(hide(&stage, &name(number)).await);
    }
    let rounds = async |limit, expected: &[usize]| {
        stage.calls("").await;
        assert_eq!(root(&stage, limit).await, Ok(expected.iter().copied().map(name).collect()));
        stage.calls("Scan").await.len() / 3
    };
    let before = [rounds(100, &[]).await, rounds(1, &[]).await];
    settle(&stage).await;
    assert_eq!([before, [rounds(100, &[]).await, rounds(1, &[]).await]], [[3, 5], [1, 3]]);
    remove(&stage, &markers[700]).await;
    add(&stage, &name(1400)).await;
    rounds(100, &[700, 1400]).await;
    rounds(1, &[700]).await;
}

#[tokio::test(start_paused = true)]
async fn a_name_that_only_some_members_leave_out_is_looked_at_in_full() {
    let stage = enabled().await;
    let (_, id) = add(&stage, "k").await;
    hide(&stage, "k").await;
    settle(&stage).await;
    // The third has lost the marker unnoticed.
    let null = key::object(&stage.bucket, "k").unwrap();
    let Range { start, end } = key::versions_of(&null);
    let (marker, stat) = stage.store(3).scan(start, Some(end), 1).await.unwrap().entries.remove(0);
    assert!(marker != key::register(&null, id));
    stage.store(3).forget(marker, stat.version).await.unwrap();
    assert_eq!(root(&stage, 10).await, Ok(Vec::new()));
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "one page has read every marker")]
async fn known_issue_a_page_of_one_key_reads_all_the_markers_before_it() {
    const MARKERS: usize = 100_000;
    let stage = enabled().await;
    let attributes =
        Attributes { extension: ObjectExtension::marker().into(), ..Default::default() };
    for store in [1, 2, 3].map(|disk| stage.store(disk)) {
        let mark = |number: usize| {
            let key = key::object(&stage.bucket, &format!("{number:06}")).unwrap();
            let (version, metadata) = Default::default();
            store.put(Header { key, version, attributes, metadata }, Vec::new())
        };
        for start in (0..MARKERS).step_by(1000) {
            try_join_all((start..start + 1000).map(mark)).await.unwrap();
        }
    }
    let query = ListQuery { limit: 1, ..ListQuery::default() };
    let page = stage.client.registers.list(&stage.bucket, &query).await.unwrap();
    assert_eq!(page.entries, []);
    assert!(page.next.is_some(), "one page has read every marker");
}
