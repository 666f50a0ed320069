use heronfield_protocol::{
    BankId, Command, Compact, Event, OperationId, Parameters, Record, RecordedWrite, RepeatEvent,
    ResultCode, Timestamp, WriteEvent,
};

use super::HistoryIndex;
use crate::HashSeed;

#[test]
fn find_retained_records_across_the_32_bit_boundary() {
    let parameters = Parameters {
        retention_bytes: 1 << 20,
        segment_record_count: 1000,
        ..Parameters::default()
    };
    let first_index = (3_u64 << 32) / 1000 * 1000 - 20_000;
    let mut index = HistoryIndex::new(&parameters, HashSeed([1; 16]), first_index..first_index);
    let hash_id = |index: &HistoryIndex, record_index: u64| {
        index.hash_id(BankId(1), OperationId::from_u128(record_index.into()))
    };
    for end in (first_index..first_index + 40_000).step_by(1000) {
        let start = first_index.max(end - 5000);
        index.expire_records(start);
        for record_index in end..end + 1000 {
            index.insert_id(hash_id(&index, record_index), record_index);
        }
        for record_index in start - 1000..end + 1000 {
            let hash = hash_id(&index, record_index);
            let expected = (record_index >= start).then_some(record_index);
            assert_eq!(
                index.find_candidate(hash, start..end + 1000, Some).ok(),
                expected
            );
        }
    }
    assert!(index.get_memory_bytes() < 20 * 6000);
}

#[test]
fn keep_one_entry_for_all_repeats_of_an_id() {
    let (bank_id, id, timestamp) = (BankId(1), OperationId::default(), Timestamp(1));
    let write = WriteEvent {
        bank_id,
        id,
        age_us: 0,
        result: ResultCode::Ok,
        counterparty_id: None,
        terms_digest: None,
        details: None,
        command: Command::Marker,
    };
    let first = RecordedWrite {
        record_index: 0,
        sequence: 1,
        timestamp,
        write,
    };
    let event = Event::Repeat(Box::new(RepeatEvent {
        created_at: timestamp,
        first,
    }));
    let record = Record {
        sequence: 1,
        timestamp,
        event,
    }
    .encode_to_vec();
    let mut index = HistoryIndex::new(&Parameters::default(), HashSeed([1; 16]), 0..0);
    let hash = index.hash_id(bank_id, id);
    let list_candidates = |index: &HistoryIndex| {
        let mut candidates = Vec::new();
        let _ = index.find_candidate(hash, 0..2000, |record_index| {
            candidates.push(record_index);
            None::<()>
        });
        candidates
    };
    for record_index in (0..1000).map(|number| number * 7 % 1000) {
        index
            .add_records(&[(record_index, &record)], false)
            .unwrap();
    }
    assert_eq!(list_candidates(&index), [999]);
    index.supersede_id(hash, 999, 1000);
    assert_eq!(list_candidates(&index), [1000]);
}

#[test]
fn spread_structured_ids_like_random_ones() {
    let hasher = HashSeed([2; 16]).build_id_hasher();
    for shift in [0, 40, 64, 110] {
        let mut counts = [[0_u32; 256]; 2];
        for number in 0..1_u32 << 16 {
            let hash = hasher.hash_id(
                BankId(number % 4),
                OperationId::from_u128(u128::from(number / 4) << shift),
            );
            counts[0][hash.get_shard_index(256)] += 1;
            counts[1][(hash.0 >> 56) as usize] += 1;
        }
        // The mean is 256 and the standard deviation 16.
        assert!(
            counts
                .as_flattened()
                .iter()
                .all(|count| (176..336).contains(count)),
            "shift={shift}"
        );
    }
}
