//! Compares all that a message states about an earlier payment with one candidate.

use std::time::Duration;

use heronfield_client::get_record_index;
use heronfield_protocol::operation::Fingerprint;
use heronfield_protocol::payment::OFFER_TIMEOUTS_US;
use heronfield_protocol::{Timestamp, WriteKind};
use uuid::Uuid;

use super::{Candidate, Rival};
use crate::directory::BankDirectory;
use crate::document::{MessageIdentity, References};
use crate::fingerprints::{
    ElementKind, StatedElement, get_element_fingerprints, hash_amount, hash_creation_time,
    hash_message_id, hash_settled_amount, hash_settlement_date, hash_text,
};
use crate::inbox::identifiers::parse_record_id;
use crate::incoming::find_member;
use crate::origin::Origin;
use crate::terms::{MICROSECONDS_PER_SECOND, is_message_type};
use crate::{OriginalTerms, is_not_provided};

const PAYMENT_MESSAGE_TYPES: [&str; 3] = ["pacs.008", "pacs.009", "pain.001"];

/// Each variant but the first has the name of the element that has decided.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Comparison<'a> {
    Confirmed,
    /// The payment is not known to have this element, nor another value of it.
    Unverifiable(&'a str),
    Contradicted(&'a str),
}

impl<'a> Comparison<'a> {
    fn from_match(name: &'a str, is_match: bool) -> Self {
        match is_match {
            true => Self::Confirmed,
            false => Self::Contradicted(name),
        }
    }

    fn get_severity(&self) -> u8 {
        match self {
            Self::Confirmed => 0,
            Self::Unverifiable(_) => 1,
            Self::Contradicted(_) => 2,
        }
    }

    fn select_worse(self, other: Self) -> Self {
        std::cmp::max_by_key(other, self, Self::get_severity)
    }
}

/// What one transaction states about an earlier payment. `NOTPROVIDED` states nothing.
#[derive(Clone, Copy)]
pub(crate) struct Naming<'a> {
    pub(crate) references: &'a References,
    pub(crate) terms: &'a OriginalTerms,
    pub(crate) directory: &'a BankDirectory,
}

fn filter_provided(text: &Option<Box<str>>) -> Option<&str> {
    text.as_deref().filter(|text| !is_not_provided(text))
}

impl<'a> Naming<'a> {
    fn get_message(&self) -> Option<&'a MessageIdentity> {
        let message = self.references.message.as_deref();
        message.filter(|message| !self.is_recall(message))
    }

    fn is_recall(&self, message: &MessageIdentity) -> bool {
        self.terms.may_name_recall && is_message_type(&message.name, "camt.056")
    }

    /// Returns the record id of the camt.056 that is stated instead of the payment's message, if the inbox has assigned its id.
    pub(super) fn get_recall_record_id(&self) -> Option<u64> {
        let message = self.references.message.as_deref();
        parse_record_id(&message.filter(|message| self.is_recall(message))?.id)
    }

    pub(crate) fn get_message_id(&self) -> Option<&'a str> {
        Some(&*self.get_message()?.id).filter(|id| !is_not_provided(id))
    }

    /// Returns whether the message states the payment's id itself. Several payments may have one text id.
    fn has_uuid(&self) -> bool {
        let transaction_id = self.references.transaction_id.as_deref();
        self.references.uetr.is_some()
            || transaction_id.is_some_and(|text| Uuid::try_parse(text).is_ok())
    }

    /// Under a text id, `NOTPROVIDED` may be all that tells two payments apart.
    pub(crate) fn get_end_to_end_id(&self) -> Option<&'a str> {
        match self.has_uuid() {
            true => filter_provided(&self.references.end_to_end_id),
            false => self.references.end_to_end_id.as_deref(),
        }
    }

    fn list_identifiers(&self) -> impl Iterator<Item = (&'static str, &'a str)> {
        let texts = [
            (
                "OrgnlInstrId",
                filter_provided(&self.references.instruction_id),
            ),
            ("OrgnlEndToEndId", self.get_end_to_end_id()),
            (
                "OrgnlTxId",
                filter_provided(&self.references.transaction_id),
            ),
        ];
        texts
            .into_iter()
            .filter_map(|(name, text)| Some((name, text?)))
    }

    /// Returns the messages of which the payment must be in one, if there are any.
    fn list_messages(&self) -> impl Iterator<Item = &'a MessageIdentity> + Clone {
        let listed = self
            .terms
            .messages
            .iter()
            .flat_map(|messages| messages.iter());
        self.get_message()
            .into_iter()
            .chain(listed.map(|message| &**message))
    }

    pub(crate) fn compare_payment(&self, candidate: &Candidate) -> Comparison<'a> {
        let first = get_element_fingerprints(&candidate.write);
        let comparison = self.compare_with_message(candidate, first);
        match &candidate.repeat_fingerprints {
            Some(repeat) => std::cmp::min_by_key(
                self.compare_with_message(candidate, repeat),
                comparison,
                Comparison::get_severity,
            ),
            None => comparison,
        }
    }

    /// Returns whether the first message of `candidate` has the stated elements and date.
    pub(crate) fn names_first_message(&self, candidate: &Candidate) -> bool {
        let stored = get_element_fingerprints(&candidate.write);
        !matches!(
            self.compare_with_message(candidate, stored),
            Comparison::Contradicted(_)
        ) && self.compare_messages(candidate, stored, false) == Comparison::Confirmed
    }

    /// `stored` has the fingerprints of the payment in one message. It is empty unless that was of ISO 20022.
    fn compare_with_message(
        &self,
        candidate: &Candidate,
        stored: &[Fingerprint],
    ) -> Comparison<'a> {
        let identifiers = self
            .list_identifiers()
            .map(|(name, text)| self.compare_identifier(name, text, candidate, stored));
        let elements = self.terms.elements.iter();
        let first = [
            Comparison::from_match("IntrBkSttlmAmt", self.has_amount(candidate)),
            self.compare_messages(candidate, stored, candidate.allows_other_date),
            Comparison::from_match(
                "OrgnlGrpInf",
                self.get_recall_record_id()
                    .is_none_or(|record_id| candidate.has_record_id(record_id)),
            ),
        ];
        first
            .into_iter()
            .chain(identifiers)
            .chain(elements.map(|element| self.compare_element(element, candidate, stored)))
            .fold(Comparison::Confirmed, Comparison::select_worse)
    }

    /// Returns whether the details or the end of `candidate` could change the comparison.
    pub(crate) fn needs_evidence(&self, candidate: &Candidate) -> bool {
        self.has_amount(candidate) && self.compare_payment(candidate) != Comparison::Confirmed
    }

    /// Returns whether the message states a message id that the inbox has assigned.
    pub(super) fn has_record_id(&self) -> bool {
        self.get_recall_record_id().is_some()
            || self
                .list_messages()
                .any(|message| parse_record_id(&message.id).is_some())
    }

    fn has_amount(&self, candidate: &Candidate) -> bool {
        let transfer = candidate.write.transfer.as_ref();
        transfer.is_none_or(|transfer| self.terms.has_amount(transfer))
    }

    fn compare_messages(
        &self,
        candidate: &Candidate,
        stored: &[Fingerprint],
        allows_other_date: bool,
    ) -> Comparison<'a> {
        let compare_message = |message: &MessageIdentity| {
            let has_date = |date| allows_other_date || self.has_creation_time(candidate, date);
            self.compare_message_id(message, candidate, stored)
                .select_worse(Comparison::from_match(
                    "OrgnlCreDtTm",
                    message.created_at.is_none_or(has_date),
                ))
        };
        let comparisons = self.list_messages().map(compare_message);
        comparisons
            .min_by_key(Comparison::get_severity)
            .unwrap_or(Comparison::Confirmed)
    }

    fn compare_message_id(
        &self,
        message: &MessageIdentity,
        candidate: &Candidate,
        stored: &[Fingerprint],
    ) -> Comparison<'a> {
        const NAME: &str = "OrgnlGrpInf";
        if list_payment_types(message).next().is_none() {
            return Comparison::Contradicted("OrgnlMsgNmId");
        }
        let delivered = candidate
            .content
            .as_ref()
            .map_or(&[][..], |content| &content.identifiers);
        let record_id = parse_record_id(&message.id);
        if is_not_provided(&message.id) || is_message_among(message, stored) {
            Comparison::Confirmed
        } else if let Some(record_id) = record_id
            && get_record_index(record_id) == candidate.write.record_index
        {
            Comparison::from_match(NAME, candidate.has_record_id(record_id))
        } else if is_message_among(message, delivered) {
            Comparison::Confirmed
        } else if !stored.is_empty() || record_id.is_some() {
            Comparison::Contradicted(NAME)
        } else if self.has_uuid()
            || self.get_end_to_end_id().is_some()
            || message.created_at.is_some()
        {
            // Without fingerprints, as from release 0.1, an identifier that the ledger stores must do.
            Comparison::Confirmed
        } else {
            Comparison::Unverifiable(NAME)
        }
    }

    fn has_creation_time(&self, candidate: &Candidate, stated: Timestamp) -> bool {
        let delivered = candidate
            .content
            .as_ref()
            .and_then(|content| content.created_at);
        let delivered = delivered.map(|time| self.terms.time_zone.resolve_creation_time(time));
        // A message may keep only the seconds or the milliseconds.
        [candidate.write.created_at]
            .into_iter()
            .chain(delivered)
            .any(|Timestamp(time)| {
                [1, 1000, MICROSECONDS_PER_SECOND]
                    .iter()
                    .any(|unit| stated.0 == time - time % unit)
            })
    }

    fn compare_identifier(
        &self,
        name: &'static str,
        text: &str,
        candidate: &Candidate,
        stored: &[Fingerprint],
    ) -> Comparison<'a> {
        let (fingerprint, content) = (hash_text(name, text).1, candidate.content.as_ref());
        if stored.contains(&fingerprint)
            || content.is_some_and(|content| content.identifiers.contains(&fingerprint))
            || (name == "OrgnlTxId" && text.parse() == Ok(candidate.key.id))
        {
            return Comparison::Confirmed;
        }
        if !stored.is_empty() {
            return Comparison::Contradicted(name);
        }
        if name != "OrgnlEndToEndId" {
            return Comparison::Confirmed;
        }
        // Nothing else shows where the `EndToEndId` in a reference ends, unless the id is its hash.
        let is_in_id = self.references.uetr.is_none() && self.references.transaction_id.is_none();
        match &candidate.write.transfer {
            _ if content.is_some_and(|content| content.has_end_to_end_id) => {
                Comparison::Contradicted(name)
            }
            None => Comparison::Confirmed,
            Some(transfer) if self.terms.is_whole_reference(transfer) => Comparison::Confirmed,
            Some(transfer) if !self.terms.matches_reference(transfer) => match self.has_uuid() {
                true => Comparison::Unverifiable(name),
                false => Comparison::Contradicted(name),
            },
            Some(_) if is_in_id || !text.contains(' ') => Comparison::Confirmed,
            Some(_) => Comparison::Unverifiable(name),
        }
    }

    fn compare_element(
        &self,
        element: &'a StatedElement,
        candidate: &Candidate,
        stored: &[Fingerprint],
    ) -> Comparison<'a> {
        let (name, write) = (&*element.name, &candidate.write);
        if stored.contains(&element.fingerprint) {
            return Comparison::Confirmed;
        }
        match &element.kind {
            ElementKind::Composite(_) => self.compare_composite(element, candidate, stored),
            ElementKind::SettlementDate => self.compare_settlement_date(element, candidate),
            ElementKind::Sequence => {
                // The statements of release 0.4 had the sequence of the end.
                let mut sequences = candidate
                    .end
                    .map(|end| end.sequence)
                    .into_iter()
                    .chain([write.sequence]);
                let is_match = sequences.any(|sequence| {
                    hash_text("ClrSysRef", &sequence.to_string()).1 == element.fingerprint
                });
                Comparison::from_match(name, is_match)
            }
            ElementKind::InstructedAmount
                if hash_settled_amount(write) == Some(element.fingerprint) =>
            {
                Comparison::Confirmed
            }
            ElementKind::InstructedAmount if !stored.is_empty() => Comparison::Contradicted(name),
            ElementKind::Other
                if name == "ClrSysRef"
                    && candidate
                        .content
                        .as_ref()
                        .is_some_and(|content| content.has_clearing_reference) =>
            {
                Comparison::Contradicted(name)
            }
            ElementKind::InstructedAmount | ElementKind::Other => Comparison::Unverifiable(name),
        }
    }

    /// A payment settles on the business day of its end, which only a query shows.
    fn compare_settlement_date(
        &self,
        element: &'a StatedElement,
        candidate: &Candidate,
    ) -> Comparison<'a> {
        let (name, write) = (&*element.name, &candidate.write);
        let is_on_date = |time| {
            let date = self.terms.time_zone.get_business_date(time);
            hash_settlement_date(&date.to_string()).1 == element.fingerprint
        };
        let max_timeout = Duration::from_micros(*OFFER_TIMEOUTS_US.end());
        let has_ended_on_date = match (candidate.end, write.kind) {
            (Some(end), _) => {
                is_on_date(end.timestamp) || (!end.is_settled && is_on_date(write.timestamp))
            }
            (None, WriteKind::QueueTransfer) => false,
            (None, WriteKind::OfferPayment) => {
                is_on_date(write.timestamp)
                    && is_on_date(write.timestamp.saturating_add(max_timeout))
            }
            (None, _) => is_on_date(write.timestamp),
        };
        match (has_ended_on_date, is_on_date(write.timestamp)) {
            (true, _) => Comparison::Confirmed,
            (false, true) => Comparison::Unverifiable(name),
            (false, false) => Comparison::Contradicted(name),
        }
    }

    /// `element` is no whole copy of the sender's, but it may be a part of that, or add to it.
    fn compare_composite(
        &self,
        element: &'a StatedElement,
        candidate: &Candidate,
        stored: &[Fingerprint],
    ) -> Comparison<'a> {
        let (name, leaves) = (&*element.name, element.get_leaves());
        let may_be_true = match &candidate.content {
            Some(content) if leaves.iter().all(|leaf| content.leaves.contains(leaf)) => {
                return Comparison::Confirmed;
            }
            Some(content) if content.has_details => {
                let mut comparable = leaves
                    .iter()
                    .filter(|leaf| content.has_path(leaf))
                    .peekable();
                match comparable.peek() {
                    Some(_) => comparable.all(|leaf| content.leaves.contains(leaf)),
                    None => {
                        !content.element_names.contains(name)
                            || self.is_settling_agent(name, candidate)
                    }
                }
            }
            // Under a text id, the element may be all that tells two payments apart.
            _ if candidate.has_unreadable_details() && self.has_uuid() => true,
            _ => stored.is_empty() || self.is_settling_agent(name, candidate),
        };
        match may_be_true {
            true => Comparison::Unverifiable(name),
            false => Comparison::Contradicted(name),
        }
    }

    /// Returns whether the stated element `name` is the member on its side, which has a BIC and a member id.
    fn is_settling_agent(&self, name: &str, candidate: &Candidate) -> bool {
        let agents = &self.terms.agents;
        let is_indirect =
            Origin::from_write(&candidate.write).is_some_and(|origin| origin.is_indirect);
        let (agent, bank_id) = match name {
            "DbtrAgt" if !is_indirect => (&agents.debtor, Some(candidate.key.debit_bank_id)),
            "CdtrAgt" => (&agents.creditor, candidate.credit_bank_id),
            _ => return false,
        };
        // The record of a rejected write has no credited bank.
        find_member(agent, self.directory)
            .is_some_and(|member_id| bank_id.is_none_or(|id| id == member_id))
    }

    /// Lists the fingerprints of the identifiers and of the composite elements.
    fn list_fingerprints(&self) -> impl Iterator<Item = Fingerprint> {
        let composites = self
            .terms
            .elements
            .iter()
            .filter(|element| !element.get_leaves().is_empty());
        self.list_identifiers()
            .map(|(name, text)| hash_text(name, text).1)
            .chain(composites.map(|element| element.fingerprint))
    }

    fn has_amount_and_message(&self, fingerprints: &[Fingerprint]) -> bool {
        let mut messages = self.list_messages().peekable();
        self.terms
            .list_amounts()
            .all(|(amount, currency)| fingerprints.contains(&hash_amount(amount, currency)))
            && (messages.peek().is_none()
                || messages.any(|message| {
                    let has_type =
                        |name| fingerprints.contains(&hash_message_id(&message.id, name));
                    is_not_provided(&message.id) || PAYMENT_MESSAGE_TYPES.into_iter().any(has_type)
                }))
    }

    /// Returns whether the message, which fits `candidate`, may mean another payment with its id. A rival has only
    /// fingerprints, so an element excludes it only as a whole copy of the candidate's.
    pub(super) fn may_name_rival(&self, candidate: &Candidate) -> bool {
        let stored = get_element_fingerprints(&candidate.write);
        let is_whole_copy =
            |fingerprint: &Fingerprint| stored.is_empty() || stored.contains(fingerprint);
        let may_fit = |rival: &Rival| {
            rival.fingerprints.as_ref().is_none_or(|fingerprints| {
                self.has_amount_and_message(fingerprints)
                    && self
                        .list_fingerprints()
                        .filter(is_whole_copy)
                        .all(|element| fingerprints.contains(&element))
            })
        };
        // Earlier releases took each further payment under a placeholder for a repeat.
        let references = self.references;
        (references.may_be_placeholder() && !self.names_first_message(candidate))
            || (references.find_placeholder().is_some() && self.get_message_id().is_none())
            || candidate.rivals.iter().any(may_fit)
    }

    /// Returns whether a payment with the stated elements was rejected because `candidate` has its id.
    pub(crate) fn names_rejected_rival(&self, candidate: &Candidate) -> bool {
        let rejected = candidate.rivals.iter().filter(|rival| rival.is_rejected);
        let dates = self
            .list_messages()
            .filter_map(|message| message.created_at);
        let elements = self
            .terms
            .elements
            .iter()
            .map(|element| element.fingerprint);
        let stated = Vec::from_iter(
            self.list_fingerprints()
                .chain(elements)
                .chain(dates.map(hash_creation_time)),
        );
        rejected
            .filter_map(|rival| rival.fingerprints.as_ref())
            .any(|fingerprints| {
                self.has_amount_and_message(fingerprints)
                    && stated.iter().all(|element| fingerprints.contains(element))
            })
    }
}

/// Returns the types of payment messages that `message` may have.
fn list_payment_types(message: &MessageIdentity) -> impl Iterator<Item = &'static str> {
    PAYMENT_MESSAGE_TYPES
        .into_iter()
        .filter(|name| is_not_provided(&message.name) || is_message_type(&message.name, name))
}

fn is_message_among(message: &MessageIdentity, fingerprints: &[Fingerprint]) -> bool {
    list_payment_types(message)
        .any(|name| fingerprints.contains(&hash_message_id(&message.id, name)))
}
