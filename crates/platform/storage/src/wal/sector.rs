//! The format of one WAL sector: a checksum, a header and a fragment of one append.

use zerocopy::little_endian::U64;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::SECTOR_SIZE;
use crate::atomic_file::compute_checksum;

const CHECKSUM_SIZE: usize = 8;
const PAYLOAD_OFFSET: usize = CHECKSUM_SIZE + size_of::<SectorHeader>();
const PAYLOAD_SIZE: usize = SECTOR_SIZE - PAYLOAD_OFFSET;

/// Describes an append. Every sector of the append carries a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct AppendHeader {
    /// The position of the first sector. Every earlier sector was synced before this append began.
    pub start_position: U64,
    /// The length of the payload in bytes.
    pub length: U64,
    /// The height that the caller passed.
    pub height: U64,
    /// The position of the oldest append that had not been truncated.
    pub retained_position: U64,
}

impl AppendHeader {
    /// Returns the number of sectors. An empty append has one.
    pub fn get_sector_count(&self) -> u64 {
        self.length.get().div_ceil(PAYLOAD_SIZE as u64).max(1)
    }

    /// Returns the position after the last sector.
    pub fn get_end_position(&self) -> u64 {
        let start_position = self.start_position.get();
        start_position.saturating_add(self.get_sector_count())
    }
}

/// The header of a sector.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct SectorHeader {
    /// The number of sectors that precede this one in the log. No recycled file repeats it.
    pub position: U64,
    /// The append that the sector belongs to.
    pub append: AppendHeader,
}

/// Fills `buffer`, which has `append.get_sector_count()` sectors, with the concatenated `parts`.
pub fn encode_append(append: AppendHeader, parts: &[&[u8]], buffer: &mut [u8]) {
    let mut parts = parts.iter();
    let mut part: &[u8] = &[];
    let positions = append.start_position.get()..;
    for (position, sector) in positions.zip(buffer.chunks_exact_mut(SECTOR_SIZE)) {
        let mut unfilled = &mut sector[PAYLOAD_OFFSET..];
        while !unfilled.is_empty() {
            if part.is_empty() {
                let Some(next_part) = parts.next() else { break };
                part = next_part;
            }
            let (fragment, rest) = part.split_at(part.len().min(unfilled.len()));
            unfilled[..fragment.len()].copy_from_slice(fragment);
            unfilled = &mut unfilled[fragment.len()..];
            part = rest;
        }
        unfilled.fill(0);
        let position = position.into();
        let header = SectorHeader { position, append };
        sector[CHECKSUM_SIZE..PAYLOAD_OFFSET].copy_from_slice(header.as_bytes());
        let checksum = compute_checksum(&sector[CHECKSUM_SIZE..]);
        sector[..CHECKSUM_SIZE].copy_from_slice(&checksum);
    }
}

/// Returns the header and the payload fragment of `sector`, or `None` if it is invalid.
pub fn decode_sector(sector: &[u8]) -> Option<(SectorHeader, &[u8])> {
    let (checksum, body) = sector.split_first_chunk()?;
    if compute_checksum(body) != *checksum {
        return None;
    }
    let (header, payload) = SectorHeader::read_from_prefix(body).ok()?;
    let position = header.position.get();
    let sector_index = position.checked_sub(header.append.start_position.get())?;
    if position >= header.append.get_end_position() {
        return None;
    }
    let remaining_length = header.append.length.get() - sector_index * PAYLOAD_SIZE as u64;
    let fragment_length = remaining_length.min(PAYLOAD_SIZE as u64) as usize;
    Some((header, &payload[..fragment_length]))
}
