//! The reads of a submission that may have executed twice.

use heronfield_protocol::outcome::encode_outcomes;
use heronfield_protocol::{AccountId, Command, Operation};

use super::*;
use crate::WriteId;

fn submit_reads_around_write(harness: &mut Harness) -> Request {
    let read = Operation::GetAccount(AccountId(1));
    let write = WriteId::generate_unique().build_write(Command::Marker);
    harness
        .session
        .submit_operations(&[read.clone(), write, read], 0, harness.time)
        .unwrap();
    harness.advance_time(Duration::ZERO);
    harness.take_requests().remove(0)
}

fn encode_sequences(sequences: [u64; 3]) -> &'static [u8] {
    encode_outcomes(&sequences.map(|sequence| Outcome::new(ResultCode::Ok, sequence))).leak()
}

/// Submits a read, a write and a read, and after `disturb` answers them with `sequences`.
/// Returns which results are outcomes.
fn list_accepted(sequences: [u64; 3], disturb: impl Fn(&mut Harness, &Request)) -> Vec<bool> {
    let harness = Harness::connect_session(Limits::default());
    list_accepted_in(harness, sequences, disturb)
}

/// Returns a session whose last answer had `sequence`.
fn connect_at_sequence(sequence: u64) -> Harness {
    let mut harness = Harness::connect_session(Limits::default());
    harness.submit_operation(0);
    let request = harness.take_requests().remove(0);
    let payload = encode_outcomes(&[Outcome::new(ResultCode::Ok, sequence)]);
    harness.send_replies(&[0, 1, 2], &request, payload.leak());
    assert_eq!(take_accepted(&mut harness), [true]);
    harness
}

fn list_accepted_in(
    mut harness: Harness,
    sequences: [u64; 3],
    disturb: impl Fn(&mut Harness, &Request),
) -> Vec<bool> {
    let first = submit_reads_around_write(&mut harness);
    disturb(&mut harness, &first);
    let newest = harness.take_requests().pop().unwrap_or(first);
    harness.send_replies(&[0, 1, 2, 3], &newest, encode_sequences(sequences));
    take_accepted(&mut harness)
}

fn take_accepted(harness: &mut Harness) -> Vec<bool> {
    let mut accepted = Vec::new();
    harness
        .completions
        .remove(0)
        .deliver_results(|_, results| accepted.extend(results.iter().map(Result::is_ok)));
    accepted
}

fn reconnect_replica(harness: &mut Harness, index: u16) {
    harness.apply_input(Input::Disconnected(ReplicaIndex(index)));
    harness.apply_input(Input::Connected(ReplicaIndex(index)));
}

#[test]
fn report_no_read_from_a_second_execution_of_its_submission() {
    let disturbances: [fn(&mut Harness, &Request); 4] = [
        |harness, _| harness.advance_time(4 * SECOND),
        |harness, _| harness.apply_input(Input::Disconnected(ReplicaIndex(6))),
        |harness, _| (0..3).for_each(|index| reconnect_replica(harness, index)),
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
    let disturbances: [fn(&mut Harness, &Request); 2] = [
        |_, _| {},
        |harness, _| harness.apply_input(Input::Disconnected(ReplicaIndex(6))),
    ];
    for disturb in disturbances {
        let accepted = list_accepted_in(connect_at_sequence(791), [807, 791, 807], disturb);
        assert_eq!(accepted, [true; 3]);
    }
}

/// One request executes twice and no connection closes. The replies to its first execution are late or
/// were never sent, and Byzantine replicas confirm the second one.
#[test]
fn report_no_read_from_a_second_execution_without_evidence_of_the_first() {
    let accepted = list_accepted_in(connect_at_sequence(790), [807, 791, 807], |_, _| {});
    assert_eq!(accepted, [false, true, false]);
}

#[test]
fn ignore_a_sequence_from_before_a_view_reset() {
    let enter_reset = |harness: &mut Harness, _: &Request| harness.view = View(1_000_000_001);
    let accepted = list_accepted_in(connect_at_sequence(900), [807, 791, 807], enter_reset);
    assert_eq!(accepted, [false, true, false]);
}

#[test]
fn report_a_read_between_two_copies_of_a_write_and_before_a_conflict() {
    let write = WriteId::generate_unique().build_write(Command::Marker);
    let read = Operation::GetAccount(AccountId(1));
    let operations = [write.clone(), read, write];
    for (result, sequence) in [(ResultCode::Ok, 791), (ResultCode::IdConflict, 5)] {
        let saved = Outcome::new(ResultCode::Ok, 791);
        let mut results = [saved.clone(), saved, Outcome::new(result, sequence)].map(Ok);
        discard_reordered_reads(&operations, &mut results, 0, true);
        assert!(results.iter().all(Result::is_ok), "{results:?}");
    }
}

#[test]
fn answer_every_read_from_the_first_execution_while_two_replicas_restart() {
    let mut harness = Harness::connect_session(Limits::default());
    harness.complete_round_trip(50 * MILLISECOND);
    harness.completions.clear();
    let request = submit_reads_around_write(&mut harness);
    assert_eq!(request.get_header().route, Route::BROADCAST);
    (0..2).for_each(|index| reconnect_replica(&mut harness, index));
    harness.send_replies(&[2], &request, encode_sequences([790, 791, 791]));
    harness.send_replies(&[0, 1, 2], &request, encode_sequences([807, 791, 807]));
    harness.send_replies(&[3, 4], &request, encode_sequences([790, 791, 791]));
    let mut sequences = Vec::new();
    harness.completions.remove(0).deliver_results(|_, results| {
        sequences.extend(results.iter().flatten().map(|outcome| outcome.sequence))
    });
    assert_eq!(sequences, [790, 791, 791]);
}

/// Replica 0 has skipped the first execution by a state transfer, and replicas 1 and 2 are Byzantine.
#[test]
fn report_no_read_from_a_second_execution_that_is_the_first_reply_of_three_replicas() {
    let disturbances: [fn(&mut Harness); 2] = [
        |harness| harness.advance_time(4 * SECOND),
        |harness| (3..7).for_each(|index| reconnect_replica(harness, index)),
    ];
    let accepted = disturbances.map(|disturb| {
        let mut harness = Harness::connect_session(Limits::default());
        let first = submit_reads_around_write(&mut harness);
        disturb(&mut harness);
        let newest = harness.take_requests().pop().unwrap_or(first.clone());
        harness.send_replies(&[0], &newest, encode_sequences([807, 791, 807]));
        harness.send_replies(&[1, 2], &first, encode_sequences([807, 791, 807]));
        take_accepted(&mut harness)
    });
    assert_eq!(accepted, [[false, true, false]; 2]);
}
