//! When a session asks for credit, and whose grants it follows.

use heronfield_protocol::{BankRestriction, Command};

use super::*;
use crate::WriteId;

const CONGESTED: Allowance = Allowance::Congested {
    small_requests_per_minute: 60,
};

/// Returns a session that has just submitted `count` operations of 165 bytes one by one, and gets no grant by itself.
fn submit_backlog(mut bank: Harness, count: u64) -> Harness {
    bank.defers_grants = true;
    for token in 0..count {
        let operations = [[0_u8; 165]];
        let result = bank
            .session
            .submit_operations(&operations, token, bank.time);
        result.unwrap();
    }
    bank.advance_time(Duration::ZERO);
    bank
}

/// Like [`submit_backlog`], with writes that a batch can be divided between.
fn submit_markers(mut bank: Harness, count: u64) -> Harness {
    for _ in 0..count {
        let write = [WriteId::generate_unique().build_write(Command::Marker)];
        let result = bank.session.submit_operations(&write, 0, bank.time);
        result.unwrap();
    }
    submit_backlog(bank, 0)
}

fn send_allowances(bank: &mut Harness, indexes: std::ops::Range<u16>, allowance: Allowance) {
    for replica in indexes.map(ReplicaIndex) {
        bank.apply_input(Input::Message(replica, BankMessage::Allowance(allowance)));
    }
}

#[test]
fn send_a_backlog_only_after_all_but_f_grants_and_within_an_honest_one() {
    for faulty_bytes in [0, u32::MAX] {
        let mut bank = submit_markers(Harness::connect_session(Limits::default()), 1_000);
        for (replica, grant) in &mut bank.grants {
            grant.byte_count = if replica.0 < 2 { faulty_bytes } else { 3_000 };
        }
        for _ in 0..5 {
            assert_eq!(bank.take_requests(), []);
            bank.deliver_grant();
        }
        let [request] = &bank.take_requests()[..] else {
            panic!("expected one request");
        };
        assert!((2_900..=3_000).contains(&request.as_bytes().len()));
    }
}

#[test]
fn keep_a_steady_rate_without_grants_until_an_honest_replica_is_congested() {
    let mut bank = Harness::connect_session(Limits::default());
    let count_demands = |bank: &mut Harness| {
        for _ in 0..100 {
            let operations = [[0_u8; 60]; 10];
            let result = bank.session.submit_operations(&operations, 0, bank.time);
            result.unwrap();
            bank.advance_time(2 * MILLISECOND);
            for request in bank.take_requests() {
                bank.send_replies(&[0, 1, 2], &request, b"ok");
            }
        }
        std::mem::take(&mut bank.grants).len() / 7
    };
    for _ in 0..3 {
        count_demands(&mut bank);
    }
    bank.defers_grants = true;
    send_allowances(&mut bank, 0..2, CONGESTED);
    assert_eq!(count_demands(&mut bank), 0);
    send_allowances(&mut bank, 2..3, CONGESTED);
    assert_eq!(count_demands(&mut bank), 1);
}

/// Submits one call per millisecond, with grants that take 20 ms. Returns for how many milliseconds calls waited.
fn count_waiting_ms(bank: &mut Harness, duration_ms: u64) -> usize {
    bank.defers_grants = true;
    let (mut waiting_ms, mut grant_times) = (0, VecDeque::new());
    for token in 0..duration_ms {
        let result = bank
            .session
            .submit_operations(&[[0_u8; 100]], token, bank.time);
        result.unwrap();
        bank.advance_time(Duration::ZERO);
        while grant_times.pop_front_if(|time| *time <= token).is_some() {
            bank.deliver_grant();
        }
        grant_times.resize(bank.grants.len(), token + 20);
        waiting_ms += usize::from(bank.session.queue.lock().get_queued_bytes() > 0);
        for request in bank.take_requests() {
            bank.send_replies(&[0, 1, 2], &request, b"ok");
        }
        bank.advance_time(MILLISECOND);
    }
    waiting_ms
}

#[test]
fn start_a_steady_stream_of_calls_within_two_grants() {
    let mut bank = Harness::connect_session(Limits::default());
    // The first of these measures the bank's link.
    count_granted_bytes(&mut bank);
    count_granted_bytes(&mut bank);
    bank.advance_time(60 * SECOND);
    let waiting_ms = count_waiting_ms(&mut bank, 1_000);
    assert!(waiting_ms <= 40, "waiting_ms={waiting_ms}");
}

/// Grants take 20 ms and answers 45 ms.
#[test]
fn start_a_stream_of_one_call_per_millisecond_with_one_grant() {
    let mut bank = Harness::new_deferring_grants(Limits::default());
    bank.advance_time(20 * MILLISECOND);
    while bank.deliver_grant() {}
    let (mut grant_count, mut grant_times, mut requests) = (0, VecDeque::new(), VecDeque::new());
    let mut waiting_ms = 0;
    for time_ms in 0..1_000 {
        let result = bank
            .session
            .submit_operations(&[[0_u8; 100]], time_ms, bank.time);
        result.unwrap();
        bank.advance_time(Duration::ZERO);
        while grant_times.pop_front_if(|time| *time <= time_ms).is_some() {
            grant_count += usize::from(bank.grants[0].1.byte_count > 0);
            bank.deliver_grant();
        }
        grant_times.resize(bank.grants.len(), time_ms + 20);
        waiting_ms += usize::from(bank.session.queue.lock().get_queued_bytes() > 0);
        requests.extend(std::iter::repeat(time_ms + 45).zip(bank.take_requests()));
        while let Some((_, request)) = requests.pop_front_if(|(time, _)| *time <= time_ms) {
            bank.send_replies(&[0, 1, 2], &request, b"ok");
        }
        bank.advance_time(MILLISECOND);
    }
    assert!(
        waiting_ms < 45,
        "expected no wait after the first answer, waiting_ms={waiting_ms}"
    );
    assert_eq!(grant_count, 7, "expected one grant of each replica");
    assert_eq!(bank.session.queue.lock().get_queued_bytes(), 0);
}

#[test]
fn raise_no_allowance_for_a_backlog_that_has_not_grown() {
    let mut bank = Harness::connect_session(Limits::default());
    count_granted_bytes(&mut bank);
    count_granted_bytes(&mut bank);
    bank.advance_time(60 * SECOND);
    let mut bank = submit_backlog(bank, 100);
    while bank.deliver_grant() {}
    assert_eq!(bank.take_requests().len(), 1);
    assert_eq!(submit_backlog(bank, 100).take_requests(), []);
}

#[test]
fn send_a_single_call_at_once_during_congestion() {
    let mut bank = Harness::connect_session(Limits::default());
    send_allowances(&mut bank, 0..7, CONGESTED);
    assert_eq!(submit_backlog(bank, 1).take_requests().len(), 1);
}

#[test]
fn free_the_allowance_only_with_an_answer_or_a_grant() {
    let mut bank = Harness::connect_session(Limits::default());
    bank.defers_grants = true;
    let submit_calls = |bank: &mut Harness| {
        for operation in 0..4 {
            bank.submit_operation(operation);
            bank.advance_time(100 * MILLISECOND);
        }
        bank.take_requests()
    };
    let mut requests = submit_calls(&mut bank);
    assert_eq!(requests.len(), 3);
    while bank.deliver_grant() {}
    requests.extend(bank.take_requests());
    assert_eq!(requests.len(), 4);
    for request in requests {
        bank.send_replies(&[0, 1, 2], &request, b"ok");
    }
    for _ in 0..5 {
        let requests = submit_calls(&mut bank);
        assert_eq!((requests.len(), bank.grants.len()), (4, 0));
        for request in requests {
            bank.send_replies(&[0, 1, 2], &request, b"ok");
        }
    }
}

#[test]
fn send_one_restriction_at_a_time_ahead_of_a_backlog_during_congestion() {
    let mut bank = Harness::connect_session(Limits::default());
    send_allowances(&mut bank, 0..7, CONGESTED);
    let mut bank = submit_backlog(bank, 1_000);
    let writes = [17, 18].map(|id| {
        [
            WriteId::generate_unique().build_write(Command::Restrict(BankRestriction {
                bank_id: BankId(id),
                has_debits: true,
                has_credits: false,
            })),
        ]
    });
    for write in &writes {
        bank.session.submit_operations(write, 0, bank.time).unwrap();
    }
    for [write] in &writes {
        bank.advance_time(Duration::ZERO);
        let [request] = &bank.take_requests()[..] else {
            panic!("expected one request");
        };
        assert_eq!(request.get_payload(), write.encode_to_vec());
        bank.send_replies(&[0, 1, 2], request, b"ok");
    }
    assert_eq!(bank.take_requests(), []);
}

#[test]
fn send_small_requests_at_the_rate_that_congested_replicas_state() {
    let mut bank = Harness::connect_session(Limits::default());
    send_allowances(&mut bank, 0..7, CONGESTED);
    let mut request_count = 0;
    for operation in 0..100 {
        bank.submit_operation(operation);
        for request in bank.take_requests() {
            bank.send_replies(&[0, 1, 2], &request, b"ok");
            request_count += 1;
        }
        bank.advance_time(100 * MILLISECOND);
    }
    assert!(
        (10..=11).contains(&request_count),
        "request_count={request_count}"
    );
}

/// Submits 1,000 operations together, and returns the sum of what replica 0 grants until they are sent.
fn count_granted_bytes(bank: &mut Harness) -> usize {
    bank.defers_grants = true;
    let operations = [[0_u8; 60]; 1_000];
    let result = bank.session.submit_operations(&operations, 0, bank.time);
    result.unwrap();
    bank.advance_time(Duration::ZERO);
    let mut granted_bytes = 0;
    while let Some(&(replica, grant)) = bank.grants.front() {
        granted_bytes += usize::from(replica.0 == 0) * grant.byte_count as usize;
        bank.deliver_grant();
    }
    let [request] = &bank.take_requests()[..] else {
        panic!("expected one request");
    };
    bank.send_replies(&[0, 1, 2], request, b"ok");
    bank.advance_time(5 * SECOND);
    granted_bytes
}

/// The replicas pay for a grant whether or not it is used, so other sessions would wait for the excess.
#[test]
fn demand_only_the_size_of_a_single_submission_and_nothing_within_the_allowance() {
    let mut bank = Harness::connect_session(Limits::default());
    for _ in 0..3 {
        let granted_bytes = count_granted_bytes(&mut bank);
        assert!(
            (60_000..61_000).contains(&granted_bytes),
            "granted_bytes={granted_bytes}"
        );
    }
    let mut bank = Harness::connect_session(Limits::default());
    send_allowances(&mut bank, 0..7, Allowance::Burst(1 << 16));
    assert_eq!(count_granted_bytes(&mut bank), 0);
}

#[test]
fn ignore_the_allowance_of_f_replicas_while_few_others_are_connected() {
    let mut bank = Harness::connect_session(Limits::default());
    (3..7).for_each(|index| bank.apply_input(Input::Disconnected(ReplicaIndex(index))));
    send_allowances(&mut bank, 0..2, Allowance::Burst(u32::MAX));
    assert_eq!(submit_backlog(bank, 25).take_requests(), []);
}

#[test]
fn repeat_the_demand_on_a_new_connection_and_not_wait_for_disconnected_replicas() {
    let mut bank = submit_backlog(Harness::connect_session(Limits::default()), 1_000);
    bank.grants.clear();
    for replica in (0..7).map(ReplicaIndex) {
        bank.apply_input(Input::Disconnected(replica));
    }
    for replica in (0..5).map(ReplicaIndex) {
        bank.apply_input(Input::Connected(replica));
    }
    for _ in 0..5 {
        assert_eq!(bank.take_requests(), []);
        assert!(bank.deliver_grant());
    }
    assert_eq!(bank.take_requests().len(), 1);
}

/// Grants take one round trip and answers two.
#[test]
fn answer_10_000_calls_of_a_new_session_within_six_round_trips_of_380_ms() {
    let round_trip = 380 * MILLISECOND;
    let mut bank = Harness::new_deferring_grants(Limits::default());
    bank.advance_time(round_trip);
    while bank.deliver_grant() {}
    let (mut bank, mut earlier_requests) = (submit_backlog(bank, 10_000), Vec::new());
    for _ in 0..6 {
        let requests = std::mem::replace(&mut earlier_requests, bank.take_requests());
        bank.advance_time(round_trip);
        let grant_count = bank.grants.len();
        for request in requests {
            bank.send_replies(&[0, 1, 2], &request, b"ok");
        }
        (0..grant_count).for_each(|_| assert!(bank.deliver_grant()));
    }
    let completions = bank.completions.iter();
    let answered_count: usize = completions.map(|batch| batch.submissions.len()).sum();
    assert_eq!(answered_count, 10_000);
}

#[test]
fn resend_a_backlog_after_a_reconnection_only_with_a_grant() {
    let mut bank = submit_backlog(Harness::connect_session(Limits::default()), 300);
    while bank.deliver_grant() {}
    assert_ne!(bank.take_requests(), []);
    send_allowances(&mut bank, 0..7, CONGESTED);
    for build_input in [Input::Disconnected, Input::Connected] {
        (0..7).for_each(|index| bank.apply_input(build_input(ReplicaIndex(index))));
    }
    bank.advance_time(SECOND);
    let requests = bank.take_requests();
    let sent_bytes: usize = requests
        .iter()
        .map(|request| request.as_bytes().len())
        .sum();
    assert!(
        sent_bytes <= 2 << 10,
        "a reconnection resends without credit: sent_bytes={sent_bytes}"
    );
    while bank.deliver_grant() {}
    assert_ne!(bank.take_requests(), []);
}

/// Returns a session with a measured link and a backlog, while `disconnected_count` replicas are down.
fn submit_backlog_without_replicas(disconnected_count: u16) -> Harness {
    let mut bank = Harness::connect_session(Limits::default());
    count_granted_bytes(&mut bank);
    count_granted_bytes(&mut bank);
    bank.advance_time(60 * SECOND);
    for replica in (7 - disconnected_count..7).map(ReplicaIndex) {
        bank.apply_input(Input::Disconnected(replica));
    }
    submit_markers(bank, 5_000)
}

/// Delivers the next grants with `byte_counts`, and returns the size of the request that they release.
fn deliver_grants(bank: &mut Harness, byte_counts: &[u32]) -> usize {
    for &byte_count in byte_counts {
        bank.grants[0].1.byte_count = byte_count;
        bank.deliver_grant();
    }
    let sizes = bank.sent.drain(..).map(|sent| sent.1.as_bytes().len());
    sizes.max().unwrap_or(0)
}

#[test]
fn follow_the_smallest_grant_of_a_quorum_while_two_replicas_are_down() {
    let mut bank = submit_backlog_without_replicas(2);
    assert_eq!(deliver_grants(&mut bank, &[50_000; 4]), 0);
    assert!((7_000..=8_000).contains(&deliver_grants(&mut bank, &[8_000])));
}

#[test]
fn replace_the_small_grants_of_f_replicas_with_later_ones() {
    let mut bank = submit_backlog_without_replicas(0);
    let byte_counts = [0, 0, 20_000, 20_000, 20_000, 20_000];
    assert_eq!(deliver_grants(&mut bank, &byte_counts), 0);
    assert!((19_000..=20_000).contains(&deliver_grants(&mut bank, &[20_000])));
}

#[test]
fn send_slowly_if_a_quorum_lacks_the_grant_of_a_connected_replica() {
    for allowance in [CONGESTED, Allowance::default()] {
        let mut bank = submit_backlog_without_replicas(2);
        send_allowances(&mut bank, 3..4, allowance);
        assert_eq!(deliver_grants(&mut bank, &[50_000; 3]), 0);
        let deadline = bank.session.get_next_deadline().unwrap();
        assert!(deadline <= bank.time + 12 * SECOND, "deadline={deadline:?}");
        bank.advance_time(deadline - bank.time);
        assert!((3_000..=4_096).contains(&deliver_grants(&mut bank, &[])));
    }
}

#[test]
fn await_replicas_that_ignore_demands_once_and_again_after_a_response() {
    let mut bank = submit_backlog_without_replicas(2);
    assert_eq!(deliver_grants(&mut bank, &[20_000; 3]), 0);
    bank.grants.clear();
    bank.advance_time(1_500 * MILLISECOND);
    assert!((19_000..=20_000).contains(&deliver_grants(&mut bank, &[])));
    assert!((19_000..=20_000).contains(&deliver_grants(&mut bank, &[20_000; 3])));
    bank.grants.drain(..2);
    send_allowances(&mut bank, 3..4, Allowance::default());
    assert_eq!(deliver_grants(&mut bank, &[20_000; 3]), 0);
    assert!((7_000..=8_000).contains(&deliver_grants(&mut bank, &[8_000])));
}

/// Known issue: the session cannot tell them from honest replicas on thin links, which the quorum would need.
#[test]
#[should_panic(expected = "the backlog waits")]
fn send_a_backlog_while_two_replicas_are_unreachable_and_two_claim_a_full_link() {
    let mut bank = submit_backlog_without_replicas(2);
    send_allowances(&mut bank, 3..5, CONGESTED);
    deliver_grants(&mut bank, &[50_000; 3]);
    bank.advance_time(3 * SECOND);
    assert!(!bank.sent.is_empty(), "the backlog waits");
}

#[test]
fn ask_once_more_if_an_outage_has_delayed_the_grants() {
    let mut bank = submit_backlog(Harness::connect_session(Limits::default()), 300);
    for is_sent in [false, true] {
        bank.advance_time(2 * SECOND);
        for _ in 0..7 {
            bank.deliver_grant();
        }
        assert_eq!(!bank.take_requests().is_empty(), is_sent);
    }
}

/// On a full link a demand waits in proportion to its `min_bytes`, which may take minutes.
#[test]
fn replace_the_demand_of_a_large_submission_that_has_timed_out() {
    let mut bank = Harness::connect_session(Limits::default());
    send_allowances(&mut bank, 0..7, CONGESTED);
    bank.defers_grants = true;
    let result = (bank.session).submit_operations(&[[0_u8; 100]; 4_000], 0, bank.time);
    result.unwrap();
    bank.advance_time(Limits::default().timeout);
    assert_eq!((bank.completions.len(), bank.grants.len()), (1, 7));
    bank.grants.clear();
    let mut bank = submit_backlog(bank, 100);
    while bank.deliver_grant() {}
    assert_ne!(bank.take_requests(), []);
}

/// A recovering replica refuses every request, and fetches it from its peers later.
#[test]
fn spend_grants_on_copies_only_if_no_quorum_has_the_request() {
    for (refusing_count, expected_grant_count) in [(2, 0), (3, 7)] {
        let mut bank = Harness::connect_session(Limits::default());
        send_allowances(&mut bank, 0..7, CONGESTED);
        let mut bank = submit_backlog(bank, 25);
        while bank.deliver_grant() {}
        let refusal = BankMessage::Refusal {
            request_digest: bank.take_requests()[0].get_digest(),
            reason: RefusalReason::NotReady,
        };
        for replica in (0..refusing_count).map(ReplicaIndex) {
            bank.apply_input(Input::Message(replica, refusal.clone()));
        }
        bank.advance_time(SECOND);
        assert_eq!(bank.grants.len(), expected_grant_count);
    }
}
