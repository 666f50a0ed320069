//! The index after one step, and the search for an id in it.

use std::collections::BTreeMap;
use std::sync::Arc;

use heronfield_prefetch::{PREFETCH_BURST_SIZE, prefetch_line};
use heronfield_protocol::Digest;

use super::manifest::Run;
use super::{BuildError, IdGeometry, IdKey, IdManifest, Partition, PartitionError, PartitionRef};
use crate::directory::Directory;

/// An immutable index. Successive ones share their partitions.
#[derive(Debug)]
pub struct IdIndex {
    /// The description of `runs`.
    pub manifest: IdManifest,
    pub(super) geometry: IdGeometry,
    pub(super) runs: Vec<Run<Arc<Partition>>>,
    root: Option<Digest>,
    /// One per run that has an entry, oldest first.
    searches: Vec<RunSearch>,
}

/// Finds the partition of a key in one run.
#[derive(Debug)]
struct RunSearch {
    run_index: usize,
    first_key: IdKey,
    last_keys: Box<[IdKey]>,
    /// The mean difference between the prefixes of the first keys of two adjacent partitions.
    prefix_width: u64,
}

impl RunSearch {
    /// Returns `None` if `run` has no entry.
    fn new(run_index: usize, run: &Run<Arc<Partition>>) -> Option<Self> {
        let (first, last) = (run.partitions.first()?, run.partitions.last()?);
        let [start, end] = [first, last].map(|partition| partition.reference.first_key);
        let width =
            (end.get_prefix() - start.get_prefix()).checked_div(run.partitions.len() as u64 - 1);
        let references = run.partitions.iter().map(|partition| &partition.reference);
        Some(Self {
            run_index,
            first_key: start,
            last_keys: references.map(|reference| reference.last_key).collect(),
            prefix_width: width.unwrap_or(u64::MAX).max(1),
        })
    }

    /// Partitions are cut by count, so uniform keys need no binary search, and chosen ones cost only that.
    #[inline]
    fn find_partition_index(&self, key: IdKey) -> Option<usize> {
        let last_index = self.last_keys.len() - 1;
        if key < self.first_key || key > self.last_keys[last_index] {
            return None;
        }
        let offset = key.get_prefix() - self.first_key.get_prefix();
        let guess = last_index.min((offset / self.prefix_width) as usize);
        if key <= self.last_keys[guess] && (guess == 0 || self.last_keys[guess - 1] < key) {
            return Some(guess);
        }
        Some(self.last_keys.partition_point(|&last_key| last_key < key))
    }
}

impl IdIndex {
    /// Returns the index of a state from which no segment has expired under rules that index ids.
    pub fn new_empty(geometry: IdGeometry, end_segment: u64) -> Self {
        Self {
            root: None,
            ..Self::from_no_segment(geometry, end_segment)
        }
    }

    /// Returns the index with which an import starts at `first_segment`. Unlike an empty one, it has a root.
    pub fn from_no_segment(geometry: IdGeometry, first_segment: u64) -> Self {
        Self::from_runs(geometry, first_segment, first_segment, Vec::new())
    }

    /// Opens the partitions of `manifest` in `directory`.
    pub fn open_files(
        geometry: IdGeometry,
        directory: &Directory,
        manifest: &IdManifest,
    ) -> Result<Self, BuildError> {
        let mut partitions = BTreeMap::new();
        for &reference in manifest.iterate_partitions() {
            let partition = Partition::open_file(directory, reference)?;
            let partition = partition.ok_or(BuildError::Damaged(reference.get_file()))?;
            partitions.insert(reference.name, Arc::new(partition));
        }
        Ok(Self::from_manifest(geometry, manifest, |reference| {
            Arc::clone(&partitions[&reference.name])
        }))
    }

    pub(super) fn from_manifest(
        geometry: IdGeometry,
        manifest: &IdManifest,
        get_partition: impl Fn(&PartitionRef) -> Arc<Partition>,
    ) -> Self {
        let runs = manifest
            .runs
            .iter()
            .map(|run| run.map_partitions(&get_partition));
        Self::from_runs(
            geometry,
            manifest.first_segment,
            manifest.end_segment,
            runs.collect(),
        )
    }

    pub(super) fn from_runs(
        geometry: IdGeometry,
        first_segment: u64,
        end_segment: u64,
        runs: Vec<Run<Arc<Partition>>>,
    ) -> Self {
        let describe_run = |run: &Run<Arc<Partition>>| run.map_partitions(|part| part.reference);
        let manifest = IdManifest {
            first_segment,
            end_segment,
            runs: runs.iter().map(describe_run).collect(),
        };
        let searches = runs.iter().enumerate();
        Self {
            root: Some(manifest.compute_root()),
            searches: searches
                .filter_map(|(index, run)| RunSearch::new(index, run))
                .collect(),
            manifest,
            geometry,
            runs,
        }
    }

    /// Returns the summary's `ids_root`, which is absent before the first step or an import.
    pub fn get_root(&self) -> Option<Digest> {
        self.root
    }

    /// Returns the index of the oldest record whose id is in this index or retained.
    pub fn get_first_record_index(&self) -> u64 {
        self.manifest.first_segment * self.geometry.segment_record_count
    }

    /// Returns the partitions of every run.
    pub fn iterate_partitions(&self) -> impl Iterator<Item = &Arc<Partition>> {
        self.runs.iter().flat_map(|run| &run.partitions)
    }

    #[inline]
    fn find_partition(&self, search: &RunSearch, key: IdKey) -> Option<&Partition> {
        let index = search.find_partition_index(key)?;
        Some(&self.runs[search.run_index].partitions[index])
    }

    /// Returns the ascending indexes of those of `keys` that may have an entry. It reads no file.
    pub fn filter_keys(&self, keys: &[IdKey]) -> Vec<usize> {
        let mut may_be_present = vec![false; keys.len()];
        for search in &self.searches {
            let results = may_be_present.chunks_mut(PREFETCH_BURST_SIZE);
            for (burst, results) in keys.chunks(PREFETCH_BURST_SIZE).zip(results) {
                let mut blocks = [None; PREFETCH_BURST_SIZE];
                for (&key, block) in burst.iter().zip(&mut blocks) {
                    let partition = self.find_partition(search, key);
                    *block = partition.map(|partition| partition.filter.get_block(key));
                }
                blocks.into_iter().flatten().for_each(prefetch_line);
                for ((&key, block), result) in burst.iter().zip(blocks).zip(results) {
                    *result |= block.is_some_and(|block| block.may_contain(key));
                }
            }
        }
        Vec::from_iter((0..keys.len()).filter(|&index| may_be_present[index]))
    }

    /// Returns the index of the oldest record with `key`. It reads one page per filter that passes the key.
    pub fn find_record_index(&self, key: IdKey) -> Result<Option<u64>, PartitionError> {
        let partitions = self
            .searches
            .iter()
            .filter_map(|search| self.find_partition(search, key));
        partitions.for_each(|partition| prefetch_line(partition.filter.get_block(key)));
        for search in &self.searches {
            if let Some(partition) = self.find_partition(search, key)
                && partition.reference.first_key <= key
                && partition.filter.get_block(key).may_contain(key)
                && let Some(entry) = partition.find_entry(key)?
            {
                let span_number =
                    self.runs[search.run_index].get_ancestor_number(self.geometry.top_level);
                let span_start = span_number * self.geometry.get_span_record_count();
                return Ok(Some(span_start + u64::from(entry.get_offset())));
            }
        }
        Ok(None)
    }
}
