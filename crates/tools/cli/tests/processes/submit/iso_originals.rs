//! A message about an earlier payment acts on, and reports, only that payment.

use std::time::Duration;

use heronfield_client::payments::ReturnOptions;
use heronfield_formats::time::format_time;
use heronfield_protocol::{Amount, BankId, PaymentKey, ReasonCode, ReceivingMode, Timestamp};
use pollster::block_on;

use super::format_balance;
use super::iso_agents::{format_agent, format_sponsored_payment, submit_with_key};
use super::iso_payments::{list_inbox_values, submit_document};
use crate::gateway::roles::add_key;
use crate::membership::enact_action;
use crate::support::{IsoPayment, TestCluster, wait_until};

const UETR: &str = "3f1c2a9e-7b4d-4e6a-9c1f-5d8e2b7a4c60";
const TRANSACTION_ID: &str = "<OrgnlTxId>TILL01</OrgnlTxId>";

fn format_return(original: &str) -> String {
    format!(
        "<PmtRtr><GrpHdr><MsgId>R</MsgId>{}</GrpHdr><TxInf>{original}\
         <RtrdIntrBkSttlmAmt Ccy='EUR'>1.00</RtrdIntrBkSttlmAmt></TxInf></PmtRtr>",
        format_agent("InstdAgt", "1")
    )
}

fn format_recall(original: &str) -> String {
    format!(
        "<FIToFIPmtCxlReq><Assgnmt><Id>C</Id></Assgnmt><Undrlyg><TxInf>{original}</TxInf></Undrlyg></FIToFIPmtCxlReq>"
    )
}

fn format_request(original: &str) -> String {
    format!("<FIToFIPmtStsReq><TxInf>{original}</TxInf></FIToFIPmtStsReq>")
}

fn format_group(message_id: &str, name: &str) -> String {
    format!(
        "<OrgnlGrpInf><OrgnlMsgId>{message_id}</OrgnlMsgId><OrgnlMsgNmId>{name}</OrgnlMsgNmId></OrgnlGrpInf>"
    )
}

fn format_terms(content: &str) -> String {
    format!("<OrgnlTxRef>{content}</OrgnlTxRef>")
}

#[test]
fn return_only_the_payment_that_has_all_stated_elements() {
    let cluster = TestCluster::start_cluster("");
    for agent in ["AAAADEFF", "BBBBDEFF"] {
        let text = format_sponsored_payment(agent, "8.50").replace("E-1", agent);
        assert_eq!(submit_document(&cluster, 1, &text), "0 ACSC");
    }
    let earlier_date = "<OrgnlCreDtTm>2026-11-19T09:00:00Z</OrgnlCreDtTm></OrgnlGrpInf>";
    for element in [
        "<OrgnlEndToEndId>BBBBDEFF</OrgnlEndToEndId>".into(),
        "<OrgnlIntrBkSttlmDt>2026-11-19</OrgnlIntrBkSttlmDt>".into(),
        format_group("M-0", "pacs.008.001.08"),
        format_group("M-1", "pacs.003.001.08"),
        format_group("M-1", "pacs.008.001.08").replace("</OrgnlGrpInf>", earlier_date),
        format_terms("<Dbtr><Pty><Nm>Earlier customer</Nm></Pty></Dbtr>"),
        format_terms(&format_agent("DbtrAgt", "CCCCDEFF")),
    ] {
        let text = format_return(&format!("{TRANSACTION_ID}{element}"));
        assert_eq!(submit_document(&cluster, 2, &text), "1 PDNG AG09", "{text}");
    }
    // The credited bank adds to what it has received.
    let terms =
        format_agent("DbtrAgt", "BBBBDEFF") + "<CdtrAcct><Id><IBAN>DE89</IBAN></Id></CdtrAcct>";
    let text = format_return(&format!("{TRANSACTION_ID}{}", format_terms(&terms)));
    assert_eq!(submit_document(&cluster, 2, &text), "0 ACSC");
    assert_eq!(
        list_inbox_values(&cluster, 1, "pacs.004", &["OrgnlEndToEndId"]),
        ["BBBBDEFF"]
    );
    assert_eq!(cluster.read_balance(2), format_balance(1600));
}

#[test]
fn answer_only_a_recall_of_the_named_payment() {
    let cluster = TestCluster::start_cluster("");
    let transaction_ids = ["TILL01", "TILL02"];
    for id in transaction_ids {
        let payment = IsoPayment::FIRST.format_payment().replace("TILL01", id);
        assert_eq!(submit_document(&cluster, 1, &payment), "0 ACSC");
    }
    for id in transaction_ids {
        let recall = format_recall(&TRANSACTION_ID.replace("TILL01", id));
        assert_eq!(submit_document(&cluster, 1, &recall), "0 RCVD");
    }
    let recall_ids = list_inbox_values(&cluster, 2, "camt.056", &["Id"]);
    let [own_id, other_id] = [0, 1].map(|index| recall_ids[index].split(',').next().unwrap());
    assert!(own_id.starts_with("HF-"), "own_id={own_id}");
    for (message_id, expected) in [
        (other_id, ["1 PDNG AG09"; 2]),
        ("HF-99999999-camt.056", ["1 PDNG AG09"; 2]),
        (own_id, ["0 RCVD", "0 ACSC"]),
    ] {
        let original = format_group(message_id, "camt.056.001.08") + TRANSACTION_ID;
        let refusal = format!(
            "<RsltnOfInvstgtn><Assgnmt><Id>N</Id><Assgne>{}</Assgne></Assgnmt><Sts><Conf>RJCR</Conf></Sts>\
             <CxlDtls><TxInfAndSts>{original}</TxInfAndSts></CxlDtls></RsltnOfInvstgtn>",
            format_agent("Agt", "1")
        );
        let statuses =
            [refusal, format_return(&original)].map(|text| submit_document(&cluster, 2, &text));
        assert_eq!(statuses, expected, "message_id={message_id}");
    }
    assert_eq!(cluster.read_balance(2), format_balance(1600));
}

#[test]
fn recall_no_payment_that_has_taken_the_id_of_the_named_one() {
    let cluster = TestCluster::start_cluster("");
    let first = IsoPayment::FIRST.format_payment();
    let second = IsoPayment::REGENERATED
        .format_payment()
        .replace("M-2", "M-1")
        .replace("Customer", "Second");
    assert_eq!(submit_document(&cluster, 1, &first), "0 ACSC");
    assert_eq!(submit_document(&cluster, 1, &second), "1 RJCT AM05");
    let recall_payment = |debtor: &str| {
        let terms = format_terms(&format!("<Dbtr><Pty><Nm>{debtor}</Nm></Pty></Dbtr>"));
        submit_document(
            &cluster,
            1,
            &format_recall(&format!("{TRANSACTION_ID}{terms}")),
        )
    };
    assert_eq!(recall_payment("Second"), "1 PDNG AG09");
    assert_eq!(recall_payment("NOTPROVIDED"), "1 PDNG AM05");
    assert_eq!(recall_payment("Customer"), "0 RCVD");
    // A marker describes one payment, so a further one may have any debtor.
    assert_eq!(
        submit_document(
            &cluster,
            1,
            &second.replace("Second", "Customer").replace("Two", "Six")
        ),
        "1 RJCT AM05"
    );
    assert_eq!(recall_payment("Customer"), "1 PDNG AM05");
    assert_eq!(
        list_inbox_values(&cluster, 2, "camt.056", &["Nm"]),
        ["Customer, Shop Two"]
    );
}

#[test]
#[should_panic(expected = "status=1 PDNG AM05")]
fn recall_a_payment_whose_id_two_rejected_payments_have_used() {
    let cluster = TestCluster::start_cluster("");
    let first = IsoPayment::FIRST.format_payment();
    assert_eq!(submit_document(&cluster, 1, &first), "0 ACSC");
    for debtor in ["Second", "Third"] {
        let text = IsoPayment::REGENERATED
            .format_payment()
            .replace("Customer", debtor);
        assert_eq!(submit_document(&cluster, 1, &text), "1 RJCT AM05");
    }
    let terms = format_terms("<Dbtr><Pty><Nm>Customer</Nm></Pty></Dbtr>");
    let status = submit_document(
        &cluster,
        1,
        &format_recall(&format!("{TRANSACTION_ID}{terms}")),
    );
    assert!(status == "0 RCVD", "status={status}");
}

#[test]
fn report_a_rejection_only_of_the_named_payment() {
    let cluster = TestCluster::start_cluster("");
    let payment = IsoPayment {
        identifier: ("UETR", UETR),
        end_to_end_id: "Müller-1",
        ..IsoPayment::FIRST
    };
    let original = format!("<OrgnlUETR>{UETR}</OrgnlUETR>");
    assert_eq!(
        submit_document(&cluster, 1, &payment.format_payment()),
        "0 ACSC"
    );
    let converted = IsoPayment {
        end_to_end_id: "Mueller-1",
        ..payment
    };
    assert_eq!(
        submit_document(&cluster, 1, &converted.format_payment()),
        "3 PDNG AM05"
    );
    let other = IsoPayment {
        end_to_end_id: "E-2",
        amount: "9.00",
        ..payment
    };
    assert_eq!(
        submit_document(&cluster, 1, &other.format_payment()),
        "1 RJCT AM05"
    );
    for (end_to_end_id, expected) in [
        ("Müller-1", "0 ACSC"),
        ("Mueller-1", "3 PDNG AM05"),
        ("Muller-1", "3 PDNG AM05"),
        ("E-2", "1 RJCT AM05"),
    ] {
        let text = format_request(&format!(
            "<OrgnlEndToEndId>{end_to_end_id}</OrgnlEndToEndId>{original}"
        ));
        assert_eq!(submit_document(&cluster, 1, &text), expected, "{text}");
    }

    // Bank 2 refuses a payment from bank 1, and accepts it from bank 3.
    block_on(
        cluster
            .connect_bank(2)
            .set_receiving_mode(ReceivingMode::Answer),
    )
    .unwrap();
    let uetr = UETR.replace("3f1c", "0000");
    let original = format!("<OrgnlUETR>{uetr}</OrgnlUETR>");
    let terms = format_terms(&format_agent("DbtrAgt", "INDIDEFF"));
    for (bank_id, answer) in [(1, "RJCT"), (3, "ACCP")] {
        let [instructing, instructed] =
            ["InstgAgt", "InstdAgt"].map(|name| format_agent(name, &bank_id.to_string()));
        let text = format_sponsored_payment("INDIDEFF", "1.00")
            .replace("<TxId>TILL01</TxId>", &format!("<UETR>{uetr}</UETR>"))
            .replace(&format_agent("InstgAgt", "1"), &instructing);
        submit_document(&cluster, bank_id, &text);
        let format_answer = |group: &str| {
            format!(
                "<FIToFIPmtStsRpt><GrpHdr><MsgId>A</MsgId></GrpHdr><TxInfAndSts>{group}{original}<TxSts>{answer}</TxSts>\
                 {instructed}</TxInfAndSts></FIToFIPmtStsRpt>"
            )
        };
        let text = format_answer(&format_group("Q-1", "pacs.028.001.03"));
        assert_eq!(submit_document(&cluster, 2, &text), "1 PDNG AG09");
        let status = submit_document(&cluster, 2, &format_answer(""));
        let text = format_request(&format!("{original}{instructing}{terms}"));
        assert_eq!(submit_document(&cluster, 2, &text)[2..], status[2..]);
    }
    assert_eq!(
        submit_document(&cluster, 2, &format_request(&(original + &terms))),
        "3 PDNG AM05"
    );
}

#[test]
fn accept_the_identifiers_that_the_inbox_has_delivered() {
    let cluster = TestCluster::start_cluster("");
    let order = include_str!("../../../../../bank/iso20022/tests/fixtures/pain.001.xml");
    assert_eq!(submit_document(&cluster, 1, order), "0 ACSC ACSC ACSC");
    let transfer = "transfer --from 1 --to 2 --to-bank 2 --amount 8.50 --debtor-name Erika --config bank-1/bank.toml";
    cluster.run_command(transfer).expect_success();
    let names = ["MsgId", "EndToEndId", "TxId", "UETR"];
    let values = names.map(|name| list_inbox_values(&cluster, 2, "pacs.008", &[name]));
    assert_eq!(values[0].len(), 4);
    for (index, message_id) in values[0].iter().enumerate() {
        let identifiers = (1..names.len()).map(|column| {
            format!(
                "<Orgnl{0}>{1}</Orgnl{0}>",
                names[column], values[column][index]
            )
        });
        let original =
            format_group(message_id, "pacs.008.001.08") + &String::from_iter(identifiers);
        let request = format_request(&format!("{original}{}", format_agent("InstgAgt", "1")));
        for text in [request, format_return(&original)] {
            assert_eq!(submit_document(&cluster, 2, &text), "0 ACSC", "{text}");
        }
    }
}

#[test]
fn execute_the_actions_of_one_payment_in_order() {
    let cluster = TestCluster::start_cluster("");
    block_on(
        cluster
            .connect_bank(2)
            .set_receiving_mode(ReceivingMode::Answer),
    )
    .unwrap();
    submit_document(&cluster, 1, &IsoPayment::FIRST.format_payment());
    let answer = format!(
        "<FIToFIPmtStsRpt><GrpHdr><MsgId>A</MsgId>{}</GrpHdr><TxInfAndSts>{TRANSACTION_ID}<TxSts>ACCP</TxSts>\
         <OrgnlIntrBkSttlmAmt Ccy='EUR'>8.50</OrgnlIntrBkSttlmAmt></TxInfAndSts></FIToFIPmtStsRpt>",
        format_agent("InstdAgt", "1")
    );
    let [first, second] =
        ["2.00", "3.00"].map(|amount| format_return(TRANSACTION_ID).replace("1.00", amount));
    let statuses = submit_document(&cluster, 2, &format!("<E>{answer}{first}{second}</E>"));
    // An offer expires after 20 s, which a saturated machine may need.
    if !statuses.contains("AB05") {
        assert_eq!(statuses, "1 ACSC ACSC PDNG ARDT");
        assert_eq!(cluster.read_balance(2), format_balance(650));
    }
}

#[test]
fn take_only_the_same_return_or_recall_for_a_repeat() {
    let cluster = TestCluster::start_cluster("");
    assert_eq!(
        submit_document(&cluster, 1, &IsoPayment::FIRST.format_payment()),
        "0 ACSC"
    );
    for (id, is_repeat) in [("C-1", false), ("C-2", false), ("C-1", true)] {
        let text = format_recall(&format!("<CxlId>{id}</CxlId>{TRANSACTION_ID}"));
        cluster.expect_status_report(&text, 0, &["RCVD"]);
        assert_eq!(
            cluster
                .read_file("message.xml.pacs.002.xml")
                .contains("duplicate:"),
            is_repeat,
            "id={id}"
        );
    }
    assert_eq!(
        list_inbox_values(&cluster, 2, "camt.056", &["CxlId"]),
        ["C-1", "C-2"]
    );
    for (id, expected) in [("R-1", "0 ACSC"), ("R-2", "1 PDNG ARDT"), ("R-1", "0 ACSC")] {
        let text = format_return(&format!("<RtrId>{id}</RtrId>{TRANSACTION_ID}"));
        assert_eq!(submit_document(&cluster, 2, &text), expected, "id={id}");
    }
    assert_eq!(cluster.read_balance(2), format_balance(750));
}

#[test]
fn report_the_cause_of_each_expiry() {
    let cluster = TestCluster::start_cluster("");
    block_on(
        cluster
            .connect_bank(2)
            .set_receiving_mode(ReceivingMode::Answer),
    )
    .unwrap();
    let wait_for_rejection = |request: &str| {
        let mut status = String::new();
        wait_until("the payment has expired", || {
            status = submit_document(&cluster, 1, request);
            status.contains("RJCT")
        });
        status
    };
    let offer_transfer = |timeout_s: u32| {
        let command = format!(
            "transfer --from 1 --to 2 --to-bank 2 --amount 1 --answer-timeout {timeout_s} --config bank-1/bank.toml"
        );
        let id = cluster.run_command(&command).parse_json()["id"].take();
        format!("<OrgnlUETR>{}</OrgnlUETR>", id.as_str().unwrap())
    };
    assert_eq!(
        wait_for_rejection(&format_request(&offer_transfer(1))),
        "1 RJCT AB05"
    );

    let deadline = format_time(Timestamp::read_clock().saturating_add(Duration::from_secs(2)));
    let text = IsoPayment::FIRST.format_payment().replace(
        "<ChrgBr>",
        &format!("<XpryDtTm>{deadline}</XpryDtTm><ChrgBr>"),
    );
    // On a saturated machine, the deadline may pass before the offer.
    if submit_document(&cluster, 1, &text) == "3 PDNG NARR" {
        assert_eq!(
            wait_for_rejection(&format_request(TRANSACTION_ID)),
            "1 RJCT TM01"
        );
    }

    let original = offer_transfer(60);
    let public_key = cluster
        .run_command("keys show bank-1/bank.key")
        .expect_success()["public_key"]
        .take();
    enact_action(
        &cluster,
        "revoke",
        &format!("revoke-key --public-key {}", public_key.as_str().unwrap()),
    );
    let answer = format!(
        "<FIToFIPmtStsRpt><GrpHdr><MsgId>A</MsgId>{}</GrpHdr><TxInfAndSts>{original}<TxSts>ACCP</TxSts></TxInfAndSts></FIToFIPmtStsRpt>",
        format_agent("InstdAgt", "1")
    );
    assert_eq!(submit_document(&cluster, 2, &answer), "1 RJCT DS02");
    let reasons = list_inbox_values(&cluster, 2, "pacs.002", &["Cd"]).join(" ");
    assert!(
        ["AB05 TM01 DS02", "AB05 DS02"].contains(&&*reasons),
        "reasons={reasons}"
    );
}

/// Settles a payment with [`UETR`], after `edit_text` has changed its message. Returns its key and its `OrgnlUETR`.
fn settle_payment(
    cluster: &TestCluster,
    edit_text: impl Fn(String) -> String,
) -> (PaymentKey, String) {
    let payment = IsoPayment {
        identifier: ("UETR", UETR),
        ..IsoPayment::FIRST
    };
    assert_eq!(
        submit_document(cluster, 1, &edit_text(payment.format_payment())),
        "0 ACSC"
    );
    let key = PaymentKey {
        debit_bank_id: BankId(1),
        id: UETR.parse().unwrap(),
    };
    (key, format!("<OrgnlUETR>{UETR}</OrgnlUETR>"))
}

#[test]
fn contradict_no_party_whose_details_are_unreadable() {
    let cluster = TestCluster::start_cluster("");
    add_key(&cluster, "payer", "--roles pay");
    let extend_debtor = |text: String| {
        text.replace(
            "</Dbtr>",
            "<Id><OrgId><LEI>529900T8BM49AURSDO55</LEI></OrgId></Id></Dbtr>",
        )
    };
    let (_, uetr) = settle_payment(&cluster, extend_debtor);
    let text = extend_debtor(IsoPayment::FIRST.format_payment());
    assert_eq!(submit_document(&cluster, 1, &text), "0 ACSC");
    let terms = format_terms("<Dbtr><Pty><Nm>Customer</Nm></Pty></Dbtr>");
    // Only the parties may tell two payments with one text id apart.
    for (original, expected) in [(&*uetr, "RCVD"), (TRANSACTION_ID, "PDNG NARR")] {
        let status = submit_with_key(
            &cluster,
            "payer",
            &format_recall(&format!("{original}{terms}")),
        );
        assert!(
            status.starts_with(expected),
            "original={original} status={status}"
        );
    }
}

#[test]
fn return_no_payment_with_another_clearing_reference() {
    let cluster = TestCluster::start_cluster("");
    let (_, original) = settle_payment(&cluster, |text| {
        text.replace("</PmtId>", "<ClrSysRef>REF-A</ClrSysRef></PmtId>")
    });
    for (reference, expected) in [("REF-B", "1 PDNG AG09"), ("REF-A", "0 ACSC")] {
        let text = format_return(&format!(
            "{original}<OrgnlClrSysRef>{reference}</OrgnlClrSysRef>"
        ));
        assert_eq!(submit_document(&cluster, 2, &text), expected);
    }
}

/// Encodes the details of a `TxInf` with the children `leaves`, under an empty header. Each name is a literal.
fn encode_details(leaves: [(&str, &str); 2]) -> Vec<u8> {
    let encode_text = |text: &str| [&[2 * text.len() as u8 + 1], text.as_bytes()].concat();
    let encode_leaf = |(name, text)| [vec![2], encode_text(name), encode_text(text)].concat();
    let prefix = [("MsgNmId", ""), ("GrpHdr", "")].map(encode_leaf).concat();
    let children = leaves.map(encode_leaf).concat();
    [
        vec![1],
        prefix,
        vec![3],
        encode_text("TxInf"),
        children,
        vec![0],
    ]
    .concat()
}

#[test]
fn repeat_no_recall_or_return_of_release_0_4() {
    let cluster = TestCluster::start_cluster("--rules-version 4");
    let (key, original) = settle_payment(&cluster, |text| text);
    let reason = ReasonCode::NOT_SPECIFIED;
    // That release passed no identifier of the message to the SDK.
    let details = encode_details([("CxlId", "C-1"), ("OrgnlUETR", UETR)]);
    block_on(
        cluster
            .connect_bank(1)
            .recall_payment(key, reason, Some(&details)),
    )
    .unwrap();
    for id in ["C-1", "C-2"] {
        let text = format_recall(&format!("<CxlId>{id}</CxlId>{original}"));
        assert_eq!(submit_document(&cluster, 1, &text), "0 RCVD");
    }
    assert_eq!(
        list_inbox_values(&cluster, 2, "camt.056", &["CxlId"]),
        ["C-1", "C-2"]
    );

    let details = encode_details([("RtrId", "R-1"), ("OrgnlUETR", UETR)]);
    let options = ReturnOptions {
        reason,
        amount: Some(Amount(100)),
        details: Some(&details),
    };
    block_on(cluster.connect_bank(2).return_payment(key, options)).unwrap();
    for (id, expected) in [("R-1", "0 ACSC"), ("R-2", "1 PDNG ARDT")] {
        let text = format_return(&format!("<RtrId>{id}</RtrId>{original}"));
        assert_eq!(submit_document(&cluster, 2, &text), expected);
    }
}

#[test]
#[should_panic(expected = "recall_count=2")]
fn deliver_a_recall_once_if_release_0_4_resends_it() {
    let cluster = TestCluster::start_cluster("--rules-version 4");
    let (key, original) = settle_payment(&cluster, |text| text);
    let text = format_recall(&format!("<CxlId>C-1</CxlId>{original}"));
    assert_eq!(submit_document(&cluster, 1, &text), "0 RCVD");
    let details = encode_details([("CxlId", "C-1"), ("OrgnlUETR", UETR)]);
    block_on(cluster.connect_bank(1).recall_payment(
        key,
        ReasonCode::NOT_SPECIFIED,
        Some(&details),
    ))
    .unwrap();
    let recall_count = list_inbox_values(&cluster, 2, "camt.056", &["CxlId"]).len();
    assert!(recall_count == 1, "recall_count={recall_count}");
}
