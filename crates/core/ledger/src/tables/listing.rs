//! Pages of a bank's accounts, open holds and keys, and of the scheme's lists. Each takes time in proportion to its entries.

use std::ops::Bound;

use heronfield_protocol::listing::ListEntries;
use heronfield_protocol::{
    BankId, BankPosition, KeyState, ListQuery, Listing, OperationId, PositionList, PublicKey,
    Timestamp,
};

use super::Tables;

impl Tables {
    /// Answers `query` of the admitted bank `bank_id` at the block time `timestamp`.
    pub(crate) fn list_entries(
        &self,
        bank_id: BankId,
        query: ListQuery,
        timestamp: Timestamp,
    ) -> Listing {
        let (bank_index, _) = self.find_bank(bank_id).expect("the request was admitted");
        match query {
            ListQuery::Accounts { offset } => {
                let row_indexes = self.lookups.bank_account_indexes[bank_index as usize].iter();
                let row_indexes = row_indexes.skip(offset as usize);
                Listing::Accounts(ListEntries::collect_page(
                    row_indexes.map(|&index| self.accounts.get_row(index).build_state()),
                ))
            }
            ListQuery::Holds { after } => {
                let start = after.map_or(Bound::Included((bank_id, OperationId([0; 16]))), |id| {
                    Bound::Excluded((bank_id, id))
                });
                let entries = self.lookups.hold_indexes.range((start, Bound::Unbounded));
                Listing::Holds(ListEntries::collect_page(
                    entries
                        .take_while(|((owner_id, _), _)| *owner_id == bank_id)
                        .map(|(_, &row_index)| self.describe_hold(row_index)),
                ))
            }
            ListQuery::Positions { currency, offset } => {
                let members = self
                    .banks
                    .iterate_rows()
                    .filter(|&(index, _)| self.is_member(index));
                let positions = members.skip(offset as usize).map(|(bank_index, bank)| {
                    let exposure = self.lookups.get_exposure(bank_index, currency);
                    BankPosition {
                        bank_id: BankId(bank.bank_id),
                        balance: self.lookups.get_position(bank_index, currency),
                        held: exposure.held,
                        credit_limit: exposure.credit_limit,
                        queued: exposure.queued,
                        status: self.get_status(bank_index),
                    }
                });
                Listing::Positions(PositionList {
                    sequence: self.get_sequence(),
                    record_count: self.get_record_count(),
                    issuance_balance: self.get_position(BankId::OPERATORS, currency),
                    positions: ListEntries::collect_page(positions),
                })
            }
            ListQuery::Delegates => Listing::Delegates(ListEntries::collect_page(
                self.iterate_delegations(timestamp),
            )),
            ListQuery::Queue { is_incoming, after } => Listing::Queue(ListEntries::collect_page(
                self.iterate_queue(bank_id, is_incoming, after)
                    .map(super::QueuedRows::to_entry),
            )),
            ListQuery::Keys => Listing::Keys(ListEntries::collect_page(
                self.iterate_valid_keys(bank_index)
                    .filter(|key| timestamp.0 < key.expires_at)
                    .map(|key| KeyState {
                        public_key: PublicKey(key.public_key),
                        expires_at: key.is_retiring().then_some(Timestamp(key.expires_at)),
                        permissions: key.get_permissions(),
                    }),
            )),
        }
    }
}
