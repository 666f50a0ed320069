//! Queued transfers. They share [`LedgerState::offers`], and so its end states, with the offers.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use heronfield_protocol::ResultCode::{
    HoldExists, InsufficientFunds, InvalidTimeout, PaymentExpired, QuotaExceeded, UnknownPayment,
};
use heronfield_protocol::{
    AccountId, BankId, HoldState, OperationId, PaymentKey, PaymentState, QueueEntry,
    QueuedTransfer, RulesVersion, Timestamp,
};

use crate::Model;
use crate::ledger_state::{LedgerState, Verdict, require_condition};
use crate::offsetting::{Candidate, select_transfers};
use crate::payments::OfferState;

const MAX_DURATION_US: u64 = 5 * 86_400 * 1_000_000;

/// A due transfer.
type Due<'a> = (&'a PaymentKey, &'a OfferState);

fn get_size(entry: &Due<'_>) -> (i64, u64) {
    (entry.1.transfer.amount.0, entry.1.arrival_number)
}

impl LedgerState {
    fn list_due(&self) -> impl Iterator<Item = Due<'_>> {
        let entries = self.offers.iter();
        entries.filter(|(_, entry)| {
            matches!(
                entry.state,
                PaymentState::Queued {
                    not_before: None,
                    ..
                }
            )
        })
    }

    fn find_first_due(&self, account_id: AccountId) -> Option<Due<'_>> {
        let entries = self
            .list_due()
            .filter(|(_, entry)| entry.transfer.debit_account == account_id);
        entries.min_by_key(|due| match due.1.is_urgent {
            true => (0, due.1.arrival_number),
            false => get_size(due),
        })
    }

    fn compute_available(&self, account_id: AccountId) -> i128 {
        let (_, account) = self.accounts[&account_id];
        i128::from(account.balance.0) - i128::from(account.held.0)
            + i128::from(account.credit_limit.0)
    }

    pub fn queue_transfer(&mut self, key: PaymentKey, queued: &QueuedTransfer<'_>) -> Verdict {
        let (transfer, expires_at) = (&queued.transfer, queued.expires_at);
        self.get_own_account(key.debit_bank_id, transfer.debit_account)?;
        self.check_transfer(transfer, true)?;
        require_condition(self.now < expires_at, PaymentExpired)?;
        let has_time = queued.not_before.is_none_or(|time| time < expires_at);
        require_condition(
            has_time && expires_at.0 <= self.now.0 + MAX_DURATION_US,
            InvalidTimeout,
        )?;
        let not_before = queued.not_before.filter(|&time| self.now < time);
        let is_blocked = self
            .find_first_due(transfer.debit_account)
            .is_some_and(|(_, first)| first.is_urgent);
        if not_before.is_none()
            && !is_blocked
            && self.check_transfer(transfer, false) != Err(InsufficientFunds)
        {
            return self.move_money(transfer);
        }
        let earlier = self.offers.get(&key);
        require_condition(
            earlier.is_none_or(|earlier| earlier.state.is_final()),
            HoldExists,
        )?;
        self.arrival_count += 1;
        let entry = OfferState {
            transfer: transfer.clone().into_owned(),
            credit_bank_id: self.get_account(transfer.credit_account)?.0,
            state: PaymentState::Queued {
                not_before,
                expires_at,
            },
            retained_end_count: earlier.map_or(0, |earlier| earlier.retained_end_count),
            is_urgent: queued.is_urgent,
            arrival_number: self.arrival_count,
        };
        self.offers.insert(key, entry);
        let own_count = self.list_queue(key.debit_bank_id, false).len();
        require_condition(own_count <= 10_000, QuotaExceeded)
    }

    /// Returns a transfer that its bank can still change.
    pub fn get_queued_mut(
        &mut self,
        debit_bank_id: BankId,
        id: OperationId,
    ) -> Verdict<&mut OfferState> {
        let entry = self
            .offers
            .get_mut(&PaymentKey { debit_bank_id, id })
            .ok_or(UnknownPayment)?;
        match entry.get_state(self.now) {
            PaymentState::Queued { .. } => Ok(entry),
            state => Err(crate::payments::explain_state(state)),
        }
    }

    pub fn cancel_queued(&mut self, debit_bank_id: BankId, id: OperationId) -> Verdict {
        self.get_queued_mut(debit_bank_id, id)?
            .record_end(PaymentState::Cancelled);
        Ok(())
    }

    pub fn advance_queue_time(&mut self) {
        for entry in self.offers.values_mut() {
            if let PaymentState::Queued {
                not_before,
                expires_at,
            } = &mut entry.state
            {
                not_before.take_if(|time| *time <= self.now);
                if *expires_at <= self.now {
                    entry.record_end(PaymentState::Expired);
                }
            }
        }
    }

    /// Returns the transfers from or to `bank_id`, by ascending key.
    pub fn list_queue(&self, bank_id: BankId, is_incoming: bool) -> Vec<QueueEntry> {
        let describe_entry = |(key, entry): (&PaymentKey, &OfferState)| {
            let PaymentState::Queued {
                not_before,
                expires_at,
            } = entry.state
            else {
                return None;
            };
            let (transfer, is_urgent) = (&entry.transfer, entry.is_urgent);
            let terms = HoldState {
                bank_id: key.debit_bank_id,
                hold_id: key.id,
                debit_account: transfer.debit_account,
                credit_account: transfer.credit_account,
                credit_bank_id: entry.credit_bank_id,
                amount: transfer.amount,
                currency: self.accounts[&transfer.debit_account].1.currency,
                expires_at,
                group_digest: None,
            };
            let party_id = if is_incoming {
                terms.credit_bank_id
            } else {
                terms.bank_id
            };
            (party_id == bank_id).then_some(QueueEntry {
                terms,
                is_urgent,
                not_before,
            })
        };
        self.offers.iter().filter_map(describe_entry).collect()
    }

    /// Ends a transfer without looking at its funds.
    fn settle_queued(&mut self, key: PaymentKey) {
        let entry = self.offers[&key].clone();
        let state = match entry.get_state(self.now) {
            PaymentState::Expired => PaymentState::Expired,
            _ => self
                .check_transfer(&entry.transfer, true)
                .and_then(|()| self.move_money(&entry.transfer))
                .map_or_else(PaymentState::Rejected, |()| PaymentState::Settled),
        };
        self.offers
            .entry(key)
            .and_modify(|entry| entry.record_end(state));
    }

    fn find_funded(&self) -> Option<PaymentKey> {
        let firsts = self
            .list_due()
            .filter_map(|(_, entry)| self.find_first_due(entry.transfer.debit_account));
        let funded = firsts.filter(|(_, entry)| {
            self.compute_available(entry.transfer.debit_account) >= entry.transfer.amount.0.into()
        });
        Some(
            *funded
                .min_by_key(|(_, entry)| entry.transfer.debit_account)?
                .0,
        )
    }

    fn select_offsetting_set(&self) -> Vec<PaymentKey> {
        if self.rules < RulesVersion::V5 {
            return self.select_v4_offsetting_set();
        }
        let mut candidates = Vec::from_iter(self.list_due().map(|(&key, entry)| Candidate {
            key,
            payer: entry.transfer.debit_account,
            payee: entry.transfer.credit_account,
            amount: entry.transfer.amount.0.into(),
            is_urgent: entry.is_urgent,
            arrival_number: entry.arrival_number,
        }));
        let invalid = Vec::from_iter(candidates.extract_if(.., |candidate| {
            let entry = &self.offers[&candidate.key];
            entry.get_state(self.now).is_final()
                || self.check_transfer(&entry.transfer, true).is_err()
        }));
        candidates.retain(|candidate| !invalid.iter().any(|other| other.is_blocking(candidate)));
        let account_ids = candidates
            .iter()
            .flat_map(|candidate| [candidate.payer, candidate.payee]);
        let funds = account_ids.map(|id| (id, self.compute_available(id)));
        select_transfers(&candidates, funds.collect())
    }

    /// The limit on the candidates and the overflow of balances are not modelled.
    fn select_v4_offsetting_set(&self) -> Vec<PaymentKey> {
        let mut selected = Vec::from_iter(self.list_due().filter(|&(key, entry)| {
            let first = self.find_first_due(entry.transfer.debit_account);
            first.is_some_and(|first| first.0 == key || !first.1.is_urgent)
                && !entry.get_state(self.now).is_final()
                && self.check_transfer(&entry.transfer, true).is_ok()
        }));
        loop {
            let mut deficits = BTreeMap::new();
            for (_, payment) in &selected {
                let id = payment.transfer.debit_account;
                *deficits.entry(id).or_insert(-self.compute_available(id)) +=
                    i128::from(payment.transfer.amount.0);
            }
            for (_, payment) in &selected {
                let deficit = deficits.entry(payment.transfer.credit_account);
                deficit.and_modify(|deficit| *deficit -= i128::from(payment.transfer.amount.0));
            }
            let Some((account_id, deficit)) =
                deficits.into_iter().find(|&(_, deficit)| deficit > 0)
            else {
                selected.sort_by_key(|(_, entry)| entry.arrival_number);
                return selected.into_iter().map(|(key, _)| *key).collect();
            };
            let debits = selected
                .iter()
                .copied()
                .filter(|(_, entry)| entry.transfer.debit_account == account_id);
            let covering = debits
                .clone()
                .filter(|due| i128::from(get_size(due).0) >= deficit);
            let removed = covering
                .min_by_key(get_size)
                .or(debits.min_by_key(|due| Reverse(get_size(due))));
            selected.retain(|(key, _)| Some(*key) != removed.map(|(key, _)| key));
        }
    }
}

impl Model {
    /// Settles the queued transfers that have their funds, as the end of each block does first.
    pub fn settle_funded_transfers(&mut self) {
        while let Some(key) = self.state.find_funded() {
            self.state.settle_queued(key);
        }
        self.movements
            .append_changes(self.state.now, self.state.changes.drain(..));
    }

    /// Returns the queued transfers that offsetting would settle now.
    pub fn select_offsetting_set(&self) -> Vec<PaymentKey> {
        self.state.select_offsetting_set()
    }

    /// Ends a block, which settles queued transfers. A caller whose requests queue none may omit it.
    pub fn finish_block(&mut self) {
        self.settle_funded_transfers();
        let state = &mut self.state;
        if state.list_due().count() > 1 && state.now >= state.next_offsetting_time {
            state.next_offsetting_time = Timestamp(state.now.0 + 1_000_000);
            for key in state.select_offsetting_set() {
                state.settle_queued(key);
            }
        }
        self.movements
            .append_changes(state.now, state.changes.drain(..));
    }
}
