//! Loads the id index of a committed `import-ids` while execution waits.
//!
//! The block names the index's root, so the replica needs no checkpoint: it takes each file from its own
//! directory or from any one peer.

use std::time::Duration;

use heronfield_protocol::Height;
use heronfield_storage::IoError;

use super::Resources;
use super::builder::IdLoad;
use crate::internal::{ImportRequest, Message};
use crate::{StageId, StateAction};

/// See the module documentation. It has [`Resources::downloads`] to itself.
pub struct ImportLoad {
    generation: u64,
    height: Height,
    id_load: IdLoad,
    /// The count of valid answers when the load last made progress, and that time.
    progress: Option<(u64, Duration)>,
    deadline: Duration,
}

impl ImportLoad {
    pub fn new(resources: &mut Resources, request: ImportRequest) -> Self {
        let import = request.import;
        Self {
            generation: request.generation,
            height: request.height,
            id_load: IdLoad::from_root(resources, import.end_segment, Some(import.root)),
            progress: None,
            deadline: Duration::ZERO,
        }
    }

    /// Returns when [`Self::advance_load`] must next run, apart from the downloads' deadline.
    pub fn get_deadline(&self) -> Duration {
        self.deadline
    }

    /// Does a bounded amount of work, and returns whether the load has ended.
    pub fn advance_load(
        &mut self,
        resources: &mut Resources,
        now: Duration,
        actions: &mut Vec<StateAction>,
    ) -> Result<bool, IoError> {
        let has_advanced = self.id_load.advance_load(resources, actions)?;
        if let Some(manifest) = self
            .id_load
            .manifest
            .as_ref()
            .filter(|_| self.id_load.is_complete)
        {
            let directory = &resources.context.store.directory;
            manifest.write_file(directory)?;
            directory.sync_entries()?;
            return Ok(true);
        }
        let answer_count = resources.downloads.valid_answer_count;
        self.progress
            .take_if(|&mut (count, _)| has_advanced || count != answer_count);
        let (_, time) = *self.progress.get_or_insert((answer_count, now));
        let timeout_at = time + resources.downloads.get_stall_timeout();
        self.deadline = if has_advanced { now } else { timeout_at };
        if now < timeout_at {
            return Ok(false);
        }
        // The peers may have merged the index since. Without a later checkpoint, the block is executed again.
        tracing::error!(
            "no peer supplies the imported id index; run `archive index-ids` with the proposal's first_segment"
        );
        resources.downloads.cancel_all();
        let (generation, height) = (self.generation, self.height);
        actions.push(Message::Diverged { generation, height }.address_to(StageId::Execution));
        Ok(true)
    }
}
