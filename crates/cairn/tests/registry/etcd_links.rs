//! The etcd registry while its connections fail, and etcd itself goes on.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use cairn_map::registry::{Error, Etcd, EtcdConfig, Registry};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};

use crate::contract::founded;
use crate::etcd_faults::patiently;
use crate::harness::EtcdCluster;

/// What becomes of a new connection.
#[derive(Debug, Clone, Copy)]
enum Fate {
    PassedOn,
    /// As by a machine that hangs, and is then reset.
    KeptInSilence,
    Reset,
    /// As by a proxy.
    BadGateway,
}

/// URLs in front of the members, which their certificates fit.
async fn links(etcd: &EtcdCluster, fate: &Arc<Mutex<Fate>>) -> Vec<String> {
    let mut urls = Vec::new();
    for url in etcd.endpoints() {
        let (scheme, member) = url.split_once("://").unwrap();
        let member: std::net::SocketAddr = member.parse().unwrap();
        let listener = TcpListener::bind((member.ip(), 0)).await.unwrap();
        urls.push(format!("{scheme}://{}", listener.local_addr().unwrap()));
        let serve = async move |mut client: TcpStream, fate| match fate {
            Fate::PassedOn => {
                let mut member = TcpStream::connect(member).await?;
                copy_bidirectional(&mut client, &mut member).await.map(drop)
            }
            Fate::KeptInSilence => std::future::pending().await,
            Fate::Reset => client.peek(&mut [0]).await.map(drop),
            Fate::BadGateway => {
                let _request = client.read(&mut [0; 1024]).await?;
                client.write_all(b"HTTP/1.0 502 Bad Gateway\r\n\r\n").await
            }
        };
        let fate = fate.clone();
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                let fate = *fate.lock().unwrap();
                tokio::spawn(async move { serve(client, fate).await });
            }
        });
    }
    urls
}

fn assert_unknown<T: std::fmt::Debug>(outcome: Result<T, Error>, registry: &Etcd) {
    assert!(matches!(outcome, Err(Error::Unavailable(_))), "{outcome:?}");
    let warnings = registry.warnings();
    assert!(warnings.iter().all(|it| it.contains("certificate for etcd")), "{warnings:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_is_dialled_again_if_it_never_ends_the_handshake_of_tls() {
    let (etcd, fate) = (EtcdCluster::start_with_tls(), Arc::new(Mutex::new(Fate::KeptInSilence)));
    let endpoints = links(&etcd, &fate).await[..1].to_vec();
    let registry = Etcd::new(&EtcdConfig { endpoints, ..etcd.config("/cairn") }).unwrap();
    assert!(matches!(registry.read(None).await, Err(Error::Unavailable(_))));
    *fate.lock().unwrap() = Fate::PassedOn;
    assert!(matches!(patiently(async || registry.read(None).await).await.0, Err(Error::Empty)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_request_for_metrics_that_fails_is_no_restart() {
    let (etcd, fate) = (EtcdCluster::start(), Arc::new(Mutex::new(Fate::PassedOn)));
    let config = EtcdConfig { metrics: links(&etcd, &fate).await, ..etcd.config("/cairn") };
    let founder = Etcd::new(&config).unwrap();
    founded(&founder).await;
    let run = patiently(async || founder.check_run().await).await.0;
    for fault in [Fate::Reset, Fate::BadGateway] {
        let starting = Etcd::new(&config).unwrap();
        *fate.lock().unwrap() = fault;
        assert_unknown(starting.check_run().await, &starting);
        *fate.lock().unwrap() = Fate::PassedOn;
        assert_eq!(patiently(async || starting.check_run().await).await.0, run, "{fault:?}");
        assert!(starting.warnings().is_empty());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_starts_though_proxies_hold_the_ports_of_lost_members() {
    let (mut etcd, fate) = (EtcdCluster::start(), Arc::new(Mutex::new(Fate::PassedOn)));
    let config = EtcdConfig { metrics: links(&etcd, &fate).await, ..etcd.config("/cairn") };
    let founder = Etcd::new(&config).unwrap();
    founded(&founder).await;
    patiently(async || founder.check_run().await).await.0.unwrap();
    // The recovery drops what that member has not yet saved as committed. Later writes save it.
    (0..3).for_each(|_| etcd.put("/other", "value"));
    etcd.recover_onto_the_first_member();
    for endpoints in [config.endpoints.clone(), config.metrics.clone()] {
        let starting = Etcd::new(&EtcdConfig { endpoints, ..config.clone() }).unwrap();
        let can_start = async || match starting.check_run().await {
            Err(Error::Unavailable(why)) if why.contains("do not answer at /metrics") => Ok(false),
            outcome => outcome.map(|_| true),
        };
        assert!(
            patiently(can_start).await.0.unwrap(),
            "it waits for members that etcd no longer has"
        );
        assert!(patiently(async || starting.shows_restarts().await).await.0.unwrap());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_watch_that_is_given_up_ends_in_etcd_too() {
    let etcd = EtcdCluster::start();
    let registry = Etcd::new(&etcd.config("/cairn")).unwrap();
    let head = founded(&registry).await;
    let watchers_of = |url: &String| {
        let page = ureq::get(format!("{url}/metrics")).call().unwrap().body_mut().read_to_string();
        let gauge = |it: &str| it.strip_prefix("etcd_debugging_mvcc_watcher_total ")?.parse().ok();
        page.unwrap().lines().find_map::<usize, _>(gauge).unwrap()
    };
    let until_there_are = async |wanted: usize| {
        while etcd.endpoints().iter().map(watchers_of).sum::<usize>() != wanted {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    for _ in 0..3 {
        tokio::select! {
            tail = registry.watch(head) => panic!("etcd shows no watch, which gave {tail:?}"),
            () = until_there_are(1) => {}
        }
        let ended = tokio::time::timeout(Duration::from_secs(60), until_there_are(0)).await;
        assert!(ended.is_ok(), "etcd keeps the watch");
    }
}
