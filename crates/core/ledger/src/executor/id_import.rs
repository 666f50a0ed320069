//! The time between an upgrade and the import of the ids that expired under earlier rules.
//!
//! Only the archives have those ids, and archives differ between replicas. So the operators build an id index
//! from theirs, and enact its root. Until then a bank with expired writes can use no new id, and no segment expires,
//! so that the imported index ends where the retained history begins. Not even a new UUIDv7 is exempt: its generator
//! may have been ahead of the time of its first use.

use heronfield_protocol::{
    BankId, BlockContext, Command, GovernanceAction, IdImport, ResultCode, Timestamp, WriteEvent,
};

use super::{Executor, HistoryReader};
use crate::tables::rows::BankRow;

/// What a state knows about the expired records that no id index covers.
#[derive(Clone, Copy)]
pub(super) struct PendingImport {
    /// The oldest retained segment.
    pub end_segment: u64,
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
        Some(Self {
            end_segment: first_retained_index / parameters.segment_record_count,
        })
    }

    /// Returns whether those records may have ids of `bank`. A proposal's date is signed, so the horizon stops it.
    pub fn may_include(bank: &BankRow) -> bool {
        bank.bank_id != BankId::OPERATORS.0 && bank.is_within_horizon(Timestamp(0))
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
