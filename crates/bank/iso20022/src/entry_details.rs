//! Builds the `TxDtls` of a camt.053 or camt.054 entry whose payment has details, or is a return.

use heronfield_client::StatementEntry;
use heronfield_protocol::Currency;
use uuid::Uuid;

use super::SCHEME_NAME;
use super::element::Element;
use super::grammar::conform_with_supplement;
use super::inbox::credit_transfer::{add_reference, remove_false_accounts};
use super::record_content::{RecordContent, RecordedPayment};
use super::xml_writer::is_valid_uetr;

const PARTY_NAMES: [&str; 7] = [
    "InitgPty",
    "Dbtr",
    "DbtrAcct",
    "UltmtDbtr",
    "Cdtr",
    "CdtrAcct",
    "UltmtCdtr",
];
const AGENT_NAMES: [&str; 5] = [
    "DbtrAgt",
    "CdtrAgt",
    "IntrmyAgt1",
    "IntrmyAgt2",
    "IntrmyAgt3",
];
const OTHER_NAMES: [&str; 3] = ["Purp", "RltdRmtInf", "RmtInf"];

/// Returns `None` if the ledger's record is all that is known of `entry`. A return has the references and the parties
/// of its original, in their original roles.
pub(super) fn build_entry_details(
    record_id: u64,
    entry: &StatementEntry,
    currency: Currency,
    content: &RecordContent,
) -> Option<Element> {
    let own = content.payment.as_deref()?;
    let subject = content.get_original().unwrap_or(own);
    let is_return = own.payment.return_reason.is_some();
    if !is_return && own.details.is_none() {
        return None;
    }
    let details = subject
        .get_details()
        .filter(|_| subject.payment.original.is_none());
    let mut stated = details
        .map(|details| details.transaction.clone())
        .unwrap_or_default();
    let (payment, transfer) = (&subject.payment, &subject.payment.transfer);
    remove_false_accounts(
        &mut stated,
        [transfer.debit_account, transfer.credit_account],
    );
    add_reference(&mut stated, transfer.reference.as_str());
    let is_customer_payment =
        details.is_none_or(|details| !details.message_name.starts_with("pacs.009"));
    let copy_children = |names: &[&str]| {
        let children = stated
            .children
            .iter()
            .filter(|child| names.contains(&&*child.name));
        Vec::from_iter(children.map(|child| child.to_party_choice(is_customer_payment)))
    };
    let (mut parties, mut agents) = (copy_children(&PARTY_NAMES), copy_children(&AGENT_NAMES));
    let is_payer = entry.counterparty_account == Some(transfer.credit_account);
    let [account_name, agent_name] = if is_payer {
        ["CdtrAcct", "CdtrAgt"]
    } else {
        ["DbtrAcct", "DbtrAgt"]
    };
    parties.extend(entry.counterparty_account.map(|account_id| {
        let identifier = [
            Element::from_text("Id", account_id),
            Element::from_text("SchmeNm/Prtry", SCHEME_NAME),
        ];
        let children = [
            Element::from_children("Id/Othr", identifier),
            Element::from_text("Ccy", currency),
        ];
        Element::from_children(account_name, children).into_fallback()
    }));
    agents.push(Element::from_member(agent_name, entry.counterparty_bank_id, None).into_fallback());
    agents.push(Element::from_member(
        "InstgAgt",
        payment.key.debit_bank_id,
        None,
    ));
    agents.extend(
        payment
            .credit_bank_id
            .map(|bank_id| Element::from_member("InstdAgt", bank_id, None)),
    );

    let mut children = vec![
        build_references(record_id, entry, own.sequence, subject, &stated),
        Element::from_children("RltdPties", parties),
        Element::from_children("RltdAgts", agents),
    ];
    children.extend(copy_children(&OTHER_NAMES));
    children.extend(
        own.payment
            .return_reason
            .map(|reason| Element::from_text("RtrInf/Rsn/Cd", reason)),
    );
    children.extend(
        content
            .describe_error()
            .map(|reason| Element::from_text("AddtlTxInf", reason)),
    );
    conform_with_supplement(
        &Element::from_children("TxDtls", children),
        "EntryTransaction10",
    )
}

fn build_references(
    record_id: u64,
    entry: &StatementEntry,
    sequence: u64,
    subject: &RecordedPayment,
    stated: &Element,
) -> Element {
    let id = subject.payment.key.id;
    let message_id = subject
        .get_details()
        .and_then(|details| details.header.find_element("MsgId"));
    let copies = ["PmtId/InstrId", "PmtId/EndToEndId"].map(|path| stated.find_element(path));
    let proprietary = [
        (
            "SenderTxId",
            stated.find_text("PmtId/TxId").map(str::to_owned),
        ),
        (
            "CounterpartyAccount",
            entry
                .counterparty_account
                .map(|account_id| account_id.to_string()),
        ),
    ];
    let proprietary = proprietary.into_iter().filter_map(|(name, text)| {
        Some(Element::from_children(
            "Prtry",
            [
                Element::from_text("Tp", name),
                Element::from_text("Ref", text?),
            ],
        ))
    });
    let children = [
        Element::from_text("AcctSvcrRef", record_id),
        Element::from_text("TxId", Uuid::from(entry.id).simple()),
        Element::from_text("ClrSysRef", sequence),
    ];
    let uetr = is_valid_uetr(id).then(|| Element::from_text("UETR", id));
    let copies = copies.into_iter().chain([message_id]).flatten().cloned();
    Element::from_children(
        "Refs",
        children
            .into_iter()
            .chain(uetr)
            .chain(copies)
            .chain(proprietary),
    )
}
