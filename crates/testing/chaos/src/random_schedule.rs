//! Draws a `faults.csv` from a seed, within the assumptions of the promises.
//!
//! A schedule is a series of episodes, each of which ends with every replica ready. In most, at
//! most f replicas suffer any fault. In the rest, more than f crash, pause or are cut off with
//! their disks intact, which may stop commits but must not break any other promise. Wrong clocks,
//! long round trips and slow syncs come on top of either kind. A view reset or a flood is an episode of its own.

use std::fmt::{Display, Write};
use std::ops::Range;
use std::time::Duration;

use clap::ValueEnum;
use heronfield_byzantine::ByzantineBehavior;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use super::cluster::{MAX_HEALTHY_SEND_DELAY, MAX_HEALTHY_SYNC_DELAY};

const DISK_PATTERNS: &[&str] = &["", "wal", "state"];
const CRASH_PATTERNS: &[&str] = &[
    "write:wal",
    "sync:wal",
    "write:state",
    "sync:state",
    "rename",
    "remove",
    "sync_directory",
];

struct ScheduleBuilder {
    random: StdRng,
    /// Draws the delays, the view resets and the flood.
    extra_random: StdRng,
    replica_count: usize,
    is_shipped_binary: bool,
    has_injected_delays: bool,
    /// Whether replica 0 has flooded, and so is one of the f faulty replicas for good.
    has_flooded: bool,
    offset_ms: u64,
    text: String,
}

/// Returns the contents of a `faults.csv` that lasts at least `duration`. If the network
/// `has_injected_delays`, it adds none, because the sum could exceed what P5 assumes.
pub fn draw_schedule(
    seed: u64,
    duration: Duration,
    replica_count: usize,
    is_shipped_binary: bool,
    has_injected_delays: bool,
) -> String {
    let mut builder = ScheduleBuilder {
        random: StdRng::seed_from_u64(seed),
        extra_random: StdRng::seed_from_u64(!seed),
        replica_count,
        is_shipped_binary,
        has_injected_delays,
        has_flooded: false,
        offset_ms: 0,
        text: "offset_ms,action,target,argument\n".to_owned(),
    };
    while u128::from(builder.offset_ms) < duration.as_millis() {
        builder.add_episode();
        let may_flood = !is_shipped_binary && replica_count > 4 && !builder.has_flooded;
        if may_flood && builder.offset_ms > duration.as_millis() as u64 / 2 {
            builder.add_flood();
        }
        if builder.extra_random.random_ratio(1, 16) {
            for action in ["reset_view", "start", "wait_ready"] {
                builder.add_row(action, "all", "");
            }
        }
    }
    builder.text
}

impl ScheduleBuilder {
    fn add_row(&mut self, action: &str, target: impl Display, argument: &str) {
        writeln!(self.text, "{},{action},{target},{argument}", self.offset_ms)
            .expect("a String accepts every write");
    }

    fn add_delay(&mut self, range_ms: Range<u64>) {
        self.offset_ms += self.random.random_range(range_ms);
    }

    fn choose_name(&mut self, names: &[&'static str]) -> &'static str {
        names.choose(&mut self.random).expect("names is not empty")
    }

    fn add_episode(&mut self) {
        self.add_delay(100..1000);
        let mut indexes = Vec::from_iter(0..self.replica_count);
        indexes.shuffle(&mut self.random);
        if !self.is_shipped_binary && self.random.random_ratio(1, 8) {
            self.add_clock_step();
        }
        let may_add_delays = !self.is_shipped_binary && !self.has_injected_delays;
        let has_delays = may_add_delays && self.extra_random.random_ratio(1, 4);
        if has_delays {
            self.add_replica_delays();
        }
        let fault_limit = self.replica_count / 3;
        if fault_limit == 0 || self.random.random_ratio(1, 5) {
            let victim_count = self
                .random
                .random_range(fault_limit + 1..=self.replica_count);
            self.add_outage(&indexes[..victim_count]);
        } else {
            self.add_tolerated_faults(&indexes[..fault_limit - usize::from(self.has_flooded)]);
        }
        // One episode in eight lasts longer than the 5 s in which commits must resume.
        let is_long = self.random.random_ratio(1, 8);
        self.add_delay(if is_long { 6000..8000 } else { 50..2500 });
        if !self.is_shipped_binary {
            self.add_row("set_clock", "all", "0");
        }
        for action in [
            "repair_disk",
            "lie",
            "heal",
            "resume",
            "start",
            "wait_ready",
        ] {
            self.add_row(action, "all", "");
        }
        if has_delays {
            self.add_row("delay_sends", "all", "0");
        }
    }

    /// The peers store the votes for far future views, and show them to the flooder at every later
    /// start. It floods alone, because a replica that equivocates would sign them too.
    fn add_flood(&mut self) {
        if self.extra_random.random_ratio(1, 16) {
            self.has_flooded = true;
            self.add_row("lie", 0, "flood");
            self.offset_ms += 2000;
            for action in ["kill", "lie", "start"] {
                self.add_row(action, 0, "");
            }
        }
    }

    /// Delays the frames and the syncs of all replicas, equally or each by its own time.
    fn add_replica_delays(&mut self) {
        for (action, max_delay) in [
            ("delay_sends", MAX_HEALTHY_SEND_DELAY),
            ("slow_sync", MAX_HEALTHY_SYNC_DELAY),
        ] {
            let max_ms = max_delay.as_millis() as u64;
            match self.extra_random.random_range(0..3) {
                0 => self.add_row(action, "all", &max_ms.to_string()),
                1 => (0..self.replica_count).for_each(|index| {
                    let delay_ms = self.extra_random.random_range(0..=max_ms);
                    self.add_row(action, index, &delay_ms.to_string());
                }),
                _ => {}
            }
        }
    }

    /// Steps any number of clocks by one offset until the end of the episode.
    fn add_clock_step(&mut self) {
        let offset_s = self.choose_name(&["30", "-30", "86400", "-86400"]);
        let probability = self.random.random_range(0.2..1.0);
        for index in 0..self.replica_count {
            if self.random.random_bool(probability) {
                self.add_row("set_clock", index, offset_s);
            }
        }
        self.add_delay(0..3000);
    }

    fn add_outage(&mut self, indexes: &[usize]) {
        if self.random.random_bool(0.5) {
            return indexes
                .iter()
                .for_each(|index| self.add_benign_fault(index));
        }
        for _ in 0..self.random.random_range(1..4) {
            let action = self.choose_crash();
            self.add_row("start", "all", "");
            self.add_delay(0..600);
            self.add_row(action, "all", "");
        }
    }

    fn add_tolerated_faults(&mut self, indexes: &[usize]) {
        for (position, index) in indexes.iter().enumerate() {
            if position == 0 && self.random.random_bool(0.6) {
                self.add_any_fault("leader", "previous");
            } else if self.random.random_bool(0.8) {
                self.add_any_fault(index, index);
            }
            if self.random.random_bool(0.5) {
                self.add_delay(0..1200);
            }
        }
    }

    fn choose_crash(&mut self) -> &'static str {
        self.choose_name(if self.is_shipped_binary {
            &["kill"]
        } else {
            &["kill", "power_loss", "power_loss"]
        })
    }

    /// Adds a fault that leaves synced data intact.
    fn add_benign_fault(&mut self, target: impl Display) {
        let actions = ["kill", "stop", "pause", "isolate", "power_loss"];
        let action = self.choose_name(&actions[..if self.is_shipped_binary { 3 } else { 5 }]);
        self.add_row(action, target, "");
    }

    /// Adds one fault whose first row has `target` and whose other rows have `later_target`.
    fn add_any_fault(&mut self, target: impl Display, later_target: impl Display) {
        match self
            .random
            .random_range(0..if self.is_shipped_binary { 6 } else { 13 })
        {
            0..3 => self.add_benign_fault(target),
            3 => {
                let action = self.choose_crash();
                self.add_row(action, target, "");
                self.add_crash_loop(later_target);
            }
            4..6 => {
                self.add_row("kill", target, "");
                self.add_disk_damage(&later_target);
                if self.random.random_bool(0.3) {
                    self.add_crash_loop(later_target);
                }
            }
            6 => {
                let pattern = self.choose_name(CRASH_PATTERNS);
                self.add_row("power_loss_at", target, pattern);
            }
            7 => {
                let pattern = self.choose_name(DISK_PATTERNS);
                let faults = [
                    ("fail_sync", pattern),
                    ("hold_sync", pattern),
                    ("fill_disk", ""),
                    ("slow_sync", "50"),
                ];
                let (action, argument) = faults[self.random.random_range(0..faults.len())];
                self.add_row(action, target, argument);
            }
            8 => {
                self.add_row("diverge", target, "");
                // The replica notices at its next checkpoint, which must lie within this episode.
                self.add_delay(2000..3000);
            }
            _ => {
                // `add_flood` draws the floods.
                let behaviors = ByzantineBehavior::value_variants()
                    .iter()
                    .filter(|behavior| **behavior != ByzantineBehavior::Flood);
                let behavior = behaviors
                    .choose(&mut self.random)
                    .and_then(ByzantineBehavior::to_possible_value);
                self.add_row(
                    "lie",
                    target,
                    behavior.expect("every behavior has a name").get_name(),
                );
            }
        }
    }

    fn add_crash_loop(&mut self, target: impl Display) {
        for _ in 0..self.random.random_range(1..4) {
            self.add_row("start", &target, "");
            self.add_delay(0..500);
            let action = self.choose_crash();
            self.add_row(action, &target, "");
        }
        self.add_row("start", target, "");
    }

    /// Damages the disk of a replica that is down.
    fn add_disk_damage(&mut self, target: impl Display) {
        match self.choose_name(&[
            "wipe_disk",
            "restore_disk",
            "flip_bit",
            "truncate_file",
            "remove_file",
            "fail_read",
        ]) {
            "wipe_disk" => self.add_row("wipe_disk", target, ""),
            "restore_disk" => {
                self.add_row("save_disk", &target, "");
                self.add_row("start", &target, "");
                self.add_delay(500..2000);
                self.add_row("kill", &target, "");
                self.add_row("restore_disk", target, "");
            }
            action => {
                let pattern = self.choose_name(DISK_PATTERNS);
                self.add_row(action, target, pattern);
            }
        }
    }
}
