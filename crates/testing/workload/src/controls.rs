//! Keys with roles and limits, which sign a bank's other traffic too, the scheme's delegates, and the queue.

use heronfield_protocol::{
    AccountAmount, AccountId, ActivityQuery, Amount, AmountLimit, BankId, BankRestriction, Command,
    Currency, DelegateRole, Delegation, Funding, GovernanceAction, Hold, KeyGrant, ListQuery,
    NewKey, Operation, Permissions, Reference, Role, SigningKey, Timestamp, Transfer,
};

use crate::Random;
use crate::queue::QueueTraffic;
use crate::settlement::{OperatorKeys, Sender, draw_write_id};

/// They start as a supervisor, a controller and a funder.
pub const DELEGATE_IDS: [BankId; 3] = [BankId(9001), BankId(9002), BankId(9003)];

/// The traffic that changes what the keys of one bank may do, and that supervises, restricts and funds that bank.
pub struct ControlTraffic {
    bank_id: BankId,
    /// It and the next account of the bank are in EUR, and the third is in USD.
    first_account_id: u64,
    /// The newest key and role that were proposed for each of [`DELEGATE_IDS`].
    delegates: [(SigningKey, DelegateRole); 3],
    /// The longest validity of a delegation.
    max_validity_us: u64,
    queue: QueueTraffic,
    operator_keys: OperatorKeys,
    /// The bank adds and retires these.
    spare_keys: [SigningKey; 6],
}

impl ControlTraffic {
    /// Creates the traffic of `bank_id`.
    pub fn new(
        bank_id: BankId,
        first_account_id: u64,
        max_validity_us: u64,
        operator_keys: OperatorKeys,
    ) -> Self {
        let limit = AmountLimit {
            amount: Amount(100),
            currency: Currency::EUR,
        };
        let roles = [
            (210, DelegateRole::Supervisor),
            (211, DelegateRole::Controller),
            (212, DelegateRole::Funder(limit)),
        ];
        Self {
            first_account_id,
            delegates: roles.map(|(seed, role)| (SigningKey::from_seed([seed; 32]), role)),
            max_validity_us,
            queue: QueueTraffic::new(bank_id, first_account_id),
            bank_id,
            operator_keys,
            spare_keys: [200, 201, 202, 203, 204, 205]
                .map(|seed| SigningKey::from_seed([seed; 32])),
        }
    }

    /// Draws the bank's first key or a spare one, which may not be valid.
    pub fn draw_bank_sender(&self, random: &mut Random) -> Sender {
        match random.draw_bool(0.5) {
            true => Sender::Bank,
            false => Sender::Key(self.bank_id, random.draw_item(&self.spare_keys).into()),
        }
    }

    /// Returns the newest key of the delegate at `index` of [`DELEGATE_IDS`].
    pub fn get_delegate_key(&self, index: usize) -> &SigningKey {
        &self.delegates[index].0
    }

    /// Draws a request with its sender.
    pub fn draw_request(
        &mut self,
        now: Timestamp,
        random: &mut Random,
    ) -> (Sender, Vec<Operation<'static>>) {
        let (index, (id, created_at)) = (random.draw_index(3), draw_write_id(now, random));
        let mut sender = Sender::Key(DELEGATE_IDS[index], self.delegates[index].0.clone().into());
        let operation = match random.draw_index(14) {
            10.. => return (Sender::Bank, self.queue.draw_operations(now, random)),
            0..3 => return self.draw_key_change(now, random),
            3..6 => {
                let action = self.draw_action(index, now, random);
                let write = self
                    .operator_keys
                    .build_governance((id, created_at), action, 0);
                return (Sender::Operator(0), vec![write]);
            }
            6 | 7 => Operation::build_write(id, created_at, self.draw_command(index, random)),
            _ => self.draw_read(random),
        };
        match random.draw_index(12) {
            0 => sender = Sender::Bank,
            1 => sender = Sender::Operator(0),
            _ => {}
        }
        (sender, vec![operation])
    }

    fn draw_action(
        &mut self,
        index: usize,
        now: Timestamp,
        random: &mut Random,
    ) -> GovernanceAction {
        match random.draw_index(16) {
            0 => GovernanceAction::RevokeKey(self.delegates[index].0.get_public_key()),
            1 | 2 => GovernanceAction::ReleaseHolds(self.draw_bank_id(random)),
            3..9 => GovernanceAction::SetRestriction(self.draw_restriction(0.1, random)),
            kind => {
                let delegate_id = match random.draw_bool(0.05) {
                    true => self.bank_id,
                    false => DELEGATE_IDS[index],
                };
                let (key, role) = &mut self.delegates[index];
                if kind < 12 {
                    *key = SigningKey::from_seed(std::array::from_fn(|_| random.draw_seed() as u8));
                }
                if random.draw_bool(0.1)
                    || role.get_daily_limit().is_some() && random.draw_bool(0.2)
                {
                    let funder = DelegateRole::Funder(draw_limit(random));
                    *role = random.draw_item(&[
                        DelegateRole::Supervisor,
                        DelegateRole::Controller,
                        funder,
                        funder,
                    ]);
                }
                GovernanceAction::Delegate(Delegation {
                    delegate_id,
                    public_key: key.get_public_key(),
                    role: *role,
                    expires_at: Timestamp(now.0 + random.draw_number(0..self.max_validity_us)),
                })
            }
        }
    }

    /// Usually draws a command of the role of the delegate at `index`.
    fn draw_command(&self, index: usize, random: &mut Random) -> Command<'static> {
        let terms = AccountAmount {
            account_id: self.draw_account(random),
            amount: Amount(random.draw_number(0..40) as i64),
            currency: draw_limit(random).currency,
        };
        let reference = Reference::default();
        let kind = match self.delegates[index].1 {
            DelegateRole::Controller if random.draw_bool(0.7) => 0,
            DelegateRole::Funder(_) if random.draw_bool(0.7) => 1 + random.draw_index(2),
            _ => random.draw_index(6),
        };
        match kind {
            0 => Command::Restrict(self.draw_restriction(0.5, random)),
            1 => Command::Fund(Funding { terms, reference }.into()),
            2 => Command::Defund(Funding { terms, reference }.into()),
            3 => Command::Marker,
            4 => Command::OpenAccount {
                account_id: terms.account_id,
                currency: terms.currency,
            },
            _ => Command::CreateHold(Box::new(Hold {
                transfer: Transfer {
                    debit_account: terms.account_id,
                    credit_account: self.draw_account(random),
                    amount: terms.amount,
                    currency: None,
                    reference,
                },
                timeout_us: 1_000_000,
                group_digest: None,
            })),
        }
    }

    fn draw_read(&self, random: &mut Random) -> Operation<'static> {
        let (bank_id, account_id) = (self.draw_bank_id(random), self.draw_account(random));
        let (currency, offset) = (draw_limit(random).currency, random.draw_item(&[0, 0, 1]));
        let positions = ListQuery::Positions { currency, offset };
        let query = random.draw_item(&[
            positions,
            positions,
            ListQuery::Delegates,
            ListQuery::Accounts { offset },
            ListQuery::Holds { after: None },
        ]);
        let (start_index, max_entry_count) =
            (random.draw_number(0..300), random.draw_item(&[0, 5, 1000]));
        Operation::Query(match random.draw_index(10) {
            0 => return Operation::GetAccount(account_id),
            1 => return Operation::GetStatus(bank_id),
            2 => return Operation::GetPosition(currency),
            3 => ActivityQuery::ReadPage {
                account_id: None,
                start_index,
                end_index: u64::MAX,
                max_entry_count,
            },
            4 => ActivityQuery::OpenStatement {
                account_id,
                from: None,
                to: None,
                max_entry_count,
            },
            5 | 6 => ActivityQuery::ListOfBank { bank_id, query },
            _ => ActivityQuery::List(query),
        })
    }

    /// Each direction is named with `probability`.
    fn draw_restriction(&self, probability: f64, random: &mut Random) -> BankRestriction {
        BankRestriction {
            bank_id: self.draw_bank_id(random),
            has_debits: random.draw_bool(probability),
            has_credits: random.draw_bool(probability),
        }
    }

    /// Draws the bank, or an id that is no member's.
    fn draw_bank_id(&self, random: &mut Random) -> BankId {
        match random.draw_bool(0.9) {
            true => self.bank_id,
            false => random.draw_item(&[BankId::OPERATORS, DELEGATE_IDS[0]]),
        }
    }

    fn draw_account(&self, random: &mut Random) -> AccountId {
        AccountId(self.first_account_id + random.draw_item(&[0, 0, 1, 1, 2]))
    }

    fn draw_key_change(
        &self,
        now: Timestamp,
        random: &mut Random,
    ) -> (Sender, Vec<Operation<'static>>) {
        let (key, (mut id, created_at)) = (
            random.draw_item(&self.spare_keys),
            draw_write_id(now, random),
        );
        // A key without `pay` needs a UUIDv7.
        (id.0[6], id.0[8]) = (0x70, 0x80);
        let operation = match random.draw_index(8) {
            0 => Operation::Query(ActivityQuery::List(ListQuery::Keys)),
            1 | 2 => {
                let retirement = Command::RetireKey {
                    public_key: key.get_public_key(),
                    overlap_us: random.draw_number(0..20_000),
                };
                Operation::build_write(id, created_at, retirement)
            }
            _ => {
                let grant = KeyGrant {
                    new_key: NewKey::sign_proof(self.operator_keys.cluster_id, self.bank_id, &key),
                    permissions: Permissions {
                        roles: Role::ALL
                            .into_iter()
                            .filter(|_| random.draw_bool(0.6))
                            .collect(),
                        max_amount: Some(draw_limit(random)).filter(|_| random.draw_bool(0.6)),
                    },
                };
                Operation::build_write(id, created_at, grant.into())
            }
        };
        (self.draw_bank_sender(random), vec![operation])
    }
}

fn draw_limit(random: &mut Random) -> AmountLimit {
    AmountLimit {
        amount: Amount(random.draw_number(0..12) as i64 * 10),
        currency: random.draw_item(&[Currency::EUR, Currency::EUR, Currency::USD]),
    }
}
