//! Excludes a copy of a file with rewritten ids while the file has paid nothing that the copy could find.
//!
//! The lock is a marker whose id hashes the accounts, amounts and minutes of all rows and of the new ones, and a slot
//! number. Its digest hashes the id patterns and exact times of the new rows.
//! A file that finds another digest in a slot is refused if it
//! may be a copy, and otherwise tries the next slot. These hashes are part of the format.

use heronfield_client::{CallResult, Client, ClientError};
use heronfield_formats::identity::convert_to_id;
use heronfield_protocol::operation::Fingerprint;
use heronfield_protocol::{Digest, OperationId, ResultCode, TermsDigest, Timestamp};
use heronfield_submission::duplicates::{NewPayment, TIME_UNITS_US, truncate_time};
use heronfield_submission::execution::{WriteStatus, get_stored_write, look_up_ids, write_markers};

use super::TransferRow;

/// The right to pay the new rows of a file.
pub struct FileLock {
    /// A marker with this id frees the slot.
    release_id: OperationId,
    min_created_at: Timestamp,
    /// The indexes of the new rows.
    pub(super) row_indexes: Vec<usize>,
}

impl FileLock {
    /// Returns `None` if a copy holds the lock. `payments` are the `rows` at `row_indexes`.
    pub(super) async fn acquire_lock(
        client: &Client,
        rows: &[TransferRow],
        row_indexes: Vec<usize>,
        payments: &[NewPayment],
    ) -> Result<Option<Self>, ClientError> {
        let times = payments.iter().map(|payment| payment.created_at);
        let min_created_at = times.clone().min().unwrap_or_default();
        let all_keys = rows
            .iter()
            .map(|row| row.to_new_payment().get_content_key());
        let content_hash = (
            hash_sorted(payments.iter().map(NewPayment::get_content_key)),
            (payments.len() < rows.len()).then(|| hash_sorted(all_keys)),
        );
        let patterns = payments.iter().zip(&row_indexes).map(|(payment, &index)| {
            u32::from_le_bytes(
                payment
                    .id_pattern
                    .unwrap_or(rows[index].id.0.as_chunks().0[0]),
            )
        });
        let time_hashes = TIME_UNITS_US
            .map(|unit_us| hash_sorted(times.clone().map(|time| truncate_time(time, unit_us).0)));
        let digest = build_lock_digest(hash_sorted(patterns), time_hashes);
        for slot in 0_u64.. {
            let [lock_id, release_id] = ["heronfield/file-lock", "heronfield/file-lock-release"]
                .map(|domain| {
                    convert_to_id(Digest::compute_encoded(domain, &(content_hash, slot)))
                });
            let marker = [(lock_id, Some(digest.clone()))];
            let outcome = write_markers(client, &marker, min_created_at)
                .await
                .remove(0)?;
            let lookups =
                look_up_ids(client, [lock_id, release_id].map(|id| (id, Timestamp(0)))).await?;
            if get_stored_write(&lookups[1]).is_some() {
                continue;
            }
            if outcome.result != ResultCode::IdConflict {
                return Ok(Some(Self {
                    release_id,
                    min_created_at,
                    row_indexes,
                }));
            }
            let holder =
                get_stored_write(&lookups[0]).and_then(|write| write.terms_digest.as_ref());
            if holder.is_none_or(|holder| may_be_copy(holder, &digest)) {
                break;
            }
        }
        Ok(None)
    }

    /// Frees the lock if the `answers` to the file reject all its new rows, which may then be sent under other ids.
    pub(super) async fn release_if_rejected(self, client: &Client, answers: &[CallResult]) {
        let is_rejected =
            |&index: &usize| WriteStatus::from_answer(&answers[index]) == WriteStatus::Rejected;
        if self.row_indexes.iter().all(is_rejected) {
            // After a failure, that submission needs `--new-payments`.
            write_markers(client, &[(self.release_id, None)], self.min_created_at).await;
        }
    }
}

/// Hashes `values` regardless of their order, because a spreadsheet may sort the rows.
fn hash_sorted<T: Ord + borsh::BorshSerialize>(values: impl Iterator<Item = T>) -> Digest {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    Digest::compute_encoded("heronfield/file-content", &values)
}

/// The fingerprints are those of the id patterns, and of the times in each of [`TIME_UNITS_US`].
fn build_lock_digest(pattern_hash: Digest, time_hashes: [Digest; 3]) -> TermsDigest {
    let hashes = [pattern_hash].into_iter().chain(time_hashes);
    let fingerprints: Vec<Fingerprint> = hashes.map(|hash| hash.0.as_chunks().0[0]).collect();
    TermsDigest::hash_fields(&[&hex::encode(pattern_hash.0), &hex::encode(time_hashes[0].0)])
        .with_fingerprints(fingerprints.try_into().expect("four fingerprints fit"))
}

/// Returns whether two files have other id patterns, and times that are equal or truncated.
fn may_be_copy(first: &TermsDigest, second: &TermsDigest) -> bool {
    match [first, second].map(TermsDigest::get_fingerprints) {
        [
            [first_patterns, first_times @ ..],
            [second_patterns, second_times @ ..],
        ] if first_times.len() == second_times.len() => {
            first_patterns != second_patterns
                && (first_times.contains(&second_times[0])
                    || second_times.contains(&first_times[0]))
        }
        _ => true,
    }
}
