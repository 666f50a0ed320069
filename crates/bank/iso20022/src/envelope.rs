//! Finds the messages of a document and their application headers, whatever envelope wraps them.
//!
//! The envelope's own elements are skipped, but never one that belongs to a message.

mod early_versions;

use std::io::BufRead;

use heronfield_formats::text::Quoted;

use self::early_versions::upgrade_element;
use super::block::Block;
use super::conditions::{find_unsupported_header, is_advice};
use super::schema::{
    APPLICATION_HEADER, Children, Content, MESSAGE_ROOTS, is_header_term, is_message_part,
};
use super::xml_reader::{Token, XmlReader};
use super::{IsoError, NAMESPACE_PREFIX};

/// The ISO 20022 business areas whose messages move, return, cancel or report money.
const PAYMENT_AREAS: [&str; 3] = ["pacs.", "camt.", "pain."];
/// Each payment has the conditions of all of them.
const MAX_HEADER_TERM_COUNT: usize = 16;

pub(super) struct MessageReader<R> {
    reader: XmlReader<R>,
    /// The `AppHdr` of the current message. It is empty if the message has none.
    application_header: ScopedHeader,
    /// The children of an application header that are elsewhere in the envelope, as in a header with
    /// another name. Each has its own scope.
    header_terms: Vec<ScopedHeader>,
    /// The namespace of the current message's first block. Bulk files put the root in their own.
    namespace: Option<String>,
    /// The depth of the children of the current message's root.
    message_depth: usize,
    /// Whether that root is named after its message.
    is_early_version: bool,
    /// The number of start and end tags of [`Content::Container`] elements so far.
    pub(super) container_boundary_count: usize,
    previous_message: Option<PreviousMessage>,
    /// Describes the first header that may belong to the message before it.
    misplaced_header: Option<String>,
    /// The headers of the current message that may also belong to the previous one.
    pub(super) ambiguous_headers: Vec<Block>,
}

struct PreviousMessage {
    /// The depth of the innermost element that contains this message and the reader's position.
    shared_depth: usize,
    /// The depth of the application header that directly precedes this message. An inherited one has none.
    application_header_depth: Option<usize>,
    /// The same for the innermost header term.
    header_term_depth: Option<usize>,
}

/// A header applies to the messages in the innermost element that contains it and its first message.
#[derive(Default)]
struct ScopedHeader {
    block: Block,
    depth: usize,
    is_awaiting_message: bool,
    /// [`PreviousMessage::shared_depth`] at this header, unless no message precedes it.
    previous_depth: Option<usize>,
}

impl ScopedHeader {
    /// `depth` is that after an end tag. Returns whether the header still applies.
    fn update_scope(&mut self, depth: usize) -> bool {
        let is_in_scope = self.is_awaiting_message || depth >= self.depth;
        self.depth = self.depth.min(depth);
        is_in_scope
    }

    /// Returns the depth of a header that no message has followed yet.
    fn get_pending_depth(&self) -> Option<usize> {
        self.is_awaiting_message.then_some(self.depth)
    }
}

impl<R: BufRead> MessageReader<R> {
    pub(super) fn new(input: R) -> Self {
        Self {
            reader: XmlReader::new(input),
            application_header: ScopedHeader::default(),
            header_terms: Vec::new(),
            namespace: None,
            message_depth: 0,
            is_early_version: false,
            container_boundary_count: 0,
            previous_message: None,
            misplaced_header: None,
            ambiguous_headers: Vec::new(),
        }
    }

    /// Returns the headers that apply to the current message.
    pub(super) fn list_headers(&self) -> Vec<&Block> {
        let headers = [&self.application_header]
            .into_iter()
            .chain(&self.header_terms);
        headers.map(|header| &header.block).collect()
    }

    /// Advances into the next message, and returns its name, such as `pacs.008.001.08`.
    pub(super) fn find_message(&mut self) -> Result<Option<String>, IsoError> {
        // The name of the enclosing element, while its first child is read.
        let mut parent_name = None::<String>;
        loop {
            if let Some(previous) = &mut self.previous_message {
                previous.shared_depth = previous.shared_depth.min(self.reader.depth);
            }
            let token = self.reader.read_token()?;
            self.check_envelope_text(&token)?;
            match token {
                Token::Start => {}
                Token::End => {
                    let leaf_name = parent_name.take();
                    self.check_test_code(leaf_name.as_deref())?;
                    if !self.application_header.update_scope(self.reader.depth) {
                        self.application_header = ScopedHeader::default();
                    }
                    self.header_terms
                        .retain_mut(|term| term.update_scope(self.reader.depth));
                    self.read_header_term(leaf_name.as_deref())?;
                    continue;
                }
                Token::EndOfDocument => {
                    self.check_header_has_message(&self.application_header)?;
                    return Ok(None);
                }
            }
            let name = self.reader.tag.name.clone();
            if let Some((_, default_name)) = MESSAGE_ROOTS.iter().find(|root| root.0 == name) {
                self.is_early_version = name == *default_name;
                return self.start_message(default_name).map(Some);
            }
            match parent_name.take() {
                Some(parent) if parent == "Document" => {
                    return Err(IsoError::UnsupportedMessage(self.describe_message(&name)));
                }
                Some(parent) if is_message_part(&name) => {
                    return Err(IsoError::UnsupportedMessage(self.describe_message(&parent)));
                }
                _ if name == "AppHdr" || name.starts_with("BusinessApplicationHeader") => {
                    self.read_application_header()?
                }
                _ => {
                    self.check_envelope_element()?;
                    for (term, value) in std::mem::take(&mut self.reader.tag.header_attributes) {
                        self.add_header_term(Block::from_value("header", &term, &value))?;
                    }
                    parent_name = Some(name);
                }
            }
        }
    }

    /// Reads the next block of the current message, whose root may have `children`. Returns `false`
    /// at the end of the message.
    pub(super) fn read_block(
        &mut self,
        children: Children,
        block: &mut Block,
    ) -> Result<bool, IsoError> {
        let reader = &mut self.reader;
        loop {
            let token = reader.read_token()?;
            if !reader.text.trim().is_empty() {
                return Err(reader.create_error("the root of a message mixes text and elements"));
            }
            let is_container = |child: &(&str, Content)| {
                child.0 == reader.tag.name && matches!(child.1, Content::Container)
            };
            match token {
                Token::Start
                    if reader.depth == self.message_depth + 1
                        && self.namespace.is_some()
                        && children.iter().any(is_container) =>
                {
                    check_attributes(reader)?
                }
                Token::Start => break,
                Token::End if reader.depth == self.message_depth => {}
                Token::End | Token::EndOfDocument => return Ok(false),
            }
            self.container_boundary_count += 1;
        }
        // Only the header, which is the first block, does not repeat.
        let content = children
            .iter()
            .find(|child| child.0 == reader.tag.name)
            .map(|child| child.1)
            .filter(|content| self.namespace.is_none() || matches!(content, Content::Repeated(_)))
            .ok_or_else(|| {
                let name = Quoted(&reader.tag.name);
                reader.create_error(format_args!(
                    "element {name} is not supported at this position"
                ))
            })?;
        let namespace = self
            .namespace
            .get_or_insert_with(|| reader.tag.namespace.clone());
        let needs_upgrade = self.is_early_version && reader.tag.namespace == *namespace;
        block.read_content(reader, content, Some(namespace))?;
        if needs_upgrade {
            let mut element = block.to_element();
            upgrade_element(&mut element);
            *block = Block::from_element(&element, content)?;
        }
        Ok(true)
    }

    /// Returns the version of the message `default_name` that a namespace in scope names.
    fn start_message(&mut self, default_name: &str) -> Result<String, IsoError> {
        let (tag, message_type) = (&self.reader.tag, get_message_type(default_name));
        let is_allowed = |name| {
            get_message_type(name) == message_type
                || is_bulk_namespace(name) && is_bulk_namespace(default_name)
        };
        if !self.find_payment_namespace().is_none_or(is_allowed) {
            return Err(IsoError::UnsupportedMessage(
                self.describe_message(&tag.name),
            ));
        }
        check_attributes(&self.reader)?;
        (self.namespace, self.message_depth) = (None, self.reader.depth);
        self.check_header_positions(default_name);
        self.previous_message = Some(PreviousMessage {
            shared_depth: self.reader.depth,
            application_header_depth: self.application_header.get_pending_depth(),
            header_term_depth: self
                .header_terms
                .iter()
                .filter_map(ScopedHeader::get_pending_depth)
                .max(),
        });
        self.application_header.is_awaiting_message = false;
        // A header replaces the earlier ones of its own scope, but not those of an enclosing one.
        let new_terms = self
            .header_terms
            .iter()
            .filter(|term| term.is_awaiting_message);
        let new_depth = new_terms.map(|term| term.depth).min().unwrap_or(usize::MAX);
        self.header_terms.retain_mut(|term| {
            std::mem::take(&mut term.is_awaiting_message) || term.depth < new_depth
        });
        Ok(self
            .reader
            .list_namespaces()
            .filter_map(|namespace| namespace.strip_prefix(NAMESPACE_PREFIX))
            .find(|name| name.starts_with(message_type) && name.len() == default_name.len())
            .unwrap_or(default_name)
            .to_owned())
    }

    /// Records the headers before the message `message_name` that may belong to the previous message: an element
    /// encloses them with only that one, or they are as near to both and that one has none in the same element.
    fn check_header_positions(&mut self, message_name: &str) {
        let Some(previous) = &self.previous_message else {
            return;
        };
        self.ambiguous_headers.clear();
        let terms = self
            .header_terms
            .iter()
            .map(|term| (term, previous.header_term_depth));
        let headers = [(&self.application_header, previous.application_header_depth)];
        for (header, earlier_header_depth) in headers.into_iter().chain(terms) {
            if !header.is_awaiting_message {
                continue;
            }
            let depth = Some(header.depth);
            let is_ambiguous = header.previous_depth == depth && earlier_header_depth < depth;
            if header.previous_depth > depth
                || is_ambiguous && find_unsupported_header(&header.block, message_name).is_some()
            {
                self.misplaced_header.get_or_insert_with(|| format!(
                    "the {} may belong to the message before it; expected each header before its message",
                    header.block.name
                ));
            } else if is_ambiguous {
                self.ambiguous_headers.push(header.block.clone());
            }
        }
    }

    /// Returns the payment message that the namespace of the current element names.
    fn find_payment_namespace(&self) -> Option<&str> {
        let name = self.reader.tag.namespace.strip_prefix(NAMESPACE_PREFIX)?;
        PAYMENT_AREAS
            .iter()
            .any(|area| name.starts_with(area))
            .then_some(name)
    }

    /// Returns that message unless an envelope may use its namespace.
    fn find_unsupported_namespace(&self) -> Option<&str> {
        self.find_payment_namespace()
            .filter(|name| !is_bulk_namespace(name))
    }

    fn describe_message(&self, root_name: &str) -> String {
        match self.find_unsupported_namespace() {
            Some(name) => format!("{name:.20} {}", Quoted(root_name)),
            None => Quoted(root_name).to_string(),
        }
    }

    fn check_envelope_element(&self) -> Result<(), IsoError> {
        let name = self.reader.tag.name.as_str();
        if name != "Document" && self.find_unsupported_namespace().is_some() {
            return Err(IsoError::UnsupportedMessage(self.describe_message(name)));
        }
        // A report of Swift's Alliance interfaces quotes the message that it is about.
        if matches!(
            name,
            "TransmissionReport" | "DeliveryReport" | "HistoryReport"
        ) {
            return Err(IsoError::UnsupportedMessage(self.describe_message(name)));
        }
        let is_instruction = matches!(
            name,
            "CpyDplct" | "Rltd" | "SplmtryData" | "SttlmInf" | "SttlmTmReq" | "IntrBkSttlmDt"
        );
        match is_instruction || is_message_part(name) {
            true => Err(self.reader.create_error(format_args!(
                "element {name} is outside a supported message"
            ))),
            false => Ok(()),
        }
    }

    /// `leaf_name` is the element that has just ended, if it has no children. In the header of a SEPA
    /// bulk file, `TstCode` is `P` for production and `T` for a test.
    fn check_test_code(&self, leaf_name: Option<&str>) -> Result<(), IsoError> {
        match (leaf_name, self.reader.text.trim()) {
            (Some("TstCode"), code) if code != "P" => Err(self.reader.create_error(format_args!(
                "TstCode {} does not mark a production file; expected P",
                Quoted(code)
            ))),
            _ => Ok(()),
        }
    }

    fn check_envelope_text(&self, token: &Token) -> Result<(), IsoError> {
        // Concatenated files keep their byte-order marks and end-of-file characters.
        let is_padding = |character: char| character <= ' ' || character == '\u{feff}';
        let text = self.reader.text.trim_matches(is_padding);
        let is_outside_root = match token {
            Token::Start => self.reader.depth == 1,
            Token::End => false,
            Token::EndOfDocument => true,
        };
        let reason = match text {
            "" => return Ok(()),
            _ if is_outside_root => "is outside the root element",
            _ if text.contains("</") => "is escaped XML, which is not supported",
            _ => return Ok(()),
        };
        Err(self
            .reader
            .create_error(format_args!("the text {} {reason}", Quoted(text))))
    }

    fn read_application_header(&mut self) -> Result<(), IsoError> {
        self.check_header_has_message(&self.application_header)?;
        let header = &mut self.application_header;
        header
            .block
            .read_content(&mut self.reader, APPLICATION_HEADER, None)?;
        (header.depth, header.is_awaiting_message) = (self.reader.depth, true);
        header.previous_depth = self
            .previous_message
            .as_ref()
            .map(|message| message.shared_depth);
        Ok(())
    }

    /// Records the element `leaf_name`, which has just ended, if it belongs to an application header.
    fn read_header_term(&mut self, leaf_name: Option<&str>) -> Result<(), IsoError> {
        let value = self.reader.text.trim();
        match leaf_name.and_then(|name| find_header_term(name, value)) {
            Some(name) => self.add_header_term(Block::from_value("header", name, value)),
            None => Ok(()),
        }
    }

    /// Describes a header that its message may not follow. It may belong to any of them, or to a lost one.
    pub(super) fn describe_trailing_term(&self) -> Option<String> {
        if self.misplaced_header.is_some() {
            return self.misplaced_header.clone();
        }
        let term = self
            .header_terms
            .iter()
            .find(|term| term.is_awaiting_message)?;
        let (name, _) = term.block.list_leaves().next()?;
        Some(format!(
            "the header element {name} is not followed by its message"
        ))
    }

    fn add_header_term(&mut self, block: Block) -> Result<(), IsoError> {
        if self.header_terms.len() == MAX_HEADER_TERM_COUNT {
            return Err(self.reader.create_error(format_args!(
                "the envelope has more than {MAX_HEADER_TERM_COUNT} elements of an application header"
            )));
        }
        self.header_terms.push(ScopedHeader {
            block,
            depth: self.reader.depth,
            is_awaiting_message: true,
            previous_depth: self
                .previous_message
                .as_ref()
                .map(|message| message.shared_depth),
        });
        Ok(())
    }

    fn check_header_has_message(&self, header: &ScopedHeader) -> Result<(), IsoError> {
        match header.is_awaiting_message {
            true => Err(self.reader.create_error(format_args!(
                "the {} is not followed by its message",
                header.block.name
            ))),
            false => Ok(()),
        }
    }
}

/// Fails if the start tag that `reader` has just read has an attribute that no schema allows.
fn check_attributes(reader: &XmlReader<impl BufRead>) -> Result<(), IsoError> {
    reader
        .tag
        .unknown_attribute
        .as_ref()
        .map_or(Ok(()), |attribute| {
            let (name, attribute) = (&reader.tag.name, Quoted(attribute));
            Err(reader.create_error(format_args!(
                "{name} has the unsupported attribute {attribute}"
            )))
        })
}

/// Returns the element of an application header that the envelope's element or attribute `name` states.
/// A service such as `swift.cbprplus.adv.02` marks an advice under any name, and one without a version
/// under the name of a service or a type.
pub(super) fn find_header_term<'a>(name: &'a str, value: &str) -> Option<&'a str> {
    // An envelope's own `MsgName` may be any title.
    let is_title = name == "MsgName" && !PAYMENT_AREAS.iter().any(|area| value.starts_with(area));
    if is_header_term(name) && !is_title {
        return Some(name);
    }
    let name = name.to_ascii_lowercase();
    let is_service = ["svc", "service", "type", "tp"]
        .iter()
        .any(|term| name.contains(term))
        || value
            .rsplit('.')
            .next()
            .is_some_and(|version| version.parse::<u8>().is_ok());
    (is_service && !value.contains(char::is_whitespace) && value.split('.').any(is_advice))
        .then_some("BizSvc")
}

/// Returns `pacs.008` for `pacs.008.001.08`.
pub(super) fn get_message_type(message_name: &str) -> &str {
    message_name.get(.."pacs.008".len()).unwrap_or(message_name)
}

/// Returns whether a bulk file may put its envelope and its payments in the namespace of `message_name`.
fn is_bulk_namespace(message_name: &str) -> bool {
    matches!(
        get_message_type(message_name),
        "pacs.008" | "pacs.009" | "pacs.028"
    )
}
