//! Builds the activity index of a segment as its records arrive, and answers look-ups meanwhile.

use heronfield_protocol::{BankId, Compact, Digest, FormatError, Record};

use super::index::{Activity, IndexWriter, Key, RUN_RECORD_COUNT};
use super::{Span, Subject};

/// One occurrence of an account or a bank in a record.
#[derive(Clone, Copy, Debug)]
struct Mention {
    id: u64,
    change: i64,
    run_number: u32,
}

/// The mentions in the first records of one segment, in record order.
#[derive(Debug)]
pub struct ActivityCollector {
    segment_number: u64,
    segment_record_count: u64,
    record_count: u64,
    accounts: Vec<Mention>,
    /// `bank id << 32 | run number`, which sorts faster than a [`Mention`].
    banks: Vec<u64>,
    /// The last mention of a record's first party, which a whole request repeats.
    last_sender: Option<u64>,
}

impl ActivityCollector {
    /// Starts before the first record of segment `segment_number`.
    pub fn new(segment_number: u64, segment_record_count: u64) -> Self {
        Self {
            segment_number,
            segment_record_count,
            record_count: 0,
            accounts: Vec::with_capacity(2 * segment_record_count as usize),
            banks: Vec::new(),
            last_sender: None,
        }
    }

    /// Returns the number of the segment.
    pub fn get_segment_number(&self) -> u64 {
        self.segment_number
    }

    /// Returns the index of the next record to append.
    pub fn get_end_index(&self) -> u64 {
        self.segment_number * self.segment_record_count + self.record_count
    }

    /// Returns whether all records of the segment are appended.
    pub fn is_complete(&self) -> bool {
        self.record_count == self.segment_record_count
    }

    /// Moves records from `input` into the collector until the segment is complete or none is left.
    pub fn append_records(&mut self, input: &mut &[u8]) -> Result<(), FormatError> {
        while !input.is_empty() && !self.is_complete() {
            self.add_mentions(&Record::decode_from(input)?);
            self.record_count += 1;
        }
        Ok(())
    }

    #[inline]
    fn add_mentions(&mut self, record: &Record<'_>) {
        let run_number = (self.record_count / RUN_RECORD_COUNT) as u32;
        let pack_mention = |id: BankId| u64::from(id.0) << 32 | u64::from(run_number);
        let mut parties = record.list_parties();
        // The first party of a write, if it has any, is its sender.
        let sender = parties
            .next()
            .or_else(|| record.get_sender())
            .map(pack_mention);
        if sender.is_some() && sender != self.last_sender {
            self.banks.extend(sender);
            self.last_sender = sender;
        }
        self.banks.extend(parties.next().map(pack_mention));
        let Some(movement) = record.get_movement() else {
            return;
        };
        for account_id in [movement.debit_account, movement.credit_account] {
            self.accounts.extend(account_id.map(|account_id| Mention {
                id: account_id.0,
                change: movement.get_change(account_id).unwrap_or_default().0,
                run_number,
            }));
        }
    }

    /// Returns the activity of `subject` in the appended records.
    pub fn find_activity(&self, subject: Subject) -> Activity {
        let (Key { is_bank, id }, mut activity) = (subject.into(), Activity::default());
        let add_mention =
            |mention: Mention| activity.add_change(mention.run_number, mention.change);
        let is_match = |mention: &Mention| mention.id == id;
        match is_bank {
            true => unpack_banks(&self.banks)
                .filter(is_match)
                .for_each(add_mention),
            false => self
                .accounts
                .iter()
                .copied()
                .filter(is_match)
                .for_each(add_mention),
        }
        activity
    }

    /// Encodes the index of the complete segment, whose Merkle root is `root`.
    pub fn encode_index(&self, root: Digest) -> Vec<u8> {
        let (mut accounts, mut banks) = (self.accounts.clone(), self.banks.clone());
        // A stable sort keeps the run numbers ascending.
        accounts.sort_by_key(|mention| mention.id);
        banks.sort_unstable();
        let mut writer = IndexWriter::new(Span::from_segment(0, self.segment_number), root);
        write_entries(&mut writer, false, accounts.into_iter());
        write_entries(&mut writer, true, unpack_banks(&banks));
        writer.finish_index(true)
    }
}

fn unpack_banks(banks: &[u64]) -> impl Iterator<Item = Mention> {
    banks.iter().map(|&packed| Mention {
        id: packed >> 32,
        change: 0,
        run_number: packed as u32,
    })
}

fn write_entries(writer: &mut IndexWriter, is_bank: bool, sorted: impl Iterator<Item = Mention>) {
    let (mut mentions, mut activity) = (sorted.peekable(), Activity::default());
    while let Some(&Mention { id, .. }) = mentions.peek() {
        activity.clear_entries();
        while let Some(mention) = mentions.next_if(|mention| mention.id == id) {
            activity.add_change(mention.run_number, mention.change);
        }
        writer.write_entry(Key { is_bank, id }, &activity);
    }
}

/// Builds the activity index from all the verified records of a sealed segment with `root`.
pub fn build_activity_index(
    segment_number: u64,
    segment_record_count: u64,
    root: Digest,
    mut records: &[u8],
) -> Result<Vec<u8>, FormatError> {
    let mut collector = ActivityCollector::new(segment_number, segment_record_count);
    collector.append_records(&mut records)?;
    if !collector.is_complete() {
        return Err(FormatError::Invalid {
            field: "record count of a sealed segment",
            value: collector.record_count,
        });
    }
    Ok(collector.encode_index(root))
}
