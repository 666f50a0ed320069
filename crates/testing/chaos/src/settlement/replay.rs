//! Replays the answered calls on the [`Model`], in the order of their sequence numbers.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use heronfield_model::{Mismatch, Model};
use heronfield_protocol::operation::encode_operations;
use heronfield_protocol::{Command, Detail, Outcome, RequestHeader, Route, SessionId, Timestamp};

use super::member::AnsweredCall;

type Observation<'a> = (&'a AnsweredCall, &'a Outcome);

/// Checks every answer, and leaves `model` in the final state. The calls with one id must be in the
/// order of their invocation.
pub fn replay_calls(model: &mut Model, calls: &[AnsweredCall]) -> Result<()> {
    let mut observations = Vec::from_iter(
        calls
            .iter()
            .filter_map(|call| Some((call, call.answer.as_ref().ok()?))),
    );
    // The sort is stable, so the first call of each sequence is the one that took it.
    observations
        .sort_by_key(|(call, outcome)| (outcome.sequence, call.get_recorded_write().is_none()));
    check_real_time_order(&observations)?;
    let block_times = collect_block_times(&observations);
    let mut replay = Replay {
        model,
        expiry_times: BTreeSet::new(),
        pending: Vec::new(),
    };
    let mut last_sequence = 0;
    for (call, outcome) in observations {
        if call.get_recorded_write().is_some() && outcome.sequence > last_sequence {
            last_sequence = outcome.sequence;
            let block_time = block_times.get(&last_sequence).with_context(|| {
                format!("no look-up found the write at sequence {last_sequence}")
            })?;
            replay.apply_write((call, outcome), *block_time)?;
        } else {
            replay.pending.push((call, outcome));
        }
    }
    replay.check_pending_calls(Timestamp(u64::MAX))?;
    check_refusals(model, calls)
}

struct Replay<'a> {
    model: &'a mut Model,
    /// The future block times at which a hold may expire.
    expiry_times: BTreeSet<Timestamp>,
    /// The reads and repeated ids since the last new write.
    pending: Vec<Observation<'a>>,
}

impl Replay<'_> {
    fn apply_write(
        &mut self,
        (call, outcome): Observation<'_>,
        block_time: Timestamp,
    ) -> Result<(), Mismatch> {
        self.check_pending_calls(block_time)?;
        self.model.start_block(block_time);
        if let Some(Command::CreateHold(hold)) = call.get_write().map(|write| &write.command) {
            self.expiry_times
                .insert(Timestamp(block_time.0 + hold.timeout_us));
        }
        check_outcome(self.model, (call, outcome), outcome.sequence - 1)
    }

    /// A reply to a read has no block time, so it must match the state at some time up to `end_time`.
    fn check_pending_calls(&mut self, end_time: Timestamp) -> Result<(), Mismatch> {
        for expiry_time in self.expiry_times.extract_if(..=end_time, |_| true) {
            self.pending
                .retain(|&entry| check_outcome(self.model, entry, entry.1.sequence).is_err());
            self.model.start_block(expiry_time);
        }
        self.pending
            .drain(..)
            .try_for_each(|entry| check_outcome(self.model, entry, entry.1.sequence))
    }
}

/// Checks the call as a request of its own that follows the write at `last_sequence`.
fn check_outcome(
    model: &mut Model,
    (call, outcome): Observation<'_>,
    last_sequence: u64,
) -> Result<(), Mismatch> {
    let header = RequestHeader {
        bank_id: call.bank_id,
        public_key: call.public_key,
        session_id: SessionId(0),
        route: Route::BROADCAST,
        nonce: 0,
        expires_at: Timestamp(u64::MAX),
        operation_count: 1,
    };
    let payload = encode_operations(std::slice::from_ref(&call.operation));
    model.set_sequence(last_sequence);
    model.check_request(&header, &payload, std::slice::from_ref(outcome))
}

/// Returns by sequence the block time of each write that was looked up.
fn collect_block_times(observations: &[Observation<'_>]) -> BTreeMap<u64, Timestamp> {
    let block_times = observations
        .iter()
        .filter_map(|(_, outcome)| match &outcome.detail {
            Detail::StoredWrite(write) => Some((write.sequence, write.timestamp)),
            _ => None,
        });
    block_times.collect()
}

/// Checks that no read is stale (P2). The history checker does the same for the writes.
fn check_real_time_order(sorted_observations: &[Observation<'_>]) -> Result<()> {
    let mut earliest_later_completion = None;
    for chunk in sorted_observations
        .chunk_by(|first, second| first.1.sequence == second.1.sequence)
        .rev()
    {
        for (call, outcome) in chunk.iter().filter(|(call, _)| call.get_write().is_none()) {
            ensure!(
                earliest_later_completion
                    .is_none_or(|completed_at| completed_at >= call.invoked_at),
                "bank {} got the stale {outcome:?} for {:?}",
                call.bank_id,
                call.operation
            );
        }
        let completions = chunk.iter().map(|(call, _)| call.completed_at);
        earliest_later_completion = completions.chain(earliest_later_completion).min();
    }
    Ok(())
}

/// Neither an account's owner nor a proposal's approvals change, so the final state must give the
/// same `unauthorized` or `not_approved`, unless another write has taken the id since.
fn check_refusals(model: &mut Model, calls: &[AnsweredCall]) -> Result<()> {
    let recorded_ids = BTreeSet::from_iter(
        calls
            .iter()
            .filter_map(|call| Some(call.get_recorded_write()?.0.id)),
    );
    for call in calls {
        if let Err(result) = call.answer
            && call
                .get_write()
                .is_none_or(|write| !recorded_ids.contains(&write.id))
        {
            check_outcome(model, (call, &Outcome::new(result, 0)), 0)?;
        }
    }
    Ok(())
}
