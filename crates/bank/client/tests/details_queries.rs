//! Reads of payment details add little work to replicas that are already late.

use std::thread;
use std::time::{Duration, Instant};

use futures_executor::block_on;
use heronfield_client::payments::PaymentError;
use heronfield_client::{Client, Limits, QueryError};
use heronfield_mock_cluster::{Behavior, MockCluster};
use heronfield_protocol::*;

/// The limit of a client.
const QUERIES_IN_FLIGHT: usize = 12;

fn read_details(client: &Client, record_index: u64) -> Result<Option<Vec<u8>>, PaymentError> {
    let details = Details::new(vec![1]).unwrap();
    let record = Record {
        sequence: 1,
        timestamp: Timestamp(1),
        event: Event::Write(WriteEvent {
            bank_id: BankId(2),
            id: OperationId::from_u128(1),
            age_us: 0,
            result: ResultCode::Ok,
            counterparty_id: Some(BankId(1)),
            terms_digest: None,
            details: Some(Box::new(DetailsRef::new(&details, 0))),
            command: Command::Marker,
        }),
    };
    block_on(client.read_details(&[(record_index, &record)])).remove(0)
}

#[test]
fn ask_a_second_replica_before_all() {
    let cluster = MockCluster::start_replicas([Behavior::IgnoresSingleReplicaQueries; 7]);
    let client = Client::connect_bank(&cluster.config).unwrap();
    // The answer shows that replicas are connected.
    block_on(client.execute_operation(Operation::GetAccount(AccountId(2)))).unwrap_err();
    let result = read_details(&client, 0);
    assert!(
        matches!(
            result,
            Err(PaymentError::Query(QueryError::Refused(ResultCode::TooOld)))
        ),
        "{result:?}"
    );
    assert_eq!(cluster.ignored_queries.lock().unwrap().len(), 2);
}

/// The reads start at intervals, so each would get the permit of an earlier one just before its own timeout.
#[test]
fn send_no_query_whose_time_has_nearly_passed() {
    let cluster = MockCluster::start_replicas([Behavior::IgnoresQueries; 7]);
    let timeout = Duration::from_millis(480);
    let limits = Limits {
        timeout,
        ..Limits::default()
    };
    let client = &Client::connect_with_limits(&cluster.config, limits).unwrap();
    while block_on(client.execute_operation(Operation::GetAccount(AccountId(2)))).is_err() {}
    let started_at = Instant::now();
    thread::scope(|scope| {
        for record_index in 0..300 {
            scope.spawn(move || read_details(client, record_index).unwrap_err());
            thread::sleep(Duration::from_millis(2));
        }
    });
    let round_count = started_at.elapsed().div_duration_f64(timeout / 2).ceil() as usize;
    let query_count = cluster.ignored_queries.lock().unwrap().len();
    assert!(
        (1..=QUERIES_IN_FLIGHT * round_count).contains(&query_count),
        "query_count={query_count} round_count={round_count}"
    );
}

#[test]
fn report_details_as_lost_only_if_every_replica_lacks_them() {
    for last_behavior in [Behavior::LacksDetails, Behavior::IgnoresQueries] {
        let mut behaviors = [Behavior::LacksDetails; 7];
        behaviors[6] = last_behavior;
        let cluster = MockCluster::start_replicas(behaviors);
        let is_lost = last_behavior == Behavior::LacksDetails;
        let limits = Limits {
            timeout: Duration::from_secs(if is_lost { 30 } else { 3 }),
            ..Limits::default()
        };
        let client = Client::connect_with_limits(&cluster.config, limits).unwrap();
        while client.get_connected_count() < 7 {
            thread::sleep(Duration::from_millis(10));
        }
        let Err(PaymentError::Query(error)) = read_details(&client, 0) else {
            panic!("no replica has the details");
        };
        assert_eq!(error == QueryError::LOST_DETAILS, is_lost, "{error}");
        assert_eq!(error.is_transient(), !is_lost, "{error}");
    }
}
