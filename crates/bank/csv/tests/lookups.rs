//! The look-ups of a file against mock replicas that leave some requests unanswered.

use std::time::{Duration, Instant};

use heronfield_client::{Client, ClientError, Limits, OutcomeUnknown, WriteId, get_result_code};
use heronfield_csv::{SubmissionError, TransferFile};
use heronfield_mock_cluster::{Behavior, MockCluster};
use heronfield_protocol::{Command, ResultCode};
use heronfield_submission::execution::update_pending_answers;

/// An abandoned request still occupies the link, so only one may precede each retry.
#[tokio::test]
async fn look_up_the_ids_of_a_file_in_one_request_window() {
    let cluster = MockCluster::start_replicas([Behavior::AnswersUpTo(1); 7]);
    let limits = Limits {
        timeout: Duration::from_secs(3),
        ..Limits::default()
    };
    let client = Client::connect_with_limits(&cluster.config, limits).unwrap();
    // A request that precedes the connections is signed again, which the mock would count as another.
    let started_at = Instant::now();
    while client.get_connected_count() < 7 {
        assert!(
            started_at.elapsed() < Duration::from_secs(30),
            "the client has not connected"
        );
        std::thread::sleep(Duration::from_millis(10));
    }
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

/// The transfer may have settled since the ledger first answered `queued`.
#[tokio::test]
async fn report_no_first_result_of_a_payment_whose_state_cannot_be_read() {
    let cluster = MockCluster::start_replicas([Behavior::QueuesWritesAndRefusesReads; 7]);
    let client = Client::connect_bank(&cluster.config).unwrap();
    let write_id = WriteId::generate_unique();
    let mut answers = client
        .execute_batch(&[write_id.build_write(Command::Marker)])
        .await;
    assert_eq!(get_result_code(&answers[0]), Some(ResultCode::Queued));
    update_pending_answers(&client, &mut answers, |_| write_id.id).await;
    let refusal = OutcomeUnknown::Indeterminate(ResultCode::Unauthorized);
    assert_eq!(answers, [Err(refusal.into())]);
}
