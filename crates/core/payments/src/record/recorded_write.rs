//! The first write with an id, and the answers to later uses of that id.
//!
//! The ledger, and the SDK for an archived record, both answer with these functions.

use heronfield_primitives::Timestamp;
use heronfield_primitives::compact::implement_compact_struct;

use super::{Event, Record, WriteEvent};
use crate::{Command, Detail, GovernanceAction, Outcome, ResultCode, StoredWrite, Transfer, Write};

/// A write with the position of its record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecordedWrite<'a> {
    /// The index of the record.
    pub record_index: u64,
    /// The write's position in the total order.
    pub sequence: u64,
    /// The timestamp of the block that executed it.
    pub timestamp: Timestamp,
    /// The write and its result.
    pub write: WriteEvent<'a>,
}

implement_compact_struct!(<'a> RecordedWrite<'a> { write, record_index, sequence, timestamp });

/// A used id was answered under a later `created_at` than any of its records has.
///
/// This record supersedes those: it answers for the id while it is retained, and raises the bank's
/// horizon to `created_at` when it expires. The answered write can therefore never be applied.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RepeatEvent<'a> {
    /// The highest `created_at` that was answered for the id.
    pub created_at: Timestamp,
    /// The write that holds the id.
    pub first: RecordedWrite<'a>,
}

implement_compact_struct!(<'a> RepeatEvent<'a> { created_at, first });

impl<'a> Record<'a> {
    /// Returns the first write with the id of this record, which is at `record_index`, if the record
    /// is a write or a repeat.
    pub fn into_recorded_write(self, record_index: u64) -> Option<RecordedWrite<'a>> {
        match self.event {
            Event::Write(write) => Some(RecordedWrite {
                record_index,
                sequence: self.sequence,
                timestamp: self.timestamp,
                write,
            }),
            Event::Repeat(repeat) => Some(repeat.first),
            _ => None,
        }
    }
}

impl RecordedWrite<'_> {
    /// Returns the `created_at` of the write.
    pub fn get_created_at(&self) -> Timestamp {
        self.write.get_created_at(self.timestamp)
    }

    /// Returns the outcome of `repeat`, a later write with the same id: the first result if it has
    /// the same terms, and otherwise `id_conflict`.
    ///
    /// The outcome depends only on the two writes, so every retry of `repeat` gets the same one.
    pub fn answer_repeat(&self, repeat: &Write<'_>) -> Outcome {
        let digests = self
            .write
            .terms_digest
            .as_ref()
            .zip(repeat.terms_digest.as_ref());
        if !self.write.command.has_same_terms(&repeat.command)
            || digests.is_some_and(|(first, second)| !first.has_same_terms(second))
        {
            return Outcome::new(ResultCode::IdConflict, self.sequence);
        }
        let mut outcome = Outcome::new(self.write.get_outcome_result(), self.sequence);
        let first_created_at = self.get_created_at();
        if repeat.created_at != first_created_at
            || digests.is_some_and(|(first, second)| first != second)
        {
            outcome.detail = Detail::Repeat { first_created_at };
        }
        outcome
    }

    /// Returns the outcome of a look-up that follows the write at `sequence`.
    pub fn answer_lookup(&self, sequence: u64) -> Outcome {
        let (transfer, held_transfer) = match &self.write.command {
            Command::CreateHold(hold) => (None, Some(hold.transfer.clone().into_owned())),
            command => (
                command
                    .get_payment_transfer()
                    .cloned()
                    .map(Transfer::into_owned),
                None,
            ),
        };
        let stored_write = StoredWrite {
            record_index: self.record_index,
            sequence: self.sequence,
            timestamp: self.timestamp,
            created_at: self.get_created_at(),
            kind: self.write.command.get_kind(),
            terms_digest: self.write.terms_digest.clone(),
            has_moved_money: self.has_moved_money(),
            transfer,
            held_transfer,
        };
        Outcome {
            result: self.write.get_outcome_result(),
            sequence,
            detail: Detail::StoredWrite(Box::new(stored_write)),
        }
    }

    fn has_moved_money(&self) -> bool {
        let is_payment = match &self.write.command {
            Command::Transfer(_)
            | Command::ReturnPayment(_)
            | Command::PostHold { .. }
            | Command::Fund(_)
            | Command::Defund(_)
            | Command::TransferGroup(_) => true,
            Command::Govern(governance) => matches!(
                governance.action,
                GovernanceAction::Fund(_) | GovernanceAction::Defund(_)
            ),
            _ => false,
        };
        is_payment && self.write.result == ResultCode::Ok
    }
}
