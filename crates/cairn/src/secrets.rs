//! Making secrets, and keeping them in files that strangers cannot read.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use cairn_map::AccessKey;
use cairn_net::{Credentials, Secret};
pub use cairn_process::system::write_private;
use rand::distr::{Alphanumeric, SampleString};
use serde::de::DeserializeOwned;

/// The names of the files, in a folder that `dev` or `setup` made.
pub const SECRET_FILE: &str = "cluster.secret";
pub const TOKEN_FILE: &str = "admin.token";
pub const MASTER_KEY_FILE: &str = "master.key";

const MIN_TOKEN_CHARS: usize = 16;

/// Letters and digits from the thread's generator, which is a cryptographic one.
pub fn random_text(chars: usize) -> String {
    Alphanumeric.sample_string(&mut rand::rng(), chars)
}

/// A key that may do nothing yet. It has the shape of AWS's own, since some tools check that.
pub fn new_access_key(name: &str) -> AccessKey {
    let id = format!("CK{}", random_text(18).to_uppercase());
    AccessKey {
        id,
        secret: random_text(40),
        name: name.into(),
        all_buckets: None,
        creates_buckets: false,
        expires_s: None,
    }
}

/// Makes whichever of the cluster's secret, the admin token and the master key `folder` lacks.
pub fn provide(folder: &Path) -> Result<()> {
    for (name, secret) in [
        (SECRET_FILE, Secret::generate().to_hex()),
        (TOKEN_FILE, random_text(40)),
        (MASTER_KEY_FILE, cairn_cipher::Key::generate().to_hex().to_string()),
    ] {
        if !folder.join(name).exists() {
            write_private(&folder.join(name), format!("{secret}\n"))?;
        }
    }
    Ok(())
}

/// Reads a file that somebody may have edited.
pub fn read_text(path: &Path) -> Result<String> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    String::from_utf8(bytes).map_err(|error| {
        let good = &error.as_bytes()[..error.utf8_error().valid_up_to()];
        let line = good.split(|&byte| byte == b'\n').count();
        anyhow!("line {line} of {} is not UTF-8; save the file in that encoding", path.display())
    })
}

/// Reads a file that is its owner's alone, except that its group may read it, as Kubernetes has it.
pub fn read_private(path: &Path) -> Result<String> {
    let cannot_read = || format!("cannot read {}", path.display());
    let mode = fs::metadata(path).with_context(cannot_read)?.mode();
    ensure!(
        mode & 0o027 == 0,
        "others can read or change {0}; run `chmod 600 {0}`, or 640 to let its group read it",
        path.display()
    );
    Ok(read_text(path)?.trim_start_matches('\u{feff}').into())
}

/// The same, for a file of JSON.
pub fn read_private_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    serde_json::from_str(&read_private(path)?)
        .with_context(|| format!("cannot understand {}", path.display()))
}

/// One or more. The first is the cluster's secret. Any others are accepted too, while it is rotated.
pub fn read_secrets(path: &Path) -> Result<Vec<Secret>> {
    let secrets: Vec<Secret> =
        read_private(path)?.split_whitespace().map(str::parse).collect::<Result<_, _>>()?;
    ensure!(!secrets.is_empty(), "the file is empty");
    Ok(secrets)
}

/// Those [secrets](read_secrets), as the network uses them.
pub fn credentials(secrets: &[Secret]) -> Credentials {
    Credentials::new(&secrets[0], &secrets[1..])
}

/// Whether two nodes with those [secrets](read_secrets) can talk to each other.
pub fn agree(one: &[Secret], other: &[Secret]) -> bool {
    one.contains(&other[0]) && other.contains(&one[0])
}

pub fn read_token(path: &Path) -> Result<String> {
    let token = read_private(path)?.trim().to_owned();
    ensure!(
        token.len() >= MIN_TOKEN_CHARS && token.bytes().all(|byte| byte.is_ascii_graphic()),
        "a token is {MIN_TOKEN_CHARS} or more visible characters; `openssl rand -hex 20` makes one"
    );
    Ok(token)
}
