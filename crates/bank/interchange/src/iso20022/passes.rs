//! Sends the transactions of a document in order, and none of its payments after its deadline.
//!
//! A *pass* sends the unanswered transactions in requests that expire at their earliest deadline. If
//! that stops it, the next pass postpones the payments whose deadlines are too near to be met.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use heronfield_client::session::REQUEST_LIFETIME;
use heronfield_client::{CallResult, OutcomeUnknown};
use heronfield_protocol::{Command, Operation, OperationId, ResultCode, Timestamp};

use super::decision::{Denial, decide_payment};
use super::directory::BankDirectory;
use super::processing::{build_lookup, build_operation};
use super::respelled_ids::SpellingChecker;
use super::{Payment, Transaction, TransactionStatus};
use crate::execution::get_result_code;
use crate::id_index::IndexedClient;

/// The time that the second pass has at least. It doubles after each pass without an answer.
const MIN_PASS_DURATION: Duration = Duration::from_millis(250);
/// A commit fits in this time at any supported round trip.
const MAX_PASS_DURATION: Duration = Duration::from_secs(4);
/// A request may time out this long before the wall clock shows its deadline.
const CLOCK_TOLERANCE: Duration = Duration::from_millis(50);

/// The refusals of the payments that may be settled under another decoding or spelling of their ids, or that
/// were too early to leave markers, by their present ids.
pub(super) type WithheldPayments = HashMap<OperationId, TransactionStatus>;

/// One transaction as it is decided at the start of a pass.
struct Step<'a> {
    index: usize,
    operation: Operation<'a>,
    denial: Option<Box<Denial<'a>>>,
    /// Only a transfer has one.
    deadline: Option<Timestamp>,
}

/// The answer to each transaction, and why it was no transfer, if it was denied.
type Answers<'a> = (Vec<CallResult>, Vec<Option<Box<Denial<'a>>>>);

/// Executes `transactions` under the dates of their messages. Under any later date, the bank's horizon
/// would not keep an unchanged message from being paid again.
pub(super) async fn execute_transactions<'a>(
    client: &IndexedClient,
    directory: &BankDirectory,
    withheld: &mut WithheldPayments,
    transactions: &'a [Transaction],
    report_progress: impl Fn(usize),
) -> Answers<'a> {
    let mut checker = SpellingChecker::new(directory, transactions);
    let (mut results, mut postponed_indexes) = (Answers::default(), Vec::new());
    while results.0.len() < transactions.len() {
        let start = results.0.len();
        let interruption = match checker.check_next_part(client, withheld).await {
            Ok(end) => {
                let answered_count = start - postponed_indexes.len();
                let passes = Passes {
                    client,
                    directory,
                    withheld,
                    transactions,
                    is_last: false,
                };
                let report_part_progress = |count| report_progress(answered_count + count);
                let indexes = Vec::from_iter(start..end);
                postponed_indexes.extend(
                    passes
                        .execute_indexes(&indexes, &mut results, report_part_progress)
                        .await,
                );
                indexes
                    .into_iter()
                    .filter(|index| postponed_indexes.binary_search(index).is_err())
                    .map(|index| &results.0[index])
                    .find(|answer| {
                        matches!(get_result_code(answer), None | Some(ResultCode::Throttled))
                    })
                    .cloned()
            }
            Err(error) => Some(Err(error)),
        };
        // Nothing is executed after a transaction that stays unanswered or throttled.
        if let Some(answer) = interruption {
            results.0.resize(transactions.len(), answer);
            results.1.resize_with(transactions.len(), || None);
            postponed_indexes.clear();
        }
    }
    if !postponed_indexes.is_empty() {
        let answered_count = transactions.len() - postponed_indexes.len();
        let passes = Passes {
            client,
            directory,
            withheld,
            transactions,
            is_last: true,
        };
        let report_last_progress = |count| report_progress(answered_count + count);
        passes
            .execute_indexes(&postponed_indexes, &mut results, report_last_progress)
            .await;
    }
    confirm_late_refusals(client, transactions, &mut results.0).await;
    results
}

/// A request for a payment whose deadline has passed by the bank's clock can execute until the ledger's
/// time has passed it too. Only a look-up after that shows that the payment is not settled.
async fn confirm_late_refusals(
    client: &IndexedClient,
    transactions: &[Transaction],
    answers: &mut [CallResult],
) {
    let (now, mut last_deadline) = (Timestamp::read_clock(), None);
    let (mut refusals, mut lookups) = (Vec::new(), Vec::new());
    for (transaction, answer) in transactions.iter().zip(answers) {
        let deadline = transaction.get_payment().and_then(Payment::get_deadline);
        if deadline.is_some_and(|deadline| deadline < now)
            && get_result_code(answer) == Some(ResultCode::NotFound)
        {
            last_deadline = last_deadline.max(deadline);
            refusals.push(answer);
            lookups.push(build_lookup(transaction));
        }
    }
    let Some(deadline) = last_deadline else {
        return;
    };
    let time = deadline.saturating_add(Duration::from_micros(1));
    let final_answers = match client.get_client().wait_for_ledger_time(time).await {
        Ok(()) => client.execute_in_order(&lookups, |_| {}).await,
        Err(error) => vec![Err(error); lookups.len()],
    };
    for (answer, final_answer) in refusals.into_iter().zip(final_answers) {
        *answer = final_answer;
    }
}

/// The passes over one part of a document, or over the payments that all parts have postponed.
struct Passes<'a, 'b> {
    client: &'b IndexedClient,
    directory: &'b BankDirectory,
    withheld: &'b WithheldPayments,
    transactions: &'a [Transaction],
    /// Whether nothing follows, so that postponed payments get their last chance.
    is_last: bool,
}

impl<'a> Passes<'a, '_> {
    /// Executes the transactions at the ascending `indexes`, and returns the indexes that stay postponed.
    async fn execute_indexes(
        &self,
        indexes: &[usize],
        (answers, denials): &mut Answers<'a>,
        report_progress: impl Fn(usize),
    ) -> Vec<usize> {
        let &Self {
            client,
            directory,
            withheld,
            transactions,
            is_last,
        } = self;
        let mut is_first_pass = true;
        let (mut pass_duration, mut progressed_at) = (Duration::ZERO, Instant::now());
        // It is ahead of the bank's clock if that is behind the ledger's time.
        let mut expired_deadline = Timestamp(0);
        loop {
            let now = Timestamp::read_clock();
            let steps = indexes
                .iter()
                .filter(|&&index| answers.get(index).is_none_or(Result::is_err))
                .map(|&index| decide_step(index, &transactions[index], directory, withheld, now));
            let mut steps = Vec::from_iter(steps);
            let answered_count = indexes.len() - steps.len();
            let min_deadline = Timestamp::read_clock()
                .max(expired_deadline)
                .saturating_add(pass_duration);
            let is_due = |step: &Step| {
                step.deadline
                    .is_none_or(|deadline| deadline >= min_deadline)
            };
            let can_postpone = !is_first_pass && (!is_last || steps.iter().any(is_due));
            let postponed_steps = steps.extract_if(.., |step| can_postpone && !is_due(step));
            let postponed_indexes = Vec::from_iter(postponed_steps.map(|step| step.index));
            if steps.is_empty() {
                return postponed_indexes;
            }
            is_first_pass = false;
            let deadline = steps.iter().filter_map(|step| step.deadline).min();
            let (operations, decisions): (Vec<_>, Vec<_>) = steps
                .into_iter()
                .map(|step| (step.operation, (step.index, step.denial)))
                .unzip();
            let mut new_answers = client
                .execute_with_deadline(&operations, deadline, |count| {
                    report_progress(answered_count + count)
                })
                .await;
            repeat_reordered_lookups(client, &operations, &mut new_answers).await;
            let is_complete = new_answers.iter().all(Result::is_ok);
            if new_answers.iter().any(Result::is_ok) {
                progressed_at = Instant::now();
            } else {
                pass_duration *= 2;
            }
            pass_duration = pass_duration.clamp(MIN_PASS_DURATION, MAX_PASS_DURATION);
            for ((index, denial), answer) in decisions.into_iter().zip(new_answers) {
                if index < answers.len() {
                    (answers[index], denials[index]) = (answer, denial);
                } else {
                    answers.push(answer);
                    denials.push(denial);
                }
            }
            let has_time = progressed_at.elapsed() < client.get_client().get_limits().timeout;
            match deadline {
                _ if is_complete && !postponed_indexes.is_empty() => {}
                Some(deadline)
                    if !is_complete && has_time && has_expired(client, deadline).await =>
                {
                    expired_deadline = expired_deadline.max(deadline);
                    tokio::time::sleep(CLOCK_TOLERANCE).await;
                }
                _ => return postponed_indexes,
            }
        }
    }
}

/// Returns whether requests have expired at `deadline`, by the bank's clock or by the ledger's time.
async fn has_expired(client: &IndexedClient, deadline: Timestamp) -> bool {
    let (now, check) = (Timestamp::read_clock(), [Operation::CheckTime(deadline)]);
    deadline <= now.saturating_add(CLOCK_TOLERANCE)
        || deadline <= now.saturating_add(REQUEST_LIFETIME)
            && get_result_code(&client.get_client().execute_submission(&check, None).await[0])
                == Some(ResultCode::Ok)
}

/// A resent look-up has no answer if a later write is older than it, as each repeated payment is. A status
/// needs no position among the writes, so those look-ups are sent again without them.
async fn repeat_reordered_lookups(
    client: &IndexedClient,
    operations: &[Operation<'_>],
    answers: &mut [CallResult],
) {
    let (lookups, reordered_answers): (Vec<_>, Vec<_>) = operations
        .iter()
        .zip(answers)
        .filter(|(_, answer)| **answer == Err(OutcomeUnknown::ReorderedRead.into()))
        .map(|(lookup, answer)| (lookup.clone(), answer))
        .unzip();
    let new_answers = client.execute_in_order(&lookups, |_| {}).await;
    for (answer, new_answer) in reordered_answers.into_iter().zip(new_answers) {
        *answer = new_answer;
    }
}

fn decide_step<'a>(
    index: usize,
    transaction: &'a Transaction,
    directory: &BankDirectory,
    withheld: &WithheldPayments,
    now: Timestamp,
) -> Step<'a> {
    let &Transaction { id, created_at, .. } = transaction;
    let decision = match (transaction.get_payment(), withheld.get(&id)) {
        (Some(payment), Some(status)) => Err(Box::new(Denial {
            status: status.clone(),
            transfer: decide_payment(payment, directory, now)
                .map_or_else(|denial| denial.transfer, Some),
        })),
        _ => build_operation(transaction, directory, now),
    };
    let (operation, denial) = match decision {
        Ok(operation) => (operation, None),
        Err(denial) if !denial.is_final() => (build_lookup(transaction), Some(denial)),
        // A rejection by the gateway cancels the payment's id on the ledger. Otherwise an attempt with
        // another directory or clock, later or already in flight, could still settle the payment.
        Err(denial) => (
            Operation::build_write(id, created_at, Command::CancelId),
            Some(denial),
        ),
    };
    let payment = transaction.get_payment().filter(|_| denial.is_none());
    Step {
        index,
        operation,
        denial,
        deadline: payment.and_then(|payment| payment.get_deadline()),
    }
}
