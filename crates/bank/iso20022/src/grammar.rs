//! Makes any tree of elements valid under the schema of an outgoing message.
//!
//! Details come from another bank, in any version of a message and possibly invalid. `grammar.txt` has the
//! schemas' types, one per line, as `NAME KIND ARGUMENT...`. A child is `NAME:TYPE[:MIN-MAX]`.

use std::collections::{BTreeSet, HashMap};
use std::sync::LazyLock;

use heronfield_formats::table::is_digits;
use regex_lite::Regex;

use super::element::Element;

const DATE_PATTERN: &str = "[1-9][0-9]{3}-[0-9]{2}-[0-9]{2}";
const TIME_PATTERN: &str = r"([01][0-9]|2[0-3]):[0-5][0-9]:[0-5][0-9](\.[0-9]{1,12})?";
const OFFSET_PATTERN: &str = "(Z|[+-]((0[0-9]|1[0-3]):[0-5][0-9]|14:00))?";
/// The names that earlier versions of the messages use, by the current ones.
const EARLIER_NAMES: [(&str, &str); 4] = [
    ("BICFI", "BIC"),
    ("AnyBIC", "BICOrBEI"),
    ("PrvsInstgAgt1", "PrvsInstgAgt"),
    ("PrvsInstgAgt1Acct", "PrvsInstgAgtAcct"),
];

static TYPES: LazyLock<HashMap<&str, Type>> = LazyLock::new(|| {
    include_str!("grammar.txt")
        .lines()
        .map(parse_type)
        .collect()
});

/// The path and the value of each text that the schema does not allow at its position.
pub(super) type Leftovers = Vec<(String, String)>;

enum Type {
    Sequence(Vec<Child>),
    Choice(Vec<Child>),
    /// Text of at least one and at most this many characters.
    Text(usize),
    Pattern(Regex),
    /// A pattern that starts with a calendar date.
    Date(Regex),
    Decimal {
        is_signed: bool,
        max_digit_count: usize,
        max_fraction_length: usize,
    },
    /// The given decimal type, with the attribute `Ccy`.
    Amount(&'static str),
    /// One element of any kind.
    Any,
}

struct Child {
    name: &'static str,
    earlier_name: Option<&'static str>,
    type_name: &'static str,
    min_count: usize,
    max_count: usize,
}

fn parse_number(text: &str) -> usize {
    text.parse().expect("grammar.txt has a number here")
}

fn parse_type(line: &'static str) -> (&'static str, Type) {
    let compile =
        |pattern: &str| Regex::new(&format!("^(?:{pattern})$")).expect("the pattern is valid");
    let words = Vec::from_iter(line.split(' '));
    let list_children = || words[2..].iter().copied().map(parse_child).collect();
    let definition = match words[1] {
        "sequence" => Type::Sequence(list_children()),
        "choice" => Type::Choice(list_children()),
        "text" => Type::Text(parse_number(words[2])),
        "pattern" => Type::Pattern(compile(words[2])),
        "date" => Type::Date(compile(&format!("{DATE_PATTERN}{OFFSET_PATTERN}"))),
        "dateTime" => Type::Date(compile(&format!(
            "{DATE_PATTERN}T{TIME_PATTERN}{OFFSET_PATTERN}"
        ))),
        "time" => Type::Pattern(compile(&format!("{TIME_PATTERN}{OFFSET_PATTERN}"))),
        kind @ ("decimal" | "unsigned") => Type::Decimal {
            is_signed: kind == "decimal",
            max_digit_count: parse_number(words[2]),
            max_fraction_length: parse_number(words[3]),
        },
        "amount" => Type::Amount(words[2]),
        "any" => Type::Any,
        kind => panic!("grammar.txt has the unknown kind {kind}"),
    };
    (words[0], definition)
}

fn parse_child(word: &'static str) -> Child {
    let parts = Vec::from_iter(word.split(':'));
    let counts = parts.get(2).and_then(|range| range.split_once('-'));
    let (min_count, max_count) = counts.unwrap_or(("1", "1"));
    Child {
        name: parts[0],
        earlier_name: EARLIER_NAMES
            .iter()
            .find(|names| names.0 == parts[0])
            .map(|names| names.1),
        type_name: parts[1],
        min_count: parse_number(min_count),
        max_count: max_count.parse().unwrap_or(usize::MAX),
    }
}

/// Returns the part of `element` that is valid as `type_name`, in the schema's order, or `None` if a required
/// child is missing. Appends all other text to `leftovers`. Of too many valid siblings, the first are kept.
pub(super) fn conform_element(
    element: &Element,
    type_name: &str,
    leftovers: &mut Leftovers,
) -> Option<Element> {
    let mut conformer = Conformer {
        path: element.name.to_string(),
        leftovers,
    };
    conformer.conform_element(element, type_name)
}

/// Like [`conform_element`] for a type that ends with `SplmtryData`, which receives the leftovers.
pub(super) fn conform_with_supplement(element: &Element, type_name: &str) -> Option<Element> {
    let mut leftovers = Leftovers::new();
    let mut valid = conform_element(element, type_name, &mut leftovers)?;
    if !leftovers.is_empty() {
        let entries = leftovers.into_iter().map(|(path, value)| {
            Element::from_children(
                "Elmt",
                [
                    Element::from_text("Pth", path),
                    Element::from_text("Val", value),
                ],
            )
        });
        valid.children.push(Element::from_children(
            "SplmtryData/Envlp/OrgnlElmts",
            entries,
        ));
    }
    Some(valid)
}

struct Conformer<'a> {
    path: String,
    leftovers: &'a mut Leftovers,
}

impl Conformer<'_> {
    fn conform_element(&mut self, element: &Element, type_name: &str) -> Option<Element> {
        let leftover_count = self.leftovers.len();
        let children = match &TYPES[type_name] {
            Type::Sequence(children) => self.conform_children(element, children, false),
            Type::Choice(children) => self.conform_children(element, children, true),
            definition => is_valid_content(element, definition).then(|| element.children.clone()),
        };
        let Some(children) = children else {
            self.leftovers.truncate(leftover_count);
            element.collect_leaves(&self.path, self.leftovers);
            return None;
        };
        Some(Element {
            name: element.name.clone(),
            text: element.text.clone(),
            children,
            is_fallback: false,
        })
    }

    fn conform_children(
        &mut self,
        parent: &Element,
        definitions: &[Child],
        is_choice: bool,
    ) -> Option<Vec<Element>> {
        if !parent.text.is_empty() {
            return None;
        }
        let mut counts = vec![0; definitions.len()];
        let mut valid_children = Vec::new();
        for child in &parent.children {
            let parent_length = self.path.len();
            self.path.extend(["/", &child.name]);
            let name = &*child.name;
            let index = definitions
                .iter()
                .position(|definition| {
                    definition.name == name || definition.earlier_name == Some(name)
                })
                .filter(|&index| counts[index] < definitions[index].max_count)
                .filter(|&index| !is_choice || valid_children.len() == counts[index]);
            match index {
                Some(index) => {
                    let Child {
                        name, type_name, ..
                    } = definitions[index];
                    if let Some(valid) = self.conform_element(child, type_name) {
                        counts[index] += 1;
                        valid_children.push((index, valid.with_name(name)));
                    }
                }
                None => child.collect_leaves(&self.path, self.leftovers),
            }
            self.path.truncate(parent_length);
        }
        let is_complete = match is_choice {
            true => !valid_children.is_empty(),
            false => definitions
                .iter()
                .zip(counts)
                .all(|(child, count)| count >= child.min_count),
        };
        valid_children.sort_by_key(|&(index, _)| index);
        is_complete.then(|| valid_children.into_iter().map(|(_, child)| child).collect())
    }
}

fn is_valid_content(element: &Element, definition: &Type) -> bool {
    match (definition, &element.children[..]) {
        (Type::Amount(type_name), [currency]) => {
            currency.name == "@Ccy"
                && currency.children.is_empty()
                && is_valid_text(&currency.text, &TYPES["ActiveOrHistoricCurrencyCode"])
                && is_valid_text(&element.text, &TYPES[type_name])
        }
        (Type::Any, [child]) => {
            element.text.is_empty() && !child.name.starts_with('@') && is_well_formed(child)
        }
        (_, []) => is_valid_text(&element.text, definition),
        _ => false,
    }
}

fn is_valid_text(text: &str, definition: &Type) -> bool {
    match *definition {
        Type::Text(max_length) => (1..=max_length).contains(&text.chars().count()),
        Type::Pattern(ref pattern) => pattern.is_match(text),
        Type::Date(ref pattern) => {
            pattern.is_match(text)
                && text[.."YYYY-MM-DD".len()]
                    .parse::<jiff::civil::Date>()
                    .is_ok()
        }
        Type::Decimal {
            is_signed,
            max_digit_count,
            max_fraction_length,
        } => {
            let magnitude = text.strip_prefix('-').filter(|_| is_signed).unwrap_or(text);
            let (whole, fraction) = magnitude.split_once('.').unwrap_or((magnitude, "0"));
            let fraction_length = fraction.trim_end_matches('0').len();
            is_digits(whole)
                && is_digits(fraction)
                // Validators need not read longer numbers.
                && magnitude.len() <= 24
                && fraction_length <= max_fraction_length
                && whole.trim_start_matches('0').len() + fraction_length <= max_digit_count
        }
        _ => false,
    }
}

/// Returns whether `element` can be written as it is. A validator would check a nested `Document` as a message.
fn is_well_formed<'a>(element: &'a Element) -> bool {
    let attribute_name = element.name.strip_prefix('@');
    let name = attribute_name.unwrap_or(&element.name);
    let is_name = name.starts_with(|first: char| first.is_ascii_alphabetic() || first == '_')
        && name
            .bytes()
            .all(|byte| byte.is_ascii_alphanumeric() || b"_-.".contains(&byte));
    let mut attribute_names = BTreeSet::new();
    let mut is_unique =
        |child: &'a Element| !child.name.starts_with('@') || attribute_names.insert(&*child.name);
    is_name
        && match attribute_name {
            Some("xmlns") => element.children.is_empty() && is_usable_namespace(&element.text),
            Some(_) => element.children.is_empty(),
            None => {
                name != "Document"
                    && element
                        .children
                        .iter()
                        .all(|child| is_unique(child) && is_well_formed(child))
            }
        }
}

/// Strict parsers refuse a namespace that is no URI, or that XML reserves.
fn is_usable_namespace(namespace: &str) -> bool {
    static URI: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"^([A-Za-z][A-Za-z0-9]*:(//[\w.-]+(:[0-9]{1,4})?(/[\w.:/~+=-]*)?|\w[\w.:/~+=-]*)(#[\w.-]*)?)?$").expect("the pattern is valid")
    });
    URI.is_match(namespace)
        && !matches!(
            namespace,
            "http://www.w3.org/XML/1998/namespace" | "http://www.w3.org/2000/xmlns/"
        )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn define_each_type_that_is_used() {
        for definition in TYPES.values() {
            if let Type::Sequence(children) | Type::Choice(children) = definition {
                for child in children {
                    assert!(TYPES.contains_key(child.type_name), "{}", child.type_name);
                }
            }
        }
    }

    #[test]
    fn accept_only_valid_text() {
        for (type_name, valid, invalid) in [
            ("ISODate", "2028-02-29+01:00", "2027-02-29"),
            (
                "ISODateTime",
                "2027-01-09T10:00:00.5Z",
                "2027-01-09 10:00:00",
            ),
            ("ISOTime", "23:59:59", "24:00:01"),
            ("BaseOneRate", "-1.23456789010", "12.3456789012"),
            ("ActiveCurrencyAndAmount_SimpleType", "0.00001", "-1"),
            ("Max4Text", "äöüß", "abcde"),
            ("CountryCode", "DE", "DE\n"),
        ] {
            assert!(is_valid_text(valid, &TYPES[type_name]), "{valid}");
            assert!(!is_valid_text(invalid, &TYPES[type_name]), "{invalid}");
            assert!(!is_valid_text("", &TYPES[type_name]), "{type_name}");
        }
    }

    #[test]
    fn keep_a_supplement_only_if_a_strict_parser_reads_it() {
        for (name, namespace, attribute_count, expected) in [
            ("A", "urn:x:1.0", 1, true),
            ("A", "http://www.w3.org/2000/09/xmldsig#", 1, true),
            ("A", "", 1, true),
            ("A", "urn: x", 1, false),
            ("A", "http://www.w3.org/2000/xmlns/", 1, false),
            ("A", "urn:x", 2, false),
            ("A<", "urn:x", 1, false),
            ("Document", "urn:x", 1, false),
        ] {
            let attributes = vec![Element::from_text("@xmlns", namespace); attribute_count];
            assert_eq!(
                is_well_formed(&Element::from_children(name, attributes)),
                expected,
                "{name} {namespace}"
            );
        }
    }

    #[test]
    fn order_the_valid_children_and_keep_all_other_text() {
        let identifiers = [
            Element::from_text("IBAN", "DE 89"),
            Element::from_text("Othr/Id", "7"),
        ];
        let account = Element::from_children(
            "Acct",
            [
                Element::from_text("Nm", "first"),
                Element::from_text("Nm", "second"),
                Element::from_text("Nm", "NOTPROVIDED").into_fallback(),
                Element::from_text("Prxy/Tp/Cd", "TELE"),
                Element::from_children("Id", identifiers),
            ],
        );
        let mut leftovers = Leftovers::new();
        let expected = [
            Element::from_text("Id/Othr/Id", "7"),
            Element::from_text("Nm", "first"),
        ];
        assert_eq!(
            conform_element(&account, "CashAccount38", &mut leftovers),
            Some(Element::from_children("Acct", expected))
        );
        let expected = [
            ("Acct/Nm", "second"),
            ("Acct/Prxy/Tp/Cd", "TELE"),
            ("Acct/Id/IBAN", "DE 89"),
        ];
        assert_eq!(
            leftovers,
            expected.map(|(path, value)| (path.into(), value.into()))
        );
    }
}
