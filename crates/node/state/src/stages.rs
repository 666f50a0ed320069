//! The implementations of [`StateStage`](crate::StateStage).

mod checkpoint;
mod execution;
mod history;
mod ids;
mod queries;
mod recovery;
mod server;

pub use checkpoint::{CheckpointStage, compute_image_interval};
pub use execution::ExecutionStage;
pub use history::HistoryStage;
pub use ids::IdsStage;
pub use recovery::RecoveryStage;
pub use server::ServerStage;
