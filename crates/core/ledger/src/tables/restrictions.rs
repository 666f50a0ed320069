//! The table of the scheme's restrictions, and the status of a bank.

use heronfield_protocol::scheme::RESTRICTION_DURATION_US;
use heronfield_protocol::{BankId, BankRestriction, BankStatus, Timestamp};

use super::rows::RestrictionRow;
use super::{ApplyError, ImageError, Tables};

impl Tables {
    /// Returns whether any bank is suspended or restricted. Otherwise a transfer reads no bank's row.
    #[inline(always)]
    pub(crate) fn has_stopped_banks(&self) -> bool {
        self.lookups.suspended_bank_count > 0 || !self.lookups.restriction_ends.is_empty()
    }

    #[inline]
    pub(crate) fn get_status(&self, bank_index: u32) -> BankStatus {
        let ends = self.get_restriction_ends(bank_index);
        let [debits_restricted_until, credits_restricted_until] =
            ends.map(|end| (end != 0).then_some(Timestamp(end)));
        BankStatus {
            is_suspended: self.get_bank(bank_index).is_suspended != 0,
            debits_restricted_until,
            credits_restricted_until,
        }
    }

    #[inline]
    fn get_restriction_ends(&self, bank_index: u32) -> [u64; 2] {
        match bank_index < self.restrictions.get_row_count() {
            true => self.restrictions.get_row(bank_index).ends,
            false => [0; 2],
        }
    }

    /// Returns the restriction that ends first, if it has ended at `timestamp`.
    pub(crate) fn find_lapsed_restriction(&self, timestamp: Timestamp) -> Option<BankRestriction> {
        let first = self.lookups.restriction_ends.first();
        let &(_, bank_index, _) = first.filter(|(end, ..)| *end <= timestamp)?;
        let ends = self.get_restriction_ends(bank_index);
        let [has_debits, has_credits] = ends.map(|end| (1..=timestamp.0).contains(&end));
        Some(BankRestriction {
            bank_id: BankId(self.get_bank(bank_index).bank_id),
            has_debits,
            has_credits,
        })
    }

    /// Adds the directions of `restriction`. Without `is_confirmed`, one that is restricted keeps its end.
    pub(super) fn add_restriction(
        &mut self,
        restriction: BankRestriction,
        is_confirmed: bool,
    ) -> Result<(), ApplyError> {
        let now = self.counters.timestamp.0;
        self.update_restriction(restriction, |is_named, end| match is_named {
            true if is_confirmed => BankStatus::CONFIRMED.0,
            true if end <= now => now.saturating_add(RESTRICTION_DURATION_US),
            _ => end,
        })
    }

    /// Confirms the directions of `restriction`, and lifts the others.
    pub(super) fn replace_restriction(
        &mut self,
        restriction: BankRestriction,
    ) -> Result<(), ApplyError> {
        self.update_restriction(restriction, |is_named, _| match is_named {
            true => BankStatus::CONFIRMED.0,
            false => 0,
        })
    }

    pub(super) fn remove_restriction(
        &mut self,
        restriction: BankRestriction,
    ) -> Result<(), ApplyError> {
        self.update_restriction(restriction, |is_named, end| if is_named { 0 } else { end })
    }

    /// `compute_end` takes whether `restriction` names a direction, and that direction's present end.
    fn update_restriction(
        &mut self,
        restriction: BankRestriction,
        compute_end: impl Fn(bool, u64) -> u64,
    ) -> Result<(), ApplyError> {
        let bank_index = self.locate_bank(restriction.bank_id)?;
        while self.restrictions.get_row_count() <= bank_index {
            self.restrictions.push_row(RestrictionRow::default());
        }
        let ends = &mut self.restrictions.get_row_mut(bank_index).ends;
        let directions = [restriction.has_debits, restriction.has_credits];
        for (index, (end, is_named)) in ends.iter_mut().zip(directions).enumerate() {
            let entries = &mut self.lookups.restriction_ends;
            entries.remove(&(Timestamp(*end), bank_index, index));
            *end = compute_end(is_named, *end);
            entries.extend((*end != 0).then_some((Timestamp(*end), bank_index, index)));
        }
        Ok(())
    }

    /// Fills the look-up from imported rows.
    pub(super) fn index_restrictions(&mut self) -> Result<(), ImageError> {
        for (bank_index, row) in self.restrictions.iterate_rows() {
            if bank_index >= self.banks.get_row_count() {
                return Err(ImageError::Row("restriction", bank_index));
            }
            let ends = row
                .ends
                .into_iter()
                .enumerate()
                .filter(|&(_, end)| end != 0);
            let entries = ends.map(|(index, end)| (Timestamp(end), bank_index, index));
            self.lookups.restriction_ends.extend(entries);
        }
        Ok(())
    }
}
