//! `cairn setup`: from a list of machines to a founded cluster, and the files that each needs.

mod bundles;
mod defaults;
mod hosts;
mod warnings;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use cairn_map::registry::{Etcd, Registry};
use cairn_map::{Change, Level};

use self::defaults::Site;
use self::hosts::Machine;
use crate::authority::{self, Authority};
use crate::config::{Config, Draft, Setting, read_text, revise};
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
    /// Whether a machine, or etcd's, may ever be restored from a snapshot with its memory. If so, no
    /// read is answered by one disk alone. Give this or --never-restored [default on loopback: false]
    #[arg(long, value_name = "true|false")]
    memory_snapshots: Option<bool>,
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
    // Off by default: see `Storage::flash_log_dir`, and `journal/wiring-the-log-on-flash.md`.
    /// A folder on flash for the disks' logs, which hard disks should have. {name} stands for the
    /// node's name
    #[arg(long, value_name = "PATH")]
    flash_log_dir: Option<String>,
    /// How much of it each disk gets [default: 1.5GiB for 16 TB, and at most 1% of the disk]
    #[arg(long, value_name = "S", value_parser = cairn_units::capacity)]
    flash_log_size: Option<ByteSize>,
    /// The S3 port of hosts that name none. The next two are used too
    #[arg(long, value_name = "P", default_value_t = 9000)]
    port: u16,
    // Off by default on loopback addresses, where nobody can listen and clients would have to be given
    // the authority. `Config::tls` has the figures, from `journal/who-may-do-what.md`.
    /// Serve S3 and the console over TLS, signed by an authority that is made in the folder. That is
    /// the default except on loopback addresses
    #[arg(long)]
    tls: bool,
    // Off by default, as is the next: see `journal/what-setup-demands.md`. They spare certificates.
    /// Serve S3 and the console in the clear, on a network that you trust
    #[arg(long, conflicts_with = "tls")]
    no_tls: bool,
    /// Reach etcd, which holds every key's secret, in the clear, on a network that you trust
    #[arg(long)]
    plain_etcd: bool,
    /// The folder to write, which is then copied to every machine
    #[arg(long, value_name = "D", default_value = "cairn-cluster")]
    out: PathBuf,
    /// Set anything else in each node's configuration, such as storage.cache_size=16GiB.
    /// {name} stands for the node's name
    #[arg(long, value_name = "NAME=VALUE")]
    set: Vec<Setting>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: SetupArgs) -> Result<()> {
    let machines = hosts::parse(&read_text(&args.hosts)?, args.port)
        .with_context(|| format!("{} is wrong", args.hosts.display()))?;
    println!("{} lists:\n\n{}\n", args.hosts.display(), hosts::describe(&machines));
    let out = std::path::absolute(&args.out)?;
    let shared = out.join("nodes");
    // Once the cluster exists, an empty registry or a missing secret is a lost one, and must not be
    // made again.
    let is_new = !out.join(Manifest::FILE).exists();
    let file_of = |machine: &Machine| shared.join(format!("{}.toml", machine.name));
    let old = machines.iter().map(file_of).filter(|file| !is_new && file.exists());
    let site =
        Site::new(&args, &machines, old.map(|it| Config::load_alone(&it)).collect::<Result<_>>()?);
    let answer = args.memory_snapshots.map(|it| Setting::new("cluster.memory_snapshots", it));
    let (mut files, mut nodes, mut configs) = (Vec::new(), Vec::new(), Vec::new());
    let (mut added, mut revised) = (Vec::new(), Vec::new());
    for machine in &machines {
        let file = file_of(machine);
        let settings = args.set.iter().chain(&answer);
        let settings = Vec::from_iter(settings.map(|it| it.for_node(&machine.name)));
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
            let (text, config) = draft(&args, &site, machine, machines.len())
                .finish(&settings, &shared)
                .context("these options do not work")?;
            config.check_zone_beside(&configs)?;
            hosts::check_new_zone(&config, &configs)?;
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
    site.check(&configs)?;

    system::make_private_folder(&shared)?;
    if is_new {
        secrets::provide(&shared)?;
    }
    if args.tls || (site.certifies() && !added.is_empty()) || Authority::is_in(&out) {
        let authority = Authority::provide(&out, &shared)?;
        // A file elsewhere is the operator's, and may be only on its machine.
        let is_ours = |it: &&Config| {
            args.tls || it.tls.as_ref().is_some_and(|it| it.certificate_file.starts_with(&shared))
        };
        configs.iter().filter(is_ours).try_for_each(|config| authority.certify(config))?;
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
    let bundle_of = |name: &str| out.join("machines").join(name);
    for config in &configs {
        bundles::check_secret(&bundle_of(&config.name), &shared, config)?;
    }
    let founding = founding(&out.join(FOUNDING_FILE))?;
    if is_new {
        let found = async {
            let etcd = config.registry.connect_to_etcd(None)?;
            check_metrics(&etcd, config).await?;
            config.registry.check_for_founding().await?;
            let level = config.data_path().max_level;
            let mut changes = Vec::from_iter(args.never_restored.then_some(NEVER_RESTORED));
            changes.extend(enrolments(&configs, level));
            changes.extend(hosts::listings(&machines, config.s3.domain.as_deref(), level));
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
    let mut changed = Changes::default();
    for (machine, config) in machines.iter().zip(&configs) {
        let name = &*machine.name;
        let files = bundles::write(&bundle_of(name), &file_of(machine), config)?;
        if !is_new && !added.contains(&name) && (revised.contains(&name) || !files.is_empty()) {
            changed.nodes.push(name);
            changed.files.extend(files.iter().map(|it| it.replace(&format!("{name}."), "NAME.")));
        }
    }
    let manifest = Manifest::new(&founding.key, config, nodes)?.replacing_that_in(&out, config);
    manifest.save(&out)?;

    warnings::of(&args, &machines, &configs).for_each(|warning| eprintln!("Warning: {warning}.\n"));
    say_what_is_next(&out, is_new, &added, &changed);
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
    check("--tls or --no-tls", &|it| it.tls.is_some() == new.tls.is_some())?;
    check("--set s3.region", &|it| it.s3.region == new.s3.region)?;
    check("--set s3.domain", &|it| it.s3.domain == new.s3.domain)?;
    check("--set registry.prefix", &|it| it.registry.prefix == new.registry.prefix)
}

/// The nodes whose folders in `machines` now differ from what was there, and the files that do.
#[derive(Default)]
struct Changes<'a> {
    nodes: Vec<&'a str>,
    files: BTreeSet<String>,
}

fn say_what_is_next(out: &Path, is_new: bool, added: &[&str], changed: &Changes) {
    let out = out.display();
    let copy =
        format!("copy {out}/machines/NAME to its machine, with `cp -a`, `scp -rp` or `rsync -a`");
    match is_new {
        true => println!(
            "The cluster is founded. The first access key is in {out}/cluster.json.\n\
             Keep a copy of {out}/nodes/master.key in a safe place: no encrypted object can be read without it."
        ),
        false => println!(
            "The cluster exists. Only --set and --memory-snapshots change the nodes that it has; \
             other options are for new ones."
        ),
    }
    if !changed.nodes.is_empty() {
        let files = String::from_iter(changed.files.iter().map(|it| format!("\n  {it}")));
        let is_followed =
            |it: &String| [secrets::SECRET_FILE, secrets::TOKEN_FILE].contains(&&**it);
        let then = match changed.files.iter().all(is_followed) {
            true => ". It takes that up in seconds; `cairn admin status` says if not",
            false => ", and restart it",
        };
        println!(
            "\nSettings have changed for {}:{files}\nFor each, one at a time,\n{copy}{then}.",
            changed.nodes.join(", ")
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

fn draft(args: &SetupArgs, site: &Site, machine: &Machine, machines: usize) -> Draft {
    let own = |path: &String| path.replace("{name}", &machine.name);
    let mut draft = Draft::default();
    draft.set("name", &*machine.name);
    draft.set("zone", &*machine.zone);
    draft.set("state_dir", own(&args.state_dir));
    draft.set("secret_file", SECRET_FILE);
    draft.set("admin_token_file", TOKEN_FILE);
    draft.set("disks", args.disks.iter().map(own).collect::<Vec<_>>());
    for (kind, size, folder) in [
        ("cache", args.flash_cache_size, &args.flash_cache_dir),
        ("log", args.flash_log_size, &args.flash_log_dir),
    ] {
        if let Some(size) = size {
            draft.set(&format!("storage.flash_{kind}_size"), format!("{}B", size.0));
        }
        if let Some(folder) = folder {
            draft.set(&format!("storage.flash_{kind}_dir"), own(folder));
        }
    }
    draft.listen(machine.ip, machine.port);
    if site.certifies() {
        draft.secure(&format!("{}.tls", machine.name), authority::CERTIFICATE_FILE);
    }
    draft.set("registry.etcd", args.etcd.clone());
    if !args.etcd_metrics.is_empty() {
        draft.set("registry.etcd_metrics", args.etcd_metrics.clone());
    }
    draft.set("cluster.first_nodes", machines as i64);
    if let Some(answer) = site.memory_snapshots() {
        draft.set("cluster.memory_snapshots", answer);
    }
    draft
}
