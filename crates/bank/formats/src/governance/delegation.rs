//! A delegation as operators type and read it.

use clap::{Args, ValueEnum};
use heronfield_protocol::{
    Amount, AmountLimit, BankId, Currency, DelegateRole, Delegation, PublicKey,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::ProposalError;
use crate::identity::{parse_bank_id, parse_public_key};
use crate::time::parse_time;

/// A role of the scheme.
#[derive(Clone, Copy, Debug, ValueEnum, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum SchemeRole {
    /// Reads the positions, accounts, statements and feeds of all banks, but no payment details
    Supervisor,
    /// Also restricts a bank for 24 hours
    Controller,
    /// Funds and defunds accounts within a daily limit
    Funder,
}

/// The grant of a role to one key.
#[derive(Clone, Debug, Args, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DelegationTerms {
    /// An id that no member has, which the delegate's bank.toml states as its bank_id
    #[arg(long, value_name = "ID", value_parser = parse_bank_id)]
    #[schema(value_type = u32)]
    delegate_id: BankId,
    /// Its key, as `keys show` prints it. Another role than before needs a new one
    #[arg(long, value_name = "HEX", value_parser = parse_public_key)]
    #[schema(value_type = String)]
    public_key: PublicKey,
    /// What it may do
    #[arg(long)]
    #[schema(inline)]
    role: SchemeRole,
    /// The most that a funder moves in both directions per UTC day, in major units
    #[arg(long, value_name = "AMOUNT")]
    daily_limit: Option<String>,
    /// The ISO 4217 code of a funder's currency
    #[arg(long, value_name = "CODE")]
    #[schema(value_type = Option<String>)]
    currency: Option<Currency>,
    /// When the delegation ends, such as 2028-01-01T00:00:00Z
    #[arg(long, value_name = "TIME")]
    expires_at: String,
}

impl DelegationTerms {
    pub(super) fn parse_delegation(&self) -> Result<Delegation, ProposalError> {
        let role = match (self.role, &self.daily_limit, self.currency) {
            (SchemeRole::Supervisor, None, None) => DelegateRole::Supervisor,
            (SchemeRole::Controller, None, None) => DelegateRole::Controller,
            (SchemeRole::Funder, Some(text), Some(currency)) => {
                match Amount::parse_decimal(text, currency)? {
                    amount @ Amount(1..) => DelegateRole::Funder(AmountLimit { amount, currency }),
                    _ => return Err(ProposalError::DailyLimit),
                }
            }
            _ => return Err(ProposalError::DailyLimit),
        };
        Ok(Delegation {
            delegate_id: self.delegate_id,
            public_key: self.public_key,
            role,
            expires_at: parse_time(&self.expires_at, None)
                .map_err(|error| ProposalError::Time("the delegation's expires_at", error))?,
        })
    }
}
