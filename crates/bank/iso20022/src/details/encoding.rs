//! The binary form of elements. Replicas store it, encrypted, so it is part of the format.
//!
//! An element starts with the byte `2 × code + has_children`, or for a code from 64 with `128 + 2 × (code / 256) +
//! has_children` and `code % 256`. Code 1 is followed by the name as a string, and each higher one stands for a word
//! of `names.txt`, to which words are only appended. Then comes its text as a string, or else its children and a 0.
//! The text of an element with children is the child `#text`.

use std::collections::HashMap;
use std::sync::LazyLock;

use heronfield_protocol::compact::{Compact, FormatError, decode_length, take_bytes};

use crate::element::Element;

const END: u8 = 0;
const LITERAL_CODE: u16 = 1;
const FIRST_NAME_CODE: u16 = 2;
const MIN_LONG_CODE: u16 = 64;
const LONG_CODE_FLAG: u8 = 128;
const TEXT_NAME: &str = "#text";
/// Above the depth that the XML reader accepts.
const MAX_DEPTH: usize = 70;

static NAMES: LazyLock<Vec<&str>> =
    LazyLock::new(|| include_str!("names.txt").split_whitespace().collect());
static CODES: LazyLock<HashMap<&str, u16>> =
    LazyLock::new(|| NAMES.iter().copied().zip(FIRST_NAME_CODE..).collect());

/// Appends elements to a buffer.
#[derive(Clone, Default)]
pub(crate) struct Encoder {
    pub(crate) bytes: Vec<u8>,
}

/// An element whose content is being encoded.
pub(crate) struct OpenElement {
    /// The offset of its first byte, whose lowest bit is `has_children`.
    offset: usize,
    has_children: bool,
}

impl Encoder {
    /// Starts an element. [`Self::push_content`] continues and ends it.
    pub(crate) fn open_element<'a>(
        &mut self,
        name: &str,
        attributes: impl Iterator<Item = (&'a str, &'a str)>,
    ) -> OpenElement {
        let mut element = OpenElement {
            offset: self.bytes.len(),
            has_children: false,
        };
        self.push_name(name);
        for (name, value) in attributes {
            element.has_children = true;
            self.push_leaf(name, value);
        }
        element
    }

    /// Appends `text` of `element`, which is followed by a child or else by the end of `element`.
    pub(crate) fn push_content(
        &mut self,
        element: &mut OpenElement,
        text: &str,
        is_child_next: bool,
    ) {
        element.has_children |= is_child_next;
        if !element.has_children {
            return self.push_string(text);
        }
        self.bytes[element.offset] |= 1;
        if !text.is_empty() {
            self.push_leaf(TEXT_NAME, text);
        }
        if !is_child_next {
            self.bytes.push(END);
        }
    }

    pub(crate) fn push_leaf(&mut self, name: &str, text: &str) {
        self.push_name(name);
        self.push_string(text);
    }

    pub(crate) fn push_element(&mut self, element: &Element) {
        let mut open_element = self.open_element(&element.name, std::iter::empty());
        open_element.has_children = !element.children.is_empty();
        element
            .children
            .iter()
            .for_each(|child| self.push_element(child));
        self.push_content(&mut open_element, &element.text, false);
    }

    fn push_name(&mut self, name: &str) {
        let code = CODES.get(name).copied().unwrap_or(LITERAL_CODE);
        let [high, low] = code.to_be_bytes();
        match code < MIN_LONG_CODE {
            true => self.bytes.push(2 * low),
            false => self.bytes.extend([LONG_CODE_FLAG + 2 * high, low]),
        }
        if code == LITERAL_CODE {
            self.push_string(name);
        }
    }

    fn push_string(&mut self, text: &str) {
        (text.len() as u64).encode_into(&mut self.bytes);
        self.bytes.extend_from_slice(text.as_bytes());
    }
}

/// Decodes the consecutive elements that make up `input`.
pub(crate) fn decode_elements(mut input: &[u8]) -> Option<Vec<Element>> {
    let mut elements = Vec::new();
    while !input.is_empty() {
        elements.push(decode_element(&mut input, MAX_DEPTH)?);
    }
    Some(elements)
}

fn decode_element(input: &mut &[u8], remaining_depth: usize) -> Option<Element> {
    let header = *input.split_off_first()?;
    let code = match header.checked_sub(LONG_CODE_FLAG) {
        Some(high) => u16::from_be_bytes([high / 2, *input.split_off_first()?]),
        None => u16::from(header / 2),
    };
    let mut element = Element {
        name: match code {
            LITERAL_CODE => decode_string(input)?.into(),
            code => (*NAMES.get(usize::from(code.checked_sub(FIRST_NAME_CODE)?))?).into(),
        },
        ..Element::default()
    };
    if header.is_multiple_of(2) {
        element.text = decode_string(input)?;
        return Some(element);
    }
    while *input.first()? != END {
        let child = decode_element(input, remaining_depth.checked_sub(1)?)?;
        match child.name == TEXT_NAME {
            true => element.text.push_str(&child.text),
            false => element.children.push(child),
        }
    }
    *input = &input[1..];
    Some(element)
}

fn decode_string(input: &mut &[u8]) -> Option<String> {
    let bytes: Result<_, FormatError> =
        decode_length(input, "text", input.len()).and_then(|length| take_bytes(input, length));
    String::from_utf8(bytes.ok()?.to_vec()).ok()
}

#[cfg(test)]
mod tests {
    use heronfield_protocol::{Amount, Currency, Digest};

    use super::*;

    #[test]
    fn keep_the_encoding_stable() {
        let amount = Element::from_amount("InstdAmt", Amount(150), Currency::EUR);
        let element = Element::from_children(
            "Dbtr",
            [
                Element::from_text("Nm", "Ü"),
                amount,
                Element::from_text("X", ""),
            ],
        );
        let mut encoder = Encoder::default();
        encoder.push_element(&element);
        assert_eq!(
            hex::encode(&encoder.bytes),
            "4d5805c39c3b06074555520409312e3530000203580100"
        );
        assert_eq!(decode_elements(&encoder.bytes), Some(vec![element]));
        for length in 1..encoder.bytes.len() {
            assert_eq!(decode_elements(&encoder.bytes[..length]), None);
        }
        let digest = Digest::hash_bytes("names", NAMES[..291].join(" ").as_bytes());
        assert_eq!(hex::encode(&digest.0[..4]), "400a9919");
    }

    #[test]
    fn refuse_deep_nesting() {
        let bytes = [[9; 4000], [END; 4000]].concat();
        assert_eq!(decode_elements(&bytes), None);
    }
}
