//! Finds the reads that a second execution has moved behind the writes of their submission.
//!
//! A second execution returns the first outcome of each write and a new value for each read. So does the
//! first execution of writes that the caller repeats, where the reads are right. Faulty replicas can hide
//! a first execution, so only a sequence that was confirmed before the batch was signed tells the two apart.

use std::sync::Arc;

use heronfield_protocol::{Operation, Outcome, Request};
use parking_lot::Mutex;

use super::submission::is_read;
use crate::{CallResult, OutcomeUnknown};

/// A reset number and a sequence. A lossy view reset uses sequences again.
type Position = (u64, u64);

/// The highest position in any answer to a session. Its completions, which decode the answers, raise it.
#[derive(Clone, Debug, Default)]
pub(super) struct ConfirmedSequence(Arc<Mutex<Position>>);

impl ConfirmedSequence {
    pub(super) fn record_outcomes(&self, reset_number: u64, outcomes: &[Outcome]) {
        let sequences = outcomes.iter().map(|outcome| outcome.sequence);
        let position = (reset_number, sequences.max().unwrap_or(0));
        let mut confirmed = self.0.lock();
        *confirmed = position.max(*confirmed);
    }

    /// Returns the check for the answer to `request`, which has just been signed.
    pub(super) fn start_check(&self, request: Request) -> OrderCheck {
        OrderCheck {
            request,
            start_position: *self.0.lock(),
        }
    }
}

/// A request with reads beside writes, and the position that was confirmed when it was signed.
#[derive(Debug)]
pub(super) struct OrderCheck {
    pub request: Request,
    start_position: Position,
}

impl OrderCheck {
    /// Returns a sequence that precedes every execution of the request in the history of `reset_number`.
    pub(super) fn get_start_sequence(&self, reset_number: u64) -> u64 {
        match self.start_position {
            (number, sequence) if number == reset_number => sequence,
            _ => 0,
        }
    }
}

/// Replaces the outcome of each read that its sequence places out of order with a write of `operations`.
/// A write does not count if it was saved up to `start_sequence`, or no later than a write before it.
///
/// With `is_consecutive`, no other write may lie between a read and the write before it either.
pub fn discard_reordered_reads(
    operations: &[Operation<'_>],
    results: &mut [CallResult],
    start_sequence: u64,
    is_consecutive: bool,
) {
    let mut max_sequence = start_sequence;
    let get_write_sequence = |(operation, result): (&Operation, &CallResult)| {
        let outcome = result.as_ref().ok()?;
        let is_new_write = matches!(operation, Operation::Write(_))
            && outcome.result.is_recorded()
            && outcome.sequence > max_sequence;
        is_new_write.then(|| {
            max_sequence = outcome.sequence;
            outcome.sequence
        })
    };
    let write_sequences = Vec::from_iter(operations.iter().zip(&*results).map(get_write_sequence));
    let mut later_sequences = write_sequences.iter().flatten().peekable();
    let mut earlier_sequence = None;
    for ((operation, result), write_sequence) in
        operations.iter().zip(results).zip(&write_sequences)
    {
        if write_sequence.is_some() {
            earlier_sequence = later_sequences.next();
        } else if let Ok(read) = &result
            && is_read(operation)
        {
            let next_sequence = later_sequences.peek();
            let sees_later_write = next_sequence.is_some_and(|&&next| read.sequence >= next);
            let is_late = earlier_sequence.is_some_and(|&earlier| read.sequence > earlier);
            if sees_later_write || is_consecutive && is_late {
                *result = Err(OutcomeUnknown::ReorderedRead.into());
            }
        }
    }
}
