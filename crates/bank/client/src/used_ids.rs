//! Gives an id that the ledger has answered with `id_used` its first outcome, from the replicas' archives.

use std::collections::BTreeMap;

use futures_util::future::join_all;
use heronfield_protocol::{ActivityQuery, Command, Operation, RecordedWrite, ResultCode};

use crate::{CallResult, Client, ClientError, OutcomeUnknown, QueryError};

/// One query reads the needed records among this many consecutive ones, such as those of a file.
const WINDOW_RECORD_COUNT: u64 = 4000;
/// Such a query costs the bank as much as this many short ones.
const MIN_WINDOW_ANSWER_COUNT: usize = 25;

const TOO_OLD: CallResult = Err(ClientError::OutcomeUnknown(OutcomeUnknown::Indeterminate(
    ResultCode::TooOld,
)));

/// An operation, the sequence of its `id_used`, and the answer to replace.
type UsedAnswer<'a> = (&'a Operation<'a>, u64, &'a mut CallResult);

/// Returns the index of the record that has the outcome of `operation`, if `answer` names one, and the sequence of `answer`.
fn get_used_record(operation: &Operation<'_>, answer: &CallResult) -> Option<(u64, u64)> {
    match (operation, answer) {
        (Operation::Write(write), _) if write.command == Command::Tombstone => None,
        (
            Operation::Write(_) | Operation::GetTransfer { .. },
            &Err(ClientError::OutcomeUnknown(OutcomeUnknown::IdUsed {
                record_index,
                sequence,
            })),
        ) => Some((record_index, sequence)),
        _ => None,
    }
}

/// Answers `operation` as the ledger would have at `sequence` if it still had `first`.
fn answer_from_record(
    operation: &Operation<'_>,
    sequence: u64,
    first: &RecordedWrite<'_>,
) -> CallResult {
    match operation {
        // The outcome left the id index before this record did.
        _ if first.write.command == Command::Tombstone => TOO_OLD,
        Operation::Write(write) if write.id == first.write.id => Ok(first.answer_repeat(write)),
        Operation::GetTransfer { id, .. } if *id == first.write.id => {
            Ok(first.answer_lookup(sequence))
        }
        _ => Err(OutcomeUnknown::MalformedReply.into()),
    }
}

impl Client {
    /// Replaces each `id_used` among `answers` with the first outcome of its id, or with `too_old` if the
    /// replicas have pruned or discarded the record. It stays if the archives do not answer in time.
    pub(crate) async fn resolve_used_ids(
        &self,
        operations: &[Operation<'_>],
        answers: &mut [CallResult],
    ) {
        let mut used_answers = BTreeMap::<u64, Vec<_>>::new();
        for (operation, answer) in operations.iter().zip(answers) {
            if let Some((record_index, sequence)) = get_used_record(operation, answer) {
                used_answers
                    .entry(record_index)
                    .or_default()
                    .push((operation, sequence, answer));
            }
        }
        // A window lies in one segment, because the archives may have one segment and not the next.
        let segment_size = self.get_genesis().parameters.segment_record_count;
        let mut windows = Vec::new();
        while let Some((&start, _)) = used_answers.first_key_value() {
            let segment_end = (start + 1).next_multiple_of(segment_size);
            let mut end = segment_end.min(start + WINDOW_RECORD_COUNT);
            if used_answers
                .range(..end)
                .nth(MIN_WINDOW_ANSWER_COUNT - 1)
                .is_none()
            {
                end = end.min(start + ActivityQuery::SHORT_READ_RECORD_COUNT);
            }
            let later_answers = used_answers.split_off(&end);
            // The box keeps a query out of the future of every call.
            windows.push(Box::pin(
                self.resolve_window(std::mem::replace(&mut used_answers, later_answers)),
            ));
        }
        join_all(windows).await;
    }

    /// `answers` are by the index of their record.
    async fn resolve_window(&self, mut answers: BTreeMap<u64, Vec<UsedAnswer<'_>>>) {
        while let Some((&start, &last)) = answers.keys().next().zip(answers.keys().next_back()) {
            let page = match self
                .read_writes(start..last + 1, WINDOW_RECORD_COUNT as u32)
                .await
            {
                Ok(page) if page.end_index > start => page,
                Err(QueryError::Refused(ResultCode::TooOld)) => {
                    return answers
                        .into_values()
                        .flatten()
                        .for_each(|(.., answer)| *answer = TOO_OLD);
                }
                Ok(_) => return,
                Err(error) => {
                    return tracing::warn!(%error, record_index = start, "cannot read the record of a used id");
                }
            };
            for (record_index, record) in page.entries.iterate_records() {
                if let Some(answers) = answers.remove(&record_index)
                    && let Some(first) = record.into_recorded_write(record_index)
                {
                    for (operation, sequence, answer) in answers {
                        *answer = answer_from_record(operation, sequence, &first);
                    }
                }
            }
            answers = answers.split_off(&page.end_index);
        }
    }
}
