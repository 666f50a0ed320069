//! Decides whether a payment settles now, and between which accounts.
//!
//! A *rejection* is final, and is recorded under the payment's id. A *refusal* records nothing, so
//! a later or corrected message with the same id can settle.

use heronfield_formats::time::format_time;
use heronfield_protocol::{
    AccountId, BankId, BankName, DirectoryEntry, Reference, ResultCode, Transfer,
};
use heronfield_submission::execution::WriteStatus;

use super::clocks::ClockReadings;
use super::conditions::{Condition, find_refusal};
use super::directory::BankDirectory;
use super::party::{Agent, ROUTING_NUMBER_SYSTEM};
use super::{Party, Payment, TransactionStatus};

/// Why a payment is not sent to the ledger.
#[derive(Debug)]
pub(super) struct Denial {
    pub(super) status: TransactionStatus,
}

impl Denial {
    /// Returns `true` for a rejection and `false` for a refusal.
    pub(super) fn is_final(&self) -> bool {
        !self.status.is_refused
    }
}

/// Returns the transfer that settles `payment` at `now`.
pub(super) fn decide_payment<'a>(
    payment: &'a Payment,
    directory: &BankDirectory,
    now: impl Into<ClockReadings>,
) -> Result<Transfer<'a>, Box<Denial>> {
    let resolver = Resolver { payment, directory };
    check_conditions(&payment.conditions, now)
        .and_then(|()| resolver.check_routing_numbers())
        .and_then(|()| resolver.check_payer())
        .and_then(|()| resolver.check_payee())
        .and_then(|()| resolver.build_transfer())
        .map_err(|status| Box::new(Denial { status }))
}

/// Returns the transfer that an earlier submission of `payment` may have written, even if it is denied now.
pub(super) fn resolve_transfer<'a>(
    payment: &'a Payment,
    directory: &BankDirectory,
) -> Option<Transfer<'a>> {
    Resolver { payment, directory }.build_transfer().ok()
}

/// Returns the member that `payment` credits, unless it names only a ledger account.
pub(super) fn find_credited_bank(payment: &Payment, directory: &BankDirectory) -> Option<BankId> {
    let (resolver, payee) = (Resolver { payment, directory }, &payment.payee);
    // A marked account belongs to the servicing agent too.
    let servicing_agent = payee.ledger_account.and(payee.servicing_agent.as_deref());
    let mut agents = [&payee.agent].into_iter().chain(servicing_agent);
    agents.find_map(|agent| Some(resolver.find_member(agent)?.bank_id))
}

pub(super) fn refuse_payment(reason_code: &'static str, reason: &str) -> TransactionStatus {
    TransactionStatus {
        status: WriteStatus::Unknown,
        is_refused: true,
        ..TransactionStatus::reject_payment(reason_code, format!("refused: {reason}"))
    }
}

pub(super) fn check_conditions(
    conditions: &[Condition],
    now: impl Into<ClockReadings>,
) -> Result<(), TransactionStatus> {
    let now = now.into();
    if let Some(reason) = find_refusal(conditions) {
        return Err(refuse_payment("NARR", reason));
    }
    let check_start = |(name, start)| {
        // By then the bank's horizon may have passed the present `CreDtTm`.
        (now.confirmed_time < start).then(|| {
            let time = format_time(start);
            refuse_payment(
                "DT01",
                &format!("{name} is in the future; resend with a new CreDtTm from {time}"),
            )
        })
    };
    let describe_deadline = |name, end| format!("{name} {} has passed", format_time(end));
    let statuses = conditions.iter().filter_map(|condition| match *condition {
        Condition::RejectAfter(name, end) if now.confirmed_time > end => Some(
            TransactionStatus::reject_payment("TM01", describe_deadline(name, end)),
        ),
        Condition::NotAfter(name, end) | Condition::RejectAfter(name, end) => {
            (now.bank_time > end).then(|| refuse_payment("TM01", &describe_deadline(name, end)))
        }
        _ => condition.get_start(now.bank_time).and_then(check_start),
    });
    // A rejection that the sender asked for takes precedence over a refusal.
    statuses
        .min_by_key(|status| status.is_refused)
        .map_or(Ok(()), Err)
}

fn has_other_bic(agent: &Agent, entry: &DirectoryEntry) -> bool {
    agent
        .bic
        .zip(entry.bic)
        .is_some_and(|(stated, listed)| stated.to_institution() != listed.to_institution())
}

struct Resolver<'a, 'b> {
    payment: &'a Payment,
    directory: &'b BankDirectory,
}

impl<'a> Resolver<'a, '_> {
    /// A sender whose own routing number is its member id shows that the network numbers its
    /// members so. With the shorter numbers of other clearing systems that can be a coincidence.
    fn uses_routing_numbers(&self) -> bool {
        self.payment.payer.agent.routing_number == Some(self.directory.own_bank_id)
    }

    /// Returns the members that the BIC and the number of `agent` identify.
    fn find_members(&self, agent: &Agent) -> [Option<&DirectoryEntry>; 2] {
        let routing_number = agent.routing_number.filter(|_| self.uses_routing_numbers());
        [
            agent.bic.map(BankName::Bic),
            agent.member_id.or(routing_number).map(BankName::Id),
        ]
        .map(|name| self.directory.find_entry(name?, self.payment.currency))
    }

    /// Returns the member that the first known identifier of `agent` names.
    fn find_member(&self, agent: &Agent) -> Option<&DirectoryEntry> {
        let [by_bic, by_number] = self.find_members(agent);
        by_bic.or(by_number)
    }

    /// Returns whether the directory shows that the identifiers of `agent` name different banks.
    fn has_contradiction(&self, agent: &Agent) -> bool {
        match self.find_members(agent) {
            [Some(by_bic), Some(by_number)] => by_bic.bank_id != by_number.bank_id,
            [Some(_), None] => agent.member_id.is_some(),
            [None, Some(by_number)] => has_other_bic(agent, by_number),
            [None, None] => false,
        }
    }

    /// Returns whether `agent` may be the owner of `account_id`. An unlisted BIC may belong to a member that
    /// lists none.
    fn may_own_account(&self, agent: &Agent, account_id: AccountId) -> bool {
        let owner = match self.find_members(agent) {
            [None, Some(entry)] => Some(BankName::Id(entry.bank_id)),
            [None, None] if agent.member_id.is_some() => return false,
            _ => agent.bic.map(BankName::Bic),
        };
        self.directory.is_confirmed((account_id, owner)) && !self.has_contradiction(agent)
    }

    /// An unknown routing number does not prove that its bank is no member.
    fn check_routing_numbers(&self) -> Result<(), TransactionStatus> {
        let Payment { payer, payee, .. } = self.payment;
        for agent in [&payer.agent, &payee.agent]
            .into_iter()
            .chain(payee.servicing_agent.as_deref())
        {
            if let Some(BankId(number)) = agent.routing_number
                && self.find_member(agent).is_none()
            {
                let reason = format!(
                    "{ROUTING_NUMBER_SYSTEM} MmbId {number:09} is not the bank's member id; expected a listed BICFI"
                );
                return Err(refuse_payment("NARR", &reason));
            }
        }
        Ok(())
    }

    fn check_payer(&self) -> Result<(), TransactionStatus> {
        let Party {
            agent,
            ledger_account,
            ..
        } = &self.payment.payer;
        let own_bank_id = self.directory.own_bank_id;
        // The ledger checks the owner of a debited ledger account.
        let is_own_bank = match (self.find_member(agent), ledger_account) {
            (Some(entry), _) => entry.bank_id == own_bank_id,
            (None, &Some(account_id)) => {
                !self.directory.is_confirmed((account_id, None))
                    || self.may_own_account(agent, account_id)
            }
            (None, None) => false,
        };
        if is_own_bank && !self.has_contradiction(agent) {
            return Ok(());
        }
        let description =
            format!("the instructing agent is not this bank (member id {own_bank_id})");
        Err(TransactionStatus::reject_payment("DNOR", description))
    }

    /// The credited ledger account must belong to each bank that the message names for it.
    fn check_credited_account(&self, account_id: AccountId) -> Result<(), TransactionStatus> {
        let Party {
            agent,
            servicing_agent,
            ..
        } = &self.payment.payee;
        if !self.directory.is_confirmed((account_id, None)) {
            let description = ResultCode::UnknownAccount.as_str().into();
            return Err(TransactionStatus::reject_payment("AC01", description));
        }
        let is_other_agent = |other: &Agent| {
            !self.may_own_account(other, account_id)
                || agent.bic.zip(other.bic).is_some_and(|(first, second)| {
                    first.to_institution() != second.to_institution()
                })
        };
        let name = if !self.may_own_account(agent, account_id) {
            "the credited agent"
        } else if servicing_agent.as_deref().is_some_and(is_other_agent) {
            "both InstdAgt and CdtrAgt"
        } else {
            return Ok(());
        };
        let reason = format!("ledger account {account_id} does not belong to {name}");
        Err(refuse_payment("NARR", &reason))
    }

    fn check_payee(&self) -> Result<(), TransactionStatus> {
        let agent = &self.payment.payee.agent;
        if let Some(account_id) = self.payment.payee.ledger_account {
            return self.check_credited_account(account_id);
        }
        let Some(bic) = agent.bic else {
            return Ok(());
        };
        if self.has_contradiction(agent) {
            let description =
                format!("BICFI {bic} and the MmbId of the instructed agent name different banks");
            return Err(TransactionStatus::reject_payment("CNOR", description));
        }
        match self.find_members(agent) {
            // The number may be a national bank code of an institution that is no member.
            [None, Some(entry)]
                if entry.bic.is_none() && agent.member_id.is_some() && !agent.has_ledger_scheme =>
            {
                let reason = format!(
                    "BICFI {bic} is not listed for MmbId {} in the directory",
                    entry.bank_id
                );
                Err(refuse_payment("NARR", &reason))
            }
            _ => Ok(()),
        }
    }

    fn build_transfer(&self) -> Result<Transfer<'a>, TransactionStatus> {
        let payment = self.payment;
        Ok(Transfer {
            debit_account: self.resolve_account(&payment.payer)?,
            credit_account: self.resolve_account(&payment.payee)?,
            amount: payment.amount,
            currency: Some(payment.currency),
            reference: Reference::new(payment.reference.as_str()).expect("the length was checked"),
        })
    }

    /// A payer that is no member has already failed [`Self::check_payer`].
    fn resolve_account(&self, party: &Party) -> Result<AccountId, TransactionStatus> {
        if let Some(account_id) = party.ledger_account {
            return Ok(account_id);
        }
        let entry = self.find_member(&party.agent).ok_or_else(|| {
            let description =
                "the BIC or member id of the instructed agent does not identify one member";
            TransactionStatus::reject_payment("CNOR", description.into())
        })?;
        entry.settlement_account.ok_or_else(|| {
            let (bank_id, currency) = (entry.bank_id, self.payment.currency);
            let description = format!("member {bank_id} has no {currency} settlement account");
            TransactionStatus::reject_payment("AM03", description)
        })
    }
}

#[cfg(test)]
mod tests;
