//! The tables of receivers and of the details' position, and the offers in the table of holds.

use std::ops::Range;

use heronfield_protocol::{
    BankId, BankName, DetailsRef, Digest, EncryptionKey, Hold, Offer, PaymentEnd, PaymentEndEvent,
    PaymentKey, Receiver, ReceivingMode, TermsDigest, WriteEvent,
};

use super::rows::{DetailsPositionRow, HoldRow, ReceiverRow};
use super::{ApplyError, Tables};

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

    /// Returns an offer whose end has no record yet, as the event that would settle it.
    pub(crate) fn find_offer(&self, key: PaymentKey) -> Option<PaymentEndEvent> {
        let row_index = self
            .lookups
            .offer_indexes
            .get(&(key.debit_bank_id, key.id))?;
        Some(self.describe_offer(*row_index))
    }

    /// Returns the event that would settle the offer at `row_index`.
    pub(super) fn describe_offer(&self, row_index: u32) -> PaymentEndEvent {
        let row = self.holds.get_row(row_index);
        PaymentEndEvent {
            offer: self.describe_hold(row_index),
            offer_record_index: row.offer_record_index,
            end: PaymentEnd::Settled,
            details: (row.details_length > 0).then_some(DetailsRef {
                digest: Digest(row.group_digest),
                offset: row.details_offset,
                length: row.details_length,
            }),
            terms_digest: (row.has_terms_digest != 0)
                .then(|| TermsDigest::from_bytes(row.terms_digest)),
        }
    }

    /// Reserves the funds of `offer`, the command of the `write` that is being applied.
    pub(super) fn insert_offer(
        &mut self,
        write: &WriteEvent<'_>,
        offer: &Offer<'_>,
    ) -> Result<(), ApplyError> {
        let mut template = HoldRow {
            is_offer: true.into(),
            has_terms_digest: write.terms_digest.is_some().into(),
            terms_digest: write
                .terms_digest
                .as_ref()
                .map_or([0; 8], TermsDigest::to_bytes),
            offer_record_index: self.counters.record_count - 1,
            ..HoldRow::default()
        };
        if let Some(details) = &write.details {
            template.group_digest = details.digest.0;
            (template.details_offset, template.details_length) = (details.offset, details.length);
        }
        let hold = Hold {
            transfer: offer.transfer.to_borrowed(),
            timeout_us: offer.timeout_us,
            group_digest: None,
        };
        self.insert_hold(write.bank_id, write.id, &hold, template)
    }

    /// Returns the number of offers in the table: those of `bank_id`, and all.
    pub(crate) fn count_offers(&self, bank_id: BankId) -> (u32, usize) {
        let bank_count = self.lookups.offer_counts.get(&bank_id).copied();
        (bank_count.unwrap_or(0), self.lookups.offer_indexes.len())
    }
}
