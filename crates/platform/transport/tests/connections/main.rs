//! Connections over real loopback sockets.

mod authentication;
mod delivery;
mod slow_link;
mod support;
