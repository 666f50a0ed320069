//! Checks that an honest session sends no more than honest replicas have let it, whatever faulty ones grant.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use hashbrown::{HashMap, HashSet};
use heronfield_protocol::credit::{Allowance, MIN_GRANT_BYTES};
use heronfield_protocol::{BankMessage, Request};

use crate::NodeId;

/// The period of the recent rate, of which a session may send half without a grant.
const RATE_PERIOD: Duration = Duration::from_secs(1);
/// What a request adds to that rate beyond its payload, rounded up.
const REQUEST_COST_BYTES: usize = 1 << 10;

/// What one session has been told by honest replicas, and has sent.
#[derive(Default)]
struct SessionFacts {
    allowances: BTreeMap<NodeId, usize>,
    /// The largest grant of the newest granted demand, with that demand's number.
    grant: (u32, usize),
    rate_bytes: f64,
    sent_at: Duration,
    /// The hashes of the payloads that were sent. A retry needs no credit.
    payloads: HashSet<u64>,
}

/// See the module documentation.
#[derive(Default)]
pub struct CreditChecker(HashMap<usize, SessionFacts>);

impl CreditChecker {
    /// Notes that the bank `bank_index` has received `message` from the honest `machine`.
    pub fn record_message(&mut self, bank_index: usize, machine: NodeId, message: &BankMessage) {
        let session = self.0.entry(bank_index).or_default();
        match *message {
            BankMessage::Grant(grant) => {
                let grant = (grant.demand_number, grant.byte_count as usize);
                session.grant = session.grant.max(grant);
            }
            BankMessage::Allowance(Allowance::Burst(byte_count)) => {
                session.allowances.insert(machine, byte_count as usize);
            }
            BankMessage::Allowance(Allowance::Congested { .. }) => {
                session.allowances.remove(&machine);
            }
            _ => {}
        }
    }

    /// Checks the `requests` that the bank `bank_index` has sent in one step.
    pub fn check_requests<'a>(
        &mut self,
        bank_index: usize,
        requests: impl Iterator<Item = &'a Request>,
        now: Duration,
    ) -> Result<(), String> {
        let session = self.0.entry(bank_index).or_default();
        let (mut byte_count, mut request_count) = (0, 0);
        let mut previous_digest = None;
        let is_next = |request: &&Request| {
            previous_digest.replace(request.get_digest()) != Some(request.get_digest())
        };
        for payload in requests.filter(is_next).map(Request::get_payload) {
            if session
                .payloads
                .insert(BuildHasherDefault::<DefaultHasher>::default().hash_one(payload))
            {
                (byte_count, request_count) = (byte_count + payload.len(), request_count + 1);
            }
        }
        if request_count == 0 {
            return Ok(());
        }
        let elapsed = now - std::mem::replace(&mut session.sent_at, now);
        session.rate_bytes *= (-elapsed.div_duration_f64(RATE_PERIOD)).exp();
        let allowance = session.allowances.values().copied().max().unwrap_or(0);
        // Granted bytes count towards the rate at once.
        let recent_bytes = session.rate_bytes as usize + session.grant.1;
        let max_bytes = MIN_GRANT_BYTES + allowance + session.grant.1 + recent_bytes / 2;
        session.rate_bytes += (byte_count + request_count * REQUEST_COST_BYTES) as f64;
        match byte_count > max_bytes {
            true => Err(format!(
                "bank_index={bank_index} exceeds its credit: byte_count={byte_count}, max_bytes={max_bytes}"
            )),
            false => Ok(()),
        }
    }
}
