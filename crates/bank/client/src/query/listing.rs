//! The lists of the bank's accounts, open holds and keys, and those of the scheme. Each page is read at its own position in the ledger's order.

use futures_util::future::try_join_all;
use heronfield_protocol::listing::MAX_LISTING_LENGTH;
use heronfield_protocol::{
    AccountState, ActivityQuery, BankId, BankStatus, Currency, DelegateState, Detail, HoldState,
    KeyState, ListQuery, Listing, Operation, OperationId, PaymentKey, PositionList, QueueEntry,
};

use super::QueryError;
use crate::{Client, ClientError};

/// With commits of 45 ms, this many concurrent pages take about half of a bank's budget for queries.
const CONCURRENT_PAGE_COUNT: usize = 4;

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
        self.list_bank_accounts(self.get_bank_id(), offset).await
    }

    /// Like [`Self::list_accounts`], for any member if this client supervises.
    pub async fn list_bank_accounts(
        &self,
        bank_id: BankId,
        offset: u32,
    ) -> Result<ListPage<AccountState, u32>, QueryError> {
        match self
            .read_bank_listing(bank_id, ListQuery::Accounts { offset })
            .await?
        {
            Listing::Accounts(accounts) => Ok(ListPage::new(&accounts, |_| {
                offset.saturating_add(MAX_LISTING_LENGTH as u32)
            })),
            _ => Err(QueryError::MalformedReply),
        }
    }

    /// Reads every page of [`Self::list_bank_accounts`], several at a time. `report_progress` gets the number of
    /// accounts so far.
    pub async fn list_all_accounts(
        &self,
        bank_id: BankId,
        mut report_progress: impl FnMut(usize),
    ) -> Result<Vec<AccountState>, QueryError> {
        let (mut accounts, mut page_count) = (Vec::new(), 1);
        loop {
            let offsets = (accounts.len()..).step_by(MAX_LISTING_LENGTH);
            let reads = offsets
                .take(page_count)
                .map(|offset| self.list_bank_accounts(bank_id, offset as u32));
            for page in try_join_all(reads).await? {
                accounts.extend(page.entries);
                // A later page may have been read after more accounts were opened, which would leave a gap.
                if page.next.is_none() {
                    return Ok(accounts);
                }
            }
            report_progress(accounts.len());
            page_count = CONCURRENT_PAGE_COUNT;
        }
    }

    /// Reads the open holds that the bank has created, in the order of their ids, from the first id above `after`.
    pub async fn list_holds(
        &self,
        after: Option<OperationId>,
    ) -> Result<ListPage<HoldState, OperationId>, QueryError> {
        self.list_bank_holds(self.get_bank_id(), after).await
    }

    /// Like [`Self::list_holds`], for any member if this client supervises.
    pub async fn list_bank_holds(
        &self,
        bank_id: BankId,
        after: Option<OperationId>,
    ) -> Result<ListPage<HoldState, OperationId>, QueryError> {
        match self
            .read_bank_listing(bank_id, ListQuery::Holds { after })
            .await?
        {
            Listing::Holds(holds) => Ok(ListPage::new(&holds, |hold| hold.hold_id)),
            _ => Err(QueryError::MalformedReply),
        }
    }

    /// Reads the queued transfers of `bank_id`, or with `is_incoming` those to it, from the first key above `after`.
    /// It must be this client's bank, unless that supervises.
    pub async fn list_queue(
        &self,
        bank_id: BankId,
        is_incoming: bool,
        after: Option<PaymentKey>,
    ) -> Result<ListPage<QueueEntry, PaymentKey>, QueryError> {
        match self
            .read_bank_listing(bank_id, ListQuery::Queue { is_incoming, after })
            .await?
        {
            Listing::Queue(entries) => Ok(ListPage::new(&entries, |entry| PaymentKey {
                debit_bank_id: entry.terms.bank_id,
                id: entry.terms.hold_id,
            })),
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

    /// Reads the positions of the members from `offset` at one sequence, for the operators and the delegates
    /// that supervise. A page has up to [`MAX_POSITION_COUNT`](heronfield_protocol::scheme::MAX_POSITION_COUNT).
    pub async fn list_positions(
        &self,
        currency: Currency,
        offset: u32,
    ) -> Result<PositionList, QueryError> {
        match self
            .read_listing(ListQuery::Positions { currency, offset })
            .await?
        {
            Listing::Positions(list) => Ok(list),
            _ => Err(QueryError::MalformedReply),
        }
    }

    /// Reads the valid delegations, for the operators and every delegate.
    pub async fn list_delegates(&self) -> Result<Vec<DelegateState>, QueryError> {
        match self.read_listing(ListQuery::Delegates).await? {
            Listing::Delegates(delegates) => Ok(delegates.to_vec()),
            _ => Err(QueryError::MalformedReply),
        }
    }

    /// Reads whether a member is suspended or restricted. Returns `None` if no member has `bank_id`.
    pub async fn get_bank_status(
        &self,
        bank_id: BankId,
    ) -> Result<Option<BankStatus>, ClientError> {
        Ok(
            match self
                .execute_operation(Operation::GetStatus(bank_id))
                .await?
                .detail
            {
                Detail::Status(status) => Some(*status),
                _ => None,
            },
        )
    }

    async fn read_listing(&self, query: ListQuery) -> Result<Listing, QueryError> {
        self.read_bank_listing(self.get_bank_id(), query).await
    }

    async fn read_bank_listing(
        &self,
        bank_id: BankId,
        query: ListQuery,
    ) -> Result<Listing, QueryError> {
        let query = match bank_id == self.get_bank_id() {
            true => ActivityQuery::List(query),
            false => ActivityQuery::ListOfBank { bank_id, query },
        };
        match self.run_query(query, |_| None).await? {
            Detail::Listing(listing) => Ok(*listing),
            _ => Err(QueryError::MalformedReply),
        }
    }
}
