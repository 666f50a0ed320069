//! The messages that act on an earlier payment: pacs.002 answers it, pacs.004 returns it, camt.056 recalls it, and
//! camt.029 refuses a recall.

mod execution;
mod reading;
mod schema;
#[cfg(test)]
mod tests;

use heronfield_protocol::{Amount, Currency, OperationId, ReasonCode};

pub(super) use self::execution::execute_actions;
pub(super) use self::reading::read_actions;
use super::EncodedDetails;
use super::conditions::Condition;
use super::document::References;
use super::origin::AgentKey;
use super::party::Agent;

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
    /// The amount of the payment, if it is stated.
    original_amount: Option<(Amount, Currency)>,
    /// The bank that sends the message.
    sender: Option<Agent>,
    /// The agents that may be the paying bank, in order of precedence.
    payers: Vec<Agent>,
    debtor_agent: Option<AgentKey>,
    pub(super) details: EncodedDetails,
}

impl Action {
    pub(super) fn list_agents(&self) -> impl Iterator<Item = &Agent> {
        self.sender.iter().chain(&self.payers)
    }

    /// Returns why this action is never executed, whatever the time and the ledger's state are.
    pub fn get_refusal(&self) -> Option<&str> {
        super::conditions::find_refusal(&self.conditions)
    }
}
