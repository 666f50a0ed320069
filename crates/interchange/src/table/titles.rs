//! Checks that the rows above the header state no term of the payments.

use std::io::BufRead;

use heronfield_protocol::Currency;

use super::currency_mentions::{CurrencyMention, is_preposition};
use super::flags::{
    FlagShape, STATUS_TOPIC, classify_flag, has_status_beside_name, is_homograph, is_status,
    is_status_title,
};
use super::ignored_text::decode_ignored_value;
use super::record::RecordReader;
use super::scale::states_scale;
use super::vocabulary::{
    AMOUNT_TOPIC, CURRENCY_TOPIC, DATE_TOPIC, DIRECTION_TERMS, DIRECTION_TOPIC, Words, has_amounts,
};
use super::{Cell, Column, TableError};
use crate::text::{Quoted, Token, split_tokens};
use crate::time::shapes::{DateContext, FutureDateFinder, is_period_text, is_whole_period};

const UNIT_TOPIC: &str = "the unit of the amounts";
const DATE_TERMS: &str = "valuedate executiondate settlementdate paymentdate paydate notbefore duedate \
    payon paynext tomorrow nextweek nextmonth";
const DEDUCTION_TERMS: &str = "netof lessfee* feesdeducted deduct abzüglich";
/// A unit follows these, whether or not it is a known currency.
const UNIT_PREFIXES: &str = "amountsin amountin valuesin figuresin amountsarein statedin expressedin \
    denominatedin beträgein betragin angabenin montantsen importesen importiin valoresem bedragenin \
    kwotyw суммыв 単位 单位 單位 단위";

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
        let cells: Vec<_> = (fields.map(|field| decode_ignored_value(field, row_number)))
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
        let find_label_topic = |&(label, value): &(&str, &str)| {
            let is_flag = classify_flag(value).is_some_and(|shape| shape != FlagShape::Short)
                || ["no", "n"]
                    .iter()
                    .any(|flag| value.eq_ignore_ascii_case(flag));
            let words = Words::split_text(label);
            let is_power =
                ["1000", "1000000"].contains(&value.replace(['.', ',', ' '], "").as_str());
            match words.find_label_topic(columns) {
                None if words.is_name_column() => {
                    let is_code = words.is_locale_column() || is_homograph(value);
                    ((is_flag && !is_code) || has_status_beside_name(value)).then_some(STATUS_TOPIC)
                }
                None if is_power && words.is_unit_label() => Some(UNIT_TOPIC),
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
                None if is_flag || is_status(&Words::split_text(value)) => Some(STATUS_TOPIC),
                topic => topic,
            }
        };
        let is_period = |&(label, value): &(&str, &str)| {
            let words = Words::split_text(label);
            (words.is_period_column() && is_period_text(value))
                || (words.has_period_suffix() && is_whole_period(value))
        };
        let is_period = !labels.is_empty() && labels.iter().all(is_period) && title.contains(':');
        let topic = (self.find_text_topic(&title, has_currency, is_period))
            .or_else(|| labels.iter().find_map(find_label_topic));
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
        let has_future_date = (self.date_finder).is_some_and(|finder| {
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
        let is_named =
            (self.currencies.iter()).any(|mention| mention.currencies.contains(&currency));
        match self.currencies.iter().find(|mention| mention.is_unit) {
            Some(unit) if !is_named => Err(cell.create_error(format_args!(
                "contradicts the title, which names {}",
                unit.label
            ))),
            _ => Ok(()),
        }
    }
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
    Words::split_text(label)
        .is_name_column()
        .then(|| &value[..length])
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
