//! One contract, held against every registry; and what only etcd has to survive.

#![allow(clippy::unwrap_used, reason = "a failure here is a failed test")]

mod contract;
mod etcd_faults;
mod etcd_links;
#[path = "../harness/mod.rs"]
mod harness;

use std::sync::Arc;

use cairn::RemoteRegistry;
use cairn_map::NodeId;
use cairn_map::registry::{Embedded, Error, Etcd, EtcdConfig, Registry};
use cairn_net::{Client, Credentials, Secret, Server, Timing};

use crate::contract::{Clients, founded};
use crate::harness::EtcdCluster;

async fn serve(folder: &std::path::Path, secret: &Secret) -> Server {
    let (registry, address) = (Embedded::open(folder).unwrap(), ([127, 0, 0, 1], 0).into());
    RemoteRegistry::serve(registry, address, Credentials::new(secret, &[])).await.unwrap()
}

fn dial(server: &Server, secret: &Secret) -> Arc<dyn Registry> {
    let client = Client::new(Credentials::new(secret, &[]), None, Timing::default());
    Arc::new(RemoteRegistry::new(&client, server.local_addr()))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_embedded_registry_keeps_the_contract() {
    let folder = tempfile::tempdir().unwrap();
    contract::check(async |name| {
        let registry: Arc<dyn Registry> =
            Arc::new(Embedded::open(&folder.path().join(name)).unwrap());
        [registry.clone(), registry]
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_embedded_registry_keeps_the_contract_over_the_network() {
    let (folder, secret) = (tempfile::tempdir().unwrap(), Secret::generate());
    let mut servers = Vec::new();
    contract::check(async |name| {
        let server = servers.push_mut(serve(&folder.path().join(name), &secret).await);
        [dial(server, &secret), dial(server, &secret)]
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn etcd_keeps_the_contract_over_tls() {
    let etcd = EtcdCluster::start_with_tls();
    contract::check(async |name| -> Clients {
        [0, 1].map(|first_endpoint| {
            Arc::new(Etcd::new(&EtcdConfig { first_endpoint, ..etcd.config(name) }).unwrap()) as _
        })
    })
    .await;

    let mut anonymous = etcd.config("/anonymous");
    anonymous.tls.as_mut().unwrap().identity = None;
    let refused = Etcd::new(&anonymous).unwrap().read(None).await;
    assert!(matches!(refused, Err(Error::Unavailable(_))), "{refused:?}");
}

#[tokio::test]
async fn the_embedded_registry_has_its_log_and_reports_after_a_restart() {
    let folder = tempfile::tempdir().unwrap();
    let registry = Embedded::open(folder.path()).unwrap();
    let start = founded(&registry).await;
    registry.append(start, "change".into()).await.unwrap();
    registry.report(NodeId(1), None, Some("flushed 7".into())).await.unwrap();
    let before = (registry.read(None).await, registry.reports(None).await);
    drop(registry);

    let registry = Embedded::open(folder.path()).unwrap();
    assert_eq!((registry.read(None).await, registry.reports(None).await), before);
}

#[tokio::test]
async fn the_embedded_registry_begins_a_run_whenever_it_opens() {
    let folder = tempfile::tempdir().unwrap();
    let registry = Embedded::open(folder.path()).unwrap();
    founded(&registry).await;
    let mut run = registry.run().await.unwrap();
    drop(registry);
    for _ in 0..2 {
        run = contract::expect_a_new_run(&Embedded::open(folder.path()).unwrap(), run).await;
    }
}

#[tokio::test]
async fn the_embedded_registry_refuses_another_clusters_secret() {
    let folder = tempfile::tempdir().unwrap();
    let server = serve(folder.path(), &Secret::generate()).await;
    let refused = dial(&server, &Secret::generate()).read(None).await;
    assert!(matches!(refused, Err(Error::Unavailable(_))), "{refused:?}");
}
