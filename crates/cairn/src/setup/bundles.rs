//! A folder for each machine, with only the files that its node needs.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};

use crate::config::Config;
use crate::{secrets, system};

/// Copies to `bundle` the node's `file`, and whatever it names in that file's folder. Gives the names
/// of the files that were there with other contents.
pub fn write(bundle: &Path, file: &Path, config: &Config) -> Result<Vec<String>> {
    let mut changed = Vec::new();
    let shared = file.parent().context("a file has a folder")?;
    let keys = config.master_key_file();
    for source in config.files().chain(keys.as_deref()).chain([file]).filter(|it| it.exists()) {
        // One that lies elsewhere is the operator's to copy.
        let Some(name) = name_in(shared, source) else { continue };
        let copy = bundle.join(name);
        system::make_private_folder(copy.parent().context("a file has a folder")?)?;
        let bytes =
            fs::read(source).with_context(|| format!("cannot read {}", source.display()))?;
        if fs::read(&copy).is_ok_and(|before| before != bytes) {
            changed.push(name.display().to_string());
        }
        secrets::write_private(&copy, bytes)?;
    }
    Ok(changed)
}

/// Fails if a node that restarts with the cluster's secrets as they are now could not talk to one that
/// still has those in `bundle`.
pub fn check_secret(bundle: &Path, shared: &Path, config: &Config) -> Result<()> {
    let file = &config.secret_file;
    let before = name_in(shared, file).and_then(|it| secrets::read_secrets(&bundle.join(it)).ok());
    let Some(before) = before else { return Ok(()) };
    let now =
        secrets::read_secrets(file).with_context(|| format!("{} is wrong", file.display()))?;
    ensure!(
        secrets::agree(&now, &before),
        "nothing was done, as a node that restarts with {} would be cut off from the others. Put the \
         old secret back, from {}. Then make three passes, and after each run this and copy the file to \
         every node: add the new secret as a second line; swap the lines; remove the old one. If the nodes \
         have the new one already, or all will stop at once, delete {} instead",
        file.display(),
        bundle.display(),
        bundle.parent().unwrap_or(bundle).display()
    );
    Ok(())
}

/// Fails if a node names a file in `shared` that is not there, as it could then not start.
pub fn check(shared: &Path, config: &Config) -> Result<()> {
    let keys = config.needed_master_key_file();
    match config
        .files()
        .chain(keys.as_deref())
        .find(|it| name_in(shared, it).is_some() && !it.exists())
    {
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
