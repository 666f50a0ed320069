//! Builds the messages about an earlier payment: pacs.002, pacs.004, camt.056 and camt.029.

use heronfield_formats::time::format_time;
use heronfield_protocol::{
    BankId, Command, Event, Notice, NoticeKind, PaymentEndEvent, PaymentKey, PaymentReturn,
    ReasonCode,
};

use super::credit_transfer::require_clearing;
use super::identifiers::{Identifiers, format_message_id, get_payment_type};
use super::members::SETTLING_AGENTS;
use super::{MessageType, Source};
use crate::TransactionStatus;
use crate::details::MESSAGE_BLOCKS;
use crate::element::Element;
use crate::expiry::set_expiry_cause;
use crate::record_content::RecordedPayment;

/// The children of `CdtTrfTxInf` that `OrgnlTxRef` repeats. The parties among them are wrapped in a choice.
const ORIGINAL_ELEMENTS: [&str; 12] = [
    "PmtTpInf",
    "RmtInf",
    "UltmtDbtr",
    "Dbtr",
    "DbtrAcct",
    "DbtrAgt",
    "DbtrAgtAcct",
    "CdtrAgt",
    "CdtrAgtAcct",
    "Cdtr",
    "CdtrAcct",
    "UltmtCdtr",
];

#[derive(Clone, Copy)]
pub(super) struct FollowUp<'a> {
    pub(super) source: Source<'a>,
    /// The earlier payment.
    pub(super) key: PaymentKey,
}

impl FollowUp<'_> {
    pub(super) fn build_message(self) -> Option<Element> {
        match &self.source.record.event {
            Event::PaymentEnded(ended) => Some(self.build_status(ended)),
            Event::Write(write) => match &write.command {
                Command::ReturnPayment(payment_return) => {
                    self.build_return(write.bank_id, payment_return)
                }
                Command::SendNotice(notice) => Some(self.build_notice(notice)),
                _ => None,
            },
            _ => None,
        }
    }

    fn build_status(self, ended: &PaymentEndEvent) -> Element {
        let Source {
            record, content, ..
        } = self.source;
        let mut transaction = Element::from_children("TxInfAndSts", []);
        self.describe_original(&mut transaction, content.payment.as_deref());
        let mut status = TransactionStatus::from_state(ended.end.into(), None);
        if let Some(offer) = content.payment.as_ref().filter(|_| status.is_expired) {
            set_expiry_cause(&mut status, offer, ended);
        }
        transaction
            .children
            .push(Element::from_text("TxSts", status.get_status_code()));
        transaction.children.extend(status.get_reason().map(|code| {
            let children = [
                Element::from_text("Rsn/Cd", code),
                Element::from_text("AddtlInf", &status.description),
            ];
            Element::from_children("StsRsnInf", children)
        }));
        transaction.children.push(Element::from_text(
            "AccptncDtTm",
            format_time(record.timestamp),
        ));
        self.name_agents(
            &mut transaction,
            ["InstgAgt", "InstdAgt"],
            [ended.offer.credit_bank_id, ended.offer.bank_id],
        );
        let mut header = Element::from_children("GrpHdr", []);
        self.identify_message(&mut header, "MsgId", MessageType::Status);
        Element::from_children("FIToFIPmtStsRpt", [header, transaction])
    }

    fn build_return(
        self,
        sender_id: BankId,
        payment_return: &PaymentReturn<'_>,
    ) -> Option<Element> {
        let (mut header, mut blocks) = self.split_header("GrpHdr", "MsgId", MessageType::Return);
        let mut transaction =
            self.start_transaction("TxInf", "RtrRsnInf", payment_return.reason, &mut blocks);
        let transfer = &payment_return.transfer;
        transaction.replace_amount("RtrdIntrBkSttlmAmt", transfer.amount, transfer.currency?);
        self.name_agents(
            &mut transaction,
            ["InstgAgt", "InstdAgt"],
            [sender_id, self.key.debit_bank_id],
        );
        let return_id = uuid::Uuid::from(
            payment_return
                .original
                .derive_return_id(payment_return.attempt),
        );
        transaction
            .children
            .push(Element::from_text("RtrId", return_id.simple()).into_fallback());
        header.replace_child("NbOfTxs", Some(Element::from_text("NbOfTxs", 1)));
        require_clearing(&mut header);
        let bank_ids = [sender_id, self.key.debit_bank_id];
        for (name, bank_id) in SETTLING_AGENTS.into_iter().zip(bank_ids) {
            if !header
                .list_children(name)
                .all(|agent| self.source.members.names_member(agent, bank_id))
            {
                header.replace_child(name, None);
            }
        }
        blocks.extend([header, transaction]);
        Some(Element::from_children("PmtRtr", blocks))
    }

    fn build_notice(self, notice: &Notice) -> Element {
        let (message_type, name, reason_name) = match notice.kind {
            NoticeKind::Recall => (MessageType::Recall, "TxInf", "CxlRsnInf"),
            NoticeKind::RecallRefused => {
                (MessageType::RecallRefusal, "TxInfAndSts", "CxlStsRsnInf")
            }
        };
        let (mut assignment, mut blocks) = self.split_header("Assgnmt", "Id", message_type);
        let mut transaction = self.start_transaction(name, reason_name, notice.reason, &mut blocks);
        for (name, bank_id) in ["Assgnr", "Assgne"]
            .into_iter()
            .zip(notice.get_sender_and_receiver())
        {
            let agent = self.source.members.build_agent("Agt", bank_id);
            assignment.replace_child(name, Some(Element::from_children(name, [agent])));
            transaction.replace_child(name, None);
        }
        blocks.push(assignment);
        if notice.kind == NoticeKind::Recall {
            blocks.push(Element::from_children("Undrlyg", [transaction]));
            return Element::from_children("FIToFIPmtCxlReq", blocks);
        }
        transaction.replace_child("TxCxlSts", Some(Element::from_text("TxCxlSts", "RJCR")));
        blocks.push(Element::from_children("CxlDtls", [transaction]));
        let mut root = Element::from_children("RsltnOfInvstgtn", blocks);
        root.replace_child("Sts", Some(Element::from_text("Sts/Conf", "RJCR")));
        root
    }

    /// Returns the header that the sender has stated, if any, and the other blocks before its transactions.
    fn split_header(
        self,
        name: &'static str,
        id_name: &'static str,
        message_type: MessageType,
    ) -> (Element, Vec<Element>) {
        let stated = self
            .source
            .content
            .get_details()
            .map(|details| details.header.clone());
        let mut header = stated.unwrap_or_default().with_name(name).without_text();
        let blocks = header
            .children
            .extract_if(.., |child| MESSAGE_BLOCKS.contains(&&*child.name));
        let blocks = Vec::from_iter(blocks.map(Element::without_text));
        self.identify_message(&mut header, id_name, message_type);
        (header, blocks)
    }

    /// Returns the transaction that the sender has stated, if any, with the original payment and the ledger's `reason`.
    /// Without reasons of its own, it takes those among the message's `blocks`.
    fn start_transaction(
        self,
        name: &'static str,
        reason_name: &'static str,
        reason: ReasonCode,
        blocks: &mut [Element],
    ) -> Element {
        let content = self.source.content;
        let stated = content
            .get_details()
            .map(|details| details.transaction.clone());
        let mut transaction = stated.unwrap_or_default().with_name(name).without_text();
        if transaction.find_element(reason_name).is_none() {
            for block in blocks {
                transaction.children.extend(
                    block
                        .children
                        .extract_if(.., |child| child.name == reason_name),
                );
            }
        }
        let original = content.get_original();
        self.describe_original(&mut transaction, original);
        match original
            .map(|original| &original.payment.transfer)
            .and_then(|transfer| Some((transfer.amount, transfer.currency?)))
        {
            Some((amount, currency)) => {
                transaction.replace_amount("OrgnlIntrBkSttlmAmt", amount, currency)
            }
            None => transaction.replace_child("OrgnlIntrBkSttlmAmt", None),
        }
        let stated_reason = transaction
            .find_element(reason_name)
            .and_then(|entry| entry.find_text("Rsn/Cd"));
        if stated_reason != Some(reason.as_str()) {
            transaction.children.insert(
                0,
                Element::from_children(reason_name, [Element::from_text("Rsn/Cd", reason)]),
            );
        }
        transaction
    }

    /// Names the original as this bank knows it. Its parties are those of its own details, whatever the sender states.
    fn describe_original(self, transaction: &mut Element, original: Option<&RecordedPayment>) {
        let identifiers = match original {
            Some(original) if self.key.debit_bank_id == self.source.own_bank_id => {
                let identifiers = Identifiers::for_payer(original);
                identifiers.keep_replaced(original, transaction);
                identifiers
            }
            Some(original) => Identifiers::for_payee(original, self.source.lineage),
            None => Identifiers::from_key(self.key),
        };
        identifiers.name_original(transaction);
        transaction.replace_child("OrgnlTxRef", original.and_then(build_original_terms));
    }

    fn name_agents(
        self,
        transaction: &mut Element,
        names: [&'static str; 2],
        bank_ids: [BankId; 2],
    ) {
        for (name, bank_id) in names.into_iter().zip(bank_ids) {
            transaction.replace_child(name, Some(self.source.members.build_agent(name, bank_id)));
        }
    }

    /// Gives `header` an id and a time that are the same in each read of the inbox.
    fn identify_message(
        self,
        header: &mut Element,
        id_name: &'static str,
        message_type: MessageType,
    ) {
        let id = format_message_id(self.source.get_record_id(), message_type);
        header.replace_child(id_name, Some(Element::from_text(id_name, id)));
        let time = Element::from_text("CreDtTm", format_time(self.source.record.timestamp));
        header.children.push(time.into_fallback());
    }
}

fn build_original_terms(original: &RecordedPayment) -> Option<Element> {
    let transfer = &original.payment.transfer;
    let is_customer_payment = get_payment_type(original) == MessageType::CustomerPayment;
    let stated = original
        .get_details()
        .into_iter()
        .flat_map(|details| &details.transaction.children);
    let copies = stated.filter(|child| ORIGINAL_ELEMENTS.contains(&&*child.name));
    let amount = Element::from_amount("IntrBkSttlmAmt", transfer.amount, transfer.currency?);
    let mut terms = Element::from_children(
        "OrgnlTxRef",
        copies
            .map(|child| child.to_party_choice(is_customer_payment))
            .chain([amount]),
    );
    super::credit_transfer::remove_false_accounts(
        &mut terms,
        [transfer.debit_account, transfer.credit_account],
    );
    Some(terms)
}
