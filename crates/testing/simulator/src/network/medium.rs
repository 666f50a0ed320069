//! What a segment of a connection meets between two nodes: bandwidth, delay and loss.
//!
//! A segment occupies the sender's uplink, the link and the receiver's downlink. Each is first in,
//! first out, and a connection has one burst in them at a time, so connections share them equally.
//! A policer in front of the downlink drops what exceeds its rate, and the sender tries again later.
//! A lost packet delays its connection until the retransmission, and steady loss limits its rate.

use std::time::Duration;

use hashbrown::HashMap;
use heronfield_workload::Random;

use super::NodeId;

/// The payload of one packet at an MTU of 1,500 bytes.
pub const ETHERNET_PACKET_BYTES: usize = 1_448;
/// The Ethernet, IP, TCP and TLS headers of one packet.
const PACKET_OVERHEAD_BYTES: usize = 100;
/// Linux adds at least this to the round trip for its retransmission timeout.
const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
/// A connection sends this many packets per round trip, over the square root of the loss probability.
const CONGESTION_WINDOW_FACTOR: f64 = 1.22;
/// The shortest time after which Linux probes for a lost packet.
const MIN_PROBE_TIMEOUT: Duration = Duration::from_millis(2);
const MAX_RETRANSMISSION_TIMEOUT: Duration = Duration::from_secs(120);
const JITTER_PERIOD: Duration = Duration::from_millis(50);

/// The state of the path from one node to another.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkConditions {
    /// Added to the one-way delay.
    pub extra_delay: Duration,
    /// The probability that a packet is lost, below 1.
    pub loss_probability: f64,
    /// The bandwidth, or `None` for no limit.
    pub megabits_per_second: Option<f64>,
    /// The most that is added to the delay, drawn again every 50 ms.
    pub jitter: Duration,
}

/// A token bucket that drops the input which it cannot pay for.
#[derive(Clone, Copy, Debug)]
pub struct Policer {
    /// The rate of the tokens.
    pub megabits_per_second: f64,
    /// The bucket holds the tokens of this time.
    pub burst_time: Duration,
}

/// A queue that sends at a fixed rate.
#[derive(Clone, Copy, Default)]
struct Port {
    idle_at: Duration,
}

impl Port {
    /// Returns when `byte_count` bytes that are queued at `now` have passed.
    fn reserve_bytes(
        &mut self,
        byte_count: usize,
        megabits_per_second: Option<f64>,
        now: Duration,
    ) -> Duration {
        let Some(rate) = megabits_per_second else {
            return now;
        };
        let duration = Duration::from_nanos((byte_count as f64 * 8_000.0 / rate) as u64);
        self.idle_at = self.idle_at.max(now) + duration;
        self.idle_at
    }
}

#[derive(Clone, Copy, Default)]
struct Interface {
    megabits_per_second: Option<f64>,
    uplink: Port,
    downlink: Port,
    policer: Option<Policer>,
    /// When the policer's bucket is full again.
    policer_full_at: Duration,
}

/// The TCP state of one direction of a connection.
#[derive(Default)]
pub struct Flow {
    /// The one-way delay without [`LinkConditions`].
    pub base_delay: Duration,
    congestion_limit: Port,
    /// When the newest packet and the one at an earlier time were sent.
    send_times: [Duration; 2],
    /// The bytes that still fit into the newest packet.
    free_packet_bytes: usize,
    /// How often in a row a policer has passed nothing.
    timeout_count: u32,
    /// The present part of [`LinkConditions::jitter`], and when it is drawn again.
    jitter: (Duration, Duration),
    /// Whether a packet was lost since the receiver last asked.
    pub has_loss: bool,
}

impl Flow {
    /// Notes a write to an empty send queue. Only writes at one time share a packet.
    pub fn record_write(&mut self, now: Duration) {
        if now > self.send_times[0] {
            self.free_packet_bytes = 0;
        }
    }
}

/// When a segment has left the last port, and when the receiver can read it.
pub struct Passage {
    pub sent_at: Duration,
    pub arrives_at: Duration,
}

pub struct Medium {
    interfaces: Vec<Interface>,
    links: HashMap<(NodeId, NodeId), (LinkConditions, Port)>,
    packet_bytes: usize,
}

impl Medium {
    pub fn new(node_count: usize, packet_bytes: usize) -> Self {
        Self {
            interfaces: vec![Interface::default(); node_count],
            links: HashMap::new(),
            packet_bytes,
        }
    }

    pub fn set_bandwidth(&mut self, node: NodeId, megabits_per_second: Option<f64>) {
        self.interfaces[node].megabits_per_second = megabits_per_second;
    }

    pub fn set_policer(&mut self, node: NodeId, policer: Option<Policer>) {
        self.interfaces[node].policer = policer;
    }

    /// Returns `None` if the policer of `receiver` passes `byte_count` bytes of `flow`. Otherwise returns how many
    /// it passes, and when the sender retransmits the others.
    ///
    /// A receiver's acknowledgements reveal a loss within a round trip, unless every packet is dropped.
    pub fn police_segment(
        &mut self,
        receiver: NodeId,
        flow: &mut Flow,
        byte_count: usize,
        now: Duration,
    ) -> Option<(usize, Duration)> {
        let interface = &mut self.interfaces[receiver];
        let policer = interface.policer?;
        let bytes_per_second = policer.megabits_per_second * 125_000.0;
        let full_at = interface.policer_full_at.max(now);
        let token_time = (now + policer.burst_time).saturating_sub(full_at);
        let token_bytes = (token_time.as_secs_f64() * bytes_per_second) as usize;
        let count_wire_bytes = |byte_count: usize| {
            byte_count + byte_count.div_ceil(self.packet_bytes) * PACKET_OVERHEAD_BYTES
        };
        let passed_bytes = match count_wire_bytes(byte_count) <= token_bytes {
            true => byte_count,
            false => token_bytes / count_wire_bytes(self.packet_bytes) * self.packet_bytes,
        };
        interface.policer_full_at = full_at
            + Duration::from_secs_f64(count_wire_bytes(passed_bytes) as f64 / bytes_per_second);
        if passed_bytes == byte_count {
            flow.timeout_count = 0;
            return None;
        }
        flow.has_loss = true;
        let round_trip = 2 * flow.base_delay;
        let delay = match (passed_bytes, flow.timeout_count) {
            (1.., _) | (_, 0) => (round_trip * 5 / 4).max(MIN_PROBE_TIMEOUT),
            (0, count) => (round_trip + MIN_RETRANSMISSION_TIMEOUT) * (1 << (count - 1).min(9)),
        };
        flow.timeout_count = u32::from(passed_bytes == 0) * flow.timeout_count + 1;
        Some((passed_bytes, now + delay))
    }

    pub fn set_conditions(&mut self, pair: (NodeId, NodeId), conditions: LinkConditions) {
        self.links.entry(pair).or_default().0 = conditions;
    }

    /// Sends `byte_count` bytes of `flow` from the first node of `pair` to the second.
    pub fn send_segment(
        &mut self,
        pair: (NodeId, NodeId),
        flow: &mut Flow,
        byte_count: usize,
        now: Duration,
        random: &mut Random,
    ) -> Passage {
        let packet_count = byte_count
            .saturating_sub(flow.free_packet_bytes)
            .div_ceil(self.packet_bytes);
        flow.free_packet_bytes =
            flow.free_packet_bytes + packet_count * self.packet_bytes - byte_count;
        if now > flow.send_times[0] {
            flow.send_times = [now, flow.send_times[0]];
        }
        let wire_bytes = byte_count + packet_count * PACKET_OVERHEAD_BYTES;
        let sender = &mut self.interfaces[pair.0];
        let mut sent_at = sender
            .uplink
            .reserve_bytes(wire_bytes, sender.megabits_per_second, now);
        let receiver = &mut self.interfaces[pair.1];
        sent_at = sent_at.max(receiver.downlink.reserve_bytes(
            wire_bytes,
            receiver.megabits_per_second,
            now,
        ));
        let mut delay = flow.base_delay;
        if let Some((conditions, port)) = self.links.get_mut(&pair) {
            sent_at =
                sent_at.max(port.reserve_bytes(wire_bytes, conditions.megabits_per_second, now));
            if !conditions.jitter.is_zero() && now >= flow.jitter.1 {
                flow.jitter = (random.draw_duration(conditions.jitter), now + JITTER_PERIOD);
            }
            delay += conditions.extra_delay + flow.jitter.0.min(conditions.jitter);
            if conditions.loss_probability > 0.0 {
                let loss = Loss {
                    probability: conditions.loss_probability,
                    round_trip: flow.base_delay + delay,
                };
                let rate = Some(loss.compute_megabits_per_second(self.packet_bytes));
                sent_at = sent_at.max(flow.congestion_limit.reserve_bytes(byte_count, rate, now));
                let is_streaming = now < flow.send_times[1] + loss.round_trip;
                let loss_delay = loss.draw_retransmission_delay(packet_count, is_streaming, random);
                flow.has_loss |= !loss_delay.is_zero();
                delay += loss_delay;
            }
        }
        Passage {
            sent_at,
            arrives_at: sent_at + delay,
        }
    }
}

struct Loss {
    probability: f64,
    round_trip: Duration,
}

impl Loss {
    /// Returns the mean rate of a loss-based congestion control.
    fn compute_megabits_per_second(&self, packet_bytes: usize) -> f64 {
        let window_bytes = packet_bytes as f64 * CONGESTION_WINDOW_FACTOR / self.probability.sqrt();
        8e-6 * window_bytes / self.round_trip.as_secs_f64()
    }

    /// Later packets reveal a loss in a connection that `is_streaming`. Any other waits for a timeout.
    fn draw_retransmission_delay(
        &self,
        packet_count: usize,
        is_streaming: bool,
        random: &mut Random,
    ) -> Duration {
        if random.draw_bool((1.0 - self.probability).powi(packet_count as i32)) {
            return Duration::ZERO;
        }
        let mut timeout = self.round_trip + MIN_RETRANSMISSION_TIMEOUT;
        let mut delay = Duration::ZERO;
        loop {
            if is_streaming {
                delay += self.round_trip * 5 / 4;
            } else {
                delay += timeout;
                timeout = (2 * timeout).min(MAX_RETRANSMISSION_TIMEOUT);
            }
            if !random.draw_bool(self.probability) {
                return delay;
            }
        }
    }
}
