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
    let mut table = DenseTable::build_shards(0, 600_000_000).next().unwrap();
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
    let mut table = DenseTable::build_shards(0, 0).next().unwrap();
    for value in 0..300 {
        table.insert_value(hashes[value as usize % 3], value, |_| true);
    }
    assert!((0..300).all(|value| contains_entry(&table, hashes[value as usize % 3], value)));
    assert!(!contains_entry(&table, KeyHash(5 << 32), 0));
}
