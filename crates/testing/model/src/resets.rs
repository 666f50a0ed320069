//! View resets, and the restrictions that they carry.

use heronfield_protocol::{BankId, BlockContext, CarriedRestriction, Restriction, RulesVersion};

use crate::Model;
use crate::ledger_state::LedgerState;

impl Model {
    /// Executes the block of a view reset.
    pub fn execute_reset(
        &mut self,
        context: impl Into<BlockContext>,
        reset_number: u32,
        restrictions: &[CarriedRestriction],
    ) {
        let context = context.into();
        if self.reset_numbers.last() < Some(&reset_number) {
            self.reset_numbers.push(reset_number);
            (self.state.rules, self.state.now) = (context.rules, context.timestamp);
            for carried in restrictions {
                let has_outcome = |id| {
                    self.writes.contains_key(&(BankId::OPERATORS, id))
                        || self.state.carried_proposal_ids.contains(&id)
                };
                if !carried.proposal_id.is_some_and(has_outcome) {
                    self.state.impose_restriction(carried.restriction);
                }
            }
            if context.rules >= RulesVersion::V5 {
                let proposal_ids = restrictions
                    .iter()
                    .filter_map(|carried| carried.proposal_id);
                self.state.carried_proposal_ids.extend(proposal_ids);
            }
        }
        self.start_block(context);
    }
}

impl LedgerState {
    /// Returns `None` if `restriction` applies to nothing.
    fn impose_restriction(&mut self, restriction: Restriction) -> Option<()> {
        match restriction {
            Restriction::RevokeKey { public_key } => {
                if self.rules >= RulesVersion::V5 && self.find_permissions(public_key).is_none() {
                    self.revoked_keys.insert(public_key);
                }
                self.revoke_any_key(public_key).ok()?
            }
            Restriction::ReleaseHolds { .. } | Restriction::EndAuthorizations { .. }
                if self.rules < RulesVersion::V5 => {}
            Restriction::ReleaseHolds { bank_id } => self.release_holds(bank_id).ok()?,
            Restriction::EndAuthorizations { reported_at } => {
                self.min_grant_time = self.min_grant_time.max(reported_at);
                for bank_id in Vec::from_iter(self.banks.keys().copied()) {
                    self.expire_authorizations(bank_id);
                }
            }
            Restriction::RevokeAllKeys { bank_id } => {
                let bank = self
                    .banks
                    .get(&bank_id)
                    .filter(|_| bank_id != BankId::OPERATORS)?;
                for key in bank.keys.clone() {
                    _ = self.revoke_key(key.public_key);
                }
                self.revoke_first_ended_keys(bank_id);
                self.expire_authorizations(bank_id);
            }
            Restriction::SuspendBank { bank_id } => {
                self.get_member_mut(bank_id).ok()?.is_suspended = true
            }
            Restriction::RestrictBank {
                directions,
                is_confirmed,
            } => self.add_restriction(directions, is_confirmed).ok()?,
            Restriction::LimitQuotas {
                bank_id,
                account_quota,
                hold_quota,
            } => {
                let bank = self.get_member_mut(bank_id).ok()?;
                bank.account_quota = bank.account_quota.min(account_quota as usize);
                bank.hold_quota = bank.hold_quota.min(hold_quota as usize);
            }
            Restriction::LimitCredit {
                account_id,
                minor_units,
            } => {
                let limit = &mut self.accounts.get_mut(&account_id)?.1.credit_limit;
                limit.0 = limit.0.min(minor_units.try_into().ok()?);
            }
            Restriction::RetireKey {
                bank_id,
                public_key,
                expires_at,
            } => {
                let mut keys = self.get_member_mut(bank_id).ok()?.keys.iter_mut();
                let key = keys.find(|key| key.public_key == public_key)?;
                key.expires_at = key.expires_at.into_iter().chain([expires_at]).min();
            }
            Restriction::BlockAccount {
                bank_id,
                account_id,
                is_debit_blocked,
                is_credit_blocked,
            } => {
                let entry = self.accounts.get_mut(&account_id);
                let (_, account) = entry.filter(|(owner_id, _)| *owner_id == bank_id)?;
                account.is_debit_blocked |= is_debit_blocked;
                account.is_credit_blocked |= is_credit_blocked;
            }
        }
        Some(())
    }
}
