//! Fault tests on seven real replica processes under load.
//!
//! Every test ends by requiring that all replicas vote again, and by checking the client history
//! and the signed messages against the promises. A failed test keeps its directory and names it.

mod activity;
mod behaviors;
mod catch_up;
mod clocks;
mod commands;
mod damage;
mod disk_errors;
#[cfg(target_os = "linux")]
mod floods;
mod harness;
mod power_loss;
mod probes;
mod reads;
mod repeats;
mod restarts;
mod settlement;
mod upgrades;
