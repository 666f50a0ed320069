//! The map from account ids to row indexes.

use std::hash::BuildHasher as _;

use foldhash::quality::FixedState;
use heronfield_prefetch::PREFETCH_BURST_SIZE;
use heronfield_protocol::AccountId;

use super::rows::AccountRow;
use super::table::Table;
use crate::HashSeed;
use crate::parallel::map_items;
use crate::tag_table::{KeyHash, SparseTable};

/// A shard of this many accounts is rebuilt in under a millisecond.
const SHARD_SIZE: u64 = 1 << 17;
/// The shard count is fixed at a load, and the operators may raise the quotas afterwards. With the shards
/// for this many accounts, a rebuild still takes under 10 ms at 250 million.
const MIN_PLANNED_COUNT: u64 = 1 << 25;
/// A map for this many accounts is allocated and filled on the rayon pool.
const MIN_PARALLEL_COUNT: u64 = 1 << 18;
/// The groups of shards that different threads fill.
const PARTITION_COUNT: usize = 64;
/// The rows that one task hashes, and the tasks before the partitions are filled.
const TASK_ROW_COUNT: usize = 1 << 16;
const ROUND_TASK_COUNT: usize = 64;

#[derive(Clone)]
pub(crate) struct AccountIndex {
    hasher: FixedState,
    shards: Box<[SparseTable]>,
}

impl AccountIndex {
    /// Creates an empty map for `account_count` accounts, which may grow to `max_account_count`.
    pub fn new(seed: HashSeed, account_count: u64, max_account_count: u64) -> Self {
        let planned_count = max_account_count.max(account_count).max(MIN_PLANNED_COUNT);
        let mut shards = Box::from_iter(SparseTable::build_shards(0, planned_count, SHARD_SIZE));
        let entry_count = account_count as usize / shards.len();
        map_items(account_count >= MIN_PARALLEL_COUNT, &mut shards, |shard| {
            shard.reset_capacity(entry_count, 0)
        });
        Self {
            hasher: seed.build_fast_hasher(),
            shards,
        }
    }

    /// Returns the map of all `accounts`.
    pub fn from_rows(seed: HashSeed, accounts: &Table<AccountRow>, max_account_count: u64) -> Self {
        let row_count = accounts.get_row_count();
        let mut index = Self::new(seed, row_count.into(), max_account_count);
        let is_parallel = u64::from(row_count) >= MIN_PARALLEL_COUNT;
        let (shard_count, partition_size) =
            (index.shards.len(), index.shards.len() / PARTITION_COUNT);
        let task_starts = Vec::from_iter((0..row_count).step_by(TASK_ROW_COUNT));
        for starts in task_starts.chunks(ROUND_TASK_COUNT) {
            let lists = map_items(is_parallel, starts, |&start| {
                let row_indexes = (start..row_count).take(TASK_ROW_COUNT);
                let capacity = row_indexes.len() / PARTITION_COUNT * 5 / 4;
                let mut entries =
                    Vec::from_iter((0..PARTITION_COUNT).map(|_| Vec::with_capacity(capacity)));
                for row_index in row_indexes {
                    let hash = index.hash_id(AccountId(accounts.get_row(row_index).account_id));
                    entries[hash.get_shard_index(shard_count) >> partition_size.ilog2()]
                        .push((hash, row_index));
                }
                entries
            });
            let partitions = index.shards.chunks_mut(partition_size).enumerate();
            map_items(is_parallel, partitions, |(partition_index, shards)| {
                let lists = lists.iter().map(|entries| &entries[partition_index]);
                for burst in lists.flat_map(|entries| entries.chunks(PREFETCH_BURST_SIZE)) {
                    for &(hash, _) in burst {
                        shards[hash.get_shard_index(partition_size)].prefetch_bucket(hash);
                    }
                    for &(hash, row_index) in burst {
                        shards[hash.get_shard_index(partition_size)].insert_value(
                            hash,
                            row_index,
                            |_| true,
                        );
                    }
                }
            });
        }
        index
    }

    #[inline(always)]
    fn hash_id(&self, account_id: AccountId) -> KeyHash {
        KeyHash(self.hasher.hash_one(account_id))
    }

    /// Returns the hash of `account_id` and the shard that holds its row index.
    #[inline(always)]
    pub fn locate_account(&self, account_id: AccountId) -> (KeyHash, &SparseTable) {
        let hash = self.hash_id(account_id);
        (hash, &self.shards[hash.get_shard_index(self.shards.len())])
    }

    pub fn insert_account(&mut self, account_id: AccountId, row_index: u32) {
        let hash = self.hash_id(account_id);
        self.shards[hash.get_shard_index(self.shards.len())]
            .insert_value(hash, row_index, |_| true);
    }
}
