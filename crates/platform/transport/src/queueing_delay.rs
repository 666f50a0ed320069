//! How long a connection's input has waited in the network, whatever the threads at its ends were doing.
//!
//! The sender reads its clock just before it writes, and the receiver's kernel records the arrival. The clocks
//! have different origins, so only the excess over the lowest recent difference has a meaning.

use std::time::Duration;

/// A delay that outlasts this is taken for a longer path, or for traffic that the receiver cannot slow down.
const BASE_WINDOW: Duration = Duration::from_secs(1);

/// The lowest sample of the current and the previous window that has one.
#[derive(Debug, Default)]
pub struct WindowedMinimum {
    minima: [Option<Duration>; 2],
    window_end: Duration,
}

impl WindowedMinimum {
    /// Returns the minimum, `sample` included.
    pub fn record_sample(&mut self, sample: Duration, window: Duration, now: Duration) -> Duration {
        if now >= self.window_end {
            self.minima = [self.minima[1], None];
            self.window_end = now + window;
        }
        self.minima[1] = Some(self.minima[1].unwrap_or(sample).min(sample));
        self.get_minimum().unwrap_or(sample)
    }

    /// Returns `None` before the first sample.
    pub fn get_minimum(&self) -> Option<Duration> {
        self.minima.into_iter().flatten().min()
    }
}

/// The queueing delay of one direction of one connection.
#[derive(Debug, Default)]
pub struct QueueingDelay {
    base_transit_time: WindowedMinimum,
    lowest_delay: Option<Duration>,
}

impl QueueingDelay {
    /// Records that input has arrived at `now`, after `transit_time`, which may have any constant offset.
    pub fn record_transit(&mut self, transit_time: Duration, now: Duration) {
        let base = &mut self.base_transit_time;
        let delay = transit_time - base.record_sample(transit_time, BASE_WINDOW, now);
        self.lowest_delay = Some(self.lowest_delay.unwrap_or(delay).min(delay));
    }

    /// Returns the lowest delay since the last call, or `None` if nothing has arrived.
    pub fn take_lowest(&mut self) -> Option<Duration> {
        self.lowest_delay.take()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn report_a_rise_of_the_transit_time_until_it_has_lasted_two_windows() {
        let mut delay = QueueingDelay::default();
        let delays_ms = [(0, 70), (500, 100), (1_000, 100), (2_000, 100)].map(|(now, transit)| {
            for transit in [transit, transit + 9] {
                delay.record_transit(Duration::from_millis(transit), Duration::from_millis(now));
            }
            delay.take_lowest().unwrap().as_millis()
        });
        assert_eq!((delays_ms, delay.take_lowest()), ([0, 30, 30, 0], None));
    }
}
