//! Tests of the ledger through its public interface.

mod accounts;
mod activity;
mod clocks;
mod controls;
mod exactly_once;
mod expired_ids;
mod governance;
mod harness;
mod holds;
mod images;
mod key_roles;
mod listings;
mod live_feeds;
mod owners;
mod parallel_replay;
mod payments;
mod properties;
mod proposals;
mod read_costs;
mod repeats;
mod replays;
mod replica_changes;
mod resets;
mod transfers;
mod version_1;
mod workload;
