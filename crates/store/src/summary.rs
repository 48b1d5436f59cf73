//! What an [`Observer`] knows, kept in each checkpoint, so that the next opening need not show it the
//! whole index.
//!
//! It is only a shortcut. One that is too large, finds no room or is damaged is done without.

use serde::{Deserialize, Serialize};

use crate::{Appearance, Observer, codec};

/// What an observer once [saved](Observer::save), followed by each [`Change`] since.
#[derive(Clone)]
pub struct Summary(pub Vec<u8>);

#[derive(Serialize, Deserialize)]
pub struct Change<'a> {
    #[serde(serialize_with = "codec::slice")]
    pub key: &'a [u8],
    pub old: Option<Appearance>,
    pub new: Option<Appearance>,
}

impl Change<'_> {
    pub fn tell(&self, observer: &mut dyn Observer) {
        if self.old != self.new {
            observer.changed(self.key, self.old, self.new);
        }
    }
}

impl Summary {
    pub fn of(observer: &dyn Observer) -> Option<Self> {
        Some(Self(codec::encode(&codec::Slice(&observer.save()?))))
    }

    pub fn append(&mut self, change: &Change) {
        if change.old != change.new {
            codec::append(change, &mut self.0);
        }
    }

    /// Brings a new observer up to date, or else leaves it untouched.
    pub fn restore(&self, observer: &mut dyn Observer) -> Option<()> {
        let mut rest = &self.0[..];
        let saved: &[u8] = codec::take(&mut rest)?;
        let changes = Vec::from_iter(std::iter::from_fn(|| codec::take::<Change>(&mut rest)));
        (rest.is_empty() && observer.restore(saved)).then_some(())?;
        changes.iter().for_each(|change| change.tell(observer));
        Some(())
    }
}
