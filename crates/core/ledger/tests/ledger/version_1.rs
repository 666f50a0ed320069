//! Blocks and activity indexes of release 0.1.
//!
//! That release's ledger wrote `version-1-blocks.bin` from the random workload, with re-dated
//! repeats, other references, an exhausted read budget and corrupted payloads. Never regenerate it.

use heronfield_ledger::Span;
use heronfield_protocol::*;

use crate::activity::{TestSource, check_pages_of_writes, read_pages};
use crate::harness::*;

/// The timestamp, the requests, and the digest of the records, results and sequence numbers.
type StoredBlock = (Timestamp, Vec<(RequestHeader, Vec<u8>)>, Digest);

/// Checks the output of each block, and returns the ledger with the stored index of each segment.
fn replay_blocks() -> (TestLedger, Vec<Vec<u8>>) {
    let (blocks, indexes): (Vec<StoredBlock>, _) =
        decode_value(include_bytes!("version-1-blocks.bin")).unwrap();
    let mut ledger = TestLedger::new(Parameters {
        retention_bytes: 6000,
        min_retention_us: 0,
        segment_record_count: 16,
        recent_record_count: 30,
        old_read_cost_us: 1000,
        read_budget_us: 2500,
        account_quota: 2,
        hold_quota: 4,
        ..Parameters::default()
    });
    ledger.rules = RulesVersion::V1;
    for (block_index, (timestamp, requests, expected_digest)) in blocks.into_iter().enumerate() {
        let requests = Vec::from_iter(
            requests
                .into_iter()
                .map(|(header, payload)| TestRequest { header, payload }),
        );
        let first_record_index = ledger.history.records.len();
        ledger.now = timestamp;
        let outcomes = ledger.execute_block(&requests).concat();
        let results = Vec::from_iter(
            outcomes
                .iter()
                .map(|outcome| (outcome.result.as_str(), outcome.sequence)),
        );
        let records = ledger.history.records[first_record_index..].concat();
        assert_eq!(
            Digest::compute_encoded("test/block", &(records, results)),
            expected_digest,
            "block_index={block_index}"
        );
    }
    (ledger, indexes)
}

#[test]
fn replay_version_1_blocks_to_identical_records_and_results() {
    assert_eq!(replay_blocks().0.history.records.len(), 962);
}

#[test]
fn use_version_1_activity_indexes_only_for_accounts() {
    let (mut ledger, indexes) = replay_blocks();
    ledger.parameters.read_budget_us = u64::MAX;
    ledger.rules = RulesVersion::V2;
    ledger.restart_executor(1);
    let [current, mut outdated] = [(); 2].map(|()| TestSource::new(&ledger));
    outdated.indexes = (0..)
        .map(|number| Span { level: 0, number })
        .zip(indexes)
        .collect();
    outdated.merge_indexes();
    let record_count = ledger.follower.get_record_count();
    let [expected_pages, pages] = [&current, &outdated].map(|source| {
        read_pages(
            &mut ledger,
            source,
            (1, Some(AccountId(1))),
            0..record_count,
            7,
        )
    });
    assert_eq!(pages, expected_pages);
    assert_eq!(*outdated.discarded_count.get_mut(), 0);
    check_pages_of_writes(&mut ledger, &[&current, &outdated], 1, 0..record_count, 7);
    assert!(*outdated.discarded_count.get_mut() > 0);
}
