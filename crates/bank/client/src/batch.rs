//! Calls with any number of operations: how they are cut into submissions, and sent again.

use std::ops::Range;

use futures_util::future::{join, join_all};
use heronfield_protocol::{Operation, OperationId, ResultCode, Timestamp};

use crate::{CallResult, Client, ClientError, OutcomeUnknown};

/// This many operations always fit in a request.
const CHUNK_OPERATION_COUNT: usize = 32;

/// Cuts `operations` into the ranges that cannot be separated: a requirement with all of its direct
/// and indirect dependents, or any other single operation.
fn list_units(operations: &[Operation<'_>]) -> Vec<Range<usize>> {
    let mut units = Vec::<Range<usize>>::with_capacity(operations.len());
    for (index, operation) in operations.iter().enumerate() {
        let end = (index + 1).saturating_add(operation.get_dependent_count());
        match units.last_mut() {
            Some(unit) if index < unit.end => unit.end = unit.end.max(end.min(operations.len())),
            _ => units.push(index..end.min(operations.len())),
        }
    }
    units
}

/// Returns the indexes of the operations of each submission. A unit with dependents, or a query, is
/// a submission of its own.
fn list_submissions(operations: &[Operation<'_>], units: &[Range<usize>]) -> Vec<Vec<usize>> {
    let is_single = |unit: &Range<usize>| {
        unit.len() == 1 && !matches!(operations[unit.start], Operation::Query(_))
    };
    units
        .chunk_by(|first, second| is_single(first) && is_single(second))
        .flat_map(|run| run.chunks(CHUNK_OPERATION_COUNT))
        .map(|chunk| Vec::from_iter(chunk.iter().cloned().flatten()))
        .collect()
}

fn needs_retry(result: &CallResult) -> bool {
    use OutcomeUnknown::{Indeterminate, ReorderedRead};
    matches!(
        result,
        Err(ClientError::OutcomeUnknown(
            Indeterminate(ResultCode::Throttled) | ReorderedRead
        ))
    )
}

/// Returns whether `operation` is a `RequireHistory` or a `RequireNoLoss` that has failed, as every repeat of it would.
fn is_outdated_history(operation: &Operation<'_>, result: &CallResult) -> bool {
    matches!(
        operation,
        Operation::RequireHistory { .. } | Operation::RequireNoLoss { .. }
    ) && crate::get_result_code(result) == Some(ResultCode::NotFound)
}

/// Returns whether `operation` is a look-up and `result` is `not_found`.
fn is_absent_write(operation: &Operation<'_>, result: &CallResult) -> bool {
    matches!(operation, Operation::GetTransfer { .. })
        && result
            .as_ref()
            .is_ok_and(|outcome| outcome.result == ResultCode::NotFound)
}

/// If `operation` is a `RequireWrite` and `result` is `not_found`, returns the id to look up. The requirement
/// has no date, so the ledger answers an unused id and an expired one alike.
fn find_absent_requirement(operation: &Operation<'_>, result: &CallResult) -> Option<OperationId> {
    let (&Operation::RequireWrite { id, .. }, Ok(outcome)) = (operation, result) else {
        return None;
    };
    (outcome.result == ResultCode::NotFound).then_some(id)
}

impl Client {
    /// Executes one operation. Dropping the future does not withdraw it.
    pub async fn execute_operation(&self, operation: Operation<'_>) -> CallResult {
        self.execute_batch(&[operation]).await.remove(0)
    }

    /// Executes any number of operations and returns their results in the same order. They are not
    /// ordered among themselves, except that a requirement and its dependents share a request.
    ///
    /// Operations that are `throttled` are sent again until the timeout.
    /// Operations beyond [`Limits::max_queued_bytes`](crate::Limits::max_queued_bytes) are not sent.
    ///
    /// A look-up that is no dependent answers `not_found` only once the ledger's time has reached the start
    /// of this call, so no request that had expired by then can still execute.
    /// A `RequireWrite` whose write has left the retention is `too_old`, and its dependents are not executed.
    /// A write to a queued transfer says how that has ended, also once the end has left the ledger's state.
    pub async fn execute_batch(&self, operations: &[Operation<'_>]) -> Vec<CallResult> {
        let client = self.with_shared_timeout();
        let mut results = client.execute_batch_verbatim(operations).await;
        if let Some(lookups) = client.resolve_unknown_targets(operations, &mut results, true) {
            lookups.await;
        }
        results
    }

    /// Like [`Self::execute_batch`], but each write has the result of its record, even `unknown_payment` or
    /// `unknown_hold` for a transfer or a hold that has ended.
    pub async fn execute_batch_verbatim(&self, operations: &[Operation<'_>]) -> Vec<CallResult> {
        let (client, started_at) = (self.with_shared_timeout(), Timestamp::read_clock());
        let mut results = client.execute_with_retries(operations).await;
        let indexes = Vec::from_iter(
            list_units(operations)
                .into_iter()
                .map(|unit| unit.start)
                .filter(|&index| is_absent_write(&operations[index], &results[index])),
        );
        if indexes.is_empty() {
            return results;
        }
        let lookups = Vec::from_iter(indexes.iter().map(|&index| operations[index].clone()));
        let final_results = match client.wait_for_ledger_time(started_at).await {
            Ok(()) => client.execute_with_retries(&lookups).await,
            Err(error) => vec![Err(error); lookups.len()],
        };
        for (index, result) in indexes.into_iter().zip(final_results) {
            results[index] = result;
        }
        results
    }

    /// Waits until the ledger's calendar time has reached `time`, after which no request that expires
    /// earlier can execute. If the timeout ends first, it fails with [`OutcomeUnknown::ClockAhead`], or with
    /// `throttled` if `time` was in the future by the bank's clock too.
    pub async fn wait_for_ledger_time(&self, time: Timestamp) -> Result<(), ClientError> {
        let (operations, is_past) = (
            [Operation::CheckTime(time)],
            time <= Timestamp::read_clock(),
        );
        let result = self.execute_with_retries(&operations).await.remove(0);
        if is_past && needs_retry(&result) {
            return Err(OutcomeUnknown::ClockAhead.into());
        }
        match result?.result {
            ResultCode::Ok => Ok(()),
            result => Err(OutcomeUnknown::Indeterminate(result).into()),
        }
    }

    async fn execute_with_retries(&self, operations: &[Operation<'_>]) -> Vec<CallResult> {
        let client = self.with_shared_timeout();
        let units = list_units(operations);
        let mut results = client.execute_units(operations, &units).await;
        let client = &client;
        let checks = Vec::from_iter((0..operations.len()).filter_map(|index| {
            let id = find_absent_requirement(&operations[index], &results[index])?;
            Some(async move { (index, client.check_not_expired(id).await) })
        }));
        // The retries may take the whole timeout, so the checks run beside them.
        let retries = client.retry_units(operations, units, &mut results);
        for (index, check) in join(join_all(checks), retries).await.0 {
            if find_absent_requirement(&operations[index], &results[index]).is_some()
                && let Err(error) = check
            {
                results[index] = Err(match error.get_result_code() {
                    Some(ResultCode::IdUsed) => {
                        OutcomeUnknown::Indeterminate(ResultCode::TooOld).into()
                    }
                    _ => error.mark_as_sent(),
                });
            }
        }
        client.resolve_used_ids(operations, &mut results).await;
        results
    }

    /// Sends throttled operations again like [`Self::execute_batch`], but returns the ledger's answers as they are.
    pub(crate) async fn execute_unresolved(&self, operations: &[Operation<'_>]) -> Vec<CallResult> {
        let (client, units) = (self.with_shared_timeout(), list_units(operations));
        let mut results = client.execute_units(operations, &units).await;
        client.retry_units(operations, units, &mut results).await;
        results
    }

    /// Fails with `too_old` or `id_used` if `id` may belong to a write that has left the ledger's state.
    async fn check_not_expired(&self, id: OperationId) -> Result<(), ClientError> {
        let created_at = id.get_created_at().is_none().then(Timestamp::read_clock);
        let results = self.execute_submission(&[self.build_lookup(id, created_at)], None);
        results.await.remove(0).map(drop)
    }

    /// Sends the throttled ones of `units` again until the shared timeout, and updates `results`.
    async fn retry_units(
        &self,
        operations: &[Operation<'_>],
        units: Vec<Range<usize>>,
        results: &mut [CallResult],
    ) {
        let keep_throttled = |mut units: Vec<Range<usize>>, results: &[CallResult]| {
            units.retain(|unit| {
                results[unit.clone()].iter().any(needs_retry)
                    && !is_outdated_history(&operations[unit.start], &results[unit.start])
            });
            units
        };
        let state = (keep_throttled(units, results), results);
        self.retry_while_throttled(
            state,
            |(units, _)| units.len(),
            |(units, results)| async move {
                let new_results = self.execute_units(operations, &units).await;
                for (index, result) in units.iter().cloned().flatten().zip(new_results) {
                    // A retry without a reply adds nothing to the ledger's last answer.
                    let has_reply = result
                        .as_ref()
                        .is_err_and(|error| error.get_result_code().is_some());
                    if result.is_ok() || has_reply && results[index].is_err() {
                        results[index] = result;
                    }
                }
                (keep_throttled(units, results), results)
            },
        )
        .await;
    }

    /// Executes `units` once, and returns the results of their operations.
    async fn execute_units(
        &self,
        operations: &[Operation<'_>],
        units: &[Range<usize>],
    ) -> Vec<CallResult> {
        let execute_submission = |indexes: Vec<usize>| {
            let submission = Vec::from_iter(indexes.iter().map(|&index| operations[index].clone()));
            self.execute_submission(&submission, None)
        };
        let submissions = list_submissions(operations, units).into_iter();
        let results = join_all(submissions.map(execute_submission)).await;
        results.into_iter().flatten().collect()
    }
}
