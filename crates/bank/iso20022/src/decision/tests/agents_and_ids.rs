//! Payments that would settle for another bank, on another day or under a shared id.

use super::*;

fn format_account(name: &str, number: u64) -> String {
    format!(
        "<{name}><Id><Othr><Id>{number}</Id><SchmeNm><Prtry>HERONFIELD</Prtry></SchmeNm></Othr></Id></{name}>"
    )
}

fn format_agent(name: &str, number: u32) -> String {
    format!(
        "<{name}><FinInstnId><ClrSysMmbId><MmbId>{number}</MmbId></ClrSysMmbId></FinInstnId></{name}>"
    )
}

#[test]
fn credit_only_an_account_of_the_named_bank() {
    for (agent, number, expected) in [
        (PAYEE, 5, "100 pays 5"),
        (PAYEE, 6, "refused: ledger account 6 does not belong"),
        (PAYEE, 500, "rejected: unknown_account"),
        ("<BICFI>BBBBFRPP</BICFI>", 4, "refused: does not belong"),
        ("<BICFI>OTHRDEFF</BICFI>", 5, "refused: does not belong"),
        ("<BICFI>OTHRDEFF</BICFI>", 6, "100 pays 6"),
        (&PAYEE.replace('2', "99"), 5, "refused: does not belong"),
        ("<Nm>Other Bank</Nm>", 5, "refused: CdtrAgt has neither"),
        ("<Othr><Id>NOTPROVIDED</Id></Othr>", 5, "100 pays 5"),
    ] {
        let text = append_to_element("CdtTrfTxInf", &format_account("CdtrAcct", number));
        assert_decision(&text.replace(PAYEE, agent), expected);
    }
}

#[test]
fn bypass_no_bank_of_the_payment_chain() {
    for (agents, account, expected) in [
        (&[("InstdAgt", 2)][..], ("CdtrAcct", 5), "100 pays 5"),
        (
            &[("InstdAgt", 2), ("IntrmyAgt1", 3)],
            ("CdtrAcct", 5),
            "refused: bypass IntrmyAgt1",
        ),
        (
            &[("IntrmyAgt2", 3)],
            ("CdtrAgtAcct", 5),
            "refused: bypass IntrmyAgt2",
        ),
        (
            &[("InstdAgt", 3)],
            ("CdtrAcct", 5),
            "refused: does not belong",
        ),
        (
            &[("InstdAgt", 3)],
            ("CdtrAcct", 6),
            "refused: both InstdAgt and CdtrAgt",
        ),
        (&[("InstdAgt", 3)], ("CdtrAgtAcct", 6), "100 pays 6"),
    ] {
        let agents = String::from_iter(
            agents
                .iter()
                .map(|&(name, number)| format_agent(name, number)),
        );
        let content = agents + &format_account(account.0, account.1);
        assert_decision(&append_to_element("CdtTrfTxInf", &content), expected);
    }
}

#[test]
fn debit_no_ledger_account_for_another_bank() {
    let text = append_to_element("CdtTrfTxInf", &format_account("DbtrAcct", 4));
    for (agent, expected) in [
        (PAYER, "4 pays 200"),
        ("<BICFI>AAAADEFF123</BICFI>", "4 pays 200"),
        ("<BICFI>OTHRDEFFXXX</BICFI>", "rejected: not this bank"),
        (&PAYER.replace('1', "99"), "rejected: not this bank"),
        ("<BICFI>OTHR</BICFI>", "refused: malformed BIC"),
        (&format_member("DEBLZ", "37040044"), "refused: DEBLZ"),
        (&format_member("USABA", "121000248"), "refused: USABA"),
    ] {
        assert_decision(&text.replace(PAYER, agent), expected);
    }
}

/// [`NOW`] is 01:00 on 2 December in Auckland, and 01:00 on 1 December in Pago Pago.
#[test]
fn assign_a_time_with_an_offset_to_the_business_day() {
    for (zone_name, date, request, expected) in [
        (
            "Pacific/Auckland",
            "2026-12-02",
            "<RjctTm>11:55:00Z</RjctTm>",
            "refused: RjctTm 2026-12-01T11:55",
        ),
        (
            "Pacific/Auckland",
            "2026-12-02",
            "<TillTm>11:55:00Z</TillTm>",
            "refused: TillTm",
        ),
        (
            "Pacific/Auckland",
            "2026-12-02",
            "<CLSTm>12:55:00+01:00</CLSTm>",
            "refused: CLSTm",
        ),
        (
            "Pacific/Auckland",
            "2026-12-02",
            "<RjctTm>12:05:00Z</RjctTm>",
            SETTLED,
        ),
        (
            "Pacific/Auckland",
            "2026-11-30",
            "<RjctTm>12:05:00Z</RjctTm>",
            "rejected: RjctTm",
        ),
        (
            "Pacific/Pago_Pago",
            "2026-12-01",
            "<FrTm>04:00:00Z</FrTm>",
            "refused: from 2026-12-02T04:00",
        ),
        (
            "Pacific/Pago_Pago",
            "2026-12-01",
            "<RjctTm>04:00:00Z</RjctTm>",
            "refused: RjctTm 2026-12-01T04:00",
        ),
        (
            "Pacific/Pago_Pago",
            "",
            "<FrTm>04:00:00Z</FrTm>",
            "refused: from 2026-12-02T04:00",
        ),
        (
            "Pacific/Pago_Pago",
            "",
            "<RjctTm>04:00:00Z</RjctTm>",
            "refused: RjctTm 2026-12-01T04:00",
        ),
    ] {
        let content =
            format!("<IntrBkSttlmDt>{date}</IntrBkSttlmDt><SttlmTmReq>{request}</SttlmTmReq>");
        let text = append_to_element("CdtTrfTxInf", &content).replace("T09:30", "T11:30");
        let time_zone = BusinessTimeZone::select_zone(Some(zone_name), None).unwrap();
        assert_decision_in_zone(&text, &time_zone, expected);
    }
}

#[test]
fn put_a_deadline_on_the_local_day_of_creation_under_a_configured_zone() {
    let time_zone = BusinessTimeZone::select_zone(None, Some("America/Los_Angeles")).unwrap();
    for (deadline, expected) in [
        ("23:59:59", SETTLED),
        ("03:00:00", "rejected: RjctTm 2026-12-01T11:00"),
    ] {
        let content = format!("<SttlmTmReq><RjctTm>{deadline}</RjctTm></SttlmTmReq>");
        let text = append_to_element("CdtTrfTxInf", &content).replace("T09:30:00Z", "T02:30:00");
        assert_decision_in_zone(&text, &time_zone, expected);
    }
}

#[test]
fn apply_a_header_under_any_name() {
    for name in ["BusinessApplicationHeaderV02", "Header"] {
        for (content, expected) in [
            ("<BizSvc>swift.cbprplus.adv.02</BizSvc>", "refused: advice"),
            (
                "<BizMsgIdr>1</BizMsgIdr><BizSvc>TEST</BizSvc>",
                "refused: test",
            ),
            (
                "<MsgDefIdr>pacs.004.001.09</MsgDefIdr>",
                "refused: MsgDefIdr",
            ),
            (
                "<BizPrcgDt>2026-12-02T08:00:00Z</BizPrcgDt>",
                "refused: BizPrcgDt",
            ),
            (
                "<MsgDefIdr>pacs.008.001.08</MsgDefIdr><BizSvc>swift.cbprplus.02</BizSvc>",
                SETTLED,
            ),
        ] {
            assert_decision(
                &format!("<E><{name}>{content}</{name}>{MESSAGE}</E>"),
                expected,
            );
        }
    }
    let header = "<H><BizSvc>TEST</BizSvc></H>";
    assert_decision(
        &format!("<E>{MESSAGE}{header}</E>"),
        "refused: is not followed",
    );
    let text = format!(
        "<F><E>{header}{MESSAGE}</E>{}</F>",
        edit_message("T-1", "T-2")
    );
    let decisions = describe_decisions(&text, 1, &BusinessTimeZone::UTC);
    assert!(
        decisions.starts_with("refused") && decisions.ends_with(SETTLED),
        "{decisions}"
    );
    let [first, second] =
        ["T-1", "T-2"].map(|id| format!("<H><BizSvc>PROD</BizSvc></H>{}", edit_message("T-1", id)));
    for (text, expected_count) in [
        (format!("<F>{header}<E>{first}</E><E>{second}</E></F>"), 2),
        (format!("<F>{header}{MESSAGE}{second}</F>"), 1),
    ] {
        let decisions = describe_decisions(&text, 1, &BusinessTimeZone::UTC);
        assert_eq!(
            decisions.matches("refused").count(),
            expected_count,
            "{decisions}"
        );
    }
}

#[test]
fn refuse_a_placeholder_as_the_source_of_the_id() {
    for uetr in [
        "00000000-0000-0000-0000-000000000000",
        "00000000-0000-4000-8000-000000000000",
        "FFFFFFFF-FFFF-FFFF-FFFF-FFFFFFFFFFFF",
    ] {
        let text = append_to_element("PmtId", &format!("<UETR>{uetr}</UETR>"));
        assert_decision(&text, "refused: UETR is the placeholder");
    }
    for id in ["NOTPROVIDED", "notprovided"] {
        assert_decision(&edit_message("T-1", id), "refused: TxId is the placeholder");
    }
    let text = edit_message("T-1", "").replace("E-1", "NOTPROVIDED");
    assert_decision(&text, SETTLED);
    assert_decision(
        &text.replace("M-1", "NOTPROVIDED"),
        "refused: MsgId is the placeholder",
    );
}

#[test]
fn require_a_uetr_unless_the_source_of_the_id_is_printable_ascii() {
    let uetr = "<UETR>3f1c2a9e-7b4d-4e6a-9c1f-5d8e2b7a4c60</UETR></PmtId>";
    for (id, code_point) in [("Müller-1", "00FC"), ("M?ller-1", "003F"), ("T\t1", "0009")] {
        let text = edit_message("T-1", id);
        assert_decision(&text, &format!("refused: TxId contains U+{code_point}"));
        assert_decision(&text.replace("</PmtId>", uetr), SETTLED);
        for (name, original) in [("MsgId", "M-1"), ("EndToEndId", "E-1")] {
            let text = edit_message(original, id);
            assert_decision(&text, SETTLED);
            assert_decision(
                &text.replace("T-1", ""),
                &format!("refused: {name} contains"),
            );
        }
    }
}

#[test]
fn limit_the_length_of_a_reason() {
    let name = "A".repeat(300_000);
    let agent =
        format!("<InstgRmbrsmntAgt><BrnchId><{name}>x</{name}></BrnchId></InstgRmbrsmntAgt>");
    let decision = describe_decisions(
        &append_to_element("SttlmInf", &agent),
        1,
        &BusinessTimeZone::UTC,
    );
    assert!(
        decision.starts_with("refused") && decision.len() < 300,
        "length={}",
        decision.len()
    );
}

#[test]
fn settle_only_within_each_possible_window() {
    for (date, request, expected) in [
        (
            "2026-12-01",
            "<RjctTm>08:00:00+09:00</RjctTm>",
            "refused: readings",
        ),
        (
            "2026-12-01",
            "<TillTm>08:00:00+09:00</TillTm>",
            "refused: readings",
        ),
        (
            "2026-12-01",
            "<CLSTm>08:00:00+09:00</CLSTm>",
            "refused: readings",
        ),
        (
            "2026-12-01",
            "<TillTm>20:00:00-05:00</TillTm>",
            "refused: readings",
        ),
        (
            "2026-12-01",
            "<FrTm>00:00:00+01:00</FrTm>",
            "refused: readings",
        ),
        ("2026-12-01", "<RjctTm>19:00:00-05:00</RjctTm>", SETTLED),
        (
            "2026-12-01",
            "<FrTm>03:00:00-08:00</FrTm><TillTm>17:00:00-08:00</TillTm>",
            SETTLED,
        ),
        (
            "2026-12-01",
            "<FrTm>08:00:00+09:00</FrTm><TillTm>22:00:00+09:00</TillTm>",
            SETTLED,
        ),
        ("", "<TillTm>17:00:00-08:00</TillTm>", SETTLED),
    ] {
        let content =
            format!("<IntrBkSttlmDt>{date}</IntrBkSttlmDt><SttlmTmReq>{request}</SttlmTmReq>");
        let text = append_to_element("CdtTrfTxInf", &content);
        assert_decision_in_zone(&text, &BusinessTimeZone::UTC, expected);
    }
}

#[test]
fn refuse_an_advice_marked_anywhere_in_the_envelope() {
    for (start, expected) in [
        (
            "<E><H><RequestSubtype>swift.cbprplus.adv.02</RequestSubtype></H>",
            "refused: advice",
        ),
        ("<E service='swift.cbprplus.adv.02'>", "refused: advice"),
        ("<E><H BizSvc='TEST'/>", "refused: test"),
        ("<E><MsgType>ADV</MsgType>", "refused: advice"),
        ("<E><Sender>ADV</Sender>", SETTLED),
        ("<E host='gw.adv.bank.example'>", SETTLED),
        (
            "<E service='swift.cbprplus.02'><Note>adv. payment</Note>",
            SETTLED,
        ),
    ] {
        assert_decision(&format!("{start}{MESSAGE}</E>"), expected);
    }
}

/// In each layout, `1` to `3` are messages, `H` is the tested header and `P` is a harmless one.
#[test]
fn settle_no_message_that_may_own_the_header_after_it() {
    for (start, end) in [("<AppHdr>", "</AppHdr>"), ("<H>", "</H>")] {
        let list_settled = |layout: &str, content: &str| {
            let text = String::from_iter(layout.chars().map(|character| match character {
                '1' => MESSAGE.to_owned(),
                '2' => edit_message("T-1", "T-2"),
                '3' => edit_message("T-1", "T-3"),
                'H' => format!("{start}{content}{end}"),
                'P' => format!("{start}<BizSvc>PROD</BizSvc>{end}"),
                other => other.into(),
            }));
            let decisions = describe_decisions(&text, 1, &BusinessTimeZone::UTC);
            assert!(!decisions.starts_with("invalid"), "{decisions}");
            [decisions.starts_with(SETTLED), decisions.ends_with(SETTLED)]
        };
        for content in [
            "<BizSvc>TEST</BizSvc>",
            "<BizPrcgDt>2026-12-02T08:00:00Z</BizPrcgDt>",
        ] {
            for (layout, expected) in [
                ("<F><E>1H</E><E>2</E></F>", [false, false]),
                ("<F><E>P1<T>H</T></E>2</F>", [false, false]),
                ("<F>1H2</F>", [false, false]),
                ("<F><E>1</E>H<E>2</E></F>", [false, false]),
                ("<F>P<G>3<E>1</E>H<E>2</E></G></F>", [false, false]),
                ("<F>P<G>1H2</G></F>", [false, false]),
                ("<F>1<E>H2</E></F>", [true, false]),
                ("<F>P1H2</F>", [true, false]),
                ("<F><E>P1</E>H2</F>", [true, false]),
            ] {
                assert_eq!(list_settled(layout, content), expected, "layout={layout}");
            }
        }
        assert_eq!(list_settled("<F>1P2</F>", ""), [true, true]);
        assert_eq!(list_settled("<F>P13P2</F>", ""), [true, true]);
        let past_date = "<BizPrcgDt>2020-12-02T08:00:00Z</BizPrcgDt>";
        assert_eq!(list_settled("<F>1H2</F>", past_date), [true, true]);
    }
}
