//! Another bank chooses the details, so each case builds a message from details that contradict the ledger.

use heronfield_formats::identity::derive_id;
use heronfield_protocol::record::WriteEvent;
use heronfield_protocol::{
    AccountId, Currency, Notice, OperationId, Payment, PaymentReturn, Reference, ResultCode,
    Transfer,
};

use super::*;
use crate::directory::{BankDirectory, Entries};
use crate::record_content::RecordedPayment;
use crate::{ActionKind, BusinessTimeZone, Document, PaymentDetails, read_document};

const BATCH: &str = include_str!("../../tests/fixtures/pacs.008.xml");
const RETURN: &str = include_str!("../../tests/fixtures/pacs.004.xml");
const SINGLE: &str = include_str!("../../tests/fixtures/pacs.008.single.xml");

fn read_text(text: &str) -> Document {
    read_document(text.as_bytes(), &BusinessTimeZone::UTC)
        .unwrap_or_else(|error| panic!("{error}: {text}"))
}

fn encode_details(text: &str, index: usize) -> Vec<u8> {
    read_text(text).transactions[index]
        .get_payment()
        .unwrap()
        .details
        .to_bytes()
}

/// Returns a payment of 0.07 EUR from account 3 of bank 3 to account 2 of bank 2.
fn build_payment(id: OperationId, details: &[u8]) -> RecordedPayment {
    let payment = Payment {
        key: PaymentKey {
            debit_bank_id: BankId(3),
            id,
        },
        record_index: 9,
        timestamp: Timestamp(1),
        credit_bank_id: Some(BankId(2)),
        transfer: Transfer {
            debit_account: AccountId(3),
            credit_account: AccountId(2),
            amount: Amount(7),
            currency: Some(Currency::EUR),
            reference: Reference::default(),
        },
        details: None,
        state: PaymentState::Settled,
        end_record_index: None,
        original: None,
        return_reason: None,
    };
    let details = Some(PaymentDetails::decode_bytes(details).map_err(|error| error.to_string()));
    RecordedPayment {
        payment,
        details,
        sequence: 1,
        created_at: Timestamp(1),
        origin: None,
    }
}

fn write_payment(id: OperationId, details: &[u8]) -> String {
    let recorded = build_payment(id, details);
    let members = Members(BankDirectory::new(Entries::default(), BankId(2)));
    let root = credit_transfer::build_message(&recorded, &members, &Lineage::default());
    write_message(identifiers::get_payment_type(&recorded), &root).unwrap()
}

/// Reads `text` as a payment, and checks that it states what the ledger has.
#[track_caller]
fn assert_ledger_terms(text: &str, id: OperationId) {
    let document = read_text(text);
    let [transaction] = &document.transactions[..] else {
        panic!("expected one transaction: {text}");
    };
    let payment = transaction.get_payment().unwrap();
    assert_eq!(
        (transaction.id, payment.amount, payment.currency),
        (id, Amount(7), Currency::EUR),
        "{text}"
    );
    let sides = [&payment.payer, &payment.payee];
    assert_eq!(
        sides.map(|side| side.agent.member_id),
        [3, 2].map(|id| Some(BankId(id))),
        "{text}"
    );
    assert!(
        payment
            .payee
            .ledger_account
            .is_none_or(|id| id == AccountId(2)),
        "{text}"
    );
    assert_eq!(document.inconsistencies, [""; 0]);
}

#[test]
fn take_the_id_the_amount_and_the_banks_from_the_ledger() {
    let uetr = "0d6f2b7e-5c1a-4e0b-9a43-7be1c2d94f55".parse().unwrap();
    for index in 0..4 {
        let (details, stated_id) = (
            encode_details(BATCH, index),
            read_text(BATCH).transactions[index].id,
        );
        for id in [stated_id, uetr, derive_id("other")] {
            let text = write_payment(id, &details);
            assert_ledger_terms(&text, id);
            assert!(
                text.contains("<MsgId>HF-9-pacs.008<") && text.contains("<Val>BATCH-1<"),
                "{text}"
            );
            assert!(text.contains("IntrBkSttlmAmt[replaced]"), "{text}");
        }
    }
    assert_ledger_terms(&write_payment(uetr, b"not elements"), uetr);
}

#[test]
fn keep_the_text_that_the_schema_does_not_allow() {
    let long_id = "T".repeat(36);
    let text = BATCH.replace("T&lt;2&gt;", &long_id).replace(
        "<Nm>B</Nm>",
        "<Nm>B</Nm><PstlAdr><CareOf>Z</CareOf></PstlAdr>",
    );
    let message = write_payment(derive_id(&long_id), &encode_details(&text, 1));
    assert_ledger_terms(&message, derive_id(&long_id));
    for expected in [
        &format!("<Val>{long_id}<"),
        "/Cdtr/PstlAdr/CareOf</Pth>",
        "<Nm>B</Nm>",
    ] {
        assert!(
            message.contains(expected),
            "expected {expected} in {message}"
        );
    }
}

#[test]
fn state_the_terms_of_the_ledger_after_any_change_of_one_byte() {
    let id = read_text(SINGLE).transactions[0].id;
    let details = encode_details(SINGLE, 0);
    for offset in 0..details.len() {
        for mask in [1, 2, 0x24, 0x80] {
            let mut changed = details.clone();
            changed[offset] ^= mask;
            assert_ledger_terms(&write_payment(id, &changed), id);
        }
    }
}

fn build_recorded_payment(text: &str) -> RecordedPayment {
    build_payment(read_text(text).transactions[0].id, &encode_details(text, 0))
}

#[test]
fn deliver_no_message_id_of_a_customer() {
    let order = include_str!("../../tests/fixtures/pain.001.xml");
    let mut recorded = build_recorded_payment(order);
    let details = recorded.details.as_mut().unwrap().as_mut().unwrap();
    details
        .header
        .children
        .push(Element::from_text("NbOfTxs", 1));
    let text = write_payment(recorded.payment.key.id, &details.encode_bytes());
    assert!(
        text.contains("<MsgId>HF-9-pacs.008<") && text.contains("<Val>ORDER-1<"),
        "{text}"
    );
    assert_ledger_terms(&text, recorded.payment.key.id);
}

/// Returns the message of `record`, which is about `original` and has `details`, as the paying bank receives it.
fn write_follow_up(command: Command<'_>, original: RecordedPayment, details: &[u8]) -> String {
    let (key, bank_id) = (original.payment.key, BankId(2));
    let write = WriteEvent {
        bank_id,
        id: key.id,
        age_us: 0,
        result: ResultCode::Ok,
        counterparty_id: Some(key.debit_bank_id),
        terms_digest: None,
        details: None,
        command,
    };
    let source = Source {
        lineage: &Lineage::default(),
        own_bank_id: key.debit_bank_id,
        record_index: 10,
        record: &Record {
            sequence: 2,
            timestamp: Timestamp(2),
            event: Event::Write(write),
        },
        content: &RecordContent {
            original: Some(Original::Verified(original.into())),
            notice_details: Some(Ok(PaymentDetails::decode_bytes(details).unwrap())),
            ..RecordContent::default()
        },
        members: &Members(BankDirectory::new(Entries::default(), key.debit_bank_id)),
    };
    let message = source.build_message(source.select_message().unwrap().0, key);
    message.xml.unwrap()
}

fn write_action(text: &str, original: RecordedPayment) -> String {
    let (action, payment) = (&read_text(text).actions[0], &original.payment);
    let build_notice = |kind| {
        let (original, credit_bank_id) = (payment.get_ref(), BankId(2));
        Command::SendNotice(Box::new(Notice {
            kind,
            original,
            credit_bank_id,
            reason: "AC04".parse().unwrap(),
        }))
    };
    let command = match action.kind {
        ActionKind::Recall => build_notice(NoticeKind::Recall),
        ActionKind::RefuseRecall => build_notice(NoticeKind::RecallRefused),
        _ => Command::ReturnPayment(Box::new(PaymentReturn {
            transfer: payment.transfer.clone(),
            original: payment.get_ref(),
            attempt: 0,
            reason: "AC04".parse().unwrap(),
        })),
    };
    write_follow_up(command, original, &action.details.to_bytes())
}

#[test]
fn name_the_payment_to_its_payer_with_any_identifiers() {
    let long_id = "M".repeat(36);
    for (original, replacement, expected) in [
        ("-4e6a-", "-7e6a-", "3f1c2a9e-7b4d-7e6a-9c1f-5d8e2b7a4c60"),
        ("UETR", "TxId", "3f1c2a9e-7b4d-4e6a-9c1f-5d8e2b7a4c60"),
        ("BATCH-1", &long_id, &long_id),
    ] {
        let mut text = BATCH.replace(original, replacement);
        if replacement == long_id {
            text = text.replace("<UETR>", "<!--").replace("</UETR>", "-->");
        }
        let recorded = build_recorded_payment(&text);
        let id = recorded.payment.key.id;
        let message = write_action(RETURN, recorded);
        assert_eq!(read_text(&message).actions[0].id, id, "{message}");
        assert!(message.contains(&format!(">{expected}<")), "{message}");
    }
}

#[test]
fn deliver_the_blocks_before_the_transaction_of_an_action() {
    let case = "<Id>CASE-1</Id><Cretr><Pty><Nm>N</Nm></Pty></Cretr>";
    let group = "<IntrBkSttlmDt>2020-01-02</IntrBkSttlmDt></GrpHdr><OrgnlGrpInf><OrgnlMsgId>M-1</OrgnlMsgId>\
        <OrgnlMsgNmId>pacs.008</OrgnlMsgNmId><RtrRsnInf><AddtlInf>Group text</AddtlInf></RtrRsnInf></OrgnlGrpInf>";
    let without_reason = RETURN
        .replace("<RtrRsnInf>", "<!--")
        .replace("</RtrRsnInf>", "-->");
    let [recall, resolution] = [
        (include_str!("../../tests/fixtures/camt.056.xml"), "Case"),
        (
            include_str!("../../tests/fixtures/camt.029.xml"),
            "RslvdCase",
        ),
    ]
    .map(|(text, name)| text.replace("</Assgnmt>", &format!("</Assgnmt><{name}>{case}</{name}>")));
    for (text, expected) in [
        (
            without_reason.replace("</GrpHdr>", group),
            ["<IntrBkSttlmDt>2020-01-02<", "<AddtlInf>Group text<"],
        ),
        (
            RETURN.replace("</GrpHdr>", group),
            ["<Val>RETURN-1<", "<Val>Group text<"],
        ),
        (recall, ["<Val>RECALL-1<", "<Id>CASE-1<"]),
        (resolution, ["<Val>REFUSAL-1<", "<Id>CASE-1<"]),
    ] {
        let message = write_action(&text, build_recorded_payment(SINGLE));
        assert!(
            expected.iter().all(|text| message.contains(text)),
            "expected {expected:?} in {message}"
        );
        assert_eq!(read_text(&message).actions.len(), 1);
    }
}

#[test]
fn write_a_status_without_the_original_only_if_the_end_proves_an_offer() {
    let members = Members(BankDirectory::new(Entries::default(), BankId(2)));
    let content = RecordContent {
        offer_error: Some("throttled".into()),
        ..RecordContent::default()
    };
    let digest = Some(heronfield_protocol::TermsDigest::from_bytes([1; _]));
    let refusal = PaymentEnd::Refused(heronfield_protocol::ReasonCode::NOT_SPECIFIED);
    // `None` is no message, and `Some` whether the message has a document.
    for (own_bank_id, end, terms_digest, remaining_us, expected) in [
        (2, PaymentEnd::Settled, digest.clone(), 1, Some(true)),
        (2, refusal, None, 1, Some(true)),
        (2, PaymentEnd::Settled, None, 60_000_000, Some(false)),
        (2, PaymentEnd::Expired, None, 0, Some(false)),
        (2, PaymentEnd::Settled, None, 60_000_001, None),
        (2, PaymentEnd::Cancelled, None, 1, None),
        (4, PaymentEnd::Settled, digest, 1, None),
    ] {
        let offer = heronfield_protocol::HoldState {
            bank_id: BankId(3),
            hold_id: derive_id("payment"),
            debit_account: AccountId(3),
            credit_account: AccountId(2),
            credit_bank_id: BankId(2),
            amount: Amount(7),
            currency: Currency::EUR,
            expires_at: Timestamp(1 + remaining_us),
            group_digest: None,
        };
        let record = Record {
            sequence: 1,
            timestamp: Timestamp(1),
            event: Event::PaymentEnded(Box::new(PaymentEndEvent {
                offer,
                offer_record_index: 9,
                end,
                details: None,
                terms_digest,
            })),
        };
        let source = Source {
            lineage: &Lineage::default(),
            own_bank_id: BankId(own_bank_id),
            record_index: 10,
            record: &record,
            content: &content,
            members: &members,
        };
        let has_document = source.select_message().map(|(message_type, key)| {
            let message = source.build_message(message_type, key);
            assert!(message.error.unwrap().starts_with("throttled"));
            message.xml.is_some()
        });
        assert_eq!(
            has_document, expected,
            "own_bank_id={own_bank_id} {record:?}"
        );
    }
}
