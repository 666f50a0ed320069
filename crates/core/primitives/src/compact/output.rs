//! Where an encoding goes.

use crate::Timestamp;

/// A byte buffer that encodings are appended to.
pub trait Output {
    /// Appends `bytes`.
    fn write_bytes(&mut self, bytes: &[u8]);

    /// Appends the first `length` bytes of `word`. A store of a fixed size needs no branch on it.
    fn write_word(&mut self, word: [u8; 8], length: usize);

    /// Returns the value to encode for a write's `created_at`.
    #[inline(always)]
    fn convert_created_at(&mut self, created_at: Timestamp) -> Timestamp {
        created_at
    }
}

impl Output for Vec<u8> {
    #[inline(always)]
    fn write_bytes(&mut self, bytes: &[u8]) {
        match bytes {
            &[byte] => self.push(byte),
            _ => self.extend_from_slice(bytes),
        }
    }

    #[inline(always)]
    fn write_word(&mut self, word: [u8; 8], length: usize) {
        let end = self.len() + length;
        self.extend_from_slice(&word);
        self.truncate(end);
    }
}

/// The unwritten rest of a buffer that is known to be large enough. Unlike a `Vec`, it never grows,
/// so it stays in registers.
pub struct SliceOutput<'a>(pub &'a mut [u8]);

impl SliceOutput<'_> {
    #[inline(always)]
    fn write_prefix(&mut self, bytes: &[u8], length: usize) {
        self.0[..bytes.len()].copy_from_slice(bytes);
        self.0 = &mut std::mem::take(&mut self.0)[length..];
    }
}

impl Output for SliceOutput<'_> {
    #[inline(always)]
    fn write_bytes(&mut self, bytes: &[u8]) {
        self.write_prefix(bytes, bytes.len());
    }

    #[inline(always)]
    fn write_word(&mut self, word: [u8; 8], length: usize) {
        self.write_prefix(&word, length);
    }
}
