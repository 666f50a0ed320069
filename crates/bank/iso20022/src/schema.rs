//! The elements that a message may contain: the union of the schemas' versions, in any order.
//!
//! Every listed element is either interpreted or known not to change whether, when, to whom or how
//! much money moves. A payment with an element that is not listed is refused.

/// What an element may contain.
#[derive(Clone, Copy)]
pub(super) enum Content {
    Text,
    /// Text with the attribute `Ccy`.
    Money,
    /// Each of these children at most once. There are at most 128.
    Sequence(Children),
    /// At most one of these children.
    Choice(Children),
    /// Anything but another message. No descendant can change the settlement.
    Informational,
    /// The element may appear more than once.
    Repeated(&'static Content),
    /// A child of a message's root whose children count as children of that root.
    Container,
}

pub(super) type Children = &'static [(&'static str, Content)];

use Content::{Choice, Informational, Money, Repeated, Sequence, Text};

/// The supported message roots, and the message name to report if the namespace gives none.
pub(super) const MESSAGE_ROOTS: [(&str, &str); 12] = [
    ("FIToFICstmrCdtTrf", "pacs.008.001.08"),
    ("FICdtTrf", "pacs.009.001.08"),
    ("FinInstnCdtTrf", "pacs.009.001.02"),
    ("CstmrCdtTrfInitn", "pain.001.001.09"),
    ("pacs.008.001.01", "pacs.008.001.01"),
    ("pacs.009.001.01", "pacs.009.001.01"),
    ("pain.001.001.02", "pain.001.001.02"),
    ("FIToFIPmtStsReq", "pacs.028.001.03"),
    ("FIToFIPmtStsRpt", "pacs.002.001.10"),
    ("PmtRtr", "pacs.004.001.09"),
    ("FIToFIPmtCxlReq", "camt.056.001.08"),
    ("RsltnOfInvstgtn", "camt.029.001.09"),
];

/// Returns whether `name` is a direct child of the root in some payment or cash management message.
/// This detects a message whatever its root and namespace are.
pub(super) fn is_message_part(name: &str) -> bool {
    matches!(
        name,
        "GrpHdr"
            | "MsgHdr"
            | "Assgnmt"
            | "CdtTrfTxInf"
            | "DrctDbtTxInf"
            | "PmtInf"
            | "TxInf"
            | "TxInfAndSts"
    )
}

pub(super) const CODE: Content = Choice(&[("Cd", Text), ("Prtry", Text)]);
const GENERIC_ID: Content = Sequence(&[("Id", Text), ("SchmeNm", CODE), ("Issr", Text)]);
const INSTRUCTIONS: Content = Repeated(&Sequence(&[("Cd", Text), ("InstrInf", Text)]));

const INSTITUTION: Content = Sequence(&[
    ("BICFI", Text),
    ("BIC", Text),
    (
        "ClrSysMmbId",
        Sequence(&[("ClrSysId", CODE), ("MmbId", Text)]),
    ),
    ("LEI", Text),
    ("Nm", Text),
    ("PstlAdr", Informational),
    ("Othr", GENERIC_ID),
]);

pub(super) const AGENT: Content =
    Sequence(&[("FinInstnId", INSTITUTION), ("BrnchId", Informational)]);

/// A customer in pacs.008, a financial institution in pacs.009.
const PARTY: Content = Sequence(&[
    ("FinInstnId", INSTITUTION),
    ("BrnchId", Informational),
    ("Nm", Text),
    ("PstlAdr", Informational),
    ("Id", Informational),
    ("CtryOfRes", Text),
    ("CtctDtls", Informational),
]);

const ACCOUNT: Content = Sequence(&[
    ("Id", Choice(&[("IBAN", Text), ("Othr", GENERIC_ID)])),
    ("Tp", CODE),
    ("Ccy", Text),
    ("Nm", Text),
    ("Prxy", Informational),
]);

pub(super) const PAYMENT_TYPE: Content = Sequence(&[
    ("InstrPrty", Text),
    ("ClrChanl", Text),
    ("SvcLvl", Repeated(&CODE)),
    ("LclInstrm", CODE),
    ("CtgyPurp", CODE),
]);

pub(super) const SETTLEMENT_INFORMATION: Content = Sequence(&[
    ("SttlmMtd", Text),
    ("SttlmAcct", ACCOUNT),
    ("ClrSys", CODE),
    ("InstgRmbrsmntAgt", AGENT),
    ("InstgRmbrsmntAgtAcct", ACCOUNT),
    ("InstdRmbrsmntAgt", AGENT),
    ("InstdRmbrsmntAgtAcct", ACCOUNT),
    ("ThrdRmbrsmntAgt", AGENT),
    ("ThrdRmbrsmntAgtAcct", ACCOUNT),
]);

pub(super) const GROUP_HEADER: Content = Sequence(&[
    ("MsgId", Text),
    ("CreDtTm", Text),
    ("XpryDtTm", Text),
    ("NbOfTxs", Text),
    ("CtrlSum", Text),
    ("TtlIntrBkSttlmAmt", Money),
    ("IntrBkSttlmDt", Text),
    ("SttlmInf", SETTLEMENT_INFORMATION),
    ("PmtTpInf", PAYMENT_TYPE),
    ("InstgAgt", AGENT),
    ("InstdAgt", AGENT),
    // Selects the layout of a statement, not atomicity.
    ("BtchBookg", Text),
]);

const PAYMENT_ID: Content = Sequence(&[
    ("InstrId", Text),
    ("EndToEndId", Text),
    ("TxId", Text),
    ("UETR", Text),
    ("ClrSysRef", Text),
]);

const TIME_REQUEST: Content = Sequence(&[
    ("FrTm", Text),
    ("TillTm", Text),
    ("CLSTm", Text),
    ("RjctTm", Text),
]);

pub(super) const CREDIT_TRANSFER: Content = Sequence(&[
    ("PmtId", PAYMENT_ID),
    ("PmtTpInf", PAYMENT_TYPE),
    ("IntrBkSttlmAmt", Money),
    ("IntrBkSttlmDt", Text),
    ("SttlmTmReq", TIME_REQUEST),
    ("XpryDtTm", Text),
    (
        "AddtlDtTm",
        Sequence(&[
            ("AccptncDtTm", Text),
            ("PoolgAdjstmntDt", Text),
            ("XpryDtTm", Text),
        ]),
    ),
    ("InstgAgt", AGENT),
    ("InstdAgt", AGENT),
    ("IntrmyAgt1", AGENT),
    ("IntrmyAgt1Acct", ACCOUNT),
    ("Dbtr", PARTY),
    ("DbtrAcct", ACCOUNT),
    ("DbtrAgt", AGENT),
    ("DbtrAgtAcct", ACCOUNT),
    ("CdtrAgt", AGENT),
    ("CdtrAgtAcct", ACCOUNT),
    ("Cdtr", PARTY),
    ("CdtrAcct", ACCOUNT),
    ("InstrForCdtrAgt", INSTRUCTIONS),
    ("InstrForNxtAgt", INSTRUCTIONS),
    (
        "RmtInf",
        Sequence(&[
            ("Ustrd", Repeated(&Text)),
            ("Strd", Repeated(&Informational)),
        ]),
    ),
    // The ledger has no queue to prioritize.
    ("SttlmPrty", Text),
    // These describe how the sender computed `IntrBkSttlmAmt`.
    ("InstdAmt", Money),
    ("XchgRate", Text),
    ("AgrdRate", Informational),
    ("ChrgBr", Text),
    ("ChrgsInf", Repeated(&Informational)),
    // These describe earlier and later legs of the payment.
    (
        "SttlmTmIndctn",
        Sequence(&[("DbtDtTm", Text), ("CdtDtTm", Text)]),
    ),
    ("AccptncDtTm", Text),
    ("PoolgAdjstmntDt", Text),
    ("PrvsInstgAgt", AGENT),
    ("PrvsInstgAgtAcct", ACCOUNT),
    ("PrvsInstgAgt1", AGENT),
    ("PrvsInstgAgt1Acct", ACCOUNT),
    ("PrvsInstgAgt2", AGENT),
    ("PrvsInstgAgt2Acct", ACCOUNT),
    ("PrvsInstgAgt3", AGENT),
    ("PrvsInstgAgt3Acct", ACCOUNT),
    ("IntrmyAgt2", AGENT),
    ("IntrmyAgt2Acct", ACCOUNT),
    ("IntrmyAgt3", AGENT),
    ("IntrmyAgt3Acct", ACCOUNT),
    ("UltmtDbtr", PARTY),
    ("InitgPty", PARTY),
    ("UltmtCdtr", PARTY),
    ("UndrlygCstmrCdtTrf", Informational),
    ("UndrlygFICdtTrf", Informational),
    // The other choice, `ILPV4`, makes the payment conditional.
    ("PmtSgntr", Choice(&[("Sgntr", Text)])),
    // These describe why the payment is made.
    ("Purp", CODE),
    ("MndtRltdInf", Informational),
    ("RgltryRptg", Repeated(&Informational)),
    ("Tax", Informational),
    ("UndrlygAllcn", Repeated(&Informational)),
    ("RltdRmtInf", Repeated(&Informational)),
    ("SplmtryData", SUPPLEMENTARY_DATA),
]);

pub(super) const SUPPLEMENTARY_DATA: Content =
    Repeated(&Sequence(&[("PlcAndNm", Text), ("Envlp", Informational)]));

/// The children of the root of pacs.008 and pacs.009.
pub(super) const PAYMENT_MESSAGE: Children = &[
    ("GrpHdr", GROUP_HEADER),
    ("CdtTrfTxInf", Repeated(&CREDIT_TRANSFER)),
    ("SplmtryData", SUPPLEMENTARY_DATA),
];

pub(super) const ORIGINAL_GROUP: Content = Sequence(&[
    ("OrgnlMsgId", Text),
    ("OrgnlMsgNmId", Text),
    ("OrgnlCreDtTm", Text),
    ("OrgnlNbOfTxs", Text),
    ("OrgnlCtrlSum", Text),
]);

const STATUS_REQUEST: Content = Sequence(&[
    ("StsReqId", Text),
    ("OrgnlGrpInf", ORIGINAL_GROUP),
    ("OrgnlInstrId", Text),
    ("OrgnlEndToEndId", Text),
    ("OrgnlTxId", Text),
    ("OrgnlUETR", Text),
    ("AccptncDtTm", Text),
    ("ClrSysRef", Text),
    ("InstgAgt", AGENT),
    ("InstdAgt", AGENT),
    ("OrgnlTxRef", Informational),
    ("SplmtryData", SUPPLEMENTARY_DATA),
]);

/// The children of the root of pacs.028.
pub(super) const STATUS_REQUEST_MESSAGE: Children = &[
    ("GrpHdr", GROUP_HEADER),
    ("OrgnlGrpInf", Repeated(&ORIGINAL_GROUP)),
    ("TxInf", Repeated(&STATUS_REQUEST)),
    ("SplmtryData", SUPPLEMENTARY_DATA),
];

/// Returns whether `name` is an interpreted child of [`APPLICATION_HEADER`].
pub(super) fn is_header_term(name: &str) -> bool {
    matches!(
        name,
        "MsgDefIdr" | "MsgName" | "BizSvc" | "BizPrcgDt" | "CpyDplct"
    )
}

/// The content of `AppHdr` (head.001).
pub(super) const APPLICATION_HEADER: Content = Sequence(&[
    ("MsgDefIdr", Text),
    ("BizSvc", Text),
    ("BizPrcgDt", Text),
    ("CpyDplct", Text),
    // The id detects a duplicate, whether it is flagged or not.
    ("PssblDplct", Text),
    // These describe the transport. `Rltd` is the header of another message.
    ("CharSet", Text),
    ("Fr", Informational),
    ("To", Informational),
    ("BizMsgIdr", Text),
    ("MktPrctc", Informational),
    ("CreDt", Text),
    ("Prty", Text),
    ("Sgntr", Informational),
    ("Rltd", Repeated(&Informational)),
    // The header that Swift used before head.001.
    ("MsgName", Text),
    ("SvcName", Text),
    ("From", Informational),
    ("MsgRef", Text),
    ("CrDate", Text),
    ("Dup", Informational),
]);
