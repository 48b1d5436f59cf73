//! Names of objects, and where their copies are.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

/// Names an object.
#[derive(Debug, Clone, clap::Args, Serialize, Deserialize)]
pub struct ObjectName {
    /// Its bucket
    pub bucket: String,
    /// Its key
    pub key: String,
}

/// Names an object, or one of its versions.
#[derive(Debug, Clone, clap::Args, Deserialize)]
pub struct VersionName {
    /// Its bucket
    pub bucket: String,
    /// Its key
    pub key: String,
    /// The id of a version [default: the current one]
    #[arg(long = "version-id", id = "version_id", value_name = "ID")]
    pub version: Option<String>,
}

/// Where an object's copies are.
#[derive(Debug, Serialize, Deserialize)]
pub struct Location {
    pub partition: u32,
    /// The partitions that a listing of its folder needs, if the bucket groups that.
    #[serde(default)]
    pub lanes: Vec<u32>,
    pub replicas: Vec<Replica>,
}

/// What one disk has of an object.
#[derive(Debug, Serialize, Deserialize)]
pub struct Replica {
    pub node: String,
    pub disk: PathBuf,
    pub votes: bool,
    pub version: Option<String>,
    /// In words.
    pub holds: String,
}
