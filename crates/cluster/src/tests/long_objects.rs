//! Objects that one member could never hold, though it has the room.

use cairn_store::Geometry;

use super::stage::{Stage, body};
use crate::{Error, ListQuery};

/// The extents of the third disk allow half of this, and not all.
const LONG: usize = 300_000;

async fn with_small_extents_on_the_third_disk() -> Stage {
    let small = Geometry::tiny(512);
    let large = Geometry { extent_bytes: 4 * small.extent_bytes, ..small };
    Stage::with_disks(&[large, large, small], vec![[1, 2, 3]], Stage::config()).await
}

#[tokio::test(start_paused = true)]
async fn a_put_that_is_too_long_for_one_members_extents_is_refused() {
    let stage = with_small_extents_on_the_third_disk().await;
    stage.put("k", &body(1, LONG / 2)).await.unwrap();
    assert_eq!(stage.put("k", &body(2, LONG)).await, Err(Error::TooLarge));
    assert_eq!((stage.get("k").await, stage.is_behind(3)), (Ok(body(1, LONG / 2)), false));
}

#[tokio::test(start_paused = true)]
async fn such_a_completion_is_refused_and_its_upload_stays_open() {
    let stage = with_small_extents_on_the_third_disk().await;
    let id = stage.begin("k").await;
    for number in [1, 2] {
        stage.put_part(id, number, body(1, LONG / 2)).await.unwrap();
    }
    assert_eq!(stage.complete(id, &[1, 2]).await, Err(Error::TooLarge));
    assert_eq!(stage.complete(id, &[1]).await.err(), None);
    assert!(!stage.is_behind(3));
}

#[tokio::test(start_paused = true)]
async fn a_completion_is_refused_if_its_parts_end_in_more_chunks_than_one_member_allows() {
    let disks = [4, 4, 1].map(|mibs| Geometry::new(600 << 20, Some(mibs << 20)));
    let stage = Stage::with_disks(&disks, vec![[1, 2, 3]], Stage::config()).await;
    // Extents of 1 MiB allow one chunk less.
    let (id, numbers) = (stage.begin("k").await, Vec::from_iter(1..=8148));
    for batch in numbers.chunks(32) {
        let puts = batch.iter().map(|&number| stage.put_part(id, number, body(1, 100)));
        futures::future::try_join_all(puts).await.unwrap();
    }
    assert_eq!(stage.complete(id, &numbers).await, Err(Error::TooLarge));
    assert_eq!(stage.complete(id, &numbers[1..]).await.err(), None);
    assert!(!stage.is_behind(3));
}

/// Gives the answers to a put while the third is away, and then to a get and a listing without the first.
async fn put_behind_the_thirds_back() -> [Result<(), Error>; 3] {
    let stage = with_small_extents_on_the_third_disk().await;
    stage.down(&[3]);
    let put = stage.put("k", &body(1, LONG)).await.map(drop);
    stage.down(&[1]);
    let query = ListQuery { limit: 9, ..ListQuery::default() };
    [
        put,
        stage.get("k").await.map(drop),
        stage.client.registers.list(&stage.bucket, &query).await.map(drop),
    ]
}

#[tokio::test(start_paused = true)]
async fn a_reader_is_not_told_that_its_own_request_is_too_large() {
    let [_, reads @ ..] = put_behind_the_thirds_back().await;
    assert!(!reads.contains(&Err(Error::TooLarge)), "{reads:?}");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "one node away fails the listing")]
async fn known_issue_a_member_that_is_away_is_given_an_object_that_is_too_long_for_it() {
    let [.., listing] = put_behind_the_thirds_back().await;
    assert_eq!(listing, Ok(()), "one node away fails the listing");
}
