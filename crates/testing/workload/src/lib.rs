//! Seeded traffic that the simulator and the process harness both send.

pub mod controls;
pub mod payment_load;
pub mod payments;
mod queue;
mod random;
pub mod redating;
pub mod settlement;

pub use self::random::Random;
