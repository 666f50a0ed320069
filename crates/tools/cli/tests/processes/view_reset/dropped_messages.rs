//! Returns that state the id of an inbox message from before a lossy reset.

use std::fs;

use serde_json::Value;

use super::reset_view;
use crate::submit::list_values;
use crate::support::{IsoPayment, TestCluster};

/// Submits a return of [`IsoPayment::FIRST`] that states the message of `record_id`. Returns its status and reason.
fn submit_return(cluster: &TestCluster, record_id: &Value, message_type: &str) -> String {
    let document = format!(
        "<PmtRtr><GrpHdr><MsgId>R</MsgId><InstdAgt><FinInstnId><ClrSysMmbId><MmbId>1</MmbId></ClrSysMmbId></FinInstnId>\
         </InstdAgt></GrpHdr><TxInf><OrgnlGrpInf><OrgnlMsgId>HF-{record_id}-{message_type}</OrgnlMsgId>\
         <OrgnlMsgNmId>{message_type}.001.08</OrgnlMsgNmId></OrgnlGrpInf><OrgnlTxId>TILL01</OrgnlTxId>\
         <RtrdIntrBkSttlmAmt Ccy='EUR'>1.00</RtrdIntrBkSttlmAmt></TxInf></PmtRtr>"
    );
    fs::write(cluster.directory.get_root().join("return.xml"), document).unwrap();
    let summary = cluster
        .run_command("submit return.xml --config bank-2/bank.toml")
        .parse_json();
    let report = cluster.read_file(summary["result_file"].as_str().unwrap());
    ["TxSts", "Cd"]
        .map(|name| list_values(&report, name))
        .concat()
        .join(" ")
}

fn check_message_id(cluster_options: &str, message_type: &str) {
    let mut cluster = TestCluster::start_cluster(cluster_options);
    reset_view(&mut cluster);
    cluster.expect_status_report(&IsoPayment::FIRST.format_payment(), 0, &["ACSC"]);
    let recall = "<FIToFIPmtCxlReq><Assgnmt><Id>C</Id></Assgnmt><Undrlyg><TxInf><OrgnlTxId>TILL01</OrgnlTxId>\
                  </TxInf></Undrlyg></FIToFIPmtCxlReq>";
    cluster.expect_status_report(recall, 0, &["RCVD"]);
    let inbox = cluster.run_command(&format!(
        "inbox --types {message_type} --config bank-2/bank.toml"
    ));
    let message: Value = serde_json::from_str(inbox.stdout.lines().next().unwrap()).unwrap();
    // A dropped record with this index had its index as its id.
    for (field, expected) in [("record_index", "PDNG AG09"), ("record_id", "ACSC")] {
        let status = submit_return(&cluster, &message[field], message_type);
        assert_eq!(status, expected, "field={field}");
    }
}

#[test]
fn return_no_payment_by_the_recall_id_of_another_history() {
    check_message_id("", "camt.056");
}

#[test]
fn return_no_payment_by_the_message_id_of_another_history_under_rules_4() {
    check_message_id("--rules-version 4", "pacs.008");
}
