//! S3's objects, made of registers.

pub mod address;
mod bequest;
pub mod bucket;
pub mod completion;
pub mod copies;
pub mod in_force;
pub mod multipart;
mod onto_itself;
pub mod put;
pub mod tags;
pub mod versions;
pub mod write;

use std::sync::Arc;

pub use cairn_register::coordinator::*;

pub use self::in_force::RightsError;
pub use self::put::Put;
pub use self::tags::Description;
pub use self::versions::{Due, Expired, OldVersions, Proposal};
use crate::{Node, RestoreGuard};

/// Carries out clients' requests.
#[repr(align(128))]
pub struct Coordinator {
    /// The node that it runs on.
    pub node: Arc<Node>,
    /// That node's guard against restores.
    pub guard: Arc<RestoreGuard>,
    /// What objects are made of.
    pub registers: Arc<Registers>,
    barriers: in_force::Barriers,
    copies: copies::Copies,
    /// Is told of all that this node expires.
    pub on_expiry: std::sync::OnceLock<Box<dyn Fn(Expired) + Send + Sync>>,
}

impl Coordinator {
    /// That of `node`.
    pub fn new(node: Arc<Node>, guard: Arc<RestoreGuard>) -> Arc<Self> {
        let (barriers, copies) = (in_force::Barriers::new(&node), Default::default());
        Arc::new(Self {
            registers: Registers::new(node.clone(), guard.clone()),
            node,
            guard,
            barriers,
            copies,
            on_expiry: Default::default(),
        })
    }
}
