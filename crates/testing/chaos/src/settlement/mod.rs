//! Traffic beyond plain transfers: accounts, holds, groups, keys, governance and history queries.
//!
//! The simulator and [`SettlementLoad`] draw the same traffic. The latter sends it through the SDK
//! to real processes, and checks only what the banks received.
//!
//! A reply to a read has no block time, so a hold that expires between two of the members' writes may
//! be read as open or as released. `RequireWrite` is not sent.

mod driver;
mod feed;
mod load;
mod member;
mod replay;
mod statement;

pub use self::load::{SettlementLoad, SettlementReport};
