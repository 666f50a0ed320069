//! What a replica may execute, answer and discard: agreement, P4 and P6.

use heronfield_checker::ViolationKind;
use heronfield_pipeline::{CommittedBlock, StateEvent};
use heronfield_protocol::outcome::decode_outcomes;
use heronfield_protocol::{Checkpoint, Compact, Height, Operation, Outcome, ReplicaStatus, Reply};

use super::{ExpectedReply, Invariants, NodeId, QueryCancellation};
use crate::coverage::Coverage;

impl Invariants {
    /// Checks P4 when the readiness of `machine` changes.
    pub fn check_readiness(&mut self, machine: NodeId, status: &ReplicaStatus) {
        if !status.is_ready {
            return;
        }
        let process = &mut self.machines[machine].process;
        (process.has_been_ready, process.has_been_ready_in_epoch) = (true, true);
        let checkpoint = status.stable_checkpoint;
        if checkpoint.is_none_or(|checkpoint| !self.is_stable(&checkpoint)) {
            let message = format!("became ready at {checkpoint:?}, which is not stable");
            self.add_violation(ViolationKind::AnswerBeforeReady, machine, message);
        }
    }

    /// Checks P4 for a reply to a bank, and that the model allows it.
    pub fn check_reply(&mut self, machine: NodeId, reply: &Reply) {
        let facts = &self.machines[machine];
        let request = self
            .executed_requests
            .entry(reply.request_digest)
            .or_default();
        // A query is answered on another thread, which learns of a divergence a moment later.
        let is_exempt = request.is_query && facts.process.pending_cancellation.is_some();
        let is_state_trusted = facts.process.is_state_certified || is_exempt;
        if !facts.process.has_been_ready || !is_state_trusted {
            let message = "replied to a bank before its state matched a stable checkpoint";
            return self.add_violation(ViolationKind::AnswerBeforeReady, machine, message);
        }
        // Replicas differ in how much of the archive they keep.
        let reports_absence = |expected: &ExpectedReply| {
            let [actual, expected] =
                [&reply.payload, &expected.payload].map(|payload| decode_outcomes(payload, 1));
            actual.is_ok_and(|actual| {
                expected.is_ok_and(|expected| {
                    actual[0] == Outcome::new(self.absence_result, expected[0].sequence)
                })
            })
        };
        let is_expected = |expected: &ExpectedReply| {
            expected.payload == reply.payload
                || expected.reads_expired_record && reports_absence(expected)
        };
        if !facts.has_diverged && !request.expected_replies.iter().any(is_expected) {
            let message =
                format!("sent {reply:?}, which differs from the committed order's: {request:?}");
            self.add_violation(ViolationKind::Disagreement, machine, message);
        }
    }

    /// Notes that an input was queued for the query stage of `machine`.
    pub fn record_query_input(&mut self, machine: NodeId) {
        if let Some(cancellation) = &mut self.machines[machine].process.pending_cancellation {
            *cancellation = QueryCancellation::Queued;
        }
    }

    /// Notes that the query stage of `machine` starts a step, which handles all queued input before
    /// it answers a query.
    pub fn record_query_step(&mut self, machine: NodeId) {
        let cancellation = &mut self.machines[machine].process.pending_cancellation;
        cancellation.take_if(|cancellation| *cancellation == QueryCancellation::Queued);
    }

    /// Checks P6.
    pub fn check_truncation(&mut self, machine: NodeId, height: Height) {
        let stable = self.stable_checkpoints.values().next_back();
        if stable.is_none_or(|stable| stable.block.height < height) {
            let message = format!("truncates the WAL to height {height}; stable is {stable:?}");
            self.add_violation(ViolationKind::TruncationBeforeStable, machine, message);
        }
    }

    /// Checks that `committed` is committed, and that all machines execute it at its height.
    pub fn check_execution(
        &mut self,
        machine: NodeId,
        committed: &CommittedBlock,
        coverage: &mut Coverage,
    ) {
        let block = committed.block.get_ref();
        if !self.executed_blocks.contains_key(&block.height)
            && self
                .outcome_checker
                .find_context(&committed.block)
                .is_some()
        {
            self.check_outcomes(machine, committed, coverage);
            if let Err(message) = self.expiry_checker.check_block(committed) {
                self.add_violation(ViolationKind::ExpiredRequest, machine, message);
            }
            if let Some(chain) = &mut self.executed_chain {
                chain.push(committed.clone());
            }
        }
        let expected_digest = *self
            .executed_blocks
            .entry(block.height)
            .or_insert(block.digest);
        let parent_digest = self.executed_blocks.get(&Height(block.height.0 - 1));
        let request_digests = committed
            .requests
            .iter()
            .map(|request| request.get_digest());
        let problem = if self.get_committed_height() < block.height {
            "which has no commit quorum"
        } else if block.digest != expected_digest {
            "which differs from the block that another machine executed"
        } else if parent_digest.is_some_and(|&digest| digest != committed.block.parent_digest) {
            "which does not extend the executed chain"
        } else if !request_digests.eq(committed.block.request_digests.iter().copied()) {
            "with requests that it does not name"
        } else {
            return;
        };
        let message = format!("executes {block:?}, {problem}");
        self.add_violation(ViolationKind::Disagreement, machine, message);
    }

    /// Checks a block that `machine` is the first to execute, and notes the replies that it calls for.
    fn check_outcomes(
        &mut self,
        machine: NodeId,
        committed: &CommittedBlock,
        coverage: &mut Coverage,
    ) {
        let replies =
            match self
                .outcome_checker
                .check_block(committed, &self.newest_committee, coverage)
            {
                Ok(replies) => replies,
                Err(mismatch) => {
                    return self.add_violation(ViolationKind::WrongResult, machine, mismatch);
                }
            };
        for (request, reply) in committed.requests.iter().zip(replies) {
            let facts = self
                .executed_requests
                .entry(request.get_digest())
                .or_default();
            facts.expected_replies.push(reply);
            facts.is_query = matches!(
                Operation::decode_from(&mut request.get_payload()),
                Ok(Operation::Query(_))
            );
        }
    }

    /// Checks that machines compute equal checkpoints, and rely only on stable ones.
    pub fn check_state_event(&mut self, machine: NodeId, event: &StateEvent) {
        self.check_skipped_roots(machine, event);
        let facts = &mut self.machines[machine];
        let certified_checkpoint = match event {
            StateEvent::CheckpointReady(checkpoint) if !facts.has_diverged => {
                return self.check_computed_checkpoint(machine, checkpoint);
            }
            StateEvent::Loaded {
                checkpoint,
                certificate,
                ..
            } => {
                facts.has_diverged = false;
                // A disk can hold a dropped state. It counts as uncertified, so no answer may come from it.
                let is_dropped = self.dropped_checkpoints.contains(checkpoint);
                certificate
                    .as_ref()
                    .filter(|_| !is_dropped)
                    .map(|_| checkpoint)
            }
            StateEvent::Matched(checkpoint) => Some(checkpoint),
            StateEvent::Unavailable => {
                if facts.process.is_state_certified {
                    facts.process.pending_cancellation = Some(QueryCancellation::Unsent);
                }
                None
            }
            _ => return,
        };
        facts.process.is_state_certified = certified_checkpoint.is_some();
        if let Some(checkpoint) = certified_checkpoint.filter(|&found| !self.is_stable(found)) {
            let message = format!("treats {checkpoint:?} as stable without q votes");
            self.add_violation(ViolationKind::AnswerBeforeReady, machine, message);
        }
    }

    fn check_computed_checkpoint(&mut self, machine: NodeId, checkpoint: &Checkpoint) {
        let checkpoints = &mut self.computed_checkpoints;
        let expected = *checkpoints.entry(checkpoint.number).or_insert(*checkpoint);
        if *checkpoint != expected {
            let message = format!("computed {checkpoint:?}; another machine, {expected:?}");
            self.add_violation(ViolationKind::Disagreement, machine, message);
        }
    }

    pub(super) fn is_stable(&self, checkpoint: &Checkpoint) -> bool {
        self.stable_checkpoints.get(&checkpoint.number) == Some(checkpoint)
    }
}
