//! Compares the times in a message with both the bank's clock and the ledger's time.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use heronfield_client::{Client, ClientError, get_result_code};
use heronfield_protocol::{Operation, ResultCode, Timestamp};

use super::conditions::Condition;

/// How long a start time that has passed by the bank's clock waits for the ledger's time.
const START_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// The present by two clocks. A payment settles only if both permit it, and is rejected only if both have passed its deadline.
#[derive(Clone, Copy, Debug)]
pub(super) struct ClockReadings {
    /// The bank's clock.
    pub(super) bank_time: Timestamp,
    /// A time that both the bank's clock and the ledger's time have reached.
    pub(super) confirmed_time: Timestamp,
}

impl From<Timestamp> for ClockReadings {
    /// Returns the readings of two clocks that agree.
    fn from(time: Timestamp) -> Self {
        Self {
            bank_time: time,
            confirmed_time: time,
        }
    }
}

/// Returns readings that decide each of `conditions`. A bank may state its present time as a start time, so that waits for
/// the ledger's time, for up to [`START_TIMEOUT`].
pub(super) async fn read_clocks<'a>(
    client: &Client,
    conditions: impl Iterator<Item = &'a Condition> + Clone,
) -> Result<ClockReadings, ClientError> {
    let start_instant = Instant::now();
    loop {
        let now = compare_clocks(client, conditions.clone()).await?;
        let mut starts = conditions
            .clone()
            .filter_map(|condition| condition.get_start(now.bank_time));
        if start_instant.elapsed() >= START_TIMEOUT
            || !starts.any(|(_, start)| now.confirmed_time < start && start <= now.bank_time)
        {
            return Ok(now);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Asks the ledger only about times that have just passed: the replicas refuse every request of a bank whose clock is
/// further ahead than the lifetime of a request.
async fn compare_clocks<'a>(
    client: &Client,
    conditions: impl Iterator<Item = &'a Condition>,
) -> Result<ClockReadings, ClientError> {
    let bank_time = Timestamp::read_clock();
    let max_lead = client.get_genesis().parameters.get_max_request_lifetime();
    let min_time = bank_time.saturating_sub(max_lead);
    let times = conditions.filter_map(|condition| match *condition {
        Condition::RejectAfter(_, end) => Some(end.saturating_add(Duration::from_micros(1))),
        _ => Some(condition.get_start(bank_time)?.1),
    });
    let times = BTreeSet::from_iter(times.filter(|time| (min_time..=bank_time).contains(time)));
    let times = Vec::from_iter(times);
    // A bisection that starts with the last time, which a right clock confirms in one round trip.
    let (mut reached_count, mut end_index, mut index) = (0, times.len(), times.len());
    while reached_count < end_index {
        match has_ledger_reached(client, times[index - 1]).await? {
            true => reached_count = index,
            false => end_index = index - 1,
        }
        index = reached_count.midpoint(end_index + 1);
    }
    let confirmed_time = times.get(reached_count).map_or(bank_time, |time| {
        time.saturating_sub(Duration::from_micros(1))
    });
    Ok(ClockReadings {
        bank_time,
        confirmed_time,
    })
}

/// Returns whether the ledger's calendar time has reached `time`.
pub(super) async fn has_ledger_reached(
    client: &Client,
    time: Timestamp,
) -> Result<bool, ClientError> {
    let check = [Operation::CheckTime(time)];
    let answer = client.execute_submission(&check, None).await.remove(0);
    match get_result_code(&answer) {
        Some(ResultCode::Throttled) => Ok(false),
        _ => Ok(answer?.result == ResultCode::Ok),
    }
}

#[cfg(test)]
mod tests {
    use heronfield_mock_cluster::{Behavior, MockCluster};

    use super::*;
    use crate::decision::check_conditions;

    #[tokio::test]
    async fn start_a_payment_at_the_present_time_of_a_clock_that_is_slightly_ahead() {
        let cluster = MockCluster::start_replicas([Behavior::LagsBy(Duration::from_secs(1)); 7]);
        let client = Client::connect_bank(&cluster.config).unwrap();
        let conditions = [Condition::NotBefore("BizPrcgDt", Timestamp::read_clock())];
        let readings = read_clocks(&client, conditions.iter()).await.unwrap();
        assert!(
            check_conditions(&conditions, readings).is_ok(),
            "readings={readings:?}"
        );
    }

    #[tokio::test]
    async fn start_and_reject_no_payment_ahead_of_the_time_of_the_ledger() {
        let lag = Duration::from_secs(200);
        let cluster = MockCluster::start_replicas([Behavior::LagsBy(lag); 7]);
        let client = Client::connect_bank(&cluster.config).unwrap();
        let (now, mut cases) = (Timestamp::read_clock(), Vec::new());
        for age in [1, 2, 50, 100, 210, 220, 230, 4000].map(Duration::from_secs) {
            let (time, has_passed) = (now.saturating_sub(age), age > lag);
            let start = Condition::NotBefore("FrTm", time);
            cases.push((start, (!has_passed).then_some("PDNG")));
            let status_code = if has_passed { "RJCT" } else { "PDNG" };
            cases.push((Condition::RejectAfter("RjctTm", time), Some(status_code)));
        }
        let conditions = cases.iter().map(|(condition, _)| condition);
        let readings = read_clocks(&client, conditions).await.unwrap();
        for (condition, expected) in cases {
            let status = check_conditions(std::slice::from_ref(&condition), readings).err();
            let status_code = status.map(|status| status.get_status_code());
            assert_eq!(status_code, expected, "condition={condition:?}");
        }
    }
}
