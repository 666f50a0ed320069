//! The identifiers by which each of its banks knows a payment.

use heronfield_client::Lineage;
use heronfield_formats::identity::{derive_end_to_end_id, derive_id};
use heronfield_formats::time::format_time;
use heronfield_protocol::{OperationId, PaymentKey};
use uuid::Uuid;

use super::MessageType;
use crate::NOT_PROVIDED;
use crate::element::Element;
use crate::record_content::RecordedPayment;
use crate::shared_ids::list_agent_ids;
use crate::xml_writer::{MAX_IDENTIFIER_LENGTH, is_valid_uetr};

/// The id of a message that the record with `record_id` causes.
pub(crate) fn format_message_id(record_id: u64, message_type: MessageType) -> String {
    format!("HF-{record_id}-{}", message_type.as_str())
}

/// Returns the record id in a result of [`format_message_id`].
pub(crate) fn parse_record_id(message_id: &str) -> Option<u64> {
    let (record_id, message_type) = message_id.strip_prefix("HF-")?.split_once('-')?;
    message_type.parse::<MessageType>().ok()?;
    record_id.parse().ok()
}

pub(crate) fn get_payment_type(recorded: &RecordedPayment) -> MessageType {
    let is_customer_payment = match recorded.get_details() {
        Some(details) => !details.message_name.starts_with("pacs.009"),
        None => recorded
            .origin
            .is_none_or(|origin| origin.is_customer_payment),
    };
    match is_customer_payment {
        true => MessageType::CustomerPayment,
        false => MessageType::InstitutionPayment,
    }
}

#[derive(Default)]
pub(crate) struct Identifiers {
    /// `MsgId` and the name of the message.
    pub(crate) message: Option<(String, String)>,
    created_at: Option<Element>,
    pub(crate) instruction_id: Option<String>,
    pub(crate) end_to_end_id: Option<String>,
    pub(crate) transaction_id: Option<String>,
    pub(super) uetr: Option<OperationId>,
}

impl Identifiers {
    /// For a payment of which only `key` is known.
    pub(super) fn from_key(key: PaymentKey) -> Self {
        Self::default().with_id(key.id)
    }

    /// Returns what the message of the paying bank has stated. A message that repeats them names the payment.
    pub(super) fn for_payer(recorded: &RecordedPayment) -> Self {
        let mut identifiers = Self::read_stated(recorded);
        identifiers.message.take_if(|(id, _)| !fits_schema(id));
        identifiers.remove_unfit_texts();
        let (id, derived_id) = (recorded.payment.key.id, identifiers.derive_id());
        // The bank needs its own `TxId`, and `OrgnlTxRef` has the debtor agent that selects the payment.
        let debtor_agent = recorded.origin.and_then(|origin| origin.debtor_agent);
        let mut ids = derived_id
            .into_iter()
            .flat_map(|id| list_agent_ids(id, debtor_agent).chain([id]));
        match ids.any(|other| other == id) {
            true => identifiers,
            false => identifiers.with_id(id),
        }
    }

    /// Returns what the inbox of the credited bank has. An answer that repeats them derives the payment's id.
    pub(crate) fn for_payee(recorded: &RecordedPayment, lineage: &Lineage) -> Self {
        let (mut identifiers, message_type) =
            (Self::read_stated(recorded), get_payment_type(recorded));
        // A bank drops a message whose id it has seen. The payments of a batch arrive one by one, and the id of a
        // pain.001 is unique only for its customer.
        let is_single = recorded.get_details().is_some_and(|details| {
            details.header.find_text("NbOfTxs") == Some("1")
                && !details.message_name.starts_with("pain.001")
        });
        let stated_id = identifiers
            .message
            .take()
            .map(|(id, _)| id)
            .filter(|id| is_single && fits_schema(id));
        let message_id = stated_id.unwrap_or_else(|| {
            format_message_id(
                lineage.build_record_id(recorded.payment.record_index),
                message_type,
            )
        });
        identifiers.remove_unfit_texts();
        identifiers
            .end_to_end_id
            .get_or_insert_with(|| NOT_PROVIDED.into());
        identifiers.message = Some((message_id, message_type.get_message_name().into()));
        match recorded.payment.key.id {
            id if Some(id) == identifiers.derive_id() => identifiers,
            id => identifiers.with_id(id),
        }
    }

    fn remove_unfit_texts(&mut self) {
        for text in [
            &mut self.instruction_id,
            &mut self.end_to_end_id,
            &mut self.transaction_id,
        ] {
            text.take_if(|text| !fits_schema(text));
        }
    }

    fn derive_id(&self) -> Option<OperationId> {
        let texts = self.message.as_ref().zip(self.end_to_end_id.as_ref());
        self.uetr
            .or(self.transaction_id.as_deref().map(derive_id))
            .or(texts.map(|((message_id, _), text)| derive_end_to_end_id(message_id, text)))
    }

    pub(crate) fn read_stated(recorded: &RecordedPayment) -> Self {
        let Some(details) = recorded.get_details() else {
            return Self::default();
        };
        let find_text = |path| details.transaction.find_text(path).map(str::to_owned);
        let message_id = details.header.find_text("MsgId");
        Self {
            message: message_id.map(|id| (id.into(), details.message_name.clone())),
            created_at: Some(Element::from_text(
                "OrgnlCreDtTm",
                format_time(recorded.created_at),
            )),
            instruction_id: find_text("PmtId/InstrId"),
            end_to_end_id: find_text("PmtId/EndToEndId"),
            transaction_id: find_text("PmtId/TxId"),
            uetr: find_text("PmtId/UETR")
                .and_then(|text| text.parse().ok())
                .filter(|&id| is_valid_uetr(id)),
        }
    }

    fn with_id(self, id: OperationId) -> Self {
        match is_valid_uetr(id) {
            true => Self {
                uetr: Some(id),
                ..self
            },
            false => Self {
                uetr: None,
                transaction_id: Some(Uuid::from(id).simple().to_string()),
                ..self
            },
        }
    }

    /// Makes `parent` have exactly these identifiers, under `names` in the order of the fields.
    pub(super) fn replace_identifiers(&self, parent: &mut Element, names: [&'static str; 4]) {
        let uetr = self.uetr.map(|uetr| uetr.to_string());
        let texts = [
            &self.instruction_id,
            &self.end_to_end_id,
            &self.transaction_id,
            &uetr,
        ];
        for (name, text) in names.into_iter().zip(texts) {
            parent.replace_child(
                name,
                text.as_ref().map(|text| Element::from_text(name, text)),
            );
        }
    }

    /// Adds to `transaction` each identifier that the sender of `recorded` has stated and that these lack, under a
    /// name that ends in the supplement.
    pub(super) fn keep_replaced(&self, recorded: &RecordedPayment, transaction: &mut Element) {
        let Some(details) = recorded.get_details() else {
            return;
        };
        let uetr = self.uetr.map(|uetr| uetr.to_string());
        let find_text = |path| details.transaction.find_text(path);
        let elements = [
            (
                "OrgnlMsgId[stated]",
                details.header.find_text("MsgId"),
                self.message.as_ref().map(|message| &message.0),
            ),
            (
                "OrgnlInstrId[stated]",
                find_text("PmtId/InstrId"),
                self.instruction_id.as_ref(),
            ),
            (
                "OrgnlEndToEndId[stated]",
                find_text("PmtId/EndToEndId"),
                self.end_to_end_id.as_ref(),
            ),
            (
                "OrgnlTxId[stated]",
                find_text("PmtId/TxId"),
                self.transaction_id.as_ref(),
            ),
            ("OrgnlUETR[stated]", find_text("PmtId/UETR"), uetr.as_ref()),
        ];
        for (name, stated, delivered) in elements {
            let replaced = stated.filter(|&text| delivered.is_none_or(|other| other != text));
            transaction
                .children
                .extend(replaced.map(|text| Element::from_text(name, text)));
        }
    }

    /// Makes the transaction of a message about this payment name it.
    pub(super) fn name_original(&self, transaction: &mut Element) {
        let group = self.message.as_ref().map(|(id, name)| {
            let children = [
                Element::from_text("OrgnlMsgId", id),
                Element::from_text("OrgnlMsgNmId", name),
            ];
            Element::from_children(
                "OrgnlGrpInf",
                children.into_iter().chain(self.created_at.clone()),
            )
        });
        transaction.replace_child("OrgnlGrpInf", group);
        self.replace_identifiers(
            transaction,
            ["OrgnlInstrId", "OrgnlEndToEndId", "OrgnlTxId", "OrgnlUETR"],
        );
    }
}

fn fits_schema(identifier: &str) -> bool {
    identifier.chars().count() <= MAX_IDENTIFIER_LENGTH && !identifier.contains(char::is_control)
}
