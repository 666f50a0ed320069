//! An open bug: the rate at which a feed reads a gap falls with the ledger's latency.

use std::time::Duration;

use super::model_gap_read;

/// The time in which the peak load appends as many records as [`model_gap_read`] reads.
const APPEND_DURATION: Duration = Duration::from_secs(10);

/// Each round waits for the ledger, which is draining the backlog of the outages.
/// The live pages overflow meanwhile, so a gap that is read more slowly than it was written leaves a longer one.
#[test]
fn read_a_gap_faster_than_the_peak_load_appends_while_the_ledger_is_slow() {
    let measure_read = |ledger_delay| model_gap_read(3, ledger_delay, Duration::from_micros(5)).0;
    assert!(measure_read(Duration::from_millis(100)) < APPEND_DURATION);
    let elapsed = measure_read(Duration::from_millis(2_500));
    assert!(
        elapsed < APPEND_DURATION,
        "the lag of the feed grows: elapsed={elapsed:?}"
    );
}
