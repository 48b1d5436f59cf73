//! All that the oracle lets pass, each only once it has seen the cause for itself.

/// An outcome that a healthy disk with room to spare never has.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Allowance {
    /// A write was refused, and what is stored, in flight or being read had reached the capacity.
    Full,
    /// An object was refused, and has too many bytes, chunks or metadata.
    TooLarge,
    /// A link was refused, and that part has been written over, forgotten or hit.
    MissingPart,
    /// An object is damaged, and the bytes of that very version were hit.
    DamagedObject,
    /// Part of the index is lost, and both of its copies were hit.
    LostIndex,
    /// Durable batches are gone, the first of them has rotted, and the flush count shows it.
    LostTail,
    /// The store stopped, and a write or a flush had failed, or four reads had. Or every copy of
    /// the label of its flash area has rotted.
    Stop,
    /// An opening failed while requests failed, and the next one, without faults, did not.
    SecondOpening,
    /// The disk does not open or is old, and every copy of something that it needs has rotted.
    LostDisk,
    /// Writes since the last checkpoint and bytes of recent objects are gone, and so is the flash area.
    LostFlash,
}

impl Allowance {
    /// Every one.
    pub const ALL: [Self; 10] = [
        Self::Full,
        Self::TooLarge,
        Self::MissingPart,
        Self::DamagedObject,
        Self::LostIndex,
        Self::LostTail,
        Self::Stop,
        Self::SecondOpening,
        Self::LostDisk,
        Self::LostFlash,
    ];

    /// The name under which a campaign counts the runs that needed it.
    pub fn counter(self) -> &'static str {
        match self {
            Self::Full => "runs allowed a refusal, as the disk was full",
            Self::TooLarge => "runs allowed a refusal, as the object was too large",
            Self::MissingPart => "runs allowed a refusal, as a part had gone",
            Self::DamagedObject => "runs allowed a damaged object, as its bytes were hit",
            Self::LostIndex => "runs allowed a lost index, as both copies were hit",
            Self::LostTail => "runs allowed a lost tail, as its first batch had rotted",
            Self::Stop => "runs allowed a stop, as requests had failed",
            Self::SecondOpening => "runs allowed a second opening, as requests had failed",
            Self::LostDisk => "runs allowed a lost disk, as every copy of something had rotted",
            Self::LostFlash => "runs allowed to go back, as the flash area was lost",
        }
    }
}
