//! What `submit --dry-run` prints.

use std::collections::BTreeMap;

use anyhow::Result;
use heronfield_console::{Output, format_table};
use heronfield_csv::{RowAmount, TransferRow};
use heronfield_formats::table::OtherText;
use heronfield_formats::text::Escaped;
use heronfield_formats::time::format_time;
use heronfield_iso20022::{Action, ActionKind, Transaction};
use heronfield_protocol::money::format_minor_units;
use heronfield_protocol::{AccountId, Amount, Currency, OperationId};
use serde::Serialize;

use super::Content;

/// The number of transfers that the table shows. JSON has all of them.
const MAX_TABLE_ROW_COUNT: usize = 20;

#[derive(Serialize)]
struct ListedTransfer<'a> {
    id: OperationId,
    created_at: String,
    /// Absent in ISO 20022, where resolving the banks needs the genesis file.
    debit_account: Option<AccountId>,
    credit_account: Option<AccountId>,
    amount: String,
    currency: Option<Currency>,
    reference: &'a str,
    /// Why this ISO 20022 payment would not be sent.
    #[serde(skip_serializing_if = "Option::is_none")]
    refusal: Option<&'a str>,
    #[serde(skip)]
    minor_units: Amount,
}

/// An answer, a return, a recall or its refusal.
#[derive(Serialize)]
struct ListedAction<'a> {
    action: &'static str,
    /// The id of the earlier payment.
    id: OperationId,
    /// What a return moves.
    #[serde(skip_serializing_if = "Option::is_none")]
    amount: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    currency: Option<Currency>,
    #[serde(skip_serializing_if = "Option::is_none")]
    refusal: Option<&'a str>,
}

impl<'a> ListedAction<'a> {
    fn new(action: &'a Action) -> Self {
        let (amount, currency) = match action.kind {
            ActionKind::Return(amount, currency) => {
                (Some(amount.format_decimal(currency)), Some(currency))
            }
            _ => (None, None),
        };
        Self {
            action: action.kind.as_str(),
            id: action.id,
            amount,
            currency,
            refusal: action.get_refusal(),
        }
    }

    fn format_line(&self) -> String {
        let money = self
            .amount
            .as_ref()
            .zip(self.currency)
            .map(|(amount, currency)| format!(", {amount} {currency}"));
        let refusal = self
            .refusal
            .map(|reason| format!(", would be refused: {reason}"));
        format!(
            "Action: {} {}{}{}",
            self.action,
            self.id,
            money.unwrap_or_default(),
            refusal.unwrap_or_default()
        )
    }
}

#[derive(Default, Serialize)]
struct Listing<'a> {
    transfers: Vec<ListedTransfer<'a>>,
    /// The ids that a pacs.028 asks about.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    status_requests: Vec<OperationId>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    actions: Vec<ListedAction<'a>>,
    /// Reasons why the file parses but would be refused.
    #[serde(skip_serializing_if = "<[_]>::is_empty")]
    warnings: &'a [String],
    #[serde(flatten)]
    other_text: Option<&'a OtherText>,
}

pub(super) fn print_listing(content: &Content, output: &Output) -> Result<()> {
    let text_refusal;
    let listing = match content {
        Content::Csv(file) => {
            let other_text = file.get_other_text();
            text_refusal = other_text
                .check_ignored()
                .err()
                .map(|error| error.to_string());
            Listing {
                transfers: file.get_rows().iter().map(list_row).collect(),
                warnings: text_refusal.as_slice(),
                other_text: (!other_text.is_empty()).then_some(other_text),
                ..Listing::default()
            }
        }
        Content::Iso20022(document) => Listing {
            transfers: document
                .transactions
                .iter()
                .filter_map(list_payment)
                .collect(),
            status_requests: document
                .transactions
                .iter()
                .filter(|transaction| transaction.get_payment().is_none())
                .map(|transaction| transaction.id)
                .collect(),
            actions: document.actions.iter().map(ListedAction::new).collect(),
            warnings: &document.inconsistencies,
            other_text: None,
        },
    };
    for warning in listing.warnings {
        output.print_message(format_args!(
            "warning: this file would be refused: {warning}"
        ));
    }
    let refusals = (1_usize..)
        .zip(&listing.transfers)
        .filter_map(|(number, transfer)| Some((number, transfer.refusal?)));
    for (number, reason) in refusals.take(MAX_TABLE_ROW_COUNT) {
        output.print_message(format_args!(
            "warning: transaction {number} would be refused: {reason}"
        ));
    }
    output.print_result(&listing, format_listing(&listing))
}

fn list_row(row: &TransferRow) -> ListedTransfer<'_> {
    ListedTransfer {
        id: row.id,
        created_at: format_time(row.created_at).to_string(),
        debit_account: Some(row.debit_account),
        credit_account: Some(row.credit_account),
        amount: row.amount.format_decimal(),
        currency: row.amount.get_currency(),
        reference: row.reference.as_str(),
        refusal: None,
        minor_units: match row.amount {
            RowAmount::Resolved(amount, _) => amount,
            RowAmount::Unresolved(_) => Amount(0),
        },
    }
}

fn list_payment(transaction: &Transaction) -> Option<ListedTransfer<'_>> {
    let payment = transaction.get_payment()?;
    Some(ListedTransfer {
        id: transaction.id,
        created_at: format_time(transaction.created_at).to_string(),
        debit_account: payment.payer.ledger_account,
        credit_account: payment.payee.ledger_account,
        amount: payment.amount.format_decimal(payment.currency),
        currency: Some(payment.currency),
        reference: payment.reference.as_str(),
        refusal: payment.get_refusal(),
        minor_units: payment.amount,
    })
}

fn format_listing(listing: &Listing) -> String {
    let format_account =
        |account: Option<AccountId>| account.map_or("by bank".into(), |id| id.to_string());
    let rows = listing
        .transfers
        .iter()
        .take(MAX_TABLE_ROW_COUNT)
        .map(|transfer| {
            [
                transfer.id.to_string(),
                transfer.created_at.clone(),
                format_account(transfer.debit_account),
                format_account(transfer.credit_account),
                transfer.amount.clone(),
                transfer
                    .currency
                    .map(|currency| currency.to_string())
                    .unwrap_or_default(),
                Escaped(transfer.reference).to_string(),
            ]
        });
    let mut lines = vec![format_table(
        [
            "ID",
            "CREATED AT",
            "DEBIT",
            "CREDIT",
            "AMOUNT",
            "CURRENCY",
            "REFERENCE",
        ],
        rows,
    )];
    if listing.transfers.len() > MAX_TABLE_ROW_COUNT {
        lines.push("... (--json lists all)".into());
    }
    let transfers = listing.transfers.iter();
    lines.extend(format_totals(transfers.filter_map(|transfer| {
        Some((transfer.minor_units, transfer.currency?))
    })));
    lines.extend(listing.other_text.map(OtherText::to_string));
    lines.extend(
        listing
            .status_requests
            .iter()
            .map(|id| format!("Status request: {id}")),
    );
    lines.extend(listing.actions.iter().map(ListedAction::format_line));
    lines.push(format!(
        "{} transfers parsed; nothing was sent",
        listing.transfers.len()
    ));
    lines.join("\n")
}

/// Returns one line for each currency in `rows`.
pub(super) fn format_row_totals(rows: &[TransferRow]) -> Vec<String> {
    format_totals(rows.iter().filter_map(|row| match row.amount {
        RowAmount::Resolved(amount, currency) => Some((amount, currency)),
        RowAmount::Unresolved(_) => None,
    }))
}

fn format_totals(amounts: impl Iterator<Item = (Amount, Currency)>) -> Vec<String> {
    let mut totals = BTreeMap::<Currency, i128>::new();
    for (amount, currency) in amounts {
        *totals.entry(currency).or_default() += i128::from(amount.0);
    }
    let format_total =
        |(currency, total)| format!("Total: {} {currency}", format_minor_units(total, currency));
    totals.into_iter().map(format_total).collect()
}
