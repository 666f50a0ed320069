//! Tools that check the ledger's promises from outside. Never linked into `heronfield`.

pub mod check;
pub mod lies;
pub mod simulation;
