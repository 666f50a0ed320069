//! One replica's threads in this process, with the test acting as its banks and peers.

mod connections;
mod hung_archive;
mod injected_delay;
mod operation;
mod support;
