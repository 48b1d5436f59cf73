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
