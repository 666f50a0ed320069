//! The HTTP API in front of the SDK. [`heronfield_iso20022`] reads and executes its documents.

pub mod http;
