//! An XML element in memory.

use std::borrow::Cow;
use std::fmt::Display;

use heronfield_protocol::{Amount, Currency};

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

    /// Appends the path and the value of each text at or below this element, which is at `path`.
    pub(super) fn collect_leaves(&self, path: &str, leaves: &mut Vec<(String, String)>) {
        if self.is_fallback {
            return;
        }
        if !self.text.is_empty() {
            leaves.push((path.to_owned(), self.text.clone()));
        }
        for child in &self.children {
            child.collect_leaves(&format!("{path}/{}", child.name), leaves);
        }
    }
}
