//! The payment details of each segment.
//!
//! `details-N.v1` has no structure of its own: each record of segment N names the offset, the length and
//! the hash of its details. So the file is the same on every replica, any part of it can be verified and
//! replaced alone, and writing a part again is harmless. A part that a replica lacks is a hole.

mod file;
mod store;

use std::ops::Range;

pub use file::{DetailsFile, Integrity};
use heronfield_protocol::DetailsRef;
use heronfield_protocol::record::decode_records;
pub use store::DetailsStore;

/// The largest size of a [`DetailsSpan`].
pub const MAX_SPAN_BYTES: u64 = 256 << 10;

/// Details of one segment that one read covers, by ascending offset.
#[derive(Clone, Debug, Default)]
pub struct DetailsSpan(Vec<DetailsRef>);

impl DetailsSpan {
    /// Returns the details to which the verified `records` of one segment refer.
    pub fn list_spans(records: &[u8]) -> Vec<Self> {
        let mut spans = Vec::<Self>::new();
        for record in decode_records(records).flatten() {
            let Some(&reference) = record.get_details_ref() else {
                continue;
            };
            let end = reference.get_byte_range().end;
            match spans.last_mut() {
                Some(span) if end - span.get_byte_range().start <= MAX_SPAN_BYTES => {
                    span.0.push(reference)
                }
                _ => spans.push(Self(vec![reference])),
            }
        }
        spans
    }

    /// Returns the number of details.
    pub fn count_details(&self) -> usize {
        self.0.len()
    }

    /// Returns whether the span has no details.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the part of the file from the first details to the last.
    pub fn get_byte_range(&self) -> Range<u64> {
        let ends = self.0.first().zip(self.0.last());
        ends.map_or(0..0, |(first, last)| {
            first.get_byte_range().start..last.get_byte_range().end
        })
    }

    /// Removes the details that are intact in `bytes`, an untrusted copy of [`Self::get_byte_range`] or
    /// of its start. Returns them as adjacent runs, each after its offset in the file.
    pub fn take_intact_runs<'a>(&mut self, bytes: &'a [u8]) -> Vec<(u64, &'a [u8])> {
        let start = self.get_byte_range().start;
        let mut runs = Vec::<Range<usize>>::new();
        self.0.retain(|reference| {
            let offset = (u64::from(reference.offset) - start) as usize;
            let range = offset..offset + reference.length as usize;
            let is_intact = bytes
                .get(range.clone())
                .is_some_and(|bytes| reference.verify_bytes(bytes));
            match runs.last_mut() {
                _ if !is_intact => {}
                Some(run) if run.end == range.start => run.end = range.end,
                _ => runs.push(range),
            }
            !is_intact
        });
        Vec::from_iter(
            runs.into_iter()
                .map(|run| (start + run.start as u64, &bytes[run])),
        )
    }
}
