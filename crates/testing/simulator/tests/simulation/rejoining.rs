//! A replica votes again after each kind of outage, under a steady load and with the product's limits.

use std::time::Duration;

use heronfield_simulator::cases::list_site_round_trips;
use heronfield_simulator::{Crash, Hardware, MONTH_END_EXPONENT, Settings};

use crate::scenario::{SECOND, Scenario, start_cluster_with};

const OUTAGE_DURATION: Duration = Duration::from_secs(12);
/// The most distant of the unequal sites.
const MACHINE: usize = 6;

#[derive(Clone, Copy, Debug)]
enum Outage {
    Kill,
    Wipe,
    Pause,
}

fn assert_votes_again(site_round_trips: Vec<Vec<Duration>>) {
    let timeout = 2 * SECOND + 20 * *site_round_trips.iter().flatten().max().unwrap();
    let mut settings = Settings {
        site_round_trips,
        ..Settings::new_for_load(4, Hardware::default())
    };
    settings.wal.segment_size = 1 << 20;
    let mut cluster = start_cluster_with(settings, 1);
    cluster.set_total_rate(100.0, MONTH_END_EXPONENT);
    for outage in [Outage::Kill, Outage::Wipe, Outage::Pause] {
        match outage {
            Outage::Kill => cluster.crash_replica(MACHINE, Crash::Kill),
            Outage::Wipe => cluster.wipe_disk(MACHINE),
            Outage::Pause => cluster.pause_replica(MACHINE, OUTAGE_DURATION),
        }
        let period = cluster.run_period(OUTAGE_DURATION);
        cluster.resume_replica(MACHINE);
        cluster.start_replica(MACHINE);
        let start_time = cluster.get_time();
        cluster.check_replicas_recover();
        cluster.assert_no_violations();
        let (recovery_time, report) = (
            cluster.get_time() - start_time,
            cluster.measure_load(&period),
        );
        let case =
            format!("{outage:?}: recovery_time={recovery_time:?}, timeout={timeout:?}, {report}");
        println!("{case}");
        assert!(
            recovery_time < timeout && report.answered_per_s > 80.0,
            "{case}"
        );
    }
    cluster.verify_promises();
}

#[test]
fn vote_again_after_a_kill_a_wipe_and_a_pause_at_20_ms() {
    assert_votes_again(vec![vec![Duration::from_millis(20)]]);
}

#[test]
fn vote_again_after_a_kill_a_wipe_and_a_pause_at_150_ms() {
    assert_votes_again(vec![vec![Duration::from_millis(150)]]);
}

#[test]
fn vote_again_after_a_kill_a_wipe_and_a_pause_at_380_ms() {
    assert_votes_again(vec![vec![Duration::from_millis(380)]]);
}

#[test]
fn vote_again_after_a_kill_a_wipe_and_a_pause_on_unequal_sites() {
    assert_votes_again(list_site_round_trips());
}
