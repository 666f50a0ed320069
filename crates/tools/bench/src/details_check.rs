//! Reads back the details of a sample of the saved payments.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use heronfield_client::payments::PaymentError;
use heronfield_client::{Client, QueryError};
use heronfield_protocol::{OperationId, PaymentKey, ResultCode};
use tokio::task::JoinSet;

use super::banks::Banks;

/// A sample has between half of this many payments and this many, unless fewer were saved.
const MAX_SAMPLE_COUNT: usize = 1024;
/// A read is repeated for this long, because the read budget throttles it and replicas may be refilling.
const READ_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Payments that are evenly spread over a run of any length.
#[derive(Default)]
pub(super) struct PaymentSample {
    /// The bank index and the id of every 2^`halving_count`-th payment.
    payments: Vec<(usize, u128)>,
    halving_count: u32,
    saved_count: u64,
}

impl PaymentSample {
    pub(super) fn record_payment(&mut self, bank_index: usize, id: u128) {
        if self.saved_count.trailing_zeros() >= self.halving_count {
            if self.payments.len() == MAX_SAMPLE_COUNT {
                self.payments = self.payments.iter().copied().step_by(2).collect();
                self.halving_count += 1;
            }
            self.payments.push((bank_index, id));
        }
        self.saved_count += 1;
    }

    /// Returns how many payments have the details that were sent. Fails if one has not, unless the replicas have
    /// discarded its record.
    pub(super) fn verify_details(&self, banks: &Banks) -> Result<u64> {
        let Some(source) = banks.get_details_source() else {
            return Ok(0);
        };
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_time()
            .build()?;
        let is_archive_discarded = banks.get_clients()[0].is_archive_discarded();
        let mut reads = JoinSet::new();
        for &(bank_index, id) in &self.payments {
            let client = banks.get_clients()[bank_index].clone();
            let expected = source.get_details(id).as_bytes().to_vec();
            let key = PaymentKey {
                debit_bank_id: client.get_bank_id(),
                id: OperationId::from_u128(id),
            };
            let read = async move {
                let result = compare_details(&client, key, &expected, is_archive_discarded).await;
                result.with_context(|| {
                    format!(
                        "cannot read back the details of payment {} of bank {}",
                        key.id, key.debit_bank_id
                    )
                })
            };
            reads.spawn_on(read, runtime.handle());
        }
        let results = runtime.block_on(reads.join_all());
        results
            .into_iter()
            .map(|is_compared| is_compared.map(u64::from))
            .sum()
    }
}

/// Returns `false` if the payment is too old to be read.
async fn compare_details(
    client: &Client,
    key: PaymentKey,
    expected: &[u8],
    is_archive_discarded: bool,
) -> Result<bool> {
    let deadline = Instant::now() + READ_TIMEOUT;
    loop {
        let read = async {
            client
                .get_encrypted_details(&client.get_payment(key).await?)
                .await
        };
        match read.await {
            Ok(details) => {
                ensure!(
                    details.as_deref() == Some(expected),
                    "they differ from those that were sent"
                );
                return Ok(true);
            }
            Err(PaymentError::Query(QueryError::Refused(ResultCode::TooOld)))
                if is_archive_discarded =>
            {
                return Ok(false);
            }
            Err(error @ PaymentError::UnknownPayment(_)) => return Err(error.into()),
            Err(error) if Instant::now() >= deadline => return Err(error.into()),
            Err(_) => tokio::time::sleep(RETRY_INTERVAL).await,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sample_a_long_run_evenly() {
        let mut sample = PaymentSample::default();
        (0..10_000).for_each(|id| sample.record_payment(0, id));
        let expected = (0..10_000).step_by(16).map(|id| (0, id));
        assert_eq!(sample.payments, Vec::from_iter(expected));
    }
}
