//! Random blocks over a few accounts, so that every rule and every kind of retry comes up often.

use heronfield_protocol::*;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom as _;
use rand::{RngExt as _, SeedableRng as _};

use crate::harness::*;

pub struct Workload {
    pub random: StdRng,
    now: Timestamp,
    record_count: u64,
    /// Every write so far, by bank.
    writes: [Vec<Write<'static>>; BANK_COUNT as usize + 1],
    hold_ids: [Vec<OperationId>; BANK_COUNT as usize + 1],
    /// Groups for which a consent has been sent.
    groups: Vec<Group<'static>>,
}

impl Workload {
    pub fn new(seed: u64) -> Self {
        Self {
            random: StdRng::seed_from_u64(seed),
            now: START_TIME,
            record_count: 0,
            writes: Default::default(),
            hold_ids: Default::default(),
            groups: Vec::new(),
        }
    }

    pub fn generate_block(&mut self, ledger: &TestLedger) -> Vec<TestRequest> {
        self.now = ledger.now;
        self.record_count = ledger.follower.get_record_count();
        let mut requests = Vec::new();
        for _ in 0..self.random.random_range(0..6) {
            let bank_id = self.random.random_range(1..=BANK_COUNT);
            let operations: Vec<_> = (0..self.random.random_range(1..15))
                .map(|_| self.generate_operation(bank_id))
                .collect();
            requests.push(ledger.build_request(bank_id, &operations));
        }
        if self.random.random_ratio(1, 6) {
            let write = approve_proposal(&self.generate_proposal());
            requests.push(ledger.build_request(0, &[Operation::Write(write)]));
        }
        requests
    }

    fn generate_operation(&mut self, bank_id: u32) -> Operation<'static> {
        let earlier_write = self.writes[bank_id as usize]
            .choose(&mut self.random)
            .cloned();
        match (self.random.random_range(0..22), earlier_write) {
            (0, _) => Operation::GetAccount(self.choose_account(bank_id)),
            (1, Some(write)) => build_lookup(&write),
            (2..=3, Some(write)) => Operation::Write(write),
            (4, Some(write)) => Operation::Write(Write {
                command: Command::Transfer(self.generate_transfer(bank_id)),
                ..write
            }),
            (5..=6, Some(write)) => {
                let write = self.generate_repeat(bank_id, write);
                self.writes[bank_id as usize].push(write.clone());
                Operation::Write(write)
            }
            (7, _) if self.random.random_ratio(1, 3) => Operation::RequireIndex {
                end_index: self.random.random_range(0..=self.record_count + 20),
                dependent_count: self.random.random_range(0..4),
            },
            _ => {
                let id = OperationId(self.random.random());
                let created_at =
                    Timestamp(self.now.0 - 20_000 + self.random.random_range(0..25_000));
                let write = Write {
                    id,
                    created_at,
                    terms_digest: self.choose_digest(),
                    details: None,
                    command: self.generate_command(bank_id, id),
                };
                self.writes[bank_id as usize].push(write.clone());
                Operation::Write(write)
            }
        }
    }

    /// Returns a recent write, or else `fallback`, with another date and sometimes other terms.
    fn generate_repeat(&mut self, bank_id: u32, fallback: Write<'static>) -> Write<'static> {
        let mut recent_writes = self.writes[bank_id as usize].iter().rev();
        let mut write = recent_writes
            .nth(self.random.random_range(0..20))
            .cloned()
            .unwrap_or(fallback);
        write.created_at = match self.random.random_range(0..10) {
            0 => Timestamp(self.now.0 + 2_000_000),
            _ => Timestamp(self.now.0 - self.random.random_range(0..25_000)),
        };
        match (self.random.random_range(0..6), &mut write.command) {
            (0, _) => write.terms_digest = self.choose_digest(),
            (1, Command::Transfer(transfer)) => transfer.reference = Reference::default(),
            (1, Command::CreateHold(hold)) => hold.timeout_us += 1,
            (2, command) => *command = Command::CancelId,
            _ => {}
        }
        write
    }

    fn choose_digest(&mut self) -> Option<TermsDigest> {
        let field = ["a", "b"].get(self.random.random_range(0..20))?;
        let digest = TermsDigest::hash_fields(&[field]);
        Some(
            match vec![[1; 4]; self.random.random_range(0..3)].try_into() {
                Ok(fingerprints) => digest.with_fingerprints(fingerprints),
                Err(_) => digest,
            },
        )
    }

    fn generate_command(&mut self, bank_id: u32, id: OperationId) -> Command<'static> {
        let account_id = self.choose_account(bank_id);
        let hold_id = self.hold_ids[bank_id as usize]
            .iter()
            .rev()
            .nth(self.random.random_range(0..3));
        let hold_id = hold_id.copied().unwrap_or_default();
        match self.random.random_range(0..100) {
            0..2 => Command::OpenAccount {
                account_id,
                currency: self.choose_currency(),
            },
            2..6 => Command::SetAccountBlocks {
                account_id,
                is_debit_blocked: self.random.random_ratio(1, 12),
                is_credit_blocked: self.random.random_ratio(1, 12),
            },
            6..8 => Command::CloseAccount(account_id),
            8..22 => self.generate_hold(bank_id, id),
            22..30 => Command::PostHold {
                hold_id,
                amount: self.random.random_bool(0.5).then(|| self.choose_amount()),
                reference: Reference::default(),
            },
            30..33 => Command::VoidHold(hold_id),
            33..38 if !self.groups.is_empty() => Command::TransferGroup(
                self.groups[self
                    .groups
                    .len()
                    .saturating_sub(self.random.random_range(1..4))]
                .clone(),
            ),
            38..42 => {
                let legs: Vec<_> = (0..self.random.random_range(1..4))
                    .map(|_| self.generate_leg(bank_id))
                    .collect();
                Command::TransferGroup(Group {
                    legs: legs.try_into().unwrap(),
                    reference: Reference::default(),
                })
            }
            42..45 => Command::Tombstone,
            _ => Command::Transfer(self.generate_transfer(bank_id)),
        }
    }

    fn generate_hold(&mut self, bank_id: u32, id: OperationId) -> Command<'static> {
        self.hold_ids[bank_id as usize].push(id);
        let leg = GroupLeg {
            hold_id: Some(id),
            ..self.generate_leg(bank_id)
        };
        let legs = vec![self.generate_leg(bank_id % BANK_COUNT + 1), leg];
        let group = Group {
            legs: legs.try_into().unwrap(),
            reference: Reference::default(),
        };
        let group_digest = self.random.random_bool(0.6).then(|| group.compute_digest());
        self.groups.push(group);
        let timeout_us = self.random.random_range(0..20) * 1000;
        Command::CreateHold(Box::new(Hold {
            transfer: leg.build_transfer(Reference::default()),
            timeout_us,
            group_digest,
        }))
    }

    fn generate_transfer(&mut self, bank_id: u32) -> Transfer<'static> {
        let reference = Reference::new("é".repeat(self.random.random_range(0..50))).unwrap();
        let transfer = self.generate_leg(bank_id).build_transfer(reference);
        Transfer {
            currency: transfer.currency.filter(|_| self.random.random_bool(0.5)),
            ..transfer
        }
    }

    fn generate_leg(&mut self, bank_id: u32) -> GroupLeg {
        let credit_bank_id = self.random.random_range(1..=BANK_COUNT);
        GroupLeg {
            debit_account: self.choose_account(bank_id),
            credit_account: self.choose_account(credit_bank_id),
            amount: self.choose_amount(),
            currency: self.choose_currency(),
            hold_id: None,
        }
    }

    fn generate_proposal(&mut self) -> Proposal {
        let bank_id = self.random.random_range(1..=BANK_COUNT);
        let terms = AccountAmount {
            account_id: self.choose_account(bank_id),
            amount: self.choose_amount(),
            currency: self.choose_currency(),
        };
        let action = match self.random.random_range(0..5) {
            0 => GovernanceAction::Fund(terms),
            1 => GovernanceAction::Defund(terms),
            2 => GovernanceAction::SetCreditLimit(terms),
            _ => GovernanceAction::SetSuspended {
                bank_id: BankId(bank_id),
                is_suspended: self.random.random_ratio(1, 15),
            },
        };
        Proposal {
            id: OperationId(self.random.random()),
            created_at: self.now,
            expires_at: self.now,
            action,
        }
    }

    /// Usually one of the bank's accounts in EUR; otherwise any, including some that do not exist.
    fn choose_account(&mut self, bank_id: u32) -> AccountId {
        AccountId(match self.random.random_range(0..10) {
            0 => self.random.random_range(1..ACCOUNT_COUNT + 9),
            _ => u64::from(bank_id + BANK_COUNT * self.random.random_range(0..3)),
        })
    }

    fn choose_amount(&mut self) -> Amount {
        Amount(self.random.random_range(-10..500))
    }

    fn choose_currency(&mut self) -> Currency {
        if self.random.random_ratio(1, 20) {
            Currency::USD
        } else {
            Currency::EUR
        }
    }
}
