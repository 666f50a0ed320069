//! The elements that a pacs.002, pacs.004, camt.056 or camt.029 may contain, as in [`crate::schema`].

use crate::schema::Content::{Container, Informational, Money, Repeated, Sequence, Text};
use crate::schema::{
    AGENT, CODE, Children, Content, ORIGINAL_GROUP, PAYMENT_TYPE, SETTLEMENT_INFORMATION,
    SUPPLEMENTARY_DATA,
};

const REASONS: Content = Repeated(&Sequence(&[
    ("Orgtr", Informational),
    ("Rsn", CODE),
    ("AddtlInf", Repeated(&Text)),
]));
const PARTY_OR_AGENT: Content = Content::Choice(&[("Pty", Informational), ("Agt", AGENT)]);
const ASSIGNMENT: Content = Sequence(&[
    ("Id", Text),
    ("Assgnr", PARTY_OR_AGENT),
    ("Assgne", PARTY_OR_AGENT),
    ("CreDtTm", Text),
]);

/// Defines a transaction that has the identifiers of an earlier payment, and further children.
macro_rules! define_transaction {
    ($($child:expr),* $(,)?) => {
        Repeated(&Sequence(&[
            ("OrgnlGrpInf", ORIGINAL_GROUP),
            ("OrgnlInstrId", Text),
            ("OrgnlEndToEndId", Text),
            ("OrgnlTxId", Text),
            ("OrgnlUETR", Text),
            ("OrgnlClrSysRef", Text),
            ("OrgnlIntrBkSttlmAmt", Money),
            ("OrgnlIntrBkSttlmDt", Text),
            ("OrgnlTxRef", Informational),
            ("SplmtryData", SUPPLEMENTARY_DATA),
            $($child),*
        ]))
    };
}

pub(super) const STATUS_MESSAGE: Children = &[
    (
        "GrpHdr",
        Sequence(&[
            ("MsgId", Text),
            ("CreDtTm", Text),
            ("InstgAgt", AGENT),
            ("InstdAgt", AGENT),
            ("OrgnlBizQry", Informational),
        ]),
    ),
    (
        "OrgnlGrpInfAndSts",
        Repeated(&Sequence(&[
            ("OrgnlMsgId", Text),
            ("OrgnlMsgNmId", Text),
            ("OrgnlCreDtTm", Text),
            ("OrgnlNbOfTxs", Text),
            ("OrgnlCtrlSum", Text),
            ("GrpSts", Text),
            ("StsRsnInf", REASONS),
            ("NbOfTxsPerSts", Repeated(&Informational)),
        ])),
    ),
    (
        "TxInfAndSts",
        define_transaction![
            ("StsId", Text),
            ("TxSts", Text),
            ("StsRsnInf", REASONS),
            ("InstgAgt", AGENT),
            ("InstdAgt", AGENT),
            ("ChrgsInf", Repeated(&Informational)),
            ("AccptncDtTm", Text),
            ("PrcgDt", Informational),
            ("FctvIntrBkSttlmDt", Informational),
            ("AcctSvcrRef", Text),
            ("ClrSysRef", Text),
        ],
    ),
    ("SplmtryData", SUPPLEMENTARY_DATA),
];

pub(super) const RETURN_MESSAGE: Children = &[
    (
        "GrpHdr",
        Sequence(&[
            ("MsgId", Text),
            ("CreDtTm", Text),
            ("Authstn", Repeated(&Informational)),
            ("BtchBookg", Text),
            ("NbOfTxs", Text),
            ("CtrlSum", Text),
            ("GrpRtr", Text),
            ("TtlRtrdIntrBkSttlmAmt", Money),
            ("IntrBkSttlmDt", Text),
            ("SttlmInf", SETTLEMENT_INFORMATION),
            ("PmtTpInf", PAYMENT_TYPE),
            ("InstgAgt", AGENT),
            ("InstdAgt", AGENT),
        ]),
    ),
    (
        "OrgnlGrpInf",
        Repeated(&Sequence(&[
            ("OrgnlMsgId", Text),
            ("OrgnlMsgNmId", Text),
            ("OrgnlCreDtTm", Text),
            ("RtrRsnInf", REASONS),
        ])),
    ),
    (
        "TxInf",
        define_transaction![
            ("RtrId", Text),
            ("RtrdIntrBkSttlmAmt", Money),
            ("IntrBkSttlmDt", Text),
            ("RtrRsnInf", REASONS),
            ("InstgAgt", AGENT),
            ("InstdAgt", AGENT),
            ("PmtTpInf", PAYMENT_TYPE),
            ("SttlmPrty", Text),
            ("SttlmTmIndctn", Informational),
            ("RtrdInstdAmt", Money),
            ("XchgRate", Text),
            ("CompstnAmt", Money),
            ("ChrgBr", Text),
            ("ChrgsInf", Repeated(&Informational)),
            ("ClrSysRef", Text),
            ("RtrChain", Informational),
        ],
    ),
    ("SplmtryData", SUPPLEMENTARY_DATA),
];

pub(super) const RECALL_MESSAGE: Children = &[
    ("Assgnmt", ASSIGNMENT),
    ("Case", Repeated(&Informational)),
    (
        "CtrlData",
        Repeated(&Sequence(&[("NbOfTxs", Text), ("CtrlSum", Text)])),
    ),
    ("Undrlyg", Container),
    (
        "TxInf",
        define_transaction![
            ("CxlId", Text),
            ("Case", Informational),
            ("Assgnr", AGENT),
            ("Assgne", AGENT),
            ("CxlRsnInf", REASONS),
        ],
    ),
    ("SplmtryData", SUPPLEMENTARY_DATA),
];

pub(super) const RESOLUTION_MESSAGE: Children = &[
    ("Assgnmt", ASSIGNMENT),
    ("RslvdCase", Repeated(&Informational)),
    ("Sts", Repeated(&Sequence(&[("Conf", Text)]))),
    ("CxlDtls", Container),
    (
        "TxInfAndSts",
        define_transaction![
            ("CxlStsId", Text),
            ("RslvdCase", Informational),
            ("TxCxlSts", Text),
            ("CxlStsRsnInf", REASONS),
            ("RsltnRltdInf", Informational),
            ("Assgnr", PARTY_OR_AGENT),
            ("Assgne", PARTY_OR_AGENT),
        ],
    ),
    ("SplmtryData", SUPPLEMENTARY_DATA),
];
