//! Writes the markers that later submissions look up.
//!
//! The expiry of a marker raises the bank's horizon to its date, which makes each unsent payment up to
//! that date `too_old`. So a marker is dated before its payments, or else as early as the ledger accepts.

use std::time::Duration;

use heronfield_client::{CallResult, Client, ClientError};
use heronfield_protocol::{Command, Operation, OperationId, ResultCode, TermsDigest, Timestamp};

use super::{generate_undated_id, get_result_code};

/// How long a marker precedes its payments. After its expiry, the dates in between remain for other markers.
const DATE_OFFSET: Duration = Duration::from_millis(1);
/// What a retry adds to the earliest accepted date, by the number of consecutive retries that have written nothing.
/// The horizon may rise during the search for that date.
const RETRY_MARGINS_S: [u64; 5] = [0, 1, 16, 256, u32::MAX as u64];
/// How many dates one request of that search tests.
const PROBE_COUNT: u64 = 1024;

/// The id and the digest of a marker.
pub type Marker = (OperationId, Option<TermsDigest>);

fn is_too_old(answer: &CallResult) -> bool {
    get_result_code(answer) == Some(ResultCode::TooOld)
}

/// Selects one of [`RETRY_MARGINS_S`]. Each margin that is used may raise the horizon by as much.
#[derive(Default)]
struct RetryMargins {
    failure_count: usize,
}

impl RetryMargins {
    /// Returns `None` after the last retry.
    fn get_margin(&self) -> Option<Duration> {
        RETRY_MARGINS_S
            .get(self.failure_count)
            .map(|&seconds| Duration::from_secs(seconds))
    }

    fn record_retry(&mut self, answers: &[CallResult]) {
        self.failure_count = match answers.iter().all(is_too_old) {
            true => self.failure_count + 1,
            false => 0,
        };
    }
}

/// Writes `markers` in order, for payments that are dated `min_payment_date` or later. Returns one answer each.
pub async fn write_markers(
    client: &Client,
    markers: &[Marker],
    min_payment_date: Timestamp,
) -> Vec<CallResult> {
    let build_write = |(id, digest): &Marker, created_at| {
        Operation::build_write(*id, created_at, Command::Marker).with_terms_digest(digest.clone())
    };
    // In a look-up, the date 0 means that the date is unknown.
    let mut created_at = min_payment_date
        .min(Timestamp::read_clock())
        .saturating_sub(DATE_OFFSET)
        .max(Timestamp(1));
    let writes = Vec::from_iter(markers.iter().map(|marker| build_write(marker, created_at)));
    let mut answers = client.execute_in_order(&writes, |_| {}).await;
    let mut margins = RetryMargins::default();
    while let Some(margin) = margins.get_margin() {
        let indexes =
            Vec::from_iter((0..answers.len()).filter(|&index| is_too_old(&answers[index])));
        if indexes.is_empty() {
            break;
        }
        let new_answers = match find_accepted_date(client, created_at).await {
            // The date is not the cause: the id is used, and no archive has its record.
            Ok(date) if date == created_at => break,
            Ok(date) => {
                created_at = date.saturating_add(margin).min(Timestamp::read_clock());
                let writes = indexes
                    .iter()
                    .map(|&index| build_write(&markers[index], created_at));
                let writes = Vec::from_iter(writes);
                client.execute_in_order(&writes, |_| {}).await
            }
            Err(error) => {
                indexes
                    .iter()
                    .for_each(|&index| answers[index] = Err(error));
                break;
            }
        };
        margins.record_retry(&new_answers);
        for (index, answer) in indexes.into_iter().zip(new_answers) {
            answers[index] = answer;
        }
    }
    answers
}

/// Returns the first date from `min_date` on under which a new id is not `too_old`, at most the present.
async fn find_accepted_date(
    client: &Client,
    min_date: Timestamp,
) -> Result<Timestamp, ClientError> {
    let id = generate_undated_id();
    let (mut start, mut end) = (min_date.0, Timestamp::read_clock().0);
    while start < end {
        let step = (end - start).div_ceil(PROBE_COUNT);
        let dates = (start..end).step_by(step as usize);
        let lookups = Vec::from_iter(dates.clone().map(|date| Operation::GetTransfer {
            id,
            created_at: Timestamp(date),
        }));
        for (date, answer) in dates.zip(client.execute_in_order(&lookups, |_| {}).await) {
            if !is_too_old(&answer) {
                end = answer.map(|_| date)?;
                break;
            }
            start = date + 1;
        }
    }
    Ok(Timestamp(end))
}

#[cfg(test)]
mod tests {
    use heronfield_client::OutcomeUnknown;
    use heronfield_protocol::Outcome;

    use super::*;

    #[test]
    fn reset_the_margin_after_a_retry_that_wrote_a_marker() {
        let too_old: CallResult = Err(OutcomeUnknown::Indeterminate(ResultCode::TooOld).into());
        let answers = [too_old, Ok(Outcome::new(ResultCode::Ok, 1))];
        let mut margins = RetryMargins::default();
        for _ in RETRY_MARGINS_S {
            margins.record_retry(&answers[..1]);
            assert_eq!(margins.get_margin(), Some(Duration::from_secs(1)));
            margins.record_retry(&answers);
            assert_eq!(margins.get_margin(), Some(Duration::ZERO));
        }
        for _ in RETRY_MARGINS_S {
            margins.record_retry(&answers[..1]);
        }
        assert_eq!(margins.get_margin(), None);
    }
}
