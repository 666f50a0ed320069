//! The life of a customer's payment in ISO 20022 messages, through `submit` and `inbox`.

use std::fs;
use std::path::{Path, PathBuf};

use heronfield_client::WriteId;
use heronfield_protocol::{
    AccountId, Amount, Command, QueuedTransfer, ReceivingMode, Reference, ResultCode, Timestamp,
    Transfer,
};
use pollster::block_on;
use serde_json::Value;

use super::{format_balance, list_values, write_file};
use crate::exactly_once::expired_ids;
use crate::gateway::Gateway;
use crate::membership::enact_action;
use crate::support::{IsoPayment, OPENING_BALANCE, TestCluster};

const IBAN: &str = "DE89370400440532013000";
const REMITTANCE: &str = "Rent of Erika Mustermann";

fn format_payment(transaction_id: &'static str) -> String {
    let details = format!(
        "</Cdtr><CdtrAcct><Id><IBAN>{IBAN}</IBAN></Id></CdtrAcct><RmtInf><Ustrd>{REMITTANCE}</Ustrd></RmtInf>"
    );
    let payment = IsoPayment {
        identifier: ("TxId", transaction_id),
        ..IsoPayment::FIRST
    };
    payment.format_payment().replace("</Cdtr>", &details)
}

fn format_agent(name: &str, bank_id: u32) -> String {
    format!(
        "<{name}><FinInstnId><ClrSysMmbId><MmbId>{bank_id}</MmbId></ClrSysMmbId></FinInstnId></{name}>"
    )
}

fn format_answer(transaction_id: &str, status: &str) -> String {
    format!(
        "<FIToFIPmtStsRpt><GrpHdr><MsgId>A</MsgId>{}</GrpHdr><TxInfAndSts><OrgnlTxId>{transaction_id}</OrgnlTxId>\
         <TxSts>{status}</TxSts><StsRsnInf><Rsn><Cd>AC04</Cd></Rsn></StsRsnInf></TxInfAndSts></FIToFIPmtStsRpt>",
        format_agent("InstdAgt", 1)
    )
}

fn format_return(transaction_id: &str, amount: &str) -> String {
    format!(
        "<PmtRtr><GrpHdr><MsgId>R</MsgId></GrpHdr><TxInf><OrgnlTxId>{transaction_id}</OrgnlTxId>\
         <RtrdIntrBkSttlmAmt Ccy='EUR'>{amount}</RtrdIntrBkSttlmAmt>{}\
         <RtrRsnInf><Rsn><Cd>FOCR</Cd></Rsn><AddtlInf>As asked</AddtlInf></RtrRsnInf></TxInf></PmtRtr>",
        format_agent("InstdAgt", 1)
    )
}

/// Submits `text` as `bank_id`, and returns the exit code, the statuses and the reason codes.
pub(super) fn submit_document(cluster: &TestCluster, bank_id: u32, text: &str) -> String {
    write_file(cluster, "message.xml", text);
    let result = cluster.run_command(&format!(
        "submit message.xml --config bank-{bank_id}/bank.toml"
    ));
    let report = cluster.read_file(result.parse_json()["result_file"].as_str().unwrap());
    let codes = ["TxSts", "Cd"].map(|name| list_values(&report, name));
    format!("{} {}", result.exit_code.unwrap(), codes.concat().join(" "))
}

fn read_inbox(cluster: &TestCluster, bank_id: u32, types: &str) -> Vec<Value> {
    let result = cluster.run_command(&format!(
        "inbox --types {types} --config bank-{bank_id}/bank.toml"
    ));
    result.expect_success();
    let mut lines = Vec::from_iter(
        result
            .stdout
            .lines()
            .map(|line| serde_json::from_str(line).unwrap()),
    );
    lines.pop();
    lines
}

/// Returns the values of the elements `names` in each of the bank's messages of `message_type`.
pub(super) fn list_inbox_values(
    cluster: &TestCluster,
    bank_id: u32,
    message_type: &str,
    names: &[&str],
) -> Vec<String> {
    let describe = |message: &Value| {
        assert_eq!(message.get("error"), None, "{message}");
        let values = names
            .iter()
            .flat_map(|name| list_values(message["xml"].as_str().unwrap(), name));
        Vec::from_iter(values).join(", ")
    };
    read_inbox(cluster, bank_id, message_type)
        .iter()
        .map(describe)
        .collect()
}

fn contains_text(path: &Path, text: &str) -> bool {
    match fs::read_dir(path) {
        Ok(entries) => entries
            .flatten()
            .any(|entry| contains_text(&entry.path(), text)),
        Err(_) => fs::read(path).is_ok_and(|bytes| {
            bytes
                .windows(text.len())
                .any(|window| window == text.as_bytes())
        }),
    }
}

/// Returns the path and the text of each element within the transaction of `document`, without namespace prefixes.
fn list_transaction_elements(document: &str) -> Vec<String> {
    let (mut path, mut elements) = (Vec::new(), Vec::new());
    for (tag, text) in document.split('<').filter_map(|part| part.split_once('>')) {
        if tag.starts_with('/') {
            path.pop();
        } else if !tag.ends_with(['/', '?']) {
            path.push(tag.rsplit(':').next().unwrap());
        }
        if let Some(start) = path.iter().position(|&name| name == "CdtTrfTxInf")
            && !text.trim().is_empty()
        {
            elements.push(format!("{} {text}", path[start..].join("/")));
        }
    }
    elements
}

#[test]
fn deliver_every_element_after_a_restart_of_all_replicas() {
    let mut cluster = TestCluster::start_cluster("");
    let address =
        "<PstlAdr><StrtNm>Οδός Ερμού</StrtNm><TwnNm>Αθήνα</TwnNm><Ctry>GR</Ctry></PstlAdr></Dbtr>";
    let remittance =
        "<Strd><CdtrRefInf><Ref>RF18 &amp; &lt;539&gt;</Ref></CdtrRefInf></Strd></RmtInf>";
    let customer_payment = format_payment("T-1")
        .replace("</Dbtr>", address)
        .replace("</RmtInf>", remittance);
    let cover_payment = include_str!("../../../../../bank/iso20022/tests/fixtures/pacs.009.xml");
    let payments = [
        ("pacs.008", customer_payment),
        ("pacs.009", cover_payment.replace("1.250", "1.25")),
    ];
    for (_, payment) in &payments {
        assert_eq!(submit_document(&cluster, 1, payment), "0 ACSC");
    }
    cluster.kill_replicas(0..7);
    cluster.restart_replicas(0..7);
    for (message_type, payment) in &payments {
        let message = read_inbox(&cluster, 2, message_type).remove(0);
        let received = list_transaction_elements(message["xml"].as_str().unwrap());
        let mut missing = list_transaction_elements(payment);
        assert!(missing.len() >= 8, "{missing:?}");
        missing.retain(|element| !received.contains(element));
        assert_eq!(missing, [""; 0], "{received:?}");
    }
}

#[test]
fn carry_a_payment_to_the_payee_and_back() {
    let cluster = TestCluster::start_cluster("");
    let payment = format_payment("T-1").replace("E-1", "PLAIN-REFERENCE");
    assert_eq!(submit_document(&cluster, 1, &payment), "0 ACSC");
    assert_eq!(
        list_inbox_values(
            &cluster,
            2,
            "pacs.008",
            &["MsgId", "TxId", "Nm", "IBAN", "Ustrd", "Val"]
        ),
        [format!(
            "M-1, T-1, Customer, Shop Two, {IBAN}, {REMITTANCE}"
        )]
    );
    assert_eq!(
        read_inbox(&cluster, 3, "pacs.008,camt.054"),
        [] as [Value; 0]
    );
    let statement = cluster
        .run_command("statement 2 --config bank-2/bank.toml")
        .expect_success();
    assert_eq!(
        statement["entries"][0]["reference"],
        format!("PLAIN-REFERENCE {REMITTANCE}")
    );

    let recall = include_str!("../../../../../bank/iso20022/tests/fixtures/camt.056.xml")
        .replace("T&lt;2&gt;", "T-1");
    let refusal = include_str!("../../../../../bank/iso20022/tests/fixtures/camt.029.xml")
        .replace("T&lt;2&gt;", "T-1");
    for (bank_id, text, expected) in [
        (1, &recall, "1 PDNG RCVD AG09"),
        (1, &recall, "1 PDNG RCVD AG09"),
        (3, &refusal, "1 PDNG DNOR"),
        (2, &refusal, "0 RCVD"),
        (2, &format_answer("T-1", "RJCT"), "1 ACSC"),
        (1, &format_return("T-1", "8.00"), "1 PDNG NARR"),
        (3, &format_return("T-1", "8.00"), "1 PDNG AG09"),
        (2, &format_return("T-1", "8.51"), "1 PDNG AM09"),
        (
            2,
            &format_return("T-1", "8.00").replace("EUR", "USD"),
            "1 PDNG AM09",
        ),
        (2, &format_return("T-1", "8.00"), "0 ACSC"),
        (2, &format_return("T-1", "8.00"), "0 ACSC"),
        (2, &format_return("T-1", "0.50"), "1 PDNG ARDT"),
    ] {
        assert_eq!(submit_document(&cluster, bank_id, text), expected, "{text}");
    }
    assert_eq!(cluster.read_balance(2), format_balance(50));
    let names = ["OrgnlMsgId", "OrgnlTxId", "Cd", "AddtlInf", "IBAN"];
    for (bank_id, message_type, expected) in [
        (2, "camt.056", "FRAD"),
        (1, "camt.029", "CUST"),
        (1, "pacs.004", "FOCR, As asked"),
    ] {
        assert_eq!(
            list_inbox_values(&cluster, bank_id, message_type, &names),
            [format!("M-1, T-1, {expected}, {IBAN}")]
        );
        assert_eq!(
            read_inbox(&cluster, 3 - bank_id, message_type),
            [] as [Value; 0]
        );
    }
    assert_eq!(
        list_inbox_values(&cluster, 1, "camt.054", &["CdtDbtInd", "SubFmlyCd", "IBAN"]),
        [format!("DBIT, DMCT, {IBAN}"), format!("CRDT, RRTN, {IBAN}")]
    );

    let order = include_str!("../../../../../bank/iso20022/tests/fixtures/pain.001.xml");
    for _ in 0..2 {
        assert_eq!(submit_document(&cluster, 1, order), "0 ACSC ACSC ACSC");
    }
    assert_eq!(cluster.read_balance(2), format_balance(50 + 1550));
    assert_eq!(
        list_inbox_values(&cluster, 2, "pacs.008", &["Nm", "Ustrd"])[3],
        "Payroll Service, Bau KG, Jean, Salary 3"
    );

    let replica_directory = cluster.directory.get_root().join("replica-0");
    assert!(contains_text(&replica_directory, "PLAIN-REFERENCE"));
    for text in [IBAN, "Mustermann", "Shop Two", "As asked"] {
        assert!(!contains_text(&replica_directory, text), "{text}");
    }
}

#[test]
fn report_the_answer_of_the_credited_bank_to_both_banks() {
    let cluster = TestCluster::start_cluster("");
    let set_mode = |mode| block_on(cluster.connect_bank(2).set_receiving_mode(mode)).unwrap();
    set_mode(ReceivingMode::Answer);
    let is_unanswered = |status: &str| ["3 PDNG NARR", "1 RJCT AB05"].contains(&status);
    let mut expected_reports = Vec::new();
    for (id, answer, expected) in [("T-1", "ACCP", "ACSC"), ("T-2", "RJCT", "RJCT AC04")] {
        let status = submit_document(&cluster, 1, &format_payment(id));
        assert!(is_unanswered(&status), "status={status}");
        let status = submit_document(&cluster, 2, &format_answer(id, answer));
        // An offer expires after 20 s, which a saturated machine may need.
        let expected = if status.ends_with("AB05") {
            "RJCT AB05"
        } else {
            expected
        };
        assert_eq!(&status[2..], expected);
        let request = IsoPayment {
            identifier: ("TxId", id),
            ..IsoPayment::FIRST
        }
        .format_status_request(true);
        let incoming_request = request.replace(
            "</TxInf>",
            &format!("{}</TxInf>", format_agent("InstgAgt", 1)),
        );
        let opposite_answer = format_answer(id, if answer == "ACCP" { "RJCT" } else { "ACCP" });
        for (bank_id, text) in [
            (1, format_payment(id)),
            (1, request),
            (2, incoming_request),
            (2, opposite_answer),
        ] {
            assert_eq!(
                &submit_document(&cluster, bank_id, &text)[2..],
                expected,
                "{text}"
            );
        }
        expected_reports.push(format!("{id}, {}, {IBAN}", expected.replace(' ', ", ")));
    }
    for bank_id in [1, 2] {
        assert_eq!(
            list_inbox_values(
                &cluster,
                bank_id,
                "pacs.002",
                &["OrgnlTxId", "TxSts", "Cd", "IBAN"]
            ),
            expected_reports
        );
    }
    let offers = read_inbox(&cluster, 2, "pacs.008");
    assert_eq!(
        Vec::from_iter(offers.iter().map(|offer| offer["answer_by"].is_string())),
        [true; 2]
    );
    let settled_count = expected_reports
        .iter()
        .filter(|report| report.contains("ACSC"))
        .count();
    assert_eq!(
        list_inbox_values(&cluster, 2, "camt.054", &["Ustrd"]),
        [REMITTANCE].repeat(settled_count)
    );
    assert_eq!(
        cluster.read_balance(2),
        format_balance(850 * settled_count as i64)
    );
    set_mode(ReceivingMode::Offline);
    assert_eq!(
        submit_document(&cluster, 1, &format_payment("T-3")),
        "1 RJCT AB08"
    );
}

#[test]
fn send_no_remittance_text_to_a_bank_without_an_encryption_key() {
    let cluster = TestCluster::start_cluster("");
    let run_command = |command: &str| cluster.run_command(command).expect_success();
    run_command("keys bank bank-9 --bank-id 9");
    let public_key = run_command("keys show bank-9/bank.key")["public_key"].take();
    let admission = format!(
        "admit-bank --bank-id 9 --public-key {}",
        public_key.as_str().unwrap()
    );
    enact_action(&cluster, "admit", &admission);
    let fingerprint = run_command("genesis show genesis.json")["fingerprint"].take();
    run_command(&format!(
        "bank init bank-9 --bank-id 9 --genesis genesis.json --fingerprint {} --addresses {}",
        fingerprint.as_str().unwrap(),
        cluster.fetch_addresses()
    ));
    run_command("account open 900 --currency EUR --config bank-9/bank.toml");
    let account = "<Othr><Id>900</Id><SchmeNm><Prtry>HERONFIELD</Prtry></SchmeNm></Othr>";
    let format_text = |id| {
        format_payment(id)
            .replace("<MmbId>2<", "<MmbId>9<")
            .replace(&format!("<IBAN>{IBAN}</IBAN>"), account)
    };
    let long_remittance = "x".repeat(500);
    let long_text = format_text("T-2").replace(REMITTANCE, &long_remittance);
    let bare_text =
        format_text("T-0").replace(&format!("<RmtInf><Ustrd>{REMITTANCE}</Ustrd></RmtInf>"), "");
    cluster.expect_status_report(&bare_text, 0, &["ACSC", "without details"]);
    for text in [&format_text("T-1"), &long_text] {
        cluster.expect_status_report(text, 1, &["PDNG", "no valid encryption key"]);
    }

    block_on(cluster.connect_bank(9).set_up_encryption()).unwrap();
    for text in [bare_text, format_text("T-1"), long_text] {
        assert_eq!(submit_document(&cluster, 1, &text), "0 ACSC");
    }
    let statement = run_command("statement 900 --config bank-9/bank.toml");
    let entries = statement["entries"].as_array().unwrap().iter();
    assert_eq!(
        Vec::from_iter(entries.map(|entry| entry["reference"].clone())),
        [
            "E-1".to_owned(),
            format!("E-1 {REMITTANCE}"),
            format!("E-1 {long_remittance}")
        ]
    );
}

#[test]
fn send_no_plain_transfer_to_an_account_whose_bank_no_agent_names() {
    let cluster = TestCluster::start_cluster("");
    let format_text = |id, account_id: u64| {
        let account = format!(
            "<Othr><Id>{account_id}</Id><SchmeNm><Prtry>HERONFIELD</Prtry></SchmeNm></Othr>"
        );
        format_payment(id)
            .replace(
                "<ClrSysMmbId><MmbId>2</MmbId></ClrSysMmbId>",
                "<Othr><Id>NOTPROVIDED</Id></Othr>",
            )
            .replace(&format!("<IBAN>{IBAN}</IBAN>"), &account)
    };
    cluster.expect_status_report(&format_text("T-1", 2), 1, &["PDNG", "state its MmbId"]);
    cluster.expect_status_report(&format_text("T-2", 5), 0, &["ACSC"]);
    let statement = cluster.run_command("statement 5 --config bank-1/bank.toml");
    let reference = format!("E-1 {REMITTANCE}");
    assert_eq!(
        statement.expect_success()["entries"][0]["reference"],
        reference
    );
    assert!(
        !cluster
            .read_file("message.xml.pacs.002.xml")
            .contains("without details")
    );
    assert_eq!(cluster.read_balance(2), format_balance(0));
}

#[test]
fn return_nothing_ahead_of_a_deferred_payment() {
    let cluster = TestCluster::start_cluster("");
    crate::gateway::roles::add_key(
        &cluster,
        "bank-9",
        "--roles pay --max-amount 5 --currency EUR",
    );
    let swap_banks = |text: String| {
        text.replace("<MmbId>1<", "<MmbId>0<")
            .replace("<MmbId>2<", "<MmbId>1<")
            .replace("<MmbId>0<", "<MmbId>2<")
    };
    assert_eq!(
        submit_document(&cluster, 2, &swap_banks(format_payment("T-1"))),
        "0 ACSC"
    );
    let payment_return = swap_banks(format_return("T-1", "1.00"));
    let document = format!("<E>{}{payment_return}</E>", format_payment("T-2"));
    // The directory `bank-9` has the limited key of bank 1.
    assert_eq!(
        submit_document(&cluster, 9, &document),
        "3 PDNG PDNG AM13 NARR"
    );
    assert_eq!(cluster.read_balance(1), format_balance(850));
    assert_eq!(submit_document(&cluster, 1, &document), "0 ACSC ACSC");
}

/// Rotates the encryption key of bank 2, and returns the path of the new file.
fn rotate_encryption_key(cluster: &TestCluster) -> PathBuf {
    let payee = cluster.connect_bank(2);
    let key = payee.get_keyring().generate_key().unwrap();
    block_on(payee.publish_encryption_key(key)).unwrap();
    payee.get_keyring().get_key_path(key)
}

/// Replaces the file at `path` with a directory, which root cannot read either. The result restores the file.
fn inject_read_error(path: &Path) -> impl FnOnce() {
    let moved_path = path.with_extension("moved");
    fs::rename(path, &moved_path).unwrap();
    fs::create_dir(path).unwrap();
    move || {
        fs::remove_dir(path).unwrap();
        fs::rename(moved_path, path).unwrap();
    }
}

#[test]
fn advance_no_cursor_while_an_encryption_key_file_is_unreadable() {
    let cluster = TestCluster::start_cluster("");
    let key_path = rotate_encryption_key(&cluster);
    assert_eq!(
        submit_document(&cluster, 1, &format_payment("T-1")),
        "0 ACSC"
    );
    let payment_id = read_inbox(&cluster, 2, "pacs.008")[0]["id"].clone();

    let restore_file = inject_read_error(&key_path);
    for command in ["inbox", "feed"] {
        let result = cluster.run_command(&format!("{command} --config bank-2/bank.toml"));
        result.expect_failure(key_path.file_name().unwrap().to_str().unwrap());
        assert!(!result.stdout.contains(r#""cursor""#), "{result:#?}");
    }
    let gateway = Gateway::start_gateway(&cluster, 2, "");
    for path in [
        "/v1/inbox?cursor=0",
        "/v1/feed-pages?cursor=0",
        "/v1/accounts/2/statement.csv",
        "/v1/accounts/2/statement.xml",
    ] {
        let (status, problem) = gateway.get_json(path);
        assert_eq!(
            (status, &problem["code"]),
            (503, &"missing_key_file".into())
        );
    }
    let payment_path = format!("/v1/payments/1/{}", payment_id.as_str().unwrap());
    assert_eq!(gateway.get_json(&payment_path).1["state"], "settled");
    let mut events = gateway.follow_feed("?cursor=0");

    restore_file();
    let (_, event) = events
        .find(|(_, event)| event["type"] == "transfer")
        .unwrap();
    assert!(event.to_string().contains(REMITTANCE), "{event}");
    let page = gateway.get_json("/v1/inbox?cursor=0&types=pacs.008").1;
    assert!(page.to_string().contains(REMITTANCE), "{page}");
}

#[test]
fn send_no_action_before_an_earlier_one_of_its_payment_has_an_outcome() {
    let cluster = TestCluster::start_cluster("");
    let key_path = rotate_encryption_key(&cluster);
    for transaction_id in ["T-1", "T-2"] {
        let payment = format_payment(transaction_id);
        assert_eq!(submit_document(&cluster, 1, &payment), "0 ACSC");
    }
    // Only the first return states something that is compared with the details of its payment.
    let terms = "<OrgnlTxRef><Cdtr><Pty><Nm>SHOP TWO</Nm></Pty></Cdtr></OrgnlTxRef>";
    let returns = [
        ("T-1", "8.50", terms),
        ("T-1", "1.00", ""),
        ("T-2", "2.00", ""),
    ];
    let transactions = (1..).zip(returns).map(|(number, (id, amount, terms))| {
        format!(
            "<TxInf><RtrId>R-{number}</RtrId><OrgnlTxId>{id}</OrgnlTxId>\
             <RtrdIntrBkSttlmAmt Ccy='EUR'>{amount}</RtrdIntrBkSttlmAmt>{}{terms}</TxInf>",
            format_agent("InstdAgt", 1)
        )
    });
    let document = format!(
        "<PmtRtr><GrpHdr><MsgId>R</MsgId></GrpHdr>{}</PmtRtr>",
        String::from_iter(transactions)
    );
    let list_returned_amounts =
        || list_inbox_values(&cluster, 1, "pacs.004", &["RtrdIntrBkSttlmAmt"]);
    let restore_file = inject_read_error(&key_path);
    let report = submit_document(&cluster, 2, &document);
    assert!(report.contains("PDNG PDNG ACSC"), "{report}");
    restore_file();
    let report = submit_document(&cluster, 2, &document);
    assert!(report.contains("ACSC PDNG ACSC ARDT"), "{report}");
    assert_eq!(list_returned_amounts().len(), 2);
}

#[test]
fn deliver_no_status_for_a_queued_transfer_whose_record_is_deleted() {
    let mut cluster = expired_ids::start_cluster("keep");
    let [payer, payee, funder] = [1, 2, 3].map(|bank_id| cluster.connect_bank(bank_id));
    let build_transfer = |debit_account, credit_account, amount| Transfer {
        debit_account: AccountId(debit_account),
        credit_account: AccountId(credit_account),
        amount: Amount(amount),
        currency: None,
        reference: Reference::default(),
    };
    let [cancelled_id, _] = [0, 1].map(|_| {
        let write_id = WriteId::generate_unique();
        let write = write_id.build_write(Command::QueueTransfer(Box::new(QueuedTransfer {
            transfer: build_transfer(1, 2, OPENING_BALANCE + 1),
            is_urgent: false,
            not_before: None,
            expires_at: Timestamp(Timestamp::read_clock().0 + 3_600_000_000),
        })));
        let outcome = block_on(payer.execute_operation(write)).unwrap();
        assert_eq!(outcome.result, ResultCode::Queued);
        write_id.id
    });
    expired_ids::delete_records(&mut cluster);
    let cursor = block_on(payee.find_range(None, None, None))
        .unwrap()
        .record_count;
    for (client, command) in [
        (&payer, Command::CancelQueued(cancelled_id)),
        (&funder, Command::Transfer(build_transfer(3, 1, 1))),
    ] {
        let write = WriteId::generate_unique().build_write(command);
        let outcome = block_on(client.execute_operation(write)).unwrap();
        assert_eq!(outcome.result, ResultCode::Ok);
    }
    let messages = read_inbox(&cluster, 2, &format!("pacs.002,camt.054 --cursor {cursor}"));
    let message_types = Vec::from_iter(messages.iter().map(|message| &message["message_type"]));
    assert_eq!(message_types, ["camt.054"], "{messages:#?}");
}
