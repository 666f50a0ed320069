//! Records where the bank's rows of earlier releases are, so that its other writes are searched only once.
//!
//! A search marker says that each such row before a record index is in a marked block. The marker of a block is written
//! only after its last record, so it needs no renewal: the id index keeps it at least as long as the id of any row in it.
//! The ids of these markers are part of the format.

use std::collections::BTreeSet;
use std::ops::Range;

use heronfield_client::{Client, ClientError};
use heronfield_formats::identity::convert_to_id;
use heronfield_protocol::{Digest, OperationId};
use heronfield_submission::execution::write_markers;

use super::markers::{
    check_used_ids, filter_used_keys, get_min_created_at, has_short_id_retention,
};
use crate::{SubmissionError, TransferRow};

/// A search is recorded up to the last multiple of each of these record counts.
const SEARCH_STEPS: [u64; 5] = [1 << 16, 1 << 20, 1 << 24, 1 << 28, 1 << 32];
/// How many multiples of each step the first request looks up.
pub(super) const SEARCH_LOOKUP_COUNT: u64 = 64;
/// The ratio of consecutive steps, and of consecutive block sizes.
const FANOUT: u64 = 16;
/// The record count of the smallest block. The larger ones have those of [`SEARCH_STEPS`].
const LEAF_SIZE: u64 = SEARCH_STEPS[0] / FANOUT;
/// The separate read of a leaf takes a round trip, in which a sequential one passes about this many writes.
const LEAF_COST_IN_WRITES: u64 = 1 << 14;
/// Every file reads the marked leaves. This many take about five minutes.
const MAX_LEAF_COUNT: usize = 12_000;

/// An aligned range of records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Block {
    start_index: u64,
    size: u64,
}

impl Block {
    fn from_record(record_index: u64, size: u64) -> Self {
        let start_index = record_index - record_index % size;
        Self { start_index, size }
    }

    fn get_end_index(self) -> u64 {
        self.start_index + self.size
    }

    fn derive_marker_id(self) -> OperationId {
        let fields = (self.start_index, self.size);
        convert_to_id(Digest::compute_encoded("heronfield/earlier-rows", &fields))
    }
}

fn list_blocks(indexes: Range<u64>, size: u64) -> impl Iterator<Item = Block> {
    (indexes.start / size..indexes.end / size)
        .map(move |number| Block::from_record(number * size, size))
}

/// Returns the fewest blocks that cover the records before `end_index`, which is a multiple of the smallest step.
fn list_root_blocks(end_index: u64) -> Vec<Block> {
    let (mut blocks, mut start_index) = (Vec::new(), 0);
    for size in SEARCH_STEPS.into_iter().rev() {
        blocks.extend(list_blocks(start_index..end_index, size));
        start_index = end_index - end_index % size;
    }
    blocks
}

/// What the markers and the present search show of the bank's rows of earlier releases.
#[derive(Default)]
pub(super) struct EarlierRowIndex {
    /// The record index of the last search marker.
    unsearched_index: u64,
    marked_blocks: BTreeSet<Block>,
    /// The leaves in which the present search has found a row.
    found_leaves: BTreeSet<Block>,
    /// Whether the present search has skipped pruned records after `unsearched_index`.
    has_skipped_records: bool,
}

impl EarlierRowIndex {
    pub(super) async fn read_markers(client: &Client) -> Result<Self, SubmissionError> {
        let end_index = client.find_range(None, None, None).await?.end_index;
        let filter_recorded = |indexes| filter_used_keys(client, indexes, derive_search_id);
        let unsearched_index = select_unsearched_index(end_index, filter_recorded).await?;
        let filter_marked = |blocks| filter_used_keys(client, blocks, Block::derive_marker_id);
        Ok(Self::find_marked_blocks(unsearched_index, filter_marked).await?)
    }

    /// `filter_marked` keeps the blocks that have a marker.
    async fn find_marked_blocks<Lookup: Future<Output = Result<Vec<Block>, ClientError>>>(
        unsearched_index: u64,
        filter_marked: impl Fn(Vec<Block>) -> Lookup,
    ) -> Result<Self, ClientError> {
        let (mut marked_blocks, mut blocks) = (BTreeSet::new(), list_root_blocks(unsearched_index));
        while !blocks.is_empty() {
            let marked = filter_marked(blocks).await?;
            let parents = marked.iter().filter(|block| block.size > LEAF_SIZE);
            blocks = Vec::from_iter(parents.flat_map(|block| {
                list_blocks(
                    block.start_index..block.get_end_index(),
                    block.size / FANOUT,
                )
            }));
            marked_blocks.extend(marked);
        }
        Ok(Self {
            unsearched_index,
            marked_blocks,
            ..Self::default()
        })
    }

    /// Returns the parts of `indexes` that may have such a row, in ascending order.
    pub(super) fn list_candidate_ranges(&self, indexes: Range<u64>) -> Vec<Range<u64>> {
        let leaves = self
            .marked_blocks
            .iter()
            .filter(|block| block.size == LEAF_SIZE);
        let candidates = leaves
            .map(|block| block.start_index..block.get_end_index())
            .chain(std::iter::once(self.unsearched_index..u64::MAX))
            .map(|range| range.start.max(indexes.start)..range.end.min(indexes.end));
        let mut ranges = Vec::<Range<u64>>::new();
        for range in candidates.filter(|range| !range.is_empty()) {
            match ranges.last_mut() {
                Some(last) if last.end == range.start => last.end = range.end,
                _ => ranges.push(range),
            }
        }
        ranges
    }

    pub(super) fn add_row(&mut self, record_index: u64) {
        self.found_leaves
            .insert(Block::from_record(record_index, LEAF_SIZE));
    }

    pub(super) fn skip_pruned_records(&mut self, end_index: u64) {
        self.has_skipped_records |= end_index > self.unsearched_index;
    }

    pub(super) fn has_too_many_leaves(&self) -> bool {
        self.found_leaves.len() > MAX_LEAF_COUNT
    }

    /// Returns whether separate reads of the new leaves are faster than another read of `write_count` writes.
    pub(super) fn is_faster_than_reading(&self, write_count: u64) -> bool {
        let new_leaves = self.found_leaves.difference(&self.marked_blocks);
        new_leaves.count() as u64 * LEAF_COST_IN_WRITES <= write_count
    }

    /// Returns the blocks up to `end_index` that have a found row and no marker.
    fn list_unmarked_blocks(&self, end_index: u64) -> BTreeSet<Block> {
        let list_ancestors = |leaf: &Block| {
            let ancestors = SEARCH_STEPS.map(|size| Block::from_record(leaf.start_index, size));
            ancestors.into_iter().chain([*leaf])
        };
        let blocks = self.found_leaves.iter().flat_map(list_ancestors);
        blocks
            .filter(|block| {
                block.get_end_index() <= end_index && !self.marked_blocks.contains(block)
            })
            .collect()
    }

    /// Records that the search for `rows` has read the candidate ranges before `end_index`. Returns `false` if it has not
    /// recorded that. Then, as after an error, the next search only reads more.
    pub(super) async fn record_search(
        &mut self,
        client: &Client,
        end_index: u64,
        rows: &[&TransferRow],
    ) -> Result<bool, ClientError> {
        let new_indexes = list_search_indexes(end_index, 1).split_off(&(self.unsearched_index + 1));
        let Some(&last_index) = new_indexes.last() else {
            return Ok(true);
        };
        let blocks = self.list_unmarked_blocks(last_index);
        // Under a short retention, the marker of a block could expire while its rows are still compared.
        // The skipped records of a bank with such rows may have more, and `archive fetch` can restore them.
        let may_hide_rows = has_short_id_retention(client) || self.has_skipped_records;
        if self.has_too_many_leaves() || (!self.found_leaves.is_empty() && may_hide_rows) {
            return Ok(false);
        }
        let block_ids = Vec::from_iter(blocks.iter().map(|block| block.derive_marker_id()));
        let search_ids = Vec::from_iter(new_indexes.into_iter().map(derive_search_id));
        // A search marker hides the rows of each block without a marker, so it is written last.
        for ids in [block_ids, search_ids] {
            let markers = Vec::from_iter(ids.iter().map(|&id| (id, None)));
            write_markers(client, &markers, get_min_created_at(rows)).await;
            if check_used_ids(client, ids).await?.contains(&false) {
                return Ok(false);
            }
        }
        self.marked_blocks.extend(blocks);
        self.unsearched_index = last_index;
        Ok(true)
    }
}

fn derive_search_id(record_index: u64) -> OperationId {
    convert_to_id(Digest::compute_encoded(
        "heronfield/indexed-records",
        &record_index,
    ))
}

/// Returns the `count` highest positive multiples of each of [`SEARCH_STEPS`] up to `end_index`.
pub(super) fn list_search_indexes(end_index: u64, count: u64) -> BTreeSet<u64> {
    let list_multiples = |step: u64| {
        let factors = (1..=end_index / step).rev().take(count as usize);
        factors.map(move |factor| factor * step)
    };
    SEARCH_STEPS.into_iter().flat_map(list_multiples).collect()
}

/// Returns the index of the last search marker among `end_index` records. `filter_recorded` keeps the indexes that have one.
pub(super) async fn select_unsearched_index<
    Lookup: Future<Output = Result<Vec<u64>, ClientError>>,
>(
    end_index: u64,
    filter_recorded: impl Fn(BTreeSet<u64>) -> Lookup,
) -> Result<u64, ClientError> {
    let first_indexes = list_search_indexes(end_index, SEARCH_LOOKUP_COUNT);
    let recorded_indexes = filter_recorded(first_indexes.clone()).await?;
    let mut last_index = recorded_indexes.last().copied().unwrap_or(0);
    // Far from `end_index`, the first request has only the large steps.
    for step in SEARCH_STEPS.into_iter().rev() {
        let multiples = (1..FANOUT).map(|offset| (last_index / step + offset) * step);
        let indexes = BTreeSet::from_iter(
            multiples.filter(|index| *index <= end_index && !first_indexes.contains(index)),
        );
        if !indexes.is_empty() {
            last_index = filter_recorded(indexes)
                .await?
                .last()
                .copied()
                .unwrap_or(last_index);
        }
    }
    Ok(last_index)
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[tokio::test]
    async fn resume_a_search_at_its_last_marker() {
        for searched_index in [1 << 16, 123_456_789, (1 << 40) - 1] {
            let recorded_indexes = &list_search_indexes(searched_index, 1);
            for new_count in [0, 1 << 23, 1 << 30, 70_000 * 7 * 24 * 3600] {
                let filter_recorded = |indexes: BTreeSet<u64>| async move {
                    Ok(Vec::from_iter(&indexes & recorded_indexes))
                };
                assert_eq!(
                    select_unsearched_index(searched_index + new_count, filter_recorded).await,
                    Ok(*recorded_indexes.last().unwrap()),
                    "new_count={new_count}"
                );
            }
        }
    }

    /// Each search starts at any earlier search marker, and knows only the rows that it reads.
    #[tokio::test]
    async fn keep_every_row_in_the_candidate_ranges_of_consecutive_searches() {
        let random = &mut StdRng::seed_from_u64(1);
        let (mut row_indexes, mut search_indexes) = (Vec::new(), vec![0]);
        let (mut marked_blocks, mut end_index) = (BTreeSet::new(), 0);
        for _ in 0..200 {
            let (start_index, exponent) = (end_index, random.random_range(10..34));
            end_index += random.random_range(1..1_u64 << exponent);
            row_indexes.push(random.random_range(start_index..end_index));
            let unsearched_index = search_indexes[random.random_range(0..search_indexes.len())];
            let filter_marked = |mut blocks: Vec<Block>| {
                blocks.retain(|block| marked_blocks.contains(block));
                async { Ok(blocks) }
            };
            let lookup = EarlierRowIndex::find_marked_blocks(unsearched_index, filter_marked);
            let mut index = lookup.await.unwrap();
            let ranges = index.list_candidate_ranges(0..end_index);
            for &row_index in &row_indexes {
                let is_candidate = ranges.iter().any(|range| range.contains(&row_index));
                assert!(
                    is_candidate,
                    "row_index={row_index} unsearched_index={unsearched_index}"
                );
                index.add_row(row_index);
            }
            let read_count: u64 = ranges.iter().map(|range| range.end - range.start).sum();
            let max_count = end_index - unsearched_index + row_indexes.len() as u64 * LEAF_SIZE;
            assert!(read_count <= max_count, "read_count={read_count}");
            let new_indexes = list_search_indexes(end_index, 1);
            let last_index = new_indexes.last().copied().unwrap_or(0);
            let blocks = index.list_unmarked_blocks(last_index);
            assert!(
                blocks
                    .iter()
                    .all(|block| block.get_end_index() <= end_index)
            );
            marked_blocks.extend(blocks);
            search_indexes.extend(new_indexes);
        }
    }
}
