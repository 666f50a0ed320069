//! Removes the files that the id index has dropped, and re-reads the others to find damage.

use std::collections::VecDeque;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;
use std::time::Duration;

use heronfield_protocol::StateSummary;
use heronfield_state_files::directory::StateFile;
use heronfield_state_files::ids::{IdIndex, IdManifest, PAGE_BYTES, PartitionName};
use heronfield_state_files::pacer::Pacer;
use heronfield_storage::IoError;

use crate::context::RecoveryContext;

/// The pages that one step of scrubbing verifies, and the least that it is charged for.
const STEP_PAGE_COUNT: usize = 32;
/// A dropped file stays for this many steps, so that a transfer or a backup can finish reading its index. That
/// takes about 2 GB by default, however slow the reader is.
const GRACE_STEP_COUNT: u64 = 64;
/// Each removal lists the directory, so small segments share one.
const MIN_REMOVAL_INTERVAL: Duration = Duration::from_millis(250);

/// See the module documentation.
#[derive(Debug, Default)]
pub struct IdMaintenance {
    /// The index of the stored state.
    stored_index: Option<Arc<IdIndex>>,
    /// The stored indexes of the last [`GRACE_STEP_COUNT`] steps, but not the one that was loaded.
    recent_indexes: VecDeque<Arc<IdIndex>>,
    /// Each earlier stored index, with the time from which the files that it has dropped may go.
    removals: VecDeque<(Duration, Arc<IdIndex>)>,
    next_removal: Duration,
    /// The partition and the page to scrub next, or `None` for the manifest.
    cursor: Option<(PartitionName, usize)>,
    /// Later partitions wait for the next cycle, because they may be written faster than they are read.
    cycle_end: u64,
    pacer: Pacer,
}

impl IdMaintenance {
    /// Notes that the state with `summary` is now the stored one.
    pub fn set_stored_state(
        &mut self,
        context: &RecoveryContext,
        summary: &StateSummary,
        now: Duration,
    ) {
        let stored_root = self
            .stored_index
            .as_ref()
            .and_then(|index| index.get_root());
        let index = context.store.ids.find_certified_index(summary);
        let Some(index) = index.filter(|index| index.get_root() != stored_root) else {
            return;
        };
        let (end_segment, time) = (
            index.manifest.end_segment,
            now + context.config.removal_delay,
        );
        match self.stored_index.replace(Arc::clone(&index)) {
            // What the loaded index has dropped would otherwise outlive any number of short runs.
            None => self.removals.push_back((time, index)),
            Some(_) => self.recent_indexes.push_back(index),
        }
        let is_old =
            |index: &mut Arc<IdIndex>| index.manifest.end_segment + GRACE_STEP_COUNT <= end_segment;
        while let Some(index) = self.recent_indexes.pop_front_if(is_old) {
            self.removals.push_back((time, index));
        }
    }

    /// Returns when [`Self::advance_jobs`] must next run.
    pub fn get_deadline(&self, context: &RecoveryContext) -> Option<Duration> {
        let removal_time = self
            .removals
            .front()
            .map(|&(time, _)| time.max(self.next_removal));
        removal_time
            .into_iter()
            .chain(self.get_scrub_time(context))
            .min()
    }

    fn get_scrub_time(&self, context: &RecoveryContext) -> Option<Duration> {
        (self.stored_index.is_some() && context.config.scrub_bytes_per_second > 0)
            .then(|| self.pacer.get_next_start())
    }

    /// Does what is due, and returns a partition's file if it finds that damaged.
    pub fn advance_jobs(
        &mut self,
        context: &RecoveryContext,
        now: Duration,
    ) -> Result<Option<StateFile>, IoError> {
        self.remove_files(context, now)?;
        if self.get_scrub_time(context).is_none_or(|time| now < time) {
            return Ok(None);
        }
        self.pacer.charge_work(
            STEP_PAGE_COUNT * PAGE_BYTES,
            context.config.scrub_bytes_per_second,
            now,
        );
        match self.cursor {
            Some((name, page)) => Ok(self.scrub_pages(context, name, page)),
            None => self.scrub_manifest(context).map(|()| None),
        }
    }

    fn remove_files(&mut self, context: &RecoveryContext, now: Duration) -> Result<(), IoError> {
        let is_due = |&(time, _): &(Duration, _)| time.max(self.next_removal) <= now;
        let Some((_, index)) = self
            .removals
            .drain(..self.removals.partition_point(is_due))
            .next_back()
        else {
            return Ok(());
        };
        self.next_removal = now + MIN_REMOVAL_INTERVAL;
        context.store.ids.remove_earlier_files(&index.manifest)
    }

    /// Verifies the manifest, which memory can replace, and starts the next cycle.
    fn scrub_manifest(&mut self, context: &RecoveryContext) -> Result<(), IoError> {
        let (index, directory) = (
            self.stored_index.as_ref().expect("an index is stored"),
            &context.store.directory,
        );
        (self.cursor, self.cycle_end) = (
            Some((PartitionName { step: 0, level: 0 }, 0)),
            index.manifest.end_segment,
        );
        let root = index.get_root().expect("a stored index has a root");
        if IdManifest::read_file(directory, self.cycle_end, root)?.is_none() {
            tracing::error!("the manifest of the id index is damaged and will be rewritten");
            index.write_files(directory)?;
        }
        Ok(())
    }

    fn scrub_pages(
        &mut self,
        context: &RecoveryContext,
        name: PartitionName,
        page: usize,
    ) -> Option<StateFile> {
        let ids = &context.store.ids;
        self.cursor = None;
        let partition = ids
            .find_partition((Included(name), Unbounded))
            .filter(|partition| partition.reference.name.step < self.cycle_end)?;
        let reference = partition.reference;
        let start = if reference.name == name { page } else { 0 };
        let end = reference.get_page_count().min(start + STEP_PAGE_COUNT);
        let mut is_intact = partition.read_pages(start..end).is_ok();
        if is_intact && end < reference.get_page_count() {
            self.cursor = Some((reference.name, end));
        } else {
            is_intact = is_intact && partition.scrub_page_digests().is_ok();
            let next = ids.find_partition((Excluded(reference.name), Unbounded));
            self.cursor = next.map(|next| (next.reference.name, 0));
        }
        let is_needed = self
            .stored_index
            .as_ref()?
            .manifest
            .has_file(reference.get_file());
        (is_needed && !is_intact && partition.is_damaged()).then(|| reference.get_file())
    }
}
