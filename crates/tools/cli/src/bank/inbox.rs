//! `inbox`: the ISO 20022 messages that a bank has received.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::Args;
use heronfield_console::Output;
use heronfield_console::progress::start_item_progress;
use heronfield_files::{Access, OutputFile};
use heronfield_gateway::http::InboxMessage;
use heronfield_iso20022::{LedgerCache, MessageType, read_inbox};
use serde_json::json;

use super::ConnectionOptions;

/// The arguments of `inbox`.
#[derive(Debug, Args)]
pub struct InboxArguments {
    /// The `cursor` of an earlier run's last line [default: the oldest retained record]
    #[arg(long, value_name = "CURSOR")]
    cursor: Option<u64>,
    /// Only these message types, such as pacs.008,pacs.004 [default: all]
    #[arg(long = "types", value_name = "TYPES", value_delimiter = ',')]
    message_types: Vec<MessageType>,
    /// Write each document to DIR/RECORD_ID.TYPE.xml instead of into its line
    #[arg(long = "output-directory", value_name = "DIR")]
    output_directory: Option<PathBuf>,
    #[command(flatten)]
    connection: ConnectionOptions,
}

/// Prints one JSON line per message, and last the cursor at which another run continues.
pub async fn run_inbox(arguments: &InboxArguments, output: &Output) -> Result<()> {
    let (client, cache) = (
        arguments.connection.open_connection()?.client,
        LedgerCache::default(),
    );
    if let Some(directory) = &arguments.output_directory {
        heronfield_files::create_private_directories(directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
    }
    let (record_indexes, lineage) = client.locate_cursor(arguments.cursor).await?;
    let (start_index, end_index) = (record_indexes.start, record_indexes.end);
    let progress = arguments
        .output_directory
        .as_ref()
        .map(|_| start_item_progress("Reading the inbox", end_index - start_index));
    let mut reader = client
        .open_page_reader(None, record_indexes)
        .with_lineage(&lineage);
    loop {
        let cursor = lineage.build_cursor(reader.get_next_index());
        let describe_position = || format!("inbox at cursor {cursor}");
        let Some(page) = reader.read_page().await.with_context(describe_position)? else {
            let result = json!({ "cursor": cursor });
            drop(progress);
            return output.print_result(&result, &result);
        };
        let mut next_index = Some(page.start_index);
        while let Some(index) = next_index {
            let part = read_inbox(
                &client,
                &cache,
                &lineage,
                &page.entries,
                index,
                &arguments.message_types,
            )
            .await;
            let part = part.with_context(describe_position)?;
            print_messages(part.messages, arguments.output_directory.as_deref())?;
            next_index = part.next_index;
        }
        if let Some(progress) = &progress {
            progress.set_position(page.end_index - start_index);
        }
    }
}

fn print_messages(
    messages: Vec<heronfield_iso20022::InboxMessage>,
    output_directory: Option<&Path>,
) -> Result<()> {
    let mut lines = Vec::new();
    for mut message in messages {
        if let Some(directory) = output_directory
            && let Some(xml) = message.xml.take()
        {
            let path = directory.join(format!(
                "{}.{}.xml",
                message.record_id,
                message.message_type.as_str()
            ));
            let write_file = || {
                let mut file = OutputFile::start_file(&path, Access::Private)?;
                file.write_all(xml.as_bytes())?;
                file.commit_replacement()
            };
            write_file().with_context(|| format!("cannot write {}", path.display()))?;
        }
        serde_json::to_writer(&mut lines, &InboxMessage::from(message))?;
        lines.push(b'\n');
    }
    io::stdout()
        .write_all(&lines)
        .context("cannot write to standard output")
}
