//! What `ids_root` covers: the runs of the index, and the digests of their partitions.

use borsh::{BorshDeserialize, BorshSerialize};
use heronfield_protocol::{Digest, Timestamp, decode_value, encode_value};
use heronfield_storage::{AlignedBuffer, IoError};

use super::IdKey;
use crate::directory::{Directory, StateFile};
use crate::image::MAX_MANIFEST_BYTES;

/// A step writes at most one partition per level.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct PartitionName {
    /// The number of the segment whose expiry created the partition.
    pub step: u64,
    /// The level of its run.
    pub level: u8,
}

/// The certified description of a partition, which is never empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PartitionRef {
    /// Names its file.
    pub name: PartitionName,
    /// The number of its ids.
    pub entry_count: u32,
    pub(super) first_key: IdKey,
    pub(super) last_key: IdKey,
    /// The hash of its page digests.
    pub digest: Digest,
}

/// The ids of the `number`-th 4^`level` segments, each once, in `partitions` of ascending keys.
///
/// While four runs are merged, the merged one is incomplete and has the keys up to some value. The four
/// keep the partitions that have a higher key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Run<P> {
    pub level: u8,
    pub number: u64,
    /// The timestamp of the last record of its segments.
    pub last_timestamp: Timestamp,
    pub is_complete: bool,
    pub partitions: Vec<P>,
}

impl<P> Run<P> {
    /// Returns the number of the run of `level` that includes this one.
    pub fn get_ancestor_number(&self, level: u8) -> u64 {
        self.number >> (2 * (level - self.level))
    }

    pub fn map_partitions<Q>(&self, function: impl FnMut(&P) -> Q) -> Run<Q> {
        Run {
            level: self.level,
            number: self.number,
            last_timestamp: self.last_timestamp,
            is_complete: self.is_complete,
            partitions: self.partitions.iter().map(function).collect(),
        }
    }
}

/// The preimage of an `ids_root`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct IdManifest {
    /// The oldest segment whose ids are in the index.
    pub first_segment: u64,
    /// The oldest retained segment, which is also the next step.
    pub end_segment: u64,
    /// Oldest first, and a merged run before its sources.
    pub(super) runs: Vec<Run<PartitionRef>>,
}

impl IdManifest {
    /// Returns the bytes of the file, which peers also send.
    pub fn encode_manifest(&self) -> Vec<u8> {
        encode_value(self)
    }

    /// Returns the `ids_root`.
    pub fn compute_root(&self) -> Digest {
        hash_manifest(&self.encode_manifest())
    }

    /// Decodes `bytes` if they hash to `root`.
    pub fn decode_manifest(bytes: &[u8], root: Digest) -> Option<Self> {
        (hash_manifest(bytes) == root).then(|| decode_value(bytes).ok())?
    }

    /// Returns `None` if the file of `end_segment` is missing or does not hash to `root`.
    pub fn read_file(
        directory: &Directory,
        end_segment: u64,
        root: Digest,
    ) -> Result<Option<Self>, IoError> {
        let manifest = Self::read_unverified_file(directory, end_segment)?;
        Ok(manifest.filter(|manifest| manifest.compute_root() == root))
    }

    /// Returns the content of the file of `end_segment`, which may be damaged, if it decodes.
    pub fn read_unverified_file(
        directory: &Directory,
        end_segment: u64,
    ) -> Result<Option<Self>, IoError> {
        let (file, mut bytes) = (StateFile::IdManifest(end_segment), AlignedBuffer::default());
        directory.read_file(file, MAX_MANIFEST_BYTES as u64, &mut bytes)?;
        Ok(decode_value(&bytes).ok())
    }

    /// Replaces the file. Its directory entry is durable after [`Directory::sync_entries`].
    pub fn write_file(&self, directory: &Directory) -> Result<(), IoError> {
        let file = StateFile::IdManifest(self.end_segment);
        directory
            .replace_file(file, &self.encode_manifest())
            .map(drop)
    }

    /// Returns the partitions, newest run first. That is about the order in which later steps drop them.
    pub fn iterate_partitions(&self) -> impl Iterator<Item = &PartitionRef> {
        self.runs.iter().rev().flat_map(|run| &run.partitions)
    }

    /// Returns whether `file` is this manifest or one of its partitions.
    pub fn has_file(&self, file: StateFile) -> bool {
        let StateFile::IdPartition(name) = file else {
            return file == StateFile::IdManifest(self.end_segment);
        };
        let mut runs = self.runs.iter().filter(|run| run.level == name.level);
        runs.any(|run| {
            let partitions = &run.partitions;
            partitions
                .binary_search_by_key(&name, |partition| partition.name)
                .is_ok()
        })
    }

    /// Returns whether `file` is a file of an earlier index that neither this nor a later one needs.
    pub fn has_dropped_file(&self, file: StateFile) -> bool {
        match file {
            StateFile::IdManifest(end_segment) => end_segment < self.end_segment,
            StateFile::IdPartition(name) => name.step < self.end_segment && !self.has_file(file),
            _ => false,
        }
    }
}

fn hash_manifest(bytes: &[u8]) -> Digest {
    Digest::hash_bytes("heronfield/ids", bytes)
}
