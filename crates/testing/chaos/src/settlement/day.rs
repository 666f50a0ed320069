//! Exports the statements of short business days, and reconciles them with the model and the scheme's positions.

use std::collections::BTreeMap;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use heronfield_client::Client;
use heronfield_formats::business_day::BusinessDay;
use heronfield_model::Model;
use heronfield_protocol::money::format_minor_units;
use heronfield_protocol::{BankId, Currency, PositionList, Timestamp};
use heronfield_statement_export::{DayExport, DayFormat, StatementError};
use pollster::block_on;
use serde_json::{Value, json};

use super::feed::require_equal_items;
use super::member::CALL_TIMEOUT;

/// The balances and totals of one bank's day.
pub struct ReceivedDay {
    bank_id: BankId,
    pub day: BusinessDay,
    summary: Value,
}

impl ReceivedDay {
    pub fn export_day(client: &Client, day: BusinessDay) -> Result<Self> {
        let read_text = async || {
            let mut export = DayExport::open_period(client, day, day.end, DayFormat::Json).await?;
            let mut text = Vec::new();
            while let Some(chunk) = export.read_chunk().await? {
                text.extend(chunk);
            }
            Ok(text)
        };
        let (bank_id, deadline) = (client.get_bank_id(), Instant::now() + CALL_TIMEOUT);
        let text = loop {
            let result = block_on(read_text());
            let is_transient = match &result {
                Err(StatementError::Query(error)) => error.is_transient(),
                other => matches!(other, Err(StatementError::OpenDay(_))),
            };
            if !is_transient || Instant::now() > deadline {
                break result.with_context(|| format!("the day of bank {bank_id}, {day:?}"))?;
            }
        };
        Ok(Self {
            bank_id,
            day,
            summary: serde_json::from_slice(&text)?,
        })
    }

    /// Checks the figures of each listed account, and that the totals cover all accounts of the bank.
    pub fn check_against(&self, model: &Model) -> Result<()> {
        let description = format!("the day of bank {}, {:?}", self.bank_id, self.day);
        let (mut accounts, mut totals) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        for (_, account) in model
            .iterate_accounts()
            .filter(|entry| entry.0 == self.bank_id)
        {
            let id = account.account_id;
            let changes = model.get_movements().get(&id).cloned().unwrap_or_default();
            let mut figures = self.compute_figures(account.currency, &changes);
            figures["account_id"] = id.to_string().into();
            accounts.insert(id.to_string(), figures);
            totals.entry(account.currency).or_default().extend(changes);
        }
        for actual in self.summary["accounts"].as_array().into_iter().flatten() {
            let expected = actual["account_id"]
                .as_str()
                .and_then(|id| accounts.get(id));
            require_equal_items(&description, [actual], expected)?;
        }
        for (currency, changes) in totals {
            // A currency whose accounts are closed or were opened later has no total.
            let empty_total = self.compute_figures(currency, &[]);
            let actual = self.find_total(currency).unwrap_or(&empty_total);
            let expected = self.compute_figures(currency, &changes);
            require_equal_items(&description, [actual], [&expected])?;
        }
        Ok(())
    }

    /// Checks the closing balance against `list`, which was read while the bank's balances were those at the day's end.
    pub fn check_position(&self, currency: Currency, list: &PositionList) -> Result<()> {
        let mut positions = list.positions.iter();
        let position = positions.find(|position| position.bank_id == self.bank_id);
        let expected = position.map(|position| format_minor_units(position.balance, currency));
        let actual = self
            .find_total(currency)
            .map(|total| &total["closing_balance"]);
        ensure!(
            actual.is_some_and(|balance| *balance == json!(expected)),
            "the day of bank {} closes at {actual:?} {currency}, and the scheme's position is {expected:?}",
            self.bank_id
        );
        Ok(())
    }

    fn find_total(&self, currency: Currency) -> Option<&Value> {
        let mut totals = self.summary["totals"].as_array()?.iter();
        totals.find(|total| total["currency"] == currency.to_string())
    }

    /// `changes` are all since the opening of the accounts, each after its block time.
    fn compute_figures(&self, currency: Currency, changes: &[(Timestamp, i64)]) -> Value {
        let BusinessDay { start, end, .. } = self.day;
        let format_sum = |amounts: Vec<i64>| {
            format_minor_units(amounts.into_iter().map(i128::from).sum(), currency)
        };
        let [opening, closing] = [start, end].map(|time| {
            let earlier = changes.iter().filter(|change| change.0 < time);
            format_sum(earlier.map(|change| change.1).collect())
        });
        let [credits, debits] = [1, -1].map(|sign| {
            let entries = changes
                .iter()
                .filter(|change| (start..end).contains(&change.0));
            Vec::from_iter(
                entries
                    .map(|change| sign * change.1)
                    .filter(|&amount| amount > 0),
            )
        });
        json!({
            "currency": currency.to_string(),
            "opening_balance": opening,
            "credit_count": credits.len(),
            "credit_sum": format_sum(credits),
            "debit_count": debits.len(),
            "debit_sum": format_sum(debits),
            "closing_balance": closing,
        })
    }
}
