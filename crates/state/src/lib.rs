//! Execution, checkpoints, history segments, base images and state transfer.

mod config;
mod error;
mod internal;
mod message;
mod stage;

use std::sync::Arc;

use heronfield_protocol::Genesis;
use heronfield_storage::FileSystem;

pub use config::StateConfig;
pub use error::StateError;
pub use internal::InternalMessage;
pub use message::{MAX_TRANSFER_MESSAGE_BYTES, TransferMessage, TransferRequest};
pub use stage::{
    BankKeys, StageId, StateAction, StateInput, StateStage, route_command, route_peer_message,
};

/// Builds the stages in the order of [`StageId::ALL`]. Loading starts with the first timer.
pub fn build_stages(
    _config: StateConfig,
    _genesis: &Genesis,
    _file_system: Arc<dyn FileSystem>,
) -> Vec<Box<dyn StateStage>> {
    todo!()
}
