//! The `max_amount` of a key. It is checked before every rule of the command, and its refusal is not
//! recorded, so that a key with a higher limit can send the same id.

use heronfield_protocol::{Command, Currency, ResultCode, Transfer};

use super::{Decider, Verdict, require_condition};

impl Decider<'_> {
    /// Checks what `command` would move out of, or reserve on, the sender's accounts.
    pub(super) fn check_limit(&self, command: &Command<'_>) -> Verdict<()> {
        if self.sender.permissions.max_amount.is_none() {
            return Ok(());
        }
        let (hold_id, amount) = match command {
            Command::CreateHold(hold) => return self.check_transfer_limit(&hold.transfer),
            Command::TransferGroup(group) => {
                // Any member may post a leg with a hold, whose creator was checked.
                let mut legs = group.legs.iter().filter(|leg| leg.hold_id.is_none());
                let mut sum = 0;
                return legs.try_for_each(|leg| {
                    sum += i128::from(leg.amount.0.max(0));
                    self.check_amount(sum, Some(leg.currency))
                });
            }
            Command::PostHold {
                hold_id, amount, ..
            } => (*hold_id, *amount),
            Command::PostHoldInCurrency(posting) => (posting.hold_id, posting.amount),
            command => {
                let transfer = command.get_payment_transfer();
                return transfer.map_or(Ok(()), |transfer| self.check_transfer_limit(transfer));
            }
        };
        // A key with a higher limit may have created the hold.
        match self.find_open_hold(self.sender.header.bank_id, hold_id) {
            Ok(hold) => {
                self.check_amount(amount.unwrap_or(hold.amount).0.into(), Some(hold.currency))
            }
            Err(_) => Ok(()),
        }
    }

    #[inline(always)]
    pub fn check_transfer_limit(&self, transfer: &Transfer<'_>) -> Verdict<()> {
        if self.sender.permissions.max_amount.is_none() {
            return Ok(());
        }
        let debit_account = transfer.debit_account;
        let currency = transfer
            .currency
            .or_else(|| Some(self.find_own_account(debit_account).ok()?.get_currency()));
        self.check_amount(transfer.amount.0.into(), currency)
    }

    /// Without a `currency` the debit account is not the sender's, which a later rule refuses.
    #[inline]
    fn check_amount(&self, minor_units: i128, currency: Option<Currency>) -> Verdict<()> {
        let limit = self.sender.permissions.max_amount.zip(currency);
        require_condition(
            limit.is_none_or(|(limit, currency)| limit.permits_amount(minor_units, currency)),
            ResultCode::LimitExceeded,
        )
    }
}
