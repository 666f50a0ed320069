//! `scheme`: what the delegates of the operators read and send.

use anyhow::{Context, Result};
use clap::{Args, Subcommand, ValueEnum};
use heronfield_console::parsers::parse_bank_id;
use heronfield_console::{Output, format_table};
use heronfield_formats::governance::DecimalAmount;
use heronfield_formats::time::format_time;
use heronfield_gateway::http::{Delegate, SchemePositions};
use heronfield_protocol::money::format_minor_units;
use heronfield_protocol::scheme::MAX_POSITION_COUNT;
use heronfield_protocol::{BankId, BankRestriction, BankStatus, Command, Currency, Funding};
use serde_json::json;

use super::ConnectionOptions;
use super::write::{ReferenceOption, WriteOptions};

/// The subcommands of `scheme`.
#[derive(Debug, Subcommand)]
pub enum SchemeCommand {
    /// Show all members' positions at one sequence; for a supervisor, a controller or an operator
    #[command(
        after_help = "Example:\n  heronfield scheme positions EUR --config supervisor/bank.toml"
    )]
    Positions {
        /// The ISO 4217 code
        currency: Currency,
        /// The number of members to skip; one answer has up to 5,000
        #[arg(long, value_name = "COUNT", default_value = "0")]
        offset: u32,
        /// The reader's connection.
        #[command(flatten)]
        connection: ConnectionOptions,
    },
    /// List the valid delegations; for a delegate or an operator
    #[command(after_help = "Example:\n  heronfield scheme delegates --config operator.toml")]
    Delegates(ConnectionOptions),
    /// Stop a member's debits or credits for 24 hours; for a controller
    #[command(
        after_help = "Example:\n  heronfield scheme restrict 17 debits --config controller/bank.toml"
    )]
    Restrict {
        /// The member
        #[arg(value_parser = parse_bank_id)]
        bank_id: BankId,
        /// What stops
        movements: RestrictedMovements,
        /// The identity of this write.
        #[command(flatten)]
        options: WriteOptions,
    },
    /// Move money from the issuance account to an account; for a funder
    #[command(
        after_help = "Example:\n  heronfield scheme fund --account 1 --amount 5000 --currency EUR --reference T2-4711 --config funder/bank.toml"
    )]
    Fund(FundingArguments),
    /// Move money from an account to the issuance account; for a funder
    #[command(
        after_help = "Example:\n  heronfield scheme defund --account 1 --amount 5000 --currency EUR --config funder/bank.toml"
    )]
    Defund(FundingArguments),
}

/// The argument of `scheme restrict`.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum RestrictedMovements {
    /// No money leaves the member's accounts
    Debits,
    /// No money reaches them
    Credits,
    /// Both
    All,
}

/// The arguments of `scheme fund` and `scheme defund`.
#[derive(Debug, Args)]
pub struct FundingArguments {
    #[command(flatten)]
    terms: DecimalAmount,
    #[command(flatten)]
    reference: ReferenceOption,
    #[command(flatten)]
    options: WriteOptions,
}

impl FundingArguments {
    fn execute_funding<'a>(
        &'a self,
        build_command: fn(Box<Funding<'a>>) -> Command<'a>,
        output: &Output,
    ) -> Result<()> {
        let funding = Funding {
            terms: self.terms.parse_amount()?,
            reference: self.reference.parse_reference()?,
        };
        self.options
            .execute_command(build_command(funding.into()), output)
    }
}

impl SchemeCommand {
    /// Runs the subcommand and prints its result to `output`.
    pub fn run_command(self, output: &Output) -> Result<()> {
        match self {
            Self::Positions {
                currency,
                offset,
                connection,
            } => print_positions(&connection, currency, offset, output),
            Self::Delegates(connection) => print_delegates(&connection, output),
            Self::Restrict {
                bank_id,
                movements,
                options,
            } => {
                let restriction = BankRestriction {
                    bank_id,
                    has_debits: movements != RestrictedMovements::Credits,
                    has_credits: movements != RestrictedMovements::Debits,
                };
                options.execute_command(Command::Restrict(restriction), output)
            }
            Self::Fund(arguments) => arguments.execute_funding(Command::Fund, output),
            Self::Defund(arguments) => arguments.execute_funding(Command::Defund, output),
        }
    }
}

pub(super) fn format_status(status: BankStatus) -> String {
    let mut parts = Vec::from_iter(status.is_suspended.then(|| "suspended".to_owned()));
    for (name, end) in [
        ("debits", status.debits_restricted_until),
        ("credits", status.credits_restricted_until),
    ] {
        parts.extend(end.map(|end| match end {
            BankStatus::CONFIRMED => format!("{name} restricted"),
            _ => format!("{name} restricted until {}", format_time(end)),
        }));
    }
    match parts.is_empty() {
        true => "active".into(),
        false => parts.join(", "),
    }
}

fn print_positions(
    connection: &ConnectionOptions,
    currency: Currency,
    offset: u32,
    output: &Output,
) -> Result<()> {
    let client = connection.open_connection()?.client;
    let list = pollster::block_on(client.list_positions(currency, offset))
        .context("cannot read the positions")?;
    let format_sum = |minor_units| format_minor_units(minor_units, currency);
    let rows = list.positions.iter().map(|position| {
        [
            position.bank_id.to_string(),
            format_sum(position.balance),
            format_sum(position.held),
            format_sum(position.credit_limit),
            format_sum(position.queued),
            format_status(position.status),
        ]
    });
    if rows.len() == MAX_POSITION_COUNT {
        eprintln!(
            "More members may follow; pass --offset {}.",
            offset as usize + rows.len()
        );
    }
    let table = format_table(
        [
            "BANK",
            "BALANCE",
            "HELD",
            "CREDIT LIMIT",
            "QUEUED",
            "STATUS",
        ],
        rows,
    );
    let (sequence, issuance) = (list.sequence, format_sum(list.issuance_balance));
    let text = format!(
        "{table}\n\nAt sequence {sequence}, the issuance account has {issuance} {currency}."
    );
    output.print_result(&SchemePositions::new(&list, currency, offset), text)
}

fn print_delegates(connection: &ConnectionOptions, output: &Output) -> Result<()> {
    let client = connection.open_connection()?.client;
    let states =
        pollster::block_on(client.list_delegates()).context("cannot read the delegations")?;
    let rows = states.iter().map(|state| {
        let delegation = state.delegation;
        let usage = delegation
            .role
            .get_daily_limit()
            .map_or("-".into(), |limit| {
                let [total, maximum] = [state.daily_total, limit.amount]
                    .map(|amount| amount.format_decimal(limit.currency));
                format!("{total} of {maximum} {}", limit.currency)
            });
        [
            delegation.delegate_id.to_string(),
            delegation.role.as_str().to_owned(),
            usage,
            format_time(delegation.expires_at).to_string(),
            delegation.public_key.to_string(),
        ]
    });
    let table = format_table(
        [
            "DELEGATE",
            "ROLE",
            "MOVED TODAY",
            "VALID UNTIL",
            "PUBLIC KEY",
        ],
        rows,
    );
    let delegates = Vec::from_iter(states.iter().map(Delegate::from));
    output.print_result(&json!({ "delegates": delegates }), table)
}
