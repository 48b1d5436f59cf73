//! Taking a key away while the network is broken.

use cairn::{Done, WHOLE_PATH};

use crate::firewall::{self, Party};
use crate::harness::{Cluster, eventually};
use crate::isolation::isolated;
use crate::rig::{A, C};

#[test]
fn a_node_that_is_cut_off_from_the_registry_still_learns_that_a_key_is_revoked() {
    isolated(|| {
        let cluster = Cluster::dev(&[]);
        let made = cluster.admin(&["create-key", "leaked", "--create-buckets", "--json"]).unwrap();
        let key = serde_json::from_str::<Done>(&made).unwrap().key.unwrap();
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
