//! The client over real sockets, against honest and faulty mock replicas.

use std::sync::mpsc;
use std::task::{Context, Waker};
use std::time::{Duration, Instant};

use futures_executor::block_on;
use futures_timer::Delay;
use futures_util::future::{FutureExt, select};
use heronfield_client::payments::{NewPayment, PaymentError};
use heronfield_client::{
    Client, ClientError, ConfigError, Limits, OutcomeUnknown, QueryError, WriteId,
};
use heronfield_mock_cluster::Behavior::*;
use heronfield_mock_cluster::MockCluster;
use heronfield_protocol::{
    AccountId, Amount, Command, Operation, Outcome, Reference, ResultCode, Transfer,
};

const READ: Operation<'static> = Operation::GetAccount(AccountId(1));

/// Reads the accounts below `account_count` and checks that each result reaches its operation.
fn assert_reads_succeed(client: &Client, account_count: u64) {
    let reads =
        Vec::from_iter((0..account_count).map(|number| Operation::GetAccount(AccountId(number))));
    let expected = (0..account_count).map(|number| Ok(Outcome::new(ResultCode::Ok, number)));
    assert_eq!(
        block_on(client.execute_batch(&reads)),
        Vec::from_iter(expected)
    );
}

#[test]
fn return_honest_results_to_concurrent_callers_despite_faulty_replicas() {
    let cluster =
        MockCluster::start_replicas([Lies, Lies, SendsGarbage, RefusesKey, Honest, Honest, Honest]);
    let client = Client::connect_bank(&cluster.config).unwrap();
    std::thread::scope(|scope| {
        for account_count in [1, 100, 5000, 20_000] {
            let client = &client;
            scope.spawn(move || assert_reads_succeed(client, account_count));
        }
    });
}

/// A mock relays nothing, so only a broadcast is answered, and each of those also goes to the first two.
#[test]
fn keep_sending_to_the_others_while_a_replica_never_reads() {
    assert_large_batches_succeed(&MockCluster::start_replicas([
        NeverReads, NeverReads, Honest, Honest, Honest, Honest, Honest,
    ]));
}

#[test]
fn send_large_batches_with_the_grants_of_three_replicas() {
    assert_large_batches_succeed(&MockCluster::start_replicas([
        NeverReads, NeverReads, Honest, Honest, Honest, RefusesKey, RefusesKey,
    ]));
}

fn assert_large_batches_succeed(cluster: &MockCluster) {
    let client = Client::connect_bank(&cluster.config).unwrap();
    let transfer = Transfer {
        debit_account: AccountId(1),
        credit_account: AccountId(2),
        amount: Amount(1),
        currency: None,
        reference: Reference::new("x".repeat(175)).unwrap(),
    };
    // 40 MB in all: more than the send queue and the socket buffers of a connection hold.
    let writes = vec![WriteId::generate_unique().build_write(Command::Transfer(transfer)); 20_000];
    for _ in 0..10 {
        assert!(
            block_on(client.execute_batch(&writes))
                .iter()
                .all(Result::is_ok),
            "a write of a large batch has failed"
        );
    }
}

#[test]
fn complete_call_after_reconnect() {
    let cluster = MockCluster::start_replicas([
        DropsFirstConnection,
        Honest,
        Honest,
        NeverReads,
        NeverReads,
        NeverReads,
        NeverReads,
    ]);
    assert_reads_succeed(&Client::connect_bank(&cluster.config).unwrap(), 1);
}

#[test]
fn repeat_only_throttled_operations() {
    let cluster = MockCluster::start_replicas([ThrottlesOnce; 7]);
    assert_reads_succeed(&Client::connect_bank(&cluster.config).unwrap(), 10);
}

/// A write that the client holds back may miss its deadline.
#[test]
fn send_a_write_at_once_after_a_throttled_one() {
    let timeout = Duration::from_secs(600);
    let cluster = MockCluster::start_replicas([ThrottlesFor(timeout); 7]);
    let client = connect_with_timeout(&cluster, timeout);
    let start_write = || {
        Box::pin(client.execute_operation(WriteId::generate_unique().build_write(Command::Marker)))
    };
    block_on(client.execute_submission(&[READ], None));
    drop(block_on(select(
        start_write(),
        Delay::new(Duration::from_millis(200)),
    )));
    for _ in 0..20 {
        std::thread::sleep(Duration::from_millis(50));
        let request_count = client.get_request_count();
        // Dropping the future withdraws only a write that has not been queued.
        start_write().now_or_never();
        wait_until("the write is sent", || {
            client.get_request_count() > request_count
        });
    }
}

#[track_caller]
fn wait_until(description: &str, is_done: impl Fn() -> bool) {
    let started_at = Instant::now();
    while !is_done() {
        assert!(
            started_at.elapsed() < Duration::from_secs(10),
            "timeout waiting until {description}"
        );
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn report_unknown_outcome_and_connection_errors_without_a_quorum() {
    let cluster = MockCluster::start_replicas([
        Lies, Lies, Honest, Honest, RefusesKey, RefusesKey, RefusesKey,
    ]);
    let limits = Limits {
        timeout: Duration::from_secs(2),
        ..Limits::default()
    };
    let client = Client::connect_with_limits(&cluster.config, limits).unwrap();
    let result = block_on(client.execute_operation(READ));
    assert!(
        matches!(
            result,
            Err(ClientError::OutcomeUnknown(OutcomeUnknown::Timeout { .. }))
        ),
        "result={result:?}"
    );
    let (replica, reason) = client.list_connection_errors().pop().unwrap();
    assert!(
        replica.0 == 6 && reason.contains("does not know this key"),
        "replica={replica}, reason={reason}"
    );
}

#[test]
fn complete_pending_callbacks_when_the_client_is_dropped() {
    let cluster = MockCluster::start_replicas([NeverReads; 7]);
    let (sender, receiver) = mpsc::channel();
    Client::connect_bank(&cluster.config)
        .unwrap()
        .submit_operations(&[READ], move |results| {
            sender.send(results.to_vec()).unwrap()
        });
    assert_eq!(
        receiver.recv().unwrap(),
        [Err(OutcomeUnknown::Closed.into())]
    );
}

#[test]
fn refuse_configuration_with_a_missing_replica() {
    let mut cluster = MockCluster::start_replicas([Honest; 7]);
    cluster.config.replicas.pop();
    let error = Client::connect_bank(&cluster.config).err();
    assert!(
        matches!(
            error,
            Some(ConfigError::ReplicaCount {
                configured_count: 6,
                expected_count: 7
            })
        ),
        "error={error:?}"
    );
}

#[test]
fn ignore_pages_and_receipt_replies_of_two_byzantine_replicas() {
    let cluster = MockCluster::start_replicas([
        Lies,
        Lies,
        NeverReads,
        NeverReads,
        DropsFirstConnection,
        Honest,
        Honest,
    ]);
    let client = Client::connect_bank(&cluster.config).unwrap();
    let page = block_on(client.open_feed(Some(4)).read_page()).unwrap();
    assert_eq!((page.start_index, page.end_index), (4, 10));
    assert_eq!(
        block_on(client.get_receipt(4)),
        Err(QueryError::Refused(ResultCode::NotFound))
    );
}

#[test]
fn resend_queries_to_replicas_that_were_not_ready() {
    let cluster = MockCluster::start_replicas([RefusesFirstCopy; 7]);
    let client = Client::connect_bank(&cluster.config).unwrap();
    let page = block_on(client.open_feed(Some(4)).read_page()).unwrap();
    assert_eq!((page.start_index, page.end_index), (4, 10));
}

#[test]
fn renew_a_silent_subscription_while_reading_a_gap() {
    let cluster = MockCluster::start_replicas([RequiresRenewal; 7]);
    let client = Client::connect_bank(&cluster.config).unwrap();
    let page = block_on(client.open_feed(Some(4)).read_page()).unwrap();
    assert_eq!((page.start_index, page.end_index), (4, 10));
}

#[test]
fn read_a_gap_although_the_client_reconnects_before_each_page() {
    let cluster = MockCluster::start_replicas([DisconnectsBeforeEachPage; 7]);
    let mut feed = Client::connect_bank(&cluster.config)
        .unwrap()
        .open_feed(Some(4));
    let (sender, receiver) = mpsc::channel();
    std::thread::spawn(move || sender.send(block_on(feed.read_page())));
    let page = receiver
        .recv_timeout(Duration::from_secs(60))
        .unwrap()
        .unwrap();
    assert_eq!((page.start_index, page.end_index), (4, 10));
}

/// Connects to `lacking_count` replicas without history, `holder_count` that answer after those, and
/// silent ones.
fn connect_to_holders(
    lacking_count: usize,
    holder_count: usize,
    timeout: Duration,
) -> (MockCluster, Client) {
    let mut behaviors = [NeverReads; 7];
    behaviors[..lacking_count].fill(LacksHistory);
    behaviors[lacking_count..][..holder_count].fill(RefusesFirstCopy);
    let cluster = MockCluster::start_replicas(behaviors);
    let limits = Limits {
        timeout,
        ..Limits::default()
    };
    let client = Client::connect_with_limits(&cluster.config, limits).unwrap();
    (cluster, client)
}

#[test]
fn read_a_page_from_three_holders_after_four_replicas_lack_it() {
    let (_cluster, client) = connect_to_holders(4, 3, Duration::from_secs(10));
    let page = block_on(client.open_feed(Some(4)).read_page()).unwrap();
    assert_eq!((page.start_index, page.end_index), (4, 10));
}

#[test]
fn answer_too_old_before_the_timeout_if_too_few_replicas_remain() {
    let (timeout, started_at) = (Duration::from_secs(60), std::time::Instant::now());
    let expected = Some(QueryError::Refused(ResultCode::TooOld));
    let (_cluster, client) = connect_to_holders(5, 0, timeout);
    assert_eq!(block_on(client.read_page(None, 4..10, 1)).err(), expected);
    let (_cluster, client) = connect_to_holders(7, 0, timeout);
    assert_eq!(block_on(client.get_receipt(4)).err(), expected);
    assert!(started_at.elapsed() < timeout);
}

#[test]
fn answer_too_old_only_if_a_quorum_has_removed_the_records() {
    for (too_old_count, expected) in [
        (0, ResultCode::HistoryUnavailable),
        (4, ResultCode::HistoryUnavailable),
        (5, ResultCode::TooOld),
    ] {
        let mut behaviors = [heronfield_mock_cluster::Behavior::HasArchiveGap; 7];
        behaviors[..too_old_count].fill(LacksHistory);
        let cluster = MockCluster::start_replicas(behaviors);
        let client = connect_with_timeout(&cluster, Duration::from_secs(60));
        let error = block_on(client.read_page(None, 4..10, 1)).unwrap_err();
        assert_eq!(error, QueryError::Refused(expected));
        assert_eq!(error.is_transient(), expected != ResultCode::TooOld);
    }
}

#[test]
fn report_unavailable_history_while_possible_holders_are_down() {
    let timeout = Duration::from_secs(2);
    let (_cluster, client) = connect_to_holders(3, 2, timeout);
    assert_eq!(
        block_on(client.read_page(None, 4..10, 1)),
        Err(QueryError::HistoryUnavailable {
            lacking_count: 3,
            timeout
        })
    );
}

fn connect_with_timeout(cluster: &MockCluster, timeout: Duration) -> Client {
    let limits = Limits {
        timeout,
        ..Limits::default()
    };
    Client::connect_with_limits(&cluster.config, limits).unwrap()
}

#[test]
fn accept_the_maximum_timeout() {
    let cluster = MockCluster::start_replicas([Honest; 7]);
    let client = connect_with_timeout(&cluster, Duration::MAX);
    let page = block_on(client.open_feed(Some(4)).read_page()).unwrap();
    assert_eq!((page.start_index, page.end_index), (4, 10));
    assert_reads_succeed(&client, 1);
}

#[test]
fn end_the_retries_of_a_call_within_its_timeout() {
    let (timeout, throttled_duration) = (Duration::from_secs(5), Duration::from_secs(4));
    let cluster = MockCluster::start_replicas([ThrottlesFor(throttled_duration); 7]);
    let (client, started_at) = (connect_with_timeout(&cluster, timeout), Instant::now());
    assert!(block_on(client.execute_operation(READ)).is_err());
    // A retry with a timeout of its own would end after 9 s.
    assert!(started_at.elapsed() < Duration::from_millis(8500));
}

/// Starts 1,000 calls of `start_query`, and returns how many queries the replicas have then received.
fn count_queries(start_query: impl AsyncFn(&Client)) -> usize {
    let cluster = MockCluster::start_replicas([IgnoresQueries; 7]);
    let client = connect_with_timeout(&cluster, Duration::from_secs(600));
    assert_reads_succeed(&client, 1);
    let mut calls = Vec::from_iter((0..1000).map(|_| Box::pin(start_query(&client))));
    for call in &mut calls {
        let mut context = Context::from_waker(Waker::noop());
        assert!(call.as_mut().poll(&mut context).is_pending());
    }
    // The read follows the queries on each connection.
    assert_reads_succeed(&client, 1);
    cluster.ignored_queries.lock().unwrap().len()
}

#[test]
fn share_the_renewals_of_a_subscription_among_feeds() {
    let started_at = Instant::now();
    let query_count =
        count_queries(async |client| drop(client.open_feed(Some(4)).read_page().await));
    let max_count = 1 + started_at.elapsed().as_millis() as usize / 500;
    assert!(
        (1..=max_count).contains(&query_count),
        "query_count={query_count}"
    );
}

#[test]
fn bound_the_queries_in_flight() {
    let query_count =
        count_queries(async |client| drop(client.open_statement(AccountId(1), None, None).await));
    assert_eq!(query_count, 128);
}

#[test]
fn read_all_pages_over_a_link_that_cannot_carry_eight_within_the_timeout() {
    // A full page takes 2 s.
    let cluster = MockCluster::start_replicas([SendsPagesSlowly(Duration::from_micros(500)); 7]);
    let client = Client::connect_bank(&cluster.config).unwrap();
    let mut reader = client.open_page_reader(None, 0..32_000);
    while block_on(reader.read_page()).unwrap().is_some() {}
    assert_eq!(reader.get_next_index(), 32_000);
}

#[test]
fn accept_no_receipt_of_a_record_that_a_reset_has_dropped() {
    let mut behaviors = [SendsReceiptOfReset(1); 7];
    behaviors[..2].fill(SendsReceiptOfReset(0));
    let cluster = MockCluster::start_replicas(behaviors);
    let client = Client::connect_bank(&cluster.config).unwrap();
    for _ in 0..50 {
        let receipt = block_on(client.get_receipt(0)).unwrap();
        let record = receipt.verify_proof(client.get_committee(), &client.get_genesis().parameters);
        assert_eq!(record.unwrap().sequence, 1);
    }
}

/// A request that has expired by the bank's clock can execute for as long as that clock is ahead.
#[test]
fn name_the_clock_when_it_is_ahead_by_more_than_the_timeout_of_a_lookup() {
    let cluster = MockCluster::start_replicas([LagsBy(Duration::from_secs(20)); 7]);
    let limits = Limits {
        timeout: Duration::from_secs(1),
        ..Limits::default()
    };
    let client = Client::connect_with_limits(&cluster.config, limits).unwrap();
    let result = block_on(client.execute_operation(WriteId::generate_unique().build_lookup()));
    assert_eq!(result, Err(OutcomeUnknown::ClockAhead.into()));
    assert_eq!(result.unwrap_err().get_result_name(), Some("clock_ahead"));
}

#[test]
fn continue_a_feed_without_entries_after_a_lossless_reset_although_block_time_lags() {
    static RESET: std::sync::OnceLock<()> = std::sync::OnceLock::new();
    read_feed_across_reset(&RESET, false).unwrap();
}

/// The new history's writes are dated no later than the feed's start, as after a fast clock.
#[test]
fn end_a_feed_without_entries_after_a_lossy_reset_although_block_time_lags() {
    static RESET: std::sync::OnceLock<()> = std::sync::OnceLock::new();
    let result = read_feed_across_reset(&RESET, true);
    assert!(result.is_err(), "the feed has skipped the writes");
    assert!(matches!(result, Err(QueryError::InvalidCursor { .. })));
}

fn read_feed_across_reset(
    reset: &'static std::sync::OnceLock<()>,
    is_lossy: bool,
) -> Result<(), QueryError> {
    let cluster = MockCluster::start_replicas([ResetsWithFrozenTime { reset, is_lossy }; 7]);
    let client = Client::connect_bank(&cluster.config).unwrap();
    let mut feed = client.open_feed(Some(30));
    for page_index in 0..5 {
        if page_index == 2 {
            reset.set(()).unwrap();
        }
        let page = block_on(feed.read_page())?;
        assert!(page.entries.is_empty() && page.end_index == 30);
    }
    Ok(())
}

#[test]
fn sign_no_write_that_outlives_the_bounded_validity_of_its_call() {
    let cluster = MockCluster::start_replicas([EchoesExpiry; 7]);
    let client = Client::connect_bank(&cluster.config).unwrap();
    let client = client
        .with_bounded_validity(heronfield_protocol::Timestamp::read_clock)
        .with_shared_timeout();
    // The margin covers the interval between the readings of two clocks.
    let max_expiry =
        heronfield_protocol::Timestamp::read_clock().saturating_add(Duration::from_millis(20_500));
    std::thread::sleep(Duration::from_secs(1));
    let write = heronfield_client::WriteId::generate_unique().build_write(Command::Marker);
    let expires_at = block_on(client.execute_operation(write)).unwrap().sequence;
    assert!(
        expires_at <= max_expiry.0,
        "expires_at={expires_at} max_expiry={max_expiry:?}"
    );
}

#[test]
fn let_no_setting_outlive_its_call_although_the_bank_clock_is_ahead() {
    let ledger_time =
        heronfield_protocol::Timestamp::read_clock().saturating_sub(Duration::from_secs(1));
    let cluster =
        MockCluster::start_replicas([LimitsExpiry(ledger_time, Limits::default().timeout); 7]);
    let client = Client::connect_bank(&cluster.config).unwrap();
    let mode = heronfield_protocol::ReceivingMode::Automatic;
    assert_eq!(block_on(client.set_receiving_mode(mode)), Ok(()));
}

#[test]
fn report_no_refusal_for_a_read_that_follows_an_executed_payment() {
    let cluster = MockCluster::start_replicas([QueuesWritesAndRefusesReads; 7]);
    let client = Client::connect_bank(&cluster.config).unwrap();
    let transfer = Transfer {
        debit_account: AccountId(1),
        credit_account: AccountId(2),
        amount: Amount(1),
        currency: None,
        reference: Reference::default(),
    };
    let payment = NewPayment::new(
        WriteId::generate_unique(),
        transfer,
        heronfield_protocol::BankId(2),
    );
    let result = block_on(client.send_payment(payment));
    assert!(
        matches!(
            result,
            Err(PaymentError::Call(ClientError::OutcomeUnknown(
                OutcomeUnknown::Timeout { .. }
            )))
        ),
        "result={result:?}"
    );
}
