//! HTTP/JSON, CSV and ISO 20022 in front of the SDK.

pub mod table;
