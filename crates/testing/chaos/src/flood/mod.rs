//! Floods from banks, peers and unauthenticated hosts, against the replicas of a test network.
//!
//! The addresses and keys come from the network's directory, so nothing else can be a target.

mod bank;
mod half_open;
mod peer;
mod sender;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::{Args, ValueEnum};
use heronfield_console::Output;
use heronfield_setup::cluster::ClusterDirectory;
use serde::Serialize;

use self::bank::FloodingBank;
use self::peer::FloodingPeer;
pub use self::sender::Flood;
pub(crate) use self::sender::FloodWrite;

/// What is sent. Every flood runs as fast as the replicas accept it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
#[value(rename_all = "snake_case")]
pub enum FloodKind {
    /// A bank writes 32,768 rejected transfers, then looks them up in random order
    Lookups,
    /// A bank reads an account 4,096 times per request
    Reads,
    /// The same from 16 sessions that never read their replies
    UnreadReplies,
    /// A bank sends requests of one operation from 16 sessions
    SmallRequests,
    /// A bank sends requests of the maximum size from 16 sessions that claim the maximum delay
    LargeRequests,
    /// A bank sends frames above the maximum size and reconnects
    OversizedFrames,
    /// An unauthenticated host keeps opening connections and never completes a TLS record
    HalfOpen,
    /// A peer sends signed messages for ever higher views and never reads
    FutureViews,
    /// A peer sends frames of the maximum size that are full of small, validly signed requests
    LaneRequests,
    /// A peer asks for history and never reads the answers
    UnreadTransfers,
}

impl FloodKind {
    /// Starts the flood, which ends when it is dropped. `source` is a bank id or the index of a
    /// replica that is down. A peer reaches only the replicas with a higher index.
    pub fn start_flood(self, directory: &ClusterDirectory, source: u32) -> Result<Flood> {
        let load_bank = || FloodingBank::load_identity(directory, source);
        let load_peer = || FloodingPeer::load_identity(directory, source as usize);
        match self {
            Self::Lookups => load_bank()?.send_lookups(),
            Self::Reads => load_bank()?.send_reads(),
            Self::UnreadReplies => load_bank()?.leave_replies_unread(),
            Self::SmallRequests => load_bank()?.send_small_requests(),
            Self::LargeRequests => load_bank()?.send_large_requests(),
            Self::OversizedFrames => load_bank()?.send_oversized_frames(),
            Self::HalfOpen => half_open::open_connections(load_bank()?.list_addresses()),
            Self::FutureViews => load_peer()?.send_future_views(),
            Self::LaneRequests => load_peer()?.send_lane_requests(),
            Self::UnreadTransfers => load_peer()?.leave_transfers_unread(),
        }
    }
}

/// The options of `flood`.
#[derive(Debug, Args)]
pub struct FloodOptions {
    /// What to send
    kind: FloodKind,
    /// The directory of a running test network
    #[arg(long, value_name = "DIR")]
    cluster: PathBuf,
    /// The bank ids, or the indexes of stopped replicas, whose keys the flood uses
    #[arg(long, value_name = "N,...", value_delimiter = ',', required = true)]
    sources: Vec<u32>,
    /// How long to send
    #[arg(long, value_name = "SECONDS", default_value_t = 10)]
    duration: u64,
}

#[derive(Serialize)]
struct FloodReport {
    sent_bytes: u64,
}

/// Runs `flood`.
pub fn run_flood(options: &FloodOptions, output: &Output) -> Result<()> {
    let directory = ClusterDirectory::open_existing(&options.cluster)?;
    let start_flood = |&source| options.kind.start_flood(&directory, source);
    let floods: Vec<_> = options
        .sources
        .iter()
        .map(start_flood)
        .collect::<Result<_>>()?;
    std::thread::sleep(Duration::from_secs(options.duration));
    let sent_bytes = floods.iter().map(Flood::get_sent_bytes).sum();
    output.print_result(
        &FloodReport { sent_bytes },
        format!("sent {sent_bytes} bytes"),
    )
}
