//! What a replica reports about itself. It contains no bank's data.

mod holdings;

use std::collections::BTreeMap;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

pub use self::holdings::{Departure, Holdings, find_endangered_segment};
use crate::statement::Equivocation;
use crate::{Checkpoint, Height, ReplicaIndex, RulesVersion, View};

/// The step that a replica is in.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// Reading and verifying the state on disk.
    #[default]
    Verifying,
    /// Fetching state from peers.
    Transferring,
    /// Waiting for peers to answer the start-up handshake.
    Handshake,
    /// Executing missed blocks, or waiting for a stable certificate to match.
    CatchingUp,
    /// The voting record was lost; waiting for a view that the replica cannot have voted in.
    Fenced,
    /// Voting and answering banks, while blocks commit.
    Ready,
    /// Handing over before a planned stop.
    Stopping,
    /// It would be ready, but reaches fewer than 2f peers, so nothing can commit through it.
    NoQuorum,
    /// Its clock is too far from the other replicas' to vote for their blocks.
    ClockSkewed,
    /// Blocks commit without its votes, or long before them.
    NotVoting,
    /// Its execution is stalled, or far behind the commits.
    NotExecuting,
    /// It finds no fault of its own, but has seen no block commit recently.
    NoCommits,
    /// An epoch has begun in which its keys belong to no replica. It only serves the proof of that.
    Retired,
}

impl Phase {
    /// Returns the snake-case name, as in JSON.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Verifying => "verifying",
            Self::Transferring => "transferring",
            Self::Handshake => "handshake",
            Self::CatchingUp => "catching_up",
            Self::Fenced => "fenced",
            Self::Ready => "ready",
            Self::Stopping => "stopping",
            Self::NoQuorum => "no_quorum",
            Self::ClockSkewed => "clock_skewed",
            Self::NotVoting => "not_voting",
            Self::NotExecuting => "not_executing",
            Self::NoCommits => "no_commits",
            Self::Retired => "retired",
        }
    }
}

/// Progress within a [`Phase`].
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize,
)]
pub struct RecoveryProgress {
    /// The current step.
    pub phase: Phase,
    /// Work done: bytes, or blocks while catching up.
    pub completed: u64,
    /// All work of this phase, in the same unit; 0 if unknown.
    pub total: u64,
    /// An estimate of the time left in this phase.
    pub remaining_ms: Option<u64>,
}

/// How one replica sees another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct PeerStatus {
    /// The peer.
    pub index: ReplicaIndex,
    /// Whether the connection is open and heartbeats arrive.
    pub is_connected: bool,
    /// Whether the peer reports that it is ready.
    pub is_ready: bool,
    /// The smoothed round trip between the ordering stages.
    pub round_trip_us: Option<u64>,
}

/// Which segments of the history a replica holds. Each list has its newest [`Self::MAX_RANGE_COUNT`] ranges.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct ArchiveStatus {
    /// The numbers of the segments that have a file. The last range is the state, and is unbounded.
    pub stored_segments: Vec<Range<u64>>,
    /// Those of `stored_segments` whose records the running process has verified or written, and if they have expired, their details too.
    pub verified_segments: Vec<Range<u64>>,
    /// The numbers of the expired segments that are damaged, or absent without having been pruned.
    pub missing_segments: Vec<Range<u64>>,
    /// The number of all such segments.
    pub missing_count: u64,
    /// The number of expired segments that have a file whose records or details are yet to be verified.
    pub unverified_count: u64,
    /// The number of segments that have left the state.
    pub expired_count: u64,
    /// The number of segments in the history that the replica has reached, the open one included.
    pub segment_count: u64,
}

impl ArchiveStatus {
    /// The most ranges in a list.
    pub const MAX_RANGE_COUNT: usize = 1024;

    /// Returns whether the archive has every segment that it should have.
    pub fn is_complete(&self) -> bool {
        self.missing_count == 0 && self.unverified_count == 0
    }

    /// Returns whether segment `number` is a gap.
    pub fn is_missing(&self, number: u64) -> bool {
        self.missing_segments
            .iter()
            .any(|range| range.contains(&number))
    }

    /// Returns whether a truncated list may omit segment `number`, so that it may be stored, missing or pruned.
    pub fn is_unlisted(&self, number: u64) -> bool {
        let may_omit = |ranges: &[Range<u64>]| {
            ranges.len() >= Self::MAX_RANGE_COUNT && number < ranges[0].start
        };
        (may_omit(&self.stored_segments) || may_omit(&self.missing_segments))
            && !self.has_verified_segment(number)
    }

    /// Returns whether segment `number` is stored and not known to be damaged.
    pub fn has_segment(&self, number: u64) -> bool {
        number < self.segment_count
            && self
                .stored_segments
                .iter()
                .any(|range| range.contains(&number))
            && !self.is_missing(number)
    }

    /// Returns whether segment `number` is stored and known to be intact.
    pub fn has_verified_segment(&self, number: u64) -> bool {
        self.has_segment(number)
            && self
                .verified_segments
                .iter()
                .any(|range| range.contains(&number))
    }
}

/// The segments whose payment details a replica may lack. Each list has its newest
/// [`ArchiveStatus::MAX_RANGE_COUNT`] ranges, of which the oldest is extended over any others.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct DetailsStatus {
    /// The segments in which details are missing or damaged, and the unverified ones whose records were fetched or that have no details file.
    pub missing_segments: Vec<Range<u64>>,
    /// Those, and the segments whose details the running process has neither verified nor written.
    pub unverified_segments: Vec<Range<u64>>,
}

impl DetailsStatus {
    /// Returns whether the replica has the details of every segment that it keeps.
    pub fn is_complete(&self) -> bool {
        self.unverified_segments.is_empty()
    }
}

/// Two percentiles of a duration.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Percentiles {
    /// The median.
    pub p50_us: u64,
    /// The 99th percentile.
    pub p99_us: u64,
}

/// A snapshot of one replica.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReplicaStatus {
    /// The replica.
    pub index: ReplicaIndex,
    /// Whether it votes and answers banks.
    pub is_ready: bool,
    /// Its phase and progress.
    pub progress: RecoveryProgress,
    /// Its view.
    pub view: View,
    /// Whether it leads that view.
    pub is_leader: bool,
    /// The highest committed block that it holds.
    pub height: Height,
    /// The highest block that it has executed.
    pub executed_height: Height,
    /// The highest block for which it has signed a prepare vote.
    pub voted_height: Height,
    /// Operations in the blocks committed since the process started.
    pub committed_operation_count: u64,
    /// The newest stable checkpoint that its state has matched.
    pub stable_checkpoint: Option<Checkpoint>,
    /// Memory held by requests that wait to be ordered.
    pub pool_bytes: u64,
    /// Its archive, once that has been listed.
    pub archive: Option<ArchiveStatus>,
    /// Its payment details, while its state is loaded.
    pub details: Option<DetailsStatus>,
    /// Whether it is configured to keep no archive.
    pub is_archive_discarded: bool,
    /// Its wall clock minus the median of all replicas.
    pub clock_offset_us: i64,
    /// The other replicas.
    pub peers: Vec<PeerStatus>,
    /// Conditions that need an operator's attention, by kind.
    pub alarms: BTreeMap<String, String>,
    /// At most one proof for each replica that has signed conflicting statements.
    pub equivocations: Vec<Equivocation>,
    /// The version of its program.
    pub version: String,
    /// The time from arrival to execution of the requests that it has recently received as the leader.
    pub request_latency: Option<Percentiles>,
    /// How long a call that started at a random recent time had to wait for a stall of the commits to end.
    /// `None` until the replica has watched the commits for long enough to know.
    pub stall_latency: Option<Percentiles>,
    /// The rules of its epoch.
    pub rules_version: RulesVersion,
    /// The newest rules that its program has.
    pub max_rules_version: RulesVersion,
    /// The voters of which it holds a vote of its epoch, itself included. They have a question of their own.
    #[borsh(skip)]
    pub seen_voters: Vec<ReplicaIndex>,
}
