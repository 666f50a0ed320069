//! Switches for comparisons, read from `HERONFIELD_EXPERIMENT`, a comma-separated list of names.

use std::sync::LazyLock;

static NAMES: LazyLock<String> =
    LazyLock::new(|| std::env::var("HERONFIELD_EXPERIMENT").unwrap_or_default());

/// Returns whether the switch `name` is on.
pub fn is_enabled(name: &str) -> bool {
    NAMES.split(',').any(|enabled_name| enabled_name == name)
}
