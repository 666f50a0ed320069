//! What a bank with a steady rate of calls sees when the cluster is slow or stops.

use std::collections::VecDeque;

use super::*;

const STEP: Duration = Duration::from_millis(10);

/// A cluster that orders each distinct request once, first in, first out.
struct Cluster {
    bank: Harness,
    /// Each request with its arrival time.
    pool: VecDeque<(Duration, Request)>,
    latency: Duration,
    /// The time between two answers.
    service_time: Duration,
    next_answer_at: Duration,
    submission_count: u64,
    ordered_operation_count: usize,
}

impl Cluster {
    fn new(timeout: Duration) -> Self {
        Self {
            bank: Harness::connect_session(Limits {
                timeout,
                max_queued_bytes: usize::MAX,
            }),
            pool: VecDeque::new(),
            latency: 50 * MILLISECOND,
            service_time: Duration::ZERO,
            next_answer_at: Duration::ZERO,
            submission_count: 0,
            ordered_operation_count: 0,
        }
    }

    /// Submits `operation_count` operations of 100 bytes per step, with the step's index as the token.
    /// Returns the number of submissions that were answered.
    fn run_load(&mut self, duration: Duration, operation_count: usize) -> usize {
        let (bank, mut answered_count) = (&mut self.bank, 0);
        let (end, operations) = (bank.time + duration, vec![[0_u8; 100]; operation_count]);
        while bank.time < end {
            bank.session
                .submit_operations(&operations, self.submission_count, bank.time)
                .unwrap();
            self.submission_count += 1;
            bank.advance_time(STEP);
            for request in bank.take_requests() {
                if self.pool.iter().all(|(_, other)| *other != request) {
                    self.pool.push_back((bank.time, request));
                }
            }
            while self.next_answer_at <= bank.time
                && let Some((_, request)) = self
                    .pool
                    .pop_front_if(|item| item.0 + self.latency <= bank.time)
            {
                if request.get_header().expires_at > Timestamp(0).saturating_add(bank.time) {
                    self.ordered_operation_count += request.get_operation_count();
                    self.next_answer_at = bank.time + self.service_time;
                    bank.send_replies(&[0, 1, 2], &request, b"ok");
                }
            }
            for Completion {
                submissions,
                result,
                ..
            } in bank.completions.drain(..)
            {
                let age = bank.time - STEP * submissions[0].0 as u32;
                match result {
                    Ok(_) => answered_count += submissions.len(),
                    Err(error) => assert!(age >= bank.session.timeout, "age={age:?}: {error}"),
                }
            }
        }
        answered_count
    }
}

#[test]
fn answer_every_call_and_order_few_twice_after_an_outage() {
    for (outage, timeout) in [(15, 20), (25, 300), (180, 300)] {
        let mut cluster = Cluster::new(timeout * SECOND);
        let mut answered_count = cluster.run_load(SECOND, 5);
        cluster.next_answer_at = cluster.bank.time + outage * SECOND;
        answered_count += cluster.run_load((outage + 1) * SECOND, 5);
        let ordered_count = cluster.ordered_operation_count / 5;
        assert!(
            answered_count as u64 + 10 > cluster.submission_count
                && ordered_count * 100 < answered_count * 101,
            "outage={outage}, answered_count={answered_count}, ordered_count={ordered_count}"
        );
    }
}

#[test]
fn keep_the_rate_when_a_leader_delays_every_request_by_half_a_second() {
    let mut cluster = Cluster::new(10 * SECOND);
    cluster.run_load(SECOND, 500);
    cluster.latency += 500 * MILLISECOND;
    cluster.run_load(2 * SECOND, 500);
    for _ in 0..4 {
        let answered_count = cluster.run_load(2 * SECOND, 500);
        assert!(answered_count >= 180, "answered_count={answered_count}");
    }
}

#[test]
fn queue_no_calls_after_the_latency_has_risen_to_a_second() {
    let mut cluster = Cluster::new(10 * SECOND);
    let mut answered_count = cluster.run_load(3 * SECOND, 200);
    cluster.latency = SECOND;
    answered_count += cluster.run_load(2_200 * MILLISECOND, 200);
    let waiting_time = STEP * (cluster.submission_count as u32 - answered_count as u32);
    assert!(
        waiting_time < 1_100 * MILLISECOND,
        "waiting_time={waiting_time:?}"
    );
}

#[test]
fn answer_every_call_while_each_commit_takes_seconds() {
    for latency_ms in [2_000, 2_600, 3_000, 4_000] {
        check_slow_commits(latency_ms, 20 * SECOND, 0);
    }
}

#[test]
fn answer_every_call_within_the_default_timeout_while_each_commit_takes_4500_ms() {
    check_slow_commits(4_500, Limits::default().timeout, 3);
}

#[test]
fn answer_every_call_within_the_default_timeout_when_commits_start_to_take_3_s() {
    check_slow_commits(3_000, Limits::default().timeout, 3);
}

#[test]
fn answer_every_call_while_unannounced_commits_take_4500_ms() {
    check_slow_commits(4_500, Limits::default().timeout, 0);
}

#[test]
fn answer_every_call_when_unannounced_commits_start_to_take_3_s() {
    check_slow_commits(3_000, Limits::default().timeout, 0);
}

#[test]
fn ignore_the_slow_syncs_of_f_replicas_and_expired_ones() {
    let mut bank = Harness::connect_session(Limits::default());
    for (index, expected_ms) in [(0, 0), (0, 0), (1, 0), (2, 4_000)] {
        let message = BankMessage::SlowSyncs {
            sync_time_ms: 1_000,
        };
        bank.apply_input(Input::Message(ReplicaIndex(index), message));
        assert_eq!(
            bank.session.estimate_commit_time(),
            expected_ms * MILLISECOND
        );
    }
    bank.advance_time(4 * SECOND);
    bank.apply_input(Input::Tick);
    assert_eq!(bank.session.estimate_commit_time(), Duration::ZERO);
}

/// `slow_replica_count` replicas announce that a sync takes a quarter of the latency.
fn check_slow_commits(latency_ms: u32, timeout: Duration, slow_replica_count: u16) {
    let mut cluster = Cluster::new(timeout);
    let mut answered_count = cluster.run_load(3 * SECOND, 10);
    cluster.latency = latency_ms * MILLISECOND;
    for _ in 0..70 {
        answered_count += cluster.run_load(SECOND, 10);
        for replica in (0..slow_replica_count).map(ReplicaIndex) {
            let sync_time_ms = latency_ms as u16 / 4;
            cluster.bank.apply_input(Input::Message(
                replica,
                BankMessage::SlowSyncs { sync_time_ms },
            ));
        }
    }
    let waiting_time = STEP * (cluster.submission_count as u32 - answered_count as u32);
    assert!(
        waiting_time < cluster.latency + SECOND,
        "latency_ms={latency_ms}, waiting_time={waiting_time:?}"
    );
}

#[test]
fn use_the_capacity_while_the_backlog_outlasts_the_timeout() {
    for service_time_ms in [40, 400, 2_000] {
        let mut cluster = Cluster::new(10 * SECOND);
        cluster.run_load(SECOND, 500);
        cluster.service_time = service_time_ms * MILLISECOND;
        cluster.run_load(40 * SECOND, 500);
        let answered_count = cluster.run_load(20 * SECOND, 500) as u32;
        assert!(
            answered_count * service_time_ms >= 18_000,
            "service_time_ms={service_time_ms}, answered_count={answered_count}"
        );
    }
}

#[test]
fn recover_every_request_when_the_pool_is_lost_without_evidence() {
    let mut cluster = Cluster::new(10 * SECOND);
    let mut answered_count = cluster.run_load(SECOND, 50);
    cluster.next_answer_at = Duration::MAX;
    cluster.run_load(SECOND, 50);
    cluster.pool.clear();
    cluster.next_answer_at = Duration::ZERO;
    answered_count += cluster.run_load(3_500 * MILLISECOND, 50);
    assert!(
        answered_count as u64 + 10 > cluster.submission_count,
        "answered_count={answered_count}"
    );
}

/// Returns a session that has just got its first answer in 180 s, with nine batches of 3 kB queued.
fn end_long_outage() -> Harness {
    let mut bank = Cluster::new(300 * SECOND).bank;
    bank.submit_operation(0);
    bank.advance_time(SECOND);
    for token in 0..9 {
        bank.session
            .submit_operations(&[[0_u8; 100]; 30], token, bank.time)
            .unwrap();
        bank.advance_time(20 * SECOND);
    }
    let request = bank.take_requests().pop().unwrap();
    bank.send_replies(&[0, 1, 2], &request, b"ok");
    bank
}

#[test]
fn broadcast_a_backlog_of_small_batches() {
    let requests = end_long_outage().take_requests();
    assert_eq!(requests[0].get_header().route, Route::BROADCAST);
}

#[test]
fn restart_from_one_request_after_an_outage() {
    let mut bank = end_long_outage();
    let request_counts = [(); 2].map(|()| {
        bank.advance_time(50 * MILLISECOND);
        let requests = bank.take_requests();
        requests
            .iter()
            .for_each(|request| bank.send_replies(&[0, 1, 2], request, b"ok"));
        requests.len()
    });
    assert_eq!(request_counts, [1, 8]);
}
