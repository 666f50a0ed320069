//! The version of the JSON files that members exchange.
//!
//! The rules, the wire, the genesis file, the data directory, the WAL and the state files each have
//! their own version, beside the code that defines them.

use serde::{Deserialize, Serialize};

/// The version of receipts, proposals and member descriptors that this program reads and writes.
const FORMAT_VERSION: u32 = 1;

/// The `format_version` field of a JSON file. It is written as `FORMAT_VERSION`, and any other
/// value fails to parse.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "u32", try_from = "u32")]
pub struct SupportedVersion;

impl From<SupportedVersion> for u32 {
    fn from(_: SupportedVersion) -> Self {
        FORMAT_VERSION
    }
}

impl TryFrom<u32> for SupportedVersion {
    type Error = String;

    fn try_from(version: u32) -> Result<Self, String> {
        (version == FORMAT_VERSION).then_some(Self).ok_or_else(|| {
            format!("format_version is {version}, but this program supports {FORMAT_VERSION}")
        })
    }
}
