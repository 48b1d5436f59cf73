//! The policies of buckets and keys.

use cairn_xtask::debian;

use crate::harness::Balancer;
use crate::{cluster, run, run_with};

#[test]
fn all_that_a_buckets_policy_says_holds_or_it_is_refused() {
    run("policies.OfBuckets", &cluster(&["--disks", "1"]));
}

#[test]
fn a_bucket_can_be_kept_from_being_public() {
    run("policies.KeptPrivate", &cluster(&["--disks", "1"]));
}

#[test]
fn a_keys_policy_allows_and_forbids() {
    run("policies.OfKeys", &cluster(&["--disks", "1"]));
}

#[test]
fn a_policy_can_demand_tls_and_only_a_listed_proxy_is_believed() {
    run("policies.OverTls", &cluster(&["--disks", "1", "--tls"]));
    let cluster = cluster(&["--disks", "1", "--set", r#"s3.trusted_proxies=["127.0.0.1"]"#]);
    debian::install().unwrap();
    for start in [Balancer::nginx, Balancer::haproxy] {
        let balancer = start(&cluster);
        run_with(
            "policies.BehindAProxy",
            &cluster,
            &[("CAIRN_DOOR", balancer.url.as_str().into())],
        );
    }
}

#[test]
fn policies_wait_for_level_4() {
    run("policies.BelowLevel4", &cluster(&["--disks", "1", "--set", "cluster.max_level=3"]));
}
