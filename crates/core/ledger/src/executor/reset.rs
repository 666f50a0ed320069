//! The block of a view reset. It precedes every request of the new history.

use std::collections::BTreeSet;

use heronfield_protocol::record::RecordHeader;
use heronfield_protocol::reset::EARLIER_STATE_TAG;
use heronfield_protocol::{Compact, Event, ResetPayload, RuleSwitches};

use super::RequestContent;
use super::recorder::Recorder;
use crate::ApplyError;

/// Records the reset, and the restrictions in `requests`, which 2f+1 replicas have approved with the block.
pub(super) fn record_reset(
    recorder: &mut Recorder<'_>,
    reset_number: u32,
    requests: &[RequestContent<'_>],
    rules: RuleSwitches,
) -> Result<(), ApplyError> {
    let resets = recorder.get_tables().list_resets().resets;
    // Only the first block of a reset's view is approved. A faulty report could add more to a later plan.
    if resets
        .iter()
        .any(|reset| reset.reset_number >= reset_number)
    {
        return Ok(());
    }
    let proposals = recorder
        .index
        .get_summaries()
        .get_operator_records()
        .values();
    let headers = proposals.filter_map(|encoded| RecordHeader::decode_prefix(encoded).ok()?.write);
    let mut decided_ids = BTreeSet::from_iter(headers.map(|(_, id, _)| id));
    decided_ids.extend(recorder.get_tables().iterate_carried_proposals());
    recorder.record_event(Event::ViewReset(reset_number))?;
    let payloads = requests.iter().map(|request| request.payload);
    if payloads
        .clone()
        .any(|payload| payload.starts_with(&[EARLIER_STATE_TAG]))
        && let Some(committee) = recorder.committee.clone()
    {
        for event in recorder.get_tables().list_operator_changes(&committee) {
            recorder.record_event(event)?;
        }
    }
    let mut carried_ids = BTreeSet::new();
    for payload in payloads.flat_map(ResetPayload::decode_exact) {
        for carried in payload.iter() {
            if carried
                .proposal_id
                .is_some_and(|id| decided_ids.contains(&id))
            {
                continue;
            }
            // A restriction that applies to nothing is decided too, or it could apply to a bank that is admitted later.
            carried_ids.extend(carried.proposal_id);
            if let Some(event) = recorder.get_tables().build_reset_event(*carried, rules) {
                recorder.record_event(event)?;
            }
        }
    }
    if rules.decides_carried_proposals {
        for proposal_id in carried_ids {
            recorder.record_event(Event::ProposalCarried(proposal_id))?;
        }
    }
    Ok(())
}
