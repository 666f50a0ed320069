//! Checks that the rows above the header state no term of the payments.

use std::io::BufRead;

use heronfield_protocol::Currency;

use super::currency_mentions::{CurrencyMention, is_preposition};
use super::descriptive_names::{ColumnKind, has_descriptive_word};
use super::flags::{STATUS_TOPIC, is_flag, is_listed, is_status_title};
use super::ignored_text::decode_ignored_value;
use super::number::is_digits;
use super::other_columns::is_code;
use super::record::RecordReader;
use super::scale::states_scale;
use super::vocabulary::{
    AMOUNT_TOPIC, CURRENCY_TOPIC, DATE_TOPIC, DIRECTION_TERMS, DIRECTION_TOPIC, UNKNOWN_TOPIC,
    Words, has_amounts,
};
use super::{Cell, Column, TableError};
use crate::text::{Quoted, Token, split_tokens};
use crate::time::shapes::{DateContext, FutureDateFinder, is_month_word, is_period_text};

const UNIT_TOPIC: &str = "the unit of the amounts";
const DATE_TERMS: &str = "valuedate executiondate settlementdate paymentdate paydate notbefore duedate \
    payon paynext tomorrow nextweek nextmonth";
const DEDUCTION_TERMS: &str = "netof lessfee* feesdeducted deduct abzüglich";
/// A unit follows these, whether or not it is a known currency.
const UNIT_PREFIXES: &str = "amountsin amountin valuesin figuresin amountsarein statedin expressedin \
    denominatedin beträgein betragin angabenin montantsen importesen importiin valoresem bedragenin \
    kwotyw суммыв 単位 单位 單位 단위";

/// Words that show that a title names the file, its origin or its handling.
const SUBJECT_TERMS: &str = "payment* transfer* transaction* settlement* remittance* disbursement* payout* \
    payable* payroll payrun run wage* salar* pension* expense* reimbursement* refund* dividend* bonus* rent* grant* \
    leave invoice* supplier* vendor* account* amount* balance* total* report* export* extract* list* listing \
    schedule sheet* table* statement* overview register ledger data upload* rows records entries header \
    cash wire tax funding sweep day daily weekly monthly columns filter selection template treasury finance* clearing confidential internal prepared produced compiled downloaded \
    edit reply distribute http* ltd limited inc llc plc corp* co partners gmbh ag kg sa sarl srl spa bv nv ab oy \
    *zahlung* *überweisung* *liste *lauf *bericht *übersicht gehalt gehälter löhne lieferant* stand seite anzahl \
    konto vertraulich virement* paiement* règlement* salaire* rapport compte pago* transferencia* nómina* informe \
    lista* remesa bonific* pagament* stipendi elenco distinta transferência* relatório *betaling* *betalning* overboeking* \
    overzicht przelew* płatnoś* platb* plateb maksu* ödeme* utalás* plăți платеж* платёж* реестр ведомость отчет отчёт \
    зарплат* πληρωμ* 支払 振込 一覧 明細 給与 付款 清单 报表 지급 이체 목록";

/// Returns whether `word` is one of [`SUBJECT_TERMS`].
pub(crate) fn is_subject_word(word: &str) -> bool {
    Words::split_text(word).contains_any(SUBJECT_TERMS)
}

pub(super) struct Titles {
    /// Absent for a table without payments.
    date_finder: Option<FutureDateFinder>,
    currencies: Vec<CurrencyMention>,
}

impl Titles {
    pub(super) fn new(date_finder: Option<FutureDateFinder>) -> Self {
        Self {
            date_finder,
            currencies: Vec::new(),
        }
    }

    pub(super) fn get_currencies(&self) -> &[CurrencyMention] {
        &self.currencies
    }

    /// Checks a row above the header, and collects the currencies that it names.
    pub(super) fn read_title(
        &mut self,
        record: &RecordReader<impl BufRead>,
        columns: &[Column],
    ) -> Result<(), TableError> {
        if !has_amounts(columns) {
            return Ok(());
        }
        let row_number = record.get_row_number();
        let fields = record.iterate_fields().filter(|field| !field.is_empty());
        let cells: Vec<_> = fields
            .map(|field| decode_ignored_value(field, row_number))
            .collect::<Result<_, _>>()?;
        let title = cells.join(", ");
        let labels = list_labeled_values(&cells);
        let currency_count = self.currencies.len();
        let mut unnamed_title = title.clone();
        let mut texts = Vec::new();
        for &(label, value) in &labels {
            let name = find_leading_name(label, value).filter(|_| title.contains(':'));
            unnamed_title = unnamed_title.replacen(name.unwrap_or(""), "", 1);
            texts.push(&value[name.map_or(0, str::len)..]);
        }
        for text in [unnamed_title.as_str()].into_iter().chain(texts) {
            let tokens = Vec::from_iter(split_tokens(text));
            let mentions =
                (0..tokens.len()).filter_map(|index| CurrencyMention::parse_token(&tokens, index));
            self.currencies.extend(mentions);
        }
        let has_currency = self.currencies.len() > currency_count;
        let has_colon = title.contains(':');
        let find_label_topic = |&(label, value): &(&str, &str)| {
            let words = Words::split_text(label);
            let (kind, is_descriptive) = ColumnKind::classify_name(label);
            match words.find_label_topic(columns) {
                // As in `Service charges: January`.
                Some(AMOUNT_TOPIC)
                    if value.starts_with(char::is_alphabetic) && is_period_text(value) =>
                {
                    None
                }
                // `Valuta` is a currency or a value date.
                Some(CURRENCY_TOPIC | DATE_TOPIC)
                    if has_currency && !value.contains(char::is_numeric) =>
                {
                    None
                }
                None if !is_descriptive && is_flag(value) => Some(STATUS_TOPIC),
                // Like a column, a label must be known.
                None if kind == ColumnKind::Unknown && (has_colon || is_digits(value)) => {
                    let is_known = words.is_file_label()
                        || words.ends_with_any(SUBJECT_TERMS)
                        || label.contains(char::is_numeric)
                        || (has_subject(label) && label.contains(' '))
                        || has_subject(value)
                        || is_code(value);
                    (!is_known).then_some(UNKNOWN_TOPIC)
                }
                topic => topic,
            }
        };
        let is_period = |&(label, value): &(&str, &str)| {
            ColumnKind::classify_name(label).0 == ColumnKind::Period && is_period_text(value)
        };
        let is_period = !labels.is_empty() && labels.iter().all(is_period) && has_colon;
        let is_unknown = !has_colon && is_phrase(&title) && !has_subject(&title);
        let topic = self
            .find_text_topic(&title, has_currency, is_period)
            .or_else(|| labels.iter().find_map(find_label_topic))
            .or(is_unknown.then_some(UNKNOWN_TOPIC));
        topic.map_or(Ok(()), |topic| {
            Err(TableError::UnsupportedTitle {
                row_number,
                title: Quoted(&title).to_string(),
                topic,
            })
        })
    }

    fn find_text_topic(
        &self,
        title: &str,
        has_currency: bool,
        is_period: bool,
    ) -> Option<&'static str> {
        let words = Words::split_text(title);
        // An unquoted comma splits `x 1,000` into two cells.
        let joined_title = title.replace(", 000", ",000");
        let tokens = Vec::from_iter(split_tokens(&joined_title));
        let has_payments = self.date_finder.is_some();
        let has_future_date = self.date_finder.is_some_and(|finder| {
            !is_period && finder.contains_future_date(title, DateContext::Title)
        });
        if states_scale(&tokens, &words) || (!has_currency && words.contains_any(UNIT_PREFIXES)) {
            Some(UNIT_TOPIC)
        } else if has_future_date || (has_payments && words.contains_any(DATE_TERMS)) {
            Some(DATE_TOPIC)
        } else if is_status_title(title, &words) {
            Some(STATUS_TOPIC)
        } else if has_payments && words.contains_any(DIRECTION_TERMS) {
            Some(DIRECTION_TOPIC)
        } else {
            (title.contains('%') || words.contains_any(DEDUCTION_TERMS)).then_some(AMOUNT_TOPIC)
        }
    }

    /// Refuses the `currency` in `cell` if the titles state only other currencies as the unit.
    pub(super) fn check_currency(&self, cell: Cell, currency: Currency) -> Result<(), TableError> {
        let is_named = self
            .currencies
            .iter()
            .any(|mention| mention.currencies.contains(&currency));
        match self.currencies.iter().find(|mention| mention.is_unit) {
            Some(unit) if !is_named => Err(cell.create_error(format_args!(
                "contradicts the title, which names {}",
                unit.label
            ))),
            _ => Ok(()),
        }
    }
}

/// Returns whether `title` is worded as a statement, as `Under review` and `Still to sign` are. A name has
/// capitals, and a list is named in two words or in the plural.
fn is_phrase(title: &str) -> bool {
    let words = Vec::from_iter(title.split_whitespace());
    let is_lower_case =
        |word: &&str| word.starts_with(char::is_lowercase) && word.chars().count() > 3;
    match &words[..] {
        [first, _] => {
            is_preposition(first) || is_listed("under for zur à на", &first.to_lowercase())
        }
        [_, rest @ ..] => rest.iter().any(is_lower_case) && !title.ends_with('s'),
        [] => false,
    }
}

/// Returns whether `text` has a word that describes a file: a noun such as `payments`, a month, a year or a currency.
pub(crate) fn has_subject(text: &str) -> bool {
    let (words, tokens) = (Words::split_text(text), Vec::from_iter(split_tokens(text)));
    words.contains_any(SUBJECT_TERMS)
        || has_descriptive_word(&words)
        || tokens.iter().enumerate().any(|(index, token)| {
            is_month_word(token.text)
                || matches!(token.text.parse(), Ok(2000..2100))
                || CurrencyMention::parse_token(&tokens, index).is_some()
        })
}

/// Returns the capitalized words that start `value`, if `label` introduces a name: `Company: Dollar Tree`
/// states no currency.
fn find_leading_name<'a>(label: &str, value: &'a str) -> Option<&'a str> {
    const MAX_WORD_COUNT: usize = 3;
    let is_capitalized = |token: &Token| {
        matches!(token.gap, "" | " ")
            && token.text.starts_with(char::is_uppercase)
            && token.text.ends_with(char::is_lowercase)
            && !is_preposition(token.text)
    };
    let tokens = split_tokens(value)
        .take(MAX_WORD_COUNT)
        .take_while(is_capitalized);
    let length = tokens.map(|token| token.gap.len() + token.text.len()).sum();
    (ColumnKind::classify_name(label).0 == ColumnKind::Name).then(|| &value[..length])
}

/// Lists the pairs in `Status: final` and in the cells `Status` and `final`.
fn list_labeled_values(cells: &[impl AsRef<str>]) -> Vec<(&str, &str)> {
    let parts = cells
        .iter()
        .flat_map(|cell| cell.as_ref().split([':', '=', '|', ';']));
    let parts = Vec::from_iter(parts.map(str::trim).filter(|part| !part.is_empty()));
    let pairs = parts.windows(2).map(|pair| (pair[0], pair[1]));
    pairs
        .filter(|(label, _)| label.contains(char::is_alphabetic))
        .collect()
}
