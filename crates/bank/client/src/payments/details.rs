//! Reads the details of payments and notices.

use heronfield_protocol::{DetailsRef, Event, Payment, Record};

use super::PaymentError;
use super::encryption::Binding;
use crate::Client;

/// The details of one record.
struct DetailsSource {
    record_index: u64,
    reference: DetailsRef,
    binding: Binding,
    is_end: bool,
}

impl DetailsSource {
    fn from_record(record_index: u64, record: &Record<'_>) -> Option<Self> {
        let (write_index, reference) = record.locate_details(record_index)?;
        let binding = match &record.event {
            Event::Write(write) => Binding::new(
                write.bank_id,
                write.id,
                write.command.get_payment_transfer(),
            ),
            Event::PaymentEnded(ended) => {
                let offer = &ended.offer;
                Binding::new(offer.bank_id, offer.hold_id, Some(&offer.build_transfer()))
            }
            _ => return None,
        };
        Some(Self {
            record_index,
            reference,
            binding,
            is_end: write_index != record_index,
        })
    }
}

impl Client {
    /// Returns the decrypted details of each of `records`, or `None` for one that has none. The
    /// settlement of an offer has those of the offer.
    ///
    /// The records are from this bank's feed or statements, each after its index. One query reads up
    /// to 512 KiB of the bank's details between the first and the last, so pass whole pages.
    pub async fn read_details(
        &self,
        records: &[(u64, &Record<'_>)],
    ) -> Vec<Result<Option<Vec<u8>>, PaymentError>> {
        let sources = records
            .iter()
            .map(|&(record_index, record)| DetailsSource::from_record(record_index, record));
        self.read_sources(sources.collect()).await
    }

    /// Returns the decrypted details of `payment`, if it has any.
    pub async fn get_payment_details(
        &self,
        payment: &Payment,
    ) -> Result<Option<Vec<u8>>, PaymentError> {
        self.read_payment_details(&[payment]).await.remove(0)
    }

    /// Like [`Self::get_payment_details`], for payments whose records are close to each other.
    pub(super) async fn read_payment_details(
        &self,
        payments: &[&Payment],
    ) -> Vec<Result<Option<Vec<u8>>, PaymentError>> {
        let to_source = |payment: &&Payment| {
            payment.details.map(|reference| DetailsSource {
                record_index: payment.record_index,
                reference,
                binding: Binding::new(
                    payment.key.debit_bank_id,
                    payment.key.id,
                    Some(&payment.transfer),
                ),
                is_end: false,
            })
        };
        self.read_sources(payments.iter().map(to_source).collect())
            .await
    }

    /// Like [`Self::get_payment_details`], but returns the bytes as they were sent.
    pub async fn get_encrypted_details(
        &self,
        payment: &Payment,
    ) -> Result<Option<Vec<u8>>, PaymentError> {
        let reference = payment
            .details
            .map(|reference| (payment.record_index, reference));
        let mut fetched = self
            .fetch_details(reference.into_iter().collect(), false)
            .await;
        Ok(fetched.remove(&payment.record_index).transpose()?)
    }

    async fn read_sources(
        &self,
        sources: Vec<Option<DetailsSource>>,
    ) -> Vec<Result<Option<Vec<u8>>, PaymentError>> {
        let references = sources
            .iter()
            .flatten()
            .map(|source| (source.record_index, source.reference));
        let includes_ends = sources.iter().flatten().any(|source| source.is_end);
        let fetched = self
            .fetch_details(references.collect(), includes_ends)
            .await;
        let open_source = |source: DetailsSource| {
            let details = fetched[&source.record_index]
                .as_ref()
                .map_err(|&error| error)?;
            self.get_encryption().open_details(source.binding, details)
        };
        Vec::from_iter(
            sources
                .into_iter()
                .map(|source| source.map(open_source).transpose()),
        )
    }
}
