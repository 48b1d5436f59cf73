//! Running `setup` again, what it warns of, and the commands around it.

use std::fs;
use std::path::Path;

use crate::harness::{Cluster, EtcdCluster, Process, Signal, cairn, succeeded};

fn check_config(file: &Path) -> Result<String, String> {
    succeeded(cairn().arg("check-config").arg(file).output().unwrap())
}

#[test]
fn set_changes_the_files_of_a_cluster_that_exists_and_keeps_what_was_written_by_hand() {
    let etcd = EtcdCluster::start();
    let mut cluster = Cluster::set_up(&etcd, 3);
    let file = cluster.config_path(1);
    let text = fs::read_to_string(&file).unwrap();
    let edited = text
        .replace("[cluster]", "# Mine.\n[cluster]\nrebuild_after = '1h' # why\nseal_every = '7s'");
    fs::write(&file, edited).unwrap();

    let said = cluster
        .run_setup(&etcd, &["--set", "cluster.rebuild_after=30d", "--set", "s3.region=moon"]);
    assert!(said.contains("changed for n1, n2, n3") && !said.contains("founded"), "{said}");
    let copy = cluster.folder().join("machines/n2/n2.toml");
    let (text, shown) = (fs::read_to_string(&file).unwrap(), check_config(&copy).unwrap());
    assert!(text.contains("# Mine.") && text.contains("# why"), "{text}");
    for line in
        ["cluster.rebuild_after = \"30d\"", "cluster.seal_every = \"7s\"", "s3.region = \"moon\""]
    {
        assert!(shown.lines().any(|it| it == line), "{shown}");
    }

    let said = cluster.run_setup(&etcd, &["--set", "cluster.rebuild_after=30d"]);
    assert!(said.contains("No setting"), "{said}");
    for (wrong, cause) in [
        ("cluster.rebuild_after=soon", "not a time"),
        ("cluster.rebuild=1h", "unknown field"),
        ("zone.inner=1", "is no setting"),
        ("registry.prefix=/other", "would not find"),
        ("secret_file=missing", "put it there first"),
        ("admin_token_file=missing", "put it there first"),
    ] {
        let output = cluster.setup_command(&etcd, &["--set", wrong]).output().unwrap();
        let complaint = succeeded(output).unwrap_err();
        assert!(complaint.contains(cause), "{complaint}");
        assert_eq!(fs::read_to_string(&file).unwrap(), text);
    }
}

#[test]
fn a_later_setup_makes_no_odd_node_and_says_what_it_has_not_taken_from_the_list() {
    let etcd = EtcdCluster::start();
    let options = ["--tls", "--set", "s3.region=moon", "--set", "access_log_dir=/log/{name}"];
    let mut cluster = Cluster::set_up_with(&etcd, 3, &options);
    let hosts = (11..15).map(|host| format!("127.0.0.{host} rack-{host}\n"));
    fs::write(cluster.folder().join("hosts"), String::from_iter(hosts)).unwrap();
    for (given, lacking) in [(&options[1..], "--tls"), (&options[..1], "s3.region")] {
        let complaint = succeeded(cluster.setup_command(&etcd, given).output().unwrap());
        assert!(complaint.unwrap_err().contains(lacking));
    }
    let said = cluster.run_setup(&etcd, &options);
    assert!(said.contains("n1 is listed in the zone rack-11, but"), "{said}");
    let shown = check_config(&cluster.folder().join("machines/n4/n4.toml")).unwrap();
    assert!(["moon", "n4.tls.key", "/log/n4"].iter().all(|it| shown.contains(it)), "{shown}");
}

#[test]
fn each_machine_gets_only_its_own_key_and_needs_nothing_else() {
    let etcd = EtcdCluster::start();
    let cluster = Cluster::set_up_with(&etcd, 3, &["--tls"]);
    let machine = cluster.folder().join("elsewhere");
    fs::rename(cluster.folder().join("machines/n2"), &machine).unwrap();
    fs::remove_dir_all(cluster.folder().join("nodes")).unwrap();
    let mut names =
        Vec::from_iter(fs::read_dir(&machine).unwrap().map(|it| it.unwrap().file_name()));
    names.sort();
    let own = [
        "admin.token",
        "authority.pem",
        "cluster.secret",
        "master.key",
        "n2.tls.key",
        "n2.tls.pem",
        "n2.toml",
    ];
    assert_eq!(names, own);
    check_config(&machine.join("n2.toml")).unwrap();
}

#[test]
fn setup_warns_of_a_plain_etcd_behind_tls_and_of_missing_zones() {
    let warnings = |etcd: &EtcdCluster, zones: [&str; 3]| {
        let mut cluster = Cluster::set_up(etcd, 3);
        let hosts = (11..).zip(zones).map(|(host, zone)| format!("127.0.0.{host} {zone}\r\n"));
        fs::write(
            cluster.folder().join("hosts"),
            "\u{feff}".to_owned() + &String::from_iter(hosts),
        )
        .unwrap();
        (0..3).for_each(|node| fs::remove_file(cluster.config_path(node)).unwrap());
        let said = cluster.run_setup(etcd, &["--tls"]);
        String::from_iter(said.lines().filter(|line| line.starts_with("Warning")))
    };
    let (plain, secured) = (EtcdCluster::start(), EtcdCluster::start_with_tls());
    let said = warnings(&plain, ["a", "", "c"]);
    assert!(
        said.contains("secret of every access key") && said.contains("n2 has no zone"),
        "{said}"
    );
    assert_eq!(warnings(&secured, ["a", "b", "c"]), "");
}

#[test]
fn check_config_shows_the_defaults_and_finds_what_would_stop_a_node() {
    let etcd = EtcdCluster::start();
    let cluster = Cluster::set_up_with(&etcd, 3, &["--tls"]);
    let (file, nodes) = (cluster.config_path(0), cluster.folder().join("nodes"));
    let shown = check_config(&file).unwrap();
    assert!(shown.contains("\ncluster.rebuild_after = \"10min\"  # default\n"), "{shown}");
    assert!(shown.contains("\nthreads = 2\n"), "{shown}");
    assert!(!nodes.join("n1").exists(), "it has touched the node's folder");

    // What it prints is a file that means the same.
    fs::write(nodes.join("shown.toml"), &shown).unwrap();
    assert_eq!(check_config(&nodes.join("shown.toml")).unwrap(), shown.replace("  # default", ""));

    fs::copy(nodes.join("n2.tls.key"), nodes.join("n1.tls.key")).unwrap();
    assert!(check_config(&file).unwrap_err().contains("the certificate of `tls.key_file`"));
    fs::remove_file(nodes.join("cluster.secret")).unwrap();
    assert!(check_config(&file).unwrap_err().contains("`secret_file`"));
}

#[test]
fn wait_gives_up_at_its_time_limit_and_says_what_is_left() {
    let mut cluster = Cluster::dev(&[]);
    assert!(cluster.admin(&["wait", "--timeout", "1h"]).unwrap().starts_with("Whole"));
    cluster.end(2, Signal::KILL);
    let complaint = cluster.admin(&["wait", "--timeout", "15s"]).unwrap_err();
    assert!(complaint.contains("gave up waiting") && complaint.contains("n3"), "{complaint}");
    (0..2).for_each(|node| cluster.signal(node, Signal::STOP));
    let complaint = cluster.admin(&["wait", "--timeout", "1s"]).unwrap_err();
    assert!(complaint.contains("no node has answered"), "{complaint}");
}

#[test]
fn a_node_of_dev_that_is_started_by_hand_renews_its_pid_file() {
    let mut cluster = Cluster::dev(&[]);
    cluster.end(1, Signal::KILL);
    let log = cluster.folder().join("by-hand.log");
    let node = Process::spawn(cairn().args(&cluster.manifest.nodes[1].command[1..]), &log);
    cluster.wait_until_ready(1);
    assert_eq!(cluster.pid(1), node.pid());
}

#[test]
fn a_repeat_makes_no_new_secret_in_place_of_one_that_is_missing() {
    let etcd = EtcdCluster::start();
    let mut cluster = Cluster::set_up(&etcd, 3);
    for name in ["cluster.secret", "admin.token"] {
        let (file, aside) =
            (cluster.folder().join("nodes").join(name), cluster.folder().join(name));
        fs::rename(&file, &aside).unwrap();
        let output = cluster.setup_command(&etcd, &[]).output().unwrap();
        let complaint = String::from_utf8_lossy(&output.stderr);
        assert!(
            !output.status.success()
                && complaint.contains(&format!("{name} is missing"))
                && !file.exists(),
            "{complaint}"
        );
        fs::rename(&aside, &file).unwrap();
    }
    cluster.run_setup(&etcd, &[]);
}
