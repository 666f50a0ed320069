//! Fetches the committed blocks for an observer, which has no consensus connection.
//!
//! The stage polls the voters in turn for their newest stable certificate. A certificate names a block, and so
//! authenticates all blocks back to the one before it. One honest voter suffices, and no voter is trusted.

mod congestion;
mod span;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use heronfield_pipeline::{CertifiedBlocks, FetchFailure, StateCommand, StateEvent};
use heronfield_protocol::{
    Checkpoint, Committee, EpochProof, Now, ReplicaIndex, StableCertificate, Statement,
    decode_value,
};
use heronfield_state_files::certified::ClaimedState;

use self::congestion::CongestionDetector;
use self::span::Span;
use crate::context::RecoveryContext;
use crate::recent_blocks::MIN_KEPT_INTERVAL_COUNT;
use crate::{
    StateAction, StateCounter, StateError, StateInput, StateStage, TransferMessage, TransferRequest,
};

/// All ids of this stage have its top byte, by which answers are routed. Those of requests for blocks follow it.
const PROOF_REQUEST_ID: u64 = 0x21 << 56;
/// The id of a poll is this plus the monotonic time of its sending in milliseconds.
const POLL_REQUEST_ID: u64 = PROOF_REQUEST_ID + (1 << 55);
/// The time between two polls, each of one voter.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The most spans that are fetched at once.
const MAX_ACTIVE_SPAN_COUNT: usize = 16;
/// A voter has this many request timeouts for an answer with blocks.
const TIMEOUT_FACTOR: u32 = 4;
/// After a timeout or an invalid answer, a voter is asked last for this many such timeouts.
const DEMOTION_FACTOR: u32 = 8;

/// Returns whether the follower stage has sent the request `request_id`.
pub fn is_follower_request(request_id: u64) -> bool {
    request_id >> 56 == POLL_REQUEST_ID >> 56
}

/// See the module documentation.
pub struct FollowerStage {
    context: Arc<RecoveryContext>,
    /// The last checkpoint that ordering has, while its epoch is followed.
    base: Option<Checkpoint>,
    /// Whether ordering waits for the blocks after `base`.
    is_requested: bool,
    /// Consecutive, from `base` on.
    spans: VecDeque<Span>,
    failure: Option<FetchFailure>,
    /// The voter and the id of each unanswered poll or request for a proof. Other answers cost no verification.
    awaited: BTreeSet<(ReplicaIndex, u64)>,
    demoted_until: BTreeMap<ReplicaIndex, Duration>,
    /// When each voter has last answered. One that is silent for a timeout is polled, but not asked for blocks.
    answered_at: BTreeMap<ReplicaIndex, Duration>,
    /// When the newest poll was sent that a voter has answered with a certificate. That dates a new certificate, which
    /// may have waited in a socket during a pause. It never decreases, so one voter cannot make the others' seem old.
    polled_at: Duration,
    congestion: CongestionDetector,
    poll_count: usize,
    next_poll: Duration,
    next_request_id: u64,
}

impl FollowerStage {
    pub fn new(context: Arc<RecoveryContext>) -> Self {
        Self {
            context,
            base: None,
            is_requested: false,
            spans: VecDeque::new(),
            failure: None,
            awaited: BTreeSet::new(),
            demoted_until: BTreeMap::new(),
            answered_at: BTreeMap::new(),
            polled_at: Duration::ZERO,
            congestion: CongestionDetector::default(),
            poll_count: 0,
            next_poll: Duration::ZERO,
            next_request_id: PROOF_REQUEST_ID + 1,
        }
    }

    fn is_observing(&self) -> bool {
        self.context.own_index.read().is_observer()
    }

    fn get_timeout(&self) -> Duration {
        self.context.config.request_timeout * TIMEOUT_FACTOR
    }

    fn set_base(&mut self, base: Option<Checkpoint>) {
        if std::mem::replace(&mut self.base, base) != base {
            (self.spans, self.failure) = Default::default();
        }
    }

    fn send_poll(
        &mut self,
        voter: ReplicaIndex,
        request_id: u64,
        request: TransferRequest,
        actions: &mut Vec<StateAction>,
    ) {
        self.awaited
            .insert((voter, request_id.min(POLL_REQUEST_ID)));
        actions.push(build_request(voter, request_id, request));
    }

    fn handle_answer(
        &mut self,
        committee: &Committee,
        (sender, request_id): (ReplicaIndex, u64),
        payload: Option<&[u8]>,
        now: Duration,
        actions: &mut Vec<StateAction>,
    ) -> Option<()> {
        self.answered_at.insert(sender, now);
        if (PROOF_REQUEST_ID + 1..POLL_REQUEST_ID).contains(&request_id) {
            let (sent_at, span) = self
                .spans
                .iter_mut()
                .find_map(|span| Some((span.get_send_time(sender, request_id)?, span)))?;
            let (byte_count, latency) =
                (payload.map_or(0, <[u8]>::len), now.saturating_sub(sent_at));
            self.congestion
                .record_answer(sender, byte_count, latency, now);
            if !span.add_answer(sender, payload) {
                actions.push(StateAction::Count(StateCounter::InvalidAnswer));
                self.demoted_until
                    .insert(sender, now + self.get_timeout() * DEMOTION_FACTOR);
            }
            return None;
        }
        self.awaited
            .take(&(sender, request_id.min(POLL_REQUEST_ID)))?;
        let (certificate, summary) = if request_id >= POLL_REQUEST_ID {
            let state: ClaimedState = decode_value(payload?).ok()?;
            let certificate = state.certificate?;
            let sent_at = Duration::from_millis(request_id - POLL_REQUEST_ID);
            self.polled_at = self.polled_at.max(sent_at.min(now));
            self.congestion
                .record_round_trip(sender, now.saturating_sub(sent_at));
            (certificate, state.summary)
        } else {
            let proof: EpochProof = decode_value(payload?).ok()?;
            let next = committee.verify_successor(proof.clone()).ok()?;
            actions.push(StateAction::Event(StateEvent::NextCommittee(next)));
            (proof.certificate, proof.summary)
        };
        if certificate.statement.get_epoch() > committee.get_epoch() {
            let request = TransferRequest::EpochProof(committee.get_epoch());
            self.send_poll(sender, PROOF_REQUEST_ID, request, actions);
        }
        self.add_certificate(committee, certificate, now);
        // A faulty voter may have sent the certificate first, with another summary.
        let span = self.spans.back_mut()?;
        span.is_sealed |= summary.seal.is_some_and(|seal| {
            seal.block.height.get_epoch() == committee.get_epoch()
                && summary.compute_root() == span.get_checkpoint().state_root
        });
        Some(())
    }

    /// Adds a span that ends at `certificate`, if that is valid and newer than all others.
    fn add_certificate(
        &mut self,
        committee: &Committee,
        certificate: StableCertificate,
        now: Duration,
    ) -> Option<()> {
        let (base, checkpoint) = (self.base?, certificate.statement);
        let mut last = self.spans.back().map_or(base, Span::get_checkpoint);
        let is_newer = checkpoint.get_position() > last.get_position();
        (is_newer && checkpoint.get_epoch() == committee.get_epoch()).then_some(())?;
        certificate.verify_signatures(committee).ok()?;
        if last.block.view.precedes_reset_of(checkpoint.block.view) {
            // The reset may have dropped their blocks.
            self.spans.clear();
            last = base;
        }
        match checkpoint.block.height > last.block.height {
            true => self
                .spans
                .push_back(Span::new(last.block, certificate, self.polled_at, now)),
            false => self.failure = Some(FetchFailure::Forked),
        }
        Some(())
    }

    fn request_blocks(
        &mut self,
        committee: &Committee,
        now: Duration,
        actions: &mut Vec<StateAction>,
    ) {
        let (timeout, replica_count) = (self.get_timeout(), committee.get_replica_count());
        // The next quorum may need this replica, so it then asks enough voters at once to include a correct one.
        // If even a correct one is slow, the link is the bottleneck, and duplicates would only delay the blocks.
        let is_sealed = self.spans.back().is_some_and(|span| span.is_sealed);
        let is_congested = committee.is_weak_quorum(self.congestion.count_slow_voters(now));
        let max_pending_count = match is_sealed && !is_congested {
            true => committee.get_weak_quorum_size(),
            false => 1,
        };
        let unfinished = self.spans.iter_mut().filter(|span| !span.is_complete());
        for span in unfinished.take(MAX_ACTIVE_SPAN_COUNT) {
            for voter in span.take_overdue_voters(now, timeout) {
                self.congestion.record_answer(voter, 0, timeout, now);
                self.demoted_until
                    .insert(voter, now + timeout * DEMOTION_FACTOR);
            }
            while let Some(request) = span.get_next_request(max_pending_count) {
                // The voters take turns, but one that owes a poll may be down, and the leader has the least bandwidth to spare.
                let leader = committee.get_leader(span.get_checkpoint().block.view);
                let get_rank = |&voter: &ReplicaIndex| {
                    let is_demoted = self.demoted_until.get(&voter) > Some(&now)
                        || self.awaited.contains(&(voter, POLL_REQUEST_ID));
                    (
                        is_demoted,
                        voter == leader,
                        (self.next_request_id + u64::from(voter.0)) % replica_count as u64,
                    )
                };
                let is_reachable = |voter: &ReplicaIndex| {
                    self.answered_at
                        .get(voter)
                        .is_some_and(|&time| now < time + timeout)
                };
                let voter = span
                    .list_untried_voters(committee)
                    .filter(is_reachable)
                    .min_by_key(get_rank);
                // The other voters have one more request timeout to answer a poll.
                let is_exhausted = voter.is_none()
                    && !span.has_pending_request()
                    && now >= span.get_request_time() + self.context.config.request_timeout;
                let refusal_count = span.get_refusal_count();
                if committee.is_quorum(refusal_count)
                    || is_exhausted && committee.is_weak_quorum(refusal_count)
                {
                    self.failure = Some(FetchFailure::Unavailable);
                    return;
                }
                if is_exhausted {
                    span.clear_attempts();
                }
                let Some(voter) = voter else {
                    break;
                };
                span.record_request(voter, self.next_request_id, now);
                actions.push(build_request(voter, self.next_request_id, request));
                self.next_request_id += 1;
            }
        }
        // The intervals that the voters keep at any size do not count.
        let base_number = self.base.map_or(0, |base| base.number);
        let counted_spans = self.spans.iter().filter(|span| {
            span.get_checkpoint().number.abs_diff(base_number) > MIN_KEPT_INTERVAL_COUNT
        });
        if counted_spans.map(Span::get_byte_count).sum::<usize>()
            > 2 * self.context.config.recent_block_bytes
        {
            self.failure = Some(FetchFailure::Unavailable);
        }
    }

    /// Returns the complete spans after `base`, or else the failure. `None` if there is nothing to report.
    fn take_result(&mut self) -> Option<Result<Vec<CertifiedBlocks>, FetchFailure>> {
        let mut runs = Vec::new();
        while let Some(span) = self.spans.pop_front_if(|span| span.is_complete()) {
            let checkpoint = span.get_checkpoint();
            let Some(run) = span.into_blocks() else {
                (self.spans, self.failure) = (VecDeque::new(), Some(FetchFailure::Forked));
                break;
            };
            runs.push(run);
            self.base = Some(checkpoint);
        }
        if !runs.is_empty() {
            // These spans may have caused it. `request_blocks` sets it again if the remaining ones do.
            self.failure
                .take_if(|failure| matches!(failure, FetchFailure::Unavailable));
            return Some(Ok(runs));
        }
        let failure = self.failure?;
        self.set_base(None);
        Some(Err(failure))
    }
}

fn build_request(receiver: ReplicaIndex, request_id: u64, request: TransferRequest) -> StateAction {
    let message = TransferMessage::Request {
        request_id,
        request,
    };
    StateAction::Peer { receiver, message }
}

impl StateStage for FollowerStage {
    fn handle_input(
        &mut self,
        input: StateInput,
        now: Now,
        actions: &mut Vec<StateAction>,
    ) -> Result<(), StateError> {
        let (committee, now, is_observing) = (
            self.context.get_committee(),
            now.monotonic,
            self.is_observing(),
        );
        if !is_observing
            || self
                .base
                .is_some_and(|base| base.get_epoch() != committee.get_epoch())
        {
            self.set_base(None);
            self.congestion = CongestionDetector::default();
        }
        match input {
            _ if !is_observing => {}
            StateInput::Command(StateCommand::FetchBlocks(base)) => {
                self.set_base(Some(base));
                self.is_requested = true;
            }
            StateInput::Peer {
                sender,
                message:
                    TransferMessage::Response {
                        request_id,
                        payload,
                    },
            } => {
                self.handle_answer(
                    &committee,
                    (sender, request_id),
                    payload.as_deref(),
                    now,
                    actions,
                );
            }
            StateInput::Timer if now >= self.next_poll => {
                (self.next_poll, self.poll_count) = (now + POLL_INTERVAL, self.poll_count + 1);
                let voter = ReplicaIndex((self.poll_count % committee.get_replica_count()) as u16);
                let request_id = POLL_REQUEST_ID + now.as_millis() as u64;
                self.send_poll(voter, request_id, TransferRequest::Checkpoint, actions);
            }
            _ => {}
        }
        if self.failure.is_none() {
            self.request_blocks(&committee, now, actions);
        }
        if let Some(base) = self.base.filter(|_| self.is_requested)
            && let Some(result) = self.take_result()
        {
            self.is_requested = false;
            actions.push(StateAction::Event(StateEvent::Fetched {
                parent: base.block,
                result,
            }));
        }
        Ok(())
    }

    fn get_deadline(&self) -> Option<Duration> {
        self.is_observing().then_some(self.next_poll)
    }
}
