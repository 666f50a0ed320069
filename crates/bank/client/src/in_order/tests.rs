//! Ordered calls on a virtual clock.

use std::ops::Range;
use std::time::Duration;

use heronfield_protocol::request::MAX_REQUEST_BYTES;
use heronfield_protocol::{Command, OperationId, Outcome, ResultCode};

use super::call::{RequestPlan, SentRequest};
use super::*;
use crate::{ClientError, OutcomeUnknown};

const TIMEOUT: Duration = Duration::from_secs(10);
const LATENCY: Duration = Duration::from_millis(50);
/// A full request has 64 operations.
const OPERATION_BYTES: usize = MAX_REQUEST_BYTES / 64;
const NO_REPLY: CallResult = Err(ClientError::OutcomeUnknown(OutcomeUnknown::Timeout {
    timeout: TIMEOUT,
    connected_count: 7,
    last_refusal: None,
}));

fn build_refusal(result: ResultCode) -> CallResult {
    Err(OutcomeUnknown::Indeterminate(result).into())
}

fn build_outcome(index: usize) -> CallResult {
    Ok(Outcome::new(ResultCode::Ok, index as u64))
}

fn build_writes(write_count: u128) -> Vec<Operation<'static>> {
    let ids = (0..write_count).map(OperationId::from_u128);
    Vec::from_iter(ids.map(|id| Operation::build_write(id, Timestamp(1), Command::CancelId)))
}

#[derive(Default)]
struct Simulation {
    deadline: Option<Duration>,
    now: Duration,
    /// The indexes of the operations of each request.
    requests: Vec<Range<usize>>,
    max_in_flight_count: usize,
}

impl Simulation {
    /// Runs a call to its end. `get_answer` receives the plan of a request and the index of an operation.
    fn run_call(
        &mut self,
        operations: &[Operation],
        mut get_answer: impl FnMut(RequestPlan, usize) -> CallResult,
    ) -> Vec<CallResult> {
        let (mut call, mut replies) = (OrderedCall::new(operations, TIMEOUT), VecDeque::new());
        let build_marker_id = |request_count| Some(OperationId::from_u128(request_count as u128));
        while self.requests.len() < 10_000 {
            match call.take_action() {
                Action::Send(plan) => {
                    let expected_id =
                        build_marker_id(self.requests.len()).filter(|_| !replies.is_empty());
                    assert_eq!(plan.required_id, expected_id);
                    let max_length = (plan.max_bytes / OPERATION_BYTES).max(1);
                    let indexes =
                        plan.start_index..operations.len().min(plan.start_index + max_length);
                    let answers =
                        Vec::from_iter(indexes.clone().map(|index| get_answer(plan, index)));
                    self.requests.push(indexes);
                    let sent = SentRequest {
                        length: answers.len(),
                        byte_count: answers.len() * OPERATION_BYTES,
                        marker_id: build_marker_id(self.requests.len()),
                    };
                    call.handle_sent_request(sent, self.now);
                    let latency = if answers[0] == NO_REPLY {
                        TIMEOUT
                    } else {
                        LATENCY
                    };
                    let has_overtaken = plan.required_id.is_some()
                        && answers[0] == build_refusal(ResultCode::Throttled);
                    replies.push_back((self.now + latency, answers, has_overtaken));
                    self.max_in_flight_count = self.max_in_flight_count.max(replies.len());
                }
                Action::Receive => {
                    let (received_at, answers, has_overtaken) = replies.pop_front().unwrap();
                    self.now = self.now.max(received_at);
                    if self.deadline.is_some_and(|deadline| deadline <= self.now) {
                        call.handle_deadline();
                    }
                    call.handle_answers(answers, has_overtaken, self.now);
                    replies.truncate(call.get_in_flight_count());
                }
                Action::Sleep(duration) => self.now += duration,
                Action::Finish => return call.into_answers(),
            }
        }
        panic!("the call has not ended at now={:?}", self.now);
    }
}

#[test]
fn pipeline_requests_and_send_each_operation_once() {
    let mut simulation = Simulation::default();
    let answers = simulation.run_call(&build_writes(5000), |_, index| build_outcome(index));
    assert!(answers.into_iter().eq((0..5000).map(build_outcome)));
    assert_eq!(simulation.max_in_flight_count, 8);
    assert!(simulation.requests.into_iter().flatten().eq(0..5000));
}

#[test]
fn send_nothing_behind_a_request_without_a_marker() {
    let operations = build_writes(2);
    let mut call = OrderedCall::new(&operations, TIMEOUT);
    let sent = SentRequest {
        length: 1,
        byte_count: OPERATION_BYTES,
        marker_id: None,
    };
    call.handle_sent_request(sent, Duration::ZERO);
    assert_eq!(call.take_action(), Action::Receive);
}

#[test]
fn pipeline_requests_without_markers_in_any_order_after_the_first_answer() {
    let operations = build_writes(4);
    let mut call = OrderedCall::new(&operations, TIMEOUT).with_any_order();
    let send_requests = |call: &mut OrderedCall| {
        while matches!(call.take_action(), Action::Send(_)) {
            let sent = SentRequest {
                length: 1,
                byte_count: OPERATION_BYTES,
                marker_id: None,
            };
            call.handle_sent_request(sent, Duration::ZERO);
        }
        call.get_in_flight_count()
    };
    assert_eq!(send_requests(&mut call), 1);
    call.handle_answers(vec![build_outcome(0)], false, LATENCY);
    assert_eq!(send_requests(&mut call), 2);
}

#[test]
fn resend_an_overtaking_request_without_a_delay() {
    let mut simulation = Simulation::default();
    let answers = simulation.run_call(&build_writes(100), |plan, index| match plan.required_id {
        Some(_) => build_refusal(ResultCode::Throttled),
        None => build_outcome(index),
    });
    assert!(answers.into_iter().eq((0..100).map(build_outcome)));
    assert_eq!(simulation.requests, [0..64, 64..100, 64..100]);
    assert_eq!(simulation.now, 2 * LATENCY);
}

#[test]
fn report_throttled_after_30_s_without_progress_and_keep_later_outcomes() {
    let get_answer = |index| match index {
        3 => build_refusal(ResultCode::Throttled),
        _ => build_outcome(index),
    };
    let mut simulation = Simulation::default();
    let answers = simulation.run_call(&build_writes(6), |_, index| get_answer(index));
    assert!(answers.into_iter().eq((0..6).map(get_answer)));
    assert_eq!(simulation.now, LATENCY + Duration::from_secs(30));
    assert_eq!(simulation.requests[1..], vec![3..6; 300]);
}

#[test]
fn end_after_three_timeouts_or_at_the_deadline() {
    for (deadline, timeout_count) in [(None, 3), (Some(TIMEOUT), 1)] {
        let mut simulation = Simulation {
            deadline,
            ..Simulation::default()
        };
        let answers = simulation.run_call(&build_writes(64), |_, _| NO_REPLY);
        assert_eq!(answers, [NO_REPLY; 64]);
        assert_eq!(simulation.requests, [0..64, 0..4, 0..1][..timeout_count]);
        assert_eq!(simulation.now, TIMEOUT * timeout_count as u32);
    }
}

#[test]
fn report_not_sent_only_for_operations_that_no_request_has_carried() {
    let refusal = NotSent::QueueFull {
        max_queued_bytes: 1,
    };
    let mut sent_count = 0;
    let answers = Simulation::default().run_call(&build_writes(200), |_, _| {
        sent_count += 1;
        if sent_count <= 128 {
            NO_REPLY
        } else {
            Err(refusal.into())
        }
    });
    assert_eq!(
        answers[..128],
        vec![Err(OutcomeUnknown::Interrupted(refusal).into()); 128]
    );
    assert_eq!(answers[128..], vec![Err(refusal.into()); 72]);
}

#[test]
fn keep_the_answer_of_an_applied_write_if_a_resend_is_not_sent() {
    let refusal = NotSent::QueueFull {
        max_queued_bytes: 1,
    };
    let mut first_answers = [build_refusal(ResultCode::Throttled), build_outcome(1)].into_iter();
    let answers = Simulation::default().run_call(&build_writes(2), |_, _| {
        first_answers.next().unwrap_or(Err(refusal.into()))
    });
    assert_eq!(
        answers,
        [
            Err(OutcomeUnknown::Interrupted(refusal).into()),
            build_outcome(1)
        ]
    );
}
