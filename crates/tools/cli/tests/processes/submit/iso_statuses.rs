//! ISO 20022 statuses that must be true of the payment that they name.

use std::time::Duration;

use heronfield_formats::time::format_time;
use heronfield_protocol::Timestamp;

use super::iso_agents::submit_with_key;
use super::{format_balance, list_values, write_file};
use crate::membership::enact_action;
use crate::support::{CSV_HEADER, IsoPayment, TestCluster};

const UETR: (&str, &str) = ("UETR", "3f1c2a9e-7b4d-4e6a-9c1f-5d8e2b7a4c60");

fn format_request(groups: &str, transaction: &str) -> String {
    format!("<FIToFIPmtStsReq>{groups}<TxInf>{transaction}</TxInf></FIToFIPmtStsReq>")
}

fn format_group(message_id: &str) -> String {
    format!(
        "<OrgnlGrpInf><OrgnlMsgId>{message_id}</OrgnlMsgId><OrgnlMsgNmId>pacs.008</OrgnlMsgNmId></OrgnlGrpInf>"
    )
}

fn postpone_payment(payment: IsoPayment) -> String {
    payment.format_payment().replace(
        "<ChrgBr>",
        "<IntrBkSttlmDt>2999-01-01</IntrBkSttlmDt><ChrgBr>",
    )
}

#[test]
fn compare_a_credited_account_with_its_owner() {
    let cluster = TestCluster::start_cluster("");
    let credit_account = |number: u64| {
        let account = format!(
            "</Cdtr><CdtrAcct><Id><Othr><Id>{number}</Id><SchmeNm><Prtry>HERONFIELD</Prtry></SchmeNm></Othr></Id></CdtrAcct>"
        );
        IsoPayment::FIRST
            .format_payment()
            .replace("</Cdtr>", &account)
    };
    cluster.expect_status_report(
        &credit_account(3),
        1,
        &["PDNG", "ledger account 3 does not belong"],
    );
    cluster.expect_status_report(&credit_account(2), 0, &["ACSC"]);
    let unknown_account = credit_account(999_999).replace("TILL01", "TILL02");
    cluster.expect_status_report(&unknown_account, 1, &["RJCT", "AC01"]);
    assert_eq!(
        [2, 3].map(|id| cluster.read_balance(id)),
        [850, 0].map(format_balance)
    );
}

#[test]
fn confirm_only_the_first_payment_under_a_placeholder() {
    let cluster = TestCluster::start_cluster("");
    let first = IsoPayment {
        identifier: ("UETR", "00000000-0000-0000-0000-000000000000"),
        ..IsoPayment::FIRST
    };
    cluster.expect_status_report(&first.format_payment(), 1, &["PDNG", "placeholder"]);
    // Earlier releases settled it.
    let options = format!(
        "--id {} --created-at {} --reference E-1",
        first.identifier.1, first.created_at
    );
    let arguments = format!(
        "transfer --from 1 --to 2 --amount 8.50 --currency EUR {options} --config bank-1/bank.toml"
    );
    cluster.run_command(&arguments).expect_success();
    let second = IsoPayment {
        identifier: first.identifier,
        ..IsoPayment::REGENERATED
    };
    for document in [first.format_payment(), first.format_status_request(true)] {
        cluster.expect_status_report(&document, 0, &["ACSC"]);
    }
    for document in [second.format_payment(), second.format_status_request(true)] {
        cluster.expect_status_report(&document, 3, &["PDNG"]);
    }
    assert_eq!(cluster.read_balance(2), format_balance(850));
}

#[test]
fn confirm_only_a_payment_of_a_listed_message() {
    let cluster = TestCluster::start_cluster("");
    cluster.expect_status_report(&IsoPayment::FIRST.format_payment(), 0, &["ACSC"]);
    let transaction = "<OrgnlTxId>TILL01</OrgnlTxId>";
    let request = |message_ids: [&str; 2]| {
        format_request(&message_ids.map(format_group).concat(), transaction)
    };
    cluster.expect_status_report(&request(["M-8", "M-9"]), 3, &["PDNG", "AM05"]);
    cluster.expect_status_report(&request(["M-8", "M-1"]), 0, &["ACSC"]);
    let other_date = "<OrgnlCreDtTm>2026-12-05T09:00:00Z</OrgnlCreDtTm></OrgnlGrpInf>";
    cluster.expect_status_report(
        &request(["M-8", "M-1"]).replace("</OrgnlGrpInf>", other_date),
        3,
        &["PDNG"],
    );
    let trailing_group = format!("</TxInf>{}", format_group("M-9"));
    let text = format_request("", transaction).replace("</TxInf>", &trailing_group);
    cluster.expect_status_report(&text, 3, &["PDNG", "AM05"]);
    let text = format_request(&format!("<OrgnlGrpInf>{other_date}"), transaction);
    cluster
        .submit_content("message.xml", &text)
        .expect_failure("OrgnlMsgId: a value is required");
}

#[test]
fn confirm_no_request_that_also_fits_an_earlier_refusal() {
    let cluster = TestCluster::start_cluster("");
    let settled = IsoPayment::REGENERATED;
    let request = format_request(
        "",
        "<OrgnlEndToEndId>E-1</OrgnlEndToEndId><OrgnlTxId>TILL01</OrgnlTxId>",
    );
    let other = IsoPayment {
        amount: "9.00",
        ..IsoPayment::FIRST
    };
    for payment in [settled, other] {
        cluster.expect_status_report(&postpone_payment(payment), 1, &["DT01"]);
    }
    cluster.expect_status_report(&settled.format_payment(), 0, &["ACSC"]);
    cluster.expect_status_report(&request, 3, &["PDNG", "AM05"]);
    cluster.expect_status_report(&settled.format_status_request(true), 0, &["ACSC"]);
    let amount = "<OrgnlTxRef><IntrBkSttlmAmt Ccy='EUR'>8.50</IntrBkSttlmAmt></OrgnlTxRef></TxInf>";
    cluster.expect_status_report(&request.replace("</TxInf>", amount), 0, &["ACSC"]);

    // A payment that settles after its own refusal is not ambiguous.
    let rename = |text: &str| text.replace("TILL01", "TILL02");
    cluster.expect_status_report(&rename(&postpone_payment(IsoPayment::FIRST)), 1, &["DT01"]);
    cluster.expect_status_report(&rename(&settled.format_payment()), 0, &["ACSC"]);
    cluster.expect_status_report(&rename(&request), 0, &["ACSC"]);
}

#[test]
fn keep_known_status_of_a_payment_in_another_message() {
    let mut cluster = TestCluster::start_cluster("");
    let identifiers = [
        UETR,
        IsoPayment::FIRST.identifier,
        ("UETR", "3f1c2a9e-7b4d-1e6a-9c1f-5d8e2b7a4c60"),
    ];
    for (index, identifier) in identifiers.into_iter().enumerate() {
        let text = IsoPayment {
            identifier,
            ..IsoPayment::FIRST
        }
        .format_payment();
        cluster
            .submit_content(&format!("{index}.xml"), &text)
            .expect_success();
    }
    write_file(
        &cluster,
        "3.xml.pacs.002.xml",
        "ACSC, as an editor saved it",
    );
    cluster.kill_replicas(0..7);
    for (index, identifier) in identifiers.into_iter().chain([UETR]).enumerate() {
        let text = IsoPayment {
            identifier,
            ..IsoPayment::REGENERATED
        }
        .format_payment();
        write_file(&cluster, &format!("{index}.xml"), &text);
        cluster
            .run_command(&format!(
                "submit {index}.xml --config bank-1/bank.toml --timeout 0.2"
            ))
            .expect_failure("pacs.002.2.xml");
        assert!(
            cluster
                .read_file(&format!("{index}.xml.pacs.002.xml"))
                .contains("ACSC")
        );
    }
}

#[test]
fn read_xml_after_any_white_space() {
    let cluster = TestCluster::init_cluster("");
    for line_count in [2, 200_000] {
        let text = "\r\n".repeat(line_count) + &IsoPayment::FIRST.format_payment();
        write_file(&cluster, "message.xml", &text);
        cluster
            .run_command("submit message.xml --dry-run")
            .expect_success();
    }
}

/// For two minutes, some deadline is always nearer than a commit.
#[test]
fn settle_a_document_with_staggered_deadlines() {
    const PAYMENT_COUNT: u32 = 6000;
    let cluster = TestCluster::start_cluster("--rtt-ms 40");
    let message = IsoPayment::FIRST
        .format_payment()
        .replace("<NbOfTxs>1</NbOfTxs>", "");
    let (start, end) = (
        message.find("<CdtTrfTxInf>").unwrap(),
        message.find("</FIToFI").unwrap(),
    );
    let now = Timestamp::read_clock();
    let transactions = (0..PAYMENT_COUNT).map(|index| {
        let deadline = format_time(now.saturating_add(Duration::from_millis(20) * index));
        message[start..end]
            .replace("TILL01", &format!("T-{index}"))
            .replace(
                "<ChrgBr>",
                &format!("<XpryDtTm>{deadline}</XpryDtTm><ChrgBr>"),
            )
    });
    let text = [
        &message[..end],
        &String::from_iter(transactions),
        &message[end..],
    ]
    .concat();
    cluster
        .submit_content("message.xml", &text)
        .expect_failure("were rejected");
    let report = cluster.read_file("message.xml.pacs.002.xml");
    let statuses = list_values(&report, "TxSts");
    let settled_count = statuses.iter().filter(|&&status| status == "ACSC").count();
    assert!(statuses[0] == "ACSC" && !statuses.contains(&"PDNG"));
    assert!(
        settled_count > PAYMENT_COUNT as usize / 2,
        "settled_count={settled_count}"
    );
    assert_eq!(
        cluster.read_balance(2),
        format_balance(850 * settled_count as i64)
    );
}

#[test]
fn report_long_identifier_whole() {
    let cluster = TestCluster::start_cluster("");
    let id = "PAYROLL-2027-01-08-BATCH-0001-ITEM-01";
    let payment = IsoPayment {
        identifier: ("TxId", id),
        ..IsoPayment::FIRST
    };
    cluster.expect_status_report(&payment.format_payment(), 0, &["<SplmtryData>"]);
    let report = cluster.read_file("message.xml.pacs.002.xml");
    assert_eq!(list_values(&report, "OrgnlTxId"), [id]);
}

#[test]
fn confirm_no_leading_words_of_a_reference_as_its_end_to_end_id() {
    let cluster = TestCluster::start_cluster("");
    let (id, created_at) = (UETR.1, IsoPayment::FIRST.created_at);
    let rows = format!("{CSV_HEADER}{id},{created_at},1,2,1.00,INV 2291 B\n");
    cluster.submit_content("rows.csv", &rows).expect_success();
    for (end_to_end_id, exit_code, status) in [("INV 2291", 3, "PDNG"), ("INV 2291 B", 0, "ACSC")] {
        let transaction = format!(
            "<OrgnlEndToEndId>{end_to_end_id}</OrgnlEndToEndId><OrgnlUETR>{id}</OrgnlUETR>"
        );
        cluster.expect_status_report(&format_request("", &transaction), exit_code, &[status]);
    }
}

#[test]
fn export_no_camt053_with_an_amount_of_19_digits() {
    let cluster = TestCluster::start_cluster("");
    let export_statement = || {
        cluster.run_command("statement 2 --format camt053 --output s.xml --config bank-2/bank.toml")
    };
    enact_action(
        &cluster,
        "round",
        "fund --account 2 --amount 20000000000000000 --currency EUR",
    );
    export_statement().expect_success();
    enact_action(
        &cluster,
        "cent",
        "fund --account 2 --amount 0.01 --currency EUR",
    );
    export_statement().expect_failure("20000001000000000.01 EUR has more than the 18 digits");
}

#[test]
fn confirm_no_repeat_whose_identifiers_may_be_placeholders() {
    let cluster = TestCluster::start_cluster("");
    let [first, second] = [IsoPayment::FIRST, IsoPayment::REGENERATED].map(|payment| {
        let (identifier, end_to_end_id) = (("TxId", "KEINE"), "NOTPROVIDED");
        IsoPayment {
            identifier,
            end_to_end_id,
            ..payment
        }
        .format_payment()
    });
    cluster.expect_status_report(&first, 0, &["ACSC"]);
    cluster.expect_status_report(&second, 3, &["PDNG", "placeholder"]);
    cluster.expect_status_report(&first, 0, &["ACSC"]);
    // An earlier release ignored this trailer.
    let text = format!("<E>{first}<T><MsgDefIdr>pacs.008.001.08</MsgDefIdr></T></E>");
    cluster.expect_status_report(&text, 0, &["ACSC"]);
    assert_eq!(cluster.read_balance(2), format_balance(850));
}

#[test]
fn confirm_no_other_payment_under_a_placeholder_and_a_reused_message_id() {
    let cluster = TestCluster::start_cluster("");
    let format_payment = |created_at, instruction_id: &str| {
        let payment = IsoPayment {
            identifier: ("TxId", "KEINE"),
            end_to_end_id: "NOTPROVIDED",
            created_at,
            ..IsoPayment::FIRST
        };
        let identifiers = format!("<PmtId><InstrId>{instruction_id}</InstrId>");
        payment.format_payment().replace("<PmtId>", &identifiers)
    };
    let dates = [IsoPayment::FIRST, IsoPayment::REGENERATED].map(|payment| payment.created_at);
    cluster.expect_status_report(&format_payment(dates[0], "I-1"), 0, &["ACSC"]);
    for created_at in dates {
        let text = format_payment(created_at, "I-2");
        cluster.expect_status_report(&text, 3, &["PDNG", "placeholder"]);
        cluster.expect_status_report(&format_payment(dates[0], "I-1"), 0, &["ACSC"]);
    }
    assert_eq!(cluster.read_balance(2), format_balance(850));
}

/// Sends a payment with `transaction_id`, and repeats it in another message under a later date.
fn assert_repeat_is_confirmed(transaction_id: &'static str) {
    let cluster = TestCluster::start_cluster("");
    let [first, second] = [IsoPayment::FIRST, IsoPayment::REGENERATED].map(|payment| {
        let payment = IsoPayment {
            identifier: ("TxId", transaction_id),
            end_to_end_id: "NOTPROVIDED",
            ..payment
        };
        submit_with_key(&cluster, "bank-1", &payment.format_payment())
    });
    assert!(first.starts_with("ACSC"), "the payment is {first}");
    assert_eq!(cluster.read_balance(2), format_balance(850));
    assert_eq!(second, first, "the repeat is {second}");
}

#[test]
fn confirm_a_repeat_whose_id_has_a_digit() {
    assert_repeat_is_confirmed("QZXBTRW7");
}

/// Known issue: such an id may be a placeholder.
#[test]
#[should_panic(expected = "the repeat is PDNG")]
fn confirm_a_repeat_whose_id_has_only_letters() {
    assert_repeat_is_confirmed("kQzXbTrWmPaLcVnD");
}

#[test]
#[should_panic(expected = "the repeat is PDNG")]
fn confirm_a_repeat_whose_id_has_only_upper_case_letters() {
    assert_repeat_is_confirmed("QZXBTRWM");
}
