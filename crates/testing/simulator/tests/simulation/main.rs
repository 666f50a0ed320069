//! Random seeds and scripted scenarios on the simulator.
//!
//! Every scenario runs under load with the per-step invariants, and ends with the history check.

mod byzantine;
mod clocks;
mod credit;
mod epochs;
mod failover;
mod first_use;
mod links;
mod liveness;
mod load;
mod power_loss;
mod rejoining;
mod scenario;
mod seeds;
mod state_recovery;
mod voting_record;
