//! A long list that is cheap to clone, to index and to change in a few places.
//!
//! Every request looks up a partition and three disks, and every node some millions of them after a
//! large cluster has crashed. A persistent tree costs several misses of the cache for each; this
//! has two levels, and copies a page when it is changed.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// Every page but the last has `PAGE` items, and none is empty.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pages<T, const PAGE: usize>(Arc<Vec<Arc<[T]>>>);

impl<T: Clone, const PAGE: usize> Pages<T, PAGE> {
    pub fn len(&self) -> usize {
        self.0.last().map_or(0, |last| (self.0.len() - 1) * PAGE + last.len())
    }

    pub fn get(&self, index: usize) -> Option<&T> {
        self.0.get(index / PAGE)?.get(index % PAGE)
    }

    pub fn get_mut(&mut self, index: usize) -> Option<&mut T> {
        Arc::make_mut(Arc::make_mut(&mut self.0).get_mut(index / PAGE)?).get_mut(index % PAGE)
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.0.iter().flat_map(|page| page.iter())
    }

    /// Each index at which `other` differs, with both items. Pages that they share are not read.
    pub fn differences<'a>(
        &'a self,
        other: &'a Self,
    ) -> impl Iterator<Item = (usize, Option<&'a T>, Option<&'a T>)>
    where
        T: PartialEq,
    {
        let count =
            if Arc::ptr_eq(&self.0, &other.0) { 0 } else { self.0.len().max(other.0.len()) };
        let page = |pages: &'a Self, at: usize| pages.0.get(at).map_or(&[][..], |it| it);
        let pairs = (0..count).map(move |at| (at, page(self, at), page(other, at)));
        let unshared = pairs.filter(|&(_, ours, theirs)| !std::ptr::eq(ours, theirs));
        unshared.flat_map(|(page, ours, theirs)| {
            let items = (0..PAGE).map(move |at| (page * PAGE + at, ours.get(at), theirs.get(at)));
            items.filter(|(_, ours, theirs)| ours != theirs)
        })
    }

    pub fn extend(&mut self, more: impl IntoIterator<Item = T>) {
        let pages = Arc::make_mut(&mut self.0);
        let unfinished = pages.pop_if(|last| last.len() < PAGE).unwrap_or_default();
        let mut items = unfinished.iter().cloned().chain(more).peekable();
        while items.peek().is_some() {
            pages.push(items.by_ref().take(PAGE).collect());
        }
    }
}

impl<T, const PAGE: usize> Default for Pages<T, PAGE> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_grows_across_pages_and_a_change_does_not_reach_a_clone() {
        let mut pages = Pages::<usize, 4>::default();
        for more in [0, 3, 1, 0, 9] {
            pages.extend(pages.len()..pages.len() + more);
        }
        let earlier = pages.clone();
        *pages.get_mut(5).expect("it has thirteen") = 0;
        assert!(earlier.iter().copied().eq(0..13));
        assert_eq!([5, 12, 13].map(|index| pages.get(index).copied()), [Some(0), Some(12), None]);
    }
}
