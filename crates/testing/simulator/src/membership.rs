//! Observers and changes of size. Both use the spare machines.
//!
//! A spare machine is idle, an observer, or the voter whose index is its node id.

use std::ops::Range;
use std::time::Duration;

use heronfield_protocol::{NewMember, OBSERVER_INDEXES, ReplicaChange, ReplicaIndex, SigningKey};
use heronfield_workload::Random;

use super::{Crash, NodeId, Simulation};

impl Simulation {
    /// Returns the spare machines.
    pub fn list_spares(&self) -> Range<NodeId> {
        self.settings.replica_count..self.settings.replica_count + self.settings.spare_count
    }

    /// Returns the index that `machine` has whenever it is a voter.
    pub(super) fn get_voter_index(&self, machine: NodeId) -> ReplicaIndex {
        match self.list_spares().contains(&machine) {
            true => ReplicaIndex(machine as u16),
            false => self.machines[machine].index,
        }
    }

    fn get_observer_index(&self, machine: NodeId) -> ReplicaIndex {
        ReplicaIndex((OBSERVER_INDEXES.start + machine - self.settings.replica_count) as u16)
    }

    /// Returns the entry that gives `index` to the spare `machine`. Unless it is an observer, it gets new keys.
    fn build_spare_member(&mut self, machine: NodeId, index: ReplicaIndex) -> NewMember {
        let observer_index = self.get_observer_index(machine);
        let observer = self.get_newest_committee().get_participant(observer_index);
        let keys = observer
            .map(|observer| observer.list_keys())
            .unwrap_or_else(|| {
                let keys = [(); 3].map(|()| SigningKey::from_seed(self.random.draw_bytes()));
                self.keys
                    .operator_keys
                    .resize(self.list_spares().end, keys[2].clone());
                self.keys.operator_keys[machine] = keys[2].clone();
                self.machines[machine].consensus_key = keys[0].clone();
                keys.map(|key| key.get_public_key())
            });
        let [consensus_key, tls_key, operator_key] = keys;
        let address = format!("spare-{machine}:7400")
            .parse()
            .expect("the address is valid");
        NewMember {
            index,
            consensus_key,
            tls_key,
            operator_key,
            address,
        }
    }

    fn propose_change(&mut self, change: ReplicaChange) {
        let epoch = self.get_newest_committee().get_epoch();
        self.submit_change(
            epoch,
            ReplicaChange {
                epoch: Some(epoch),
                ..change
            },
        );
    }

    /// Proposes that the idle `machines` become observers. See [`Self::update_spares`].
    pub fn propose_observers(&mut self, machines: impl IntoIterator<Item = NodeId>) {
        let mut change = ReplicaChange::default();
        for (entry, machine) in change.members.iter_mut().zip(machines) {
            *entry = Some(self.build_spare_member(machine, self.get_observer_index(machine)));
        }
        self.propose_change(change);
    }

    /// Proposes that all spare machines become voters, which promotes the observers.
    pub fn propose_growth(&mut self) {
        let spares = self.list_spares();
        let members = std::array::from_fn(|offset| {
            let machine = spares.start + offset;
            Some(self.build_spare_member(machine, self.get_voter_index(machine)))
        });
        let replica_count = Some(spares.end as u16);
        self.propose_change(ReplicaChange {
            replica_count,
            members,
            ..ReplicaChange::default()
        });
    }

    /// Proposes that the voters on the spare machines leave.
    pub fn propose_shrinkage(&mut self) {
        let replica_count = Some(self.settings.replica_count as u16);
        self.propose_change(ReplicaChange {
            replica_count,
            ..ReplicaChange::default()
        });
    }

    /// Sets up and starts the spare machines that the newest committee has added, and stops those that it has removed.
    pub fn update_spares(&mut self) {
        let committee = self.get_newest_committee().clone();
        for machine_id in self.list_spares() {
            let machine = &self.machines[machine_id];
            if machine.find_index(&committee).is_none() {
                self.crash_replica(machine_id, Crash::Kill);
                self.invariants.record_new_operator(machine_id);
                let machine = &mut self.machines[machine_id];
                machine.set_committee(committee.clone());
                (
                    machine.saved_disk,
                    machine.state_damage_process_number,
                    machine.should_diverge,
                ) = (None, None, false);
            } else if self.is_retired(machine_id) {
                self.start_successor(machine_id, machine.consensus_key.clone(), false);
            }
        }
    }

    /// Draws the next change of the spare machines.
    pub(super) fn change_spares(&mut self, mut random: Random) {
        let (committee, spares) = (self.get_newest_committee().clone(), self.list_spares());
        let machine = spares.start + random.draw_index(spares.len());
        let observer_index = self.get_observer_index(machine);
        let has_grown = committee.get_replica_count() == spares.end;
        let path = if has_grown && self.settings.get_fault_limit() == 1 {
            // Seven replicas cannot become four.
            self.propose_change(ReplicaChange::default());
            "empty_change"
        } else if has_grown {
            self.propose_shrinkage();
            "cluster_shrunk"
        } else if random.draw_bool(0.15 + 0.25 * committee.get_observers().len() as f64) {
            self.propose_growth();
            "cluster_grown"
        } else if committee.get_participant(observer_index).is_some() {
            self.propose_change(ReplicaChange {
                removed_observer: Some(observer_index),
                ..ReplicaChange::default()
            });
            "observer_removed"
        } else {
            self.propose_observers([machine]);
            "observer_admitted"
        };
        self.complete_change(
            committee.get_epoch().get_next(),
            random,
            move |simulation, _| {
                simulation.coverage.count_path(path);
                simulation.update_spares();
            },
        );
    }

    /// Often makes some or all machines lose power at one of their next disk operations, which covers the steps of the
    /// change that is proposed now. They restart a little later.
    pub(super) fn schedule_power_losses(&mut self, random: &mut Random) {
        let probability = random.draw_item(&[0.0, 0.3, 1.0]);
        let max_operation_count = random.draw_item(&[20, 60, 200]);
        for machine in 0..self.machines.len() {
            if !self.is_running(machine) || !random.draw_bool(probability) {
                continue;
            }
            self.pending_power_loss_count += 1;
            self.schedule_crash(
                machine,
                random.draw_number(0..max_operation_count),
                Crash::PowerLoss,
            );
            self.schedule_action(
                random.draw_duration(Duration::from_secs(1)),
                move |simulation| {
                    simulation.pending_power_loss_count -= 1;
                    simulation.crash_replica(machine, Crash::PowerLoss);
                    simulation.repair_disk(machine);
                    simulation.start_replica(machine);
                },
            );
        }
    }
}
