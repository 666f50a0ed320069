//! Lets a scenario observe, delay and inject what the ordering stage exchanges.

use std::time::Duration;

use heronfield_consensus_stage::{ConsensusConfig, OrderingAction, OrderingInput};
use heronfield_pipeline::StateEvent;
use heronfield_protocol::{
    Block, Genesis, PeerMessage, Signed, SignedStatement, Statement, Timestamp,
};

use super::{NodeId, Simulation};

/// Returns how long a sender holds back a message to a receiver, or `None` to drop it. Later
/// messages can overtake it.
pub type MessageDelay = Box<dyn FnMut(NodeId, NodeId, &PeerMessage) -> Option<Duration>>;
/// Returns how long an event of the state stages takes to reach ordering, or `None` to drop it.
pub type StateEventDelay = Box<dyn FnMut(NodeId, &StateEvent) -> Option<Duration>>;
/// Sees each action of an ordering stage, with the simulated time.
pub type ActionObserver = Box<dyn FnMut(Duration, &OrderingAction)>;

/// The functions that a scenario has installed.
#[derive(Default)]
pub struct Hooks {
    /// Applies to the messages that pass the [`super::MessageFilter`].
    pub message_delay: Option<MessageDelay>,
    /// See [`StateEventDelay`].
    pub state_event_delay: Option<StateEventDelay>,
    /// See [`ActionObserver`].
    pub action_observer: Option<ActionObserver>,
}

impl Simulation {
    /// Returns the genesis file.
    pub fn get_genesis(&self) -> &Genesis {
        &self.keys.genesis
    }

    /// Returns what the wall clock of `machine` shows.
    pub fn read_wall_clock(&self, machine: NodeId) -> Timestamp {
        self.machines[machine].read_clocks(self.now).wall
    }

    /// Sets the limits of ordering for the replicas that start from now on.
    pub fn set_consensus_config(&mut self, config: ConsensusConfig) {
        self.settings.consensus = config;
    }

    /// Returns the size of the WAL's retained appends, or `None` if the replica is not running.
    pub fn get_wal_bytes(&self, machine: NodeId) -> Option<u64> {
        Some(
            self.machines[machine]
                .process
                .as_ref()?
                .wal
                .get_size_bytes(),
        )
    }

    /// Signs `statement` with the key of the replica on `machine`, bypassing its voting record.
    pub fn sign_statement<S: Statement>(&mut self, machine: NodeId, statement: S) -> Signed<S>
    where
        Signed<S>: Into<SignedStatement>,
    {
        let index = self.machines[machine].index;
        let key = &self.keys.consensus_keys[usize::from(index)];
        let signed = Signed::sign_statement(statement, index, key, &self.keys.committee);
        self.invariants.count_vote(&signed.into());
        signed
    }

    /// Tells the checks about a block that the scenario has built, so that they can follow its ancestry.
    pub fn record_block(&mut self, block: &Block) {
        self.invariants.record_block(block);
    }

    /// Gives `input` to the ordering stage on `machine` after `delay`, bypassing the network and the
    /// bank loops. It is lost if no replica runs there at that time.
    pub fn schedule_input(&mut self, delay: Duration, machine: NodeId, input: OrderingInput) {
        self.schedule_action(delay, move |simulation| {
            simulation.queue_ordering_input(machine, input)
        });
    }

    pub(super) fn deliver_state_event(&mut self, machine: NodeId, event: StateEvent) {
        let get_delay = self.hooks.state_event_delay.as_mut();
        let delay = get_delay.map_or(Some(Duration::ZERO), |get_delay| get_delay(machine, &event));
        let (input, process_number) = (
            OrderingInput::State(event),
            self.machines[machine].process_number,
        );
        match delay {
            None => {}
            Some(Duration::ZERO) => self.queue_ordering_input(machine, input),
            Some(delay) => self.schedule_action(delay, move |simulation| {
                if simulation.machines[machine].process_number == process_number {
                    simulation.queue_ordering_input(machine, input);
                }
            }),
        }
    }
}
