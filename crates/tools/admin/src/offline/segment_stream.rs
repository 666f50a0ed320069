//! Hashes and verifies a sealed segment that arrives in chunks of any size.

use heronfield_protocol::Digest;
use heronfield_state_files::history::{PageHasher, compute_segment_root};

use super::StoredState;

impl StoredState {
    /// Like [`Self::collect_segment`], for a source that has no page hashes.
    ///
    /// It holds at most `max_unverified_bytes` and one chunk of unverified data. A longer segment is
    /// hashed first, and collected from a second call of `open_chunks`.
    pub fn hash_and_collect_segment<E, I: IntoIterator<Item = Result<Vec<u8>, E>>>(
        &self,
        number: u64,
        max_unverified_bytes: usize,
        mut open_chunks: impl FnMut() -> Result<I, E>,
    ) -> Result<Option<Vec<u8>>, E> {
        let (mut hasher, mut contents) =
            (PageHasher::from_geometry(self.geometry), Some(Vec::new()));
        for chunk in open_chunks()? {
            let chunk = chunk?;
            if !hasher.append_chunk(&chunk) {
                return Ok(None);
            }
            contents.take_if(|contents| contents.len() + chunk.len() > max_unverified_bytes);
            if let Some(contents) = &mut contents {
                contents.extend(chunk);
            }
        }
        if hasher
            .compute_root()
            .is_none_or(|root| self.get_sealed_root(number) != Some(root))
        {
            return Ok(None);
        }
        match contents {
            None => self.collect_segment(number, hasher.get_page_hashes(), open_chunks()?),
            contents => Ok(contents),
        }
    }

    /// Concatenates `chunks`, and returns them if they are exactly the sealed segment `number`.
    ///
    /// Neither they nor `page_hashes` are trusted. It stops at the first chunk that completes a
    /// wrong page, so it holds at most one chunk and one page beyond the verified records.
    pub fn collect_segment<E>(
        &self,
        number: u64,
        page_hashes: &[Digest],
        chunks: impl IntoIterator<Item = Result<Vec<u8>, E>>,
    ) -> Result<Option<Vec<u8>>, E> {
        if page_hashes.len() != self.geometry.get_page_count()
            || self.sealed_roots.get(number as usize)
                != Some(&compute_segment_root(self.geometry, page_hashes))
        {
            return Ok(None);
        }
        let (mut hasher, mut contents) = (PageHasher::from_geometry(self.geometry), Vec::new());
        for chunk in chunks {
            let chunk = chunk?;
            if !hasher.append_chunk(&chunk) || !page_hashes.starts_with(hasher.get_page_hashes()) {
                return Ok(None);
            }
            contents.extend(chunk);
        }
        Ok(hasher.compute_root().map(|_| contents))
    }
}
