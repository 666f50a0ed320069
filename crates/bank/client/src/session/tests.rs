mod credit;
mod epochs;
mod flow_control;
mod repeated_reads;
mod routing;
mod slow_link;

use std::collections::VecDeque;

use bytes::Bytes;
use heronfield_protocol::credit::Grant;
use heronfield_protocol::request::{MAX_REQUEST_BYTES, MAX_REQUEST_OPERATIONS};
use heronfield_protocol::{
    ClusterId, Committee, Compact, Outcome, ResultCode, Route, VerifiedRequest,
};

use super::*;

const MILLISECOND: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

impl Batchable<'_> for u8 {}
impl Batchable<'_> for u64 {}
impl<const LENGTH: usize> Batchable<'_> for [u8; LENGTH] {}

/// A session of a seven-replica cluster on a virtual clock. Operations are `u64`s.
struct Harness {
    session: Session<u64>,
    time: Duration,
    /// The view that replies report.
    view: View,
    sent: Vec<(ReplicaIndex, Request)>,
    completions: Vec<Completion<u64>>,
    /// The grant for each demand. Unless `defers_grants`, it is delivered at once.
    grants: VecDeque<(ReplicaIndex, Grant)>,
    defers_grants: bool,
}

impl Harness {
    fn connect_session(limits: Limits) -> Self {
        let mut harness = Self::new_deferring_grants(limits);
        harness.defers_grants = false;
        while harness.deliver_grant() {}
        harness
    }

    fn new_deferring_grants(limits: Limits) -> Self {
        let cluster = ClusterParameters {
            committee: Committee::new(ClusterId::default(), vec![PublicKey([0; 32]); 7]),
            max_request_lifetime: Duration::from_secs(300),
        };
        let session = Session::new(
            cluster,
            BankId(1),
            SessionId(1),
            SigningKey::from_seed([1; 32]),
            limits,
        );
        let mut harness = Self {
            session,
            time: Duration::ZERO,
            view: View(0),
            sent: Vec::new(),
            completions: Vec::new(),
            grants: VecDeque::new(),
            defers_grants: true,
        };
        (0..7).for_each(|index| harness.apply_input(Input::Connected(ReplicaIndex(index))));
        harness
    }

    fn apply_input(&mut self, input: Input) {
        let mut actions = Vec::new();
        let now = Now {
            monotonic: self.time,
            wall: Timestamp(0).saturating_add(self.time),
        };
        self.session.handle_input(input, now, &mut actions);
        for action in actions {
            match action {
                Action::Demand(replica, demand) => {
                    self.grants.push_back((replica, demand.build_full_grant()))
                }
                Action::Send(replica, request) => self.sent.push((replica, request)),
                Action::Complete(completion) => self.completions.push(completion),
            }
        }
        while !self.defers_grants && self.deliver_grant() {}
    }

    /// Returns whether a grant was waiting.
    fn deliver_grant(&mut self) -> bool {
        let grant = self.grants.pop_front();
        grant
            .inspect(|&(replica, grant)| {
                self.apply_input(Input::Message(replica, BankMessage::Grant(grant)))
            })
            .is_some()
    }

    /// Advances the clock by `duration`, with a tick at each deadline.
    fn advance_time(&mut self, duration: Duration) {
        let end = self.time + duration;
        while let Some(deadline) = self
            .session
            .get_next_deadline()
            .filter(|&deadline| deadline <= end)
        {
            self.time = self.time.max(deadline);
            self.apply_input(Input::Tick);
        }
        self.time = end;
    }

    fn submit_operation(&mut self, operation: u64) {
        self.session
            .submit_operations(&[operation], operation, self.time)
            .unwrap();
        self.advance_time(Duration::ZERO);
    }

    /// Returns the requests that replica 0 was sent since the last call.
    fn take_requests(&mut self) -> Vec<Request> {
        self.sent
            .drain(..)
            .filter(|(replica, _)| replica.0 == 0)
            .map(|(_, request)| request)
            .collect()
    }

    fn send_replies(&mut self, replicas: &[u16], request: &Request, payload: &'static [u8]) {
        for &index in replicas {
            let reply = Reply {
                view: self.view,
                request_digest: request.get_digest(),
                payload: payload.into(),
            };
            self.apply_input(Input::Message(
                ReplicaIndex(index),
                BankMessage::Reply(reply),
            ));
        }
    }

    /// Sends one operation and answers it after `latency`.
    fn complete_round_trip(&mut self, latency: Duration) {
        self.submit_operation(0);
        let request = self.take_requests().remove(0);
        self.advance_time(latency);
        self.send_replies(&[0, 1, 2], &request, b"ok");
    }
}

fn start_one_request() -> (Harness, Request) {
    let mut harness = Harness::connect_session(Limits::default());
    harness.submit_operation(7);
    let request = harness.take_requests().remove(0);
    (harness, request)
}

#[test]
fn send_signed_request_to_all_replicas_at_once_when_idle() {
    let mut harness = Harness::connect_session(Limits::default());
    harness.submit_operation(7);
    let requests = Vec::from_iter(harness.sent.iter().map(|(_, request)| request.clone()));
    assert_eq!(requests[0].get_payload(), 7_u64.encode_to_vec());
    assert_eq!(
        VerifiedRequest::verify_batch(requests, ClusterId::default())
            .0
            .len(),
        7
    );
}

#[test]
fn require_three_distinct_replicas_with_one_payload() {
    let (mut harness, request) = start_one_request();
    harness.send_replies(&[5, 6, 5, 6, 5], &request, b"forged");
    harness.send_replies(&[0, 1, 1], &request, b"ok");
    assert!(harness.completions.is_empty());
    harness.send_replies(&[2, 3, 4], &request, b"ok");
    let [completion] = &harness.completions[..] else {
        panic!("completions={:?}", harness.completions)
    };
    assert_eq!(
        (&completion.submissions[..], &completion.result),
        (&[(7, 1)][..], &Ok(Bytes::from_static(b"ok")))
    );
    assert_eq!(harness.session.get_next_deadline(), None);
}

#[test]
fn count_second_execution_separately() {
    let (mut harness, request) = start_one_request();
    harness.send_replies(&[0, 1], &request, b"first");
    harness.send_replies(&[2, 0], &request, b"second");
    assert!(harness.completions.is_empty());
    harness.send_replies(&[1], &request, b"second");
    assert_eq!(
        harness.completions[0].result,
        Ok(Bytes::from_static(b"second"))
    );
}

#[test]
fn resend_same_bytes_after_refusal_and_reconnect() {
    let (mut harness, request) = start_one_request();
    let refusal = BankMessage::Refusal {
        request_digest: request.get_digest(),
        reason: RefusalReason::NotReady,
    };
    (0..3).for_each(|_| harness.apply_input(Input::Message(ReplicaIndex(3), refusal.clone())));
    harness.apply_input(Input::Disconnected(ReplicaIndex(4)));
    harness.advance_time(500 * MILLISECOND);
    harness.apply_input(Input::Connected(ReplicaIndex(4)));
    assert_eq!(
        harness.sent,
        [
            (ReplicaIndex(3), request.clone()),
            (ReplicaIndex(4), request)
        ]
    );
}

#[test]
fn sign_again_without_replies_and_accept_replies_to_the_first_request() {
    let (mut harness, first) = start_one_request();
    harness.advance_time(3_499 * MILLISECOND);
    assert_eq!(harness.take_requests(), []);
    harness.advance_time(MILLISECOND);
    let second = harness.take_requests().remove(0);
    assert_ne!(first.get_digest(), second.get_digest());
    assert_eq!(first.get_payload(), second.get_payload());
    harness.send_replies(&[0, 1, 2], &first, b"ok");
    harness.send_replies(&[0, 1, 2], &second, b"ok");
    assert_eq!(harness.completions.len(), 1);
}

#[test]
fn sign_again_soon_after_more_than_f_replicas_reply_without_a_quorum() {
    let (mut harness, request) = start_one_request();
    harness.send_replies(&[5, 6], &request, b"forged");
    harness.advance_time(2_400 * MILLISECOND);
    harness.send_replies(&[0], &request, b"ok");
    harness.advance_time(249 * MILLISECOND);
    harness.send_replies(&[1], &request, b"ok");
    assert_eq!(harness.take_requests(), []);
    harness.advance_time(MILLISECOND);
    assert_eq!(harness.take_requests().len(), 1);
}

#[test]
fn sign_again_only_the_request_that_a_later_one_has_overtaken() {
    let (mut harness, lost) = start_one_request();
    for operation in 8..10 {
        harness.advance_time(10 * MILLISECOND);
        harness.submit_operation(operation);
    }
    let [answered, _queued] = &harness.take_requests()[..] else {
        panic!("expected two requests")
    };
    harness.advance_time(400 * MILLISECOND);
    harness.send_replies(&[0, 1, 2], answered, b"ok");
    harness.advance_time(680 * MILLISECOND);
    let requests = harness.take_requests();
    assert!(
        requests
            .iter()
            .map(Request::get_payload)
            .eq([lost.get_payload()])
    );
}

#[test]
fn report_unknown_outcome_at_the_deadline() {
    let (mut harness, request) = start_one_request();
    harness.send_replies(&[0, 1], &request, b"ok");
    let timeout = Limits::default().timeout;
    harness.advance_time(timeout - MILLISECOND);
    assert!(harness.completions.is_empty());
    harness.advance_time(MILLISECOND);
    let expected = OutcomeUnknown::Timeout {
        timeout,
        connected_count: 7,
        last_refusal: None,
    };
    assert_eq!(harness.completions[0].result, Err(expected.into()));
    assert_eq!(harness.session.get_next_deadline(), None);
}

#[test]
fn batch_more_as_latency_rises() {
    let count_requests = |latency_ms: u32| {
        let mut harness = Harness::connect_session(Limits::default());
        harness.complete_round_trip(40 * MILLISECOND);
        (0..10).for_each(|_| harness.complete_round_trip(latency_ms * MILLISECOND));
        for operation in 0..45 {
            harness.submit_operation(operation);
            harness.advance_time(MILLISECOND);
        }
        harness.take_requests().len()
    };
    let [idle_count, busy_count, overloaded_count] = [40, 42, 200].map(count_requests);
    assert!(
        idle_count > 40 && busy_count < 20 && overloaded_count * 5 < busy_count,
        "idle_count={idle_count}, busy_count={busy_count}, overloaded_count={overloaded_count}"
    );
}

#[test]
fn bound_window_and_queue_and_complete_each_submission_once() {
    let mut harness = Harness::connect_session(Limits {
        max_queued_bytes: 2 << 20,
        ..Limits::default()
    });
    let operations = [[0_u8; 100]; 1000];
    let mut accepted_count = 0;
    let refusal = loop {
        match harness
            .session
            .submit_operations(&operations, accepted_count, harness.time)
        {
            Ok(()) => accepted_count += 1,
            Err((_, refusal)) => break refusal,
        }
        harness.advance_time(Duration::ZERO);
    };
    assert_eq!(
        refusal,
        NotSent::QueueFull {
            max_queued_bytes: 2 << 20
        }
    );
    assert!(
        harness
            .take_requests()
            .iter()
            .map(|request| request.as_bytes().len())
            .sum::<usize>()
            <= window::MAX_WINDOW_BYTES
    );

    harness.advance_time(Duration::from_secs(60));
    let tokens = harness
        .completions
        .iter()
        .flat_map(|completion| &completion.submissions)
        .map(|&(token, _)| token);
    assert!(tokens.eq(0..accepted_count));
    assert!(matches!(
        harness.completions[0].result,
        Err(ClientError::OutcomeUnknown(_))
    ));
    assert!(matches!(
        harness.completions.last().unwrap().result,
        Err(ClientError::NotSent(_))
    ));
}

/// After an outage the oldest queued batch is about to expire. If it is sent, it expires in flight,
/// and so does each one after it.
#[test]
fn drain_backlog_after_outage_longer_than_the_timeout() {
    let mut harness = Harness::connect_session(Limits::default());
    let (outage_step_count, latency_step_count) = (500, 4);
    let mut requests_by_step = Vec::new();
    for step in 0..outage_step_count + 200 {
        let operations = [[0_u8; 100]; 500];
        harness
            .session
            .submit_operations(&operations, step as u64, harness.time)
            .unwrap();
        harness.advance_time(30 * MILLISECOND);
        requests_by_step.push(harness.take_requests());
        if step >= outage_step_count {
            for request in &requests_by_step[step - latency_step_count] {
                harness.send_replies(&[0, 1, 2], request, b"ok");
            }
        }
    }
    let last = harness.completions.last().unwrap();
    let lag_step_count = requests_by_step.len() as u64 - last.submissions[0].0;
    assert!(
        last.result.is_ok() && lag_step_count <= 6,
        "result={:?}, lag_step_count={lag_step_count}",
        last.result
    );
}

#[test]
fn refuse_submissions_outside_request_limits_and_keep_the_open_batch() {
    let mut harness = Harness::connect_session(Limits::default());
    let session = &mut harness.session;
    session
        .submit_operations(&[7_u8], 0, Duration::ZERO)
        .unwrap();
    for result in [
        session.submit_operations(&[0_u8; 0], 1, Duration::ZERO),
        session.submit_operations(&[0_u8; MAX_REQUEST_OPERATIONS + 1], 2, Duration::ZERO),
        session.submit_operations(
            &vec![[0_u8; 1024]; MAX_REQUEST_BYTES / 1024],
            3,
            Duration::ZERO,
        ),
    ] {
        assert!(
            matches!(result, Err((_, NotSent::Size { .. }))),
            "result={result:?}"
        );
    }
    harness.advance_time(Duration::ZERO);
    assert_eq!(harness.take_requests()[0].get_payload(), [7]);
}

#[test]
fn deliver_rejections_as_outcomes_and_indeterminate_results_as_unknown() {
    let codes = [
        ResultCode::InsufficientFunds,
        ResultCode::TooOld,
        ResultCode::Unauthorized,
    ];
    let payload =
        heronfield_protocol::outcome::encode_outcomes(&codes.map(|code| Outcome::new(code, 5)));
    let deliver = |submissions| {
        let mut delivered = Vec::new();
        let completion = Completion {
            order_check: None,
            confirmed_sequence: ConfirmedSequence::default(),
            reset_number: 0,
            submissions,
            result: Ok(payload.clone().into()),
        };
        completion
            .deliver_results(|token: char, results| delivered.push((token, results.to_vec())));
        delivered
    };
    let unknown = |code| Err(OutcomeUnknown::Indeterminate(code).into());
    let expected = [
        ('a', vec![Ok(Outcome::new(codes[0], 5))]),
        ('b', vec![unknown(codes[1]), unknown(codes[2])]),
    ];
    assert_eq!(deliver(vec![('a', 1), ('b', 2)]), expected);
    assert_eq!(
        deliver(vec![('a', 1)]),
        [('a', vec![Err(OutcomeUnknown::MalformedReply.into())])]
    );
}

/// Returns a session that has learned of view 8 from replicas 2, 4 and 5, and its next request.
fn start_direct_request() -> (Harness, Request) {
    let (mut harness, broadcast) = start_one_request();
    harness.advance_time(50 * MILLISECOND);
    harness.view = View(100);
    harness.send_replies(&[3, 6], &broadcast, b"forged");
    harness.view = View(8);
    harness.send_replies(&[2, 4, 5], &broadcast, b"ok");
    harness.submit_operation(8);
    let [(ReplicaIndex(1), request)] = &std::mem::take(&mut harness.sent)[..] else {
        panic!("expected one request, to the leader of view 8");
    };
    (harness, request.clone())
}

#[test]
fn shrink_window_when_replicas_are_busy() {
    for (reason, refusal_count, expected_count) in [
        (RefusalReason::Busy, 3, 0),
        (RefusalReason::Busy, 2, 2),
        (RefusalReason::NotReady, 3, 2),
    ] {
        let mut harness = Harness::connect_session(Limits::default());
        for token in 0..20 {
            harness
                .session
                .submit_operations(&[[0_u8; 100]; 1000], token, harness.time)
                .unwrap();
        }
        harness.advance_time(Duration::ZERO);
        let requests = harness.take_requests();
        let request_digest = requests[4].get_digest();
        for index in 0..refusal_count {
            harness.apply_input(Input::Message(
                ReplicaIndex(index),
                BankMessage::Refusal {
                    request_digest,
                    reason,
                },
            ));
        }
        harness.send_replies(&[0, 1, 2], &requests[0], b"ok");
        assert_eq!(harness.take_requests().len(), expected_count, "{reason:?}");
    }
}

#[test]
fn send_fewer_requests_while_nothing_is_answered() {
    let mut harness = Harness::connect_session(Limits::default());
    harness.complete_round_trip(40 * MILLISECOND);
    harness.sent.clear();
    let mut count_requests_during = |duration_ms| {
        let first_count = harness.session.get_request_count();
        for operation in 0..duration_ms {
            harness.submit_operation(operation);
            harness.advance_time(MILLISECOND);
        }
        harness.session.get_request_count() - first_count
    };
    // No reply is overdue during the first round trip.
    assert_eq!(count_requests_during(40), 40);
    let request_count = count_requests_during(860);
    assert!(request_count < 20, "request_count={request_count}");
}

/// Replicas that executed a request while the bank was disconnected never reply to the same bytes.
#[test]
fn sign_again_soon_after_reconnect_whatever_the_outage_and_the_latency() {
    for (latency_ms, outage_ms) in [(50, 2_400), (3_500, 100), (3_500, 2_400), (3_500, 45_000)] {
        let mut harness = Harness::connect_session(Limits {
            timeout: Duration::from_secs(60),
            ..Limits::default()
        });
        harness.complete_round_trip(latency_ms * MILLISECOND);
        (0..6).for_each(|index| harness.apply_input(Input::Disconnected(ReplicaIndex(index))));
        harness.submit_operation(7);
        harness.advance_time(outage_ms * MILLISECOND);
        (0..4).for_each(|index| harness.apply_input(Input::Connected(ReplicaIndex(index))));
        let request_count = harness.session.get_request_count();
        for duration in [300 * MILLISECOND, 3 * SECOND] {
            harness.advance_time(duration);
            assert_eq!(
                harness.session.get_request_count(),
                request_count + 1,
                "latency_ms={latency_ms}, outage_ms={outage_ms}, duration={duration:?}"
            );
        }
    }
}

#[test]
fn sign_nothing_again_under_overload_when_two_replicas_keep_reconnecting() {
    let mut harness = Harness::connect_session(Limits::default());
    harness.complete_round_trip(3 * SECOND);
    harness.apply_input(Input::Disconnected(ReplicaIndex(0)));
    harness.submit_operation(7);
    for replica in (0..30).map(|index| ReplicaIndex(index % 2)) {
        harness.apply_input(Input::Disconnected(replica));
        harness.apply_input(Input::Connected(replica));
        harness.advance_time(100 * MILLISECOND);
    }
    assert_eq!(harness.session.get_request_count(), 2);
}

fn refuse_as_expired(harness: &mut Harness, replicas: &[u16], request: &Request) {
    let refusal = BankMessage::Refusal {
        request_digest: request.get_digest(),
        reason: RefusalReason::InvalidExpiry,
    };
    for &index in replicas {
        harness.apply_input(Input::Message(ReplicaIndex(index), refusal.clone()));
    }
}

#[test]
fn sign_again_when_more_than_f_replicas_refuse_the_expiry() {
    for (replicas, expected_count) in [(&[5, 6][..], 1), (&[4, 5, 6], 2)] {
        let (mut harness, request) = start_one_request();
        refuse_as_expired(&mut harness, replicas, &request);
        harness.advance_time(500 * MILLISECOND);
        assert_eq!(harness.session.get_request_count(), expected_count);
    }
}

#[test]
fn sign_no_request_that_a_fast_clock_keeps_valid_30_s_after_its_timeout() {
    let (mut harness, request) = start_one_request();
    harness.send_replies(&[0], &request, b"ok");
    let timeout = Limits::default().timeout;
    harness.advance_time(timeout);
    let expiries = harness.take_requests().into_iter();
    let expires_at = expiries
        .map(|request| request.get_header().expires_at)
        .max();
    assert_eq!(
        expires_at,
        Some(Timestamp(0).saturating_add(timeout + 20 * SECOND))
    );
}

/// The bank's clock is behind, so only the replicas know that `max_expires_at` has passed.
#[test]
fn send_other_calls_after_the_replicas_refuse_a_call_past_its_deadline() {
    let mut harness = Harness::connect_session(Limits::default());
    let max_expires_at = Some(Timestamp(0).saturating_add(8 * SECOND));
    harness
        .session
        .share_queue()
        .lock()
        .push_submission(&[7_u64], true, max_expires_at, 7, harness.time)
        .unwrap();
    harness.advance_time(Duration::ZERO);
    let request = harness.take_requests().remove(0);
    refuse_as_expired(&mut harness, &[0, 1, 2, 3, 4, 5, 6], &request);
    harness.advance_time(SECOND);
    harness.sent.clear();
    harness.submit_operation(8);
    assert_eq!(harness.take_requests().len(), 1);
    assert!(matches!(
        harness.completions[0].result,
        Err(ClientError::OutcomeUnknown(_))
    ));
}

#[test]
fn sign_each_call_once_after_learning_a_latency_above_the_probe_delay() {
    let mut harness = Harness::connect_session(Limits::default());
    for _ in 0..10 {
        harness.complete_round_trip(4 * SECOND);
        harness.sent.clear();
    }
    assert_eq!(harness.session.get_request_count(), 10 + 1);
}

#[test]
fn sign_again_with_the_step_count_after_clock_stepped() {
    let (mut harness, request) = start_one_request();
    let refusal = heronfield_protocol::outcome::encode_outcomes(&[Outcome {
        detail: heronfield_protocol::Detail::StepCount(2),
        ..Outcome::new(ResultCode::ClockStepped, 0)
    }]);
    let refusal = &*refusal.leak();
    harness.send_replies(&[0, 1, 2], &request, refusal);
    harness.advance_time(Duration::ZERO);
    harness.send_replies(&[3, 4, 5, 6], &request, refusal);
    harness.advance_time(Duration::ZERO);
    let [new_request] = &harness.take_requests()[..] else {
        panic!("expected one new request");
    };
    assert_eq!(new_request.get_header().get_step_count(), 2);
    assert_eq!(new_request.get_payload(), request.get_payload());
    assert!(harness.completions.is_empty());
    harness.send_replies(&[0, 1, 2], new_request, b"ok");
    assert_eq!(harness.completions[0].result, Ok(Bytes::from_static(b"ok")));
}
