//! Where a node gets its master keys.

use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cairn_cipher::KeyRing;

use super::Config;
use crate::secrets::{self, MASTER_KEY_FILE};

/// How long a key service may take.
pub const COMMAND_TIMEOUT: Duration = Duration::from_secs(15);

impl Config {
    /// The file of its master keys, unless a command gives them.
    pub fn master_key_file(&self) -> Option<PathBuf> {
        let beside_the_secret = || self.secret_file.with_file_name(MASTER_KEY_FILE);
        let file = || self.master_key_file.clone().unwrap_or_else(beside_the_secret);
        self.master_key_command.is_none().then(file)
    }

    /// The same, if it was named or is there. A node that has none just cannot encrypt.
    pub fn needed_master_key_file(&self) -> Option<PathBuf> {
        self.master_key_file().filter(|it| self.master_key_file.is_some() || it.exists())
    }

    pub(super) fn validate_master_keys(&self) -> Result<()> {
        let Some(command) = &self.master_key_command else { return Ok(()) };
        ensure!(
            !command.is_empty(),
            "`master_key_command` needs a program, and then its arguments"
        );
        ensure!(
            self.master_key_file.is_none(),
            "set `master_key_file` or `master_key_command`, not both"
        );
        Ok(())
    }

    /// Reads them anew.
    pub async fn read_master_keys(&self) -> Result<KeyRing> {
        let Some(file) = self.master_key_file() else {
            let command = self.master_key_command.as_deref().unwrap_or_default();
            return ask(command).await.context("`master_key_command`");
        };
        let read = move || {
            ensure!(
                file.exists(),
                "{} is missing; docs/encryption.md says how to make or copy it",
                file.display()
            );
            secrets::read_private(&file)?
                .parse::<KeyRing>()
                .with_context(|| file.display().to_string())
        };
        tokio::task::spawn_blocking(read).await?.context("`master_key_file`")
    }
}

/// No error repeats what the command has printed, which may be a key.
async fn ask(command: &[String]) -> Result<KeyRing> {
    let (program, arguments) = command.split_first().context("it is empty")?;
    let mut command = tokio::process::Command::new(program);
    command.args(arguments).stdin(Stdio::null()).stdout(Stdio::piped()).kill_on_drop(true);
    let child = command.spawn().with_context(|| format!("cannot run {program}"))?;
    let output = tokio::time::timeout(COMMAND_TIMEOUT, child.wait_with_output()).await;
    let output =
        output.ok().with_context(|| format!("{program} took over {COMMAND_TIMEOUT:?}"))??;
    ensure!(
        output.status.success(),
        "{program} has failed ({}); the log may say why",
        output.status
    );
    String::from_utf8_lossy(&output.stdout)
        .parse::<KeyRing>()
        .with_context(|| format!("what {program} prints"))
}
