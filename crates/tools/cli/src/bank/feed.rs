//! `feed`: everything that touches a bank, as one JSON object per line.

use std::io::{self, Write};
use std::pin::pin;

use anyhow::{Context, Result};
use clap::Args;
use heronfield_client::Client;
use heronfield_console::Output;
use heronfield_console::system::watch_termination_signals;
use heronfield_gateway::http::FeedEvent;
use heronfield_protocol::activity::Page;
use serde_json::json;

use super::ConnectionOptions;

/// The arguments of `feed`.
#[derive(Debug, Args)]
pub struct FeedArguments {
    /// The first record index: an earlier run's cursor, or an event's record_index + 1
    /// [default: the oldest retained record; with --follow, now, or earlier if the ledger does not answer at once]
    #[arg(long, value_name = "INDEX")]
    cursor: Option<u64>,
    /// Keep printing events as they commit, until interrupted
    #[arg(long)]
    follow: bool,
    #[command(flatten)]
    connection: ConnectionOptions,
}

/// Prints the events, and last the cursor at which another run continues.
pub async fn run_feed(arguments: &FeedArguments, output: &Output) -> Result<()> {
    let client = arguments.connection.open_connection()?.client;
    let cursor = match arguments.follow {
        true => follow_feed(&client, arguments.cursor).await?,
        false => Some(print_past_events(&client, arguments.cursor).await?),
    };
    let result = json!({ "cursor": cursor });
    output.print_result(&result, &result)
}

async fn print_past_events(client: &Client, cursor: Option<u64>) -> Result<u64> {
    let record_indexes = client.find_feed_range(cursor).await?;
    if cursor.is_none() && record_indexes.start > 0 {
        eprintln!(
            "Starting at cursor {}; --cursor 0 includes the archive",
            record_indexes.start
        );
    }
    let mut reader = client.open_page_reader(None, record_indexes);
    while let Some(page) = reader
        .read_page()
        .await
        .with_context(|| format!("feed at cursor {}", reader.get_next_index()))?
    {
        print_page(&page)?;
    }
    Ok(reader.get_next_index())
}

async fn follow_feed(client: &Client, cursor: Option<u64>) -> Result<Option<u64>> {
    let mut termination = pin!(watch_termination_signals()?);
    let mut feed = client.open_feed(cursor);
    loop {
        tokio::select! {
            () = &mut termination => return Ok(feed.get_cursor()),
            page = feed.read_page() => match page {
                Ok(page) => print_page(&page)?,
                Err(error) if error.is_transient() => tracing::warn!(%error, "waiting for the ledger"),
                Err(error) => {
                    let position = feed.get_cursor().map(|cursor| format!(" at cursor {cursor}"));
                    return Err(error).context(format!("the feed cannot continue{}", position.unwrap_or_default()));
                }
            },
        }
    }
}

fn print_page(page: &Page) -> Result<()> {
    let mut lines = Vec::new();
    for event in page
        .entries
        .iterate_records()
        .filter_map(|(index, record)| FeedEvent::from_record(index, &record))
    {
        serde_json::to_writer(&mut lines, &event)?;
        lines.push(b'\n');
    }
    io::stdout()
        .write_all(&lines)
        .context("cannot write to standard output")
}
