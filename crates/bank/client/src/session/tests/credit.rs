//! How a session demands and spends credit.

use heronfield_protocol::operation::decode_operations;
use heronfield_protocol::{Command, Operation};

use super::*;
use crate::WriteId;

const QUORUM: [u16; 5] = [0, 1, 2, 3, 4];

/// Returns a session that has 5,000 separate writes queued, and those writes.
fn start_backlog() -> (Harness, Vec<Operation<'static>>) {
    let mut harness = Harness::connect_session(Limits::default());
    harness.demands = Some(Vec::new());
    let writes =
        Vec::from_iter((0..5_000).map(|_| WriteId::generate_unique().build_write(Command::Marker)));
    for (token, write) in (0..).zip(writes.chunks(1)) {
        harness
            .session
            .submit_operations(write, token, harness.time)
            .unwrap();
    }
    harness.advance_time(Duration::ZERO);
    (harness, writes)
}

fn take_demand(harness: &mut Harness) -> Demand {
    harness.demands.as_mut().unwrap().pop().unwrap()
}

fn take_sent_bytes(harness: &mut Harness) -> usize {
    harness
        .take_requests()
        .iter()
        .map(|request| request.as_bytes().len())
        .sum()
}

#[test]
fn send_only_what_an_honest_replica_grants() {
    let (mut harness, _) = start_backlog();
    let demand = take_demand(&mut harness);
    harness.send_credits(&[5, 6, 5, 6], demand, u32::MAX, false);
    harness.send_credits(&[0, 1], demand, 1_000, true);
    assert_eq!(take_sent_bytes(&mut harness), 0);
    harness.send_credits(&[2], demand, 1_000, true);
    let sent_bytes = take_sent_bytes(&mut harness);
    assert!(
        (950..=1_000).contains(&sent_bytes),
        "sent_bytes={sent_bytes}"
    );
}

#[test]
fn send_every_write_once_although_two_replicas_grant_nothing() {
    let (mut harness, writes) = start_backlog();
    let mut demand = take_demand(&mut harness);
    while demand.max_bytes > 0 {
        harness.send_credits(&[5, 6], demand, 0, true);
        harness.send_credits(&[0, 1, 2], demand, 3_000, true);
        demand = take_demand(&mut harness);
    }
    let (requests, mut sent_writes) = (harness.take_requests(), Vec::new());
    assert!(requests.len() < 60, "request_count={}", requests.len());
    for request in &requests {
        decode_operations(
            request.get_payload(),
            request.get_operation_count(),
            &mut sent_writes,
        )
        .unwrap();
        harness.send_replies(&[0, 1, 2], request, b"ok");
    }
    assert_eq!(sent_writes, writes);
    let submissions = harness
        .completions
        .iter()
        .flat_map(|completion| &completion.submissions);
    assert!(submissions.map(|submission| submission.0).eq(0..5_000));
}

#[test]
fn send_what_the_link_of_the_bank_carries_in_a_second() {
    for (transfer_time, expected_bytes) in
        [(20 * MILLISECOND, 32_000..32_769), (4 * SECOND, 950..1_025)]
    {
        let (mut harness, _) = start_backlog();
        for duration in [Duration::ZERO, transfer_time] {
            harness.time += duration;
            let demand = take_demand(&mut harness);
            for request in harness.take_requests() {
                harness.send_replies(&[0, 1, 2], &request, b"ok");
            }
            harness.sent.clear();
            harness.send_credits(&QUORUM, demand, demand.max_bytes, false);
        }
        let sent_bytes = harness.take_requests()[0].as_bytes().len();
        assert!(
            expected_bytes.contains(&sent_bytes),
            "sent_bytes={sent_bytes}"
        );
    }
}

#[test]
fn repeat_the_pending_demand_on_a_new_connection() {
    let (mut harness, _) = start_backlog();
    let demand = take_demand(&mut harness);
    harness.apply_input(Input::Disconnected(ReplicaIndex(0)));
    harness.apply_input(Input::Connected(ReplicaIndex(0)));
    assert_eq!(take_demand(&mut harness), demand);
}
