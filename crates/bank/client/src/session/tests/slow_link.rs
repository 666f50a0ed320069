//! A backlog of separate calls on a bank's link of any speed.

use std::collections::VecDeque;

use heronfield_protocol::Command;
use heronfield_protocol::operation::decode_operations;

use super::*;
use crate::WriteId;

/// Submits 10,000 writes at once. Returns how many were answered, and the time of the last answer.
fn send_backlog(link_kbit: u32) -> (usize, Duration) {
    let mut bank = Harness::connect_session(Limits::default());
    bank.defers_grants = true;
    let build_write = |_| WriteId::generate_unique().build_write(Command::Marker);
    let writes = Vec::from_iter((0..10_000).map(build_write));
    for (token, write) in (0..).zip(writes.chunks(1)) {
        bank.session
            .submit_operations(write, token, bank.time)
            .unwrap();
    }
    bank.advance_time(Duration::ZERO);
    let (mut link, mut answered_count, mut answered_at) = (VecDeque::new(), 0, bank.time);
    loop {
        link.extend(bank.take_requests());
        let Some(request) = link.pop_front() else {
            // A demand follows the earlier requests through the link.
            match bank.deliver_grant() {
                true => continue,
                false => break,
            }
        };
        let bit_count = 7 * 8 * request.as_bytes().len() as u32;
        bank.advance_time(bit_count * MILLISECOND / link_kbit + 20 * MILLISECOND);
        bank.send_replies(&[0, 1, 2], &request, b"ok");
        for completion in bank
            .completions
            .drain(..)
            .filter(|completion| completion.result.is_ok())
        {
            let mut operations = Vec::new();
            decode_operations(
                request.get_payload(),
                request.get_operation_count(),
                &mut operations,
            )
            .unwrap();
            let expected = completion
                .submissions
                .iter()
                .map(|&(token, _)| &writes[token as usize]);
            assert!(operations.iter().eq(expected));
            (answered_count, answered_at) = (answered_count + operations.len(), bank.time);
        }
    }
    (answered_count, answered_at)
}

/// Within the timeout, the link carries seven copies of about 1,100 of these writes.
#[test]
fn answer_most_of_what_a_link_of_128_kbit_carries() {
    let (answered_count, _) = send_backlog(128);
    assert!(answered_count > 500, "answered_count={answered_count}");
}

#[test]
fn reach_full_batches_after_one_answer_on_a_fast_link() {
    let (answered_count, answered_at) = send_backlog(1_000_000);
    assert_eq!(answered_count, 10_000);
    assert!(
        answered_at < 160 * MILLISECOND,
        "answered_at={answered_at:?}"
    );
}

/// Sends one short request and then `request_count` of the size that the session advises, one at a time, as
/// `submit` does. Returns the size that it advises afterwards.
fn measure_link_bytes(link_kbit: u32, commit_ms: u32, request_count: usize) -> usize {
    const MAX_MARKER_BYTES: usize = 20;
    let mut bank = Harness::connect_session(Limits::default());
    bank.defers_grants = true;
    let mut write_count = 1;
    for _ in 0..=request_count {
        let build_write = |_| WriteId::generate_unique().build_write(Command::Marker);
        let writes = Vec::from_iter((0..write_count).map(build_write));
        bank.session
            .submit_operations(&writes, 0, bank.time)
            .unwrap();
        let request = loop {
            bank.advance_time(MILLISECOND);
            if let Some(request) = bank.take_requests().pop() {
                break request;
            }
            bank.deliver_grant();
        };
        let bit_count = 7 * 8 * request.as_bytes().len() as u32;
        bank.advance_time(bit_count * MILLISECOND / link_kbit);
        while bank.deliver_grant() {}
        bank.advance_time(commit_ms * MILLISECOND);
        bank.send_replies(&[0, 1, 2], &request, b"ok");
        assert!(bank.completions.pop().unwrap().result.is_ok());
        bank.take_requests();
        write_count = 4_096.min(bank.session.get_link_bytes() / MAX_MARKER_BYTES);
    }
    bank.session.get_link_bytes()
}

#[test]
fn advise_long_requests_on_a_fast_link_while_commits_are_slow() {
    for (commit_ms, request_count) in [(60, 2), (1_000, 4), (2_000, 7)] {
        let link_bytes = measure_link_bytes(1_000_000, commit_ms, request_count);
        assert!(
            link_bytes > 64 << 10,
            "commit_ms={commit_ms} link_bytes={link_bytes}"
        );
    }
}

#[test]
fn advise_short_requests_on_a_slow_link_whatever_the_commit_latency() {
    for commit_ms in [60, 1_000] {
        assert_eq!(measure_link_bytes(128, commit_ms, 10), 5 << 10);
        // The link carries seven copies of 17.4 KiB in a second.
        assert!(measure_link_bytes(1_000, commit_ms, 10) < 20 << 10);
    }
}
