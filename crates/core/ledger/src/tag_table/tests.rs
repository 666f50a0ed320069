use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};

use super::{DenseTable, KeyHash};

fn contains_entry(table: &DenseTable, hash: KeyHash, expected: u32) -> bool {
    let confirm = |value| (value == expected).then_some(());
    table.find_value(hash, confirm).is_some()
}

#[test]
fn keep_every_live_entry_in_bounded_memory() {
    const WINDOW_SIZE: u32 = 70_000;
    let mut random = StdRng::seed_from_u64(1);
    let hashes: Vec<_> = (0..4 * WINDOW_SIZE)
        .map(|_| KeyHash(random.random()))
        .collect();
    let mut table = DenseTable::build_shards(0, 600_000_000, 1 << 13)
        .next()
        .unwrap();
    for (value, &hash) in (0_u32..).zip(&hashes) {
        let oldest_value = value.saturating_sub(WINDOW_SIZE);
        table.insert_value(hash, value, |other| other >= oldest_value);
        assert!(contains_entry(&table, hash, value));
        assert!(contains_entry(
            &table,
            hashes[oldest_value as usize],
            oldest_value
        ));
        assert!(table.get_memory_bytes() < 11 * WINDOW_SIZE as usize);
    }
}

#[test]
fn find_every_value_under_colliding_tags() {
    let hashes = [0, 1 << 32, u64::MAX].map(KeyHash);
    let mut table = DenseTable::build_shards(0, 0, 1).next().unwrap();
    for value in 0..300 {
        table.insert_value(hashes[value as usize % 3], value, |_| true);
    }
    assert!((0..300).all(|value| contains_entry(&table, hashes[value as usize % 3], value)));
    assert!(!contains_entry(&table, KeyHash(5 << 32), 0));
}

/// The resident part of the mapping is as long as the largest shard times the number of shards.
#[test]
fn grow_interleaved_shards_independently_and_evenly() {
    let mut random = StdRng::seed_from_u64(2);
    let hashes: Vec<_> = (0..600_000).map(|_| KeyHash(random.random())).collect();
    let mut shards: Vec<_> = DenseTable::build_shards(0, 600_000_000, 1 << 13)
        .take(8)
        .collect();
    for (value, &hash) in (0_u32..).zip(&hashes) {
        shards[hash.get_shard_index(8)].insert_value(hash, value, |_| true);
    }
    for (value, &hash) in (0_u32..).zip(&hashes) {
        for (index, shard) in shards.iter().enumerate() {
            let is_expected = index == hash.get_shard_index(8);
            assert_eq!(contains_entry(shard, hash, value), is_expected);
        }
    }
    let max_bytes = shards.iter().map(DenseTable::get_memory_bytes).max();
    assert!(max_bytes.unwrap() * shards.len() < hashes.len() * 95 / 10);
}

#[test]
fn offer_a_free_slot_only_for_a_hash_that_is_still_absent() {
    let mut random = StdRng::seed_from_u64(3);
    let mut table = DenseTable::build_shards(0, 0, 1).next().unwrap();
    let (mut inserted, mut slot_count) = (std::collections::BTreeMap::new(), 0);
    for block_index in 0..200_u32 {
        // About a third of a block's hashes repeat an earlier one of the block.
        let choices: [KeyHash; 100] = std::array::from_fn(|_| KeyHash(random.random()));
        let hashes: [KeyHash; 100] = std::array::from_fn(|_| choices[random.random_range(0..100)]);
        let ends = hashes.map(|hash| table.probe_buckets(hash, |_| None::<()>).unwrap_err());
        for ((hash, end), value) in hashes.into_iter().zip(ends).zip(block_index * 100..) {
            let is_new = *inserted.entry(hash.0).or_insert(value) == value;
            if let Some(slot) = table.find_free_slot(hash, end) {
                assert!(is_new, "value={value}");
                table.fill_slot(slot, value);
                slot_count += 1;
            } else if is_new {
                table.insert_value(hash, value, |_| true);
            }
        }
    }
    assert!(slot_count > inserted.len() * 8 / 10);
    for (hash, value) in inserted {
        assert!(contains_entry(&table, KeyHash(hash), value));
    }
}
