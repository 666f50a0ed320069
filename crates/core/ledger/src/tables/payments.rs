//! The tables of receivers and of the details' position, and the offers in the table of holds.

use std::ops::Range;

use heronfield_protocol::{
    BankId, BankName, DetailsRef, EncryptionKey, PaymentEndEvent, PaymentKey, Receiver,
    ReceivingMode,
};

use super::Tables;
use super::rows::{DetailsPositionRow, ReceiverRow};

impl Tables {
    /// Returns the indexes from the first record with details to the last.
    pub fn get_details_indexes(&self) -> Range<u64> {
        self.get_details_position().map_or(0..0, |row| {
            row.first_record_index..row.last_record_index + 1
        })
    }

    /// Returns the offset in its segment's details file of the details of the next record.
    pub(crate) fn get_next_details_offset(&self, segment_record_count: u64) -> u32 {
        let segment_number = self.counters.record_count / segment_record_count;
        self.get_details_position()
            .filter(|row| row.last_record_index / segment_record_count == segment_number)
            .map_or(0, |row| row.end_offset as u32)
    }

    fn get_details_position(&self) -> Option<&DetailsPositionRow> {
        (self.details_position.get_row_count() > 0).then(|| self.details_position.get_row(0))
    }

    /// Notes that the record that is being applied has `details`.
    pub(super) fn advance_details_position(&mut self, details: &DetailsRef) {
        let record_index = self.counters.record_count - 1;
        if self.details_position.get_row_count() == 0 {
            self.details_position.push_row(DetailsPositionRow {
                first_record_index: record_index,
                ..DetailsPositionRow::default()
            });
        }
        let row = self.details_position.get_row_mut(0);
        (row.last_record_index, row.end_offset) = (record_index, details.get_byte_range().end);
    }

    /// Returns the receiver that has `name`.
    pub(crate) fn find_receiver(&self, name: BankName) -> Option<Receiver> {
        let (bank_index, bank) = self.find_member(name)?;
        let key = self.get_receiver(bank_index).map(|row| row.encryption_key);
        Some(Receiver {
            bank_id: BankId(bank.bank_id),
            mode: self.get_receiving_mode(bank_index),
            encryption_key: key.filter(|key| *key != [0; 32]).map(EncryptionKey),
        })
    }

    pub(crate) fn get_receiving_mode(&self, bank_index: u32) -> ReceivingMode {
        let tag = self.get_receiver(bank_index).map_or(0, |row| row.mode);
        ReceivingMode::ALL
            .get(usize::from(tag))
            .copied()
            .unwrap_or_default()
    }

    fn get_receiver(&self, bank_index: u32) -> Option<&ReceiverRow> {
        (bank_index < self.receivers.get_row_count()).then(|| self.receivers.get_row(bank_index))
    }

    pub(super) fn get_receiver_mut(&mut self, bank_index: u32) -> &mut ReceiverRow {
        while self.receivers.get_row_count() <= bank_index {
            self.receivers.push_row(ReceiverRow::default());
        }
        self.receivers.get_row_mut(bank_index)
    }

    /// Returns an offer whose end has no record yet, as the end that it has unless it is answered.
    pub(crate) fn find_offer(&self, key: PaymentKey) -> Option<PaymentEndEvent> {
        let row_index = self
            .lookups
            .offer_indexes
            .get(&(key.debit_bank_id, key.id))?;
        Some(self.build_expiry(*row_index))
    }

    /// Returns the number of offers in the table: those of `bank_id`, and all.
    pub(crate) fn count_offers(&self, bank_id: BankId) -> (u32, usize) {
        let bank_count = self.lookups.offer_counts.get(&bank_id).copied();
        (bank_count.unwrap_or(0), self.lookups.offer_indexes.len())
    }
}
