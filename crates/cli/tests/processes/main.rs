//! Tests of the `heronfield` binary on real processes, sockets and files.

mod activity;
mod archive;
mod authorization;
mod backup;
mod bank_guide;
mod bench;
mod command_line;
mod crashes;
mod demo;
mod exactly_once;
mod formats;
mod gateway;
mod gateway_bodies;
mod genesis_time;
mod lifecycle;
mod membership;
mod permissions;
mod reachability;
mod runtime;
mod sdk_queries;
mod setup;
mod signals;
mod submit;
mod support;
mod view_reset;
mod wal;
