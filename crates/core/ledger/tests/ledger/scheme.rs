//! Delegates, restrictions, fundings and the release of holds.

use heronfield_protocol::GovernanceAction::{Delegate, ReleaseHolds, RevokeKey, SetRestriction};
use heronfield_protocol::ResultCode::*;
use heronfield_protocol::scheme::{DAY_US, MAX_DELEGATES};
use heronfield_protocol::*;

use crate::harness::*;
use crate::key_roles::{build_hold, list_commands};
use crate::resets::execute_reset;

const SUPERVISOR: u32 = 71;
const CONTROLLER: u32 = 72;
const FUNDER: u32 = 73;
const ROLES: [(u32, DelegateRole); 3] = [
    (SUPERVISOR, DelegateRole::Supervisor),
    (CONTROLLER, DelegateRole::Controller),
    (
        FUNDER,
        DelegateRole::Funder(AmountLimit {
            amount: Amount(100),
            currency: Currency::EUR,
        }),
    ),
];
pub const DEBITS: BankRestriction = BankRestriction {
    bank_id: BankId(1),
    has_debits: true,
    has_credits: false,
};

fn build_delegation(delegate_id: u32, role: DelegateRole) -> Delegation {
    Delegation {
        delegate_id: BankId(delegate_id),
        public_key: get_bank_key(delegate_id),
        role,
        expires_at: Timestamp(START_TIME.0 + 10 * DAY_US),
    }
}

pub fn build_funding(
    build_command: fn(Box<Funding<'static>>) -> Command<'static>,
    amount: i64,
) -> Command<'static> {
    build_command(Box::new(Funding {
        terms: AccountAmount {
            account_id: AccountId(1),
            amount: Amount(amount),
            currency: Currency::EUR,
        },
        reference: Reference::new("T2-4711").unwrap(),
    }))
}

fn start_ledger() -> TestLedger {
    let mut ledger = TestLedger::default();
    ledger.expect_governance(ROLES.map(|(id, role)| (Delegate(build_delegation(id, role)), Ok)));
    ledger
}

fn submit_query(ledger: &mut TestLedger, bank_id: u32, query: ActivityQuery) -> Outcome {
    let request = ledger.build_request(bank_id, &[Operation::Query(query)]);
    ledger.execute_with_queries(&[request]).remove(0).remove(0)
}

#[test]
fn record_each_command_only_under_its_delegated_role() {
    for (delegate_id, role) in ROLES {
        let mut ledger = start_ledger();
        for (command, roles) in list_commands(&mut ledger) {
            let expected = if roles.contains(role.as_str()) {
                Ok
            } else {
                MissingRole
            };
            assert_eq!(
                ledger.submit_command(delegate_id, command.clone()),
                expected,
                "{role:?}: {command:?}"
            );
        }
    }
    let commands = [Command::Restrict(DEBITS), build_funding(Command::Fund, 5)];
    start_ledger().expect_results(commands.map(|command| (1, command, MissingRole)));
}

#[test]
fn stop_debits_within_the_block_until_the_restriction_lapses() {
    let mut ledger = start_ledger();
    let hold = ledger.build_write(build_hold(build_transfer(1, 2, 5)));
    let posting = Command::PostHold {
        hold_id: hold.id,
        amount: None,
        reference: Reference::default(),
    };
    let (debit, credit) = (
        build_transfer_command(1, 2, 5),
        build_transfer_command(2, 1, 5),
    );
    let lapses_at = Timestamp(ledger.now.0 + DAY_US);
    let writes = [
        (1, hold),
        (CONTROLLER, ledger.build_write(Command::Restrict(DEBITS))),
        (1, ledger.build_write(debit.clone())),
        (1, ledger.build_write(posting)),
        (
            FUNDER,
            ledger.build_write(build_funding(Command::Defund, 5)),
        ),
        (FUNDER, ledger.build_write(build_funding(Command::Fund, 5))),
        (2, ledger.build_write(credit)),
    ];
    let requests = writes.map(|(id, write)| ledger.build_request(id, &[Operation::Write(write)]));
    assert_eq!(
        list_results(&ledger.execute_block(&requests).concat()),
        [
            Ok,
            Ok,
            BankRestricted,
            BankRestricted,
            BankRestricted,
            Ok,
            Ok
        ]
    );
    ledger.now.0 = lapses_at.0 - 2000;
    ledger.expect_results([
        (CONTROLLER, Command::Restrict(DEBITS), Ok),
        (1, debit.clone(), BankRestricted),
        (1, debit.clone(), Ok),
        (CONTROLLER, Command::Restrict(DEBITS), Ok),
    ]);
    ledger.expect_governance([(SetRestriction(DEBITS), Ok)]);
    ledger.now.0 += 2 * DAY_US;
    ledger.expect_results([(CONTROLLER, Command::Restrict(DEBITS), Ok)]);
    ledger.now.0 += 2 * DAY_US;
    ledger.expect_results([(1, debit.clone(), BankRestricted)]);
    ledger.expect_governance([(
        SetRestriction(BankRestriction {
            has_debits: false,
            ..DEBITS
        }),
        Ok,
    )]);
    ledger.expect_results([(1, debit, Ok)]);
}

#[test]
fn limit_a_funder_in_both_directions_for_each_day() {
    let mut ledger = start_ledger();
    ledger.expect_results([
        (FUNDER, build_funding(Command::Fund, 60), Ok),
        (FUNDER, build_funding(Command::Fund, -60), InvalidAmount),
        (FUNDER, build_funding(Command::Defund, 41), LimitExceeded),
        (FUNDER, build_funding(Command::Defund, 40), Ok),
    ]);
    let late = ledger.build_write(build_funding(Command::Fund, 100));
    assert_eq!(ledger.submit_write(FUNDER, &late).result, LimitExceeded);
    ledger.now.0 = ledger.now.0.next_multiple_of(DAY_US);
    for _ in 0..2 {
        assert_eq!(ledger.submit_write(FUNDER, &late).result, Ok);
    }
    assert_eq!(ledger.get_balance(1), OPENING_BALANCE + 120);
    ledger.expect_governance([(RevokeKey(get_bank_key(FUNDER)), Ok)]);
    ledger.expect_results([(FUNDER, Command::Marker, Unauthorized)]);
}

#[test]
fn show_a_funder_only_the_issuance_of_its_currency_from_rules_5_on() {
    let mut ledger = start_ledger();
    let role = DelegateRole::Funder(AmountLimit {
        amount: Amount(100),
        currency: Currency::USD,
    });
    let other_funder_id = FUNDER + 1;
    ledger.expect_governance([
        (GovernanceAction::AddCurrency(Currency::USD), Ok),
        (Delegate(build_delegation(other_funder_id, role)), Ok),
    ]);
    for (rules, delegate_id, expected) in [
        (RulesVersion::V4, other_funder_id, Ok),
        (RulesVersion::V5, other_funder_id, MissingRole),
        (RulesVersion::V5, FUNDER, Ok),
        (RulesVersion::V5, SUPERVISOR, Ok),
    ] {
        ledger.rules = rules;
        let request = ledger.build_request(delegate_id, &[Operation::GetPosition(Currency::EUR)]);
        let result = ledger.execute_with_queries(&[request])[0][0].result;
        assert_eq!(result, expected, "rules={rules} delegate_id={delegate_id}");
    }
}

#[test]
fn bound_the_delegates_and_keep_them_apart_from_the_members() {
    let (mut ledger, role) = (start_ledger(), DelegateRole::Supervisor);
    let public_key = get_bank_key(999);
    ledger.expect_governance([
        (
            Delegate(Delegation {
                public_key,
                ..build_delegation(1, role)
            }),
            BankExists,
        ),
        (
            Delegate(Delegation {
                public_key,
                ..build_delegation(0, role)
            }),
            BankExists,
        ),
        (Delegate(build_delegation(CONTROLLER, role)), KeyInUse),
        (
            GovernanceAction::AdmitBank {
                bank_id: BankId(FUNDER),
                public_key,
            },
            BankExists,
        ),
        (
            GovernanceAction::ReplaceKeys {
                bank_id: BankId(FUNDER),
                public_key,
            },
            UnknownBank,
        ),
    ]);
    let results = [vec![Ok; MAX_DELEGATES - 3], vec![QuotaExceeded]].concat();
    ledger.expect_governance(
        (100..)
            .zip(results)
            .map(|(id, result)| (Delegate(build_delegation(id, role)), result)),
    );
    ledger.expect_governance([(
        Delegate(Delegation {
            public_key,
            ..build_delegation(CONTROLLER, role)
        }),
        Ok,
    )]);
    ledger.expect_results([(CONTROLLER, Command::Restrict(DEBITS), Unauthorized)]);
    ledger.now.0 += 10 * DAY_US;
    ledger.expect_results([(FUNDER, Command::Marker, Unauthorized)]);
}

#[test]
fn release_the_holds_of_one_bank_at_the_pace_of_expiry() {
    let accounts = (1..=3).map(|number| heronfield_ledger::OpeningAccount {
        balance: Amount(10_000),
        ..build_opening_account(number)
    });
    let mut ledger = TestLedger::with_accounts(Parameters::default(), accounts);
    let holds =
        Vec::from_iter((0..5000).map(|_| ledger.build_write(build_hold(build_transfer(1, 2, 1)))));
    for chunk in holds.chunks(1000) {
        ledger.submit_operations(
            1,
            &Vec::from_iter(chunk.iter().cloned().map(Operation::Write)),
        );
    }
    ledger.expect_results([(2, build_hold(build_transfer(2, 1, 7)), Ok)]);
    ledger.expect_governance([(ReleaseHolds(BankId(1)), Ok)]);
    let posting = Command::PostHold {
        hold_id: holds[4999].id,
        amount: None,
        reference: Reference::default(),
    };
    ledger.expect_results([(1, posting, HoldExpired)]);
    assert_eq!(ledger.get_account(1).held, Amount(5000 - 4096));
    ledger.execute_block(&[]);
    assert_eq!(
        [1, 2].map(|number| ledger.get_account(number).held.0),
        [0, 7]
    );
}

#[test]
fn give_a_supervisor_every_feed_record_once_live_and_in_pages() {
    let mut ledger = start_ledger();
    let start_index = ledger.follower.get_record_count();
    let subscription = Operation::Query(ActivityQuery::Subscribe {
        interval_us: 0,
        duration_us: 1_000_000,
        standby_replicas: ReplicaMask::default(),
    });
    let mut requests = Vec::from(
        ROLES.map(|(id, _)| ledger.build_request(id, std::slice::from_ref(&subscription))),
    );
    for (bank_id, command) in [
        (1, build_transfer_command(1, 2, 5)),
        (1, build_transfer_command(1, 2, 5000)),
        (CONTROLLER, Command::Restrict(DEBITS)),
        (FUNDER, build_funding(Command::Fund, 5)),
    ] {
        let write = Operation::Write(ledger.build_write(command));
        requests.push(ledger.build_request(bank_id, &[write]));
    }
    let output = ledger.try_execute_block(&requests).unwrap();
    let replies = ledger.subscriptions.publish_block(
        output.feed_block.unwrap(),
        &output.records,
        Some(ReplicaIndex(0)),
    );
    let list_offsets = |outcome: Outcome| match outcome.detail {
        Detail::Page(page) => Vec::from_iter(
            page.entries
                .iterate_records()
                .map(|(index, _)| index - start_index),
        ),
        detail => panic!("expected a page, got {detail:?}"),
    };
    for (delegate_id, expected) in [
        (SUPERVISOR, &[0, 2, 3][..]),
        (CONTROLLER, &[0, 2, 3]),
        (FUNDER, &[3]),
    ] {
        let live_pages = replies
            .iter()
            .filter(|reply| reply.bank_id.0 == delegate_id);
        let live_offsets =
            live_pages.flat_map(|reply| list_offsets(decode_reply(reply, 1).remove(0)));
        assert_eq!(
            Vec::from_iter(live_offsets),
            expected,
            "delegate_id={delegate_id}"
        );
        let query = ActivityQuery::ReadPage {
            account_id: None,
            start_index,
            end_index: u64::MAX,
            max_entry_count: 10,
        };
        assert_eq!(
            list_offsets(submit_query(&mut ledger, delegate_id, query)),
            expected
        );
    }
}

#[test]
fn impose_a_dropped_restriction_only_from_a_controller() {
    for (signer_number, expected) in [(1, Ok), (SUPERVISOR, Ok), (CONTROLLER, BankRestricted)] {
        let mut ledger = start_ledger();
        let carried = CarriedRestriction {
            restriction: Restriction::from_command(
                BankId(signer_number),
                &Command::Restrict(DEBITS),
                ledger.now,
            )
            .unwrap(),
            proposal_id: None,
            signer: get_bank_key(signer_number).0.first_chunk().copied(),
        };
        execute_reset(&mut ledger, 1, &[carried]);
        ledger.expect_results([(1, build_transfer_command(1, 2, 5), expected)]);
    }
}

#[test]
fn refuse_the_scheme_operations_under_rules_version_3() {
    let mut ledger = TestLedger::default();
    ledger.rules = RulesVersion::V3;
    let delegation = build_delegation(SUPERVISOR, DelegateRole::Supervisor);
    let actions = [
        Delegate(delegation),
        SetRestriction(DEBITS),
        ReleaseHolds(BankId(1)),
    ];
    ledger.expect_governance(actions.map(|action| (action, Malformed)));
    let commands = [
        Command::Restrict(DEBITS),
        build_funding(Command::Fund, 5),
        build_funding(Command::Defund, 5),
    ];
    ledger.expect_results(commands.map(|command| (1, command, Malformed)));
}
