//! Open-loop customer payments through the SDK, against a running test network.
//!
//! Each bank sends encrypted details, follows its feed, decrypts what it receives and answers. The checker
//! then compares what both sides of each payment have seen. Bank k uses account k, which nothing else may change.

mod bank;

use std::sync::atomic::AtomicU64;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use clap::Args;
use futures_executor::block_on;
use heronfield_checker::payments::{EndState, Observation, PaymentCounts, check_payments};
use heronfield_checker::{ViolationKind, Violations};
use heronfield_client::Client;
use heronfield_protocol::{BankId, OperationId, PaymentKey, ReceivingMode, Timestamp};
use serde::Serialize;

use self::bank::{Bank, BankLog, read_account, retry_call};

/// The options of a run.
#[derive(Clone, Debug, Args)]
pub struct PaymentLoadOptions {
    /// Payments per second, from all banks together
    #[arg(long, value_name = "N", default_value_t = 5000, value_parser = clap::value_parser!(u64).range(1..))]
    pub rate: u64,
    /// How long payments are sent
    #[arg(long, value_name = "SECONDS", default_value_t = 10)]
    pub duration: u64,
    /// Let the banks accept 90% of the offers, reject 5% and leave 5% to expire [default: they settle at once]
    #[arg(long)]
    pub answer: bool,
    /// The timeout of each offer
    #[arg(long, value_name = "SECONDS", default_value_t = 20)]
    pub offer_timeout: u64,
    /// Return those of the first N payments that settle, each through two clients at once
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub return_count: u64,
    /// The size of each payment's details before encryption [default: 107 to 391]
    #[arg(long, value_name = "BYTES")]
    pub details_bytes: Option<usize>,
}

/// What a run has measured and found.
#[derive(Debug, Serialize)]
pub struct PaymentLoadReport {
    /// The payments that were sent.
    pub sent_count: u64,
    /// How they ended.
    #[serde(flatten)]
    pub counts: PaymentCounts,
    /// The payments whose details their payee has read and found equal.
    pub readable_count: u64,
    /// The median time from the scheduled start of a payment to its outcome.
    pub p50_ms: f64,
    /// The 99th percentile of that time.
    pub p99_ms: f64,
    /// The time from the outcome of the last offer until every bank has read `held` as 0.
    pub released_after_ms: u64,
    /// The broken promises.
    pub violations: Violations,
}

/// What the banks of a run share. Each payment has a number, from which its terms derive.
struct Plan {
    options: PaymentLoadOptions,
    bank_count: u64,
    /// The upper half of every id.
    run_id: u64,
    started_at: Instant,
    start_time: Timestamp,
    start_cursor: u64,
    /// The record index at which the feeds stop.
    end_index: AtomicU64,
    /// The banks that have yet to see all of their payments end.
    sending_count: AtomicU64,
}

impl Plan {
    fn count_payments(&self) -> u64 {
        self.options.rate * self.options.duration
    }

    /// Returns the paying and the credited bank of payment `number`.
    fn get_banks(&self, number: u64) -> [BankId; 2] {
        let (payer, round) = (number % self.bank_count, number / self.bank_count);
        [
            payer,
            (payer + 1 + round % (self.bank_count - 1)) % self.bank_count,
        ]
        .map(|index| BankId(index as u32 + 1))
    }

    fn get_key(&self, number: u64) -> PaymentKey {
        PaymentKey {
            debit_bank_id: self.get_banks(number)[0],
            id: OperationId::from_u128(u128::from(self.run_id) << 64 | u128::from(number)),
        }
    }

    fn find_number(&self, id: OperationId) -> Option<u64> {
        let value = u128::from_be_bytes(id.0);
        ((value >> 64) as u64 == self.run_id).then_some(value as u64)
    }

    fn get_start(&self, number: u64) -> Instant {
        self.started_at + Duration::from_secs_f64(number as f64 / self.options.rate as f64)
    }
}

/// Runs the load with `clients`: two for each of the banks 1, 2 and so on. `on_start` runs beside it.
pub fn run_payment_load(
    clients: &[[Client; 2]],
    options: &PaymentLoadOptions,
    on_start: impl FnOnce(),
) -> Result<PaymentLoadReport> {
    ensure!(clients.len() >= 2, "the load needs two banks");
    let mode = if options.answer {
        ReceivingMode::Answer
    } else {
        ReceivingMode::Automatic
    };
    for [client, _] in clients {
        block_on(retry_call(|| client.set_receiving_mode(mode)))?;
    }
    let read_balances = || {
        Result::<Vec<_>>::from_iter(
            clients
                .iter()
                .map(|[client, _]| Ok(block_on(read_account(client))?.balance.0)),
        )
    };
    let mut expected_balances = read_balances()?;
    let plan = Plan {
        options: options.clone(),
        bank_count: clients.len() as u64,
        run_id: rand::random(),
        start_cursor: block_on(clients[0][0].find_feed_range(None))?.end,
        started_at: Instant::now() + Duration::from_millis(500),
        start_time: Timestamp::read_clock(),
        end_index: AtomicU64::new(u64::MAX),
        sending_count: AtomicU64::new(clients.len() as u64),
    };
    let logs: Vec<BankLog> = thread::scope(|scope| {
        let threads = Vec::from_iter(
            clients
                .iter()
                .map(|clients| scope.spawn(|| Bank::new(&plan, clients).run_bank())),
        );
        on_start();
        Result::from_iter(
            threads
                .into_iter()
                .map(|thread| thread.join().map_err(|_| anyhow!("a bank panicked"))?),
        )
    })?;

    let mut observations =
        Vec::from_iter(logs.iter().flat_map(|log| log.observations.iter().copied()));
    let mut violations = Violations::default();
    let counts = check_payments(&mut observations, &mut violations);
    observations.dedup();
    for &(number, observation) in &observations {
        let amount = match observation {
            Observation::Ended {
                is_payer: true,
                state: EndState::Settled,
                ..
            } => 1,
            Observation::Returned(_) => -1,
            _ => 0,
        };
        let [payer, payee] = plan.get_banks(number).map(|bank_id| bank_id.0 as usize - 1);
        expected_balances[payer] -= amount;
        expected_balances[payee] += amount;
    }
    let balances = read_balances()?;
    if balances != expected_balances {
        violations.add_violation(
            ViolationKind::WrongBalance,
            format_args!("balances are {balances:?}, expected {expected_balances:?}"),
        );
    }
    let readable_count = logs.iter().map(|log| log.readable_count).sum();
    let recorded_count = observations
        .iter()
        .filter(|entry| {
            matches!(
                entry.1,
                Observation::Ended {
                    is_payer: false,
                    ..
                }
            )
        })
        .count() as u64;
    if readable_count != recorded_count {
        violations.add_violation(
            ViolationKind::LostDetails,
            format_args!("the details of {readable_count} of {recorded_count} payments were read"),
        );
    }
    let mut latencies = Vec::from_iter(logs.iter().flat_map(|log| log.latencies.iter().copied()));
    latencies.sort_unstable();
    let [p50_ms, p99_ms] = [50, 99].map(|percent| {
        latencies
            .get(latencies.len() * percent / 100)
            .map_or(0.0, |time| time.as_secs_f64() * 1e3)
    });
    let [sent_at, released_at] = [0, 1].map(|index| {
        logs.iter()
            .filter_map(|log| [log.sent_at, log.released_at][index])
            .max()
            .unwrap_or(plan.started_at)
    });
    Ok(PaymentLoadReport {
        sent_count: plan.count_payments(),
        counts,
        readable_count,
        p50_ms,
        p99_ms,
        released_after_ms: released_at.saturating_duration_since(sent_at).as_millis() as u64,
        violations,
    })
}
