//! Keeps an `ok` to `CheckTime`, and so a look-up's `not_found`, true when calendar time steps back.
//!
//! Such a step makes expired requests valid again. They cannot be told from new ones by `expires_at`,
//! so the ledger counts the steps, and a new request states the count.

use heronfield_protocol::{
    ConfirmedTime, Detail, Event, Operation, Outcome, ResultCode, Timestamp,
};

use super::Runner;
use crate::ApplyError;
use crate::executor::decoded_block::RequestPlan;

impl Runner<'_, '_> {
    /// Counts a step if the block's calendar time is before the last confirmed time.
    pub(super) fn record_backward_step(&mut self) -> Result<(), ApplyError> {
        let confirmed = self.recorder.get_tables().get_confirmed_time();
        if self.context.calendar_time < confirmed.last_time {
            self.recorder
                .record_event(Event::ConfirmedTimeChanged(ConfirmedTime {
                    step_count: confirmed.step_count.wrapping_add(1),
                    last_time: Timestamp(0),
                    ..confirmed
                }))?;
        }
        Ok(())
    }

    /// Records that a `CheckTime` with `time` succeeds, if it does. A block adds at most one such record.
    pub(super) fn record_confirmation(&mut self, time: Timestamp) -> Result<(), ApplyError> {
        let confirmed = self.recorder.get_tables().get_confirmed_time();
        let calendar_time = self.context.calendar_time;
        if self.context.rules.get_switches().records_confirmed_time
            && confirmed.last_time < time
            && time <= calendar_time
        {
            self.recorder
                .record_event(Event::ConfirmedTimeChanged(ConfirmedTime {
                    last_time: calendar_time,
                    max_time: calendar_time.max(confirmed.max_time),
                    ..confirmed
                }))?;
        }
        Ok(())
    }

    /// Fails if `request` has a write and may have expired before a confirmed time.
    #[inline]
    pub(super) fn check_step_count(&self, request: &RequestPlan<'_>) -> Result<(), Outcome> {
        let confirmed = self.recorder.get_tables().get_confirmed_time();
        let header = request.content.header;
        let mut operations = self.operations[request.operation_indexes.clone()].iter();
        if header.expires_at < confirmed.max_time
            && header.get_step_count() != confirmed.step_count
            && operations.any(|operation| matches!(operation, Operation::Write(_)))
        {
            return Err(Outcome {
                detail: Detail::StepCount(confirmed.step_count),
                ..Outcome::new(ResultCode::ClockStepped, 0)
            });
        }
        Ok(())
    }
}
