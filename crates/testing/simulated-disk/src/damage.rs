//! The kinds of damage that tests inflict on a stored file.

/// What happens to a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    /// One random bit is inverted.
    FlipBit,
    /// It is cut to a random shorter length.
    Truncate,
    /// It is deleted.
    Remove,
    /// Reads fail with `EIO` until it is replaced: of one random byte on a simulated disk, else all.
    FailRead,
}
