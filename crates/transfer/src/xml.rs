//! S3's XML answers as trees. Unlike `serde`, this keeps the order of elements with different names,
//! and the spaces around a key.

use anyhow::{Context, Result, bail, ensure};
use quick_xml::events::Event;

const MAX_DEPTH: usize = 16;

#[derive(Default)]
pub struct Element {
    pub name: String,
    text: String,
    pub children: Vec<Element>,
}

impl Element {
    pub fn parse(document: &[u8]) -> Result<Self> {
        let mut reader = quick_xml::Reader::from_str(str::from_utf8(document)?);
        reader.config_mut().expand_empty_elements = true;
        let mut open: Vec<Self> = Vec::new();
        loop {
            match (reader.read_event()?, open.last_mut()) {
                (Event::Start(tag), _) => {
                    ensure!(open.len() < MAX_DEPTH, "it is nested too deeply");
                    let name = str::from_utf8(tag.local_name().into_inner())?.into();
                    open.push(Self { name, ..Self::default() });
                }
                (Event::Text(text), Some(element)) => element.text += &text.decode()?,
                (Event::CData(text), Some(element)) => element.text += &text.decode()?,
                (Event::GeneralRef(name), Some(element)) => {
                    element.text += &quick_xml::escape::unescape(&format!("&{};", name.decode()?))?;
                }
                (Event::End(_), _) => {
                    let element = open.pop().context("it is not XML")?;
                    let Some(parent) = open.last_mut() else { return Ok(element) };
                    parent.children.push(element);
                }
                (Event::Eof, _) => bail!("it is not a whole XML document"),
                _ => {}
            }
        }
    }

    pub fn all(&self, name: &'static str) -> impl Iterator<Item = &Self> {
        self.children.iter().filter(move |child| child.name == name)
    }

    /// The text of the first child with this name. Empty if there is none.
    pub fn text(&self, name: &'static str) -> &str {
        self.all(name).next().map_or("", |child| &child.text)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_keeps_its_spaces_and_a_cut_document_is_refused() {
        let document = b"<?xml version=\"1.0\"?>\n<A><Key> a &amp;&#xA; </Key><B/></A>";
        assert_eq!(Element::parse(document).unwrap().text("Key"), " a &\n ");
        for length in 0..document.len() {
            assert!(Element::parse(&document[..length]).is_err());
        }
    }
}
