//! Control totals, which reveal a file that has lost or gained whole rows.

use std::collections::BTreeMap;
use std::fmt;
use std::iter::Sum;
use std::str::FromStr;

use heronfield_formats::table::{Cell, DEFAULT_DECIMAL_PLACES, TableError, is_digits};
use heronfield_protocol::Currency;

use super::{RowAmount, TransferFile};

/// More decimal places than any currency has.
const SCALE: usize = 9;

/// A sum of amounts in major units, whatever their currencies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DecimalSum(u128);

impl DecimalSum {
    /// Converts the decimal of a row. One that is an amount in no currency equals no total.
    fn from_decimal(decimal: &str) -> Self {
        decimal.parse().unwrap_or(Self(u128::MAX))
    }
}

impl FromStr for DecimalSum {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (integer, fraction) = text.split_once('.').unwrap_or((text, "0"));
        let is_valid = is_digits(integer) && is_digits(fraction) && fraction.len() <= SCALE;
        match format!("{integer}{fraction:0<SCALE$}").parse() {
            Ok(value) if is_valid && value < u128::MAX => Ok(Self(value)),
            _ => Err("expected an amount such as 1250.50, without thousands separators"),
        }
    }
}

impl Sum for DecimalSum {
    fn sum<I: Iterator<Item = Self>>(values: I) -> Self {
        Self(values.fold(0, |sum, value| sum.saturating_add(value.0)))
    }
}

impl fmt::Display for DecimalSum {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let unit = 10_u128.pow(SCALE as u32);
        let fraction = format!("{:0SCALE$}", self.0 % unit);
        let (integer, fraction) = (self.0 / unit, fraction.trim_end_matches('0'));
        write!(formatter, "{integer}.{fraction:0<DEFAULT_DECIMAL_PLACES$}")
    }
}

/// What the user expects a file to hold.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct ControlTotals {
    /// Refuse the file unless it has this many transfers
    #[arg(long, value_name = "N")]
    pub count: Option<usize>,
    /// Refuse the file unless its amounts, in whatever currencies, add up to this
    #[arg(long, value_name = "AMOUNT")]
    pub total: Option<DecimalSum>,
}

impl ControlTotals {
    /// Compares the totals with `amounts`, which `format_decimal` converts to major units.
    pub fn check_amounts<T>(
        self,
        amounts: impl Iterator<Item = T> + Clone,
        format_decimal: impl Fn(T) -> String,
    ) -> Result<(), TableError> {
        if let Some(expected) = self.count {
            compare_totals("--count", expected, amounts.clone().count())?;
        }
        let sums = amounts.map(|amount| DecimalSum::from_decimal(&format_decimal(amount)));
        self.total.map_or(Ok(()), |expected| {
            compare_totals("--total", expected, sums.sum())
        })
    }
}

fn compare_totals<T: PartialEq + fmt::Display>(
    source: &str,
    expected: T,
    actual: T,
) -> Result<(), TableError> {
    match expected == actual {
        true => Ok(()),
        false => Err(TableError::WrongTotal(format!(
            "{source} is {expected}, but the file's transfers add up to {actual}; check for missing or changed rows"
        ))),
    }
}

/// A row that has an amount, but no time and no account.
#[derive(Debug)]
pub(super) struct TotalRow {
    pub(super) row_number: u64,
    /// With a currency, the sum of the rows in that currency. Without one, that of all rows.
    amount: RowAmount,
}

impl TotalRow {
    /// Returns the row and the text of its other cells, such as `Total`, or `None` if `cells` are no total row.
    pub(super) fn parse_cells(cells: [Cell; 7]) -> Option<(Self, String)> {
        let [
            id,
            created_at,
            debit_account,
            credit_account,
            amount,
            currency,
            reference,
        ] = cells;
        let has_digit = |cell: Cell| cell.text.contains(char::is_numeric);
        if [debit_account, credit_account, created_at]
            .into_iter()
            .any(has_digit)
        {
            return None;
        }
        let row = Self {
            row_number: id.row_number,
            amount: RowAmount::parse_cells(amount, currency).ok()?,
        };
        let texts =
            [id, created_at, debit_account, credit_account, reference].map(|cell| cell.text);
        let label = Vec::from_iter(texts.into_iter().filter(|text| !text.is_empty())).join(" ");
        Some((row, label))
    }
}

impl TransferFile {
    /// Refuses the file unless it agrees with its total rows and with `control_totals`.
    pub(super) fn check_totals(&mut self, control_totals: ControlTotals) {
        let amounts = self.rows.iter().map(|row| &row.amount);
        let check = control_totals.check_amounts(amounts, RowAmount::format_decimal);
        for check in [check, self.check_total_rows()] {
            self.has_missing_rows |= check.is_err();
            self.errors.add_check(check);
        }
    }

    fn check_total_rows(&self) -> Result<(), TableError> {
        let Some(first_number) = self.total_rows.first().map(|row| row.row_number) else {
            return Ok(());
        };
        if self
            .rows
            .last()
            .is_some_and(|row| row.row_number > first_number)
        {
            return Err(TableError::WrongTotal(format!(
                "row {first_number} has an amount but no accounts; a total row must follow all transfers"
            )));
        }
        let mut sums = BTreeMap::<Option<Currency>, DecimalSum>::new();
        for row in &self.rows {
            let sum = sums.entry(row.amount.get_currency()).or_default();
            let amount = DecimalSum::from_decimal(&row.amount.format_decimal());
            *sum = [*sum, amount].into_iter().sum();
        }
        self.total_rows.iter().try_for_each(|row| {
            let covered_sums = sums.iter().filter(|(currency, _)| {
                let currencies = currency.zip(row.amount.get_currency());
                currencies.is_none_or(|(first, second)| first == second)
            });
            compare_totals(
                &format!("the total in row {}", row.row_number),
                DecimalSum::from_decimal(&row.amount.format_decimal()),
                covered_sums.map(|(_, sum)| *sum).sum(),
            )
        })
    }
}
