//! Receipts with added fields, and receipts that no replica sends.

use serde_json::{Value, json};

use crate::support::TestCluster;

const CONFIG: &str = "--config bank-1/bank.toml";

/// Appends the JSON pointer of every object in `value`, which is at `pointer`.
fn list_objects(value: &Value, pointer: &str, pointers: &mut Vec<String>) {
    pointers.extend(value.is_object().then(|| pointer.to_owned()));
    let fields = value
        .as_object()
        .into_iter()
        .flatten()
        .map(|(name, field)| (name.clone(), field));
    let items = value.as_array().into_iter().flatten().enumerate();
    for (name, child) in fields.chain(items.map(|(index, item)| (index.to_string(), item))) {
        list_objects(child, &format!("{pointer}/{name}"), pointers);
    }
}

#[test]
fn refuse_a_receipt_with_a_field_added_to_any_object() {
    let cluster = TestCluster::start_cluster("");
    cluster
        .run_command(&format!("transfer --from 1 --to 2 --amount 1 {CONFIG}"))
        .expect_success();
    let receipt = cluster
        .run_command(&format!("receipt get --record-index 0 {CONFIG}"))
        .expect_success();
    let verify_receipt = |receipt: &Value| {
        std::fs::write(
            cluster.directory.get_root().join("receipt.json"),
            receipt.to_string(),
        )
        .unwrap();
        cluster.run_command("receipt verify receipt.json --genesis genesis.json")
    };
    verify_receipt(&receipt).expect_success();
    let mut pointers = Vec::new();
    list_objects(&receipt, "", &mut pointers);
    assert!(pointers.len() >= 7, "pointers={pointers:?}");
    for pointer in pointers {
        let mut changed = receipt.clone();
        changed.pointer_mut(&pointer).unwrap()["amount"] = json!("1000000.00");
        verify_receipt(&changed).expect_failure("unknown field `amount`");
    }
}

/// No checkpoint follows the transfer, so its look-up is answered and its receipt is not.
#[test]
fn report_a_receipt_without_an_answer_as_unknown() {
    let cluster = TestCluster::start_cluster(
        "--parameter checkpoint_interval_us=3600000000 --parameter checkpoint_block_count=1000000",
    );
    // The first block ends the interval that began at the genesis time, if that is long ago.
    let transfer = format!("transfer --from 1 --to 2 --amount 1 {CONFIG}");
    let [_, transfer] = [(); 2].map(|()| cluster.run_command(&transfer).expect_success());
    let id = transfer["id"].as_str().unwrap();
    let result = cluster.run_command(&format!("receipt get {id} --timeout 3 {CONFIG}"));
    assert_eq!(result.exit_code, Some(3));
}
