//! Known issues that a short scene shows. Each asserts the right behaviour, and so fails.

use cairn_map::Versioning;
use cairn_sim::cluster::Layout;

use crate::disks::full_disks::{fill, unfill};
use crate::stage::*;

#[test]
#[should_panic(expected = "all say: a delete gave Full")]
fn known_issue_full_disks_refuse_deletes_in_a_versioned_bucket() {
    let with_versions = |layout: &mut Layout| layout.has_versions = true;
    holds_with(with_versions, async |stage| {
        let client = stage.client(WRITER);
        client.set_versioning(Versioning::Enabled).await.expect("all is well");
        let keys = Vec::from_iter((0..100).map(|n| format!("{n:0100}")));
        for key in &keys {
            client.put(key, 200).await.expect("there is room");
        }
        for node in [A, B, C] {
            fill(&stage, node, 60_000).await;
        }
        for n in 0.. {
            if client.put(&format!("filler-{n}"), 3000).await.is_err() {
                break;
            }
        }
        for key in &keys {
            client.delete(key).await.unwrap_or_else(|error| panic!("a delete gave {error:?}"));
        }
        for node in [A, B, C] {
            unfill(&stage, node).await;
        }
        Ok(())
    });
}
