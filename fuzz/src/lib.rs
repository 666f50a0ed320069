//! Turns a fuzzer's input into a scenario for the real ordering and WAL stages of a whole cluster.
//!
//! The f faulty replicas run the honest code too, which supplies valid proofs. The scenario withholds
//! their messages and sends others in their name, with their keys.

mod banks;
mod cluster;
mod faulty_message;
mod replica;
mod state_model;
mod traffic_log;

use std::time::Duration;

use arbitrary::{Arbitrary, Unstructured};

use crate::banks::RequestOptions;
use crate::cluster::{Cluster, ReplicaMask};
use crate::faulty_message::FaultyMessage;

const MAX_STEP_COUNT: usize = 128;
/// The time between two rounds while a scenario waits for timers.
const TICK: Duration = Duration::from_millis(20);

#[derive(Arbitrary, Debug)]
struct Setup {
    /// One value in four selects seven replicas instead of four.
    size_selector: u8,
    first_faulty_selector: u8,
    /// Whether the steps begin during the start-up handshake.
    is_starting: bool,
}

/// One event, followed by up to three message delays.
#[derive(Arbitrary, Debug)]
struct Step {
    event: Event,
    round_count: u8,
}

#[derive(Arbitrary, Debug)]
enum Event {
    Send {
        sender_selector: u8,
        receivers: ReplicaMask,
        message: FaultyMessage,
    },
    Environment(EnvironmentEvent),
}

#[derive(Arbitrary, Debug)]
enum EnvironmentEvent {
    SubmitRequest(RequestOptions, ReplicaMask),
    /// Only these replicas get what the faulty ones send by themselves.
    SetFaultyReceivers(ReplicaMask),
    /// Messages from the first replicas to the second wait until the next such event.
    DelayLinks(ReplicaMask, ReplicaMask),
    /// Drops the messages in flight from and to a replica.
    Reconnect(u8),
    LosePower(u8),
    RunTicks(u8),
    /// Pauses all replicas for this many ticks.
    Pause(u8),
    Stop(u8),
}

/// Runs the scenario that `input` encodes, and returns the kinds of message that it sent in the
/// name of faulty replicas, as the first byte of their encoding.
///
/// # Panics
///
/// If a stage panics or breaks an invariant, if honest replicas execute different blocks, sign
/// conflicting statements or believe their voting record lost, or if they do not all commit a
/// request after the faults end.
pub fn run_scenario(input: &[u8]) -> Vec<u8> {
    let mut input = Unstructured::new(input);
    let Ok(setup) = input.arbitrary::<Setup>() else {
        return Vec::new();
    };
    let fault_limit = if setup.size_selector % 4 == 3 { 2 } else { 1 };
    let mut cluster = Cluster::new(fault_limit, usize::from(setup.first_faulty_selector % 3));
    if !setup.is_starting {
        cluster.run_rounds(16);
    }
    let mut sent_kinds = Vec::new();
    for _ in 0..MAX_STEP_COUNT {
        let (false, Ok(step)) = (input.is_empty(), input.arbitrary::<Step>()) else {
            break;
        };
        match step.event {
            Event::Send {
                sender_selector,
                receivers,
                message,
            } => {
                sent_kinds.extend(cluster.send_faulty_message(sender_selector, receivers, message));
            }
            Event::Environment(event) => apply_event(&mut cluster, event),
        }
        cluster.run_rounds(step.round_count % 4);
    }
    cluster.check_liveness();
    sent_kinds
}

fn apply_event(cluster: &mut Cluster, event: EnvironmentEvent) {
    match event {
        EnvironmentEvent::SubmitRequest(options, receivers) => {
            _ = cluster.submit_request(options, receivers)
        }
        EnvironmentEvent::SetFaultyReceivers(receivers) => cluster.faulty_receivers = receivers,
        EnvironmentEvent::DelayLinks(senders, receivers) => {
            cluster.delayed_links = (senders, receivers)
        }
        EnvironmentEvent::Reconnect(selector) => cluster.reconnect_replica(selector),
        EnvironmentEvent::LosePower(selector) => cluster.restart_replica(selector),
        EnvironmentEvent::Stop(selector) => cluster.stop_replica(selector),
        EnvironmentEvent::RunTicks(tick_count) => cluster.run_ticks(tick_count % 16),
        EnvironmentEvent::Pause(tick_count) => cluster.run_round(TICK * tick_count.into()),
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::Xoshiro256PlusPlus;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn stay_safe_and_live_in_seeded_scenarios() {
        let mut sent_kinds = BTreeSet::new();
        for seed in 0..100 {
            let mut input = [0; 1024];
            Xoshiro256PlusPlus::seed_from_u64(seed).fill_bytes(&mut input);
            println!("seed={seed}");
            sent_kinds.extend(run_scenario(&input));
        }
        assert!(sent_kinds.len() >= 18, "sent_kinds={sent_kinds:?}");
    }
}
