//! What the words in column names and title rows say about money.
//!
//! No list of names is complete, so values are also judged by their shape. A name that is missing from
//! the lists of descriptive columns makes that judgment stricter.

use std::collections::BTreeMap;

use heronfield_protocol::Currency;

use super::Column;
use super::currency_labels::CurrencyLabels;
use super::flags::{STATUS_TERMS, STATUS_TOPIC};
use crate::text::is_invisible;

/// The columns whose name may carry a unit, as in `amount (EUR)`.
pub(super) const AMOUNT_COLUMNS: [&str; 3] = ["amount", "balance", "credit_limit"];
/// The names that are read as `currency`. `Valuta` is absent because it is also a value date.
pub(super) const CURRENCY_NAMES: &str = "currency currencycode currencyiso isocurrency isocurrencycode ccy \
    ccycode curr cur crncy währung waehrung wahrung devise monnaie moneda divisa moeda waluta";
/// The ends of column names that are descriptive, whatever terms they contain.
const DESCRIPTIVE_SUFFIXES: &str = "accountname accountholder accountowner accountmanager approvedby \
    authorizedby authorisedby approvalid approvalnumber approvaldate incharge chargecode signoff \
    maritalstatus accountdescription accountlabel";
/// The last words of columns that name a person or an organization.
const NAME_SUFFIXES: &str = "name by initials customer client supplier vendor company payee \
    beneficiary recipient payer sender receiver empfänger kunde lieferant department dept team project";
/// The last words of columns that describe a person or a place.
const ATTRIBUTE_SUFFIXES: &str = "employee author owner manager staff mitarbeiter firma branch office filiale \
    division abteilung site location region province county city town ort stadt ville ciudad country land \
    pays país nationality language sprache langue gender sex geschlecht title titel salutation anrede";
/// The last words of columns that name the period that is paid for.
const PERIOD_SUFFIXES: &str = "period month quarter week year *zeitraum periode période *monat quartal woche \
    *jahr mois mes";
/// The words of names whose values are codes such as `NO` and `ja`.
const LOCALE_TERMS: &str = "country land pays país nationality language sprache langue";
/// The last words of columns of free text.
const TEXT_SUFFIXES: &str = "note notes comment comments remark remarks description memo info text details \
    narrative category designation purpose subject address contact other hinweis *bemerkung \
    kommentar notiz *zweck libellé commentaire concepto descripción descrizione \
    omschrijving opis uwagi примечание комментарий 備考 摘要 备注 비고";
/// The last words of columns that number, count or identify something.
const IDENTIFIER_SUFFIXES: &str = "id no *nr num number *nummer numéro número n nº ref reference code \
    iban bic type index idx row line pos position seq sequence batch run page item quantity qty count \
    hours priority level version centre center invoice order po zip postcode phone account zeile \
    menge *stelle mandant buchungskreis plz postleitzahl rechnung ligne facture factura fattura lp номер 番号 编号 序号 번호";
const DATE_TERMS: &str = "date* *datum *termin *tag *dag *dato day dt time timestamp fecha data \
    tarih* *päivä *pvm дата ημερομηνία 日 일 วันที่ تاريخ";
/// The labels in a title that describe the file and not its payments.
const FILE_LABELS: &str = "date datum fecha startdate account accountid accountnumber accountno from to \
    type value net gross sent processed";
const FILE_LABEL_SUFFIXES: &str = "amount amt *betrag montant importe total sum balance iban bic";
const ADDRESS_TERMS: &str = "city zip zipcode postcode postalcode street";

pub(super) const DATE_TOPIC: &str = "when to pay";
pub(super) const CURRENCY_TOPIC: &str = "a currency";
pub(super) const PARTY_TOPIC: &str = "who pays or is paid";
pub(super) const DIRECTION_TOPIC: &str = "the direction of an amount";
pub(super) const DIRECTION_TERMS: &str = "directdebit* reversal* *lastschrift* prélèvement*";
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

const TOPICS: [Topic; 9] = [
    Topic {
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
    },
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

/// Terms by the first four bytes of their stems.
pub(super) struct TermIndex(BTreeMap<u32, Vec<&'static str>>);

impl TermIndex {
    pub(super) fn new(terms: &'static str) -> Self {
        let mut index = BTreeMap::<_, Vec<_>>::new();
        for term in terms.split_whitespace() {
            let key = term.trim_matches('*').as_bytes().first_chunk();
            index
                .entry(u32::from_le_bytes(
                    *key.expect("a stem has at least 4 bytes"),
                ))
                .or_default()
                .push(term);
        }
        Self(index)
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

    /// Returns whether the values under this name may be periods, such as `1` and `Jan 27`.
    pub(super) fn has_period_suffix(&self) -> bool {
        self.ends_with_any(PERIOD_SUFFIXES)
    }

    /// Returns whether the values under this name are the codes of countries or languages.
    pub(super) fn is_locale_column(&self) -> bool {
        self.contains_any(LOCALE_TERMS)
    }

    /// Returns whether a date under this name describes the period that is paid for, or a birth.
    /// `Month-end run` is a day of payment.
    pub(super) fn is_period_column(&self) -> bool {
        self.ends_with_any("end ending through *zeitraum periode période")
            || self.contains_any("birth* geburt* dob")
            || (self.contains_any("period enddate") && !self.contains_any("run month"))
    }

    pub(super) fn is_name_column(&self) -> bool {
        (NAME_SUFFIXES.split_whitespace()).any(|suffix| self.joined.ends_with(suffix))
            || self.ends_with_any(ATTRIBUTE_SUFFIXES)
            || (self.ends_with_any("code")
                && (self.contains_any(ATTRIBUTE_SUFFIXES) || self.contains_any(NAME_SUFFIXES)))
    }

    /// Returns whether the values under this name are free text, or the names of things.
    pub(super) fn is_text_column(&self) -> bool {
        self.is_name_column() || self.has_descriptive_suffix() || self.ends_with_any(TEXT_SUFFIXES)
    }

    /// Returns whether the values under this name number or identify something. A spreadsheet gives its
    /// row numbers no name.
    pub(super) fn is_identifier_column(&self) -> bool {
        self.joined.is_empty()
            || self.joined.starts_with("unnamed")
            || self.ends_with_any(IDENTIFIER_SUFFIXES)
            || self.ends_with_any(PERIOD_SUFFIXES)
    }

    /// Returns whether a power of ten after this label in a title may be the unit of the amounts.
    pub(super) fn is_unit_label(&self) -> bool {
        !(self.is_identifier_column()
            || self.is_text_column()
            || self.ends_with_any(FILE_LABEL_SUFFIXES)
            || self.contains_any(
                "total number count anzahl rows records payments transfers konto bank",
            ))
    }

    pub(super) fn is_date_column(&self) -> bool {
        self.contains_any(DATE_TERMS) || self.ends_with_any("on at am le")
    }

    fn has_descriptive_suffix(&self) -> bool {
        (DESCRIPTIVE_SUFFIXES.split_whitespace()).any(|suffix| self.joined.ends_with(suffix))
    }

    /// Describes what the value after this label in a title may state. Only the last word counts, since
    /// `Refund list: January` is no direction.
    pub(super) fn find_label_topic(&self, columns: &[Column]) -> Option<&'static str> {
        if self.has_descriptive_suffix()
            || self.equals_any(FILE_LABELS)
            || self.ends_with_any(FILE_LABEL_SUFFIXES)
        {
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

    /// Like [`Self::contains_any`], in a time that does not depend on the number of terms. With
    /// `is_at_edge`, the term must start or end the text.
    pub(super) fn contains_indexed(&self, index: &TermIndex, is_at_edge: bool) -> bool {
        let keys = self.joined.as_bytes().array_windows();
        let mut terms = keys
            .filter_map(|key| index.0.get(&u32::from_le_bytes(*key)))
            .flatten();
        terms.any(|term| {
            (self.find_term(term)).any(|(is_start, is_end)| !is_at_edge || is_start || is_end)
        })
    }

    pub(super) fn equals_any(&self, terms: &str) -> bool {
        terms.split_whitespace().any(|term| term == self.joined)
    }

    pub(super) fn contains_any(&self, terms: &str) -> bool {
        (terms.split_whitespace()).any(|term| self.contains_term(term))
    }

    pub(super) fn ends_with_any(&self, terms: &str) -> bool {
        (terms.split_whitespace()).any(|term| self.find_term(term).any(|(_, is_end)| is_end))
    }

    pub(super) fn as_joined(&self) -> &str {
        &self.joined
    }

    fn is_compound(&self, [first_terms, second_terms]: [&str; 2]) -> bool {
        (first_terms.split_whitespace())
            .filter_map(|first| self.joined.strip_prefix(first))
            .any(|rest| second_terms.split_whitespace().any(|second| second == rest))
    }

    fn contains_pair(&self, pair: [&str; 2]) -> bool {
        self.is_compound(pair) || pair.iter().all(|terms| self.contains_any(terms))
    }
}

fn find_topic(columns: &[Column], is_match: impl Fn(&Topic) -> bool) -> Option<&'static str> {
    let is_in_scope =
        |topic: &&Topic| (columns.iter()).any(|column| topic.scope.contains(&column.name));
    let topic = TOPICS
        .iter()
        .filter(is_in_scope)
        .find(|topic| is_match(topic))?;
    Some(topic.description)
}

/// Returns whether a table with `columns` holds amounts of money.
pub(super) fn has_amounts(columns: &[Column]) -> bool {
    (columns.iter()).any(|column| AMOUNT_COLUMNS.contains(&column.name))
}

/// Returns the currency that the unit in a column name identifies. Most symbols identify none.
pub(super) fn find_unit_currency(unit: &str) -> Option<Currency> {
    (unit == "€").then_some(Currency::EUR).or(unit.parse().ok())
}
