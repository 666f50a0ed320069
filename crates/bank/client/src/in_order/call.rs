//! The state machine of an ordered call: what to send, what to send again, and when to stop.
//!
//! It performs no I/O and reads no clock. Each `now` is the time since the start of the call.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use heronfield_protocol::{Operation, OperationId, Outcome, ResultCode};

use super::window::RequestWindow;
use crate::retry::THROTTLE_DELAY;
use crate::session::discard_reordered_reads;
use crate::{CallResult, ClientError, NotSent, OutcomeUnknown, get_result_code};

pub(super) const THROTTLED: ClientError =
    ClientError::OutcomeUnknown(OutcomeUnknown::Indeterminate(ResultCode::Throttled));
/// How long `throttled` may prevent all progress before it is reported.
const THROTTLE_TIMEOUT: Duration = Duration::from_secs(30);

/// What the driver of an [`OrderedCall`] does next.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Action {
    /// Send a request, then call [`OrderedCall::handle_sent_request`].
    Send(RequestPlan),
    /// Wait for the oldest request in flight, then call [`OrderedCall::handle_answers`].
    Receive,
    Sleep(Duration),
    /// Call [`OrderedCall::into_answers`].
    Finish,
}

/// The limits of the next request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct RequestPlan {
    /// The index of its first operation.
    pub start_index: usize,
    pub max_bytes: usize,
    /// The marker of the request in flight that must execute before it.
    pub required_id: Option<OperationId>,
    /// Whether an earlier write was deferred, so that no unused id may execute.
    pub follows_deferral: bool,
}

/// What the driver has sent for a [`RequestPlan`].
pub(super) struct SentRequest {
    /// The number of the caller's operations.
    pub length: usize,
    /// About the size of the request.
    pub byte_count: usize,
    /// A write of the caller cannot serve as the marker, because an earlier call may have recorded it.
    pub marker_id: Option<OperationId>,
}

struct InFlightRequest {
    sent: SentRequest,
    queued_at: Duration,
    /// Whether it was queued behind another request.
    is_pipelined: bool,
}

pub(super) struct OrderedCall<'a> {
    operations: &'a [Operation<'a>],
    request_timeout: Duration,
    /// The answers to a prefix of `operations`.
    answers: Vec<CallResult>,
    /// These carry the operations that follow that prefix, without a gap.
    in_flight: VecDeque<InFlightRequest>,
    window: RequestWindow,
    abandoned: AbandonedRequests,
    /// What must precede the next request.
    pending_action: Option<Action>,
    /// The start of [`THROTTLE_TIMEOUT`].
    progressed_at: Duration,
    has_deadline_passed: bool,
    /// Whether a request must not overtake an earlier one.
    is_ordered: bool,
    /// Whether one of `answers` defers a write.
    has_deferral: bool,
    /// The error that has ended the call early.
    final_error: Option<ClientError>,
}

impl<'a> OrderedCall<'a> {
    pub fn new(operations: &'a [Operation<'a>], request_timeout: Duration) -> Self {
        Self {
            operations,
            request_timeout,
            answers: Vec::with_capacity(operations.len()),
            in_flight: VecDeque::new(),
            window: RequestWindow::default(),
            abandoned: AbandonedRequests::default(),
            pending_action: None,
            progressed_at: Duration::ZERO,
            has_deadline_passed: false,
            is_ordered: true,
            has_deferral: false,
            final_error: None,
        }
    }

    /// Lets the requests overtake each other, so that reads need not wait for the answers to earlier ones.
    pub fn with_any_order(mut self) -> Self {
        // Only answers enlarge the window, because an abandoned request still occupies the link.
        (self.is_ordered, self.window.request_count) = (false, 1);
        self
    }

    pub fn take_action(&mut self) -> Action {
        if self.final_error.is_some() || self.answers.len() == self.operations.len() {
            return Action::Finish;
        }
        if let Some(action) = self.pending_action.take() {
            return action;
        }
        let required_id = self.in_flight.back().and_then(|last| last.sent.marker_id);
        let start_index = self.count_sent_operations();
        // No request can be ordered after one without a marker.
        let can_send = self.in_flight.len() < self.window.request_count
            && start_index < self.operations.len()
            && (self.in_flight.is_empty() || required_id.is_some() || !self.is_ordered);
        match can_send {
            true => Action::Send(RequestPlan {
                start_index,
                max_bytes: self.window.request_bytes,
                required_id,
                follows_deferral: self.has_deferral,
            }),
            false => Action::Receive,
        }
    }

    pub fn handle_sent_request(&mut self, sent: SentRequest, now: Duration) {
        self.in_flight.push_back(InFlightRequest {
            sent,
            queued_at: now,
            is_pipelined: !self.in_flight.is_empty(),
        });
    }

    /// Records that the estimate of the bank's link has doubled since the last request was built.
    pub fn handle_faster_link(&mut self) {
        if self.is_ordered {
            self.window.record_faster_link();
        }
    }

    /// Records that no operation can execute any more, so that a timeout ends the call.
    pub fn handle_deadline(&mut self) {
        self.has_deadline_passed = true;
    }

    /// Ends the call because the ledger has refused the oldest request as a whole. The cause, such as a key that
    /// is not yet valid, could end before the next request, which would then overtake it.
    pub fn handle_refused_request(&mut self, error: ClientError) {
        self.final_error = Some(error);
    }

    /// Takes the `answers` of the oldest request, and may abandon all later requests. `has_overtaken`
    /// tells whether the marker that the request required had no outcome.
    pub fn handle_answers(
        &mut self,
        mut answers: Vec<CallResult>,
        has_overtaken: bool,
        now: Duration,
    ) {
        let sent_count = self.count_sent_operations();
        let request = self.in_flight.pop_front().expect("a request is in flight");
        let answered_count = (self.answers.len()..)
            .zip(&answers)
            .take_while(|(index, answer)| !self.is_interruption(*index, answer))
            .count();
        if answered_count > 0 {
            self.progressed_at = now;
        }
        let operations = &self.operations[self.answers.len()..][..answered_count];
        self.has_deferral |= operations.iter().zip(&answers).any(|(operation, answer)| {
            matches!(operation, Operation::Write(_))
                && get_result_code(answer).is_some_and(ResultCode::is_deferral)
        });
        self.answers.extend(answers.drain(..answered_count));
        let Some(interruption) = answers.first() else {
            self.window
                .record_answer(now - request.queued_at, self.request_timeout);
            return;
        };
        // The later requests cannot overtake what is sent again, and repeating them has no effect.
        self.abandoned.record_answers(self.answers.len(), &answers);
        if !self.in_flight.is_empty() && !matches!(interruption, Err(ClientError::NotSent(_))) {
            self.abandoned.end_index = self.abandoned.end_index.max(sent_count);
        }
        self.in_flight.clear();
        self.window.request_count = 1;
        self.handle_interruption(interruption, &request, has_overtaken, now);
    }

    /// Returns whether `answer`, to the operation at `index`, keeps the later operations from executing.
    fn is_interruption(&self, index: usize, answer: &CallResult) -> bool {
        match get_result_code(answer) {
            None => *answer != Err(OutcomeUnknown::ReorderedRead.into()),
            Some(ResultCode::Throttled) => true,
            Some(ResultCode::NotFound) => has_dependents(&self.operations[index..]),
            Some(_) => false,
        }
    }

    /// Decides whether and when the unanswered operations are sent again.
    fn handle_interruption(
        &mut self,
        interruption: &CallResult,
        request: &InFlightRequest,
        has_overtaken: bool,
        now: Duration,
    ) {
        // A requirement that stays `not_found` throttles its dependents.
        let error = interruption.clone().err().unwrap_or(THROTTLED);
        let SentRequest {
            length, byte_count, ..
        } = request.sent;
        match error.get_result_code() {
            Some(_) if now - self.progressed_at >= THROTTLE_TIMEOUT => {
                self.final_error = Some(error)
            }
            Some(_) if has_overtaken => {}
            // The rows of a file that is submitted again exceed the bank's budget of history reads.
            Some(_) => self.pending_action = Some(Action::Sleep(THROTTLE_DELAY)),
            None => {
                let can_retry = is_timeout(interruption)
                    && !self.has_deadline_passed
                    && self
                        .window
                        .record_timeout(length, byte_count, request.is_pipelined);
                match can_retry {
                    true => self.progressed_at = now,
                    false => self.final_error = Some(error),
                }
            }
        }
    }

    pub fn get_in_flight_count(&self) -> usize {
        self.in_flight.len()
    }

    pub fn get_answer_count(&self) -> usize {
        self.answers.len()
    }

    fn count_sent_operations(&self) -> usize {
        let lengths = self.in_flight.iter().map(|request| request.sent.length);
        self.answers.len() + lengths.sum::<usize>()
    }

    /// Returns one answer per operation, after [`Action::Finish`].
    pub fn into_answers(mut self) -> Vec<CallResult> {
        if let Some(error) = self.final_error {
            self.abandoned
                .fill_answers(self.operations, &mut self.answers, error);
        }
        let resent_count = self.abandoned.end_index;
        discard_reordered_reads(
            &self.operations[..resent_count],
            &mut self.answers[..resent_count],
            0,
            false,
        );
        self.answers
    }
}

pub(super) fn is_timeout(answer: &CallResult) -> bool {
    matches!(
        answer,
        Err(ClientError::NotSent(NotSent::Timeout(_))
            | ClientError::OutcomeUnknown(
                OutcomeUnknown::Timeout { .. } | OutcomeUnknown::Interrupted(NotSent::Timeout(_))
            ))
    )
}

/// Returns whether `operations` start with a `RequireWrite` on which one of them depends.
fn has_dependents(operations: &[Operation<'_>]) -> bool {
    matches!(
        operations,
        [
            Operation::RequireWrite {
                dependent_count: 1..,
                ..
            },
            _,
            ..
        ]
    )
}

/// What is known from the requests that an interruption made incomplete.
#[derive(Default)]
struct AbandonedRequests {
    /// The index after the last operation that one of them may have executed.
    end_index: usize,
    /// The definite answers behind an interruption, by the index of their operation.
    outcomes: HashMap<usize, Outcome>,
}

impl AbandonedRequests {
    fn record_answers(&mut self, start_index: usize, answers: &[CallResult]) {
        for (index, answer) in (start_index..).zip(answers) {
            if !matches!(answer, Err(ClientError::NotSent(_))) {
                self.end_index = self.end_index.max(index + 1);
            }
            self.outcomes
                .extend(answer.iter().map(|outcome| (index, outcome.clone())));
        }
    }

    /// Answers the remaining `operations` after `error` has ended the call.
    fn fill_answers(
        &mut self,
        operations: &[Operation<'_>],
        answers: &mut Vec<CallResult>,
        error: ClientError,
    ) {
        let remaining =
            (answers.len()..operations.len()).map(|index| match self.outcomes.remove(&index) {
                Some(outcome) => Ok(outcome),
                None if index < self.end_index => Err(error.mark_as_sent()),
                None => Err(error),
            });
        answers.extend(Vec::from_iter(remaining));
    }
}
