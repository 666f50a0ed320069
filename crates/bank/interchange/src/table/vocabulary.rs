//! What the words in column names and title rows say about money.
//!
//! No list of terms is complete. These name the reason for a refusal, and override the allow list of
//! descriptive names, as in `Status text`.

use std::collections::HashSet;

use heronfield_protocol::Currency;

use super::Column;
use super::currency_labels::CurrencyLabels;
use super::flags::{STATUS_TERMS, STATUS_TOPIC};
use super::number::is_digits;
use crate::text::is_invisible;

/// The columns whose name may carry a unit, as in `amount (EUR)`.
pub(super) const AMOUNT_COLUMNS: [&str; 3] = ["amount", "balance", "credit_limit"];
/// The names that are read as `currency`. `Valuta` is absent because it is also a value date.
pub(super) const CURRENCY_NAMES: &str = "currency currencycode currencyiso isocurrency isocurrencycode ccy \
    ccycode curr cur crncy währung waehrung wahrung devise monnaie moneda divisa moeda waluta";
/// The ends of column names that are descriptive, whatever terms they contain.
pub(super) const DESCRIPTIVE_SUFFIXES: &str = "accountname accountholder accountowner accountmanager approvedby \
    authorizedby authorisedby approvalid approvalnumber approvaldate incharge chargecode signoff \
    maritalstatus accountdescription accountlabel";
/// The labels in a title that describe the file and not its payments.
const FILE_LABELS: &str = "date datum fecha startdate account accountid accountnumber accountno from to \
    type value net gross sent processed";
const FILE_LABEL_SUFFIXES: &str = "amount amt *betrag montant importe total sum balance iban bic";
const ADDRESS_TERMS: &str = "city zip zipcode postcode postalcode street";

pub(super) const DATE_TOPIC: &str = "when to pay";
pub(super) const CURRENCY_TOPIC: &str = "a currency";
pub(super) const PARTY_TOPIC: &str = "who pays or is paid";
pub(super) const DIRECTION_TOPIC: &str = "the direction of an amount";
pub(super) const DIRECTION_TERMS: &str =
    "directdebit* reversal* *lastschrift* prélèvement* incasso*";
pub(super) const UNKNOWN_TOPIC: &str = "whether the row is in effect, or another of its terms";
pub(super) const AMOUNT_TOPIC: &str = "an amount or its unit";

/// A kind of column that would change the meaning of a row, and so must not be ignored.
struct Topic {
    /// Completes "the column may state ...".
    description: &'static str,
    /// The topic applies to the tables that read one of these columns.
    scope: &'static [&'static str],
    /// Space-separated terms that match as a whole name.
    names: &'static str,
    /// Terms that match anywhere in a name.
    terms: &'static str,
    /// Two lists of terms that match if a name has one of each.
    term_pairs: [&'static str; 2],
}

const PAYMENT_DATE: Topic = Topic {
    description: DATE_TOPIC,
    scope: &["amount"],
    names: "date datum fecha when due schedule scheduled",
    terms: "valuta valutadatum wertstellung ausführungsdatum ausführung fälligkeit échéance \
            notbefore notafter validfrom validuntil validto expires expiry expiration maturity \
            deadline holduntil recurring recurrence frequency",
    term_pairs: [
        "value val valeur valor execution execute exec exctn exécution settlement settle sttlm \
             due payment pay payout effective scheduled schedule release requested start process \
             processing send transfer",
        "date dt day time timestamp datetime tm at on after before until fecha",
    ],
};
/// The words that name the date of a payment.
pub(super) const PAYMENT_DATE_TERMS: [&str; 4] = [
    PAYMENT_DATE.names,
    PAYMENT_DATE.terms,
    PAYMENT_DATE.term_pairs[0],
    PAYMENT_DATE.term_pairs[1],
];

const TOPICS: [Topic; 9] = [
    PAYMENT_DATE,
    Topic {
        description: CURRENCY_TOPIC,
        scope: &["amount", "balance"],
        names: CURRENCY_NAMES,
        terms: "currency currencies ccy währung waehrung devise moneda denomination valuutta \
            валюта 通貨 货币 币种 幣別 통화",
        term_pairs: ["curr cur crncy", "code cd id"],
    },
    Topic {
        description: DIRECTION_TOPIC,
        scope: &["amount", "balance"],
        names: "debit credit dr cr dc cd sh side",
        terms: "debitcredit creditdebit debitorcredit creditordebit drcr crdr dbcr cdtdbt cdtdbtind \
            sollhaben direction sign reversal reversed reverse refund",
        term_pairs: ["debit credit dc cd", "indicator ind flag mark is"],
    },
    Topic {
        description: AMOUNT_TOPIC,
        scope: &["amount", "balance"],
        names: "value sum total net gross rate unit units",
        terms: "amount amt betrag montant importe fee fees charge charges commission discount \
            *gebühr* frais comisión commissione комиссия 手数料 手续费 수수료 deduction surcharge \
            withholding cents pence minorunits thousands millions scale factor faktor multiplier exponent \
            decimals decimalplaces exchangerate fxrate",
        term_pairs: ["", ""],
    },
    Topic {
        description: STATUS_TOPIC,
        scope: &["amount", "balance"],
        names: "state action active inactive enabled disabled valid test hold stop include isactive \
            istest testmode ishold holdflag pending confirmed released",
        terms: "*status statut stato estado статус 状態 状态 상태 ステータス approved approval authorized authorised cancel cancelled canceled void voided \
            deleted rejected blocked frozen closed suspended onhold skip ignore exclude excluded \
            draft dryrun revoked storno cancellation rejection reject exclusion error failure",
        term_pairs: ["payment transfer transaction account", "state"],
    },
    Topic {
        description: "whether to pay",
        scope: &["amount"],
        names: "pay send sent execute executed settled processed type",
        terms: "paid donotpay donotsend donotprocess duplicate hold stop delay sperr*",
        term_pairs: ["payment transfer transaction txn tx entry", "type"],
    },
    Topic {
        description: PARTY_TOPIC,
        scope: &["amount"],
        names: "account accountid accountnumber accountno from to",
        terms: "iban bic",
        term_pairs: [
            "debit credit debtor creditor dbtr cdtr from to source destination target payer payee \
             beneficiary recipient sender receiver counterparty",
            "account acct bankid",
        ],
    },
    Topic {
        description: "a balance or a limit",
        scope: &["balance"],
        names: "held reserved",
        terms: "balance limit overdraft",
        term_pairs: ["", ""],
    },
    Topic {
        description: "the id of the group, which only --id sets",
        scope: &["hold_id"],
        names: "id groupid uetr",
        terms: "",
        term_pairs: ["", ""],
    },
];

/// Terms, for a look-up whose time does not depend on their number.
pub(super) struct TermSet {
    terms: HashSet<&'static str>,
    /// The terms that end in `*`.
    stems: HashSet<&'static str>,
}

impl TermSet {
    pub(super) fn new(lists: &[&'static str]) -> Self {
        let terms = lists
            .iter()
            .flat_map(|list| list.split_whitespace())
            .map(|term| term.trim_start_matches('*'));
        Self {
            stems: terms
                .clone()
                .filter_map(|term| term.strip_suffix('*'))
                .collect(),
            terms: terms.collect(),
        }
    }
}

/// The words of a name or a title. `valueDate2`, `Value date (2)` and `VALUE_DATE_2` have the same.
pub(super) struct Words<'a> {
    text: &'a str,
    /// The words in lower case, without anything between them.
    joined: String,
    /// The offsets in `joined` at which a word starts or ends, in ascending order.
    boundaries: Vec<usize>,
}

impl<'a> Words<'a> {
    pub(super) fn split_text(text: &'a str) -> Self {
        let has_case = |letter: char| letter.is_lowercase() || letter.is_uppercase();
        let (mut joined, mut boundaries, mut previous) = (String::new(), Vec::new(), ' ');
        for character in text.chars().filter(|&character| !is_invisible(character)) {
            if character.is_alphanumeric() {
                if !previous.is_alphanumeric()
                    || previous.is_numeric() != character.is_numeric()
                    || (previous.is_lowercase() && character.is_uppercase())
                    || has_case(previous) != has_case(character)
                {
                    boundaries.push(joined.len());
                }
                joined.extend(character.to_lowercase());
            }
            previous = character;
        }
        boundaries.push(joined.len());
        Self {
            text,
            joined,
            boundaries,
        }
    }

    /// If this is a name of `column`, returns the unit that it states, which may be empty.
    pub(super) fn match_column(&self, column: &Column) -> Option<String> {
        if column.name == "currency" && self.equals_any(CURRENCY_NAMES) {
            return Some(String::new());
        }
        let name = column.name.replace('_', "");
        let suffix = self.joined.strip_prefix(&name)?;
        if !AMOUNT_COLUMNS.contains(&column.name) {
            return suffix.is_empty().then(String::new);
        }
        // Other letters are a unit, as in `amount (円)`.
        let suffix = String::from_iter(suffix.chars().filter(char::is_ascii));
        let symbol = String::from_iter(self.text.chars().filter(|&character| {
            matches!(character, '$' | '%')
                || !(character.is_ascii() || character.is_whitespace() || is_invisible(character))
        }));
        if suffix.is_empty() || (suffix == "in" && !symbol.is_empty()) {
            return Some(symbol);
        }
        let parse_code = |code: &str| code.parse::<Currency>().ok();
        let currency = parse_code(&suffix).or_else(|| parse_code(suffix.strip_prefix("in")?))?;
        (symbol.is_empty() || CurrencyLabels(Some(currency)).contains_label(&symbol))
            .then(|| currency.to_string())
    }

    /// Returns whether this is the name of `column` beside words in another script, as `顧客ID` is.
    pub(super) fn extends_column_name(&self, column: &Column) -> bool {
        let letters = self.joined.chars().filter(char::is_ascii);
        letters.eq(column.name.chars().filter(|&letter| letter != '_'))
    }

    /// Describes what a column with this name may state in a table that reads only `columns`.
    /// Returns `None` if the column can be ignored. `has_address` tells what `State` means.
    pub(super) fn find_column_topic(
        &self,
        columns: &[Column],
        has_address: bool,
    ) -> Option<&'static str> {
        if self.has_descriptive_suffix() || (has_address && self.joined == "state") {
            return None;
        }
        let topic = find_topic(columns, |topic| {
            self.equals_any(topic.names)
                || self.contains_any(topic.terms)
                || self.contains_pair(topic.term_pairs)
        });
        topic.or(self.contains_any(STATUS_TERMS).then_some(STATUS_TOPIC))
    }

    pub(super) fn is_address_part(&self) -> bool {
        self.contains_any(ADDRESS_TERMS)
    }

    /// Returns whether this label in a title describes the file, as `Total` and `Account` do.
    pub(super) fn is_file_label(&self) -> bool {
        self.equals_any(FILE_LABELS) || self.ends_with_any(FILE_LABEL_SUFFIXES)
    }

    fn has_descriptive_suffix(&self) -> bool {
        DESCRIPTIVE_SUFFIXES
            .split_whitespace()
            .any(|suffix| self.joined.ends_with(suffix))
    }

    /// Describes what the value after this label in a title may state. Only the last word counts, since
    /// `Refund list: January` is no direction.
    pub(super) fn find_label_topic(&self, columns: &[Column]) -> Option<&'static str> {
        if self.has_descriptive_suffix() || self.is_file_label() {
            return None;
        }
        find_topic(columns, |topic| {
            self.equals_any(topic.names)
                || self.ends_with_any(topic.terms)
                || self.is_compound(topic.term_pairs)
        })
    }

    /// Returns whether consecutive words spell `term`. A `*` at either end of `term` stands for any letters.
    pub(super) fn contains_term(&self, term: &str) -> bool {
        self.find_term(term).next().is_some()
    }

    /// Returns whether each match of `term` starts the text, and whether it ends it.
    fn find_term(&self, term: &str) -> impl Iterator<Item = (bool, bool)> {
        /// From Thai on, most scripts put no spaces between words.
        const FIRST_UNSPACED_CHARACTER: char = '\u{e00}';
        let stem = term.trim_matches('*');
        let is_unspaced = stem.starts_with(|letter| letter >= FIRST_UNSPACED_CHARACTER);
        let (is_open_start, is_open_end) = (term.starts_with('*'), term.ends_with('*'));
        self.joined
            .match_indices(stem)
            .filter_map(move |(start, _)| {
                let start_index = self.boundaries.binary_search(&start);
                let end_index = self.boundaries.binary_search(&(start + stem.len()));
                let is_match = is_unspaced
                    || (is_open_start || start_index.is_ok()) && (is_open_end || end_index.is_ok());
                let (Ok(end_index) | Err(end_index)) = end_index;
                is_match.then_some((
                    matches!(start_index, Ok(0) | Err(1)),
                    end_index + 1 == self.boundaries.len(),
                ))
            })
    }

    /// Returns whether the text consists of numbers and `terms`. Those of four letters or more may form
    /// compounds, as in `Rechnungsnummer`.
    pub(super) fn is_covered_by(&self, terms: &TermSet) -> bool {
        const MAX_TERM_BYTES: usize = 32;
        let length = self.joined.len();
        let is_boundary = |offset| self.boundaries.binary_search(&offset).is_ok();
        let mut is_reached = vec![false; length + 1];
        is_reached[0] = true;
        for start in 0..length {
            if !is_reached[start] {
                continue;
            }
            for end in start + 1..=length.min(start + MAX_TERM_BYTES) {
                let Some(part) = self.joined.get(start..end) else {
                    continue;
                };
                let is_inflection = !is_boundary(start) && matches!(part, "s" | "n" | "en");
                let can_match =
                    part.len() >= 4 || !part.is_ascii() || (is_boundary(start) && is_boundary(end));
                is_reached[end] |=
                    is_inflection || is_digits(part) || (can_match && terms.terms.contains(part));
                if terms.stems.contains(part) {
                    let index = self.boundaries.partition_point(|&offset| offset < end);
                    is_reached[self.boundaries[index]] = true;
                }
            }
        }
        is_reached[length]
    }

    pub(super) fn equals_any(&self, terms: &str) -> bool {
        terms.split_whitespace().any(|term| term == self.joined)
    }

    pub(super) fn contains_any(&self, terms: &str) -> bool {
        terms
            .split_whitespace()
            .any(|term| self.contains_term(term))
    }

    pub(super) fn ends_with_any(&self, terms: &str) -> bool {
        terms
            .split_whitespace()
            .any(|term| self.find_term(term).any(|(_, is_end)| is_end))
    }

    pub(super) fn starts_with_any(&self, terms: &str) -> bool {
        terms
            .split_whitespace()
            .any(|term| self.find_term(term).any(|(is_start, _)| is_start))
    }

    pub(super) fn is_compound(&self, [first_terms, second_terms]: [&str; 2]) -> bool {
        first_terms
            .split_whitespace()
            .filter_map(|first| self.joined.strip_prefix(first))
            .any(|rest| second_terms.split_whitespace().any(|second| second == rest))
    }

    fn contains_pair(&self, pair: [&str; 2]) -> bool {
        self.is_compound(pair) || pair.iter().all(|terms| self.contains_any(terms))
    }
}

fn find_topic(columns: &[Column], is_match: impl Fn(&Topic) -> bool) -> Option<&'static str> {
    let is_in_scope = |topic: &&Topic| {
        columns
            .iter()
            .any(|column| topic.scope.contains(&column.name))
    };
    let topic = TOPICS
        .iter()
        .filter(is_in_scope)
        .find(|topic| is_match(topic))?;
    Some(topic.description)
}

/// Returns whether a table with `columns` holds amounts of money.
pub(super) fn has_amounts(columns: &[Column]) -> bool {
    columns
        .iter()
        .any(|column| AMOUNT_COLUMNS.contains(&column.name))
}

/// Returns the currency that the unit in a column name identifies. Most symbols identify none.
pub(super) fn find_unit_currency(unit: &str) -> Option<Currency> {
    (unit == "€").then_some(Currency::EUR).or(unit.parse().ok())
}
