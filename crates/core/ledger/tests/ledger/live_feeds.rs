//! Subscriptions, and which replica sends which page when.

use heronfield_ledger::LedgerReply;
use heronfield_protocol::activity::MAX_PAGE_BYTES;
use heronfield_protocol::*;

use crate::activity::{build_parameters, list_entries, list_expected_feed, unwrap_page};
use crate::harness::*;
use crate::workload::Workload;

const FEED_SESSION: SessionId = SessionId(77);
const STANDBY_INDEX: u16 = 70;

fn build_subscription(ledger: &TestLedger, interval_us: u64, duration_us: u64) -> TestRequest {
    let mut request = ledger.build_request(
        2,
        &[Operation::Query(ActivityQuery::Subscribe {
            interval_us,
            duration_us,
            standby_replicas: ReplicaMask::from_iter([ReplicaIndex(STANDBY_INDEX)]),
        })],
    );
    request.header.session_id = FEED_SESSION;
    request
}

/// Executes a block and returns the pages that it sends to the subscriber.
fn collect_live_pages(ledger: &mut TestLedger, requests: &[TestRequest]) -> Vec<Page> {
    let replies = execute_as_replica(ledger, 0, requests);
    replies
        .iter()
        .filter(|reply| reply.session_id == FEED_SESSION)
        .map(|reply| unwrap_page(decode_reply(reply, 1).remove(0)))
        .collect()
}

#[test]
fn stream_the_feed_without_a_gap_across_renewals() {
    let (mut ledger, mut workload) = (TestLedger::new(build_parameters()), Workload::new(4));
    let mut pages = Vec::new();
    for block_index in 0..100 {
        let mut requests = workload.generate_block(&ledger);
        if block_index % 20 == 5 && block_index < 60 {
            requests.insert(
                requests.len() / 2,
                build_subscription(&ledger, 3000, 30_000),
            );
        }
        pages.extend(collect_live_pages(&mut ledger, &requests));
    }
    assert!(
        pages
            .windows(2)
            .all(|pair| pair[0].end_index == pair[1].start_index)
    );
    let indexes = pages[0].start_index..pages.last().unwrap().end_index;
    assert!(
        indexes.end < ledger.history.records.len() as u64,
        "the subscription ends"
    );
    assert!(
        (15..35).contains(&pages.len()),
        "page_count={}",
        pages.len()
    );
    assert_eq!(
        list_entries(&pages),
        list_expected_feed(&ledger.history.records, 2, indexes)
    );
}

#[test]
fn send_heartbeats_split_large_pages_and_stop_for_a_revoked_key() {
    let mut ledger = TestLedger::new(build_parameters());
    let subscription = [build_subscription(&ledger, 0, u64::MAX)];
    assert_eq!(
        collect_live_pages(&mut ledger, &subscription),
        [Page::build_empty(0)]
    );
    assert_eq!(collect_live_pages(&mut ledger, &[]), []);
    ledger.now.0 += 1_000_000;
    assert_eq!(collect_live_pages(&mut ledger, &[]), [Page::build_empty(0)]);

    let reference = Reference::new("r".repeat(175)).unwrap();
    let requests = [1, 4, 7].map(|number| {
        let command = Command::Transfer(Transfer {
            reference: reference.clone(),
            ..build_transfer(number, 2, 1)
        });
        let writes: Vec<_> = (0..1000)
            .map(|_| Operation::Write(ledger.build_write(command.clone())))
            .collect();
        ledger.build_request(1, &writes)
    });
    let pages = collect_live_pages(&mut ledger, &requests);
    assert_eq!((pages.len(), list_entries(&pages).len()), (2, 3000));
    assert!(pages[0].entries.encode_to_vec().len() <= MAX_PAGE_BYTES);

    let revocation =
        approve_proposal(&ledger.build_proposal(GovernanceAction::RevokeKey(get_bank_key(2))));
    let requests = [ledger.build_request(0, &[Operation::Write(revocation)])];
    assert_eq!(collect_live_pages(&mut ledger, &requests), []);
}

/// Executes `requests` as replica `replier`, and returns the pages that it sends.
fn execute_as_replica(
    ledger: &mut TestLedger,
    replier: u16,
    requests: &[TestRequest],
) -> Vec<LedgerReply> {
    let output = ledger.try_execute_block(requests).unwrap();
    let publish_block = |block| {
        ledger
            .subscriptions
            .publish_block(block, &output.records, Some(ReplicaIndex(replier)))
    };
    output.feed_block.map(publish_block).unwrap_or_default()
}

#[test]
fn send_identical_pages_in_batches_from_a_standby() {
    let [active_blocks, standby_blocks] = [0, STANDBY_INDEX].map(|replier| {
        let mut ledger = TestLedger::default();
        Vec::from_iter((0..100).map(|block_index| {
            // Each block also advances the time by 1 ms.
            ledger.now.0 += if block_index < 50 { 0 } else { 99_000 };
            let write = ledger.build_write(build_transfer_command(1, 2, 1));
            let requests = match block_index {
                0 | 40 => vec![build_subscription(&ledger, 0, u64::MAX)],
                ..62 => vec![ledger.build_request(1, &[Operation::Write(write)])],
                _ => Vec::new(),
            };
            let mut replies = execute_as_replica(&mut ledger, replier, &requests);
            replies.retain(|reply| reply.session_id == FEED_SESSION);
            replies
        }))
    });
    assert!(
        active_blocks[..62]
            .iter()
            .all(|replies| !replies.is_empty())
    );
    assert_eq!(standby_blocks.concat(), active_blocks.concat());
    // The first page, the page limit, the renewal, two batch durations, and then heartbeats.
    assert_eq!(
        Vec::from_iter((0..100).filter(|&index| !standby_blocks[index].is_empty())),
        [0, 32, 40, 54, 60, 70, 80, 90]
    );
}

#[test]
fn end_subscriptions_when_the_state_is_reloaded() {
    let mut ledger = TestLedger::default();
    let subscription = [build_subscription(&ledger, 0, u64::MAX)];
    collect_live_pages(&mut ledger, &subscription);
    ledger.restart_executor(1);
    let write = ledger.build_write(build_transfer_command(1, 2, 5));
    let transfer = [ledger.build_request(1, &[Operation::Write(write)])];
    assert_eq!(collect_live_pages(&mut ledger, &transfer), []);
    // A last page of the first subscription would hide the transfer.
    assert_eq!(
        collect_live_pages(&mut ledger, &subscription),
        [Page::build_empty(ledger.history.records.len() as u64)]
    );
}

#[test]
fn send_a_page_per_second_while_block_time_runs_at_half_speed() {
    let mut ledger = TestLedger::new(build_parameters());
    ledger.calendar_lag_us = 3_600_000_000;
    let mut requests = vec![build_subscription(&ledger, 0, 60_000_000)];
    let mut page_count = 0;
    // Ten seconds, with a block every 100 ms.
    for _ in 0..100 {
        page_count += collect_live_pages(&mut ledger, &std::mem::take(&mut requests)).len();
        ledger.now.0 += 49_000;
        ledger.calendar_lag_us -= 50_000;
    }
    assert_eq!(page_count, 10);
}

/// A replica closes a bank's connection, which also carries its payments, at 16 MiB of unsent replies.
#[test]
fn bound_the_pages_that_one_block_of_groups_sends_to_the_payee() {
    let mut ledger = TestLedger::new(Parameters::default());
    let build_leg = |debit_account, credit_account| GroupLeg {
        debit_account: AccountId(debit_account),
        credit_account: AccountId(credit_account),
        amount: Amount(1),
        currency: Currency::EUR,
        hold_id: None,
    };
    ledger.expect_governance([(
        GovernanceAction::Fund(AccountAmount {
            account_id: AccountId(1),
            amount: Amount(1_000_000),
            currency: Currency::EUR,
        }),
        ResultCode::Ok,
    )]);
    let group = Command::TransferGroup(Group {
        legs: vec![build_leg(1, 2); 16].try_into().unwrap(),
        reference: Reference::new("r".repeat(175)).unwrap(),
    });
    let mut requests = vec![build_subscription(&ledger, 0, 60_000_000)];
    for _ in 0..4 {
        let writes = (0..1400).map(|_| Operation::Write(ledger.build_write(group.clone())));
        let writes = Vec::from_iter(writes);
        requests.push(ledger.build_request(1, &writes));
    }
    let block_bytes: usize = requests.iter().map(|request| request.payload.len()).sum();
    assert!(block_bytes < block::MAX_BLOCK_BYTES);
    let pages = collect_live_pages(&mut ledger, &requests);
    let page_bytes: usize = pages.iter().map(|page| page.entries.get_byte_count()).sum();
    assert!(
        (1..8 << 20).contains(&page_bytes),
        "page_bytes={page_bytes}"
    );
    assert!(
        pages
            .windows(2)
            .all(|pair| pair[0].end_index == pair[1].start_index)
    );
    // The subscription has ended, so no later page leaves a gap.
    ledger.now.0 += 2_000_000;
    assert_eq!(collect_live_pages(&mut ledger, &[]), []);
}
