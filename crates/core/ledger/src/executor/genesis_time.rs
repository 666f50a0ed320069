//! The earliest date of a write. An earlier one may have been paid by the network's predecessor.

use heronfield_protocol::{BankId, Event, Parameters, Timestamp};

use super::plan::BlockPlan;
use super::recorder::Recorder;
use crate::ApplyError;

/// Returns the lowest `created_at` that the block of `plan` accepts.
///
/// While requests are valid before `genesis_time`, one request lifetime before the calendar time
/// replaces it. Before the first write that is permanent, because the genesis file came from a fast
/// clock. Later it is not recorded, because the clocks of a bank and a quorum may have stepped back.
pub(super) fn resolve_genesis_time(
    recorder: &mut Recorder<'_>,
    plan: &BlockPlan<'_>,
    genesis_time: Timestamp,
    parameters: &Parameters,
) -> Result<Timestamp, ApplyError> {
    if !plan.context.rules.get_switches().checks_genesis_time {
        return Ok(Timestamp(0));
    }
    let genesis_time = recorder
        .get_tables()
        .find_bank(BankId::OPERATORS)
        .map(|(_, row)| row.corrected_genesis_time)
        .filter(|&time| time != 0)
        .map_or(genesis_time, Timestamp);
    let calendar_time = plan.context.calendar_time;
    let mut requests = plan.block.requests.iter();
    if calendar_time >= genesis_time || requests.all(|request| request.admission.is_err()) {
        return Ok(genesis_time);
    }
    let corrected_time = calendar_time.saturating_sub(parameters.get_max_request_lifetime());
    if recorder.get_tables().get_sequence() == 0 {
        recorder.record_event(Event::GenesisTimeCorrected(corrected_time))?;
    }
    Ok(corrected_time)
}
