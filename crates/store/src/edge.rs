//! Every reason for which one thing waits for another.

/// A kind of dependency edge. Crash safety is these and nothing else.
///
/// The conformance tests leave out each in turn, and must then fail.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Edge {
    /// A batch counts as durable only with all those before it, because recovery accepts only an
    /// unbroken chain. This one delays no write, which is why a put costs a single flush.
    BatchBeforeBatch,
    /// A write is acknowledged once its batch is durable.
    BatchBeforeAcknowledgement,
    /// A version is shown once its batch is durable.
    BatchBeforeSight,
    /// Moved chunks are durable before the index points at them.
    MoveBeforeIndex,
    /// Chunks are durable before reclamation or scrub reads them, or they would pass for damaged.
    BatchBeforeSweep,
    /// A merged run is durable before lookups use it and a manifest names it.
    MergeBeforeUse,
    /// What an abandoned merge wrote has landed before the root that frees its extents.
    AbandonedMergeBeforeRoot,
    /// Index runs and the manifest are durable before the root that names them.
    RunBeforeRoot,
    /// The log is durable, and so the chunks in it, before a root whose runs point into it.
    LogBeforeRoot,
    /// One root area is durable before the other is overwritten.
    RootBeforeRoot,
    /// What recovery read is durable before anything is written on the strength of it.
    RecoveryBeforeWrite,
    /// An extent is reset after the index updates that killed or moved its chunks.
    IndexBeforeReset,
    /// And after a later batch vouches for those updates, as rot could otherwise take them back.
    VouchBeforeReset,
    /// An extent that only the unvouched tail of a recovered log emptied is reset after a root.
    TailBeforeReset,
    /// A log extent is reset after a root whose checkpoint lies beyond it.
    CheckpointBeforeReset,
    /// An index extent is reset after a root that does not name it.
    RootBeforeReset,
    /// An extent is reset after chunks that only an upload or a reader knows of have left it.
    HoldBeforeReset,
    /// An extent is reset after the reads of it that are in flight.
    ReadBeforeReset,
}

impl Edge {
    /// Every kind.
    pub const ALL: [Self; 18] = [
        Self::BatchBeforeBatch,
        Self::BatchBeforeAcknowledgement,
        Self::BatchBeforeSight,
        Self::MoveBeforeIndex,
        Self::BatchBeforeSweep,
        Self::MergeBeforeUse,
        Self::AbandonedMergeBeforeRoot,
        Self::RunBeforeRoot,
        Self::LogBeforeRoot,
        Self::RootBeforeRoot,
        Self::RecoveryBeforeWrite,
        Self::IndexBeforeReset,
        Self::VouchBeforeReset,
        Self::TailBeforeReset,
        Self::CheckpointBeforeReset,
        Self::RootBeforeReset,
        Self::HoldBeforeReset,
        Self::ReadBeforeReset,
    ];
}
