//! Reads one *block*, such as `AppHdr`, `GrpHdr` or `CdtTrfTxInf`, and checks it against the schema.

use std::fmt::Display;
use std::io::BufRead;
use std::ops::Range;

use heronfield_formats::text::Quoted;

use super::IsoError;
use super::details::encoding::{Encoder, OpenElement, decode_elements};
use super::element::Element;
use super::schema::{Content, is_message_part};
use super::xml_reader::{StartTag, Token, XmlReader};
use super::xml_writer::XmlWriter;

const MAX_BLOCK_BYTES: usize = 1 << 20;

/// The non-empty leaves of a block, by path from the block. `@Ccy` names that attribute.
#[derive(Clone, Default)]
pub(super) struct Block {
    pub(super) name: String,
    /// Describes the first element or attribute that the schema does not allow.
    pub(super) violation: Option<String>,
    /// The concatenated paths and values.
    text: String,
    leaves: Vec<(Range<usize>, Range<usize>)>,
    /// The path of the element that is being read.
    path: String,
    /// The whole block, as details carry it.
    pub(super) encoder: Encoder,
    /// The namespace of the innermost open element of `encoder`.
    namespace: String,
}

impl Block {
    /// Returns the path and value of each leaf, in document order.
    pub(super) fn list_leaves(&self) -> impl Iterator<Item = (&str, &str)> {
        self.leaves
            .iter()
            .map(|(path, value)| (&self.text[path.clone()], &self.text[value.clone()]))
    }

    /// Returns the values at the path `parent/child`, in document order. `parent` may be empty.
    pub(super) fn list_values<'a>(
        &'a self,
        parent: &str,
        child: &str,
    ) -> impl Iterator<Item = &'a str> {
        let length = parent.len() + usize::from(!parent.is_empty()) + child.len();
        let is_match = move |path: &str| path.starts_with(parent) && path.ends_with(child);
        self.leaves
            .iter()
            .filter(move |(path, _)| path.len() == length && is_match(&self.text[path.clone()]))
            .map(|(_, value)| &self.text[value.clone()])
    }

    /// Returns the leaves below `parent`, with paths relative to it.
    pub(super) fn list_descendants<'a>(
        &'a self,
        parent: &str,
    ) -> impl Iterator<Item = (&'a str, &'a str)> {
        self.list_leaves().filter_map(move |(path, value)| {
            Some((path.strip_prefix(parent)?.strip_prefix('/')?, value))
        })
    }

    /// Returns whether any value lies below `parent`.
    pub(super) fn has_descendant(&self, parent: &str) -> bool {
        self.list_descendants(parent).next().is_some()
    }

    /// Replaces this block with the element whose start tag `reader` has just read. Its descendants
    /// must be in `namespace`, if that is given.
    pub(super) fn read_content(
        &mut self,
        reader: &mut XmlReader<impl BufRead>,
        content: Content,
        namespace: Option<&str>,
    ) -> Result<(), IsoError> {
        self.name.clone_from(&reader.tag.name);
        self.violation = None;
        self.text.clear();
        self.leaves.clear();
        self.encoder.bytes.clear();
        self.namespace.clone_from(&reader.tag.namespace);
        self.read_element(reader, content, namespace)
    }

    pub(super) fn to_element(&self) -> Element {
        let elements = decode_elements(&self.encoder.bytes).unwrap_or_default();
        elements.into_iter().next().unwrap_or_default()
    }

    /// Reads `element` as if a document had it.
    pub(super) fn from_element(element: &Element, content: Content) -> Result<Self, IsoError> {
        let mut writer = XmlWriter::start_fragment(Vec::new());
        writer
            .write_element(element)
            .expect("writing to memory succeeds");
        let (mut reader, mut block) = (XmlReader::new(&writer.get_output()[..]), Self::default());
        reader.read_token()?;
        block.read_content(&mut reader, content, Some(""))?;
        Ok(block)
    }

    /// Returns a block with only the child `child_name`.
    pub(super) fn from_value(name: &str, child_name: &str, value: &str) -> Self {
        let mut block = Self {
            name: name.into(),
            ..Self::default()
        };
        block.push_leaf(child_name, value);
        block
    }

    /// The reader's depth limit bounds the recursion.
    fn read_element(
        &mut self,
        reader: &mut XmlReader<impl BufRead>,
        content: Content,
        namespace: Option<&str>,
    ) -> Result<(), IsoError> {
        if let Content::Repeated(&content) = content {
            return self.read_element(reader, content, namespace);
        }
        let is_informational = matches!(content, Content::Informational);
        let tag = &reader.tag;
        if namespace.is_some_and(|namespace| namespace != tag.namespace) {
            self.record_violation(format_args!(
                "is in the foreign namespace {}",
                Quoted(&tag.namespace)
            ));
        }
        let has_misplaced_currency = tag.currency.is_some() && !matches!(content, Content::Money);
        let attribute = tag
            .unknown_attribute
            .as_deref()
            .or(has_misplaced_currency.then_some("Ccy"));
        if let Some(name) = attribute.filter(|_| !is_informational) {
            self.record_violation(format_args!(
                "has the unsupported attribute {}",
                Quoted(name)
            ));
        }
        self.push_leaf("/@Ccy", tag.currency.as_deref().unwrap_or_default());
        let (is_nil, first_leaf_index) = (tag.is_nil, self.leaves.len());
        let (mut has_children, mut seen_children) = (false, 0);
        let (mut encoding, parent_namespace) = self.encode_start_tag(tag);
        loop {
            let is_child = reader.read_token()? == Token::Start;
            has_children |= is_child;
            let text = reader.text.trim();
            if !text.is_empty() && !is_informational {
                if has_children {
                    return Err(
                        reader.create_error(self.describe_element("mixes text and elements"))
                    );
                }
                if !matches!(content, Content::Text | Content::Money) {
                    self.record_violation("has text instead of elements");
                }
            }
            self.push_leaf("", text);
            self.encoder.push_content(&mut encoding, text, is_child);
            if (self.text.len() + self.path.len()).max(self.encoder.bytes.len()) > MAX_BLOCK_BYTES {
                let name = &self.name;
                return Err(
                    reader.create_error(format_args!("{name} exceeds {MAX_BLOCK_BYTES} bytes"))
                );
            }
            if !is_child {
                break;
            }
            let parent_length = self.path.len();
            self.path
                .extend([if parent_length == 0 { "" } else { "/" }, &reader.tag.name]);
            let child = self.classify_child(content, &reader.tag.name, &mut seen_children);
            self.read_element(reader, child, namespace.filter(|_| !is_informational))?;
            self.path.truncate(parent_length);
        }
        if let Some(namespace) = parent_namespace {
            self.namespace = namespace;
        }
        if is_nil && self.leaves.len() > first_leaf_index {
            self.record_violation("has a value and the attribute nil");
        }
        Ok(())
    }

    /// Also returns the namespace of the parent, if `tag` is in another.
    fn encode_start_tag(&mut self, tag: &StartTag) -> (OpenElement, Option<String>) {
        let parent_namespace = (tag.namespace != self.namespace)
            .then(|| std::mem::replace(&mut self.namespace, tag.namespace.clone()));
        let namespace = parent_namespace
            .as_ref()
            .map(|_| ("@xmlns", &*tag.namespace));
        let currency = tag.currency.as_deref().map(|code| ("@Ccy", code));
        let others = tag
            .attributes
            .iter()
            .map(|(name, value)| (&**name, &**value));
        let attributes = namespace.into_iter().chain(currency).chain(others);
        (
            self.encoder.open_element(&tag.name, attributes),
            parent_namespace,
        )
    }

    /// Returns the content of the child `name`. `seen_children` has one bit per child of `parent`.
    fn classify_child(&mut self, parent: Content, name: &str, seen_children: &mut u128) -> Content {
        let children = match parent {
            Content::Informational if !is_message_part(name) => return parent,
            Content::Sequence(children) | Content::Choice(children) => children,
            _ => &[],
        };
        let Some(index) = children.iter().position(|child| child.0 == name) else {
            self.record_violation("is not supported");
            return Content::Informational;
        };
        let content = children[index].1;
        if *seen_children & (1 << index) != 0 && !matches!(content, Content::Repeated(_)) {
            self.record_violation("appears more than once");
        } else if *seen_children != 0 && matches!(parent, Content::Choice(_)) {
            self.record_violation("excludes the element before it");
        }
        *seen_children |= 1 << index;
        content
    }

    fn describe_element(&self, predicate: impl Display) -> String {
        let separator = if self.path.is_empty() { "" } else { "/" };
        format!("{}{separator}{:.200} {predicate}", self.name, self.path)
    }

    fn record_violation(&mut self, predicate: impl Display) {
        if self.violation.is_none() {
            self.violation = Some(self.describe_element(predicate));
        }
    }

    fn push_leaf(&mut self, path_suffix: &str, value: &str) {
        if value.is_empty() {
            return;
        }
        let start = self.text.len();
        self.text.extend([&self.path, path_suffix]);
        let middle = self.text.len();
        self.text.push_str(value);
        self.leaves.push((start..middle, middle..self.text.len()));
    }
}
