//! Selects the queued transfers that have their funds together. `docs/queue.md` states the rules.
//!
//! The best set is NP-hard to find. A heuristic first nets whole groups, and an exact search then finds
//! each cycle that can settle by itself. Only a transfer that has its funds is checked against its payee's balance.

use std::collections::{BTreeMap, BTreeSet};

use heronfield_protocol::Timestamp;
use petgraph::algo::kosaraju_scc;
use petgraph::graph::DiGraph;

use super::decide::check_unfunded_transfer;
use crate::Tables;
use crate::tables::QueuedRows;

/// The index of a transfer in [`Graph::transfers`], after its sort key.
type Entry = (i64, usize);

struct Transfer<'a> {
    rows: QueuedRows<'a>,
    /// Indexes in [`Graph::accounts`].
    payer: usize,
    payee: usize,
}

/// An account, with its transfers that are still under consideration.
#[derive(Default)]
struct Account {
    /// After the settled transfers.
    available: i128,
    /// How much more the account can be credited, and debited, without an overflow in any order.
    credit_headroom: i128,
    debit_headroom: i128,
    /// In the order of settlement. An urgent one has the key 0, and the others their amount.
    debits: BTreeSet<Entry>,
    /// By amount.
    credits: BTreeSet<Entry>,
    debit_total: i128,
    credit_total: i128,
}

struct Graph<'a> {
    /// In the order of their writes.
    transfers: Vec<Transfer<'a>>,
    /// By ascending id.
    accounts: Vec<Account>,
    /// The accounts whose transfers have changed since they were last checked.
    unchecked: BTreeSet<usize>,
    settled: BTreeSet<usize>,
}

/// Returns transfers after which no account that they debit is overdrawn: the urgent ones and then the others,
/// in the order of their writes. It considers about `max_count`.
pub(super) fn select_offsetting_set(
    tables: &Tables,
    timestamp: Timestamp,
    max_count: usize,
) -> Vec<QueuedRows<'_>> {
    let mut graph = Graph::new(list_candidates(tables, timestamp, max_count));
    graph.settle_groups();
    graph.settle_cycles();
    let settled = graph.settled.iter();
    let mut selected = Vec::from_iter(settled.map(|&index| graph.transfers[index].rows));
    selected.sort_by_key(|rows| rows.row.is_urgent == 0);
    selected
}

/// Returns transfers that could settle if they had their funds, with every urgent one that precedes them.
fn list_candidates(tables: &Tables, timestamp: Timestamp, max_count: usize) -> Vec<QueuedRows<'_>> {
    let mut sample = BTreeMap::<u32, BTreeMap<u64, QueuedRows<'_>>>::new();
    for rows in tables.sample_due_queued(max_count, timestamp) {
        let transfer = rows.to_entry().terms.build_transfer();
        if timestamp.0 < rows.row.expires_at
            && check_unfunded_transfer(tables, &transfer, [rows.debit, rows.credit]).is_ok()
        {
            let debits = sample.entry(rows.row.account_indexes[0]).or_default();
            debits.insert(rows.row.record_index, rows);
        }
    }
    let mut candidates = Vec::new();
    for (account_index, mut debits) in sample {
        let mut queue = tables.iterate_account_queue(account_index).peekable();
        // The limits per block have deferred a start or a settlement, which must come first.
        if tables.has_unstarted_queued(account_index, timestamp, false)
            || queue.peek().is_some_and(|first| first.is_funded())
        {
            continue;
        }
        let is_unblocked = queue
            .take_while(|rows| rows.row.is_urgent != 0)
            .all(|urgent| {
                let rows = debits.remove(&urgent.row.record_index);
                candidates.extend(rows);
                rows.is_some()
            });
        if is_unblocked {
            candidates.extend(debits.into_values());
        }
    }
    candidates.sort_unstable_by_key(|rows| rows.row.record_index);
    candidates
}

impl<'a> Graph<'a> {
    fn new(candidates: Vec<QueuedRows<'a>>) -> Self {
        let parties = candidates.iter().flat_map(|rows| [rows.debit, rows.credit]);
        let parties = BTreeMap::from_iter(parties.map(|row| (row.account_id, row)));
        let account_ids = Vec::from_iter(parties.keys().copied());
        let find_index = |account_id| account_ids.partition_point(|&id| id < account_id);
        Self {
            transfers: Vec::from_iter(candidates.into_iter().map(|rows| Transfer {
                rows,
                payer: find_index(rows.debit.account_id),
                payee: find_index(rows.credit.account_id),
            })),
            accounts: Vec::from_iter(parties.into_values().map(|row| Account {
                available: row.compute_available(),
                credit_headroom: i128::from(i64::MAX) - i128::from(row.balance),
                debit_headroom: i128::from(row.balance) - i128::from(i64::MIN),
                ..Account::default()
            })),
            unchecked: BTreeSet::new(),
            settled: BTreeSet::new(),
        }
    }

    fn get_amount(&self, index: usize) -> i128 {
        self.transfers[index].rows.row.amount.into()
    }

    fn get_debit_entry(&self, index: usize) -> Entry {
        (self.transfers[index].rows.row.get_rank(), index)
    }

    fn insert_transfer(&mut self, index: usize) {
        let (Transfer { rows, payer, payee }, entry) =
            (&self.transfers[index], self.get_debit_entry(index));
        self.accounts[*payer].debits.insert(entry);
        self.accounts[*payer].debit_total += i128::from(rows.row.amount);
        self.accounts[*payee]
            .credits
            .insert((rows.row.amount, index));
        self.accounts[*payee].credit_total += i128::from(rows.row.amount);
        self.unchecked.extend([*payer, *payee]);
    }

    fn remove_transfer(&mut self, index: usize) {
        let (Transfer { rows, payer, payee }, entry) =
            (&self.transfers[index], self.get_debit_entry(index));
        if self.accounts[*payer].debits.remove(&entry) {
            self.accounts[*payer].debit_total -= i128::from(rows.row.amount);
            self.accounts[*payee]
                .credits
                .remove(&(rows.row.amount, index));
            self.accounts[*payee].credit_total -= i128::from(rows.row.amount);
            self.unchecked.extend([*payer, *payee]);
        }
    }

    /// Leaves a transfer in the queue, with those that it blocks.
    fn exclude_transfer(&mut self, index: usize) {
        self.remove_blocked_transfers(index);
        self.remove_transfer(index);
    }

    /// Removes the transfers behind the one at `index`, if that is urgent.
    fn remove_blocked_transfers(&mut self, index: usize) {
        let (entry, payer) = (self.get_debit_entry(index), self.transfers[index].payer);
        while let Some(&last) = self.accounts[payer].debits.last()
            && entry.0 == 0
            && last > entry
        {
            self.remove_transfer(last.1);
        }
    }

    fn settle_transfer(&mut self, index: usize) {
        self.remove_transfer(index);
        let (Transfer { payer, payee, .. }, amount) =
            (&self.transfers[index], self.get_amount(index));
        self.accounts[*payer].available -= amount;
        self.accounts[*payer].debit_headroom -= amount;
        self.accounts[*payee].available += amount;
        self.accounts[*payee].credit_headroom -= amount;
        self.settled.insert(index);
    }

    fn list_transfers(&self) -> Vec<usize> {
        let entries = self.accounts.iter().flat_map(|account| &account.debits);
        entries.map(|&(_, index)| index).collect()
    }

    /// Removes each account's last transfer while that exceeds its funds and `get_credit`, or the account has no credit.
    fn remove_unfundable_transfers(&mut self, get_credit: impl Fn(&Account) -> i128) {
        while let Some(account_index) = self.unchecked.pop_first() {
            let account = &self.accounts[account_index];
            if let Some(&(_, last)) = account.debits.last()
                && (account.credits.is_empty()
                    || self.get_amount(last) > account.available + get_credit(account))
            {
                self.remove_transfer(last);
            }
        }
    }

    fn remove_acyclic_transfers(&mut self) {
        let indexes = self.list_transfers();
        let edges = indexes.iter().map(|&index| {
            let Transfer { payer, payee, .. } = self.transfers[index];
            (payer, payee)
        });
        let components = kosaraju_scc(&DiGraph::<(), (), usize>::from_edges(edges));
        let mut component_indexes = vec![0; self.accounts.len()];
        for (component_index, nodes) in components.iter().enumerate() {
            for node in nodes {
                component_indexes[node.index()] = component_index;
            }
        }
        for index in indexes {
            let Transfer { payer, payee, .. } = self.transfers[index];
            if component_indexes[payer] != component_indexes[payee] {
                self.exclude_transfer(index);
            }
        }
    }

    /// Returns the transfer that an overdrawn account gives up: its smallest that covers the deficit, or the
    /// next smaller if that one is twice as large or none covers it. Urgent ones go last, the newest first.
    fn select_excess_debit(account: &Account) -> Option<usize> {
        let deficit = account.debit_total - account.credit_total - account.available;
        let &(last_rank, last) = account.debits.last().filter(|_| deficit > 0)?;
        let (1.., Ok(deficit)) = (last_rank, i64::try_from(deficit)) else {
            return Some(last);
        };
        let covering = account.debits.range((deficit, 0)..).next();
        let smaller = account.debits.range((1, 0)..(deficit, 0)).next_back();
        let close_covering = covering.filter(|&&(amount, _)| amount / 2 < deficit);
        Some(close_covering.or(smaller).or(covering)?.1)
    }

    /// Returns a transfer without which the balance of `account` is less likely to overflow, if it can.
    fn select_overflowing_transfer(account: &Account) -> Option<usize> {
        let credit = account.credits.last();
        let debit = account.debits.last();
        let credit = credit.filter(|_| account.credit_total > account.credit_headroom);
        let debit = debit.filter(|_| account.debit_total > account.debit_headroom);
        Some(credit.or(debit)?.1)
    }

    /// Settles the transfers on cycles that remain when the overdrawn accounts have given up some, lowest id first.
    fn settle_groups(&mut self) {
        (0..self.transfers.len()).for_each(|index| self.insert_transfer(index));
        self.remove_unfundable_transfers(|account| account.credit_total);
        self.remove_acyclic_transfers();
        self.unchecked.extend(0..self.accounts.len());
        let mut funded_accounts = BTreeSet::new();
        loop {
            let excluded = if let Some(account_index) = self.unchecked.pop_first() {
                funded_accounts.insert(account_index);
                Self::select_excess_debit(&self.accounts[account_index])
            } else if let Some(account_index) = funded_accounts.pop_first() {
                Self::select_overflowing_transfer(&self.accounts[account_index])
            } else {
                break;
            };
            if let Some(index) = excluded {
                self.exclude_transfer(index);
            }
        }
        for index in self.list_transfers() {
            self.settle_transfer(index);
        }
    }

    /// Settles cycles in which each account has one credit and one debit.
    ///
    /// Once each account's largest credit funds any one of its debits, following those credits backwards leads
    /// into such a cycle. A transfer on a cycle that has its funds is never unfundable.
    fn settle_cycles(&mut self) {
        for index in 0..self.transfers.len() {
            let first = self.accounts[self.transfers[index].payer].debits.first();
            if !self.settled.contains(&index) && first.is_none_or(|first| first.0 != 0) {
                self.insert_transfer(index);
                self.remove_blocked_transfers(index);
            }
        }
        let get_largest_credit = |account: &Account| account.credits.last().copied();
        // The last search that reached each account.
        let mut search_numbers = vec![0; self.accounts.len()];
        let mut start_index = 0;
        for search_number in 1.. {
            self.remove_unfundable_transfers(|account| {
                get_largest_credit(account).map_or(0, |(amount, _)| amount.into())
            });
            let mut accounts = self.accounts.iter().skip(start_index);
            let Some(offset) = accounts.position(|account| !account.debits.is_empty()) else {
                return;
            };
            start_index += offset;
            let follow_credit = |account_index: usize| {
                let (_, index) = get_largest_credit(&self.accounts[account_index])
                    .expect("an account without a credit has no debit left");
                (index, self.transfers[index].payer)
            };
            let mut entry_index = start_index;
            while std::mem::replace(&mut search_numbers[entry_index], search_number) < search_number
            {
                entry_index = follow_credit(entry_index).1;
            }
            let steps = std::iter::successors(Some(follow_credit(entry_index)), |&(_, payer)| {
                (payer != entry_index).then(|| follow_credit(payer))
            });
            let cycle = Vec::from_iter(steps.map(|(index, _)| index));
            match cycle.iter().find(|&&index| self.is_overflowing(index)) {
                Some(&index) => self.remove_transfer(index),
                None => cycle.iter().for_each(|&index| self.settle_transfer(index)),
            }
        }
    }

    fn is_overflowing(&self, index: usize) -> bool {
        let Transfer { payer, payee, .. } = self.transfers[index];
        let headroom = self.accounts[payer].debit_headroom;
        self.get_amount(index) > headroom.min(self.accounts[payee].credit_headroom)
    }
}
