//! Reads XML as a stream of tags, with bounded memory.
//!
//! Document type declarations, and so entity definitions, are refused.

use std::io::{BufRead, Take};

use heronfield_formats::text::Quoted;
use quick_xml::escape::resolve_xml_entity;
use quick_xml::events::{BytesRef, BytesStart, Event};
use quick_xml::name::{NamespaceResolver, ResolveResult};
use quick_xml::{NsReader, XmlVersion};

use super::IsoError;
use super::envelope::find_header_term;

const MAX_DEPTH: usize = 64;
/// The limit on one tag, one comment, and the text between two tags.
const MAX_NODE_BYTES: usize = 1 << 20;
/// Local names of attributes that do not change the meaning of their element.
const NEUTRAL_ATTRIBUTES: [&str; 5] = [
    "schemaLocation",
    "noNamespaceSchemaLocation",
    "type",
    "lang",
    "Id",
];

pub(super) struct XmlReader<R> {
    reader: NsReader<Take<R>>,
    buffer: Vec<u8>,
    /// The number of open elements.
    pub(super) depth: usize,
    /// The most recent start tag.
    pub(super) tag: StartTag,
    /// The text between the two most recent tags.
    pub(super) text: String,
}

#[derive(PartialEq, Eq)]
pub(super) enum Token {
    Start,
    End,
    EndOfDocument,
}

#[derive(Default)]
pub(super) struct StartTag {
    /// The local name.
    pub(super) name: String,
    /// Empty if the element is in no namespace.
    pub(super) namespace: String,
    /// The value of the attribute `Ccy`.
    pub(super) currency: Option<String>,
    /// Whether `xsi:nil` declares that the element has no value.
    pub(super) is_nil: bool,
    /// The name of any other attribute that is not neutral.
    pub(super) unknown_attribute: Option<String>,
    /// The local name, after `@`, and the value of each such attribute.
    pub(super) attributes: Vec<(String, String)>,
    /// The attributes that state a term of an application header, as its name and value.
    pub(super) header_attributes: Vec<(String, String)>,
}

impl<R: BufRead> XmlReader<R> {
    pub(super) fn new(input: R) -> Self {
        let mut reader = NsReader::from_reader(input.take(0));
        reader.config_mut().expand_empty_elements = true;
        Self {
            reader,
            buffer: Vec::new(),
            depth: 0,
            tag: StartTag::default(),
            text: String::new(),
        }
    }

    /// Returns the namespaces that are in scope.
    pub(super) fn list_namespaces(&self) -> impl Iterator<Item = &str> {
        self.reader
            .resolver()
            .bindings()
            .map(|(_, namespace)| namespace.into_inner())
    }

    pub(super) fn read_token(&mut self) -> Result<Token, IsoError> {
        self.text.clear();
        loop {
            // The parser buffers a whole node, so the limit must apply to its input.
            self.reader.get_mut().set_limit(MAX_NODE_BYTES as u64 + 1);
            let result = self.read_event();
            if self.reader.get_mut().limit() == 0 || self.text.len() > MAX_NODE_BYTES {
                return Err(self.create_error(format_args!(
                    "a text, tag or comment exceeds {MAX_NODE_BYTES} bytes"
                )));
            }
            if let Some(token) = result.map_err(|reason| self.create_error(reason))? {
                return Ok(token);
            }
        }
    }

    fn read_event(&mut self) -> Result<Option<Token>, String> {
        self.buffer.clear();
        match self.reader.read_event_into(&mut self.buffer) {
            Ok(Event::Start(_)) if self.depth == MAX_DEPTH => Err(format!(
                "elements are nested deeper than {MAX_DEPTH} levels"
            )),
            Ok(Event::Start(tag)) => {
                self.depth += 1;
                self.tag
                    .copy_tag(&tag, self.reader.resolver())
                    .map_err(|error| format!("element {}: {error}", Quoted(&self.tag.name)))?;
                Ok(Some(Token::Start))
            }
            Ok(Event::End(_)) => {
                self.depth -= 1;
                Ok(Some(Token::End))
            }
            Ok(Event::Eof) if self.depth == 0 => Ok(Some(Token::EndOfDocument)),
            Ok(Event::Eof) => Err("the document ends before its root element is closed".into()),
            Ok(Event::DocType(_)) => Err("a document type declaration is not allowed".into()),
            Ok(event) => {
                append_text(&event, &mut self.text)?;
                Ok(None)
            }
            Err(quick_xml::Error::Encoding(_)) => {
                Err("the text is not UTF-8, which ISO 20022 requires".into())
            }
            Err(error) => Err(error.to_string()),
        }
    }

    pub(super) fn create_error(&self, reason: impl ToString) -> IsoError {
        IsoError::Xml {
            byte_offset: self.reader.buffer_position(),
            reason: reason.to_string(),
        }
    }
}

impl StartTag {
    fn copy_tag(
        &mut self,
        tag: &BytesStart,
        resolver: &NamespaceResolver,
    ) -> Result<(), Box<dyn std::error::Error>> {
        let (namespace, name) = resolver.resolve_element(tag.name());
        name.into_inner().clone_into(&mut self.name);
        self.namespace.clear();
        match namespace {
            ResolveResult::Bound(namespace) => self.namespace.push_str(namespace.into_inner()),
            ResolveResult::Unknown(prefix) => self.namespace.push_str(&prefix),
            ResolveResult::Unbound => {}
        }
        (self.currency, self.is_nil, self.unknown_attribute) = (None, false, None);
        self.header_attributes.clear();
        self.attributes.clear();
        for attribute in tag.attributes() {
            let attribute = attribute.map_err(|error| format!("{error} in {}", Quoted(tag)))?;
            let value = attribute.normalized_value(XmlVersion::Implicit1_0)?;
            let key = attribute.key;
            match (key.into_inner(), key.local_name().into_inner()) {
                _ if key.as_namespace_binding().is_some() => {}
                ("Ccy", _) => self.currency = Some(value.trim().to_owned()),
                (_, "nil") => self.is_nil = !matches!(value.trim(), "false" | "0"),
                (_, local_name) if NEUTRAL_ATTRIBUTES.contains(&local_name) => {}
                (name, local_name) => {
                    self.unknown_attribute = Some(name.to_owned());
                    self.attributes
                        .push((format!("@{local_name}"), value.to_string()));
                    let term = find_header_term(local_name, value.trim());
                    self.header_attributes
                        .extend(term.map(|term| (term.into(), value.trim().into())));
                }
            }
        }
        Ok(())
    }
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
