//! The threads and queues that connect the stages of a replica.

mod admission;
mod config;
mod status_query;
mod traffic;

pub use admission::{AdmissionOutput, AdmissionStage};
pub use config::{ArchivePolicy, ConfigError, ReplicaAddress, ReplicaConfig, ReplicaKeys};
pub use status_query::{StatusQueryError, query_statuses};
pub use traffic::{Endpoint, TrafficFilter};
