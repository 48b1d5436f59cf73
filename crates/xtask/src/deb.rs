//! `cargo xtask deb`: the Debian package. Its control file and scripts are in `deploy/debian`.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use cairn_xtask::{repository, run};

use crate::pgo;
use crate::store::target;

/// A file of the repository, where the package has it, and its mode.
const FILES: &[(&str, &str, &str)] = &[
    ("deploy/debian/postinst", "DEBIAN/postinst", "755"),
    ("deploy/debian/prerm", "DEBIAN/prerm", "755"),
    ("deploy/debian/postrm", "DEBIAN/postrm", "755"),
    ("deploy/cairn@.service", "lib/systemd/system/cairn@.service", "644"),
    ("LICENSE", "usr/share/doc/cairn/copyright", "644"),
    ("CHANGELOG.md", "usr/share/doc/cairn/CHANGELOG.md", "644"),
    ("deploy/alerts.yml", "usr/share/doc/cairn/examples/alerts.yml", "644"),
    ("deploy/grafana.json", "usr/share/doc/cairn/examples/grafana.json", "644"),
    ("deploy/haproxy.cfg", "usr/share/doc/cairn/examples/haproxy.cfg", "644"),
    ("deploy/nginx.conf", "usr/share/doc/cairn/examples/nginx.conf", "644"),
];

#[derive(clap::Args)]
pub struct Deb {
    /// Pack this binary, and not that of `cargo xtask pgo`.
    #[arg(long, value_name = "BINARY")]
    build: Option<PathBuf>,
    /// The folder to write the package to [default: target/debian].
    #[arg(long)]
    dir: Option<PathBuf>,
}

impl Deb {
    pub fn run(self) -> Result<()> {
        let architecture = output(Command::new("dpkg").arg("--print-architecture"))?;
        let binary = self.build.map_or_else(pgo::build, |path| Ok(std::path::absolute(path)?))?;
        let work = tempfile::tempdir()?;
        let root = work.path().join("root");
        install(&binary, &root.join("usr/bin/cairn"), "755")?;
        for (source, place, mode) in FILES {
            install(&repository().join(source), &root.join(place), mode)?;
        }

        let version = env!("CARGO_PKG_VERSION");
        let libraries = libraries_of(&binary, work.path())?;
        let control = fs::read_to_string(repository().join("deploy/debian/control"))?
            + &format!("Version: {version}\nArchitecture: {architecture}\n")
            + &format!("Depends: adduser, {libraries}\n");
        fs::write(root.join("DEBIAN/control"), control)?;

        let folder = self.dir.unwrap_or_else(|| target().join("debian"));
        fs::create_dir_all(&folder)?;
        let package = folder.join(format!("cairn_{version}_{architecture}.deb"));
        run(Command::new("dpkg-deb").args(["--root-owner-group", "--build"]).args([root, package]))
    }
}

/// Unlike a plain copy, this gives the file and its folders modes that the umask does not change.
fn install(source: &Path, place: &Path, mode: &str) -> Result<()> {
    output(Command::new("install").args(["-D", "--mode", mode]).args([source, place])).map(drop)
}

/// The packages whose libraries `binary` loads, with their least versions.
fn libraries_of(binary: &Path, work: &Path) -> Result<String> {
    // dpkg-shlibdeps runs only where this file exists.
    fs::create_dir(work.join("debian"))?;
    fs::write(work.join("debian/control"), "")?;
    let line = output(Command::new("dpkg-shlibdeps").arg("-O").arg(binary).current_dir(work))?;
    let libraries = line.strip_prefix("shlibs:Depends=");
    Ok(libraries.with_context(|| format!("{} loads no library", binary.display()))?.into())
}

fn output(command: &mut Command) -> Result<String> {
    let program = command.get_program().display().to_string();
    let output = command.output().with_context(|| {
        format!("could not start {program}; build the package on Debian, with dpkg-dev installed")
    })?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{program} failed: {}", complaint.trim());
    Ok(String::from_utf8(output.stdout)?.trim().into())
}
