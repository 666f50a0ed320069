//! The roles and limits of keys.

use heronfield_protocol::ResultCode::*;
use heronfield_protocol::*;

use crate::harness::*;
use crate::queue::build_queueing;
use crate::resets::execute_reset;
use crate::scheme::{DEBITS, build_funding};

/// The number of the key under test. Bank 1 has it, beside its unrestricted key 1.
const KEY: u32 = 50;

fn build_permissions(roles: &str, max_amount: Option<i64>) -> Permissions {
    Permissions {
        roles: roles.parse().unwrap(),
        max_amount: max_amount.map(|amount| AmountLimit {
            amount: Amount(amount),
            currency: Currency::EUR,
        }),
    }
}

fn build_addition(key_number: u32, permissions: Permissions) -> Command<'static> {
    let new_key = NewKey::sign_proof(CLUSTER_ID, BankId(1), &build_bank_key(key_number));
    KeyGrant {
        new_key,
        permissions,
    }
    .into()
}

fn build_retirement(key_number: u32) -> Command<'static> {
    Command::RetireKey {
        public_key: get_bank_key(key_number),
        overlap_us: 0,
    }
}

fn start_ledger(roles: &str, max_amount: Option<i64>) -> TestLedger {
    let mut ledger = TestLedger::default();
    ledger.expect_results([(
        1,
        build_addition(KEY, build_permissions(roles, max_amount)),
        Ok,
    )]);
    ledger.restart_executor(7);
    ledger
}

fn submit_with_key(ledger: &mut TestLedger, operations: &[Operation<'_>]) -> Vec<ResultCode> {
    let request = ledger.build_request_with_key(1, KEY, operations);
    list_results(&ledger.execute_block(&[request])[0])
}

fn submit_command(ledger: &mut TestLedger, command: Command<'static>) -> ResultCode {
    let mut write = ledger.build_write(command);
    // A key without `pay` needs a UUIDv7.
    (write.id.0[6], write.id.0[8]) = (0x70, 0x80);
    submit_with_key(ledger, &[Operation::Write(write)])[0]
}

pub fn build_hold(transfer: Transfer<'static>) -> Command<'static> {
    Command::CreateHold(Box::new(Hold {
        transfer,
        timeout_us: 1_000_000,
        group_digest: None,
    }))
}

fn build_offer(transfer: Transfer<'static>) -> Command<'static> {
    Command::OfferPayment(Box::new(Offer {
        transfer,
        credit_bank_id: BankId(2),
        timeout_us: 1_000_000,
        deadline: None,
    }))
}

const ORIGINAL: PaymentRef = PaymentRef {
    key: PaymentKey {
        debit_bank_id: BankId(2),
        id: OperationId([7; 16]),
    },
    record_index: 0,
};

fn build_return(transfer: Transfer<'static>) -> Command<'static> {
    Command::ReturnPayment(Box::new(PaymentReturn {
        transfer,
        original: ORIGINAL,
        attempt: 0,
        reason: "AC04".parse().unwrap(),
    }))
}

fn build_group(amounts: &[i64]) -> Command<'static> {
    let build_leg = |&amount| GroupLeg {
        debit_account: AccountId(1),
        credit_account: AccountId(2),
        amount: Amount(amount),
        currency: Currency::EUR,
        hold_id: None,
    };
    Command::TransferGroup(Group {
        legs: Vec::from_iter(amounts.iter().map(build_leg))
            .try_into()
            .unwrap(),
        reference: Reference::default(),
    })
}

fn build_postings(hold_id: OperationId, amount: Option<i64>) -> [Command<'static>; 2] {
    let posting = HoldPosting {
        hold_id,
        amount: amount.map(Amount),
        currency: Currency::EUR,
        reference: Reference::default(),
    };
    [
        posting.to_recorded_command(),
        Command::PostHoldInCurrency(posting.into()),
    ]
}

/// Returns one command of each variant, with the roles of which it needs one.
pub fn list_commands(ledger: &mut TestLedger) -> Vec<(Command<'static>, &'static str)> {
    let (transfer, account_id, id) = (build_transfer(1, 2, 5), AccountId(4), ORIGINAL.key.id);
    let build_notice = |kind| {
        Command::SendNotice(Box::new(Notice {
            kind,
            original: ORIGINAL,
            credit_bank_id: BankId(1),
            reason: "DUPL".parse().unwrap(),
        }))
    };
    let [posting, posting_in_currency] = build_postings(id, None);
    let (key, refusal, currency) = (ORIGINAL.key, None, Currency::EUR);
    let blocks = Command::SetAccountBlocks {
        account_id,
        is_debit_blocked: true,
        is_credit_blocked: true,
    };
    let proposal = ledger.build_proposal(GovernanceAction::AddCurrency(currency));
    vec![
        (Command::Transfer(transfer.clone()), "pay"),
        (build_hold(transfer.clone()), "pay"),
        (posting, "pay"),
        (posting_in_currency, "pay"),
        (Command::VoidHold(id), "pay"),
        (build_group(&[5]), "pay"),
        (build_offer(transfer.clone()), "pay"),
        (build_return(transfer), "pay"),
        (build_notice(NoticeKind::Recall), "pay"),
        (Command::CancelId, "pay"),
        (build_queueing(build_transfer(1, 2, 5)), "pay"),
        (Command::CancelQueued(id), "pay"),
        (
            Command::SetUrgent {
                id,
                is_urgent: true,
            },
            "pay",
        ),
        (Command::AnswerPayment { key, refusal }, "answer"),
        (build_notice(NoticeKind::RecallRefused), "answer"),
        (Command::SetReceiving(ReceivingMode::Answer), "answer"),
        (
            Command::OpenAccount {
                account_id,
                currency,
            },
            "administer",
        ),
        (blocks, "administer"),
        (Command::CloseAccount(account_id), "administer"),
        (
            Command::SetEncryptionKey(EncryptionKey([3; 32])),
            "administer",
        ),
        (
            build_addition(51, build_permissions("read", None)),
            "administer",
        ),
        (build_retirement(51), "administer"),
        (Command::Marker, "answer pay administer controller funder"),
        (Command::Tombstone, "answer pay administer"),
        (Command::Restrict(DEBITS), "controller"),
        (build_funding(Command::Fund, 5), "funder"),
        (build_funding(Command::Defund, 5), "funder"),
        // The first needs every role, and the second is the operators'.
        (build_addition(52, Permissions::UNRESTRICTED), ""),
        (approve_proposal(&proposal).command, ""),
    ]
}

#[test]
fn record_each_command_only_under_its_role() {
    for role in Role::ALL.map(Role::as_str) {
        let mut ledger = start_ledger(role, None);
        let mut write_count = 0;
        for (command, roles) in list_commands(&mut ledger) {
            let (sequence, context) = (
                ledger.follower.get_sequence(),
                format!("{role}: {command:?}"),
            );
            let is_governance = command.get_kind() == WriteKind::Govern;
            let result = submit_command(&mut ledger, command);
            let is_permitted = roles.contains(role);
            assert_eq!(
                ledger.follower.get_sequence() - sequence,
                u64::from(is_permitted),
                "{context}"
            );
            assert!(
                is_permitted || is_governance || result == MissingRole,
                "{context}: {result}"
            );
            write_count += usize::from(is_permitted);
        }
        assert_eq!(write_count == 0, role == "read");
    }
}

#[test]
fn charge_and_record_nothing_for_the_writes_of_a_reading_key() {
    let mut ledger = start_ledger("read", None);
    let mut first = ledger.build_write(build_transfer_command(1, 2, 5));
    assert_eq!(ledger.submit_write(1, &first).result, Ok);
    let (record_count, lookup) = (ledger.history.records.len(), build_lookup(&first));
    first.created_at = ledger.now;
    let requirement = Operation::RequireWrite {
        id: first.id,
        dependent_count: 1,
    };
    let addition = ledger.build_write(build_addition(51, Permissions::UNRESTRICTED));
    let forbidden = [
        Operation::Write(first),
        Operation::Write(addition),
        requirement,
        Operation::GetAccount(AccountId(1)),
    ];
    let mut operations = Vec::from_iter(forbidden.into_iter().cycle().take(2000));
    operations.extend([lookup, Operation::GetAccount(AccountId(1))]);
    let results = submit_with_key(&mut ledger, &operations);
    assert_eq!(results, [vec![MissingRole; 2000], vec![Ok; 2]].concat());
    assert_eq!(ledger.history.records.len(), record_count);
}

#[test]
fn limit_every_kind_of_debit_and_leave_the_id_to_another_key() {
    let mut ledger = start_ledger("pay", Some(100));
    let hold = ledger.build_write(build_hold(build_transfer(1, 2, 101)));
    assert_eq!(ledger.submit_write(1, &hold).result, Ok);
    let builders = [
        Command::Transfer,
        build_hold,
        build_offer,
        build_return,
        build_queueing,
    ];
    // Accounts 10 and 11 are in USD.
    let transfers = [build_transfer(1, 2, 101), build_transfer(10, 11, 1)];
    let commands = transfers
        .iter()
        .flat_map(|transfer| builders.map(|build_command| build_command(transfer.clone())))
        .chain([
            build_group(&[60, 41]),
            build_group(&[i64::MAX, i64::MAX]),
            build_group(&[-60, 101]),
        ])
        .chain(build_postings(hold.id, None))
        .chain(build_postings(hold.id, Some(101)));
    let (record_count, mut writes) = (ledger.history.records.len(), Vec::new());
    writes.extend(commands.map(|command| Operation::Write(ledger.build_write(command))));
    assert_eq!(
        submit_with_key(&mut ledger, &writes),
        vec![LimitExceeded; writes.len()]
    );
    assert_eq!(ledger.history.records.len(), record_count);

    assert_eq!(
        list_results(&ledger.submit_operations(1, &writes[..1])),
        [Ok]
    );
    assert_eq!(submit_with_key(&mut ledger, &writes[..1]), [Ok]);
    let [posting, _] = build_postings(hold.id, Some(100));
    for command in [
        build_transfer_command(1, 2, 100),
        build_group(&[60, 40]),
        posting,
    ] {
        assert_eq!(submit_command(&mut ledger, command), Ok);
    }
    assert_eq!(ledger.get_balance(1), OPENING_BALANCE - 401);
}

#[test]
fn add_and_retire_no_stronger_key() {
    let mut ledger = start_ledger("pay,administer", Some(100));
    let in_dollars = Permissions {
        roles: Role::Pay.into(),
        max_amount: Some(AmountLimit {
            amount: Amount(1),
            currency: Currency::USD,
        }),
    };
    for (command, expected) in [
        (build_addition(51, Permissions::UNRESTRICTED), MissingRole),
        (
            build_addition(51, build_permissions("pay", None)),
            MissingRole,
        ),
        (
            build_addition(51, build_permissions("pay", Some(101))),
            MissingRole,
        ),
        (
            build_addition(51, build_permissions("answer", Some(100))),
            MissingRole,
        ),
        (build_addition(51, in_dollars), MissingRole),
        (
            build_addition(51, build_permissions("pay", Some(0))),
            InvalidAmount,
        ),
        (build_addition(51, build_permissions("pay", Some(100))), Ok),
        (
            build_addition(52, build_permissions("administer", None)),
            Ok,
        ),
        (build_retirement(1), MissingRole),
        (build_retirement(51), Ok),
    ] {
        assert_eq!(
            submit_command(&mut ledger, command.clone()),
            expected,
            "{command:?}"
        );
    }
    ledger.expect_results([(1, build_retirement(1), LastKey)]);
}

#[test]
fn keep_four_unrestricted_keys_under_rules_version_3() {
    let mut ledger = TestLedger::default();
    ledger.rules = RulesVersion::V3;
    ledger.expect_results([(
        1,
        build_addition(KEY, build_permissions("read", None)),
        Malformed,
    )]);
    let results = [Ok, Ok, Ok, QuotaExceeded].into_iter().zip(KEY..);
    ledger
        .expect_results(results.map(|(result, number)| {
            (1, build_addition(number, Permissions::UNRESTRICTED), result)
        }));
}

#[test]
fn impose_no_dropped_request_that_its_key_could_not_send() {
    for (roles, signer_number, is_block_imposed, is_retirement_imposed) in [
        ("read", KEY, false, false),
        ("read", 99, false, false),
        ("read", 1, true, true),
        ("administer", KEY, true, false),
        ("answer,pay,administer", 99, true, true),
    ] {
        let (mut ledger, bank_id) = (start_ledger(roles, None), BankId(1));
        let restrictions = [
            Restriction::BlockAccount {
                bank_id,
                account_id: AccountId(1),
                is_debit_blocked: true,
                is_credit_blocked: false,
            },
            Restriction::RetireKey {
                bank_id,
                public_key: get_bank_key(1),
                expires_at: ledger.now,
            },
        ];
        let carried = restrictions.map(|restriction| CarriedRestriction {
            restriction,
            proposal_id: None,
            signer: get_bank_key(signer_number).0.first_chunk().copied(),
        });
        execute_reset(&mut ledger, 1, &carried);
        let is_retired = ledger.submit_command(1, Command::Marker) == Unauthorized;
        assert_eq!(
            (ledger.get_account(1).is_debit_blocked, is_retired),
            (is_block_imposed, is_retirement_imposed),
            "roles={roles}, signer_number={signer_number}"
        );
    }
}

#[test]
fn keep_a_key_without_pay_from_taking_the_id_of_a_payment() {
    let uetr = "8a562c67-ca16-48ba-b074-65581be6f011".parse().unwrap();
    let refusal = Notice {
        kind: NoticeKind::RecallRefused,
        original: ORIGINAL,
        credit_bank_id: BankId(1),
        reason: ReasonCode::NOT_SPECIFIED,
    };
    let mut ledger = start_ledger("answer,administer", None);
    for command in [
        Command::Marker,
        Command::Tombstone,
        Command::SetReceiving(ReceivingMode::Automatic),
        Command::AnswerPayment {
            key: ORIGINAL.key,
            refusal: None,
        },
        Command::SendNotice(Box::new(refusal)),
        Command::CloseAccount(AccountId(1)),
    ] {
        let writes = [uetr, ORIGINAL.derive_return_id(0)]
            .map(|id| Operation::build_write(id, ledger.now, command.clone()));
        assert_eq!(
            submit_with_key(&mut ledger, &writes),
            [MissingRole; 2],
            "command={command:?}"
        );
    }
    let notices = [None, Some(TermsDigest::from_bytes([1; 8]))].map(|digest| {
        let (id, command) = (
            refusal.derive_message_id(digest.as_ref()),
            Command::SendNotice(Box::new(refusal)),
        );
        Operation::build_write(id, ledger.now, command).with_terms_digest(digest)
    });
    assert_eq!(submit_with_key(&mut ledger, &notices), [Ok; 2]);
    let payment = Operation::build_write(uetr, ledger.now, build_transfer_command(1, 2, 1));
    assert_eq!(list_results(&ledger.submit_operations(1, &[payment])), [Ok]);

    ledger.rules = RulesVersion::V4;
    let marker = Operation::build_write(ORIGINAL.derive_return_id(0), ledger.now, Command::Marker);
    assert_eq!(submit_with_key(&mut ledger, &[marker]), [Ok]);
}
