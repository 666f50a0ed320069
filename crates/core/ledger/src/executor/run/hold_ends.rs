//! Finds how a hold ended: in the tables, in the records of this block, or in the retained history.

use heronfield_protocol::{
    BankId, Compact, Detail, EndedHold, Event, OperationId, Outcome, Record, ReleaseReason,
    ResultCode, Timestamp,
};

use super::Runner;
use crate::executor::decide::Sender;
use crate::executor::decoded_block::Step;

impl Runner<'_, '_> {
    pub(super) fn look_up_hold(
        &self,
        sender: Sender<'_>,
        hold_id: OperationId,
        operation_index: usize,
    ) -> Outcome {
        let decider = self.build_decider(sender);
        let bank = decider.tables.get_bank(sender.bank_index);
        let (result, detail) =
            if let Ok(hold) = decider.find_open_hold(sender.header.bank_id, hold_id) {
                (ResultCode::Ok, Detail::Hold(Box::new(hold)))
            } else if !decider.rules.reports_hold_ends {
                (ResultCode::UnknownHold, Detail::None)
            } else if let Some(end) = self.find_hold_end(sender, hold_id, operation_index) {
                (end.reason.to_result(), Detail::EndedHold(Box::new(end)))
            } else if matches!(self.steps[operation_index], Step::Throttled) {
                (ResultCode::Throttled, Detail::None)
            } else if bank.is_within_horizon(Timestamp(0)) {
                // The time in a UUIDv7 proves nothing, because the hold may have had an earlier `created_at`.
                (ResultCode::TooOld, Detail::None)
            } else {
                (ResultCode::UnknownHold, Detail::None)
            };
        Outcome {
            detail,
            ..self.build_outcome(result)
        }
    }

    /// Returns the newest end of the sender's hold `hold_id`, which must not be open.
    pub(super) fn find_hold_end(
        &self,
        sender: Sender<'_>,
        hold_id: OperationId,
        operation_index: usize,
    ) -> Option<EndedHold> {
        let (tables, bank_id) = (self.recorder.get_tables(), sender.header.bank_id);
        if let Some(hold) = tables.find_hold(bank_id, hold_id) {
            return Some(EndedHold {
                hold,
                reason: ReleaseReason::Expired,
                ended_at: hold.expires_at,
                record_index: None,
            });
        }
        let match_record = |record_index, record: Record<'_>| match record.event {
            Event::HoldReleased { hold, reason }
                if (hold.bank_id, hold.hold_id) == (bank_id, hold_id) =>
            {
                Some(EndedHold {
                    hold: *hold,
                    reason,
                    ended_at: record.timestamp.min(hold.expires_at),
                    record_index: Some(record_index),
                })
            }
            _ => None,
        };
        self.find_end_record(bank_id, hold_id, operation_index, match_record)
    }

    /// Returns the newest end record of a write that `match_record` accepts, from this block or the plan.
    pub(super) fn find_end_record<T>(
        &self,
        bank_id: BankId,
        id: OperationId,
        operation_index: usize,
        match_record: impl Fn(u64, Record<'_>) -> Option<T>,
    ) -> Option<T> {
        let records = &*self.recorder.records;
        let block_indexes =
            records.first_record_index..self.recorder.get_tables().get_record_count();
        self.recorder
            .index
            .list_end_candidates(bank_id, id, block_indexes)
            .into_iter()
            .find_map(|index| match_record(index, records.get_record(index)))
            .or_else(|| {
                let &(record_index, offset) = self.found_ends.get(&operation_index)?;
                let record = Record::decode_from(&mut &self.found_records[offset..]);
                match_record(record_index, record.expect("the plan confirmed the record"))
            })
    }
}
