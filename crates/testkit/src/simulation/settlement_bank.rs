//! Traffic beyond plain transfers: accounts, holds, groups, keys, governance and history queries.
//!
//! The checker's model does not cover these, and this bank ignores its replies. They are checked by
//! agreement instead: replicas that have restarted or transferred their state must send the same
//! replies and compute the same checkpoints as those that have not.

use std::time::Duration;

use heronfield_protocol::activity::ActivityQuery;
use heronfield_protocol::operation::{
    AccountAmount, GovernanceAction, Group, GroupLeg, Hold, Proposal, encode_operations,
};
use heronfield_protocol::{
    AccountId, Amount, BankId, Command, Currency, Operation, OperationId, Reference, Request,
    RequestHeader, Route, SigningKey, Timestamp, Transfer,
};

use super::bank::{SESSION_ID, draw_id, get_bank_id, read_bank_clocks};
use super::cluster_keys::ClusterKeys;
use super::random::Random;
use super::settings::Settings;
use crate::check::{Call, CallOperation};

/// The ids of the accounts that this bank opens start here.
const FIRST_NEW_ACCOUNT_ID: u64 = 1 << 40;
const REQUEST_LIFETIME: Duration = Duration::from_secs(30);

pub struct SettlementBank {
    bank_id: BankId,
    key: SigningKey,
    first_account_id: u64,
    write_ids: Vec<(OperationId, Timestamp)>,
    hold_ids: Vec<OperationId>,
    /// One unanswered call for each write, which explains its position in the total order.
    pub calls: Vec<Call>,
}

impl SettlementBank {
    pub fn new(settings: &Settings, keys: &ClusterKeys) -> Self {
        let bank_index = settings.bank_count + 1;
        Self {
            bank_id: get_bank_id(bank_index),
            key: keys.bank_keys[bank_index].clone(),
            first_account_id: settings.get_account_id(bank_index, 0),
            write_ids: Vec::new(),
            hold_ids: vec![OperationId::from_u128(0)],
            calls: Vec::new(),
        }
    }

    /// Draws a request of this bank, or one of the operators that concerns it.
    pub fn draw_request(
        &mut self,
        keys: &ClusterKeys,
        now: Duration,
        random: &mut Random,
    ) -> Request {
        let (mut bank_id, mut key) = (self.bank_id, self.key.clone());
        let operations = match random.draw_index(8) {
            0 => {
                (bank_id, key) = (BankId::OPERATORS, random.draw_item(&keys.operator_keys));
                vec![self.draw_governance(keys, now, random)]
            }
            1 => vec![Operation::Query(self.draw_query(now, random))],
            _ => (0..=random.draw_index(5))
                .map(|_| self.draw_operation(now, random))
                .collect(),
        };
        let header = RequestHeader {
            bank_id,
            public_key: key.get_public_key(),
            session_id: SESSION_ID,
            route: Route::BROADCAST,
            nonce: random.draw_seed(),
            expires_at: read_bank_clocks(now).wall.saturating_add(REQUEST_LIFETIME),
            operation_count: operations.len() as u16,
        };
        let cluster_id = keys.committee.get_cluster_id();
        Request::sign(header, &encode_operations(&operations), cluster_id, &key)
            .expect("the request is well formed")
    }

    fn draw_operation(&mut self, now: Duration, random: &mut Random) -> Operation<'static> {
        let has_written = !self.write_ids.is_empty();
        match random.draw_index(12) {
            0 => Operation::GetAccount(self.draw_account(random)),
            1 => Operation::GetHold(self.draw_hold_id(random)),
            2 => Operation::GetPosition(Currency::EUR),
            3 if has_written => {
                let (id, created_at) = random.draw_item(&self.write_ids);
                Operation::GetTransfer { id, created_at }
            }
            _ => {
                let (id, created_at) = match has_written && random.draw_bool(0.1) {
                    true => random.draw_item(&self.write_ids),
                    false => self.create_write_id(now, random),
                };
                self.write_ids.push((id, created_at));
                Operation::build_write(id, created_at, self.draw_command(id, random))
            }
        }
    }

    fn draw_command(&mut self, id: OperationId, random: &mut Random) -> Command<'static> {
        let account_id = self.draw_account(random);
        match random.draw_index(14) {
            0 | 1 => Command::OpenAccount {
                account_id,
                currency: Currency::EUR,
            },
            2 => Command::SetAccountBlocks {
                account_id,
                is_debit_blocked: random.draw_bool(0.2),
                is_credit_blocked: random.draw_bool(0.2),
            },
            3 => Command::CloseAccount(account_id),
            4..=6 => {
                self.hold_ids.push(id);
                Command::CreateHold(Box::new(Hold {
                    transfer: self.draw_transfer(random),
                    timeout_us: random.draw_number(1..3_000_000),
                    group_digest: None,
                }))
            }
            7 => Command::PostHold {
                hold_id: self.draw_hold_id(random),
                amount: random.draw_item(&[None, Some(Amount(1))]),
                reference: Reference::default(),
            },
            8 => Command::VoidHold(self.draw_hold_id(random)),
            9 => Command::TransferGroup(self.draw_group(random)),
            10 => Command::AddKey(draw_spare_key(random)),
            11 => Command::RetireKey {
                public_key: draw_spare_key(random),
                overlap_us: random.draw_number(0..1_000_000),
            },
            _ => Command::Transfer(self.draw_transfer(random)),
        }
    }

    fn draw_governance(
        &mut self,
        keys: &ClusterKeys,
        now: Duration,
        random: &mut Random,
    ) -> Operation<'static> {
        let (id, created_at) = self.create_write_id(now, random);
        let proposal = Proposal {
            id,
            created_at,
            expires_at: created_at.saturating_add(REQUEST_LIFETIME),
            action: self.draw_governance_action(random),
        };
        let signers = keys
            .operator_keys
            .iter()
            .take(keys.committee.get_quorum_size());
        let approvals =
            signers.map(|key| proposal.sign_approval(keys.committee.get_cluster_id(), key));
        let approvals = Vec::from_iter(approvals).try_into();
        Operation::Write(proposal.build_write(approvals.expect("a quorum fits into the list")))
    }

    fn draw_governance_action(&self, random: &mut Random) -> GovernanceAction {
        let bank_id = self.bank_id;
        let amount = AccountAmount {
            account_id: self.draw_account(random),
            amount: Amount(random.draw_number(1..500) as i64),
            currency: Currency::EUR,
        };
        match random.draw_index(7) {
            0 => GovernanceAction::AdmitBank {
                bank_id: BankId(random.draw_number(100..110) as u32),
                public_key: draw_spare_key(random),
            },
            1 => GovernanceAction::SetSuspended {
                bank_id,
                is_suspended: random.draw_bool(0.1),
            },
            2 => GovernanceAction::SetQuotas {
                bank_id,
                account_quota: random.draw_number(0..2_000) as u32,
                hold_quota: random.draw_number(0..40) as u32,
            },
            3 => GovernanceAction::RevokeKey(draw_spare_key(random)),
            4 => GovernanceAction::SetCreditLimit(amount),
            5 => GovernanceAction::Fund(amount),
            _ => GovernanceAction::Defund(amount),
        }
    }

    fn draw_query(&self, now: Duration, random: &mut Random) -> ActivityQuery {
        let account_id = Some(self.draw_account(random)).filter(|_| random.draw_bool(0.5));
        if random.draw_bool(0.3) {
            let from = read_bank_clocks(random.draw_duration(now)).wall;
            return ActivityQuery::FindRange {
                account_id,
                from: random.draw_item(&[None, Some(from)]),
                to: None,
            };
        }
        let index_limit = random.draw_item(&[20, 300, 3_000]);
        ActivityQuery::ReadPage {
            account_id,
            start_index: random.draw_number(0..index_limit),
            end_index: u64::MAX,
            max_entry_count: random.draw_item(&[0, 5, 1_000]),
        }
    }

    fn draw_group(&self, random: &mut Random) -> Group<'static> {
        let legs = (0..=random.draw_index(3)).map(|_| {
            let transfer = self.draw_transfer(random);
            GroupLeg {
                debit_account: transfer.debit_account,
                credit_account: transfer.credit_account,
                amount: transfer.amount,
                currency: Currency::EUR,
                hold_id: None,
            }
        });
        Group {
            legs: Vec::from_iter(legs).try_into().expect("three legs fit"),
            reference: Reference::default(),
        }
    }

    fn draw_transfer(&self, random: &mut Random) -> Transfer<'static> {
        Transfer {
            debit_account: self.draw_account(random),
            credit_account: self.draw_account(random),
            amount: Amount(random.draw_number(1..100) as i64),
            currency: None,
            reference: Reference::default(),
        }
    }

    fn draw_account(&self, random: &mut Random) -> AccountId {
        match random.draw_bool(0.7) {
            true => AccountId(self.first_account_id + random.draw_number(0..2)),
            false => AccountId(FIRST_NEW_ACCOUNT_ID + random.draw_number(0..12)),
        }
    }

    fn draw_hold_id(&self, random: &mut Random) -> OperationId {
        random.draw_item(&self.hold_ids[self.hold_ids.len().saturating_sub(6)..])
    }

    fn create_write_id(&mut self, now: Duration, random: &mut Random) -> (OperationId, Timestamp) {
        let id = draw_id(now, random);
        self.calls.push(Call {
            invoke_us: now.as_micros() as u64,
            bank_id: self.bank_id.0,
            operation: CallOperation::Transfer {
                id,
                debit_account: self.first_account_id,
                credit_account: self.first_account_id + 1,
                amount: 1,
            },
            answer: None,
        });
        (OperationId::from_u128(id), read_bank_clocks(now).wall)
    }
}

/// Draws one of a few keys that sign no request.
fn draw_spare_key(random: &mut Random) -> heronfield_protocol::PublicKey {
    SigningKey::from_seed([random.draw_number(0..8) as u8; 32]).get_public_key()
}
