use heronfield_protocol::Timestamp;

use super::*;

const MILLISECOND: Duration = Duration::from_millis(1);

#[derive(Default)]
struct Harness {
    scheduler: CreditScheduler,
    time: Duration,
}

impl Harness {
    /// Starts with the demands of 100 banks, of which the first ones are granted.
    fn start_burst() -> Self {
        let mut harness = Self::default();
        (0..100).for_each(|bank_id| harness.send_demand(bank_id, 0));
        assert_eq!(harness.advance_time(0), Vec::from_iter(0..8));
        harness
    }

    /// Sends `byte_count` bytes of requests and then a demand.
    fn send_demand(&mut self, bank_id: u32, byte_count: usize) {
        let sender = (BankId(bank_id), SessionId(1));
        let now = Now {
            monotonic: self.time,
            wall: Timestamp(1 << 50).saturating_add(self.time),
        };
        let demand = Demand {
            number: 1,
            demanded_at: now.wall,
            min_bytes: 200,
            max_bytes: 4_096,
        };
        if byte_count > 0 {
            self.scheduler.record_request(sender, byte_count);
        }
        self.scheduler
            .record_demand(sender, demand, 20 * MILLISECOND, now);
    }

    /// Returns the banks that are granted credit.
    fn advance_time(&mut self, duration_ms: u32) -> Vec<u32> {
        self.time += duration_ms * MILLISECOND;
        let mut credits = Vec::new();
        self.scheduler.grant_credits(self.time, &mut credits);
        Vec::from_iter(credits.iter().map(|credit| credit.bank_id.0))
    }
}

#[test]
fn add_a_slot_for_each_completed_grant() {
    let mut harness = Harness::start_burst();
    assert!(harness.advance_time(20).is_empty());
    (0..8).for_each(|bank_id| harness.send_demand(bank_id, 4_096));
    assert_eq!(harness.advance_time(0), Vec::from_iter(8..17));
}

#[test]
fn grant_almost_nothing_while_no_request_is_answered() {
    for (is_answered, expected_count) in [(true, 8), (false, 1)] {
        let mut harness = Harness::start_burst();
        for bank_id in 0..8 {
            harness.send_demand(bank_id, 4_096);
            if is_answered {
                harness.scheduler.record_answer(BankId(bank_id));
            }
        }
        assert_eq!(harness.advance_time(200).len(), expected_count);
    }
}

#[test]
fn confine_banks_that_hoard_to_their_own_slots() {
    let mut harness = Harness::start_burst();
    assert_eq!(harness.advance_time(400), Vec::from_iter(8..16));
    (0..8).for_each(|bank_id| harness.send_demand(bank_id, 0));
    assert_eq!(harness.advance_time(0), [0, 1]);
}

#[test]
fn stop_reading_a_bank_that_ignores_credit_only_while_others_wait() {
    let mut harness = Harness::start_burst();
    assert!(
        harness
            .scheduler
            .record_request((BankId(200), SessionId(1)), 3 << 20)
    );
    (0..100).for_each(|bank_id| {
        harness
            .scheduler
            .close_demand((BankId(bank_id), SessionId(1)))
    });
    assert!(!harness.scheduler.is_overdrawn(BankId(200)));
}

#[test]
fn let_others_pass_a_bank_that_has_had_more_than_its_share() {
    let mut harness = Harness::start_burst();
    harness
        .scheduler
        .record_request((BankId(8), SessionId(2)), 100_000);
    assert_eq!(harness.advance_time(400), Vec::from_iter(9..17));
}
