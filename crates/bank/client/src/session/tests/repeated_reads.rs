//! The reads of a submission that may have executed twice.

use heronfield_protocol::outcome::encode_outcomes;
use heronfield_protocol::{AccountId, Command, Operation};

use super::*;
use crate::WriteId;

/// Submits a read, a write and a read, and after `disturb` answers them with `sequences`.
/// Returns which results are outcomes.
fn list_accepted(sequences: [u64; 3], disturb: impl Fn(&mut Harness, &Request)) -> Vec<bool> {
    let mut harness = Harness::connect_session(Limits::default());
    let read = Operation::GetAccount(AccountId(1));
    let write = WriteId::generate_unique().build_write(Command::Marker);
    harness
        .session
        .submit_operations(&[read.clone(), write, read], 0, harness.time)
        .unwrap();
    harness.advance_time(Duration::ZERO);
    let first = harness.take_requests().remove(0);
    disturb(&mut harness, &first);
    let newest = harness.take_requests().pop().unwrap_or(first);
    let outcomes = sequences.map(|sequence| Outcome::new(ResultCode::Ok, sequence));
    harness.send_replies(&[0, 1, 2], &newest, encode_outcomes(&outcomes).leak());
    let mut accepted = Vec::new();
    harness
        .completions
        .remove(0)
        .deliver_results(|_, results| accepted.extend(results.iter().map(Result::is_ok)));
    accepted
}

#[test]
fn report_no_read_from_a_second_execution_of_its_submission() {
    let disturbances: [fn(&mut Harness, &Request); 3] = [
        |harness, _| harness.advance_time(4 * SECOND),
        |harness, _| harness.apply_input(Input::Disconnected(ReplicaIndex(6))),
        |harness, request| harness.send_replies(&[0], request, b"first execution"),
    ];
    for disturb in disturbances {
        assert_eq!(
            list_accepted([807, 791, 807], disturb),
            [false, true, false]
        );
        assert_eq!(list_accepted([791, 791, 791], disturb), [false, true, true]);
        assert_eq!(list_accepted([790, 791, 791], disturb), [true; 3]);
    }
}

#[test]
fn report_the_reads_beside_a_write_that_the_caller_repeats() {
    assert_eq!(list_accepted([807, 791, 807], |_, _| {}), [true; 3]);
}
