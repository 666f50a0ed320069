//! The envelope of the JSON files that members exchange.

use heronfield_protocol::SupportedVersion;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A JSON file with the version of its format.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct VersionedFile<T> {
    /// The version of the format.
    #[schema(value_type = u32, examples(1))]
    pub format_version: SupportedVersion,
    /// The content of the file.
    pub content: T,
}
