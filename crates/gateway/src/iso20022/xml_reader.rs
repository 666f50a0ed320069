//! Streams the messages of an XML document as flat blocks, whatever envelope wraps them.
//!
//! A *block* is a direct child of a message root, such as `GrpHdr` or `CdtTrfTxInf`. Elements are
//! matched by local name, so prefixes and message versions do not matter. Memory is bounded by the
//! size of one block. Document type declarations, and so entity definitions, are refused.

use std::io::BufRead;
use std::ops::Range;

use quick_xml::escape::resolve_xml_entity;
use quick_xml::events::{BytesRef, BytesStart, Event};
use quick_xml::{NsReader, XmlVersion};

use super::{IsoError, NAMESPACE_PREFIX};

const MAX_DEPTH: usize = 64;
const MAX_BLOCK_BYTES: usize = 1 << 20;

/// The supported message roots, and the message name to report if the namespace gives none.
const MESSAGE_ROOTS: [(&str, &str); 4] = [
    ("FIToFICstmrCdtTrf", "pacs.008.001.08"),
    ("FICdtTrf", "pacs.009.001.08"),
    ("FinInstnCdtTrf", "pacs.009.001.02"),
    ("FIToFIPmtStsReq", "pacs.028.001.03"),
];

/// The non-empty leaves of a block, by path from the block. `@Ccy` names that attribute.
#[derive(Default)]
pub(super) struct Block {
    pub(super) name: String,
    /// The concatenated paths and values.
    text: String,
    leaves: Vec<(Range<usize>, Range<usize>)>,
}

impl Block {
    /// Returns the values at the path `parent/child`, in document order. `parent` may be empty.
    pub(super) fn list_values<'a>(
        &'a self,
        parent: &str,
        child: &str,
    ) -> impl Iterator<Item = &'a str> {
        let length = parent.len() + usize::from(!parent.is_empty()) + child.len();
        let is_match = move |path: &str| path.starts_with(parent) && path.ends_with(child);
        (self.leaves.iter())
            .filter(move |(path, _)| path.len() == length && is_match(&self.text[path.clone()]))
            .map(|(_, value)| &self.text[value.clone()])
    }

    /// Returns whether any value lies below the path `parent/child`.
    pub(super) fn has_descendant(&self, parent: &str, child: &str) -> bool {
        (self.leaves.iter())
            .filter_map(|(path, _)| {
                self.text[path.clone()]
                    .strip_prefix(parent)?
                    .strip_prefix('/')
            })
            .any(|path| path.starts_with(child))
    }

    fn push_leaf(&mut self, path: &[&str], value: &str) {
        let start = self.text.len();
        self.text.extend(path.iter().copied());
        let middle = self.text.len();
        self.text.push_str(value);
        self.leaves.push((start..middle, middle..self.text.len()));
    }
}

pub(super) struct XmlReader<R> {
    reader: NsReader<R>,
    buffer: Vec<u8>,
    depth: usize,
}

/// The events that carry data, without their borrowed content.
enum Token {
    Start,
    End,
    EndOfDocument,
}

/// The most recent start tag, and the text since the most recent tag.
#[derive(Default)]
struct Element {
    name: String,
    currency: String,
    text: String,
}

impl<R: BufRead> XmlReader<R> {
    pub(super) fn new(input: R) -> Self {
        let mut reader = NsReader::from_reader(input);
        reader.config_mut().expand_empty_elements = true;
        Self {
            reader,
            buffer: Vec::new(),
            depth: 0,
        }
    }

    /// Advances into the next supported message, and returns its name, such as `pacs.008.001.08`.
    pub(super) fn find_message(&mut self) -> Result<Option<String>, IsoError> {
        let mut element = Element::default();
        let mut is_document_root = false;
        loop {
            match self.read_token(&mut element)? {
                Token::Start => {}
                Token::End => continue,
                Token::EndOfDocument => return Ok(None),
            }
            if let Some((_, default)) = MESSAGE_ROOTS.iter().find(|(root, _)| *root == element.name)
            {
                return Ok(Some(self.find_message_name(default)));
            }
            if is_document_root {
                return Err(IsoError::UnsupportedMessage(element.name));
            }
            is_document_root = element.name == "Document";
        }
    }

    /// Returns the version of the message `default` that a namespace in scope names.
    fn find_message_name(&self, default: &str) -> String {
        let message_type = &default[.."pacs.008".len()];
        (self.reader.resolver().bindings())
            .filter_map(|(_, namespace)| namespace.into_inner().strip_prefix(NAMESPACE_PREFIX))
            .find(|name| name.starts_with(message_type) && name.len() == default.len())
            .unwrap_or(default)
            .to_owned()
    }

    /// Reads the next block of the current message. Returns `false` at the end of the message.
    pub(super) fn read_block(&mut self, block: &mut Block) -> Result<bool, IsoError> {
        let mut element = Element::default();
        if !matches!(self.read_token(&mut element)?, Token::Start) {
            return Ok(false);
        }
        block.name.clone_from(&element.name);
        block.text.clear();
        block.leaves.clear();
        let block_depth = self.depth;
        let mut path = String::new();
        while self.depth >= block_depth {
            if let Token::Start = self.read_token(&mut element)? {
                path.extend([if path.is_empty() { "" } else { "/" }, &element.name]);
                if !element.currency.is_empty() {
                    block.push_leaf(&[&path, "/@Ccy"], element.currency.trim());
                }
            } else {
                if !element.text.trim().is_empty() {
                    block.push_leaf(&[&path], element.text.trim());
                }
                path.truncate(path.rfind('/').unwrap_or(0));
            }
            if block.text.len() + path.len() > MAX_BLOCK_BYTES {
                return Err(self.create_error(format_args!(
                    "{} exceeds {MAX_BLOCK_BYTES} bytes",
                    block.name
                )));
            }
        }
        Ok(true)
    }

    fn read_token(&mut self, element: &mut Element) -> Result<Token, IsoError> {
        element.text.clear();
        loop {
            self.buffer.clear();
            let result = match self.reader.read_event_into(&mut self.buffer) {
                Ok(Event::Start(tag)) => {
                    self.depth += 1;
                    match self.depth {
                        ..=MAX_DEPTH => copy_start_tag(&tag, element).map(|()| Some(Token::Start)),
                        _ => Err(format!(
                            "elements are nested deeper than {MAX_DEPTH} levels"
                        )),
                    }
                }
                Ok(Event::End(_)) => {
                    self.depth -= 1;
                    Ok(Some(Token::End))
                }
                Ok(Event::Eof) if self.depth == 0 => Ok(Some(Token::EndOfDocument)),
                Ok(Event::Eof) => Err("the document ends before its root element is closed".into()),
                Ok(Event::DocType(_)) => Err("a document type declaration is not allowed".into()),
                Ok(event) => append_text(&event, &mut element.text).map(|()| None),
                Err(quick_xml::Error::Encoding(_)) => {
                    Err("the text is not UTF-8, which ISO 20022 requires".into())
                }
                Err(error) => Err(error.to_string()),
            };
            if let Some(token) = result.map_err(|reason| self.create_error(reason))? {
                return Ok(token);
            }
        }
    }

    fn create_error(&self, reason: impl ToString) -> IsoError {
        IsoError::Xml {
            byte_offset: self.reader.buffer_position(),
            reason: reason.to_string(),
        }
    }
}

fn copy_start_tag(tag: &BytesStart, element: &mut Element) -> Result<(), String> {
    tag.local_name().into_inner().clone_into(&mut element.name);
    element.currency.clear();
    if let Some(attribute) = tag
        .try_get_attribute("Ccy")
        .map_err(|error| error.to_string())?
    {
        let value = attribute.normalized_value(XmlVersion::Implicit1_0);
        element
            .currency
            .push_str(&value.map_err(|error| error.to_string())?);
    }
    Ok(())
}

fn append_text(event: &Event, text: &mut String) -> Result<(), String> {
    match event {
        Event::Text(content) => text.push_str(&content.xml10_content()),
        Event::CData(content) => text.push_str(&content.xml10_content()),
        Event::GeneralRef(reference) => append_reference(reference, text)?,
        _ => {}
    }
    Ok(())
}

fn append_reference(reference: &BytesRef, text: &mut String) -> Result<(), String> {
    if let Some(character) = reference
        .resolve_char_ref()
        .map_err(|error| error.to_string())?
    {
        text.push(character);
    } else {
        let name = reference.xml10_content();
        text.push_str(resolve_xml_entity(&name).ok_or_else(|| format!("unknown entity &{name};"))?);
    }
    Ok(())
}
