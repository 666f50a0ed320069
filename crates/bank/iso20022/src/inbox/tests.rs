//! Another bank chooses the details, so each case builds a message from details that contradict the ledger.

use heronfield_formats::identity::derive_id;
use heronfield_protocol::{AccountId, Currency, OperationId, Payment, Reference, Transfer};

use super::*;
use crate::directory::{BankDirectory, Entries};
use crate::record_content::RecordedPayment;
use crate::{BusinessTimeZone, Document, PaymentDetails, read_document};

const BATCH: &str = include_str!("../../tests/fixtures/pacs.008.xml");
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

/// Returns the message for a payment of 0.07 EUR from account 3 of bank 3 to account 2 of bank 2.
fn write_payment(id: OperationId, details: &[u8]) -> String {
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
    let recorded = RecordedPayment {
        payment,
        details,
        sequence: 1,
        created_at: Timestamp(1),
        origin: None,
    };
    let members = Members(BankDirectory::new(Entries::default(), BankId(2)));
    let root = credit_transfer::build_message(&recorded, &members);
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
