//! What voters remember of ballots.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use cairn_store::{Birth, Version};
use futures::future::join_all;
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64;

use super::stage::Stage;
use super::world::HOP;
use crate::Error;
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

#[tokio::test(start_paused = true)]
async fn writes_of_a_key_that_is_newer_than_the_map_log_one_error_in_ten_seconds() {
    let stage = Stage::new().await;
    let epoch = stage.client.node.map().epoch().0 + 100;
    let version = Version { epoch, born: Birth::new(epoch), ..Version::default() };
    for disk in 1..=3 {
        stage.store(disk).delete(key::object(&stage.bucket, "k").unwrap(), version).await.unwrap();
    }
    let lines = Arc::new(AtomicUsize::new(0));
    let counted = lines.clone();
    let writer = move || {
        counted.fetch_add(1, Relaxed);
        std::io::sink()
    };
    let log = tracing_subscriber::fmt().with_max_level(tracing::Level::ERROR).with_writer(writer);
    let _log = tracing::subscriber::set_default(log.finish());
    for expected in 1..=2 {
        let answers = join_all((0..20).map(|_| stage.client.delete(&stage.bucket, "k"))).await;
        assert_eq!(answers, [Err(Error::Unavailable); 20]);
        assert_eq!(lines.load(Relaxed), expected);
        sleep(Duration::from_secs(10)).await;
    }
}
