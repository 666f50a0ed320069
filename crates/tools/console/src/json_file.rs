//! The JSON files that members exchange: `{"format_version": 1, "content": …}`.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use heronfield_files::{Access, create_file};
use heronfield_formats::versioned_file::VersionedFile;
use heronfield_protocol::SupportedVersion;
use serde::Serialize;
use serde::de::{DeserializeOwned, IgnoredAny};

/// Reads the content of the file at `path`.
pub fn read_json_file<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let parse_file = || {
        let bytes = fs::read(path)?;
        // Checks the version first, because another version's content may not parse.
        serde_json::from_slice::<VersionedFile<IgnoredAny>>(&bytes)?;
        // Parsed from the bytes and not from a `Value`, so that a repeated field is an error.
        anyhow::Ok(serde_json::from_slice::<VersionedFile<T>>(&bytes)?.content)
    };
    parse_file().with_context(|| format!("cannot read {}", path.display()))
}

/// Durably creates the file at `path`, which must not exist.
pub fn create_json_file(path: &Path, access: Access, content: &impl Serialize) -> Result<()> {
    let text = serde_json::to_string_pretty(&VersionedFile {
        format_version: SupportedVersion,
        content,
    })?;
    create_file(path, access, text + "\n")
        .with_context(|| format!("cannot create {}", path.display()))
}
