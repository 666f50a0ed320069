//! Base images: the tables at a certified history position.
//!
//! An image file is `manifest length (u32) ‖ manifest ‖ chunks`. The manifest hashes to the tables
//! root and gives each chunk's digest and length. A file is filled under a partial name, in any
//! chunk order, and gets its final name after a sync.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use heronfield_ledger::parallel::map_items;
use heronfield_ledger::{
    ChunkSlot, HashSeed, ImageImporter, ImageManifest, MAX_CHUNK_HEIGHT, Snapshot, Tables,
};
use heronfield_protocol::{Digest, ImageRef, decode_value, encode_value};
use heronfield_storage::{AlignedBuffer, File, IoError};

use crate::directory::{Directory, StateFile};
use crate::history::Geometry;
use crate::run_both;
use crate::spare_files::SpareFiles;

/// The largest manifest of an image. It must fit into one transfer message.
pub const MAX_MANIFEST_BYTES: usize = 4 << 20;

/// Chunks written between two syncs, which bound what a power loss takes from a fetch.
const SYNC_CHUNK_COUNT: usize = 64;
/// Chunks in one batch of an import.
const IMPORT_CHUNK_COUNT: usize = 32;

/// Returns the Merkle height of a chunk, which shrinks with the segments.
fn get_chunk_height(geometry: Geometry) -> u8 {
    MAX_CHUNK_HEIGHT.min(geometry.segment_height.saturating_sub(2) as u8)
}

/// A manifest with the file offsets that follow from it.
#[derive(Debug)]
pub struct ImageLayout {
    /// The image. For a manifest from [`Self::read_file`] that is only a claim.
    pub image: ImageRef,
    manifest: ImageManifest,
    /// The start of each chunk, then the length of the file.
    offsets: Vec<usize>,
}

impl ImageLayout {
    /// Returns `None` if `manifest` is inconsistent.
    fn new(manifest: ImageManifest) -> Option<Self> {
        let image = ImageRef {
            record_count: manifest.get_record_count(),
            tables_root: manifest.compute_root()?,
        };
        let mut offsets = vec![size_of::<u32>() + encode_value(&manifest).len()];
        for index in 0..manifest.get_chunk_digests().len() {
            offsets.push(offsets[index] + manifest.get_chunk_length(index));
        }
        Some(Self {
            image,
            manifest,
            offsets,
        })
    }

    /// Decodes an untrusted manifest. The caller compares [`Self::image`] with a certified one.
    pub fn decode_manifest(bytes: &[u8], geometry: Geometry) -> Option<Self> {
        let manifest: ImageManifest = decode_value(bytes).ok()?;
        (manifest.get_chunk_height() == get_chunk_height(geometry)).then(|| Self::new(manifest))?
    }

    /// Reads the untrusted manifest at the start of `file`.
    pub fn read_file(file: &dyn File, geometry: Geometry) -> Option<Self> {
        let mut prefix = [0; size_of::<u32>()];
        file.read_at(0, &mut prefix).ok()?;
        let length = MAX_MANIFEST_BYTES.min(u32::from_le_bytes(prefix) as usize);
        let mut bytes = vec![0; length];
        file.read_at(prefix.len() as u64, &mut bytes).ok()?;
        Self::decode_manifest(&bytes, geometry)
    }

    /// Returns the encoding of the manifest.
    pub fn encode_manifest(&self) -> Bytes {
        encode_value(&self.manifest).into()
    }

    /// Returns the bytes of the file before the first chunk.
    fn encode_header(&self) -> Vec<u8> {
        encode_value(&self.encode_manifest())
    }

    /// Returns the digest of each chunk.
    pub fn get_chunk_digests(&self) -> &[Digest] {
        self.manifest.get_chunk_digests()
    }

    /// Returns the number of chunks.
    pub fn get_chunk_count(&self) -> usize {
        self.offsets.len() - 1
    }

    /// Returns the length of the file.
    pub fn get_file_length(&self) -> usize {
        self.offsets[self.get_chunk_count()]
    }

    /// Returns where chunk `index` lies in the file.
    pub fn get_chunk_range(&self, index: usize) -> Range<usize> {
        self.offsets[index]..self.offsets[index + 1]
    }

    /// Returns whether `bytes` are chunk `index`.
    pub fn verify_chunk(&self, index: usize, bytes: &[u8]) -> bool {
        self.manifest.verify_chunk(index, bytes).is_ok()
    }

    /// Reads and verifies chunk `index`. Returns `None` if the file is damaged or missing, and only a transient error.
    pub fn read_chunk(
        &self,
        directory: &Directory,
        index: usize,
    ) -> Result<Option<Bytes>, IoError> {
        let file = StateFile::Image(self.image.record_count);
        match directory.read_range(file, self.get_chunk_range(index)) {
            Err(error) if error.is_transient() => Err(error),
            bytes => Ok(bytes.ok().filter(|bytes| self.verify_chunk(index, bytes))),
        }
    }
}

/// An image file with its verified manifest.
type OpenImage = (ImageLayout, Arc<dyn File>);

/// Opens the file of `image`. Returns `None` if it is missing or has another manifest.
pub fn open_image(
    directory: &Directory,
    geometry: Geometry,
    image: ImageRef,
) -> Result<Option<OpenImage>, IoError> {
    let file = directory.open_file(StateFile::Image(image.record_count))?;
    Ok(file.and_then(|file| {
        let layout = ImageLayout::read_file(&*file, geometry)?;
        (layout.image == image).then_some((layout, file))
    }))
}

/// Reads and verifies every chunk, through `read_range` on the image's file.
/// Returns `None` if one is damaged.
///
/// With `is_parallel`, the rayon pool reads a batch of chunks while it verifies the previous one.
/// With `needs_mirror`, the tables also get the memory for their mirror.
pub fn import_tables(
    layout: &ImageLayout,
    read_range: impl Fn(Range<usize>) -> Result<Bytes, IoError> + Sync,
    seed: HashSeed,
    is_parallel: bool,
    needs_mirror: bool,
) -> Option<Tables> {
    let mut importer =
        ImageImporter::new(layout.manifest.clone(), layout.image.tables_root).ok()?;
    if needs_mirror {
        importer.reserve_mirror();
    }
    let mut unread_slots = importer.iterate_slots();
    let mut batch: Vec<(ChunkSlot<'_>, Bytes)> = Vec::new();
    loop {
        let slots = Vec::from_iter(unread_slots.by_ref().take(IMPORT_CHUNK_COUNT));
        if slots.is_empty() && batch.is_empty() {
            break;
        }
        let read_chunk = |slot| {
            let ChunkSlot { chunk_index, .. } = slot;
            Some((slot, read_range(layout.get_chunk_range(chunk_index)).ok()?))
        };
        let (next_batch, results) = run_both(
            is_parallel,
            || slots.into_iter().map(read_chunk).collect::<Option<_>>(),
            || {
                map_items(is_parallel, batch, |(mut slot, bytes)| {
                    slot.add_chunk(&bytes)
                })
            },
        );
        batch = next_batch.filter(|_| results.iter().all(Result::is_ok))?;
    }
    drop(unread_slots);
    importer.finish_import(seed).ok()
}

/// An image file that is being filled.
#[derive(Debug)]
pub struct PartialImage {
    /// What the file will hold.
    pub layout: ImageLayout,
    file: Arc<dyn File>,
    written_count: usize,
}

impl PartialImage {
    /// Creates the partial file and writes the manifest.
    pub fn create_file(directory: &Directory, layout: ImageLayout) -> Result<Self, IoError> {
        let file = directory.create_file(StateFile::PartialImage(layout.image.record_count))?;
        Self::overwrite_file(directory, layout, file)
    }

    fn overwrite_file(
        directory: &Directory,
        layout: ImageLayout,
        file: Arc<dyn File>,
    ) -> Result<Self, IoError> {
        file.write_at(0, &layout.encode_header())?;
        directory.sync_entries()?;
        Ok(Self {
            layout,
            file,
            written_count: 0,
        })
    }

    /// Writes the verified chunk `index`. Each chunk is written once.
    pub fn write_chunk(&mut self, index: usize, bytes: &[u8]) -> Result<(), IoError> {
        self.write_range(self.layout.get_chunk_range(index).start, bytes)
    }

    /// Writes `bytes` at `offset`, and counts them as one chunk.
    fn write_range(&mut self, offset: usize, bytes: &[u8]) -> Result<(), IoError> {
        self.file.write_bulk_at(offset as u64, bytes)?;
        self.written_count += 1;
        if self.written_count.is_multiple_of(SYNC_CHUNK_COUNT) {
            self.file.sync_data()?;
        }
        Ok(())
    }

    /// Returns about how many bytes are still to be written.
    pub fn count_missing_bytes(&self) -> usize {
        self.layout.get_file_length() - self.layout.offsets[self.written_count]
    }

    /// Returns whether every chunk is written.
    pub fn is_complete(&self) -> bool {
        self.written_count == self.layout.get_chunk_count()
    }

    /// Syncs the complete file and gives it its final name.
    pub fn finish_file(self, directory: &Directory) -> Result<ImageLayout, IoError> {
        let count = self.layout.image.record_count;
        let length = self.layout.offsets[self.layout.get_chunk_count()];
        self.file.set_length(length as u64)?;
        self.file.sync_data()?;
        directory.rename_file(StateFile::PartialImage(count), StateFile::Image(count))?;
        directory.sync_entries()?;
        Ok(self.layout)
    }
}

/// A snapshot of the tables that is to become an image.
pub struct NewImage {
    /// The identity of the image.
    pub image: ImageRef,
    snapshot: Snapshot,
    /// The file and the unwritten bytes of a suspended [`ImageWriter`].
    progress: Option<Box<(PartialImage, AlignedBuffer)>>,
}

impl NewImage {
    /// Calls `take_snapshot` with the chunk height of `geometry`. The tables may then change.
    pub fn capture_snapshot(
        take_snapshot: impl FnOnce(u8) -> Snapshot,
        geometry: Geometry,
    ) -> Self {
        let snapshot = take_snapshot(get_chunk_height(geometry));
        let manifest = snapshot.get_manifest();
        let image = ImageRef {
            record_count: manifest.get_record_count(),
            tables_root: manifest
                .compute_root()
                .expect("a snapshot's manifest is consistent"),
        };
        Self {
            image,
            snapshot,
            progress: None,
        }
    }

    /// Returns the size of the manifest, which must not exceed [`MAX_MANIFEST_BYTES`].
    pub fn count_manifest_bytes(&self) -> usize {
        encode_value(self.snapshot.get_manifest()).len()
    }

    /// Writes the whole image, or the rest of it.
    pub fn write_file(self, directory: &Directory) -> Result<ImageLayout, IoError> {
        ImageWriter::start_image(directory, &SpareFiles::new(0), self)?.finish_image(directory)
    }
}

/// Writes a [`NewImage`] one chunk at a time, in whole sectors, so that it bypasses the page cache.
pub struct ImageWriter {
    snapshot: Snapshot,
    partial: PartialImage,
    chunk: Vec<u8>,
    /// The bytes from the end of the last written sector to the start of the next chunk.
    unwritten: AlignedBuffer,
}

impl ImageWriter {
    /// Continues a suspended image, or creates the partial file, from one of `spare_files` if there is one.
    pub fn start_image(
        directory: &Directory,
        spare_files: &SpareFiles,
        new_image: NewImage,
    ) -> Result<Self, IoError> {
        let (partial, unwritten) = match new_image.progress {
            Some(progress) => *progress,
            None => {
                let manifest = new_image.snapshot.get_manifest().clone();
                let layout =
                    ImageLayout::new(manifest).expect("a snapshot's manifest is consistent");
                let name = StateFile::PartialImage(layout.image.record_count);
                let file = spare_files.create_file(directory, name)?;
                let mut unwritten = AlignedBuffer::default();
                unwritten.extend_from_slice(&layout.encode_header());
                (
                    PartialImage::overwrite_file(directory, layout, file)?,
                    unwritten,
                )
            }
        };
        Ok(Self {
            snapshot: new_image.snapshot,
            partial,
            chunk: Vec::new(),
            unwritten,
        })
    }

    /// Returns the reference of the image that is being written.
    pub fn get_image(&self) -> ImageRef {
        self.partial.layout.image
    }

    /// Returns the image, for a later [`Self::start_image`].
    pub fn suspend_writing(self) -> NewImage {
        NewImage {
            image: self.partial.layout.image,
            snapshot: self.snapshot,
            progress: Some(Box::new((self.partial, self.unwritten))),
        }
    }

    /// Writes the next chunk and returns its size, or `None` if all are written.
    pub fn write_next_chunk(&mut self) -> Result<Option<usize>, IoError> {
        if self.partial.is_complete() {
            return Ok(None);
        }
        let index = self.partial.written_count;
        let layout = &self.partial.layout;
        let offset = layout.get_chunk_range(index).start - self.unwritten.len();
        self.chunk.clear();
        self.snapshot.read_chunk(index, &mut self.chunk);
        self.snapshot.release_chunk(index);
        self.unwritten.extend_from_slice(&self.chunk);
        let bytes = match index + 1 == layout.get_chunk_count() {
            true => &self.unwritten,
            false => self.unwritten.get_whole_sectors(),
        };
        self.partial.write_range(offset, bytes)?;
        self.unwritten.remove_whole_sectors();
        Ok(Some(self.chunk.len()))
    }

    /// Writes the remaining chunks and completes the file.
    pub fn finish_image(mut self, directory: &Directory) -> Result<ImageLayout, IoError> {
        while self.write_next_chunk()?.is_some() {}
        self.partial.finish_file(directory)
    }
}
