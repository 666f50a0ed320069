//! The start-up handshake, readiness, and the ordering and WAL stages.
//!
//! [`OrderingStage`] wraps the consensus protocol with the decisions that make a restart safe: when
//! the replica may sign, when it may answer banks, and when it needs a state transfer. [`WalStage`]
//! makes its output durable and releases the signatures. [`EpochStage`] replaces the ordering stage at each epoch.
//! An observer runs an [`ObserverStage`] instead, and [`RoleStage`] is one or the other.

mod execution_feed;
mod handshake;
mod observer_stage;
mod ordering_interface;
mod ordering_stage;
mod role_stage;
mod wal_stage;

pub use heronfield_consensus::{
    ConsensusConfig, ConsensusSetup, InvalidSetting, VerificationJob, VerificationResult,
};
pub use heronfield_safety::{EpochRefusal, FirstUseClaim, VotingRecord};
pub use observer_stage::ObserverStage;
pub use ordering_interface::{OrderingAction, OrderingInput};
pub use ordering_stage::{EpochStage, OrderingStage};
pub use role_stage::RoleStage;
pub use wal_stage::{
    Persisted, RecoveredLog, WalCommand, WalStage, WalStageError, create_voting_record,
    encode_first_append,
};
