//! Views, timers, the block tree, the request pool and checkpoint votes.
//!
//! [`Consensus`] runs PBFT's three phases under a stable leader, on pipelined, hash-chained blocks,
//! with the one-certificate view change of two-chain HotStuff. It performs no I/O and knows nothing
//! of money. Whether a statement may be signed is decided in the `safety` crate alone: a mistake
//! here can cost progress, but cannot make the replica contradict itself.

mod block_clock;
mod block_tree;
mod catch_up_window;
mod checkpoint_tracker;
mod committed_tail;
mod config;
mod engine;
mod fetcher;
mod flow_control;
mod inventory;
mod joining_window;
mod lag_detector;
mod lane;
mod lane_window;
mod leader_monitor;
mod log_entry;
mod peers;
mod recent_requests;
mod reported_blocks;
mod request_pool;
mod session_keys;
mod start_builder;
pub mod validation;
mod verification;
mod vote_log;
mod wal_queue;

pub use block_clock::MAX_CLOCK_SKEW;
pub use config::ConsensusConfig;
pub use engine::{Consensus, ConsensusSetup, HandshakeEvent, Outbox, Participation};
pub use log_entry::{FullBlock, LogEntry};
pub use verification::{VerificationJob, VerificationResult};
