//! The elements of a payment as its details have them, and as the inbox and the statements deliver them.

use std::collections::BTreeSet;

use heronfield_client::Lineage;
use heronfield_formats::time::{CivilTime, parse_civil_time};
use heronfield_protocol::operation::Fingerprint;

use crate::fingerprints::{COMPOSITE_ELEMENTS, Leaf, hash_leaf, hash_message_id, hash_text};
use crate::inbox::credit_transfer::add_reference;
use crate::inbox::identifiers::Identifiers;
use crate::{RecordedPayment, is_not_provided};

#[derive(Debug, Default)]
pub(super) struct Content {
    /// Whether the details were read. Otherwise the other fields have only what the ledger's record gives.
    pub(super) has_details: bool,
    /// Whether the payment has details that are expired, lost, or encrypted to a secret that this client lacks.
    pub(super) has_unreadable_details: bool,
    pub(super) has_end_to_end_id: bool,
    /// Whether the sender has stated a `ClrSysRef`.
    pub(super) has_clearing_reference: bool,
    /// The sender's identifiers, and those that the credited bank has received.
    pub(super) identifiers: Vec<Fingerprint>,
    /// `CreDtTm` as it was delivered. Without a network's time zone, two banks may read it differently.
    pub(super) created_at: Option<CivilTime>,
    pub(super) leaves: BTreeSet<Leaf>,
    /// The children of the transaction that have any of `leaves`.
    pub(super) element_names: BTreeSet<String>,
}

impl Content {
    pub(super) fn from_payment(recorded: &RecordedPayment) -> Self {
        let details = recorded.get_details();
        let stated = details.map(|details| details.transaction.clone());
        let stated = stated.unwrap_or_default();
        let mut delivered = stated.clone();
        add_reference(&mut delivered, recorded.payment.transfer.reference.as_str());
        let mut content = Self {
            has_details: details.is_some(),
            has_unreadable_details: matches!(recorded.details, Some(Err(_))),
            has_clearing_reference: stated
                .find_text("PmtId/ClrSysRef")
                .is_some_and(|text| !is_not_provided(text)),
            has_end_to_end_id: stated.find_text("PmtId/EndToEndId").is_some(),
            created_at: details.and_then(|details| {
                parse_civil_time(details.header.find_text("CreDtTm")?, None).ok()
            }),
            ..Self::default()
        };
        for child in stated
            .children
            .iter()
            .filter(|child| COMPOSITE_ELEMENTS.contains(&&*child.name))
            .chain(delivered.list_children("RmtInf"))
        {
            let mut texts = Vec::new();
            child.collect_leaves("", &mut texts);
            for (path, value) in &texts {
                if let Some(leaf) = hash_leaf(&child.name, (path.trim_start_matches('/'), value)) {
                    content.leaves.insert(leaf);
                    content.element_names.insert(child.name.to_string());
                }
            }
        }
        for identifiers in [
            Identifiers::read_stated(recorded),
            // A message id of the inbox is compared with `Candidate::record_ids` instead.
            Identifiers::for_payee(recorded, &Lineage::default()),
        ] {
            let texts = [
                ("OrgnlInstrId", &identifiers.instruction_id),
                ("OrgnlEndToEndId", &identifiers.end_to_end_id),
                ("OrgnlTxId", &identifiers.transaction_id),
            ];
            content.identifiers.extend(
                texts
                    .into_iter()
                    .filter_map(|(name, text)| Some(hash_text(name, text.as_ref()?).1)),
            );
            // Release 0.4 delivered a pain.001 as a pacs.008 with the customer's `MsgId`.
            if let Some((id, name)) = &identifiers.message {
                let delivered_name = if name.starts_with("pain") {
                    "pacs.008"
                } else {
                    name
                };
                content
                    .identifiers
                    .extend([name, delivered_name].map(|name| hash_message_id(id, name)));
            }
        }
        content
    }

    /// Returns whether the payment has any value at the path of `leaf`.
    pub(super) fn has_path(&self, leaf: &Leaf) -> bool {
        let first = Leaf {
            value: Fingerprint::default(),
            ..*leaf
        };
        let next = self.leaves.range(first..).next();
        next.is_some_and(|next| next.path == leaf.path)
    }
}
