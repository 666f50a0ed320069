//! Named faults under an open-loop load, each with limits on what the banks see.

mod degraded_leader;
mod failed_leader;
mod healthy_leader;
mod outage;
mod summary;
mod trial;

use std::time::Duration;

use clap::{Args, ValueEnum};
use serde::Serialize;

pub use self::degraded_leader::list_site_round_trips;
pub use self::summary::CaseSummary;
use self::trial::Trial;
pub use self::trial::{CaseReport, Target};
use super::Hardware;

const SECOND: Duration = Duration::from_secs(1);

/// A fault and its targets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Case {
    /// Three replicas are paused for the outage
    PausedQuorum,
    /// All replicas lose power for the outage
    PowerOutage,
    /// The leader's packets are delayed by 60 ms
    DelayedLeader,
    /// The leader's syncs take 50 to 200 ms
    SlowLeaderDisk,
    /// The leader is paused for 300 ms of each second
    PausingLeader,
    /// The leader loses 5% of its packets
    LossyLeader,
    /// The leader has a sixteenth of its cores
    SlowLeaderCpu,
    /// The leader is at the worst of seven sites
    WorstSite,
    /// The leader loses power
    LeaderPowerLoss,
    /// The leader is cut off
    IsolatedLeader,
    /// The leader ignores the largest bank
    CensoringLeader,
    /// The leader and the next one fall silent
    TwoSilentLeaders,
    /// The leader commits slowly and orders the largest bank's requests as late as it may
    FeignedOverload,
    /// A follower and then the leader are killed, the next leader is stopped, and each comes back
    Restarts,
    /// No fault
    Steady,
    /// The banks offer four times the capacity
    Overload,
    /// Three small banks each offer the whole capacity
    Flood,
    /// Links have a quarter of their bandwidth, and the banks offer twice what that carries
    FullLinks,
    /// Each bank's link carries a fifth of the largest bank's calls
    FullBankLinks,
    /// A small bank's link carries its calls as direct requests, but not as broadcasts
    SlowBankLinks,
    /// Two followers' syncs take 300 ms, and a third is stopped
    SlowFollowerDisks,
    /// Every machine's processor time changes at random, ten times a second
    ContendedHosts,
    /// Every link loses 1% of its packets
    LossyLinks,
    /// The seed draws the banks, the load, the sites and faults of up to f followers
    Random,
}

/// The load and the machines of a case.
#[derive(Args, Clone, Debug)]
#[command(next_help_heading = "Cases")]
pub struct CaseOptions {
    /// The number of replicas, which is 3f+1.
    #[arg(long, default_value_t = 7, requires = "cases", value_parser = parse_replica_count)]
    pub replicas: usize,
    /// The number of banks.
    #[arg(long, default_value_t = 1_800, requires = "cases", value_parser = clap::value_parser!(u16).range(4..=20_000))]
    pub banks: u16,
    /// Transfers per second, with the uneven shares of the month-end profile.
    #[arg(long, default_value_t = 70_000, requires = "cases", value_parser = clap::value_parser!(u32).range(100..=10_000_000))]
    pub rate: u32,
    /// Add details of 342 bytes on average to each transfer, as the payments profile does.
    #[arg(long, requires = "cases")]
    pub details: bool,
    /// The cores of each replica, which may be a fraction.
    #[arg(long, default_value_t = 8.0, requires = "cases", value_parser = parse_resource)]
    pub cores: f64,
    /// The bandwidth of each replica in Mbit/s.
    #[arg(long, default_value_t = 1_000.0, requires = "cases", value_parser = parse_resource)]
    pub mbit: f64,
    /// The largest payload of a packet. Smaller packets make TCP slower under loss.
    #[arg(long, default_value_t = 60_000, requires = "cases", value_parser = clap::value_parser!(u16).range(500..))]
    pub packet_bytes: u16,
    /// For how long the quorum is lost.
    #[arg(long, default_value_t = 25, requires = "cases", value_parser = clap::value_parser!(u16).range(1..=240))]
    pub outage_seconds: u16,
    /// The calls per second that the cluster can answer [default: measured by another simulation]
    #[arg(long, requires = "cases", value_parser = clap::value_parser!(u32).range(100..=10_000_000))]
    pub capacity: Option<u32>,
}

fn parse_replica_count(text: &str) -> Result<usize, String> {
    let count = text
        .parse()
        .ok()
        .filter(|count| (7..=100).contains(count) && count % 3 == 1);
    count.ok_or_else(|| "expected 3f+1, from 7 to 100".to_owned())
}

fn parse_resource(text: &str) -> Result<f64, String> {
    let value = text
        .parse()
        .ok()
        .filter(|value| (0.01..=1e6).contains(value));
    value.ok_or_else(|| "expected a number from 0.01 to 1000000".to_owned())
}

impl CaseOptions {
    fn get_hardware(&self) -> Hardware {
        Hardware {
            core_count: self.cores,
            megabits_per_second: self.mbit,
            ..Hardware::default()
        }
    }
}

/// Runs `case`. Equal arguments give an equal report.
pub fn run_case(case: Case, options: &CaseOptions, seed: u64) -> CaseReport {
    let run_trial: fn(&CaseOptions, u64) -> Trial = match case {
        Case::PausedQuorum => outage::pause_quorum,
        Case::PowerOutage => outage::cut_all_power,
        Case::DelayedLeader => degraded_leader::delay_packets,
        Case::SlowLeaderDisk => degraded_leader::delay_syncs,
        Case::PausingLeader => degraded_leader::pause_repeatedly,
        Case::LossyLeader => degraded_leader::lose_packets,
        Case::SlowLeaderCpu => degraded_leader::limit_cpu,
        Case::WorstSite => degraded_leader::move_to_worst_site,
        Case::LeaderPowerLoss => failed_leader::cut_power,
        Case::IsolatedLeader => failed_leader::isolate_leader,
        Case::CensoringLeader => failed_leader::censor_bank,
        Case::TwoSilentLeaders => failed_leader::silence_two_leaders,
        Case::FeignedOverload => failed_leader::feign_overload,
        Case::Restarts => failed_leader::restart_replicas,
        Case::Steady => healthy_leader::run_without_fault,
        Case::Overload => healthy_leader::exceed_capacity,
        Case::Flood => healthy_leader::flood_from_three_banks,
        Case::FullLinks => healthy_leader::saturate_links,
        Case::FullBankLinks => healthy_leader::saturate_bank_links,
        Case::SlowBankLinks => healthy_leader::limit_bank_links,
        Case::SlowFollowerDisks => healthy_leader::delay_follower_syncs,
        Case::ContendedHosts => healthy_leader::vary_cpu,
        Case::LossyLinks => healthy_leader::lose_packets_everywhere,
        Case::Random => healthy_leader::inject_random_follower_faults,
    };
    run_trial(options, seed).build_report(case, seed)
}
