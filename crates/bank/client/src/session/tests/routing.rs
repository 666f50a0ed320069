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
fn broadcast_at_once_only_when_the_leader_refuses() {
    for (index, expected_count) in [(1, 7), (6, 0)] {
        let (mut harness, request) = start_direct_request();
        let refusal = BankMessage::Refusal {
            request_digest: request.get_digest(),
            reason: RefusalReason::NotReady,
        };
        harness.apply_input(Input::Message(ReplicaIndex(index), refusal));
        assert_eq!(harness.sent.len(), expected_count, "index={index}");
    }
}

fn build_leader_change(index: u16, view: u64) -> Input {
    Input::Message(ReplicaIndex(index), BankMessage::LeaderChange(View(view)))
}

fn take_receivers(harness: &mut Harness) -> Vec<u16> {
    Vec::from_iter(harness.sent.drain(..).map(|(replica, _)| replica.0))
}

/// Replica 1 leads view 8.
#[test]
fn follow_a_leader_change_at_once_without_a_broadcast() {
    let disconnect = |index| Input::Disconnected(ReplicaIndex(index));
    for (inputs, expected_copies, expected_receivers) in [
        (vec![disconnect(1)], vec![2], vec![2]),
        (vec![disconnect(2), disconnect(1)], vec![3], vec![3]),
        (vec![build_leader_change(1, 9)], vec![2], vec![2]),
        (vec![build_leader_change(2, 9)], vec![2], vec![1, 2]),
        (vec![build_leader_change(3, 10)], vec![3], vec![1, 3]),
        (vec![disconnect(4)], vec![], vec![1]),
        (vec![disconnect(6)], vec![], vec![1]),
    ] {
        let (mut harness, broadcast) = start_one_request();
        harness.view = View(8);
        harness.send_replies(&[1, 4, 5], &broadcast, b"ok");
        harness.submit_operation(8);
        assert_eq!(take_receivers(&mut harness), [1]);
        inputs
            .iter()
            .for_each(|input| harness.apply_input(input.clone()));
        assert_eq!(take_receivers(&mut harness), expected_copies, "{inputs:?}");
        harness.submit_operation(9);
        assert_eq!(
            take_receivers(&mut harness),
            expected_receivers,
            "{inputs:?}"
        );
        assert_eq!(harness.session.get_request_count(), 3, "{inputs:?}");
    }
}

#[test]
fn send_at_once_after_a_request_has_waited_for_a_new_leader() {
    let (mut harness, request) = start_direct_request();
    harness.advance_time(10 * MILLISECOND);
    harness.apply_input(Input::Disconnected(ReplicaIndex(1)));
    harness.advance_time(130 * MILLISECOND);
    harness.send_replies(&[2, 4, 5], &request, b"ok");
    harness.sent.clear();
    (9..12).for_each(|operation| harness.submit_operation(operation));
    assert_eq!(take_receivers(&mut harness), [2, 2, 2]);
}

#[test]
fn broadcast_after_the_last_known_leader_reconnects() {
    let mut harness = Harness::connect_session(Limits::default());
    harness.complete_round_trip(50 * MILLISECOND);
    harness.apply_input(Input::Disconnected(ReplicaIndex(0)));
    harness.apply_input(Input::Connected(ReplicaIndex(0)));
    harness.submit_operation(8);
    assert_eq!(harness.sent.len(), 7);
}

#[test]
fn keep_sending_to_the_leader_whatever_views_two_followers_report() {
    for view in (101..108).chain([u64::MAX]) {
        let (mut harness, _) = start_direct_request();
        harness.apply_input(build_leader_change(3, view));
        harness.apply_input(build_leader_change(6, view));
        harness.sent.clear();
        harness.submit_operation(9);
        let mut receivers = take_receivers(&mut harness);
        receivers.retain(|index| ![3, 6].contains(index));
        assert_eq!(receivers, [1], "view={view}");
    }
}

#[test]
fn name_another_replier_after_one_disconnects() {
    let (mut harness, _) = start_direct_request();
    harness.apply_input(Input::Disconnected(ReplicaIndex(4)));
    harness.submit_operation(9);
    let route = harness.sent[0].1.get_header().route;
    let repliers = Vec::from_iter((0..7).filter(|&index| route.has_replier(ReplicaIndex(index))));
    assert!(
        repliers.len() == 4 && !repliers.contains(&4),
        "repliers={repliers:?}"
    );
}

#[test]
fn keep_broadcasting_while_an_unreachable_leader_keeps_its_view() {
    let (mut harness, request) = start_direct_request();
    harness.apply_input(Input::Disconnected(ReplicaIndex(1)));
    harness.advance_time(150 * MILLISECOND);
    assert_eq!(harness.take_requests(), std::slice::from_ref(&request));
    harness.send_replies(&[2, 4, 5], &request, b"ok");
    for operation in 0..5 {
        harness.advance_time(SECOND);
        harness.submit_operation(operation);
        assert_eq!(harness.sent.len(), 6);
        let request = harness.take_requests().remove(0);
        harness.advance_time(150 * MILLISECOND);
        harness.send_replies(&[2, 4, 5], &request, b"ok");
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
fn delay_one_call_when_the_two_fastest_replicas_answer_only_broadcasts() {
    let mut harness = Harness::connect_session(Limits::default());
    for operation in 0..1_000 {
        harness.submit_operation(operation);
        while harness.completions.len() as u64 <= operation {
            harness.advance_time(50 * MILLISECOND);
            for request in harness.take_requests() {
                let route = request.get_header().route;
                let mut repliers = vec![5, 6, 0, 1, 2, 3, 4];
                repliers.retain(|&index| {
                    !route.is_direct() || index < 5 && route.has_replier(ReplicaIndex(index))
                });
                harness.send_replies(&repliers, &request, b"ok");
            }
        }
    }
    assert_eq!(harness.session.get_request_count(), 1_000 + 1);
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
fn broadcast_every_overtaken_request_although_the_retry_timeout_is_long() {
    let mut harness = Harness::connect_session(Limits::default());
    harness.complete_round_trip(1500 * MILLISECOND);
    for operation in 0..3 {
        harness.submit_operation(operation);
        harness.advance_time(160 * MILLISECOND);
    }
    let requests = harness.take_requests();
    harness.send_replies(&[0, 1, 2], &requests[2], b"ok");
    harness.advance_time(200 * MILLISECOND);
    assert_eq!(harness.sent.len(), 2 * 6);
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
    harness.advance_time(150 * MILLISECOND);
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
fn broadcast_every_256th_request() {
    let mut harness = Harness::connect_session(Limits::default());
    let broadcast_indexes = (0..600).filter(|&operation| {
        harness.submit_operation(operation);
        let request = harness.take_requests().remove(0);
        harness.advance_time(50 * MILLISECOND);
        harness.send_replies(&[0, 1, 2], &request, b"ok");
        !request.get_header().route.is_direct()
    });
    assert_eq!(Vec::from_iter(broadcast_indexes), [0, 254, 510]);
}

/// The last reply arrives before the retry timeout of 130 ms. A slow leader delays all replies alike.
#[test]
fn name_a_full_quorum_of_repliers_after_a_late_reply() {
    for (first_reply_ms, last_reply_ms, expected_count) in
        [(40, 120, 5), (40, 80, 4), (110, 120, 4)]
    {
        let mut harness = Harness::connect_session(Limits::default());
        harness.complete_round_trip(40 * MILLISECOND);
        harness.submit_operation(1);
        let request = harness.take_requests().remove(0);
        assert!(request.get_header().route.is_direct());
        harness.advance_time(first_reply_ms * MILLISECOND);
        harness.send_replies(&[0, 1], &request, b"ok");
        harness.advance_time((last_reply_ms - first_reply_ms) * MILLISECOND);
        harness.send_replies(&[2], &request, b"ok");
        harness.advance_time(SECOND);
        (0..10).for_each(|_| harness.complete_round_trip(40 * MILLISECOND));
        harness.submit_operation(2);
        let route = harness.take_requests().remove(0).get_header().route;
        let repliers = (0..7).filter(|&index| route.has_replier(ReplicaIndex(index)));
        assert_eq!(
            repliers.count(),
            expected_count,
            "first_reply_ms={first_reply_ms}, last_reply_ms={last_reply_ms}"
        );
    }
}
