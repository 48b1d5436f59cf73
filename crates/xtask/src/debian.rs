//! Programs that come from Debian's packages.

use std::process::Command;

use anyhow::{Context, Result, ensure};

use crate::{run, succeeds, take_turn};

/// A package, and a command that succeeds once it is installed.
struct Package {
    name: &'static str,
    probe: &'static str,
}

const PACKAGES: &[Package] = &[
    Package { name: "etcd-client", probe: "etcdctl --help" },
    Package { name: "etcd-server", probe: "etcd --version" },
    Package { name: "chromium", probe: "chromium --version" },
    Package { name: "prometheus", probe: "promtool --version" },
    Package { name: "nftables", probe: "nft --version" },
    Package { name: "iproute2", probe: "ip -Version" },
    Package { name: "rclone", probe: "rclone version" },
    Package { name: "restic", probe: "restic version" },
    Package { name: "python3-venv", probe: "python3 -c 'import ensurepip, venv'" },
];

const FIO: Package = Package { name: "fio", probe: "fio --version" };

impl Package {
    fn is_installed(&self) -> bool {
        succeeds("sh", &["-c", &format!("PATH='{}' {}", search_path(), self.probe)])
    }
}

/// `PATH`, and the folders of administrators' tools, which Debian leaves out for other users.
pub fn search_path() -> String {
    format!("{}:/usr/sbin:/sbin", std::env::var("PATH").unwrap_or_default())
}

/// Installs what the tests need.
pub fn install() -> Result<()> {
    provide(PACKAGES)
}

/// Installs what the benchmark measures the device with.
pub fn install_fio() -> Result<()> {
    provide(&[FIO])
}

/// Installs whichever of `packages` are missing, through `sudo` unless we are root.
fn provide(packages: &[Package]) -> Result<()> {
    // Tests run side by side, and a second `apt-get` would fail.
    let _turn = take_turn("debian")?;
    let missing = missing(packages);
    if missing.is_empty() {
        return Ok(());
    }
    let advice = format!("this needs {}; install them and try again", missing.join(", "));
    run(apt_get().arg("update")).context(advice.clone())?;
    run(apt_get().args(["install", "--yes", "--no-install-recommends"]).args(&missing))
        .context(advice)?;
    let broken = self::missing(packages);
    ensure!(broken.is_empty(), "{} installed, but does not run; check PATH", broken.join(", "));
    Ok(())
}

fn missing(packages: &[Package]) -> Vec<&'static str> {
    packages.iter().filter(|package| !package.is_installed()).map(|package| package.name).collect()
}

fn apt_get() -> Command {
    let is_root = succeeds("sh", &["-c", r#"[ "$(id -u)" = 0 ]"#]);
    let mut command = Command::new(if is_root { "env" } else { "sudo" });
    command.args(["DEBIAN_FRONTEND=noninteractive", "apt-get"]);
    command
}
