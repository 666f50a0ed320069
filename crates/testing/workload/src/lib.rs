//! Seeded traffic that the simulator and the process harness both send.

mod random;
pub mod redating;
pub mod settlement;

pub use self::random::Random;
