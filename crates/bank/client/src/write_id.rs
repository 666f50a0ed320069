//! The identity that makes a write exactly-once.

use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};

use heronfield_protocol::{Command, Operation, OperationId, Timestamp};
use uuid::Uuid;

/// The latest time inside an id that this process has generated and then sent under an earlier date.
static MAX_BACKDATED_ID_TIME: AtomicU64 = AtomicU64::new(0);

/// Replaces the last 4 bytes of `id`, which are random in a generated UUIDv7, with a hash of the others
/// under a random key of this process. The process thereby recognizes its ids without storing them.
fn add_process_tag(mut id: OperationId) -> OperationId {
    static HASH_KEY: LazyLock<RandomState> = LazyLock::new(RandomState::new);
    let (prefix, tag) = id.0.split_at_mut(12);
    tag.copy_from_slice(&HASH_KEY.hash_one(prefix).to_le_bytes()[..4]);
    id
}

/// Must see every write before it is sent.
pub(crate) fn record_backdated_ids(operations: &[Operation<'_>]) {
    for operation in operations {
        if let Operation::Write(write) = operation
            && let Some(id_time) = write.id.get_created_at()
            && write.created_at < id_time
            && add_process_tag(write.id) == write.id
        {
            MAX_BACKDATED_ID_TIME.fetch_max(id_time.0, Ordering::Relaxed);
        }
    }
}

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
        Self::from_parts(add_process_tag(Uuid::now_v7().into()), None)
            .expect("a UUIDv7 contains a time")
    }

    /// Returns whether [`Self::generate_unique`] has returned this identity in this process, which has
    /// not sent its id under an earlier date. The id was then unused before `created_at`.
    pub(crate) fn is_generated_unchanged(self) -> bool {
        self.id.get_created_at() == Some(self.created_at)
            && self.created_at.0 > MAX_BACKDATED_ID_TIME.load(Ordering::Relaxed)
            && add_process_tag(self.id) == self.id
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

    /// Builds the operation that looks up the outcome of this write.
    pub fn build_lookup(self) -> Operation<'static> {
        Operation::GetTransfer {
            id: self.id,
            created_at: self.created_at,
        }
    }
}
