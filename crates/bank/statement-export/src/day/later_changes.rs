//! The accounts that were opened or closed after a day. The ledger's tables have only the present state.

use std::collections::HashSet;

use heronfield_client::{PageReader, QueryError};
use heronfield_protocol::{AccountId, AccountState, Command, Event};

pub(super) struct LaterChanges {
    /// The bank's feed, from the day's end until after its accounts were listed. `None` once it has been read.
    feed: Option<PageReader>,
    opened_ids: HashSet<AccountId>,
    closed_ids: HashSet<AccountId>,
}

impl LaterChanges {
    pub fn new(feed: PageReader) -> Self {
        Self {
            feed: Some(feed),
            opened_ids: HashSet::new(),
            closed_ids: HashSet::new(),
        }
    }

    /// Returns `false` after the last page.
    pub async fn read_page(&mut self) -> Result<bool, QueryError> {
        let Some(feed) = &mut self.feed else {
            return Ok(false);
        };
        let Some(page) = feed.read_page().await? else {
            self.feed = None;
            return Ok(false);
        };
        // A feed has only successful writes.
        for (_, record) in page.entries.iterate_records() {
            if let Event::Write(write) = record.event {
                match write.command {
                    Command::OpenAccount { account_id, .. } => self.opened_ids.insert(account_id),
                    Command::CloseAccount(account_id) => self.closed_ids.insert(account_id),
                    _ => false,
                };
            }
        }
        Ok(true)
    }

    /// Returns whether `account` was open at the day's end. All pages must have been read.
    pub fn was_open(&self, account: &AccountState) -> bool {
        !self.opened_ids.contains(&account.account_id)
            && (!account.is_closed || self.closed_ids.contains(&account.account_id))
    }
}
