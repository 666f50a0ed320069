//! What a follower has measured against its leader, and the limit that this exceeds.

use std::time::Duration;

use heronfield_protocol::peer_message::ComplaintSeverity;

/// The quantity that a [`Complaint`] measures.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ComplaintKind {
    /// The time since the last certificate, or half of that since the last commit.
    NoCommit,
    /// The leader is banned. There is no measurement, so `elapsed` and `limit` are zero.
    InvalidMessage,
    /// The time since the oldest announcement became due.
    OverdueAnnouncement,
    /// The time since the leader's last message.
    Silence,
    /// Like `Slow`, for the time in which votes have waited for the clocks to reach a block time.
    EarlyProposals,
    /// Like `Slow`, for a leader whose round trip is over twice the (f+1)-th shortest.
    Distant,
    /// The time for which the leader was slow, less half of the time for which it was not.
    Slow,
}

/// A measurement of `elapsed` that has reached `limit`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Complaint {
    pub(super) kind: ComplaintKind,
    pub(super) elapsed: Duration,
    pub(super) limit: Duration,
}

impl ComplaintKind {
    /// Returns a complaint of this kind if `elapsed` has reached `limit`.
    pub(super) fn check_limit(self, elapsed: Duration, limit: Duration) -> Option<Complaint> {
        (elapsed >= limit).then_some(Complaint {
            kind: self,
            elapsed,
            limit,
        })
    }

    pub(super) fn get_severity(self) -> ComplaintSeverity {
        match self {
            Self::Slow => ComplaintSeverity::Slow,
            Self::Distant => ComplaintSeverity::Distant,
            Self::NoCommit
            | Self::InvalidMessage
            | Self::OverdueAnnouncement
            | Self::Silence
            | Self::EarlyProposals => ComplaintSeverity::Faulty,
        }
    }
}

impl std::fmt::Display for Complaint {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let symptom = match self.kind {
            ComplaintKind::InvalidMessage => {
                return formatter.write_str("invalid signature or proof");
            }
            ComplaintKind::NoCommit => "no commit",
            ComplaintKind::OverdueAnnouncement => "an announced request is uncommitted",
            ComplaintKind::Silence => "no message",
            ComplaintKind::EarlyProposals => "block time is ahead of the clocks",
            ComplaintKind::Distant => "slow, at over twice the peers' round trip",
            ComplaintKind::Slow => "slow round trips or syncs",
        };
        let (elapsed_ms, limit_ms) = (self.elapsed.as_millis(), self.limit.as_millis());
        write!(
            formatter,
            "{symptom}: elapsed_ms={elapsed_ms}, limit_ms={limit_ms}"
        )
    }
}

/// Why a follower signs a suspect.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Suspicion {
    /// The leader is disconnected or not ready.
    Unavailable,
    /// `replica_count` replicas complain, and this one with `complaint`.
    Complaints {
        complaint: Complaint,
        replica_count: usize,
    },
}

impl std::fmt::Display for Suspicion {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Unavailable => formatter.write_str("disconnected or not ready"),
            Self::Complaints {
                complaint,
                replica_count,
            } => write!(formatter, "{complaint}; {replica_count} replicas complain"),
        }
    }
}
