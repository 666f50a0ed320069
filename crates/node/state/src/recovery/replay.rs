//! Rebuilds the tables and the id index from verified records.

use std::ops::Range;

use heronfield_ledger::{ApplyError, HistoryIndex, Tables};
use heronfield_protocol::{Digest, ImageRef, StateSummary};
use heronfield_state_files::history::{Geometry, Segment, SegmentIndex, skip_records};
use heronfield_state_files::image::NewImage;

use crate::context::RecoveryContext;

/// A quarter of a segment, so that several threads index even a single one.
const PIECE_PAGE_COUNT: usize = 1024;

/// Fetching and loading an image takes about as long as applying this many records per account.
const IMAGE_COST_RECORDS_PER_ACCOUNT: u64 = 4;

/// Why records cannot continue a [`Replay`].
#[derive(Debug)]
pub enum ReplayError {
    /// The records that the replica executed are not a prefix of the certified ones.
    Prefix,
    /// The tables or the index refused a record.
    Apply(ApplyError),
}

/// The tables and the index on their way to a target.
///
/// The index holds the retained records before `next_index`, except those of `deferred_numbers`. The
/// tables are at `next_index`, or at their base image if that is later.
pub struct Replay {
    pub tables: Tables,
    pub index: HistoryIndex,
    pub next_index: u64,
    /// The sealed segments before the base image that are still to be verified and indexed.
    pub deferred_numbers: Range<u64>,
    /// Whether the tables come from execution, so that a mismatch is this replica's fault.
    pub is_from_execution: bool,
    /// An image that the tables passed and that is not on disk. With a target, it is one of the target's.
    pub new_image: Option<NewImage>,
    /// The root of the executed part of the segment at `next_index`, until it is verified.
    unverified_root: Option<Digest>,
}

impl Replay {
    /// Starts from the `tables` of one of the images of `summary`.
    pub fn from_image(context: &RecoveryContext, tables: Tables, summary: &StateSummary) -> Self {
        Self {
            tables,
            index: create_index(context, summary),
            next_index: get_first_stored_index(context, summary),
            is_from_execution: false,
            new_image: None,
            deferred_numbers: 0..0,
            unverified_root: None,
        }
    }

    /// Continues from the state of a suspended execution, whose records are all written.
    pub fn from_execution(
        context: &RecoveryContext,
        tables: Tables,
        index: HistoryIndex,
        new_image: Option<NewImage>,
    ) -> Self {
        let next_index = tables.get_record_count();
        let open_number = context.geometry.get_segment_number(next_index);
        let open_segment = context.store.history.get_segment(open_number);
        Self {
            tables,
            index,
            next_index,
            is_from_execution: true,
            new_image,
            deferred_numbers: 0..0,
            unverified_root: open_segment.map(|segment| segment.compute_root()),
        }
    }

    /// Prepares for the target `summary`. Returns false if its stored history does not lead there.
    pub fn set_target(&mut self, context: &RecoveryContext, summary: &StateSummary) -> bool {
        let first_index = get_first_stored_index(context, summary);
        if !(first_index..=summary.record_count).contains(&self.tables.get_record_count()) {
            return false;
        }
        if self.next_index < first_index {
            (self.next_index, self.unverified_root) = (first_index, None);
        }
        let (deferred, first_number) = (
            &mut self.deferred_numbers,
            context.geometry.get_segment_number(first_index),
        );
        deferred.start = first_number.clamp(deferred.start, deferred.end);
        if self.next_index <= summary.first_retained_index {
            self.index = create_index(context, summary);
        }
        self.index.expire_records(summary.first_retained_index);
        self.new_image
            .take_if(|new_image| !summary.images.contains(&new_image.image));
        cut_image(
            context,
            &mut self.tables,
            summary.images[0],
            &mut self.new_image,
        );
        true
    }

    /// Returns whether loading `image` is much less work than applying the records up to it.
    pub fn is_far_behind(&self, image: ImageRef) -> bool {
        let distance = image
            .record_count
            .saturating_sub(self.tables.get_record_count());
        distance > self.tables.get_account_count() * IMAGE_COST_RECORDS_PER_ACCOUNT
    }

    /// Moves `next_index` to the segment of the base image, if whole segments lie before that.
    /// Records other than transfers are applied serially, which should not wait for them.
    pub fn defer_segments(&mut self, geometry: Geometry) {
        let numbers = geometry.get_segment_number(self.next_index)
            ..geometry.get_segment_number(self.tables.get_record_count());
        if self.deferred_numbers.is_empty()
            && !numbers.is_empty()
            && geometry.get_record_offset(self.next_index) == 0
        {
            self.next_index = numbers.end * geometry.get_segment_size();
            self.deferred_numbers = numbers;
        }
    }

    /// Consumes `segments`, of which the first holds `next_index` or ends there, and
    /// `deferred_segments`, which are the first of `deferred_numbers`.
    pub fn add_segments(
        &mut self,
        context: &RecoveryContext,
        summary: &StateSummary,
        deferred_segments: &[Segment],
        segments: &[Segment],
    ) -> Result<(), ReplayError> {
        let mut pieces = Vec::new();
        for (segment, number) in deferred_segments.iter().zip(&mut self.deferred_numbers) {
            pieces.extend(split_segment(
                context.geometry,
                segment,
                number * context.geometry.get_segment_size(),
            ));
        }
        let deferred_piece_count = pieces.len();
        for segment in segments {
            let offset = context.geometry.get_record_offset(self.next_index);
            if let Some(root) = self.unverified_root.take()
                && SegmentIndex::scan_records(context.geometry, &segment.bytes, offset)
                    .compute_root()
                    != root
            {
                return Err(ReplayError::Prefix);
            }
            pieces.extend(split_segment(context.geometry, segment, self.next_index));
            self.next_index += segment.index.get_record_count() - offset;
        }
        let is_retained = |piece: &&Piece| piece.first_index >= summary.first_retained_index;
        let retained_pieces: Vec<_> = pieces
            .iter()
            .filter(is_retained)
            .map(|piece| (piece.first_index, piece.bytes))
            .collect();
        let (tables, new_image) = (&mut self.tables, &mut self.new_image);
        let (new_pieces, is_parallel) =
            (&pieces[deferred_piece_count..], context.config.is_parallel);
        let apply_until = |tables: &mut Tables, end_index| {
            let indexes = tables.get_record_count()..end_index;
            let slices = new_pieces
                .iter()
                .filter_map(|piece| piece.slice_records(&indexes));
            tables.replay_records(&Vec::from_iter(slices), is_parallel)
        };
        let (apply_result, index_result) = context.run_both(
            || {
                apply_until(tables, summary.images[0].record_count)?;
                cut_image(context, tables, summary.images[0], new_image);
                apply_until(tables, u64::MAX)
            },
            || {
                self.index
                    .add_records(&retained_pieces, context.config.is_parallel)
            },
        );
        apply_result
            .and(index_result.map_err(ApplyError::from))
            .map_err(ReplayError::Apply)
    }
}

/// Consecutive records of one segment.
struct Piece<'a> {
    first_index: u64,
    end_index: u64,
    bytes: &'a [u8],
}

/// Splits the records of `segment` from `first_index` on at page boundaries.
fn split_segment(
    geometry: Geometry,
    segment: &Segment,
    first_index: u64,
) -> impl Iterator<Item = Piece<'_>> {
    let start_offset = geometry.get_record_offset(first_index);
    let (base_index, page_size) = (first_index - start_offset, geometry.get_page_size());
    let page_count = segment.index.get_page_hashes().len();
    let starts = ((start_offset / page_size) as usize..page_count).step_by(PIECE_PAGE_COUNT);
    starts.map(move |start| {
        let pages = start..page_count.min(start + PIECE_PAGE_COUNT);
        let skipped_count = start_offset.saturating_sub(start as u64 * page_size);
        let end_offset = segment
            .index
            .get_record_count()
            .min(pages.end as u64 * page_size);
        Piece {
            first_index: base_index + start as u64 * page_size + skipped_count,
            end_index: base_index + end_offset,
            bytes: skip_records(
                &segment.bytes[segment.index.get_byte_range(pages)],
                skipped_count,
            ),
        }
    })
}

impl Piece<'_> {
    /// Returns the records whose index is in `indexes`, unless there is none.
    fn slice_records(&self, indexes: &Range<u64>) -> Option<&[u8]> {
        let (start, end) = (
            indexes.start.max(self.first_index),
            indexes.end.min(self.end_index),
        );
        (start < end).then(|| {
            let bytes = skip_records(self.bytes, start - self.first_index);
            match end < self.end_index {
                true => &bytes[..bytes.len() - skip_records(bytes, end - start).len()],
                false => bytes,
            }
        })
    }
}

/// Takes a snapshot if `tables` are at `image` and it is neither on disk nor taken.
fn cut_image(
    context: &RecoveryContext,
    tables: &mut Tables,
    image: ImageRef,
    slot: &mut Option<NewImage>,
) {
    if tables.get_record_count() == image.record_count
        && context.get_image(image).is_none()
        && slot.as_ref().is_none_or(|taken| taken.image != image)
    {
        tables.compute_root_in_parallel(context.get_hashing_thread_count());
        *slot = Some(NewImage::capture_snapshot(
            |height| tables.take_snapshot(height),
            context.geometry,
        ))
        .filter(|taken| taken.image == image);
    }
}

fn create_index(context: &RecoveryContext, summary: &StateSummary) -> HistoryIndex {
    let retained_indexes = summary.first_retained_index..summary.record_count;
    HistoryIndex::new(
        &context.parameters,
        context.get_hash_seed(),
        retained_indexes,
    )
}

/// Returns the start of the oldest segment that the state at `summary` keeps on disk.
pub fn get_first_stored_index(context: &RecoveryContext, summary: &StateSummary) -> u64 {
    let index = summary.get_first_stored_index();
    index - context.geometry.get_record_offset(index)
}
