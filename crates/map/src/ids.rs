//! The names of things in the map.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! id {
    ($(#[$doc:meta])* $name:ident($number:ty), $shown:literal) => {
        $(#[$doc])*
        #[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name(pub $number);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, $shown, self.0)
            }
        }
    };
}

id! {
    /// A version of the map.
    Epoch(u64), "epoch {}"
}
id! {
    /// Drawn at random when a cluster is founded, and written on each of its disks.
    ClusterId(u128), "cluster {:032x}"
}
id! {
    /// A node. Counted from one, and never reused.
    NodeId(u32), "node {}"
}
id! {
    /// A disk, from its formatting to its loss. Counted from one, and never reused.
    DiskId(u32), "disk {}"
}
id! {
    /// A share of the keys. Counted from zero.
    PartitionId(u32), "partition {}"
}
id! {
    /// A bucket. Counted from one, and never reused, even by a bucket of the same name. One bit says
    /// whether it has [lanes](Self::lanes).
    BucketId(u64), "bucket {}"
}
