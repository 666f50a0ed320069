//! Fills the look-ups for the accounts of an image, on the rayon pool if there are many.

use std::ops::Range;

use heronfield_protocol::Currency;

use super::account_index::AccountIndex;
use super::lookups::Exposure;
use super::{ImageError, Tables};
use crate::HashSeed;
use crate::parallel::map_items;

/// The ranges of rows that are summarized at the same time, and the rows in each.
const ROUND_RANGE_COUNT: usize = 32;
const RANGE_ROW_COUNT: u32 = 1 << 18;

/// What consecutive rows add to the look-ups.
struct RangeSummary {
    /// By the index of the bank's row.
    bank_account_indexes: Vec<Vec<u32>>,
    settlement_indexes: Vec<u32>,
    /// The first row and the sums of each position, in the order of those rows.
    positions: Vec<(u32, i128, Exposure)>,
}

impl Tables {
    /// Does what `Lookups::add_account` would for every row. The banks must have been added.
    pub(super) fn index_accounts(&mut self, seed: HashSeed) -> Result<(), ImageError> {
        let (row_count, is_parallel) = (
            self.accounts.get_row_count(),
            self.accounts.raw.memory.is_large(),
        );
        let starts = Vec::from_iter((0..row_count).step_by(RANGE_ROW_COUNT as usize));
        for starts in starts.chunks(ROUND_RANGE_COUNT) {
            let summaries = map_items(is_parallel, starts, |&start| {
                self.summarize_range(
                    start..row_count.min(start.saturating_add(RANGE_ROW_COUNT)),
                    seed,
                )
            });
            let summaries = summaries.into_iter().collect::<Result<Vec<_>, _>>()?;
            for summary in &summaries {
                self.add_summary(summary)?;
            }
            let lists = self.lookups.bank_account_indexes.iter_mut().enumerate();
            map_items(is_parallel, lists, |(bank_index, list)| {
                list.extend(
                    summaries
                        .iter()
                        .flat_map(|summary| &summary.bank_account_indexes[bank_index]),
                );
            });
        }
        let quotas = self
            .banks
            .iterate_rows()
            .map(|(_, bank)| u64::from(bank.account_quota));
        self.lookups.accounts = AccountIndex::from_rows(seed, &self.accounts, quotas.sum());
        Ok(())
    }

    fn summarize_range(
        &self,
        row_indexes: Range<u32>,
        seed: HashSeed,
    ) -> Result<RangeSummary, ImageError> {
        let mut summary = RangeSummary {
            bank_account_indexes: vec![Vec::new(); self.banks.get_row_count() as usize],
            settlement_indexes: Vec::new(),
            positions: Vec::new(),
        };
        let mut entry_indexes = seed.build_map();
        for row_index in row_indexes {
            let row = self.accounts.get_row(row_index);
            let list = summary
                .bank_account_indexes
                .get_mut(row.bank_index as usize);
            let (Some(list), Some(currency)) = (list, Currency::from_bytes(row.currency)) else {
                return Err(ImageError::Row("account", row_index));
            };
            list.push(row_index);
            if row.is_settlement != 0 {
                summary.settlement_indexes.push(row_index);
            }
            // A row with a wrong `position_index` gets an entry of its own, which fails in `add_summary`.
            let key = (row.bank_index, currency, row.position_index);
            let entry_index = *entry_indexes.entry(key).or_insert_with(|| {
                summary.positions.push((row_index, 0, Exposure::default()));
                summary.positions.len() - 1
            });
            summary.positions[entry_index].1 += i128::from(row.balance);
            summary.positions[entry_index].2 += row.into();
        }
        Ok(summary)
    }

    fn add_summary(&mut self, summary: &RangeSummary) -> Result<(), ImageError> {
        for &row_index in &summary.settlement_indexes {
            self.lookups
                .add_settlement_account(self.accounts.get_row(row_index));
        }
        for &(row_index, sum, exposure) in &summary.positions {
            let row = self.accounts.get_row(row_index);
            if self
                .lookups
                .add_to_position((row.bank_index, row.get_currency()), sum, exposure)
                != row.position_index
            {
                return Err(ImageError::Row("account", row_index));
            }
        }
        Ok(())
    }
}
