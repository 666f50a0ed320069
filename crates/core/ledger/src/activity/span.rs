//! The aligned groups of segments that have an activity index.

use std::ops::Range;

/// The number of spans in one span of the next level.
pub(super) const FAN_OUT: u64 = 16;

/// `16^level` consecutive segments, starting at a multiple of that count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Span {
    /// 0 for a single segment, and at most [`Self::MAX_LEVEL`].
    pub level: u32,
    /// The position among the spans of this level.
    pub number: u64,
}

impl Span {
    /// A span of this level holds about 1.5 TB of records.
    pub const MAX_LEVEL: u32 = 4;

    /// Returns the span of `level` that contains segment `segment_number`.
    pub fn from_segment(level: u32, segment_number: u64) -> Self {
        Self {
            level,
            number: segment_number / FAN_OUT.pow(level),
        }
    }

    /// Returns the numbers of the segments.
    pub fn get_segment_numbers(self) -> Range<u64> {
        let segment_count = FAN_OUT.pow(self.level);
        let start = self.number.saturating_mul(segment_count);
        start..start.saturating_add(segment_count)
    }

    /// Returns the span of the next level that contains this one.
    pub fn get_parent(self) -> Option<Self> {
        (self.level < Self::MAX_LEVEL).then_some(Self {
            level: self.level + 1,
            number: self.number / FAN_OUT,
        })
    }

    /// Returns child `child_index` of a span above level 0.
    pub(super) fn get_child(self, child_index: u64) -> Self {
        Self {
            level: self.level - 1,
            number: self.number * FAN_OUT + child_index,
        }
    }
}
