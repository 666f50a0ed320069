//! Finds the restrictions of the history that a reset may drop, so that the reset imposes them again.
//!
//! They come from the logged blocks that the plan does not keep, from stored records, and from the approvals
//! that operators have saved. A proposal counts with valid approvals of f+1 operators of one epoch, that of the
//! kept state or a later one, so f operators cannot forge one.
//! A later write that lifted a restriction is ignored, since an even later one may be lost.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use heronfield_consensus::FullBlock;
use heronfield_protocol::operation::decode_operations;
use heronfield_protocol::reset::{
    EARLIER_STATE_TAG, ImposedRestriction, KeyPrefix, MAX_RESTRICTION_COUNT,
};
use heronfield_protocol::{
    BankId, BlockRef, CarriedRestriction, Checkpoint, Command, Committee, Compact, Epoch, Event,
    Operation, OperationId, Proposal, Record, ReplicaIndex, Request, RequestHeader, ResetPayload,
    Restriction, ResultCode, Route, SessionId, SigningKey, Timestamp, Write,
};

use super::Report;

/// A write with a [`Restriction`]. Proposals rank highest, and then the newest writes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct RestrictingWrite {
    is_proposal: bool,
    /// When the write was executed, at the latest.
    timestamp: Timestamp,
    bank_id: BankId,
    encoded_write: Vec<u8>,
}

impl RestrictingWrite {
    /// Returns `None` if `write` has no restriction.
    pub fn from_write(bank_id: BankId, write: &Write<'_>, timestamp: Timestamp) -> Option<Self> {
        Restriction::from_command(bank_id, &write.command, timestamp).map(|_| Self {
            is_proposal: matches!(write.command, Command::Govern(_)),
            timestamp,
            bank_id,
            encoded_write: write.encode_to_vec(),
        })
    }

    /// Returns `None` unless `record` has imposed a restriction.
    pub fn from_record(record: Record<'_>) -> Option<Self> {
        let event = match record.event {
            Event::Write(event) => event,
            Event::Restricted(imposed) => return Self::from_imposed(&imposed, record.timestamp),
            _ => return None,
        };
        let write = Write {
            id: event.id,
            created_at: event.get_created_at(record.timestamp),
            terms_digest: None,
            details: None,
            command: event.command,
        };
        Self::from_write(event.bank_id, &write, record.timestamp)
            .filter(|_| event.result == ResultCode::Ok)
    }

    /// Returns a bank's write that has the effect of `imposed`, in case a later reset drops this one.
    fn from_imposed(imposed: &ImposedRestriction, timestamp: Timestamp) -> Option<Self> {
        let command = match imposed.restriction {
            Restriction::RetireKey {
                public_key,
                expires_at,
                ..
            } => Command::RetireKey {
                public_key,
                overlap_us: expires_at.0.saturating_sub(timestamp.0),
            },
            Restriction::BlockAccount {
                account_id,
                is_debit_blocked,
                is_credit_blocked,
                ..
            } => Command::SetAccountBlocks {
                account_id,
                is_debit_blocked,
                is_credit_blocked,
            },
            Restriction::RestrictBank {
                directions,
                is_confirmed: false,
            } => Command::Restrict(directions),
            // A proposal needs its approvals, which the operators have saved.
            _ => return None,
        };
        let write = Write {
            id: OperationId::default(),
            created_at: timestamp,
            terms_digest: None,
            details: None,
            command,
        };
        Self::from_write(imposed.bank_id, &write, timestamp)
    }
}

/// Each restriction with the replicas whose reports have it. Those of the operators come first.
pub type ReportedRestrictions = BTreeMap<CarriedRestriction, BTreeSet<ReplicaIndex>>;

/// Returns the restrictions in `reports` that may date from after `kept_time`, outside the kept blocks:
/// those that the reset imposes, and those that it omits.
/// `calendar_lag` is how far the calendar time, by which proposals expire, was behind the block time.
pub(crate) fn collect_restrictions(
    committee: &Committee,
    reports: &[Report],
    kept_epoch: Epoch,
    kept_time: Timestamp,
    calendar_lag: Duration,
    is_kept: impl Fn(&BlockRef) -> bool,
) -> (ReportedRestrictions, ReportedRestrictions) {
    let mut restrictions = ReportedRestrictions::new();
    let mut approvers = BTreeMap::<_, BTreeSet<_>>::new();
    for report in reports {
        let blocks = report.blocks.iter();
        let dropped_blocks = blocks
            .filter(|full| full.block.timestamp > kept_time && !is_kept(&full.block.get_ref()));
        let stored_writes = report
            .restricting_writes
            .iter()
            .map(|write| (write.clone(), None));
        for (reported, signer) in dropped_blocks
            .flat_map(list_restricting_writes)
            .chain(stored_writes)
        {
            let Ok(write) = Write::decode_exact(&reported.encoded_write) else {
                continue;
            };
            let RestrictingWrite {
                bank_id, timestamp, ..
            } = reported;
            let Some(restriction) = Restriction::from_command(bank_id, &write.command, timestamp)
            else {
                continue;
            };
            let mut carried = CarriedRestriction {
                restriction,
                proposal_id: None,
                signer: None,
            };
            match &write.command {
                Command::Govern(governance)
                    if governance.expires_at >= kept_time.saturating_sub(calendar_lag) =>
                {
                    let proposal = Proposal {
                        id: write.id,
                        created_at: write.created_at,
                        expires_at: governance.expires_at,
                        action: governance.action,
                    };
                    let approvals = governance.approvals.iter();
                    let valid = approvals.filter(|approval| {
                        proposal.verify_approval(committee.get_cluster_id(), approval)
                    });
                    carried.proposal_id = Some(write.id);
                    approvers
                        .entry(carried)
                        .or_default()
                        .extend(valid.map(|approval| approval.public_key));
                }
                Command::Govern(_) => continue,
                _ if timestamp <= kept_time => continue,
                _ => carried.signer = signer,
            }
            restrictions
                .entry(carried)
                .or_default()
                .insert(report.index);
        }
    }
    merge_recorded_requests(&mut restrictions);
    let mut omitted = ReportedRestrictions::new();
    for (carried, public_keys) in approvers {
        let has_approved = |committee: &Committee| {
            let members = committee.get_members().iter();
            let approvers = members.filter(|member| public_keys.contains(&member.operator_key));
            committee.is_weak_quorum(approvers.count())
        };
        let mut committees = committee
            .list_committees()
            .take_while(|committee| committee.get_epoch() >= kept_epoch);
        if !committees.any(has_approved) {
            let entry = restrictions.remove_entry(&carried);
            // Unknown keys may be those of an epoch whose proof is lost.
            omitted.extend(entry.filter(|_| !public_keys.is_empty()));
        }
    }
    let rules = committee.get_rules_version().get_switches();
    omitted.extend(
        restrictions.extract_if(.., |carried, _| !carried.restriction.is_supported_by(rules)),
    );
    for carried in list_excess(&restrictions) {
        omitted.extend(restrictions.remove_entry(&carried));
    }
    (restrictions, omitted)
}

/// Lists a restriction once if one report has its request and another, or the same, its record.
fn merge_recorded_requests(restrictions: &mut ReportedRestrictions) {
    // The entry without a signer precedes the others.
    for (carried, reporters) in std::mem::take(restrictions) {
        let recorded = CarriedRestriction {
            signer: None,
            ..carried
        };
        match restrictions.get_mut(&recorded) {
            Some(all_reporters) => all_reporters.extend(reporters),
            None => drop(restrictions.insert(carried, reporters)),
        }
    }
}

/// Returns the restrictions beyond [`MAX_RESTRICTION_COUNT`]. Proposals rank first. The banks share the
/// rest round-robin, so that none displaces another's, each starting with those that most reports have.
fn list_excess(restrictions: &ReportedRestrictions) -> Vec<CarriedRestriction> {
    let mut candidates = Vec::from_iter(restrictions);
    candidates.sort_by_key(|(_, reporters)| Reverse(reporters.len()));
    let mut counts = BTreeMap::<BankId, usize>::new();
    let ranked = BTreeSet::from_iter(candidates.into_iter().map(|(&carried, _)| {
        let rank = match carried.restriction {
            Restriction::RetireKey { bank_id, .. } | Restriction::BlockAccount { bank_id, .. } => {
                let count = counts.entry(bank_id).or_default();
                *count += 1;
                *count
            }
            _ => 0,
        };
        (rank, carried)
    }));
    let excess = ranked.into_iter().skip(MAX_RESTRICTION_COUNT);
    excess.map(|(_, carried)| carried).collect()
}

/// Returns each write with the key that has signed it.
fn list_restricting_writes(full: &FullBlock) -> Vec<(RestrictingWrite, Option<KeyPrefix>)> {
    let mut writes = Vec::new();
    for request in full.requests.iter() {
        let (bank_id, mut operations) = (request.get_header().bank_id, Vec::new());
        let signer = request.get_header().public_key.0.first_chunk().copied();
        // A malformed request has no operations.
        _ = decode_operations(
            request.get_payload(),
            request.get_operation_count(),
            &mut operations,
        );
        writes.extend(operations.iter().filter_map(|operation| {
            match operation {
                Operation::Write(write) => {
                    RestrictingWrite::from_write(bank_id, write, full.block.timestamp)
                        .map(|write| (write, signer))
                }
                _ => None,
            }
        }));
    }
    writes
}

/// Builds the requests of a reset's block. The approvals of the block authorize them. Their key is public, and only
/// lets every approver build the same well-formed requests.
///
/// The first has the `restrictions`, and ends the authorizations of a lossy reset with the time `reported_at`.
/// The second names an `earlier_state`, so that all approvers of the block start from the same one.
pub(crate) fn build_reset_requests(
    committee: &Committee,
    restrictions: &ReportedRestrictions,
    reported_at: Option<Timestamp>,
    earlier_state: Option<Checkpoint>,
    calendar_time: Timestamp,
) -> Vec<Request> {
    let rules = committee.get_rules_version().get_switches();
    let ending = reported_at
        .map(|reported_at| Restriction::EndAuthorizations { reported_at })
        .filter(|restriction| restriction.is_supported_by(rules))
        .map(|restriction| CarriedRestriction {
            restriction,
            proposal_id: None,
            signer: None,
        });
    let carried = Vec::from_iter(restrictions.keys().copied().chain(ending));
    let payloads = [
        ResetPayload::try_from(carried)
            .ok()
            .map(|payload| payload.encode_to_vec()),
        earlier_state.map(|state| [&[EARLIER_STATE_TAG], &state.state_root.0[..]].concat()),
    ];
    let key = SigningKey::from_seed([0; 32]);
    let build_request = |(nonce, payload): (u64, Vec<u8>)| {
        let header = RequestHeader {
            bank_id: BankId::OPERATORS,
            public_key: key.get_public_key(),
            session_id: SessionId(0),
            route: Route::BROADCAST,
            nonce,
            expires_at: calendar_time,
            operation_count: 1,
        };
        Request::build_signed(header, &payload, committee.get_cluster_id(), &key)
            .expect("MAX_RESTRICTION_COUNT restrictions fit in a request")
    };
    let payloads = payloads.into_iter().flatten();
    (0..).zip(payloads).map(build_request).collect()
}
