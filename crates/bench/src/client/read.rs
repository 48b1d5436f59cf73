//! Gets, heads and listings. Bytes are checked as they come, so that wrong ones count even if the
//! connection is then cut.

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use super::sign::escape;
use super::versions::version_query;
use super::{Cause, Client, Failure, Request, element};
use crate::object::Value;

/// What a read showed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Seen {
    Absent,
    /// A value that was put under this key, with every byte right. It may still be out of date.
    Intact(Value),
    /// Something that was never put under this key.
    Corrupt(String),
}

impl Client {
    /// Reads a whole object, and notes when its first byte came.
    pub async fn get(&mut self, key: u64) -> Result<(Seen, Instant), Failure> {
        self.get_with(key, "").await
    }

    pub async fn get_version(&mut self, key: u64, id: &str) -> Result<Seen, Failure> {
        Ok(self.get_with(key, &version_query(id)).await?.0)
    }

    async fn get_with(&mut self, key: u64, query: &str) -> Result<(Seen, Instant), Failure> {
        let setup = Arc::clone(&self.setup);
        let request = Request { query, ..Request::new("GET", Some(key)) };
        let Some((_, connection)) = found(self.exchange(request).await)? else {
            return Ok((Seen::Absent, Instant::now()));
        };
        let (mut first_byte, mut first_word, mut offset) = (None, [0; 8], 0);
        let mut claimed = None;
        while let Some(piece) = connection.next_piece().await? {
            let first_byte = *first_byte.get_or_insert_with(Instant::now);
            let word = first_word.iter_mut().skip(offset as usize).zip(piece);
            word.for_each(|(slot, byte)| *slot = *byte);
            let end = offset + piece.len() as u64;
            if end >= 8 {
                let value =
                    *claimed.get_or_insert_with(|| setup.namespace.identify(key, first_word));
                let body = setup.namespace.body(key, value);
                if let Some(at) = body.first_difference(offset, piece) {
                    return Ok((wrong_byte(at, value), first_byte));
                }
            }
            offset = end;
        }
        let seen = match claimed {
            Some(value) if value.size_bytes == offset => Seen::Intact(value),
            _ => Seen::Corrupt(format!("{offset} bytes came, which begin like {claimed:?}")),
        };
        Ok((seen, first_byte.unwrap_or_else(Instant::now)))
    }

    /// Reads the bytes in `range`. Here and below, `by_size` finds the value put with a given size.
    pub async fn get_range(
        &mut self,
        key: u64,
        range: Range<u64>,
        by_size: impl Fn(u64) -> Option<Value>,
    ) -> Result<Seen, Failure> {
        let setup = Arc::clone(&self.setup);
        let request = Request { range: Some(range.clone()), ..Request::new("GET", Some(key)) };
        let Some((head, connection)) = found(self.exchange(request).await)? else {
            return Ok(Seen::Absent);
        };
        let stated = head.content_range.unwrap_or_default();
        let size = stated.rsplit_once('/').and_then(|(_, size)| size.parse().ok());
        let Some(value) = size.and_then(by_size) else {
            return Ok(Seen::Corrupt(format!("no value fits the range `{stated}`")));
        };
        let (body, mut offset) = (setup.namespace.body(key, value), range.start);
        while let Some(piece) = connection.next_piece().await? {
            if let Some(at) = body.first_difference(offset, piece) {
                return Ok(wrong_byte(at, value));
            }
            offset += piece.len() as u64;
        }
        if offset != range.end.min(value.size_bytes) {
            return Ok(Seen::Corrupt(format!(
                "the range {range:?} of {value:?} ended at {offset}"
            )));
        }
        if stated != format!("bytes {}-{}/{}", range.start, offset - 1, value.size_bytes) {
            return Ok(Seen::Corrupt(format!("the range {range:?} came as `{stated}`")));
        }
        Ok(Seen::Intact(value))
    }

    pub async fn head(
        &mut self,
        key: u64,
        by_size: impl Fn(u64) -> Option<Value>,
    ) -> Result<Seen, Failure> {
        let answer = found(self.exchange(Request::new("HEAD", Some(key))).await)?;
        Ok(answer.map_or(Seen::Absent, |(head, _)| sized(head.content_length.and_then(by_size))))
    }

    /// Looks for the key in a listing.
    pub async fn list(
        &mut self,
        key: u64,
        by_size: impl Fn(u64) -> Option<Value>,
    ) -> Result<Seen, Failure> {
        let name = self.setup.namespace.name(key);
        let query = &format!("list-type=2&prefix={}", escape(&name));
        let (_, listing) = self.call(Request { query, ..Request::new("GET", None) }).await?;
        self.etag = element(&listing, "ETag").map(Into::into);
        Ok(match element(&listing, "Key") {
            None if element(&listing, "IsTruncated") == Some("false") => Seen::Absent,
            None => return Err(Cause::Malformed("an empty listing that goes on").into()),
            Some(listed) if listed != name => Seen::Corrupt(format!("{listed} was listed instead")),
            // No name begins with another.
            Some(_) if listing.matches("<Key>").count() > 1 => {
                Seen::Corrupt("a second key was listed".into())
            }
            Some(_) => {
                sized(element(&listing, "Size").and_then(|size| by_size(size.parse().ok()?)))
            }
        })
    }
}

/// Tells a missing key from a failure. The answer to a head has no body, and so no code.
fn found<T>(answer: Result<T, Failure>) -> Result<Option<T>, Failure> {
    match answer {
        Err(Failure { cause: Cause::Status { status: 404, code }, .. })
            if matches!(&*code, "NoSuchKey" | "NoSuchVersion" | "") =>
        {
            Ok(None)
        }
        answer => answer.map(Some),
    }
}

fn sized(value: Option<Value>) -> Seen {
    value.map_or_else(|| Seen::Corrupt("no value of that size was put".into()), Seen::Intact)
}

fn wrong_byte(offset: u64, value: Value) -> Seen {
    Seen::Corrupt(format!("byte {offset} is not that of {value:?}"))
}
