//! A folder for each machine, with only the files that its node needs.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};

use crate::config::Config;
use crate::{secrets, system};

/// Copies to `bundle` the node's `file`, and whatever it names in that file's folder.
pub fn write(bundle: &Path, file: &Path, config: &Config) -> Result<()> {
    let shared = file.parent().context("a file has a folder")?;
    for source in config.files().chain([file]).filter(|it| it.exists()) {
        // One that lies elsewhere is the operator's to copy.
        let Some(name) = name_in(shared, source) else { continue };
        let copy = bundle.join(name);
        system::make_private_folder(copy.parent().context("a file has a folder")?)?;
        let bytes =
            fs::read(source).with_context(|| format!("cannot read {}", source.display()))?;
        secrets::write_private(&copy, bytes)?;
    }
    Ok(())
}

/// Fails if a node names a file in `shared` that is not there, as it could then not start.
pub fn check(shared: &Path, config: &Config) -> Result<()> {
    match config.files().find(|it| name_in(shared, it).is_some() && !it.exists()) {
        Some(file) => bail!("{} would need {}; put it there first", config.name, file.display()),
        None => Ok(()),
    }
}

/// Fails if a certificate in `shared` is out of date. It has most likely been renewed on its machine,
/// where a copy of the bundle would overwrite the good one.
pub fn check_certificates(shared: &Path, config: &Config) -> Result<()> {
    for (file, flaw) in config.certificate_flaws() {
        ensure!(
            name_in(shared, file).is_none() || !flaw.locks_everybody_out(),
            "the certificate in {} {flaw}, and would be copied to {}; put a valid one and its key \
             there first",
            file.display(),
            config.name
        );
    }
    Ok(())
}

fn name_in<'a>(folder: &Path, path: &'a Path) -> Option<&'a Path> {
    path.strip_prefix(folder).ok().filter(|name| name.iter().all(|part| part != ".."))
}
