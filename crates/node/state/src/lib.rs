//! Execution, checkpoints, history segments, base images and state transfer.
//!
//! ```text
//! ordering ─► execution ─► checkpoint ─► history ─► recovery ◄─► peers ◄─► server
//!               │  ▲                                    │
//!     query ◄───┘  └─────────── loaded state ───────────┘
//! ```
//!
//! The state moves along this ring. Recovery builds it from disk and from peers and passes it to
//! execution; a suspension collects it from each stage in turn and brings it back. So exactly one
//! side owns the tables, the index and the open segment at any time. [`StateStage`] describes how a
//! runtime drives the stages, and `docs/state.md` describes the files and the recovery.

mod block_reader;
mod config;
mod context;
mod counter;
mod internal;
mod message;
mod opening;
mod query;
mod recovery;
mod replies;
mod stage;
mod stages;

use std::sync::Arc;

use heronfield_protocol::{Committee, Genesis};
use heronfield_storage::FileSystem;

pub use config::StateConfig;
pub use counter::StateCounter;
pub use heronfield_state_files::StateError;
pub use internal::InternalMessage;
pub use message::{MAX_TRANSFER_MESSAGE_BYTES, TransferMessage, TransferRequest};
pub use opening::{
    OpeningState, OpeningWriteError, OpeningWriter, compute_opening_root, share_state_directory,
};
pub use replies::{FeedInput, FeedStage};
pub use stage::{
    BankKeys, StageId, StateAction, StateInput, StateStage, route_command, route_peer_message,
};

/// Builds the stages in the order of [`StageId::ALL`]. Loading starts with the first timer.
pub fn build_stages(
    config: StateConfig,
    genesis: &Genesis,
    committee: &Committee,
    file_system: Arc<dyn FileSystem>,
) -> Vec<Box<dyn StateStage>> {
    let context = Arc::new(context::Context::new(
        config,
        genesis,
        committee,
        file_system,
    ));
    vec![
        Box::new(stages::ExecutionStage::new(Arc::clone(&context))),
        Box::new(stages::CheckpointStage::new(Arc::clone(&context))),
        Box::new(stages::HistoryStage::new(Arc::clone(&context))),
        Box::new(stages::RecoveryStage::new(Arc::clone(&context))),
        Box::new(stages::ServerStage::new(Arc::clone(&context))),
        Box::new(stages::QueryStage::new(Arc::clone(&context))),
        Box::new(stages::IndexStage::new(context)),
    ]
}
