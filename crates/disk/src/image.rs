//! Sparse memory.

use std::ops::Range;

use bytes::Bytes;
use imbl::OrdMap;

const ZEROS: [u8; 2048] = [0; 2048];
const WORD_BYTES: usize = 128;

/// The contents of a disk: zeros, but for what was written. Clones share their bytes.
#[derive(Debug, Clone, Default)]
pub struct Image {
    /// By offset. None is empty, and no two overlap.
    pieces: OrdMap<u64, Bytes>,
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

    /// Makes it equal to `other` within `span`.
    pub(crate) fn copy_from(&mut self, other: &Self, span: Range<u64>) {
        self.erase(span.clone());
        let mut excerpt = other.excerpt(span.clone());
        [0..span.start, span.end..u64::MAX].into_iter().for_each(|rest| excerpt.erase(rest));
        self.pieces.extend(excerpt.pieces);
    }

    fn erase(&mut self, Range { start: offset, end }: Range<u64>) {
        let touched = self.touching(offset..end).map(|(&start, piece)| (start, piece.clone()));
        for (start, piece) in touched.collect::<Vec<_>>() {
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

    /// The same, but zeros take next to no memory if the write is mostly of them.
    pub(crate) fn write_sparsely(&mut self, offset: u64, data: Bytes) {
        let grains = (offset..).step_by(ZEROS.len()).zip(data.chunks(ZEROS.len()));
        let used: Vec<_> = grains.filter(|(_, grain)| *grain != ZEROS).collect();
        if used.len() * ZEROS.len() > data.len() / 2 {
            return self.write(offset, data);
        }
        self.erase(offset..offset + data.len() as u64);
        for (offset, grain) in used {
            let in_use = |word: &[u8]| word != &ZEROS[..word.len()];
            let words = || grain.chunks(WORD_BYTES);
            let (Some(first), Some(last)) = (words().position(in_use), words().rposition(in_use))
            else {
                continue;
            };
            let span = first * WORD_BYTES..grain.len().min((last + 1) * WORD_BYTES);
            self.pieces.insert(offset + span.start as u64, Bytes::copy_from_slice(&grain[span]));
        }
    }

    /// The `len` bytes from `offset` on.
    pub fn read(&self, offset: u64, len: usize) -> Vec<u8> {
        let mut bytes = vec![0; len];
        self.lay_over(offset, &mut bytes);
        bytes
    }

    /// The same without a copy, if they are all of one write.
    pub(crate) fn share(&self, offset: u64, len: usize) -> Option<Bytes> {
        let (start, piece) = self.pieces.get_prev(&offset)?;
        let from = (offset - start) as usize;
        (from + len <= piece.len()).then(|| piece.slice(from..from + len))
    }

    /// Whether anything was written within `span`.
    pub(crate) fn touches(&self, span: Range<u64>) -> bool {
        self.touching(span).next().is_some()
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
        // An iterator of the map allocates twice, and most spans touch one piece or none.
        let before = |end: u64| self.pieces.get_prev(&end.checked_sub(1)?);
        let next = move |&(&start, _): &_| (start > span.start).then(|| before(start))?;
        std::iter::successors(before(span.end), next)
            .take_while(move |(start, piece)| *start + piece.len() as u64 > span.start)
    }
}
