//! The time between an upgrade and the import of the ids that expired under earlier rules.
//!
//! Only the archives have those ids, and archives differ between replicas. So the operators build an id index
//! from theirs, and enact its root. Until then the ledger refuses each id that may be in it, and no segment expires,
//! so that the imported index ends where the retained history begins.

use heronfield_protocol::{
    BankId, BlockContext, Command, GovernanceAction, IdImport, OperationId, ResultCode, Timestamp,
    WriteEvent,
};

use super::{Executor, HistoryReader};
use crate::tables::rows::BankRow;

/// What a state knows about the expired records that no id index covers.
#[derive(Clone, Copy)]
pub(super) struct PendingImport {
    /// The oldest retained segment.
    pub end_segment: u64,
    /// A UUIDv7 with a later time was generated after those records, with a margin for the bank's clock.
    max_id_time: Timestamp,
}

impl PendingImport {
    /// Returns `None` unless the block with `context` awaits an import.
    pub fn find_import(
        executor: &Executor,
        context: BlockContext,
        reader: &impl HistoryReader,
    ) -> Option<Self> {
        let (parameters, tables) = (&executor.parameters, &executor.tables);
        let first_retained_index = tables.get_first_retained_index();
        if !context.rules.get_switches().indexes_expired_ids
            || first_retained_index == 0
            || reader.get_first_id_index().is_some()
        {
            return None;
        }
        let oldest = executor.index.get_finished_summaries().get_oldest_segment();
        let max_timestamp = oldest.map_or(context.timestamp, |segment| segment.last_timestamp);
        Some(Self {
            end_segment: first_retained_index / parameters.segment_record_count,
            max_id_time: Timestamp(
                max_timestamp
                    .0
                    .saturating_add(parameters.min_retention_us / 2),
            ),
        })
    }

    /// Returns whether `bank` may have used `id` in one of those records. A UUIDv7 whose time is after
    /// `request_expires_at` was not generated from a clock.
    pub fn may_include(
        self,
        bank: &BankRow,
        id: OperationId,
        request_expires_at: Timestamp,
    ) -> bool {
        // A proposal's date is signed, so the horizon stops it.
        bank.bank_id != BankId::OPERATORS.0
            && bank.is_within_horizon(Timestamp(0))
            && id
                .get_created_at()
                .is_none_or(|time| time <= self.max_id_time || time > request_expires_at)
    }
}

/// Returns the import that `write` has enacted.
pub(super) fn to_id_import(write: &WriteEvent<'_>) -> Option<IdImport> {
    match (write.result, &write.command) {
        (ResultCode::Ok, Command::Govern(governance)) => match governance.action {
            GovernanceAction::ImportIds(import) => Some(import),
            _ => None,
        },
        _ => None,
    }
}
