//! What an S3 client may see of one key: a register.
//!
//! A history is linearizable when its operations can be put in one order, each at some instant
//! between its request and its answer, such that [`Register::after`] allows every step.

/// One key, as its clients see it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Register<V> {
    value: Option<V>,
    /// Deletes that were sent and never answered. Each may take effect once, at any later time.
    deletes_in_doubt: u32,
}

/// One operation on a key, with its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step<V> {
    /// A put took effect.
    Put(V),
    /// A delete took effect.
    Delete,
    /// A delete was sent, and its client never learned what became of it.
    DeleteInDoubt,
    /// A get answered with this value, or that there is none.
    Get(Option<V>),
}

impl<V: Copy + Eq> Register<V> {
    /// A key that was never written.
    pub const EMPTY: Self = Self { value: None, deletes_in_doubt: 0 };

    /// The register after `step`, or `None` if the step may not happen now.
    pub fn after(self, step: Step<V>) -> Option<Self> {
        let Self { value, deletes_in_doubt } = self;
        match step {
            Step::Put(new) => Some(Self { value: Some(new), deletes_in_doubt }),
            Step::Delete => Some(Self { value: None, deletes_in_doubt }),
            Step::DeleteInDoubt => Some(Self { value, deletes_in_doubt: deletes_in_doubt + 1 }),
            Step::Get(seen) if seen == value => Some(self),
            // A delete in doubt shows only when a get misses, so that is when it is spent.
            Step::Get(None) => {
                Some(Self { value: None, deletes_in_doubt: deletes_in_doubt.checked_sub(1)? })
            }
            Step::Get(Some(_)) => None,
        }
    }
}
