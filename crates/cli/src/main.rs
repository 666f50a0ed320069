//! The `heronfield` binary.

fn main() {}
