//! `transfer-group`: transfers that take effect together or not at all.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::Args;
use heronfield_console::{Output, TextFormat};
use heronfield_formats::table::{Cell, Column, TableReader};
use heronfield_protocol::operation::MAX_GROUP_LEGS;
use heronfield_protocol::{AccountId, Command, Group, GroupLeg, Reference};

use super::write::{ReferenceOption, WriteOptions};

const COLUMNS: [Column; 5] = [
    Column::new_required("debit_account"),
    Column::new_required("credit_account"),
    Column::new_required("amount"),
    Column::new_required("currency"),
    Column::new_optional("hold_id"),
];

/// The arguments of `transfer-group`.
#[derive(Debug, Args)]
pub struct GroupArguments {
    /// Up to 16 legs: debit_account,credit_account,amount,currency,hold_id; a leg that debits another
    /// bank names the hold that it made with `hold create --id HOLD_ID --group FILE`
    #[arg(value_name = "FILE")]
    group_file: PathBuf,
    #[command(flatten)]
    format: TextFormat,
    #[command(flatten)]
    reference: ReferenceOption,
    #[command(flatten)]
    options: WriteOptions,
}

/// Sends one group and prints its outcome.
pub fn run_transfer_group(arguments: &GroupArguments, output: &Output) -> Result<()> {
    let group = read_group(
        &arguments.group_file,
        &arguments.format,
        arguments.reference.parse_reference()?,
    )
    .map_err(|error| arguments.options.explain_refusal(error))?;
    arguments
        .options
        .execute_command(Command::TransferGroup(group), output)
}

pub(super) fn read_group<'a>(
    path: &Path,
    format: &TextFormat,
    reference: Reference<'a>,
) -> Result<Group<'a>> {
    let read_legs = || {
        let (mut reader, mut legs) = (
            TableReader::open_file(path, COLUMNS, format.to_table_options())?,
            Vec::new(),
        );
        while let Some(cells) = reader.read_row()? {
            anyhow::ensure!(
                legs.len() < MAX_GROUP_LEGS,
                "a group has at most {MAX_GROUP_LEGS} legs"
            );
            legs.push(parse_leg(cells)?);
        }
        Ok(legs.try_into()?)
    };
    let legs = read_legs().with_context(|| format!("group file {}", path.display()))?;
    Ok(Group { legs, reference })
}

fn parse_leg(
    [debit_account, credit_account, amount, currency, hold_id]: [Cell<'_>; 5],
) -> Result<GroupLeg> {
    let currency = currency.parse_currency()?;
    let parse_id = |cell: Cell<'_>| {
        cell.text
            .parse()
            .map_err(|_| cell.create_error("is not a UUID"))
    };
    Ok(GroupLeg {
        debit_account: AccountId(debit_account.parse_u64()?),
        credit_account: AccountId(credit_account.parse_u64()?),
        amount: amount.parse_amount(currency)?,
        currency,
        hold_id: hold_id.to_non_empty().map(parse_id).transpose()?,
    })
}
