//! Settings in the environment, so that many nodes can share one file: `CAIRN__LISTEN__ADVERTISE`
//! overrides `listen.advertise`.

use anyhow::{Context, Result, bail, ensure};

use super::Setting;

/// With one underscore it would match what Kubernetes sets for a service called `cairn`.
const PREFIX: &str = "CAIRN__";

pub(super) fn settings() -> Result<Vec<Setting>> {
    let mut settings = Vec::new();
    for (variable, value) in std::env::vars_os() {
        let Some(name) = variable.to_str().and_then(|it| it.strip_prefix(PREFIX)) else { continue };
        let value = value.to_str().with_context(|| format!("{PREFIX}{name} is not UTF-8"))?;
        // A template whose variable is not set gives this.
        ensure!(!value.is_empty(), "{PREFIX}{name} is empty; give it a value, or unset it");
        settings.push(format!("{}={value}", name.to_lowercase().replace("__", ".")).parse()?);
    }
    Ok(settings)
}

/// For a command that sets up several nodes, which cannot all have the same name or address.
pub fn refuse_settings() -> Result<()> {
    match settings()?.first() {
        Some(it) => bail!("{} is for one node; unset it, and use --set", variable(it)),
        None => Ok(()),
    }
}

/// What follows a file's name in an error, as the fault may lie in these `overrides`.
pub(super) fn note(overrides: &[Setting]) -> String {
    let variables = Vec::from_iter(overrides.iter().map(variable));
    match variables.is_empty() {
        true => String::new(),
        false => format!(", with {} from the environment,", variables.join(" and ")),
    }
}

pub(super) fn variable(setting: &Setting) -> String {
    format!("{PREFIX}{}", setting.name().to_uppercase().replace('.', "__"))
}
