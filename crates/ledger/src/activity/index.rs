//! The activity index of one sealed segment: per account and per bank, the net amount and the *runs*
//! of 64 records that mention it. A look-up takes two small reads.
//!
//! ```text
//! index  = (2 * bucket_count + 1) offsets, each 4 bytes ‖ account buckets ‖ bank buckets
//! bucket = CRC-32C of (segment number, bucket index, entries) ‖ entries
//! entry  = id ‖ net amount ‖ run count ‖ run number differences        (compact encoding)
//! ```
//!
//! The index is derived and replica-local. If it is wrong anyway, so is only this replica's page.

use std::ops::Range;

use crc_fast::CrcAlgorithm;
use heronfield_protocol::record::decode_records;
use heronfield_protocol::{Amount, Compact, FormatError};

use super::{PageSource, Subject};
use crate::counting_sort::sort_by_small_key;

/// The number of records in a run, which is the unit of a verified read.
pub(super) const RUN_RECORD_COUNT: u64 = 64;
/// This gives buckets of about 4 kB.
const RECORDS_PER_BUCKET: u64 = 256;
const OFFSET_BYTES: usize = size_of::<u32>();
/// Bounds the read that a damaged offset can cause.
const MAX_BUCKET_BYTES: usize = 64 << 20;

/// What a segment holds for one subject.
#[derive(Default)]
pub(super) struct Activity {
    pub net_amount: Amount,
    /// Ascending, counted from the start of the segment.
    pub run_numbers: Vec<u64>,
}

#[derive(Clone, Copy, Default)]
struct Mention {
    id: u64,
    change: i64,
    bucket_index: u32,
    run_number: u32,
}

/// Returns the number of buckets of each kind, a power of two.
fn count_buckets(segment_record_count: u64) -> usize {
    (segment_record_count / RECORDS_PER_BUCKET).next_power_of_two() as usize
}

/// Returns the id of `subject` and the index of its bucket.
#[inline]
fn locate_subject(subject: Subject, bucket_count: usize) -> (u64, usize) {
    let (id, first_index) = match subject {
        Subject::Account(account_id) => (account_id.0, 0),
        Subject::Bank(bank_id) => (bank_id.0.into(), bucket_count),
    };
    // Fibonacci hashing spreads account numbers that share their last digits.
    let hash = id.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32;
    (
        id,
        first_index + ((hash * bucket_count as u64) >> 32) as usize,
    )
}

fn compute_checksum(segment_number: u64, bucket_index: usize, entries: &[u8]) -> [u8; 4] {
    let mut digest = crc_fast::Digest::new(CrcAlgorithm::Crc32Iscsi);
    digest.update(
        [segment_number, bucket_index as u64]
            .map(u64::to_le_bytes)
            .as_flattened(),
    );
    digest.update(entries);
    (digest.finalize() as u32).to_le_bytes()
}

/// Builds the activity index from all the verified records of a sealed segment.
pub fn build_activity_index(
    segment_number: u64,
    segment_record_count: u64,
    records: &[u8],
) -> Result<Vec<u8>, FormatError> {
    let bucket_count = count_buckets(segment_record_count);
    let mentions = collect_mentions(records, segment_record_count)?;
    let mut mentions = sort_by_small_key(&mentions, 2 * bucket_count, |mention| {
        mention.bucket_index as usize
    });
    let mut mentions = mentions.as_mut_slice();
    let mut index = vec![0; (2 * bucket_count + 1) * OFFSET_BYTES];
    let mut offsets = vec![index.len() as u32];
    let mut entries = Vec::new();
    for bucket_index in 0..2 * bucket_count {
        let length =
            mentions.partition_point(|mention| mention.bucket_index as usize == bucket_index);
        let bucket;
        (bucket, mentions) = mentions.split_at_mut(length);
        // A stable sort keeps the run numbers ascending.
        bucket.sort_by_key(|mention| mention.id);
        entries.clear();
        for subject_mentions in bucket.chunk_by(|first, second| first.id == second.id) {
            encode_entry(subject_mentions, &mut entries);
        }
        index.extend(compute_checksum(segment_number, bucket_index, &entries));
        index.extend_from_slice(&entries);
        offsets.push(index.len() as u32);
    }
    for (bytes, offset) in index.as_chunks_mut().0.iter_mut().zip(offsets) {
        *bytes = offset.to_le_bytes();
    }
    Ok(index)
}

fn collect_mentions(
    records: &[u8],
    segment_record_count: u64,
) -> Result<Vec<Mention>, FormatError> {
    let bucket_count = count_buckets(segment_record_count);
    let mut mentions = Vec::with_capacity(4 * segment_record_count as usize);
    let mut record_count = 0;
    for record in decode_records(records) {
        let record = record?;
        let run_number = (record_count / RUN_RECORD_COUNT) as u32;
        let mut add_mention = |subject, change| {
            let (id, bucket_index) = locate_subject(subject, bucket_count);
            mentions.push(Mention {
                id,
                change,
                bucket_index: bucket_index as u32,
                run_number,
            });
        };
        record
            .list_parties()
            .for_each(|bank_id| add_mention(Subject::Bank(bank_id), 0));
        if let Some(movement) = record.get_movement() {
            for account_id in movement
                .debit_account
                .into_iter()
                .chain(movement.credit_account)
            {
                add_mention(
                    Subject::Account(account_id),
                    movement.get_change(account_id).unwrap_or_default().0,
                );
            }
        }
        record_count += 1;
    }
    if record_count != segment_record_count {
        return Err(FormatError::Invalid {
            field: "record count of a sealed segment",
            value: record_count,
        });
    }
    Ok(mentions)
}

fn encode_entry(mentions: &[Mention], output: &mut Vec<u8>) {
    let runs = mentions.chunk_by(|first, second| first.run_number == second.run_number);
    mentions[0].id.encode(output);
    (mentions
        .iter()
        .fold(0_i64, |sum, mention| sum.wrapping_add(mention.change)))
    .encode(output);
    (runs.clone().count() as u64).encode(output);
    let mut previous_number = 0;
    for run in runs {
        (run[0].run_number - previous_number).encode(output);
        previous_number = run[0].run_number;
    }
}

/// Looks `subject` up in the index of a segment. Returns `None` if the index is absent or damaged.
pub(super) fn find_activity(
    source: &impl PageSource,
    segment_number: u64,
    segment_record_count: u64,
    subject: Subject,
) -> Option<Activity> {
    let (id, bucket_index) = locate_subject(subject, count_buckets(segment_record_count));
    let offset_range = bucket_index * OFFSET_BYTES..(bucket_index + 2) * OFFSET_BYTES;
    let offsets = source.read_activity_index(segment_number, offset_range)?;
    let activity = decode_bucket_range(&offsets).and_then(|byte_range| {
        let bucket = source.read_activity_index(segment_number, byte_range)?;
        let (checksum, entries) = bucket.split_first_chunk()?;
        (*checksum == compute_checksum(segment_number, bucket_index, entries))
            .then(|| find_entry(entries, id).ok())?
    });
    if activity.is_none() {
        source.discard_activity_index(segment_number);
    }
    activity
}

fn decode_bucket_range(offsets: &[u8]) -> Option<Range<usize>> {
    let [start, end] = <[[u8; 4]; 2]>::try_from(offsets.as_chunks().0)
        .ok()?
        .map(|bytes| u32::from_le_bytes(bytes) as usize);
    (start < end && end - start <= MAX_BUCKET_BYTES).then_some(start..end)
}

fn find_entry(mut entries: &[u8], id: u64) -> Result<Activity, FormatError> {
    let mut run_numbers = Vec::new();
    while !entries.is_empty() {
        let (entry_id, net_amount) = (u64::decode(&mut entries)?, Amount::decode(&mut entries)?);
        let mut run_number = 0;
        run_numbers.clear();
        for _ in 0..u64::decode(&mut entries)? {
            run_number += u64::from(u32::decode(&mut entries)?);
            run_numbers.push(run_number);
        }
        if entry_id == id {
            return Ok(Activity {
                net_amount,
                run_numbers,
            });
        }
    }
    Ok(Activity::default())
}
