//! How a message becomes a frame, and back.

use cairn_store::Block;
use serde::Serialize;
use serde::de::DeserializeOwned;
use smallvec::SmallVec;

use super::{Call, Content, Op, Reply, Request, Response, Source};
use crate::Frame;

/// The first byte of every header.
const FORMAT: u8 = 4;

/// A message whose blocks travel beside its header, uncopied, with their checksums in the header.
pub trait Wire: Serialize + DeserializeOwned {
    /// Its blocks, if it is of a kind that has any.
    fn blocks(&mut self) -> Option<&mut Vec<Block>>;

    /// The frame that carries it.
    fn encode(mut self) -> Frame {
        let blocks = self.blocks().map(std::mem::take).unwrap_or_default();
        let checksums: Checksums = blocks.iter().map(|b| b.checksum().to_le_bytes()).collect();
        let header = postcard::to_extend(&(FORMAT, &self, checksums), Vec::with_capacity(256))
            .expect("messages are plain data");
        Frame { header: header.into(), payload: blocks.iter().map(|b| b.bytes().clone()).collect() }
    }

    /// `None` if the frame is of another format, malformed, or fails a checksum.
    fn decode(frame: Frame) -> Option<Self> {
        let body = frame.header.strip_prefix(&[FORMAT])?;
        let (mut message, checksums): (Self, Checksums) = postcard::from_bytes(body).ok()?;
        if checksums.len() != frame.payload.len() {
            return None;
        }
        for (bytes, checksum) in frame.payload.into_iter().zip(checksums) {
            message.blocks()?.push(Block::verified(bytes, u64::from_le_bytes(checksum))?);
        }
        Some(message)
    }
}

type Checksums = SmallVec<[[u8; 8]; 4]>;

impl Wire for Call {
    fn blocks(&mut self) -> Option<&mut Vec<Block>> {
        match &mut self.request {
            Request::Replica(_, Op::Append { blocks, .. } | Op::Cache { blocks, .. })
            | Request::Replica(
                _,
                Op::Commit {
                    content: Content::Object { body: Source::Inline(blocks), .. }, ..
                },
            ) => Some(blocks),
            _ => None,
        }
    }
}

impl Wire for Response {
    fn blocks(&mut self) -> Option<&mut Vec<Block>> {
        let window = match self.as_mut().ok()? {
            Reply::Window(window) => window,
            reply => &mut reply.contents()?.window,
        };
        // No object is that long, and the blocks' places could not be counted.
        (window.offset <= u64::MAX / 2).then_some(&mut window.blocks)
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::message::Window;

    fn frame() -> Frame {
        let blocks = vec![Block::new("first".into()), Block::new("second".into())];
        Ok(Reply::Window(Window { offset: 7, blocks })).encode()
    }

    #[test]
    fn blocks_cross_uncopied() {
        let frame = frame();
        let sent = frame.payload[1].as_ptr();
        let Ok(Reply::Window(window)) = Response::decode(frame).unwrap() else { panic!() };
        assert_eq!((window.end(), window.blocks[1].bytes().as_ptr()), (18, sent));
    }

    #[test]
    fn a_payload_that_was_changed_reordered_or_cut_is_refused() {
        for payload in [&["first", "secont"][..], &["second", "first"], &["first"]] {
            let payload = payload.iter().map(|text| Bytes::from(*text)).collect();
            assert!(Response::decode(Frame { payload, ..frame() }).is_none());
        }
    }

    #[test]
    fn a_header_that_is_cut_or_of_another_format_is_refused() {
        let header = frame().header;
        let later_format = [&[FORMAT + 1], &header[1..]].concat().into();
        for header in (0..header.len()).map(|len| header.slice(..len)).chain([later_format]) {
            assert!(Response::decode(Frame { header, ..frame() }).is_none());
        }
    }
}
