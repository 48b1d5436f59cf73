//! A real etcd of three members.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use cairn_map::registry::{Error, Etcd, EtcdConfig, EtcdTls, Registry};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use tempfile::TempDir;

use super::{Ports, Process, Signal, eventually, succeeded};

pub const MEMBERS: usize = 3;
/// Where `cairn dev` has its embedded registry, so that the same firewall rules cut either off.
const HOST: &str = "127.0.0.10";

pub struct EtcdCluster {
    members: [Option<Process>; MEMBERS],
    folder: TempDir,
    ports: Ports,
    tls: bool,
    /// Where each member is reached by the others.
    peer_hosts: [&'static str; MEMBERS],
    flags: &'static [&'static str],
}

impl EtcdCluster {
    pub fn start() -> Self {
        Self::start_with(&[])
    }

    /// Gives each member these `flags` too.
    pub fn start_with(flags: &'static [&'static str]) -> Self {
        Self::new(false, [HOST; MEMBERS], flags)
    }

    /// Each member has the address of one of the first nodes too.
    pub fn start_beside_the_nodes() -> Self {
        Self::new(false, ["127.0.0.11", "127.0.0.12", "127.0.0.13"], &[])
    }

    /// It demands a certificate of its clients too. See [`file`](Self::file).
    pub fn start_with_tls() -> Self {
        Self::new(true, [HOST; MEMBERS], &[])
    }

    fn new(tls: bool, peer_hosts: [&'static str; MEMBERS], flags: &'static [&'static str]) -> Self {
        let folder = tempfile::tempdir().unwrap();
        issue_certificates(folder.path());
        let mut etcd = Self {
            members: Default::default(),
            folder,
            ports: Ports::claim(),
            tls,
            peer_hosts,
            flags,
        };
        etcd.start_all();
        etcd
    }

    /// `authority.pem`, `client.pem` or `client.key`.
    pub fn file(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn endpoints(&self) -> Vec<String> {
        let scheme = if self.tls { "https" } else { "http" };
        let url = |member| format!("{scheme}://{HOST}:{}", self.ports.first + member as u16);
        (0..MEMBERS).map(url).collect()
    }

    pub fn config(&self, prefix: &str) -> EtcdConfig {
        let read = |name| fs::read(self.file(name)).unwrap();
        EtcdConfig {
            endpoints: self.endpoints(),
            metrics: Vec::new(),
            first_endpoint: 0,
            prefix: prefix.into(),
            tls: self.tls.then(|| EtcdTls {
                authority: read("authority.pem"),
                identity: Some((read("client.pem"), read("client.key"))),
            }),
            source: None,
            keep_history: None,
        }
    }

    /// What a node needs in its configuration, beside the endpoints.
    pub fn settings(&self) -> Vec<String> {
        let files =
            [("authority", "authority.pem"), ("certificate", "client.pem"), ("key", "client.key")];
        let setting = |(name, file)| format!("registry.{name}_file={}", self.file(file).display());
        if self.tls { files.map(setting).into() } else { Vec::new() }
    }

    /// Starts the members that are down, and waits until all serve.
    pub fn start_all(&mut self) {
        self.start_members(0..MEMBERS, &[]);
    }

    /// Kills and starts the others, whatever the first does.
    pub fn restart_all_but_the_first(&mut self) {
        (1..MEMBERS).for_each(|member| self.kill(member));
        self.start_members(1..MEMBERS, &[]);
    }

    /// As etcd's manual says to, when most members are lost.
    pub fn recover_onto_the_first_member(&mut self) {
        self.kill_all();
        self.start_members(0..1, &["--force-new-cluster"]);
    }

    /// Writes a key as another program would.
    pub fn put(&self, key: &str, value: &str) {
        eventually("a put", || {
            let mut command = Command::new("etcdctl");
            command.env("ETCDCTL_API", "3").arg(format!("--endpoints={}", self.endpoints()[0]));
            succeeded(command.args(["put", key, value]).output().unwrap())
        });
    }

    fn start_members(&mut self, members: std::ops::Range<usize>, flags: &[&str]) {
        for (member, url) in
            self.endpoints().iter().enumerate().filter(|it| members.contains(&it.0))
        {
            let mut command = Command::new("etcd");
            command.current_dir(self.folder.path()).env("GOMAXPROCS", "2");
            command.args(self.identity(member)).args(self.flags).args(flags);
            command.args(["--listen-client-urls", url, "--advertise-client-urls", url]);
            command.args(["--listen-peer-urls", &self.peer_url(member)]);
            if self.tls {
                command.args(["--cert-file", "member.pem", "--key-file", "member.key"]);
                command.args(["--client-cert-auth", "--trusted-ca-file", "authority.pem"]);
            }
            let log = self.file(&format!("m{member}.log"));
            self.members[member].get_or_insert_with(|| Process::spawn(&mut command, &log));
        }
        for url in self.endpoints().drain(members) {
            let config = EtcdConfig { endpoints: vec![url], ..self.config("/probe") };
            eventually("etcd to serve", || probe(&config));
        }
    }

    fn peer_url(&self, member: usize) -> String {
        format!("http://{}:{}", self.peer_hosts[member], self.ports.first + 10 + member as u16)
    }

    fn identity(&self, member: usize) -> [String; 4] {
        let peers: Vec<_> = (0..MEMBERS).map(|it| format!("m{it}={}", self.peer_url(it))).collect();
        [
            format!("--name=m{member}"),
            format!("--data-dir=data/{member}"),
            format!("--initial-advertise-peer-urls={}", self.peer_url(member)),
            format!("--initial-cluster={}", peers.join(",")),
        ]
    }

    pub fn kill(&mut self, member: usize) {
        self.members[member] = None;
    }

    pub fn kill_all(&mut self) {
        self.members = Default::default();
    }

    pub fn signal(&self, member: usize, signal: Signal) {
        self.members[member].as_ref().expect("a running member").signal(signal);
    }

    /// Starts again with no data.
    pub fn wipe(&mut self) {
        self.kill_all();
        fs::remove_dir_all(self.file("data")).unwrap();
        self.start_all();
    }

    /// Stops, copies every member's data aside, and starts again.
    pub fn back_up(&mut self) {
        self.copy_while_stopped("data", "backup");
    }

    /// The same without a restart, as a snapshot of its volumes would.
    pub fn back_up_while_paused(&self) {
        (0..MEMBERS).for_each(|member| self.signal(member, Signal::STOP));
        self.copy("data", "backup");
        (0..MEMBERS).for_each(|member| self.signal(member, Signal::CONT));
    }

    /// Goes back to the last backup. Unlike the restore of a snapshot, that looks just like a restart.
    pub fn restore(&mut self) {
        self.copy_while_stopped("backup", "data");
    }

    /// Backs up as etcd's manual says to, while it serves.
    pub fn save_snapshot(&self) {
        self.snapshot_command("save", &[format!("--endpoints={}", self.endpoints()[0])]);
    }

    /// Starts anew from the last [`save_snapshot`](Self::save_snapshot).
    pub fn restore_snapshot(&mut self) {
        self.kill_all();
        fs::remove_dir_all(self.file("data")).unwrap();
        (0..MEMBERS).for_each(|member| self.snapshot_command("restore", &self.identity(member)));
        self.start_all();
    }

    fn snapshot_command(&self, verb: &str, options: &[String]) {
        let mut command = Command::new("etcdctl");
        command.current_dir(self.folder.path()).env("ETCDCTL_API", "3");
        let output = command.args(["snapshot", verb, "snapshot.db"]).args(options).output();
        succeeded(output.expect("etcdctl; `cargo xtask tools` installs it")).unwrap();
    }

    fn copy_while_stopped(&mut self, from: &str, to: &str) {
        self.kill_all();
        self.copy(from, to);
        self.start_all();
    }

    fn copy(&self, from: &str, to: &str) {
        let _ = fs::remove_dir_all(self.file(to));
        let copied = Command::new("cp").arg("-a").args([self.file(from), self.file(to)]).status();
        assert!(copied.unwrap().success());
    }
}

/// On a thread of its own, so that the caller may be in a runtime or not.
fn probe(config: &EtcdConfig) -> Result<(), String> {
    let read = || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(async { Etcd::new(config).unwrap().read(None).await })
    };
    match std::thread::scope(|scope| scope.spawn(read).join().unwrap()) {
        Err(Error::Empty) => Ok(()),
        other => Err(format!("{other:?}")),
    }
}

fn issue_certificates(folder: &Path) {
    let mut params = CertificateParams::default();
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    let authority = CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap();
    fs::write(folder.join("authority.pem"), authority.pem()).unwrap();
    for name in ["member", "client"] {
        let key = KeyPair::generate().unwrap();
        let mut params = CertificateParams::new([HOST.to_owned()]).unwrap();
        params.distinguished_name.push(DnType::CommonName, name);
        let certificate = params.signed_by(&key, &authority).unwrap();
        fs::write(folder.join(format!("{name}.pem")), certificate.pem()).unwrap();
        let key_file = folder.join(format!("{name}.key"));
        fs::write(&key_file, key.serialize_pem()).unwrap();
        fs::set_permissions(key_file, fs::Permissions::from_mode(0o600)).unwrap();
    }
}
