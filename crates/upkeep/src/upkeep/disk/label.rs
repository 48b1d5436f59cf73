//! Whose a disk is: the cluster's id (16 bytes), the disk's (4), and zeros. Little-endian.

use cairn_map::{ClusterId, DiskId};
use cairn_store::Label;

/// The label of this disk of this cluster.
pub fn write(cluster: ClusterId, disk: DiskId) -> Label {
    let mut label = [0; 32];
    label[..16].copy_from_slice(&cluster.0.to_le_bytes());
    label[16..20].copy_from_slice(&disk.0.to_le_bytes());
    Label(label)
}

/// The disk that `label` names; `None` if it is another cluster's.
pub fn read(label: Label, cluster: ClusterId) -> Option<DiskId> {
    let rest = label.0.strip_prefix(&cluster.0.to_le_bytes())?;
    Some(DiskId(u32::from_le_bytes(*rest.first_chunk()?)))
}
