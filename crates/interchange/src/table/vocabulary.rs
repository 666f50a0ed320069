//! What the words in column names and title rows say about money.

use heronfield_protocol::Currency;

use super::Column;
use super::currency_labels::CurrencyLabels;
use crate::text::is_invisible;

/// The columns whose name may carry a unit, as in `amount (EUR)`.
const AMOUNT_COLUMNS: [&str; 3] = ["amount", "balance", "credit_limit"];
/// The names that are read as `currency`. `Valuta` is absent because it is also a value date.
const CURRENCY_NAMES: &str = "currency currencycode currencyiso isocurrency isocurrencycode ccy \
    ccycode curr cur crncy währung waehrung wahrung devise monnaie moneda divisa moeda waluta";
const SCALE_TERMS: &str = "cents pence minorunits thousand thousands million millions lakhs crores 000s \
    teur keur kusd tsd mio";
/// Currency codes that are more likely to be a word or a name in free text.
const HOMOGRAPH_CODES: [&str; 5] = ["ALL", "BOB", "CUP", "SOS", "TOP"];
/// Further currency codes that are words or names in lower case.
const LOWER_CASE_HOMOGRAPHS: &str = "cop gel mad mop pen php ron rub try";
const CURRENCY_SYMBOLS: [&str; 7] = ["$", "€", "£", "¥", "￥", "₹", "₩"];
/// The ends of column names that are descriptive, whatever terms they contain.
const DESCRIPTIVE_SUFFIXES: &str = "accountname accountholder accountowner accountmanager approvedby \
    authorizedby authorisedby approvalid approvalnumber approvaldate incharge chargecode signoff \
    maritalstatus accountdescription accountlabel";
/// The last words of columns that name a person or an organization.
const NAME_SUFFIXES: &str = "name by initials customer client supplier vendor company payee \
    beneficiary department dept team project";
const ADDRESS_TERMS: &str = "city zip zipcode postcode postalcode street";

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

const TOPICS: [Topic; 9] = [
    Topic {
        description: "when to pay",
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
    },
    Topic {
        description: "a currency",
        scope: &["amount", "balance"],
        names: CURRENCY_NAMES,
        terms: "currency currencies ccy währung waehrung devise moneda denomination valuutta \
            валюта 通貨 货币 币种 幣別 통화",
        term_pairs: ["curr cur crncy", "code cd id"],
    },
    Topic {
        description: "the direction of an amount",
        scope: &["amount", "balance"],
        names: "debit credit dr cr dc cd sh side",
        terms: "debitcredit creditdebit debitorcredit creditordebit drcr crdr dbcr cdtdbt cdtdbtind \
            sollhaben direction sign reversal reversed reverse refund",
        term_pairs: ["debit credit dc cd", "indicator ind flag mark is"],
    },
    Topic {
        description: "an amount or its unit",
        scope: &["amount", "balance"],
        names: "value sum total net gross rate unit units",
        terms: "amount amt betrag montant importe fee fees charge charges commission discount \
            withholding cents pence minorunits thousands millions scale multiplier exponent \
            decimals decimalplaces exchangerate fxrate",
        term_pairs: ["", ""],
    },
    Topic {
        description: "whether the row is in effect",
        scope: &["amount", "balance"],
        names: "state action active inactive enabled disabled valid test hold stop include isactive \
            istest testmode ishold holdflag pending confirmed released",
        terms: "status approved approval authorized authorised cancel cancelled canceled void voided \
            deleted rejected blocked frozen closed suspended onhold skip ignore exclude excluded \
            draft dryrun revoked storno",
        term_pairs: ["payment transfer transaction account", "state"],
    },
    Topic {
        description: "whether to pay",
        scope: &["amount"],
        names: "pay send sent execute executed settled processed type",
        terms: "paid donotpay donotsend donotprocess duplicate holdid",
        term_pairs: ["payment transfer transaction txn tx entry", "type"],
    },
    Topic {
        description: "who pays or is paid",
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
        let (mut joined, mut boundaries, mut previous) = (String::new(), Vec::new(), ' ');
        for character in text.chars().filter(|&character| !is_invisible(character)) {
            if character.is_alphanumeric() {
                if !previous.is_alphanumeric()
                    || previous.is_numeric() != character.is_numeric()
                    || (previous.is_lowercase() && character.is_uppercase())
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
        let mut letters = self.joined.chars().filter(char::is_ascii);
        let mut expected_letters = column.name.chars().filter(|&letter| letter != '_');
        if !expected_letters.all(|letter| letters.next() == Some(letter)) {
            return None;
        }
        let suffix = String::from_iter(letters);
        if !AMOUNT_COLUMNS.contains(&column.name) {
            return suffix.is_empty().then_some(suffix);
        }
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

    /// Describes what a column with this name may state in a table that reads only `columns`.
    /// Returns `None` if the column can be ignored. `has_address` tells what `State` means.
    pub(super) fn find_column_topic(
        &self,
        columns: &[Column],
        has_address: bool,
    ) -> Option<&'static str> {
        if DESCRIPTIVE_SUFFIXES
            .split_whitespace()
            .any(|suffix| self.joined.ends_with(suffix))
            || (has_address && self.joined == "state")
        {
            return None;
        }
        (TOPICS.iter())
            .filter(|topic| {
                columns
                    .iter()
                    .any(|column| topic.scope.contains(&column.name))
            })
            .find(|topic| {
                self.equals_any(topic.names)
                    || self.contains_any(topic.terms)
                    || self.contains_pair(topic.term_pairs)
            })
            .map(|topic| topic.description)
    }

    pub(super) fn is_address_part(&self) -> bool {
        self.contains_any(ADDRESS_TERMS)
    }

    /// Returns whether a date under this name describes the period that is paid for.
    pub(super) fn is_period_column(&self) -> bool {
        self.contains_any("period month end through")
    }

    pub(super) fn is_name_column(&self) -> bool {
        (NAME_SUFFIXES.split_whitespace()).any(|suffix| self.joined.ends_with(suffix))
    }

    /// Describes what this title states for all rows, apart from a currency.
    pub(super) fn find_title_topic(&self, columns: &[Column]) -> Option<&'static str> {
        const DATE_TERMS: &str =
            "valuedate executiondate settlementdate paymentdate notbefore duedate payon donotpay";
        let has_payments = columns.iter().any(|column| column.name == "amount");
        if has_amounts(columns) && (self.contains_any(SCALE_TERMS) || self.text.contains(" '000")) {
            Some("the unit of the amounts")
        } else {
            (has_payments && self.contains_any(DATE_TERMS)).then_some("when to pay")
        }
    }

    /// Lists the currency codes in this title, as in `Amounts in JPY`.
    pub(super) fn list_currencies(&self) -> impl Iterator<Item = Currency> {
        (self
            .text
            .split(|character: char| !character.is_alphabetic()))
        .filter_map(|word| find_currency_code(word.as_bytes()))
    }

    /// Returns whether consecutive words spell `term`.
    pub(super) fn contains_term(&self, term: &str) -> bool {
        self.boundaries.iter().any(|&start| {
            self.joined[start..].starts_with(term)
                && self.boundaries.binary_search(&(start + term.len())).is_ok()
        })
    }

    fn equals_any(&self, terms: &str) -> bool {
        terms.split_whitespace().any(|term| term == self.joined)
    }

    fn contains_any(&self, terms: &str) -> bool {
        (terms.split_whitespace()).any(|term| self.contains_term(term))
    }

    fn contains_pair(&self, [first_terms, second_terms]: [&str; 2]) -> bool {
        let is_compound = (first_terms.split_whitespace())
            .filter_map(|first| self.joined.strip_prefix(first))
            .any(|rest| second_terms.split_whitespace().any(|second| second == rest));
        is_compound || (self.contains_any(first_terms) && self.contains_any(second_terms))
    }
}

/// Returns whether a table with `columns` holds amounts of money.
pub(super) fn has_amounts(columns: &[Column]) -> bool {
    (columns.iter()).any(|column| AMOUNT_COLUMNS.contains(&column.name))
}

/// Returns whether the whole `value` is a common currency symbol, or a code in one letter case.
pub(super) fn is_currency_label(value: &[u8]) -> bool {
    let is_value = |text: &str| text.as_bytes() == value;
    match <[u8; 3]>::try_from(value) {
        Ok(code) if code.iter().all(u8::is_ascii_lowercase) => {
            find_currency_code(&code.map(|letter| letter.to_ascii_uppercase())).is_some()
                && !LOWER_CASE_HOMOGRAPHS.split(' ').any(is_value)
        }
        _ => find_currency_code(value).is_some() || CURRENCY_SYMBOLS.into_iter().any(is_value),
    }
}

/// Recognizes a currency code in free text, where only capital letters count.
fn find_currency_code(word: &[u8]) -> Option<Currency> {
    let code = Currency::from_bytes(word.try_into().ok()?)?;
    (code.as_str().parse().ok()).filter(|_| !HOMOGRAPH_CODES.contains(&code.as_str()))
}

/// Returns the currency that the unit in a column name identifies. Most symbols identify none.
pub(super) fn find_unit_currency(unit: &str) -> Option<Currency> {
    (unit == "€").then_some(Currency::EUR).or(unit.parse().ok())
}
