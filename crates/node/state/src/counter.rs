//! Events that a runtime may count.

use heronfield_pipeline::StateEvent;

use crate::StateAction;

/// An event worth counting, for metrics and for a simulator's coverage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum StateCounter {
    /// The root of a checkpoint was not computed, because later ones were already waiting.
    CheckpointSkipped,
    /// A base image was written from the replica's own tables.
    ImageWritten,
    /// A segment left the state directory.
    SegmentExpired,
    /// A segment was completed with pages from peers.
    SegmentFetched,
    /// A base image was completed with chunks from peers.
    ImageFetched,
    /// A load completed a partition of the id index with pages from peers.
    IdPartitionFetched,
    /// A peer sent data that does not match the certificate.
    InvalidAnswer,
    /// A transfer moved to a newer checkpoint because peers no longer had what it needed.
    Retargeted,
    /// A transfer reached its target and continued to a newer checkpoint, because that is faster than execution.
    TransferContinued,
    /// A transfer finished on the tables and index that were already in memory.
    SynchronizedInMemory,
    /// A damaged file was replaced while execution continued.
    Repaired,
    /// An absent or damaged segment of the archive was fetched from peers.
    ArchiveRefilled,
    /// Absent or damaged details of a segment were fetched from peers.
    DetailsRefilled,
    /// The replica's own state root differed from a stable certificate.
    Diverged,
}

impl StateCounter {
    /// Every counter.
    pub const ALL: &[Self] = &[
        Self::CheckpointSkipped,
        Self::ImageWritten,
        Self::SegmentExpired,
        Self::SegmentFetched,
        Self::ImageFetched,
        Self::IdPartitionFetched,
        Self::InvalidAnswer,
        Self::Retargeted,
        Self::TransferContinued,
        Self::SynchronizedInMemory,
        Self::Repaired,
        Self::ArchiveRefilled,
        Self::DetailsRefilled,
        Self::Diverged,
    ];

    /// Returns a snake-case name.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::CheckpointSkipped => "checkpoint_skipped",
            Self::ImageWritten => "image_written",
            Self::SegmentExpired => "segment_expired",
            Self::SegmentFetched => "segment_fetched",
            Self::ImageFetched => "image_fetched",
            Self::IdPartitionFetched => "id_partition_fetched",
            Self::InvalidAnswer => "invalid_answer",
            Self::Retargeted => "retargeted",
            Self::TransferContinued => "transfer_continued",
            Self::SynchronizedInMemory => "synchronized_in_memory",
            Self::Repaired => "repaired",
            Self::ArchiveRefilled => "archive_refilled",
            Self::DetailsRefilled => "details_refilled",
            Self::Diverged => "diverged",
        }
    }
}

/// Logs and counts a divergence, and raises its alarm, which stays until the process restarts.
pub(crate) fn report_divergence(text: String, actions: &mut Vec<StateAction>) {
    tracing::error!("the state has diverged and will be rebuilt: {text}");
    actions.push(StateAction::Count(StateCounter::Diverged));
    actions.push(StateAction::Event(StateEvent::Alarm {
        kind: "state_diverged",
        text: Some(text),
    }));
}
