//! Measures how long execution takes for each bank's old reads, so that admission can limit a bank to what this
//! replica's disk and cores deliver.
//!
//! The read budget charges an assumed price and refills with block time, and ordering's windows count bytes. So on a
//! replica that is slower than that price, neither bounds the time that other banks wait behind those reads.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfield_protocol::BankId;

use crate::StateAction;

/// The time over which reads are measured, unless they have exceeded their share of it earlier.
const PERIOD: Duration = Duration::from_millis(250);
/// A bank is limited once reads take this fraction of a period.
const MIN_SHARE_DIVISOR: u32 = 4;
/// The limit leaves the reads of the limited banks this fraction of execution's time.
const MAX_SHARE_DIVISOR: u32 = 2;
/// How long admission applies a cost. Meanwhile every period with reads of that bank corrects it.
const OPERATION_COST_LIFETIME: Duration = Duration::from_secs(5);
/// The time of an operation that does not count as reading.
const OPERATION_TIME: Duration = Duration::from_micros(2);
/// Reads count with at most this multiple of their price, because a longer step may have been a pause of the process.
const MAX_PRICE_FACTOR: u64 = 32;
/// A bank that has caused a smaller fraction of the reads is not limited.
const MIN_BANK_SHARE_DIVISOR: u64 = 16;

/// See the module documentation.
#[derive(Default)]
pub(super) struct ReadMeter {
    /// It begins with the first old read after the previous one.
    period: Option<Period>,
    /// When the step began that is being measured. The next step follows at once, and so measures it.
    step_start: Option<Duration>,
    /// When the last cost that limits each bank expires.
    limited_until: BTreeMap<BankId, Duration>,
}

#[derive(Default)]
struct Period {
    start: Duration,
    /// The time of the steps with old reads, and the number of their operations.
    step_time: Duration,
    step_operation_count: u32,
    banks: BTreeMap<BankId, BankUsage>,
}

impl Period {
    fn sum_prices(&self) -> u64 {
        let prices_us = self.banks.values().map(|usage| usage.price_us);
        prices_us.fold(0, u64::saturating_add)
    }

    fn compute_read_time(&self) -> Duration {
        let max_time_us = self.sum_prices().saturating_mul(MAX_PRICE_FACTOR);
        self.step_time
            .saturating_sub(OPERATION_TIME * self.step_operation_count)
            .min(Duration::from_micros(max_time_us))
    }

    fn is_over(&self, now: Duration) -> bool {
        let max_read_time = PERIOD / MIN_SHARE_DIVISOR;
        self.start + PERIOD <= now
            || self.start + max_read_time < now && self.compute_read_time() > max_read_time
    }
}

#[derive(Default)]
struct BankUsage {
    operation_count: u32,
    price_us: u64,
}

impl ReadMeter {
    /// Accounts for `fraction` of a block in the step that began at `now`. The block has the price of each bank's old reads,
    /// and the bank and the number of operations of each request.
    pub fn record_block(
        &mut self,
        prices_us: &BTreeMap<BankId, u64>,
        requests: impl Iterator<Item = (BankId, usize)>,
        fraction: f64,
        now: Duration,
    ) {
        // `fraction` is 0 if earlier steps have done all reads, and costs are divided by the prices.
        let prices_us = prices_us
            .iter()
            .map(|(&bank_id, &price_us)| (bank_id, (price_us as f64 * fraction) as u64));
        let mut prices_us = prices_us.filter(|&(_, price_us)| price_us > 0).peekable();
        if prices_us.peek().is_some() {
            self.step_start.get_or_insert(now);
            self.period.get_or_insert_with(|| Period {
                start: now,
                ..Period::default()
            });
        }
        let Some(period) = &mut self.period else {
            return;
        };
        for (bank_id, price_us) in prices_us {
            let usage = period.banks.entry(bank_id).or_default();
            usage.price_us = usage.price_us.saturating_add(price_us);
        }
        for (bank_id, count) in requests {
            let count = (count as f64 * fraction).ceil() as u32;
            if let Some(usage) = period.banks.get_mut(&bank_id) {
                usage.operation_count += count;
            }
            if self.step_start.is_some() {
                period.step_operation_count += count;
            }
        }
    }

    /// Returns when [`Self::start_step`] must be called.
    pub fn get_deadline(&self) -> Option<Duration> {
        Some(self.step_start? + Duration::from_nanos(1))
    }

    /// Ends the measurement of the previous step, and reports the costs of a period that is over.
    pub fn start_step(&mut self, now: Duration, actions: &mut Vec<StateAction>) {
        let Some(period) = &mut self.period else {
            return;
        };
        if let Some(start) = self.step_start.take_if(|start| *start < now) {
            period.step_time += now - start;
        }
        if let Some(period) = self.period.take_if(|period| period.is_over(now)) {
            self.report_costs(period, now, actions);
        }
    }

    fn report_costs(&mut self, period: Period, now: Duration, actions: &mut Vec<StateAction>) {
        let (total_price_us, read_time) = (period.sum_prices(), period.compute_read_time());
        let is_slow = read_time > (now - period.start) / MIN_SHARE_DIVISOR;
        self.limited_until.retain(|_, time| now < *time);
        let mut banks = period.banks;
        banks.retain(|&bank_id, usage| {
            if is_slow && usage.price_us >= total_price_us / MIN_BANK_SHARE_DIVISOR {
                self.limited_until
                    .insert(bank_id, now + OPERATION_COST_LIFETIME);
            }
            self.limited_until.contains_key(&bank_id)
        });
        let prices_us = banks.values().map(|usage| usage.price_us);
        let limited_price_us = prices_us.clone().fold(0, u64::saturating_add);
        let Some(max_price_us) = prices_us.max() else {
            return;
        };
        // The heaviest reader is charged the time of all limited banks, so that several together get no more than one.
        // The time of the other banks does not fall with its rate, so a charge for that would reduce its rate without end.
        let limited_time = read_time.mul_f64(limited_price_us as f64 / total_price_us as f64);
        for (bank_id, usage) in banks {
            let bank_time = limited_time.mul_f64(usage.price_us as f64 / max_price_us as f64);
            let cost = bank_time * MAX_SHARE_DIVISOR / usage.operation_count.max(1);
            actions.push(StateAction::OperationCost(bank_id, cost));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    /// Runs one step of `step_ms` from `start_ms`, in which each bank of `page_counts` looks up that many pages.
    /// Returns the costs that are reported 250 ms after its start or at its end, in microseconds.
    fn measure_step(
        meter: &mut ReadMeter,
        start_ms: u32,
        step_ms: u32,
        page_counts: &[(u32, usize)],
    ) -> Vec<(u32, u128)> {
        let requests = page_counts
            .iter()
            .map(|&(bank_id, count)| (BankId(bank_id), count));
        let prices_us = requests
            .clone()
            .map(|(bank_id, count)| (bank_id, 25 * count as u64));
        meter.record_block(&prices_us.collect(), requests, 1.0, MILLISECOND * start_ms);
        let mut actions = Vec::new();
        for elapsed_ms in [step_ms, step_ms.max(250)] {
            meter.start_step(MILLISECOND * (start_ms + elapsed_ms), &mut actions);
        }
        Vec::from_iter(actions.iter().map(|action| match action {
            StateAction::OperationCost(bank_id, cost) => (bank_id.0, cost.as_micros()),
            _ => unreachable!(),
        }))
    }

    #[test]
    fn limit_only_the_heavy_readers_of_a_slow_period_until_their_reads_are_fast() {
        let meter = &mut ReadMeter::default();
        assert_eq!(measure_step(meter, 0, 50, &[(1, 5000)]), []);
        let page_counts = [(1, 1000), (2, 990), (3, 10)];
        assert_eq!(
            measure_step(meter, 1000, 504, &page_counts),
            [(1, 995), (2, 995)]
        );
        assert_eq!(measure_step(meter, 2000, 12, &[(1, 1000)]), [(1, 20)]);
        assert_eq!(measure_step(meter, 7000, 12, &[(1, 1000)]), []);
    }

    /// A cost that rose as the bank's rate fell would reduce that rate until the bank's calls time out.
    #[test]
    fn charge_a_limited_bank_none_of_the_time_of_unlimited_banks() {
        let meter = &mut ReadMeter::default();
        for (index, page_count) in [2000, 500, 100].into_iter().enumerate() {
            let mut page_counts = Vec::from_iter((2..102).map(|bank_id| (bank_id, 20)));
            page_counts.push((1, page_count));
            // Each read takes 48 µs beside the 2 µs of its operation.
            let step_ms = (2000 + page_count as u32) / 20;
            let costs = measure_step(meter, 1000 * index as u32, step_ms, &page_counts);
            assert_eq!(costs, [(1, 96)], "page_count={page_count}");
        }
    }

    #[test]
    fn report_no_cost_for_the_last_step_of_a_block_whose_reads_have_ended() {
        let (meter, mut actions) = (&mut ReadMeter::default(), Vec::new());
        assert_eq!(measure_step(meter, 0, 502, &[(1, 1000)]), [(1, 1000)]);
        let (prices_us, requests) = ([(BankId(1), 25_000)].into(), [(BankId(1), 1000)]);
        meter.record_block(&prices_us, requests.into_iter(), 0.0, MILLISECOND * 600);
        meter.start_step(MILLISECOND * 900, &mut actions);
        assert!(actions.is_empty());
    }

    #[test]
    fn attribute_no_pause_of_the_process_to_a_few_reads() {
        assert_eq!(
            measure_step(&mut ReadMeter::default(), 0, 5000, &[(1, 100)]),
            []
        );
    }
}
