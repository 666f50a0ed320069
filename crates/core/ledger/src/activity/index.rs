//! The file format of an activity index: a sorted table with one entry per account and per bank.
//!
//! ```text
//! index   = (block count + 2^31 * lists senders) (u32) ‖ fence* ‖ CRC-32C ‖ block*
//! fence   = is bank (u8) ‖ first id (u64) ‖ end of the block (u32)
//! block   = (id difference ‖ entry)* ‖ CRC-32C
//! entry of a segment     = (2 * run number difference + has next ‖ net amount)+
//! entry of a larger span = mask of its 16 children (u16) ‖ net amount
//! ```
//!
//! A *run* is 64 records. Integers in blocks are compact, and the entry of a bank has no amounts.
//! A look-up reads the fences and one block. The index is derived and replica-local: if it is wrong
//! despite its checksums, so is only this replica's page.
//!
//! Every checksum covers the Merkle root of the span's records, so the index of another history
//! fails them. Those of format versions 1 and 2 cover no root. Such an index of a segment is used only
//! if [its file has that root](IndexSource::has_matching_page_table), and one of a larger span only
//! if [the source permits it](IndexSource::can_use_rootless_index).
//!
//! In an index without the *lists senders* bit, which format version 1 lacks, the entry of a bank
//! omits its rejections and markers. Such an index serves only accounts.

use std::ops::Range;

use bytes::Bytes;
use crc_fast::CrcAlgorithm;
use heronfield_protocol::{AccountId, BankId, Compact, Digest, FormatError};

use super::{IndexSource, Span, Subject};

/// The number of records in a run, which is the unit of a verified read.
pub(super) const RUN_RECORD_COUNT: u64 = 64;
/// A block ends with the first entry that reaches this size.
const BLOCK_BYTES: usize = 8 << 10;
/// Covers the fences of a typical segment.
const FIRST_READ_BYTES: usize = 8 << 10;
const FENCE_BYTES: usize = 13;
const WORD_BYTES: usize = size_of::<u32>();
const SENDERS_BIT: u32 = 1 << 31;

/// What a span holds for one subject. Amounts are modulo 2^64.
#[derive(Debug, Default)]
pub struct Activity {
    pub(super) net_amount: i64,
    /// Of a segment: the ascending numbers of the runs with the subject, and their net amounts.
    pub(super) runs: Vec<(u32, i64)>,
    /// Of a larger span: one bit for each child with the subject.
    pub(super) child_mask: u16,
}

impl Activity {
    /// Adds `change` to run `run_number`, which is not below any earlier one.
    #[inline]
    pub(super) fn add_change(&mut self, run_number: u32, change: i64) {
        self.net_amount = self.net_amount.wrapping_add(change);
        match self.runs.last_mut() {
            Some((number, amount)) if *number == run_number => {
                *amount = amount.wrapping_add(change);
            }
            _ => self.runs.push((run_number, change)),
        }
    }

    pub(super) fn clear_entries(&mut self) {
        self.runs.clear();
        (self.net_amount, self.child_mask) = (0, 0);
    }

    fn encode_entry(&self, level: u32, is_bank: bool, output: &mut Vec<u8>) {
        let encode_amount = |amount: i64, output: &mut Vec<u8>| {
            if !is_bank {
                amount.encode_into(output);
            }
        };
        if level > 0 {
            output.extend(self.child_mask.to_le_bytes());
            return encode_amount(self.net_amount, output);
        }
        let mut previous_number = 0;
        for (index, &(run_number, amount)) in self.runs.iter().enumerate() {
            let has_next = index + 1 < self.runs.len();
            ((run_number - previous_number) << 1 | u32::from(has_next)).encode_into(output);
            encode_amount(amount, output);
            previous_number = run_number;
        }
    }

    #[inline]
    fn decode_entry(
        &mut self,
        level: u32,
        is_bank: bool,
        input: &mut &[u8],
    ) -> Result<(), FormatError> {
        let decode_amount = |input: &mut &[u8]| {
            if is_bank {
                Ok(0)
            } else {
                i64::decode_from(input)
            }
        };
        self.clear_entries();
        if level > 0 {
            self.child_mask = u16::from_le_bytes(Compact::decode_from(input)?);
            self.net_amount = decode_amount(input)?;
            return Ok(());
        }
        let mut run_number = 0_u32;
        loop {
            let word = u32::decode_from(input)?;
            run_number = run_number.wrapping_add(word >> 1);
            self.add_change(run_number, decode_amount(input)?);
            if word & 1 == 0 {
                return Ok(());
            }
        }
    }
}

/// The sort key of a subject.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Key {
    pub is_bank: bool,
    pub id: u64,
}

impl From<Subject> for Key {
    fn from(subject: Subject) -> Self {
        let (is_bank, id) = match subject {
            Subject::Account(AccountId(id)) => (false, id),
            Subject::Bank(BankId(id)) | Subject::Sender(BankId(id)) => (true, id.into()),
            // No bank has this id.
            Subject::AllBanks => (true, u64::MAX),
        };
        Self { is_bank, id }
    }
}

/// What the checksums of an index cover besides its bytes.
#[derive(Clone, Copy)]
struct Salt {
    span: Span,
    /// `None` in format versions 1 and 2.
    root: Option<Digest>,
}

impl Salt {
    /// `offset` is that of `bytes` among the blocks, or `usize::MAX` for the fences.
    fn compute_checksum(self, offset: usize, bytes: &[u8]) -> [u8; WORD_BYTES] {
        let mut digest = crc_fast::Digest::new(CrcAlgorithm::Crc32Iscsi);
        let position = [self.span.level.into(), self.span.number, offset as u64];
        digest.update(position.map(u64::to_le_bytes).as_flattened());
        if let Some(root) = self.root {
            digest.update(&root.0);
        }
        digest.update(bytes);
        (digest.finalize() as u32).to_le_bytes()
    }

    fn remove_checksum(self, offset: usize, mut bytes: Bytes) -> Option<Bytes> {
        let checksum = bytes.split_off(bytes.len().checked_sub(WORD_BYTES)?);
        (*checksum == self.compute_checksum(offset, &bytes)).then_some(bytes)
    }
}

/// Returns whether `span` has an index of this history, judging by its fences.
pub fn has_activity_index(source: &impl IndexSource, span: Span) -> bool {
    IndexCursor::open_span(source, span).is_some()
}

/// Encodes the index of a span from entries in ascending order.
pub(super) struct IndexWriter {
    salt: Salt,
    fences: Vec<u8>,
    blocks: Vec<u8>,
    block_start: usize,
    previous_key: Key,
}

impl IndexWriter {
    /// `root` is the Merkle root of the records of `span`.
    pub fn new(span: Span, root: Digest) -> Self {
        Self {
            salt: Salt {
                span,
                root: Some(root),
            },
            fences: Vec::new(),
            blocks: Vec::new(),
            block_start: 0,
            previous_key: Key::default(),
        }
    }

    #[inline]
    pub fn write_entry(&mut self, key: Key, activity: &Activity) {
        if key.is_bank != self.previous_key.is_bank
            || self.blocks.len() - self.block_start >= BLOCK_BYTES
        {
            self.finish_block();
        }
        if self.blocks.len() == self.block_start {
            self.fences.push(key.is_bank.into());
            self.fences.extend(key.id.to_le_bytes());
            self.previous_key = key;
        }
        (key.id - self.previous_key.id).encode_into(&mut self.blocks);
        activity.encode_entry(self.salt.span.level, key.is_bank, &mut self.blocks);
        self.previous_key = key;
    }

    fn finish_block(&mut self) {
        let entries = &self.blocks[self.block_start..];
        if !entries.is_empty() {
            let checksum = self.salt.compute_checksum(self.block_start, entries);
            self.blocks.extend(checksum);
            self.block_start = self.blocks.len();
            self.fences.extend((self.block_start as u32).to_le_bytes());
        }
    }

    /// `has_senders` is whether the entries of banks cover every record that they sent.
    pub fn finish_index(mut self, has_senders: bool) -> Vec<u8> {
        self.finish_block();
        let block_count = (self.fences.len() / FENCE_BYTES) as u32;
        let first_word = block_count | if has_senders { SENDERS_BIT } else { 0 };
        let header = [&first_word.to_le_bytes(), &self.fences[..]].concat();
        let checksum = self.salt.compute_checksum(usize::MAX, &header);
        // The blocks of a large span take 7 bytes per account, so they are not copied.
        self.blocks.splice(..0, header.into_iter().chain(checksum));
        self.blocks
    }
}

/// A position in the index of a span. Its methods return `None` if the index is absent, damaged or
/// of another history, and report damage to the source.
pub(super) struct IndexCursor<'a, S> {
    source: &'a S,
    salt: Salt,
    fences: Bytes,
    next_block_index: usize,
    block: Bytes,
    offset_in_block: usize,
    /// Whether the entries of banks cover every record that they sent.
    pub has_senders: bool,
    /// The key of the last entry that was read.
    pub key: Key,
    /// Its content.
    pub activity: Activity,
}

impl<'a, S: IndexSource> IndexCursor<'a, S> {
    /// Reads the fences. The cursor is before the first entry.
    pub fn open_span(source: &'a S, span: Span) -> Option<Self> {
        let root = source.get_span_root(span)?;
        let prefix = source.read_activity_index(span, 0..FIRST_READ_BYTES)?;
        let first_word = u32::from_le_bytes(*report_damage(source, span, prefix.first_chunk())?);
        let read_fences = || {
            let block_count = (first_word & !SENDERS_BIT) as usize;
            let length = block_count * FENCE_BYTES + 2 * WORD_BYTES;
            let header = match length <= prefix.len() {
                true => prefix.slice(..length),
                false => source.read_activity_index(span, 0..length)?,
            };
            [Some(root), None].into_iter().find_map(|root| {
                let salt = Salt { span, root };
                Some((salt, salt.remove_checksum(usize::MAX, header.clone())?))
            })
        };
        let (salt, header) = report_damage(source, span, read_fences())?;
        let can_omit_root = || match span.level {
            0 => source.has_matching_page_table(span.number),
            _ => source.can_use_rootless_index(span),
        };
        // The file of a larger span stays until it is replaced, because in format version 1 it is
        // the only evidence of pruned segments.
        if salt.root.is_none() && !can_omit_root() {
            return None;
        }
        Some(Self {
            source,
            salt,
            fences: header.slice(WORD_BYTES..),
            next_block_index: 0,
            block: Bytes::new(),
            offset_in_block: 0,
            has_senders: first_word & SENDERS_BIT != 0,
            key: Key::default(),
            activity: Activity::default(),
        })
    }

    /// Returns the entry of `key`, which is empty if the span does not mention it.
    pub fn find_activity(mut self, key: Key) -> Option<Activity> {
        let block_count = self
            .get_fences()
            .partition_point(|fence| decode_fence(fence).0 <= key);
        self.next_block_index = block_count.saturating_sub(1);
        while self.read_entry()? && self.key <= key {
            if self.key == key {
                return Some(self.activity);
            }
            if self.offset_in_block == self.block.len() {
                break;
            }
        }
        Some(Activity::default())
    }

    /// Moves to the next entry, and returns whether there is one.
    #[inline]
    pub fn read_entry(&mut self) -> Option<bool> {
        let result = self.decode_next_entry();
        report_damage(self.source, self.salt.span, result)
    }

    #[inline]
    fn decode_next_entry(&mut self) -> Option<bool> {
        if self.offset_in_block == self.block.len() {
            if self.next_block_index == self.get_fences().len() {
                return Some(false);
            }
            self.read_next_block()?;
        }
        let input = &mut &self.block[self.offset_in_block..];
        self.key.id = self.key.id.wrapping_add(u64::decode_from(input).ok()?);
        self.activity
            .decode_entry(self.salt.span.level, self.key.is_bank, input)
            .ok()?;
        self.offset_in_block = self.block.len() - input.len();
        Some(true)
    }

    fn read_next_block(&mut self) -> Option<()> {
        let fences = self.get_fences();
        let previous_index = self.next_block_index.checked_sub(1);
        let start = previous_index.map_or(0, |index| decode_fence(&fences[index]).1);
        let (key, end) = decode_fence(&fences[self.next_block_index]);
        let header_length = self.fences.len() + 2 * WORD_BYTES;
        let byte_range: Range<usize> = header_length + start..header_length + end;
        let bytes = self
            .source
            .read_activity_index(self.salt.span, byte_range)?;
        self.block = self.salt.remove_checksum(start, bytes)?;
        (self.key, self.offset_in_block) = (key, 0);
        self.next_block_index += 1;
        Some(())
    }

    fn get_fences(&self) -> &[[u8; FENCE_BYTES]] {
        self.fences.as_chunks().0
    }
}

#[inline]
fn report_damage<T>(source: &impl IndexSource, span: Span, result: Option<T>) -> Option<T> {
    if result.is_none() {
        source.discard_activity_index(span);
    }
    result
}

/// Returns the first key of a block and the offset of its end.
fn decode_fence(&[kind, id @ .., a, b, c, d]: &[u8; FENCE_BYTES]) -> (Key, usize) {
    let (is_bank, id) = (kind != 0, u64::from_le_bytes(id));
    (
        Key { is_bank, id },
        u32::from_le_bytes([a, b, c, d]) as usize,
    )
}
