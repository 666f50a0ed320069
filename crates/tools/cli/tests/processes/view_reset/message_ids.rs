//! The ids of ISO 20022 messages and entries after a lossy reset, which reuses record indexes.

use std::collections::BTreeSet;

use serde_json::Value;

use super::{create_backup, reset_stopped_cluster, restore_backup};
use crate::submit::list_values;
use crate::support::TestCluster;

const PAYMENT_COUNT: usize = 6;

/// Returns what identifies bank 2's payments in the inbox, its files and both statements, each kind under its own prefix.
fn list_identifiers(cluster: &TestCluster) -> BTreeSet<String> {
    let run_command = |command: &str| {
        let result = cluster.run_command(&format!("{command} --config bank-2/bank.toml"));
        result.expect_success();
        result.stdout
    };
    run_command("statement 2 --format camt053 --output period.xml");
    run_command("day-statement --intraday --output day.xml");
    let (mut documents, mut identifiers) = (String::new(), BTreeSet::new());
    for line in run_command("inbox --output-directory inbox").lines() {
        let message: Value = serde_json::from_str(line).unwrap();
        if let Some(message_type) = message["message_type"].as_str() {
            let path = format!("inbox/{}.{message_type}.xml", message["record_id"]);
            documents += &cluster.read_file(&path);
            identifiers.insert(path);
        }
    }
    let [period, day] = ["period.xml", "day.xml"].map(|name| cluster.read_file(name));
    for (source, document, name) in [
        ("inbox", &documents, "MsgId"),
        ("inbox", &documents, "AcctSvcrRef"),
        ("period", &period, "NtryRef"),
        ("period", &period, "AcctSvcrRef"),
        ("day", &day, "NtryRef"),
    ] {
        let values = list_values(document, name);
        assert!(values.len() >= PAYMENT_COUNT, "{source}/{name}={values:?}");
        identifiers.extend(
            values
                .iter()
                .map(|value| format!("{source}/{name}/{value}")),
        );
    }
    identifiers
}

fn send_payments(cluster: &TestCluster) {
    for _ in 0..PAYMENT_COUNT {
        let options = "--from 1 --to 2 --to-bank 2 --amount 1.00 --remittance Rent";
        let result = cluster.run_command(&format!("transfer {options} --config bank-1/bank.toml"));
        result.expect_success();
    }
}

#[test]
fn reuse_no_message_id_or_entry_reference_of_a_dropped_record() {
    let mut cluster = TestCluster::start_cluster("");
    let set_up = "payment key setup --config bank-2/bank.toml";
    cluster.run_command(set_up).expect_success();
    send_payments(&cluster);
    let kept = list_identifiers(&cluster);
    create_backup(&mut cluster);
    send_payments(&cluster);
    let earlier = list_identifiers(&cluster);
    restore_backup(&mut cluster, false);
    reset_stopped_cluster(&mut cluster);
    send_payments(&cluster);
    let later = list_identifiers(&cluster);
    assert_eq!(&earlier & &later, kept);
    assert_eq!(later.len(), earlier.len());
}
