//! What people write in a file that would be read otherwise than they mean it.

use std::path::Path;

use anyhow::{Result, bail};

use super::Config;

/// Refuses a `path` that is written as for a shell, unless `folder` shows that it is meant as it is.
/// That of a disk may also have been meant for several.
pub(super) fn check_path(path: &Path, folder: &Path, is_disk: bool) -> Result<()> {
    let text = path.to_string_lossy();
    let advice = if text.starts_with('~') || text.contains('$') {
        "`~` and `$` are not expanded, so write it in full"
    } else if text.trim() != text {
        "remove the blank at its start or end"
    } else if is_disk && text.contains([',', '*', '?', '[', '{']) {
        "patterns and lists are not expanded, so give each disk a path of its own"
    } else {
        return Ok(());
    };
    if !folder.join(path).exists() {
        bail!("there is no {path:?}; {advice}");
    }
    Ok(())
}

impl Config {
    /// What is valid, as a cluster may already run with it, but is most likely a mistake.
    pub fn warnings(&self) -> impl Iterator<Item = String> {
        let names = [("zone", &self.zone), ("registry.prefix", &self.registry.prefix)];
        let padded = names.into_iter().filter(|(_, value)| has_stray_blank(value));
        let padded = padded.map(|(name, value)| {
            format!("`{name}` of {} is {value:?}, and the blank at its edge counts", self.name)
        });
        padded.chain(self.certificate_warnings()).chain(self.flash_log_warning())
    }
}

/// Whether `text` begins or ends with one.
pub(super) fn has_stray_blank(text: &str) -> bool {
    cairn_map::check_zone(text, []).is_err()
}
