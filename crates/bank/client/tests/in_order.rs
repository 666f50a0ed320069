//! Ordered execution against mock replicas that leave some requests unanswered.

use std::time::Duration;

use futures_executor::block_on;
use heronfield_client::{Client, ClientError, Limits, OutcomeUnknown, WriteId};
use heronfield_mock_cluster::{Behavior, MockCluster};
use heronfield_protocol::{AccountId, Command, Operation, ResultCode};

const TIMEOUT: Duration = Duration::from_secs(5);

/// The id of the account that was read, or the error.
type Answer = Result<u64, ClientError>;

#[track_caller]
fn assert_reply_timeouts(answers: &[Answer]) {
    for (index, answer) in answers.iter().enumerate() {
        assert!(
            matches!(
                answer,
                Err(ClientError::OutcomeUnknown(OutcomeUnknown::Timeout {
                    timeout: TIMEOUT,
                    ..
                }))
            ),
            "index={index} answer={answer:?}"
        );
    }
}

/// Reads the first `account_count` accounts, and returns one answer each. If `has_write`,
/// a write replaces the first read.
fn read_accounts(behavior: Behavior, account_count: u64, has_write: bool) -> Vec<Answer> {
    let cluster = MockCluster::start_replicas([behavior; 7]);
    let limits = Limits {
        timeout: Duration::from_secs(5),
        ..Limits::default()
    };
    let client = Client::connect_with_limits(&cluster.config, limits).unwrap();
    let mut reads =
        Vec::from_iter((0..account_count).map(|id| Operation::GetAccount(AccountId(id))));
    // Only a request with a write is pipelined. The mock answers a write like the read of account 0.
    if has_write {
        reads[0] = WriteId::generate_unique().build_write(Command::Marker);
    }
    let answers = block_on(client.execute_in_order(&reads, |_| {}));
    assert_eq!(answers.len(), reads.len());
    Vec::from_iter(answers.into_iter().map(|answer| Ok(answer?.sequence)))
}

#[test]
fn resend_a_request_that_timed_out_behind_another() {
    let accounts = read_accounts(Behavior::IgnoresPipelinedRequests, 4200, true);
    assert!(accounts.into_iter().eq((0..4200).map(Ok)));
}

#[test]
fn omit_require_order_under_rules_that_lack_it() {
    let accounts = read_accounts(Behavior::HasRules3, 4200, true);
    assert!(accounts.into_iter().eq((0..4200).map(Ok)));
}

#[test]
fn end_the_call_when_a_request_with_writes_is_refused_as_a_whole() {
    let refusal = OutcomeUnknown::Indeterminate(ResultCode::Unauthorized);
    let answers = read_accounts(Behavior::RefusesRequestOfAccount1, 4200, true);
    assert!(answers == vec![Err(refusal.into()); 4200]);
}

#[test]
fn split_a_request_that_is_too_long_for_the_timeout() {
    let accounts = read_accounts(Behavior::AnswersUpTo(300), 500, true);
    assert!(accounts.into_iter().eq((0..500).map(Ok)));
}

#[test]
fn end_the_call_when_a_short_request_times_out() {
    assert_reply_timeouts(&read_accounts(Behavior::AnswersUpTo(0), 500, true));
}

#[test]
fn answer_several_requests_of_reads_without_pipelining() {
    let accounts = read_accounts(Behavior::IgnoresPipelinedRequests, 4200, false);
    assert!(accounts.into_iter().eq((0..4200).map(Ok)));
}

#[test]
fn split_a_request_of_reads_that_is_too_long_for_the_timeout() {
    let accounts = read_accounts(Behavior::AnswersUpTo(300), 500, false);
    assert!(accounts.into_iter().eq((0..500).map(Ok)));
}

#[test]
fn end_the_call_when_a_short_request_of_reads_times_out() {
    let accounts = read_accounts(Behavior::AnswersUpTo(0), 500, false);
    assert_reply_timeouts(&accounts);
}
