//! Streams `trace.csv`: `offset_us,operation,id,debit_account,credit_account,amount`.
//!
//! Memory grows only with the number of distinct ids, which are kept to recognize retries.

mod resolver;
mod streams;

use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use hashbrown::{HashMap, HashSet};
use heronfield_formats::table::{Cell, Column, TableError, TableReader};
use smallvec::smallvec;
use uuid::Uuid;

use self::resolver::{AccountResolver, OwnedAccount};
pub(super) use self::streams::TraceStreams;
use super::accounts::{AccountReference, AccountTable};
use super::call::{Arrival, Call, Transfer};

const COLUMNS: [Column; 6] = [
    Column::new_required("offset_us"),
    Column::new_required("operation"),
    Column::new_required("id"),
    Column::new_required("debit_account"),
    Column::new_required("credit_account"),
    Column::new_required("amount"),
];
/// Ids are spread over this many maps, so that growing one does not delay the reader noticeably.
const ID_SHARD_COUNT: usize = 251;
/// Stands for the bank index of a bank that another process acts for.
const OTHER_BANK_INDEX: u32 = u32::MAX;

/// Yields the rows of the selected banks.
pub(super) struct TraceReader {
    rows: TableReader<File, 6>,
    parser: RowParser,
}

struct RowParser {
    table: Arc<AccountTable>,
    resolver: AccountResolver,
    previous_offset_us: u64,
    /// The bank index and the offset of the first transfer with each id.
    first_uses: Vec<HashMap<[u8; 16], (u32, u64)>>,
    /// Ids are unique per bank: the offset of the first use by each further bank.
    later_bank_uses: HashMap<(u32, u128), u64>,
    externally_credited_accounts: HashSet<u64>,
}

impl TraceReader {
    pub(super) fn open_file(path: &Path, table: Arc<AccountTable>) -> Result<Self, TableError> {
        let parser = RowParser {
            resolver: AccountResolver::new(&table),
            table,
            previous_offset_us: 0,
            first_uses: vec![HashMap::new(); ID_SHARD_COUNT],
            later_bank_uses: HashMap::new(),
            externally_credited_accounts: HashSet::new(),
        };
        Ok(Self {
            rows: TableReader::open_test_input(path, COLUMNS)?,
            parser,
        })
    }

    /// Returns the next row of a selected bank, or `None` at the end of the file.
    pub(super) fn read_arrival(&mut self) -> Result<Option<Arrival>, TableError> {
        while let Some(cells) = self.rows.read_row()? {
            if let Some(arrival) = self.parser.parse_row(cells)? {
                return Ok(Some(arrival));
            }
        }
        Ok(None)
    }

    /// Returns the accounts that the rows of other processes credit, whose balances this process
    /// cannot predict.
    pub(super) fn into_externally_credited_accounts(self) -> HashSet<u64> {
        self.parser.externally_credited_accounts
    }
}

impl RowParser {
    fn parse_row(
        &mut self,
        [offset, operation, id, debit, credit, amount]: [Cell<'_>; 6],
    ) -> Result<Option<Arrival>, TableError> {
        let scheduled_us = offset.parse_u64()?;
        if scheduled_us < std::mem::replace(&mut self.previous_offset_us, scheduled_us) {
            return Err(offset.create_error("is below the offset of the previous row"));
        }
        let is_operation = |name: &str| operation.text.eq_ignore_ascii_case(name);
        let (bank_index, call) = if is_operation("transfer") {
            self.parse_transfer(scheduled_us, [id, debit, credit, amount])?
        } else if is_operation("get_account") {
            let (bank_index, account) = self.parse_sender(debit)?;
            (bank_index, Call::GetAccount(account))
        } else if is_operation("get_transfer") {
            self.parse_lookup(scheduled_us, id, debit)?
        } else {
            return Err(operation.create_error("is not transfer, get_account or get_transfer"));
        };
        Ok((bank_index != OTHER_BANK_INDEX).then(|| Arrival {
            scheduled_us,
            bank_index: bank_index as usize,
            calls: smallvec![call],
        }))
    }

    /// Returns the index of the bank that owns the account in `cell`, and the account.
    fn parse_sender(&self, cell: Cell<'_>) -> Result<(u32, AccountReference), TableError> {
        require_sender(self.resolver.find_account(cell.parse_u64()?), cell)
    }

    fn parse_transfer(
        &mut self,
        offset_us: u64,
        [id, debit, credit, amount]: [Cell<'_>; 4],
    ) -> Result<(u32, Call), TableError> {
        let id = parse_id(id)?;
        let account_ids = [debit.parse_u64()?, credit.parse_u64()?];
        // Adjacent look-ups overlap their cache misses.
        let [sender, receiver] = account_ids.map(|id| self.resolver.find_account(id));
        let first_use = self.find_first_use(id);
        let (bank_index, debit) = require_sender(sender, debit)?;
        let credit = receiver.map_or(AccountReference::build_unlisted(account_ids[1]), |entry| {
            entry.0
        });
        let amount = amount.parse_amount(self.table.get_currency(debit))?.0;
        if bank_index == OTHER_BANK_INDEX {
            self.externally_credited_accounts.insert(credit.id);
        }
        let first_offset_us = first_use.and_then(|_| self.find_first_offset(bank_index, id));
        let transfer = Transfer {
            id,
            created_offset_us: first_offset_us.unwrap_or(offset_us),
            debit,
            credit,
            amount,
        };
        if first_offset_us.is_some() {
            return Ok((bank_index, Call::Retry(transfer)));
        }
        if self.first_uses[get_shard_index(id)]
            .try_insert(id.to_le_bytes(), (bank_index, offset_us))
            .is_err()
        {
            self.later_bank_uses.insert((bank_index, id), offset_us);
        }
        Ok((
            bank_index,
            Call::Transfer {
                transfer,
                may_be_retried: true,
            },
        ))
    }

    /// Without `debit`, the bank that first used the id looks it up; if none did, the first bank.
    fn parse_lookup(
        &self,
        offset_us: u64,
        id: Cell<'_>,
        debit: Cell<'_>,
    ) -> Result<(u32, Call), TableError> {
        let id = parse_id(id)?;
        let bank_index = match (debit.to_non_empty(), self.find_first_use(id)) {
            (Some(debit), _) => self.parse_sender(debit)?.0,
            (None, Some((bank_index, _))) => bank_index,
            (None, None) if self.table.get_selected_bank_ranks().start == 0 => 0,
            (None, None) => OTHER_BANK_INDEX,
        };
        let created_offset_us = self.find_first_offset(bank_index, id).unwrap_or(offset_us);
        Ok((
            bank_index,
            Call::GetTransfer {
                id,
                created_offset_us,
            },
        ))
    }

    fn find_first_use(&self, id: u128) -> Option<(u32, u64)> {
        self.first_uses[get_shard_index(id)]
            .get(&id.to_le_bytes())
            .copied()
    }

    fn find_first_offset(&self, bank_index: u32, id: u128) -> Option<u64> {
        match self.find_first_use(id)? {
            (first_bank_index, offset_us) if first_bank_index == bank_index => Some(offset_us),
            _ => self.later_bank_uses.get(&(bank_index, id)).copied(),
        }
    }
}

/// Returns the bank index and the account of `sender`, which `cell` names.
fn require_sender(
    sender: Option<OwnedAccount>,
    cell: Cell<'_>,
) -> Result<(u32, AccountReference), TableError> {
    let (account, bank_index) = sender
        .ok_or_else(|| cell.create_error("is not in accounts.csv, so no bank sends this row"))?;
    Ok((bank_index.unwrap_or(OTHER_BANK_INDEX), account))
}

fn get_shard_index(id: u128) -> usize {
    (id % ID_SHARD_COUNT as u128) as usize
}

fn parse_id(cell: Cell<'_>) -> Result<u128, TableError> {
    Uuid::try_parse(cell.require_text()?)
        .map(|id| id.as_u128())
        .map_err(|_| cell.create_error("is not in UUID notation"))
}

#[cfg(test)]
mod tests;
