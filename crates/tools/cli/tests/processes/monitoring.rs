//! What replicas report during outages, and about a second process with a peer's keys.

use std::collections::BTreeSet;
use std::fs;
use std::time::Duration;

use heronfield::status::{ReplicaReport, StatusReport};
use heronfield_protocol::ReplicaIndex;
use heronfield_protocol::status::Phase;
use heronfield_replica::ReplicaConfig;
use serde_json::Value;

use crate::support::{BackgroundCommand, Load, TestCluster, wait_until};

fn has_phase(replica: &ReplicaReport, phase: Phase) -> bool {
    replica
        .recovery
        .is_some_and(|progress| progress.phase == phase)
}

fn has_alarm(replica: &ReplicaReport, kind: &str, expected_text: &str) -> bool {
    replica
        .alarms
        .get(kind)
        .is_some_and(|text| text.contains(expected_text))
}

fn set_blocked_peers(cluster: &TestCluster, index: usize, peers: &[usize]) {
    let path = cluster.directory.get_replica_config_path(index);
    let mut config = ReplicaConfig::read_file(&path).unwrap();
    config.blocked_peers = BTreeSet::from_iter(peers.iter().map(|&peer| ReplicaIndex(peer as u16)));
    config.write_file(&path).unwrap();
}

fn fetch_page_data(cluster: &TestCluster, index: usize) -> Value {
    let response = cluster.fetch_monitoring_path(index, "/cluster.json");
    serde_json::from_str(response.lines().last().unwrap()).unwrap()
}

#[test]
fn report_no_commits_and_name_the_view_reset_after_three_lost_disks() {
    let mut cluster = TestCluster::start_cluster("");
    cluster.kill_replicas(0..3);
    let data_paths = [0, 1, 2].map(|index| cluster.directory.get_data_directory(index));
    for path in &data_paths {
        fs::rename(path, path.with_extension("original")).unwrap();
    }
    cluster.start_replicas(0..3);
    cluster.wait_for_status("the outage is reported", |report| {
        let (emptied, intact) = report.replicas.split_at(3);
        let expected_text = "3 replicas report a lost voting record, and at most 2 can recover; \
            commits resume only with the original disks or after a view reset";
        emptied
            .iter()
            .all(|replica| has_alarm(replica, "voting_record_lost", expected_text))
            && intact
                .iter()
                .all(|replica| has_phase(replica, Phase::NoCommits))
    });
    let response = cluster.fetch_monitoring_path(6, "/readyz");
    assert!(
        response.contains(" 503 ") && response.ends_with("no_commits\n"),
        "{response}"
    );
    cluster
        .run_command("archive status --config replica-6/replica.toml --wait 30")
        .expect_success();

    cluster.kill_replicas([0]);
    fs::remove_dir_all(&data_paths[0]).unwrap();
    fs::rename(data_paths[0].with_extension("original"), &data_paths[0]).unwrap();
    cluster.start_replicas([0]);
    cluster.wait_for_status("every replica is ready", StatusReport::is_all_ready);
}

/// Each replica reaches 2f peers, but no five all reach each other. Only the leader collects a quorum of votes,
/// and its heartbeats spread the certificates.
#[test]
fn commit_in_a_ring_of_partitions() {
    let mut cluster = TestCluster::start_cluster("");
    for index in 0..7 {
        set_blocked_peers(&cluster, index, &[(index + 1) % 7]);
    }
    let list_heights = |report: &StatusReport| {
        Vec::from_iter(report.replicas.iter().map(|replica| replica.height))
    };
    let report = cluster.wait_for_status("the ring is in effect", |report| {
        report.replicas.iter().all(|replica| {
            replica
                .peers
                .iter()
                .filter(|peer| peer.is_connected)
                .count()
                == 4
        })
    });
    let start_height = list_heights(&report).into_iter().flatten().max().unwrap();
    cluster.wait_for_status("every replica commits", |report| {
        list_heights(report)
            .into_iter()
            .all(|height| height.is_some_and(|height| height > start_height + 10))
    });
    (0..7).for_each(|index| set_blocked_peers(&cluster, index, &[]));
    cluster.wait_for_status("every replica is ready", StatusReport::is_all_ready);
}

/// Starts a second process with the keys of replica `index`, at an address that no peer dials.
fn start_copy(cluster: &TestCluster, index: usize) -> BackgroundCommand {
    let root = cluster.directory.get_root();
    let mut config =
        ReplicaConfig::read_file(&cluster.directory.get_replica_config_path(index)).unwrap();
    (config.data_directory, config.pid_file) = (root.join("copy"), root.join("copy.pid"));
    (config.listen_address, config.monitoring_address) = ("127.0.0.1:0".into(), None);
    config.write_file(&root.join("copy.toml")).unwrap();
    BackgroundCommand::start_program(root, "replica run --config copy.toml")
}

#[test]
fn report_a_second_process_with_the_keys_of_the_highest_index() {
    let mut cluster = TestCluster::start_cluster("");
    let _copy = start_copy(&cluster, 6);
    cluster.wait_for_status("every peer raises the alarm", |report| {
        report.replicas[..6]
            .iter()
            .all(|replica| has_alarm(replica, "duplicate_peer", "replica 6, from 127.0.0.1:"))
    });
}

#[test]
fn report_and_block_a_second_process_with_the_keys_of_a_peer() {
    let mut cluster = TestCluster::start_cluster("");
    for _ in 0..2 {
        cluster.kill_replicas([0]);
        cluster.restart_replicas([0]);
    }
    let report = cluster.fetch_report();
    assert!(!report.to_string().contains("duplicate_peer"), "{report}");

    let mut copy = start_copy(&cluster, 0);
    cluster.wait_for_status("every peer raises the alarm", |report| {
        report.replicas[1..]
            .iter()
            .all(|replica| has_alarm(replica, "duplicate_peer", "replica 0, from 127.0.0.1:"))
    });
    let log = fs::read_to_string(cluster.directory.get_log_path(1)).unwrap();
    assert!(
        log.lines()
            .any(|line| line.contains("peer connected") && line.contains("127.0.0.1:")),
        "{log}"
    );

    (1..7).for_each(|index| set_blocked_peers(&cluster, index, &[0]));
    copy.wait_for_message("this key may not open");
    cluster.wait_for_status("the peers commit without replica 0", |report| {
        report.replicas[1..]
            .iter()
            .all(|replica| replica.is_ready() && !replica.peers[0].is_connected)
    });
    for (peers, expected_text) in [
        (&[1][..], "index=1"),
        (&[7], "index=7"),
        (&[0, 2, 3], "at most 2"),
    ] {
        set_blocked_peers(&cluster, 1, peers);
        cluster.wait_for_status("the setting is refused", |report| {
            let replica = &report.replicas[1];
            has_alarm(replica, "config_invalid", expected_text)
                && replica.is_ready()
                && !replica.peers[0].is_connected
        });
    }
}

#[test]
fn show_the_latency_of_calls_on_every_page_before_and_after_an_outage() {
    let mut cluster = TestCluster::start_cluster("");
    let _load = Load::start_load(&cluster);
    let fetch_p50_ms = |cluster: &TestCluster, index| {
        fetch_page_data(cluster, index)["latency"]["p50_ms"].as_f64()
    };
    wait_until("every page shows a latency below a second", || {
        (0..7).all(|index| fetch_p50_ms(&cluster, index).is_some_and(|p50_ms| p50_ms < 1000.0))
    });
    cluster.kill_replicas(4..7);
    std::thread::sleep(Duration::from_secs(12));
    cluster.restart_replicas([4]);
    for index in 0..5 {
        let p50_ms = fetch_p50_ms(&cluster, index);
        assert!(p50_ms > Some(1000.0), "index={index} p50_ms={p50_ms:?}");
    }
}

#[test]
fn show_the_version_everywhere() {
    const VERSION: &str = env!("CARGO_PKG_VERSION");
    let cluster = TestCluster::start_cluster("");
    let status = cluster.run_command("status --cluster .").expect_success();
    assert_eq!(status["replicas"][6]["version"], VERSION);
    assert_eq!(
        fetch_page_data(&cluster, 0)["replicas"][6]["version"],
        VERSION
    );
    let document = cluster
        .run_command("gateway --print-openapi")
        .expect_success();
    assert_eq!(document["info"]["version"], VERSION);
    assert_eq!(
        cluster.fetch_report().to_string().matches(VERSION).count(),
        7
    );
    assert!(cluster.run_command("--version").stdout.contains(VERSION));
    let metrics = cluster.fetch_monitoring_path(0, "/metrics");
    assert!(
        metrics.contains(&format!("heronfield_build_info{{version=\"{VERSION}\"}} 1")),
        "{metrics}"
    );
}

#[test]
#[cfg(target_os = "linux")]
fn notify_a_supervisor_at_an_abstract_socket() {
    use std::os::linux::net::SocketAddrExt;
    use std::os::unix::net::{SocketAddr, UnixDatagram};

    let cluster = TestCluster::init_cluster("");
    let name = cluster.directory.get_root().display().to_string();
    let socket = UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(&name).unwrap()).unwrap();
    socket
        .set_read_timeout(Some(crate::support::TIMEOUT))
        .unwrap();
    let _replica = BackgroundCommand::start_command(
        std::process::Command::new(crate::support::PROGRAM)
            .args(["replica", "run", "--config"])
            .arg(cluster.directory.get_replica_config_path(0))
            .env("NOTIFY_SOCKET", format!("@{name}")),
    );
    let mut buffer = [0; 64];
    let size = socket.recv(&mut buffer).unwrap();
    assert!(buffer[..size].starts_with(b"STATUS="));
}
