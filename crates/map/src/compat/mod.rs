//! Reading the maps of earlier releases, and replaying their deltas.
//!
//! Nodes start from copies of the map that are of different ages, and must all arrive at the same
//! one. So an old delta is applied by the rules of its time, and leads from one converted map exactly
//! to the next. `tests/old_formats.rs` checks that on maps and deltas that those releases wrote.
//!
//! Each old format has frozen types of its own. They share only ids, [`PartitionSet`], [`Move`], the
//! trail, the leaps and the plain enums with the present, so those may only gain variants, at the end.
//!
//! - A new field takes its value for old maps from the blank in `old_struct!`.
//! - A field whose type changes needs a `From` for its old type.
//! - A variant that changes gets `=> expression` in `old_enum!`.
//! - Whatever a [`Change`] now does differently goes behind [`Map::has_rules_of`].
//!
//! [`PartitionSet`]: crate::PartitionSet
//! [`Move`]: crate::Move
//! [`Change`]: crate::Change

/// Declares an old struct, and copies its fields into `$blank`, which has those that came later.
/// A field with `=> |new, value| ...` is put in its place by that closure.
macro_rules! old_struct {
    (
        $old:ident => $new:ty = $blank:expr;
        $($field:ident: $type:ty $(=> $place:expr)?,)*
    ) => {
        #[derive(Clone, serde::Deserialize)]
        pub struct $old {
            $($field: $type,)*
        }

        impl From<$old> for $new {
            fn from(old: $old) -> Self {
                let mut new = $blank;
                $(old_struct!(@place new, old, $field $(, $place)?);)*
                new
            }
        }
    };
    (@place $new:ident, $old:ident, $field:ident) => { $new.$field = $old.$field.into() };
    (@place $new:ident, $old:ident, $field:ident, $place:expr) => {
        super::place(&mut $new, $old.$field, $place)
    };
}

/// Declares an old enum. A variant becomes the one of the same name, or else the expression after
/// `=>`. All have named fields here, which makes no difference to their bytes.
macro_rules! old_enum {
    (
        $old:ident => $new:ident;
        $($variant:ident { $($field:ident: $type:ty),* } $(=> $converted:expr)?,)*
    ) => {
        #[derive(Clone, serde::Deserialize)]
        pub enum $old {
            $($variant { $($field: $type),* },)*
        }

        impl From<$old> for $new {
            fn from(old: $old) -> Self {
                match old {
                    $($old::$variant { $($field),* } => {
                        old_enum!(@convert $new, $variant { $($field),* } $($converted)?)
                    })*
                }
            }
        }
    };
    (@convert $new:ident, $variant:ident { $($field:ident),* }) => {
        $new::$variant { $($field: $field.into()),* }
    };
    (@convert $new:ident, $variant:ident { $($field:ident),* } $converted:expr) => { $converted };
}

pub(crate) mod changes_9;
pub(crate) mod format_7;
pub(crate) mod format_9;

use std::sync::Arc;

use imbl::OrdMap;
use serde::Deserialize;

use crate::format::Format;
use crate::{Map, Rule};

impl Map {
    /// Whether the rules that came with `format` hold. They do, except while a delta of an earlier
    /// format is being replayed.
    pub(crate) fn has_rules_of(&self, format: Format) -> bool {
        self.rules >= format
    }
}

impl Rule {
    /// The first format whose deltas obey it. [`Map::obeys`] takes this into account.
    pub(crate) fn first_format(self) -> Format {
        match self {
            Self::RestoredWritesAreVetted | Self::Horizon => Format::V9,
            Self::UnvouchedSurvivors => Format::V10,
            _ => Format::V7,
        }
    }
}

/// Gives the closure in `old_struct!` the types of its arguments.
fn place<New, Old>(new: &mut New, old: Old, place: impl FnOnce(&mut New, Old)) {
    place(new, old);
}

/// A collection of old values, as its pairs.
#[derive(Clone, Deserialize)]
struct OldValues<K, V>(Vec<(K, V)>);

impl<K: Ord + Clone, Old: Into<New>, New> From<OldValues<K, Old>> for OrdMap<K, Arc<New>> {
    fn from(OldValues(pairs): OldValues<K, Old>) -> Self {
        pairs.into_iter().map(|(key, old)| (key, Arc::new(old.into()))).collect()
    }
}
