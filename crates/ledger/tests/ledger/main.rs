//! Tests of the ledger through its public interface.

mod accounts;
mod exactly_once;
mod governance;
mod harness;
mod holds;
mod images;
mod transfers;
