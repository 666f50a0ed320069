//! Finds the one return of a payment, or the attempt under which to send it.
//!
//! Attempt n of a return has an id that derives from the payment and n. From rules version 5 the ledger links a payment to
//! its return and refuses a second one, under any attempt. A return from before those rules has no link, so for an earlier
//! payment every client sends attempt n only after it has seen that each earlier id is used, and not by a settled return.
//! The ledger executes an id once, so at most one attempt moves money. Clients of release 0.4 know only that chain.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use futures_util::future::join;
use heronfield_protocol::{
    Detail, LinkKind, Operation, Payment, PaymentKey, PaymentState, ResultCode, Timestamp,
    WriteKind,
};

use super::PaymentError;
use super::ends::build_link;
use super::reader::{FeedEntry, OVER_BUDGET, Reader, get_expired_index};
use crate::get_result_code;

/// A chain ends where this many ids in a row show no use. The paying bank does not see every write that has taken one.
const UNUSED_RUN_LENGTH: u32 = 16;
/// The most attempts that one round trip looks up. Each round has four times as many as the one before.
const MAX_ROUND_LENGTH: u32 = 4096;
/// The chain of a payment with links, and one that is read on the budget of a sender, is followed this far.
const MAX_BOUNDED_ATTEMPT: u32 = 256;
/// The bank's clock may be behind by this much.
const CLOCK_MARGIN: Duration = Duration::from_secs(3600);

/// The settled return of a payment.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ReturnLocation {
    pub record_index: u64,
    /// Known if the chain has shown it.
    pub key: Option<PaymentKey>,
}

/// What the ledger knows of the return of a payment.
#[derive(Default)]
pub(super) struct ReturnSearch {
    pub location: Option<ReturnLocation>,
    /// The first attempt whose id is unused. Only the credited bank sees that.
    pub unused_attempt: Option<u32>,
    /// Whether the ledger has said that it may have forgotten the return.
    pub is_beyond_window: bool,
}

impl ReturnSearch {
    /// A faulty bank may have settled several attempts under earlier rules. The first counts.
    fn add_return(&mut self, record_index: u64, key: Option<PaymentKey>) {
        if self
            .location
            .is_none_or(|first| record_index < first.record_index)
        {
            self.location = Some(ReturnLocation { record_index, key });
        }
    }
}

pub(super) fn get_return_key(original: &Payment, attempt: u32) -> PaymentKey {
    PaymentKey {
        debit_bank_id: build_link(LinkKind::Return, original).credit_bank_id,
        id: original.get_ref().derive_return_id(attempt),
    }
}

impl Reader<'_> {
    /// Returns whether every return of `original` has a link.
    pub fn has_links(self, original: &Payment) -> bool {
        self.get_first_link_index()
            .is_some_and(|index| index <= original.record_index)
    }

    /// Searches for the return of the settled `original`. With `needs_attempt`, the bank must be the credited one.
    pub async fn search_return(
        self,
        original: &Payment,
        needs_attempt: bool,
    ) -> Result<ReturnSearch, PaymentError> {
        let link = Operation::FindLink(build_link(LinkKind::Return, original));
        let links = Vec::from_iter(self.get_first_link_index().map(|_| link));
        let has_links = self.has_links(original);
        let follow_chain = async {
            match has_links && !needs_attempt {
                true => Ok(ReturnSearch::default()),
                false => self.follow_chain(original, has_links).await,
            }
        };
        let (answers, search) = join(self.execute_lookups(&links), follow_chain).await;
        let mut search = search?;
        for answer in answers {
            let outcome = answer?;
            search.is_beyond_window = outcome.result == ResultCode::BeyondIdWindow;
            if let Detail::RecordIndex(record_index) = outcome.detail {
                search.add_return(record_index, None);
            }
        }
        Ok(search)
    }

    async fn follow_chain(
        self,
        original: &Payment,
        has_links: bool,
    ) -> Result<ReturnSearch, PaymentError> {
        let (mut search, mut attempts) = (ReturnSearch::default(), 0..UNUSED_RUN_LENGTH);
        let mut used_end = 0;
        loop {
            let (last_used, expired_indexes) = self
                .look_up_attempts(original, attempts.clone(), &mut search)
                .await?;
            used_end = last_used.map_or(used_end, |attempt| attempt + 1);
            if has_links {
                if search.unused_attempt.is_some() || attempts.end >= MAX_BOUNDED_ATTEMPT {
                    // No flood of writes can take the id of every attempt.
                    search.unused_attempt.get_or_insert_with(rand::random);
                    return Ok(search);
                }
            } else {
                for (record_index, entry) in self.read_entries(expired_indexes).await {
                    if let FeedEntry::Payment(record) = entry?
                        && record.payment.original == Some(original.get_ref())
                    {
                        search.add_return(record_index, Some(record.payment.key));
                    }
                }
                if search.location.is_some() || attempts.end - used_end >= UNUSED_RUN_LENGTH {
                    return Ok(search);
                }
                if self.sender_id.is_some() && attempts.end >= MAX_BOUNDED_ATTEMPT {
                    return Err(OVER_BUDGET);
                }
            }
            let length = MAX_ROUND_LENGTH.min(4 * attempts.len() as u32);
            attempts = attempts.end..attempts.end.saturating_add(length);
        }
    }

    /// Adds what the retained ids of `attempts` show to `search`. Returns the last attempt whose id is used, and the
    /// records of the expired ids.
    async fn look_up_attempts(
        self,
        original: &Payment,
        attempts: Range<u32>,
        search: &mut ReturnSearch,
    ) -> Result<(Option<u32>, BTreeSet<u64>), PaymentError> {
        let keys = Vec::from_iter(
            attempts
                .clone()
                .map(|attempt| get_return_key(original, attempt)),
        );
        let build_lookup = |&key: &PaymentKey| match key.debit_bank_id == self.client.get_bank_id()
        {
            // No horizon covers this date, so only a tombstone is `too_old`.
            true => Operation::GetTransfer {
                id: key.id,
                created_at: Timestamp(u64::MAX),
            },
            false => Operation::GetPayment(key),
        };
        let answers = self
            .execute_lookups(&Vec::from_iter(keys.iter().map(build_lookup)))
            .await;
        let (mut last_used, mut expired_indexes) = (None, BTreeSet::new());
        for ((attempt, key), answer) in attempts.zip(keys).zip(answers) {
            let is_tombstone = get_result_code(&answer) == Some(ResultCode::TooOld);
            if let Some(record_index) = get_expired_index(&answer) {
                expired_indexes.insert(record_index);
            } else if !is_tombstone {
                let outcome = answer?;
                match outcome.detail {
                    // The ledger settles a return only under an id that derives from its original.
                    Detail::StoredWrite(write)
                        if write.kind == WriteKind::ReturnPayment && write.has_moved_money =>
                    {
                        search.add_return(write.record_index, Some(key));
                    }
                    Detail::Payment(payment)
                        if payment.state == PaymentState::Settled && payment.original.is_some() =>
                    {
                        search.add_return(payment.record_index, Some(key));
                    }
                    Detail::None if outcome.result != ResultCode::ReturnRejected => {
                        search.unused_attempt.get_or_insert(attempt);
                        continue;
                    }
                    _ => {}
                }
            }
            last_used = Some(attempt);
        }
        Ok((last_used, expired_indexes))
    }

    /// Returns whether the ledger may have forgotten the id of a return of `original`, for rules that do not say so.
    pub async fn may_be_beyond_window(self, original: &Payment) -> Result<bool, PaymentError> {
        let retention = Duration::from_micros(self.client.get_genesis().parameters.id_retention_us);
        if Timestamp::read_clock().saturating_add(CLOCK_MARGIN)
            < original.timestamp.saturating_add(retention)
        {
            return Ok(false);
        }
        let record_index = original.record_index;
        let is_retained = Operation::RequireIndex {
            end_index: record_index,
            dependent_count: 0,
        };
        let lookup = self.execute_lookups(&[is_retained]).await.remove(0);
        if get_result_code(&lookup) != Some(ResultCode::IndexBehind) {
            return Ok(lookup.map(|_| false)?);
        }
        let lookup = self
            .execute_lookups(&[Operation::GetPayment(original.key)])
            .await
            .remove(0);
        match get_expired_index(&lookup) {
            Some(oldest_index) => Ok(oldest_index != record_index),
            None => Ok(lookup.map(|_| true)?),
        }
    }
}
