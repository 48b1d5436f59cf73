//! Sparse memory.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;

const SPARSE_FROM_BYTES: usize = 64 * 1024;
const ZEROS: [u8; 1024] = [0; 1024];

/// The contents of a disk: zeros, but for what was written. Clones share their bytes.
#[derive(Debug, Clone, Default)]
pub struct Image {
    /// By offset. None is empty, and no two overlap.
    pieces: BTreeMap<u64, Bytes>,
}

impl Image {
    /// Replaces the bytes from `offset` on.
    pub fn write(&mut self, offset: u64, data: Bytes) {
        if data.is_empty() {
            return;
        }
        self.erase(offset..offset + data.len() as u64);
        self.pieces.insert(offset, data);
    }

    fn erase(&mut self, Range { start: offset, end }: Range<u64>) {
        for (start, piece) in self.excerpt(offset..end).pieces {
            if start + piece.len() as u64 > end {
                self.pieces.insert(end, piece.slice((end - start) as usize..));
            }
            if start < offset {
                self.pieces.insert(start, piece.slice(..(offset - start) as usize));
            } else {
                self.pieces.remove(&start);
            }
        }
    }

    /// The same, but a long write that is mostly zeros takes little memory.
    pub(crate) fn write_sparsely(&mut self, mut offset: u64, data: Bytes) {
        let blank = data.chunks(ZEROS.len()).filter(|grain| *grain == ZEROS).count() * ZEROS.len();
        if data.len() < SPARSE_FROM_BYTES || blank < data.len() / 2 {
            return self.write(offset, data);
        }
        self.erase(offset..offset + data.len() as u64);
        for grain in data.chunks(ZEROS.len()) {
            if grain != ZEROS {
                self.pieces.insert(offset, Bytes::copy_from_slice(grain));
            }
            offset += grain.len() as u64;
        }
    }

    /// The `len` bytes from `offset` on.
    pub fn read(&self, offset: u64, len: usize) -> Vec<u8> {
        let mut bytes = vec![0; len];
        self.lay_over(offset, &mut bytes);
        bytes
    }

    /// The places that were written, in order.
    pub fn written(&self) -> impl ExactSizeIterator<Item = Range<u64>> {
        self.pieces.iter().map(|(&start, piece)| start..start + piece.len() as u64)
    }

    /// Copies what was written onto `bytes`, which start at `offset`, and leaves the rest of them.
    pub(crate) fn lay_over(&self, offset: u64, bytes: &mut [u8]) {
        let end = offset + bytes.len() as u64;
        for (&start, piece) in self.touching(offset..end) {
            let (from, to) = (start.max(offset), end.min(start + piece.len() as u64));
            bytes[(from - offset) as usize..(to - offset) as usize]
                .copy_from_slice(&piece[(from - start) as usize..(to - start) as usize]);
        }
    }

    /// An image that equals this one within `span`.
    pub(crate) fn excerpt(&self, span: Range<u64>) -> Self {
        Self { pieces: self.touching(span).map(|(&start, piece)| (start, piece.clone())).collect() }
    }

    fn touching(&self, span: Range<u64>) -> impl Iterator<Item = (&u64, &Bytes)> {
        let before_end = self.pieces.range(..span.end).rev();
        before_end.take_while(move |(start, piece)| *start + piece.len() as u64 > span.start)
    }
}
