//! Look-ups and resends of transfers that are minutes old.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use rand::RngExt;
use rand::rngs::SmallRng;
use smallvec::smallvec;

use crate::call::{Arrival, Call, Transfer};

const REPEAT_PROBABILITY: f64 = 0.05;
const MAX_DELAY_US: u64 = 300_000_000;

/// The scheduled repeats of one stream. Half are look-ups, and half resends.
pub(super) struct RepeatSchedule {
    delay_range_us: RangeInclusive<u64>,
    /// By scheduled time, and then in order of insertion.
    arrivals: BTreeMap<(u64, u64), Arrival>,
    inserted_count: u64,
}

impl RepeatSchedule {
    /// Delays are one to five minutes, or a tenth to half of `duration_us` if that is less.
    pub(super) fn new(duration_us: u64) -> Self {
        let max_delay_us = MAX_DELAY_US.min(duration_us / 2);
        Self {
            delay_range_us: max_delay_us / 5..=max_delay_us,
            arrivals: BTreeMap::new(),
            inserted_count: 0,
        }
    }

    /// Draws whether `transfer` is repeated, and returns that.
    pub(super) fn draw_repeat(
        &mut self,
        bank_index: usize,
        transfer: Transfer,
        rng: &mut SmallRng,
    ) -> bool {
        if !rng.random_bool(REPEAT_PROBABILITY) {
            return false;
        }
        let call = match rng.random() {
            true => Call::Retry(transfer),
            false => transfer.build_lookup(),
        };
        let scheduled_us =
            transfer.created_offset_us + rng.random_range(self.delay_range_us.clone());
        let arrival = Arrival {
            scheduled_us,
            bank_index,
            calls: smallvec![call],
        };
        self.arrivals
            .insert((scheduled_us, self.inserted_count), arrival);
        self.inserted_count += 1;
        true
    }

    /// Removes the earliest repeat, unless it is scheduled after `time_us`.
    pub(super) fn take_due_repeat(&mut self, time_us: u64) -> Option<Arrival> {
        let entry = self.arrivals.first_entry()?;
        (entry.get().scheduled_us <= time_us).then(|| entry.remove())
    }
}
