//! Deterministic simulation of a whole cluster on one thread.
//!
//! The replicas' real stages and the SDK's real session run against a simulated network, simulated
//! disks and simulated clocks. Every choice comes from one seed, so a seed replays exactly.
//!
//! [`Simulation`] is the cluster, with a method for each fault; scripted scenarios call those
//! directly. [`run_seed`] draws the settings and a schedule of faults from a seed instead.
//!
//! # Limits
//!
//! Banks have unlimited processors, stages do not compete for the disk, and ordering reads all that has
//! arrived, so a slow replica does not fill its peers' send queues. The SDK's retries of queries are
//! not simulated.
//!
//! Random seeds have at most about 1,200 calls per second, and their view resets are lossless and
//! truthful. Under a Byzantine leader a replica must execute but need not vote.
//! `journal/decisions/simulator.md` lists the broken rules that only scenarios find.
//!
//! Cases have far more calls, but check outcomes only through the banks' history, check ordering's
//! invariants at one step in 256, and retain 128 MiB of history.

mod bank;
mod bank_loop;
mod bank_traffic;
mod byzantine_bank;
mod campaign;
pub mod cases;
mod cluster_keys;
pub mod command;
mod coverage;
mod credit_faults;
mod disk_faults;
mod divergence;
mod epochs;
mod event_queue;
mod faults;
mod hardware;
mod invariants;
mod load_report;
mod machine;
mod membership;
mod network;
mod open_load;
mod parallel;
mod process;
mod routing;
mod schedule;
mod scheduling;
mod scripting;
mod set_up;
mod settings;
mod settlement_bank;
mod steady_leader;
mod stored_votes;
mod verification;
mod view_reset;

use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use hashbrown::HashMap;
use heronfield_checker::Violations;
use heronfield_protocol::{Height, OperationId, PeerMessage, ReplicaIndex, ReplicaStatus, View};
pub use heronfield_simulated_disk::Damage;
use heronfield_workload::Random;

use self::bank::Bank;
use self::bank_traffic::count_extra_bank_nodes;
use self::byzantine_bank::ByzantineBank;
pub use self::campaign::{SeedReport, run_seed};
use self::cluster_keys::ClusterKeys;
pub use self::coverage::Coverage;
pub use self::disk_faults::DiskArea;
use self::event_queue::EventQueue;
pub use self::faults::Crash;
pub use self::hardware::Hardware;
use self::invariants::Invariants;
pub use self::load_report::{CounterSnapshot, LoadReport};
use self::machine::Machine;
use self::network::{Channel, Network};
pub use self::network::{DialTiming, LinkConditions, NodeId, Policer};
pub use self::open_load::MONTH_END_EXPONENT;
use self::open_load::OpenLoad;
use self::process::{Stage, StageOutput};
pub use self::schedule::LinkOverload;
pub use self::scripting::{ActionObserver, Hooks, MessageDelay, StateEventDelay};
pub use self::settings::{Profile, Settings};
use self::settlement_bank::SettlementBank;

/// Decides whether a message from a sender to a receiver is sent.
pub type MessageFilter = Box<dyn FnMut(NodeId, NodeId, &PeerMessage) -> bool>;

/// One stage of one process. Events for a process that has ended are ignored.
#[derive(Clone, Copy, Debug)]
struct StageAddress {
    machine: NodeId,
    process_number: u64,
    stage: Stage,
}

enum Event {
    /// The stage has input, or its deadline has come.
    StageStart(StageAddress),
    /// The stage's simulated latency has passed, and its outputs take effect.
    StageEnd(StageAddress, Vec<StageOutput>),
    /// The bank with this index submits its next calls.
    BankCall(usize),
    /// The deadline of the bank's session has come.
    BankTick(usize),
    /// The next call of the open-loop load of a bank, with the generation of its rate.
    OpenCall(usize, u64),
    ByzantineBankCall,
    SettlementBankCall,
    Action(Box<dyn FnOnce(&mut Simulation)>),
}

/// A simulated cluster with its banks.
pub struct Simulation {
    now: Duration,
    settings: Settings,
    keys: ClusterKeys,
    random: Random,
    events: EventQueue<Event>,
    network: Network,
    machines: Vec<Machine>,
    banks: Vec<Bank>,
    /// By bank index.
    open_loads: Vec<OpenLoad>,
    byzantine_bank: ByzantineBank,
    settlement_bank: SettlementBank,
    is_load_enabled: bool,
    /// The height of the first block with each transfer.
    transfer_heights: HashMap<OperationId, Height>,
    /// The transfers in the blocks up to `counted_height`, with every copy of each.
    ordered_transfer_count: usize,
    counted_height: Height,
    message_filter: Option<MessageFilter>,
    /// The functions through which a scenario observes and delays events.
    pub hooks: Hooks,
    /// The machine that released the latest signature.
    last_signer: NodeId,
    /// The views that a replica has asked its peers to end, because of a real or feigned lost record.
    requested_view_ends: BTreeSet<View>,
    /// The views in which an honest follower has complained that the leader is slow.
    slow_leader_views: BTreeSet<View>,
    /// The scheduled changes of the replicas that have not ended.
    pending_change_count: usize,
    /// The machines that are yet to restart after a power loss during such a change.
    pending_power_loss_count: usize,
    invariants: Invariants,
    coverage: Coverage,
    trace: DefaultHasher,
}

impl Simulation {
    /// Initializes a cluster and starts its replicas and its load.
    pub fn start_cluster(settings: Settings, seed: u64) -> Self {
        let mut random = Random::new(seed);
        let (keys, opening_disk) = ClusterKeys::create_cluster(&settings, &mut random);
        let indexes = (0..)
            .map(ReplicaIndex)
            .take(settings.replica_count + settings.spare_count);
        let indexes = indexes.chain(settings.twins.clone());
        let machines: Vec<_> = indexes
            .map(|index| Machine::new(index, &opening_disk, &settings, &keys, &mut random))
            .collect();
        let banks = (0..settings.bank_count).map(|index| Bank::new(index, &settings, &keys));
        let node_count = machines.len() + settings.bank_count + count_extra_bank_nodes(&settings);
        let mut simulation = Self {
            now: Duration::ZERO,
            events: EventQueue::default(),
            network: Network::new(
                random.draw_seed(),
                node_count,
                settings.packet_bytes,
                settings.dial_timing,
            ),
            open_loads: vec![OpenLoad::default(); settings.bank_count],
            banks: banks.collect(),
            byzantine_bank: ByzantineBank::new(&settings, &keys),
            settlement_bank: SettlementBank::new(&settings, &keys),
            is_load_enabled: true,
            transfer_heights: HashMap::new(),
            ordered_transfer_count: 0,
            counted_height: Height(0),
            hooks: Hooks::default(),
            message_filter: None,
            last_signer: 0,
            requested_view_ends: BTreeSet::new(),
            slow_leader_views: BTreeSet::new(),
            pending_change_count: 0,
            pending_power_loss_count: 0,
            invariants: Invariants::new(&keys, &settings, &machines),
            coverage: Coverage::default(),
            trace: DefaultHasher::new(),
            machines,
            settings,
            keys,
            random,
        };
        simulation.add_links();
        for machine in 0..simulation.machines.len() {
            simulation.start_replica(machine);
        }
        simulation.start_banks();
        simulation
    }

    /// Runs for `duration`, or until the first violation.
    pub fn run_for(&mut self, duration: Duration) {
        self.run_until(duration, |_| false);
    }

    /// Runs until `condition` holds, checking it after every event. Returns `false` if `timeout`
    /// passes or a violation occurs first.
    pub fn run_until(&mut self, timeout: Duration, condition: impl Fn(&Self) -> bool) -> bool {
        let end_time = self.now + timeout;
        while self.get_violations().is_empty() {
            if condition(self) {
                return true;
            }
            let network_time = self.network.get_next_time();
            let next_time = self.events.get_next_time().min(network_time);
            self.now = next_time.min(end_time);
            self.network.set_time(self.now);
            if next_time > end_time {
                break;
            } else if next_time == network_time {
                self.run_network_event();
            } else if let Some(event) = self.events.pop_event() {
                self.run_event(event);
            }
        }
        false
    }

    /// Calls `action` once `delay` of simulated time has passed.
    pub fn schedule_action(&mut self, delay: Duration, action: impl FnOnce(&mut Self) + 'static) {
        self.events
            .push_event(self.now + delay, Event::Action(Box::new(action)));
    }

    /// Returns the simulated time since the start.
    pub fn get_time(&self) -> Duration {
        self.now
    }

    /// Returns the settings that the cluster was started with.
    pub fn get_settings(&self) -> &Settings {
        &self.settings
    }

    /// Returns the promises that have been broken so far.
    pub fn get_violations(&self) -> &Violations {
        &self.invariants.violations
    }

    /// Returns how often each path has been reached.
    pub fn get_coverage(&self) -> &Coverage {
        &self.coverage
    }

    /// Returns a hash of the time and the route of every packet and of every signature so far.
    pub fn get_trace_hash(&self) -> u64 {
        self.trace.finish()
    }

    /// Returns the status of the replica on `machine`, or `None` if it is not running.
    pub fn get_status(&self, machine: NodeId) -> Option<ReplicaStatus> {
        let machine = &self.machines[machine];
        let process = machine.process.as_ref()?;
        Some(process.ordering.get_status(machine.read_clocks(self.now)))
    }

    /// Returns whether the replica on `machine` is running and ready.
    pub fn is_ready(&self, machine: NodeId) -> bool {
        let process = self.machines[machine].process.as_ref();
        process.is_some_and(|process| process.ordering.is_ready())
    }

    /// Returns whether the replica on `machine` is running.
    pub fn is_running(&self, machine: NodeId) -> bool {
        self.machines[machine].process.is_some()
    }

    /// Returns the machine that leads the highest view in which an honest replica has signed.
    pub fn get_leader(&self) -> NodeId {
        let view = self.invariants.get_highest_view();
        self.get_newest_committee().get_leader(view).into()
    }

    /// Returns the machine that leads `distance` views after [`Self::get_leader`].
    pub fn get_follower(&self, distance: usize) -> NodeId {
        (self.get_leader() + distance) % self.get_newest_committee().get_replica_count()
    }

    fn run_network_event(&mut self) {
        if let Some((route, packet)) = self.network.run_next_event() {
            (self.now, route.sender, route.receiver).hash(&mut self.trace);
            self.deliver_packet(route, packet);
        }
    }

    fn run_event(&mut self, event: Event) {
        match event {
            Event::StageStart(address) => self.start_stage(address),
            Event::StageEnd(address, outputs) => self.end_stage(address, outputs),
            Event::BankCall(bank_index) => self.submit_random_calls(bank_index),
            Event::BankTick(bank_index) => self.tick_bank(bank_index),
            Event::OpenCall(bank_index, generation) => {
                self.submit_open_call(bank_index, generation)
            }
            Event::Action(action) => action(self),
            Event::ByzantineBankCall => self.send_byzantine_request(),
            Event::SettlementBankCall => self.send_settlement_request(),
        }
    }

    /// Links every pair of replicas, and every bank to every machine.
    fn add_links(&mut self) {
        let machine_count = self.machines.len();
        self.network.jitter = self.settings.jitter;
        for first in 0..machine_count {
            let hardware = self.settings.hardware;
            self.set_bandwidth(first, hardware.map(|hardware| hardware.megabits_per_second));
            for second in first + 1..=self.get_last_node() {
                let delay = self
                    .settings
                    .draw_link_delay(first, second, &mut self.random);
                let channels: &[Channel] = match self.machines.get(second) {
                    None => &[Channel::Bank],
                    Some(other) if other.index == self.machines[first].index => &[],
                    Some(_) => &[Channel::Consensus, Channel::Transfer],
                };
                for &channel in channels {
                    self.network.add_link(first, second, channel, delay);
                }
            }
        }
        self.reassign_twins();
    }

    /// Returns the machines that run `replica`: one, or two if it has a twin.
    fn list_machines_of(&self, replica: ReplicaIndex) -> impl Iterator<Item = NodeId> + use<> {
        let twin_index = self.settings.twins.iter().position(|&twin| twin == replica);
        let twin = twin_index.map(|index| self.list_spares().end + index);
        let original = Some(usize::from(replica)).filter(|&id| id < self.list_spares().end);
        original.into_iter().chain(twin)
    }

    /// Returns the node of the bank `bank_index`.
    pub fn get_bank_node(&self, bank_index: usize) -> NodeId {
        self.machines.len() + bank_index
    }

    /// Returns the last node. Those of the Byzantine bank, the settlement bank and the operators come last.
    fn get_last_node(&self) -> NodeId {
        self.get_bank_node(self.banks.len() + count_extra_bank_nodes(&self.settings) - 1)
    }
}
