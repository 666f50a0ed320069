//! Why a replica did not start, or stopped.

use std::io;
use std::path::PathBuf;

use heronfield_consensus_stage::WalStageError;
use heronfield_protocol::genesis::GenesisError;
use heronfield_state::StateError;
use heronfield_storage::{DataDirectoryError, WalError};
use heronfield_transport::TransportError;

use crate::ConfigError;

/// A fatal error. The process reports it and exits; the failed operation is never retried.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum ReplicaError {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Genesis(#[from] GenesisError),
    #[error(transparent)]
    DataDirectory(#[from] DataDirectoryError),
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error(transparent)]
    Rules(#[from] heronfield_protocol::UnsupportedRules),
    #[error("the write-ahead log failed: {0}")]
    Wal(WalStageError),
    #[error("cannot create the voting record: {0}")]
    WalCreation(WalError),
    #[error(
        "this replica has approved view reset {0}; run `heronfield view-reset apply` before starting it"
    )]
    UnappliedReset(u64),
    #[error(
        "cannot continue: {0}; start a replica that has the proofs, or copy its epochs.json beside the keys"
    )]
    Epoch(#[from] heronfield_consensus_stage::EpochRefusal),
    #[error("cannot read or store the epoch proofs: {0}")]
    EpochFile(StateError),
    #[error(transparent)]
    SavedProofs(io::Error),
    #[error("the consensus key must not sign while it counts as unused: {0}")]
    FoundingMarker(io::Error),
    #[error("state stage {stage_name} failed: {cause}")]
    State {
        stage_name: &'static str,
        cause: StateError,
    },
    #[error("cannot write pid_file={}: {cause}", path.display())]
    PidFile { path: PathBuf, cause: io::Error },
    #[error("cannot listen on monitoring_address={address}: {cause}")]
    Monitoring { address: String, cause: io::Error },
    #[error("cannot start a thread or install a signal handler: {0}")]
    System(io::Error),
    #[error("a thread of the replica panicked")]
    Panic,
}
