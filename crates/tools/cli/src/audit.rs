//! `audit`: recomputes the certified state from the files alone.

use std::fmt::{self, Display};
use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::Args;
use heronfield_admin::archive::restrict_store;
use heronfield_admin::{OfflineError, ReplicaFiles, StoredState};
use heronfield_console::parsers::parse_id;
use heronfield_console::progress::DeferredProgress;
use heronfield_console::{Output, TextFormat, format_table};
use heronfield_formats::time::format_time;
use heronfield_ledger::{HashSeed, Tables};
use heronfield_protocol::money::format_minor_units;
use heronfield_protocol::record::decode_records;
use heronfield_protocol::{
    Command, Committee, Currency, Digest, Epoch, Event, Genesis, OperationId,
};
use heronfield_setup::accounts_file::read_accounts;
use heronfield_setup::build_opening_tables;
use serde::Serialize;
use serde_json::Value;

use crate::backup::restrict_backup;
use crate::record_fields::describe_record;
use crate::replica::locate_replica_files;
use crate::trust::TrustOptions;

/// The arguments of `audit`.
#[derive(Debug, Args)]
pub struct AuditArguments {
    /// A replica's data directory, or a backup
    #[arg(
        value_name = "DIR",
        requires = "genesis",
        required_unless_present = "config"
    )]
    directory: Option<PathBuf>,
    /// The genesis file
    #[arg(long, value_name = "FILE", requires = "directory")]
    genesis: Option<PathBuf>,
    /// A replica.toml, in place of DIR and --genesis
    #[arg(long, value_name = "FILE", conflicts_with = "directory")]
    config: Option<PathBuf>,
    /// Another directory of archived segments; repeatable
    #[arg(long = "archive", value_name = "DIR")]
    archives: Vec<PathBuf>,
    /// Replay every record since genesis from these opening accounts [default: from the oldest base image]
    #[arg(long, value_name = "FILE")]
    accounts_file: Option<PathBuf>,
    #[command(flatten)]
    accounts_format: TextFormat,
    /// List every bank's write with this id, in the archive too
    #[arg(long, value_name = "ID", value_parser = parse_id)]
    find: Option<OperationId>,
    #[command(flatten)]
    trust: TrustOptions,
}

#[derive(Serialize)]
struct Findings {
    checkpoint: u64,
    timestamp: String,
    state_root: Digest,
    record_count: u64,
    verified_record_count: u64,
    first_replayed_index: u64,
    missing_segments: Vec<Range<u64>>,
    currencies: Vec<CurrencyReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    matches: Option<Vec<Value>>,
}

#[derive(Serialize)]
struct CurrencyReport {
    currency: Currency,
    account_sum: String,
    issuance_balance: String,
    sums_to_zero: bool,
}

/// Verifies every stored record against the certificate, replays them and sums each currency.
pub fn run_audit(arguments: &AuditArguments, output: &Output) -> Result<()> {
    let files = match (&arguments.config, &arguments.directory, &arguments.genesis) {
        (Some(path), ..) => locate_replica_files(path)?,
        (None, Some(directory), Some(path)) => {
            ReplicaFiles::new(Genesis::read_file(path)?, directory.clone())
        }
        _ => unreachable!("clap requires --config, or DIR and --genesis"),
    };
    for path in &arguments.archives {
        ensure!(
            path.is_dir(),
            "--archive {} is not a directory",
            path.display()
        );
        restrict_store(path);
    }
    restrict_backup(&files);
    let mut opening_tables = arguments
        .accounts_file
        .as_ref()
        .map(|path| {
            build_opening_tables(
                &files.genesis,
                &read_accounts(path, arguments.accounts_format.to_table_options())?,
            )
        })
        .transpose()?;
    if let Some(tables) = &mut opening_tables {
        ensure!(
            heronfield_state::compute_opening_root(tables) == files.genesis.state_root,
            "--accounts-file does not give the state_root of the genesis file (a network with --history-size has no such file)"
        );
    }
    let mut certificate = None;
    let findings = files.read_state(&arguments.archives, |state| {
        certificate = state.get_certificate().cloned();
        audit_state(
            &state,
            opening_tables.as_mut().map(Tables::fork_tables),
            arguments.find,
        )
    })?;
    let newest = std::cmp::max_by_key(
        files.read_stored_committee()?,
        files.committee.clone(),
        Committee::get_epoch,
    );
    let (first, proofs) = (
        files.genesis.build_committee(),
        newest.list_proofs_since(Epoch(0)),
    );
    arguments
        .trust
        .check_certificate(&first, &proofs, certificate.as_ref())?;
    output.print_result(&findings, &findings)?;
    for report in &findings.currencies {
        ensure!(
            report.sums_to_zero,
            "currency {} does not sum to zero",
            report.currency
        );
    }
    Ok(())
}

fn audit_state(
    state: &StoredState,
    opening_tables: Option<Tables>,
    searched_id: Option<OperationId>,
) -> Result<Findings, OfflineError> {
    let (checkpoint, record_count) = (state.get_checkpoint(), state.get_summary().record_count);
    let progress =
        DeferredProgress::start_spinner("Verifying the base images", "Verifying records");
    let mut matches = Vec::new();
    let report = state.audit_history(
        opening_tables,
        HashSeed(rand::random()),
        |first_index, bytes| {
            progress.set_counts(first_index, record_count);
            let Some(id) = searched_id else { return };
            for (index, record) in (first_index..).zip(decode_records(bytes).map_while(Result::ok))
            {
                // A tombstone would look like a second execution of the id.
                if let Event::Write(write) = &record.event
                    && write.id == id
                    && write.command != Command::Tombstone
                {
                    matches.push(describe_record(index, &record));
                }
            }
        },
    )?;
    let currencies =
        report
            .tables
            .compute_currency_totals()
            .into_iter()
            .map(|(currency, totals)| CurrencyReport {
                currency,
                account_sum: format_minor_units(totals.account_sum, currency),
                issuance_balance: format_minor_units(totals.issuance_balance, currency),
                sums_to_zero: totals.account_sum + totals.issuance_balance == 0,
            });
    Ok(Findings {
        checkpoint: checkpoint.number,
        timestamp: format_time(checkpoint.timestamp).to_string(),
        state_root: checkpoint.state_root,
        record_count,
        verified_record_count: report.verified_record_count,
        first_replayed_index: report.first_replayed_index,
        missing_segments: report.missing_segments,
        currencies: currencies.collect(),
        matches: searched_id.map(|_| matches),
    })
}

impl Display for Findings {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            checkpoint,
            timestamp,
            state_root,
            record_count,
            verified_record_count,
            first_replayed_index,
            ..
        } = self;
        writeln!(
            formatter,
            "Checkpoint {checkpoint} of {timestamp} certifies state root {state_root}."
        )?;
        writeln!(
            formatter,
            "{verified_record_count} of {record_count} records are stored here, and match it."
        )?;
        writeln!(
            formatter,
            "Replaying from record {first_replayed_index} gives the certified tables."
        )?;
        for Range { start, end } in &self.missing_segments {
            writeln!(
                formatter,
                "Segments {start} to {} are in no archive, and were not searched.",
                end - 1
            )?;
        }
        let rows = self.currencies.iter().map(|report| {
            let verdict = if report.sums_to_zero { "yes" } else { "NO" };
            [
                report.currency.to_string(),
                report.account_sum.clone(),
                report.issuance_balance.clone(),
                verdict.into(),
            ]
        });
        write!(
            formatter,
            "\n{}",
            format_table(["CURRENCY", "ACCOUNTS", "ISSUANCE", "SUMS TO ZERO"], rows)
        )?;
        if let Some(matches) = &self.matches {
            write!(formatter, "\n\nRecords with the id: {}", matches.len())?;
            matches
                .iter()
                .try_for_each(|record| write!(formatter, "\n{record}"))?;
        }
        Ok(())
    }
}
