use heronfield_client::{NotSent, OutcomeUnknown};
use heronfield_formats::time::parse_time;
use heronfield_protocol::{
    AccountId, Amount, BankId, BankName, Command, Currency, Detail, DirectoryEntry, Operation,
    Outcome, ResultCode, StoredWrite, Transfer,
};
use heronfield_submission::execution::WriteStatus;

use super::passes::Attempt;
use super::status::build_status;
use super::*;

const PACS_008: &str = include_str!("../tests/fixtures/pacs.008.xml");
const PACS_009: &str = include_str!("../tests/fixtures/pacs.009.xml");
const PACS_028: &str = include_str!("../tests/fixtures/pacs.028.xml");

fn read_bytes(bytes: &[u8]) -> Result<Document, IsoError> {
    read_document(bytes, &BusinessTimeZone::UTC)
}

fn read_text(text: &str) -> Document {
    read_bytes(text.as_bytes()).unwrap()
}

/// Returns the debit and credit account of each payment of bank 1, or its reason code.
fn resolve_payments(text: &str) -> Vec<Result<(u64, u64), &'static str>> {
    let banks = [(1, "AAAADEFF"), (2, "BBBBFRPPXXX")].map(|(number, bic)| DirectoryEntry {
        bank_id: BankId(number),
        bic: bic.parse().ok(),
        settlement_account: Some(AccountId(100 * u64::from(number))),
    });
    let find_entry = |key @ (name, currency)| {
        let mut entry = *banks.iter().find(|bank| match name {
            BankName::Id(bank_id) => bank.bank_id == bank_id,
            BankName::Bic(bic) => bank.bic == Some(bic.to_institution()),
            BankName::Account(_) => false,
        })?;
        entry
            .settlement_account
            .take_if(|_| currency != Currency::EUR);
        Some((key, entry))
    };
    let document = read_text(text);
    let entries = directory::Entries {
        banks: directory::list_keys(&document)
            .into_iter()
            .filter_map(find_entry)
            .collect(),
        confirmed_claims: directory::list_owner_claims(&document),
    };
    let directory = directory::BankDirectory::new(entries, BankId(1));
    let now = parse_time("2026-12-01T12:00:00Z", None).unwrap();
    let resolve = |transaction| match Attempt::new(transaction).build_operation(&directory, now) {
        Ok(Operation::Write(heronfield_protocol::Write {
            command: Command::Transfer(transfer),
            ..
        })) => Ok((transfer.debit_account.0, transfer.credit_account.0)),
        Ok(operation) => panic!("expected a transfer, found {operation:?}"),
        Err(denial) => Err(denial.status.reason_code.unwrap()),
    };
    read_text(text).transactions.iter().map(resolve).collect()
}

#[test]
fn read_customer_credit_transfers() {
    let document = read_text(PACS_008);
    assert_eq!(document.inconsistencies, [""; 0]);
    let first = &document.transactions[0];
    let payment = first.get_payment().unwrap();
    assert_eq!(first.id.to_string(), "3f1c2a9e-7b4d-4e6a-9c1f-5d8e2b7a4c60");
    assert_eq!(
        Ok(first.created_at),
        parse_time("2026-12-01T09:30:00Z", None)
    );
    assert_eq!(
        (payment.amount, payment.currency),
        (Amount(125_050), Currency::EUR)
    );
    assert_eq!(payment.reference.as_str(), "E-1 Café & thé <2026>");
    assert_eq!(
        resolve_payments(PACS_008),
        [Ok((100, 200)), Ok((100, 5)), Ok((100, 200)), Err("CNOR")]
    );
}

#[test]
fn read_enveloped_cover_payment() {
    let transaction = read_text(PACS_009).transactions.remove(0);
    assert_eq!(transaction.get_payment().unwrap().amount, Amount(125));
    assert_eq!(
        &*transaction.references.message.unwrap().name,
        "pacs.009.001.10"
    );
    assert_eq!(resolve_payments(PACS_009), [Ok((100, 200))]);
}

#[test]
fn derive_equal_ids_for_payment_and_status_request() {
    let list_ids = |text| {
        Vec::from_iter(
            read_text(text)
                .transactions
                .iter()
                .map(|transaction| (transaction.id, transaction.created_at)),
        )
    };
    assert_eq!(list_ids(PACS_028), list_ids(PACS_008));
}

#[test]
fn resolve_agents() {
    let member = "<p:ClrSysMmbId><p:MmbId>2</p:MmbId></p:ClrSysMmbId>";
    let foreign_member = member.replace(
        "<p:MmbId>",
        "<p:ClrSysId><p:Cd>USABA</p:Cd></p:ClrSysId><p:MmbId>",
    );
    for (original, replacement, expected) in [
        (member, "<p:BICFI>BBBBFRPP</p:BICFI>", Ok((100, 200))),
        (member, "<p:BIC>bbbbfrpp123</p:BIC>", Ok((100, 200))),
        (
            member,
            &format!("<p:BICFI>AAAADEFFXXX</p:BICFI>{member}"),
            Err("CNOR"),
        ),
        (member, &foreign_member, Err("NARR")),
        ("<p:MmbId>2", "<p:MmbId>3", Err("CNOR")),
        ("<p:MmbId>1", "<p:MmbId>2", Err("DNOR")),
        (
            "</p:PmtId>",
            "</p:PmtId><p:InstdAgt><p:FinInstnId><p:Nm>X</p:Nm></p:FinInstnId></p:InstdAgt>",
            Err("NARR"),
        ),
        (
            "</p:PmtId>",
            "</p:PmtId><p:IntrBkSttlmDt>2026-12-03</p:IntrBkSttlmDt>",
            Err("DT01"),
        ),
        ("EUR", "USD", Err("AM03")),
    ] {
        assert_eq!(
            resolve_payments(&PACS_009.replace(original, replacement)),
            [expected],
            "{replacement}"
        );
    }
}

#[test]
fn detect_inconsistent_totals() {
    for (original, replacement, path) in [
        ("<NbOfTxs>4", "<NbOfTxs>5", "NbOfTxs"),
        ("12.25", "12.26", "TtlIntrBkSttlmAmt"),
    ] {
        let inconsistencies = read_text(&PACS_008.replace(original, replacement)).inconsistencies;
        assert!(inconsistencies[0].contains(path), "{inconsistencies:?}");
    }
}

#[test]
fn refuse_malformed_documents() {
    let replace = |original, replacement| PACS_008.replacen(original, replacement, 1);
    for (text, expected) in [
        (
            replace("12.25", "12,25"),
            "transaction 2, element IntrBkSttlmAmt: amount \"12,25\"",
        ),
        (replace("12.25", "12.255"), "more than the 2 decimal places"),
        (replace("12.25", "-12.25"), "is negative"),
        (
            replace(" Ccy=\"EUR\">12.25", ">12.25"),
            "attribute Ccy is required",
        ),
        (
            replace("<ChrgBr>", "<IntrBkSttlmAmt>1</IntrBkSttlmAmt><ChrgBr>"),
            "more than once",
        ),
        (replace("3f1c2a9e", "x"), "element PmtId/UETR"),
        (
            replace("E-4", "E-3"),
            "transaction 4 has the id of transaction 3",
        ),
        (
            replace("2026-12-01T10:30:00+01:00", ""),
            "GrpHdr, element CreDtTm: a value is required",
        ),
        (
            replace("<Document", "<!DOCTYPE a [<!ENTITY b \"c\">]><Document"),
            "type declaration",
        ),
        (replace("E-1", "&b;"), "unknown entity"),
        (replace("</Document>", ""), "ends before its root element"),
        (
            PACS_008.replace("FIToFICstmrCdtTrf", "FIToFIPmtRvsl"),
            "\"FIToFIPmtRvsl\" is not supported",
        ),
        ("<a>".repeat(100), "nested deeper than 64"),
        ("<a/>".into(), "no pacs.008"),
    ] {
        let message = read_bytes(text.as_bytes()).unwrap_err().to_string();
        assert!(
            message.contains(expected),
            "expected {expected:?} in {message:?}"
        );
    }
}

#[test]
fn refuse_other_encodings() {
    let (bytes, ..) = encoding_rs::WINDOWS_1252.encode(PACS_008);
    let message = read_bytes(&bytes[..]).unwrap_err().to_string();
    assert!(message.contains("not UTF-8"), "{message}");
}

#[test]
fn refuse_every_truncation() {
    let bytes = PACS_008.trim_end().as_bytes();
    assert!((0..bytes.len()).all(|length| read_bytes(&bytes[..length]).is_err()));
}

#[test]
fn never_reject_an_unknown_outcome() {
    let indeterminate = ResultCode::ALL
        .iter()
        .filter(|result| result.is_indeterminate());
    let answers = indeterminate
        .map(|&result| Err(OutcomeUnknown::Indeterminate(result).into()))
        .chain([
            Err(NotSent::Closed.into()),
            Ok(Outcome::new(ResultCode::NotFound, 3)),
        ]);
    for answer in answers {
        let status = TransactionStatus::from_answer(&answer);
        assert_eq!(
            (status.status, status.sequence),
            (WriteStatus::Unknown, None),
            "{answer:?}"
        );
    }
}

#[test]
fn write_escaped_status_report() {
    let statuses = [
        ResultCode::Ok,
        ResultCode::InsufficientFunds,
        ResultCode::NotFound,
    ]
    .map(|result| TransactionStatus::from_answer(&Ok(Outcome::new(result, 7))));
    let mut output = Vec::new();
    write_status_report(&mut output, &read_text(PACS_008), &statuses).unwrap();
    let report: String = String::from_utf8(output)
        .unwrap()
        .split_whitespace()
        .collect();
    for expected in [
        "4c60</OrgnlUETR><TxSts>ACSC</TxSts><ClrSysRef>7</ClrSysRef>",
        "<OrgnlTxId>T&lt;2&gt;</OrgnlTxId><TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>AM04</Cd>",
        "<OrgnlEndToEndId>E-3</OrgnlEndToEndId><TxSts>PDNG</TxSts>",
    ] {
        assert!(report.contains(expected), "expected {expected} in {report}");
    }
}

#[test]
fn report_no_settlement_for_id_of_hold() {
    let transfer = Transfer {
        debit_account: AccountId(100),
        credit_account: AccountId(200),
        amount: Amount(1),
        currency: None,
        reference: Default::default(),
    };
    let look_up_status = |transfer: Option<_>, held_transfer| {
        let write = StoredWrite {
            record_index: 0,
            sequence: 1,
            timestamp: Default::default(),
            created_at: Default::default(),
            kind: match transfer {
                Some(_) => heronfield_protocol::WriteKind::Transfer,
                None => heronfield_protocol::WriteKind::CreateHold,
            },
            terms_digest: None,
            has_moved_money: transfer.is_some(),
            transfer,
            held_transfer,
        };
        let detail = Detail::StoredWrite(Box::new(write));
        let status = build_status(
            &Ok(Outcome {
                detail,
                ..Outcome::new(ResultCode::Ok, 9)
            }),
            None,
        );
        (status.status, status.reason_code, status.sequence)
    };
    assert_eq!(
        look_up_status(Some(transfer.clone()), None),
        (WriteStatus::Applied, None, Some(1))
    );
    assert_eq!(
        look_up_status(None, Some(transfer)),
        (WriteStatus::Rejected, Some("AM05"), Some(1))
    );
}

fn read_order(replacements: &[(&str, &str)]) -> Result<Document, IsoError> {
    let mut text = include_str!("../tests/fixtures/pain.001.xml").to_owned();
    for (original, replacement) in replacements {
        text = text.replace(original, replacement);
    }
    read_document(text.as_bytes(), &BusinessTimeZone::UTC)
}

#[test]
#[should_panic(expected = "has the id of transaction 1")]
fn read_equal_ids_of_two_customers() {
    read_order(&[("E-3", "E-1")]).unwrap();
}

#[test]
#[should_panic(expected = "has the id of transaction 1")]
fn read_an_order_without_end_to_end_ids() {
    read_order(&[("E-1", "NOTPROVIDED"), ("E-2", "NOTPROVIDED")]).unwrap();
}
