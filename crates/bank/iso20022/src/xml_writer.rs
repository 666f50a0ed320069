//! Writes an ISO 20022 document by element paths. Text is always escaped.

use std::fmt::Display;
use std::io::{self, Write};

use heronfield_formats::time::format_time;
use heronfield_protocol::{Currency, OperationId, Timestamp};
use quick_xml::Writer;
use quick_xml::events::{BytesDecl, BytesEnd, BytesStart, BytesText, Event};
use uuid::{Uuid, Variant, Version};

use super::NAMESPACE_PREFIX;
use super::element::Element;

/// The length of the schemas' `Max35Text`.
pub(super) const MAX_IDENTIFIER_LENGTH: usize = 35;

pub(super) struct XmlWriter<W>(Writer<W>);

impl<W: Write> XmlWriter<W> {
    /// Writes the declaration and opens `Document` in the namespace of `message_name`.
    pub(super) fn start_document(output: W, message_name: &str) -> io::Result<Self> {
        let mut writer = Writer::new_with_indent(output, ' ', 1);
        writer.write_event(Event::Decl(BytesDecl::new("1.0", Some("UTF-8"), None)))?;
        let namespace = format!("{NAMESPACE_PREFIX}{message_name}");
        let tag = BytesStart::new("Document").with_attributes([("xmlns", namespace.as_str())]);
        writer.write_event(Event::Start(tag))?;
        Ok(Self(writer))
    }

    pub(super) fn start_fragment(output: W) -> Self {
        Self(Writer::new(output))
    }

    pub(super) fn finish_document(&mut self) -> io::Result<()> {
        self.close_path("Document")?;
        self.0.get_mut().write_all(b"\n")
    }

    pub(super) fn get_output(&mut self) -> &mut W {
        self.0.get_mut()
    }

    /// Opens the nested elements of `path`, such as `NtryDtls/TxDtls`.
    pub(super) fn open_path(&mut self, path: &str) -> io::Result<()> {
        path.split('/')
            .try_for_each(|name| self.0.write_event(Event::Start(BytesStart::new(name))))
    }

    pub(super) fn close_path(&mut self, path: &str) -> io::Result<()> {
        path.rsplit('/')
            .try_for_each(|name| self.0.write_event(Event::End(BytesEnd::new(name))))
    }

    /// Writes a value that the program formatted.
    pub(super) fn write_value(&mut self, path: &str, value: impl Display) -> io::Result<()> {
        self.open_path(path)?;
        self.0
            .write_event(Event::Text(BytesText::new(&value.to_string())))?;
        self.close_path(path)
    }

    /// Writes a user's text, unless it is empty. The schemas limit the length.
    pub(super) fn write_text(
        &mut self,
        path: &str,
        text: &str,
        max_length: usize,
    ) -> io::Result<()> {
        let text = String::from_iter(text.chars().take(max_length).map(replace_control));
        if text.is_empty() {
            Ok(())
        } else {
            self.write_value(path, text)
        }
    }

    /// Writes `element`, whose names are valid.
    pub(super) fn write_element(&mut self, element: &Element) -> io::Result<()> {
        let clean_text = |text: &str| {
            let keep_line_breaks = |character| match character {
                '\t' | '\n' => character,
                _ => replace_control(character),
            };
            String::from_iter(text.chars().map(keep_line_breaks))
        };
        let mut tag = BytesStart::new(&*element.name);
        for child in &element.children {
            if let Some(name) = child.name.strip_prefix('@') {
                tag.push_attribute((name, &*clean_text(&child.text)));
            }
        }
        self.0.write_event(Event::Start(tag))?;
        let mut children = element
            .children
            .iter()
            .filter(|child| !child.name.starts_with('@'))
            .peekable();
        if !element.text.is_empty() || children.peek().is_none() {
            self.0
                .write_event(Event::Text(BytesText::new(&clean_text(&element.text))))?;
        }
        children.try_for_each(|child| self.write_element(child))?;
        self.0
            .write_event(Event::End(BytesEnd::new(&*element.name)))
    }

    pub(super) fn write_amount(
        &mut self,
        name: &str,
        currency: Currency,
        decimal: &str,
    ) -> io::Result<()> {
        let element = self
            .0
            .create_element(name)
            .with_attribute(("Ccy", currency.as_str()));
        element
            .write_text_content(BytesText::new(decimal))
            .map(drop)
    }

    pub(super) fn write_direction(&mut self, is_debit: bool) -> io::Result<()> {
        self.write_value("CdtDbtInd", if is_debit { "DBIT" } else { "CRDT" })
    }

    /// Writes a `GrpHdr` with a new message id and the current time.
    pub(super) fn write_group_header(&mut self) -> io::Result<()> {
        self.open_path("GrpHdr")?;
        self.write_value("MsgId", Uuid::new_v4().simple())?;
        self.write_value("CreDtTm", format_time(Timestamp::read_clock()))?;
        self.close_path("GrpHdr")
    }

    /// Writes `id` if the schemas allow it.
    pub(super) fn write_uetr(&mut self, path: &str, id: OperationId) -> io::Result<()> {
        match is_valid_uetr(id) {
            true => self.write_value(path, id),
            false => Ok(()),
        }
    }
}

/// XML 1.0 cannot represent control characters.
fn replace_control(character: char) -> char {
    match character {
        ..' ' | '\u{fffe}' | '\u{ffff}' => ' ',
        _ => character,
    }
}

/// Returns whether `id` is a UUIDv4, the only kind of UETR that the schemas allow.
pub(super) fn is_valid_uetr(id: OperationId) -> bool {
    let uuid = Uuid::from(id);
    (uuid.get_version(), uuid.get_variant()) == (Some(Version::Random), Variant::RFC4122)
}
