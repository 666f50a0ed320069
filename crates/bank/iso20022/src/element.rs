//! An XML element in memory.

use std::borrow::Cow;
use std::fmt::Display;

use heronfield_formats::table::remove_trailing_zeros;
use heronfield_protocol::{Amount, BankId, Bic, Currency};

use super::SCHEME_NAME;
use super::grammar::{Leftovers, conform_element};

/// Above every path of the schemas. Each leaf repeats its path, so a longer one would multiply the size of details.
const MAX_PATH_BYTES: usize = 160;

/// An element with its text and children. A child whose name starts with `@` is an attribute.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Element {
    pub(super) name: Cow<'static, str>,
    pub(super) text: String,
    pub(super) children: Vec<Element>,
    /// Whether it only stands in for a missing or invalid sibling of the same name.
    pub(super) is_fallback: bool,
}

impl Element {
    /// Builds the nested elements of `path`, such as `Rsn/Cd`, around `children`.
    pub(super) fn from_children(
        path: &'static str,
        children: impl IntoIterator<Item = Self>,
    ) -> Self {
        Self::nest_content(path, String::new(), children.into_iter().collect())
    }

    /// Builds the nested elements of `path` around `text`.
    pub(super) fn from_text(path: &'static str, text: impl Display) -> Self {
        Self::nest_content(path, text.to_string(), Vec::new())
    }

    pub(super) fn from_amount(name: &'static str, amount: Amount, currency: Currency) -> Self {
        let attribute = Self::from_text("@Ccy", currency);
        Self::nest_content(name, amount.format_decimal(currency), vec![attribute])
    }

    /// Builds the agent at `path` that names `bank_id` as a member of this ledger.
    pub(super) fn from_member(path: &'static str, bank_id: BankId, bic: Option<Bic>) -> Self {
        let member = [
            Self::from_text("ClrSysId/Prtry", SCHEME_NAME),
            Self::from_text("MmbId", bank_id),
        ];
        let bic = bic.map(|bic| Self::from_text("BICFI", bic));
        let identifiers = bic
            .into_iter()
            .chain([Self::from_children("ClrSysMmbId", member)]);
        Self::from_children(path, [Self::from_children("FinInstnId", identifiers)])
    }

    fn nest_content(path: &'static str, text: String, children: Vec<Self>) -> Self {
        let (name, text, children) = match path.split_once('/') {
            Some((name, rest)) => (
                name,
                String::new(),
                vec![Self::nest_content(rest, text, children)],
            ),
            None => (path, text, children),
        };
        Self {
            name: name.into(),
            text,
            children,
            is_fallback: false,
        }
    }

    pub(super) fn into_fallback(self) -> Self {
        Self {
            is_fallback: true,
            ..self
        }
    }

    pub(super) fn with_name(self, name: &'static str) -> Self {
        Self {
            name: name.into(),
            ..self
        }
    }

    pub(super) fn list_children<'a>(&'a self, name: &str) -> impl Iterator<Item = &'a Self> {
        self.children.iter().filter(move |child| child.name == name)
    }

    /// Returns the descendant at `path`, following the first child of each name.
    pub(super) fn find_element(&self, path: &str) -> Option<&Self> {
        path.split('/')
            .try_fold(self, |parent, name| parent.list_children(name).next())
    }

    /// Returns the text at `path`, unless it is empty.
    pub(super) fn find_text(&self, path: &str) -> Option<&str> {
        Some(&*self.find_element(path)?.text).filter(|text| !text.is_empty())
    }

    /// Removes the children called `name`, and returns the first.
    pub(super) fn take_child(&mut self, name: &str) -> Option<Self> {
        let children = Vec::from_iter(self.children.extract_if(.., |child| child.name == name));
        children.into_iter().next()
    }

    /// Moves the text into a child, which no schema allows, so that the other children stay valid.
    pub(super) fn without_text(mut self) -> Self {
        let text = std::mem::take(&mut self.text);
        self.children
            .extend((!text.is_empty()).then(|| Self::from_text("#text", text)));
        self
    }

    /// Makes `replacement` the only child called `name`. Others are renamed, and so end in the supplementary data.
    pub(super) fn replace_child(&mut self, name: &str, replacement: Option<Self>) {
        self.children
            .retain(|child| Some(child) != replacement.as_ref());
        for child in self.children.iter_mut().filter(|child| child.name == name) {
            child.name = format!("{name}[replaced]").into();
        }
        self.children.extend(replacement);
    }

    /// Like [`Self::replace_child`], but an equal amount keeps its trailing zeros.
    pub(super) fn replace_amount(
        &mut self,
        name: &'static str,
        amount: Amount,
        currency: Currency,
    ) {
        let expected = Self::from_amount(name, amount, currency);
        let is_equal = |child: &Self| {
            child.children == expected.children
                && remove_trailing_zeros(&child.text) == remove_trailing_zeros(&expected.text)
        };
        if !self.list_children(name).all(is_equal) {
            self.replace_child(name, None);
        }
        self.children.push(expected.into_fallback());
    }

    pub(super) fn is_valid_agent(&self) -> bool {
        let mut leftovers = Leftovers::new();
        conform_element(self, "Agent6", &mut leftovers).is_some() && leftovers.is_empty()
    }

    /// Returns a copy of this child of `CdtTrfTxInf`, as the messages have it that wrap a party in a choice.
    pub(super) fn to_party_choice(&self, is_customer: bool) -> Self {
        if !["InitgPty", "UltmtDbtr", "Dbtr", "Cdtr", "UltmtCdtr"].contains(&&*self.name) {
            return self.clone();
        }
        let choice = self
            .clone()
            .with_name(if is_customer { "Pty" } else { "Agt" });
        Self {
            name: self.name.clone(),
            children: vec![choice],
            ..Self::default()
        }
    }

    /// Appends the path and the value of each text at or below this element, which is at `path`.
    pub(super) fn collect_leaves(&self, path: &str, leaves: &mut Vec<(String, String)>) {
        if self.is_fallback {
            return;
        }
        let path = &path[..path.floor_char_boundary(MAX_PATH_BYTES)];
        if !self.text.is_empty() {
            leaves.push((path.to_owned(), self.text.clone()));
        }
        for child in &self.children {
            child.collect_leaves(&format!("{path}/{}", child.name), leaves);
        }
    }
}
