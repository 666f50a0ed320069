//! Tools that check the ledger's promises from outside. Never linked into `heronfield`.

pub mod chaos;
pub mod check;
pub mod faulty_replica;
pub mod lies;
pub mod simulation;
