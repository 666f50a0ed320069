//! `feed`: everything that touches a bank, as one JSON object per line.

use std::convert::Infallible;
use std::io::{self, Write};

use anyhow::{Context, Result};
use clap::Args;
use heronfield_client::Client;
use heronfield_console::Output;
use heronfield_console::system::watch_termination_signals;
use heronfield_gateway::http::{EventReader, FeedEvent, describe_records};
use serde::Serialize;
use serde_json::json;

use super::ConnectionOptions;

/// The arguments of `feed`.
#[derive(Debug, Args)]
pub struct FeedArguments {
    /// The `cursor` of the last event that was processed, or of an earlier run's last line
    /// [default: the oldest retained record; with --follow, the ledger's first answer]
    #[arg(long, value_name = "CURSOR")]
    cursor: Option<u64>,
    /// Keep printing events as they commit, until interrupted
    #[arg(long)]
    follow: bool,
    #[command(flatten)]
    connection: ConnectionOptions,
}

/// One line of the output.
#[derive(Serialize)]
struct EventLine {
    #[serde(flatten)]
    event: FeedEvent,
    /// Resumes after the event.
    cursor: u64,
}

/// Prints the events, and last the cursor at which another run continues.
pub async fn run_feed(arguments: &FeedArguments, output: &Output) -> Result<()> {
    let client = arguments.connection.open_connection()?.client;
    let mut cursor = arguments.cursor;
    if arguments.follow {
        let termination = watch_termination_signals()?;
        tokio::select! {
            () = termination => {}
            Err(error) = follow_feed(&client, &mut cursor) => return Err(error),
        }
    } else {
        cursor = Some(print_past_events(&client, cursor).await?);
    }
    let result = json!({ "cursor": cursor });
    output.print_result(&result, &result)
}

async fn print_past_events(client: &Client, cursor: Option<u64>) -> Result<u64> {
    let (record_indexes, lineage) = client.locate_cursor(cursor).await?;
    let build_cursor = |record_index| lineage.build_cursor(record_index);
    if cursor.is_none() && record_indexes.start > 0 {
        eprintln!(
            "Starting at cursor {}; --cursor 0 includes the archive",
            build_cursor(record_indexes.start)
        );
    }
    let mut reader = client
        .open_page_reader(None, record_indexes)
        .with_lineage(&lineage);
    while let Some(page) = reader
        .read_page()
        .await
        .with_context(|| format!("feed at cursor {}", build_cursor(reader.get_next_index())))?
    {
        let records = Vec::from_iter(page.entries.iterate_records());
        let events = describe_records(client, &records)
            .await
            .context("cannot read the details of the feed")?;
        let cursors = records
            .iter()
            .map(|(record_index, _)| build_cursor(record_index + 1));
        print_events(
            events
                .into_iter()
                .zip(cursors)
                .filter_map(|(event, cursor)| Some((event?, cursor))),
        )?;
    }
    Ok(build_cursor(reader.get_next_index()))
}

/// Keeps `cursor` after the last event that it has printed.
async fn follow_feed(client: &Client, cursor: &mut Option<u64>) -> Result<Infallible> {
    let mut reader = EventReader::new(client, *cursor);
    loop {
        match reader.read_batch().await {
            Ok(batch) => {
                if cursor.replace(batch.end_cursor).is_none() {
                    eprintln!("Starting at cursor {}", batch.start_cursor);
                }
                print_events(batch.events)?;
            }
            Err(error) if error.is_transient() => {
                tracing::warn!(%error, "waiting for the ledger");
                tokio::time::sleep(error.get_retry_delay()).await;
            }
            Err(error) => {
                let position = cursor.map(|cursor| format!(" at cursor {cursor}"));
                let position = position.unwrap_or_default();
                return Err(error).context(format!("the feed cannot continue{position}"));
            }
        }
    }
}

fn print_events(events: impl IntoIterator<Item = (FeedEvent, u64)>) -> Result<()> {
    let mut lines = Vec::new();
    for (event, cursor) in events {
        serde_json::to_writer(&mut lines, &EventLine { event, cursor })?;
        lines.push(b'\n');
    }
    io::stdout()
        .write_all(&lines)
        .context("cannot write to standard output")
}
