//! The steps that scenarios share.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use heronfield_protocol::{PeerMessage, ReplicaStatus, View};
use heronfield_simulator::{Crash, NodeId, Settings, Simulation};

pub const SECOND: Duration = Duration::from_secs(1);

/// The sender, the receiver and the content of each recorded message.
pub type MessageLog = Rc<RefCell<Vec<(NodeId, NodeId, PeerMessage)>>>;

/// Starts seven replicas and waits until they all vote.
pub fn start_cluster(seed: u64) -> Simulation {
    start_cluster_with(Settings::new(7), seed)
}

pub fn start_cluster_with(settings: Settings, seed: u64) -> Simulation {
    let mut cluster = Simulation::start_cluster(settings, seed);
    cluster.check_commits_resume();
    cluster.check_replicas_recover();
    cluster.assert_no_violations();
    cluster
}

pub trait Scenario {
    fn assert_no_violations(&self);
    /// Runs until `condition` holds, and panics if that takes 30 simulated seconds.
    fn wait_until(&mut self, condition: impl Fn(&Simulation) -> bool);
    /// Runs until `path` has been reached `count` more times.
    fn wait_for_path(&mut self, path: &str, count: u64);
    fn count_path(&self, path: &str) -> u64;
    fn require_status(&self, machine: NodeId) -> ReplicaStatus;
    /// Returns the highest view of the running replicas.
    fn get_view(&self) -> View;
    fn list_machines(&self) -> std::ops::Range<NodeId>;
    fn restart_replicas(&mut self, machines: impl IntoIterator<Item = NodeId>, crash: Crash);
    /// Records the messages between replicas from now on.
    fn record_messages(&mut self) -> MessageLog;
    fn drop_messages(
        &mut self,
        is_dropped: impl FnMut(NodeId, NodeId, &PeerMessage) -> bool + 'static,
    );
    /// Checks that commits resume within 5 s, that every running honest replica votes again, and
    /// that the banks' history is correct.
    fn verify_promises(&mut self);
}

impl Scenario for Simulation {
    #[track_caller]
    fn assert_no_violations(&self) {
        let violations = self.get_violations();
        assert!(violations.is_empty(), "{violations}");
    }

    #[track_caller]
    fn wait_until(&mut self, condition: impl Fn(&Simulation) -> bool) {
        let has_held = self.run_until(30 * SECOND, condition);
        self.assert_no_violations();
        assert!(
            has_held,
            "the condition does not hold at {:?}",
            self.get_time()
        );
    }

    #[track_caller]
    fn wait_for_path(&mut self, path: &str, count: u64) {
        let expected_count = self.count_path(path) + count;
        self.wait_until(|cluster| cluster.count_path(path) >= expected_count);
    }

    fn count_path(&self, path: &str) -> u64 {
        self.get_coverage().get_count(path)
    }

    #[track_caller]
    fn require_status(&self, machine: NodeId) -> ReplicaStatus {
        self.get_status(machine).expect("the replica is running")
    }

    fn get_view(&self) -> View {
        let statuses = self
            .list_machines()
            .filter_map(|machine| self.get_status(machine));
        statuses.map(|status| status.view).max().unwrap_or_default()
    }

    fn list_machines(&self) -> std::ops::Range<NodeId> {
        0..self.get_settings().replica_count
    }

    fn restart_replicas(&mut self, machines: impl IntoIterator<Item = NodeId>, crash: Crash) {
        for machine in machines {
            self.crash_replica(machine, crash);
            self.start_replica(machine);
        }
    }

    fn record_messages(&mut self) -> MessageLog {
        let log = MessageLog::default();
        let shared_log = Rc::clone(&log);
        self.drop_messages(move |sender, receiver, message| {
            shared_log
                .borrow_mut()
                .push((sender, receiver, message.clone()));
            false
        });
        log
    }

    fn drop_messages(
        &mut self,
        mut is_dropped: impl FnMut(NodeId, NodeId, &PeerMessage) -> bool + 'static,
    ) {
        self.set_message_filter(Some(Box::new(move |sender, receiver, message| {
            !is_dropped(sender, receiver, message)
        })));
    }

    #[track_caller]
    fn verify_promises(&mut self) {
        self.check_commits_resume();
        self.check_replicas_recover();
        self.check_history();
        self.assert_no_violations();
    }
}
