//! What an S3 client may see of one name in a bucket that keeps versions: a stack of them.
//!
//! [`Stack`] is the model, and [`History::check`] holds concurrent clients' answers against it.

mod history;
mod modes;
mod search;
mod steps;
#[cfg(test)]
mod tests;

use std::fmt::Debug;
use std::hash::Hash;

pub use history::{Action, History, Operation, Outcome, Sight, Violation};

/// A bucket's versioning.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Mode {
    /// It has never been enabled. A put replaces the null version, and a delete removes it.
    Unversioned,
    /// A put adds a version, and a delete adds a marker.
    Enabled,
    /// The same, but either replaces the null version.
    Suspended,
}

/// A version's id, other than null. Of two versions that exist together, the newer has the higher.
pub trait Rank: Copy + Debug + Ord + Hash {}

impl<T: Copy + Debug + Ord + Hash> Rank for T {}

/// Names one version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Id<R> {
    /// The one that is written while versioning is not enabled. It may lie anywhere in the stack.
    Null,
    /// Any other. No such id is used twice.
    Own(R),
}

/// What a version holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Content {
    /// The bytes that have this number.
    Object(u64),
    /// A delete marker.
    Marker,
}

/// All of a version that never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Version<R> {
    /// Its id.
    pub id: Id<R>,
    /// What it holds.
    pub content: Content,
}

/// Names one set of tags. No two requests may set the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Tags(pub u64);

impl Tags {
    /// Those that a version is put with.
    pub const FIRST: Self = Self(0);
}

/// The versions of one name, oldest first.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Stack<R>(Vec<(Version<R>, Tags)>);

impl<R: Rank> Stack<R> {
    /// A name that was never written.
    pub const EMPTY: Self = Self(Vec::new());

    /// The newest version, which a get of the name finds.
    pub fn current(&self) -> Option<(Version<R>, Tags)> {
        self.0.last().copied()
    }

    /// What a get by id finds.
    pub fn get(&self, id: Id<R>) -> Option<(Version<R>, Tags)> {
        self.0.iter().rfind(|it| it.0.id == id).copied()
    }

    /// As they are listed, newest first.
    pub fn list(&self) -> impl Iterator<Item = Version<R>> {
        self.0.iter().rev().map(|it| it.0)
    }

    /// Makes `version` the current one. A null version replaces the last.
    pub fn add(&mut self, version: Version<R>) {
        self.remove(version.id);
        self.0.push((version, Tags::FIRST));
    }

    /// Deletes a version for good.
    pub fn remove(&mut self, id: Id<R>) {
        self.0.retain(|it| it.0.id != id);
    }

    /// Changes the tags of `version`, which keeps its place. False if it does not exist.
    pub fn tag(&mut self, version: Version<R>, tags: Tags) -> bool {
        self.0.iter_mut().find(|it| it.0 == version).map(|it| it.1 = tags).is_some()
    }
}
