//! The steps and searches of the id index, against a plain map.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use heronfield_protocol::{BankId, OperationId, Parameters, Timestamp, encode_value};
use heronfield_state_files::directory::Directory;
use heronfield_state_files::ids::{IdGeometry, IdIndex, IdKey, SegmentIds};
use heronfield_storage::OsFileSystem;

const SECOND_US: u64 = 1_000_000;

fn build_id(number: u64) -> (BankId, OperationId) {
    (
        BankId(number as u32 % 3 + 1),
        OperationId::from_u128((number / 3).into()),
    )
}

fn hash_number(number: u64) -> IdKey {
    IdKey::hash_ids(&[build_id(number)])[0]
}

fn start_index(parameters: Parameters, first_segment: u64) -> IdIndex {
    IdIndex::new_empty(IdGeometry::new(&parameters), first_segment)
}

/// Adds a segment with the ids of `numbers`, one second after the last. The partitions stay in memory.
fn add_segment(index: &IdIndex, numbers: &[u64]) -> IdIndex {
    let segment = SegmentIds {
        ids: numbers.iter().copied().map(build_id).collect(),
        offsets: (0..numbers.len() as u32).collect(),
        last_timestamp: Timestamp(index.manifest.end_segment * SECOND_US),
    };
    let directory = Directory::new(Arc::new(OsFileSystem), Path::new("/nonexistent"));
    index.add_segment(&directory, &segment).unwrap()
}

#[track_caller]
fn expect_records(index: &IdIndex, expected: &BTreeMap<u64, Option<u64>>) {
    let keys = Vec::from_iter(expected.keys().copied().map(hash_number));
    let candidates = index.filter_keys(&keys);
    for (key_index, (number, &record_index)) in expected.iter().enumerate() {
        assert_eq!(
            index.find_record_index(keys[key_index]),
            Ok(record_index),
            "number={number}"
        );
        assert!(
            record_index.is_none() || candidates.binary_search(&key_index).is_ok(),
            "number={number}"
        );
    }
}

#[test]
fn find_the_oldest_record_of_each_id_after_every_step() {
    for (span_size, first_segment) in [(1, 0), (4, 3), (16, 0), (64, 37)] {
        let parameters = Parameters {
            segment_record_count: 16,
            id_span_segment_count: span_size,
            id_retention_us: 40 * SECOND_US,
            ..Parameters::default()
        };
        let (mut index, mut records) = (start_index(parameters, first_segment), Vec::new());
        for step in first_segment..first_segment + 200 {
            // Segments are full, partly filled or empty, and repeat ids of their own and of earlier ones.
            let draw_number = |offset: u64| match offset % 4 {
                0 => (step * 7919 + offset / 8) % (step * 16 + 1),
                _ => step * 16 + offset,
            };
            let numbers =
                Vec::from_iter((0..[16, 16, 5, 16, 0, 16, 16][step as usize % 7]).map(draw_number));
            index = add_segment(&index, &numbers);
            records.extend(numbers.into_iter().zip(step * 16..));
            let first_kept = (step + 1).saturating_sub(40) / span_size * span_size;
            assert_eq!(
                index.manifest.first_segment,
                first_kept.max(first_segment),
                "step={step}"
            );
            let mut expected = BTreeMap::from([(u64::MAX, None)]);
            for &(number, record_index) in &records {
                let entry = expected.entry(number).or_default();
                *entry = entry
                    .or((record_index >= index.get_first_record_index()).then_some(record_index));
            }
            expect_records(&index, &expected);
        }
    }
}

#[test]
fn bound_the_work_of_a_step_for_ids_with_one_hash_prefix() {
    let parameters = Parameters {
        segment_record_count: 256,
        ..Parameters::default()
    };
    // The highest byte of a key is the last of its encoding.
    let chosen_numbers = (0..).filter(|&number| encode_value(&hash_number(number))[15] == 0x5A);
    let (mut chosen_numbers, mut other_numbers) = (chosen_numbers, 1 << 40..);
    let (mut index, mut expected) = (start_index(parameters, 0), BTreeMap::new());
    for step in 0..90 {
        let numbers = Vec::from_iter(
            chosen_numbers
                .by_ref()
                .take(200)
                .chain(other_numbers.by_ref().take(56)),
        );
        index = add_segment(&index, &numbers);
        expected.extend(numbers.into_iter().zip((step * 256..).map(Some)));
        assert!(
            index
                .manifest
                .iterate_partitions()
                .all(|partition| partition.entry_count <= 1024)
        );
    }
    expected.extend(chosen_numbers.take(1000).map(|number| (number, None)));
    expect_records(&index, &expected);
}

#[test]
fn take_under_two_bytes_per_id_and_pass_few_unused_ids() {
    let parameters = Parameters {
        segment_record_count: 16_384,
        ..Parameters::default()
    };
    let (mut index, id_count) = (start_index(parameters, 0), 90 * 16_384);
    for numbers in Vec::from_iter(0..id_count).chunks(16_384) {
        index = add_segment(&index, numbers);
    }
    let memory_bytes: usize = index
        .iterate_partitions()
        .map(|partition| partition.get_memory_bytes())
        .sum();
    assert!(
        memory_bytes < 2 * id_count as usize,
        "memory_bytes={memory_bytes}"
    );
    let unused_ids = Vec::from_iter((id_count..id_count + 100_000).map(build_id));
    let candidate_count = index.filter_keys(&IdKey::hash_ids(&unused_ids)).len();
    assert!(candidate_count < 1500, "candidate_count={candidate_count}");
}

#[test]
fn drop_the_oldest_span_beyond_the_limit_whatever_its_age() {
    let parameters = Parameters {
        segment_record_count: 4,
        id_span_segment_count: 1,
        ..Parameters::default()
    };
    let index = (0..100).fold(start_index(parameters, 0), |index, number| {
        add_segment(&index, &[number])
    });
    assert_eq!(
        index.manifest.first_segment,
        100 - Parameters::MAX_ID_SPAN_COUNT
    );
}

/// Replicas certify this root, so the format can change only with a new version of the rules.
#[test]
fn keep_the_root_of_a_known_index() {
    let parameters = Parameters {
        segment_record_count: 256,
        ..Parameters::default()
    };
    let numbers = Vec::from_iter(0..18 * 256);
    let index = numbers
        .chunks(256)
        .fold(start_index(parameters, 0), |index, numbers| {
            add_segment(&index, numbers)
        });
    assert_eq!(
        index.get_root().unwrap().to_string(),
        "f3492a907a7eed21f30e7217c70b06701ad617c4bf3660929973d12c8808539c"
    );
}
