//! The money that a record moves, and the banks that are its parties.

use heronfield_primitives::BankId;

use super::{Event, Record};
use crate::{
    AccountId, Amount, Command, Currency, GovernanceAction, OperationId, PaymentEnd, ResultCode,
    Transfer,
};

/// One movement of money, whichever command caused it: an entry of a statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Movement<'a> {
    /// The id of the write.
    pub id: OperationId,
    /// The paying account, or `None` for the issuance account.
    pub debit_account: Option<AccountId>,
    /// Its bank.
    pub debit_bank_id: BankId,
    /// The receiving account, or `None` for the issuance account.
    pub credit_account: Option<AccountId>,
    /// Its bank.
    pub credit_bank_id: BankId,
    /// A positive amount.
    pub amount: Amount,
    /// The currency of both accounts.
    pub currency: Currency,
    /// Text from the sender of the write. That of an accepted offer is in the record of the offer.
    pub reference: &'a str,
}

impl<'a> Movement<'a> {
    #[inline]
    fn from_transfer(
        id: OperationId,
        bank_ids: [BankId; 2],
        transfer: &'a Transfer<'_>,
    ) -> Option<Self> {
        Some(Self {
            id,
            debit_account: Some(transfer.debit_account),
            debit_bank_id: bank_ids[0],
            credit_account: Some(transfer.credit_account),
            credit_bank_id: bank_ids[1],
            amount: transfer.amount,
            currency: transfer.currency?,
            reference: transfer.reference.as_str(),
        })
    }

    /// Returns the change to the balance of `account_id`, if it is one of the two accounts.
    #[inline]
    pub fn get_change(&self, account_id: AccountId) -> Option<Amount> {
        if self.debit_account == Some(account_id) {
            return Some(Amount(self.amount.0.wrapping_neg()));
        }
        (self.credit_account == Some(account_id)).then_some(self.amount)
    }
}

impl Record<'_> {
    /// Returns the money that this record moves.
    #[inline]
    pub fn get_movement(&self) -> Option<Movement<'_>> {
        let write = match &self.event {
            Event::Write(write) if write.result == ResultCode::Ok => write,
            Event::Posting(posting) => {
                let bank_ids = [posting.debit_bank_id, posting.credit_bank_id];
                return Movement::from_transfer(posting.id, bank_ids, &posting.transfer);
            }
            Event::PaymentEnded(ended) if ended.end == PaymentEnd::Settled => {
                let offer = &ended.offer;
                return Some(Movement {
                    id: offer.hold_id,
                    debit_account: Some(offer.debit_account),
                    debit_bank_id: offer.bank_id,
                    credit_account: Some(offer.credit_account),
                    credit_bank_id: offer.credit_bank_id,
                    amount: offer.amount,
                    currency: offer.currency,
                    reference: "",
                });
            }
            _ => return None,
        };
        let (sender_id, counterparty_id) = (write.bank_id, write.counterparty_id?);
        let (funding, is_credit, reference) = match &write.command {
            Command::Transfer(transfer) => {
                return Movement::from_transfer(write.id, [sender_id, counterparty_id], transfer);
            }
            Command::ReturnPayment(payment_return) => {
                let bank_ids = [sender_id, counterparty_id];
                return Movement::from_transfer(write.id, bank_ids, &payment_return.transfer);
            }
            Command::Fund(funding) => (funding.terms, true, funding.reference.as_str()),
            Command::Defund(funding) => (funding.terms, false, funding.reference.as_str()),
            Command::Govern(governance) => match governance.action {
                GovernanceAction::Fund(funding) => (funding, true, ""),
                GovernanceAction::Defund(funding) => (funding, false, ""),
                _ => return None,
            },
            _ => return None,
        };
        Some(Movement {
            id: write.id,
            debit_account: (!is_credit).then_some(funding.account_id),
            debit_bank_id: if is_credit {
                BankId::OPERATORS
            } else {
                counterparty_id
            },
            credit_account: is_credit.then_some(funding.account_id),
            credit_bank_id: if is_credit {
                counterparty_id
            } else {
                BankId::OPERATORS
            },
            amount: funding.amount,
            currency: funding.currency,
            reference,
        })
    }

    /// Returns the banks whose feeds hold this record, each once. A rejection, a marker, a
    /// tombstone, an answer to an offer or a repeat is in none.
    #[inline]
    pub fn list_parties(&self) -> impl Iterator<Item = BankId> + use<> {
        let (first, second) = match &self.event {
            Event::Write(write)
                if write.result == ResultCode::Ok
                    && !matches!(
                        write.command,
                        Command::Marker | Command::Tombstone | Command::AnswerPayment { .. }
                    ) =>
            {
                (Some(write.bank_id), write.counterparty_id)
            }
            Event::Posting(posting) => (Some(posting.debit_bank_id), Some(posting.credit_bank_id)),
            Event::HoldReleased { hold, .. } => (Some(hold.bank_id), Some(hold.credit_bank_id)),
            Event::PaymentEnded(ended) => {
                (Some(ended.offer.bank_id), Some(ended.offer.credit_bank_id))
            }
            Event::Restricted(imposed) => (Some(imposed.bank_id), None),
            Event::RestrictionLapsed(restriction) => (Some(restriction.bank_id), None),
            _ => (None, None),
        };
        first.into_iter().chain(second.filter(|_| second != first))
    }

    /// Returns the bank that sent the write or the repeat of this record.
    #[inline]
    pub fn get_sender(&self) -> Option<BankId> {
        self.get_header().write.map(|(bank_id, ..)| bank_id)
    }

    /// Returns whether a bank may see this record: it is a party or the sender.
    pub fn is_visible_to(&self, bank_id: BankId) -> bool {
        self.get_sender() == Some(bank_id)
            || self.list_parties().any(|party_id| party_id == bank_id)
    }
}
