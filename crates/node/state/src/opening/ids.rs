//! Builds the id index of a prefill that exceeds the retention, as execution would have.

use std::sync::Arc;

use heronfield_protocol::{Digest, Parameters};
use heronfield_state_files::directory::Directory;
use heronfield_state_files::history::HistoryStore;
use heronfield_state_files::ids::{BuildError, IdGeometry, IdIndex, IdStore};
use heronfield_storage::IoError;

pub struct OpeningIds {
    store: IdStore,
    index: Arc<IdIndex>,
    directory: Directory,
}

impl OpeningIds {
    pub fn new(parameters: &Parameters, directory: Directory) -> Self {
        let store = IdStore::new(IdGeometry::new(parameters), directory.clone());
        Self {
            index: store.start_steps(0, None),
            store,
            directory,
        }
    }

    /// Returns the number of the first segment that is not indexed.
    pub fn get_end_segment(&self) -> u64 {
        self.index.manifest.end_segment
    }

    /// Adds the segments of `history` before `first_retained_index`, and removes the files that this drops.
    pub fn add_segments(
        &mut self,
        history: &HistoryStore,
        first_retained_index: u64,
    ) -> Result<(), BuildError> {
        if self.store.get_end_segment(first_retained_index) > self.get_end_segment() {
            self.index = self.store.build_index(history, first_retained_index)?;
            self.store.remove_earlier_files(&self.index.manifest)?;
        }
        Ok(())
    }

    /// Makes the index durable, and returns its root.
    pub fn write_files(&self) -> Result<Option<Digest>, IoError> {
        if self.index.get_root().is_some() {
            self.index.write_files(&self.directory)?;
        }
        Ok(self.index.get_root())
    }
}
