//! Programs that come from Debian's packages.

use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, ensure};

use crate::{install_once, run, succeeds, take_turn};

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
    NFTABLES,
    IPROUTE,
    FAKETIME,
    Package { name: "haproxy", probe: "haproxy -v" },
    Package { name: "nginx", probe: "nginx -v" },
    Package { name: "rclone", probe: "rclone version" },
    Package { name: "restic", probe: "restic version" },
    Package { name: "strace", probe: "strace -V" },
    Package { name: "python3-venv", probe: "python3 -c 'import ensurepip, venv'" },
];

const NFTABLES: Package = Package { name: "nftables", probe: "nft --version" };
const IPROUTE: Package = Package { name: "iproute2", probe: "ip -Version" };
const FAKETIME: Package =
    Package { name: "libfaketime", probe: "ls /usr/lib/*/faketime/libfaketimeMT.so.1" };

const FOR_THE_AUDIT: &[Package] =
    &[NFTABLES, IPROUTE, Package { name: "python3", probe: "python3 --version" }, FAKETIME];

const FOR_A_VIRTUAL_MACHINE: &[Package] = &[
    Package { name: "qemu-system-x86", probe: "qemu-system-x86_64 --version" },
    Package { name: "qemu-utils", probe: "qemu-img --version" },
    Package { name: "busybox-static", probe: "busybox true" },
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

/// Installs what the audit injects its faults with.
pub fn install_for_the_audit() -> Result<()> {
    provide(FOR_THE_AUDIT)
}

/// Installs QEMU, and returns a folder with a kernel for its guests. The host's `/boot` is left alone.
pub fn guest_kernel() -> Result<PathBuf> {
    const KERNEL: &str = "linux-image-cloud-amd64";
    provide(FOR_A_VIRTUAL_MACHINE)?;
    install_once("kernel", KERNEL, |home| {
        run(apt_get().arg("update"))?;
        let image = format!("apt-cache depends {KERNEL} | grep -o 'linux-image-[0-9].*'");
        let unpack =
            format!("apt-get download $({image}) && dpkg-deb --extract *.deb . && rm *.deb");
        run(Command::new("sh").args(["-c", &unpack]).current_dir(home))
    })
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
