//! Replays the answered calls and the other banks' transfers on the [`Model`], in the ledger's order.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use anyhow::{Context, Result, anyhow, ensure};
use heronfield_model::{Mismatch, Model};
use heronfield_protocol::operation::encode_operations;
use heronfield_protocol::{
    BankId, Command, Detail, Event, Outcome, PaymentKey, RequestHeader, Route, SessionId,
    Timestamp, Transfer,
};

use super::driver::is_member;
use super::feed::Records;
use super::member::AnsweredCall;

const OFFSETTING_INTERVAL_US: u64 = 1_000_000;

type Observation<'a> = (&'a AnsweredCall, &'a Outcome);

/// A write that took a sequence number.
enum Step<'a> {
    Call(Observation<'a>),
    /// A transfer of a bank of the transfer load.
    Transfer(BankId, &'a Transfer<'a>),
}

/// A read, a repeated id or a refusal, which has changed nothing.
struct PendingCall<'a> {
    call: &'a AnsweredCall,
    /// It has followed the write with one of these.
    sequences: RangeInclusive<u64>,
    last_mismatch: Option<Mismatch>,
}

/// Checks every answer, and leaves `model` in the final state. The calls with one id must be in the
/// order of their invocation. Of `records` it uses the block times and the transfer load.
pub fn replay_calls(
    model: &mut Model,
    calls: &[AnsweredCall],
    records: &Records<'_>,
) -> Result<()> {
    let mut observations = Vec::from_iter(
        calls
            .iter()
            .filter_map(|call| Some((call, call.answer.as_ref().ok()?))),
    );
    // The sort is stable, so the first call of each sequence is the one that took it.
    observations
        .sort_by_key(|(call, outcome)| (outcome.sequence, call.get_recorded_write().is_none()));
    check_real_time_order(&observations)?;
    let (write_times, mut steps) = (
        collect_block_times(&observations),
        collect_transfers(records),
    );
    let refusals = calls.iter().filter(|call| call.answer.is_err());
    let mut later_calls =
        Vec::from_iter(refusals.map(|call| (call, bound_sequence(call, &observations))));
    for &(call, outcome) in &observations {
        let sequence = outcome.sequence;
        if call.get_recorded_write().is_some() && !steps.contains_key(&sequence) {
            let block_time = write_times
                .get(&sequence)
                .with_context(|| format!("no look-up found the write at sequence {sequence}"))?;
            steps.insert(sequence, (*block_time, Step::Call((call, outcome))));
        } else {
            later_calls.push((call, sequence..=sequence));
        }
    }
    later_calls.sort_by_key(|(_, sequences)| *sequences.start());
    let mut later_calls = later_calls.into_iter().peekable();
    let mut replay = Replay::new(model, records, write_times.into_values());
    for (sequence, step) in steps
        .iter()
        .map(|(&sequence, step)| (sequence, Some(step)))
        .chain([(u64::MAX, None)])
    {
        while let Some((call, sequences)) = later_calls.next_if(|next| *next.1.start() < sequence) {
            replay.pending.push(PendingCall {
                call,
                sequences,
                last_mismatch: None,
            });
        }
        replay.advance_time(step.map_or(Timestamp(u64::MAX), |step| step.0))?;
        replay.require_match_before(sequence)?;
        match step {
            Some((_, Step::Call(entry))) => check_outcome(replay.model, *entry, sequence - 1)?,
            Some((_, Step::Transfer(bank_id, transfer))) => replay
                .model
                .execute_observed_transfer(*bank_id, transfer)
                .map_err(|result| anyhow!("bank {bank_id} paid {transfer:?}, expected {result}"))?,
            None => replay.finish_block()?,
        }
    }
    Ok(())
}

struct Replay<'a> {
    model: &'a mut Model,
    /// The time of the current block.
    now: Timestamp,
    /// Those of the later blocks that have a known write or record. The others settle nothing.
    block_times: BTreeSet<Timestamp>,
    /// The offers and queued transfers that have ended, each with its block time.
    payment_ends: BTreeSet<(Timestamp, PaymentKey)>,
    /// The first of the consecutive blocks after which offsetting could have settled a transfer.
    gridlock_start: Option<Timestamp>,
    pending: Vec<PendingCall<'a>>,
}

impl<'a> Replay<'a> {
    fn new(
        model: &'a mut Model,
        records: &Records<'_>,
        write_times: impl Iterator<Item = Timestamp>,
    ) -> Self {
        let payment_ends = records.values().filter_map(|record| match &record.event {
            Event::PaymentEnded(ended) => Some((record.timestamp, ended.get_payment_ref().key)),
            _ => None,
        });
        let record_times = records.values().map(|record| record.timestamp);
        Self {
            model,
            now: Timestamp(0),
            block_times: record_times.chain(write_times).collect(),
            payment_ends: payment_ends.collect(),
            gridlock_start: None,
            pending: Vec::new(),
        }
    }

    /// Runs the blocks up to the start of that at `end_time`, and tries the pending calls in every state.
    fn advance_time(&mut self, end_time: Timestamp) -> Result<()> {
        ensure!(
            self.now <= end_time,
            "a write has the block time {end_time:?}, and an earlier one {:?}",
            self.now
        );
        self.match_pending_calls();
        while let Some(&time) = self.block_times.first().filter(|&&time| time <= end_time) {
            self.block_times.pop_first();
            self.finish_block()?;
            // A block that left no visible record may have run at any of these times.
            while let Some(deadline) = self.model.find_next_deadline().filter(|&next| next < time) {
                self.model.start_block(deadline);
                self.gridlock_start
                    .take_if(|_| self.model.select_offsetting_set().is_empty());
                self.match_pending_calls();
            }
            self.now = time;
            self.model.start_block(time);
            self.match_pending_calls();
        }
        Ok(())
    }

    /// A pass of offsetting that settles nothing is in no feed, so the time of the next one is an input.
    /// The model decides what a pass settles, and whether it is too early.
    fn finish_block(&mut self) -> Result<()> {
        self.model.settle_funded_transfers();
        let selected = self.model.select_offsetting_set();
        let has_ended = |&key| self.payment_ends.contains(&(self.now, key));
        if selected.is_empty() {
            self.gridlock_start = None;
        } else if selected.iter().any(has_ended) {
            self.gridlock_start = None;
            self.model.finish_block();
        } else {
            let start = *self.gridlock_start.get_or_insert(self.now);
            ensure!(
                self.now.0 < start.0 + OFFSETTING_INTERVAL_US,
                "offsetting has not settled {selected:?} from {start:?} to {:?}",
                self.now
            );
        }
        self.match_pending_calls();
        Ok(())
    }

    fn match_pending_calls(&mut self) {
        self.pending.retain_mut(|pending| {
            let call = pending.call;
            let verdict = match &call.answer {
                Ok(outcome) => check_outcome(self.model, (call, outcome), outcome.sequence),
                // The model would execute a write that it does not refuse.
                &Err(result) => {
                    check_outcome(&mut self.model.clone(), (call, &Outcome::new(result, 0)), 0)
                }
            };
            pending.last_mismatch = verdict.err();
            pending.last_mismatch.is_some()
        });
    }

    /// Fails if a call that preceded the write at `sequence` has matched no state.
    fn require_match_before(&mut self, sequence: u64) -> Result<(), Mismatch> {
        let mut pending = self.pending.iter_mut();
        let overdue = pending.find(|pending| *pending.sequences.end() < sequence);
        overdue
            .and_then(|pending| pending.last_mismatch.take())
            .map_or(Ok(()), Err)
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

/// Returns by sequence the saved transfers of the banks that are not members of this load.
fn collect_transfers<'a>(records: &'a Records<'a>) -> BTreeMap<u64, (Timestamp, Step<'a>)> {
    let steps = records.values().filter_map(|record| match &record.event {
        Event::Write(write) if !is_member(write.bank_id) => match &write.command {
            Command::Transfer(transfer) => Some((
                record.sequence,
                (record.timestamp, Step::Transfer(write.bank_id, transfer)),
            )),
            _ => None,
        },
        _ => None,
    });
    steps.collect()
}

/// The SDK reports a refusal without its sequence, so the reads before and after `call` bound that.
fn bound_sequence(
    call: &AnsweredCall,
    sorted_observations: &[Observation<'_>],
) -> RangeInclusive<u64> {
    let mut reads = sorted_observations
        .iter()
        .filter(|(other, _)| other.get_write().is_none());
    let earlier = reads
        .clone()
        .rfind(|(read, _)| read.completed_at < call.invoked_at);
    let later = reads.find(|(read, _)| read.invoked_at > call.completed_at);
    earlier.map_or(0, |read| read.1.sequence)..=later.map_or(u64::MAX - 1, |read| read.1.sequence)
}
