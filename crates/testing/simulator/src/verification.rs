//! The checks that need more than one step: liveness, recovery, durability and the banks' history.

use std::collections::BTreeSet;
use std::time::Duration;

use heronfield_checker::{
    CallOperation, HistoryChecker, LivenessOptions, ViolationKind, encode_content,
};
use heronfield_client::session::Input;
use heronfield_consensus_stage::WalStage;
use heronfield_protocol::{PeerMessage, SignedStatement, ViewReport, encode_value};
use heronfield_safety::VotingRecord;

use super::cluster_keys::list_opening_accounts;
use super::machine::{DATA_PATH, Machine, STATE_PATH, WAL_PATH};
use super::{NodeId, Simulation};

/// P5: every bank's call is answered within this time once the faults have ended.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(5);
/// The final resends and reads of all banks are answered within this time.
const FINAL_CALLS_TIMEOUT: Duration = Duration::from_secs(10);
/// Every honest replica votes again within this time. A lost record waits for a rate-limited view
/// change.
pub(super) const RECOVERY_TIMEOUT: Duration = Duration::from_secs(40);
/// The share of WAL appends after which the synced voting record is read back.
const PROBE_PROBABILITY: f64 = 0.01;

/// Returns whether `record` has left the view of `report`, and can lead to no other report of it.
fn implies_report(record: &VotingRecord, report: ViewReport) -> bool {
    let high_block = record.get_high_certificate().statement.0;
    let last_digest = record.get_fast_chain().get_last_block(high_block).digest;
    (record.get_view(), record.get_timeout_evidence().is_some()) > (report.view, false)
        && (high_block.view > report.view
            || (high_block, last_digest) == (report.high_block, report.last_digest))
}

impl Simulation {
    /// Ends every fault except the Byzantine behaviors, and starts every replica. First waits for the pauses and the
    /// running steps to end, because a step that began during a fault can last for seconds.
    pub fn end_faults(&mut self) {
        tracing::info!(time = ?self.now, "ending the faults");
        let mut end_time = self.now;
        for machine in &mut self.machines {
            machine.sync_latency = machine.sync_latency.min(self.settings.max_sync_latency);
            end_time = end_time.max(machine.paused_until);
            if let Some(process) = &machine.process {
                end_time = end_time.max(process.busy_until);
            }
        }
        self.run_for(end_time - self.now);
        self.set_message_filter(None);
        self.network.jitter = self.settings.jitter;
        self.heal_cuts(|_, _| true);
        for machine_id in 0..self.machines.len() {
            // A process outlives the crash of its disk until an operation fails that it cannot do without.
            let machine = &self.machines[machine_id];
            if machine.process.is_some() && machine.disk.has_crashed() {
                self.crash_replica(machine_id, machine.scheduled_crash);
            }
            self.repair_disk(machine_id);
            self.machines[machine_id].should_diverge = false;
            self.start_replica(machine_id);
        }
    }

    /// Checks P5 from now on: each bank submits a call, and all are answered within 5 s.
    /// Returns the time until the first answer.
    pub fn check_commits_resume(&mut self) -> Duration {
        let start_time = self.now;
        self.submit_to_all_banks(|simulation, bank_index| {
            let account_id = simulation.settings.get_account_id(bank_index, 0);
            vec![CallOperation::GetAccount { account_id }]
        });
        // A call stores its invocation in whole microseconds.
        let invoke_time = Duration::from_micros(start_time.as_micros() as u64);
        let count_answered_banks = |simulation: &Self| {
            let banks = simulation.banks.iter();
            banks
                .filter(|bank| bank.last_answered_invoke_time >= Some(invoke_time))
                .count()
        };
        let has_resumed =
            self.run_until(COMMIT_TIMEOUT, |cluster| count_answered_banks(cluster) > 0);
        let stall = self.now - start_time;
        self.require_progress(
            has_resumed,
            ViolationKind::CommitStall,
            "no bank has an answer",
        );
        let serves_all_banks = self.run_until(COMMIT_TIMEOUT - stall, |cluster| {
            count_answered_banks(cluster) == cluster.banks.len()
        });
        self.require_progress(
            serves_all_banks,
            ViolationKind::CommitStall,
            "a bank has no answer",
        );
        stall
    }

    /// Checks that every honest running replica becomes ready, executes a block above the height that
    /// is committed now, and signs a new commit vote. The vote is not required under a Byzantine
    /// leader, which can make a quorum without the replica. An observer must instead match a stable
    /// checkpoint above that height.
    pub fn check_replicas_recover(&mut self) {
        let committed_height = self.invariants.get_committed_height();
        let start_time = self.now;
        let has_recovered = self.run_until(RECOVERY_TIMEOUT, |cluster| {
            let is_leader_byzantine = cluster.machines[cluster.get_leader()].is_byzantine;
            let mut honest_machines = (0..cluster.machines.len()).filter(|&machine| {
                !cluster.machines[machine].is_byzantine && cluster.is_running(machine)
            });
            honest_machines.clone().all(|machine| {
                let has_voted = cluster.invariants.get_last_commit_time(machine) > start_time;
                match cluster.machines[machine].index.is_observer() {
                    true => cluster
                        .get_status(machine)
                        .filter(|status| status.is_ready)
                        .and_then(|status| status.stable_checkpoint)
                        .is_some_and(|checkpoint| checkpoint.block.height > committed_height),
                    false => cluster.is_ready(machine) && (has_voted || is_leader_byzantine),
                }
            }) && honest_machines.all(|machine| {
                let status = cluster.get_status(machine);
                status.is_some_and(|status| status.executed_height > committed_height)
            })
        });
        self.require_progress(
            has_recovered,
            ViolationKind::NotRecovered,
            &format!("a replica does not vote or does not execute above height {committed_height}"),
        );
    }

    /// Checks that every honest replica ends up with all payment details. Once over f replicas are Byzantine or have
    /// lost files, every copy of a segment may be gone, so it needs those that one honest replica still holds.
    pub fn check_details_complete(&mut self) {
        let indexes = self
            .machines
            .iter()
            .filter(|machine| machine.is_byzantine || machine.has_lost_files);
        let may_have_lost_copies = BTreeSet::from_iter(indexes.map(|machine| machine.index)).len()
            > self.settings.get_fault_limit();
        let is_complete = self.run_until(RECOVERY_TIMEOUT, |cluster| {
            let machines = cluster
                .machines
                .iter()
                .filter(|machine| !machine.is_byzantine && machine.process.is_some());
            let is_lost = |number| {
                may_have_lost_copies
                    && !machines
                        .clone()
                        .any(|machine| has_verified_details(machine, number))
            };
            machines.clone().all(|machine| {
                machine.details_status.as_ref().is_some_and(|status| {
                    status
                        .unverified_segments
                        .iter()
                        .cloned()
                        .flatten()
                        .all(is_lost)
                })
            })
        });
        let statuses = Vec::from_iter(self.machines.iter().map(|machine| &machine.details_status));
        let problem = format!("a replica lacks payment details ({statuses:?})");
        self.require_progress(is_complete, ViolationKind::LostDetails, &problem);
    }

    /// Stops the load, resends every unanswered transfer, reads the balances back, and checks the
    /// banks' history against the model of the ledger (P1, P2 and P8).
    pub fn check_history(&mut self) {
        self.set_load_enabled(false);
        self.submit_to_all_banks(Self::list_final_calls);
        let is_complete = self.run_until(FINAL_CALLS_TIMEOUT, |cluster| {
            cluster
                .banks
                .iter()
                .all(|bank| bank.pending_call_count == 0)
        });
        self.require_progress(is_complete, ViolationKind::CommitStall, "calls are pending");
        self.check_answers();
    }

    /// Checks the answers so far against the model of the ledger, without waiting for pending calls.
    pub fn check_answers(&mut self) {
        let mut checker = HistoryChecker::new(list_opening_accounts(&self.settings));
        let honest_calls = self.banks.iter().flat_map(|bank| &bank.calls);
        honest_calls
            .chain(&self.byzantine_bank.calls)
            .chain(&self.settlement_bank.calls)
            .for_each(|call| checker.add_call(call));
        // `check_commits_resume` checks liveness, because it knows when the faults ended.
        let report = checker.check_calls(&LivenessOptions {
            max_stall_us: u64::MAX,
            outages_us: Vec::new(),
        });
        self.invariants
            .violations
            .merge_violations(report.violations);
    }

    /// Sometimes checks P7 directly: the voting record that would survive a power loss now must
    /// hold the last statement of each kind in `messages`.
    pub(super) fn probe_voting_record(&mut self, machine: NodeId, messages: &[PeerMessage]) {
        if !self.settings.has_exhaustive_checks || !self.random.draw_bool(PROBE_PROBABILITY) {
            return;
        }
        let file_system = self.machines[machine]
            .disk
            .copy_synced_state()
            .mount_file_system();
        let (config, committee) = (self.settings.wal, &self.machines[machine].committee);
        let (_, log) = WalStage::open_log(file_system, WAL_PATH.as_ref(), config, committee)
            .expect("the copy of the disk has no faults");
        let record = encode_value(log.get_record());
        let mut checked_kinds = BTreeSet::new();
        for statement in messages.iter().rev().filter_map(PeerMessage::get_statement) {
            let bytes = encode_content(&statement);
            let is_recorded = match statement {
                SignedStatement::ViewReport(report) => {
                    implies_report(log.get_record(), report.statement)
                }
                // A search would also match the prepare vote for the same block.
                SignedStatement::FastVote(vote) => {
                    let chain = log.get_record().get_fast_chain();
                    record.ends_with(&encode_value(&(Some(vote.statement), chain)))
                }
                _ => record.windows(bytes.len()).any(|window| window == bytes),
            };
            if checked_kinds.insert(statement.get_kind_and_position().0) && !is_recorded {
                let message = format!("released {statement:?}, which the synced record lacks");
                let kind = ViolationKind::SignatureBeforeSync;
                self.invariants.add_violation(kind, machine, message);
            }
        }
    }

    fn submit_to_all_banks(&mut self, list_calls: impl Fn(&Self, usize) -> Vec<CallOperation>) {
        for bank_index in 0..self.banks.len() {
            for call in list_calls(self, bank_index) {
                self.banks[bank_index].submit_call(call, self.now);
            }
            self.run_session(bank_index, Input::Tick);
        }
    }

    fn list_final_calls(&self, bank_index: usize) -> Vec<CallOperation> {
        let calls = self.banks[bank_index].calls.iter();
        let unanswered = calls
            .filter(|call| call.answer.is_none())
            .map(|call| call.operation);
        let reads = (0..self.settings.accounts_per_bank).map(|account_index| {
            let account_id = self.settings.get_account_id(bank_index, account_index);
            CallOperation::GetAccount { account_id }
        });
        let transfers = unanswered.filter(|call| matches!(call, CallOperation::Transfer { .. }));
        transfers.chain(reads).collect()
    }

    /// Reports a violation with every replica's status, unless `has_progressed` or an earlier
    /// violation has stopped the simulation.
    pub(super) fn require_progress(
        &mut self,
        has_progressed: bool,
        kind: ViolationKind,
        problem: &str,
    ) {
        if has_progressed || !self.get_violations().is_empty() {
            return;
        }
        let mut message = format!("{problem} at {:?}", self.now);
        for machine in 0..self.machines.len() {
            message += &format!(
                "\n    machine {machine}: {}",
                self.describe_machine(machine)
            );
        }
        self.invariants.violations.add_violation(kind, message);
    }

    fn describe_machine(&self, machine: NodeId) -> String {
        let Some(status) = self.get_status(machine) else {
            return "stopped".to_owned();
        };
        format!(
            "{:?} view={} height={} executed={} voted={} checkpoint={:?} byzantine={} alarms={:?}",
            status.progress.phase,
            status.view,
            status.height,
            status.executed_height,
            status.voted_height,
            status.stable_checkpoint.map(|checkpoint| checkpoint.number),
            self.machines[machine].is_byzantine,
            status.alarms.keys(),
        )
    }
}

/// Returns whether `machine` has a details file of segment `number`, and reports it as verified.
fn has_verified_details(machine: &Machine, number: u64) -> bool {
    let is_verified = machine.details_status.as_ref().is_some_and(|status| {
        !status
            .unverified_segments
            .iter()
            .any(|range| range.contains(&number))
    });
    let name = heronfield_admin::format_details_name(number);
    let has_file = |directory: &str| {
        let files = machine.disk.list_files(directory.as_ref());
        files.iter().any(|(path, _)| path.ends_with(&name))
    };
    is_verified && (has_file(STATE_PATH) || has_file(&format!("{DATA_PATH}/archive")))
}
