//! Tests of the `heronfield` binary on real processes, sockets and files.

mod authorization;
mod bench;
mod command_line;
mod crashes;
mod demo;
mod exactly_once;
mod lifecycle;
mod setup;
mod support;
mod wal;
