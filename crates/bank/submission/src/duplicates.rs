//! Finds the payments that were already made under another text id.
//!
//! Programs rewrite text ids in ways that cannot be enumerated, and the ledger has only their hashes. So
//! payments are compared by accounts, amount and `created_at`.

use std::collections::{BTreeMap, HashMap};
use std::sync::LazyLock;
use std::time::Instant;

use heronfield_client::{Client, QueryError};
use heronfield_formats::table::is_digits;
use heronfield_protocol::operation::Fingerprint;
use heronfield_protocol::record::RecordedWrite;
use heronfield_protocol::{
    AccountId, Amount, Command, Digest, Operation, ResultCode, TermsDigest, Timestamp,
};

use crate::Progress;
use crate::execution::{generate_undated_id, get_result_code};

/// The units in microseconds to which a spreadsheet may truncate a time.
pub const TIME_UNITS_US: [u64; 3] = [1, 1_000_000, MINUTE_US];
/// The microseconds in a minute.
pub const MINUTE_US: u64 = 60_000_000;
/// A spreadsheet rounds an integer with more digits.
pub const MAX_EXACT_DIGIT_COUNT: usize = 15;
/// How often the history is read if its oldest records expire during the read.
const MAX_READ_COUNT: usize = 3;
const TOO_OLD: QueryError = QueryError::Refused(ResultCode::TooOld);
const HISTORY_UNAVAILABLE: QueryError = QueryError::Refused(ResultCode::HistoryUnavailable);

/// The digest of every CSV row with a text id. It is part of the format, and states no term.
static ROW_DIGEST: LazyLock<TermsDigest> = LazyLock::new(|| TermsDigest::hash_fields(&["csv"]));

/// A payment whose text id the ledger does not know.
#[derive(Clone, Copy, Debug)]
pub struct NewPayment {
    /// The time that the file states.
    pub created_at: Timestamp,
    /// The paying account.
    pub debit_account: AccountId,
    /// The receiving account.
    pub credit_account: AccountId,
    /// The amount in minor units.
    pub amount: Amount,
    /// A transfer with this [pattern](hash_id_pattern) is another payment. With `None`, every transfer is compared.
    pub id_pattern: Option<Fingerprint>,
}

/// The minute of `created_at`, the accounts and the amount in minor units.
pub type ContentKey = (u64, u64, u64, i64);

impl NewPayment {
    /// Returns the key that a payment shares with each of its possible duplicates.
    pub fn get_content_key(&self) -> ContentKey {
        (
            truncate_time(self.created_at, MINUTE_US).0,
            self.debit_account.0,
            self.credit_account.0,
            self.amount.0,
        )
    }
}

/// Rounds `time` down to a multiple of `unit_us`.
pub fn truncate_time(time: Timestamp, unit_us: u64) -> Timestamp {
    Timestamp(time.0 - time.0 % unit_us)
}

/// Returns whether the times are equal, or one is the other without its seconds or their fraction.
pub fn is_same_time(first: Timestamp, second: Timestamp) -> bool {
    TIME_UNITS_US
        .iter()
        .any(|&unit_us| first.min(second) == truncate_time(first.max(second), unit_us))
}

/// Hashes the id `text` with `9` for each digit, so that `invoice-17` and `invoice-18` have one pattern.
///
/// Returns `None` unless `text` has a letter or is a short integer. A spreadsheet may round or reorder the digits
/// of any other id.
pub fn hash_id_pattern(text: &str) -> Option<Fingerprint> {
    let has_stable_digits = text.contains(char::is_alphabetic)
        || (is_digits(text) && text.len() <= MAX_EXACT_DIGIT_COUNT);
    has_stable_digits.then(|| hash_digit_mask(text))
}

/// Like [`hash_id_pattern`], for any `text`.
pub fn hash_digit_mask(text: &str) -> Fingerprint {
    let mask_digit = |byte: u8| if byte.is_ascii_digit() { b'9' } else { byte };
    let pattern = Vec::from_iter(text.bytes().map(mask_digit));
    let digest = Digest::hash_bytes("heronfield/id-pattern", &pattern);
    digest.0.as_chunks().0[0]
}

/// Builds the digest of a CSV row from the [digit mask](hash_digit_mask), the form and the letters of its id.
pub fn build_row_digest(fingerprints: [Fingerprint; 3]) -> TermsDigest {
    let fingerprints = fingerprints
        .to_vec()
        .try_into()
        .expect("three fingerprints fit");
    ROW_DIGEST.clone().with_fingerprints(fingerprints)
}

/// Returns whether `digest` is from [`build_row_digest`], and so says nothing about parties or messages.
pub fn is_row_digest(digest: &TermsDigest) -> bool {
    digest.has_same_terms(&ROW_DIGEST)
}

/// Compares new payments with paid ones, in constant time for each.
pub struct DuplicateFinder<'a> {
    payments: &'a [NewPayment],
    /// Has an entry for the content of each of `payments`.
    paid_times: HashMap<ContentKey, PaidTimes>,
}

/// Up to two id patterns, each with the sequence number of a transfer, by a time and by whether that time is
/// truncated. Of two patterns, one differs from that of any payment.
type PaidTimes = BTreeMap<(Timestamp, bool), Vec<(Option<Fingerprint>, u64)>>;

impl<'a> DuplicateFinder<'a> {
    /// Starts a search for earlier payments of `payments`.
    pub fn new(payments: &'a [NewPayment]) -> Self {
        let keys = payments.iter().map(NewPayment::get_content_key);
        Self {
            payments,
            paid_times: keys.map(|key| (key, PaidTimes::new())).collect(),
        }
    }

    /// Compares the payments with the transfer `paid`, which the ledger applied at `sequence`.
    pub fn add_paid_transfer(&mut self, paid: &NewPayment, sequence: u64) {
        let Some(times) = self.paid_times.get_mut(&paid.get_content_key()) else {
            return;
        };
        for unit_us in TIME_UNITS_US {
            let time = truncate_time(paid.created_at, unit_us);
            let entries = times.entry((time, time != paid.created_at)).or_default();
            if entries.len() < 2 && entries.iter().all(|entry| entry.0 != paid.id_pattern) {
                entries.push((paid.id_pattern, sequence));
            }
        }
    }

    /// Maps the index of each payment that equals a paid transfer to the sequence number of that transfer.
    pub fn list_duplicates(&self) -> BTreeMap<usize, u64> {
        let find_sequence = |payment: &NewPayment| {
            let times = &self.paid_times[&payment.get_content_key()];
            TIME_UNITS_US
                .iter()
                .map(|&unit_us| (truncate_time(payment.created_at, unit_us), false))
                .chain([(payment.created_at, true)])
                .filter_map(|key| times.get(&key))
                .flatten()
                .find(|(pattern, _)| pattern.is_none() || *pattern != payment.id_pattern)
                .map(|&(_, sequence)| sequence)
        };
        let payments = self.payments.iter().enumerate();
        payments
            .filter_map(|(index, payment)| Some((index, find_sequence(payment)?)))
            .collect()
    }
}

/// Maps the index of each of `payments` that the bank has paid under a text id to the sequence number of that
/// transfer. Only writes before the block time `to` for which `is_compared` holds count; it must exclude the other
/// ids of the same file.
///
/// Reads the bank's writes since the earliest `created_at`. Fails with `too_old` if some are no longer available.
pub async fn find_duplicates(
    client: &Client,
    payments: &[NewPayment],
    to: Option<Timestamp>,
    is_compared: impl Fn(&RecordedWrite<'_>) -> bool,
    report_progress: impl Fn(Progress),
) -> Result<BTreeMap<usize, u64>, QueryError> {
    let Some(min_created_at) = payments.iter().map(|payment| payment.created_at).min() else {
        return Ok(BTreeMap::new());
    };
    let mut finder = DuplicateFinder::new(payments);
    let compare_transfer = |recorded: &RecordedWrite<'_>, paid: &NewPayment| {
        if is_compared(recorded) {
            finder.add_paid_transfer(paid, recorded.sequence);
        }
    };
    read_paid_transfers(
        client,
        min_created_at,
        to,
        compare_transfer,
        report_progress,
    )
    .await?;
    Ok(finder.list_duplicates())
}

/// Passes to `visit`, at least once, each transfer that the bank has paid under a text id before the block time `to`,
/// and that is dated in the minute of `min_created_at` or later.
pub async fn read_paid_transfers(
    client: &Client,
    min_created_at: Timestamp,
    to: Option<Timestamp>,
    mut visit: impl FnMut(&RecordedWrite<'_>, &NewPayment),
    report_progress: impl Fn(Progress),
) -> Result<(), QueryError> {
    let min_created_at = truncate_time(min_created_at, MINUTE_US);
    for _ in 0..MAX_READ_COUNT {
        let record_indexes = find_record_indexes(client, min_created_at, to).await?;
        match read_paid_range(client, record_indexes, None, &mut visit, &report_progress).await {
            Err(TOO_OLD) => {}
            result => return result.map(drop),
        }
    }
    Err(TOO_OLD)
}

/// Limits the number of the bank's writes in a range, which only their read reveals.
#[derive(Clone, Copy, Debug)]
pub struct WriteLimit {
    /// From this many writes on, their share of the records so far is extrapolated to the range.
    pub sample_count: u64,
    /// The most writes by that estimate.
    pub max_count: u64,
}

impl WriteLimit {
    fn is_exceeded(self, write_count: u64, read_count: u64, record_count: u64) -> bool {
        write_count >= self.sample_count
            && u128::from(write_count) * u128::from(record_count)
                > u128::from(self.max_count) * u128::from(read_count)
    }
}

/// Passes to `visit` each transfer among `record_indexes` that the bank has paid under a text id.
/// A repeated call starts anew, so this one continues after an outage that is shorter than the read before it.
/// Returns the number of the bank's writes, or `None` if it has stopped at `limit`.
pub async fn read_paid_range(
    client: &Client,
    record_indexes: std::ops::Range<u64>,
    limit: Option<WriteLimit>,
    mut visit: impl FnMut(&RecordedWrite<'_>, &NewPayment),
    report_progress: impl Fn(Progress),
) -> Result<Option<u64>, QueryError> {
    let (start_index, end_index) = (record_indexes.start, record_indexes.end);
    let mut reader = client.open_write_reader(record_indexes);
    let (mut next_index, mut write_count) = (start_index, 0);
    let started_at = Instant::now();
    let mut progressed_at = started_at;
    loop {
        let [read_count, record_count] =
            [next_index, end_index].map(|index| index.saturating_sub(start_index));
        if limit.is_some_and(|limit| limit.is_exceeded(write_count, read_count, record_count)) {
            return Ok(None);
        }
        report_progress(Progress::CheckingDuplicates {
            read_count,
            record_count,
        });
        let page = match reader.read_page().await {
            Ok(Some(page)) => page,
            Ok(None) => return Ok(Some(write_count)),
            Err(QueryError::Timeout(_) | QueryError::Refused(ResultCode::Throttled))
                if progressed_at.elapsed() < progressed_at - started_at
                    && !client.get_remaining_time().is_zero() =>
            {
                continue;
            }
            Err(error) => return Err(error),
        };
        progressed_at = Instant::now();
        for (record_index, record) in page.entries.iterate_records() {
            (next_index, write_count) = (record_index + 1, write_count + 1);
            if let Some(write) = record.into_recorded_write(record_index)
                && let Some(paid) = convert_paid_transfer(&write)
            {
                visit(&write, &paid);
            }
        }
    }
}

/// Returns the content of `recorded` if it is an applied transfer whose id is a hash.
fn convert_paid_transfer(recorded: &RecordedWrite<'_>) -> Option<NewPayment> {
    let write = &recorded.write;
    let Command::Transfer(transfer) = &write.command else {
        return None;
    };
    let has_text_id = uuid::Uuid::from(write.id).get_version() == Some(uuid::Version::Custom);
    let digest = write.terms_digest.as_ref();
    (has_text_id && write.result == ResultCode::Ok).then(|| NewPayment {
        created_at: recorded.get_created_at(),
        debit_account: transfer.debit_account,
        credit_account: transfer.credit_account,
        amount: transfer.amount,
        id_pattern: digest
            .filter(|digest| is_row_digest(digest))
            .and_then(|digest| digest.get_fingerprints().first().copied()),
    })
}

/// Returns the indexes of the records before `to` among which is every write of the bank that is dated
/// `min_created_at` or later.
async fn find_record_indexes(
    client: &Client,
    min_created_at: Timestamp,
    to: Option<Timestamp>,
) -> Result<std::ops::Range<u64>, QueryError> {
    let retained = client.find_range(None, None, None).await?;
    // An unused id is `too_old` once such a write has expired. In a look-up, the date 0 means unknown.
    let probe = [Operation::GetTransfer {
        id: generate_undated_id(),
        created_at: min_created_at.max(Timestamp(1)),
    }];
    let answers = client.execute_in_order(&probe, |_| {}).await;
    let is_retained = get_result_code(&answers[0]) == Some(ResultCode::NotFound);
    // The ledger accepts a write that is dated this far ahead of its block.
    let max_lead = client.get_genesis().parameters.get_max_request_lifetime();
    let from = min_created_at.saturating_sub(max_lead);
    match client.find_range(None, Some(from), to).await {
        Ok(range) if is_retained => {
            Ok(range.start_index.max(retained.start_index)..range.end_index)
        }
        Ok(range) => Ok(range.start_index..range.end_index),
        Err(error) if error.is_history_lacking() && is_retained && to.is_none() => {
            Ok(retained.start_index..retained.end_index)
        }
        Err(TOO_OLD | HISTORY_UNAVAILABLE) if is_retained => {
            match client.find_range(None, None, to).await {
                Ok(range) => Ok(retained.start_index..range.end_index),
                // `to` precedes the retained records.
                Err(TOO_OLD | HISTORY_UNAVAILABLE) => Ok(0..0),
                Err(error) => Err(error),
            }
        }
        Err(error) => Err(error),
    }
}
