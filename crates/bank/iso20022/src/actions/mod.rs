//! The messages that act on an earlier payment: pacs.002 answers it, pacs.004 returns it, camt.056 recalls it, and
//! camt.029 refuses a recall.

mod execution;
mod reading;
mod repeats;
mod resolution;
mod schema;
#[cfg(test)]
mod tests;

use heronfield_protocol::{Amount, BankName, Currency, Digest, OperationId, ReasonCode};

pub(super) use self::execution::execute_actions;
pub(super) use self::reading::{check_unique_actions, read_actions};
use super::conditions::Condition;
use super::document::References;
use super::party::Agent;
use super::{EncodedDetails, OriginalTerms};

/// What an [`Action`] asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ActionKind {
    /// pacs.002: settle a pending payment to this bank.
    Accept,
    /// pacs.002: refuse it.
    Reject,
    /// pacs.004: return this much of a settled payment to this bank.
    Return(Amount, Currency),
    /// camt.056: ask for the return of a payment of this bank.
    Recall,
    /// camt.029: decline that request.
    RefuseRecall,
}

impl ActionKind {
    /// Returns the name of the element with the transaction's own identifier.
    fn get_id_element(self) -> &'static str {
        match self {
            Self::Accept | Self::Reject => "StsId",
            Self::Return(..) => "RtrId",
            Self::Recall => "CxlId",
            Self::RefuseRecall => "CxlStsId",
        }
    }

    /// Returns the snake-case name.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Accept => "accept",
            Self::Reject => "reject",
            Self::Return(..) => "return",
            Self::Recall => "recall",
            Self::RefuseRecall => "refuse_recall",
        }
    }
}

/// One transaction of such a message.
#[derive(Debug)]
pub struct Action {
    /// What it asks for.
    pub kind: ActionKind,
    /// The id that the stated identifiers of the payment give.
    pub id: OperationId,
    pub(super) references: References,
    pub(super) conditions: Vec<Condition>,
    reason: ReasonCode,
    /// What it states about the payment.
    pub(super) terms: OriginalTerms,
    /// Tells a repeat of this transaction from another one about the same payment.
    message_id: Digest,
    /// The bank that sends the message.
    sender: Option<Agent>,
    /// The bank to which it is addressed.
    addressee: Option<Agent>,
    pub(super) details: EncodedDetails,
}

impl Action {
    /// Returns the directory keys of all agents.
    pub(super) fn list_names(&self) -> impl Iterator<Item = BankName> {
        let agents = self.sender.iter().chain(&self.addressee);
        agents
            .flat_map(Agent::list_names)
            .chain(self.terms.agents.list_names())
    }

    /// Returns why this action is never executed, whatever the time and the ledger's state are.
    pub fn get_refusal(&self) -> Option<&str> {
        super::conditions::find_refusal(&self.conditions)
    }
}
