//! Latency distributions in which an unanswered operation is infinitely slow.

use hdrhistogram::Histogram;

/// A latency distribution. Quantiles are rounded up to the histogram's precision.
#[derive(Clone)]
pub(super) struct Latencies {
    answered_us: Histogram<u64>,
    unanswered_count: u64,
}

impl Latencies {
    /// Creates an empty distribution with `significant_digits` (0 to 5) of precision.
    pub(super) fn with_precision(significant_digits: u8) -> Self {
        let answered_us =
            Histogram::new(significant_digits).expect("significant_digits is at most 5");
        Self {
            answered_us,
            unanswered_count: 0,
        }
    }

    /// Records `operation_count` operations; `latency_us` is `None` if they got no answer.
    pub(super) fn record_latency(&mut self, latency_us: Option<u64>, operation_count: u64) {
        match latency_us {
            Some(latency_us) => self
                .answered_us
                .record_n(latency_us, operation_count)
                .expect("the histogram resizes itself"),
            None => self.unanswered_count += operation_count,
        }
    }

    /// Adds every operation of `other`.
    pub(super) fn merge_from(&mut self, other: &Self) {
        self.answered_us
            .add(&other.answered_us)
            .expect("the histogram resizes itself");
        self.unanswered_count += other.unanswered_count;
    }

    pub(super) fn get_operation_count(&self) -> u64 {
        self.answered_us.len() + self.unanswered_count
    }

    pub(super) fn get_unanswered_count(&self) -> u64 {
        self.unanswered_count
    }

    /// Returns one row per bucket that is not empty, and a last one for the unanswered operations.
    pub(super) fn format_csv(&self) -> String {
        let rows = String::from_iter(self.answered_us.iter_recorded().map(|bucket| {
            format!(
                "{},{}\n",
                bucket.value_iterated_to(),
                bucket.count_at_value()
            )
        }));
        format!(
            "latency_us,call_count\n{rows}inf,{}\n",
            self.unanswered_count
        )
    }

    /// Returns the latency at `quantile`, or `None` if it is infinite or there is no operation.
    pub(super) fn get_quantile_ms(&self, quantile: f64) -> Option<f64> {
        let rank = (quantile * self.get_operation_count() as f64)
            .ceil()
            .max(1.0);
        let answered_count = self.answered_us.len() as f64;
        // Half a rank lower, because the histogram rounds the product up again.
        (rank <= answered_count).then(|| {
            self.answered_us
                .value_at_quantile((rank - 0.5) / answered_count) as f64
                / 1000.0
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rank_unanswered_operations_last() {
        let mut latencies = Latencies::with_precision(3);
        assert_eq!(latencies.get_quantile_ms(0.5), None);
        (1..=98).for_each(|index| latencies.record_latency(Some(index * 10), 1));
        latencies.record_latency(None, 2);
        assert_eq!(latencies.get_quantile_ms(0.5), Some(0.5));
        assert_eq!(latencies.get_quantile_ms(0.98), Some(0.98));
        assert_eq!(latencies.get_quantile_ms(0.99), None);
        assert_eq!(latencies.get_quantile_ms(1.0), None);
        let text = latencies.format_csv();
        assert!(
            text.starts_with("latency_us,call_count\n10,1\n") && text.ends_with("980,1\ninf,2\n")
        );
    }
}
