//! The commands of the `heronfield` binary.
//!
//! Each command is a module with a clap argument struct and a function that takes those arguments
//! and an [`Output`]. The crate is a library so that tests and `heronfield-testkit` reuse the
//! same options, test-network set-up and process management.

pub mod accounts_file;
mod archive;
mod audit;
mod backup;
pub mod bank;
pub mod bench;
pub mod cluster;
mod command;
mod demo;
mod gateway;
mod global_options;
mod governance;
mod json_file;
mod output;
mod parsers;
pub mod progress;
mod record_fields;
mod replica;
mod replica_files;
mod setup;
pub mod status;
mod submit;
pub mod system;
mod text_format;
mod view_reset;

pub use command::{Command, CommandLine};
pub use global_options::GlobalOptions;
pub use output::{Output, format_table};
pub use text_format::TextFormat;
