//! The start-up handshake, readiness and the ordering stage.
