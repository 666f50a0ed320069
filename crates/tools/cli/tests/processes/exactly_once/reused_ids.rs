//! What the commands report for another payment with a used id, for a repetition, and without a quorum.

use crate::support::{CSV_HEADER, IsoPayment, TestCluster};

const CONFIG: &str = "--config bank-1/bank.toml";
const ID: &str = "8a562c67-ca16-48ba-b074-65581be6f011";

#[test]
fn distinguish_other_row_from_repeat() {
    let cluster = TestCluster::start_cluster("");
    let submit_row = |date, reference| {
        cluster.submit_content(
            "rent.csv",
            &format!("{CSV_HEADER}1,{date},1,2,900,{reference}\n"),
        )
    };
    submit_row("2026-11-01", "November").expect_success();
    let conflict = submit_row("2026-12-01", "December");
    assert_eq!(
        conflict.expect_failure("rejected").parse_json()["results"]["id_conflict"],
        1
    );
    assert_eq!(
        submit_row("2026-12-01", "November").expect_success()["repeat_count"],
        1
    );
    let results = cluster.read_file("rent.csv.results.csv");
    assert!(
        results.ends_with(",applied,ok,2,2026-11-01T00:00:00Z\n"),
        "{results}"
    );
    assert_eq!(cluster.read_balance(2), "1000000900.00");
}

#[test]
fn reject_other_payment_with_used_transaction_id() {
    let cluster = TestCluster::start_cluster("");
    let repeat = IsoPayment::REGENERATED;
    cluster.expect_status_report(&IsoPayment::FIRST.format_payment(), 0, &["ACSC"]);
    for payment in [
        IsoPayment {
            end_to_end_id: "E-2",
            ..repeat
        },
        IsoPayment {
            creditor: "Shop Three",
            ..repeat
        },
    ] {
        cluster.expect_status_report(&payment.format_payment(), 1, &["RJCT", "AM05"]);
    }
    cluster.expect_status_report(
        &repeat.format_payment(),
        0,
        &["ACSC", "repeat", IsoPayment::FIRST.created_at],
    );
    assert_eq!(cluster.read_balance(2), "1000000008.50");
}

#[test]
fn confirm_only_the_settled_payment_to_status_request() {
    let cluster = TestCluster::start_cluster("");
    for identifier in [
        ("TxId", "TILL01"),
        ("UETR", "0d6f2b7e-5c1a-4e0b-9a43-7be1c2d94f55"),
    ] {
        let first = IsoPayment {
            identifier,
            ..IsoPayment::FIRST
        };
        let rejected = IsoPayment {
            identifier,
            amount: "9",
            ..IsoPayment::REGENERATED
        };
        cluster.expect_status_report(&first.format_payment(), 0, &["ACSC"]);
        cluster.expect_status_report(&rejected.format_payment(), 1, &["RJCT", "AM05"]);
        for has_date in [false, true] {
            cluster.expect_status_report(&first.format_status_request(has_date), 0, &["ACSC"]);
            cluster.expect_status_report(
                &rejected.format_status_request(has_date),
                3,
                &["PDNG", "AM05"],
            );
        }
    }
    let unsent = IsoPayment {
        message_id: "M-3",
        ..IsoPayment::REGENERATED
    };
    let request = unsent.format_status_request(true);
    cluster.expect_status_report(&request, 3, &["PDNG", "AM05"]);
    let request = request.replace("<TxInf>", "<TxInf><OrgnlEndToEndId>E-3</OrgnlEndToEndId>");
    // Without `DbtrAgt`, it may be about a settled payment that this bank has received.
    cluster.expect_status_report(&request, 3, &["PDNG", "AM05", "state DbtrAgt"]);
    let request = request.replace(
        "</TxInf>",
        "<OrgnlTxRef><DbtrAgt><FinInstnId><ClrSysMmbId><MmbId>1</MmbId></ClrSysMmbId>\
         </FinInstnId></DbtrAgt></OrgnlTxRef></TxInf>",
    );
    // No payment with these elements was rejected, until it is sent.
    cluster.expect_status_report(&request, 3, &["PDNG", "AM05"]);
    let payment = IsoPayment {
        end_to_end_id: "E-3",
        ..unsent
    };
    for text in [payment.format_payment(), request] {
        cluster.expect_status_report(&text, 1, &["RJCT", "AM05"]);
    }

    let opening = IsoPayment {
        identifier: ("UETR", ID),
        ..IsoPayment::FIRST
    };
    let created_at = opening.created_at;
    cluster
        .run_command(&format!(
            "account open 1001 --currency EUR --id {ID} --created-at {created_at} {CONFIG}"
        ))
        .expect_success();
    let request = opening.format_status_request(true);
    cluster.expect_status_report(&request, 3, &["PDNG", "AM05"]);
    for text in [opening.format_payment(), request] {
        cluster.expect_status_report(&text, 1, &["RJCT", "AM05"]);
    }
}

#[test]
fn confirm_no_status_request_that_also_matches_an_unpaid_payment() {
    let cluster = TestCluster::start_cluster("");
    let format_request = |amount| {
        format!(
            "<FIToFIPmtStsReq><TxInf><OrgnlEndToEndId>E-1</OrgnlEndToEndId><OrgnlTxId>TILL01</OrgnlTxId>\
             <OrgnlTxRef><IntrBkSttlmAmt Ccy='EUR'>{amount}</IntrBkSttlmAmt></OrgnlTxRef>\
             </TxInf></FIToFIPmtStsReq>"
        )
    };
    let build_payment = |message_id, amount| IsoPayment {
        message_id,
        amount,
        creditor: "Shop Three",
        ..IsoPayment::FIRST
    };
    cluster.expect_status_report(&IsoPayment::FIRST.format_payment(), 0, &["ACSC"]);

    let refused = build_payment("M-2", "7");
    cluster.expect_status_report(
        &refused.format_payment().replace("CLRG", "INDA"),
        1,
        &["refused"],
    );
    cluster.expect_status_report(&refused.format_status_request(false), 3, &["PDNG", "AM05"]);

    cluster.expect_status_report(&build_payment("M-3", "9").format_payment(), 1, &["AM05"]);
    cluster.expect_status_report(&format_request("8.50"), 0, &["ACSC"]);
    cluster.expect_status_report(&format_request(""), 3, &["PDNG", "AM05"]);

    cluster.expect_status_report(
        &build_payment("M-4", "8.50").format_payment(),
        3,
        &["PDNG", "AM05"],
    );
    cluster.expect_status_report(&format_request("8.50"), 3, &["PDNG", "AM05"]);
    cluster.expect_status_report(
        &IsoPayment::FIRST.format_status_request(false),
        0,
        &["ACSC"],
    );
}

#[test]
fn confirm_no_status_request_for_another_message_or_party() {
    let cluster = TestCluster::start_cluster("");
    for identifier in [("TxId", "TILL01"), ("UETR", ID)] {
        let [first, second] = ["M-1", "M-2"].map(|message_id| IsoPayment {
            identifier,
            message_id,
            ..IsoPayment::FIRST
        });
        let expect_only_creditor = |payment: IsoPayment| {
            let [same, other] = [payment.creditor, "Shop Three"].map(|name| {
                let party = format!(
                    "<OrgnlTxRef><Cdtr><Pty><Nm>{name}</Nm></Pty></Cdtr></OrgnlTxRef></TxInf>"
                );
                payment
                    .format_status_request(true)
                    .replace("</TxInf>", &party)
            });
            cluster.expect_status_report(&same, 0, &["ACSC"]);
            cluster.expect_status_report(&other, 3, &["PDNG", "another Cdtr"]);
        };
        cluster.expect_status_report(&first.format_payment(), 0, &["ACSC"]);
        for has_date in [false, true] {
            let request = second.format_status_request(has_date);
            cluster.expect_status_report(&request, 3, &["PDNG", "another OrgnlGrpInf"]);
        }
        cluster.expect_status_report(&second.format_payment(), 0, &["ACSC", "repeat"]);
        expect_only_creditor(first);
        expect_only_creditor(second);
    }
    assert_eq!(cluster.read_balance(2), "1000000017.00");
}

#[test]
fn keep_known_results_without_quorum() {
    let mut cluster = TestCluster::start_cluster("");
    let files = [
        ("message.xml", IsoPayment::FIRST.format_payment()),
        ("rows.csv", format!("{CSV_HEADER}a,2026-12-01,1,2,1,\n")),
    ];
    let summaries = files.map(|(name, content)| {
        (
            name,
            cluster.submit_content(name, &content).expect_success(),
        )
    });
    cluster.kill_replicas(0..7);
    for (name, summary) in summaries {
        let result_name = summary["result_file"].as_str().unwrap();
        let expected_results = cluster.read_file(result_name);
        let attempt = cluster.run_command(&format!("submit {name} {CONFIG} --timeout 0.2"));
        assert_eq!(cluster.read_file(result_name), expected_results);
        assert_eq!(attempt.exit_code, Some(3), "{attempt:#?}");
    }
}

#[test]
fn exit_with_code_3_without_quorum() {
    let cluster = TestCluster::init_cluster("");
    let identity = format!("--id {ID} --created-at 2026-12-01T00:00:00Z");
    for command in [
        format!("transfer --from 1 --to 2 --amount 1 {identity}"),
        format!("transfer --from 1 --to 2 --amount 1 --currency EUR {identity}"),
        format!("hold create --from 1 --to 2 --amount 1 --expires-in 9 {identity}"),
        format!("hold post {ID} --amount 1 {identity}"),
        format!("account close 1 {identity}"),
        format!("lookup {ID}"),
        format!("receipt get {ID}"),
    ] {
        let attempt = cluster.run_command(&format!("{command} {CONFIG} --timeout 0.2"));
        assert_eq!(attempt.exit_code, Some(3), "{command}: {attempt:#?}");
    }
}
