//! Hearing from every node before anything is concluded under a rebuilt map.
//!
//! The copy that a registry is rebuilt from may be older than what the disks hold, since the nodes'
//! folders can go back too. The latest writes may then be on disks that it has elsewhere, or does
//! not have at all. So no round counts in a partition until each node has said that its devices
//! have handed over all that they hold of it without being members.
//!
//! Nor need the copy know every node, so the disks may name more. A node that has answered or was
//! given up stays on the list until the end, with no partitions, so that none is called twice.

use imbl::OrdMap;

use crate::{Epoch, Map, PartitionId, PartitionSet, Refusal};

impl Map {
    /// This map, which has just been rebuilt, waiting for its nodes but for those that it must do
    /// `without`, and for those that it must do `with`.
    pub fn with_roll_call(mut self, without: &[String], with: &[String]) -> Self {
        let known = self.nodes().map(|node| node.name.as_str()).chain(self.unheard());
        let mut list: OrdMap<_, _> =
            known.map(|it| (it.to_owned(), None::<PartitionSet>)).collect();
        list.extend(without.iter().map(|name| (name.clone(), Some(PartitionSet::default()))));
        list.extend(with.iter().map(|name| (name.clone(), None::<PartitionSet>)));
        self.roll_call = list;
        self.end_roll_call_if_all_are_heard();
        self
    }

    /// The epoch at which the registry was last rebuilt; zero if it never was.
    pub fn rebuilt_at(&self) -> Epoch {
        self.rebuilt_at
    }

    /// The nodes that have yet to answer the roll call in full.
    pub fn unheard(&self) -> impl Iterator<Item = &str> {
        self.roll_call.keys().map(String::as_str).filter(|node| self.is_unheard(node))
    }

    /// Whether the node of that name is one of them.
    pub fn is_unheard(&self, node: &str) -> bool {
        self.roll_call.get(node).is_some_and(|it| it.as_ref().is_none_or(|it| !it.is_empty()))
    }

    /// Whether the roll call that is going on has that node, heard or not.
    pub fn has_called(&self, node: &str) -> bool {
        self.roll_call.contains_key(node)
    }

    /// Whether some node may have keys of partition `id` that the map knows nothing of.
    pub fn awaits_roll_call(&self, id: PartitionId) -> bool {
        self.roll_call.values().any(|awaited| awaited.as_ref().is_none_or(|it| it.contains(id)))
    }

    pub(crate) fn answer_roll_call(
        &mut self,
        node: &str,
        rebuilt_at: Epoch,
        partition_count: u32,
        except: &PartitionSet,
    ) -> Result<(), Refusal> {
        if (rebuilt_at, partition_count) != (self.rebuilt_at, self.partition_count()) {
            return Err(Refusal::Overtaken);
        }
        let before = self.roll_call.get(node).ok_or(Refusal::AlreadySo)?;
        let is_awaited = |&id: &_| before.as_ref().is_none_or(|it| it.contains(id));
        let left: PartitionSet = except.iter().filter(is_awaited).collect();
        if before.as_ref() == Some(&left) {
            return Err(Refusal::AlreadySo);
        }
        self.roll_call.insert(node.into(), Some(left));
        self.end_roll_call_if_all_are_heard();
        Ok(())
    }

    pub(crate) fn call_node(&mut self, node: &str, rebuilt_at: Epoch) -> Result<(), Refusal> {
        if rebuilt_at != self.rebuilt_at || self.roll_call.is_empty() {
            return Err(Refusal::Overtaken);
        } else if self.has_called(node) {
            return Err(Refusal::AlreadySo);
        }
        self.roll_call.insert(node.into(), None);
        Ok(())
    }

    fn end_roll_call_if_all_are_heard(&mut self) {
        if self.unheard().next().is_none() {
            self.roll_call.clear();
            self.copys_trail = Default::default();
        }
    }

    /// As format 7 did. A node that replays its changes must reach the map of its snapshots.
    pub(crate) fn drop_those_heard_from_roll_call(&mut self) {
        let unheard = self.roll_call.iter().filter(|(node, _)| self.is_unheard(node));
        self.roll_call = unheard.map(|(node, left)| (node.clone(), left.clone())).collect();
    }

    /// Has both halves of each partition wait, in a doubling from `count` partitions.
    pub(crate) fn split_roll_call(&mut self, count: u32) {
        for (node, mut awaited) in self.roll_call.clone() {
            awaited.iter_mut().for_each(|it| it.double(count));
            self.roll_call.insert(node, awaited);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Change, ClusterId};

    /// Otherwise a node that has read the snapshot could make a call that the others cannot follow.
    #[test]
    fn an_answer_in_an_earlier_format_leaves_the_list_as_its_snapshot_has_it() {
        let rebuilt = Map::new(ClusterId(1), (2, 3)).rebuilt(Epoch(0));
        let mut map = rebuilt.with_roll_call(&[], &["heard".into(), "away".into()]);
        let (node, rebuilt_at) = (String::from("heard"), map.rebuilt_at());
        let call = Change::CallNode { node: node.clone(), rebuilt_at };
        let except = PartitionSet::default();
        let answer = Change::AnswerRollCall { node, rebuilt_at, partition_count: 0, except };
        assert!(map.follow(&postcard::to_extend(&[answer][..], vec![7]).unwrap()));
        assert!(map.unheard().eq(["away"]));
        assert!(map.follow(&Change::encode(&[call])));
    }
}
