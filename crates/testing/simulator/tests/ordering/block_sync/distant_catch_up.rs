//! A replica catches up under load at any round trip, and is not `ready` meanwhile.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use heronfield_consensus_stage::ConsensusConfig;
use heronfield_protocol::status::Phase;
use heronfield_protocol::*;
use heronfield_simulator::Settings;

use crate::SECOND;
use crate::cluster::{Cluster, REPLICA_COUNT, build_settings};

const DISTANT_INDEX: usize = 6;
const REQUEST_INTERVAL: Duration = Duration::from_millis(2);

/// Starts six replicas that are 2 ms apart, and one at `round_trip_ms` from them.
fn start_cluster(round_trip_ms: u64) -> Cluster {
    let compute_row = |first| {
        Vec::from_iter((0..REPLICA_COUNT).map(|second| {
            match (first == DISTANT_INDEX) == (second == DISTANT_INDEX) {
                true => Duration::from_millis(2),
                false => Duration::from_millis(round_trip_ms),
            }
        }))
    };
    let mut cluster = Cluster::start_with_settings(Settings {
        site_round_trips: (0..REPLICA_COUNT).map(compute_row).collect(),
        consensus: ConsensusConfig::default(),
        parameters: Parameters::default(),
        has_exhaustive_checks: false,
        ..build_settings(64)
    });
    cluster.run_ahead_bytes = ConsensusConfig::default().run_ahead_bytes;
    cluster.run_for(2 * SECOND);
    cluster
}

/// Commits 500 blocks per second until `is_done` or `timeout`, and returns `is_done`.
fn run_load_until(
    cluster: &mut Cluster,
    timeout: Duration,
    is_done: impl Fn(&Cluster) -> bool,
) -> bool {
    let deadline = cluster.time + timeout;
    while !is_done(cluster) && cluster.time < deadline {
        let request = cluster.build_request(1, 1, 100, Route::build_direct([], REPLICA_COUNT));
        cluster.send_request(&request, &[cluster.get_leader()]);
        cluster.run_for(REQUEST_INTERVAL);
    }
    is_done(cluster)
}

fn count_missing_blocks(cluster: &Cluster) -> u64 {
    let [height, distant_height] = [0, DISTANT_INDEX].map(|index| cluster.get_status(index).height);
    height.count_since(distant_height)
}

fn get_distant_phase(cluster: &Cluster) -> Phase {
    cluster.get_status(DISTANT_INDEX).progress.phase
}

/// Asserts that the distant replica becomes ready and votes within a few round trips.
#[track_caller]
fn assert_votes_again(cluster: &mut Cluster, round_trip_ms: u64) {
    let height = cluster.get_status(0).height;
    let timeout = SECOND + 12 * Duration::from_millis(round_trip_ms);
    let has_voted = run_load_until(cluster, timeout, |cluster| {
        get_distant_phase(cluster) == Phase::Ready
            && cluster.get_status(DISTANT_INDEX).voted_height > height
    });
    assert!(
        has_voted,
        "round_trip_ms={round_trip_ms}, missing_block_count={}",
        count_missing_blocks(cluster)
    );
}

fn restart_under_load(round_trip_ms: u64) {
    let mut cluster = start_cluster(round_trip_ms);
    cluster.cut_power(DISTANT_INDEX);
    run_load_until(&mut cluster, 3 * SECOND, |_| false);
    cluster.start_replica(DISTANT_INDEX);
    assert_votes_again(&mut cluster, round_trip_ms);
}

#[test]
fn vote_again_after_a_restart_under_load_at_20_and_150_ms() {
    [20, 150].into_iter().for_each(restart_under_load);
}

#[test]
fn vote_again_after_a_restart_under_load_at_380_ms() {
    restart_under_load(380);
}

#[test]
fn report_catching_up_after_an_isolation_until_the_blocks_have_arrived() {
    let round_trip_ms = 150;
    let mut cluster = start_cluster(round_trip_ms);
    cluster.set_link_filter(|_, receiver, _| (receiver != DISTANT_INDEX).then_some(Duration::ZERO));
    run_load_until(&mut cluster, 6 * SECOND, |_| false);
    cluster.set_link_filter(|_, _, _| Some(Duration::ZERO));
    run_load_until(&mut cluster, SECOND / 4, |_| false);
    assert!(count_missing_blocks(&cluster) > 2_000);
    assert_eq!(get_distant_phase(&cluster), Phase::CatchingUp);
    let peers = cluster.get_status(0).peers;
    assert_eq!(
        peers.iter().filter(|peer| peer.is_ready).count(),
        REPLICA_COUNT - 2
    );
    assert_votes_again(&mut cluster, round_trip_ms);
}

/// The replica has missed 30 MB. The load takes 20 Mbit/s of its link, and goes on.
#[test]
fn catch_up_with_few_duplicates_over_a_link_of_50_mbit() {
    for round_trip_ms in [20, 150, 380] {
        let mut cluster = start_cluster(round_trip_ms);
        let run_load_step = |cluster: &mut Cluster, payload_bytes| {
            let request =
                cluster.build_request(1, 1, payload_bytes, Route::build_direct([], REPLICA_COUNT));
            cluster.send_request(&request, &[cluster.get_leader()]);
            cluster.run_for(Duration::from_millis(20));
        };
        cluster.cut_power(DISTANT_INDEX);
        (0..150).for_each(|_| run_load_step(&mut cluster, 200_000));
        let served_bytes = Rc::new(Cell::new(0));
        let counter = Rc::clone(&served_bytes);
        cluster.set_link_filter(move |_, receiver, message| {
            if let (DISTANT_INDEX, PeerMessage::Bodies { .. } | PeerMessage::InlineRequests(_)) =
                (receiver, message)
            {
                counter.update(|count| count + encode_value(message).len());
            }
            Some(Duration::ZERO)
        });
        cluster.link_megabits_per_second[DISTANT_INDEX] = Some(50.0);
        cluster.start_replica(DISTANT_INDEX);
        let (deadline, mut committed_bytes) = (cluster.time + 15 * SECOND, 150 * 200_000);
        while get_distant_phase(&cluster) != Phase::Ready && cluster.time < deadline {
            run_load_step(&mut cluster, 50_000);
            committed_bytes += 50_000;
        }
        let case = format!(
            "round_trip_ms={round_trip_ms}, served_bytes={served_bytes:?}, committed_bytes={committed_bytes}"
        );
        println!("{case}");
        assert_eq!(get_distant_phase(&cluster), Phase::Ready, "{case}");
        assert!(served_bytes.get() < committed_bytes * 5 / 4, "{case}");
    }
}
