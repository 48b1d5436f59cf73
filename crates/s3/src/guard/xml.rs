//! Refusing XML that `s3s` would take for something other than what it says.

use quick_xml::Reader;
use quick_xml::events::{BytesDecl, Event};
use s3s::{S3Error, S3Result, s3_error};

/// More than any request needs.
const MAX_DEPTH: usize = 16;

/// Lists and their items. `s3s` skips all else in them, and so would erase tags that are misspelled.
const LISTS: [(&str, &str); 2] = [("TagSet", "Tag"), ("AccessControlList", "Grant")];

/// `s3s` reads only their leading digits, and so would take `5e3` for 5.
const NUMBERS: [&str; 3] = ["MaxAgeSeconds", "PartNumber", "Size"];

/// Whether the elements are those of the operation is left to `s3s`.
pub fn check(xml: &[u8]) -> S3Result<()> {
    let mut reader = Reader::from_reader(xml);
    reader.config_mut().expand_empty_elements = true;
    // For each open element, the list that it is, if any.
    let mut open: Vec<Option<(&str, &str)>> = Vec::new();
    loop {
        match (reader.read_event().map_err(|_| malformed())?, open.last().copied().flatten()) {
            (Event::Eof, _) => return Ok(()),
            (Event::Decl(declaration), _) => check_encoding(&declaration, xml)?,
            // `s3s` skips these, and so would delete `a` for the key `a<![CDATA[b]]>`.
            (Event::CData(_), _) => {
                return Err(s3_error!(NotImplemented, "CDATA is not implemented; escape instead"));
            }
            (Event::Start(start), Some(list)) if start.name().as_ref() != list.1.as_bytes() => {
                return Err(not_an_item(list));
            }
            (Event::Text(text), Some(list)) if !text.trim_ascii().is_empty() => {
                return Err(not_an_item(list));
            }
            (Event::Start(_), _) if open.len() == MAX_DEPTH => return Err(malformed()),
            (Event::Start(start), _) => {
                let is_named = |name: &str| start.name().as_ref() == name.as_bytes();
                match NUMBERS.into_iter().find(|name| is_named(name)) {
                    Some(name) => read_number(&mut reader, name)?,
                    None => open.push(LISTS.into_iter().find(|(name, _)| is_named(name))),
                }
            }
            (Event::End(_), _) => drop(open.pop()),
            _ => {}
        }
    }
}

/// `s3s` reads everything as UTF-8, and so would delete `é` for the Latin-1 key `Ã©`.
fn check_encoding(declaration: &BytesDecl<'_>, xml: &[u8]) -> S3Result<()> {
    let Some(encoding) = declaration.encoding() else { return Ok(()) };
    match &encoding.map_err(|_| malformed())?.to_ascii_lowercase()[..] {
        b"utf-8" | b"utf8" => Ok(()),
        b"us-ascii" | b"ascii" | b"iso-8859-1" if xml.is_ascii() => Ok(()),
        _ => Err(s3_error!(NotImplemented, "this encoding is not implemented; send XML as UTF-8")),
    }
}

/// Reads to the end of the element `name`, which has just begun.
fn read_number(reader: &mut Reader<&[u8]>, name: &str) -> S3Result<()> {
    let is_whole = |text: &[u8]| str::from_utf8(text).is_ok_and(|it| it.parse::<i64>().is_ok());
    match (reader.read_event(), reader.read_event()) {
        (Ok(Event::Text(text)), Ok(Event::End(_))) if is_whole(text.trim_ascii()) => Ok(()),
        _ => Err(s3_error!(MalformedXML, "{name} must be a whole number")),
    }
}

fn not_an_item((list, item): (&str, &str)) -> S3Error {
    s3_error!(MalformedXML, "{list} may hold only {item} elements")
}

fn malformed() -> S3Error {
    s3_error!(MalformedXML, "the XML is not well formed, or is nested too deeply")
}
