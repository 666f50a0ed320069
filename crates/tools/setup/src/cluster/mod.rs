//! Test networks: a directory with every replica's and bank's files, and its processes.

mod delay_matrix;
mod directory;
mod init;
mod ports;
mod processes;
mod spawner;
mod topology;

pub use directory::ClusterDirectory;
pub use init::{InitOptions, init_cluster};
pub use ports::PortReservation;
pub use processes::{ReplicaProcesses, Signal};
pub use topology::TopologyOptions;
