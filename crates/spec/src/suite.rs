//! The searches that are run again and again.
//!
//! Each fault multiplies the states by ten to a hundred, so each search spends them on one question.

use crate::Allow::*;
use crate::Bounds;
use crate::Request::*;

/// Those that the tests run: a minute or two of one core in all.
pub fn quick() -> Vec<Bounds> {
    vec![
        Bounds::new(&[Put], &[Any]),
        Bounds::new(&[Put, Delete, Get], &[]),
        Bounds::new(&[Put, Get, Get], &[]),
        Bounds::new(&[Put, Delete], &[Fail]),
        Bounds::new(&[Put, Delete], &[Fail, Restart]),
        Bounds::new(&[Put, Get], &[Crash]),
        Bounds::new(&[Put, Get], &[RollBack]),
        Bounds::new(&[Put], &[MarkBehind, RollBack]),
        Bounds::new(&[Put], &[MarkBehind, MarkBehind, RollBack]),
        Bounds::new(&[Put], &[MarkBehind, LoseFlushes]),
        Bounds::new(&[Put], &[Restore, Restore]),
        Bounds::new(&[Put], &[RollBack, RollBack]),
        Bounds::new(&[Delete], &[Seal, Restore]),
        Bounds::new(&[Put], &[MarkBehind, Lag]),
        Bounds::new(&[Put], &[Move, Lag]),
        Bounds::new(&[Put], &[Move, CancelMove]),
        Bounds::new(&[Put], &[Crash, Split]),
        Bounds::new(&[Delete], &[Seal, Refound]),
        Bounds::new(&[Put], &[Destroy, Destroy, Destroy]),
        Bounds::new(&[Put, Delete], &[Seal]),
        Bounds::new(&[Delete, Get], &[Seal]),
        Bounds::new(&[Delete], &[Seal, MarkBehind]),
        Bounds::new(&[Put, GetAlone], &[MarkBehind]),
        Bounds::new(&[Delete, GetAlone], &[Seal]),
        Bounds::new(&[Put, GetAlone], &[RollBack]),
        Bounds::new(&[Put, Settle, GetAlone, GetAlone], &[]),
        Bounds { rounds_at_once: 2, ..Bounds::new(&[Put], &[Crash, RollBack]) },
    ]
}

/// Those that `cairn-spec` runs: over 35 million states, and three minutes of ten cores.
pub fn deep() -> Vec<Bounds> {
    vec![
        Bounds::new(&[Put, Delete], &[Crash]),
        Bounds::new(&[Put, Delete], &[RollBack]),
        Bounds::new(&[Put, Put, Get, Get], &[]),
        Bounds::new(&[Put, Get], &[Any]),
        Bounds::new(&[Put, Get], &[Destroy, Destroy]),
        Bounds::new(&[Put, Delete, Get], &[Seal]),
        Bounds::new(&[Put], &[MarkBehind, Destroy, Destroy]),
        Bounds::new(&[Put], &[Crash, Destroy, Destroy]),
        Bounds::new(&[Put], &[Refound, Destroy, Destroy]),
        Bounds::new(&[Put], &[MarkBehind, RollBack, Destroy]),
        Bounds::new(&[Put], &[MarkBehind, Restore, Restore]),
        Bounds::new(&[Put], &[MarkBehind, RollBack, RollBack]),
        Bounds::new(&[Put, Get], &[RollBack, RollBack]),
        Bounds::new(&[Delete], &[Seal, Restore, Restore]),
        Bounds::new(&[Delete], &[Seal, Any]),
        Bounds::new(&[Delete], &[Seal, Destroy, Destroy]),
        Bounds { rounds_at_once: 3, ..Bounds::new(&[Put], &[Crash, Crash, Crash]) },
        Bounds::new(&[Put, GetAlone], &[Any]),
        Bounds::new(&[Put, Settle, GetAlone], &[MarkBehind]),
        Bounds::new(&[Delete, Put, GetAlone], &[Seal]),
        Bounds::new(&[Put], &[Any, Any]),
        Bounds::new(&[Put, Settle, Get], &[Destroy]),
    ]
}
