//! Compile-time alternatives for the ledger benchmark, selected by environment variables.

/// Returns the number in `text`, or `default`.
pub const fn parse_variant(text: Option<&str>, default: usize) -> usize {
    match text {
        Some(text) => match usize::from_str_radix(text, 10) {
            Ok(value) => value,
            Err(_) => panic!("a variant is not a number"),
        },
        None => default,
    }
}
