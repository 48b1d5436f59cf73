//! etcd as its makers advise it: gRPC on a port of its own, and under access control.
//!
//! etcd 3.4.23 has neither `--listen-client-http-urls` nor a check of who compacts. A relay before each
//! member stands in for both.

use std::sync::{Arc, Mutex};

use cairn::WHOLE_PATH;
use hyper::body::Incoming;
use hyper::{Request, Response, client, server, service::service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;

use crate::harness::{Cluster, EtcdCluster, Signal, cairn, eventually};

/// The methods that need the role `root`.
type Denied = Arc<Mutex<Vec<&'static str>>>;

/// Ports that speak only gRPC.
struct Relays {
    urls: Vec<String>,
    denied: Denied,
    _runtime: Runtime,
}

impl Relays {
    fn before(etcd: &EtcdCluster) -> Self {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(1).enable_all().build().unwrap();
        let (mut urls, denied) = (Vec::new(), Denied::default());
        for member in etcd.endpoints() {
            let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
            urls.push(format!("http://{}", listener.local_addr().unwrap()));
            let denied = denied.clone();
            runtime.spawn(async move {
                while let Ok((client, _)) = listener.accept().await {
                    tokio::spawn(relay(client, member.clone(), denied.clone()));
                }
            });
        }
        Self { urls, denied, _runtime: runtime }
    }

    fn start_cluster(&self, etcd: &EtcdCluster) -> Cluster {
        let (grpc, http) = (format!("registry.etcd={:?}", self.urls), etcd.endpoints().join(","));
        let mut cluster = Cluster::set_up_with(etcd, 3, &["--set", &grpc, "--etcd-metrics", &http]);
        (0..3).for_each(|node| cluster.spawn(node, &["--format"]));
        (0..3).for_each(|node| cluster.wait_until_ready(node));
        cluster
    }
}

async fn relay(client: TcpStream, member: String, denied: Denied) -> anyhow::Result<()> {
    const PERMISSION_DENIED: u32 = 7;
    let member = TcpStream::connect(member.trim_start_matches("http://")).await?;
    member.set_nodelay(true).and(client.set_nodelay(true))?;
    let (sender, connection) =
        client::conn::http2::handshake(TokioExecutor::new(), TokioIo::new(member)).await?;
    tokio::spawn(connection);
    let answer = service_fn(move |request: Request<Incoming>| {
        let is_denied = denied.lock().unwrap().iter().any(|it| request.uri().path().ends_with(it));
        let mut sender = sender.clone();
        async move {
            anyhow::Ok(match is_denied {
                true => Response::builder()
                    .header("content-type", "application/grpc")
                    .header("grpc-status", PERMISSION_DENIED)
                    .body(axum::body::Body::empty())?,
                false => sender.send_request(request).await?.map(axum::body::Body::new),
            })
        }
    });
    let server = server::conn::http2::Builder::new(TokioExecutor::new());
    Ok(server.serve_connection(TokioIo::new(client), answer).await?)
}

#[test]
fn with_metrics_on_other_ports_a_node_restarts_while_another_is_away() {
    let etcd = EtcdCluster::start();
    let relays = Relays::before(&etcd);
    let mut cluster = relays.start_cluster(&etcd);
    let photos = cluster.s3(0, "photos");
    photos.create_bucket().unwrap();
    photos.put("key", b"value").unwrap();
    cluster.wait_for_status("no warning", |it| it.troubles.is_empty() && it.warnings.is_empty());

    cluster.end(2, Signal::TERM);
    cluster.end(1, Signal::TERM);
    cluster.start(1);
    assert_eq!(eventually("a get", || photos.get("key")), Some(b"value".into()));
    eventually("a put", || photos.put("key", b"other"));
}

#[test]
fn setup_checks_where_the_metrics_are_and_explains_a_cold_start() {
    let (etcd, another_etcd) = (EtcdCluster::start(), EtcdCluster::start());
    let relays = Relays::before(&etcd);
    let set_up = |name: &str, options: &[&str]| {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join("hosts"), "127.0.0.11 a\n127.0.0.12 b\n127.0.0.13 c")
            .unwrap();
        let mut command = cairn();
        command.current_dir(folder.path()).args(["setup", "hosts", "--disks", "disk"]);
        command.args([
            "--etcd",
            &relays.urls.join(","),
            "--set",
            &format!("registry.prefix=/{name}"),
        ]);
        let output = command.args(options).output().unwrap();
        let [out, err] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
        (output.status.success(), out, err)
    };
    for wrong in [&relays.urls, &another_etcd.endpoints()] {
        let (is_founded, _, complaint) = set_up("a", &["--etcd-metrics", &wrong.join(",")]);
        assert!(!is_founded && complaint.contains("one URL for each member"), "{complaint}");
    }
    let (is_founded, text, complaint) = set_up("a", &[]);
    assert!(is_founded && complaint.contains("`registry.etcd_metrics`"), "{complaint}");
    assert!(
        text.contains("serves nothing until") && text.contains("never-restored true"),
        "{text}"
    );

    let right = etcd.endpoints().join(",");
    let (is_founded, text, complaint) =
        set_up("b", &["--etcd-metrics", &right, "--never-restored"]);
    assert!(is_founded && complaint.is_empty(), "{complaint}");
    assert!(
        text.contains("Never put a machine") && text.contains("never-restored false"),
        "{text}"
    );
}

#[test]
fn a_refused_compaction_is_a_trouble_that_names_the_role() {
    let etcd = EtcdCluster::start();
    let relays = Relays::before(&etcd);
    *relays.denied.lock().unwrap() = vec!["KV/Compact", "Maintenance/Status"];
    let cluster = relays.start_cluster(&etcd);
    let complaint = "etcd does not let Cairn compact its history";
    (0..3).for_each(|node| cluster.wait_for_complaint(node, WHOLE_PATH, complaint));
    cluster.wait_for_status("both to name the role", |status| {
        let names_it = |all: &[String]| all.len() == 1 && all[0].contains("the role `root`");
        names_it(&status.troubles) && names_it(&status.warnings)
    });
    let is_warning = |line: &str| line.contains("WARN") && line.contains(complaint);
    assert!(cluster.logs().iter().any(|(_, log)| log.lines().any(is_warning)));

    relays.denied.lock().unwrap().clear();
    cluster.wait_until_whole();
}
