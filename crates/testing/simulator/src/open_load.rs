//! Banks that submit calls at a fixed mean rate, whatever the cluster answers.

use heronfield_checker::CallOperation;
use heronfield_client::session::Input;

use super::bank::draw_id;
use super::{Event, Simulation};

/// With 1,800 banks, this exponent gives the largest a quarter of the traffic, as `month-end` does.
pub const MONTH_END_EXPONENT: f64 = 1.23;
const READS_PER_TRANSFER: f64 = 0.15;
pub const CALLS_PER_TRANSFER: f64 = 1.0 + READS_PER_TRANSFER;
const REFERENCE_LENGTH: u128 = 35;

/// The Poisson process of one bank.
#[derive(Clone, Copy, Default)]
pub struct OpenLoad {
    transfers_per_second: f64,
    /// Counts the changes of the rate. An event that was drawn at an earlier rate is ignored.
    generation: u64,
}

impl Simulation {
    /// Divides `transfers_per_second` among the honest banks. The share of the k-th is proportional
    /// to k to the power of minus `exponent`.
    pub fn set_total_rate(&mut self, transfers_per_second: f64, exponent: f64) {
        let weights = (1..=self.banks.len()).map(|rank| (rank as f64).powf(-exponent));
        let total_weight: f64 = weights.clone().sum();
        for (bank_index, weight) in weights.enumerate() {
            self.set_bank_rate(bank_index, transfers_per_second * weight / total_weight);
        }
    }

    /// Makes the bank `bank_index` submit `transfers_per_second`, and 15 reads per 100 transfers.
    pub fn set_bank_rate(&mut self, bank_index: usize, transfers_per_second: f64) {
        let load = &mut self.open_loads[bank_index];
        load.transfers_per_second = transfers_per_second;
        load.generation += 1;
        self.schedule_open_call(bank_index);
    }

    /// Makes the bank `bank_index` submit `calls` at once.
    pub fn submit_calls(
        &mut self,
        bank_index: usize,
        calls: impl IntoIterator<Item = CallOperation>,
    ) {
        for call in calls {
            self.banks[bank_index].submit_call(call, self.now);
        }
        self.run_session(bank_index, Input::Tick);
    }

    /// Returns the transfers per second of the bank `bank_index`.
    pub(super) fn get_bank_rate(&self, bank_index: usize) -> f64 {
        self.open_loads[bank_index].transfers_per_second
    }

    pub(super) fn submit_open_call(&mut self, bank_index: usize, generation: u64) {
        if generation != self.open_loads[bank_index].generation {
            return;
        }
        self.schedule_open_call(bank_index);
        if self.is_load_enabled {
            self.submit_single_call(bank_index);
        }
    }

    /// Makes the bank `bank_index` submit one call now.
    pub fn submit_single_call(&mut self, bank_index: usize) {
        let call = self.draw_open_call(bank_index);
        self.submit_calls(bank_index, [call]);
    }

    fn schedule_open_call(&mut self, bank_index: usize) {
        let load = self.open_loads[bank_index];
        if load.transfers_per_second > 0.0 {
            let rate = load.transfers_per_second * CALLS_PER_TRANSFER;
            let time = self.now + self.random.draw_poisson_interval(rate);
            self.events
                .push_event(time, Event::OpenCall(bank_index, load.generation));
        }
    }

    fn draw_open_call(&mut self, bank_index: usize) -> CallOperation {
        let (settings, random) = (&self.settings, &mut self.random);
        let account_id = settings.get_account_id(
            bank_index,
            random.draw_number(0..settings.accounts_per_bank),
        );
        if random.draw_bool(READS_PER_TRANSFER / CALLS_PER_TRANSFER) {
            return CallOperation::GetAccount { account_id };
        }
        let credit_bank_index = random.draw_index(settings.bank_count);
        CallOperation::Transfer {
            // The lowest byte of an id is the length of its reference.
            id: draw_id(self.now, random) & !0xFF | REFERENCE_LENGTH,
            debit_account: account_id,
            credit_account: settings.get_account_id(
                credit_bank_index,
                random.draw_number(0..settings.accounts_per_bank),
            ),
            amount: 1,
        }
    }
}
