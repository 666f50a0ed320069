//! Each case edits one valid message of bank 1, and checks the decision at [`NOW`].

mod agents_and_ids;

use heronfield_formats::time::parse_time;

use super::*;
use crate::directory::{Entries, list_keys, list_owner_claims};
use crate::{BusinessTimeZone, read_document};

const MESSAGE: &str = include_str!("../../tests/fixtures/pacs.008.single.xml");
const NOW: &str = "2026-12-01T12:00:00Z";
const SETTLED: &str = "100 pays 200";
const PAYER: &str = "<ClrSysMmbId><MmbId>1</MmbId></ClrSysMmbId>";
const PAYEE: &str = "<ClrSysMmbId><MmbId>2</MmbId></ClrSysMmbId>";
const MEMBERS: [(u32, &str); 5] = [
    (1, "AAAADEFF"),
    (2, "BBBBFRPP"),
    (3, ""),
    (21_000_021, ""),
    (26_009_593, ""),
];

/// Describes the decision on each payment of `text`, or why the document is invalid.
fn describe_decisions(text: &str, bank_id: u32, time_zone: &BusinessTimeZone) -> String {
    let document = match read_document(text.as_bytes(), time_zone) {
        Ok(document) if document.inconsistencies.is_empty() => document,
        Ok(document) => return format!("invalid: {}", document.inconsistencies[0]),
        Err(error) => return format!("invalid: {error}"),
    };
    let members = MEMBERS.map(|(number, bic)| DirectoryEntry {
        bank_id: BankId(number),
        bic: bic.parse().ok(),
        settlement_account: Some(AccountId(100 * u64::from(number))),
    });
    let find_member = |name| {
        members.into_iter().find(|entry| match name {
            BankName::Id(bank_id) => entry.bank_id == bank_id,
            BankName::Bic(bic) => entry.bic == Some(bic.to_institution()),
            BankName::Account(_) => false,
        })
    };
    let mut confirmed_claims = list_owner_claims(&document);
    // Members 1 to 3 own the accounts below 100 in rotation.
    confirmed_claims.retain(|&(AccountId(number), stated)| {
        let owner = find_member(BankName::Id(BankId(((number - 1) % 3 + 1) as u32))).unwrap();
        number < 100
            && stated.is_none_or(|name| match find_member(name) {
                Some(entry) => entry == owner,
                None => matches!(name, BankName::Bic(_)) && owner.bic.is_none(),
            })
    });
    let keys = list_keys(&document).into_iter();
    let banks = keys
        .filter_map(|key| Some((key, find_member(key.0)?)))
        .collect();
    let directory = BankDirectory::new(
        Entries {
            banks,
            confirmed_claims,
        },
        BankId(bank_id),
    );
    let decisions = document.transactions.iter().map(|transaction| {
        let payment = transaction.get_payment().unwrap();
        match decide_payment(payment, &directory, parse_time(NOW, None).unwrap()) {
            Ok(transfer) => format!(
                "{} pays {}",
                transfer.debit_account, transfer.credit_account
            ),
            Err(denial) if denial.is_final() => format!("rejected: {}", denial.status.description),
            Err(denial) => denial.status.description.into_owned(),
        }
    });
    Vec::from_iter(decisions).join(" | ")
}

/// `expected` is the whole decision, or `kind: part of the reason`.
#[track_caller]
fn assert_decision_in_zone(text: &str, time_zone: &BusinessTimeZone, expected: &str) {
    let decision = describe_decisions(text, 1, time_zone);
    let is_match = expected
        .split_once(": ")
        .map_or(decision == expected, |(kind, reason)| {
            decision.starts_with(kind) && decision.contains(reason)
        });
    assert!(
        is_match,
        "expected {expected:?}, found {decision:?} for {text:.2000}"
    );
}

#[track_caller]
fn assert_decision(text: &str, expected: &str) {
    assert_decision_in_zone(text, &BusinessTimeZone::UTC, expected);
}

#[track_caller]
fn edit_message(original: &str, replacement: &str) -> String {
    assert!(MESSAGE.contains(original), "{original}");
    MESSAGE.replacen(original, replacement, 1)
}

fn append_to_element(name: &str, content: &str) -> String {
    edit_message(&format!("</{name}>"), &format!("{content}</{name}>"))
}

fn format_member(system: &str, number: &str) -> String {
    format!(
        "<ClrSysMmbId><ClrSysId><Cd>{system}</Cd></ClrSysId><MmbId>{number}</MmbId></ClrSysMmbId>"
    )
}

#[test]
fn settle_only_by_clearing() {
    assert_decision(MESSAGE, SETTLED);
    for method in ["COVE", "INDA", "INGA", "TDSA"] {
        assert_decision(
            &edit_message("CLRG", method),
            &format!("refused: SttlmMtd \"{method}\""),
        );
    }
    for (content, expected) in [
        ("<ClrSys><Cd>FDW</Cd></ClrSys>", SETTLED),
        (
            "<SttlmAcct><Id><IBAN>X</IBAN></Id></SttlmAcct>",
            "refused: SttlmAcct",
        ),
        (
            "<ThrdRmbrsmntAgt><FinInstnId><Nm>X</Nm></FinInstnId></ThrdRmbrsmntAgt>",
            "refused: ThrdRmbrsmntAgt",
        ),
    ] {
        assert_decision(&append_to_element("SttlmInf", content), expected);
    }
}

#[test]
fn apply_the_application_header_to_its_message() {
    let wrap_message =
        |header: &str| format!("<E><H><AppHdr>{header}</AppHdr></H><B>{MESSAGE}</B></E>");
    for (header, expected) in [
        ("<CpyDplct>COPY</CpyDplct>", "refused: CpyDplct \"COPY\""),
        ("<CpyDplct>CODU</CpyDplct>", "refused: CpyDplct \"CODU\""),
        (
            "<CpyDplct>DUPL</CpyDplct><PssblDplct>true</PssblDplct>",
            SETTLED,
        ),
        ("<Rltd><CpyDplct>COPY</CpyDplct></Rltd>", SETTLED),
        ("<BizSvc>swift.cbprplus.adv.02</BizSvc>", "refused: advice"),
        ("<BizSvc>swift.cbprplus.cov.02</BizSvc>", SETTLED),
        (
            "<MsgDefIdr>pacs.004.001.09</MsgDefIdr>",
            "refused: MsgDefIdr",
        ),
        ("<MsgDefIdr>pacs.008.001.08</MsgDefIdr>", SETTLED),
        (
            "<BizPrcgDt>2026-12-02T08:00:00Z</BizPrcgDt>",
            "refused: BizPrcgDt",
        ),
        ("<BizSvc>TEST</BizSvc>", "refused: BizSvc \"TEST\""),
        ("<BizSvc>PROD</BizSvc>", SETTLED),
        (
            "<MsgName>pacs.008.001.08</MsgName><MsgRef>1</MsgRef><CrDate>2026-12-01</CrDate>",
            SETTLED,
        ),
        (
            "<MsgName>pacs.004.001.09</MsgName>",
            "refused: is not the type",
        ),
        ("<Test>true</Test>", "refused: AppHdr/Test"),
        (
            &format!("<Rltd>{MESSAGE}</Rltd>"),
            "refused: AppHdr/Rltd/Document",
        ),
    ] {
        assert_decision(&wrap_message(header), expected);
    }
    let header = "<AppHdr><CpyDplct>COPY</CpyDplct></AppHdr>";
    let other_message = edit_message("T-1", "T-2");
    let count_copies = |text: String| {
        describe_decisions(&text, 1, &BusinessTimeZone::UTC)
            .matches("COPY")
            .count()
    };
    assert_eq!(
        count_copies(format!("<F><E>{header}{MESSAGE}</E>{other_message}</F>")),
        1
    );
    assert_eq!(
        count_copies(format!("<E>{header}{MESSAGE}{other_message}</E>")),
        2
    );
    assert_decision(
        &format!("<E>{MESSAGE}{header}</E>"),
        "invalid: AppHdr is not followed",
    );
}

#[test]
fn refuse_other_content_beside_a_payment() {
    for (content, expected) in [
        ("<Sender>A</Sender>", SETTLED),
        ("<TstCode>P</TstCode>", SETTLED),
        ("<TstCode>T</TstCode>", "invalid: TstCode \"T\""),
        (
            "<Header><TransmissionReport/></Header>",
            "invalid: TransmissionReport",
        ),
        (
            "<FIToFIPmtRvsl><GrpHdr/></FIToFIPmtRvsl>",
            "invalid: \"FIToFIPmtRvsl\"",
        ),
        (
            "<PmtRtr><GrpHdr/></PmtRtr>",
            "invalid: pacs.004 has no transaction",
        ),
        (
            "<FIToFIPmtCxlReq><Assgnmt/></FIToFIPmtCxlReq>",
            "invalid: camt.056 has no transaction",
        ),
        (
            "<Document><SysEvtNtfctn/></Document>",
            "invalid: \"SysEvtNtfctn\"",
        ),
        (
            "<Return xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.004.001.09'/>",
            "invalid: pacs.004",
        ),
        ("<CdtTrfTxInf/>", "invalid: CdtTrfTxInf is outside"),
        (
            "<Header><CpyDplct>COPY</CpyDplct></Header>",
            "invalid: CpyDplct is outside",
        ),
        (
            &format!("<Payload><![CDATA[{MESSAGE}]]></Payload>"),
            "invalid: escaped XML",
        ),
    ] {
        assert_decision(&format!("<E>{MESSAGE}{content}</E>"), expected);
    }
    assert_decision(
        &format!("{MESSAGE}t1,1,2,5.00"),
        "invalid: outside the root",
    );
    let supplement = format!("<SplmtryData><Envlp>{MESSAGE}</Envlp></SplmtryData>");
    assert_decision(
        &append_to_element("CdtTrfTxInf", &supplement),
        "refused: SplmtryData",
    );
    assert_decision(
        &append_to_element("FIToFICstmrCdtTrf", &supplement),
        "invalid: SplmtryData",
    );
}

#[test]
fn skip_no_element_or_attribute() {
    for (parent, content, expected) in [
        (
            "IntrBkSttlmAmt",
            "<x/>5",
            "invalid: IntrBkSttlmAmt mixes text and elements",
        ),
        ("TxId", "<x/>", "invalid: TxId mixes text and elements"),
        (
            "CdtTrfTxInf",
            "hold",
            "invalid: CdtTrfTxInf mixes text and elements",
        ),
        (
            "CdtTrfTxInf",
            "<Hold/>",
            "refused: CdtTrfTxInf/Hold is not supported",
        ),
        (
            "CdtTrfTxInf",
            "<SttlmTmReq>18:00:00</SttlmTmReq>",
            "refused: SttlmTmReq has text",
        ),
        (
            "CdtTrfTxInf",
            "<SttlmInf><SttlmMtd>COVE</SttlmMtd></SttlmInf>",
            "refused: SttlmInf",
        ),
        (
            "CdtTrfTxInf",
            "<CdtrAgt><FinInstnId><Nm>X</Nm></FinInstnId></CdtrAgt>",
            "refused: CdtrAgt appears more than once",
        ),
        (
            "CdtTrfTxInf",
            "<ChrgBr xmlns='urn:x'>DEBT</ChrgBr>",
            "refused: ChrgBr",
        ),
        (
            "CdtTrfTxInf",
            "<InstrForCdtrAgt><Cd>HOLD</Cd></InstrForCdtrAgt>",
            "refused: HOLD",
        ),
        (
            "CdtTrfTxInf",
            "<InstrForCdtrAgt><Cd>PHOB</Cd></InstrForCdtrAgt>",
            SETTLED,
        ),
        (
            "CdtTrfTxInf",
            "<PmtTpInf><LclInstrm><Prtry>ADV</Prtry></LclInstrm></PmtTpInf>",
            "refused: advice",
        ),
        (
            "CdtTrfTxInf",
            "<SplmtryData><Envlp><a xmlns='urn:x' b='c'>d<e/></a></Envlp></SplmtryData>",
            SETTLED,
        ),
        (
            "CdtTrfTxInf",
            "<Purp><Cd>A</Cd><Prtry>B</Prtry></Purp>",
            "refused: Purp/Prtry excludes",
        ),
        (
            "PmtId",
            "<InstrId xmlns='urn:x'>1</InstrId>",
            "refused: foreign namespace",
        ),
        (
            "CdtTrfTxInf",
            "<UndrlygAllcn><Amt Ccy='EUR'>60</Amt></UndrlygAllcn><UndrlygAllcn/>",
            SETTLED,
        ),
        (
            "CdtTrfTxInf",
            "<PmtSgntr><Sgntr>AB</Sgntr></PmtSgntr>",
            SETTLED,
        ),
        (
            "CdtTrfTxInf",
            "<PmtSgntr><ILPV4>AB</ILPV4></PmtSgntr>",
            "refused: ILPV4",
        ),
        (
            "CdtTrfTxInf",
            "<InstdAgt><FinInstnId><Nm>X</Nm></FinInstnId></InstdAgt>",
            "refused: InstdAgt has neither BICFI",
        ),
        ("GrpHdr", "<SttlmTmReq/>", "refused: GrpHdr/SttlmTmReq"),
        (
            "GrpHdr",
            "<TtlIntrBkSttlmAmt Ccy='JPY'>100</TtlIntrBkSttlmAmt>",
            "invalid: JPY",
        ),
        ("FIToFICstmrCdtTrf", "<GrpHdr/>", "invalid: \"GrpHdr\""),
        (
            "FIToFICstmrCdtTrf",
            "<CdtTrfTxinf/>",
            "invalid: \"CdtTrfTxinf\"",
        ),
    ] {
        assert_decision(&append_to_element(parent, content), expected);
    }
    for (attribute, expected) in [
        ("Ccy='JPY'", "invalid: duplicated attribute"),
        ("xmlns:x='urn:x' x:Ccy='JPY'", "refused: x:Ccy"),
        ("Unit='cents'", "refused: Unit"),
        (
            "xmlns:xsi='http://www.w3.org/2001/XMLSchema-instance' xsi:nil='true'",
            "refused: nil",
        ),
    ] {
        assert_decision(
            &edit_message(" Ccy=", &format!(" {attribute} Ccy=")),
            expected,
        );
    }
}

#[test]
fn check_the_control_sum_across_currencies() {
    let transaction =
        &MESSAGE[MESSAGE.find("<CdtTrfTxInf>").unwrap()..MESSAGE.find("</FIToFI").unwrap()];
    let transaction = transaction
        .replace("T-1", "T-2")
        .replace("EUR\">100.00", "KWD\">0.125");
    let text = append_to_element("FIToFICstmrCdtTrf", &transaction);
    for (sum, expected) in [
        ("100.125", "100 pays 200 | 100 pays 200"),
        ("100", "invalid: CtrlSum"),
    ] {
        assert_decision(
            &text.replace("<NbOfTxs>1", &format!("<CtrlSum>{sum}</CtrlSum><NbOfTxs>2")),
            expected,
        );
    }
}

#[test]
fn refuse_an_oversized_group_header() {
    let levels = "<SvcLvl><Cd>SEPA</Cd></SvcLvl>".repeat(500);
    assert_decision(
        &append_to_element("GrpHdr", &format!("<PmtTpInf>{levels}</PmtTpInf>")),
        "invalid: more than 500 values",
    );
}

#[test]
fn refuse_an_endless_node() {
    use std::io::{BufReader, Read, repeat};

    for prefix in [
        "",
        "<a>",
        "<a",
        "<a b='",
        "<a><!--",
        "<a><![CDATA[",
        "<?a ",
        "<a>&",
        "<!DOCTYPE ",
    ] {
        let input = BufReader::new(prefix.as_bytes().chain(repeat(b'x')));
        let message = read_document(input, &BusinessTimeZone::UTC)
            .unwrap_err()
            .to_string();
        assert!(
            message.contains("exceeds 1048576 bytes"),
            "{prefix}: {message}"
        );
    }
}

#[test]
fn honour_dates_and_times_in_the_business_time_zone() {
    for (zone_name, date, request, expected) in [
        ("UTC", "2026-11-30", "", SETTLED),
        ("UTC", "2026-12-01", "", SETTLED),
        (
            "UTC",
            "2026-12-02",
            "",
            "refused: IntrBkSttlmDt is in the future",
        ),
        ("Pacific/Auckland", "2026-12-02", "", SETTLED),
        (
            "Asia/Tokyo",
            "2026-12-02",
            "",
            "refused: from 2026-12-01T15:00:00Z",
        ),
        ("UTC", "", "<FrTm>12:00:00Z</FrTm>", SETTLED),
        ("UTC", "", "<FrTm>12:00:01Z</FrTm>", "refused: FrTm"),
        ("UTC", "", "<FrTm>08:00:00-05:00</FrTm>", "refused: FrTm"),
        ("UTC", "", "<FrTm>soon</FrTm>", "invalid: FrTm"),
        ("UTC", "2026-11-30", "<FrTm>18:00:00Z</FrTm>", SETTLED),
        ("Asia/Tokyo", "", "<FrTm>18:00:00</FrTm>", SETTLED),
        ("UTC", "2026-12-01", "<RjctTm>18:00:00</RjctTm>", SETTLED),
        (
            "Asia/Tokyo",
            "2026-12-01",
            "<RjctTm>18:00:00</RjctTm>",
            "rejected: RjctTm",
        ),
        (
            "UTC",
            "2026-11-30",
            "<RjctTm>18:00:00Z</RjctTm>",
            "rejected: RjctTm",
        ),
        (
            "UTC",
            "2026-12-02",
            "<RjctTm>09:00:00Z</RjctTm>",
            "refused: IntrBkSttlmDt",
        ),
        (
            "UTC",
            "2026-12-01",
            "<TillTm>11:00:00.5Z</TillTm>",
            "refused: TillTm",
        ),
        (
            "UTC",
            "2026-12-01",
            "<CLSTm>12:30:00+01:00</CLSTm>",
            "refused: CLSTm",
        ),
        (
            "UTC",
            "2026-12-01",
            "<CLSTm>13:00:00Z</CLSTm><TillTm>13:00:00Z</TillTm>",
            SETTLED,
        ),
    ] {
        let content =
            format!("<IntrBkSttlmDt>{date}</IntrBkSttlmDt><SttlmTmReq>{request}</SttlmTmReq>");
        let text =
            append_to_element("CdtTrfTxInf", &content).replace("2026-12-01T09", "2026-11-29T09");
        let time_zone = BusinessTimeZone::select_zone(Some(zone_name), None).unwrap();
        assert_decision_in_zone(&text, &time_zone, expected);
    }
    assert_decision(
        &append_to_element("GrpHdr", "<XpryDtTm>2026-12-01T11:00:00Z</XpryDtTm>"),
        "rejected: XpryDtTm",
    );
    for (hour, expected) in [(11, "rejected: XpryDtTm"), (13, SETTLED)] {
        let expiry = format!("<XpryDtTm>2026-12-01T{hour}:00:00Z</XpryDtTm>");
        for content in [format!("<AddtlDtTm>{expiry}</AddtlDtTm>"), expiry] {
            assert_decision(&append_to_element("CdtTrfTxInf", &content), expected);
        }
    }
}

#[test]
fn reject_only_after_both_readings_of_a_repeated_or_skipped_local_time() {
    let time_zone = BusinessTimeZone::select_zone(Some("Europe/Berlin"), None).unwrap();
    for (date, created_at, now, expected) in [
        ("2027-10-31", "02:20:00+01:00", "01:20", None),
        ("2027-10-31", "02:20:00+01:00", "01:31", Some("RJCT")),
        ("2027-10-31", "02:20:00+02:00", "00:25", None),
        ("2027-10-31", "02:20:00+02:00", "01:20", Some("PDNG")),
        ("2027-10-31", "02:20:00", "01:20", Some("PDNG")),
        ("2027-10-31", "02:20:00", "01:31", Some("RJCT")),
        ("2027-03-28", "01:50:00", "00:55", None),
        ("2027-03-28", "01:00:00", "00:55", Some("PDNG")),
        ("2027-03-28", "01:00:00", "01:31", Some("RJCT")),
    ] {
        let expiry = format!("<XpryDtTm>{date}T02:30:00</XpryDtTm>");
        let request = "<SttlmTmReq><RjctTm>02:30:00</RjctTm></SttlmTmReq>";
        for (parent, content) in [
            ("GrpHdr", &*expiry),
            ("CdtTrfTxInf", &expiry),
            ("CdtTrfTxInf", request),
        ] {
            let text = append_to_element(parent, content)
                .replace("2026-12-01T09:30:00Z", &format!("{date}T{created_at}"));
            let document = read_document(text.as_bytes(), &time_zone).unwrap();
            let conditions = &document.transactions[0].get_payment().unwrap().conditions;
            let time = parse_time(&format!("{date}T{now}:00Z"), None).unwrap();
            let status = check_conditions(conditions, time).err();
            let status_code = status.map(|status| status.get_status_code());
            assert_eq!(status_code, expected, "now={now} text={text}");
        }
    }
}

#[test]
fn refuse_a_transaction_that_contradicts_its_group() {
    let format_bic = |bic| format!("<FinInstnId><BICFI>{bic}</BICFI></FinInstnId>");
    for (name, group_value, value, expected) in [
        (
            "IntrBkSttlmDt",
            "2026-12-02".to_owned(),
            "2026-12-01".to_owned(),
            "refused: IntrBkSttlmDt differs",
        ),
        (
            "InstdAgt",
            format_bic("CCCCGB2L"),
            format_bic("BBBBFRPP"),
            "refused: InstdAgt differs",
        ),
        (
            "InstdAgt",
            format_bic("BBBBFRPPXXX"),
            format_bic("BBBBFRPP"),
            SETTLED,
        ),
    ] {
        let text = append_to_element("CdtTrfTxInf", &format!("<{name}>{value}</{name}>"));
        assert_decision(
            &text.replace(
                "</GrpHdr>",
                &format!("<{name}>{group_value}</{name}></GrpHdr>"),
            ),
            expected,
        );
    }
}

#[test]
fn require_the_identifiers_of_an_agent_to_agree() {
    let unlisted_member = PAYEE.replace('2', "3");
    for (original, bic, member, expected) in [
        (PAYEE, "BBBBFRPP", PAYEE, SETTLED),
        (
            PAYEE,
            "HSBCHKHH",
            &PAYEE.replace('2', "002"),
            "rejected: HSBCHKHH",
        ),
        (
            PAYEE,
            "BBBBFRPP",
            &unlisted_member,
            "rejected: different banks",
        ),
        (PAYEE, "BBBB", PAYEE, "refused: malformed BIC"),
        (
            PAYEE,
            "HSBCHKHH",
            &unlisted_member,
            "refused: HSBCHKHHXXX is not listed",
        ),
        (
            PAYEE,
            "CCCCGB2L",
            &format_member("HERONFIELD", "3"),
            "100 pays 300",
        ),
        (PAYEE, "BBBBFRPP", &format_member("HKNCC", "003"), SETTLED),
        (PAYER, "HSBCHKHH", PAYER, "rejected: not this bank"),
    ] {
        assert_decision(
            &edit_message(original, &format!("<BICFI>{bic}</BICFI>{member}")),
            expected,
        );
    }
}

#[test]
fn read_routing_numbers_only_where_they_are_member_ids() {
    for (bank_id, system, payer, payee, expected) in [
        (
            21_000_021,
            "USABA",
            "021000021",
            "026009593",
            "2100002100 pays 2600959300",
        ),
        (
            21_000_021,
            "USABA",
            "021000021",
            "121000248",
            "refused: USABA MmbId 121000248",
        ),
        (1, "USABA", "000000001", "000000002", SETTLED),
        (
            1,
            "USABA",
            "121000248",
            "000000002",
            "refused: USABA MmbId 121000248",
        ),
        (
            1,
            "HKNCC",
            "001",
            "002",
            "refused: DbtrAgt has a MmbId of clearing system \"HKNCC\"",
        ),
    ] {
        let text = edit_message(PAYER, &format_member(system, payer))
            .replace(PAYEE, &format_member(system, payee));
        let decision = describe_decisions(&text, bank_id, &BusinessTimeZone::UTC);
        assert!(decision.starts_with(expected), "{decision}");
    }
}

#[test]
fn refuse_an_ambiguous_ledger_account() {
    let format_account = |name: &str, number: u64, currency: &str| {
        let scheme = "<SchmeNm><Prtry>HERONFIELD</Prtry></SchmeNm>";
        format!(
            "<{name}><Id><Othr><Id>{number}</Id>{scheme}</Othr></Id><Ccy>{currency}</Ccy></{name}>"
        )
    };
    let account = format_account("CdtrAcct", 5, "EUR");
    for (content, expected) in [
        (account.clone(), "100 pays 5"),
        (
            format_account("CdtrAgtAcct", 6, "EUR") + &account,
            "refused: different ledger accounts",
        ),
        (
            format_account("CdtrAcct", 5, "USD"),
            "refused: CdtrAcct/Ccy",
        ),
        (
            format_account("IntrmyAgt1Acct", 5, "EUR"),
            "refused: IntrmyAgt1Acct",
        ),
        (account.replace("Prtry", "Cd"), "refused: SchmeNm/Cd"),
        (
            format!("<IntrmyAgt1><FinInstnId>{PAYEE}</FinInstnId></IntrmyAgt1>{account}"),
            "refused: bypass IntrmyAgt1",
        ),
        (
            format!("<InstgAgt><FinInstnId>{PAYEE}</FinInstnId></InstgAgt>")
                + &format_account("DbtrAcct", 4, "EUR"),
            "rejected: not this bank",
        ),
    ] {
        assert_decision(&append_to_element("CdtTrfTxInf", &content), expected);
    }
}

#[test]
fn refuse_a_member_id_of_the_clearing_system_that_the_message_names() {
    let text = append_to_element("SttlmInf", "<ClrSys><Cd>CHT</Cd></ClrSys>");
    assert_decision(
        &text.replace(PAYER, "<BICFI>AAAADEFF</BICFI>"),
        "refused: ClrSys \"CHT\"",
    );
}

#[test]
fn refuse_an_invisible_character_in_the_source_of_the_id() {
    assert_decision(&edit_message("T-1", "T-&#xAD;1"), "refused: U+00AD");
    for (original, expected) in [("M-1", "refused: MsgId"), ("E-1", "refused: EndToEndId")] {
        let text = edit_message(original, "A\u{200b}1");
        assert_decision(&text, SETTLED);
        assert_decision(&text.replace("T-1", ""), expected);
    }
}
