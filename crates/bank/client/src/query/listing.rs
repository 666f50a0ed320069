//! The lists of the bank's accounts, open holds and keys. Each page is read at its own position in the ledger's order.

use heronfield_protocol::listing::MAX_LISTING_LENGTH;
use heronfield_protocol::{
    AccountState, ActivityQuery, Detail, HoldState, KeyState, ListQuery, Listing, OperationId,
};

use super::QueryError;
use crate::Client;

/// One page of a list.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListPage<T, Position> {
    /// At most [`MAX_LISTING_LENGTH`] entries.
    pub entries: Vec<T>,
    /// The argument that reads the next page, unless this is the last.
    pub next: Option<Position>,
}

impl<T: Clone, Position> ListPage<T, Position> {
    fn new(entries: &[T], get_next: impl FnOnce(&T) -> Position) -> Self {
        Self {
            entries: entries.to_vec(),
            next: entries.get(MAX_LISTING_LENGTH - 1).map(get_next),
        }
    }
}

impl Client {
    /// Reads the accounts from `offset`, in the order of opening. Closed ones are included.
    pub async fn list_accounts(
        &self,
        offset: u32,
    ) -> Result<ListPage<AccountState, u32>, QueryError> {
        match self.read_listing(ListQuery::Accounts { offset }).await? {
            Listing::Accounts(accounts) => Ok(ListPage::new(&accounts, |_| {
                offset.saturating_add(MAX_LISTING_LENGTH as u32)
            })),
            _ => Err(QueryError::MalformedReply),
        }
    }

    /// Reads the open holds that the bank has created, in the order of their ids, from the first id above `after`.
    pub async fn list_holds(
        &self,
        after: Option<OperationId>,
    ) -> Result<ListPage<HoldState, OperationId>, QueryError> {
        match self.read_listing(ListQuery::Holds { after }).await? {
            Listing::Holds(holds) => Ok(ListPage::new(&holds, |hold| hold.hold_id)),
            _ => Err(QueryError::MalformedReply),
        }
    }

    /// Reads the bank's valid keys.
    pub async fn list_keys(&self) -> Result<Vec<KeyState>, QueryError> {
        match self.read_listing(ListQuery::Keys).await? {
            Listing::Keys(keys) => Ok(keys.to_vec()),
            _ => Err(QueryError::MalformedReply),
        }
    }

    async fn read_listing(&self, query: ListQuery) -> Result<Listing, QueryError> {
        match self.run_query(ActivityQuery::List(query), |_| None).await? {
            Detail::Listing(listing) => Ok(*listing),
            _ => Err(QueryError::MalformedReply),
        }
    }
}
