//! Floods from banks, peers and unauthenticated hosts leave memory bounded, and other banks are still served.

use std::time::Duration;

use anyhow::Result;
use heronfield_bench::BankRange;
use heronfield_chaos::ChaosCluster;
use heronfield_chaos::flood::FloodKind;

use crate::harness::{ScenarioSteps, check_scenario, check_scenario_with_banks};

const FLOODING_BANK_ID: u32 = 8;
const MEASURED_INDEX: usize = 6;

/// Returns the memory size that `field` names in the measured replica's `/proc` status.
fn read_memory_mib(cluster: &ChaosCluster, field: &str) -> u64 {
    let process_id = cluster.get_process_id(MEASURED_INDEX).unwrap();
    let status = std::fs::read_to_string(format!("/proc/{process_id}/status")).unwrap();
    let line = status.lines().find(|line| line.starts_with(field));
    let size_kib: u64 = line
        .unwrap()
        .split_whitespace()
        .nth(1)
        .unwrap()
        .parse()
        .unwrap();
    size_kib >> 10
}

/// Runs `scenario` under a load that leaves out the flooding bank, and asserts that every call of
/// that load is answered.
fn check_flood(max_growth_mib: u64, scenario: impl FnOnce(&mut ChaosCluster) -> Result<()>) {
    let bank_range = BankRange {
        first: 1,
        last: FLOODING_BANK_ID - 1,
    };
    let report = check_scenario_with_banks("", Some(bank_range), |cluster, _| {
        let peak_mib = read_memory_mib(cluster, "VmHWM");
        scenario(cluster)?;
        let growth_mib = read_memory_mib(cluster, "VmHWM") - peak_mib;
        assert!(growth_mib < max_growth_mib, "growth_mib={growth_mib}");
        Ok(())
    });
    assert_eq!(report.bench.unanswered, 0);
}

/// Requires checkpoints during each of `kinds`, which lasts at least a second.
fn run_floods(cluster: &mut ChaosCluster, kinds: &[FloodKind], source: u32) -> Result<()> {
    for kind in kinds {
        let flood = kind.start_flood(cluster.get_directory(), source)?;
        cluster.record_flood_writes(&flood);
        cluster.wait_for_condition("flood traffic", |_| flood.get_sent_bytes() > 1 << 20)?;
        cluster.wait_for(Duration::from_secs(1))?;
        cluster.wait_for_checkpoints(3)?;
    }
    Ok(())
}

#[test]
fn bound_memory_under_flood_of_future_views() {
    check_scenario("", |cluster, _| {
        let sizes = ["VmHWM", "VmRSS"].map(|field| (field, read_memory_mib(cluster, field)));
        cluster.inject_steps(&["lie flood"], &[3, 4])?;
        cluster.wait_for_checkpoints(20)?;
        for (field, size_mib) in sizes {
            let growth_mib = read_memory_mib(cluster, field).saturating_sub(size_mib);
            assert!(growth_mib < 64, "field={field}, growth_mib={growth_mib}");
        }
        Ok(())
    });
}

/// Each of the 16 sessions could hold 16 MiB by itself.
#[test]
fn disconnect_bank_that_reads_no_replies_on_any_session() {
    check_flood(160, |cluster| {
        let flood =
            FloodKind::UnreadReplies.start_flood(cluster.get_directory(), FLOODING_BANK_ID)?;
        cluster.wait_for_condition("a closed connection per replica", |_| {
            flood.get_close_count() >= 7
        })
    });
}

#[test]
fn serve_other_banks_during_floods_of_a_bank_and_an_unauthenticated_host() {
    use FloodKind::*;
    let kinds = [
        HalfOpen,
        OversizedFrames,
        SmallRequests,
        Reads,
        LargeRequests,
    ];
    check_flood(512, |cluster| run_floods(cluster, &kinds, FLOODING_BANK_ID));
}

/// Separate from the other floods, because its unanswered writes can explain gaps in the sequence numbers.
#[test]
fn serve_other_banks_during_a_flood_of_lookups() {
    check_flood(512, |cluster| {
        run_floods(cluster, &[FloodKind::Lookups], FLOODING_BANK_ID)
    });
}

#[test]
fn serve_banks_during_floods_of_a_peer() {
    check_flood(256, |cluster| {
        cluster.inject_steps(&["kill"], &[0])?;
        run_floods(
            cluster,
            &[FloodKind::UnreadTransfers, FloodKind::LaneRequests],
            0,
        )
    });
}
