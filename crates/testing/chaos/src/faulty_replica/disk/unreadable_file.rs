//! A file whose reads fail with `EIO`.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use heronfield_storage::{File, IoError, IoOperation};
use rustix::io::Errno;

use super::FAULT_LOG_PREFIX;
use crate::UNREADABLE_MODE_BIT;

#[derive(Debug)]
struct UnreadableFile {
    inner: Arc<dyn File>,
    path: Box<Path>,
}

/// Makes the reads of `inner` fail if the file at `path` has [`UNREADABLE_MODE_BIT`].
pub(super) fn wrap_if_marked(inner: Arc<dyn File>, path: &Path) -> Arc<dyn File> {
    match path.metadata() {
        Ok(metadata) if metadata.mode() & UNREADABLE_MODE_BIT != 0 => Arc::new(UnreadableFile {
            inner,
            path: path.into(),
        }),
        _ => inner,
    }
}

impl File for UnreadableFile {
    fn read_at(&self, _offset: u64, _buffer: &mut [u8]) -> Result<(), IoError> {
        tracing::warn!("{FAULT_LOG_PREFIX}read:{}", self.path.display());
        Err(IoError::new(IoOperation::Read, &self.path, Errno::IO))
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> Result<(), IoError> {
        self.inner.write_at(offset, data)
    }

    fn sync_data(&self) -> Result<(), IoError> {
        self.inner.sync_data()
    }

    fn get_length(&self) -> Result<u64, IoError> {
        self.inner.get_length()
    }

    fn has_several_links(&self) -> Result<bool, IoError> {
        self.inner.has_several_links()
    }

    fn set_length(&self, length: u64) -> Result<(), IoError> {
        self.inner.set_length(length)
    }
}
