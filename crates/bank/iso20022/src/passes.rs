//! Sends the transactions of a document in order, and none of its payments after its deadline.
//!
//! A *pass* sends the unanswered transactions in requests that expire at their earliest deadline. If
//! that stops it, the next pass postpones the payments whose deadlines are too near to be met.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use heronfield_client::session::REQUEST_LIFETIME;
use heronfield_client::{CallResult, Client, ClientError, OutcomeUnknown, WriteId};
use heronfield_protocol::{BankName, Command, Operation, OperationId, ResultCode, Timestamp};
use heronfield_submission::execution::{get_first_created_at, get_result_code};

use super::clocks::{ClockReadings, has_ledger_reached, read_clocks};
use super::decision::{Denial, decide_payment, find_credited_bank};
use super::directory::BankDirectory;
use super::offers::{Candidate, prepare_writes};
use super::{Payment, Transaction, TransactionStatus};

/// The time that the second pass has at least. It doubles after each pass without an answer.
const MIN_PASS_DURATION: Duration = Duration::from_millis(250);
/// A commit fits in this time at any supported round trip.
const MAX_PASS_DURATION: Duration = Duration::from_secs(4);
/// A request may time out this long before the wall clock shows its deadline.
const CLOCK_TOLERANCE: Duration = Duration::from_millis(50);

/// The answer of a transaction that is not sent because an earlier payment may still execute.
pub(super) const SKIPPED: ClientError =
    ClientError::OutcomeUnknown(OutcomeUnknown::Indeterminate(ResultCode::Skipped));

/// A transaction with the id under which it is executed.
pub(super) struct Attempt<'a> {
    pub(super) id: OperationId,
    pub(super) transaction: &'a Transaction,
    /// Why the payment is only looked up, if it may be settled under another id.
    pub(super) withheld_status: Option<Box<TransactionStatus>>,
    /// Set by a pass that sends the payment without details.
    pub(super) lacks_details: AtomicBool,
}

impl<'a> Attempt<'a> {
    pub(super) fn new(transaction: &'a Transaction) -> Self {
        Self {
            id: transaction.id,
            transaction,
            withheld_status: None,
            lacks_details: AtomicBool::new(false),
        }
    }

    pub(super) fn withhold_payment(&mut self, status: TransactionStatus) {
        self.withheld_status = Some(Box::new(TransactionStatus {
            is_refused: true,
            ..status
        }));
    }

    pub(super) fn build_lookup(&self) -> Operation<'static> {
        Operation::GetTransfer {
            id: self.id,
            created_at: self.transaction.created_at,
        }
    }

    /// Returns the transfer of a payment, or the look-up of a status request.
    pub(super) fn build_operation(
        &self,
        directory: &BankDirectory,
        now: impl Into<ClockReadings>,
    ) -> Result<Operation<'a>, Box<Denial>> {
        let Some(payment) = self.transaction.get_payment() else {
            return Ok(self.build_lookup());
        };
        if let Some(status) = self.withheld_status.as_deref().cloned() {
            return Err(Box::new(Denial { status }));
        }
        let command = Command::Transfer(decide_payment(payment, directory, now)?);
        Ok(
            Operation::build_write(self.id, self.transaction.created_at, command)
                .with_terms_digest(Some(payment.terms_digest.clone())),
        )
    }
}

/// One transaction as it is decided at the start of a pass.
struct Step<'a> {
    index: usize,
    operation: Operation<'a>,
    denial: Option<Box<Denial>>,
    /// Only a transfer has one.
    deadline: Option<Timestamp>,
}

/// The answer to each transaction, and why it was no transfer, if it was denied.
type Answers = (Vec<CallResult>, Vec<Option<Box<Denial>>>);

/// Executes `attempts` under the dates of their messages. Under any later date, the bank's horizon
/// would not keep an unchanged message from being paid again.
pub(super) async fn execute_attempts(
    client: &Client,
    directory: &BankDirectory,
    attempts: &[Attempt<'_>],
    report_progress: impl Fn(usize),
) -> Answers {
    let (mut answers, denials) = run_passes(client, directory, attempts, report_progress).await;
    confirm_late_refusals(client, attempts, &mut answers).await;
    look_up_differing_writes(client, attempts, &mut answers).await;
    (answers, denials)
}

/// Replaces each `id_conflict` among `answers` with the look-up of the earlier write. So it does with a repeat under
/// the same date, which differs only in its [origin](super::origin) if an earlier release has sent the same message,
/// and with each repeat of an indirect payment, whose id another debtor agent may have used.
async fn look_up_differing_writes(
    client: &Client,
    attempts: &[Attempt<'_>],
    answers: &mut [CallResult],
) {
    let (differing_answers, lookups): (Vec<_>, Vec<_>) = answers
        .iter_mut()
        .zip(attempts)
        .filter(|(answer, attempt)| {
            let transaction = attempt.transaction;
            let is_indirect = transaction
                .get_payment()
                .is_some_and(|payment| payment.origin.is_indirect);
            get_result_code(answer) == Some(ResultCode::IdConflict)
                || get_first_created_at(answer)
                    .is_some_and(|date| is_indirect || date == transaction.created_at)
        })
        .map(|(answer, attempt)| (answer, attempt.build_lookup()))
        .unzip();
    let earlier_writes = client.execute_in_order(&lookups, |_| {}).await;
    for (answer, earlier_write) in differing_answers.into_iter().zip(earlier_writes) {
        *answer = earlier_write;
    }
}

/// A request for a payment whose deadline has passed by the bank's clock can execute until the ledger's
/// time has passed it too. Only a look-up after that shows that the payment is not settled.
async fn confirm_late_refusals(
    client: &Client,
    attempts: &[Attempt<'_>],
    answers: &mut [CallResult],
) {
    let (now, mut last_deadline) = (Timestamp::read_clock(), None);
    let (mut refusals, mut lookups) = (Vec::new(), Vec::new());
    for (attempt, answer) in attempts.iter().zip(answers) {
        let deadline = attempt
            .transaction
            .get_payment()
            .and_then(Payment::get_deadline);
        if deadline.is_some_and(|deadline| deadline < now)
            && get_result_code(answer) == Some(ResultCode::NotFound)
        {
            last_deadline = last_deadline.max(deadline);
            refusals.push(answer);
            lookups.push(attempt.build_lookup());
        }
    }
    let Some(deadline) = last_deadline else {
        return;
    };
    let time = deadline.saturating_add(Duration::from_micros(1));
    let final_answers = match client.wait_for_ledger_time(time).await {
        Ok(()) => client.execute_in_order(&lookups, |_| {}).await,
        Err(error) => vec![Err(error); lookups.len()],
    };
    for (answer, final_answer) in refusals.into_iter().zip(final_answers) {
        *answer = final_answer;
    }
}

async fn run_passes(
    client: &Client,
    directory: &BankDirectory,
    attempts: &[Attempt<'_>],
    report_progress: impl Fn(usize),
) -> Answers {
    let mut answers = vec![Err(SKIPPED); attempts.len()];
    let mut denials = Vec::from_iter(attempts.iter().map(|_| None));
    let mut is_first_pass = true;
    let (mut pass_duration, mut progressed_at) = (Duration::ZERO, Instant::now());
    // It is ahead of the bank's clock if that is behind the ledger's time.
    let mut expired_deadline = Timestamp(0);
    loop {
        let indexes = (0..attempts.len()).filter(|&index| answers[index].is_err());
        let indexes = Vec::from_iter(indexes);
        let answered_count = attempts.len() - indexes.len();
        let (mut steps, failure) = prepare_steps(client, directory, attempts, &indexes).await;
        if let Some(error) = failure {
            answers[indexes[steps.len()]] = Err(error.mark_as_sent());
        }
        let min_deadline = Timestamp::read_clock()
            .max(expired_deadline)
            .saturating_add(pass_duration);
        let is_due = |step: &Step| {
            step.deadline
                .is_none_or(|deadline| deadline >= min_deadline)
        };
        let can_postpone = !is_first_pass && steps.iter().any(is_due);
        let postponed_count = steps
            .extract_if(.., |step| can_postpone && !is_due(step))
            .count();
        if steps.is_empty() {
            return (answers, denials);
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
            (answers[index], denials[index]) = (answer, denial);
        }
        let has_time = progressed_at.elapsed() < client.get_limits().timeout;
        match deadline {
            _ if is_complete && postponed_count > 0 => {}
            Some(deadline) if !is_complete && has_time && has_expired(client, deadline).await => {
                expired_deadline = expired_deadline.max(deadline);
                tokio::time::sleep(CLOCK_TOLERANCE).await;
            }
            _ => return (answers, denials),
        }
    }
}

/// Returns the steps of the `attempts` at `indexes`. If the ledger does not answer a read that one of them needs, they end
/// before that one, so that no later payment overtakes it, and the error is returned too.
async fn prepare_steps<'a>(
    client: &Client,
    directory: &BankDirectory,
    attempts: &[Attempt<'a>],
    indexes: &[usize],
) -> (Vec<Step<'a>>, Option<ClientError>) {
    let mut conditions = Vec::new();
    for &index in indexes {
        if let Some(payment) = attempts[index].transaction.get_payment() {
            conditions.extend(&payment.conditions);
        }
    }
    let now = match read_clocks(client, conditions.into_iter()).await {
        Ok(now) => now,
        Err(error) => return (Vec::new(), Some(error)),
    };
    let steps = indexes
        .iter()
        .map(|&index| decide_step(index, &attempts[index], directory, now));
    let mut steps = Vec::from_iter(steps);
    let failure = add_details(client, directory, attempts, &mut steps).await;
    (steps, failure.err())
}

/// Replaces each plain transfer among `steps` with the offer that has its details, or with a look-up if it is refused.
/// If it fails, `steps` end before the payment that it could not prepare.
async fn add_details<'a>(
    client: &Client,
    directory: &BankDirectory,
    attempts: &[Attempt<'a>],
    steps: &mut Vec<Step<'a>>,
) -> Result<(), ClientError> {
    let (mut positions, mut candidates) = (Vec::new(), Vec::new());
    for (position, step) in steps.iter_mut().enumerate() {
        let attempt = &attempts[step.index];
        if step.denial.is_none()
            && let Some(payment) = attempt.transaction.get_payment()
            && let Operation::Write(write) =
                std::mem::replace(&mut step.operation, attempt.build_lookup())
            && let Command::Transfer(transfer) = write.command
        {
            candidates.push(Candidate {
                write_id: WriteId {
                    id: write.id,
                    created_at: write.created_at,
                },
                terms_digest: write.terms_digest,
                credited_bank: find_credited_bank(payment, directory)
                    .map_or(BankName::Account(transfer.credit_account), BankName::Id),
                transfer,
                payment,
            });
            positions.push(position);
        }
    }
    let mut preparations = Vec::with_capacity(candidates.len());
    let result = prepare_writes(client, &candidates, &mut preparations).await;
    if let Some(&position) = positions.get(preparations.len()) {
        steps.truncate(position);
    }
    for (position, preparation) in positions.into_iter().zip(preparations) {
        let step = &mut steps[position];
        match preparation {
            Ok((write, has_details)) => {
                step.operation = write;
                attempts[step.index]
                    .lacks_details
                    .store(!has_details, Ordering::Relaxed);
            }
            Err(status) => {
                (step.denial, step.deadline) = (Some(Box::new(Denial { status: *status })), None)
            }
        }
    }
    result
}

/// Returns whether requests have expired at `deadline`, by the bank's clock or by the ledger's time.
async fn has_expired(client: &Client, deadline: Timestamp) -> bool {
    let now = Timestamp::read_clock();
    deadline <= now.saturating_add(CLOCK_TOLERANCE)
        || deadline <= now.saturating_add(REQUEST_LIFETIME)
            && has_ledger_reached(client, deadline).await == Ok(true)
}

/// A resent look-up has no answer if a later write is older than it, as each repeated payment is. A status
/// needs no position among the writes, so those look-ups are sent again without them.
async fn repeat_reordered_lookups(
    client: &Client,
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
    attempt: &Attempt<'a>,
    directory: &BankDirectory,
    now: ClockReadings,
) -> Step<'a> {
    let transaction = attempt.transaction;
    let (operation, denial) = match attempt.build_operation(directory, now) {
        Ok(operation) => (operation, None),
        Err(denial) if !denial.is_final() => (attempt.build_lookup(), Some(denial)),
        // A rejection by the gateway cancels the payment's id on the ledger. Otherwise an attempt with
        // another directory or clock, later or already in flight, could still settle the payment.
        Err(denial) => (
            Operation::build_write(attempt.id, transaction.created_at, Command::CancelId)
                .with_terms_digest(
                    transaction
                        .get_payment()
                        .map(|payment| payment.terms_digest.clone()),
                ),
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

#[cfg(test)]
mod tests {
    use heronfield_mock_cluster::{Behavior, MockCluster};
    use heronfield_protocol::{AccountId, BankId, Currency, DirectoryEntry};

    use super::*;
    use crate::directory::Entries;
    use crate::{BusinessTimeZone, read_document};

    #[tokio::test]
    async fn send_no_payment_after_one_whose_key_was_not_read() {
        let cluster = MockCluster::start_replicas([Behavior::FailsKeyLookupOfBank2; 7]);
        let client = Client::connect_bank(&cluster.config).unwrap();
        let mut entries = Entries::default();
        for bank_id in (1..=3).map(BankId) {
            let entry = DirectoryEntry {
                bank_id,
                bic: None,
                settlement_account: Some(AccountId(bank_id.0.into())),
            };
            entries
                .banks
                .insert((BankName::Id(bank_id), Currency::EUR), entry);
        }
        let documents = [3, 2, 3].map(|bank_id| {
            let text = include_str!("../tests/fixtures/pacs.008.single.xml")
                .replace("<MmbId>2<", &format!("<MmbId>{bank_id}<"));
            read_document(text.as_bytes(), &BusinessTimeZone::UTC).unwrap()
        });
        let attempts = documents
            .each_ref()
            .map(|document| Attempt::new(&document.transactions[0]));
        let directory = BankDirectory::new(entries, BankId(1));
        let (answers, _) = execute_attempts(&client, &directory, &attempts, |_| {}).await;
        assert_eq!(
            Vec::from_iter(answers.iter().map(get_result_code)),
            [
                ResultCode::Ok,
                ResultCode::Unauthorized,
                ResultCode::Skipped
            ]
            .map(Some)
        );
    }
}
