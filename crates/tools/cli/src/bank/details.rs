//! The options with which `transfer` sends a customer's payment.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use heronfield_client::WriteId;
use heronfield_client::payments::{NewPayment, PaymentError};
use heronfield_iso20022::{DetailsSummary, PartySummary, PaymentDetails};
use heronfield_protocol::{BankName, Operation, Transfer};

use super::BankConnection;
use super::write::FailedRead;

/// Makes a transfer a payment, which has details and which the credited bank may have to accept.
#[derive(Debug, Args)]
#[command(next_help_heading = "Customer payment")]
pub struct PaymentOptions {
    /// The member id or BIC of the bank of --to, which alone can read the details and may answer
    #[arg(long, value_name = "BANK")]
    pub(super) to_bank: Option<BankName>,
    /// The time for the answer of a bank that gives one [default: 20]
    #[arg(long, value_name = "SECONDS", requires = "to_bank", value_parser = clap::value_parser!(u64).range(1..=60))]
    answer_timeout: Option<u64>,
    /// A JSON file with all details, in the form of `details` in `payment get --json`
    #[arg(
        long,
        value_name = "FILE",
        requires = "to_bank",
        conflicts_with = "DetailsFields"
    )]
    details: Option<PathBuf>,
    #[command(flatten)]
    fields: Option<DetailsFields>,
}

/// The common details.
#[derive(Clone, Debug, Args)]
#[group(requires = "to_bank")]
struct DetailsFields {
    /// The payer's name
    #[arg(long, value_name = "TEXT")]
    debtor_name: Option<String>,
    /// The payer's account
    #[arg(long, value_name = "IBAN")]
    debtor_iban: Option<String>,
    /// The payee's name
    #[arg(long, value_name = "TEXT")]
    creditor_name: Option<String>,
    /// The payee's account
    #[arg(long, value_name = "IBAN")]
    creditor_iban: Option<String>,
    /// The payer's reference, at most 35 characters
    #[arg(long, value_name = "TEXT")]
    end_to_end_id: Option<String>,
    /// A line of at most 140 characters for the payee; may be repeated
    #[arg(long, value_name = "TEXT")]
    remittance: Vec<String>,
}

impl From<DetailsFields> for DetailsSummary {
    fn from(fields: DetailsFields) -> Self {
        // An IBAN is printed in groups of four, and typed in either case.
        let build_party = |name, iban: Option<String>| {
            let iban = iban.map(|iban| iban.replace(' ', "").to_ascii_uppercase());
            Some(PartySummary {
                name,
                iban,
                ..PartySummary::default()
            })
        };
        Self {
            end_to_end_id: fields.end_to_end_id,
            debtor: build_party(fields.debtor_name, fields.debtor_iban),
            creditor: build_party(fields.creditor_name, fields.creditor_iban),
            remittance_information: fields.remittance,
            ..Self::default()
        }
    }
}

impl PaymentOptions {
    /// Returns the plain text of the details, if any are given.
    pub(super) fn encode_details(&self) -> Result<Option<Vec<u8>>> {
        let summary = match &self.details {
            Some(path) => {
                let read_summary = || anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
                Some(read_summary().with_context(|| format!("cannot read {}", path.display()))?)
            }
            None => self.fields.clone().map(DetailsSummary::from),
        };
        let details = summary
            .as_ref()
            .map(PaymentDetails::from_summary)
            .transpose();
        Ok(details
            .context("invalid details")?
            .map(|details| details.encode_bytes()))
    }

    /// Returns the write that pays the bank `name`.
    pub(super) fn prepare_payment(
        &self,
        connection: &BankConnection,
        name: BankName,
        (write_id, transfer, details): (WriteId, Transfer<'_>, Option<&[u8]>),
    ) -> Result<Operation<'static>> {
        let prepare = async {
            let receiver = connection.client.get_receiver(name).await?;
            let payment = NewPayment::new(write_id, transfer, receiver.bank_id);
            let timeout = self
                .answer_timeout
                .map_or(payment.timeout, Duration::from_secs);
            connection
                .client
                .prepare_payment(NewPayment {
                    details,
                    timeout,
                    ..payment
                })
                .await
        };
        pollster::block_on(prepare).map_err(|error| match error {
            PaymentError::Call(error) => {
                anyhow::Error::new(error).context(FailedRead(error.get_result_code()))
            }
            error => error.into(),
        })
    }
}
