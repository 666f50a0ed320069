//! Power loss, which drops, tears and reorders whatever was not synced.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use heronfield_chaos::faulty_replica::SITE_LOG_PREFIX;
use heronfield_chaos::{ChaosCluster, Target};
use heronfield_protocol::status::Phase;

use crate::harness::{FOLLOWERS, SHORT_RETENTION, ScenarioSteps, check_scenario};

const INDEX: usize = FOLLOWERS[0];

/// Returns the call sites that the replica has logged beyond `offset`.
fn list_sites(cluster: &ChaosCluster, offset: usize) -> BTreeSet<String> {
    let log = cluster.read_log(INDEX);
    let lines = log[offset..]
        .lines()
        .filter_map(|line| line.split_once(SITE_LOG_PREFIX));
    lines.map(|(_, site)| site.to_owned()).collect()
}

fn assert_sites_include(sites: &BTreeSet<String>, patterns: &[&str]) {
    for pattern in patterns {
        assert!(
            sites.iter().any(|site| site.contains(pattern)),
            "no {pattern:?} among {sites:#?}"
        );
    }
}

fn wait_for_crash(cluster: &mut ChaosCluster, site: &str) -> Result<()> {
    cluster.wait_for_condition(&format!("a power loss at {site}"), |cluster| {
        cluster.is_down(INDEX)
    })
}

fn wait_for_state(cluster: &mut ChaosCluster) -> Result<()> {
    let has_state = |phase| matches!(phase, Phase::Fenced | Phase::Ready);
    cluster
        .wait_for_status(INDEX, "a complete state", |status| {
            has_state(status.progress.phase)
        })
        .map(drop)
}

/// Finds the sites by observation, so a new kind of write is covered without a change here.
#[test]
fn lose_power_at_every_call_of_normal_operation() {
    check_scenario(SHORT_RETENTION, |cluster, _| {
        cluster.wait_for_log(INDEX, 0, ":archive/segment")?;
        // Setting a fault makes the replica log each site anew, which leaves out those of its start.
        let offset = cluster.read_log(INDEX).len();
        cluster.inject_steps(&["slow_sync 0"], &[INDEX])?;
        for pattern in [
            "sync:wal",
            "rename:state/checkpoint",
            "rename:state/image",
            "rename:state/spare-image",
            "rename:state/image-N.vN.partial",
            "remove:state/segment",
        ] {
            cluster.wait_for_log(INDEX, offset, pattern)?;
        }
        cluster.wait_for_checkpoints(8)?;
        let sites = list_sites(cluster, offset);
        assert!(sites.contains("rename:state/image-N.vN"), "{sites:#?}");
        // The WAL grows only while it holds more than ever before.
        for site in sites
            .iter()
            .filter(|site| !site.contains(":wal") || site.ends_with(":wal/segment-N"))
        {
            cluster.inject_steps(&[&format!("power_loss_at {site}$")], &[INDEX])?;
            wait_for_crash(cluster, site)?;
            cluster.inject_steps(&["start", "wait_ready"], &[INDEX])?;
        }
        Ok(())
    });
}

#[test]
fn lose_power_at_every_call_of_recovery_from_empty_disk() {
    check_scenario(SHORT_RETENTION, |cluster, _| {
        cluster.wait_for_checkpoints(8)?;
        cluster.inject_steps(&["kill", "wipe_disk"], &[INDEX])?;
        let offset = cluster.read_log(INDEX).len();
        cluster.inject_steps(&["start"], &[INDEX])?;
        wait_for_state(cluster)?;
        let sites = list_sites(cluster, offset);
        assert_sites_include(
            &sites,
            &[
                "rename:identity",
                "rename:wal/manifest",
                "write:state/segment",
                "rename:state/image",
            ],
        );
        for site in &sites {
            cluster.inject_steps(
                &[
                    "kill",
                    "wipe_disk",
                    &format!("power_loss_at {site}$"),
                    "start",
                ],
                &[INDEX],
            )?;
            wait_for_crash(cluster, site)?;
            cluster.inject_steps(&["start"], &[INDEX])?;
            wait_for_state(cluster)?;
        }
        Ok(())
    });
}

#[test]
fn keep_saved_transfers_when_all_lose_power_twice_and_five_return() {
    check_scenario("", |cluster, _| {
        for (first_loss, survivors) in [
            ("power_loss drop", [0, 1, 2, 3, 4]),
            ("power_loss tear", [2, 3, 4, 5, 6]),
        ] {
            cluster.inject_at(first_loss, Target::All)?;
            cluster.inject_at("start", Target::All)?;
            cluster.wait_for_condition("a first status", |cluster| {
                (0..7).any(|index| cluster.get_status(index).is_some())
            })?;
            cluster.inject_at("power_loss", Target::All)?;
            cluster.inject_steps(&["start", "wait_ready"], &survivors)?;
            cluster.wait_for_checkpoints(3)?;
            cluster.restore_replicas()?;
        }
        Ok(())
    });
}

/// Slow syncs keep a block between its first vote and its commit whenever the power fails.
#[test]
fn keep_saved_transfers_through_repeated_total_power_loss() {
    check_scenario("--rtt-ms 20", |cluster, _| {
        cluster.inject_at("slow_sync 15", Target::All)?;
        for _ in 0..5 {
            cluster.wait_for(Duration::from_millis(400))?;
            cluster.inject_at("power_loss drop", Target::All)?;
            cluster.inject_at("start", Target::All)?;
            cluster.inject_at("wait_ready", Target::All)?;
        }
        Ok(())
    });
}
