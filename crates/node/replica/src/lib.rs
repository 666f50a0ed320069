//! The threads and queues that connect the stages of a replica.
//!
//! ```text
//! banks ◄──► bank loops ── requests ──► ordering loop ◄──► peers (consensus)
//!               ▲                        ▲ │      ▲ │
//!               │                        │ ▼      │ ▼
//!               │                  WAL, verifiers │ │
//!               └──── replies ───────────── state threads ◄──► transfer loop ◄──► peers
//! ```
//!
//! Event loops never block, and the other threads wait only for the disk, the feed thread or an
//! event loop, so no cycle of waits exists. Every queue is bounded at its source:
//!
//! | Queue | Bound |
//! |---|---|
//! | Peers to ordering | None needed: ordering runs on the loop that reads their sockets |
//! | Banks to ordering | A byte budget per bank loop; beyond it requests are refused as busy |
//! | Peers to state | A byte budget per peer; beyond it that peer is not read |
//! | Ordering to WAL, verifiers and state, and state to state | The sending stage's own window |
//! | State to loops, and execution to the feed thread | The sending thread waits |
//! | Loops to sockets | A byte limit per connection; beyond it the connection is closed |

mod archive_query;
mod config;
mod data_directory;
mod dial_options;
mod error;
mod first_use;
mod heap_reserve;
mod monitoring;
mod peer_table;
mod process;
mod runtime;
mod status_query;
mod systemd;
mod traffic;
mod tuning;

pub use archive_query::{ArchiveQueryError, PeerArchive};
pub use config::{ArchivePolicy, ConfigError, ReplicaAddress, ReplicaConfig, ReplicaKeys};
pub use data_directory::{initialize_data_directory, open_data_directory, verify_unused_directory};
pub use dial_options::list_dial_options;
pub use error::ReplicaError;
pub use first_use::claim_first_use;
pub use heap_reserve::HeapReserve;
pub use process::run_replica;
pub use runtime::{Environment, Replica};
pub use status_query::{
    STATUS_TIMEOUT, StatusQueryError, describe_retirement, find_leader_index, query_observers,
    query_statuses,
};
pub use traffic::{Endpoint, TrafficFilter};
pub use tuning::{StateTuning, WalTuning};
