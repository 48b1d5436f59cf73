//! Going through a disk's index by name.
//!
//! Versions with ids are stored in nearly that order. But a zero ends the name in their keys, so a name
//! that goes on with a zero is stored before its *stem*, the name that ends there.

use std::collections::VecDeque;
use std::ops::Range;

use cairn_store::{Key, Stat};

use super::{
    HEAD_BYTES, VERSION_TAIL_BYTES, null_of, register, successor, versions_in, versions_of,
};
use crate::VersionId;

/// The first entries of a range, and where the rest begins.
pub type Entries = (Vec<(Key, Stat)>, Option<Key>);

/// Goes through one range in the order of its keys.
#[derive(Default)]
pub struct KeyCursor {
    ready: VecDeque<(Key, Stat)>,
    rest: Range<Key>,
}

impl KeyCursor {
    /// One that is to go through `rest`.
    pub fn new(rest: Range<Key>) -> Self {
        Self { ready: VecDeque::new(), rest }
    }

    /// Comes before [`front`](Self::front) and [`pop`](Self::pop).
    pub async fn fill<E, F>(&mut self, read: &impl Fn(Range<Key>) -> F) -> Result<(), E>
    where
        F: Future<Output = Result<Entries, E>>,
    {
        while self.ready.is_empty() && !self.rest.is_empty() {
            let (entries, next) = read(self.rest.clone()).await?;
            self.ready = entries.into();
            self.rest.start = next.unwrap_or_else(|| self.rest.end.clone());
        }
        Ok(())
    }

    /// The next entry.
    pub fn front(&self) -> Option<&(Key, Stat)> {
        self.ready.front()
    }

    /// Takes the next entry.
    pub fn pop(&mut self) -> Option<(Key, Stat)> {
        self.ready.pop_front()
    }

    /// Passes over all before `start`.
    pub fn skip_to(&mut self, start: Key) {
        while self.ready.pop_front_if(|(key, _)| *key < start).is_some() {}
        self.rest.start = start.max(self.rest.start.clone());
    }

    /// Frees what it has read ahead, which is read again when it is needed.
    pub fn unread(&mut self) {
        if let Some((first, _)) = std::mem::take(&mut self.ready).pop_front() {
            self.rest.start = first;
        }
    }
}

/// Goes through the versions with ids of a range of names: by name, and then from the newest down.
#[derive(Default)]
pub struct VersionCursor {
    /// The null versions of the names that `stored` is yet to show.
    names: Range<Key>,
    stored: KeyCursor,
    /// The versions of the name just before those, which are read out of turn.
    stem: KeyCursor,
}

impl VersionCursor {
    /// One that is to go through all versions of these names.
    pub fn new(names: Range<Key>) -> Self {
        Self { stored: KeyCursor::new(versions_in(&names)), names, stem: KeyCursor::default() }
    }

    /// The same, but of the first name it shows only the versions beneath `id`.
    pub fn beneath(names: Range<Key>, id: VersionId) -> Self {
        if id == VersionId::Null || names.is_empty() {
            return Self::new(names);
        }
        let mut stem = KeyCursor::new(versions_of(&names.start));
        stem.skip_to(successor(&register(&names.start, id)));
        Self { stem, ..Self::new(successor(&names.start)..names.end) }
    }

    /// Comes before [`front`](Self::front), [`pop`](Self::pop) and [`skip_to`](Self::skip_to).
    pub async fn fill<E, F>(&mut self, read: &impl Fn(Range<Key>) -> F) -> Result<(), E>
    where
        F: Future<Output = Result<Entries, E>>,
    {
        loop {
            self.stem.fill(read).await?;
            if self.stem.front().is_some() {
                return Ok(());
            }
            self.stored.fill(read).await?;
            let Some((next, _)) = self.stored.front() else { return Ok(()) };
            let null = null_of(next);
            if null < self.names.start {
                self.stored.skip_to(versions_of(&null).end.max(successor(next)));
            } else if let Some(stem) = self.next_stem(&null) {
                self.stem = KeyCursor::new(versions_of(&stem));
                self.names.start = successor(&stem);
            } else if null >= self.names.end {
                self.stored = KeyCursor::default();
            } else {
                return Ok(());
            }
        }
    }

    /// The first stem of `null` that is yet to be shown, and may have versions. It may if they have been
    /// read ahead, or lie beyond that. A look for each of its zeros would make long names costly.
    fn next_stem(&self, null: &Key) -> Option<Key> {
        let (name, KeyCursor { ready, rest }) = (null.get(HEAD_BYTES..)?, &self.stored);
        name.contains(&0).then_some(())?;
        let unread = rest.start.iter().skip(HEAD_BYTES);
        let shared_bytes = name.iter().zip(unread).take_while(|(one, other)| one == other).count();
        let ahead =
            ready.iter().map(|(it, _)| it.len().saturating_sub(HEAD_BYTES + VERSION_TAIL_BYTES));
        let stem = |end| {
            let stem = (name.get(end) == Some(&0)).then(|| null.slice(..HEAD_BYTES + end));
            stem.filter(|it| self.names.contains(it))
        };
        (0..shared_bytes).find_map(stem).or_else(|| ahead.filter_map(stem).min_by_key(Key::len))
    }

    /// The next version.
    pub fn front(&self) -> Option<&(Key, Stat)> {
        self.stem.front().or(self.stored.front())
    }

    /// Takes the next version.
    pub fn pop(&mut self) -> Option<(Key, Stat)> {
        self.stem.pop().or_else(|| self.stored.pop())
    }

    /// To the name with this null version, or the first one after it.
    pub fn skip_to(&mut self, null: Key) {
        if null >= self.names.start {
            self.names.start = null;
            self.stem = KeyCursor::default();
            self.stored.skip_to(versions_in(&self.names).start);
        }
    }

    /// See [`KeyCursor::unread`].
    pub fn unread(&mut self) {
        self.stored.unread();
        self.stem.unread();
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::future::ready;

    use futures::FutureExt;

    use super::*;
    use crate::Position;
    use crate::key::{Kind, beyond};

    #[test]
    fn any_range_of_names_gives_just_their_versions_in_order() {
        let null = |name: &str| -> Key {
            [&[1; HEAD_BYTES - 1][..], &[Kind::Object as u8], name.as_bytes()].concat().into()
        };
        let ids = [2, 1].map(|counter| VersionId::Own(Position { counter, ..Position::default() }));
        let all =
            ["", "\0", "a", "a\0", "a\0\0", "a\0b", "a\0b\0c", "a\0\u{10ffff}", "a\u{1}"].map(null);
        let bounds =
            BTreeSet::from_iter(all.iter().flat_map(|it| [it.clone(), successor(it), beyond(it)]));
        let ranges =
            || bounds.iter().flat_map(|it| bounds.iter().map(|end| it.clone()..end.clone()));
        for (chosen, batch) in (0..1 << all.len()).zip([1, 2, 3, 5, 99].into_iter().cycle()) {
            let names = all.iter().enumerate().filter(|(nth, _)| chosen >> nth & 1 == 1);
            let registers =
                Vec::from_iter(names.flat_map(|(_, it)| ids.map(|id| register(it, id))));
            let index = BTreeSet::from_iter(registers.clone());
            let read = |range: Range<Key>| {
                let mut keys = index.range(range).cloned();
                let entries = keys
                    .by_ref()
                    .take(batch)
                    .map(|it| (it, Stat { version: Default::default(), object: None }))
                    .collect();
                ready(Ok::<_, ()>((entries, keys.next())))
            };
            for range in ranges() {
                let mut cursor = VersionCursor::new(range.clone());
                let shown = std::iter::from_fn(|| {
                    if chosen % 3 == 0 {
                        cursor.unread();
                    }
                    cursor.fill(&read).now_or_never().unwrap().unwrap();
                    Some(cursor.pop()?.0)
                });
                let wanted = registers.iter().filter(|it| range.contains(&null_of(it))).cloned();
                assert_eq!(Vec::from_iter(shown), Vec::from_iter(wanted), "{range:?}");
            }
        }
    }
}
