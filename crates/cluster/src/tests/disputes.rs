//! What an operator is told when a disk disputes its copy.

use std::io::{self, Write};
use std::sync::Arc;

use cairn_map::DiskId;
use cairn_store::Key;
use parking_lot::Mutex;
use tracing::Dispatch;
use tracing::subscriber::NoSubscriber;

use super::stage::{Stage, body};
use crate::message::Op;
use crate::{Error, ListQuery, key};

#[derive(Clone, Default)]
struct Log(Arc<Mutex<Vec<u8>>>);

impl Write for Log {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.lock().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Has `disks` dispute what they have of `key`, and gives what they log.
async fn dispute(stage: &Stage, key: &Key, disks: &[u32]) -> String {
    // If there is only one dispatcher, `tracing` lets another test's thread turn a line off.
    let _second = Dispatch::new(NoSubscriber::new());
    let (log, node) = (Log::default(), &stage.client.node);
    let writer = log.clone();
    let subscriber = tracing_subscriber::fmt().with_writer(move || writer.clone());
    let _default = tracing::subscriber::set_default(subscriber.finish());
    let route = node.route(key).unwrap();
    stage.calls("").await;
    for &disk in disks {
        let version = stage.store(disk).stat(key.clone()).await.unwrap().unwrap().version;
        let seat = route.seat_of(DiskId(disk)).unwrap();
        node.ask_once(&route, seat, Op::Dispute { key: key.clone(), version }).await.unwrap();
    }
    String::from_utf8(log.0.lock().clone()).unwrap()
}

#[tokio::test(start_paused = true)]
async fn the_log_does_not_condemn_an_object_of_which_only_an_old_copy_is_disputed() {
    let stage = Stage::new().await;
    stage.put("k", &body(1, 10)).await.unwrap();
    stage.calls("").await;
    stage.down(&[1]);
    stage.put("k", &body(2, 10)).await.unwrap();
    stage.calls("").await;
    stage.down(&[]);
    stage.announce().await;
    let log = dispute(&stage, &key::object(&stage.bucket, "k").unwrap(), &[1]).await;
    assert_eq!(stage.get("k").await, Ok(body(2, 10)));
    assert!(log.contains(r#"object "k" in bucket "b""#), "{log}");
    assert!(log.contains("only if a plain get of it answers PossiblyStale"), "{log}");
}

#[tokio::test(start_paused = true)]
async fn the_log_names_a_disputed_upload_and_to_obey_it_keeps_the_object() {
    let stage = Stage::new().await;
    let (client, bucket) = (&stage.client, &stage.bucket);
    let id = client.create_upload(bucket, "k", "metadata".into()).await.unwrap();
    stage.put("k", &body(1, 10)).await.unwrap();
    let log = dispute(&stage, &key::upload(bucket, "k", id).unwrap(), &[1, 2, 3]).await;
    assert!(log.contains(&format!(r#"upload {id} of "k" in bucket "b""#)), "{log}");
    assert!(log.contains("abort") && !log.contains("delete"), "{log}");

    let query = ListQuery { limit: 10, ..Default::default() };
    let list =
        async || client.registers.list_uploads(bucket, &query, None).await.map(|it| it.entries);
    assert_eq!(list().await, Err(Error::PossiblyStale));
    assert_eq!(client.list_parts(bucket, "k", id, 0, 10).await, Err(Error::PossiblyStale));
    assert_eq!(client.abort_upload(bucket, "k", id).await, Err(Error::Unavailable));
    assert_eq!(client.abort_upload(bucket, "k", id).await, Err(Error::NoSuchUpload));
    assert_eq!((list().await, stage.get("k").await), (Ok(vec![]), Ok(body(1, 10))));
}

#[tokio::test(start_paused = true)]
async fn the_log_has_a_name_as_it_is_written_but_for_line_breaks() {
    let (stage, name) = (Stage::new().await, "รูป\n");
    stage.put(name, &body(1, 10)).await.unwrap();
    let log = dispute(&stage, &key::object(&stage.bucket, name).unwrap(), &[1]).await;
    assert!(log.contains(r#"object "รูป\n" in"#), "{log}");
}
