//! Receipts and pages from recent, stored and archived records.

use std::time::Duration;

use heronfield_protocol::outcome::decode_outcomes;
use heronfield_protocol::*;

use crate::cluster::Cluster;
use crate::workload::{ARCHIVE_PATH, STATE_PATH, build_parameters};

/// Orders `query`, and returns each replica's outcome. [`Cluster`] checks that pages are equal.
pub fn run_query(cluster: &mut Cluster, query: ActivityQuery) -> Vec<Outcome> {
    let digest = cluster.chain.append_block_with(Some(query));
    cluster.run_until(|cluster| {
        cluster
            .replicas
            .iter()
            .all(|replica| replica.replies.contains_key(&digest))
    });
    let payloads = cluster
        .replicas
        .iter()
        .map(|replica| &replica.replies[&digest]);
    payloads
        .map(|payload| decode_outcomes(payload, 1).unwrap().remove(0))
        .collect()
}

fn get_receipt(cluster: &mut Cluster, record_index: u64) -> Option<Receipt> {
    let outcome = run_query(cluster, ActivityQuery::GetReceipt { record_index }).remove(0);
    match outcome.detail {
        Detail::Receipt(receipt) => Some(Receipt::try_from(&receipt).unwrap()),
        _ => {
            assert_eq!(outcome.result, ResultCode::NotFound);
            None
        }
    }
}

pub fn read_statement(cluster: &mut Cluster, end_index: u64) -> Vec<Outcome> {
    let query = ActivityQuery::ReadPage {
        account_id: Some(AccountId(7)),
        start_index: 0,
        end_index,
        max_entry_count: 1000,
    };
    run_query(cluster, query)
}

#[test]
fn prove_archived_stored_and_just_executed_records() {
    for segment_record_count in [16, 256] {
        let parameters = Parameters {
            segment_record_count,
            ..build_parameters()
        };
        let mut cluster = Cluster::start_with(4, parameters, 0);
        let committee = cluster.genesis.build_committee();
        cluster.run_blocks(300);
        let mut receipt_count = 0;
        for step in 0..60 {
            let query = ActivityQuery::FindRange {
                account_id: None,
                from: None,
                to: None,
            };
            let Detail::Range(range) = run_query(&mut cluster, query).remove(0).detail else {
                panic!("expected a range");
            };
            // The second is written by the block of the query itself.
            for record_index in [range.record_count + 1, range.record_count * step / 60] {
                if let Some(receipt) = get_receipt(&mut cluster, record_index) {
                    assert_eq!(receipt.record_index, record_index);
                    let record = receipt.verify_proof(&committee, &parameters).unwrap();
                    assert!(record.is_visible_to(BankId(1)));
                    receipt_count += 1;
                }
            }
        }
        assert!(receipt_count > 80, "{receipt_count}");
        assert_eq!(get_receipt(&mut cluster, u64::MAX), None);
    }
}

#[test]
fn read_an_expired_segment_that_has_not_moved_to_the_archive() {
    let mut cluster = Cluster::start_replicas(4);
    cluster.replicas[1].config.removal_delay = Duration::from_secs(3600);
    for _ in 0..2 {
        cluster.replicas[1].kill_process();
        cluster.start_replica(1);
        cluster.run_blocks(200);
    }
    assert_eq!(cluster.replicas[1].list_files(ARCHIVE_PATH, ""), []);
    let outcomes = read_statement(&mut cluster, u64::MAX);
    assert_eq!(outcomes[1].result, ResultCode::Ok);
    assert_eq!(outcomes[1], outcomes[0]);
}

#[test]
fn reject_a_receipt_with_any_bit_changed() {
    let mut cluster = Cluster::start_replicas(4);
    cluster.run_blocks(50);
    let receipt = get_receipt(&mut cluster, 1).unwrap();
    let (committee, parameters) = (
        cluster.genesis.build_committee(),
        cluster.genesis.parameters,
    );
    receipt.verify_proof(&committee, &parameters).unwrap();
    let mut bytes = encode_value(&receipt);
    for bit_index in 0..bytes.len() * 8 {
        bytes[bit_index / 8] ^= 1 << (bit_index % 8);
        if let Ok(changed) = decode_value::<Receipt>(&bytes) {
            assert!(
                changed.verify_proof(&committee, &parameters).is_err(),
                "bit {bit_index}"
            );
        }
        bytes[bit_index / 8] ^= 1 << (bit_index % 8);
    }
    let other_committee = Cluster::start_replicas(7).genesis.build_committee();
    assert!(receipt.verify_proof(&other_committee, &parameters).is_err());
}

#[test]
fn read_equal_pages_with_intact_damaged_and_missing_index_files() {
    let mut cluster = Cluster::start_replicas(4);
    cluster.replicas[1].config.index_bytes_per_second = 100_000_000;
    cluster.replicas[3].config.archive_directory = None;
    for index in [1, 3] {
        cluster.replicas[index].kill_process();
        cluster.start_replica(index);
    }
    cluster.run_blocks(400);
    assert!(cluster.replicas[1].list_files(ARCHIVE_PATH, "index-").len() > 50);
    assert_eq!(cluster.replicas[2].list_files(ARCHIVE_PATH, "index-"), []);
    let names = cluster.replicas[1].list_files(ARCHIVE_PATH, "index-");
    assert!(
        names
            .iter()
            .any(|(path, _)| path.to_string_lossy().contains(".l1."))
    );

    let outcomes = read_statement(&mut cluster, u64::MAX);
    let Detail::Page(page) = &outcomes[0].detail else {
        panic!("expected a page: {:?}", outcomes[0]);
    };
    assert!(page.entries.iterate_records().count() > 30);
    assert_eq!(outcomes[3].result, ResultCode::TooOld);
    for bit_index in (0..2_000).step_by(97) {
        let replica = &cluster.replicas[1];
        for (path, length) in [STATE_PATH, ARCHIVE_PATH]
            .map(|path| replica.list_files(path, "index-"))
            .concat()
        {
            replica.disk.flip_bit(&path, bit_index % (length * 8));
        }
        let repeated = read_statement(&mut cluster, page.end_index);
        assert_eq!(repeated[1].detail, outcomes[0].detail, "bit {bit_index}");
    }
}

/// Returns a cluster in which the first `count` of four replicas have just lost their archived segments.
fn start_cluster_with_gaps(count: usize) -> Cluster {
    let mut cluster = Cluster::start_replicas(4);
    cluster.run_blocks(400);
    for replica in &cluster.replicas[..count] {
        for (path, _) in replica.list_files(ARCHIVE_PATH, "segment-") {
            replica.disk.mount_file_system().remove_file(&path).unwrap();
        }
    }
    cluster
}

#[test]
fn answer_no_too_old_for_a_gap_that_can_be_refilled() {
    let mut cluster = start_cluster_with_gaps(3);
    let outcomes = read_statement(&mut cluster, u64::MAX);
    assert_eq!(outcomes[3].result, ResultCode::Ok);
    assert!(outcomes.iter().all(|outcome| *outcome == outcomes[3]));
}

#[test]
fn answer_history_unavailable_for_a_gap_that_no_peer_can_refill() {
    let mut cluster = start_cluster_with_gaps(4);
    for outcome in read_statement(&mut cluster, u64::MAX) {
        assert_eq!(outcome.result, ResultCode::HistoryUnavailable);
    }
}

const SEGMENTS_OF_TWO_BATCHES: std::ops::Range<usize> = 47..49;

/// Damages the segments `numbers` of the only holder, and returns how many queries it takes until all
/// replicas prove the first record.
fn count_queries_for_receipt(numbers: std::ops::Range<usize>) -> usize {
    let mut cluster = start_cluster_with_gaps(3);
    cluster.has_load = false;
    // A refill starts with the newest segments.
    let holder = &cluster.replicas[3];
    for (path, _) in &holder.list_files(ARCHIVE_PATH, "segment-")[numbers] {
        holder.disk.flip_bit(path, 800);
    }
    for query_count in 1..=2 {
        let mut outcomes = run_query(&mut cluster, ActivityQuery::GetReceipt { record_index: 0 });
        outcomes.retain(|outcome| outcome.result != ResultCode::Ok);
        if outcomes.is_empty() {
            return query_count;
        }
        for outcome in outcomes {
            assert_eq!(outcome.result, ResultCode::HistoryUnavailable);
        }
        for _ in 0..21 {
            let end_time = cluster.now.monotonic + std::time::Duration::from_secs(1);
            cluster.run_until(|cluster| cluster.now.monotonic >= end_time);
        }
    }
    panic!("the receipt is still unavailable after the exclusion");
}

#[test]
fn answer_no_too_old_for_the_intact_segments_of_a_holder_with_a_damaged_one() {
    assert_eq!(count_queries_for_receipt(20..21), 1);
}

#[test]
fn answer_no_too_old_for_the_intact_segments_of_a_holder_with_two_adjacent_damaged_ones() {
    assert_eq!(count_queries_for_receipt(20..22), 1);
    assert!(count_queries_for_receipt(SEGMENTS_OF_TWO_BATCHES) <= 2);
}

/// Known issue: two stalled batches in a row exclude the holder and all its offers for 20 s.
#[test]
#[should_panic(expected = "the first query has failed")]
fn answer_the_first_query_if_two_batches_in_a_row_have_a_damaged_segment() {
    let query_count = count_queries_for_receipt(SEGMENTS_OF_TWO_BATCHES);
    assert_eq!(query_count, 1, "the first query has failed");
}
