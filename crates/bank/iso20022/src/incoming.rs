//! Answers a pacs.028 for a payment that another bank has sent.
//!
//! Each bank has its own ids, so a write of this bank with the same id is unrelated. The payment is searched in the
//! bank's feed instead, which has every settled transfer to it.

use std::collections::HashMap;

use heronfield_client::payments::PaymentError;
use heronfield_client::{CallResult, Client, QueryError};
use heronfield_protocol::record::RecordedWrite;
use heronfield_protocol::{
    BankId, BankName, Currency, OperationId, Outcome, PaymentKey, ResultCode,
};
use heronfield_submission::execution::get_stored_write;

use super::directory::BankDirectory;
use super::fields::Fields;
use super::offers::treat_as_settled;
use super::origin::{AgentKey, Origin};
use super::party::{Agent, find_agent};
use super::resolver::{
    Candidate, Comparison, Naming, Requirement, Resolution, read_missing_evidence,
};
use super::shared_ids::list_agent_ids;
use super::{Instruction, IsoError, OriginalTerms, Transaction, TransactionStatus};

/// The directory identifies a member under any currency, and a request need not state one.
pub(super) const LOOKUP_CURRENCY: Currency = Currency::EUR;

/// The agents that a message about an earlier payment names.
#[derive(Debug)]
pub(super) struct RequestAgents {
    instructing: Option<Agent>,
    instructed: Option<Agent>,
    pub(super) debtor: Option<Agent>,
    pub(super) creditor: Option<Agent>,
}

impl RequestAgents {
    pub(super) fn read_fields(fields: Fields, header: Fields) -> Result<Self, IsoError> {
        Ok(Self {
            instructing: find_agent(&[fields, header], &["InstgAgt"])?,
            instructed: find_agent(&[fields, header], &["InstdAgt"])?,
            debtor: find_agent(&[fields], &["OrgnlTxRef/DbtrAgt", "OrgnlTxRef/Dbtr/Agt"])?,
            creditor: find_agent(&[fields], &["OrgnlTxRef/CdtrAgt", "OrgnlTxRef/Cdtr/Agt"])?,
        })
    }

    pub(super) fn has_debtor(&self) -> bool {
        self.debtor.is_some()
    }

    pub(super) fn get_debtor_key(&self) -> Option<AgentKey> {
        self.debtor.as_ref()?.key
    }

    /// Returns the directory keys of all agents.
    pub(super) fn list_names(&self) -> impl Iterator<Item = BankName> {
        [
            &self.instructing,
            &self.instructed,
            &self.debtor,
            &self.creditor,
        ]
        .into_iter()
        .flatten()
        .flat_map(Agent::list_names)
    }
}

pub(super) fn find_member<'a>(
    agent: impl Into<Option<&'a Agent>>,
    directory: &BankDirectory,
) -> Option<BankId> {
    let mut names = agent.into()?.list_names();
    names.find_map(|name| Some(directory.find_entry(name, LOOKUP_CURRENCY)?.bank_id))
}

fn find_other_member(agent: &Option<Agent>, directory: &BankDirectory) -> Option<BankId> {
    find_member(agent, directory).filter(|&bank_id| bank_id != directory.own_bank_id)
}

/// Returns whether the request with `terms` is about a payment of this bank. `answer` is the look-up of its id.
fn is_own_payment(terms: &OriginalTerms, answer: &CallResult, directory: &BankDirectory) -> bool {
    let (agents, write) = (&terms.agents, get_stored_write(answer));
    let is_own_bank =
        |agent: &Option<Agent>| find_member(agent, directory) == Some(directory.own_bank_id);
    if find_other_member(&agents.instructing, directory).is_some() && !is_own_bank(&agents.debtor) {
        false
    } else if agents.debtor.is_some() {
        // The bank may have sent the payment for an indirect participant.
        let stored_key = write.and_then(|write| Origin::from_write(write)?.debtor_agent);
        is_own_bank(&agents.debtor)
            || AgentKey::is_same_agent(stored_key, agents.get_debtor_key())
            || write.is_some_and(|write| terms.has_stored_agent(["DbtrAgt", "Dbtr"], write))
    } else {
        !is_own_bank(&agents.creditor)
            || write.is_some_and(|write| terms.has_stored_agent(["CdtrAgt", "Cdtr"], write))
    }
}

/// A request that identifies a payment which the bank may have received.
struct IncomingRequest<'a> {
    index: usize,
    transaction: &'a Transaction,
    naming: Naming<'a>,
    sender_id: Option<BankId>,
    /// The first two payments that fit, and the status of the first.
    matches: Vec<Candidate>,
    status: Option<TransactionStatus>,
}

impl IncomingRequest<'_> {
    /// Returns whether no later record can change the answer. Another member may send the same payment, and a text id
    /// may be used again after the id window.
    fn is_resolved(&self) -> bool {
        let (agents, transaction) = (&self.naming.terms.agents, self.transaction);
        let sender_id = self
            .sender_id
            .or(find_member(&agents.debtor, self.naming.directory));
        match &self.matches[..] {
            [] => false,
            [payment] => {
                sender_id == Some(payment.key.debit_bank_id)
                    && (!transaction.has_hashed_id() || transaction.created_at.0 > 0)
            }
            _ => true,
        }
    }

    fn build_status(&self) -> Option<TransactionStatus> {
        match self
            .naming
            .resolve_payment(&self.matches, Requirement::Confirmation)
        {
            Resolution::One(_) => self.status.clone(),
            Resolution::None(_) => None,
            Resolution::Ambiguous => Some(TransactionStatus::from_ambiguity(
                None,
                "several received payments fit; state the sending member in InstgAgt, and OrgnlCreDtTm",
            )),
        }
    }
}

/// Returns `recorded` with its status, if it is a payment.
fn build_candidate(recorded: &RecordedWrite<'_>) -> Option<(Candidate, TransactionStatus)> {
    let mut answer = Ok(recorded.answer_lookup(recorded.sequence));
    let key = PaymentKey {
        debit_bank_id: recorded.write.bank_id,
        id: recorded.write.id,
    };
    let offer = treat_as_settled(&mut answer).then_some(key);
    let write = get_stored_write(&answer).filter(|write| write.transfer.is_some())?;
    let status = TransactionStatus {
        offer,
        ..TransactionStatus::from_answer(&answer)
    };
    Some((
        Candidate::new(key, write.clone(), recorded.write.counterparty_id),
        status,
    ))
}

/// Replaces the answer and the status of each request for another bank's payment.
pub(super) async fn answer_incoming_requests(
    client: &Client,
    directory: &BankDirectory,
    transactions: &[Transaction],
    answers: &mut [CallResult],
    statuses: &mut [TransactionStatus],
) {
    let mut requests = Vec::new();
    for (index, transaction) in transactions.iter().enumerate() {
        let Instruction::StatusRequest(terms) = &transaction.instruction else {
            continue;
        };
        if is_own_payment(terms, &answers[index], directory) {
            continue;
        }
        // After a failed look-up, the payment may still be one of this bank.
        if answers[index].is_ok() {
            answers[index] = Ok(Outcome::new(ResultCode::NotFound, 0));
            statuses[index] = TransactionStatus {
                description: "found no payment of the stated sender with these elements; its sender has the outcome".into(),
                ..TransactionStatus::from_answer(&answers[index])
            };
        }
        let agents = &terms.agents;
        let sender_id = find_other_member(&agents.instructing, directory);
        let is_identified =
            transaction.references.uetr.is_some() || sender_id.is_some() || agents.debtor.is_some();
        let may_be_received = find_other_member(&agents.creditor, directory).is_none()
            || find_member(&agents.instructed, directory) == Some(directory.own_bank_id);
        requests.extend(
            (is_identified && may_be_received).then_some(IncomingRequest {
                index,
                transaction,
                naming: Naming {
                    references: &transaction.references,
                    terms,
                    directory,
                },
                sender_id,
                matches: Vec::new(),
                status: None,
            }),
        );
    }
    let timeout = client.get_limits().timeout;
    let search = tokio::time::timeout(timeout, search_feed(client, &mut requests));
    let result = search
        .await
        .unwrap_or(Err(QueryError::Timeout(timeout).into()));
    for request in &requests {
        let status = &mut statuses[request.index];
        match (request.build_status(), &result) {
            (Some(found), _) if result.is_ok() || request.is_resolved() => *status = found,
            (_, Err(error)) => {
                *status = TransactionStatus::from_unknown(format!(
                    "the search of the feed from OrgnlCreDtTm is incomplete: {error}"
                ))
            }
            _ => {}
        }
    }
}

/// Reads the feed from the earliest date of `requests`, or from the oldest retained record if one has no date, and
/// gives each request the payments that fit it.
async fn search_feed(
    client: &Client,
    requests: &mut [IncomingRequest<'_>],
) -> Result<(), PaymentError> {
    let dates = requests
        .iter()
        .map(|request| request.transaction.created_at);
    let Some(min_date) = dates.min() else {
        return Ok(());
    };
    let mut indexes_by_id = HashMap::<OperationId, Vec<_>>::new();
    for (index, request) in requests.iter().enumerate() {
        let (id, debtor_key) = (
            request.transaction.id,
            request.naming.terms.agents.get_debtor_key(),
        );
        for id in list_agent_ids(id, debtor_key).chain([id]) {
            indexes_by_id.entry(id).or_default().push(index);
        }
    }
    // The ledger accepts a write that is dated this far ahead of its block.
    let max_lead = client.get_genesis().parameters.get_max_request_lifetime();
    let from = (min_date.0 > 0).then(|| min_date.saturating_sub(max_lead));
    let (range, result) = match client.find_range(None, from, None).await {
        Err(error @ QueryError::Refused(ResultCode::TooOld | ResultCode::HistoryUnavailable)) => (
            client.find_range(None, None, None).await?,
            Err(error.into()),
        ),
        range => (range?, Ok(())),
    };
    let mut reader = client.open_page_reader(None, range.start_index..range.end_index);
    let mut remaining_count = requests.len();
    while remaining_count > 0 {
        let Some(page) = reader.read_page().await? else {
            return result;
        };
        let records = page.entries.iterate_records();
        let writes = records.filter_map(|(index, record)| record.into_recorded_write(index));
        let mut found = Vec::new();
        for recorded in writes.filter(|recorded| recorded.write.bank_id != client.get_bank_id()) {
            for &index in indexes_by_id.get(&recorded.write.id).into_iter().flatten() {
                if requests[index]
                    .sender_id
                    .is_none_or(|id| id == recorded.write.bank_id)
                {
                    found.extend(build_candidate(&recorded).map(|entry| (index, entry)));
                }
            }
        }
        let entries = found
            .iter_mut()
            .map(|(index, (candidate, _))| (requests[*index].naming, candidate));
        read_missing_evidence(client, entries.collect()).await?;
        for (index, (candidate, status)) in found {
            let request = &mut requests[index];
            if !request.is_resolved()
                && request.naming.compare_payment(&candidate) == Comparison::Confirmed
            {
                request.matches.push(candidate);
                request.status.get_or_insert(status);
                remaining_count -= usize::from(request.is_resolved());
            }
        }
    }
    Ok(())
}
