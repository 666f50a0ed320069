//! Fetches a manifest of the id index, and the pages that local partition files lack.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use heronfield_state_files::ids::{IdManifest, PartitionName, PartitionRef};
use heronfield_storage::{AlignedBuffer, IoError};

use crate::context::RecoveryContext;
use crate::message::{ID_CHUNK_PAGE_COUNT, IdRequest};

/// The downloads of the id index that are in progress.
#[derive(Debug, Default)]
pub struct IdDownloads {
    /// The last manifest that has arrived.
    pub manifest: Option<IdManifest>,
    partitions: BTreeMap<PartitionName, PartitionDownload>,
}

/// The file of one partition, in memory until it is complete.
#[derive(Debug)]
pub struct PartitionDownload {
    reference: PartitionRef,
    /// At first, whatever the local file holds.
    contents: AlignedBuffer,
    /// `None` until the page digests have arrived.
    missing_chunks: Option<BTreeSet<usize>>,
    unrequested_chunks: BTreeSet<usize>,
}

impl IdDownloads {
    /// Starts on the partition of `reference`, and returns the first request.
    pub fn start_partition(
        &mut self,
        context: &RecoveryContext,
        reference: PartitionRef,
    ) -> Result<IdRequest, IoError> {
        let directory = &context.store.directory;
        let local = match reference.read_unverified_file(directory) {
            Err(_) if directory.is_denied(reference.get_file()) => AlignedBuffer::default(),
            result => result?,
        };
        let mut contents = AlignedBuffer::new(reference.get_file_length());
        contents[..local.len()].copy_from_slice(&local);
        let download = PartitionDownload {
            reference,
            contents,
            missing_chunks: None,
            unrequested_chunks: BTreeSet::new(),
        };
        self.partitions.insert(reference.name, download);
        Ok(IdRequest::PageDigests(reference.name, reference.digest))
    }

    /// Returns the number of unfinished partitions and their total size.
    pub fn measure_partitions(&self) -> (usize, usize) {
        let sizes = self
            .partitions
            .values()
            .map(|download| download.contents.len());
        (self.partitions.len(), sizes.sum())
    }

    /// Returns the partitions that are being fetched.
    pub fn iterate_partitions(&self) -> impl Iterator<Item = &PartitionRef> {
        self.partitions.values().map(|download| &download.reference)
    }

    /// Stops fetching the partitions for which `is_needed` returns false.
    pub fn retain_partitions(&mut self, is_needed: impl Fn(&PartitionRef) -> bool) {
        self.partitions
            .retain(|_, download| is_needed(&download.reference));
    }

    /// Returns whether `request` belongs to a partition that is being fetched.
    pub fn has_partition_of(&self, request: IdRequest) -> bool {
        match request {
            IdRequest::Manifest { .. } => false,
            IdRequest::PageDigests(name, _) | IdRequest::Pages(name, ..) => {
                self.partitions.contains_key(&name)
            }
        }
    }

    /// Returns the request for the next missing chunk, of the lowest level, which peers drop first.
    pub fn take_request(&mut self) -> Option<IdRequest> {
        let downloads = self.partitions.values_mut();
        let download = downloads
            .filter(|download| !download.unrequested_chunks.is_empty())
            .min_by_key(|download| download.reference.name.level)?;
        let (chunk, reference) = (
            download.unrequested_chunks.pop_first()?,
            &download.reference,
        );
        Some(IdRequest::Pages(
            reference.name,
            reference.digest,
            chunk as u32,
        ))
    }

    /// Keeps `payload` and returns true if it is the answer to `request`, which must not be cancelled.
    pub fn add_answer(&mut self, request: IdRequest, payload: &Bytes) -> bool {
        const MESSAGE: &str = "a request is cancelled with its download";
        match request {
            IdRequest::Manifest { root, .. } => {
                self.manifest = IdManifest::decode_manifest(payload, root);
                self.manifest.is_some()
            }
            IdRequest::PageDigests(name, _) => self
                .partitions
                .get_mut(&name)
                .expect(MESSAGE)
                .add_page_digests(payload),
            IdRequest::Pages(name, _, chunk) => self
                .partitions
                .get_mut(&name)
                .expect(MESSAGE)
                .add_chunk(chunk as usize, payload),
        }
    }

    /// Removes and returns the partitions whose pages have all arrived.
    pub fn take_partitions(&mut self) -> Vec<PartitionDownload> {
        let is_complete = |_: &_, download: &mut PartitionDownload| {
            download
                .missing_chunks
                .as_ref()
                .is_some_and(BTreeSet::is_empty)
        };
        let complete = self.partitions.extract_if(.., is_complete);
        complete.map(|(_, download)| download).collect()
    }
}

impl PartitionDownload {
    fn get_pages(&self, chunk: usize) -> Range<usize> {
        let start = chunk * ID_CHUNK_PAGE_COUNT;
        start
            ..self
                .reference
                .get_page_count()
                .min(start + ID_CHUNK_PAGE_COUNT)
    }

    fn verify_chunk(&self, chunk: usize, bytes: &[u8]) -> bool {
        let page_digests = &self.contents[self.reference.get_body_length()..];
        self.reference
            .verify_pages(page_digests, self.get_pages(chunk), bytes)
    }

    fn add_page_digests(&mut self, payload: &[u8]) -> bool {
        let reference = self.reference;
        if !reference.verify_page_digests(payload) {
            return false;
        }
        self.contents[reference.get_body_length()..].copy_from_slice(payload);
        let is_missing = |&chunk: &usize| {
            !self.verify_chunk(
                chunk,
                &self.contents[reference.get_byte_range(self.get_pages(chunk))],
            )
        };
        let chunks = 0..reference.get_page_count().div_ceil(ID_CHUNK_PAGE_COUNT);
        self.unrequested_chunks = chunks.filter(is_missing).collect();
        self.missing_chunks = Some(self.unrequested_chunks.clone());
        true
    }

    fn add_chunk(&mut self, chunk: usize, payload: &[u8]) -> bool {
        if !self.verify_chunk(chunk, payload) {
            return false;
        }
        let range = self.reference.get_byte_range(self.get_pages(chunk));
        self.contents[range].copy_from_slice(payload);
        self.missing_chunks
            .as_mut()
            .expect("chunks follow the page digests")
            .remove(&chunk);
        true
    }

    /// Writes and publishes the complete `downloads`. Their directory entries are not synced.
    pub fn finish_downloads(context: &RecoveryContext, downloads: &[Self]) -> Result<(), IoError> {
        let partitions = downloads
            .iter()
            .map(|download| (download.reference, &download.contents[..]));
        context
            .store
            .ids
            .store_partitions(&Vec::from_iter(partitions))
    }
}
