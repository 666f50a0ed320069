//! Every rule accepts the outcome that `docs/ledger.md` gives, and refuses that of a faulty ledger.

use heronfield_model::Model;
use heronfield_protocol::GovernanceAction::*;
use heronfield_protocol::ResultCode::*;
use heronfield_protocol::activity::StatementStart;
use heronfield_protocol::operation::encode_operations;
use heronfield_protocol::*;

const CLUSTER_ID: ClusterId = ClusterId(Digest([9; 32]));
const EUR: Currency = Currency::EUR;
const USD: Currency = Currency::USD;

fn build_key(number: u32) -> SigningKey {
    SigningKey::from_seed([number as u8; 32])
}

fn build_addition(bank_id: u32, key_number: u32) -> Command<'static> {
    Command::AddKey(NewKey::sign_proof(CLUSTER_ID, BankId(bank_id), &build_key(key_number)).into())
}

/// Accounts 1 and 2 hold 100 EUR and accounts 3 and 4 100 USD. Odd ones belong to bank 1.
fn build_account(number: u64) -> AccountState {
    AccountState {
        account_id: AccountId(number),
        currency: if number <= 2 { EUR } else { USD },
        balance: Amount(100),
        credit_limit: Amount(0),
        held: Amount(0),
        is_debit_blocked: false,
        is_credit_blocked: false,
        is_closed: false,
    }
}

fn build_leg(debit: u64, credit: u64, amount: i64) -> GroupLeg {
    GroupLeg {
        debit_account: AccountId(debit),
        credit_account: AccountId(credit),
        amount: Amount(amount),
        currency: build_account(debit).currency,
        hold_id: None,
    }
}

fn build_transfer(debit: u64, credit: u64, amount: i64) -> Command<'static> {
    Command::Transfer(build_leg(debit, credit, amount).build_transfer(Reference::default()))
}

fn build_hold(leg: GroupLeg, group_digest: Option<Digest>) -> Command<'static> {
    let transfer = leg.build_transfer(Reference::default());
    Command::CreateHold(Box::new(Hold {
        transfer,
        timeout_us: 10,
        group_digest,
    }))
}

fn build_group(legs: &[GroupLeg]) -> Group<'static> {
    Group {
        legs: legs.to_vec().try_into().unwrap(),
        reference: Reference::default(),
    }
}

struct Scenario {
    model: Model,
    now: Timestamp,
    sequence: u64,
    /// The id of the next write.
    id: u128,
}

impl Scenario {
    /// Bank N signs with key N. The operators have the keys 0, 100, 101 and 102.
    fn new() -> Self {
        let operator_keys = [0, 100, 101, 102].map(|number| build_key(number).get_public_key());
        let banks = [1, 2].map(|id| GenesisBank::new(BankId(id), build_key(id).get_public_key()));
        let accounts = (1..=4).map(|number| (BankId(2 - number as u32 % 2), build_account(number)));
        let model = Model::new(
            CLUSTER_ID,
            Parameters::default(),
            &operator_keys,
            &banks,
            accounts,
        );
        let mut scenario = Self {
            model,
            now: Timestamp(0),
            sequence: 0,
            id: 1,
        };
        scenario.advance_time(1);
        scenario
    }

    fn advance_time(&mut self, duration_us: u64) {
        self.now.0 += duration_us;
        self.model.start_block(self.now);
    }

    #[track_caller]
    fn check_outcomes(
        &mut self,
        bank_id: u32,
        operation: Operation<'_>,
        correct: Outcome,
        faulty: &[Outcome],
    ) {
        let header = RequestHeader {
            bank_id: BankId(bank_id),
            public_key: build_key(bank_id).get_public_key(),
            session_id: SessionId(1),
            route: Route::BROADCAST,
            nonce: 0,
            expires_at: self.now,
            operation_count: 1,
        };
        let payload = encode_operations(&[operation]);
        for outcome in faulty {
            let verdict =
                self.model
                    .clone()
                    .check_request(&header, &payload, std::slice::from_ref(outcome));
            assert!(verdict.is_err(), "the model accepts {outcome:?}");
        }
        self.model
            .check_request(&header, &payload, &[correct])
            .unwrap();
    }

    /// Requires that the next write has `result`, and that every other result is refused.
    #[track_caller]
    fn check_write(
        &mut self,
        bank_id: u32,
        command: Command<'_>,
        result: ResultCode,
    ) -> OperationId {
        let (id, next_sequence) = (OperationId::from_u128(self.id), self.sequence + 1);
        let others = ResultCode::ALL.iter().filter(|&&other| other != result);
        let faulty = Vec::from_iter(others.map(|&other| Outcome::new(other, next_sequence)));
        self.sequence += u64::from(result.is_recorded());
        self.id += 1;
        let operation = Operation::build_write(id, self.now, command);
        self.check_outcomes(
            bank_id,
            operation,
            Outcome::new(result, self.sequence),
            &faulty,
        );
        id
    }

    #[track_caller]
    fn check_read(&mut self, bank_id: u32, operation: Operation<'_>, details: &[Detail]) {
        let build_outcome = |detail: &Detail| Outcome {
            detail: detail.clone(),
            ..Outcome::new(Ok, self.sequence)
        };
        let outcomes = Vec::from_iter(details.iter().map(build_outcome));
        self.check_outcomes(bank_id, operation, outcomes[0].clone(), &outcomes[1..]);
    }

    /// Requires that account `number` has `balance` and `held`, and not one minor unit more.
    #[track_caller]
    fn check_balance(&mut self, number: u64, balance: i64, held: i64) {
        let details =
            [(balance, held), (balance + 1, held), (balance, held + 1)].map(|(balance, held)| {
                Detail::Account(AccountState {
                    balance: Amount(balance),
                    held: Amount(held),
                    ..build_account(number)
                })
            });
        self.check_read(
            2 - number as u32 % 2,
            Operation::GetAccount(AccountId(number)),
            &details,
        );
    }

    #[track_caller]
    fn check_proposal(&mut self, action: GovernanceAction, signers: &[u32], result: ResultCode) {
        let (id, now) = (OperationId::from_u128(self.id), self.now);
        let proposal = Proposal {
            id,
            created_at: now,
            expires_at: now,
            action,
        };
        let approvals = signers
            .iter()
            .map(|&number| proposal.sign_approval(CLUSTER_ID, &build_key(number)));
        let write = proposal.build_write(Vec::from_iter(approvals).try_into().unwrap());
        self.check_write(0, write.command, result);
    }

    #[track_caller]
    fn check_action(&mut self, action: GovernanceAction, result: ResultCode) {
        self.check_proposal(action, &[0, 100, 101], result);
    }
}

#[test]
fn refuse_wrong_outcomes_of_holds() {
    let mut scenario = Scenario::new();
    let build_posting = |hold_id, amount| Command::PostHold {
        hold_id,
        amount: Some(Amount(amount)),
        reference: Reference::default(),
    };
    let hold_id = scenario.check_write(1, build_hold(build_leg(1, 2, 70), None), Ok);
    scenario.check_write(1, build_transfer(1, 2, 31), InsufficientFunds);
    scenario.check_write(2, Command::VoidHold(hold_id), UnknownHold);
    scenario.check_write(1, build_posting(hold_id, 71), InvalidAmount);
    scenario.check_balance(1, 100, 70);
    scenario.check_write(1, build_posting(hold_id, 50), Ok);
    scenario.check_write(1, build_posting(hold_id, 20), HoldPosted);
    let hold_id = scenario.check_write(1, build_hold(build_leg(1, 2, 5), None), Ok);
    scenario.advance_time(9);
    scenario.check_balance(1, 50, 5);
    scenario.advance_time(1);
    scenario.check_balance(1, 50, 0);
    scenario.check_write(1, build_posting(hold_id, 5), HoldExpired);
}

#[test]
fn refuse_a_partial_group_and_one_without_consent() {
    let mut scenario = Scenario::new();
    let overdraft = build_group(&[build_leg(1, 2, 10), build_leg(3, 4, 101)]);
    scenario.check_write(1, Command::TransferGroup(overdraft), InsufficientFunds);
    scenario.check_balance(2, 100, 0);
    let theft = build_group(&[build_leg(4, 3, 30)]);
    scenario.check_write(1, Command::TransferGroup(theft), ConsentMissing);
    let leg = GroupLeg {
        hold_id: Some(OperationId::from_u128(scenario.id)),
        ..build_leg(4, 3, 30)
    };
    let [agreed, altered] = [20, 1].map(|amount| build_group(&[build_leg(1, 2, amount), leg]));
    scenario.check_write(2, build_hold(leg, Some(agreed.compute_digest())), Ok);
    scenario.check_write(1, Command::TransferGroup(altered), ConsentMissing);
    scenario.check_write(1, Command::TransferGroup(agreed.clone()), Ok);
    scenario.check_write(1, Command::TransferGroup(agreed), ConsentMissing);
    scenario.check_balance(4, 70, 0);
    scenario.check_balance(2, 120, 0);
}

#[test]
fn refuse_wrong_outcomes_of_account_status_and_currencies() {
    let mut scenario = Scenario::new();
    let (account_id, francs) = (AccountId(1), "CHF".parse().unwrap());
    let build_blocks = |is_debit_blocked, is_credit_blocked| Command::SetAccountBlocks {
        account_id,
        is_debit_blocked,
        is_credit_blocked,
    };
    let opening = Command::OpenAccount {
        account_id: AccountId(5),
        currency: francs,
    };
    for (bank_id, command, result) in [
        (2, build_blocks(true, true), Unauthorized),
        (1, build_blocks(true, false), Ok),
        (1, build_transfer(1, 2, 1), AccountBlocked),
        (2, build_transfer(2, 1, 1), Ok),
        (1, build_blocks(false, true), Ok),
        (2, build_transfer(2, 1, 1), AccountBlocked),
        (1, build_transfer(1, 4, 1), CurrencyMismatch),
        (1, Command::CloseAccount(account_id), AccountNotEmpty),
        (1, build_transfer(1, 2, 101), Ok),
        (1, Command::CloseAccount(account_id), Ok),
        (2, build_transfer(2, 1, 1), AccountClosed),
        (
            1,
            Command::OpenAccount {
                account_id,
                currency: EUR,
            },
            AccountExists,
        ),
        (1, opening.clone(), UnknownCurrency),
    ] {
        scenario.check_write(bank_id, command, result);
    }
    scenario.check_action(AddCurrency(francs), Ok);
    scenario.check_write(1, opening, Ok);
    scenario.check_read(
        2,
        Operation::GetPosition(EUR),
        &[200, 100].map(Detail::Position),
    );
}

#[test]
fn refuse_governance_without_a_quorum_or_without_effect() {
    let mut scenario = Scenario::new();
    let bank_id = BankId(1);
    let build_euros = |amount| AccountAmount {
        account_id: AccountId(1),
        amount: Amount(amount),
        currency: EUR,
    };
    for signers in [&[0, 100][..], &[0, 100, 100], &[0, 100, 1]] {
        scenario.check_proposal(Fund(build_euros(50)), signers, NotApproved);
    }
    scenario.check_action(Fund(build_euros(50)), Ok);
    scenario.check_read(
        0,
        Operation::GetPosition(EUR),
        &[-250, -200].map(Detail::Position),
    );
    scenario.check_action(SetCreditLimit(build_euros(10)), Ok);
    scenario.check_action(Defund(build_euros(151)), InsufficientFunds);
    scenario.check_write(1, build_transfer(1, 2, 160), Ok);
    scenario.check_action(
        SetSuspended {
            bank_id,
            is_suspended: true,
        },
        Ok,
    );
    scenario.check_write(2, build_transfer(2, 1, 1), BankSuspended);
    scenario.check_action(
        SetQuotas {
            bank_id: BankId(2),
            account_quota: 2,
            hold_quota: 0,
        },
        Ok,
    );
    scenario.check_write(
        2,
        Command::OpenAccount {
            account_id: AccountId(6),
            currency: EUR,
        },
        QuotaExceeded,
    );

    let entry = DirectoryEntry {
        bank_id,
        bic: "AAAADEFF".parse().ok(),
        settlement_account: Some(AccountId(1)),
    };
    scenario.check_action(SetDirectoryEntry(entry), Ok);
    let rival = DirectoryEntry {
        bank_id: BankId(2),
        ..entry
    };
    scenario.check_action(SetDirectoryEntry(rival), BicInUse);
    let read = Operation::FindBank {
        name: BankName::Bic(entry.bic.unwrap()),
        currency: EUR,
    };
    scenario.check_read(
        2,
        read,
        &[entry, rival].map(|entry| Detail::Bank(Box::new(entry))),
    );
}

#[test]
fn refuse_requests_under_an_ended_key() {
    let mut scenario = Scenario::new();
    let [first_key, second_key] = [1, 2].map(|number| build_key(number).get_public_key());
    let retirement = Command::RetireKey {
        public_key: first_key,
        overlap_us: 5,
    };
    scenario.check_write(1, retirement.clone(), LastKey);
    scenario.check_write(1, build_addition(1, 2), KeyInUse);
    let weak_key = NewKey {
        public_key: PublicKey([0; 32]),
        proof: Signature([0; 64]),
    };
    scenario.check_write(1, Command::AddKey(weak_key.into()), WeakKey);
    scenario.check_write(1, build_addition(2, 7), InvalidProof);
    scenario.check_write(1, build_addition(1, 7), Ok);
    scenario.check_write(1, retirement, Ok);
    scenario.advance_time(4);
    scenario.check_balance(1, 100, 0);
    scenario.advance_time(1);
    scenario.check_action(RevokeKey(second_key), Ok);
    for bank_id in [1, 2] {
        let faulty = Outcome {
            detail: Detail::Position(100),
            ..Outcome::new(Ok, scenario.sequence)
        };
        scenario.check_outcomes(
            bank_id,
            Operation::GetPosition(EUR),
            Outcome::new(Unauthorized, 0),
            &[faulty],
        );
    }
}

#[test]
fn refuse_a_second_execution_of_a_group() {
    let mut scenario = Scenario::new();
    let command = Command::TransferGroup(build_group(&[build_leg(1, 2, 10)]));
    let id = scenario.check_write(1, command.clone(), Ok);
    let retry = Operation::build_write(id, scenario.now, command);
    let faulty = [Outcome::new(Ok, 2), Outcome::new(IdConflict, 1)];
    scenario.check_outcomes(1, retry.clone(), Outcome::new(Ok, 1), &faulty);
    scenario.model.expire_id(BankId(1), id, scenario.now);
    scenario.check_outcomes(1, retry, Outcome::new(TooOld, 1), &faulty);
}

#[test]
fn refuse_the_execution_of_an_answered_repeat() {
    let mut scenario = Scenario::new();
    let (id, first_created_at) = (
        scenario.check_write(1, build_transfer(1, 2, 10), Ok),
        scenario.now,
    );
    scenario.advance_time(1);
    let [repeat, conflict] = [10, 11]
        .map(|amount| Operation::build_write(id, scenario.now, build_transfer(1, 2, amount)));
    let marked = Outcome {
        detail: Detail::Repeat { first_created_at },
        ..Outcome::new(Ok, 1)
    };
    let faulty = [Outcome::new(Ok, 1), Outcome::new(Ok, 2)];
    scenario.check_outcomes(1, repeat.clone(), marked.clone(), &faulty);
    scenario.model.expire_id(BankId(1), id, first_created_at);
    scenario.check_outcomes(1, repeat.clone(), marked, &faulty);
    scenario.check_outcomes(1, conflict, Outcome::new(IdConflict, 1), &faulty);
    scenario.model.expire_id(BankId(1), id, scenario.now);
    scenario.check_outcomes(1, repeat, Outcome::new(TooOld, 1), &faulty);
}

#[test]
fn refuse_a_statement_with_a_wrong_balance_or_a_hidden_entry() {
    let mut scenario = Scenario::new();
    for amount in [1, 2, 4] {
        scenario.check_write(1, build_transfer(1, 2, amount), Ok);
        scenario.advance_time(1);
    }
    let event = Event::Posting(Posting {
        id: OperationId::from_u128(2),
        hold_id: None,
        debit_bank_id: BankId(1),
        credit_bank_id: BankId(2),
        transfer: build_leg(1, 2, 2).build_transfer(Reference::default()),
    });
    let record = Record {
        sequence: 2,
        timestamp: Timestamp(2),
        event,
    }
    .encode_to_vec();
    let statements = [
        (99, 97, 1),
        (100, 97, 1),
        (99, 93, 1),
        (99, 97, 0),
        (99, 97, 2),
    ]
    .map(|(opening, closing, entry_count)| {
        let mut first_page = Page {
            end_index: 2,
            ..Page::build_empty(1)
        };
        (0..entry_count).for_each(|_| first_page.entries.push_record(1, &record));
        let range = HistoryRange {
            start_index: 1,
            end_index: 2,
            record_count: 3,
            timestamp: scenario.now,
            account: None,
        };
        Detail::Statement(Box::new(StatementStart {
            range,
            opening_balance: Amount(opening),
            closing_balance: Amount(closing),
            first_page,
        }))
    });
    let (from, to) = (Some(Timestamp(2)), Some(Timestamp(3)));
    let query = ActivityQuery::OpenStatement {
        account_id: AccountId(1),
        from,
        to,
        max_entry_count: 10,
    };
    scenario.check_read(1, Operation::Query(query), &statements);
}
