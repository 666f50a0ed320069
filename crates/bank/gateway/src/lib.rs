//! The HTTP API in front of the SDK. [`heronfield_interchange`] reads and executes its documents.

pub mod http;
