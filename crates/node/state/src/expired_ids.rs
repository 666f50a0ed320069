//! Keeps execution's id index at the start of its retained history.

use std::sync::Arc;

use heronfield_ledger::Executor;
use heronfield_protocol::{IdImport, RulesVersion, StateSummary};
use heronfield_state_files::ids::{BuildError, IdIndex};

use crate::context::ExecutionContext;
use crate::internal::Message;
use crate::{StageId, StateAction};

/// How many steps the ids stage runs ahead of execution.
const LOOKAHEAD_SEGMENT_COUNT: u64 = 4;

/// The id index after the last executed block.
pub struct ExpiredIds {
    pub index: Arc<IdIndex>,
    /// The last `end_segment` that the ids stage was asked for.
    requested_end: u64,
}

impl ExpiredIds {
    /// Starts from the loaded state with `summary`.
    pub fn new(context: &ExecutionContext, summary: &StateSummary) -> Self {
        Self {
            index: context
                .store
                .ids
                .start_steps(summary.first_retained_index, summary.ids_root),
            requested_end: 0,
        }
    }

    /// Continues from the index of `import`, which the last block has accepted. Returns false until recovery has loaded it.
    pub fn import_index(&mut self, context: &ExecutionContext, import: IdImport) -> bool {
        let ids = &context.store.ids;
        let is_loaded = ids.find_index(import.end_segment, import.root).is_some();
        if is_loaded {
            let first_retained_index = import.end_segment * context.geometry.get_segment_size();
            self.index = ids.start_steps(first_retained_index, Some(import.root));
        }
        is_loaded
    }

    /// Follows the block that `executor` has executed under `rules`, whose records must be readable.
    pub fn follow_block(
        &mut self,
        context: &ExecutionContext,
        executor: &Executor,
        rules: RulesVersion,
        actions: &mut Vec<StateAction>,
    ) -> Result<(), BuildError> {
        let (ids, tables) = (&context.store.ids, executor.get_tables());
        let first_retained_index = tables.get_first_retained_index();
        let end_segment = ids.get_end_segment(first_retained_index);
        let awaits_import = self.index.get_root().is_none() && self.index.manifest.end_segment > 0;
        let is_indexed = rules.get_switches().indexes_expired_ids && !awaits_import;
        if end_segment != self.index.manifest.end_segment {
            self.index = match is_indexed {
                true => ids.build_index(&context.history, first_retained_index)?,
                false => ids.start_steps(first_retained_index, None),
            };
        }
        let sealed_count = context
            .geometry
            .get_segment_number(tables.get_record_count());
        let end_segment = sealed_count.min(end_segment + LOOKAHEAD_SEGMENT_COUNT);
        let is_expiry_near =
            executor.get_index().get_retained_bytes() > context.parameters.retention_bytes / 2;
        if is_indexed && is_expiry_near && self.requested_end < end_segment {
            self.requested_end = end_segment;
            actions.push(Message::IndexIds { end_segment }.address_to(StageId::Ids));
        }
        Ok(())
    }
}
