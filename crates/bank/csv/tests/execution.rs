//! Ordered execution against mock replicas that leave some requests unanswered.

use std::time::Duration;

use heronfield_client::{Client, ClientError, Limits, OutcomeUnknown, WriteId};
use heronfield_csv::{SubmissionError, TransferFile};
use heronfield_mock_cluster::{Behavior, MockCluster};
use heronfield_protocol::{AccountId, Command, Operation};
use heronfield_submission::execution::execute_in_order;
use heronfield_submission::id_index::IndexedClient;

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
async fn read_accounts(behavior: Behavior, account_count: u64, has_write: bool) -> Vec<Answer> {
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
    let answers = execute_in_order(&client, &reads, |_| {}).await;
    assert_eq!(answers.len(), reads.len());
    Vec::from_iter(answers.into_iter().map(|answer| Ok(answer?.sequence)))
}

#[tokio::test]
async fn resend_a_request_that_timed_out_behind_another() {
    let accounts = read_accounts(Behavior::IgnoresPipelinedRequests, 4200, true).await;
    assert!(accounts.into_iter().eq((0..4200).map(Ok)));
}

#[tokio::test]
async fn split_a_request_that_is_too_long_for_the_timeout() {
    let accounts = read_accounts(Behavior::AnswersUpTo(300), 500, true).await;
    assert!(accounts.into_iter().eq((0..500).map(Ok)));
}

#[tokio::test]
async fn end_the_call_when_a_short_request_times_out() {
    assert_reply_timeouts(&read_accounts(Behavior::AnswersUpTo(0), 500, true).await);
}

#[tokio::test]
async fn answer_several_requests_of_reads_without_pipelining() {
    let accounts = read_accounts(Behavior::IgnoresPipelinedRequests, 4200, false).await;
    assert!(accounts.into_iter().eq((0..4200).map(Ok)));
}

#[tokio::test]
async fn split_a_request_of_reads_that_is_too_long_for_the_timeout() {
    let accounts = read_accounts(Behavior::AnswersUpTo(300), 500, false).await;
    assert!(accounts.into_iter().eq((0..500).map(Ok)));
}

#[tokio::test]
async fn end_the_call_when_a_short_request_of_reads_times_out() {
    let accounts = read_accounts(Behavior::AnswersUpTo(0), 500, false).await;
    assert_reply_timeouts(&accounts);
}

/// An abandoned request still occupies the link, so only one may precede each retry.
#[tokio::test]
async fn look_up_the_ids_of_a_file_in_one_request_window() {
    let cluster = MockCluster::start_replicas([Behavior::AnswersUpTo(1); 7]);
    let limits = Limits {
        timeout: Duration::from_secs(3),
        ..Limits::default()
    };
    let client = Client::connect_with_limits(&cluster.config, limits).unwrap();
    let index_directory = cluster.config.key_file.with_file_name("id-index");
    let client = IndexedClient::new(client, vec![index_directory], || false);
    let mut text = String::from("id,created_at,debit_account,credit_account,amount,currency\n");
    text.extend((0..16_000).map(|index| format!("TX-{index},2026-12-15,1,2,1.00,EUR\n")));
    let mut file = TransferFile::read_file(text.as_bytes(), Default::default()).unwrap();
    let error = file.submit_file(&client, false, |_| {}).await.err();
    assert!(
        matches!(
            error,
            Some(SubmissionError::Call(ClientError::OutcomeUnknown(
                OutcomeUnknown::Timeout { .. }
            )))
        ),
        "error={error:?}"
    );
    let request_count = cluster.ignored_queries.lock().unwrap().len();
    assert!(
        (1..=3).contains(&request_count),
        "request_count={request_count}"
    );
}
