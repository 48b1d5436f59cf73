//! The error of reading a stored map.

/// Why bytes from the registry could not be read.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Undecodable {
    /// Another release wrote them.
    #[error(
        "the map has format {0}, which this program does not know; use the Cairn that wrote it"
    )]
    Format(u8),
    /// They have format 3, from which there is no step to the present one.
    #[error(
        "commit 8f6f3dc wrote this cluster, and no later Cairn opens it; nothing was changed. Run \
         that build on it, and copy its objects to a new cluster as docs/upgrading.md says"
    )]
    FirstRelease,
    /// They are not what they should be.
    #[error("the registry's copy of the map is corrupt; rebuild the registry from the nodes")]
    Corrupt,
}
