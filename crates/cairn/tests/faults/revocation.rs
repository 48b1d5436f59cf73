//! Taking rights away, and changing settings, while the network is broken.

use std::time::Duration;

use cairn::{Done, WHOLE_PATH};
use cairn_map::AccessKey;
use ureq::http::Method;

use crate::firewall::{self, Party};
use crate::harness::{Cluster, agent, body, eventually};
use crate::isolation::isolated;
use crate::rig::{A, B, C};

fn new_key(cluster: &Cluster, name: &str) -> AccessKey {
    let made = cluster.admin(&["create-key", name, "--create-buckets", "--json"]).unwrap();
    serde_json::from_str::<Done>(&made).unwrap().key.unwrap()
}

#[test]
fn a_node_that_is_cut_off_from_the_registry_still_learns_that_a_key_is_revoked() {
    isolated(|| {
        let cluster = Cluster::dev(&[]);
        let key = new_key(&cluster, "leaked");
        let thief = cluster.s3(C, "photos").with_key(&key.id, &key.secret);
        thief.create_bucket().unwrap();
        thief.put("key", b"value").unwrap();

        // It must also miss the one call by which every node is told of the change.
        firewall::cut_off(C);
        cluster.admin(&["revoke-key", &key.id, "--yes"]).unwrap();
        cluster.wait_for_complaint(A, WHOLE_PATH, "check its node");
        firewall::cut_instead(Party::Node(C), Party::Registry);
        let node = cairn::AdminClient::of(&cluster.manifest, &cluster.manifest.nodes[C]);
        eventually("the node to drop the key", || {
            let keys = node.status().map_err(|error| error.to_string())?.keys;
            if keys.iter().any(|it| it.id == key.id) { Err("it has it".into()) } else { Ok(()) }
        });
        // It cannot ask the registry whether the key is a new one, so this is a 503.
        thief.get("key").unwrap_err();
    });
}

#[test]
fn a_lost_right_is_of_no_use_to_requests_that_wait_in_a_node_as_it_returns() {
    isolated(|| {
        let cluster = Cluster::dev(&[]);
        let owner = cluster.s3(A, "photos");
        owner.create_public_bucket().unwrap();
        owner.put("kept", b"value").unwrap();
        let [revoked, narrowed] = ["revoked", "narrowed"].map(|name| {
            let key = new_key(&cluster, name);
            cluster.admin(&["grant", &key.id, "write", "photos"]).unwrap();
            let s3 = cluster.s3(C, "photos").with_key(&key.id, &key.secret);
            s3.put("kept", b"value").unwrap();
            (key.id, s3)
        });
        let upload = owner.create_upload("kept").unwrap();
        owner.put_only_part("kept", &upload, b"part").unwrap();
        let public_url = format!("{}/photos/kept", cluster.manifest.nodes[C].s3);
        let get_unsigned = || body(agent().get(&public_url).call()).map(drop);
        get_unsigned().unwrap();

        firewall::cut_off(C);
        cluster.admin(&["revoke-key", &revoked.0, "--yes"]).unwrap();
        cluster.admin(&["grant", &narrowed.0, "write", "photos", "--prefix", "own/"]).unwrap();
        cluster.admin(&["set-public", "photos", "no"]).unwrap();
        std::thread::scope(|scope| {
            let mut requests = vec![scope.spawn(get_unsigned)];
            for (_, s3) in [&revoked, &narrowed] {
                let source = &[("x-amz-copy-source", "photos/kept")];
                requests.extend([
                    scope.spawn(|| s3.get("kept").map(drop)),
                    scope.spawn(|| s3.get("absent").map(drop)),
                    scope.spawn(|| s3.get_bucket(&[("list-type", "2")]).map(drop)),
                    scope.spawn(|| s3.put("kept", b"vandal")),
                    scope.spawn(|| s3.delete("kept")),
                    scope.spawn(|| s3.complete("kept", &upload, b"part")),
                    scope.spawn(|| body(s3.send(Method::PUT, "own/copy", source, b"")).map(drop)),
                ]);
            }
            // They are admitted meanwhile. One that comes later must fail all the same.
            std::thread::sleep(Duration::from_millis(500));
            firewall::heal();
            let outcomes = Vec::from_iter(requests.into_iter().map(|it| it.join().unwrap()));
            assert!(outcomes.iter().all(Result::is_err), "{outcomes:#?}");
        });
        cluster.wait_until_whole();
        assert_eq!(eventually("a get", || owner.get("kept")), Some(b"value".into()));
        assert_eq!(eventually("a get", || owner.get("own/copy")), None);
    });
}

#[test]
fn nothing_reads_as_set_or_revoked_while_nodes_that_are_cut_off_could_go_on_without_it() {
    isolated(|| {
        let cluster = Cluster::dev(&["--nodes", "7", "--disks", "1"]);
        let enabled = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";
        let lock = "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled>\
                    </ObjectLockConfiguration>";
        let rule = "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter></Filter>\
                    <Expiration><Days>9</Days></Expiration></Rule></LifecycleConfiguration>";
        // Each in a bucket of its name.
        let settings = [("versioning", enabled), ("object-lock", lock), ("lifecycle", rule)];
        settings.iter().for_each(|it| cluster.s3(A, it.0).create_bucket().unwrap());
        cluster.s3(A, "object-lock").configure("versioning", enabled).unwrap();
        cluster.s3(A, "acl").create_public_bucket().unwrap();
        let key = new_key(&cluster, "leaked");
        let read = |name| {
            let xml = cluster.s3(B, name).get_bucket(&[(name, "")]);
            xml.map(|it| String::from_utf8(it).unwrap())
        };
        let folder =
            format!("{}/v1/objects?bucket=versioning&prefix=", cluster.manifest.nodes[B].admin);
        let token = format!("Bearer {}", cluster.manifest.admin_token);
        let is_shown_in_the_console = || {
            let page = body(agent().get(&folder).header("authorization", &token).call())?;
            Ok::<_, String>(String::from_utf8_lossy(&page).contains("enabled"))
        };
        let is_refused = |outcome: Result<(), String>| outcome.unwrap_err().starts_with("503");

        (4..7).for_each(firewall::cut_off);
        std::thread::scope(|scope| {
            for (name, xml) in settings {
                let s3 = cluster.s3(A, name);
                scope.spawn(move || {
                    assert!(is_refused(s3.configure(name, xml)), "{name}");
                    assert!(is_refused(read(name).map(drop)), "{name}");
                });
            }
            scope.spawn(|| {
                cluster.admin(&["set-public", "acl", "no"]).unwrap_err();
                assert!(is_refused(read("acl").map(drop)));
            });
            cluster.admin(&["revoke-key", &key.id, "--yes"]).unwrap_err();
        });
        assert_ne!(is_shown_in_the_console(), Ok(true));
        firewall::heal();
        for (name, _) in settings {
            assert!(eventually(name, || read(name)).contains(">Enabled<"), "{name}");
        }
        assert!(!eventually("the ACL", || read("acl")).contains("AllUsers"));
        eventually("the console", || {
            is_shown_in_the_console()?.then_some(()).ok_or("not yet".into())
        });
    });
}
