//! What `setup` chooses or demands, as it depends on whether the cluster spans a network.

use std::net::{IpAddr, SocketAddr};

use anyhow::{Result, ensure};
use axum::http::Uri;
use cairn_map::Day;

use super::SetupArgs;
use super::hosts::Machine;
use crate::config::Config;

/// Where the cluster is, and what its operator has chosen before.
pub struct Site<'a> {
    args: &'a SetupArgs,
    /// Whether every node is at a loopback address, so that the cluster is only a trial.
    is_local: bool,
    /// The nodes of a cluster that exists, as they were before this run.
    old: Vec<Config>,
}

impl<'a> Site<'a> {
    /// `old` is empty unless the cluster has been founded.
    pub fn new(args: &'a SetupArgs, machines: &[Machine], old: Vec<Config>) -> Self {
        Self { args, is_local: machines.iter().all(|it| it.ip.is_loopback()), old }
    }

    /// Whether a new node gets a certificate from the cluster's own authority.
    pub fn certifies(&self) -> bool {
        let has_its_own = self.args.set.iter().any(|it| it.name() == "tls.certificate_file");
        let was_plain = self.old.iter().any(|it| it.tls.is_none());
        self.args.tls || !(self.is_local || self.args.no_tls || has_its_own || was_plain)
    }

    /// For a new node, unless it is given.
    pub fn memory_snapshots(&self) -> Option<bool> {
        match self.old.first() {
            Some(old) => old.cluster.memory_snapshots,
            None => self.is_local.then_some(false),
        }
    }

    /// Fails, with all that is lacking, if `nodes` take a risk that the operator has not named now and
    /// the cluster did not take before.
    pub fn check(&self, nodes: &[Config]) -> Result<()> {
        let Self { args, is_local, old } = self;
        let mut lacks = Vec::new();
        let mut demand = |is_excused: bool, has_risk: fn(&Config) -> bool, what: &str| {
            let risky = nodes.iter().find(|it| has_risk(it));
            if let Some(node) = risky.filter(|_| !is_excused && !old.iter().any(has_risk)) {
                lacks.push(format!("\n- {} {what}.", node.name));
            }
        };
        demand(
            *is_local,
            |it| it.zone.is_empty(),
            "has no zone, so one rack could get every copy of an object. Name each host's rack \
             after its address, even if that is the same for all",
        );
        demand(
            args.no_tls,
            has_plain_ports,
            "would take objects and the admin token over the network in the clear. Give --tls, or \
             --no-tls if you trust that network",
        );
        demand(
            args.plain_etcd,
            |it| plain_etcd(it).is_some(),
            "would reach etcd in the clear, and that holds the secret of every access key. Give \
             etcd certificates and https URLs, and --set `registry.authority_file`, \
             `registry.certificate_file` and `registry.key_file`; or give --plain-etcd if you trust \
             its network",
        );
        demand(
            *is_local || args.never_restored,
            |it| it.cluster.memory_snapshots.is_none(),
            "must be told whether a machine, or etcd's, may ever be restored from a snapshot with \
             its memory, as a virtual one can be. If so, give --memory-snapshots true: a key then \
             cannot be read while two of its disks are away. If not, give --memory-snapshots false, \
             or --never-restored if no backup of a machine or of etcd is ever put back either",
        );
        let has_odd_days = |it: &&Config| it.data_path().lifecycle_day.0 != Day::REAL.0;
        if let Some(node) = nodes.iter().find(has_odd_days).filter(|_| !is_local) {
            lacks.push(format!(
                "\n- {} has a `cluster.lifecycle_day`, which makes objects expire early and is only \
                 for trials on loopback addresses. Leave it out, or set it to 1d.",
                node.name
            ));
        }
        ensure!(lacks.is_empty(), "nothing was done, as this is not safe yet:{}", lacks.concat());
        Ok(())
    }
}

/// Whether other machines can reach its S3 or admin port without TLS.
pub fn has_plain_ports(node: &Config) -> bool {
    let is_local = |port: SocketAddr| port.ip().to_canonical().is_loopback();
    node.tls.is_none() && !(is_local(node.listen.s3) && is_local(node.listen.admin))
}

/// A URL at which it would reach etcd over a network without TLS.
pub fn plain_etcd(node: &Config) -> Option<&String> {
    let is_local = |host: &str| {
        let ip = host.trim_matches(['[', ']']).parse::<IpAddr>();
        host == "localhost" || ip.is_ok_and(|it| it.to_canonical().is_loopback())
    };
    // One that cannot be understood is refused when it is dialled, in better words.
    let is_plain = |url: Uri| url.scheme_str() == Some("http") && !url.host().is_some_and(is_local);
    node.registry.etcd.iter().find(|it| it.parse().is_ok_and(is_plain))
}
