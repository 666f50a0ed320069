//! Governance actions as operators type and read them, with amounts in major units.

use clap::{ArgAction, Args, Subcommand};
use heronfield_protocol::money::MoneyError;
use heronfield_protocol::{
    AccountAmount, AccountId, Amount, BankId, BankRestriction, Bic, Currency, Digest,
    DirectoryEntry, GovernanceAction, IdImport, PublicKey, ReplicaChange, RulesVersion,
};
use serde::{Deserialize, Serialize};
use utoipa::openapi::{ObjectBuilder, OneOfBuilder, Type};
use utoipa::{PartialSchema, ToSchema};

use super::ProposalError;
use super::delegation::DelegationTerms;
use super::replicas::{ObserverAdmission, ObserverRemoval, Replacement, Resizing};
use crate::identity::{parse_bank_id, parse_public_key};

/// Both the subcommands of `governance propose` and the `action` of a proposal file.
#[derive(Clone, Debug, Subcommand, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Action {
    /// Admit a member bank
    #[command(
        after_help = "Example:\n  heronfield governance propose p.json admit-bank --bank-id 1801 --public-key 3d4f..."
    )]
    AdmitBank(#[schema(inline)] BankKey),
    /// Suspend or reinstate a bank
    #[command(
        after_help = "Example:\n  heronfield governance propose p.json set-suspended --bank-id 17 --suspended true"
    )]
    SetSuspended {
        /// The bank
        #[arg(long, value_name = "ID", value_parser = parse_bank_id)]
        #[schema(value_type = u32)]
        bank_id: BankId,
        /// Whether no transfer may touch its accounts
        #[arg(long = "suspended", value_name = "BOOL", action = ArgAction::Set, required = true)]
        is_suspended: bool,
    },
    /// Set how many accounts and open holds a bank may have
    #[command(
        after_help = "Example:\n  heronfield governance propose p.json set-quotas --bank-id 17 --account-quota 50000 --hold-quota 10000"
    )]
    SetQuotas {
        /// The bank
        #[arg(long, value_name = "ID", value_parser = parse_bank_id)]
        #[schema(value_type = u32)]
        bank_id: BankId,
        /// The largest number of its accounts, closed ones included
        #[arg(long, value_name = "COUNT")]
        account_quota: u32,
        /// The largest number of its open holds
        #[arg(long, value_name = "COUNT")]
        hold_quota: u32,
    },
    /// End one key of a bank or a delegate at once
    #[command(
        after_help = "Example:\n  heronfield governance propose p.json revoke-key --public-key 3d4f..."
    )]
    RevokeKey {
        /// The key to end
        #[arg(long, value_name = "HEX", value_parser = parse_public_key)]
        #[schema(value_type = String)]
        public_key: PublicKey,
    },
    /// End all keys of a bank at once, and give it a new one
    #[command(
        after_help = "Example:\n  heronfield governance propose p.json replace-keys --bank-id 17 --public-key 3d4f..."
    )]
    ReplaceKeys(#[schema(inline)] BankKey),
    /// Create the issuance account of a currency
    #[command(
        after_help = "Example:\n  heronfield governance propose p.json add-currency --currency CHF"
    )]
    AddCurrency {
        /// The ISO 4217 code
        #[arg(long, value_name = "CODE")]
        #[schema(value_type = String)]
        currency: Currency,
    },
    /// Set the credit limit of an account
    #[command(
        after_help = "Example:\n  heronfield governance propose p.json set-credit-limit --account 1 --amount 5000 --currency EUR"
    )]
    SetCreditLimit(#[schema(inline)] DecimalAmount),
    /// Move money from the issuance account to an account
    #[command(
        after_help = "Example:\n  heronfield governance propose p.json fund --account 1 --amount 5000 --currency EUR"
    )]
    Fund(#[schema(inline)] DecimalAmount),
    /// Move money from an account to the issuance account
    #[command(
        after_help = "Example:\n  heronfield governance propose p.json defund --account 1 --amount 5000 --currency EUR"
    )]
    Defund(#[schema(inline)] DecimalAmount),
    /// Let one key supervise, restrict or fund the banks, or replace such a delegation
    #[command(
        after_help = "Example:\n  heronfield governance propose p.json delegate --delegate-id 9001 --public-key 3d4f... \\\n    \
        --role funder --daily-limit 5000000 --currency EUR --expires-at 2028-01-01T00:00:00Z"
    )]
    Delegate(#[schema(inline)] DelegationTerms),
    /// Confirm, impose or lift the restriction of a bank. It then has no end
    #[command(
        after_help = "Example:\n  heronfield governance propose p.json set-restriction --bank-id 17 --debits true --credits false"
    )]
    SetRestriction {
        /// The bank
        #[arg(long, value_name = "ID", value_parser = parse_bank_id)]
        #[schema(value_type = u32)]
        bank_id: BankId,
        /// Whether no money may leave its accounts
        #[arg(long = "debits", value_name = "BOOL", action = ArgAction::Set, required = true)]
        is_debit_restricted: bool,
        /// Whether no money may reach them
        #[arg(long = "credits", value_name = "BOOL", action = ArgAction::Set, required = true)]
        is_credit_restricted: bool,
    },
    /// Make all open holds and queued transfers of a bank expire
    #[command(
        after_help = "Example:\n  heronfield governance propose p.json release-holds --bank-id 17"
    )]
    ReleaseHolds {
        /// The bank
        #[arg(long, value_name = "ID", value_parser = parse_bank_id)]
        #[schema(value_type = u32)]
        bank_id: BankId,
    },
    /// Set the BIC and the settlement account by which ISO 20022 payments reach a bank
    #[command(
        after_help = "Example:\n  heronfield governance propose p.json set-directory-entry --bank-id 17 --bic DEUTDEFF --settlement-account 1700"
    )]
    SetDirectoryEntry {
        /// The bank
        #[arg(long, value_name = "ID", value_parser = parse_bank_id)]
        #[schema(value_type = u32)]
        bank_id: BankId,
        /// Its ISO 9362 code [default: unchanged]
        #[arg(long, required_unless_present = "settlement_account")]
        #[schema(value_type = Option<String>)]
        bic: Option<Bic>,
        /// One of its accounts, which replaces the one in the same currency [default: unchanged]
        #[arg(long, value_name = "ID")]
        #[schema(schema_with = build_optional_account_schema)]
        settlement_account: Option<AccountId>,
    },
    /// Add the ids that expired before release 0.4 to the id index, as `archive index-ids` prints them
    #[command(
        after_help = "Example:\n  heronfield governance propose p.json import-ids --first-segment 0 --end-segment 57000 --root 3d4f..."
    )]
    ImportIds {
        /// The oldest segment whose ids are imported
        #[arg(long, value_name = "NUMBER")]
        first_segment: u64,
        /// The oldest retained segment
        #[arg(long, value_name = "NUMBER")]
        end_segment: u64,
        /// The hash of the index
        #[arg(long, value_name = "HEX", value_parser = parse_digest)]
        #[schema(value_type = String)]
        root: Digest,
    },
    /// Give a voter new keys, a new operator or a new address, or replace it by an observer, in a new epoch
    #[command(
        after_help = "Example:\n  heronfield governance propose p.json replace-replica --index 3 --descriptor descriptor.json --address d.example:7400"
    )]
    ReplaceReplica(#[schema(inline)] Box<Replacement>),
    /// Add three replicas, or remove the last three, in a new epoch
    #[command(
        after_help = "Example:\n  heronfield governance propose p.json resize --epoch 4 --replica-count 7"
    )]
    Resize(#[schema(inline)] Resizing),
    /// Start the next version of the ledger's rules, in a new epoch; older programs stop for good
    #[command(
        after_help = "Example:\n  heronfield governance propose p.json activate-rules --rules-version \"$NEXT\""
    )]
    ActivateRules {
        /// The version after the active one, which `status` shows
        #[arg(long, value_name = "VERSION")]
        rules_version: u32,
    },
    /// Let a replica copy the whole ledger without a vote, or change its address, in a new epoch
    #[command(
        after_help = "Example:\n  heronfield governance propose p.json admit-observer --index 100 --descriptor descriptor.json --address standby.example:7400"
    )]
    AdmitObserver(#[schema(inline)] Box<ObserverAdmission>),
    /// End the access of an observer, in a new epoch
    #[command(
        after_help = "Example:\n  heronfield governance propose p.json remove-observer --index 100"
    )]
    RemoveObserver(#[schema(inline)] ObserverRemoval),
}

fn parse_digest(text: &str) -> Result<Digest, hex::FromHexError> {
    hex::FromHex::from_hex(text).map(Digest)
}

/// An account number is a JSON number or, as it must be from 2^53 on, a string.
fn build_account_schema() -> OneOfBuilder {
    let digits = ObjectBuilder::new()
        .schema_type(Type::String)
        .pattern(Some("^[0-9]+$"));
    OneOfBuilder::new().item(u64::schema()).item(digits)
}

fn build_optional_account_schema() -> OneOfBuilder {
    build_account_schema().item(ObjectBuilder::new().schema_type(Type::Null))
}

/// A bank with its new key.
#[derive(Clone, Debug, Args, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BankKey {
    /// The bank
    #[arg(long, value_name = "ID", value_parser = parse_bank_id)]
    #[schema(value_type = u32)]
    bank_id: BankId,
    /// Its new key, as `keys show` prints it
    #[arg(long, value_name = "HEX", value_parser = parse_public_key)]
    #[schema(value_type = String)]
    public_key: PublicKey,
}

/// An amount for one account.
#[derive(Clone, Debug, Args, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DecimalAmount {
    /// The account
    #[arg(long = "account", value_name = "ID")]
    #[schema(schema_with = build_account_schema)]
    account_id: AccountId,
    /// The amount in major units
    #[arg(long)]
    amount: String,
    /// The ISO 4217 code of the account's currency
    #[arg(long, value_name = "CODE")]
    #[schema(value_type = String)]
    currency: Currency,
}

impl Action {
    /// Converts to the action that operators sign.
    pub fn to_governance_action(&self) -> Result<GovernanceAction, ProposalError> {
        Ok(match *self {
            Self::AdmitBank(BankKey {
                bank_id,
                public_key,
            }) => GovernanceAction::AdmitBank {
                bank_id,
                public_key,
            },
            Self::SetSuspended {
                bank_id,
                is_suspended,
            } => GovernanceAction::SetSuspended {
                bank_id,
                is_suspended,
            },
            Self::SetQuotas {
                bank_id,
                account_quota,
                hold_quota,
            } => GovernanceAction::SetQuotas {
                bank_id,
                account_quota,
                hold_quota,
            },
            Self::RevokeKey { public_key } => GovernanceAction::RevokeKey(public_key),
            Self::ReplaceKeys(BankKey {
                bank_id,
                public_key,
            }) => GovernanceAction::ReplaceKeys {
                bank_id,
                public_key,
            },
            Self::ReplaceReplica(ref replacement) => {
                GovernanceAction::ChangeReplicas(replacement.to_change())
            }
            Self::Resize(ref resizing) => GovernanceAction::ChangeReplicas(resizing.to_change()?),
            Self::ImportIds {
                first_segment,
                end_segment,
                root,
            } => GovernanceAction::ImportIds(IdImport {
                first_segment,
                end_segment,
                root,
            }),
            Self::ActivateRules { rules_version } => {
                GovernanceAction::ChangeReplicas(ReplicaChange {
                    rules_version: Some(RulesVersion(rules_version)),
                    ..ReplicaChange::default()
                })
            }
            Self::AdmitObserver(ref admission) => {
                GovernanceAction::ChangeReplicas(admission.to_change()?)
            }
            Self::RemoveObserver(removal) => GovernanceAction::ChangeReplicas(removal.to_change()?),
            Self::Delegate(ref terms) => GovernanceAction::Delegate(terms.parse_delegation()?),
            Self::SetRestriction {
                bank_id,
                is_debit_restricted,
                is_credit_restricted,
            } => GovernanceAction::SetRestriction(BankRestriction {
                bank_id,
                has_debits: is_debit_restricted,
                has_credits: is_credit_restricted,
            }),
            Self::ReleaseHolds { bank_id } => GovernanceAction::ReleaseHolds(bank_id),
            Self::AddCurrency { currency } => GovernanceAction::AddCurrency(currency),
            Self::SetCreditLimit(ref limit) => {
                GovernanceAction::SetCreditLimit(limit.parse_amount()?)
            }
            Self::Fund(ref funding) => GovernanceAction::Fund(funding.parse_amount()?),
            Self::Defund(ref funding) => GovernanceAction::Defund(funding.parse_amount()?),
            Self::SetDirectoryEntry {
                bank_id,
                bic,
                settlement_account,
            } => GovernanceAction::SetDirectoryEntry(DirectoryEntry {
                bank_id,
                bic,
                settlement_account,
            }),
        })
    }
}

impl DecimalAmount {
    /// Converts to minor units.
    pub fn parse_amount(&self) -> Result<AccountAmount, MoneyError> {
        let amount = Amount::parse_decimal(&self.amount, self.currency)?;
        Ok(AccountAmount {
            account_id: self.account_id,
            amount,
            currency: self.currency,
        })
    }
}
