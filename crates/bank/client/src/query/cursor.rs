//! Cursors: positions in the history that stay unambiguous when a view reset reuses record indexes.
//!
//! A cursor is `label × 10^14 + record_index`. The label stands for the last recorded reset before
//! `record_index`, and is 0 if there is none. So a position has one cursor, which no later reset changes
//! unless it drops that position. Every cursor is below 2^53, and so is exact as a JSON number.

use std::ops::Range;

use heronfield_protocol::{ActivityQuery, Detail, HistoryRange, ResetList, Timestamp};

use super::QueryError;
use crate::Client;

/// Above every record index: 45 years of 70,000 records a second.
const LABEL_STRIDE: u64 = 100_000_000_000_000;
/// The labels of resets are 1 to this, and then repeat.
const MAX_LABEL: u64 = (1 << 53) / LABEL_STRIDE - 1;

fn compute_label(reset_number: u32) -> u64 {
    u64::from(reset_number.saturating_sub(1)) % MAX_LABEL + 1
}

/// Returns the record index of `cursor`, in whichever history it is from.
pub fn get_record_index(cursor: u64) -> u64 {
    cursor % LABEL_STRIDE
}

/// The view resets that led to one history. It converts between that history's record indexes and cursors.
#[derive(Clone, Debug, Default)]
pub struct Lineage {
    /// The number of the last reset. `list` lacks the resets that were made under rules before version 4.
    pub(crate) reset_number: u64,
    list: ResetList,
}

impl Lineage {
    /// Returns the number of the last reset, or 0.
    pub fn get_reset_number(&self) -> u64 {
        self.reset_number
    }

    /// Returns the cursor that precedes the record at `record_index`.
    pub fn build_cursor(&self, record_index: u64) -> u64 {
        let mut resets = self.list.resets.iter();
        let last_reset = resets.rfind(|reset| reset.record_index < record_index);
        let label = last_reset.map_or(0, |reset| compute_label(reset.reset_number));
        label * LABEL_STRIDE + record_index
    }

    /// Returns a number for the record at `record_index` that no record of a dropped history shares.
    /// It equals `record_index` up to the first reset, and [`get_record_index`] converts it back.
    pub fn build_record_id(&self, record_index: u64) -> u64 {
        self.build_cursor(record_index)
    }

    /// Returns the record index of `cursor`, or [`QueryError::InvalidCursor`] if it is from another history.
    pub fn resolve_cursor(&self, cursor: u64) -> Result<u64, QueryError> {
        let (label, record_index) = (cursor / LABEL_STRIDE, get_record_index(cursor));
        if self.build_cursor(record_index) == cursor {
            return Ok(record_index);
        }
        // If the cursor's own reset was dropped too, nothing tells where its history left this one.
        let resets = self.list.resets.iter();
        let resume_cursor = resets
            .map(|reset| self.build_cursor(reset.record_index))
            .find(|&end| end / LABEL_STRIDE == label && end < cursor);
        Err(QueryError::InvalidCursor {
            cursor,
            record_count: self.list.record_count,
            resume_cursor: resume_cursor.or(self.list.resets.first().map(|_| 0)),
        })
    }

    /// Fails if a reset after `reset_number` has dropped any of the `record_count` records of that time.
    pub(crate) fn check_kept(
        &self,
        reset_number: u64,
        record_count: u64,
    ) -> Result<(), QueryError> {
        let mut earlier = self.clone();
        let resets = &mut earlier.list.resets;
        resets.retain(|reset| u64::from(reset.reset_number) <= reset_number);
        self.resolve_cursor(earlier.build_cursor(record_count))
            .map(drop)
    }
}

impl Client {
    /// Returns the lineage of a history that is no older than any answer to this client's queries so far.
    /// It needs no query while those answers name no reset.
    pub async fn read_lineage(&self) -> Result<Lineage, QueryError> {
        if self.get_query_reset_number() == 0 {
            return Ok(Lineage::default());
        }
        self.fetch_lineage().await
    }

    /// Like [`Self::read_lineage`], but also no older than the last answer to a look-up.
    pub async fn read_lookup_lineage(&self) -> Result<Lineage, QueryError> {
        match self.get_call_reset_number() {
            0 => self.read_lineage().await,
            _ => self.fetch_lineage().await,
        }
    }

    async fn fetch_lineage(&self) -> Result<Lineage, QueryError> {
        match self
            .run_numbered_query(ActivityQuery::ListResets, |_| None)
            .await?
        {
            (reset_number, Detail::Resets(list)) => Ok(Lineage {
                reset_number,
                list: *list,
            }),
            _ => Err(QueryError::MalformedReply),
        }
    }

    /// Returns the retained records before the block time `to`, with the lineage of the same history.
    async fn find_retained_range(
        &self,
        to: Option<Timestamp>,
    ) -> Result<(HistoryRange, Lineage), QueryError> {
        let query = ActivityQuery::FindRange {
            account_id: None,
            from: None,
            to,
        };
        loop {
            let (reset_number, Detail::Range(range)) =
                self.run_numbered_query(query, |_| None).await?
            else {
                return Err(QueryError::MalformedReply);
            };
            let mut lineage = self.read_lineage().await?;
            if lineage.reset_number == reset_number {
                lineage.list.record_count = range.record_count;
                self.record_known_cursor(lineage.build_cursor(range.record_count));
                return Ok((*range, lineage));
            }
        }
    }

    /// Returns the record indexes from `cursor`, or from the oldest retained record, to the present.
    pub async fn locate_cursor(
        &self,
        cursor: Option<u64>,
    ) -> Result<(Range<u64>, Lineage), QueryError> {
        let (range, lineage) = self.find_retained_range(None).await?;
        let cursor = cursor.unwrap_or_else(|| lineage.build_cursor(range.start_index));
        let (start_index, record_count) = (lineage.resolve_cursor(cursor)?, range.record_count);
        if start_index > record_count {
            return Err(QueryError::InvalidCursor {
                cursor,
                record_count,
                resume_cursor: None,
            });
        }
        Ok((start_index..record_count, lineage))
    }

    /// Returns the cursors from `cursor`, or from the oldest retained record, to the present.
    pub async fn find_feed_range(&self, cursor: Option<u64>) -> Result<Range<u64>, QueryError> {
        let (indexes, lineage) = self.locate_cursor(cursor).await?;
        Ok(lineage.build_cursor(indexes.start)..lineage.build_cursor(indexes.end))
    }
}

#[cfg(test)]
mod tests {
    use heronfield_protocol::RecordedReset;

    use super::*;

    fn build_lineage(resets: &[(u32, u64)]) -> Lineage {
        let mut lineage = Lineage::default();
        for &(reset_number, record_index) in resets {
            lineage.list.resets.push(RecordedReset {
                reset_number,
                record_index,
            });
        }
        lineage
    }

    #[test]
    fn accept_a_cursor_only_within_the_kept_part_of_its_history() {
        let current = build_lineage(&[(1, 10), (3, 20)]);
        for (resets, record_index, expected) in [
            (&[][..], 10, Ok(10)),
            (&[], 11, Err(10)),
            (&[], 25, Err(10)),
            (&[(1, 10)], 11, Ok(11)),
            (&[(1, 10)], 20, Ok(20)),
            (&[(1, 10)], 21, Err(LABEL_STRIDE + 20)),
            (&[(1, 10), (2, 15)], 15, Ok(15)),
            (&[(1, 10), (2, 15)], 16, Err(0)),
            (&[(1, 10), (3, 20)], 99, Ok(99)),
        ] {
            let cursor = build_lineage(resets).build_cursor(record_index);
            let expected = expected.map_err(|resume_cursor| QueryError::InvalidCursor {
                cursor,
                record_count: 0,
                resume_cursor: Some(resume_cursor),
            });
            assert_eq!(current.resolve_cursor(cursor), expected);
        }
    }

    #[test]
    fn keep_every_cursor_exact_as_a_json_number() {
        for reset_number in (1..200).chain([u32::MAX]) {
            let cursor = build_lineage(&[(reset_number, 0)]).build_cursor(LABEL_STRIDE - 1);
            assert!((LABEL_STRIDE..1 << 53).contains(&cursor), "cursor={cursor}");
        }
    }
}
