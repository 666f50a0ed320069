//! Groups bytes by account within bounded memory.

use std::collections::{HashMap, VecDeque};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt as _;

use heronfield_protocol::AccountId;

const MAX_BUFFERED_BYTES: usize = 32 << 20;

/// The file has no name, because the entries hold decrypted details. It exists only for a large statement.
pub(super) struct Spool {
    accounts: HashMap<AccountId, SpooledAccount>,
    file: Option<File>,
    file_length: u64,
    buffered_bytes: usize,
    max_buffered_bytes: usize,
}

#[derive(Default)]
struct SpooledAccount {
    extents: VecDeque<Range<u64>>,
    /// Follows the extents.
    buffer: Vec<u8>,
}

impl Default for Spool {
    fn default() -> Self {
        Self {
            accounts: HashMap::new(),
            file: None,
            file_length: 0,
            buffered_bytes: 0,
            max_buffered_bytes: MAX_BUFFERED_BYTES,
        }
    }
}

impl Spool {
    pub fn append_bytes(&mut self, account_id: AccountId, bytes: &[u8]) -> io::Result<()> {
        let account = self.accounts.entry(account_id).or_default();
        account.buffer.extend_from_slice(bytes);
        self.buffered_bytes += bytes.len();
        if self.buffered_bytes <= self.max_buffered_bytes {
            return Ok(());
        }
        let file = self.file.take().map_or_else(tempfile::tempfile, Ok)?;
        let file = self.file.insert(file);
        for account in self.accounts.values_mut() {
            let (buffer, start) = (std::mem::take(&mut account.buffer), self.file_length);
            if !buffer.is_empty() {
                file.write_all_at(&buffer, start)?;
                self.file_length += buffer.len() as u64;
                account.extents.push_back(start..self.file_length);
            }
        }
        self.buffered_bytes = 0;
        Ok(())
    }

    /// Removes and returns the next part of the account's bytes, or `None` after the last.
    pub fn take_part(&mut self, account_id: AccountId) -> io::Result<Option<Vec<u8>>> {
        let account = self.accounts.get_mut(&account_id);
        let extent = account.and_then(|account| account.extents.pop_front());
        let Some((extent, file)) = extent.zip(self.file.as_ref()) else {
            return Ok(self
                .accounts
                .remove(&account_id)
                .map(|account| account.buffer));
        };
        let mut bytes = vec![0; (extent.end - extent.start) as usize];
        file.read_exact_at(&mut bytes, extent.start)?;
        Ok(Some(bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn return_the_bytes_of_each_account_in_order() {
        let mut spool = Spool {
            max_buffered_bytes: 100,
            ..Spool::default()
        };
        let mut expected = [const { Vec::new() }; 8];
        for number in 0..1000_u64 {
            let (index, text) = (number * number % 7, number.to_string());
            spool
                .append_bytes(AccountId(index), text.as_bytes())
                .unwrap();
            expected[index as usize].extend(text.bytes());
        }
        assert!(spool.file_length > 2000);
        for (index, expected) in (0..).zip(expected) {
            let parts = std::iter::from_fn(|| spool.take_part(AccountId(index)).unwrap());
            assert_eq!(Vec::from_iter(parts.flatten()), expected);
        }
    }
}
