//! What voters remember of ballots.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64;

use super::stage::Stage;
use super::world::HOP;
use crate::key::{self, Kind};

/// Each key has one writer. Their claims fall in the same one of a voter's 1,024 slots.
#[tokio::test(start_paused = true)]
async fn conditional_writes_of_two_keys_do_not_make_each_other_fail() {
    for flush_ms in [50, 300, 400] {
        let stage = Stage::new().await;
        let slot = |name: &str| {
            xxh3_64(&key::as_kind(&key::object(&stage.bucket, name).unwrap(), Kind::Claim)) % 1024
        };
        let mut names = (0..).map(|number| format!("other{number}"));
        let other = names.find(|name| slot(name) == slot("k")).unwrap();
        stage.put("warm", &Bytes::new()).await.unwrap();
        // A commit is a write and a flush.
        (1..=3).for_each(|disk| stage.slow_disk(disk, Duration::from_millis(flush_ms / 2)));
        let write = async |name: &str, after: Duration| {
            sleep(after).await;
            for _ in 0..10 {
                let put = stage.client.put(&stage.bucket, name, 0);
                put.commit_if([0; 16], Bytes::new(), &|_| true).await.unwrap();
            }
        };
        tokio::join!(write("k", Duration::ZERO), write(&other, 2 * HOP));
        assert_eq!(stage.count("outbid_claims"), 0);
    }
}
