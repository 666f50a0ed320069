//! Progress reports with an estimate of the time left.

use std::time::Duration;

use heronfield_protocol::status::{Phase, RecoveryProgress};

const REPORT_INTERVAL: Duration = Duration::from_millis(200);

/// Limits the rate of reports, and extrapolates from the average speed since the first.
#[derive(Debug, Default)]
pub struct ProgressMeter {
    /// The time and the remaining bytes of the report with the most of them.
    start: Option<(Duration, u64)>,
    last_report: Option<(Duration, Phase)>,
}

impl ProgressMeter {
    /// Returns a report if one is due. `completed` and `total` are in bytes.
    pub fn update_progress(
        &mut self,
        phase: Phase,
        completed: u64,
        total: u64,
        now: Duration,
    ) -> Option<RecoveryProgress> {
        let remaining = total - completed;
        self.start.take_if(|&mut (_, bytes)| bytes < remaining);
        let (start_time, start_remaining) = *self.start.get_or_insert((now, remaining));
        if self
            .last_report
            .is_some_and(|last| last.1 == phase && now < last.0 + REPORT_INTERVAL)
        {
            return None;
        }
        self.last_report = Some((now, phase));
        let scaled_time = (now - start_time).as_millis() * u128::from(remaining);
        let remaining_ms = scaled_time.checked_div((start_remaining - remaining).into());
        Some(RecoveryProgress {
            phase,
            completed,
            total,
            remaining_ms: remaining_ms.map(|milliseconds| milliseconds as u64),
        })
    }
}
