//! A backlog of separate calls on a bank's link of any speed.

use std::collections::VecDeque;

use heronfield_protocol::Command;
use heronfield_protocol::operation::decode_operations;

use super::*;
use crate::WriteId;

/// Submits 10,000 writes at once. Returns how many were answered, and the time of the last answer.
fn send_backlog(link_kbit: u32) -> (usize, Duration) {
    let mut bank = Harness::connect_session(Limits::default());
    let build_write = |_| WriteId::generate_unique().build_write(Command::Marker);
    let writes = Vec::from_iter((0..10_000).map(build_write));
    for (token, write) in (0..).zip(writes.chunks(1)) {
        bank.session
            .submit_operations(write, token, bank.time)
            .unwrap();
    }
    bank.advance_time(Duration::ZERO);
    let (mut link, mut answered_count, mut answered_at) =
        (VecDeque::from(bank.take_requests()), 0, bank.time);
    while let Some(request) = link.pop_front() {
        let bit_count = 7 * 8 * request.as_bytes().len() as u32;
        bank.advance_time(bit_count * MILLISECOND / link_kbit + 20 * MILLISECOND);
        bank.send_replies(&[0, 1, 2], &request, b"ok");
        link.extend(bank.take_requests());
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
