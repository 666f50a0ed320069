//! The balances that the saved transfers imply.
//!
//! Opening balances are read from the ledger, not from `accounts.csv`, and a transfer counts only
//! if its sequence is above that of the opening reads, so earlier runs on the cluster do no harm.
//! A retry counts only if the first use of its id had no effect, so a retry that the ledger applies
//! a second time shows as a wrong balance.

use hashbrown::{HashMap, HashSet};
use heronfield_protocol::ResultCode;

use super::accounts::AccountReference;
use super::call::{Answer, Call, Transfer};

/// Expected balances by account index, in minor units.
pub(super) struct BalanceModel {
    balances: Vec<i64>,
    is_changed: Vec<bool>,
    opening_sequence: u64,
    /// Retries that were answered `ok`, by bank index and id.
    saved_retries: HashMap<(usize, u128), Transfer>,
    /// First uses that were not sent, or that a retry with other terms overtook.
    ineffective_ids: HashSet<(usize, u128)>,
    /// First uses that were answered `too_old`.
    pub too_old_count: u64,
}

impl BalanceModel {
    pub(super) fn new(account_count: usize) -> Self {
        Self {
            balances: vec![0; account_count],
            is_changed: vec![false; account_count],
            opening_sequence: 0,
            saved_retries: HashMap::new(),
            ineffective_ids: HashSet::new(),
            too_old_count: 0,
        }
    }

    /// Records an opening read that returned `balance` at `sequence`.
    pub(super) fn set_opening_balance(
        &mut self,
        account: AccountReference,
        balance: i64,
        sequence: u64,
    ) {
        self.opening_sequence = self.opening_sequence.max(sequence);
        if let Some(index) = account.get_index() {
            self.balances[index] = balance;
        }
    }

    /// Records the last answer to `call`. An unknown outcome must be resolved by a resend first.
    pub(super) fn record_answer(&mut self, bank_index: usize, call: &Call, answer: Answer) {
        let (result, is_new) = match answer {
            Answer::Result {
                result, sequence, ..
            } => (Some(result), sequence > self.opening_sequence),
            Answer::NotSent => (None, false),
            Answer::Unknown => return,
        };
        match (*call, result) {
            (Call::Transfer { transfer, .. }, Some(ResultCode::Ok)) if is_new => {
                self.apply_transfer(&transfer)
            }
            (Call::Transfer { .. }, Some(ResultCode::TooOld | ResultCode::IdUsed)) => {
                self.too_old_count += 1
            }
            (
                Call::Transfer {
                    transfer,
                    may_be_retried: true,
                },
                None | Some(ResultCode::IdConflict),
            ) => {
                self.ineffective_ids.insert((bank_index, transfer.id));
            }
            (Call::Retry(transfer), Some(ResultCode::Ok)) if is_new => {
                self.saved_retries
                    .insert((bank_index, transfer.id), transfer);
            }
            _ => {}
        }
    }

    /// Applies the retries that took effect instead of the first use. Call it after the last answer.
    pub(super) fn apply_effective_retries(&mut self) {
        for (key, transfer) in std::mem::take(&mut self.saved_retries) {
            if self.ineffective_ids.contains(&key) {
                self.apply_transfer(&transfer);
            }
        }
    }

    fn apply_transfer(&mut self, transfer: &Transfer) {
        // Answers arrive out of order, so a partial sum may overflow where the ledger's did not.
        for (account, change) in [
            (transfer.debit, transfer.amount.wrapping_neg()),
            (transfer.credit, transfer.amount),
        ] {
            if let Some(index) = account.get_index() {
                self.balances[index] = self.balances[index].wrapping_add(change);
                self.is_changed[index] = true;
            }
        }
    }

    pub(super) fn get_expected_balance(&self, account: AccountReference) -> Option<i64> {
        Some(self.balances[account.get_index()?])
    }

    /// Returns whether a saved transfer debited or credited `account`.
    pub(super) fn is_changed(&self, account: AccountReference) -> bool {
        account
            .get_index()
            .is_some_and(|index| self.is_changed[index])
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::accounts::AccountTable;

    fn build_answer(result: ResultCode, sequence: u64) -> Answer {
        Answer::Result {
            result,
            sequence,
            balance: 0,
        }
    }

    /// Returns the expected balance of an account that opens with 100 at sequence 10, after a
    /// debit of 7 got `first_answer` and its retry got `retry_answer`.
    fn compute_balance(first_answer: Answer, retry_answer: Answer) -> i64 {
        let accounts = Vec::from_iter(AccountTable::generate_table(1, 2, None).iterate_accounts());
        let transfer = Transfer {
            id: 1,
            created_offset_us: 0,
            debit: accounts[0],
            credit: accounts[1],
            amount: 7,
        };
        let mut model = BalanceModel::new(2);
        model.set_opening_balance(transfer.debit, 100, 10);
        model.record_answer(0, &Call::Retry(transfer), retry_answer);
        model.record_answer(
            0,
            &Call::Transfer {
                transfer,
                may_be_retried: true,
            },
            first_answer,
        );
        model.apply_effective_retries();
        model.get_expected_balance(transfer.debit).unwrap()
    }

    #[test]
    fn apply_each_id_once() {
        let saved = build_answer(ResultCode::Ok, 11);
        assert_eq!(compute_balance(saved, saved), 93);
        assert_eq!(compute_balance(saved, build_answer(ResultCode::Ok, 12)), 93);
        assert_eq!(compute_balance(Answer::NotSent, saved), 93);
        assert_eq!(
            compute_balance(build_answer(ResultCode::IdConflict, 11), saved),
            93
        );
    }

    #[test]
    fn ignore_rejections_and_transfers_of_earlier_runs() {
        for answer in [
            build_answer(ResultCode::InsufficientFunds, 11),
            build_answer(ResultCode::Ok, 10),
            Answer::NotSent,
        ] {
            assert_eq!(compute_balance(answer, answer), 100);
        }
    }
}
