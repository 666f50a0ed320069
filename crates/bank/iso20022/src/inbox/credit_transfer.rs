//! Builds the pacs.008 or pacs.009 of an incoming payment.

use heronfield_client::Lineage;
use heronfield_formats::time::format_time;
use heronfield_protocol::AccountId;

use super::MessageType;
use super::identifiers::{Identifiers, get_payment_type};
use super::members::{Members, SETTLING_AGENTS};
use crate::SCHEME_NAME;
use crate::details::list_required_children;
use crate::element::Element;
use crate::record_content::RecordedPayment;
use crate::statement::split_reference;

pub(super) fn build_message(
    recorded: &RecordedPayment,
    members: &Members,
    lineage: &Lineage,
) -> Element {
    let (payment, details) = (
        &recorded.payment,
        recorded.get_details().cloned().unwrap_or_default(),
    );
    let is_customer_payment = get_payment_type(recorded) == MessageType::CustomerPayment;
    let mut transaction = details.transaction.with_name("CdtTrfTxInf").without_text();
    let mut header = details.header.with_name("GrpHdr").without_text();
    let identifiers = Identifiers::for_payee(recorded, lineage);
    let mut payment_id = transaction
        .take_child("PmtId")
        .unwrap_or_default()
        .with_name("PmtId")
        .without_text();
    identifiers.replace_identifiers(&mut payment_id, ["InstrId", "EndToEndId", "TxId", "UETR"]);
    transaction.replace_child("PmtId", Some(payment_id));

    let transfer = &payment.transfer;
    let currency = transfer
        .currency
        .expect("the record of an executed payment has its currency");
    transaction.replace_amount("IntrBkSttlmAmt", transfer.amount, currency);
    if header.take_child("TtlIntrBkSttlmAmt").is_some() {
        header.replace_amount("TtlIntrBkSttlmAmt", transfer.amount, currency);
    }
    if header.take_child("CtrlSum").is_some() {
        header.replace_child(
            "CtrlSum",
            Some(Element::from_text(
                "CtrlSum",
                transfer.amount.format_decimal(currency),
            )),
        );
    }
    header.replace_child(
        "MsgId",
        identifiers
            .message
            .map(|(id, _)| Element::from_text("MsgId", id)),
    );
    header.replace_child("NbOfTxs", Some(Element::from_text("NbOfTxs", 1)));
    require_clearing(&mut header);
    let time = Element::from_text("CreDtTm", format_time(recorded.created_at));
    header.children.push(time.into_fallback());

    let bank_ids = [Some(payment.key.debit_bank_id), payment.credit_bank_id];
    for (name, bank_id) in SETTLING_AGENTS
        .into_iter()
        .zip(bank_ids.into_iter().flatten())
    {
        let stated = Vec::from_iter(
            header
                .list_children(name)
                .chain(transaction.list_children(name)),
        );
        if stated.is_empty()
            || !stated
                .iter()
                .all(|agent| agent.is_valid_agent() && members.names_member(agent, bank_id))
        {
            header.replace_child(name, None);
            transaction.replace_child(name, Some(members.build_agent(name, bank_id)));
        }
    }
    remove_false_accounts(
        &mut transaction,
        [transfer.debit_account, transfer.credit_account],
    );
    add_reference(&mut transaction, transfer.reference.as_str());
    transaction
        .children
        .extend(list_required_children(is_customer_payment));
    let root_name = if is_customer_payment {
        "FIToFICstmrCdtTrf"
    } else {
        "FICdtTrf"
    };
    Element::from_children(root_name, [header, transaction])
}

/// Makes `header` state the only settlement method that the ledger has.
pub(super) fn require_clearing(header: &mut Element) {
    if header.find_text("SttlmInf/SttlmMtd") != Some("CLRG") {
        header.replace_child("SttlmInf", None);
    }
    header
        .children
        .push(Element::from_text("SttlmInf/SttlmMtd", "CLRG").into_fallback());
}

/// Removes each account of `transaction` that is marked as another ledger account than its side has.
pub(crate) fn remove_false_accounts(
    transaction: &mut Element,
    [debit_account, credit_account]: [AccountId; 2],
) {
    let sides = [
        ("DbtrAcct", debit_account),
        ("DbtrAgtAcct", debit_account),
        ("CdtrAcct", credit_account),
        ("CdtrAgtAcct", credit_account),
    ];
    for (name, account_id) in sides {
        let is_false = |account: &Element| {
            account
                .find_text("Id/Othr/SchmeNm/Prtry")
                .is_some_and(|scheme| scheme.eq_ignore_ascii_case(SCHEME_NAME))
                && account
                    .find_text("Id/Othr/Id")
                    .and_then(|text| text.parse().ok())
                    != Some(account_id)
        };
        if transaction.list_children(name).any(is_false) {
            transaction.replace_child(name, None);
        }
    }
}

/// Puts the ledger's plain `reference` before the remittance information, unless it is the `EndToEndId`, and
/// splits each line that is too long for the schema.
pub(crate) fn add_reference(transaction: &mut Element, reference: &str) {
    let stated_ids =
        ["PmtId/EndToEndId", "PmtId/EndToEndId[replaced]"].map(|path| transaction.find_text(path));
    let reference =
        Some(reference).filter(|text| !text.is_empty() && !stated_ids.contains(&Some(text)));
    let Some(mut remittance) = transaction
        .take_child("RmtInf")
        .or(reference.map(|_| Element::from_children("RmtInf", [])))
    else {
        return;
    };
    let first_line = reference.map(|text| Element::from_text("Ustrd", text));
    for child in first_line
        .into_iter()
        .chain(std::mem::take(&mut remittance.children))
    {
        match child.name == "Ustrd" && child.children.is_empty() {
            true => remittance
                .children
                .extend(split_reference(&child.text).map(|line| Element::from_text("Ustrd", line))),
            false => remittance.children.push(child),
        }
    }
    transaction.children.insert(0, remittance);
}
