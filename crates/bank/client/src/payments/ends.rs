//! Finds how offers and queued transfers have ended: in the state, by their links, or else in the bank's feed.

use std::collections::BTreeMap;

use heronfield_protocol::{
    Detail, Event, LinkKind, Operation, Outcome, Payment, PaymentLink, PaymentState,
};

use parking_lot::Mutex;

use super::PaymentError;
use super::reader::{FeedEntry, OVER_BUDGET, Reader, is_outage};

/// The most pages that are scanned, one after the other, on the budget of a sender.
const MAX_SENDER_PAGE_COUNT: usize = 8;

/// Bounds the memory of [`EndScans`].
const MAX_SAVED_POSITION_COUNT: usize = 1 << 16;

/// A state, and the index of the record that proves it.
type EndResult = Result<(PaymentState, Option<u64>), PaymentError>;

/// Returns the link of `kind` of a `payment` that the ledger has not rejected.
pub(super) fn build_link(kind: LinkKind, payment: &Payment) -> PaymentLink {
    PaymentLink {
        kind,
        payment: payment.get_ref(),
        credit_bank_id: payment.credit_bank_id.unwrap_or(payment.key.debit_bank_id),
    }
}

impl Reader<'_> {
    /// Gives each of `payments`, which are as their writes have left them, its current state, or replaces it with an error.
    pub async fn update_states(self, payments: &mut [Result<Payment, PaymentError>]) {
        let open = payments
            .iter()
            .flatten()
            .filter(|payment| !payment.state.is_final());
        let mut open = BTreeMap::from_iter(
            open.map(|payment| (payment.record_index, build_link(LinkKind::End, payment))),
        );
        let mut ends = self.read_retained_ends(&open).await;
        open.retain(|index, _| !ends.contains_key(index));
        if self.get_first_link_index().is_some() {
            ends.extend(self.read_linked_ends(&open).await);
            open.retain(|index, _| !ends.contains_key(index));
        }
        ends.extend(self.scan_ends(open).await);
        for result in payments {
            if let Ok(payment) = result
                && let Some(end) = ends.get(&payment.record_index)
            {
                match end.clone() {
                    Ok(end) => (payment.state, payment.end_record_index) = end,
                    Err(error) => *result = Err(error),
                }
            }
        }
    }

    /// `open` and the result are by the index of the payment's write, here and below.
    async fn read_retained_ends(
        self,
        open: &BTreeMap<u64, PaymentLink>,
    ) -> BTreeMap<u64, EndResult> {
        let lookups = open
            .values()
            .map(|link| Operation::GetPaymentState(link.payment.key));
        let answers = self.execute_lookups(&Vec::from_iter(lookups)).await;
        let to_end = |(&index, answer): (&u64, crate::CallResult)| match answer {
            Ok(Outcome {
                detail: Detail::Progress(progress),
                ..
            }) if progress.record_index == index => {
                Some((index, Ok((progress.state, progress.end_record_index))))
            }
            Err(error) if is_outage(&error.into()) => Some((index, Err(error.into()))),
            _ => None,
        };
        open.keys().zip(answers).filter_map(to_end).collect()
    }

    async fn read_linked_ends(self, open: &BTreeMap<u64, PaymentLink>) -> BTreeMap<u64, EndResult> {
        let lookups = Vec::from_iter(open.values().copied().map(Operation::FindLink));
        let answers = self.execute_lookups(&lookups).await;
        let (mut ends, mut end_indexes) = (BTreeMap::new(), BTreeMap::new());
        for (&index, answer) in open.keys().zip(answers) {
            match answer.map(|outcome| outcome.detail) {
                Ok(Detail::RecordIndex(end_index)) => drop(end_indexes.insert(end_index, index)),
                Ok(_) => {}
                Err(error) => drop(ends.insert(index, Err(error.into()))),
            }
        }
        for (end_index, entry) in self
            .read_entries(end_indexes.keys().copied().collect())
            .await
        {
            let end = entry.and_then(|entry| match entry {
                FeedEntry::End { ended, .. } => Ok((ended.end.into(), Some(end_index))),
                _ => Err(PaymentError::UnknownRecord(end_index)),
            });
            ends.insert(end_indexes[&end_index], end);
        }
        ends
    }

    /// Finds the ends that have no link, in one pass over the bank's feed from each write to its end.
    async fn scan_ends(self, mut open: BTreeMap<u64, PaymentLink>) -> BTreeMap<u64, EndResult> {
        let (mut ends, mut page_count) = (BTreeMap::new(), 0);
        let (scans, get_reset_number) = (&self.client.get_payment_reads().scans, || {
            self.client.get_query_reset_number()
        });
        let mut reset_number = get_reset_number();
        let mut positions = scans.list_positions(reset_number, open.keys());
        while let Some(&start_index) = open.keys().map(|index| &positions[index]).min() {
            page_count += 1;
            let result = match self.sender_id {
                Some(_) if page_count > MAX_SENDER_PAGE_COUNT => Err(OVER_BUDGET),
                _ => self.read_page(start_index..u64::MAX).await,
            };
            match result {
                _ if reset_number != get_reset_number() => {
                    reset_number = get_reset_number();
                    positions = scans.list_positions(reset_number, open.keys());
                }
                // No record has ended them, so they are open.
                Ok(page) if page.end_index <= start_index => break,
                Ok(page) => {
                    for (record_index, record) in page.entries.iterate_records() {
                        if let Event::PaymentEnded(ended) = record.event
                            && open.remove(&ended.offer_record_index).is_some()
                        {
                            ends.insert(
                                ended.offer_record_index,
                                Ok((ended.end.into(), Some(record_index))),
                            );
                            positions.insert(ended.offer_record_index, record_index);
                        }
                    }
                    for index in open.keys() {
                        positions.insert(*index, page.end_index.max(positions[index]));
                    }
                    scans.save_positions(reset_number, &positions);
                    positions.retain(|index, _| open.contains_key(index));
                }
                Err(error) => {
                    // A later payment may follow the gap.
                    let failed = open.extract_if(.., |index, _| {
                        positions[index] == start_index || is_outage(&error)
                    });
                    ends.extend(failed.map(|(index, _)| (index, Err(error.clone()))));
                }
            }
        }
        ends
    }
}

/// Where the scans for ends stand, so that the retry of a call that has timed out continues.
#[derive(Default)]
pub(super) struct EndScans(Mutex<BTreeMap<(u64, u64), u64>>);

impl EndScans {
    /// Returns, for the write at each of `indexes` in the history after `reset_number`, the first record that may end it.
    fn list_positions<'a>(
        &self,
        reset_number: u64,
        indexes: impl Iterator<Item = &'a u64>,
    ) -> BTreeMap<u64, u64> {
        let saved = self.0.lock();
        let get_position = |index: u64| {
            saved
                .get(&(reset_number, index))
                .map_or(index + 1, |&position| position)
        };
        indexes.map(|&index| (index, get_position(index))).collect()
    }

    fn save_positions(&self, reset_number: u64, positions: &BTreeMap<u64, u64>) {
        let mut saved = self.0.lock();
        if saved.len() > MAX_SAVED_POSITION_COUNT {
            saved.clear();
        }
        saved.extend(
            positions
                .iter()
                .map(|(&index, &position)| ((reset_number, index), position)),
        );
    }
}
