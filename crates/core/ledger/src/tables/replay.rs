//! Applies certified records on several threads.
//!
//! A transfer only adds to two balances, and additions commute. So the pieces are decoded in parallel,
//! the few other records are applied in order, and then each thread adds the amounts for one range of
//! rows. Balances pass through other values than they did in execution, so they wrap around, and the order
//! of the records is not checked: the caller compares the root with a certificate.

use std::mem::offset_of;

use heronfield_prefetch::{PREFETCH_BURST_SIZE, prefetch_line};
use heronfield_protocol::{
    AccountId, Command, Compact, DetailsRef, Event, Record, ResultCode, Timestamp, Transfer,
};
use zerocopy::FromBytes;

use super::row_memory::{MemoryPart, WORD_BYTES, get_range};
use super::rows::AccountRow;
use super::{ApplyError, Tables};
use crate::parallel::map_items;

/// Several times the threads, so that the range of a hot account delays no step.
const MAX_PART_COUNT: u32 = 64;
const MIN_PART_ROW_COUNT: u32 = 1 << 10;

/// One side of a transfer.
#[derive(Clone, Copy)]
struct BalanceChange {
    account_id: AccountId,
    amount: i64,
    /// The likely row of the account.
    row_index: u32,
}

/// What must be applied in the order of the history.
enum OrderedEffect<'a> {
    Event(Box<Event<'a>>),
    Details(DetailsRef),
}

/// The counters after a record. `record_count` starts at the record's piece.
#[derive(Clone, Copy)]
struct Position {
    record_count: u64,
    sequence: u64,
    timestamp: Timestamp,
}

struct ParsedPiece<'a> {
    /// By range of rows. The last list is for the accounts that had no row yet.
    changes: Vec<Vec<BalanceChange>>,
    effects: Vec<(Position, OrderedEffect<'a>)>,
    end: Option<Position>,
}

impl Tables {
    /// Applies consecutive `pieces` of records that match a certificate, on the rayon pool if `is_parallel`.
    ///
    /// The result equals that of [`Self::apply_records`], but an invalid record may go unnoticed. After
    /// an error the tables must be discarded.
    pub fn replay_records(
        &mut self,
        pieces: &[&[u8]],
        is_parallel: bool,
    ) -> Result<(), ApplyError> {
        let row_count = self.accounts.get_row_count();
        let part_row_count = (row_count / MAX_PART_COUNT + 1).max(MIN_PART_ROW_COUNT);
        let part_bits = part_row_count.next_power_of_two().ilog2();
        let pieces = map_items(is_parallel, pieces, |bytes| {
            self.parse_piece(bytes, part_bits)
        });
        let pieces = pieces.into_iter().collect::<Result<Vec<_>, _>>()?;

        let position_count = self.lookups.positions.len();
        let parts = self
            .accounts
            .raw
            .split_parts(size_of::<AccountRow>() << part_bits);
        let results = map_items(is_parallel, parts.zip(0..), |(part, part_index)| {
            let lists = pieces.iter().map(|piece| &piece.changes[part_index][..]);
            apply_to_part(part, lists, position_count)
        });
        let part_count = results.len();
        let changes = pieces.iter().flat_map(|piece| &piece.changes[..part_count]);
        self.accounts
            .mark_rows(changes.flatten().map(|change| change.row_index));

        self.is_reordering = true;
        for piece in &pieces {
            self.apply_effects(piece)?;
        }
        for (sums, misplaced_changes) in results {
            let positions = self.lookups.positions.iter_mut();
            positions
                .zip(sums)
                .for_each(|(position, sum)| *position += sum);
            self.apply_changes(&misplaced_changes)?;
        }
        for piece in &pieces {
            self.apply_changes(&piece.changes[part_count])?;
        }
        self.is_reordering = false;
        Ok(())
    }

    fn parse_piece<'a>(
        &self,
        mut bytes: &'a [u8],
        part_bits: u32,
    ) -> Result<ParsedPiece<'a>, ApplyError> {
        let part_count = self.accounts.get_row_count().div_ceil(1 << part_bits) as usize;
        // About two changes per 80 bytes, and a quarter to spare.
        let capacity = bytes.len() / 32 / part_count.max(1);
        let mut piece = ParsedPiece {
            changes: Vec::from_iter((0..part_count).map(|_| Vec::with_capacity(capacity))),
            effects: Vec::new(),
            end: None,
        };
        piece.changes.push(Vec::new());
        let mut burst = Vec::with_capacity(PREFETCH_BURST_SIZE);
        while !bytes.is_empty() {
            while !bytes.is_empty() && burst.len() < PREFETCH_BURST_SIZE {
                let record = Record::decode_from(&mut bytes)?;
                let position = *piece.end.insert(Position {
                    record_count: piece.end.map_or(0, |end| end.record_count) + 1,
                    sequence: record.sequence,
                    timestamp: record.timestamp,
                });
                let (transfer, effect) = split_event(record.event);
                piece
                    .effects
                    .extend(effect.map(|effect| (position, effect)));
                if let Some((debit_account, credit_account, amount)) = transfer {
                    burst.extend([
                        (debit_account, amount.wrapping_neg()),
                        (credit_account, amount),
                    ]);
                }
            }
            let mut entries = [None; PREFETCH_BURST_SIZE];
            for (&(account_id, _), entry) in burst.iter().zip(&mut entries) {
                let (hash, shard) = *entry.insert(self.lookups.locate_account(account_id));
                shard.prefetch_bucket(hash);
            }
            for ((account_id, amount), (hash, shard)) in
                burst.drain(..).zip(entries.into_iter().flatten())
            {
                let row_index = shard.find_value(hash, Some);
                let part_index =
                    row_index.map_or(part_count, |index| (index >> part_bits) as usize);
                piece.changes[part_index].push(BalanceChange {
                    account_id,
                    amount,
                    row_index: row_index.unwrap_or_default(),
                });
            }
        }
        Ok(piece)
    }

    fn apply_effects(&mut self, piece: &ParsedPiece<'_>) -> Result<(), ApplyError> {
        let first_index = self.counters.record_count;
        let set_position = |tables: &mut Self, position: Position| {
            let counters = &mut tables.counters;
            counters.record_count = first_index + position.record_count;
            (counters.sequence, counters.timestamp) = (position.sequence, position.timestamp);
        };
        for (position, effect) in &piece.effects {
            set_position(self, *position);
            match effect {
                OrderedEffect::Event(event) => self.apply_event(event)?,
                OrderedEffect::Details(details) => self.advance_details_position(details),
            }
        }
        piece.end.inspect(|&end| set_position(self, end));
        Ok(())
    }

    /// Applies `changes` on the calling thread, whatever their `row_index`.
    fn apply_changes(&mut self, changes: &[BalanceChange]) -> Result<(), ApplyError> {
        changes.iter().try_for_each(|change| {
            let row_index = self.locate_account(change.account_id)?;
            let currency = self.accounts.get_row(row_index).get_currency();
            self.add_to_balance(row_index, currency, change.amount)
        })
    }
}

/// Returns the debit account, the credit account and the amount if `event` is a plain transfer, and
/// whatever else it does. Any event that is not named here is applied in order.
#[inline(always)]
fn split_event(
    event: Event<'_>,
) -> (
    Option<(AccountId, AccountId, i64)>,
    Option<OrderedEffect<'_>>,
) {
    let get_terms = |transfer: &Transfer<'_>| {
        Some((
            transfer.debit_account,
            transfer.credit_account,
            transfer.amount.0,
        ))
    };
    match &event {
        Event::Write(write) if write.result != ResultCode::Ok => return (None, None),
        Event::Write(write) => {
            if let Command::Transfer(transfer) = &write.command {
                return (
                    get_terms(transfer),
                    write
                        .details
                        .as_deref()
                        .copied()
                        .map(OrderedEffect::Details),
                );
            }
        }
        Event::Posting(posting) => return (get_terms(&posting.transfer), None),
        _ => {}
    }
    (None, Some(OrderedEffect::Event(Box::new(event))))
}

/// Adds the changes of `lists` to the rows in `part`. Returns their sums by `position_index`, and the
/// changes whose `row_index` is another account's.
fn apply_to_part<'a>(
    mut part: MemoryPart<'_>,
    lists: impl Iterator<Item = &'a [BalanceChange]>,
    position_count: usize,
) -> (Vec<i128>, Vec<BalanceChange>) {
    let (mut sums, mut misplaced_changes) = (vec![0; position_count], Vec::new());
    let get_row_range = |change: &BalanceChange| get_range::<AccountRow>(change.row_index as usize);
    for burst in lists.flat_map(|changes| changes.chunks(PREFETCH_BURST_SIZE)) {
        for change in burst {
            prefetch_line(&part.get_bytes(get_row_range(change))[0]);
        }
        for change in burst {
            let range = get_row_range(change);
            let offset = range.start + offset_of!(AccountRow, balance);
            let row = AccountRow::ref_from_bytes(part.get_bytes(range)).expect("rows are aligned");
            if row.account_id != change.account_id.0 {
                misplaced_changes.push(*change);
                continue;
            }
            sums[row.position_index as usize] += i128::from(change.amount);
            let balance = row.balance.wrapping_add(change.amount);
            part.get_bytes_mut(offset..offset + WORD_BYTES)
                .copy_from_slice(&balance.to_le_bytes());
        }
    }
    (sums, misplaced_changes)
}

#[cfg(test)]
mod tests {
    use heronfield_protocol::{
        Amount, BankId, Currency, GenesisBank, Parameters, Posting, PublicKey, Reference,
    };

    use super::*;
    use crate::tables::account_index::AccountIndex;
    use crate::{HashSeed, OpeningAccount};

    #[test]
    fn find_an_account_whose_hash_first_matches_another_row() {
        let accounts = [1, 2, 3].map(|number| OpeningAccount {
            account_id: AccountId(number),
            bank_id: BankId(1),
            currency: Currency::EUR,
            balance: Amount(100),
            credit_limit: Amount(0),
        });
        let (banks, seed) = (
            [GenesisBank::new(BankId(1), PublicKey([1; 32]))],
            HashSeed([0; 16]),
        );
        let mut tables =
            Tables::build_opening(&Parameters::default(), &[], &banks, accounts, seed).unwrap();
        tables.lookups.accounts = AccountIndex::new(seed, 0, 0);
        for (number, row_index) in [(1, 2), (1, 0), (2, 1), (3, 2)] {
            tables
                .lookups
                .accounts
                .insert_account(AccountId(number), row_index);
        }
        let transfer = Transfer {
            debit_account: AccountId(1),
            credit_account: AccountId(2),
            amount: Amount(7),
            currency: Some(Currency::EUR),
            reference: Reference::new("").unwrap(),
        };
        let mut bytes = Vec::new();
        Record {
            sequence: 0,
            timestamp: Timestamp(1),
            event: Event::Posting(Posting {
                id: heronfield_protocol::OperationId([1; 16]),
                hold_id: None,
                debit_bank_id: BankId(1),
                credit_bank_id: BankId(1),
                transfer,
            }),
        }
        .encode_into(&mut bytes);
        tables.replay_records(&[&bytes], false).unwrap();
        let balances = tables
            .iterate_accounts()
            .map(|(_, account)| account.balance.0);
        assert_eq!(Vec::from_iter(balances), [93, 107, 100]);
    }
}
