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
//! runtime drives the stages, and `docs/state.md` describes the checkpoints and the recovery.

mod block_reader;
mod config;
mod context;
mod counter;
mod details;
mod expired_ids;
mod follower;
mod internal;
mod message;
mod opening;
mod pinned_images;
mod prefetch;
mod recent_blocks;
mod recovery;
mod replies;
mod stage;
mod stages;

pub use config::StateConfig;
pub use context::build_stages;
pub use counter::StateCounter;
pub use heronfield_state_files::StateError;
pub use internal::InternalMessage;
pub use message::{IdRequest, MAX_TRANSFER_MESSAGE_BYTES, TransferMessage, TransferRequest};
pub use opening::{
    OpeningState, OpeningWriteError, OpeningWriter, PREFILL_INTERVAL_US, PrefillSize,
    compute_opening_root, share_state_directory,
};
pub use replies::{FeedInput, FeedStage};
pub use stage::{
    BankKeys, StageId, StateAction, StateInput, StateStage, route_command, route_peer_message,
};
pub use stages::compute_image_interval;
