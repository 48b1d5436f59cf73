//! The body of a browser's upload: some fields and then a file, as `multipart/form-data`.
//!
//! A put must know its length before it begins, and a form does not say how long its file is. So a
//! short form is read whole. In a long one the file must come last, which gives its length away.

use std::collections::BTreeMap;

use bytes::{Bytes, BytesMut};
use futures::{StreamExt, TryStreamExt, stream};
use memchr::memmem;
use s3s::{S3Error, S3Result, s3_error};

use super::Source;

/// S3's limit on what precedes the file.
pub const MAX_FIELDS_BYTES: usize = 20 * 1024;

/// What follows the boundary after the last field.
const ENDING: &[u8] = b"--\r\n";

/// By their names in lower case.
pub type Fields = BTreeMap<String, String>;

/// A form that has been read up to the first byte of its file.
pub struct Form {
    pub fields: Fields,
    pub filename: String,
    pub rest: Rest,
}

/// The file, and whatever follows it.
pub struct Rest {
    pub source: Source,
    pub size_bytes: u64,
    pub boundary: Boundary,
}

/// What ends a field: a line break, two dashes, and the text that `Content-Type` gave.
pub struct Boundary(Vec<u8>);

impl Boundary {
    /// The one that a request's `Content-Type` names.
    pub fn in_content_type(content_type: &str) -> S3Result<Self> {
        let is_form = content_type.to_ascii_lowercase().starts_with("multipart/form-data");
        match parameter(content_type, "boundary") {
            Some(text) if is_form && (1..=70).contains(&text.len()) => {
                Ok(Self(format!("\r\n--{text}").into()))
            }
            _ => Err(s3_error!(RequestIsNotMultiPartContent, "send multipart/form-data")),
        }
    }

    /// The file, out of all of a form's [`Rest`]. As in S3, the fields after it mean nothing, and a
    /// second file is refused.
    pub fn file_in(&self, rest: &Bytes) -> S3Result<Bytes> {
        let is_closed = rest.trim_ascii_end().ends_with(&[&self.0[..], b"--"].concat());
        let end = memmem::find(rest, &self.0).filter(|_| is_closed);
        let end = end.ok_or_else(malformed)?;
        let mut starts = memmem::find_iter(&rest[end..], &self.0).map(|at| end + at).peekable();
        while let (Some(start), Some(&next)) = (starts.next(), starts.peek()) {
            let field = &rest[start..next];
            let head = &field[..memmem::find(field, b"\r\n\r\n").unwrap_or(field.len())];
            if parameter(disposition(&String::from_utf8_lossy(head)), "filename")
                .is_some_and(|name| !name.is_empty())
            {
                return Err(s3_error!(InvalidArgument, "a form takes exactly one file"));
            }
        }
        Ok(rest.slice(..end))
    }
}

impl Form {
    /// Reads the fields, out of a body of `size_bytes`.
    pub async fn read(mut source: Source, size_bytes: u64, boundary: Boundary) -> S3Result<Self> {
        // With this the first boundary is like the others.
        let mut start = BytesMut::from("\r\n");
        let mut is_read = false;
        while !is_read && start.len() < MAX_FIELDS_BYTES {
            let piece = source.try_next().await?;
            is_read = piece.is_none();
            start.extend_from_slice(&piece.unwrap_or_default());
        }
        let start = start.freeze();
        let mut unread = &start[..start.len().min(MAX_FIELDS_BYTES)];
        let limit = unread.len();
        let mut take_until = |end: &[u8]| {
            let Some(at) = memmem::find(unread, end) else {
                return Err(match limit {
                    MAX_FIELDS_BYTES => s3_error!(
                        MaxPostPreDataLengthExceededError,
                        "the fields before the file must be within 20 KiB"
                    ),
                    _ => s3_error!(InvalidArgument, "the form needs a field named file"),
                });
            };
            let text = str::from_utf8(&unread[..at]).map_err(|_| malformed())?;
            unread = &unread[at + end.len()..];
            Ok(text)
        };
        take_until(&boundary.0)?;
        let mut fields = Fields::new();
        let filename = loop {
            let disposition = disposition(take_until(b"\r\n\r\n")?);
            let name = parameter(disposition, "name").ok_or_else(malformed)?.to_ascii_lowercase();
            if name == "file" {
                let path = parameter(disposition, "filename").unwrap_or_default();
                break last_segment(path);
            }
            if fields.insert(name, take_until(&boundary.0)?.to_owned()).is_some() {
                return Err(s3_error!(InvalidArgument, "the form repeats a field"));
            }
        };
        let offset = limit - unread.len();
        let source = stream::iter([Ok(start.slice(offset..))]).chain(source).boxed();
        let size_bytes = (size_bytes + 2).checked_sub(offset as u64).ok_or_else(malformed)?;
        Ok(Self { fields, filename, rest: Rest { source, size_bytes, boundary } })
    }
}

impl Rest {
    /// The file and its length, if it is the last field. If not, its stream ends with an error.
    pub fn into_last_file(self) -> S3Result<(Source, u64)> {
        let ending = [&self.boundary.0[..], ENDING].concat();
        let file_bytes = self.size_bytes.checked_sub(ending.len() as u64).ok_or_else(malformed)?;
        let start = (self, file_bytes, Vec::new());
        let pieces =
            stream::try_unfold(start, move |(mut rest, due_bytes, mut recent)| async move {
                let Some(mut piece) = rest.source.try_next().await? else {
                    let ending = [&rest.boundary.0[..], ENDING].concat();
                    return recent.ends_with(&ending).then_some(None).ok_or_else(not_last);
                };
                let after =
                    piece.split_off(piece.len().min(due_bytes.try_into().unwrap_or(usize::MAX)));
                // A boundary may lie across two pieces.
                recent.drain(..recent.len().saturating_sub(rest.boundary.0.len() + ENDING.len()));
                recent.extend_from_slice(&piece);
                if !piece.is_empty() && memmem::find(&recent, &rest.boundary.0).is_some() {
                    return Err(not_last());
                }
                recent.extend_from_slice(&after);
                let due_bytes = due_bytes - piece.len() as u64;
                Ok(Some((piece, (rest, due_bytes, recent))))
            });
        Ok((pieces.boxed(), file_bytes))
    }
}

/// The line of a field's head that names it.
fn disposition(head: &str) -> &str {
    let is_it = |line: &&str| line.to_ascii_lowercase().starts_with("content-disposition:");
    head.lines().find(is_it).unwrap_or_default()
}

/// The value of `name` in the likes of `form-data; name="file"; filename="a;b"`.
fn parameter<'a>(header: &'a str, name: &str) -> Option<&'a str> {
    let mut rest = header;
    loop {
        let (found, after) = rest.split_once(';')?.1.split_once('=')?;
        let (value, after) = match after.strip_prefix('"') {
            Some(quoted) => quoted.split_at(closing_quote(quoted)?),
            None => after.split_at(after.find(';').unwrap_or(after.len())),
        };
        if found.trim().eq_ignore_ascii_case(name) {
            return Some(value);
        }
        rest = after;
    }
}

/// Some clients write a quote as `\"`, and browsers leave a backslash as it is, even at the end.
fn closing_quote(quoted: &str) -> Option<usize> {
    let mut is_escaped = false;
    let unescaped = quoted.find(|it| {
        let was_escaped = is_escaped;
        is_escaped = it == '\\' && !was_escaped;
        it == '"' && !was_escaped
    });
    unescaped.or_else(|| quoted.rfind('"'))
}

/// A file's name, without the folders that some browsers put before it.
fn last_segment(path: &str) -> String {
    path.replace("\\\"", "\"").rsplit(['/', '\\']).next().unwrap_or_default().to_owned()
}

fn malformed() -> S3Error {
    s3_error!(MalformedPOSTRequest, "the body is not well-formed multipart/form-data")
}

fn not_last() -> S3Error {
    s3_error!(MalformedPOSTRequest, "in a form this long, the file must be the last field")
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;
    use proptest::prelude::*;

    use super::*;

    const HEAD: &str = "--b\r\nContent-Disposition: form-data; name=Key\r\n\r\nk\r\n\
        --b\r\ncontent-disposition: form-data; filename=\"C:\\a; name=b\"; name=\"file\"\r\n\r\n";

    /// The file as a short form gives it, and as a long one does.
    fn files(body: &[u8], piece_bytes: usize) -> [Option<Vec<u8>>; 2] {
        let rest = || {
            let pieces: Vec<_> = body.chunks(piece_bytes).map(Bytes::copy_from_slice).collect();
            let boundary = Boundary::in_content_type("multipart/form-data; boundary=b").unwrap();
            let source = stream::iter(pieces).map(Ok).boxed();
            Some(block_on(Form::read(source, body.len() as u64, boundary)).ok()?.rest)
        };
        let all = |source: Source| Some(block_on(source.try_collect::<Vec<_>>()).ok()?.concat());
        let short = || {
            let Rest { source, boundary, .. } = rest()?;
            Some(boundary.file_in(&all(source)?.into()).ok()?.to_vec())
        };
        [short(), rest().and_then(|rest| all(rest.into_last_file().ok()?.0))]
    }

    proptest! {
        #[test]
        fn a_file_is_what_precedes_the_first_boundary_or_the_form_is_refused(
            scraps in "(\r\n|\r\n--b|--|b|x){0,8}",
            piece_bytes in 1..40usize,
        ) {
            // Long enough for its end to come in pieces.
            let inside = "x".repeat(MAX_FIELDS_BYTES) + &scraps;
            let file = inside.split("\r\n--b").next().unwrap();
            let [short, long] = files(format!("{HEAD}{inside}\r\n--b--\r\n").as_bytes(), piece_bytes);
            prop_assert!(short == Some(file.into()));
            prop_assert!(long == (file == inside).then(|| file.into()));
        }

        #[test]
        fn no_body_causes_a_panic(
            body in "(--b|\r\n|--|é|\"|;|=|name=file|name=a|Content-Disposition:;){0,20}",
        ) {
            files(body.as_bytes(), 3);
        }
    }

    #[test]
    fn a_file_name_keeps_its_escaped_quotes_and_loses_its_folders() {
        for (sent, name) in [
            (r#"7\" single.jpg"#, r#"7" single.jpg"#),
            (r#"C:\\a\\\"b\"; name=\"c\""#, r#""b"; name="c""#),
            (r"C:\photos\cat.jpg", "cat.jpg"),
            (r"folder\", ""),
        ] {
            let header = format!(r#"form-data; name="file"; filename="{sent}""#);
            assert_eq!(last_segment(parameter(&header, "filename").unwrap()), name);
        }
    }

    #[test]
    fn a_form_that_is_cut_short_has_no_file() {
        let body = format!("{HEAD}file\r\n--b--");
        for length in 0..body.len() {
            assert_eq!(files(&body.as_bytes()[..length], 5), [None, None], "{length}");
        }
    }
}
