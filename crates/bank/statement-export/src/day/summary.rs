//! The balances and totals of a day's statement, in their JSON form.

use std::collections::BTreeMap;

use heronfield_client::Balances;
use heronfield_formats::business_day::BusinessDay;
use heronfield_formats::time::format_time;
use heronfield_iso20022::Turnover;
use heronfield_protocol::money::format_minor_units;
use heronfield_protocol::{AccountId, BankId, Currency, Timestamp};
use serde::Serialize;
use utoipa::ToSchema;

/// Balances and totals in one currency. Amounts are decimal strings in major units.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Figures {
    currency: String,
    opening_balance: String,
    credit_count: u64,
    credit_sum: String,
    debit_count: u64,
    debit_sum: String,
    /// `opening_balance + credit_sum - debit_sum`.
    closing_balance: String,
}

impl Figures {
    fn new(currency: Currency, opening_balance: i128, turnover: Turnover) -> Self {
        let format_amount = |minor_units| format_minor_units(minor_units, currency);
        Self {
            currency: currency.to_string(),
            opening_balance: format_amount(opening_balance),
            credit_count: turnover.credits.count,
            credit_sum: format_amount(turnover.credits.sum),
            debit_count: turnover.debits.count,
            debit_sum: format_amount(turnover.debits.sum),
            closing_balance: format_amount(opening_balance + turnover.get_net_sum()),
        }
    }
}

/// The figures of one account.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct AccountSummary {
    account_id: String,
    #[serde(flatten)]
    figures: Figures,
}

impl AccountSummary {
    pub(super) fn new(account_id: AccountId, balances: &Balances, turnover: Turnover) -> Self {
        Self {
            account_id: account_id.to_string(),
            figures: Figures::new(balances.currency, balances.opening.0.into(), turnover),
        }
    }
}

/// The period of a day's statement, and the bank's totals.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct DaySummary {
    bank_id: u32,
    /// The value date of all entries.
    date: String,
    /// 1 for the network's first day, and consecutive from there.
    number: u32,
    /// The first block time included.
    from: String,
    /// The first block time excluded.
    to: String,
    /// Whether the period is the whole day.
    is_final: bool,
    /// The sums over the accounts, by currency. Each `closing_balance` is the bank's position at `to`.
    pub totals: Vec<Figures>,
}

/// The sums from which [`DaySummary::totals`] are formatted.
#[derive(Default)]
pub(super) struct CurrencyTotals(BTreeMap<Currency, (i128, Turnover)>);

impl DaySummary {
    pub(super) fn new(bank_id: BankId, day: BusinessDay, end: Timestamp) -> Self {
        Self {
            bank_id: bank_id.0,
            date: day.date.to_string(),
            number: day.number,
            from: format_time(day.start).to_string(),
            to: format_time(end).to_string(),
            is_final: end == day.end,
            totals: Vec::new(),
        }
    }
}

impl CurrencyTotals {
    pub fn add_account(&mut self, balances: &Balances, turnover: Turnover) {
        let (opening_balance, total) = self.0.entry(balances.currency).or_default();
        *opening_balance += i128::from(balances.opening.0);
        total.add_turnover(turnover);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn list_figures(&self) -> Vec<Figures> {
        Vec::from_iter(
            self.0
                .iter()
                .map(|(&currency, &(opening_balance, turnover))| {
                    Figures::new(currency, opening_balance, turnover)
                }),
        )
    }
}
