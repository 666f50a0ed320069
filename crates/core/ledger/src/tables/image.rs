//! Images of the tables: a manifest and a list of chunks.
//!
//! A chunk is the rows under one Merkle node, `chunk_height` levels above the leaves; a table that
//! is smaller than that is one chunk. Chunks are numbered through the tables in order. The manifest
//! lists those nodes, so it hashes to the root of the tables, each chunk is verified on its own, and
//! two images share every chunk whose digest is equal.

use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use heronfield_protocol::Digest;
use heronfield_protocol::merkle::{self, FAN_OUT};

use super::lookups::Lookups;
use super::row_memory::{LEAF_BYTES, MemoryPart, MemorySnapshot};
use super::table::RawTable;
use super::{BASE_TABLE_COUNT, Counters, TABLE_COUNT, Tables, count_encoded_tables, hash_roots};
use crate::HashSeed;

/// The largest `chunk_height`, which gives chunks of 1 MiB. Each step down divides the size by 4.
pub const MAX_CHUNK_HEIGHT: u8 = 6;

/// Why a manifest or a chunk is not part of the expected image.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ImageError {
    /// The manifest is inconsistent or hashes to another root.
    #[error("the image manifest does not hash to the root {0}")]
    Manifest(Digest),
    /// The chunk has the wrong index, size or content.
    #[error("image chunk {0} does not match the manifest")]
    Chunk(usize),
    /// The chunk has not been added.
    #[error("image chunk {0} is missing")]
    MissingChunk(usize),
    /// The image matches its root, but no execution produces such a row.
    #[error("row {1} of the {0} table is invalid")]
    Row(&'static str, u32),
}

/// The description of an image. Trust it only after [`Self::verify_root`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ImageManifest {
    counters: Counters,
    chunk_height: u8,
    table_byte_counts: [u64; TABLE_COUNT],
    chunk_digests: Vec<Digest>,
}

/// The fields in order. The high four bits of `chunk_height` count the encoded tables beyond the base ones.
impl BorshSerialize for ImageManifest {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let table_count = count_encoded_tables(self.table_byte_counts);
        let added_count = (table_count - BASE_TABLE_COUNT) as u8;
        (self.counters, added_count << 4 | self.chunk_height).serialize(writer)?;
        for byte_count in &self.table_byte_counts[..table_count] {
            byte_count.serialize(writer)?;
        }
        self.chunk_digests.serialize(writer)
    }
}

impl BorshDeserialize for ImageManifest {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (counters, packed_byte) = <(Counters, u8)>::deserialize_reader(reader)?;
        let table_count = BASE_TABLE_COUNT + usize::from(packed_byte >> 4);
        let mut table_byte_counts = [0; TABLE_COUNT];
        for byte_count in table_byte_counts.iter_mut().take(table_count) {
            *byte_count = u64::deserialize_reader(reader)?;
        }
        if table_count != count_encoded_tables(table_byte_counts) {
            return Err(io::Error::other(format!(
                "invalid table_count {table_count}"
            )));
        }
        Ok(Self {
            counters,
            chunk_height: packed_byte & 0xF,
            table_byte_counts,
            chunk_digests: Vec::deserialize_reader(reader)?,
        })
    }
}

struct ChunkLocation {
    table_index: usize,
    leaf_indexes: Range<usize>,
    /// The height of the chunk's node.
    height: usize,
}

impl ImageManifest {
    /// Returns the number of records that the image includes.
    pub fn get_record_count(&self) -> u64 {
        self.counters.record_count
    }

    /// Returns the height of the chunks' nodes. Any height gives a valid manifest for one root.
    pub fn get_chunk_height(&self) -> u8 {
        self.chunk_height
    }

    /// Returns the digest of each chunk.
    pub fn get_chunk_digests(&self) -> &[Digest] {
        &self.chunk_digests
    }

    /// Returns the size of a chunk in bytes, or 0 if there is no such chunk.
    pub fn get_chunk_length(&self, chunk_index: usize) -> usize {
        let location = self.locate_chunk(chunk_index);
        location.map_or(0, |location| location.leaf_indexes.len() * LEAF_BYTES)
    }

    /// Returns the root of the tables, or `None` if the manifest is inconsistent.
    pub fn compute_root(&self) -> Option<Digest> {
        let mut digests = self.chunk_digests.as_slice();
        let mut roots = [(0, Digest::default()); TABLE_COUNT];
        for (root, byte_count) in roots.iter_mut().zip(self.table_byte_counts) {
            let chunk_count = count_leaves(byte_count).div_ceil(self.get_chunk_leaf_count());
            *root = (
                byte_count,
                merkle::compute_root(digests.split_off(..chunk_count)?),
            );
        }
        (digests.is_empty() && self.chunk_height <= MAX_CHUNK_HEIGHT)
            .then(|| hash_roots(&self.counters, roots))
    }

    /// Checks that the manifest describes the tables with `root`.
    pub fn verify_root(&self, root: Digest) -> Result<(), ImageError> {
        (self.compute_root() == Some(root))
            .then_some(())
            .ok_or(ImageError::Manifest(root))
    }

    /// Checks that `bytes` are the chunk at `chunk_index`.
    pub fn verify_chunk(&self, chunk_index: usize, bytes: &[u8]) -> Result<(), ImageError> {
        let error = ImageError::Chunk(chunk_index);
        let location = self
            .locate_chunk(chunk_index)
            .filter(|location| location.leaf_indexes.len() * LEAF_BYTES == bytes.len())
            .ok_or(error.clone())?;
        let mut leaves = Vec::with_capacity(location.leaf_indexes.len());
        merkle::hash_leaves(bytes.chunks(LEAF_BYTES), &mut leaves);
        let digest = merkle::compute_subtree_root(&leaves, location.height);
        (self.chunk_digests.get(chunk_index) == Some(&digest))
            .then_some(())
            .ok_or(error)
    }

    fn get_chunk_leaf_count(&self) -> usize {
        FAN_OUT.pow(self.chunk_height.min(MAX_CHUNK_HEIGHT).into())
    }

    fn locate_chunk(&self, mut chunk_index: usize) -> Option<ChunkLocation> {
        let chunk_leaf_count = self.get_chunk_leaf_count();
        for (table_index, leaf_count) in self
            .table_byte_counts
            .map(count_leaves)
            .into_iter()
            .enumerate()
        {
            let chunk_count = leaf_count.div_ceil(chunk_leaf_count);
            if chunk_index < chunk_count {
                let start = chunk_index * chunk_leaf_count;
                return Some(ChunkLocation {
                    table_index,
                    leaf_indexes: start..leaf_count.min(start + chunk_leaf_count),
                    height: merkle::compute_height(leaf_count.min(chunk_leaf_count) as u64),
                });
            }
            chunk_index -= chunk_count;
        }
        None
    }
}

fn count_leaves(byte_count: u64) -> usize {
    byte_count.div_ceil(LEAF_BYTES as u64) as usize
}

/// The tables at one record count, unaffected by later records. It reads their own memory, and an undo
/// log of what they have overwritten in the chunks that are not yet released.
pub struct Snapshot {
    manifest: ImageManifest,
    tables: [MemorySnapshot; TABLE_COUNT],
}

impl Snapshot {
    pub(super) fn new(
        counters: Counters,
        tables: [&mut RawTable; TABLE_COUNT],
        chunk_height: u8,
    ) -> Self {
        let chunk_height = chunk_height.min(MAX_CHUNK_HEIGHT);
        let mut chunk_digests = Vec::new();
        let table_byte_counts = tables.each_ref().map(|table| table.byte_count as u64);
        let tables = tables.map(|table| {
            let tree = table.update_tree(1);
            chunk_digests.extend(tree.get_level(tree.get_height().min(chunk_height.into())));
            table
                .memory
                .take_snapshot(FAN_OUT.pow(chunk_height.into()) * LEAF_BYTES)
        });
        let manifest = ImageManifest {
            counters,
            chunk_height,
            table_byte_counts,
            chunk_digests,
        };
        Self { manifest, tables }
    }

    /// Returns the manifest of the image.
    pub fn get_manifest(&self) -> &ImageManifest {
        &self.manifest
    }

    /// Appends the unreleased chunk at `chunk_index` to `output`, or nothing if there is no such chunk.
    pub fn read_chunk(&self, chunk_index: usize, output: &mut Vec<u8>) {
        if let Some((table, index)) = self.locate_chunk(chunk_index) {
            table.read_chunk(index, output);
        }
    }

    /// Declares that the chunk at `chunk_index` will not be read again, which frees its undo log.
    pub fn release_chunk(&self, chunk_index: usize) {
        if let Some((table, index)) = self.locate_chunk(chunk_index) {
            table.release_chunk(index);
        }
    }

    /// Returns the size of the undo log.
    pub fn count_logged_bytes(&self) -> usize {
        self.tables
            .iter()
            .map(MemorySnapshot::count_logged_bytes)
            .sum()
    }

    /// Returns the table of a chunk, and the chunk's index in it.
    fn locate_chunk(&self, chunk_index: usize) -> Option<(&MemorySnapshot, usize)> {
        let location = self.manifest.locate_chunk(chunk_index)?;
        let index = location.leaf_indexes.start / self.manifest.get_chunk_leaf_count();
        Some((&self.tables[location.table_index], index))
    }
}

impl Tables {
    /// Takes a snapshot without copying any row. `chunk_height` is capped at [`MAX_CHUNK_HEIGHT`].
    pub fn take_snapshot(&mut self, chunk_height: u8) -> Snapshot {
        Snapshot::new(self.counters, self.get_raw_tables(), chunk_height)
    }

    /// Fills the empty look-ups from imported rows, checking what other code relies on.
    fn index_rows(&mut self, seed: HashSeed) -> Result<(), ImageError> {
        for (row_index, row) in self.banks.iterate_rows() {
            self.lookups.add_bank(row_index, row);
        }
        let bank_count = self.banks.get_row_count();
        for (row_index, row) in self.keys.iterate_rows() {
            if row.bank_index >= bank_count {
                return Err(ImageError::Row("key", row_index));
            }
            self.lookups.add_key(row_index, row);
        }
        self.index_restrictions()?;
        self.index_delegates()?;
        let account_count = self.accounts.get_row_count();
        self.index_accounts(seed)?;
        for (row_index, row) in self.holds.iterate_rows() {
            if row
                .account_indexes
                .iter()
                .any(|&index| index >= account_count)
            {
                return Err(ImageError::Row("hold", row_index));
            }
            self.lookups.add_hold(row_index, row);
        }
        self.index_queue()
    }
}

/// Rebuilds the tables from chunks, which may arrive in any order and on any thread.
pub struct ImageImporter {
    manifest: ImageManifest,
    tables: [RawTable; TABLE_COUNT],
    is_chunk_present: Vec<bool>,
    /// Empty unless the tables will have a mirror.
    spare_tables: Vec<RawTable>,
}

/// The memory for one chunk of an [`ImageImporter`].
pub struct ChunkSlot<'a> {
    /// The index of the chunk.
    pub chunk_index: usize,
    manifest: &'a ImageManifest,
    memory: MemoryPart<'a>,
    spare_memory: Option<MemoryPart<'a>>,
    is_present: &'a mut bool,
}

impl ChunkSlot<'_> {
    /// Verifies the chunk and copies it in. An invalid chunk changes nothing.
    pub fn add_chunk(&mut self, bytes: &[u8]) -> Result<(), ImageError> {
        self.manifest.verify_chunk(self.chunk_index, bytes)?;
        for memory in [&mut self.memory].into_iter().chain(&mut self.spare_memory) {
            memory
                .get_bytes_mut(memory.get_range())
                .copy_from_slice(bytes);
        }
        *self.is_present = true;
        Ok(())
    }
}

impl ImageImporter {
    /// Verifies `manifest` against `expected_root`, then allocates the tables.
    pub fn new(manifest: ImageManifest, expected_root: Digest) -> Result<Self, ImageError> {
        manifest.verify_root(expected_root)?;
        Ok(Self {
            tables: manifest
                .table_byte_counts
                .map(|size| RawTable::with_size(size as usize)),
            is_chunk_present: vec![false; manifest.chunk_digests.len()],
            spare_tables: Vec::new(),
            manifest,
        })
    }

    /// Also fills the memory for [`Tables::split_mirror`]. Its page faults, 2.5 s for 100 million accounts,
    /// then overlap the reads of the image.
    pub fn reserve_mirror(&mut self) {
        let tables = self.tables.iter();
        self.spare_tables =
            Vec::from_iter(tables.map(|table| RawTable::with_size(table.byte_count)));
    }

    /// Returns the slot of each chunk, in order.
    pub fn iterate_slots(&mut self) -> impl Iterator<Item = ChunkSlot<'_>> {
        let manifest = &self.manifest;
        let chunk_bytes = manifest.get_chunk_leaf_count() * LEAF_BYTES;
        let [parts, mut spare_parts] =
            [&mut self.tables[..], &mut self.spare_tables].map(|tables| {
                tables
                    .iter_mut()
                    .flat_map(move |table| table.split_parts(chunk_bytes))
            });
        parts.zip(&mut self.is_chunk_present).enumerate().map(
            move |(chunk_index, (memory, is_present))| ChunkSlot {
                chunk_index,
                manifest,
                memory,
                spare_memory: spare_parts.next(),
                is_present,
            },
        )
    }

    /// Builds the look-ups and returns the tables.
    pub fn finish_import(mut self, seed: HashSeed) -> Result<Tables, ImageError> {
        if let Some(chunk_index) = self
            .is_chunk_present
            .iter()
            .position(|is_present| !is_present)
        {
            return Err(ImageError::MissingChunk(chunk_index));
        }
        for (table, spare_table) in self.tables.iter_mut().zip(self.spare_tables) {
            table.spare_memory = spare_table.memory;
        }
        let lookups = Lookups::new(seed, 0, 0);
        let mut tables = Tables::assemble_tables(self.manifest.counters, self.tables, lookups);
        tables.index_rows(seed)?;
        Ok(tables)
    }
}
