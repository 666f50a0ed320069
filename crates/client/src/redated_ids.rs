//! Keeps an expired UUIDv7 from being executed again under a later `created_at`.
//!
//! The time inside the id bounds where its first use can be. A bank may also generate ids long
//! before it uses them, so such a write is executed if the history shows that it is new.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use heronfield_protocol::{Command, Operation, OperationId, ResultCode, Timestamp};

use crate::{CallResult, Client, ClientError, OutcomeUnknown, WriteId};

/// An id that is older than this at its `created_at` is not checked. One in 64 random 128-bit ids
/// looks like a UUIDv7, but only one in 30 million has a time in this period.
const MAX_ID_AGE: Duration = Duration::from_secs(7 * 24 * 3600);
const PROBE_LENGTH: usize = 3;
const TOO_OLD: ClientError =
    ClientError::OutcomeUnknown(OutcomeUnknown::Indeterminate(ResultCode::TooOld));

/// Returns the id of a write and the time inside it, if that is before both the write's
/// `created_at` and `max_id_time`.
fn find_earlier_identity(operation: &Operation<'_>, max_id_time: Timestamp) -> Option<WriteId> {
    let Operation::Write(write) = operation else {
        return None;
    };
    let id_times = write.created_at.saturating_sub(MAX_ID_AGE)..write.created_at.min(max_id_time);
    let identity = WriteId::from_parts(write.id, None).ok()?;
    (id_times.contains(&identity.created_at) && write.command != Command::Tombstone)
        .then_some(identity)
}

/// Executes `write` only if the ledger retains its id, and asks whether the id may have expired.
fn build_probe<'a>(identity: WriteId, write: &Operation<'a>) -> [Operation<'a>; PROBE_LENGTH] {
    let requirement = Operation::RequireWrite {
        id: identity.id,
        dependent_count: 1,
    };
    [requirement, write.clone(), identity.build_lookup()]
}

impl Client {
    /// Executes independent `operations`, without repeating those that are throttled.
    pub(crate) async fn execute_once(&self, operations: &[Operation<'_>]) -> Vec<CallResult> {
        let min_retention = Duration::from_micros(self.get_genesis().parameters.min_retention_us);
        let max_id_time = Timestamp::read_clock().saturating_sub(min_retention);
        let redated = Vec::from_iter(operations.iter().enumerate().filter_map(
            |(index, operation)| Some((index, find_earlier_identity(operation, max_id_time)?)),
        ));
        if redated.is_empty()
            || operations
                .iter()
                .any(|operation| crate::session::get_dependent_count(operation) > 0)
        {
            return self.execute_submission(operations, None).await;
        }
        let results = self.answer_used_ids(operations, redated).await;
        let unanswered = Vec::from_iter(
            (operations.iter().zip(&results))
                .filter(|(_, result)| result.is_none())
                .map(|(operation, _)| operation.clone()),
        );
        let mut new_results = self.execute_submission(&unanswered, None).await.into_iter();
        Vec::from_iter(
            (results.into_iter()).filter_map(|result| result.or_else(|| new_results.next())),
        )
    }

    /// Returns a result at the index of each `redated` write that is not known to be new.
    async fn answer_used_ids(
        &self,
        operations: &[Operation<'_>],
        mut redated: Vec<(usize, WriteId)>,
    ) -> Vec<Option<CallResult>> {
        let probes = (redated.iter())
            .flat_map(|&(index, identity)| build_probe(identity, &operations[index]));
        let probes = Vec::from_iter(probes);
        let answers = self.execute_submission(&probes, None).await;
        let is_absent = |answer: &CallResult| matches!(answer, Ok(outcome) if outcome.result == ResultCode::NotFound);
        let mut results = vec![None; operations.len()];
        for (&(index, _), [requirement, write, lookup]) in redated.iter().zip(answers.as_chunks().0)
        {
            results[index] = match is_absent(requirement) {
                true => (!is_absent(lookup)).then(|| lookup.clone()),
                false => Some(write.clone()),
            };
        }
        redated.retain(|&(index, _)| results[index] == Some(Err(TOO_OLD)));
        let unused_ids = self.find_unused_ids(&redated).await.unwrap_or_default();
        for (index, identity) in redated {
            results[index].take_if(|_| unused_ids.contains(&identity.id));
        }
        results
    }

    /// Returns the ids of `redated` that no expired write has, or `None` if the archives cannot be
    /// searched within the timeout.
    async fn find_unused_ids(&self, redated: &[(usize, WriteId)]) -> Option<HashSet<OperationId>> {
        let deadline = Instant::now() + self.get_limits().timeout;
        // The bank's clock is at most this far ahead of the block that executes its request.
        let max_clock_skew = self.get_genesis().parameters.get_max_request_lifetime();
        let id_times = redated.iter().map(|(_, identity)| identity.created_at);
        let from = id_times.min()?.saturating_sub(max_clock_skew);
        let start_index = self
            .find_range(None, Some(from), None)
            .await
            .ok()?
            .start_index;
        let end_index = self.find_range(None, None, None).await.ok()?.start_index;
        let mut reader = self.open_write_reader(start_index..end_index);
        let mut ids: HashSet<_> = redated.iter().map(|(_, identity)| identity.id).collect();
        while !ids.is_empty()
            && let Some(page) = reader.read_page().await.ok()?
        {
            if Instant::now() > deadline {
                return None;
            }
            for (_, record) in page.entries.iterate_records() {
                if let Some((_, id, _)) = record.get_header().write {
                    ids.remove(&id);
                }
            }
        }
        Some(ids)
    }
}
