//! Offsetting from rules 5 on, on a plain list. The limit on the candidates and the overflow of balances are not modelled.

use std::collections::{BTreeMap, BTreeSet};

use heronfield_protocol::{AccountId, PaymentKey};

/// A due transfer.
#[derive(Clone, Copy, PartialEq)]
pub struct Candidate {
    pub key: PaymentKey,
    pub payer: AccountId,
    pub payee: AccountId,
    pub amount: i128,
    pub is_urgent: bool,
    pub arrival_number: u64,
}

impl Candidate {
    fn get_rank(&self) -> (i128, u64) {
        let size = if self.is_urgent { 0 } else { self.amount };
        (size, self.arrival_number)
    }

    pub fn is_blocking(&self, other: &Self) -> bool {
        self.is_urgent && self.payer == other.payer && self.get_rank() < other.get_rank()
    }
}

type Funds = BTreeMap<AccountId, i128>;

fn list_debits(transfers: &[Candidate], account_id: AccountId) -> Vec<Candidate> {
    let mut debits = Vec::from_iter(
        transfers
            .iter()
            .copied()
            .filter(|other| other.payer == account_id),
    );
    debits.sort_by_key(Candidate::get_rank);
    debits
}

fn list_credits(transfers: &[Candidate], account_id: AccountId) -> Vec<Candidate> {
    let mut credits = Vec::from_iter(
        transfers
            .iter()
            .copied()
            .filter(|other| other.payee == account_id),
    );
    credits.sort_by_key(|credit| (credit.amount, credit.arrival_number));
    credits
}

fn sum_amounts(transfers: &[Candidate]) -> i128 {
    transfers.iter().map(|transfer| transfer.amount).sum()
}

fn remove_unfundable(
    transfers: &mut Vec<Candidate>,
    funds: &Funds,
    get_credit: impl Fn(&[Candidate]) -> i128,
) {
    while let Some(unfundable) = funds.iter().find_map(|(&account_id, available)| {
        let credits = list_credits(transfers, account_id);
        let last = list_debits(transfers, account_id).pop();
        last.filter(|last| credits.is_empty() || last.amount > available + get_credit(&credits))
    }) {
        transfers.retain(|transfer| *transfer != unfundable);
    }
}

fn is_on_cycle(transfers: &[Candidate], transfer: &Candidate) -> bool {
    let mut reached = BTreeSet::from([transfer.payee]);
    while let Some(next) = (transfers.iter())
        .find(|other| reached.contains(&other.payer) && !reached.contains(&other.payee))
    {
        reached.insert(next.payee);
    }
    reached.contains(&transfer.payer)
}

fn select_groups(candidates: &[Candidate], funds: &Funds) -> Vec<Candidate> {
    let mut transfers = candidates.to_vec();
    remove_unfundable(&mut transfers, funds, sum_amounts);
    let mut acyclic = transfers.clone();
    acyclic.retain(|transfer| !is_on_cycle(&transfers, transfer));
    transfers.retain(|transfer| {
        (acyclic.iter()).all(|other| other != transfer && !other.is_blocking(transfer))
    });
    while let Some(excess) = funds.iter().find_map(|(&account_id, available)| {
        let debits = list_debits(&transfers, account_id);
        let deficit =
            sum_amounts(&debits) - sum_amounts(&list_credits(&transfers, account_id)) - available;
        let ordinary = debits.iter().filter(|debit| !debit.is_urgent);
        let covering = ordinary.clone().find(|debit| debit.amount >= deficit);
        let smaller = ordinary.clone().rfind(|debit| debit.amount < deficit);
        let close_covering = covering.filter(|debit| debit.amount < 2 * deficit);
        let excess = close_covering.or(smaller).or(covering).or(debits.last());
        excess.copied().filter(|_| deficit > 0)
    }) {
        transfers.retain(|transfer| *transfer != excess);
    }
    transfers
}

/// Returns the transfers that settle, in order. `funds` has what is available to each payer and payee.
pub fn select_transfers(candidates: &[Candidate], mut funds: Funds) -> Vec<PaymentKey> {
    let mut selected = Vec::new();
    let mut next = select_groups(candidates, &funds);
    let mut unsettled = candidates.to_vec();
    unsettled.retain(|transfer| !next.contains(transfer));
    let mut remaining = unsettled.clone();
    remaining.retain(|transfer| !unsettled.iter().any(|other| other.is_blocking(transfer)));
    loop {
        for transfer in &next {
            *funds.entry(transfer.payer).or_default() -= transfer.amount;
            *funds.entry(transfer.payee).or_default() += transfer.amount;
        }
        remaining.retain(|transfer| !next.contains(transfer));
        selected.append(&mut next);
        remove_unfundable(&mut remaining, &funds, |credits| {
            credits[credits.len() - 1].amount
        });
        let Some(mut account_id) = remaining.iter().map(|transfer| transfer.payer).min() else {
            selected.sort_by_key(|transfer| (!transfer.is_urgent, transfer.arrival_number));
            return selected.iter().map(|transfer| transfer.key).collect();
        };
        while next.iter().all(|transfer| transfer.payee != account_id) {
            next.extend(list_credits(&remaining, account_id).pop());
            account_id = next[next.len() - 1].payer;
        }
        next = Vec::from_iter(
            next.into_iter()
                .skip_while(|other| other.payee != account_id),
        );
    }
}
