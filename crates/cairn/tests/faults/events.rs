//! Events reach a real webhook, whatever befalls it and the nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::http::StatusCode;
use md5::{Digest, Md5};
use serde_json::Value;

use crate::firewall;
use crate::harness::{S3, eventually};
use crate::isolation::isolated;
use crate::rig::{A, B, C, Rig};

const RULE: &str = "<NotificationConfiguration><QueueConfiguration><Queue>arn:aws:sqs:::hook</Queue>\
    <Event>s3:ObjectCreated:*</Event><Event>s3:ObjectRemoved:*</Event>\
    </QueueConfiguration></NotificationConfiguration>";
/// So many writes are acknowledged in each phase.
const WRITES: usize = 60;

#[derive(Default)]
struct Webhook {
    is_down: AtomicBool,
    /// The ETag, by key and event.
    events: Mutex<BTreeMap<(String, String), String>>,
}

impl Webhook {
    /// Gives its URL.
    fn listen(self: Arc<Self>, runtime: &tokio::runtime::Runtime) -> String {
        let take = async move |body: String| {
            if self.is_down.load(SeqCst) {
                return StatusCode::SERVICE_UNAVAILABLE;
            }
            let document: Value = serde_json::from_str(&body).unwrap();
            for record in document["Records"].as_array().unwrap() {
                let text = |it: &Value| it.as_str().unwrap_or_default().to_owned();
                let (object, name) = (&record["s3"]["object"], text(&record["eventName"]));
                let mut events = self.events.lock().unwrap();
                events.insert((text(&object["key"]), name), text(&object["eTag"]));
            }
            StatusCode::NO_CONTENT
        };
        let routes = axum::Router::new().route("/", axum::routing::post(take));
        let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let url = format!("http://{}/", listener.local_addr().unwrap());
        runtime.spawn(axum::serve(listener, routes).into_future());
        url
    }
}

/// What clients have sent. Each key is put once, and some are deleted later.
#[derive(Default)]
struct Writes {
    is_over: AtomicBool,
    acknowledged: AtomicUsize,
    /// With whether each was acknowledged.
    puts: Mutex<BTreeMap<String, bool>>,
    deletes: Mutex<BTreeSet<String>>,
}

impl Writes {
    fn keep_writing(&self, s3: &S3, node: usize) {
        for nth in (0_usize..).take_while(|_| !self.is_over.load(SeqCst)) {
            let key = format!("{node}-{nth}");
            self.puts.lock().unwrap().insert(key.clone(), false);
            if s3.put(&key, key.as_bytes()).is_ok() {
                self.puts.lock().unwrap().insert(key, true);
                self.acknowledged.fetch_add(1, SeqCst);
            }
            let old = format!("{node}-{}", nth.saturating_sub(20));
            if nth % 3 == 0 && nth > 20 && self.puts.lock().unwrap()[&old] {
                self.deletes.lock().unwrap().insert(old.clone());
                s3.delete(&old).ok();
            }
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    fn go_on(&self) {
        let goal = self.acknowledged.load(SeqCst) + WRITES;
        eventually("more writes", || {
            (self.acknowledged.load(SeqCst) >= goal).then_some(()).ok_or_else(String::new)
        });
    }
}

fn afflict(rig: &mut Rig, webhook: &Webhook, writes: &Writes) {
    rig.kill(&[A]);
    writes.go_on();
    webhook.is_down.store(true, SeqCst);
    rig.start_nodes(&[A]);
    rig.wait_until_whole();
    rig.pause(B);
    writes.go_on();
    rig.resume(B);
    rig.wait_until_whole();
    firewall::cut_off(C);
    writes.go_on();
    firewall::heal();
    rig.wait_until_whole();
    rig.kill(&[A]);
    rig.wipe(A);
    rig.start_nodes(&[A]);
    rig.wait_until_whole();
    // So that the floors pass what waits, and only the spool has it.
    let status =
        rig.cluster.wait_for_status("an old backlog", |it| it.targets[0].backlog_age_s >= 15);
    assert!(status.targets[0].failure.as_ref().unwrap().contains("503"), "{:?}", status.targets);
    rig.kill(&[A, B, C]);
    rig.start_nodes(&[A, B, C]);
    writes.go_on();
    webhook.is_down.store(false, SeqCst);
    rig.kill(&[B]);
    writes.go_on();
    rig.start_nodes(&[B]);
}

/// The first way in which the events differ from what the keys hold.
fn compare(webhook: &Webhook, writes: &Writes, s3: &S3) -> Result<(), String> {
    let mut events = webhook.events.lock().unwrap().clone();
    for (key, acknowledged) in writes.puts.lock().unwrap().iter() {
        let (exists, may_be_deleted) =
            (s3.get(key)?.is_some(), writes.deletes.lock().unwrap().contains(key));
        let [created, removed] = ["ObjectCreated:Put", "ObjectRemoved:Delete"]
            .map(|it| events.remove(&(key.clone(), it.into())));
        if let Some(etag) = &created {
            assert_eq!(*etag, hex::encode(Md5::digest(key)), "{key}");
            assert!(exists || may_be_deleted, "{key} was never created");
        }
        assert!(removed.is_none() || (may_be_deleted && !exists), "{key} was not removed");
        if (exists && created.is_none()) || (!exists && *acknowledged && removed.is_none()) {
            return Err(format!(
                "no event tells that {key} {}",
                if exists { "exists" } else { "is gone" }
            ));
        }
    }
    assert!(events.is_empty(), "nobody caused {events:?}");
    Ok(())
}

#[test]
fn no_event_is_missed_and_none_is_false_while_nodes_and_the_webhook_fail() {
    isolated(|| {
        let (runtime, webhook) =
            (tokio::runtime::Runtime::new().unwrap(), Arc::<Webhook>::default());
        let mut rig = Rig::idle(&["--set", "cluster.seal_every=4s"]);
        rig.cluster
            .admin(&["add-target", "hook", "--webhook", &webhook.clone().listen(&runtime)])
            .unwrap();
        let clients = [A, B, C].map(|node| rig.cluster.s3(node, "watched"));
        clients[A].create_bucket().unwrap();
        clients[A].configure("notification", RULE).unwrap();

        let writes = Arc::<Writes>::default();
        let writers = [A, B, C].map(|node| {
            let (writes, s3) = (writes.clone(), clients[node].clone());
            std::thread::spawn(move || writes.keep_writing(&s3, node))
        });
        writes.go_on();
        afflict(&mut rig, &webhook, &writes);
        writes.is_over.store(true, SeqCst);
        writers.into_iter().for_each(|it| it.join().unwrap());
        rig.wait_until_whole();

        eventually("every event", || compare(&webhook, &writes, &clients[C]));
        rig.cluster.wait_for_status("an empty spool", |it| it.targets[0].backlog == 0);
        compare(&webhook, &writes, &clients[A]).unwrap();
        rig.check();
    });
}
