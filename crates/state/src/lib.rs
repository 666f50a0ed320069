//! Execution, checkpoints, history segments, base images and state transfer.
