//! Finds the payment that each action names.

use std::collections::BTreeSet;

use futures_util::future::join_all;
use heronfield_client::Client;
use heronfield_client::payments::{FeedEntry, PaymentError};
use heronfield_protocol::{BankId, Operation, Payment, PaymentKey, Timestamp};
use heronfield_submission::execution::get_stored_write;

use super::{Action, ActionKind};
use crate::TransactionStatus;
use crate::decision::refuse_payment;
use crate::directory::BankDirectory;
use crate::fingerprints::COMPOSITE_ELEMENTS;
use crate::incoming::find_member;
use crate::resolver::{Candidate, Naming, Requirement, Resolution, read_missing_evidence};
use crate::reused_ids::read_markers;
use crate::shared_ids::{list_agent_ids, resolve_own_id};

/// Why an action is not sent.
#[derive(Clone, Debug)]
pub(super) enum Failure {
    Refused(Box<TransactionStatus>),
    Error(PaymentError),
}

impl Failure {
    /// Returns whether the action has no outcome yet, so that it or its repetition may still take effect.
    pub(super) fn is_outcome_unknown(&self) -> bool {
        matches!(self, Self::Error(error) if error.is_outcome_unknown())
    }

    pub(super) fn refuse_action(reason_code: &'static str, reason: &str) -> Self {
        Self::Refused(refuse_payment(reason_code, reason).into())
    }
}

impl<T: Into<PaymentError>> From<T> for Failure {
    fn from(error: T) -> Self {
        Self::Error(error.into())
    }
}

/// The payments that the identifiers of one action give.
struct Search<'a> {
    action: &'a Action,
    naming: Naming<'a>,
    keys: Vec<PaymentKey>,
    payments: Vec<Payment>,
    /// One for each of `payments`, unless the search has failed or found none.
    candidates: Vec<Candidate>,
    failure: Option<Failure>,
}

/// Returns the payment of each of `actions`.
pub(super) async fn resolve_actions(
    client: &Client,
    directory: &BankDirectory,
    actions: &[&Action],
) -> Vec<Result<Payment, Failure>> {
    let mut key_reads = Vec::new();
    for action in actions {
        key_reads.push(list_keys(client, directory, action));
    }
    let keys = actions.iter().zip(join_all(key_reads).await);
    let mut searches =
        Vec::from_iter(keys.map(|(action, keys)| Search::new(action, directory, keys)));
    find_payments(client, &mut searches).await;
    let (mut recalls, mut others): (Vec<_>, Vec<_>) = searches
        .iter_mut()
        .partition(|search| search.action.kind == ActionKind::Recall);
    read_sent_candidates(client, &mut recalls).await;
    read_received_candidates(client, &mut others).await;
    let result = read_missing_evidence(client, list_entries(searches.iter_mut())).await;
    searches
        .into_iter()
        .map(|search| search.select_payment(&result))
        .collect()
}

/// The agent ids, if there are any, are first.
async fn list_keys(
    client: &Client,
    directory: &BankDirectory,
    action: &Action,
) -> Result<Vec<PaymentKey>, Failure> {
    let agents = &action.terms.agents;
    let debtor_key = agents
        .get_debtor_key()
        .filter(|_| action.references.uetr.is_none());
    let (debit_bank_id, ids) = match action.kind {
        ActionKind::Recall if action.references.uetr.is_some() => {
            (directory.own_bank_id, vec![action.id])
        }
        ActionKind::Recall => {
            let id = resolve_own_id(client, action.id, debtor_key)
                .await?
                .ok_or_else(|| {
                    Failure::refuse_action(
                        "AM05",
                        "several debtor agents have used this id; state DbtrAgt under OrgnlTxRef",
                    )
                })?;
            (directory.own_bank_id, vec![id])
        }
        _ => (
            find_payer(action, directory)?,
            Vec::from_iter(list_agent_ids(action.id, debtor_key).chain([action.id])),
        ),
    };
    Ok(ids
        .into_iter()
        .map(|id| PaymentKey { debit_bank_id, id })
        .collect())
}

/// Returns the payment that `action` states. Its key in the ledger may be an agent id that derives from this one.
pub(super) fn find_stated_key(action: &Action, directory: &BankDirectory) -> Option<PaymentKey> {
    let debit_bank_id = match action.kind {
        ActionKind::Recall => directory.own_bank_id,
        _ => find_payer(action, directory).ok()?,
    };
    Some(PaymentKey {
        debit_bank_id,
        id: action.id,
    })
}

fn find_payer(action: &Action, directory: &BankDirectory) -> Result<BankId, Failure> {
    let payer_id = find_member(&action.addressee, directory)
        .or(find_member(&action.terms.agents.debtor, directory));
    payer_id.ok_or_else(|| {
        Failure::refuse_action(
            "NARR",
            "neither InstdAgt, Assgne nor OrgnlTxRef/DbtrAgt names the paying member",
        )
    })
}

async fn find_payments(client: &Client, searches: &mut [Search<'_>]) {
    let keys = Vec::from_iter(
        searches
            .iter()
            .flat_map(|search| search.keys.iter().copied()),
    );
    let mut results = client.get_payments(&keys).await.into_iter();
    for search in searches {
        for result in results.by_ref().take(search.keys.len()) {
            match result {
                Ok(payment) => search.payments.push(payment),
                Err(PaymentError::UnknownPayment(_)) => {}
                Err(error) => search.failure = Some(error.into()),
            }
        }
    }
}

/// The bank looks its own writes and their markers up without a query.
async fn read_sent_candidates(client: &Client, searches: &mut Vec<&mut Search<'_>>) {
    searches.retain(|search| !search.payments.is_empty());
    let lookups = Vec::from_iter(searches.iter().map(|search| Operation::GetTransfer {
        id: search.payments[0].key.id,
        created_at: Timestamp(u64::MAX),
    }));
    for (search, answer) in searches
        .iter_mut()
        .zip(client.execute_in_order(&lookups, |_| {}).await)
    {
        let payment = &search.payments[0];
        let write =
            get_stored_write(&answer).filter(|write| write.record_index == payment.record_index);
        search.candidates.extend(
            write.map(|write| Candidate::new(payment.key, write.clone(), payment.credit_bank_id)),
        );
        search.failure = answer.err().map(Into::into);
    }
    searches.retain(|search| !search.candidates.is_empty());
    let mut entries = list_entries(searches.iter_mut().map(|search| &mut **search));
    let results = read_markers(client, &mut entries).await;
    for (search, result) in searches.iter_mut().zip(results) {
        search.failure = result.err().map(Into::into);
    }
}

async fn read_received_candidates(client: &Client, searches: &mut [&mut Search<'_>]) {
    let payments = searches.iter().flat_map(|search| &search.payments);
    let indexes = BTreeSet::from_iter(payments.map(|payment| payment.record_index));
    let entries = client.read_feed_entries(indexes).await;
    for search in searches {
        search.payments.retain(|payment| {
            match entries[&payment.record_index].clone() {
                Ok(FeedEntry::Payment(record)) => {
                    search.candidates.push(Candidate::from_record(*record))
                }
                // A rejected write of this bank is in no feed.
                Ok(_) => return false,
                Err(error) => search.failure = Some(error.into()),
            }
            true
        });
    }
}

fn list_entries<'a, 'b: 'a>(
    searches: impl Iterator<Item = &'a mut Search<'b>>,
) -> Vec<(Naming<'b>, &'a mut Candidate)> {
    let entries =
        searches.flat_map(|search| std::iter::repeat(search.naming).zip(&mut search.candidates));
    entries.collect()
}

impl<'a> Search<'a> {
    fn new(
        action: &'a Action,
        directory: &'a BankDirectory,
        keys: Result<Vec<PaymentKey>, Failure>,
    ) -> Self {
        Self {
            action,
            naming: Naming {
                references: &action.references,
                terms: &action.terms,
                directory,
            },
            failure: keys.as_ref().err().cloned(),
            keys: keys.unwrap_or_default(),
            payments: Vec::new(),
            candidates: Vec::new(),
        }
    }

    fn select_payment(
        mut self,
        evidence_result: &Result<(), PaymentError>,
    ) -> Result<Payment, Failure> {
        self.failure.map_or(Ok(()), Err)?;
        // An element that was not compared may be false.
        if self
            .candidates
            .iter()
            .any(|candidate| self.naming.needs_evidence(candidate))
        {
            evidence_result.clone()?;
        }
        let payment = match self
            .naming
            .resolve_payment(&self.candidates, Requirement::Consistency)
        {
            Resolution::One(index) => self.payments.swap_remove(index),
            Resolution::None(None) => return Err(PaymentError::UnknownPayment(self.keys[0]).into()),
            Resolution::None(Some("IntrBkSttlmAmt")) => {
                return Err(describe_amount(&self.payments[0]));
            }
            Resolution::None(Some(name))
                if COMPOSITE_ELEMENTS.contains(&name)
                    && self
                        .candidates
                        .iter()
                        .any(Candidate::has_unreadable_details) =>
            {
                let reason = format!(
                    "the payment's details are unreadable here, so {name} must be a whole copy, or absent"
                );
                return Err(Failure::refuse_action("NARR", &reason));
            }
            Resolution::None(Some(name)) => {
                let reason = format!(
                    "the payment with this id has another {name:.20}; a shared id needs OrgnlTxRef/DbtrAgt"
                );
                return Err(Failure::refuse_action("AG09", &reason));
            }
            Resolution::Ambiguous => {
                let reason = "several payments with this id fit; state the original's message, and copy its parties whole";
                return Err(Failure::refuse_action("AM05", reason));
            }
        };
        let addressee_id = find_member(&self.action.addressee, self.naming.directory);
        match self.action.kind {
            ActionKind::Return(_, currency) if payment.transfer.currency != Some(currency) => {
                Err(describe_amount(&payment))
            }
            ActionKind::Recall
                if addressee_id
                    .zip(payment.credit_bank_id)
                    .is_some_and(|(stated, credited)| stated != credited) =>
            {
                Err(Failure::refuse_action(
                    "AG09",
                    "the payment with this id has credited another member than Assgne",
                ))
            }
            _ => Ok(payment),
        }
    }
}

fn describe_amount(payment: &Payment) -> Failure {
    let transfer = &payment.transfer;
    let amount = transfer
        .currency
        .map_or("another amount".into(), |currency| {
            format!("{} {currency}", transfer.amount.format_decimal(currency))
        });
    Failure::refuse_action("AM09", &format!("the payment with this id is of {amount}"))
}
