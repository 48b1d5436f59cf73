//! `cairn setup`: from a list of machines to a founded cluster, and the files that each needs.

mod bundles;
mod warnings;

use std::collections::BTreeSet;
use std::fs;
use std::net::{IpAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use cairn_map::registry::{Etcd, Registry};
use cairn_map::{Change, Level, REPLICAS};

use crate::authority::{self, Authority};
use crate::config::{Config, Draft, Setting, revise};
use crate::founding::{Founding, NEVER_RESTORED};
use crate::manifest::{Manifest, ManifestNode};
use crate::secrets::{self, SECRET_FILE, TOKEN_FILE};
use crate::system;

/// Kept, so that running `setup` again after a failure, or with more machines, founds nothing new.
const FOUNDING_FILE: &str = "founding.json";

const WAITS_AFTER_A_POWER_CUT: &str = "\
After a power cut that takes etcd too, this cluster serves nothing until every node and disk is back,
or an operator runs `cairn admin trust-registry`. That is because a restore of machines and etcd from
backups looks just the same, and could bring old data back. If you will never restore them, as on
physical machines, say so once. The cluster then starts by itself when most nodes are back:";

const IS_NEVER_RESTORED: &str = "\
This cluster is never restored: after a power cut it starts by itself when most nodes are back, and
most reads do not need etcd. Never put a machine or etcd back to a snapshot or a backup, or clients may get
old data and lose writes. Before you take a backup that you may restore, run:";

#[derive(clap::Args)]
pub struct SetupArgs {
    /// A file with a line for each node: HOST[:PORT] [ZONE [NAME]]
    hosts: PathBuf,
    /// The members of a running etcd
    #[arg(long, value_name = "URL,...", value_delimiter = ',', required = true)]
    etcd: Vec<String>,
    /// Where the same members serve /metrics, if not there, as with --listen-client-http-urls
    #[arg(long, value_name = "URL,...", value_delimiter = ',')]
    etcd_metrics: Vec<String>,
    // Off by default, as a restore could then bring old data back. Turn it on for physical machines.
    // See `journal/a-power-cut-needs-no-operator.md` for what it gains.
    /// Promise that no machine, and not etcd, is ever put back to a snapshot or a backup. After a
    /// power cut the cluster then starts with most nodes, and most reads do not need etcd
    #[arg(long)]
    never_restored: bool,
    /// The paths of each node's disks. {name} stands for the node's name
    #[arg(long, value_name = "PATH,...", value_delimiter = ',', required = true)]
    disks: Vec<String>,
    /// Where each node keeps its copy of the map
    #[arg(long, value_name = "PATH", default_value = "/var/lib/cairn/{name}")]
    state_dir: String,
    // Off by default: see `Storage::flash_cache_size`, and `journal/a-read-cache-on-flash.md`.
    /// Each node's read cache on flash, in the file flash-cache [default: 0]
    #[arg(long, value_name = "S", value_parser = cairn_units::capacity)]
    flash_cache_size: Option<ByteSize>,
    /// The folder of that file. {name} stands for the node's name [default: --state-dir]
    #[arg(long, value_name = "PATH", requires = "flash_cache_size")]
    flash_cache_dir: Option<String>,
    /// The S3 port of hosts that name none. The next two are used too
    #[arg(long, value_name = "P", default_value_t = 9000)]
    port: u16,
    // Off by default, as clients must then be given the authority. Turn it on unless their network
    // is trusted. `Config::tls` has the figures, from `journal/who-may-do-what.md`.
    /// Serve S3 and the console over TLS, signed by an authority that is made in the folder
    #[arg(long)]
    tls: bool,
    /// The folder to write, which is then copied to every machine
    #[arg(long, value_name = "D", default_value = "cairn-cluster")]
    out: PathBuf,
    /// Set anything else in each node's configuration, such as storage.cache_size=16GiB.
    /// {name} stands for the node's name
    #[arg(long, value_name = "NAME=VALUE")]
    set: Vec<Setting>,
}

#[derive(Debug, PartialEq, Eq)]
struct Machine {
    ip: IpAddr,
    port: u16,
    zone: String,
    name: String,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: SetupArgs) -> Result<()> {
    let hosts = fs::read_to_string(&args.hosts)
        .with_context(|| format!("cannot read {}", args.hosts.display()))?;
    let machines = parse_hosts(&hosts, args.port)
        .with_context(|| format!("{} is wrong", args.hosts.display()))?;
    let out = std::path::absolute(&args.out)?;
    let shared = out.join("nodes");
    let (mut files, mut nodes, mut configs) = (Vec::new(), Vec::new(), Vec::new());
    let file_of = |machine: &Machine| shared.join(format!("{}.toml", machine.name));
    let (mut added, mut revised) = (Vec::new(), Vec::new());
    for machine in &machines {
        let file = file_of(machine);
        let settings = Vec::from_iter(args.set.iter().map(|it| it.for_node(&machine.name)));
        // A file that is there may have been edited since.
        let config = if file.exists() {
            let (text, config) = revise(&file, &settings)
                .with_context(|| format!("{} cannot be set up", machine.name))?;
            if let Some(text) = text {
                revised.push(&*machine.name);
                files.push((file.clone(), text));
            }
            config
        } else {
            let (text, config) = draft(&args, machine, machines.len())
                .finish(&settings, &shared)
                .context("these options do not work")?;
            config.check_zone_beside(&configs)?;
            check_stray_marks(&config, &configs)?;
            check_likeness(&config, &configs)?;
            added.push(&*machine.name);
            files.push((file.clone(), text));
            config
        };
        ensure!(
            config.listen.advertised().ip().to_canonical() == machine.ip,
            "{} is for another machine; add new hosts at the end of the list, or name them",
            file.display()
        );
        nodes.push(ManifestNode::new(&config, "cairn", &file));
        configs.push(config);
    }
    let config = configs.last().context("a cluster has nodes")?;

    system::make_private_folder(&shared)?;
    // Once the cluster exists, an empty registry or a missing secret is a lost one, and must not be
    // made again.
    let is_new = !out.join(Manifest::FILE).exists();
    if is_new {
        secrets::provide(&shared)?;
    }
    if args.tls {
        let authority = Authority::provide(&out, &shared)?;
        configs.iter().try_for_each(|config| authority.certify(config))?;
    }
    for config in configs.iter().filter(|it| revised.contains(&&*it.name)) {
        bundles::check(&shared, config)?;
    }
    configs.iter().try_for_each(|config| bundles::check_certificates(&shared, config))?;
    for file in configs.iter().flat_map(|it| [&it.secret_file, &it.admin_token_file]) {
        ensure!(
            file.exists() || !file.starts_with(&shared),
            "{} is missing, and the cluster would not accept a new one; copy it back from a node",
            file.display()
        );
    }
    let founding = founding(&out.join(FOUNDING_FILE))?;
    if is_new {
        let found = async {
            let etcd = config.registry.connect_to_etcd(None)?;
            check_metrics(&etcd, config).await?;
            let level = config.data_path().max_level;
            let mut changes = Vec::from_iter(args.never_restored.then_some(NEVER_RESTORED));
            changes.extend(enrolments(&configs, level));
            founding.carry_out(&etcd, &changes, level).await?;
            etcd.warnings().iter().for_each(|warning| eprintln!("Warning: {warning}.\n"));
            anyhow::Ok(())
        };
        found.await.context("cannot found the cluster")?;
    } else if !args.etcd_metrics.is_empty() {
        check_metrics(&config.registry.connect_to_etcd(None)?, config).await?;
    }
    for (file, text) in files {
        secrets::write_private(&file, text)?;
    }
    for (machine, config) in machines.iter().zip(&configs) {
        bundles::write(&out.join("machines").join(&machine.name), &file_of(machine), config)?;
    }
    let manifest = Manifest::new(&founding.key, config, nodes)?.keeping_region_in(&out, config);
    manifest.save(&out)?;

    warnings::of(&machines, &configs).for_each(|warning| eprintln!("Warning: {warning}.\n"));
    say_what_is_next(&out, is_new, &added, &revised);
    if is_new {
        println!("\nGive clients the region {0}, as in AWS_DEFAULT_REGION={0}.", manifest.region);
    }
    let out = out.display();
    let (choice, other) = match (is_new, args.never_restored) {
        (true, false) => (WAITS_AFTER_A_POWER_CUT, true),
        (true, true) => (IS_NEVER_RESTORED, false),
        // An operator may have taken the word back since, and a repeat must not give it again.
        (false, true) => ("--never-restored changes nothing in a cluster that exists. Run:", true),
        (false, false) => return Ok(()),
    };
    println!("\n{choice}\n\n  cairn admin --cluster {out} never-restored {other}");
    Ok(())
}

fn enrolments(configs: &[Config], level: Level) -> Vec<Change> {
    let node = |it: &Config| [it.name.clone(), it.zone.clone(), it.listen.advertised().to_string()];
    let first_nodes = configs.iter().map(|it| it.upkeep().first_nodes).min().unwrap_or(0);
    Change::founding(configs.iter().map(node).collect(), first_nodes, level)
}

/// Refuses a new zone whose name has taken in a comment, a separator, quotes or something unseen.
fn check_stray_marks(new: &Config, others: &[Config]) -> Result<()> {
    let Config { name, zone, .. } = new;
    // What cannot be seen is escaped, and so are plain quotes.
    let is_plain = zone.escape_debug().eq(zone.chars())
        && !zone.contains(|it| matches!(it, '#' | ',' | ';' | '`' | '\u{2018}'..='\u{201f}'));
    ensure!(
        is_plain || others.iter().any(|it| it.zone == *zone),
        "{name} would be in a zone of its own, {zone:?}; write zones with no quotes, commas, \
         semicolons, backslashes or invisible characters, and put a blank before a comment's #"
    );
    Ok(())
}

/// Refuses a `new` node that lacks an option which the others were set up with, or got later.
fn check_likeness(new: &Config, others: &[Config]) -> Result<()> {
    let check = |what: &str, is_alike: &dyn Fn(&Config) -> bool| {
        ensure!(
            others.is_empty() || others.iter().any(is_alike),
            "{} would differ from the other nodes in {what}; give it the options that they have",
            new.name
        );
        Ok(())
    };
    check("--tls", &|it| it.tls.is_some() == new.tls.is_some())?;
    check("--set s3.region", &|it| it.s3.region == new.s3.region)?;
    check("--set s3.domain", &|it| it.s3.domain == new.s3.domain)?;
    check("--set registry.prefix", &|it| it.registry.prefix == new.registry.prefix)
}

fn say_what_is_next(out: &Path, is_new: bool, added: &[&str], revised: &[&str]) {
    let out = out.display();
    let copy =
        format!("copy {out}/machines/NAME to its machine, with `cp -a`, `scp -rp` or `rsync -a`");
    match is_new {
        true => println!("The cluster is founded. The first access key is in {out}/cluster.json."),
        false => println!(
            "The cluster exists. Only --set changes the nodes that it has; other options are for new ones."
        ),
    }
    if !revised.is_empty() {
        println!(
            "\nSettings have changed for {}. For each, one at a time,\n{copy}, and restart it.",
            revised.join(", ")
        );
    } else if !is_new {
        println!("\nNo setting of those nodes has changed.");
    }
    if !is_new && !added.is_empty() {
        println!("\nNew nodes: {}.", added.join(", "));
    }
    if is_new || !added.is_empty() {
        println!(
            "\nFor each new node, {copy},
and start it there. `--format` is for its first start only:

  cairn node --config NAME.toml --format

Then, from here:

  cairn admin --cluster {out} wait"
        );
    }
}

/// Fails if URLs were given for etcd's metrics, and do not show when it restarts.
async fn check_metrics(etcd: &Etcd, config: &Config) -> Result<()> {
    let urls = &config.registry.etcd_metrics;
    ensure!(
        urls.is_empty() || etcd.shows_restarts().await?,
        "most members of this etcd do not show their start times at /metrics of {}; give \
         --etcd-metrics one URL for each member, from its --listen-client-http-urls or \
         --listen-metrics-urls",
        urls.join(", ")
    );
    Ok(())
}

fn founding(path: &Path) -> Result<Founding> {
    if !path.exists() {
        secrets::write_private(path, serde_json::to_vec_pretty(&Founding::new())?)?;
    }
    secrets::read_private_json(path)
}

fn draft(args: &SetupArgs, machine: &Machine, machines: usize) -> Draft {
    let own = |path: &String| path.replace("{name}", &machine.name);
    let mut draft = Draft::default();
    draft.set("name", &*machine.name);
    draft.set("zone", &*machine.zone);
    draft.set("state_dir", own(&args.state_dir));
    draft.set("secret_file", SECRET_FILE);
    draft.set("admin_token_file", TOKEN_FILE);
    draft.set("disks", args.disks.iter().map(own).collect::<Vec<_>>());
    if let Some(size) = args.flash_cache_size {
        draft.set("storage.flash_cache_size", format!("{}B", size.0));
    }
    if let Some(folder) = &args.flash_cache_dir {
        draft.set("storage.flash_cache_dir", own(folder));
    }
    draft.listen(machine.ip, machine.port);
    if args.tls {
        draft.secure(&format!("{}.tls", machine.name), authority::CERTIFICATE_FILE);
    }
    draft.set("registry.etcd", args.etcd.clone());
    if !args.etcd_metrics.is_empty() {
        draft.set("registry.etcd_metrics", args.etcd_metrics.clone());
    }
    draft.set("cluster.first_nodes", machines as i64);
    draft
}

fn parse_hosts(text: &str, default_port: u16) -> Result<Vec<Machine>> {
    let mut machines = Vec::new();
    let (mut names, mut ports) = (BTreeSet::new(), BTreeSet::new());
    for (number, line) in (1..).zip(text.trim_start_matches('\u{feff}').lines()) {
        let words: Vec<_> =
            line.split_whitespace().take_while(|word| !word.starts_with('#')).collect();
        let (host, zone, name) = match words[..] {
            [] => continue,
            [host] => (host, "", None),
            [host, zone] => (host, zone, None),
            [host, zone, name] => (host, zone, Some(name)),
            _ => bail!("line {number} is not HOST[:PORT] [ZONE [NAME]]"),
        };
        ensure!(
            !is_odd_address(host),
            "line {number}: write {host} as four decimal numbers up to 255, with no leading zeros"
        );
        let addresses = host.to_socket_addrs().or_else(|_| (host, default_port).to_socket_addrs());
        let address = addresses
            .ok()
            .and_then(Iterator::min)
            .with_context(|| format!("line {number}: {host} has no address"))?;
        let (ip, port) = (address.ip().to_canonical(), address.port());
        let name = name.map_or_else(|| format!("n{}", machines.len() + 1), str::to_owned);
        ensure!(names.insert(name.clone()), "line {number}: another node is called {name}");
        let last =
            port.checked_add(2).with_context(|| format!("line {number}: the port is too high"))?;
        ensure!(
            (port..=last).all(|port| ports.insert((ip, port))),
            "line {number}: another node uses one of the ports {port} to {last}"
        );
        machines.push(Machine { ip, port, zone: zone.into(), name });
    }
    ensure!(machines.len() >= REPLICAS, "a cluster needs at least {REPLICAS} nodes");
    // Many systems resolve their own name to a loopback address.
    let (local, remote): (Vec<_>, Vec<_>) =
        machines.iter().partition(|machine| machine.ip.is_loopback());
    if let ([Machine { name, ip, .. }, ..], [_, ..]) = (&local[..], &remote[..]) {
        bail!("other machines cannot reach {name} at {ip}; give its address instead of its name");
    }
    Ok(machines)
}

/// The system's resolver would read `10.0.0.011` as octal, and `10.1` as `10.0.0.1`.
fn is_odd_address(host: &str) -> bool {
    let host = host.rsplit_once(':').map_or(host, |(host, _port)| host);
    let is_number = |it: &str| it.parse::<u64>().is_ok() || it.to_lowercase().starts_with("0x");
    host.split('.').all(is_number) && host.parse::<IpAddr>().is_err()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_may_have_a_port_a_zone_and_a_name() {
        let hosts =
            "# machines\n10.0.0.1\n\n10.0.0.1:9100 rack-2 # shared\nfd00::1 rack-3 cellar\n";
        let machine = |ip: &str, port, zone: &str, name: &str| Machine {
            ip: ip.parse().unwrap(),
            port,
            zone: zone.into(),
            name: name.into(),
        };
        let expected = [
            machine("10.0.0.1", 9000, "", "n1"),
            machine("10.0.0.1", 9100, "rack-2", "n2"),
            machine("fd00::1", 9000, "rack-3", "cellar"),
        ];
        assert_eq!(parse_hosts(hosts, 9000).unwrap(), expected);
    }

    #[test]
    fn a_list_that_could_not_form_a_cluster_is_refused() {
        let complaint = |hosts| parse_hosts(hosts, 9000).unwrap_err().to_string();
        assert!(complaint("10.0.0.1\n10.0.0.1:9002").starts_with("line 2: another node uses"));
        assert!(complaint("10.0.0.1\n10.0.0.2 z n1").starts_with("line 2: another node is called"));
        assert!(complaint("10.0.0.1\n::ffff:10.0.0.1").starts_with("line 2: another node uses"));
        assert!(complaint("10.0.0.1\n10.0.0.2\n::ffff:127.0.0.1").contains("cannot reach n3"));
        assert!(complaint("10.0.0.1\n10.0.0.2").contains("at least 3"));
        for host in ["10.0.0.011", "10.0.0.011:9000", "10.1", "0xa.0.0.1"] {
            assert!(complaint(host).contains("no leading zeros"), "{host}");
        }
        assert!(complaint("10.0.0.1\n10.0.0.2\nlocalhost").contains("cannot reach n3"));
    }
}
