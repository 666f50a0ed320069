//! A plain model of the ledger's rules: maps, no index, no records, and groups by clone and commit.

use std::collections::{BTreeMap, BTreeSet};

use heronfield_protocol::ResultCode::{self as Code, *};
use heronfield_protocol::*;

use crate::harness::*;

type Verdict<T = ()> = Result<T, Code>;

fn require(condition: bool, rejection: Code) -> Verdict {
    condition.then_some(()).ok_or(rejection)
}

/// What commands change.
#[derive(Clone, Default)]
pub struct Books {
    pub accounts: BTreeMap<AccountId, (BankId, AccountState)>,
    /// Each open hold with its expiry.
    holds: BTreeMap<(BankId, OperationId), (Hold<'static>, u64)>,
    suspended_banks: BTreeSet<BankId>,
}

#[derive(Default)]
pub struct Model {
    pub books: Books,
    pub parameters: Parameters,
    now: u64,
    sequence: u64,
    writes: BTreeMap<(BankId, OperationId), (Write<'static>, Outcome)>,
    horizons: BTreeMap<BankId, Timestamp>,
}

impl Model {
    pub fn new(parameters: Parameters, tables: &heronfield_ledger::Tables) -> Self {
        let accounts = tables
            .iterate_accounts()
            .map(|entry| (entry.1.account_id, entry))
            .collect();
        Self {
            books: Books {
                accounts,
                ..Books::default()
            },
            parameters,
            ..Self::default()
        }
    }

    pub fn start_block(&mut self, now: Timestamp) {
        self.now = now.0;
        for (key, _) in self
            .books
            .holds
            .clone()
            .into_iter()
            .filter(|(_, hold)| hold.1 <= now.0)
        {
            self.books.release_hold(key).unwrap();
        }
    }

    /// Forgets the writes up to `sequence`, as retention does.
    pub fn expire_writes(&mut self, sequence: u64) {
        for ((bank_id, _), (write, _)) in self
            .writes
            .extract_if(.., |_, entry| entry.1.sequence <= sequence)
        {
            let horizon = self.horizons.entry(bank_id).or_default();
            *horizon = write.created_at.max(*horizon);
        }
    }

    /// Returns the result and the sequence number.
    pub fn execute_operation(
        &mut self,
        bank_id: BankId,
        operation: &Operation<'static>,
    ) -> (Code, u64) {
        let is_too_old = |created_at| {
            self.horizons
                .get(&bank_id)
                .is_some_and(|&horizon| created_at <= horizon)
        };
        let result = match operation {
            Operation::GetAccount(id) => {
                self.books.get_own_account(bank_id, *id).err().unwrap_or(Ok)
            }
            Operation::GetTransfer { id, created_at } => match self.writes.get(&(bank_id, *id)) {
                Some((_, outcome)) => outcome.result,
                None if is_too_old(*created_at) => TooOld,
                None => NotFound,
            },
            Operation::Write(write) => match self.writes.get(&(bank_id, write.id)) {
                Some((first, outcome)) if self.is_retry(bank_id, first, write) => {
                    return (outcome.result, outcome.sequence);
                }
                Some((_, outcome)) => return (IdConflict, outcome.sequence),
                None if is_too_old(write.created_at) => TooOld,
                None => self.execute_write(bank_id, write),
            },
            _ => unreachable!("the workload has no other read"),
        };
        (result, self.sequence)
    }

    fn is_retry(&self, bank_id: BankId, first: &Write<'_>, second: &Write<'_>) -> bool {
        let (Command::Transfer(first), Command::Transfer(second)) =
            (&first.command, &second.command)
        else {
            return first == second;
        };
        let debit = self
            .books
            .accounts
            .get(&first.debit_account)
            .filter(|entry| entry.0 == bank_id);
        let currency = first.currency.or(debit.map(|entry| entry.1.currency));
        (first.debit_account, first.credit_account, first.amount)
            == (second.debit_account, second.credit_account, second.amount)
            && (currency.is_none() || second.currency.is_none() || currency == second.currency)
    }

    fn execute_write(&mut self, bank_id: BankId, write: &Write<'static>) -> Code {
        let mut books = self.books.clone();
        let result = self
            .execute_command(&mut books, bank_id, write)
            .err()
            .unwrap_or(Ok);
        if result == Ok {
            self.books = books;
        }
        if result != Unauthorized {
            self.sequence += 1;
            self.writes.insert(
                (bank_id, write.id),
                (write.clone(), Outcome::new(result, self.sequence)),
            );
        }
        result
    }

    fn execute_command(
        &self,
        books: &mut Books,
        bank_id: BankId,
        write: &Write<'static>,
    ) -> Verdict {
        match write.command {
            Command::Transfer(ref transfer) => {
                books.get_own_account(bank_id, transfer.debit_account)?;
                books.move_money(transfer, true)
            }
            Command::OpenAccount {
                account_id,
                currency,
            } => self.open_account(books, bank_id, account_id, currency),
            Command::SetAccountBlocks {
                account_id,
                is_debit_blocked,
                is_credit_blocked,
            } => {
                let account = books.get_own_account(bank_id, account_id)?;
                (account.is_debit_blocked, account.is_credit_blocked) =
                    (is_debit_blocked, is_credit_blocked);
                require(!account.is_closed, AccountClosed)
            }
            Command::CloseAccount(account_id) => {
                let account = books.get_own_account(bank_id, account_id)?;
                require(
                    !std::mem::replace(&mut account.is_closed, true),
                    AccountClosed,
                )?;
                require(
                    account.balance.0 == 0 && account.held.0 == 0,
                    AccountNotEmpty,
                )
            }
            Command::CreateHold(ref hold) => {
                books.get_own_account(bank_id, hold.transfer.debit_account)?;
                books.clone().move_money(&hold.transfer, true)?;
                require(hold.timeout_us > 0, InvalidTimeout)?;
                let hold_count = books.holds.keys().filter(|key| key.0 == bank_id).count();
                require(
                    hold_count < self.parameters.hold_quota as usize,
                    QuotaExceeded,
                )?;
                books.get_account(hold.transfer.debit_account)?.held.0 += hold.transfer.amount.0;
                books.holds.insert(
                    (bank_id, write.id),
                    (*hold.clone(), self.now + hold.timeout_us),
                );
                Result::Ok(())
            }
            Command::PostHold {
                hold_id, amount, ..
            } => {
                let transfer = books.release_hold((bank_id, hold_id))?.transfer;
                let amount = amount.unwrap_or(transfer.amount);
                require(amount <= transfer.amount, InvalidAmount)?;
                books.move_money(&Transfer { amount, ..transfer }, false)
            }
            Command::VoidHold(hold_id) => books.release_hold((bank_id, hold_id)).map(drop),
            Command::TransferGroup(ref group) => books.execute_group(bank_id, group),
            Command::Govern(ref governance) => books.execute_action(governance.action),
            _ => unreachable!("the workload changes no key"),
        }
    }

    fn open_account(
        &self,
        books: &mut Books,
        bank_id: BankId,
        account_id: AccountId,
        currency: Currency,
    ) -> Verdict {
        require(!books.suspended_banks.contains(&bank_id), BankSuspended)?;
        require(!books.accounts.contains_key(&account_id), AccountExists)?;
        let is_opened = |entry: &&(BankId, AccountState)| {
            entry.0 == bank_id && entry.1.account_id.0 > ACCOUNT_COUNT
        };
        require(
            books.accounts.values().filter(is_opened).count()
                < self.parameters.account_quota as usize,
            QuotaExceeded,
        )?;
        let account = AccountState {
            account_id,
            currency,
            balance: Amount(0),
            credit_limit: Amount(0),
            held: Amount(0),
            is_debit_blocked: false,
            is_credit_blocked: false,
            is_closed: false,
        };
        books.accounts.insert(account_id, (bank_id, account));
        Result::Ok(())
    }
}

impl Books {
    fn get_bank(&self, id: AccountId) -> Verdict<BankId> {
        self.accounts
            .get(&id)
            .map(|entry| entry.0)
            .ok_or(UnknownAccount)
    }

    fn get_account(&mut self, id: AccountId) -> Verdict<&mut AccountState> {
        self.accounts
            .get_mut(&id)
            .map(|entry| &mut entry.1)
            .ok_or(UnknownAccount)
    }

    fn get_own_account(&mut self, bank_id: BankId, id: AccountId) -> Verdict<&mut AccountState> {
        require(self.get_bank(id)? == bank_id, Unauthorized)?;
        self.get_account(id)
    }

    fn move_money(&mut self, transfer: &Transfer<'_>, should_check_funds: bool) -> Verdict {
        let (ids, amount) = (
            [transfer.debit_account, transfer.credit_account],
            transfer.amount.0,
        );
        require(amount > 0, InvalidAmount)?;
        require(ids[0] != ids[1], SameAccount)?;
        let (debit, credit) = (*self.get_account(ids[0])?, *self.get_account(ids[1])?);
        require(
            debit.currency == credit.currency
                && transfer
                    .currency
                    .is_none_or(|currency| currency == debit.currency),
            CurrencyMismatch,
        )?;
        require(!debit.is_closed && !credit.is_closed, AccountClosed)?;
        require(
            !debit.is_debit_blocked && !credit.is_credit_blocked,
            AccountBlocked,
        )?;
        require(
            !ids.iter()
                .any(|id| self.suspended_banks.contains(&self.accounts[id].0)),
            BankSuspended,
        )?;
        require(
            !should_check_funds || debit.balance.0 - debit.held.0 - amount >= -debit.credit_limit.0,
            InsufficientFunds,
        )?;
        self.get_account(ids[0])?.balance.0 -= amount;
        self.get_account(ids[1])?.balance.0 += amount;
        Result::Ok(())
    }

    fn release_hold(&mut self, key: (BankId, OperationId)) -> Verdict<Hold<'static>> {
        let (hold, _) = self.holds.remove(&key).ok_or(UnknownHold)?;
        self.get_account(hold.transfer.debit_account)?.held.0 -= hold.transfer.amount.0;
        Result::Ok(hold)
    }

    fn execute_group(&mut self, bank_id: BankId, group: &Group<'_>) -> Verdict {
        for leg in group.legs.iter() {
            let owner_id = self.get_bank(leg.debit_account)?;
            let has_consent = leg.hold_id.map_or(owner_id == bank_id, |hold_id| {
                let hold = self.holds.get(&(owner_id, hold_id));
                hold.is_some_and(|(hold, _)| hold.group_digest == Some(group.compute_digest()))
            });
            require(has_consent, ConsentMissing)?;
        }
        group.legs.iter().try_for_each(|leg| {
            if let Some(hold_id) = leg.hold_id {
                self.release_hold((self.get_bank(leg.debit_account)?, hold_id))?;
            }
            self.move_money(
                &leg.build_transfer(Reference::default()),
                leg.hold_id.is_none(),
            )
        })
    }

    fn execute_action(&mut self, action: GovernanceAction) -> Verdict {
        use GovernanceAction::{Defund, Fund, SetCreditLimit, SetSuspended};
        let terms = match action {
            Fund(terms) | Defund(terms) | SetCreditLimit(terms) => terms,
            SetSuspended {
                bank_id,
                is_suspended,
            } => {
                self.suspended_banks.remove(&bank_id);
                self.suspended_banks.extend(is_suspended.then_some(bank_id));
                return Result::Ok(());
            }
            _ => unreachable!("the workload has no other action"),
        };
        let (account, amount) = (self.get_account(terms.account_id)?, terms.amount.0);
        require(
            amount > 0 || (amount == 0 && matches!(action, SetCreditLimit(_))),
            InvalidAmount,
        )?;
        require(account.currency == terms.currency, CurrencyMismatch)?;
        require(!account.is_closed, AccountClosed)?;
        match action {
            Fund(_) => account.balance.0 += amount,
            Defund(_) => account.balance.0 -= amount,
            _ => account.credit_limit.0 = amount,
        }
        require(
            !matches!(action, Defund(_)) || account.balance >= account.held,
            InsufficientFunds,
        )
    }
}
