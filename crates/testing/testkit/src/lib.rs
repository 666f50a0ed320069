//! Tools that check the ledger's promises from outside. Never linked into `heronfield`.
//!
//! The labels P1 to P8 are those of `docs/promises.md`.

pub mod chaos;
pub mod check;
pub mod faulty_replica;
pub mod flood;
pub mod lies;
pub mod redating;
pub mod report;
pub mod settlement;
pub mod simulation;
