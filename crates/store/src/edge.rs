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
    /// Chunks are durable before garbage collection or scrub reads them, or they would pass for
    /// damaged.
    BatchBeforeScan,
    /// A compacted run is durable before lookups use it and a manifest names it.
    CompactionBeforeUse,
    /// What an abandoned compaction wrote has landed before the superblock that frees its extents.
    AbandonedCompactionBeforeSuperblock,
    /// Index runs and the manifest are durable before the superblock that names them.
    RunBeforeSuperblock,
    /// The log is durable, and so the chunks in it, before a superblock whose runs point into it.
    LogBeforeSuperblock,
    /// One superblock area is durable before the other is overwritten.
    SuperblockBeforeSuperblock,
    /// What recovery read is durable before anything is written on the strength of it.
    RecoveryBeforeWrite,
    /// An extent is reset after the index updates that killed or moved its chunks.
    IndexBeforeReset,
    /// And after a later batch confirms those updates, as rot could otherwise take them back.
    ConfirmBeforeReset,
    /// An extent that only the unconfirmed tail of a recovered log emptied is reset after a
    /// superblock.
    TailBeforeReset,
    /// A log extent is reset after a superblock whose checkpoint lies beyond it.
    CheckpointBeforeReset,
    /// An index extent is reset after a superblock that does not name it.
    SuperblockBeforeReset,
    /// An extent is reset after chunks that only an upload or a reader knows of have left it.
    HoldBeforeReset,
    /// An extent is reset after the reads of it that are in flight.
    ReadBeforeReset,
    /// A body's pieces are durable before its record joins the log, so no batch waits for them.
    BodyBeforeRecord,
    /// A piece is reset after the record that freed it, and a later batch that confirms that.
    ConfirmBeforePieceReset,
    /// A piece's own writes have landed before it or its extent is reset, or that extent is scanned.
    PieceBeforeReuse,
    /// A piece is reset after the reads of it that are in flight.
    ReadBeforePieceReset,
    /// A hole from before this opening is used after the first checkpoint, and then a whole pass
    /// over the index.
    SurveyBeforeReuse,
    /// A write to flash counts as durable after a flush of the flash, and not of the platter.
    FlashFlushBeforeUse,
    /// What recovery read on flash is durable before anything is written on the strength of it.
    FlashRecoveryBeforeWrite,
    /// The label of a flash area is durable before the superblock that names it.
    LabelBeforeSuperblock,
    /// The log takes extents of a flash area after a superblock that names it.
    SuperblockBeforeFlash,
    /// While there is a flash area, an extent of the platter is reset after a superblock that covers
    /// the records which emptied it. So the platter alone is always a whole disk, if an older one.
    CoverBeforeReset,
    /// The same for a piece.
    CoverBeforePieceReset,
    /// The same for an extent that a recovered log has emptied.
    CoverBeforeReplayedReset,
    /// That flash was lost is durable before the disk serves, or takes a new area.
    LossBeforeService,
    /// And by then the entries that pointed there say that their objects are lost.
    WriteOffBeforeService,
}

impl Edge {
    /// Every kind.
    pub const ALL: [Self; 32] = [
        Self::BatchBeforeBatch,
        Self::BatchBeforeAcknowledgement,
        Self::BatchBeforeSight,
        Self::MoveBeforeIndex,
        Self::BatchBeforeScan,
        Self::CompactionBeforeUse,
        Self::AbandonedCompactionBeforeSuperblock,
        Self::RunBeforeSuperblock,
        Self::LogBeforeSuperblock,
        Self::SuperblockBeforeSuperblock,
        Self::RecoveryBeforeWrite,
        Self::IndexBeforeReset,
        Self::ConfirmBeforeReset,
        Self::TailBeforeReset,
        Self::CheckpointBeforeReset,
        Self::SuperblockBeforeReset,
        Self::HoldBeforeReset,
        Self::ReadBeforeReset,
        Self::BodyBeforeRecord,
        Self::ConfirmBeforePieceReset,
        Self::PieceBeforeReuse,
        Self::ReadBeforePieceReset,
        Self::SurveyBeforeReuse,
        Self::FlashFlushBeforeUse,
        Self::FlashRecoveryBeforeWrite,
        Self::LabelBeforeSuperblock,
        Self::SuperblockBeforeFlash,
        Self::CoverBeforeReset,
        Self::CoverBeforePieceReset,
        Self::CoverBeforeReplayedReset,
        Self::LossBeforeService,
        Self::WriteOffBeforeService,
    ];
}
