//! Fetches the chunks of a base image that no local image file already holds.

use std::collections::{BTreeMap, BTreeSet};

use heronfield_protocol::{Digest, ImageRef};
use heronfield_state_files::directory::{Directory, StateFile};
use heronfield_state_files::image::{ImageLayout, PartialImage};
use heronfield_storage::{File, IoError};

use crate::TransferRequest;
use crate::context::RecoveryContext;

/// The download of one image.
#[derive(Debug)]
pub struct ImageDownload {
    /// The image.
    pub image: ImageRef,
    /// `None` until the manifest has arrived.
    pub partial: Option<PartialImage>,
    unrequested_chunks: BTreeSet<usize>,
}

impl ImageDownload {
    pub fn new(image: ImageRef) -> Self {
        Self {
            image,
            partial: None,
            unrequested_chunks: BTreeSet::new(),
        }
    }

    /// If `payload` is the manifest, starts the file with the chunks found locally and returns true.
    pub fn add_manifest(
        &mut self,
        context: &RecoveryContext,
        payload: &[u8],
    ) -> Result<bool, IoError> {
        let (directory, geometry) = (&context.store.directory, context.geometry);
        let layout = ImageLayout::decode_manifest(payload, geometry);
        let Some(layout) = layout.filter(|layout| layout.image == self.image) else {
            return Ok(false);
        };
        // Opened first, because an earlier attempt's partial file has the name of the new one.
        let mut sources = Vec::new();
        for name in directory.list_files()? {
            if let StateFile::Image(_) | StateFile::PartialImage(_) = name
                && let Some(file) = directory.open_file(name)?
            {
                let source_layout = ImageLayout::read_file(&*file, geometry);
                sources.push((name, source_layout, file));
            }
        }
        self.unrequested_chunks = (0..layout.get_chunk_count()).collect();
        let mut partial = PartialImage::create_file(directory, layout)?;
        for (name, source_layout, file) in sources.into_iter().rev() {
            if let Some(source_layout) = source_layout {
                self.copy_chunks(directory, &mut partial, &source_layout, &*file)?;
            }
            if matches!(name, StateFile::PartialImage(count) if count < self.image.record_count) {
                directory.remove_file(name)?;
            }
        }
        self.partial = Some(partial);
        Ok(true)
    }

    fn copy_chunks(
        &mut self,
        directory: &Directory,
        partial: &mut PartialImage,
        source_layout: &ImageLayout,
        source: &dyn File,
    ) -> Result<(), IoError> {
        let digests = source_layout.get_chunk_digests().iter().copied();
        let source_indexes: BTreeMap<Digest, usize> = digests.zip(0..).collect();
        for index in self.unrequested_chunks.clone() {
            let digest = partial.layout.get_chunk_digests()[index];
            if let Some(&source_index) = source_indexes.get(&digest)
                && let range = source_layout.get_chunk_range(source_index)
                && range.len() == partial.layout.get_chunk_range(index).len()
                && let Ok(bytes) = directory.read_open_range(source, range)
                && partial.layout.verify_chunk(index, &bytes)
            {
                partial.write_chunk(index, &bytes)?;
                self.unrequested_chunks.remove(&index);
            }
        }
        Ok(())
    }

    /// Returns the request for the next missing chunk.
    pub fn take_request(&mut self) -> Option<TransferRequest> {
        let index = self.unrequested_chunks.pop_first()?;
        Some(TransferRequest::ImageChunk(self.image, index as u32))
    }

    /// Returns whether `payload` is chunk `index`.
    pub fn verify_chunk(&self, index: usize, payload: &[u8]) -> bool {
        self.partial
            .as_ref()
            .is_some_and(|partial| partial.layout.verify_chunk(index, payload))
    }

    /// Writes the verified chunk `index`.
    pub fn write_chunk(&mut self, index: usize, payload: &[u8]) -> Result<(), IoError> {
        let partial = self.partial.as_mut().expect("chunks follow the manifest");
        partial.write_chunk(index, payload)
    }

    /// Returns the file once every chunk is in it.
    pub fn take_complete_file(&mut self) -> Option<PartialImage> {
        self.partial.take_if(|partial| partial.is_complete())
    }
}
