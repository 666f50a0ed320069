//! The implementations of [`StateStage`](crate::StateStage).

mod checkpoint;
mod execution;
mod history;
mod index;
mod query;
mod recovery;
mod server;

pub use checkpoint::CheckpointStage;
pub use execution::ExecutionStage;
pub use history::HistoryStage;
pub use index::IndexStage;
pub use query::QueryStage;
pub use recovery::RecoveryStage;
pub use server::ServerStage;
