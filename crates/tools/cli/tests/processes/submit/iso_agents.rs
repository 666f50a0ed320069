//! Equal ids that different agents have assigned: indirect participants, and the senders of incoming payments.

use heronfield_client::{WriteId, get_result_code};
use heronfield_formats::identity::convert_to_id;
use heronfield_formats::time::format_time;
use heronfield_iso20022::{BusinessTimeZone, read_document};
use heronfield_protocol::{AccountId, Command, Digest, Operation, ResultCode, Timestamp, Transfer};
use pollster::block_on;

use super::{enact_action, format_balance, list_values, write_file};
use crate::gateway::roles::add_key;
use crate::support::{IsoPayment, TestCluster, wait_until};

/// `identifier` is a BIC or a member id.
pub(super) fn format_agent(name: &str, identifier: &str) -> String {
    let content = match identifier.parse::<u32>() {
        Ok(number) => format!("<ClrSysMmbId><MmbId>{number}</MmbId></ClrSysMmbId>"),
        Err(_) => format!("<BICFI>{identifier}</BICFI>"),
    };
    format!("<{name}><FinInstnId>{content}</FinInstnId></{name}>")
}

fn format_payment(payment: IsoPayment, debtor_agent: &str, creditor_agent: &str) -> String {
    payment
        .format_payment()
        .replace(
            &format_agent("DbtrAgt", "1"),
            &format_agent("DbtrAgt", debtor_agent),
        )
        .replace(
            &format_agent("CdtrAgt", "2"),
            &format_agent("CdtrAgt", creditor_agent),
        )
}

/// Returns a payment to bank 2 that bank 1 sends for `debtor_agent`.
pub(super) fn format_sponsored_payment(debtor_agent: &str, amount: &'static str) -> String {
    format_payment(
        IsoPayment {
            amount,
            ..IsoPayment::FIRST
        },
        debtor_agent,
        "2",
    )
    .replace(
        "<Dbtr>",
        &format!("{}<Dbtr>", format_agent("InstgAgt", "1")),
    )
}

fn format_request(payment: IsoPayment, agents: &str) -> String {
    let details = format!(
        "<OrgnlTxRef><IntrBkSttlmAmt Ccy='EUR'>{}</IntrBkSttlmAmt>{agents}</OrgnlTxRef></TxInf>",
        payment.amount
    );
    payment
        .format_status_request(true)
        .replace("</TxInf>", &details)
}

/// Submits `text` as `bank_id`, and returns its statuses, reason codes and sequence numbers.
fn submit_document(cluster: &TestCluster, bank_id: u32, text: &str) -> String {
    submit_with_key(cluster, &format!("bank-{bank_id}"), text)
}

/// Like [`submit_document`], with the `bank.toml` in `key_directory`.
pub(super) fn submit_with_key(cluster: &TestCluster, key_directory: &str, text: &str) -> String {
    write_file(cluster, "message.xml", text);
    let result = cluster.run_command(&format!(
        "submit message.xml --config {key_directory}/bank.toml"
    ));
    let report = cluster.read_file(result.parse_json()["result_file"].as_str().unwrap());
    ["TxSts", "Cd", "ClrSysRef"]
        .map(|name| list_values(&report, name))
        .concat()
        .join(" ")
}

#[test]
fn settle_equal_ids_of_different_debtor_agents_once_each() {
    let cluster = TestCluster::start_cluster("");
    let payments = [
        ("AAAADEFF", "1.00"),
        ("BBBBDEFF", "1.00"),
        ("CCCCDEFF", "4.00"),
        ("DDDDDEFF", "8.00"),
    ];
    let texts = payments.map(|(agent, amount)| format_sponsored_payment(agent, amount));
    let statuses = submit_document(&cluster, 1, &format!("<E>{}</E>", texts[..3].concat()));
    assert!(
        statuses.starts_with("ACSC ACSC ACSC "),
        "statuses={statuses}"
    );
    for ((agent, amount), text) in payments.into_iter().zip(&texts) {
        let status = submit_document(&cluster, 1, text);
        assert!(status.starts_with("ACSC "), "agent={agent} status={status}");
        let redated = text.replace(
            IsoPayment::FIRST.created_at,
            IsoPayment::REGENERATED.created_at,
        );
        assert_eq!(submit_document(&cluster, 1, &redated), status);
        let payment = IsoPayment {
            amount,
            ..IsoPayment::FIRST
        };
        let request = format_request(payment, &format_agent("DbtrAgt", agent));
        assert_eq!(submit_document(&cluster, 1, &request), status);
        cluster.expect_status_report(&format_request(payment, ""), 3, &["PDNG", "state DbtrAgt"]);
    }
    cluster.expect_status_report(
        &format_sponsored_payment("BBBBDEFFXXX", "5.00"),
        1,
        &["RJCT", "AM05"],
    );
    cluster
        .submit_content(
            "message.xml",
            &format!("<E>{}{}</E>", texts.concat(), texts[1]),
        )
        .expect_failure("transaction 5 has the id of transaction 2");
    assert_eq!(cluster.read_balance(2), format_balance(1400));
}

#[test]
fn settle_nothing_under_an_agent_id_ahead_of_a_deferred_payment() {
    let cluster = TestCluster::start_cluster("");
    add_key(
        &cluster,
        "payer",
        "--roles pay --max-amount 10 --currency EUR",
    );
    let payments = [
        ("AAAADEFF", "1.00"),
        ("BBBBDEFF", "2.00"),
        ("CCCCDEFF", "4.00"),
    ];
    let [first, settled, unsent] =
        payments.map(|(agent, amount)| format_sponsored_payment(agent, amount));
    cluster.expect_status_report(&format!("<E>{first}{settled}</E>"), 0, &["ACSC"]);
    let above_limit = format_sponsored_payment("AAAADEFF", "16.00").replace("TILL01", "TILL02");
    let text = format!("<E>{above_limit}{settled}{unsent}</E>");
    let statuses = submit_with_key(&cluster, "payer", &text);
    assert!(
        statuses.starts_with("PDNG ACSC PDNG "),
        "statuses={statuses}"
    );
    assert_eq!(cluster.read_balance(2), format_balance(300));

    let statuses = submit_document(&cluster, 1, &text);
    assert!(
        statuses.starts_with("ACSC ACSC ACSC "),
        "statuses={statuses}"
    );
    assert_eq!(cluster.read_balance(2), format_balance(2300));
    for (agent, amount) in payments {
        let payment = IsoPayment {
            amount,
            ..IsoPayment::FIRST
        };
        let request = format_request(payment, &format_agent("DbtrAgt", agent));
        cluster.expect_status_report(&request, 0, &["ACSC"]);
    }
}

#[test]
fn settle_an_id_that_is_cancelled_for_another_debtor_agent() {
    let cluster = TestCluster::start_cluster("");
    let text = format_sponsored_payment("AAAADEFF", "1.00").replace("<MmbId>2<", "<MmbId>999<");
    cluster.expect_status_report(&text, 1, &["RJCT", "CNOR"]);
    cluster.expect_status_report(&format_sponsored_payment("BBBBDEFF", "1.00"), 0, &["ACSC"]);
    cluster.expect_status_report(
        &format_sponsored_payment("AAAADEFF", "1.00"),
        1,
        &["RJCT", "cancelled"],
    );
    assert_eq!(cluster.read_balance(2), format_balance(100));
}

#[test]
fn settle_nothing_again_under_an_agent_id_after_an_earlier_release() {
    let cluster = TestCluster::start_cluster("--rules-version 4");
    let [first, second] = [("AAAADEFF", "1.00"), ("BBBBDEFF", "2.00")]
        .map(|(agent, amount)| format_sponsored_payment(agent, amount));
    // That release rejected the second payment, so the bank may have paid it under another id.
    cluster.settle_as_earlier_release(&first);
    cluster.expect_status_report(&first, 0, &["ACSC"]);
    cluster.expect_status_report(&second, 3, &["PDNG", "AM05", "UETR"]);
    // The fingerprint of `DbtrAgt` shows that this one is of the first agent.
    let changed = format_sponsored_payment("AAAADEFF", "3.00");
    cluster.expect_status_report(&changed, 1, &["RJCT", "AM05"]);

    cluster.settle_as_earlier_release(&second.replace("TILL01", "Łódź-1"));
    let other = format_sponsored_payment("AAAADEFF", "4.00");
    cluster.expect_status_report(&other.replace("TILL01", "Lodz-1"), 0, &["ACSC"]);
    cluster.expect_status_report(
        &second.replace("TILL01", "Lodz-1"),
        3,
        &["PDNG", "under another id"],
    );
    assert_eq!(cluster.read_balance(2), format_balance(700));
}

#[test]
fn answer_a_receiver_from_its_incoming_payments() {
    let cluster = TestCluster::start_cluster("");
    for identifier in [
        ("TxId", "TX-0001"),
        ("UETR", "3f1c2a9e-7b4d-4e6a-9c1f-5d8e2b7a4c60"),
    ] {
        let payment = IsoPayment {
            identifier,
            ..IsoPayment::FIRST
        };
        let request_status = |bank_id, payment, debtor_agent, creditor_agent| {
            let agents =
                format_agent("DbtrAgt", debtor_agent) + &format_agent("CdtrAgt", creditor_agent);
            submit_document(&cluster, bank_id, &format_request(payment, &agents))
        };
        let incoming_status = submit_document(&cluster, 1, &format_payment(payment, "1", "2"));
        assert!(
            incoming_status.starts_with("ACSC "),
            "incoming_status={incoming_status}"
        );
        assert_eq!(request_status(2, payment, "1", "2"), incoming_status);

        let own_payment = IsoPayment {
            amount: "7.00",
            ..payment
        };
        let own_status = submit_document(&cluster, 2, &format_payment(own_payment, "2", "3"));
        assert_eq!(request_status(2, own_payment, "2", "3"), own_status);
        for bank_id in [1, 2] {
            assert_eq!(request_status(bank_id, payment, "1", "2"), incoming_status);
        }
        assert_eq!(request_status(2, own_payment, "1", "2"), "PDNG AG09");
        assert_eq!(request_status(2, payment, "3", "2"), "PDNG AG09");
        assert_eq!(request_status(3, payment, "1", "2"), "PDNG AG09");
    }
}

#[test]
fn reject_no_incoming_payment_in_a_request_without_agents() {
    let cluster = TestCluster::start_cluster("");
    // The receiver's own payment under the same id is settled, rejected by the ledger, or cancelled.
    for (id, amount, creditor_agent, own_status) in [
        ("TX-1", "7.00", "3", "ACSC"),
        ("TX-2", "9000000000.00", "3", "RJCT"),
        ("TX-3", "7.00", "999", "RJCT"),
    ] {
        let identifier = ("TxId", id);
        let incoming_payment = IsoPayment {
            identifier,
            ..IsoPayment::FIRST
        };
        cluster.expect_status_report(&incoming_payment.format_payment(), 0, &["ACSC"]);
        let own_payment = IsoPayment {
            identifier,
            amount,
            ..IsoPayment::REGENERATED
        };
        for (text, expected) in [
            (format_payment(own_payment, "2", creditor_agent), own_status),
            (format_request(own_payment, ""), own_status),
            (format_request(incoming_payment, ""), "PDNG AM05"),
        ] {
            let status = submit_document(&cluster, 2, &text);
            assert!(
                status.starts_with(expected),
                "id={id} status={status} expected={expected}"
            );
        }
    }
}

#[test]
fn reject_no_settled_payment_whose_agent_is_named_differently() {
    let cluster = TestCluster::start_cluster("");
    for (agent, amount) in [("AAAADEFF", "1.00"), ("BBBBDEFF", "2.00")] {
        cluster.expect_status_report(&format_sponsored_payment(agent, amount), 0, &["ACSC"]);
    }
    // This may be the `MmbId` of the second agent.
    cluster.expect_status_report(
        &format_sponsored_payment("5001", "2.00"),
        3,
        &["PDNG", "AM05", "UETR"],
    );
    assert_eq!(cluster.read_balance(2), format_balance(300));
}

#[test]
fn keep_the_known_result_of_each_payment_with_a_shared_id() {
    let cluster = TestCluster::start_cluster("");
    let texts = ["AAAADEFF", "BBBBDEFF"].map(|agent| format_sponsored_payment(agent, "1.00"));
    let text = format!("<E>{}</E>", texts.concat());
    cluster.expect_status_report(&text, 0, &["ACSC"]);
    cluster.expect_status_report(&text.replacen(">1.00<", ">2.00<", 1), 1, &["RJCT"]);
    let report = cluster.read_file("message.xml.pacs.002.xml");
    assert_eq!(list_values(&report, "TxSts"), ["ACSC", "ACSC"]);
}

/// A BIC and a `MmbId` may name one agent, whose resend an agent id would pay again.
#[test]
fn give_no_final_status_if_the_debtor_agents_cannot_be_compared() {
    let cluster = TestCluster::start_cluster("");
    cluster.expect_status_report(&format_sponsored_payment("AAAADEFF", "1.00"), 0, &["ACSC"]);
    for amount in ["1.00", "2.00"] {
        let payment = IsoPayment {
            amount,
            ..IsoPayment::FIRST
        };
        let text = format_sponsored_payment("5001", amount);
        let redated = text.replace(payment.created_at, IsoPayment::REGENERATED.created_at);
        for text in [text, redated, format_request(payment, "")] {
            cluster.expect_status_report(&text, 3, &["PDNG", "AM05"]);
        }
    }
    assert_eq!(cluster.read_balance(2), format_balance(100));
    // No `RJCT` may precede this settlement.
    cluster.expect_status_report(&format_sponsored_payment("BBBBDEFF", "2.00"), 0, &["ACSC"]);
    assert_eq!(cluster.read_balance(2), format_balance(300));
}

#[test]
fn pay_nothing_again_after_the_id_of_the_first_agent_has_left_the_index() {
    let cluster = TestCluster::start_cluster("");
    let text = format_sponsored_payment("BBBBDEFF", "2.00");
    // The ledger then has only the second agent's payment, under its agent id.
    let document = read_document(text.as_bytes(), &BusinessTimeZone::UTC).unwrap();
    let transaction = &document.transactions[0];
    let payment = transaction.get_payment().unwrap();
    let key: [u8; 4] = Digest::hash_bytes("heronfield/agent-key", b"BBBBDEFFXXX")
        .0
        .as_chunks()
        .0[0];
    let id = convert_to_id(Digest::compute_encoded(
        "heronfield/agent-id",
        &(transaction.id.0, true, key),
    ));
    let command = Command::Transfer(Transfer {
        debit_account: AccountId(1),
        credit_account: AccountId(2),
        amount: payment.amount,
        currency: Some(payment.currency),
        reference: payment.reference.clone(),
    });
    let write = Operation::build_write(id, transaction.created_at, command)
        .with_terms_digest(Some(payment.terms_digest.clone()));
    let sequence = block_on(cluster.connect_bank(1).execute_operation(write))
        .unwrap()
        .sequence;
    let redated = text.replace(
        IsoPayment::FIRST.created_at,
        IsoPayment::REGENERATED.created_at,
    );
    let request = format_request(
        IsoPayment {
            amount: "2.00",
            ..IsoPayment::FIRST
        },
        &format_agent("DbtrAgt", "BBBBDEFF"),
    );
    for text in [redated, text, request] {
        assert_eq!(
            submit_document(&cluster, 1, &text),
            format!("ACSC {sequence}")
        );
    }
    assert_eq!(cluster.read_balance(2), format_balance(200));
}

#[test]
fn pay_nothing_again_after_a_change_of_the_own_bic() {
    let cluster = TestCluster::start_cluster("");
    let set_bic = |bic| {
        enact_action(
            &cluster,
            bic,
            &format!("set-directory-entry --bank-id 1 --bic {bic} --settlement-account 1"),
        )
    };
    let submit_payment = |id, agent, amount| {
        submit_document(
            &cluster,
            1,
            &format_sponsored_payment(agent, amount).replace("TILL01", id),
        )
    };
    set_bic("OLDBDEFF");
    // Under T-2, the bank's own payment has an agent id.
    for (id, agent, amount) in [
        ("T-1", "OLDBDEFF", "1.00"),
        ("T-2", "AAAADEFF", "2.00"),
        ("T-2", "OLDBDEFF", "4.00"),
    ] {
        assert!(submit_payment(id, agent, amount).starts_with("ACSC"));
    }
    set_bic("NEWBDEFF");
    assert!(submit_payment("T-3", "NEWBDEFF", "8.00").starts_with("ACSC"));
    for (id, agent, amount) in [
        ("T-1", "NEWBDEFF", "1.00"),
        ("T-2", "NEWBDEFF", "4.00"),
        ("T-3", "OLDBDEFF", "8.00"),
    ] {
        assert_eq!(submit_payment(id, agent, amount), "PDNG AM05", "id={id}");
    }
    assert!(submit_payment("T-2", "OLDBDEFF", "4.00").starts_with("ACSC"));
    assert_eq!(cluster.read_balance(2), format_balance(1500));
}

#[test]
fn send_no_payment_of_a_second_branch_that_a_gateway_of_release_0_4_would_reject() {
    let cluster = TestCluster::start_cluster("--rules-version 4");
    let statuses = ["AAAADEF1M01", "AAAADEF1S02"]
        .map(|agent| submit_document(&cluster, 1, &format_sponsored_payment(agent, "1.00")));
    assert_eq!(statuses[1], "PDNG AM05");
    assert_eq!(cluster.read_balance(2), format_balance(100));
}

#[test]
fn settle_equal_ids_of_agents_that_differ_only_in_the_branch_code() {
    let cluster = TestCluster::start_cluster("");
    // The first institution has the plain id, and the second an agent id.
    let agents = ["AAAADEF1M01", "AAAADEF1S02", "BBBBDEF1M01", "BBBBDEF1S02"];
    let texts = agents.map(|agent| format_sponsored_payment(agent, "1.00"));
    let statuses = submit_document(&cluster, 1, &format!("<E>{}</E>", texts.concat()));
    assert!(
        statuses.starts_with("ACSC ACSC ACSC ACSC "),
        "statuses={statuses}"
    );
    let payment = IsoPayment {
        amount: "1.00",
        ..IsoPayment::FIRST
    };
    for ((agent, text), sequence) in agents
        .into_iter()
        .zip(texts)
        .zip(statuses.split(' ').skip(4))
    {
        let redated = text.replace(payment.created_at, IsoPayment::REGENERATED.created_at);
        let debtor_agent = format_agent("DbtrAgt", agent);
        let incoming_request = format_request(
            payment,
            &format!("{debtor_agent}{}", format_agent("CdtrAgt", "2")),
        );
        for (bank_id, text) in [
            (1, redated),
            (1, format_request(payment, &debtor_agent)),
            (2, incoming_request),
        ] {
            assert_eq!(
                submit_document(&cluster, bank_id, &text),
                format!("ACSC {sequence}"),
                "agent={agent} bank_id={bank_id}"
            );
        }
    }
    // This may be the first payment without its branch code.
    assert_eq!(
        submit_document(&cluster, 1, &format_sponsored_payment("AAAADEF1", "1.00")),
        "PDNG AM05"
    );
    assert_eq!(cluster.read_balance(2), format_balance(400));
}

#[test]
fn pay_a_second_branch_once_with_and_without_its_branch_code() {
    let cluster = TestCluster::start_cluster("");
    for (id, first, second) in [
        ("T-1", "AAAADEF1S02", "AAAADEF1"),
        ("T-2", "AAAADEF1", "AAAADEF1S02"),
    ] {
        for (agent, amount, expected) in [
            ("AAAADEF1M01", "1.00", "ACSC"),
            (first, "2.00", "ACSC"),
            (second, "2.00", "PDNG AM05"),
            (first, "2.00", "ACSC"),
            (second, "4.00", "ACSC"),
        ] {
            let text = format_sponsored_payment(agent, amount).replace("TILL01", id);
            let status = submit_document(&cluster, 1, &text);
            assert!(
                status.starts_with(expected),
                "id={id} agent={agent} amount={amount} status={status}"
            );
        }
    }
    assert_eq!(cluster.read_balance(2), format_balance(1400));
}

#[test]
fn pay_a_second_branch_once_after_the_plain_id_has_left_the_id_index() {
    let cluster = TestCluster::start_cluster(
        "--parameter segment_record_count=256 --parameter retention_bytes=50000 --parameter min_retention_us=0 \
         --parameter id_retention_us=1 --parameter id_span_segment_count=4 --replica-setting archive=\"keep\"",
    );
    let (payer, other_bank) = (cluster.connect_bank(1), cluster.connect_bank(3));
    let write_markers = |count| {
        for _ in 0..count / 128 {
            let markers = (0..128).map(|_| WriteId::generate_unique().build_write(Command::Marker));
            block_on(other_bank.execute_batch(&Vec::from_iter(markers)));
        }
    };
    let cases = [
        ("T-1", "AAAADEF1S02", "AAAADEF1"),
        ("T-2", "AAAADEF1", "AAAADEF1S02"),
    ];
    let format_document = |id, agent, amount, date: &str| {
        format_sponsored_payment(agent, amount)
            .replace("TILL01", id)
            .replace(IsoPayment::FIRST.created_at, date)
    };
    let expect_status = |text: String, expected| {
        let status = submit_document(&cluster, 1, &text);
        assert!(status.starts_with(expected), "status={status} text={text}");
    };
    let read_date = || format_time(Timestamp::read_clock()).to_string();
    // Under an equal date, the conflict of the second branch does not renew the plain id.
    let date = read_date();
    for (id, ..) in cases {
        expect_status(format_document(id, "AAAADEF1M01", "1.00", &date), "ACSC");
    }
    write_markers(1024);
    for (id, first, _) in cases {
        expect_status(format_document(id, first, "2.00", &date), "ACSC");
    }
    let text = format_document("T-2", "AAAADEF1M01", "1.00", &date);
    let document = read_document(text.as_bytes(), &BusinessTimeZone::UTC).unwrap();
    wait_until("the plain ids have left the id index", || {
        write_markers(128);
        let lookup = payer.build_lookup(document.transactions[0].id, Some(Timestamp(u64::MAX)));
        get_result_code(&block_on(payer.execute_operation(lookup))) == Some(ResultCode::NotFound)
    });
    for (id, first, second) in cases {
        expect_status(
            format_document(id, second, "2.00", &read_date()),
            "PDNG AM05",
        );
        expect_status(format_document(id, first, "2.00", &read_date()), "ACSC");
    }
    assert_eq!(cluster.read_balance(2), format_balance(600));
}

#[test]
fn reject_no_paid_branch_that_is_resent_under_the_bic_of_the_first_agent() {
    let cluster = TestCluster::start_cluster("");
    for (id, first, second) in [
        ("T-1", "AAAADEF1", "AAAADEF1S02"),
        ("T-2", "AAAADEF1S02", "AAAADEF1"),
    ] {
        for (agent, amount, expected) in [
            (first, "1.00", "ACSC"),
            (second, "2.00", "ACSC"),
            (first, "2.00", "PDNG AM05"),
            (first, "4.00", "RJCT AM05"),
            (second, "2.00", "ACSC"),
        ] {
            let text = format_sponsored_payment(agent, amount).replace("TILL01", id);
            let status = submit_document(&cluster, 1, &text);
            assert!(
                status.starts_with(expected),
                "id={id} agent={agent} amount={amount} status={status}"
            );
        }
    }
    assert_eq!(cluster.read_balance(2), format_balance(600));
}

#[test]
fn withhold_an_own_payment_under_an_id_that_release_0_4_has_shared() {
    let cluster = TestCluster::start_cluster("--rules-version 4");
    enact_action(
        &cluster,
        "bic",
        "set-directory-entry --bank-id 1 --bic NEWBDEFF --settlement-account 1",
    );
    let first = format_sponsored_payment("AAAADEFF", "1.00");
    cluster.expect_status_report(&first, 0, &["ACSC"]);
    // That release left only this marker when it paid under the agent id of the bank's earlier BIC.
    let document = read_document(first.as_bytes(), &BusinessTimeZone::UTC).unwrap();
    let transaction = &document.transactions[0];
    let fields = (transaction.id.0, None::<&str>);
    let id = convert_to_id(Digest::compute_encoded("heronfield/sharing-id", &fields));
    let marker = Operation::build_write(id, transaction.created_at, Command::Marker);
    block_on(cluster.connect_bank(1).execute_operation(marker)).unwrap();
    for (agent, expected) in [
        ("NEWBDEFF", "PDNG AM05"),
        ("CCCCDEFF", "ACSC"),
        ("NEWBDEFF", "PDNG AM05"),
    ] {
        let status = submit_document(&cluster, 1, &format_sponsored_payment(agent, "2.00"));
        assert!(
            status.starts_with(expected),
            "agent={agent} status={status}"
        );
    }
    assert_eq!(cluster.read_balance(2), format_balance(300));
}

/// Known issue: the two names may be those of one agent.
#[test]
#[should_panic(expected = "the second payment is PDNG AM05")]
fn separate_agents_named_by_bic_and_by_member_id() {
    let cluster = TestCluster::start_cluster("");
    let [first, second] = [("AAAADEFF", "1.00"), ("5001", "2.00")].map(|(agent, amount)| {
        submit_document(&cluster, 1, &format_sponsored_payment(agent, amount))
    });
    assert!(first.starts_with("ACSC"), "the first payment is {first}");
    assert!(second.starts_with("ACSC"), "the second payment is {second}");
    assert_eq!(cluster.read_balance(2), format_balance(300));
}
