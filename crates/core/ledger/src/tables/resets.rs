//! The table of view resets, and the restrictions that a reset imposes.

use heronfield_protocol::reset::{ImposedRestriction, KeyPrefix};
use heronfield_protocol::{
    BankId, BankName, CarriedRestriction, Committee, DelegateRole, Event, OperationId, PublicKey,
    RecordedReset, ResetList, Restriction, Role, RuleSwitches, Timestamp,
};

use super::rows::{CarriedProposalRow, KeyRow, ResetRow};
use super::{ApplyError, Tables};

impl Tables {
    /// Returns the view resets that the history has recorded.
    pub fn list_resets(&self) -> ResetList {
        let resets = self.resets.iterate_rows().map(|(_, row)| RecordedReset {
            reset_number: row.reset_number,
            record_index: row.record_index,
        });
        ResetList {
            record_count: self.get_record_count(),
            resets: resets.collect(),
        }
    }

    /// Adds the reset whose record is being applied.
    pub(super) fn insert_reset(&mut self, reset_number: u32) {
        self.resets.push_row(ResetRow {
            record_index: self.get_record_count() - 1,
            reset_number,
            ..ResetRow::default()
        });
    }

    /// Returns whether a reset may have dropped a write that was created at `created_at`.
    pub(crate) fn precedes_lossy_reset(&self, created_at: Timestamp) -> bool {
        let mut rows = self.resets.iterate_rows();
        rows.any(|(_, row)| created_at.0 < row.reported_at)
    }

    /// Returns the ids of the proposals that resets have carried.
    pub(crate) fn iterate_carried_proposals(&self) -> impl Iterator<Item = OperationId> {
        let rows = self.carried_proposals.iterate_rows();
        rows.map(|(_, row)| OperationId(row.proposal_id))
    }

    /// Applies [`Event::ProposalCarried`].
    pub(super) fn insert_carried_proposal(&mut self, proposal_id: OperationId) {
        self.carried_proposals.push_row(CarriedProposalRow {
            proposal_id: proposal_id.0,
            ..CarriedProposalRow::default()
        });
    }

    /// Applies [`Event::AuthorizationsEnded`], which follows the record of its reset.
    pub(super) fn end_authorizations(&mut self, reported_at: Timestamp) -> Result<(), ApplyError> {
        if let Some((row_index, _)) = self.resets.iterate_rows().last() {
            let row = self.resets.get_row_mut(row_index);
            row.reported_at = row.reported_at.max(reported_at.0);
        }
        let bank_ids = self.banks.iterate_rows().map(|(_, bank)| bank.bank_id);
        Vec::from_iter(bank_ids)
            .into_iter()
            .try_for_each(|bank_id| self.expire_authorizations(BankId(bank_id)))
    }

    /// The key's bank may be unknown too, so its row is one of the operators' ended keys.
    pub(super) fn revoke_unknown_key(&mut self, public_key: PublicKey) -> Result<(), ApplyError> {
        self.insert_key(self.locate_bank(BankId::OPERATORS)?, public_key)?;
        self.mark_key_revoked(public_key)?;
        self.limit_key(public_key, KeyRow::ENDED)
    }

    /// Returns the events that give a state of an earlier epoch the operators of `committee`.
    pub(crate) fn list_operator_changes(&self, committee: &Committee) -> Vec<Event<'static>> {
        let new_keys = Vec::from_iter(
            committee
                .get_members()
                .iter()
                .map(|member| member.operator_key),
        );
        let operators = self.find_bank(BankId::OPERATORS).into_iter();
        let endings = operators
            .flat_map(|(bank_index, _)| self.iterate_valid_keys(bank_index))
            .map(|key| PublicKey(key.public_key))
            .filter(|key| !new_keys.contains(key))
            .flat_map(|key| [Event::KeyRevoked(key), Event::KeyExpired(key)]);
        let unknown_keys = new_keys.iter().filter(|&&key| self.find_key(key).is_none());
        endings
            .chain(unknown_keys.copied().map(Event::OperatorKeyAdded))
            .collect()
    }

    /// Returns the event that imposes `carried`, or `None` if it applies to nothing. The events of rules 5 are in no
    /// feed, which shows the resulting ends instead, so that a bank's program of release 0.4 decodes all of it.
    pub(crate) fn build_reset_event(
        &self,
        carried: CarriedRestriction,
        rules: RuleSwitches,
    ) -> Option<Event<'static>> {
        match carried.restriction {
            restriction if !restriction.is_supported_by(rules) => return None,
            Restriction::EndAuthorizations { reported_at } => {
                return Some(Event::AuthorizationsEnded(reported_at));
            }
            Restriction::ReleaseHolds { bank_id } => return Some(Event::HoldsExpired(bank_id)),
            Restriction::RevokeKey { public_key } => match self.find_key(public_key) {
                None if rules.ends_dropped_authorizations => {
                    return Some(Event::UnknownKeyRevoked(public_key));
                }
                Some((_, key)) if key.is_valid() || rules.revokes_ended_keys => {}
                _ => return None,
            },
            _ => {}
        }
        let imposed = self.resolve_restriction(carried)?;
        Some(Event::Restricted(Box::new(imposed)))
    }

    /// Combines `carried` with the present limits and blocks. Returns `None` if it applies to nothing.
    fn resolve_restriction(&self, carried: CarriedRestriction) -> Option<ImposedRestriction> {
        let (mut restriction, mut currency) = (carried.restriction, None);
        let bank = self.get_bank(self.find_restricted_bank(restriction)?);
        if carried
            .signer
            .is_some_and(|signer| !self.may_have_imposed(signer, restriction))
        {
            return None;
        }
        match &mut restriction {
            Restriction::LimitQuotas {
                account_quota,
                hold_quota,
                ..
            } => {
                *account_quota = bank.account_quota.min(*account_quota);
                *hold_quota = bank.hold_quota.min(*hold_quota);
            }
            Restriction::LimitCredit {
                account_id,
                minor_units,
            } => {
                let (_, account) = self.get_account(*account_id)?;
                *minor_units = account.credit_limit.0.unsigned_abs().min(*minor_units);
                currency = Some(account.currency);
            }
            Restriction::BlockAccount {
                account_id,
                is_debit_blocked,
                is_credit_blocked,
                ..
            } => {
                let (_, account) = self.get_account(*account_id)?;
                *is_debit_blocked |= account.is_debit_blocked;
                *is_credit_blocked |= account.is_credit_blocked;
            }
            Restriction::RevokeKey { .. }
            | Restriction::RevokeAllKeys { .. }
            | Restriction::SuspendBank { .. }
            | Restriction::RestrictBank { .. }
            | Restriction::ReleaseHolds { .. }
            | Restriction::EndAuthorizations { .. }
            | Restriction::RetireKey { .. } => {}
        }
        Some(ImposedRestriction {
            bank_id: BankId(bank.bank_id),
            restriction,
            proposal_id: carried.proposal_id,
            currency,
        })
    }

    /// Returns whether the key `signer` has the permissions for the write that `restriction` comes from.
    /// The dropped history may have added it, so an unknown key counts as the weakest of its bank.
    fn may_have_imposed(&self, signer: KeyPrefix, restriction: Restriction) -> bool {
        let (bank_id, retired_key) = match restriction {
            Restriction::RetireKey {
                bank_id,
                public_key,
                ..
            } => (bank_id, self.find_key(public_key)),
            Restriction::BlockAccount { bank_id, .. } => (bank_id, None),
            Restriction::RestrictBank { .. } => {
                return self
                    .iterate_delegations(self.counters.timestamp)
                    .any(|state| {
                        state.delegation.role == DelegateRole::Controller
                            && state.delegation.public_key.0.starts_with(&signer)
                    });
            }
            _ => return false,
        };
        let is_permitted = |key: &KeyRow| {
            let permissions = key.get_permissions();
            permissions.roles.includes_roles(Role::Administer)
                && retired_key.is_none_or(|(_, retired)| {
                    permissions.includes_permissions(retired.get_permissions())
                })
        };
        self.find_bank(bank_id).is_some_and(|(bank_index, _)| {
            let iterate_keys = || self.iterate_valid_keys(bank_index);
            match iterate_keys().find(|key| key.public_key.starts_with(&signer)) {
                Some(key) => is_permitted(key),
                None => iterate_keys().all(is_permitted),
            }
        })
    }

    /// Applies the restriction of a result of [`Self::resolve_restriction`].
    pub(super) fn apply_restriction(&mut self, restriction: Restriction) -> Result<(), ApplyError> {
        let Some(bank_index) = self.find_restricted_bank(restriction) else {
            return Ok(());
        };
        match restriction {
            Restriction::RevokeKey { public_key } => {
                self.revoke_keys(bank_index, vec![public_key])?
            }
            Restriction::RevokeAllKeys { .. } => {
                let keys = self.iterate_valid_keys(bank_index);
                let public_keys = keys.map(|key| PublicKey(key.public_key)).collect();
                self.revoke_keys(bank_index, public_keys)?;
            }
            Restriction::SuspendBank { .. } => {
                let bank = self.banks.get_row_mut(bank_index);
                self.lookups.suspended_bank_count += u32::from(bank.is_suspended == 0);
                bank.is_suspended = true.into();
            }
            Restriction::LimitQuotas {
                account_quota,
                hold_quota,
                ..
            } => {
                let bank = self.banks.get_row_mut(bank_index);
                (bank.account_quota, bank.hold_quota) = (account_quota, hold_quota);
            }
            Restriction::LimitCredit {
                account_id,
                minor_units,
            } => {
                self.set_credit_limit(account_id, i64::try_from(minor_units).unwrap_or(i64::MAX))?
            }
            Restriction::RestrictBank {
                directions,
                is_confirmed,
            } => self.add_restriction(directions, is_confirmed)?,
            Restriction::RetireKey {
                public_key,
                expires_at,
                ..
            } => self.limit_key(public_key, expires_at)?,
            Restriction::BlockAccount {
                account_id,
                is_debit_blocked,
                is_credit_blocked,
                ..
            } => {
                let account = self.get_account_mut(account_id)?;
                account.is_debit_blocked = u8::from(is_debit_blocked);
                account.is_credit_blocked = u8::from(is_credit_blocked);
            }
            // These have events of their own.
            Restriction::ReleaseHolds { .. } | Restriction::EndAuthorizations { .. } => {}
        }
        Ok(())
    }

    /// Returns the row index of the member that `restriction` applies to, or `None` if it has no effect.
    fn find_restricted_bank(&self, restriction: Restriction) -> Option<u32> {
        let find_key_owner = |public_key, includes_ended: bool| {
            let (_, key) = self
                .find_key(public_key)
                .filter(|(_, key)| includes_ended || key.is_valid())?;
            Some(BankId(self.get_bank(key.bank_index).bank_id))
        };
        let find_account_owner = |account_id| Some(self.get_account(account_id)?.0);
        let bank_id = match restriction {
            Restriction::RevokeKey { public_key } => find_key_owner(public_key, true),
            Restriction::ReleaseHolds { .. } | Restriction::EndAuthorizations { .. } => None,
            Restriction::RevokeAllKeys { bank_id }
            | Restriction::SuspendBank { bank_id }
            | Restriction::LimitQuotas { bank_id, .. } => Some(bank_id),
            Restriction::RestrictBank { directions, .. } => self
                .find_member(BankName::Id(directions.bank_id))
                .map(|_| directions.bank_id),
            Restriction::LimitCredit { account_id, .. } => find_account_owner(account_id),
            Restriction::RetireKey {
                bank_id,
                public_key,
                ..
            } => find_key_owner(public_key, false).filter(|&owner_id| owner_id == bank_id),
            Restriction::BlockAccount {
                bank_id,
                account_id,
                ..
            } => find_account_owner(account_id).filter(|&owner_id| owner_id == bank_id),
        };
        let (bank_index, _) = self.find_bank(bank_id.filter(|&id| id != BankId::OPERATORS)?)?;
        Some(bank_index)
    }

    fn revoke_keys(
        &mut self,
        bank_index: u32,
        public_keys: Vec<PublicKey>,
    ) -> Result<(), ApplyError> {
        for public_key in [self.list_unmarked_keys(bank_index), public_keys].concat() {
            self.mark_key_revoked(public_key)?;
            self.limit_key(public_key, KeyRow::ENDED)?;
        }
        self.expire_authorizations(BankId(self.get_bank(bank_index).bank_id))
    }
}
