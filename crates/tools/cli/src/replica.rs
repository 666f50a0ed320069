//! `replica`: an operator's commands for one replica.

use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::Subcommand;
use heronfield_admin::ReplicaFiles;
use heronfield_console::Output;
use heronfield_console::system::ignore_reload_signals;
use heronfield_protocol::Genesis;
use heronfield_replica::{Environment, ReplicaConfig, run_replica};
use serde_json::json;

use crate::status;

/// The subcommands of `replica`.
#[derive(Debug, Subcommand)]
pub enum ReplicaCommand {
    /// Write a new replica's configuration, opening state and empty voting record
    #[command(
        after_help = "Example:\n  heronfield replica init /var/lib/heronfield --genesis genesis.json --fingerprint 5f1c... \\\n    \
        --accounts-file accounts.csv --addresses a.example:7400,b.example:7400,c.example:7400,d.example:7400"
    )]
    Init(heronfield_setup::ReplicaInitArguments),
    /// Set up a voter or an observer that the operators have admitted to a running network; it takes its state from its peers
    #[command(
        after_help = "Example:\n  heronfield replica join /var/lib/heronfield --genesis genesis.json --fingerprint 5f1c... \\\n    \
--addresses a.example:7400,b.example:7400,c.example:7400,d.example:7400 --listen 0.0.0.0:7400"
    )]
    Join(heronfield_setup::ReplicaJoinArguments),
    /// Run one replica; SIGTERM hands over the leadership and stops it
    #[command(
        after_help = "Example:\n  heronfield replica run --config network/replica-0/replica.toml"
    )]
    Run {
        /// The replica's replica.toml
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Succeed only if the other replicas keep a quorum without this one
    ///
    /// It also fails while another replica has yet to refill an archived segment or payment details that this one
    /// holds, unless f+1 others plus --spare have verified their copies. It assumes that an unready or unreachable
    /// peer lacks every segment, and that this replica, if it is unready, holds every segment.
    #[command(
        after_help = "Example:\n  heronfield replica can-stop --config replica.toml --spare 1 && systemctl stop heronfield-replica"
    )]
    CanStop(status::CanStopArguments),
}

impl ReplicaCommand {
    /// Runs the subcommand and prints its result to `output`.
    pub fn run_command(self, output: &Output) -> Result<()> {
        match self {
            Self::Init(arguments) => heronfield_setup::run_replica_init(&arguments, output),
            Self::Join(arguments) => heronfield_setup::run_replica_join(&arguments, output),
            Self::Run { config } => {
                ignore_reload_signals()?;
                let config = ReplicaConfig::read_file(&config)?;
                run_replica(&config, Environment::default())?;
                let index = config.index;
                output.print_result(
                    &json!({ "index": index, "state": "stopped" }),
                    format!("Replica {index} stopped."),
                )
            }
            Self::CanStop(arguments) => status::run_can_stop(&arguments, output),
        }
    }
}

/// Locates the data directory of the `replica.toml` at `config_path`.
pub(crate) fn locate_replica_files(config_path: &Path) -> Result<ReplicaFiles> {
    let config = ReplicaConfig::read_file(config_path)?;
    let genesis = Genesis::read_file(&config.genesis_file)?;
    let committee = config.read_committee(&genesis);
    committee.get_rules_version().require_support()?;
    Ok(ReplicaFiles {
        committee,
        genesis,
        directory: config.data_directory,
    })
}
