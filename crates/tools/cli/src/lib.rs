//! The commands of the `heronfield` binary.
//!
//! Each command is a module with a clap argument struct and a function that takes those arguments
//! and a [`heronfield_console::Output`]. The crate is a library so that its tests reuse the status
//! queries.

mod archive;
mod audit;
mod backup;
pub mod bank;
mod cluster;
mod command;
mod demo;
mod gateway;
mod governance;
mod record_fields;
mod replica;
pub mod status;
mod submit;
mod token;
mod trust;
mod view_reset;

pub use command::{Command, CommandLine};
