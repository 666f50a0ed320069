//! Resolves the banks that a payment names to ledger accounts.

use std::collections::{BTreeMap, HashMap};

use heronfield_protocol::{AccountId, BankId, Currency, GenesisBank, Reference, Transfer};

use super::document::{Party, Payment};
use super::processing::TransactionStatus;

/// A financial institution as a message identifies it.
#[derive(Debug)]
pub(super) struct Agent {
    pub(super) bic: Option<Box<str>>,
    pub(super) bank_id: Option<BankId>,
}

/// The members in the genesis file, as one of them sees them.
#[derive(Debug)]
pub struct BankDirectory {
    own_bank_id: BankId,
    /// `None` marks a BIC that several banks share.
    bank_ids_by_bic: HashMap<String, Option<BankId>>,
    settlement_accounts: HashMap<BankId, BTreeMap<Currency, AccountId>>,
}

impl BankDirectory {
    /// Indexes `banks` for the payments that `own_bank_id` sends.
    pub fn new(banks: &[GenesisBank], own_bank_id: BankId) -> Self {
        let mut bank_ids_by_bic = HashMap::new();
        let mut settlement_accounts = HashMap::new();
        for bank in banks {
            if let Some(bic) = &bank.bic {
                let entry = bank_ids_by_bic.entry(normalize_bic(bic));
                entry
                    .and_modify(|bank_id| *bank_id = None)
                    .or_insert(Some(bank.bank_id));
            }
            settlement_accounts.insert(bank.bank_id, bank.settlement_accounts.clone());
        }
        Self {
            own_bank_id,
            bank_ids_by_bic,
            settlement_accounts,
        }
    }

    /// Returns the transfer that settles `payment`, or its rejection.
    pub fn resolve_payment<'a>(
        &self,
        payment: &'a Payment,
    ) -> Result<Transfer<'a>, TransactionStatus> {
        Ok(Transfer {
            debit_account: self.resolve_payer(&payment.payer, payment.currency)?,
            credit_account: self.resolve_payee(&payment.payee, payment.currency)?,
            amount: payment.amount,
            currency: Some(payment.currency),
            reference: Reference::new(payment.reference.as_str()).expect("the length was checked"),
        })
    }

    fn resolve_payer(
        &self,
        payer: &Party,
        currency: Currency,
    ) -> Result<AccountId, TransactionStatus> {
        match payer.ledger_account {
            Some(account_id) => Ok(account_id),
            None if self.find_bank(payer) == Some(self.own_bank_id) => {
                self.find_settlement_account(self.own_bank_id, currency)
            }
            None => Err(TransactionStatus::reject(
                "DNOR",
                format!(
                    "the instructing agent is not this bank (member id {})",
                    self.own_bank_id
                ),
            )),
        }
    }

    fn resolve_payee(
        &self,
        payee: &Party,
        currency: Currency,
    ) -> Result<AccountId, TransactionStatus> {
        match (payee.ledger_account, self.find_bank(payee)) {
            (Some(account_id), _) => Ok(account_id),
            (None, Some(bank_id)) => self.find_settlement_account(bank_id, currency),
            (None, None) => Err(TransactionStatus::reject(
                "CNOR",
                "the BIC or member id of the instructed agent does not identify one member".into(),
            )),
        }
    }

    /// A BIC and a member id that contradict each other identify no bank.
    fn find_bank(&self, party: &Party) -> Option<BankId> {
        let agent = party.agent.as_ref()?;
        let bank_id_by_bic = agent
            .bic
            .as_deref()
            .and_then(|bic| self.find_bank_by_bic(bic));
        match (bank_id_by_bic, agent.bank_id) {
            (Some(by_bic), Some(by_member_id)) if by_bic != by_member_id => None,
            (by_bic, by_member_id) => by_bic.or(by_member_id),
        }
        .filter(|bank_id| self.settlement_accounts.contains_key(bank_id))
    }

    /// A branch that is not listed resolves to its institution.
    fn find_bank_by_bic(&self, bic: &str) -> Option<BankId> {
        let bic = normalize_bic(bic);
        let institution = bic.get(..8).filter(|_| bic.len() == 11);
        *(self.bank_ids_by_bic.get(&bic)).or_else(|| self.bank_ids_by_bic.get(institution?))?
    }

    fn find_settlement_account(
        &self,
        bank_id: BankId,
        currency: Currency,
    ) -> Result<AccountId, TransactionStatus> {
        let account_id = self
            .settlement_accounts
            .get(&bank_id)
            .and_then(|accounts| accounts.get(&currency));
        account_id.copied().ok_or_else(|| {
            TransactionStatus::reject(
                "AM03",
                format!("member {bank_id} has no {currency} settlement account"),
            )
        })
    }
}

/// Removes the branch code `XXX`, which denotes the institution itself.
fn normalize_bic(bic: &str) -> String {
    let mut bic = bic.to_ascii_uppercase();
    if bic.len() == 11 && bic.ends_with("XXX") {
        bic.truncate(8);
    }
    bic
}
