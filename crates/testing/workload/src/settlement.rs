//! Random operations of one bank, of its partner in groups, and of the operators.

use std::time::Duration;

use heronfield_protocol::operation::compute_approval_quorum;
use heronfield_protocol::{
    AccountAmount, AccountId, ActivityQuery, Amount, BankId, BankName, Bic, ClusterId, Command,
    Currency, DirectoryEntry, Event, GovernanceAction, Group, GroupLeg, Hold, NewKey, Operation,
    OperationId, PaymentEnd, Proposal, Reference, ReleaseReason, ResultCode, SigningKey, Timestamp,
    Transfer,
};

use crate::Random;

/// No drawn hold lasts longer.
pub const HOLD_TIMEOUT_LIMIT_US: u64 = 3_000_000;
const FIRST_NEW_ACCOUNT_ID: u64 = 1 << 40;
/// The last has no issuance account until the operators add it.
const CURRENCIES: [&str; 3] = ["EUR", "USD", "CHF"];
const BICS: [&str; 3] = ["AAAADEFF", "AAAADEFF001", "BBBBFRPP"];
const PROPOSAL_LIFETIME: Duration = Duration::from_secs(30);

/// The private keys of all operators.
#[derive(Clone)]
pub struct OperatorKeys {
    /// The cluster for which approvals are signed.
    pub cluster_id: ClusterId,
    /// The operator keys in replica order.
    pub keys: Vec<SigningKey>,
}

impl OperatorKeys {
    /// Builds the write that enacts `action`, with `missing_count` approvals fewer than a quorum.
    pub fn build_governance(
        &self,
        (id, created_at): (OperationId, Timestamp),
        action: GovernanceAction,
        missing_count: usize,
    ) -> Operation<'static> {
        let proposal = Proposal {
            id,
            created_at,
            expires_at: created_at.saturating_add(PROPOSAL_LIFETIME),
            action,
        };
        let signers = &self.keys[..compute_approval_quorum(self.keys.len()) - missing_count];
        let approvals = signers
            .iter()
            .map(|key| proposal.sign_approval(self.cluster_id, key));
        let approvals = Vec::from_iter(approvals).try_into();
        Operation::Write(proposal.build_write(approvals.expect("a quorum fits into the list")))
    }
}

/// Who signs a request.
pub enum Sender {
    /// The bank whose traffic is drawn.
    Bank,
    /// Its counterparty.
    Partner,
    /// The operator with this index.
    Operator(usize),
    /// A delegate, or another key than the first of a bank.
    Key(BankId, Box<SigningKey>),
}

/// The bank and its partner each start with three consecutive accounts: EUR, EUR and USD.
pub struct SettlementTraffic {
    bank_id: BankId,
    first_account_id: u64,
    partner_account_id: u64,
    /// The first of the twelve ids under which the bank opens accounts.
    first_new_account_id: u64,
    /// The earliest time in a query.
    start_time: Timestamp,
    operator_keys: OperatorKeys,
    /// The last group to which the partner has consented.
    consented_group: Option<Group<'static>>,
    write_ids: Vec<(OperationId, Timestamp)>,
    hold_ids: Vec<OperationId>,
}

impl SettlementTraffic {
    /// Creates the traffic of `bank_id`, whose accounts start at `first_account_id`.
    pub fn new(
        bank_id: BankId,
        first_account_id: u64,
        partner_account_id: u64,
        start_time: Timestamp,
        operator_keys: OperatorKeys,
    ) -> Self {
        Self {
            bank_id,
            first_account_id,
            partner_account_id,
            first_new_account_id: FIRST_NEW_ACCOUNT_ID,
            start_time,
            operator_keys,
            consented_group: None,
            write_ids: Vec::new(),
            hold_ids: vec![OperationId::from_u128(0)],
        }
    }

    /// Shifts the new account ids by `offset`, so that accounts keep being opened and closed.
    pub fn set_new_account_offset(&mut self, offset: u64) {
        self.first_new_account_id = FIRST_NEW_ACCOUNT_ID + offset;
    }

    /// Draws a request of this bank, or one of its partner or the operators that concerns it.
    pub fn draw_request(
        &mut self,
        now: Timestamp,
        random: &mut Random,
    ) -> (Sender, Vec<Operation<'static>>) {
        match random.draw_index(9) {
            0 => {
                let sender = Sender::Operator(random.draw_index(self.operator_keys.keys.len()));
                let read = Operation::GetPosition(draw_currency(random));
                (sender, vec![self.draw_governance(now, random), read])
            }
            1 => (
                Sender::Bank,
                vec![Operation::Query(self.draw_query(now, random))],
            ),
            2 => (Sender::Partner, vec![self.draw_consent(now, random)]),
            _ => {
                let operations =
                    (0..=random.draw_index(5)).map(|_| self.draw_operation(now, random));
                (Sender::Bank, operations.collect())
            }
        }
    }

    fn draw_operation(&mut self, now: Timestamp, random: &mut Random) -> Operation<'static> {
        let has_written = !self.write_ids.is_empty();
        match random.draw_index(14) {
            0 => Operation::GetAccount(self.draw_account(random)),
            1 => Operation::GetHold(self.draw_hold_id(random)),
            2 => Operation::GetPosition(draw_currency(random)),
            4 => {
                let names = [
                    BankName::Id(self.draw_bank_id(random)),
                    BankName::Bic(draw_bic(random)),
                ];
                Operation::FindBank {
                    name: random.draw_item(&names),
                    currency: draw_currency(random),
                }
            }
            5 if has_written => {
                let ids = [
                    random.draw_item(&self.write_ids).0,
                    OperationId::from_u128(0),
                ];
                Operation::RequireWrite {
                    id: random.draw_item(&ids),
                    dependent_count: random.draw_number(0..4) as u32,
                }
            }
            3 if has_written => {
                let (id, created_at) = random.draw_item(&self.write_ids);
                Operation::GetTransfer { id, created_at }
            }
            _ => {
                let (id, created_at) = match has_written && random.draw_bool(0.1) {
                    true => random.draw_item(&self.write_ids),
                    false => draw_write_id(now, random),
                };
                self.write_ids.push((id, created_at));
                Operation::build_write(id, created_at, self.draw_command(id, random))
            }
        }
    }

    fn draw_command(&mut self, id: OperationId, random: &mut Random) -> Command<'static> {
        let account_id = self.draw_account(random);
        match random.draw_index(17) {
            0 | 1 => Command::OpenAccount {
                account_id,
                currency: draw_currency(random),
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
                    timeout_us: random.draw_number(1..HOLD_TIMEOUT_LIMIT_US),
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
            14 if account_id.0.is_multiple_of(2) => Command::CancelId,
            14 => Command::Marker,
            10 => {
                // A quarter of the proofs are for another bank.
                let bank_id = BankId(self.bank_id.0 + u32::from(account_id.0.is_multiple_of(4)));
                let (cluster_id, key) = (self.operator_keys.cluster_id, draw_signing_key(random));
                Command::AddKey(NewKey::sign_proof(cluster_id, bank_id, &key).into())
            }
            11 => Command::RetireKey {
                public_key: draw_spare_key(random),
                overlap_us: random.draw_number(0..1_000_000),
            },
            12 | 13 => Command::TransferGroup(
                self.consented_group
                    .clone()
                    .unwrap_or_else(|| self.draw_group(random)),
            ),
            _ => Command::Transfer(self.draw_transfer(random)),
        }
    }

    /// Draws the partner's hold for an exchange of its dollars for this bank's euros.
    fn draw_consent(&mut self, now: Timestamp, random: &mut Random) -> Operation<'static> {
        let (id, created_at) = draw_write_id(now, random);
        let (own_id, partner_id) = (self.first_account_id, self.partner_account_id);
        let terms = [
            (own_id, partner_id, Currency::EUR, None),
            (partner_id + 2, own_id + 2, Currency::USD, Some(id)),
        ];
        let legs = terms.map(|(debit_id, credit_id, currency, hold_id)| GroupLeg {
            debit_account: AccountId(debit_id),
            credit_account: AccountId(credit_id),
            amount: Amount(random.draw_number(1..30) as i64),
            currency,
            hold_id,
        });
        let group = self.consented_group.insert(build_group(legs));
        let hold = Hold {
            transfer: legs[1].build_transfer(Reference::default()),
            timeout_us: random.draw_number(1..HOLD_TIMEOUT_LIMIT_US),
            group_digest: Some(group.compute_digest()).filter(|_| random.draw_bool(0.9)),
        };
        Operation::build_write(id, created_at, Command::CreateHold(Box::new(hold)))
    }

    fn draw_governance(&self, now: Timestamp, random: &mut Random) -> Operation<'static> {
        self.operator_keys.build_governance(
            draw_write_id(now, random),
            self.draw_governance_action(random),
            usize::from(random.draw_bool(0.1)),
        )
    }

    fn draw_governance_action(&self, random: &mut Random) -> GovernanceAction {
        let bank_id = self.bank_id;
        let amount = AccountAmount {
            account_id: self.draw_account(random),
            amount: Amount(random.draw_number(1..500) as i64),
            currency: draw_currency(random),
        };
        match random.draw_index(11) {
            0 => GovernanceAction::AdmitBank {
                bank_id: self.draw_bank_id(random),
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
            6 => GovernanceAction::Defund(amount),
            7 => GovernanceAction::AddCurrency(draw_currency(random)),
            8 => GovernanceAction::ReplaceKeys {
                bank_id: draw_new_bank_id(random),
                public_key: draw_spare_key(random),
            },
            _ => GovernanceAction::SetDirectoryEntry(DirectoryEntry {
                bank_id: self.draw_bank_id(random),
                bic: Some(draw_bic(random)).filter(|_| random.draw_bool(0.8)),
                settlement_account: Some(amount.account_id).filter(|_| random.draw_bool(0.5)),
            }),
        }
    }

    fn draw_query(&self, now: Timestamp, random: &mut Random) -> ActivityQuery {
        let account_id = Some(self.draw_account(random)).filter(|_| random.draw_bool(0.5));
        let elapsed = Duration::from_micros(now.0.saturating_sub(self.start_time.0));
        let [from, to] = [(); 2].map(|()| {
            Some(
                self.start_time
                    .saturating_add(random.draw_duration(elapsed)),
            )
            .filter(|_| random.draw_bool(0.6))
        });
        let max_entry_count = random.draw_item(&[0, 5, 1_000]);
        match (random.draw_bool(0.5), account_id) {
            (true, Some(account_id)) => {
                return ActivityQuery::OpenStatement {
                    account_id,
                    from,
                    to,
                    max_entry_count,
                };
            }
            (true, None) => {
                return ActivityQuery::FindRange {
                    account_id,
                    from,
                    to,
                };
            }
            (false, _) => {}
        }
        let index_limit = random.draw_item(&[20, 300, 3_000]);
        let start_index = random.draw_number(0..index_limit);
        if account_id.is_none() && start_index.is_multiple_of(2) {
            return ActivityQuery::ReadWrites {
                start_index,
                end_index: u64::MAX,
                max_entry_count,
            };
        }
        ActivityQuery::ReadPage {
            account_id,
            start_index,
            end_index: u64::MAX,
            max_entry_count,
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
        build_group(legs)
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
            true => AccountId(self.first_account_id + random.draw_item(&[0, 0, 1, 1, 2])),
            false => AccountId(self.first_new_account_id + random.draw_number(0..12)),
        }
    }

    fn draw_bank_id(&self, random: &mut Random) -> BankId {
        let bank_ids = [self.bank_id, BankId(1), draw_new_bank_id(random)];
        random.draw_item(&bank_ids)
    }

    fn draw_hold_id(&self, random: &mut Random) -> OperationId {
        random.draw_item(&self.hold_ids[self.hold_ids.len().saturating_sub(6)..])
    }
}

pub(crate) fn draw_write_id(now: Timestamp, random: &mut Random) -> (OperationId, Timestamp) {
    (OperationId::from_u128(random.draw_id(now)), now)
}

/// Draws one of a few keys that sign no request.
fn draw_spare_key(random: &mut Random) -> heronfield_protocol::PublicKey {
    draw_signing_key(random).get_public_key()
}

fn draw_signing_key(random: &mut Random) -> SigningKey {
    SigningKey::from_seed([random.draw_number(0..8) as u8; 32])
}

fn draw_new_bank_id(random: &mut Random) -> BankId {
    BankId(random.draw_number(100..103) as u32)
}

fn draw_currency(random: &mut Random) -> Currency {
    let index = random.draw_item(&[0, 0, 0, 1, 2]);
    CURRENCIES[index].parse().expect("the code is in ISO 4217")
}

fn draw_bic(random: &mut Random) -> Bic {
    random.draw_item(&BICS).parse().expect("the code is valid")
}

fn build_group(legs: impl IntoIterator<Item = GroupLeg>) -> Group<'static> {
    Group {
        legs: Vec::from_iter(legs).try_into().expect("three legs fit"),
        reference: Reference::default(),
    }
}

/// Names the events that need several preceding operations to succeed, as a measure of coverage.
pub fn classify_event(event: &Event<'_>) -> Option<&'static str> {
    match event {
        Event::HoldReleased {
            reason: ReleaseReason::Expired,
            ..
        } => Some("hold_expired"),
        Event::PaymentEnded(ended) => Some(match ended.end {
            PaymentEnd::Settled => "offer_settled",
            PaymentEnd::Refused(_) => "offer_refused",
            PaymentEnd::Rejected(_) => "offer_rejected",
            PaymentEnd::Expired => "offer_expired",
            PaymentEnd::Cancelled => "queued_transfer_cancelled",
        }),
        Event::RestrictionLapsed(_) => Some("restriction_lapsed"),
        Event::QueueOffset => Some("queue_offset"),
        Event::Repeat(_) => Some("repeat_recorded"),
        Event::Write(write) if write.result == ResultCode::Ok => match &write.command {
            Command::TransferGroup(group) if group.legs.iter().any(|leg| leg.hold_id.is_some()) => {
                Some("consented_group")
            }
            Command::PostHold { .. } => Some("hold_posted"),
            Command::VoidHold(_) => Some("hold_voided"),
            Command::CloseAccount(_) => Some("account_closure"),
            Command::ReturnPayment(_) => Some("payment_returned"),
            Command::Govern(_) => Some("proposal_enacted"),
            Command::Restrict(_) => Some("delegated_restriction"),
            Command::Fund(_) | Command::Defund(_) => Some("delegated_funding"),
            _ => None,
        },
        _ => None,
    }
}
