//! `cluster.json`: all that a tool needs to know to use a cluster, and to break it.

use std::path::{Path, PathBuf};

use anyhow::Result;
use cairn_map::AccessKey;
use serde::{Deserialize, Serialize};

use crate::config::Config;
use crate::secrets;

/// The contents of `cluster.json`. It holds secrets, so it has no `Debug`.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Manifest {
    /// The id of a key that may do anything.
    pub access_key: String,
    /// That key's secret.
    pub secret_key: String,
    /// What clients should sign their requests for.
    pub region: String,
    /// What the admin endpoint asks for.
    pub admin_token: String,
    /// What it asked for before, the latest first. A node goes on with that until it restarts.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub earlier_admin_tokens: Vec<String>,
    /// Who signed the nodes' certificates, if they have some and the system's authorities did not.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub authority_file: Option<PathBuf>,
    /// Every node.
    pub nodes: Vec<ManifestNode>,
    /// Of the cluster's processes that are not nodes.
    #[serde(default)]
    pub other_pid_files: Vec<PathBuf>,
}

/// One node in a [`Manifest`].
#[derive(Clone, Serialize, Deserialize)]
pub struct ManifestNode {
    /// As the map knows it.
    pub name: String,
    /// The URL of its S3 endpoint.
    pub s3: String,
    /// The URL of its admin endpoint.
    pub admin: String,
    /// Where its process id is written, if it runs on this machine.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pid_file: Option<PathBuf>,
    /// The arguments, program first, that run it in the foreground.
    pub command: Vec<String>,
    /// The paths of its disks.
    pub disks: Vec<PathBuf>,
}

impl ManifestNode {
    /// The node that `program` runs from `file`, which holds `config`.
    pub(crate) fn new(config: &Config, program: &str, file: &Path) -> Self {
        Self {
            name: config.name.clone(),
            s3: config.url(config.listen.s3),
            admin: config.url(config.listen.admin),
            pid_file: None,
            command: [program, "node", "--config", &file.to_string_lossy()]
                .map(String::from)
                .into(),
            disks: config.disks.clone(),
        }
    }
}

impl Manifest {
    /// What the file is called in a folder that `dev` or `setup` made.
    pub const FILE: &str = "cluster.json";

    /// `config` is that of any node.
    pub(crate) fn new(key: &AccessKey, config: &Config, nodes: Vec<ManifestNode>) -> Result<Self> {
        Ok(Self {
            access_key: key.id.clone(),
            secret_key: key.secret.clone(),
            region: config.s3.region_for_clients().into(),
            admin_token: config.admin_token()?,
            earlier_admin_tokens: Vec::new(),
            authority_file: config.authority_file(),
            nodes,
            other_pid_files: Vec::new(),
        })
    }

    /// This one, to replace the file in `folder` while its nodes run. It keeps the tokens that they may
    /// still have, and the region if that is still their own, as they may run a release that takes no other.
    pub(crate) fn replacing_that_in(self, folder: &Path, config: &Config) -> Self {
        let Ok(old) = Self::load(folder) else { return self };
        let tokens = [old.admin_token].into_iter().chain(old.earlier_admin_tokens);
        Self {
            earlier_admin_tokens: tokens.filter(|it| *it != self.admin_token).collect(),
            region: if old.region == config.s3.region { old.region } else { self.region },
            ..self
        }
    }

    /// Reads the file at `path`, or the one in that folder.
    pub fn load(path: &Path) -> Result<Self> {
        secrets::read_private_json(&if path.is_dir() { path.join(Self::FILE) } else { path.into() })
    }

    pub(crate) fn save(&self, folder: &Path) -> Result<()> {
        secrets::write_private(&folder.join(Self::FILE), serde_json::to_string_pretty(self)? + "\n")
    }
}
