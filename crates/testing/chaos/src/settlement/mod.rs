//! Traffic beyond plain transfers: accounts, holds, groups, keys, governance, payments, the queue, the
//! scheme's delegates and history queries.
//!
//! The simulator and [`SettlementLoad`] draw the same traffic. The latter sends it through the SDK
//! to real processes, and checks only what the members received.
//!
//! A read has no block time and a refusal no sequence, so each must match one of the model's states that
//! its position allows. `RequireWrite` is not sent.

mod coverage;
mod day;
mod driver;
mod feed;
mod load;
mod member;
mod replay;
mod statement;
mod traffic;

pub use self::load::{MAX_BANK_COUNT, SettlementLoad, SettlementReport};
