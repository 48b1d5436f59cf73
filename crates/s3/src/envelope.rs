//! What the metadata of an encrypted object says of its key.

use cairn_cipher::Wrapped;
use serde::{Deserialize, Serialize};

/// An object's key, as it is stored. An upload's parts share that of their upload.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Envelope {
    pub(crate) scope: Scope,
    pub(crate) key: Wrapped,
}

/// Which key has wrapped an object's.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Scope {
    /// The [cluster key](cairn_map::ClusterKey) with this id.
    Cluster(u64),
    /// One that can be erased.
    Folder(FolderKeyId),
    /// One that the client sends with each request.
    Customer,
}

impl Envelope {
    /// The id of the cluster key that opens it, if one does.
    pub fn cluster_key(&self) -> Option<u64> {
        let Scope::Cluster(id) = self.scope else { return None };
        Some(id)
    }

    /// Whether only its client has the key to it.
    pub fn is_customers(&self) -> bool {
        self.scope == Scope::Customer
    }
}

/// Names one key of one folder.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct FolderKeyId {
    /// A digest of the bucket's id and the folder's name, which may be too long to repeat.
    pub folder: [u8; 16],
    pub nonce: [u8; 8],
}
