//! The generated traffic profiles.
//!
//! A profile is a Poisson process, so it splits into independent streams whose rates add up, one
//! per generator thread. The seed fixes times, banks, accounts and amounts. Ids come from a separate
//! generator that is seeded per run, so a repeated seed sends new transfers to a used cluster.

mod arrival_times;
mod repeats;

use std::fmt;
use std::ops::RangeInclusive;

use clap::ValueEnum;
use rand::distr::Distribution;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Zipf;
use rand_distr::weighted::WeightedAliasIndex;
use smallvec::smallvec;

use self::arrival_times::ArrivalTimes;
use self::repeats::RepeatSchedule;
use super::accounts::{AccountReference, AccountTable};
use super::call::{Arrival, Call, Transfer};

/// With 1,800 banks, this exponent gives the largest a quarter of the traffic and the top five half.
const MONTH_END_BANK_EXPONENT: f64 = 1.23;
/// With the `month-end` weights of the other 1,798 banks, these two send 46% and 30% of the traffic.
const NATIONAL_LARGEST_BANK_WEIGHTS: [f64; 2] = [5.2, 3.4];
/// The most popular of 25 million accounts gets 18% of the skewed draws.
const NATIONAL_ACCOUNT_EXPONENT: f64 = 1.2;
const BULK_GROUP_SIZE: usize = 1000;
/// In minor units.
const AMOUNT_RANGE: RangeInclusive<i64> = 1..=10_000;
/// In minor units: above any test account's funds, and far from overflowing a balance.
const UNCOVERED_AMOUNT: i64 = 1 << 56;
/// One transfer in this many is a candidate for later retries and look-ups.
const RECENT_TRANSFER_STRIDE: u64 = 32;
const RECENT_TRANSFER_CAPACITY: usize = 1024;

/// A traffic profile of `bench`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ValueEnum)]
pub enum Profile {
    /// Skewed banks and accounts, with references, reads, retries and rejections
    #[default]
    MonthEnd,
    /// Every bank and account equally likely, transfers only
    Uniform,
    /// Zipfian accounts, transfers only, in groups of 1,000 per bank
    Bulk,
    /// A varying rate with bursts, two dominant banks, a few hot accounts, and repeats of old ids
    National,
    /// `month-end`, with 200 to 500 bytes of details per transfer
    Payments,
}

impl fmt::Display for Profile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(
            self.to_possible_value()
                .expect("no variant is skipped")
                .get_name(),
        )
    }
}

impl Profile {
    /// Returns the number of generator threads for `rate` transfers per second.
    ///
    /// A single submission takes up to 17 µs if it wakes an SDK thread, and a generator without slack
    /// for that falls behind its schedule. At high rates the SDK threads rarely sleep, and further
    /// generator threads only take cores from them (`journal/decisions/generator-lag.md`).
    pub(super) fn compute_stream_count(self, rate: f64) -> u64 {
        let stream_count = match self {
            Self::Bulk => rate / 1_000_000.0,
            _ => (rate / 25_000.0).min(4.0).max(rate / 150_000.0),
        };
        stream_count.ceil().clamp(1.0, 16.0) as u64
    }

    /// Returns the relative traffic of the bank at `rank`, from 1, in order of bank id.
    fn get_bank_weight(self, rank: usize) -> f64 {
        match self {
            Self::National if rank <= 2 => NATIONAL_LARGEST_BANK_WEIGHTS[rank - 1],
            Self::MonthEnd | Self::National | Self::Payments => {
                (rank as f64).powf(-MONTH_END_BANK_EXPONENT)
            }
            Self::Uniform | Self::Bulk => 1.0,
        }
    }

    /// Returns the mean count of arrivals per transfer.
    fn get_arrivals_per_transfer(self) -> f64 {
        match self {
            Self::MonthEnd | Self::Payments => 1.16,
            Self::Uniform | Self::National => 1.0,
            Self::Bulk => 1.0 / BULK_GROUP_SIZE as f64,
        }
    }
}

/// Accounts, most popular first, with the distribution that draws one.
#[derive(Default)]
struct AccountSampler {
    accounts: Vec<AccountReference>,
    /// `None` draws uniformly.
    ranks: Option<Zipf<f64>>,
    /// Whether half of the draws ignore `ranks`.
    is_half_uniform: bool,
}

impl AccountSampler {
    fn sample_account(&self, rng: &mut SmallRng) -> AccountReference {
        let index = match &self.ranks {
            Some(ranks) if !self.is_half_uniform || rng.random() => {
                (ranks.sample(rng) as usize).min(self.accounts.len()) - 1
            }
            _ => rng.random_range(0..self.accounts.len()),
        };
        self.accounts[index]
    }
}

/// The distributions of a profile over the selected banks, shared by its streams.
pub(super) struct Population {
    profile: Profile,
    banks: WeightedAliasIndex<f64>,
    /// Indexed like [`AccountTable::get_bank_ids`].
    debit_accounts: Vec<AccountSampler>,
    /// Indexed by currency. Only the selected banks' accounts are credited, so processes with
    /// disjoint bank ranges never change each other's balances.
    credit_accounts: Vec<AccountSampler>,
    /// The selected banks' fraction of the whole network's traffic.
    pub traffic_share: f64,
}

impl Population {
    pub(super) fn build_for_profile(profile: Profile, table: &AccountTable) -> Self {
        let create_samplers = |count| Vec::from_iter((0..count).map(|_| AccountSampler::default()));
        let mut debit_accounts = create_samplers(table.get_bank_ids().len());
        let mut credit_accounts = create_samplers(table.get_currency_count());
        for (account, bank_index) in table.iterate_selected_accounts() {
            debit_accounts[bank_index].accounts.push(account);
            credit_accounts[usize::from(account.currency_index)]
                .accounts
                .push(account);
        }
        if profile != Profile::Uniform {
            let is_national = profile == Profile::National;
            let exponent = if is_national {
                NATIONAL_ACCOUNT_EXPONENT
            } else {
                1.0
            };
            for sampler in debit_accounts.iter_mut().chain(&mut credit_accounts) {
                sampler.ranks = Zipf::new(sampler.accounts.len() as f64, exponent).ok();
                sampler.is_half_uniform = is_national;
            }
        }
        let weights = Vec::from_iter(
            (1..=table.get_network_bank_count()).map(|rank| profile.get_bank_weight(rank)),
        );
        let selected_weights = &weights[table.get_selected_bank_ranks()];
        Self {
            profile,
            banks: WeightedAliasIndex::new(selected_weights.to_vec())
                .expect("an account table has a selected bank"),
            debit_accounts,
            credit_accounts,
            traffic_share: selected_weights.iter().sum::<f64>() / weights.iter().sum::<f64>(),
        }
    }
}

/// The parameters of one stream.
#[derive(Clone, Copy)]
pub(super) struct StreamSettings {
    /// In transfers per second.
    pub rate: f64,
    /// Differs among the streams of a load.
    pub seed: u64,
    /// Equal for all streams and processes of a load, so that their rates vary together.
    pub variation_seed: u64,
    pub duration_us: u64,
}

/// One Poisson stream of arrivals, in order of time and without end.
pub(super) struct ProfileStream<'a> {
    population: &'a Population,
    rng: SmallRng,
    id_rng: SmallRng,
    times: ArrivalTimes,
    /// The time of the next arrival that is not in `repeats`.
    time_us: u64,
    repeats: RepeatSchedule,
    transfer_count: u64,
    /// Pairs of bank index and transfer.
    recent_transfers: Vec<(usize, Transfer)>,
}

impl<'a> ProfileStream<'a> {
    pub(super) fn new(population: &'a Population, settings: StreamSettings) -> Self {
        let mut rng = SmallRng::seed_from_u64(settings.seed);
        let mut times = ArrivalTimes::new(
            settings.rate * population.profile.get_arrivals_per_transfer(),
            (population.profile == Profile::National).then_some(settings.variation_seed),
        );
        Self {
            population,
            time_us: times.draw_time(&mut rng),
            times,
            rng,
            id_rng: SmallRng::from_rng(&mut rand::rng()),
            repeats: RepeatSchedule::new(settings.duration_us),
            transfer_count: 0,
            recent_transfers: Vec::new(),
        }
    }

    fn generate_transfer(&mut self, bank_index: usize) -> Transfer {
        let debit = self.population.debit_accounts[bank_index].sample_account(&mut self.rng);
        let candidates = &self.population.credit_accounts[usize::from(debit.currency_index)];
        let credit = loop {
            let credit = candidates.sample_account(&mut self.rng);
            if credit.id != debit.id || candidates.accounts.len() == 1 {
                break credit;
            }
        };
        Transfer {
            id: self.id_rng.random(),
            created_offset_us: self.time_us,
            debit,
            credit,
            amount: self.rng.random_range(AMOUNT_RANGE),
        }
    }

    /// Draws from 100 transfers, 10 account reads, 5 look-ups and 1 retry.
    fn generate_month_end_call(&mut self, bank_index: usize) -> (usize, Call) {
        let kind = self.rng.random_range(0..116);
        if kind < 100 {
            let mut transfer = self.generate_transfer(bank_index);
            if kind < 5 {
                transfer.amount = UNCOVERED_AMOUNT;
            }
            let may_be_retried = self.remember_transfer(bank_index, transfer);
            return (
                bank_index,
                Call::Transfer {
                    transfer,
                    may_be_retried,
                },
            );
        }
        if kind < 110 || self.recent_transfers.is_empty() {
            let account = self.population.debit_accounts[bank_index].sample_account(&mut self.rng);
            return (bank_index, Call::GetAccount(account));
        }
        let (bank_index, transfer) =
            self.recent_transfers[self.rng.random_range(0..self.recent_transfers.len())];
        (
            bank_index,
            if kind < 115 {
                transfer.build_lookup()
            } else {
                Call::Retry(transfer)
            },
        )
    }

    /// Returns whether `transfer` was kept for retries and look-ups.
    fn remember_transfer(&mut self, bank_index: usize, transfer: Transfer) -> bool {
        let is_kept = self.transfer_count.is_multiple_of(RECENT_TRANSFER_STRIDE);
        let index =
            (self.transfer_count / RECENT_TRANSFER_STRIDE) as usize % RECENT_TRANSFER_CAPACITY;
        self.transfer_count += 1;
        match self.recent_transfers.get_mut(index) {
            _ if !is_kept => {}
            Some(entry) => *entry = (bank_index, transfer),
            None => self.recent_transfers.push((bank_index, transfer)),
        }
        is_kept
    }
}

impl Iterator for ProfileStream<'_> {
    type Item = Arrival;

    fn next(&mut self) -> Option<Arrival> {
        if let Some(repeat) = self.repeats.take_due_repeat(self.time_us) {
            return Some(repeat);
        }
        let bank_index = self.population.banks.sample(&mut self.rng);
        let (bank_index, calls) = match self.population.profile {
            Profile::MonthEnd | Profile::Payments => {
                let (bank_index, call) = self.generate_month_end_call(bank_index);
                (bank_index, smallvec![call])
            }
            Profile::National => {
                let transfer = self.generate_transfer(bank_index);
                let may_be_retried = self
                    .repeats
                    .draw_repeat(bank_index, transfer, &mut self.rng);
                let call = Call::Transfer {
                    transfer,
                    may_be_retried,
                };
                (bank_index, smallvec![call])
            }
            profile => {
                let group_size = if profile == Profile::Bulk {
                    BULK_GROUP_SIZE
                } else {
                    1
                };
                let generate_call = |_| Call::Transfer {
                    transfer: self.generate_transfer(bank_index),
                    may_be_retried: false,
                };
                (bank_index, (0..group_size).map(generate_call).collect())
            }
        };
        let next_time_us = self.times.draw_time(&mut self.rng);
        Some(Arrival {
            scheduled_us: std::mem::replace(&mut self.time_us, next_time_us),
            bank_index,
            calls,
        })
    }
}

#[cfg(test)]
mod tests;
