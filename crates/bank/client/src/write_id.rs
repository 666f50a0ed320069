//! The identity that makes a write exactly-once.

use std::time::Duration;

use heronfield_protocol::{Command, HoldPosting, Operation, OperationId, TermsDigest, Timestamp};
use uuid::Uuid;

use crate::Client;

/// Generates a random UUIDv8. Unlike a UUIDv7 it contains no time, and so suits any `created_at`.
pub fn generate_undated_id() -> OperationId {
    uuid::Builder::from_custom_bytes(rand::random())
        .into_uuid()
        .into()
}

/// The `id` and `created_at` of a write. Store it before sending, and reuse it for every retry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WriteId {
    /// Unique among the bank's writes.
    pub id: OperationId,
    /// When `id` was first used.
    pub created_at: Timestamp,
}

/// An id that is not a UUIDv7 came without its `created_at`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("id {0} is not a UUIDv7, so created_at is required")]
pub struct MissingCreatedAt(pub OperationId);

impl WriteId {
    /// Generates a UUIDv7 from the system clock and a secure random source.
    pub fn generate_unique() -> Self {
        Self::from_parts(Uuid::now_v7().into(), None).expect("a UUIDv7 contains a time")
    }

    /// Combines a caller's `id` with `created_at`, which defaults to the time inside a UUIDv7.
    /// The current time is never substituted: a retry with a newer time could be applied twice.
    ///
    /// ```
    /// use heronfield_client::WriteId;
    ///
    /// let generated = WriteId::generate_unique();
    /// assert_eq!(WriteId::from_parts(generated.id, None), Ok(generated));
    ///
    /// let uetr = "8a562c67-ca16-48ba-b074-65581be6f011".parse().unwrap();
    /// assert!(WriteId::from_parts(uetr, None).is_err());
    /// ```
    pub fn from_parts(
        id: OperationId,
        created_at: Option<Timestamp>,
    ) -> Result<Self, MissingCreatedAt> {
        let created_at = created_at
            .or_else(|| id.get_created_at())
            .ok_or(MissingCreatedAt(id))?;
        Ok(Self { id, created_at })
    }

    /// Builds the operation that executes `command` under this identity.
    pub fn build_write(self, command: Command<'_>) -> Operation<'_> {
        Operation::build_write(self.id, self.created_at, command)
    }

    /// Builds the write of `posting`. Its record has no currency, so a terms digest makes `posting.currency` a term.
    pub fn build_posting(self, posting: HoldPosting<'_>) -> Operation<'_> {
        let digest = TermsDigest::hash_fields(&[&posting.currency.to_string()]);
        self.build_write(Command::PostHoldInCurrency(Box::new(posting)))
            .with_terms_digest(Some(digest))
    }

    /// Builds the operation that looks up the outcome of this write.
    pub fn build_lookup(self) -> Operation<'static> {
        Operation::GetTransfer {
            id: self.id,
            created_at: self.created_at,
        }
    }
}

impl Client {
    /// Builds the look-up of the write `id`. Without its `created_at`, an unknown id is `not_found` only if no write of the
    /// bank has left the state, or if it is a UUIDv7 so recent that the replicas would still know it. Otherwise it is `too_old`.
    pub fn build_lookup(
        &self,
        id: OperationId,
        created_at: Option<Timestamp>,
    ) -> Operation<'static> {
        // The write may have had an earlier `created_at`, but was not executed before its id was generated. The other half
        // of the id window allows for wrong clocks.
        let max_age = Duration::from_micros(self.get_genesis().parameters.id_retention_us / 2);
        let min_time = Timestamp::read_clock().saturating_sub(max_age);
        let recent_time = id.get_created_at().filter(|&time| time > min_time);
        Operation::GetTransfer {
            id,
            created_at: created_at.or(recent_time).unwrap_or_default(),
        }
    }
}
