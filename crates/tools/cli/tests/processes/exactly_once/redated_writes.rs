//! Expired ids under a later `created_at`, through the SDK's `Client`.

use std::collections::HashSet;
use std::time::Duration;

use heronfield_client::{CallResult, Client, ClientError, OutcomeUnknown, WriteId};
use heronfield_protocol::request::MAX_REQUEST_OPERATIONS;
use heronfield_protocol::{
    AccountId, Amount, Command, Detail, Operation, OperationId, Reference, ResultCode, Timestamp,
    Transfer,
};
use heronfield_submission::execution::{get_first_created_at, get_result_code, get_sequence};
use pollster::block_on;

use super::expired_ids::{expire_records, start_cluster, wait_for_segment_removal};
use crate::sdk_calls::submit_operations;
use crate::support::{TestCluster, wait_until};

pub fn build_transfer(id: OperationId, created_at: Timestamp, amount: i64) -> Operation<'static> {
    WriteId { id, created_at }.build_write(Command::Transfer(Transfer {
        debit_account: AccountId(1),
        credit_account: AccountId(2),
        amount: Amount(amount),
        currency: None,
        reference: Reference::default(),
    }))
}

pub fn list_results(answers: &[CallResult]) -> Vec<ResultCode> {
    Vec::from_iter(
        answers
            .iter()
            .map(|answer| get_result_code(answer).unwrap()),
    )
}

#[test]
fn pay_no_expired_uuid_v7_under_later_date() {
    let cluster = start_cluster("keep");
    let client = cluster.connect_bank(1);
    let send_now = |ids: &[OperationId]| {
        let writes = ids
            .iter()
            .map(|&id| build_transfer(id, Timestamp::read_clock(), 1));
        let answers = block_on(client.execute_batch(&Vec::from_iter(writes)));
        assert_eq!(list_results(&answers), vec![ResultCode::Ok; ids.len()]);
        Vec::from_iter(answers.iter().map(get_sequence))
    };
    // Every second id is generated ahead of its use.
    let ids = Vec::from_iter((0..80).map(|_| WriteId::generate_unique().id));
    let used_ids = Vec::from_iter(ids.iter().copied().step_by(2));
    let first_sequences = send_now(&used_ids);
    expire_records(&cluster);
    for _ in 0..2 {
        assert_eq!(
            Vec::from_iter(send_now(&ids).into_iter().step_by(2)),
            first_sequences
        );
    }
    assert_eq!(cluster.read_balance(2), "1000000000.80");
}

/// `execute_submission` sends exactly its operations, like any client of the protocol.
#[test]
fn pay_no_expired_id_of_a_protocol_client_after_restarts_and_refills() {
    for (archive_policy, expected_results) in [
        (
            "keep",
            [ResultCode::Ok, ResultCode::IdConflict, ResultCode::Ok],
        ),
        ("discard", [ResultCode::TooOld; 3]),
    ] {
        let mut cluster = start_cluster(archive_policy);
        let client = cluster.connect_bank(1);
        let (id, first_created_at) = (OperationId::from_u128(7), Timestamp::read_clock());
        let first =
            block_on(client.execute_operation(build_transfer(id, first_created_at, 1))).unwrap();
        let lookup = Operation::GetTransfer {
            id,
            created_at: first_created_at,
        };
        let Detail::StoredWrite(stored) = block_on(client.execute_operation(lookup.clone()))
            .unwrap()
            .detail
        else {
            panic!("the transfer is retained");
        };
        let build_operations = || {
            let now = Timestamp::read_clock();
            [
                build_transfer(id, now, 1),
                build_transfer(id, now, 2),
                lookup.clone(),
            ]
        };
        expire_records(&cluster);
        let has_segment = |index| {
            cluster
                .directory
                .get_data_directory(index)
                .join("state/segment-0000000000.v1")
                .exists()
        };
        wait_for_segment_removal(&cluster, || !(0..7).any(has_segment));
        let expect_id_used = || {
            for operation in build_operations() {
                let answers = block_on(client.execute_submission(&[operation], None));
                assert!(
                    matches!(answers[..], [Err(ClientError::OutcomeUnknown(OutcomeUnknown::IdUsed { record_index, .. }))] if record_index == stored.record_index),
                    "answers={answers:?}"
                );
            }
        };
        cluster.kill_replicas(0..7);
        cluster.restart_replicas(0..7);
        expect_id_used();
        // Only the index knows the id again once the record of its later date has expired.
        expire_records(&cluster);
        for index in 0..5 {
            cluster.kill_replicas([index]);
            std::fs::remove_dir_all(cluster.directory.get_data_directory(index).join("state"))
                .unwrap();
            cluster.restart_replicas([index]);
        }
        // Every replica that answers now has fetched the index from its peers.
        cluster.kill_replicas([5, 6]);
        expect_id_used();
        let answers = block_on(client.execute_batch(&build_operations()));
        assert_eq!(list_results(&answers), expected_results);
        let mut outcomes = answers.iter().filter(|answer| answer.is_ok());
        assert!(outcomes.all(|answer| get_sequence(answer) == Some(first.sequence)));
        assert_eq!(cluster.read_balance(2), "1000000000.01");
    }
}

#[test]
fn give_an_archived_lookup_the_sequence_of_the_last_write() {
    let cluster = start_cluster("keep");
    let client = cluster.connect_bank(1);
    let write_id = WriteId::generate_unique();
    let write = build_transfer(write_id.id, write_id.created_at, 1);
    let first = block_on(client.execute_operation(write)).unwrap();
    expire_records(&cluster);
    let marker = WriteId::generate_unique().build_write(Command::Marker);
    let last = block_on(client.execute_operation(marker)).unwrap();
    let lookups = [write_id.build_lookup()];
    for answers in [
        block_on(client.execute_batch(&lookups)),
        block_on(client.execute_in_order(&lookups, |_| {})),
    ] {
        assert_eq!(answers[0].as_ref().unwrap().sequence, last.sequence);
        assert_eq!(get_sequence(&answers[0]), Some(first.sequence));
    }
}

#[test]
fn pay_no_write_that_the_archives_have_answered() {
    let mut cluster = start_cluster("keep");
    let client = cluster.connect_bank(1);
    let build_writes = |created_at, amounts: [i64; 2]| {
        [0, 1].map(|index| {
            build_transfer(
                OperationId::from_u128(index as u128),
                created_at,
                amounts[index],
            )
        })
    };
    let send_batch = |writes: &[Operation]| list_results(&block_on(client.execute_batch(writes)));
    let send_in_order = |writes: &[Operation]| block_on(client.execute_in_order(writes, |_| {}));
    let first_created_at = Timestamp::read_clock();
    assert_eq!(
        send_batch(&build_writes(first_created_at, [1, 1])),
        [ResultCode::Ok; 2]
    );
    expire_records(&cluster);
    let redated_writes = build_writes(Timestamp::read_clock(), [1, 2]);
    let expected_results = [ResultCode::Ok, ResultCode::IdConflict];
    for _ in 0..2 {
        let answers = send_in_order(&redated_writes);
        assert_eq!(list_results(&answers), expected_results);
        assert_eq!(get_first_created_at(&answers[0]), Some(first_created_at));
        assert_eq!(send_batch(&redated_writes), expected_results);
    }
    expire_records(&cluster);
    assert_eq!(send_batch(&redated_writes), expected_results);
    // The ledger cannot record this date, so a final answer would not stay true.
    let future = Timestamp::read_clock().saturating_add(Duration::from_secs(3600));
    let answers = send_in_order(&build_writes(future, [1, 2]));
    assert_eq!(list_results(&answers), [ResultCode::TooNew; 2]);
    assert_eq!(cluster.read_balance(2), "1000000000.02");

    cluster.stop_replica(0);
    let id = OperationId::from_u128(0);
    let audit = format!("audit --config replica-0/replica.toml --find {id}");
    let report = cluster.run_command(&audit).expect_success();
    assert_eq!(report["matches"].as_array().unwrap().len(), 1, "{report}");
}

#[test]
fn pay_no_expired_id_of_any_kind_under_any_date() {
    let cluster = start_cluster("keep");
    // A UUIDv7 is never dated before the genesis file here.
    std::thread::sleep(Duration::from_millis(20));
    let generated = [(); 2].map(|()| WriteId::generate_unique());
    let first_created_at = generated[0]
        .created_at
        .saturating_sub(Duration::from_millis(10));
    let foreign_ids = [uuid::Uuid::now_v7().into(), OperationId::from_u128(1)];
    let ids = [generated.map(|identity| identity.id), foreign_ids].concat();
    let build_writes =
        |created_at| Vec::from_iter(ids.iter().map(|&id| build_transfer(id, created_at, 1)));
    let client = cluster.connect_bank(1);
    let results = block_on(client.execute_batch(&build_writes(first_created_at)));
    assert_eq!(list_results(&results), [ResultCode::Ok; 4]);
    expire_records(&cluster);

    let mut repeats = build_writes(Timestamp::read_clock());
    let identities = ids
        .iter()
        .filter_map(|&id| WriteId::from_parts(id, None).ok());
    for identity in identities {
        let write = build_transfer(identity.id, identity.created_at, 1);
        repeats.splice(..0, [identity.build_lookup(), write]);
    }
    let assert_first_outcome = |repeat: &Operation, answer: &CallResult| {
        let id = match repeat {
            Operation::Write(write) => write.id,
            Operation::GetTransfer { id, .. } => *id,
            _ => unreachable!(),
        };
        let first = &results[ids.iter().position(|&other| other == id).unwrap()];
        assert_eq!(get_result_code(answer), Some(ResultCode::Ok), "{repeat:?}");
        assert_eq!(get_sequence(answer), get_sequence(first), "{repeat:?}");
    };
    for client in [client, cluster.connect_bank(1)] {
        for repeat in &repeats {
            let result = block_on(client.execute_operation(repeat.clone()));
            assert_first_outcome(repeat, &result);
        }
    }
    for (number, operation_count) in [(2, repeats.len() + 1), (3, MAX_REQUEST_OPERATIONS)] {
        let mut operations = repeats.clone();
        let new_id = OperationId::from_u128(number);
        operations.push(build_transfer(new_id, Timestamp::read_clock(), 100));
        operations.resize(operation_count, Operation::GetAccount(AccountId(1)));
        let results = submit_operations(&cluster.connect_bank(1), &operations).recv();
        let mut expected_results = vec![ResultCode::IdUsed; repeats.len()];
        expected_results.resize(operation_count, ResultCode::Ok);
        assert_eq!(list_results(&results.unwrap()), expected_results);
    }
    assert_eq!(cluster.read_balance(2), "1000000002.04");
}

#[test]
fn give_every_awaited_call_the_first_outcome_of_a_uuid_v7_dated_before_its_id() {
    let cluster = start_cluster("keep");
    let client = cluster.connect_bank(1);
    let created_at = Timestamp::read_clock();
    std::thread::sleep(Duration::from_secs(2));
    let ids = [(); 3].map(|()| OperationId::from(uuid::Uuid::now_v7()));
    let payments = ids.map(|id| build_transfer(id, created_at, 10_000));
    let first_answers = block_on(client.execute_batch(&payments));
    assert_eq!(list_results(&first_answers), [ResultCode::Ok; 3]);
    expire_records(&cluster);
    let answers = block_on(client.execute_submission(&payments, None));
    assert_eq!(list_results(&answers), [ResultCode::IdUsed; 3]);
    // Each call has its own id, so that none is protected by the tombstone of another.
    let calls: [&dyn Fn(Operation<'static>) -> CallResult; 3] = [
        &|write| block_on(client.execute_operation(write)),
        &|write| block_on(client.execute_batch(&[write])).remove(0),
        &|write| block_on(client.execute_in_order(&[write], |_| {})).remove(0),
    ];
    for (index, execute_write) in calls.iter().enumerate() {
        let mut dates = [
            Timestamp::read_clock(),
            ids[index].get_created_at().unwrap(),
        ];
        dates.rotate_left(index % 2);
        for date in [created_at, dates[0], dates[1]] {
            let answer = execute_write(build_transfer(ids[index], date, 10_000));
            assert_eq!(
                (get_result_code(&answer), get_sequence(&answer)),
                (Some(ResultCode::Ok), get_sequence(&first_answers[index])),
                "index={index} date={date:?}"
            );
        }
    }
    assert_eq!(cluster.read_balance(2), "1000000300.00");
}

#[test]
fn pay_no_expired_uuid_v7_that_no_archive_has() {
    let mut cluster = start_cluster("discard");
    let execute_transfer = |cluster: &TestCluster, id, created_at| {
        let write = build_transfer(id, created_at, 1);
        get_result_code(&block_on(cluster.connect_bank(1).execute_operation(write))).unwrap()
    };
    let WriteId { id, created_at } = WriteId::generate_unique();
    assert_eq!(execute_transfer(&cluster, id, created_at), ResultCode::Ok);
    wait_until("no replica has the record", || {
        expire_records(&cluster);
        // A running replica may still read a discarded segment from memory.
        std::thread::sleep(Duration::from_secs(3));
        cluster.kill_replicas(0..7);
        cluster.restart_replicas(0..7);
        block_on(cluster.connect_bank(1).read_writes(0..1, 1)).is_err()
    });
    let new_id = WriteId::generate_unique().id;
    for (id, expected) in [(id, ResultCode::TooOld), (new_id, ResultCode::Ok)] {
        assert_eq!(
            execute_transfer(&cluster, id, Timestamp::read_clock()),
            expected
        );
    }
    assert_eq!(cluster.read_balance(2), "1000000000.02");
}

#[test]
fn pay_each_redated_id_once_while_replicas_are_killed() {
    const ROUND_ID_COUNT: u128 = 500;
    let mut cluster = start_cluster("keep");
    let clients = [(); 2].map(|()| cluster.connect_bank(1));
    // Each round sends new ids, and all earlier ones again. Their records expire within two rounds.
    let send_rounds = |client: &Client| {
        for round in 1..=6 {
            let mut ids = Vec::from_iter((0..round * ROUND_ID_COUNT).map(OperationId::from_u128));
            wait_until("every id is paid or too_old", || {
                let writes = ids
                    .iter()
                    .map(|&id| build_transfer(id, Timestamp::read_clock(), 1));
                let mut results =
                    block_on(client.execute_batch(&Vec::from_iter(writes))).into_iter();
                ids.retain(|_| {
                    let result = get_result_code(&results.next().unwrap());
                    !matches!(result, Some(ResultCode::Ok | ResultCode::TooOld))
                });
                ids.is_empty()
            });
        }
    };
    std::thread::scope(|scope| {
        let senders = clients
            .each_ref()
            .map(|client| scope.spawn(|| send_rounds(client)));
        for first_index in (0..6).cycle() {
            cluster.kill_replicas([first_index, first_index + 1]);
            cluster.restart_replicas([first_index, first_index + 1]);
            if senders.iter().all(|sender| sender.is_finished()) {
                break;
            }
        }
    });
    // A new id is `too_old` too if a later write of the other client has expired first.
    let range = block_on(clients[0].find_feed_range(Some(0))).unwrap();
    let (mut reader, mut paid_ids) = (clients[0].open_page_reader(None, range), HashSet::new());
    while let Some(page) = block_on(reader.read_page()).unwrap() {
        for (_, record) in page.entries.iterate_records() {
            let id = record.get_movement().unwrap().id;
            assert!(paid_ids.insert(id), "id={id} was paid twice");
        }
    }
    assert!(!paid_ids.is_empty());
}
