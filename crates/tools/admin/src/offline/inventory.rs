//! Which files of a stopped replica are intact, by their hashes.

mod split_state;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use heronfield_protocol::merkle::{compute_root, compute_subtree_root, hash_leaves};
use heronfield_protocol::record::{split_records, take_record};
use heronfield_protocol::{
    Checkpoint, Committee, Compact, Digest, Genesis, ImageRef, Record, StableCertificate,
    StateSummary,
};
use heronfield_state_files::certified::{
    ClaimedState, get_withdrawn_checkpoint_path, read_certificate_file, read_certified_state,
    read_segment_roots, read_unverified_roots,
};
use heronfield_state_files::directory::{Directory, StateFile};
use heronfield_state_files::history::{Geometry, Segment, SegmentTarget};
use heronfield_state_files::image::ImageLayout;
use heronfield_storage::{AlignedBuffer, FileSystem, IoError};
use rayon::iter::{IntoParallelIterator, ParallelIterator};

pub use self::split_state::SplitState;
use super::OfflineError;
use super::ids::IdInventory;
use super::verification::has_intact_image;

/// Bounds the hashes of single records in an inventory: nine segments of the default size, 75 MB.
const MAX_HASHED_RECORD_COUNT: u64 = 9 << 18;

/// The contents of a state directory, by their hashes.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct StateInventory {
    /// The checkpoint file if it is intact, or else the withdrawn one: its reset may have been abandoned.
    claim: Option<ClaimedState>,
    /// Whether `claim` is not from the file that a start loads. Only the replica itself needs this.
    #[borsh(skip)]
    lacks_checkpoint_file: bool,
    /// The roots of its sealed segments, or none if `segment-roots` is damaged.
    certified_roots: Vec<Digest>,
    /// The rest of `segment-roots`. Another replica's certificate may cover it.
    unverified_roots: Vec<Digest>,
    /// The hash of each record in the segments after `certified_roots`. This or another replica's
    /// certificate may end at any of them.
    record_hashes: BTreeMap<u64, Vec<Digest>>,
    /// The root of each full segment's file. That of a damaged file matches no certificate.
    file_roots: BTreeMap<u64, Digest>,
    /// The images whose chunks all match their manifest.
    images: BTreeSet<ImageRef>,
    ids: IdInventory,
}

impl StateInventory {
    /// Hashes every segment, image and id index in `state_path`.
    pub fn read_directory(
        file_system: &Arc<dyn FileSystem>,
        genesis: &Genesis,
        committee: &Committee,
        state_path: &Path,
    ) -> Result<Self, OfflineError> {
        let directory = Directory::new(Arc::clone(file_system), state_path);
        let geometry = Geometry::new(&genesis.parameters);
        let mut inventory = Self::default();
        let opening = genesis.build_checkpoint(committee);
        let mut state = read_certified_state(&directory, committee, &opening)?;
        if state.is_none() {
            inventory.lacks_checkpoint_file = true;
            let path = get_withdrawn_checkpoint_path(state_path);
            state = read_certificate_file(&directory, &path, committee, &opening)?;
        }
        if let Some(state) = state {
            let sealed_count = geometry.get_segment_number(state.summary.record_count);
            inventory.certified_roots =
                read_segment_roots(&directory, sealed_count, state.summary.sealed_root)?
                    .unwrap_or_default();
            inventory.claim = Some(state.to_claim());
        }
        let stored_roots = read_unverified_roots(&directory, u64::MAX)?.into_iter();
        inventory.unverified_roots = stored_roots.skip(inventory.certified_roots.len()).collect();
        let files = match directory.list_files() {
            Err(error) if error.is_not_found() => Vec::new(),
            result => result?,
        };
        for &file in &files {
            if let StateFile::Image(record_count) = file
                && let Some(handle) = directory.open_file(file)?
                && let Some(layout) = ImageLayout::read_file(&*handle, geometry)
                && layout.image.record_count == record_count
                && has_intact_image(&directory, geometry, layout.image)?
            {
                inventory.images.insert(layout.image);
            }
        }
        inventory.ids = IdInventory::read_files(&directory, &files)?;
        let numbers = Vec::from_iter(files.into_iter().filter_map(|file| match file {
            StateFile::Segment(number) => Some(number),
            _ => None,
        }));
        for number in inventory.select_uncertified_segments(geometry, &numbers) {
            let mut bytes =
                &read_unverified_file(&directory, geometry, StateFile::Segment(number))?.bytes[..];
            let records = std::iter::from_fn(|| take_record(&mut bytes).ok());
            hash_leaves(records, inventory.record_hashes.entry(number).or_default());
        }
        let hash_segment = |number| {
            read_unverified_file(&directory, geometry, StateFile::Segment(number))
                .map(|Segment { index, .. }| {
                    index.is_sealed().then(|| (number, index.compute_root()))
                })
                .transpose()
        };
        inventory.file_roots = numbers
            .into_par_iter()
            .filter_map(hash_segment)
            .collect::<Result<_, _>>()?;
        Ok(inventory)
    }

    /// Returns the sequence of the last write in the state of the checkpoint file, which must be loadable.
    pub fn read_last_sequence(
        &self,
        file_system: &Arc<dyn FileSystem>,
        genesis: &Genesis,
        state_path: &Path,
    ) -> Result<Option<u64>, OfflineError> {
        let record_count = self.claim.as_ref().map(|claim| claim.summary.record_count);
        let Some(last_index) = record_count.and_then(|count| count.checked_sub(1)) else {
            return Ok(record_count);
        };
        let directory = Directory::new(Arc::clone(file_system), state_path);
        let geometry = Geometry::new(&genesis.parameters);
        let file = StateFile::Segment(geometry.get_segment_number(last_index));
        let segment = read_unverified_file(&directory, geometry, file)?;
        let offset = geometry.get_record_offset(last_index) as usize;
        let encoded = split_records(&segment.bytes).flatten().nth(offset);
        Ok(encoded.and_then(|encoded| Some(Record::decode_exact(encoded).ok()?.sequence)))
    }

    /// Returns the number of the segment in which the records after the checkpoint file begin.
    pub fn get_open_segment_number(&self) -> u64 {
        self.certified_roots.len() as u64
    }

    /// Returns the greatest `max_count` results of `select` for the records in `path`, a state directory or an archive,
    /// from segment `first_number` on, whether or not a certificate covers them.
    pub fn select_records<T: Ord + Send>(
        file_system: &Arc<dyn FileSystem>,
        genesis: &Genesis,
        path: &Path,
        first_number: u64,
        max_count: usize,
        select: fn(Record<'_>) -> Option<T>,
    ) -> Result<Vec<T>, OfflineError> {
        let directory = Directory::new(Arc::clone(file_system), path);
        let geometry = Geometry::new(&genesis.parameters);
        let mut files = match directory.list_files() {
            Err(error) if error.is_not_found() => Vec::new(),
            result => result?,
        };
        files.retain(|&file| {
            matches!(file, StateFile::Segment(number) | StateFile::PartialSegment(number) if number >= first_number)
        });
        let select_in_segment = |file| {
            let segment = read_unverified_file(&directory, geometry, file)?;
            let records = split_records(&segment.bytes)
                .flatten()
                .flat_map(Record::decode_exact);
            Ok(Vec::from_iter(records.filter_map(select)))
        };
        files.into_par_iter().map(select_in_segment).try_reduce(
            Vec::new,
            |mut values, other_values| {
                values.extend(other_values);
                values.sort_by(|first, second| second.cmp(first));
                values.truncate(max_count);
                Ok(values)
            },
        )
    }

    /// Returns those of the ascending segment `numbers` that have no certified root. If they are too
    /// many, it keeps the closest to where a checkpoint is likely to end: at the replica's own, at the
    /// end of `segment-roots`, or in the last file.
    fn select_uncertified_segments(&self, geometry: Geometry, numbers: &[u64]) -> Vec<u64> {
        let likely_numbers = [
            self.claim
                .as_ref()
                .map(|claim| geometry.get_segment_number(claim.summary.record_count)),
            Some((self.certified_roots.len() + self.unverified_roots.len()) as u64),
            numbers.last().copied(),
        ];
        let mut numbers = numbers.to_vec();
        numbers.retain(|&number| number >= self.certified_roots.len() as u64);
        numbers.sort_by_key(|number| {
            likely_numbers
                .iter()
                .flatten()
                .map(|likely| likely.abs_diff(*number))
                .min()
        });
        let max_count = (MAX_HASHED_RECORD_COUNT / geometry.get_segment_size()) as usize;
        numbers.truncate(max_count.max(likely_numbers.len()));
        numbers
    }

    /// Returns the certificate in the checkpoint file, even if files of its state are damaged.
    pub fn get_certificate(&self) -> Option<&StableCertificate> {
        self.claim.as_ref()?.certificate.as_ref()
    }

    /// Returns whether the checkpoint file names the state with `state_root`, and that ends its epoch.
    pub fn has_sealed_state(&self, state_root: Digest) -> bool {
        self.claim.as_ref().is_some_and(|claim| {
            claim.summary.seal.is_some() && claim.summary.compute_root() == state_root
        })
    }

    /// Returns the stored checkpoint if the replica can load it without a peer, `None` if its state is
    /// intact but withdrawn, and otherwise the name of a file that is missing or damaged.
    pub fn find_loadable_checkpoint(
        &self,
        genesis: &Genesis,
        committee: &Committee,
    ) -> Result<Option<Checkpoint>, String> {
        let claim = self
            .claim
            .as_ref()
            .ok_or_else(|| StateFile::Checkpoint.get_name())?;
        let (geometry, summary) = (Geometry::new(&genesis.parameters), &claim.summary);
        let roots = &self.certified_roots;
        let missing_file = if are_sealed_roots(geometry, summary, roots) {
            find_missing_file(geometry, summary, roots, &[self])
                .or_else(|| IdInventory::assemble_index(geometry, summary, &[&self.ids]).err())
        } else {
            Some(StateFile::SegmentRoots)
        };
        match (missing_file, &claim.certificate) {
            (Some(file), _) => Err(file.get_name()),
            (None, _) if self.lacks_checkpoint_file => Ok(None),
            (None, Some(certificate)) => Ok(Some(certificate.statement)),
            (None, None) => Ok(Some(genesis.build_checkpoint(committee))),
        }
    }

    /// Returns whether the directory has the records of `target`, the open segment of some state.
    /// Records beyond it are taken as proof of it if one of `inventories` has their certified root.
    fn covers_open_segment(
        &self,
        geometry: Geometry,
        target: SegmentTarget,
        inventories: &[&Self],
    ) -> bool {
        let is_certified = |root| {
            inventories
                .iter()
                .any(|other| other.certified_roots.get(target.number as usize) == Some(root))
        };
        let hashes = self
            .record_hashes
            .get(&target.number)
            .and_then(|hashes| hashes.get(..target.record_count as usize));
        hashes.is_some_and(|hashes| {
            compute_subtree_root(hashes, geometry.segment_height) == target.root
        }) || self
            .file_roots
            .get(&target.number)
            .is_some_and(is_certified)
    }
}

/// Returns the records that parse in the segment `file`.
fn read_unverified_file(
    directory: &Directory,
    geometry: Geometry,
    file: StateFile,
) -> Result<Segment, IoError> {
    let target = SegmentTarget {
        number: 0,
        record_count: geometry.get_segment_size(),
        root: Digest::default(),
    };
    let mut bytes = AlignedBuffer::default();
    directory.read_file(file, target.get_max_length(), &mut bytes)?;
    Ok(Segment::scan_bytes(geometry, target, bytes))
}

pub(super) fn build_open_target(geometry: Geometry, summary: &StateSummary) -> SegmentTarget {
    SegmentTarget {
        number: geometry.get_segment_number(summary.record_count),
        record_count: geometry.get_record_offset(summary.record_count),
        root: summary.open_root,
    }
}

/// Returns the numbers of the segments in the state with `summary`.
pub(super) fn list_stored_segments(geometry: Geometry, summary: &StateSummary) -> Range<u64> {
    geometry.get_segment_number(summary.get_first_stored_index())
        ..summary.record_count.div_ceil(geometry.get_segment_size())
}

fn are_sealed_roots(geometry: Geometry, summary: &StateSummary, roots: &[Digest]) -> bool {
    roots.len() as u64 == geometry.get_segment_number(summary.record_count)
        && compute_root(roots) == summary.sealed_root
}

/// Returns a file that the state with `summary` needs and that none of `inventories` has.
fn find_missing_file(
    geometry: Geometry,
    summary: &StateSummary,
    sealed_roots: &[Digest],
    inventories: &[&StateInventory],
) -> Option<StateFile> {
    let has_image = |image| {
        inventories
            .iter()
            .any(|inventory| inventory.images.contains(image))
    };
    if !summary.images.iter().any(has_image) {
        return Some(StateFile::Image(summary.images[0].record_count));
    }
    let open_target = build_open_target(geometry, summary);
    let has_segment = |number: u64| {
        inventories
            .iter()
            .any(|inventory| match sealed_roots.get(number as usize) {
                Some(root) => inventory.file_roots.get(&number) == Some(root),
                None => inventory.covers_open_segment(geometry, open_target, inventories),
            })
    };
    list_stored_segments(geometry, summary)
        .find(|&number| !has_segment(number))
        .map(StateFile::Segment)
}
