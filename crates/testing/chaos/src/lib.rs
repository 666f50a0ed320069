//! `heronfield-testkit chaos`: real replica processes under load and faults, then every check.
//!
//! A run leaves these files beside those of `cluster init`:
//!
//! ```text
//! faults.csv     the schedule, if it was drawn from the seed
//! history.csv    every call as its client saw it
//! commits.csv    each replica's count of committed operations over time
//! outages.csv    the times in which more than f replicas were faulty
//! messages/      every signed message as its receivers saw it
//! change-N/      the files of the Nth change, and in change-N.old/ those of a replaced replica
//! ```

mod actions;
mod changes;
mod cluster;
mod command;
mod damage;
pub mod faulty_replica;
pub mod flood;
mod monitor;
mod operators;
pub mod payment_command;
pub mod queue_command;
mod random_schedule;
pub mod redating;
mod run;
mod schedule;
pub mod settlement;
#[cfg(test)]
mod tests;
mod view_reset;

pub use self::changes::Change;
pub use self::cluster::{ChaosCluster, Recovery};
pub use self::command::{ChaosOptions, run_chaos};
pub(crate) use self::damage::UNREADABLE_MODE_BIT;
pub use self::damage::{Damage, copy_directory, list_files};
pub use self::operators::ProposalOutcome;
pub use self::run::{ChaosReport, ChaosSetup, LoadHandle, run_scenario};
pub use self::schedule::{Action, Target};
