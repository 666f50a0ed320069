//! Answers a pacs.028 for a payment that another bank has sent.
//!
//! Each bank has its own ids, so a write of this bank with the same id is unrelated. The payment is searched in the
//! bank's feed instead, which has every settled transfer to it.

use std::collections::HashMap;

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
use super::shared_ids::derive_agent_id;
use super::{Instruction, IsoError, OriginalTerms, Transaction, TransactionStatus};

/// The directory identifies a member under any currency, and a request need not state one.
pub(super) const LOOKUP_CURRENCY: Currency = Currency::EUR;

/// The agents that a pacs.028 names.
#[derive(Debug)]
pub(super) struct RequestAgents {
    instructing: Option<Agent>,
    instructed: Option<Agent>,
    debtor: Option<Agent>,
    creditor: Option<Agent>,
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
            || (stored_key.is_some() && stored_key == agents.get_debtor_key())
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
    terms: &'a OriginalTerms,
    sender_id: Option<BankId>,
}

impl IncomingRequest<'_> {
    /// Returns the status of `recorded` if all that the request states is true of it.
    fn confirm_payment(&self, recorded: &RecordedWrite<'_>) -> Option<TransactionStatus> {
        let mut answer = Ok(recorded.answer_lookup(recorded.sequence));
        let key = PaymentKey {
            debit_bank_id: recorded.write.bank_id,
            id: recorded.write.id,
        };
        let offer = treat_as_settled(&mut answer).then_some(key);
        let (write, references) = (get_stored_write(&answer)?, &self.transaction.references);
        let is_match = self.sender_id.is_none_or(|id| id == recorded.write.bank_id)
            && self.terms.matches_transfer(write.transfer.as_ref()?)
            && !self
                .terms
                .has_other_date(self.transaction.created_at, write)
            && self
                .terms
                .find_unconfirmed_element(references, write, write)
                .is_none();
        is_match.then(|| TransactionStatus {
            offer,
            ..TransactionStatus::from_answer(&answer)
        })
    }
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
                terms,
                sender_id,
            }),
        );
    }
    let timeout = client.get_limits().timeout;
    let search = tokio::time::timeout(timeout, search_feed(client, &requests, statuses));
    if let Err(error) = search.await.unwrap_or(Err(QueryError::Timeout(timeout))) {
        for request in &requests {
            let status = &mut statuses[request.index];
            if status.sequence.is_none() {
                status.reason_code = Some("NARR");
                status.description =
                    format!("the search of the feed from OrgnlCreDtTm is incomplete: {error}")
                        .into();
            }
        }
    }
}

/// Reads the feed from the earliest date of `requests`, or from the oldest retained record if one has no date, and
/// sets the status of each request whose payment it has.
async fn search_feed(
    client: &Client,
    requests: &[IncomingRequest<'_>],
    statuses: &mut [TransactionStatus],
) -> Result<(), QueryError> {
    let dates = requests
        .iter()
        .map(|request| request.transaction.created_at);
    let Some(min_date) = dates.min() else {
        return Ok(());
    };
    let mut requests_by_id = HashMap::<OperationId, Vec<_>>::new();
    for request in requests {
        let (id, debtor_key) = (
            request.transaction.id,
            request.terms.agents.get_debtor_key(),
        );
        for id in debtor_key
            .map(|key| derive_agent_id(id, key))
            .into_iter()
            .chain([id])
        {
            requests_by_id.entry(id).or_default().push(request);
        }
    }
    // The ledger accepts a write that is dated this far ahead of its block.
    let max_lead = client.get_genesis().parameters.get_max_request_lifetime();
    let from = (min_date.0 > 0).then(|| min_date.saturating_sub(max_lead));
    let (range, result) = match client.find_range(None, from, None).await {
        Err(error @ QueryError::Refused(ResultCode::TooOld | ResultCode::HistoryUnavailable)) => {
            (client.find_range(None, None, None).await?, Err(error))
        }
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
        for recorded in writes.filter(|recorded| recorded.write.bank_id != client.get_bank_id()) {
            for request in requests_by_id.get(&recorded.write.id).into_iter().flatten() {
                if statuses[request.index].sequence.is_none()
                    && let Some(status) = request.confirm_payment(&recorded)
                {
                    statuses[request.index] = status;
                    remaining_count -= 1;
                }
            }
        }
    }
    Ok(())
}
