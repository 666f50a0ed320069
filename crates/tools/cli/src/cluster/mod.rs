//! `cluster init` and `cluster up`: the commands that write and run a test network.

mod up;

use std::path::PathBuf;

use anyhow::Result;
use clap::Subcommand;
use heronfield_console::Output;
use heronfield_protocol::Genesis;
use heronfield_setup::cluster::{ClusterDirectory, InitOptions, init_cluster};
use serde_json::json;
pub(crate) use up::print_status_page;

/// The subcommands of `cluster`.
#[derive(Debug, Subcommand)]
pub enum ClusterCommand {
    /// Write a test network with fresh keys
    #[command(
        after_help = "Example:\n  heronfield cluster init network --banks 10 --accounts 1000 --rtt-ms 20"
    )]
    Init {
        /// The directory to create; it must be missing or empty
        #[arg(value_name = "DIR")]
        directory: PathBuf,
        /// The size and parameters of the network.
        #[command(flatten)]
        options: Box<InitOptions>,
    },
    /// Run every replica as its own process until interrupted; one that exits is not restarted
    #[command(after_help = "Example:\n  heronfield cluster up network")]
    Up {
        /// The directory that `cluster init` wrote
        #[arg(value_name = "DIR")]
        directory: PathBuf,
    },
}

impl ClusterCommand {
    /// Runs the subcommand and prints its result to `output`.
    pub fn run_command(self, output: &Output) -> Result<()> {
        match self {
            Self::Init { directory, options } => {
                print_cluster(&init_cluster(&directory, &options)?, output)
            }
            Self::Up { directory } => {
                up::run_cluster(&ClusterDirectory::open_existing(directory)?, output)
            }
        }
    }
}

fn print_cluster(directory: &ClusterDirectory, output: &Output) -> Result<()> {
    let genesis = Genesis::read_file(&directory.get_genesis_path())?;
    let (root, replica_count, bank_count) = (
        directory.get_root().display(),
        genesis.replicas.len(),
        genesis.banks.len(),
    );
    output.print_result(
        &json!({
            "directory": root.to_string(),
            "replica_count": replica_count,
            "bank_count": bank_count,
            "fingerprint": genesis.compute_cluster_id(),
        }),
        format!("Wrote {replica_count} replicas and {bank_count} banks. Start them with:\n  heronfield cluster up {root}"),
    )
}
