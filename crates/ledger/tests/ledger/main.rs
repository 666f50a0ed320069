//! Tests of the ledger through its public interface.

mod exactly_once;
mod harness;
mod images;
mod transfers;
