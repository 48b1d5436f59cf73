//! The guards against a registry, a machine or a disk that is restored from a backup.
//!
//! Gets and puts meet them only at the [gate], and can be read without the rest.
//!
//! A restored registry can give the map a second history. So each node durably [vows](vows) to keep
//! to its own, and a change of shape is acted on only once the vows of most nodes have
//! [ratified](ratify) it. Each node also [archives](archive) the map, so that the registry can be
//! [rebuilt](rebuild).
//!
//! The nodes' folders can go back too, so each disk keeps a [vow](disk_vow) and a [catalog] of the
//! buckets. A node [confirms](confirm) its own catalog with most others before it first uses it, and
//! before it says that there is no such bucket.
//!
//! Each disk also notes its partitions' [floors](floor_notes) and the [nodes](known_nodes). A disk that
//! goes back is found out by its [stamp], and by the notes of `flush_notes.rs`.
//!
//! Two parts lie in other layers, under the same name. `follower/recovery.rs`, below this one, refuses
//! the log of another history. `upkeep/recovery/`, above it, has the jobs that run after a restore.

pub mod archive;
pub mod catalog;
mod catalog_names;
pub mod confirm;
mod deputies;
mod disk_vow;
mod floor_notes;
pub mod flush_notes;
pub mod gate;
pub mod known_nodes;
mod monitor;
mod ratifier;
mod ratify;
pub mod rebuild;
pub mod stamp;
pub mod vouched_map;
mod vows;

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::sync::{Arc, Weak};

use cairn_map::{Epoch, Landmark, Map, NodeId};
use tokio::sync::Mutex;

pub use self::archive::{Archive, FlushCounts};
pub use self::catalog::Catalog;
pub use self::catalog::read_catalog;
pub use self::disk_vow::DiskVow;
pub use self::disk_vow::read_timeline;
pub use self::floor_notes::{FloorNotes, read_floors};
use self::flush_notes::FlushNotes;
pub use self::gate::Gate;
use self::monitor::MonitoredArchive;
pub use self::ratifier::NO_MAJORITY;
pub use self::rebuild::found;
pub use self::stamp::Stamp;
use crate::single_flight::SingleFlight;
use crate::{Instant, Node, Upkeep};

/// A node's archive, and how far it is known to go.
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct RestoreGuard {
    this: Weak<Self>,
    node: Arc<Node>,
    upkeep: Upkeep,
    pub archive: Arc<MonitoredArchive>,
    pub flush_notes: Arc<FlushNotes>,
    vowed: AtomicU64,
    /// What the archived map has as ratified.
    secured: AtomicU64,
    /// The last node to have joined in the archived map.
    newest_node: AtomicU32,
    vowing: Mutex<()>,
    /// The epoch of the archived map. Held while it is saved.
    archived: Mutex<Epoch>,
    /// The map that was archived when this node started, until the node has enrolled.
    pub started_with: parking_lot::Mutex<Option<Map>>,
    /// Whether this node has lately failed to find a majority for a change.
    lacks_majority: AtomicBool,
    delta_rounds: SingleFlight<bool>,
    catalog_rounds: SingleFlight<bool>,
    /// The same, as asked of the [deputies].
    catalog_requests: SingleFlight<bool>,
    /// Whether any of those has succeeded since this node started.
    has_confirmed_catalog: AtomicBool,
    /// Whether the registry has stood in for one. That is enough to serve, and not to destroy.
    has_vouched_catalog: AtomicBool,
    check_requests: SingleFlight<Option<Arc<Map>>>,
    run_checks: SingleFlight<Option<Landmark>>,
    /// Whether the last request for a check failed. The next is then not waited for.
    has_checker_failed: AtomicBool,
    /// A deputy that has made a check in place of another, and until when it is asked first.
    stand_in: parking_lot::Mutex<Option<(NodeId, Instant)>>,
    /// Whether this node may have been restored with the registry, and so have forgotten its vows.
    pub abstains: AtomicBool,
}

impl RestoreGuard {
    /// Over an archive that holds a vow of `vowed`, and `map`.
    pub fn new(
        node: Arc<Node>,
        upkeep: Upkeep,
        archive: Arc<dyn Archive>,
        vowed: Epoch,
        map: &Map,
    ) -> Arc<Self> {
        let archive =
            MonitoredArchive::new(archive, node.env.runtime.clone(), upkeep.work_timeout());
        Arc::new_cyclic(|this| Self {
            this: this.clone(),
            flush_notes: FlushNotes::new(archive.clone(), node.env.runtime.clone()),
            delta_rounds: SingleFlight::new(node.env.runtime.clone()),
            check_requests: SingleFlight::new(node.env.runtime.clone()),
            run_checks: SingleFlight::new(node.env.runtime.clone()),
            catalog_rounds: SingleFlight::new(node.env.runtime.clone()),
            catalog_requests: SingleFlight::new(node.env.runtime.clone()),
            node,
            upkeep,
            archive,
            vowed: vowed.0.into(),
            secured: map.ratified().0.into(),
            newest_node: vows::newest_node(map).into(),
            vowing: Mutex::default(),
            archived: Mutex::default(),
            started_with: Some(map.clone()).into(),
            has_checker_failed: AtomicBool::new(false),
            stand_in: None.into(),
            lacks_majority: AtomicBool::new(false),
            has_confirmed_catalog: AtomicBool::new(false),
            has_vouched_catalog: AtomicBool::new(false),
            abstains: AtomicBool::new(false),
        })
    }

    /// The epoch up to which this node has vowed to the map's history.
    pub fn vowed(&self) -> Epoch {
        Epoch(self.vowed.load(SeqCst))
    }

    /// What the archived map has as ratified.
    pub fn secured(&self) -> Epoch {
        Epoch(self.secured.load(SeqCst))
    }
}
