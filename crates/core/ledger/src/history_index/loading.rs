//! Adds stored records to the index in bulk.
//!
//! The pieces are first parsed in parallel. Each thread then owns a partition of the shards and inserts
//! that partition's entries from all pieces, so it needs no lock and touches few pages.

use heronfield_prefetch::PREFETCH_BURST_SIZE;
use heronfield_protocol::record::{RecordHeader, take_record};
use heronfield_protocol::{BankId, FormatError, OperationId};
use rayon::prelude::*;

use super::{HistoryIndex, SegmentSummaries, TYPICAL_RECORD_BYTES};
use crate::tag_table::{DenseTable, KeyHash};

/// A power of two, as the number of shards is.
const MAX_PARTITION_COUNT: usize = 64;

struct ParsedPiece {
    /// For each partition, the hashes of the ids with the low bits of their record indexes.
    entries: Vec<Vec<(KeyHash, u32)>>,
    /// The ids of the repeats, which are not in `entries`, with their record indexes.
    repeats: Vec<(BankId, OperationId, u64)>,
    summaries: SegmentSummaries,
}

impl HistoryIndex {
    /// Adds `pieces` of verified records, each with the index of its first record.
    ///
    /// Pieces and calls may come in any order, but must add each record once. `is_parallel` selects
    /// the rayon thread pool. On an error the index is unchanged.
    pub fn add_records(
        &mut self,
        pieces: &[(u64, &[u8])],
        is_parallel: bool,
    ) -> Result<(), FormatError> {
        let parse_piece =
            |&(first_index, bytes): &(u64, &[u8])| self.parse_piece(first_index, bytes);
        let parsed_pieces: Vec<_> = if is_parallel {
            pieces
                .par_iter()
                .map(parse_piece)
                .collect::<Result<_, _>>()?
        } else {
            pieces.iter().map(parse_piece).collect::<Result<_, _>>()?
        };
        let (partition_size, is_live) = (self.get_partition_size(), self.build_live_filter());
        let fill_partition = |(partition_index, shards): (usize, &mut [DenseTable])| {
            let lists = parsed_pieces
                .iter()
                .map(|piece| &piece.entries[partition_index]);
            for burst in lists.flat_map(|entries| entries.chunks(PREFETCH_BURST_SIZE)) {
                for &(hash, _) in burst {
                    shards[hash.get_shard_index(partition_size)].prefetch_bucket(hash);
                }
                for &(hash, value) in burst {
                    shards[hash.get_shard_index(partition_size)].insert_value(hash, value, is_live);
                }
            }
        };
        if is_parallel {
            self.shards
                .par_chunks_mut(partition_size)
                .enumerate()
                .for_each(fill_partition);
        } else {
            self.shards
                .chunks_mut(partition_size)
                .enumerate()
                .for_each(fill_partition);
        }
        for piece in parsed_pieces {
            self.summaries.merge_summaries(piece.summaries);
            for (bank_id, id, record_index) in piece.repeats {
                self.add_repeat(bank_id, id, record_index);
            }
        }
        Ok(())
    }

    /// Frees the memory that only loading needs.
    pub(crate) fn finish_loading(&mut self) {
        self.loaded_repeats = self.seed.build_map();
    }

    /// Keeps one entry for all repeats of an id, which names the newest.
    fn add_repeat(&mut self, bank_id: BankId, id: OperationId, record_index: u64) {
        let newest_index = self
            .loaded_repeats
            .entry((bank_id, id))
            .or_insert(record_index);
        if *newest_index <= record_index {
            let old_index = std::mem::replace(newest_index, record_index);
            self.supersede_id(self.hash_id(bank_id, id), old_index, record_index);
        }
    }

    /// Returns the number of consecutive shards in a partition.
    fn get_partition_size(&self) -> usize {
        self.shards.len().div_ceil(MAX_PARTITION_COUNT)
    }

    fn parse_piece(&self, first_index: u64, mut bytes: &[u8]) -> Result<ParsedPiece, FormatError> {
        let (shard_count, partition_bits) = (self.shards.len(), self.get_partition_size().ilog2());
        let partition_count = shard_count >> partition_bits;
        let capacity = bytes.len() / TYPICAL_RECORD_BYTES as usize / partition_count * 3 / 2;
        let mut entries: Vec<_> = (0..partition_count)
            .map(|_| Vec::with_capacity(capacity))
            .collect();
        let segment_record_count = self.summaries.get_segment_record_count();
        let mut summaries = SegmentSummaries::new(segment_record_count, self.seed);
        let (mut record_index, mut repeats) = (first_index, Vec::new());
        while !bytes.is_empty() {
            let encoded = take_record(&mut bytes)?;
            let header = RecordHeader::decode_prefix(encoded)?;
            summaries.add_record(record_index, header, encoded);
            let hash = match (header.write, header.ended_write.or(header.get_link_key())) {
                (Some((bank_id, id, _)), _) if header.is_repeat => {
                    repeats.push((bank_id, id, record_index));
                    None
                }
                (Some((bank_id, id, _)), _) => Some(self.hash_id(bank_id, id)),
                (None, ended_write) => ended_write.map(|(bank_id, id)| self.hash_end(bank_id, id)),
            };
            if let Some(hash) = hash {
                let partition_index = hash.get_shard_index(shard_count) >> partition_bits;
                entries[partition_index].push((hash, record_index as u32));
            }
            record_index += 1;
        }
        Ok(ParsedPiece {
            entries,
            repeats,
            summaries,
        })
    }
}
