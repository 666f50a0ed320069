use heronfield_formats::identity::{derive_end_to_end_id, derive_id};

use crate::{BusinessTimeZone, read_document};

const STATUS: &str = include_str!("../../tests/fixtures/pacs.002.xml");
const RETURN: &str = include_str!("../../tests/fixtures/pacs.004.xml");
const RECALL: &str = include_str!("../../tests/fixtures/camt.056.xml");
const RESOLUTION: &str = include_str!("../../tests/fixtures/camt.029.xml");

/// Describes each action of `text`, or why the document is invalid.
fn describe_actions(text: &str) -> String {
    let document = match read_document(text.as_bytes(), &BusinessTimeZone::UTC) {
        Ok(document) if document.inconsistencies.is_empty() => document,
        Ok(document) => return format!("invalid: {}", document.inconsistencies[0]),
        Err(error) => return format!("invalid: {error}"),
    };
    let descriptions = document
        .actions
        .iter()
        .map(|action| match action.get_refusal() {
            Some(reason) => format!("refused: {reason}"),
            None => format!("{} {}", action.kind.as_str(), action.reason),
        });
    Vec::from_iter(descriptions).join(", ")
}

#[test]
fn read_each_kind_of_action_in_one_document() {
    let messages =
        [STATUS, RETURN, RECALL, RESOLUTION].map(|text| text.split_once("?>").unwrap().1);
    let text = format!("<Bulk>{}</Bulk>", messages.concat());
    assert_eq!(
        describe_actions(&text),
        "accept MS03, reject AC04, return AC04, recall DUPL, recall FRAD, refuse_recall CUST"
    );
    let actions = read_document(text.as_bytes(), &BusinessTimeZone::UTC)
        .unwrap()
        .actions;
    assert_eq!(
        actions[0].id.to_string(),
        "3f1c2a9e-7b4d-4e6a-9c1f-5d8e2b7a4c60"
    );
    assert_eq!(actions[1].id, derive_end_to_end_id("BATCH-1", "E-3"));
    assert_eq!(actions[4].id, derive_id("T<2>"));
}

#[test]
fn refuse_what_cannot_be_honoured() {
    for (text, original, replacement, expected) in [
        (
            STATUS,
            "ACCP",
            "ACTC",
            "refused: status \"ACTC\" is not supported",
        ),
        (
            STATUS,
            "ACCP",
            "PDNG",
            "refused: status \"PDNG\" is not supported",
        ),
        (
            STATUS,
            "</OrgnlMsgNmId>",
            "</OrgnlMsgNmId><GrpSts>RJCT</GrpSts>",
            "refused: TxSts ACCP differs",
        ),
        (
            STATUS,
            "<TxSts>ACCP</TxSts>",
            "",
            "invalid: transaction 1, element TxSts",
        ),
        (
            STATUS,
            "<OrgnlEndToEndId>E-3</OrgnlEndToEndId>",
            "<OrgnlUETR>3f1c2a9e-7b4d-4e6a-9c1f-5d8e2b7a4c60</OrgnlUETR>",
            "invalid: action 2 contradicts the answer of action 1",
        ),
        (
            &RETURN.replace("<NbOfTxs>1</NbOfTxs>", ""),
            "</PmtRtr>",
            &RETURN[RETURN.find("<TxInf>").unwrap()..RETURN.find("</Document>").unwrap()],
            "invalid: action 2 repeats the return of action 1",
        ),
        (STATUS, "AC04", "AC 4", "refused: reason"),
        (
            RETURN,
            "pacs.004.001.09",
            "pacs.008.001.08",
            "\"PmtRtr\" is not supported",
        ),
        (RETURN, "CLRG", "INDA", "refused: SttlmInf/SttlmMtd"),
        (
            RETURN,
            "<RtrId>",
            "<SttlmTmReq><FrTm>10:00:00</FrTm></SttlmTmReq><RtrId>",
            "refused: TxInf/SttlmTmReq",
        ),
        (
            RETURN,
            "<NbOfTxs>1",
            "<NbOfTxs>2",
            "invalid: GrpHdr, element NbOfTxs",
        ),
        (
            RETURN,
            "</NbOfTxs>",
            "</NbOfTxs><CtrlSum>1</CtrlSum>",
            "invalid: GrpHdr, element CtrlSum",
        ),
        (
            RETURN,
            "</NbOfTxs>",
            "</NbOfTxs><GrpRtr>true</GrpRtr>",
            "invalid: pacs.004 returns a whole message",
        ),
        (
            RETURN,
            "<Document",
            "<AppHdr><CpyDplct>COPY</CpyDplct></AppHdr><Document",
            "refused: AppHdr/CpyDplct",
        ),
        (
            RECALL,
            "<Undrlyg>",
            "<Undrlyg><OrgnlGrpInfAndCxl/>",
            "\"OrgnlGrpInfAndCxl\" is not supported",
        ),
        (
            RECALL,
            "<Undrlyg>",
            "<Undrlyg><Undrlyg/>",
            "\"Undrlyg\" is not supported",
        ),
        (
            RECALL,
            "</Assgnmt>",
            "</Assgnmt><CtrlData><NbOfTxs>2</NbOfTxs><CtrlSum>9</CtrlSum></CtrlData>",
            "recall DUPL, recall FRAD",
        ),
        (
            RECALL,
            "</Assgnmt>",
            "</Assgnmt><CtrlData><NbOfTxs>3</NbOfTxs></CtrlData>",
            "invalid: CtrlData, element NbOfTxs",
        ),
        (
            &RECALL.replace(
                "<CxlRsnInf>",
                "<OrgnlIntrBkSttlmAmt Ccy='EUR'>4</OrgnlIntrBkSttlmAmt><CxlRsnInf>",
            ),
            "</Assgnmt>",
            "</Assgnmt><CtrlData><NbOfTxs>2</NbOfTxs><CtrlSum>9</CtrlSum></CtrlData>",
            "invalid: CtrlData, element CtrlSum",
        ),
        (
            RECALL,
            "</FIToFIPmtCxlReq>",
            "<Case><Id>1</Id></Case></FIToFIPmtCxlReq>",
            "second or late Case",
        ),
        (RESOLUTION, "RJCR", "CNCL", "expected RJCR, or a pacs.004"),
    ] {
        assert!(text.contains(original), "{original}");
        let actual = describe_actions(&text.replace(original, replacement));
        assert!(
            actual.contains(expected),
            "expected {expected:?} in {actual:?}"
        );
    }
}
