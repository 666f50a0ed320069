//! What each bank has sent beyond its grants and its fair share of the rate.
//!
//! A session needs only the grants of the faster replicas, so the others see honest bytes without a grant. The shares
//! are those of a fluid fair queue: a virtual time counts the bytes that each backlogged bank could have sent.

use std::collections::{BTreeSet, HashMap};

use heronfield_protocol::Principal;

/// The shares add up to this multiple of the rate, because the faster replicas set the pace.
const SHARE_GAIN: f64 = 1.25;

#[derive(Default)]
pub(super) struct Excesses {
    virtual_time: u64,
    /// The virtual time at which the excess of each bank that has one ends.
    end_times: HashMap<Principal, u64>,
    /// The same, in order of time.
    ends: BTreeSet<(u64, Principal)>,
}

impl Excesses {
    /// Shares `byte_count` bytes of the rate among the banks, of which `backlog_count` have a backlog that waits for credit.
    pub fn share_bytes(&mut self, byte_count: f64, backlog_count: usize) {
        let bank_count = backlog_count.max(self.ends.len()).max(1);
        self.virtual_time += (SHARE_GAIN * byte_count / bank_count as f64).round() as u64;
        while let Some(&(end_time, principal)) = self.ends.first()
            && end_time <= self.virtual_time
        {
            self.ends.pop_first();
            self.end_times.remove(&principal);
        }
    }

    /// Adds `byte_count` to the excess of `principal`, up to `max_bytes`. Returns the bytes that do not fit.
    pub fn add_bytes(
        &mut self,
        principal: Principal,
        byte_count: usize,
        max_bytes: usize,
    ) -> usize {
        let end_time = self.end_times.entry(principal).or_insert(self.virtual_time);
        self.ends.remove(&(*end_time, principal));
        let excess_bytes = (*end_time - self.virtual_time) as usize;
        let added_bytes = byte_count.min(max_bytes.saturating_sub(excess_bytes));
        *end_time += added_bytes as u64;
        self.ends.insert((*end_time, principal));
        byte_count - added_bytes
    }
}
