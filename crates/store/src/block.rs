//! The unit of checksumming, from the front door to the disk and back.

use bytes::Bytes;
use crc_fast::CrcAlgorithm;

/// The most bytes that one checksum covers.
pub const BLOCK_BYTES: usize = 64 * 1024;
/// What a checksum takes on disk.
pub(crate) const CHECKSUM_BYTES: u32 = 8;

/// Bytes that travel with their checksum.
///
/// Every way to make one computes or verifies the checksum, so holding a `Block` means that the
/// two matched when it entered this process.
#[derive(Clone, PartialEq, Eq)]
pub struct Block {
    bytes: Bytes,
    checksum: u64,
}

impl Block {
    /// Checksums `bytes`, of which there must be at most [`BLOCK_BYTES`].
    pub fn new(bytes: Bytes) -> Self {
        assert!(bytes.len() <= BLOCK_BYTES, "a block of {} bytes", bytes.len());
        Self { checksum: checksum(&bytes), bytes }
    }

    /// Accepts bytes from a disk or a socket, if they match the checksum that came with them.
    pub fn verified(bytes: Bytes, expected: u64) -> Option<Self> {
        (bytes.len() <= BLOCK_BYTES && checksum(&bytes) == expected)
            .then_some(Self { bytes, checksum: expected })
    }

    /// Cuts `bytes` into full blocks and a last short one.
    pub fn split(bytes: Bytes) -> impl Iterator<Item = Self> {
        Self::split_at_most(bytes, BLOCK_BYTES)
    }

    pub(crate) fn split_at_most(
        mut bytes: Bytes,
        block_bytes: usize,
    ) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || {
            (!bytes.is_empty()).then(|| Self::new(bytes.split_to(block_bytes.min(bytes.len()))))
        })
    }

    /// A copy that does not keep alive the buffer of which this may be a slice.
    pub fn detached(&self) -> Self {
        Self { bytes: Bytes::copy_from_slice(&self.bytes), checksum: self.checksum }
    }

    /// The contents.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// The CRC-64/NVME of the contents.
    pub fn checksum(&self) -> u64 {
        self.checksum
    }
}

impl std::fmt::Debug for Block {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Block({} bytes, {:016x})", self.bytes.len(), self.checksum)
    }
}

pub(crate) fn checksum(bytes: &[u8]) -> u64 {
    crc_fast::checksum(CrcAlgorithm::Crc64Nvme, bytes)
}

/// What `bytes` were when their checksum was `expected`, if exactly one bit has flipped since.
///
/// A CRC is linear, so what a flip does to it depends only on how many bits follow.
pub(crate) fn correct_one_bit(bytes: &[u8], expected: u64) -> Option<Bytes> {
    const REFLECTED_POLYNOMIAL: u64 = 0x9a6c_9329_ac4b_c9b5;
    let (syndrome, mut of_flip) = (checksum(bytes) ^ expected, 1);
    let bit = (0..8 * bytes.len()).rev().find(|_| {
        of_flip = (of_flip >> 1) ^ ((of_flip & 1) * REFLECTED_POLYNOMIAL);
        of_flip == syndrome
    })?;
    let mut corrected = bytes.to_vec();
    corrected[bit / 8] ^= 1 << (bit % 8);
    (checksum(&corrected) == expected).then(|| corrected.into())
}
