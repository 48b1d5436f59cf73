//! What docs/threat-model.md says that those whom Cairn trusts can do.

use std::fs;

use cairn::RemoteRegistry;
use cairn_map::registry::{Etcd, Registry};
use cairn_map::{AccessKey, Change, Right};
use cairn_net::{Client, Credentials, Timing};
use tokio::runtime::Runtime;

use crate::harness::{Cluster, EtcdCluster, eventually};

/// Reads a key's secret from `registry`, and writes a key into it that then reads and destroys an object.
fn take_over(cluster: &Cluster, runtime: &Runtime, registry: &dyn Registry) {
    let photos = cluster.s3(0, "photos");
    photos.create_bucket().unwrap();
    photos.put("key", b"private").unwrap();
    let log = || runtime.block_on(registry.read(None)).map_err(|error| error.to_string());

    let tail = eventually("the log", log);
    let deltas = tail.entries.iter().map(|it| &it.delta);
    let mut stored = deltas.chain(tail.snapshot.as_ref().map(|it| &it.map));
    assert!(stored.any(|it| String::from_utf8_lossy(it).contains(&cluster.manifest.secret_key)));

    let (id, secret) = ("self-made", "a-secret-of-its-own");
    let key = AccessKey {
        id: id.into(),
        secret: secret.into(),
        all_buckets: Some(Right::Owner),
        ..AccessKey::default()
    };
    let (delta, maker) =
        (Change::encode(&[Change::PutAccessKey(key)]), photos.with_key(id, secret));
    maker.get("key").unwrap_err();
    eventually("the key to be written", || {
        let tail = log()?;
        let head = tail.entries.last().map_or(tail.snapshot.unwrap().position, |it| it.position);
        runtime.block_on(registry.append(head, delta.clone())).map_err(|error| error.to_string())
    });
    assert_eq!(eventually("a get", || maker.get("key")), Some(b"private".into()));
    eventually("a delete", || maker.delete("key"));
    assert_eq!(eventually("a get", || cluster.s3(1, "photos").get("key")), None);
}

#[test]
fn whoever_reaches_a_plain_etcd_has_every_secret_and_every_right() {
    let (etcd, runtime) = (EtcdCluster::start(), Runtime::new().unwrap());
    let (cluster, _within) = (Cluster::on_etcd(&etcd, 3), runtime.enter());
    take_over(&cluster, &runtime, &Etcd::new(&etcd.config("/cairn")).unwrap());
}

#[test]
fn so_has_whoever_has_the_clusters_secret() {
    let (cluster, runtime) = (Cluster::dev(&["--disks", "1"]), Runtime::new().unwrap());
    let _within = runtime.enter();
    let config: toml::Table = fs::read_to_string(cluster.config_path(0)).unwrap().parse().unwrap();
    let address = config["registry"]["embedded"].as_str().unwrap().parse().unwrap();
    let secret = fs::read_to_string(cluster.folder().join("cluster.secret")).unwrap();
    let credentials = Credentials::new(&secret.trim().parse().unwrap(), &[]);
    let client = Client::new(credentials, None, Timing::default());
    take_over(&cluster, &runtime, &RemoteRegistry::new(&client, address));
}

#[test]
fn a_file_of_saved_settings_and_a_nodes_saved_map_have_the_secrets_of_keys() {
    let cluster = Cluster::dev(&["--disks", "1"]);
    let file = cluster.folder().join("settings.json");
    cluster.admin(&["save-settings", file.to_str().unwrap()]).unwrap();
    for path in [file, cluster.config_path(0).with_file_name("map")] {
        let text = String::from_utf8_lossy(&fs::read(&path).unwrap()).into_owned();
        assert!(text.contains(&cluster.manifest.secret_key), "{}", path.display());
    }
}
