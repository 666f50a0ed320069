//! The choice between a direct request and a broadcast.

use heronfield_protocol::Delivery;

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

/// Sends a request, and returns it with its receivers.
fn send_next_request(harness: &mut Harness) -> (Request, Vec<u16>) {
    harness.advance_time(SECOND);
    harness.sent.clear();
    harness.submit_operation(9);
    (harness.sent[0].1.clone(), take_receivers(harness))
}

fn answer_request(harness: &mut Harness, request: &Request, latency_ms: u32) {
    harness.advance_time(latency_ms * MILLISECOND);
    harness.send_replies(&[2, 4, 5], request, b"ok");
}

/// Returns a session whose direct requests go to replica 1, with none in flight.
fn start_direct_route() -> Harness {
    let (mut harness, request) = start_direct_request();
    answer_request(&mut harness, &request, 50);
    harness
}

#[track_caller]
fn assert_relayed_by_follower(harness: &mut Harness) {
    let (request, receivers) = send_next_request(harness);
    assert!(
        receivers.len() == 1 && receivers != [1],
        "receivers={receivers:?}"
    );
    let expected = Delivery::Relayed(ReplicaIndex(receivers[0]));
    assert_eq!(request.get_header().get_delivery(), expected);
    answer_request(harness, &request, 50);
}

#[test]
fn relay_through_a_follower_while_an_unreachable_leader_keeps_its_view() {
    let mut harness = start_direct_route();
    harness.apply_input(Input::Disconnected(ReplicaIndex(1)));
    (0..5).for_each(|_| assert_relayed_by_follower(&mut harness));
}

#[test]
fn avoid_the_leader_while_direct_requests_are_slower_but_not_while_both_are_slow() {
    for (broadcast_latency_ms, expected_counts) in [(50, [1, 7, 1, 7, 1]), (400, [1, 7, 1, 1, 1])] {
        let mut harness = start_direct_route();
        for expected_count in expected_counts {
            let (request, receivers) = send_next_request(&mut harness);
            assert_eq!(receivers.len(), expected_count);
            let latency_ms = if expected_count == 7 {
                broadcast_latency_ms
            } else {
                400
            };
            answer_request(&mut harness, &request, latency_ms);
        }
        match broadcast_latency_ms {
            50 => assert_relayed_by_follower(&mut harness),
            _ => assert_eq!(send_next_request(&mut harness).1, [1]),
        }
    }
}

#[test]
fn avoid_the_leader_after_more_than_f_followers_have_forwarded_two_requests() {
    for forwarder_count in [2, 3] {
        let mut harness = start_direct_route();
        for _ in 0..2 {
            let (request, _) = send_next_request(&mut harness);
            for index in 2..2 + forwarder_count {
                let message = BankMessage::Forwarded(request.get_digest());
                harness.apply_input(Input::Message(ReplicaIndex(index), message));
            }
            answer_request(&mut harness, &request, 50);
        }
        match forwarder_count {
            3 => assert_relayed_by_follower(&mut harness),
            _ => assert_eq!(send_next_request(&mut harness).1, [1]),
        }
    }
}

/// A notice shows that the leader lacked the request, so it is no reason to leave a follower that was on time.
#[test]
fn leave_a_follower_after_two_retries_that_another_has_forwarded() {
    for (latency_ms, has_notice, is_follower_kept) in
        [(300, true, false), (300, false, true), (50, true, true)]
    {
        let mut harness = start_direct_route();
        harness.apply_input(Input::Disconnected(ReplicaIndex(1)));
        let mut relayers = Vec::new();
        while relayers.len() < 3 {
            let (request, receivers) = send_next_request(&mut harness);
            harness.advance_time(50 * MILLISECOND);
            if let [relayer] = receivers[..] {
                harness.advance_time((latency_ms - 50) * MILLISECOND);
                relayers.push(relayer);
                if has_notice {
                    let message = BankMessage::Forwarded(request.get_digest());
                    harness.apply_input(Input::Message(ReplicaIndex(0), message));
                }
            }
            answer_request(&mut harness, &request, 0);
        }
        assert_eq!(
            relayers[0] == relayers[2],
            is_follower_kept,
            "latency_ms={latency_ms}, has_notice={has_notice}"
        );
    }
}

#[test]
fn send_copies_for_a_while_after_a_redirect_of_the_leader_alone() {
    let mut harness = start_direct_route();
    for (sender, idle_s, expected_count) in [(3, 0, 1), (1, 0, 7), (3, 60, 1)] {
        harness.apply_input(Input::Message(ReplicaIndex(sender), BankMessage::Redirect));
        harness.advance_time(idle_s * SECOND);
        let (request, receivers) = send_next_request(&mut harness);
        let header = request.get_header();
        assert_eq!(receivers.len(), expected_count);
        assert_eq!(
            header.get_delivery() == Delivery::Copied,
            expected_count == 7
        );
        assert!(header.route.is_direct());
        answer_request(&mut harness, &request, 50);
    }
}

#[test]
fn send_the_followers_one_request_during_a_stall_and_return_to_the_route() {
    let mut harness = start_direct_route();
    for operation in 0..30 {
        harness.submit_operation(operation);
        harness.advance_time(10 * MILLISECOND);
    }
    let (to_leader, to_followers): (Vec<_>, Vec<_>) = harness
        .sent
        .drain(..)
        .partition(|(replica, _)| replica.0 == 1);
    assert!(to_leader.len() > 5);
    assert_eq!(to_followers.len(), 6);
    for (_, request) in to_leader {
        harness.send_replies(&[2, 4, 5], &request, b"ok");
    }
    // The broadcasts of one round trip measure the other path, and the session then returns to its route.
    let mut receiver_counts = Vec::new();
    for operation in 30..60 {
        harness.submit_operation(operation);
        harness.advance_time(10 * MILLISECOND);
        let sent = std::mem::take(&mut harness.sent);
        for copies in sent.chunk_by(|first, second| first.1.get_digest() == second.1.get_digest()) {
            assert!(copies.iter().any(|(replica, _)| replica.0 == 1));
            receiver_counts.push(copies.len());
            harness.send_replies(&[2, 4, 5], &copies[0].1, b"ok");
        }
    }
    assert!(
        receiver_counts.len() > 20 && receiver_counts[2..].iter().all(|&count| count == 1),
        "receiver_counts={receiver_counts:?}"
    );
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
            .has_capacity_for(2 * window::MAX_WINDOW_BYTES)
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
        [(40, 120, 5), (40, 80, 4), (110, 120, 4), (53, 101, 5)]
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

#[test]
fn send_the_next_calls_at_once_after_a_late_reply() {
    let mut harness = Harness::connect_session(Limits::default());
    harness.complete_round_trip(40 * MILLISECOND);
    harness.submit_operation(1);
    let request = harness.take_requests().remove(0);
    for (delay_ms, replicas) in [(40, &[0, 1][..]), (80, &[2])] {
        harness.advance_time(delay_ms * MILLISECOND);
        harness.send_replies(replicas, &request, b"ok");
    }
    (2..4).for_each(|operation| harness.submit_operation(operation));
    assert_eq!(harness.take_requests().len(), 2);
}

/// Returns a session whose last request has had a late reply, and has been answered just now.
fn start_session_after_late_reply() -> Harness {
    let (mut harness, request) = start_direct_request();
    for (delay_ms, replicas) in [(50, &[2, 4][..]), (70, &[5])] {
        harness.advance_time(delay_ms * MILLISECOND);
        harness.send_replies(replicas, &request, b"ok");
    }
    harness
}

/// Near saturation the replicas execute a block at different times, and a second request would add to their work.
#[test]
fn sign_again_only_after_a_full_quorum_of_repliers_has_had_time_to_reply() {
    let mut harness = start_session_after_late_reply();
    let (probe, _) = send_next_request(&mut harness);
    answer_request(&mut harness, &probe, 50);
    let (request, _) = send_next_request(&mut harness);
    assert_eq!(request.get_header().route.count_repliers(), 5);
    let request_count = harness.session.get_request_count();
    harness.advance_time(50 * MILLISECOND);
    harness.send_replies(&[2, 4], &request, b"ok");
    harness.advance_time(400 * MILLISECOND);
    assert_eq!(harness.session.get_request_count(), request_count);
    harness.advance_time(400 * MILLISECOND);
    assert_eq!(harness.session.get_request_count(), request_count + 1);
}

#[test]
fn broadcast_only_one_request_after_a_late_reply() {
    let mut harness = start_session_after_late_reply();
    harness.sent.clear();
    let routes = [1, 2, 3].map(|operation| {
        harness.submit_operation(operation);
        harness.advance_time(20 * MILLISECOND);
        let route = std::mem::take(&mut harness.sent)[0].1.get_header().route;
        route.is_direct().then(|| route.count_repliers())
    });
    assert_eq!(routes, [None, Some(5), Some(5)]);
}
