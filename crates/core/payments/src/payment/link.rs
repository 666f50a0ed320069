//! The keys under which the ledger indexes the end of a payment and its return.

use heronfield_primitives::BankId;
use heronfield_primitives::compact::{Compact, implement_compact_enum, implement_compact_struct};

use super::{PaymentEndEvent, PaymentRef, PaymentReturn};
use crate::OperationId;

/// The record to which a [`PaymentLink`] leads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LinkKind {
    /// The end of an offer or a queued transfer.
    End,
    /// The write of the return that has settled.
    Return,
}

implement_compact_enum!(<'a> LinkKind { 0 => End, 1 => Return });

/// Names a later record of a payment. See [`Event::Link`](crate::Event::Link).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PaymentLink {
    /// Which record.
    pub kind: LinkKind,
    /// The payment.
    pub payment: PaymentRef,
    /// The bank that it credits. A false return by another bank therefore has another link.
    pub credit_bank_id: BankId,
}

implement_compact_struct!(<'a> PaymentLink { kind, payment, credit_bank_id });

impl PaymentLink {
    /// The bank under which the indexes keep the id of each link. No member can write under it.
    pub const NAMESPACE: BankId = BankId::OPERATORS;

    /// Returns the id under which the indexes keep the link.
    pub fn derive_id(&self) -> OperationId {
        self.payment
            .derive_id("heronfield/link-id", &self.encode_to_vec())
    }

    /// Returns whether `bank_id` is one of the two banks of the payment.
    pub fn has_party(&self, bank_id: BankId) -> bool {
        [self.payment.key.debit_bank_id, self.credit_bank_id].contains(&bank_id)
    }
}

impl PaymentEndEvent {
    /// Returns the link to this end.
    pub fn get_link(&self) -> PaymentLink {
        PaymentLink {
            kind: LinkKind::End,
            payment: self.get_payment_ref(),
            credit_bank_id: self.offer.credit_bank_id,
        }
    }
}

impl PaymentReturn<'_> {
    /// Returns the link to this return, which `sender_id` sends.
    pub fn get_link(&self, sender_id: BankId) -> PaymentLink {
        PaymentLink {
            kind: LinkKind::Return,
            payment: self.original,
            credit_bank_id: sender_id,
        }
    }
}
