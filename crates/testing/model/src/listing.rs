//! The lists of a bank's accounts, open holds and keys.

use std::collections::{BTreeMap, BTreeSet};

use heronfield_protocol::listing::MAX_LISTING_LENGTH;
use heronfield_protocol::{BankId, Detail, ListQuery, Listing, Outcome};

use crate::ledger_state::LedgerState;
use crate::require_equal;

impl LedgerState {
    /// The order of accounts, keys, members and delegates is not modelled.
    pub fn check_listing(
        &self,
        bank_id: BankId,
        query: ListQuery,
        actual: &Outcome,
    ) -> Result<(), String> {
        let Detail::Listing(listing) = &actual.detail else {
            return Err("a listing".into());
        };
        match (query, &**listing) {
            (ListQuery::Accounts { offset }, Listing::Accounts(accounts)) => {
                let owners = self.accounts.values().map(|&(owner_id, _)| owner_id);
                let account_count = owners.filter(|&owner_id| owner_id == bank_id).count();
                let expected_count = account_count
                    .saturating_sub(offset as usize)
                    .min(MAX_LISTING_LENGTH);
                let account_ids =
                    BTreeSet::from_iter(accounts.iter().map(|account| account.account_id));
                require_equal(&[accounts.len(), account_ids.len()], &[expected_count; 2])?;
                accounts.iter().try_for_each(|account| {
                    require_equal(
                        &Ok(*account),
                        &self.get_own_account(bank_id, account.account_id),
                    )
                })
            }
            (ListQuery::Holds { after }, Listing::Holds(holds)) => {
                let expected = self
                    .holds
                    .values()
                    .filter(|hold| hold.bank_id == bank_id && Some(hold.hold_id) > after);
                require_equal(
                    &Vec::from_iter(holds.iter()),
                    &expected.take(MAX_LISTING_LENGTH).collect(),
                )
            }
            (ListQuery::Keys, Listing::Keys(keys)) => {
                let expected = self.banks[&bank_id]
                    .keys
                    .iter()
                    .filter(|key| key.is_usable(self.now));
                require_equal(
                    &BTreeMap::from_iter(
                        keys.iter()
                            .map(|key| (key.public_key, (key.expires_at, key.permissions))),
                    ),
                    &expected
                        .map(|key| (key.public_key, (key.expires_at, key.permissions)))
                        .collect(),
                )
            }
            (ListQuery::Positions { currency, offset }, Listing::Positions(list)) => {
                let expected = self.list_positions(currency);
                let issuance_balance = -expected
                    .iter()
                    .map(|position| position.balance)
                    .sum::<i128>();
                let count = expected.len().saturating_sub(offset as usize);
                let bank_ids =
                    BTreeSet::from_iter(list.positions.iter().map(|position| position.bank_id));
                require_equal(
                    &(
                        list.sequence,
                        list.issuance_balance,
                        list.positions.len(),
                        bank_ids.len(),
                    ),
                    &(actual.sequence, issuance_balance, count, count),
                )?;
                let is_equal = list
                    .positions
                    .iter()
                    .all(|position| expected.contains(position));
                is_equal
                    .then_some(())
                    .ok_or_else(|| format!("{expected:?}"))
            }
            (ListQuery::Queue { is_incoming, after }, Listing::Queue(entries)) => {
                let mut expected = self.list_queue(bank_id, is_incoming);
                let after = after.map(|key| (key.debit_bank_id, key.id));
                expected.retain(|entry| Some((entry.terms.bank_id, entry.terms.hold_id)) > after);
                expected.truncate(MAX_LISTING_LENGTH);
                require_equal(&entries.to_vec(), &expected)
            }
            (ListQuery::Delegates, Listing::Delegates(delegates)) => {
                let mut delegates = delegates.to_vec();
                delegates.sort_by_key(|state| state.delegation.delegate_id);
                require_equal(&delegates, &self.list_delegates())
            }
            _ => Err(format!("the listing of {query:?}")),
        }
    }
}
