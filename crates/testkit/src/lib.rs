//! Simulator, fault harness and history checker.
