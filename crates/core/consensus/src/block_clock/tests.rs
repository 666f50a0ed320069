use heronfield_protocol::{BlockHeader, Digest, Epoch, Height, RulesVersion, View};

use super::*;

const SECOND: Duration = Duration::from_secs(1);
const DAY_SECONDS: i64 = 86_400;
const DELAY_SECONDS: i64 = STEP_CONFIRMATION_DELAY.as_secs() as i64;

fn build_time(seconds: i64) -> Timestamp {
    Timestamp((1_800_000_000 + seconds) as u64 * 1_000_000)
}

/// Replica 0 of seven. Times are seconds since its start.
struct TestReplica {
    clock: BlockClock,
    true_time: i64,
    wall_offset: i64,
    committed_timestamp: Timestamp,
}

impl TestReplica {
    fn new(wall_offset: i64) -> Self {
        let now = Now {
            wall: build_time(wall_offset),
            monotonic: Duration::ZERO,
        };
        Self {
            clock: BlockClock::new(ReplicaIndex(0), 2, now),
            true_time: 0,
            wall_offset,
            committed_timestamp: build_time(0),
        }
    }

    fn read_clocks(&self) -> Now {
        Now {
            wall: build_time(self.true_time + self.wall_offset),
            monotonic: SECOND * self.true_time as u32,
        }
    }

    fn advance_time(&mut self, second_count: i64, wall_offset: i64) {
        self.wall_offset = wall_offset;
        for _ in 0..second_count {
            self.true_time += 1;
            let now = self.read_clocks();
            self.clock.observe_clocks(self.committed_timestamp, now);
        }
    }

    fn receive_reports(&mut self, senders: &[u16], offset: i64) {
        let time = build_time(self.true_time + offset);
        for &sender in senders {
            let report = ClockReport {
                wall: time,
                filtered: time,
            };
            let now = self.read_clocks();
            self.clock.record_report(ReplicaIndex(sender), report, now);
        }
    }

    fn get_filtered_offset(&self) -> i64 {
        let filtered = self.clock.build_report(self.read_clocks()).filtered;
        subtract_times(filtered, build_time(self.true_time)) / 1_000_000
    }

    /// Returns whether a child of the committed block with `timestamp` gets a vote.
    fn accepts_timestamp(&self, timestamp: Timestamp) -> bool {
        let now = self.read_clocks();
        let block = Block::new(BlockHeader {
            rules: RulesVersion::CURRENT,
            epoch: Epoch(0),
            view: View(1),
            height: Height(1),
            parent_digest: Digest::default(),
            timestamp,
            calendar_time: now.wall,
            request_digests: Vec::new(),
        });
        let parent = BlockContext {
            timestamp: self.committed_timestamp,
            ..block.get_context()
        };
        self.clock.check_uncertified(&block, &parent, now) == Ok(true)
            && self.clock.check_fresh(&block, now).is_ok()
    }

    /// Commits this replica's own proposal, `second_count` after the previous one.
    fn commit_block(&mut self, second_count: i64) {
        self.advance_time(second_count, self.wall_offset);
        let (elapsed, now) = (SECOND * second_count as u32, self.read_clocks());
        let timestamp = self
            .clock
            .choose_timestamp(self.committed_timestamp, elapsed, now);
        assert!(self.accepts_timestamp(timestamp), "now={now:?}");
        self.committed_timestamp = timestamp;
    }
}

#[test]
fn confirm_step_after_delay() {
    let mut replica = TestReplica::new(0);
    replica.advance_time(DELAY_SECONDS, DAY_SECONDS);
    assert_eq!(replica.get_filtered_offset(), 0);
    assert!(!replica.accepts_timestamp(replica.read_clocks().wall));
    replica.advance_time(1, DAY_SECONDS);
    assert_eq!(replica.get_filtered_offset(), DAY_SECONDS);
    assert!(replica.accepts_timestamp(replica.read_clocks().wall));
}

#[test]
fn restart_delay_after_each_correction() {
    let mut replica = TestReplica::new(0);
    for _ in 0..3 {
        replica.advance_time(DELAY_SECONDS - 1, DAY_SECONDS);
        assert_eq!(replica.get_filtered_offset(), 0);
        replica.advance_time(1, 0);
    }
}

#[test]
fn ignore_short_step_at_end_of_delay_of_another_step() {
    for (first_offset, expected_offset) in [(30, 30), (-30, 0), (-2 * DAY_SECONDS, 0)] {
        let mut replica = TestReplica::new(0);
        replica.advance_time(DELAY_SECONDS - 1, first_offset);
        replica.advance_time(3, DAY_SECONDS);
        assert_eq!(replica.get_filtered_offset(), expected_offset);
        replica.advance_time(DELAY_SECONDS, DAY_SECONDS);
        assert_eq!(replica.get_filtered_offset(), DAY_SECONDS);
    }
}

#[test]
fn confirm_step_by_more_peers_than_fault_limit_up_to_own_wall_clock() {
    let mut replica = TestReplica::new(0);
    replica.receive_reports(&[1, 2, 3, 4, 5, 6], 0);
    replica.advance_time(1, DAY_SECONDS);
    replica.receive_reports(&[1, 2, 1, 2], 2 * DAY_SECONDS);
    assert_eq!(replica.get_filtered_offset(), 0);
    replica.receive_reports(&[3], 2 * DAY_SECONDS);
    assert_eq!(replica.get_filtered_offset(), DAY_SECONDS);
}

#[test]
fn ignore_false_reports_of_two_peers() {
    for offset in [-1_800_000_000, -11, 11, 1 << 40] {
        let mut replica = TestReplica::new(0);
        replica.receive_reports(&[1, 2, 3, 4], 0);
        replica.receive_reports(&[5, 6], offset);
        replica.commit_block(60);
        assert_eq!(replica.committed_timestamp, build_time(60));
        assert_eq!(replica.clock.get_offset_us(replica.read_clocks()), 0);
        assert!(!replica.accepts_timestamp(build_time(71)));
    }
}

#[test]
fn vote_for_no_block_time_that_only_two_clocks_have_reached() {
    let mut replica = TestReplica::new(0);
    replica.receive_reports(&[1, 2, 3, 4], 0);
    replica.receive_reports(&[5, 6], 9);
    replica.commit_block(60);
    assert!(!replica.accepts_timestamp(build_time(61)));
    replica.receive_reports(&[4], 9);
    assert!(replica.accepts_timestamp(build_time(69)));
}

#[test]
fn follow_no_slow_clocks_while_two_replicas_are_down() {
    let mut replica = TestReplica::new(0);
    replica.receive_reports(&[1, 2], 0);
    replica.receive_reports(&[3, 4], -9);
    replica.commit_block(60);
    assert_eq!(replica.committed_timestamp, build_time(60));
}

#[test]
fn keep_block_time_while_reports_are_delayed() {
    let mut replica = TestReplica::new(0);
    let peers = [1, 2, 3, 4, 5, 6];
    replica.receive_reports(&peers, 0);
    for peer in peers {
        (replica.clock).record_max_report_delay(ReplicaIndex(peer), 4 * SECOND);
    }
    replica.receive_reports(&peers, -3);
    replica.commit_block(60);
    assert_eq!(replica.committed_timestamp, build_time(60));
}

#[test]
fn refuse_jump_while_block_time_is_ahead() {
    let mut replica = TestReplica::new(0);
    replica.committed_timestamp = build_time(DAY_SECONDS);
    replica.advance_time(1, 0);
    (0..DAY_SECONDS).for_each(|_| replica.commit_block(1));
    assert_eq!(replica.committed_timestamp, build_time(DAY_SECONDS * 3 / 2));
    assert!(!replica.accepts_timestamp(build_time(DAY_SECONDS * 3 / 2 + 11)));
    // The leader's own block after a pause stays within that limit.
    replica.commit_block(3600);
    (0..DAY_SECONDS).for_each(|_| replica.commit_block(1));
    assert_eq!(replica.committed_timestamp, replica.read_clocks().wall);
}
