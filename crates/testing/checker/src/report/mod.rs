//! What the banks saw during a period. Simulations and real runs share these definitions.

mod calls;
mod command;

pub use self::calls::CallReport;
pub use self::calls::Wait;
pub use self::command::CommitSample;
pub use self::command::{ReportOptions, run_report};
