//! `cairn check-config`: whether a node would start with a file, and with which values.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use toml::{Table, Value};

use super::{Config, environment};

#[derive(clap::Args)]
pub struct CheckConfigArgs {
    /// A node's configuration file
    file: PathBuf,
}

/// Reads all that a node reads before it opens a port or a disk, and prints every setting.
#[tokio::main(flavor = "current_thread")]
pub async fn check(args: &CheckConfigArgs) -> Result<()> {
    let config = Config::load(&args.file)?;
    config.check_against_this_machine()?;
    config.secrets()?;
    config.admin_token()?;
    if config.master_key_command.is_some() || config.needed_master_key_file().is_some() {
        config.read_master_keys().await?;
    }
    config.tls.as_ref().map(|tls| tls.identity()).transpose()?;
    if config.registry.embedded.is_none() {
        config.registry.connect_to_etcd(None)?;
    }
    config.warnings().for_each(|warning| eprintln!("Warning: {warning}."));
    let given = Value::Table(std::fs::read_to_string(&args.file)?.parse::<Table>()?);
    let overrides = environment::settings()?;
    let mut text = "# This file is valid. On this machine, a node would use:".to_owned();
    for (name, value) in settings(&config) {
        let is_given = name.split('.').try_fold(&given, |table, key| table.get(key)).is_some();
        text += &match value {
            Some(value) if let Some(from) = overrides.iter().find(|it| it.name() == name) => {
                format!("\n{name} = {value}  # from {}", environment::variable(from))
            }
            Some(value) if is_given => format!("\n{name} = {value}"),
            Some(value) => format!("\n{name} = {value}  # default"),
            None => format!("\n# {name} is not set"),
        };
    }
    println!("{text}");
    Ok(())
}

impl Config {
    /// The names of the settings that `other` has another value for.
    pub fn differences(&self, other: &Self) -> BTreeSet<String> {
        let (own, others) = (settings(self), settings(other));
        let differing =
            own.iter().chain(&others).filter(|it| own.contains(it) != others.contains(it));
        differing.map(|(name, _)| name.clone()).collect()
    }
}

fn settings(config: &Config) -> Vec<(String, Option<Value>)> {
    let Config { listen, registry, storage, cluster, .. } = config;
    let (tls, data_path, upkeep) = (config.tls.as_ref(), config.data_path(), config.upkeep());
    let own = [
        ("name", plain(&config.name)),
        ("zone", plain(&config.zone)),
        ("state_dir", plain(&config.state_dir)),
        ("secret_file", plain(&config.secret_file)),
        ("admin_token_file", plain(&config.admin_token_file)),
        ("master_key_file", plain(config.master_key_file())),
        ("master_key_command", plain(&config.master_key_command)),
        ("disks", plain(&config.disks)),
        ("threads", plain(config.threads.or(std::thread::available_parallelism().ok()))),
        ("access_log_dir", plain(&config.access_log_dir)),
        ("access_log_hours", plain(config.access_log_hours())),
        ("listen.s3", plain(listen.s3)),
        ("listen.admin", plain(listen.admin)),
        ("listen.nodes", plain(listen.nodes)),
        ("listen.advertise", plain(listen.advertised())),
        ("tls.certificate_file", plain(tls.map(|it| &it.certificate_file))),
        ("tls.key_file", plain(tls.map(|it| &it.key_file))),
        ("tls.authority_file", plain(config.authority_file())),
        ("tls.host", plain(tls.and_then(|it| it.host.as_ref()))),
        ("registry.embedded", plain(registry.embedded)),
        ("registry.etcd", plain(&registry.etcd)),
        ("registry.etcd_metrics", plain(&registry.etcd_metrics)),
        ("registry.prefix", plain(&registry.prefix)),
        ("registry.authority_file", plain(&registry.authority_file)),
        ("registry.certificate_file", plain(&registry.certificate_file)),
        ("registry.key_file", plain(&registry.key_file)),
        ("registry.compact_history", plain(registry.compact_history)),
        ("storage.cache_size", size(data_path.cache_bytes)),
        ("storage.flash_cache_size", size(storage.flash_cache_size.unwrap_or_default().0)),
        ("storage.flash_cache_dir", plain(config.flash_cache_dir())),
        ("storage.flash_cache_write_rate", size(data_path.flash_write_bytes_per_second)),
        (
            "storage.flash_log_dir",
            storage.wants_flash_logs().then(|| config.flash_log_dir()).and_then(plain),
        ),
        ("storage.flash_log_size", storage.flash_log_size.and_then(|it| size(it.0))),
        ("storage.index_cache_size", size(storage.store(config.disks.len()).index_cache_bytes)),
        ("storage.transfer_memory", size(data_path.transfer_bytes)),
        ("storage.file_size", storage.file_size.and_then(|it| size(it.0))),
        ("storage.extent_size", storage.extent_size.and_then(|it| size(it.0))),
        ("storage.rotational", plain(storage.rotational)),
        ("storage.format_unasked", plain(storage.format_unasked)),
        ("storage.interface", plain(storage.interface)),
        ("storage.profile", plain(storage.profile)),
        ("storage.faults", plain(storage.faults)),
        ("cluster.first_nodes", plain(upkeep.first_nodes)),
        ("cluster.rebuild_after", time(upkeep.rebuild_after)),
        ("cluster.stop_notice", time(cluster.stop_notice())),
        ("cluster.seal_every", time(upkeep.seal_every)),
        ("cluster.scrub_every", time(upkeep.scrub_every)),
        ("cluster.scrub_rate", cluster.scrub_rate.and_then(|it| size(it.0))),
        ("cluster.upload_lifetime", cluster.upload_lifetime.and_then(time)),
        ("cluster.lifecycle_day", time(data_path.lifecycle_day.0)),
        ("cluster.memory_snapshots", plain(cluster.memory_snapshots)),
        ("cluster.lone_reads", plain(data_path.lone_reads)),
        ("cluster.get_latency_limit", time(data_path.latency_limits.get)),
        ("cluster.put_latency_limit", time(data_path.latency_limits.put)),
        ("cluster.max_level", plain(data_path.max_level)),
    ];
    let s3 = Table::try_from(&config.s3).expect("it was read from TOML");
    let s3 = s3.into_iter().map(|(name, value)| (format!("s3.{name}"), Some(value)));
    own.into_iter().map(|(name, value)| (name.into(), value)).chain(s3).collect()
}

/// TOML has no value for `None`.
fn plain(value: impl serde::Serialize) -> Option<Value> {
    Value::try_from(value).ok()
}

/// In the largest unit in which it is exact.
fn size(bytes: u64) -> Option<Value> {
    let power = if bytes == 0 { 0 } else { (bytes.trailing_zeros() as usize / 10).min(4) };
    plain(format!("{}{}", bytes >> (10 * power), ["B", "KiB", "MiB", "GiB", "TiB"][power]))
}

fn time(duration: Duration) -> Option<Value> {
    let units = [(86_400_000, "d"), (3_600_000, "h"), (60_000, "min"), (1000, "s"), (1, "ms")];
    let ms = duration.as_millis();
    let (unit_ms, unit) =
        units.into_iter().find(|(unit_ms, _)| ms.max(1).is_multiple_of(*unit_ms))?;
    plain(format!("{}{unit}", ms / unit_ms))
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;

    const LEAST: &str = r#"
        name = "n1"
        state_dir = "state"
        secret_file = "secret"
        admin_token_file = "token"
        disks = ["disk"]
        listen.s3 = "127.0.0.1:1"
        listen.admin = "127.0.0.1:2"
        listen.nodes = "127.0.0.1:3"
        registry.etcd = ["http://127.0.0.1:4"]
    "#;

    #[test]
    fn every_setting_is_shown() {
        let shown = settings(&Config::parse(LEAST, Path::new("/")).unwrap());
        for table in ["", "listen.", "tls.", "registry.", "storage.", "cluster."] {
            // The complaint about an unknown setting lists the known ones.
            let wrong = Config::parse(&format!("{LEAST}{table}x = 1"), Path::new("/"));
            let complaint = wrong.err().unwrap().to_string();
            let known = complaint.split_once("expected one of").unwrap().1;
            for name in known.split('`').skip(1).step_by(2).map(|it| format!("{table}{it}")) {
                let is_it = |it: &str| it == name || it.starts_with(&format!("{name}."));
                assert!(shown.iter().any(|(it, _)| is_it(it)), "{name} is not shown");
            }
        }
    }
}
