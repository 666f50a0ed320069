//! The choice between a direct request and a broadcast.

use super::*;

#[test]
fn send_small_request_to_leader_and_name_fastest_repliers() {
    let (mut harness, request) = start_direct_request();
    assert_eq!(
        request.get_header().route,
        Route::build_direct([2, 4, 5, 6].map(ReplicaIndex), 7)
    );
    harness
        .session
        .submit_operations(&[[0_u8; 100]; 100], 9, harness.time)
        .unwrap();
    harness.advance_time(20 * MILLISECOND);
    assert_eq!(harness.sent.len(), 7);
}

#[test]
fn broadcast_at_once_when_direct_route_fails() {
    let build_inputs = |request: &Request| {
        let refusal = BankMessage::Refusal {
            request_digest: request.get_digest(),
            reason: RefusalReason::NotLeader,
        };
        [
            (Input::Disconnected(ReplicaIndex(1)), true),
            (Input::Disconnected(ReplicaIndex(4)), false),
            (Input::Message(ReplicaIndex(1), refusal.clone()), true),
            (Input::Disconnected(ReplicaIndex(6)), false),
            (Input::Message(ReplicaIndex(6), refusal), false),
        ]
    };
    for (input, is_failure) in build_inputs(&start_direct_request().1) {
        let (mut harness, request) = start_direct_request();
        harness.apply_input(input.clone());
        let expected = Vec::from_iter(is_failure.then_some(request));
        assert_eq!(harness.take_requests(), expected, "{input:?}");
    }
}

#[test]
fn broadcast_while_direct_requests_are_slower_but_not_while_both_are_slow() {
    for (broadcast_latency_ms, expected_count) in [(50, 7), (400, 1)] {
        let (mut harness, mut request) = start_direct_request();
        let mut latency_ms = 400;
        let receiver_counts = [(); 10].map(|()| {
            harness.advance_time(latency_ms * MILLISECOND);
            harness.send_replies(&[2, 4, 5], &request, b"ok");
            harness.sent.clear();
            harness.advance_time(SECOND);
            harness.submit_operation(9);
            (request, latency_ms) = (harness.sent[0].1.clone(), broadcast_latency_ms);
            harness.sent.len()
        });
        let broadcasts = receiver_counts.iter().filter(|&&count| count == 7);
        assert_eq!(broadcasts.count(), expected_count);
    }
}

#[test]
fn show_the_same_bytes_to_followers_although_leader_has_slowed_direct_requests() {
    let (mut harness, mut request) = start_direct_request();
    for operation in 0..10 {
        harness.advance_time(140 * MILLISECOND);
        harness.send_replies(&[2, 4, 5], &request, b"ok");
        harness.submit_operation(operation);
        request = harness.sent.remove(0).1;
    }
    harness.advance_time(150 * MILLISECOND);
    let followers = [0, 2, 3, 4, 5, 6].map(ReplicaIndex);
    let expected = followers.map(|replica| (replica, request.clone()));
    assert_eq!(harness.sent, expected);
    let refusal = BankMessage::Refusal {
        request_digest: request.get_digest(),
        reason: RefusalReason::NotLeader,
    };
    for replica in followers {
        harness.apply_input(Input::Message(replica, refusal.clone()));
    }
    harness.advance_time(2 * SECOND);
    assert_eq!(harness.sent, expected);
}

#[test]
fn sign_a_broadcast_when_two_repliers_of_a_direct_request_are_silent() {
    let (mut harness, request) = start_direct_request();
    harness.send_replies(&[2, 4], &request, b"ok");
    harness.advance_time(150 * MILLISECOND);
    assert_eq!(
        harness.take_requests()[0].get_header().route,
        Route::BROADCAST
    );
}

#[test]
fn broadcast_within_half_a_second_although_leader_has_stretched_the_latency() {
    let mut harness = Harness::connect_session(Limits::default());
    harness.complete_round_trip(900 * MILLISECOND);
    harness.submit_operation(8);
    assert_eq!(harness.sent.len(), 1);
    harness.advance_time(500 * MILLISECOND);
    assert_eq!(harness.sent.len(), 1 + 6);
}

#[test]
fn keep_one_fallback_in_flight_while_broadcasts_are_slow() {
    let mut harness = Harness::connect_session(Limits::default());
    harness.complete_round_trip(1500 * MILLISECOND);
    for operation in 0..4 {
        harness.submit_operation(operation);
        harness.advance_time(700 * MILLISECOND);
    }
    assert_eq!(harness.sent.len(), 4 + 6);
}

#[test]
fn broadcast_whole_queue_although_leader_answers_earlier_requests_one_by_one() {
    let mut harness = Harness::connect_session(Limits::default());
    harness.complete_round_trip(50 * MILLISECOND);
    for operation in 0..10 {
        harness.submit_operation(operation);
        harness.advance_time(10 * MILLISECOND);
    }
    let requests = harness.take_requests();
    for request in &requests[..6] {
        harness.send_replies(&[0, 1, 2], request, b"ok");
        harness.advance_time(170 * MILLISECOND);
    }
    harness.advance_time(200 * MILLISECOND);
    let last_payload = requests.last().unwrap().get_payload();
    let mut sent = harness.sent.iter();
    assert!(sent.any(|(replica, request)| replica.0 != 0 && request.get_payload() == last_payload));
}

#[test]
fn release_whole_window_after_direct_request_falls_back() {
    let (mut harness, _) = start_direct_request();
    harness.apply_input(Input::Disconnected(ReplicaIndex(1)));
    let fallback = harness.take_requests().remove(0);
    harness.send_replies(&[2, 4, 5], &fallback, b"ok");
    assert!(
        harness
            .session
            .window
            .has_room_for(2 * window::MAX_WINDOW_BYTES)
    );
}

#[test]
fn broadcast_when_second_replier_disconnects() {
    let (mut harness, _) = start_direct_request();
    for (index, expected_count) in [(2, 0), (3, 0), (4, 1)] {
        harness.apply_input(Input::Disconnected(ReplicaIndex(index)));
        assert_eq!(
            harness.take_requests().len(),
            expected_count,
            "index={index}"
        );
    }
}

#[test]
fn broadcast_every_49th_request() {
    let mut harness = Harness::connect_session(Limits::default());
    let broadcast_indexes = (0..100).filter(|&operation| {
        harness.submit_operation(operation);
        let request = harness.take_requests().remove(0);
        harness.advance_time(50 * MILLISECOND);
        harness.send_replies(&[0, 1, 2], &request, b"ok");
        !request.get_header().route.is_direct()
    });
    assert_eq!(Vec::from_iter(broadcast_indexes), [0, 49, 98]);
}
