//! Selects an alternative design with `HERONFIELD_SDK_VARIANT`, to compare it with the default.

use std::sync::LazyLock;

pub(super) fn is_variant(name: &str) -> bool {
    static VARIANT: LazyLock<String> =
        LazyLock::new(|| std::env::var("HERONFIELD_SDK_VARIANT").unwrap_or_default());
    *VARIANT == name
}
