//! Test networks: a directory with every replica's and bank's files, and its processes.

mod directory;
mod ports;
mod processes;

pub use directory::ClusterDirectory;
pub use ports::PortReservation;
pub use processes::{ReplicaProcesses, Signal};
