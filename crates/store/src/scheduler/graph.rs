//! The graph of what must be durable before what. It costs the same for each node, however deep it is.

use std::collections::VecDeque;

use bytes::Bytes;
use cairn_disk::{Activity, IoId, Priority};
use smallvec::SmallVec;

use super::{Notice, Read, Scheduler};
use crate::Edge;
use crate::place::ExtentId;

/// Something that will become durable. Later ones compare greater.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Dependency(u64);

impl Dependency {
    /// Waits for nothing.
    pub const NONE: Self = Self(0);
}

/// What a node does once its prerequisites are durable.
pub(super) enum Action<A, R> {
    Join,
    Write { offset: u64, data: Bytes, priority: Priority, activity: Activity },
    Read(Read<R>),
    Reset(ExtentId),
    Answer(A),
}

pub(super) enum Progress<A, R> {
    Waiting(Action<A, R>),
    Writing(IoId, Priority),
    Written,
}

pub(super) struct Node<A, R> {
    pub progress: Progress<A, R>,
    prerequisites: SmallVec<[Dependency; 2]>,
    /// Prerequisites not yet durable, and one more for a promise that has not been kept.
    missing: usize,
    dependents: SmallVec<[Dependency; 2]>,
    pub wanted: bool,
}

impl<A, R> Scheduler<A, R> {
    /// Whether edges of this kind are in force. Outside tests, all are.
    pub fn keeps(&self, edge: Edge) -> bool {
        self.omit != Some(edge)
    }

    /// Names the reason for waiting on `dependency`.
    pub fn edge(&self, edge: Edge, dependency: Dependency) -> Dependency {
        if self.keeps(edge) { dependency } else { Dependency::NONE }
    }

    pub fn is_durable(&self, dependency: Dependency) -> bool {
        !self.nodes.contains_key(&dependency)
    }

    pub fn is_wanted(&self, dependency: Dependency) -> bool {
        self.nodes.get(&dependency).is_some_and(|node| node.wanted)
    }

    /// Durable when both are.
    pub fn and(&mut self, a: Dependency, b: Dependency) -> Dependency {
        match (self.is_durable(a), self.is_durable(b)) {
            (true, _) => b,
            (_, true) => a,
            _ => self.add(Action::Join, &[a, b]),
        }
    }

    /// Stands for writes that have not been decided yet. See [`Self::keep`].
    pub fn promise(&mut self) -> Dependency {
        self.insert(Progress::Waiting(Action::Join))
    }

    /// Says what a promise stands for.
    pub fn keep(&mut self, promise: Dependency, prerequisites: &[Dependency]) {
        let wanted = self.is_wanted(promise);
        for &prerequisite in prerequisites {
            let Some(node) = self.nodes.get_mut(&prerequisite) else { continue };
            node.dependents.push(promise);
            let node = self.node(promise);
            node.prerequisites.push(prerequisite);
            node.missing += 1;
            if wanted {
                self.want(prerequisite);
            }
        }
        self.count_down(VecDeque::from([promise]));
    }

    /// Sees to it that `dependency` becomes durable, flushing as needed.
    pub fn want(&mut self, dependency: Dependency) {
        let mut stack: SmallVec<[Dependency; 8]> = SmallVec::from_slice(&[dependency]);
        while let Some(dependency) = stack.pop() {
            self.stats.graph_steps += 1;
            let Some(node) = self.nodes.get_mut(&dependency) else { continue };
            if std::mem::replace(&mut node.wanted, true) {
                continue;
            }
            match node.progress {
                Progress::Waiting(_) => stack.extend_from_slice(&node.prerequisites),
                Progress::Writing(io, priority) => self.await_write(io, priority),
                Progress::Written => self.flush_soon(),
            }
        }
    }

    pub(super) fn node(&mut self, dependency: Dependency) -> &mut Node<A, R> {
        self.nodes.get_mut(&dependency).expect("a node stays until it is durable")
    }

    pub(super) fn insert(&mut self, progress: Progress<A, R>) -> Dependency {
        self.last_node += 1;
        let dependency = Dependency(self.last_node);
        let (prerequisites, dependents) = Default::default();
        let node = Node { progress, prerequisites, missing: 1, dependents, wanted: false };
        self.nodes.insert(dependency, node);
        dependency
    }

    pub(super) fn add(&mut self, action: Action<A, R>, prerequisites: &[Dependency]) -> Dependency {
        let dependency = self.insert(Progress::Waiting(action));
        self.keep(dependency, prerequisites);
        dependency
    }

    pub(super) fn retire(&mut self, durable: Dependency, dependents: &mut VecDeque<Dependency>) {
        dependents.extend(self.nodes.remove(&durable).into_iter().flat_map(|node| node.dependents));
    }

    /// Each of `queue` has one thing less to wait for. Starts those that have none left.
    pub(super) fn count_down(&mut self, mut queue: VecDeque<Dependency>) {
        while let Some(dependency) = queue.pop_front() {
            self.stats.graph_steps += 1;
            let node = self.node(dependency);
            node.missing -= 1;
            if node.missing > 0 {
                continue;
            }
            let Progress::Waiting(action) =
                std::mem::replace(&mut node.progress, Progress::Written)
            else {
                unreachable!("a node starts once");
            };
            match action {
                Action::Write { offset, data, priority, activity } => {
                    self.issue_write(dependency, offset, data, priority, activity);
                    continue;
                }
                Action::Join => {}
                Action::Read(read) => self.issue_read(read),
                Action::Reset(extent) => self.reset_behind_reads(extent),
                Action::Answer(answer) => self.notices.push_back(Notice::Answer(answer)),
            }
            self.retire(dependency, &mut queue);
        }
    }
}
