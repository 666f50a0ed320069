//! The reads of the history: look-ups and statements. Record indexes are not modelled.

use std::collections::BTreeMap;

use heronfield_protocol::activity::StatementStart;
use heronfield_protocol::{
    AccountId, AccountState, ActivityQuery, BankId, Detail, EndedHold, OperationId, Outcome,
    ReleaseReason, ResultCode, RulesVersion, StoredWrite, Timestamp,
};

use crate::{Model, require_equal};

/// Every change of each balance, with its block time.
#[derive(Clone, Default)]
pub struct Movements(BTreeMap<AccountId, Vec<(Timestamp, i64)>>);

impl Movements {
    pub fn append_changes(
        &mut self,
        now: Timestamp,
        changes: impl Iterator<Item = (AccountId, i64)>,
    ) {
        for (account_id, change) in changes {
            self.0.entry(account_id).or_default().push((now, change));
        }
    }

    /// Without `from`, the statement starts wherever retention does, so only its end is known.
    fn check_statement(
        &self,
        account: AccountState,
        [from, to]: [Option<Timestamp>; 2],
        actual: &StatementStart,
    ) -> Result<(), String> {
        let id = account.account_id;
        let movements = self.0.get(&id).map_or(&[][..], Vec::as_slice);
        let find_index = |time| movements.partition_point(|movement| movement.0 < time);
        let compute_balance = |index: usize| {
            movements[index..]
                .iter()
                .fold(account.balance.0, |balance, movement| {
                    balance.wrapping_sub(movement.1)
                })
        };
        let end = to.map_or(movements.len(), find_index);
        require_equal(&actual.closing_balance.0, &compute_balance(end))?;
        let Some(start) = from.map(|time| find_index(time).min(end)) else {
            return Ok(());
        };
        require_equal(&actual.opening_balance.0, &compute_balance(start))?;
        let entries = Vec::from_iter(actual.first_page.entries.iterate_records().map(
            |(_, record)| {
                let change = record
                    .get_movement()
                    .and_then(|movement| movement.get_change(id));
                (record.timestamp, change.unwrap_or_default().0)
            },
        ));
        let is_last_page = actual.first_page.end_index == actual.range.end_index;
        let page_end = if is_last_page {
            end
        } else {
            end.min(start + entries.len().max(1))
        };
        require_equal(&&entries[..], &&movements[start..page_end])
    }
}

impl Model {
    /// Returns by account every change of its balance, with the block time, oldest first.
    pub fn get_movements(&self) -> &BTreeMap<AccountId, Vec<(Timestamp, i64)>> {
        &self.movements.0
    }

    pub(crate) fn check_lookup(
        &self,
        bank_id: BankId,
        id: OperationId,
        created_at: Timestamp,
        actual: &Outcome,
    ) -> Result<(), String> {
        let write = match self
            .find_write(bank_id, id, (created_at.0 > 0).then_some(created_at))
            .and_then(|write| self.require_outcome(write.ok_or(ResultCode::NotFound)?))
        {
            Ok(write) => write,
            Err(result) => {
                return require_equal(actual, &self.build_refusal((bank_id, id), result));
            }
        };
        let Detail::StoredWrite(stored) = &actual.detail else {
            return Err(format!("the write at sequence {}", write.sequence));
        };
        let expected = StoredWrite {
            sequence: write.sequence,
            created_at: write.created_at,
            kind: write.kind,
            terms_digest: write.terms.digest.clone(),
            has_moved_money: write.has_moved_money,
            ..*stored.clone()
        };
        require_equal(
            &(actual.result, actual.sequence, &**stored),
            &(write.result, self.sequence, &expected),
        )
    }

    pub(crate) fn check_hold_lookup(
        &self,
        bank_id: BankId,
        hold_id: OperationId,
        actual: &Outcome,
    ) -> Result<(), String> {
        let (result, detail) = match self.state.get_hold(bank_id, hold_id) {
            Ok(hold) => (ResultCode::Ok, Detail::Hold(Box::new(hold))),
            Err(result) if self.state.rules < RulesVersion::V4 => (result, Detail::None),
            Err(_) if actual.result == ResultCode::Throttled => (actual.result, Detail::None),
            Err(ResultCode::UnknownHold) => match self.horizons.contains_key(&bank_id) {
                true => (ResultCode::TooOld, Detail::None),
                false => (ResultCode::UnknownHold, Detail::None),
            },
            Err(result) => {
                let mut end = match self.state.holds.get(&(bank_id, hold_id)) {
                    // The operators have released it in this block.
                    Some(&hold) => EndedHold {
                        hold,
                        reason: ReleaseReason::Expired,
                        ended_at: hold.expires_at,
                        record_index: None,
                    },
                    None => self.state.ended_holds[&(bank_id, hold_id)],
                };
                if let Detail::EndedHold(actual_end) = &actual.detail {
                    end.record_index = actual_end.record_index;
                }
                (result, Detail::EndedHold(Box::new(end)))
            }
        };
        require_equal(
            actual,
            &Outcome {
                detail,
                ..Outcome::new(result, self.sequence)
            },
        )
    }

    pub(crate) fn check_query(
        &self,
        bank_id: BankId,
        query: ActivityQuery,
        actual: &Outcome,
    ) -> Result<(), String> {
        let account = query
            .get_account_id()
            .map(|id| self.state.get_readable_account(bank_id, id));
        let list = self.state.resolve_list(bank_id, query);
        let (list, account) = match list.and_then(|list| Ok((list, account.transpose()?))) {
            Ok(subject) => subject,
            Err(result) => return require_equal(actual, &Outcome::new(result, self.sequence)),
        };
        require_equal(&actual.sequence, &self.sequence)?;
        if let Some((owner_id, list)) = list {
            return self.state.check_listing(owner_id, list, actual);
        }
        match (query, account, &actual.detail) {
            (
                ActivityQuery::OpenStatement { from, to, .. },
                Some(account),
                Detail::Statement(start),
            ) => self.movements.check_statement(account, [from, to], start),
            (ActivityQuery::OpenStatement { .. }, ..) => Err("a statement".into()),
            (ActivityQuery::ListResets, _, Detail::Resets(list)) => {
                let reset_numbers = list.resets.iter().map(|reset| reset.reset_number);
                require_equal(&reset_numbers.collect(), &self.reset_numbers)
            }
            (ActivityQuery::ListResets, ..) => Err("a list of resets".into()),
            (ActivityQuery::FindRange { .. }, _, Detail::Range(range)) => {
                require_equal(&range.account, &account)
            }
            (ActivityQuery::ReadWrites { .. }, _, Detail::Page(page)) => page
                .entries
                .iterate_records()
                .try_for_each(|(_, record)| require_equal(&record.get_sender(), &Some(bank_id))),
            (_, None, Detail::Page(page)) => {
                let is_visible = page.entries.iterate_records().all(|entry| {
                    entry.1.is_visible_to(bank_id) || self.state.can_supervise(bank_id)
                });
                is_visible
                    .then_some(())
                    .ok_or_else(|| "only the bank's own records".into())
            }
            _ => Ok(()),
        }
    }
}
