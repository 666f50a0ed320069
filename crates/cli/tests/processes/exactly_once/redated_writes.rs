//! Expired ids under a later `created_at`, through the SDK's `Client`, which has no id index.

use std::time::Duration;

use heronfield_client::{CallResult, WriteId};
use heronfield_console::system::run_async;
use heronfield_interchange::execution::{get_first_created_at, get_result_code};
use heronfield_interchange::id_index::IndexedClient;
use heronfield_protocol::{
    AccountId, Amount, Command, Operation, OperationId, Reference, ResultCode, Timestamp, Transfer,
};
use pollster::block_on;

use super::expired_ids::{expire_records, start_cluster};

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
        list_results(&block_on(client.execute_batch(&Vec::from_iter(writes))))
    };
    // Every second id is generated ahead of its use.
    let ids = Vec::from_iter((0..80).map(|_| WriteId::generate_unique().id));
    let used_ids = Vec::from_iter(ids.iter().copied().step_by(2));
    assert_eq!(send_now(&used_ids), [ResultCode::Ok; 40]);
    expire_records(&cluster);
    for _ in 0..2 {
        assert_eq!(
            send_now(&ids),
            [ResultCode::TooOld, ResultCode::Ok].repeat(40)
        );
    }
    assert_eq!(cluster.read_balance(2), "1000000000.80");
}

#[test]
fn pay_no_write_that_the_index_has_answered() {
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
    let send_plain = |writes: &[Operation]| list_results(&block_on(client.execute_batch(writes)));
    let send_with_new_index = |writes: &[Operation]| {
        let directory = tempfile::tempdir().unwrap();
        let indexed_client =
            IndexedClient::new(client.clone(), vec![directory.path().join("index")], || {
                false
            });
        run_async(async { Ok(indexed_client.execute_in_order(writes, |_| {}).await) }).unwrap()
    };
    let first_created_at = Timestamp::read_clock();
    assert_eq!(
        send_plain(&build_writes(first_created_at, [1, 1])),
        [ResultCode::Ok; 2]
    );
    expire_records(&cluster);
    let redated_writes = build_writes(Timestamp::read_clock(), [1, 2]);
    for _ in 0..2 {
        let answers = send_with_new_index(&redated_writes);
        assert_eq!(
            list_results(&answers),
            [ResultCode::Ok, ResultCode::IdConflict]
        );
        assert_eq!(get_first_created_at(&answers[0]), Some(first_created_at));
        assert_eq!(send_plain(&redated_writes), [ResultCode::TooOld; 2]);
    }
    expire_records(&cluster);
    assert_eq!(send_plain(&redated_writes), [ResultCode::TooOld; 2]);
    // The ledger cannot record this date, so a final answer would not stay true.
    let future = Timestamp::read_clock().saturating_add(Duration::from_secs(3600));
    let answers = send_with_new_index(&build_writes(future, [1, 2]));
    assert_eq!(list_results(&answers), [ResultCode::TooNew; 2]);
    assert_eq!(cluster.read_balance(2), "1000000000.02");

    cluster.stop_replica(0);
    let id = OperationId::from_u128(0);
    let audit = format!("audit --config replica-0/replica.toml --find {id}");
    let report = cluster.run_command(&audit).expect_success();
    assert_eq!(report["matches"].as_array().unwrap().len(), 1, "{report}");
}
