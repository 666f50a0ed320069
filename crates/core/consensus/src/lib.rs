//! Views, timers, the block tree, the request pool and checkpoint votes.
//!
//! [`Consensus`] runs PBFT's three phases under a stable leader, on pipelined, hash-chained blocks,
//! with the one-certificate view change of two-chain HotStuff. It performs no I/O and knows nothing
//! of money. Whether a statement may be signed is decided in the `safety` crate alone: a mistake
//! here can cost progress, but cannot make the replica contradict itself.
//!
//! | Module | Decides |
//! |---|---|
//! | `agreement` | Which blocks commit: votes, certificates, checkpoints and view changes |
//! | `dissemination` | Which requests a leader proposes, when, and who is sent their bodies |
//! | `block_sync` | Which missing blocks are fetched, from whom, and when to skip them |
//! | `leader_monitor` | When a follower complains about its leader, and when it suspects it |
//!
//! No component calls another. `engine` passes their results on, and lends each the shared state that
//! its `Context` lists.

mod agreement;
mod block_clock;
mod block_store;
mod block_sync;
mod compat;
mod config;
mod dissemination;
mod engine;
mod fetch_quota;
mod leader_monitor;
mod log_entry;
mod outbox;
mod peers;
mod role;
pub mod validation;
mod verification;
mod view_change_budget;
mod wal_queue;

pub use block_clock::MAX_CLOCK_SKEW;
pub use config::{ConsensusConfig, InvalidSetting};
pub use engine::{Consensus, ConsensusSetup, HandshakeEvent};
pub use log_entry::{FullBlock, LogEntry};
pub use outbox::Outbox;
pub use role::Participation;
pub use verification::{VerificationJob, VerificationResult};
