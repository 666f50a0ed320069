//! Each answer of an SDK call belongs to its operation, whatever else shares its request.

use std::sync::mpsc;
use std::time::Duration;

use heronfield_client::{BankConfig, CallResult, Client, ClientError, Limits, WriteId};
use heronfield_console::system::run_async;
use heronfield_protocol::{
    AccountId, ActivityQuery, Operation, OperationId, ResultCode, Timestamp,
};
use pollster::block_on;

use crate::exactly_once::redated_writes::{build_transfer, list_results};
use crate::support::{TIMEOUT, TestCluster, wait_until};

const READ: Operation<'static> = Operation::GetAccount(AccountId(1));
const QUERY: Operation<'static> = Operation::Query(ActivityQuery::FindRange {
    account_id: None,
    from: None,
    to: None,
});

fn build_payment(number: u128, amount: i64) -> Operation<'static> {
    build_transfer(
        OperationId::from_u128(number),
        Timestamp::read_clock(),
        amount,
    )
}

fn build_requirement(number: u128, dependent_count: u32) -> Operation<'static> {
    Operation::RequireWrite {
        id: OperationId::from_u128(number),
        dependent_count,
    }
}

fn connect_with_limits(cluster: &TestCluster, limits: Limits) -> Client {
    let config = BankConfig::load_file(cluster.directory.get_bank_config_path(1)).unwrap();
    Client::connect_with_limits(&config, limits).unwrap()
}

pub fn submit_operations(
    client: &Client,
    operations: &[Operation],
) -> mpsc::Receiver<Vec<CallResult>> {
    let (sender, receiver) = mpsc::channel();
    client.submit_operations(operations, move |results| {
        drop(sender.send(results.to_vec()))
    });
    receiver
}

/// Keeps all submissions of `client` in its queue until the returned sender is dropped.
fn block_network_thread(client: &Client) -> mpsc::Sender<()> {
    let (blocked_sender, blocked_receiver) = mpsc::channel();
    let (release_sender, release_receiver) = mpsc::channel();
    client.submit_operations(&[READ], move |results| {
        assert!(results[0].is_ok(), "results={results:?}");
        blocked_sender.send(()).unwrap();
        let _ = release_receiver.recv();
    });
    blocked_receiver.recv().unwrap();
    release_sender
}

#[test]
fn answer_each_operation_after_a_requirement_in_order() {
    let cluster = TestCluster::start_cluster("");
    let client = cluster.connect_bank(1);
    let build_operations = |number| {
        [
            build_payment(number, 1),
            build_requirement(number, u32::MAX),
            build_payment(number + 1, 100),
            build_payment(number + 2, 1 << 60),
            build_payment(number + 3, 300),
        ]
    };
    let repeated_write = build_payment(10, 1);
    let mut expected = [ResultCode::Ok; 5];
    expected[3] = ResultCode::InsufficientFunds;
    run_async(async {
        let answers = client.execute_in_order(&build_operations(10), |_| {}).await;
        assert_eq!(list_results(&answers), expected);
        let answers = [
            client.execute_operation(build_requirement(10, 3)).await,
            client.execute_operation(build_requirement(9, 3)).await,
            client.execute_operation(QUERY).await,
        ];
        assert_eq!(
            list_results(&answers),
            [ResultCode::Ok, ResultCode::NotFound, ResultCode::Ok]
        );
        let index_requirement = Operation::RequireIndex {
            end_index: 0,
            dependent_count: 1,
        };
        for unsupported in [index_requirement, QUERY] {
            let operations = [unsupported, build_payment(30, 1)];
            for answer in client.execute_in_order(&operations, |_| {}).await {
                assert!(matches!(answer, Err(ClientError::NotSent(_))), "{answer:?}");
            }
        }
        Ok(())
    })
    .unwrap();
    // A new client has seen no sequence, and repeats a write between two reads.
    let read = Operation::GetAccount(AccountId(1));
    let operations = [read.clone(), repeated_write, read];
    let client = cluster.connect_bank(1);
    let answers = run_async(async { Ok(client.execute_in_order(&operations, |_| {}).await) });
    assert_eq!(list_results(&answers.unwrap()), [ResultCode::Ok; 3]);
    assert_eq!(cluster.read_balance(2), "1000000004.01");
}

#[test]
fn execute_nothing_in_order_before_the_required_write() {
    let cluster = TestCluster::start_cluster("");
    let client = cluster.connect_bank(1);
    let operations = [build_requirement(1, 1), build_payment(2, 1)];
    let (required_write, required_sequence) = (build_payment(1, 1), std::cell::OnceCell::new());
    // Progress is first reported after the requirement has failed.
    let execute_required_write = |_| {
        let execute_write = || block_on(client.execute_operation(required_write.clone()));
        required_sequence.get_or_init(|| execute_write().unwrap().sequence);
    };
    let call = client.execute_in_order(&operations, execute_required_write);
    let answers = run_async(async { Ok(call.await) }).unwrap();
    assert_eq!(list_results(&answers), [ResultCode::Ok; 2]);
    assert_eq!(required_sequence.get(), Some(&1));
    assert_eq!(answers[1].as_ref().unwrap().sequence, 2);
}

#[test]
fn execute_no_dependent_of_a_failed_requirement_in_a_batch() {
    let cluster = TestCluster::start_cluster("");
    let limits = Limits {
        timeout: Duration::from_secs(3),
        ..Limits::default()
    };
    let client = connect_with_limits(&cluster, limits);
    wait_until("the client is connected", || {
        block_on(client.execute_operation(READ)).is_ok()
    });
    // The dependents cross the boundary of a submission, and a nested requirement succeeds.
    let mut operations = vec![READ; 29];
    operations.extend([build_requirement(1, 40), build_requirement(2, 0)]);
    operations.extend((10..49).map(|number| build_payment(number, 100)));
    operations.push(build_payment(2, 1));
    let results = block_on(client.execute_batch(&operations));
    assert!(results[30..70].iter().all(Result::is_err), "{results:?}");
    wait_until("only the independent transfer is applied", || {
        cluster.read_balance(2) == "1000000000.01"
    });
}

#[test]
fn isolate_submissions_from_the_operations_of_other_callers() {
    let cluster = TestCluster::start_cluster("");
    let client = cluster.connect_bank(1);
    let cases = [
        (vec![QUERY], vec![ResultCode::Ok]),
        (vec![QUERY, READ], vec![ResultCode::Malformed; 2]),
        (vec![build_requirement(1, 9)], vec![ResultCode::NotFound]),
    ];
    for (operations, expected) in cases {
        let release_sender = block_network_thread(&client);
        let receivers = [&[READ], &operations[..], &[READ]]
            .map(|operations| submit_operations(&client, operations));
        drop(release_sender);
        assert_eq!(
            receivers.map(|receiver| list_results(&receiver.recv().unwrap())),
            [vec![ResultCode::Ok], expected, vec![ResultCode::Ok]]
        );
    }
    let results = block_on(client.execute_batch(&[READ, QUERY, READ]));
    assert_eq!(list_results(&results), [ResultCode::Ok; 3]);
}

#[test]
fn start_a_feed_without_cursor_when_it_is_opened() {
    let cluster = TestCluster::start_cluster("");
    let client = cluster.connect_bank(1);
    let execute_transfer = || {
        let WriteId { id, created_at } = WriteId::generate_unique();
        block_on(client.execute_operation(build_transfer(id, created_at, 1))).unwrap();
        id
    };
    execute_transfer();
    let mut feed = client.open_feed(None);
    let expected_ids = [execute_transfer(), execute_transfer()];
    let end_index = block_on(client.find_feed_range(None)).unwrap().end;
    let (mut ids, started_at) = (Vec::new(), std::time::Instant::now());
    while feed.get_cursor() < Some(end_index) && started_at.elapsed() < TIMEOUT {
        let page = block_on(feed.read_page()).unwrap();
        let records = page.entries.iterate_records();
        ids.extend(records.filter_map(|(_, record)| Some(record.get_movement()?.id)));
    }
    assert_eq!(ids, expected_ids);
}

/// A later start would skip the transfers that commit first after the outage.
#[test]
fn fail_a_feed_without_cursor_whose_start_the_ledger_has_not_ordered() {
    let mut cluster = TestCluster::init_cluster("");
    let client = cluster.connect_bank(1);
    let mut feed = client.open_feed(None);
    cluster.restart_replicas(0..7);
    let expected = heronfield_client::QueryError::FeedNotStarted(client.get_limits().timeout);
    assert_eq!(block_on(feed.read_page()), Err(expected));
    assert!(!expected.is_transient());
}

#[test]
fn start_a_feed_without_cursor_whose_first_query_is_throttled() {
    // One query exhausts the read budget for 2.5 s.
    let cluster = TestCluster::start_cluster("--parameter old_read_cost_us=100000");
    let client = cluster.connect_bank(2);
    block_on(client.find_feed_range(None)).unwrap();
    let mut feed = client.open_feed(None);
    crate::sdk_queries::send_transfers(&cluster.connect_bank(1), 2, 2);
    let mut entry_count = 0;
    crate::support::wait_until("the feed has both transfers", || {
        match block_on(feed.read_page()) {
            Ok(page) => entry_count += page.entries.iterate_records().count(),
            Err(error) => assert!(error.is_transient(), "{error}"),
        }
        entry_count == 2
    });
}
