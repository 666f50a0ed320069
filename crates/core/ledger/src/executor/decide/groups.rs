//! All-or-nothing groups of transfers.

use std::collections::BTreeMap;

use heronfield_protocol::{
    BankId, Digest, Event, Group, GroupLeg, HoldState, OperationId, Posting, ReleaseReason,
    ResultCode,
};

use super::holds::build_release;
use super::transfers::{check_funds, check_overflow};
use super::{Decider, Verdict, require_condition};
use crate::tables::rows::AccountRow;

impl Decider<'_> {
    /// Tries the legs in order on copies of their accounts, so a leg may spend an earlier one's credit.
    pub(super) fn decide_group<'text>(
        &self,
        id: OperationId,
        group: &Group<'text>,
    ) -> Verdict<Vec<Event<'text>>> {
        let holds = self.collect_consents(group)?;
        let mut changed_accounts = BTreeMap::<u64, AccountRow>::new();
        let mut effects = Vec::new();
        for (leg, hold) in group.legs.iter().zip(holds) {
            let (transfer, amount) = (leg.build_transfer(group.reference.clone()), leg.amount.0);
            let (debit, credit) = self.check_parties(&transfer, self.find_parties(&transfer))?;
            let [mut debit, mut credit] = [debit, credit]
                .map(|account| *changed_accounts.get(&account.account_id).unwrap_or(account));
            if let Some(hold) = hold {
                debit.held -= amount;
                effects.push(build_release(hold, ReleaseReason::Posted));
            } else {
                check_funds(&debit, amount)?;
            }
            check_overflow(&debit, &credit, amount)?;
            debit.balance -= amount;
            credit.balance += amount;
            changed_accounts.extend([debit, credit].map(|account| (account.account_id, account)));
            effects.push(Event::Posting(Posting {
                id,
                hold_id: leg.hold_id,
                debit_bank_id: BankId(debit.bank_id),
                credit_bank_id: BankId(credit.bank_id),
                transfer,
            }));
        }
        Ok(effects)
    }

    /// Returns each leg's hold, if every debited bank consents and no hold is named twice.
    fn collect_consents(&self, group: &Group<'_>) -> Verdict<Vec<Option<HoldState>>> {
        let group_digest = group.compute_digest();
        let mut holds = Vec::with_capacity(group.legs.len());
        for leg in group.legs.iter() {
            let hold = self.find_consent(leg, group_digest)?;
            require_condition(
                hold.is_none() || !holds.contains(&hold),
                ResultCode::ConsentMissing,
            )?;
            holds.push(hold);
        }
        Ok(holds)
    }

    fn find_consent(&self, leg: &GroupLeg, group_digest: Digest) -> Verdict<Option<HoldState>> {
        let bank_id = BankId(self.find_account(leg.debit_account)?.bank_id);
        let Some(hold_id) = leg.hold_id else {
            require_condition(
                bank_id == self.sender.header.bank_id,
                ResultCode::ConsentMissing,
            )?;
            return Ok(None);
        };
        let hold = self
            .find_open_hold(bank_id, hold_id)
            .or(Err(ResultCode::ConsentMissing))?;
        let is_matching = hold.group_digest == Some(group_digest)
            && (hold.debit_account, hold.credit_account, hold.amount)
                == (leg.debit_account, leg.credit_account, leg.amount);
        require_condition(is_matching, ResultCode::ConsentMissing)?;
        Ok(Some(hold))
    }
}
