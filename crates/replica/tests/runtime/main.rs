//! One replica's threads in this process, with the test acting as its banks and peers.

mod connections;
mod injected_delay;
mod operation;
mod support;
