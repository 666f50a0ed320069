//! Memory that is suitable for direct I/O.

use std::fmt::{self, Debug};
use std::ops::{Deref, DerefMut};

use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

/// The alignment of direct I/O, and the largest unit that a torn write is assumed to affect.
pub const SECTOR_SIZE: usize = 4096;

#[derive(Clone, FromBytes, IntoBytes, Immutable)]
#[repr(C, align(4096))]
struct Sector([u8; SECTOR_SIZE]);

/// A byte buffer whose address is a multiple of [`SECTOR_SIZE`].
#[derive(Clone, Default)]
pub struct AlignedBuffer {
    sectors: Vec<Sector>,
    length: usize,
}

impl AlignedBuffer {
    /// Returns a buffer of `length` zero bytes.
    pub fn new(length: usize) -> Self {
        let mut buffer = Self::default();
        buffer.set_length(length);
        buffer
    }

    /// Changes the length and keeps the allocation. Added bytes are zero or left from earlier use.
    pub fn set_length(&mut self, length: usize) {
        let sector_count = length.div_ceil(SECTOR_SIZE);
        if self.sectors.is_empty() {
            // Reuse for a slightly longer content then needs no second allocation.
            self.sectors.reserve_exact(sector_count + sector_count / 16);
        }
        if sector_count > self.sectors.len() {
            self.sectors.resize_with(sector_count, Sector::new_zeroed);
        }
        self.length = length;
    }

    /// Appends `bytes`.
    pub fn extend_from_slice(&mut self, bytes: &[u8]) {
        let length = self.length;
        self.set_length(length + bytes.len());
        self[length..].copy_from_slice(bytes);
    }

    /// Returns the longest prefix that direct I/O can write.
    pub fn get_whole_sectors(&self) -> &[u8] {
        &self[..self.length - self.length % SECTOR_SIZE]
    }

    /// Removes the prefix that [`Self::get_whole_sectors`] returns.
    pub fn remove_whole_sectors(&mut self) {
        let removed_length = self.get_whole_sectors().len();
        self.copy_within(removed_length.., 0);
        self.length -= removed_length;
    }
}

impl Deref for AlignedBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.sectors.as_bytes()[..self.length]
    }
}

impl AsRef<[u8]> for AlignedBuffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl DerefMut for AlignedBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.sectors.as_mut_bytes()[..self.length]
    }
}

impl Debug for AlignedBuffer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "AlignedBuffer({} bytes)", self.length)
    }
}
