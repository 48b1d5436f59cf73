//! Sealing content into frames, and opening them, as the bytes come.
//!
//! ```text
//! frame   nonce (12) | content under AES-256-GCM (up to 65,508) | tag (16)
//! ```
//!
//! The tag also covers the frame's index in its part, and whether it is the last. Each nonce is random,
//! so a part that is sent again repeats none. A key serves one object, and so far fewer than 2^32 frames.

use std::ops::Range;

use aws_lc_rs::aead::{Aad, Nonce, RandomizedNonceKey};
use bytes::{Buf, Bytes};

use crate::framing::{Frame, NONCE_BYTES};
use crate::{Framing, Key};

/// There was more or less content than the framing has room for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("the content's length is not the one announced")]
pub struct WrongLength;

/// A frame is not one that this key has sealed for its place.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("the stored bytes are not those that were encrypted")]
pub struct Unauthentic;

fn associated_data(frame: &Frame) -> Aad<[u8; 8]> {
    Aad::from((frame.index << 1 | u64::from(frame.is_last)).to_be_bytes())
}

/// Moves bytes from `input` until `buffer` has `wanted_bytes`, and says whether it does.
fn fill(buffer: &mut Vec<u8>, wanted_bytes: usize, input: &mut &[u8]) -> bool {
    let taken;
    (taken, *input) = input.split_at(input.len().min(wanted_bytes - buffer.len()));
    buffer.extend_from_slice(taken);
    buffer.len() == wanted_bytes
}

/// Encrypts. It holds less than one frame.
pub struct Sealer {
    cipher: RandomizedNonceKey,
    framing: Framing,
    next: Option<Frame>,
    /// Room for the nonce of the next frame, and its content so far.
    buffer: Vec<u8>,
}

impl Sealer {
    /// For exactly the content that `framing` has.
    pub fn new(key: &Key, framing: Framing) -> Self {
        Self { cipher: key.cipher(), next: framing.first(), framing, buffer: Vec::new() }
    }

    /// Takes the next bytes, and gives the frames that are now whole.
    pub fn push(&mut self, mut content: &[u8]) -> Result<Vec<Bytes>, WrongLength> {
        let mut frames = Vec::new();
        while let Some(frame) = self.next {
            if content.is_empty() && frame.content_bytes > 0 {
                break;
            } else if self.buffer.is_empty() {
                self.buffer.reserve_exact(frame.stored_bytes() as usize);
                self.buffer.resize(NONCE_BYTES, 0);
            }
            if fill(&mut self.buffer, NONCE_BYTES + frame.content_bytes as usize, &mut content) {
                let mut sealed = std::mem::take(&mut self.buffer);
                let (room, text) = sealed.split_at_mut(NONCE_BYTES);
                let made = self.cipher.seal_in_place_separate_tag(associated_data(&frame), text);
                let (nonce, tag) = made.expect("a frame is short, and the system has randomness");
                room.copy_from_slice(nonce.as_ref());
                sealed.extend_from_slice(tag.as_ref());
                frames.push(sealed.into());
                self.next = self.framing.after(frame);
            }
        }
        if content.is_empty() { Ok(frames) } else { Err(WrongLength) }
    }

    /// The frames that are left, which have no content.
    pub fn finish(mut self) -> Result<Vec<Bytes>, WrongLength> {
        let frames = self.push(&[])?;
        if self.next.is_none() { Ok(frames) } else { Err(WrongLength) }
    }
}

/// Decrypts. It gives nothing of a frame before it has checked all of that.
pub struct Opener {
    cipher: RandomizedNonceKey,
    framing: Framing,
    next: Option<Frame>,
    /// The content that is still to be given.
    wanted: Range<u64>,
    /// How many stored bytes come before the first frame.
    surplus_bytes: u64,
    buffer: Vec<u8>,
}

impl Opener {
    /// For the `wanted` content, from stored bytes that begin at `stored_start`. They must cover its
    /// [range](Framing::stored_range).
    pub fn new(key: &Key, framing: Framing, wanted: Range<u64>, stored_start: u64) -> Self {
        let next = framing.frame_at(wanted.start);
        let surplus_bytes = next.map_or(0, |it| it.stored_start.saturating_sub(stored_start));
        Self { cipher: key.cipher(), framing, next, wanted, surplus_bytes, buffer: Vec::new() }
    }

    /// Whether it has given all that is wanted.
    pub fn is_done(&self) -> bool {
        self.wanted.is_empty()
    }

    /// Takes from `stored` up to the end of a frame. Gives what is wanted of that, once it is whole.
    pub fn open(&mut self, stored: &mut Bytes) -> Result<Option<Bytes>, Unauthentic> {
        let frame = self.next.ok_or(Unauthentic)?;
        let passed_bytes = self.surplus_bytes.min(stored.len() as u64);
        self.surplus_bytes -= passed_bytes;
        let mut input = &stored[passed_bytes as usize..];
        self.buffer.reserve_exact(frame.stored_bytes() as usize - self.buffer.len());
        let is_whole = fill(&mut self.buffer, frame.stored_bytes() as usize, &mut input);
        stored.advance(stored.len() - input.len());
        if !is_whole {
            return Ok(None);
        }
        let mut sealed = std::mem::take(&mut self.buffer);
        let (nonce, text) = sealed.split_first_chunk_mut().ok_or(Unauthentic)?;
        let nonce = Nonce::assume_unique_for_key(*nonce);
        self.next = None;
        self.cipher.open_in_place(nonce, associated_data(&frame), text).or(Err(Unauthentic))?;
        self.next = self.framing.after(frame);

        let end = self.wanted.end.min(frame.content_start + frame.content_bytes);
        let start = std::mem::replace(&mut self.wanted.start, end);
        let [start, end] = [start, end].map(|it| NONCE_BYTES + (it - frame.content_start) as usize);
        Ok(Some(Bytes::from(sealed).slice(start..end)))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const FULL: u64 = 65_508;

    fn key(byte: u8) -> Key {
        Key::from_bytes(&[byte; 32]).unwrap()
    }

    fn content(size_bytes: u64) -> Vec<u8> {
        (0..size_bytes).map(|at| (at % 251) as u8).collect()
    }

    fn seal(sizes: &[u64], content: &[u8], piece_bytes: usize) -> Result<Vec<u8>, WrongLength> {
        let (mut sealer, mut frames) = (Sealer::new(&key(1), Framing::new(sizes.into())), vec![]);
        for piece in content.chunks(piece_bytes) {
            frames.extend(sealer.push(piece)?);
        }
        Ok([frames, sealer.finish()?].concat().concat())
    }

    fn open(mut opener: Opener, stored: &[u8], piece_bytes: usize) -> Result<Vec<u8>, Unauthentic> {
        let (mut pieces, mut piece, mut opened) =
            (stored.chunks(piece_bytes), Bytes::new(), vec![]);
        while !opener.is_done() {
            if piece.is_empty() {
                piece = Bytes::copy_from_slice(pieces.next().ok_or(Unauthentic)?);
            }
            opened.extend(opener.open(&mut piece)?);
        }
        Ok(opened.concat())
    }

    fn open_whole(key: &Key, size_bytes: u64, stored: &[u8]) -> Result<Vec<u8>, Unauthentic> {
        open(Opener::new(key, Framing::new(vec![size_bytes]), 0..size_bytes, 0), stored, 1 << 20)
    }

    /// Near the end of a frame.
    fn edge() -> impl Strategy<Value = u64> {
        (0..3_u64, 0..5_u64).prop_map(|(frames, more)| (frames * FULL + more).saturating_sub(2))
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(128))]

        #[test]
        fn any_range_of_parts_that_were_sealed_apart_is_opened(
            sizes in prop::collection::vec(edge(), 1..4),
            ends in [(0..4_usize, edge()), (0..4_usize, edge())],
            piece_bytes in 1000..200_000_usize,
            surplus_bytes in prop_oneof![Just(0), 0..100_000_u64],
        ) {
            let (framing, total) = (Framing::new(sizes.clone()), sizes.iter().sum());
            let (all, mut start) = (content(total), 0);
            let apart = sizes.iter().flat_map(|&size| {
                start += size as usize;
                seal(&[size], &all[start - size as usize..start], piece_bytes).unwrap()
            });
            let mut ends = ends.map(|(part, at)| total.min(sizes.iter().take(part).sum::<u64>() + at));
            ends.sort_unstable();
            for stored in [Vec::from_iter(apart), seal(&sizes, &all, piece_bytes).unwrap()] {
                prop_assert_eq!(stored.len() as u64, total + framing.overhead_bytes());
                let needed = framing.stored_range(&(ends[0]..ends[1]));
                let first = needed.start.saturating_sub(surplus_bytes);
                let opener = Opener::new(&key(1), framing.clone(), ends[0]..ends[1], first);
                let opened = open(opener, &stored[first as usize..needed.end as usize], piece_bytes);
                prop_assert!(opened.unwrap() == all[ends[0] as usize..ends[1] as usize]);
            }
        }
    }

    #[test]
    fn frames_that_are_changed_moved_cut_or_of_another_key_are_refused() {
        let stored = seal(&[3 * FULL], &content(3 * FULL), 1 << 20).unwrap();
        assert!(open_whole(&key(1), 3 * FULL, &stored).is_ok());
        assert_eq!(open_whole(&key(2), 3 * FULL, &stored), Err(Unauthentic));
        assert_eq!(open_whole(&key(1), 2 * FULL, &stored), Err(Unauthentic));
        let frames = Vec::from_iter(stored.chunks(1 << 16));
        let swapped = [frames[1], frames[0], frames[2]].concat();
        assert_eq!(open_whole(&key(1), 3 * FULL, &swapped), Err(Unauthentic));
        for at in [0, 12, 1 << 16, stored.len() - 1] {
            let mut changed = stored.clone();
            changed[at] ^= 1;
            assert_eq!(open_whole(&key(1), 3 * FULL, &changed), Err(Unauthentic));
        }
    }

    #[test]
    fn content_of_another_length_is_refused_and_the_same_is_never_sealed_alike() {
        assert_eq!(
            [4, 6].map(|it| seal(&[5], &content(it), 1)),
            [Err(WrongLength), Err(WrongLength)]
        );
        let [first, again] = [(); 2].map(|()| seal(&[20], &content(20), 1).unwrap());
        assert_ne!(first[NONCE_BYTES..][..20], again[NONCE_BYTES..][..20]);
    }

    /// It was made with Python's `hmac`, and `AESGCM` of its `cryptography`.
    #[test]
    fn a_stored_frame_stays_readable() {
        let stored =
            hex::decode("000102030405060708090a0b0c9f9e9404531ff758ccd95a6303b5922293c3ef81")
                .unwrap();
        let opener = Opener::new(&key(1), Framing::new(vec![FULL + 5]), FULL..FULL + 5, 1 << 16);
        assert_eq!(open(opener, &stored, 7).unwrap(), b"cairn");
    }
}
