//! Checks that no request executes after a block that is later than its expiry.

use std::collections::BTreeMap;

use heronfield_consensus::MAX_CLOCK_SKEW;
use heronfield_pipeline::CommittedBlock;
use heronfield_protocol::{Height, Timestamp};

use crate::NodeId;

/// See the module documentation.
#[derive(Default)]
pub struct ExpiryChecker {
    /// The latest calendar time up to each height, since it last had a reason to decrease.
    max_calendar_times: BTreeMap<Height, Timestamp>,
    max_clock_offsets_us: BTreeMap<NodeId, i64>,
    has_long_backward_step: bool,
}

impl ExpiryChecker {
    /// Notes that the clock offset of `machine` has changed.
    pub fn record_step(&mut self, machine: NodeId, previous_offset_us: i64, offset_us: i64) {
        let max_offset_us = self.max_clock_offsets_us.entry(machine).or_insert(i64::MIN);
        *max_offset_us = previous_offset_us.max(*max_offset_us);
        self.has_long_backward_step |=
            *max_offset_us - offset_us > MAX_CLOCK_SKEW.as_micros() as i64;
    }

    /// Checks the first execution of a block.
    pub fn check_block(&mut self, committed: &CommittedBlock) -> Result<(), String> {
        let (height, calendar_time) = (committed.block.height, committed.block.calendar_time);
        // Voters refuse a fresh block that is over the skew behind, so a shorter decrease has no such cause.
        let is_explained = |time: &Timestamp| {
            self.has_long_backward_step && time.duration_since(calendar_time) > MAX_CLOCK_SKEW
        };
        let previous_time = self
            .max_calendar_times
            .range(..height)
            .next_back()
            .map(|(_, &time)| time)
            .filter(|time| !is_explained(time));
        let max_time = previous_time.unwrap_or_default().max(calendar_time);
        self.max_calendar_times.insert(height, max_time);
        let mut requests = committed.requests.iter();
        match requests.find(|request| request.get_header().expires_at < max_time) {
            Some(request) => Err(format!(
                "executes {request:?} with expires_at={} at height={height}, after calendar_time={max_time}",
                request.get_header().expires_at
            )),
            None => Ok(()),
        }
    }
}
