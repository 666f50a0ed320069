use std::collections::{BTreeSet, VecDeque};

use heronfield_protocol::{BankId, PublicKey};

use super::*;

const MILLISECOND: Duration = Duration::from_millis(1);
const SESSION_STRIDE: u32 = 10_000;
const LARGE_DEMAND: Demand = Demand {
    number: 1,
    min_bytes: 200,
    max_bytes: u32::MAX,
};

struct Harness {
    scheduler: SharedCreditScheduler,
    now: Instant,
    /// What each peer's connection shows.
    peer_delays_ms: [u32; 6],
}

impl Harness {
    fn new() -> Self {
        let now = Instant::now();
        Self {
            scheduler: CreditScheduler::new_shared(now),
            now: now + 50 * MILLISECOND,
            peer_delays_ms: [0; 6],
        }
    }

    /// Applies `events`, each with the argument of [`build_session_key`], a millisecond later.
    fn run_step(&mut self, events: Vec<(u32, CreditEvent)>) -> CreditOutput {
        self.now += MILLISECOND;
        let (mut scheduler, mut output) = (self.scheduler.lock(), CreditOutput::default());
        for (peer, delay_ms) in (0..).map(ReplicaIndex).zip(self.peer_delays_ms) {
            scheduler.record_peer_delay(peer, delay_ms * MILLISECOND, self.now);
        }
        let add_session = |(id, event)| (build_session_key(id), event);
        scheduler.schedule_grants(events.into_iter().map(add_session), self.now, &mut output);
        output
    }

    /// Shows a queue of `delay_ms` that drains twice a second. One that never did would not be the banks'.
    fn show_queue(&mut self, delay_ms: u32, time_ms: u32) {
        let has_drained = time_ms % 500 >= 380;
        self.peer_delays_ms
            .fill(if has_drained { 0 } else { delay_ms });
    }

    fn is_paused(&self, id: u32) -> bool {
        self.scheduler
            .lock()
            .get_read_state(build_session_key(id).0)
            == ReadState::Paused
    }

    /// Lets 100 banks spend each grant at once and ask again. Returns the granted bytes.
    fn run_backlog(&mut self, duration_ms: u32) -> usize {
        let demand = CreditEvent::Demand(LARGE_DEMAND);
        let (mut events, mut granted_bytes) = (Vec::from_iter((0..100).map(|id| (id, demand))), 0);
        for _ in 0..duration_ms {
            for (id, byte_count) in list_grants(self.run_step(std::mem::take(&mut events))) {
                granted_bytes += byte_count;
                events.extend([(id, CreditEvent::Request { byte_count }), (id, demand)]);
            }
        }
        granted_bytes
    }
}

/// Each multiple of [`SESSION_STRIDE`] in `id` selects a further session of the same bank.
fn build_session_key(id: u32) -> SessionKey {
    let principal = Principal::new(BankId(id % SESSION_STRIDE), &PublicKey([0; 32]));
    (principal, SessionId((id / SESSION_STRIDE).into()))
}

fn list_grants(output: CreditOutput) -> Vec<(u32, usize)> {
    let get_grant = |addressed: AddressedMessage| match addressed.message {
        BankMessage::Grant(grant) => {
            let id = addressed.bank_id.0 + addressed.session_id.0 as u32 * SESSION_STRIDE;
            Some((id, grant.byte_count as usize))
        }
        _ => None,
    };
    output.messages.into_iter().filter_map(get_grant).collect()
}

#[test]
fn limit_the_banks_only_if_most_peers_are_delayed() {
    for (delayed_count, is_limiting) in [(3, false), (4, true)] {
        let mut harness = Harness::new();
        harness.peer_delays_ms[..delayed_count].fill(50);
        let granted_bytes = harness.run_backlog(500);
        assert_eq!(
            harness.scheduler.lock().is_limiting(harness.now),
            is_limiting
        );
        let expected = if is_limiting {
            1..2_500_000
        } else {
            50_000_000..usize::MAX
        };
        assert!(
            expected.contains(&granted_bytes),
            "granted_bytes={granted_bytes}"
        );
    }
}

#[test]
fn defer_backlogs_only_while_a_catch_up_has_a_full_link() {
    let mut harness = Harness::new();
    harness.scheduler.lock().set_catching_up(true);
    assert!(harness.run_backlog(100) > 0);
    harness.peer_delays_ms.fill(50);
    harness.run_backlog(200);
    assert_eq!(harness.run_backlog(200), 0);
    harness.scheduler.lock().set_catching_up(false);
    assert!(harness.run_backlog(200) > 0);
}

/// The load is ten times the first rate.
#[test]
fn delay_no_grant_on_an_idle_link_whose_earlier_grants_have_arrived() {
    let (mut harness, byte_count) = (Harness::new(), 60_000);
    let demand = Demand {
        number: 1,
        min_bytes: byte_count as u32,
        max_bytes: byte_count as u32,
    };
    for id in 0..200 {
        let output = harness.run_step(vec![
            (id, CreditEvent::Request { byte_count }),
            (id + 1, CreditEvent::Demand(demand)),
        ]);
        assert_eq!(list_grants(output), [(id + 1, byte_count)]);
    }
}

#[test]
fn grant_a_small_demand_before_earlier_large_ones() {
    let mut harness = Harness::new();
    let build_demand = |id| {
        let min_bytes = if id == 100 { 300 } else { 60_000 };
        let demand = Demand {
            number: 1,
            min_bytes,
            max_bytes: min_bytes,
        };
        (id, CreditEvent::Demand(demand))
    };
    let grants = list_grants(harness.run_step((0..=100).map(build_demand).collect()));
    assert_eq!(grants[..2], [(100, 300), (0, 60_000)]);
}

#[test]
fn send_nothing_to_a_session_without_a_demand_and_pause_its_flood_only_while_limiting() {
    for (delay_ms, is_paused) in [(0, false), (50, true)] {
        let mut harness = Harness::new();
        harness.peer_delays_ms.fill(delay_ms);
        let (request, mut pause_count) = (CreditEvent::Request { byte_count: 48_000 }, 0);
        for _ in 0..200 {
            let output = harness.run_step(vec![(1, request)]);
            assert_eq!(output.messages, []);
            pause_count += output.debtors.len();
        }
        assert_eq!(pause_count > 0, is_paused, "delay_ms={delay_ms}");
    }
}

/// Returns the paused banks. Banks 0 to 9 have small demands, and bank 10 a backlog. For each of its grants, bank 11
/// sends as much without a grant, and bank 12 four times that.
fn list_paused_banks(has_demands: bool) -> BTreeSet<u32> {
    let mut harness = Harness::new();
    let build_demand = |id| {
        let max_bytes = if id < 10 { 2_000 } else { u32::MAX };
        let demand = Demand {
            max_bytes,
            ..LARGE_DEMAND
        };
        (id, CreditEvent::Demand(demand))
    };
    let mut events = Vec::from_iter((0..=10).map(build_demand));
    let mut paused_ids = BTreeSet::new();
    for time_ms in 0..10_000 {
        harness.show_queue(50, time_ms);
        let output = harness.run_step(std::mem::take(&mut events));
        paused_ids.extend(output.debtors.iter().map(|principal| principal.bank_id.0));
        for (id, byte_count) in list_grants(output) {
            let request = CreditEvent::Request { byte_count };
            if id <= 10 {
                events.extend([(id, request), build_demand(id)]);
            }
            if id == 10 {
                // Each demand is withdrawn before this replica can grant it.
                let end = CreditEvent::Demand(Demand::default());
                for id in [11, 12, 12, 12, 12] {
                    events.extend(has_demands.then(|| build_demand(id)));
                    events.push((id, request));
                    events.extend(has_demands.then_some((id, end)));
                }
            }
        }
    }
    paused_ids
}

#[test]
fn pause_no_session_that_sends_what_a_backlog_is_granted_beside_small_demands() {
    assert_eq!(list_paused_banks(true), BTreeSet::from([12]));
}

#[test]
fn pause_no_bank_that_sends_its_share_without_demands() {
    let paused_ids = list_paused_banks(false);
    assert!(
        paused_ids == BTreeSet::from([12]),
        "paused_ids={paused_ids:?}"
    );
}

#[test]
fn keep_one_demand_per_session_and_none_of_a_closed_one() {
    let mut harness = Harness::new();
    let demand = Demand {
        number: 1,
        min_bytes: u32::MAX,
        max_bytes: 1,
    };
    let events = (0..100).map(|index| (index % 3, CreditEvent::Demand(demand)));
    let output = harness.run_step(events.chain([(2, CreditEvent::Closed)]).collect());
    assert_eq!(list_grants(output), [(1, MAX_REQUEST_BYTES)]);
    let scheduler = harness.scheduler.lock();
    assert_eq!((scheduler.queue.len(), scheduler.sessions.len()), (1, 2));
}

#[test]
fn keep_the_capacity_after_a_short_queue_without_a_backlog() {
    let mut harness = Harness::new();
    harness.run_backlog(300);
    let close_session = |id| (id, CreditEvent::Closed);
    harness.run_step((0..100).map(close_session).collect());
    harness.now += 5_000 * MILLISECOND;
    let capacity = harness.scheduler.lock().get_capacity();
    harness.peer_delays_ms.fill(30);
    (0..100).for_each(|_| drop(harness.run_step(Vec::new())));
    assert_eq!(harness.scheduler.lock().get_capacity(), capacity);
}

/// A policer drops packets without delaying any.
#[test]
fn grant_only_what_a_policed_link_delivers() {
    const LINK_BYTES_PER_MS: usize = 3_750;
    let (mut harness, demand) = (Harness::new(), CreditEvent::Demand(LARGE_DEMAND));
    let mut events = Vec::from_iter((0..1_500).map(|id| (id, demand)));
    // The senders retransmit what the policer of 30 Mbit/s drops.
    let (mut undelivered_grants, mut link_bytes) = (VecDeque::new(), 0);
    for _ in 0..2_000 {
        let grants = list_grants(harness.run_step(std::mem::take(&mut events)));
        let first_read = CreditEvent::Read { byte_count: 0 };
        events.extend(grants.iter().map(|grant| (grant.0, first_read)));
        undelivered_grants.extend(grants);
        link_bytes += LINK_BYTES_PER_MS;
        while let Some((id, byte_count)) =
            undelivered_grants.pop_front_if(|grant| grant.1 <= link_bytes)
        {
            link_bytes -= byte_count;
            events.extend((!undelivered_grants.is_empty()).then_some((id, CreditEvent::Loss)));
            events.extend([(id, CreditEvent::Request { byte_count }), (id, demand)]);
        }
    }
    let undelivered_bytes: usize = undelivered_grants.iter().map(|grant| grant.1).sum();
    let backlog_ms = undelivered_bytes / LINK_BYTES_PER_MS;
    assert!(
        backlog_ms < 500,
        "the grants exceed the policed link by backlog_ms={backlog_ms}"
    );
}

#[test]
fn restore_the_rate_when_the_delay_does_not_fall_with_it() {
    for idle_ms in [5_000, 0] {
        let mut harness = Harness::new();
        // What remains of a jitter of 0 to 60 ms in the median of the peers' lowest samples.
        harness.peer_delays_ms.fill(20);
        (0..idle_ms).for_each(|_| drop(harness.run_step(Vec::new())));
        harness.run_backlog(10_000);
        let granted_bytes = harness.run_backlog(1_000);
        assert!(
            granted_bytes > 5_000_000,
            "jitter throttles an idle link with idle_ms={idle_ms}: granted_bytes={granted_bytes}"
        );
    }
}

/// The pages that wait in the sockets keep the uplinks full while the rate of the requests halves.
#[test]
fn take_no_delay_for_jitter_while_large_replies_are_sent() {
    let mut harness = Harness::new();
    harness.peer_delays_ms.fill(20);
    let demand = CreditEvent::Demand(LARGE_DEMAND);
    let mut events = Vec::from_iter((0..100).map(|id| (id, demand)));
    for time_ms in 0..10_000 {
        for (id, byte_count) in list_grants(harness.run_step(std::mem::take(&mut events))) {
            events.extend([(id, CreditEvent::Request { byte_count }), (id, demand)]);
        }
        let mut scheduler = harness.scheduler.lock();
        scheduler.reply_bucket.refill_tokens(2_000, harness.now);
        assert!(
            time_ms < 500 || scheduler.is_limiting(harness.now),
            "time_ms={time_ms}"
        );
    }
}

/// The flood sends whatever is read, into a link of 20 Mbit/s that shows its queue 20 ms later.
#[test]
fn read_a_flood_no_faster_than_the_link_drains() {
    const LINK_BYTES_PER_MS: usize = 2_500;
    let (mut harness, byte_count) = (Harness::new(), 16 << 10);
    let (mut delays_ms, mut queued_bytes) = (VecDeque::from([0; 20]), 0_usize);
    let (mut read_bytes, mut max_delay_ms) = (0, 0);
    for time_ms in 0..10_000 {
        // TCP itself keeps the queue below 200 ms.
        let is_read = !harness.is_paused(1) && queued_bytes < 200 * LINK_BYTES_PER_MS;
        queued_bytes =
            (queued_bytes + usize::from(is_read) * byte_count).saturating_sub(LINK_BYTES_PER_MS);
        delays_ms.push_back((queued_bytes / LINK_BYTES_PER_MS) as u32);
        harness.peer_delays_ms.fill(delays_ms.pop_front().unwrap());
        let events = is_read.then_some((1, CreditEvent::Request { byte_count }));
        harness.run_step(Vec::from_iter(events));
        if time_ms >= 2_000 {
            read_bytes += usize::from(is_read) * byte_count;
            max_delay_ms = max_delay_ms.max(harness.peer_delays_ms[0]);
        }
    }
    assert!(
        max_delay_ms < 100 && read_bytes > 6_400 * LINK_BYTES_PER_MS,
        "max_delay_ms={max_delay_ms}, read_bytes={read_bytes}"
    );
}

#[test]
fn end_the_pauses_of_a_bank_that_asks_for_credit_once_the_link_is_idle() {
    let (mut harness, byte_count) = (Harness::new(), 2_500);
    let mut read_bytes = 0;
    for time_ms in 0..10_000 {
        harness
            .peer_delays_ms
            .fill(if time_ms < 4_000 { 50 } else { 0 });
        let is_read = !harness.is_paused(1);
        read_bytes += usize::from(is_read && time_ms >= 8_000) * byte_count;
        // Faster replicas have granted these bytes.
        let events = [
            CreditEvent::Request { byte_count },
            CreditEvent::Request { byte_count },
            CreditEvent::Demand(Demand {
                max_bytes: byte_count as u32,
                ..LARGE_DEMAND
            }),
        ];
        let events = events
            .map(|event| (1, event))
            .into_iter()
            .filter(|_| is_read);
        harness.run_step(events.collect());
    }
    assert!(
        read_bytes > 4_000_000,
        "4 s after the congestion, the bank is still paused: read_bytes={read_bytes}"
    );
}

/// Bank 1 has one session and bank 2 has 16, which each spend a grant and ask again.
#[test]
fn grant_a_bank_one_share_however_many_sessions_it_has() {
    let (mut harness, demand) = (Harness::new(), CreditEvent::Demand(LARGE_DEMAND));
    let ids = (0..16).map(|index| 2 + index * SESSION_STRIDE).chain([1]);
    let (mut events, mut granted_bytes) = (Vec::from_iter(ids.map(|id| (id, demand))), [0; 3]);
    for time_ms in 0..20_000 {
        harness.show_queue(10, time_ms);
        for (id, byte_count) in list_grants(harness.run_step(std::mem::take(&mut events))) {
            granted_bytes[(id % SESSION_STRIDE) as usize] +=
                usize::from(time_ms > 5_000) * byte_count;
            events.extend([(id, CreditEvent::Request { byte_count }), (id, demand)]);
        }
    }
    assert!(harness.scheduler.lock().is_limiting(harness.now));
    assert!(
        granted_bytes[2] < 2 * granted_bytes[1] && granted_bytes[1] < 2 * granted_bytes[2],
        "granted_bytes={granted_bytes:?}"
    );
}

#[test]
fn pause_a_flood_of_demands_and_keep_its_debt_after_its_session_closes() {
    let mut harness = Harness::new();
    harness.peer_delays_ms.fill(50);
    for _ in 0..1_000 {
        if !harness.is_paused(1) {
            harness.run_step(vec![(1, CreditEvent::Demand(Demand::default())); 100]);
        }
    }
    harness.run_step(vec![(1, CreditEvent::Closed)]);
    assert!(harness.is_paused(1));
}

/// The banks would spend them all at once when they resume.
#[test]
fn grant_little_while_no_granted_bytes_arrive() {
    let mut harness = Harness::new();
    let demand = CreditEvent::Demand(Demand {
        number: 2,
        min_bytes: 32_000,
        max_bytes: 32_000,
    });
    let mut events = Vec::from_iter((100..1_600).map(|id| (id, demand)));
    let grants =
        (0..1_000).flat_map(|_| list_grants(harness.run_step(std::mem::take(&mut events))));
    let granted_bytes: usize = grants.map(|grant| grant.1).sum();
    assert!(granted_bytes < 3_000_000, "granted_bytes={granted_bytes}");
}

#[test]
fn keep_granting_beside_banks_that_never_use_their_grants() {
    let (mut harness, demand) = (Harness::new(), CreditEvent::Demand(LARGE_DEMAND));
    let mut granted_bytes = 0;
    for _ in 0..30 {
        harness.run_step(Vec::from_iter((100..200).map(|id| (id, demand))));
        granted_bytes = harness.run_backlog(100);
    }
    assert!(granted_bytes > 10_000_000, "granted_bytes={granted_bytes}");
}

/// The window holds these demands, while the replica is not limiting.
#[test]
fn respond_to_every_waiting_demand_within_300_ms() {
    let mut harness = Harness::new();
    let demand = CreditEvent::Demand(Demand {
        number: 2,
        min_bytes: 32_000,
        max_bytes: 32_000,
    });
    let empty_demand = CreditEvent::Demand(Demand::default());
    harness.run_step(Vec::from_iter((0..1_500).map(|id| (id, empty_demand))));
    let mut events = Vec::from_iter((0..1_500).map(|id| (id, demand)));
    let messages = (0..300).flat_map(|_| harness.run_step(std::mem::take(&mut events)).messages);
    let bank_ids = BTreeSet::from_iter(messages.map(|addressed| addressed.bank_id));
    assert!(harness.scheduler.lock().queue.len() > 1_000);
    assert_eq!(bank_ids.len(), 1_500);
}

/// The live pages of the granted writes fill the uplinks, so the estimate of the link falls to its minimum.
#[test]
fn grant_within_1500_ms_when_the_rate_falls_after_a_large_grant() {
    let (mut harness, demand) = (Harness::new(), CreditEvent::Demand(LARGE_DEMAND));
    let [(_, byte_count)] = list_grants(harness.run_step(vec![(1, demand)]))[..] else {
        panic!("expected one grant");
    };
    assert!(byte_count > 2_000_000, "byte_count={byte_count}");
    harness.peer_delays_ms.fill(50);
    let mut events = vec![(2, demand)];
    let wait_ms = (0..60_000).position(|time_ms| {
        (harness.scheduler.lock().reply_bucket).refill_tokens(2_000, harness.now);
        match time_ms {
            50..150 => events.push((
                1,
                CreditEvent::Request {
                    byte_count: byte_count / 100,
                },
            )),
            2_000 => harness.peer_delays_ms.fill(0),
            _ => {}
        }
        !list_grants(harness.run_step(std::mem::take(&mut events))).is_empty()
    });
    assert!(wait_ms.unwrap() < 1_500, "wait_ms={wait_ms:?}");
}

/// The single calls of 1,800 banks need no grant, and large replies keep a queue on the peers' connections.
#[test]
fn grant_a_backlog_while_requests_without_a_grant_exceed_the_rate() {
    let (mut harness, demand) = (Harness::new(), CreditEvent::Demand(LARGE_DEMAND));
    harness.peer_delays_ms.fill(30);
    let (mut events, mut granted_at_ms) = (vec![(1_800, demand)], 0);
    for time_ms in 0..10_000 {
        events.push((time_ms % 1_800, CreditEvent::Request { byte_count: 400 }));
        for (id, byte_count) in list_grants(harness.run_step(std::mem::take(&mut events))) {
            events.extend([(id, CreditEvent::Request { byte_count }), (id, demand)]);
            granted_at_ms = time_ms;
        }
        (harness.scheduler.lock().reply_bucket).refill_tokens(2_000, harness.now);
        assert!(
            time_ms < granted_at_ms + 2_500,
            "no grant since granted_at_ms={granted_at_ms}"
        );
    }
}
