use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};

use super::*;

const CHUNK_BYTES: usize = 4096;

fn write_random_words(memory: &mut RowMemory, random: &mut StdRng, word_count: usize) {
    for _ in 0..word_count {
        let range = get_range::<Word>(random.random_range(0..memory.length / WORD_BYTES));
        random.fill(memory.get_bytes_mut(range));
    }
}

fn read_snapshot(snapshot: &MemorySnapshot) -> Vec<u8> {
    let mut bytes = Vec::new();
    (0..snapshot.0.chunks.len()).for_each(|index| snapshot.read_chunk(index, &mut bytes));
    bytes
}

#[test]
fn keep_overlapping_snapshots_through_writes_copies_and_a_move_to_another_mapping() {
    let (mut memory, mut random) = (RowMemory::default(), StdRng::seed_from_u64(1));
    let mut snapshots = vec![(memory.take_snapshot(CHUNK_BYTES), Vec::new())];
    for leaf_count in [1, 1, 40, 41, 41, SMALL_CAPACITY / LEAF_BYTES + 1] {
        let previous_bytes = memory.get_bytes(0..memory.length).to_vec();
        memory.reserve_leaves(leaf_count);
        assert!(memory.get_bytes(0..previous_bytes.len()) == previous_bytes);
        for word_count in [3, 30, 300] {
            write_random_words(&mut memory, &mut random, word_count);
            let bytes = memory.get_bytes(0..memory.length).to_vec();
            snapshots.push((memory.take_snapshot(CHUNK_BYTES), bytes));
            for (snapshot, expected_bytes) in &snapshots {
                assert!(read_snapshot(snapshot) == *expected_bytes);
            }
        }
    }
    drop(snapshots);
    write_random_words(&mut memory, &mut random, 1);
    assert!(memory.undo_logs.is_empty());
}

#[test]
fn read_a_snapshot_while_two_threads_write() {
    let mut memory = RowMemory::with_leaves(1024);
    write_random_words(&mut memory, &mut StdRng::seed_from_u64(1), 50_000);
    for _ in 0..20 {
        let expected_bytes = memory.get_bytes(0..memory.length).to_vec();
        let snapshot = memory.take_snapshot(CHUNK_BYTES);
        std::thread::scope(|scope| {
            // The parts share the chunk in the middle.
            for mut part in memory.split_parts(513 * LEAF_BYTES) {
                scope.spawn(move || {
                    for offset in part.range.clone().step_by(WORD_BYTES) {
                        part.get_bytes_mut(offset..offset + WORD_BYTES)[0] ^= 0xFF;
                    }
                });
            }
            assert!(read_snapshot(&snapshot) == expected_bytes);
        });
        assert!(read_snapshot(&snapshot) == expected_bytes);
    }
}

#[test]
fn log_only_the_written_words_of_unreleased_chunks_and_at_most_one_copy() {
    let (mut memory, mut random) = (RowMemory::with_leaves(4096), StdRng::seed_from_u64(1));
    let snapshot = memory.take_snapshot(CHUNK_BYTES);
    write_random_words(&mut memory, &mut random, 2000);
    assert!((2000 * 12..=2000 * 24).contains(&snapshot.count_logged_bytes()));
    (0..128).for_each(|chunk_index| snapshot.release_chunk(chunk_index));
    write_random_words(&mut memory, &mut random, 200_000);
    assert_eq!(snapshot.count_logged_bytes(), 128 * CHUNK_BYTES);
}

#[test]
fn reserve_the_minimum_capacity_if_the_address_space_lacks_headroom() {
    let capacities = [1 << 59, 4 << 20, 1 << 20]
        .map(|preferred_capacity| reserve_mapping(preferred_capacity, 2 << 20).len());
    assert_eq!(capacities, [2 << 20, 4 << 20, 2 << 20]);
}
