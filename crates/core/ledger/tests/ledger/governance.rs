//! Governance and keys.

use heronfield_protocol::GovernanceAction::*;
use heronfield_protocol::ResultCode::*;
use heronfield_protocol::operation::MAX_APPROVALS;
use heronfield_protocol::record::MAX_RECORD_BYTES;
use heronfield_protocol::*;

use crate::harness::*;

fn build_euros(number: u64, amount: i64) -> AccountAmount {
    AccountAmount {
        account_id: AccountId(number),
        amount: Amount(amount),
        currency: Currency::EUR,
    }
}

fn read_with_key(ledger: &mut TestLedger, bank_id: u32, public_key: PublicKey) -> ResultCode {
    let mut request = ledger.build_request(bank_id, &[Operation::GetPosition(Currency::EUR)]);
    request.header.public_key = public_key;
    let result = ledger.execute_block(&[request])[0][0].result;
    let is_listed = ledger
        .follower
        .list_bank_keys()
        .iter()
        .any(|(_, keys)| keys.contains(&public_key));
    assert_eq!(is_listed, result == Ok, "public_key={public_key}");
    result
}

#[test]
fn create_money_only_with_a_quorum_and_only_once() {
    let mut ledger = TestLedger::default();
    let proposal = ledger.build_proposal(Fund(build_euros(1, 500)));
    let [first, second, third, _] = OPERATOR_KEYS
        .each_ref()
        .map(|key| proposal.sign_approval(CLUSTER_ID, key));
    let other_proposal = Proposal {
        action: Fund(build_euros(1, 501)),
        ..proposal
    };
    for last in [
        None,
        Some(second),
        Some(proposal.sign_approval(CLUSTER_ID, &SigningKey::from_seed([8; 32]))),
        Some(proposal.sign_approval(ClusterId::default(), &OPERATOR_KEYS[2])),
        Some(other_proposal.sign_approval(CLUSTER_ID, &OPERATOR_KEYS[2])),
    ] {
        let approvals: Vec<_> = [first, second].into_iter().chain(last).collect();
        let write = proposal.build_write(approvals.try_into().unwrap());
        assert_eq!(ledger.submit_write(0, &write), Outcome::new(NotApproved, 0));
    }
    let write = proposal.build_write(vec![first, second, third].try_into().unwrap());
    let colliding_write = Write {
        command: build_transfer_command(99, 1, 1),
        ..write.clone()
    };
    let replay = Write {
        id: OperationId::from_u128(1),
        ..write.clone()
    };
    assert_eq!(
        ledger.submit_write(0, &colliding_write).result,
        Unauthorized
    );
    assert_eq!(ledger.submit_write(1, &write).result, Unauthorized);
    assert_eq!(ledger.submit_write(0, &write), Outcome::new(Ok, 1));
    assert_eq!(ledger.submit_write(0, &write), Outcome::new(Ok, 1));
    assert_eq!(ledger.submit_write(0, &replay).result, NotApproved);
    assert_eq!(ledger.get_balance(1), 1500);

    let late_write = approve_proposal(&ledger.build_proposal(Fund(build_euros(1, 1))));
    ledger.now.0 += 2_000_000;
    assert_eq!(ledger.submit_write(0, &late_write).result, ProposalExpired);
}

#[test]
fn keep_one_operator_from_throttling_another() {
    let mut ledger = TestLedger::new(Parameters {
        recent_read_cost_us: 1 << 40,
        ..Parameters::default()
    });
    let [first, second] =
        [1, 2].map(|amount| approve_proposal(&ledger.build_proposal(Fund(build_euros(1, amount)))));
    ledger.submit_write(0, &first);
    let flood = ledger.build_request(0, &vec![Operation::Write(first); 5]);
    let mut request = ledger.build_request(0, &[Operation::Write(second)]);
    request.header.public_key = OPERATOR_KEYS[1].get_public_key();
    for _ in 0..2 {
        let outcomes = ledger
            .execute_block(&[flood.clone(), request.clone()])
            .concat();
        assert_eq!(list_results(&outcomes), [Ok, Ok, Ok, Ok, Throttled, Ok]);
    }
}

#[test]
fn admit_fund_limit_and_suspend_a_bank() {
    let mut ledger = TestLedger::default();
    let (bank_id, currency) = (BankId(9), "JPY".parse().unwrap());
    let yen = |amount| AccountAmount {
        currency,
        ..build_euros(90, amount)
    };
    let open_account = |number| Command::OpenAccount {
        account_id: AccountId(number),
        currency,
    };
    ledger.expect_governance([
        (
            AdmitBank {
                bank_id: BankId(0),
                public_key: get_bank_key(9),
            },
            BankExists,
        ),
        (
            AdmitBank {
                bank_id,
                public_key: get_bank_key(1),
            },
            KeyInUse,
        ),
        (
            SetSuspended {
                bank_id,
                is_suspended: true,
            },
            UnknownBank,
        ),
        (
            AdmitBank {
                bank_id,
                public_key: get_bank_key(9),
            },
            Ok,
        ),
        (AddCurrency(currency), Ok),
        (
            SetQuotas {
                bank_id,
                account_quota: 1,
                hold_quota: 0,
            },
            Ok,
        ),
    ]);
    ledger.expect_results([
        (9, open_account(90), Ok),
        (9, open_account(91), QuotaExceeded),
        (1, open_account(91), Ok),
    ]);
    ledger.expect_governance([
        (Fund(build_euros(90, 5)), CurrencyMismatch),
        (Fund(yen(-5)), InvalidAmount),
        (Fund(yen(100)), Ok),
        (Fund(yen(i64::MAX)), BalanceOverflow),
        (SetCreditLimit(yen(-1)), InvalidAmount),
        (SetCreditLimit(yen(50)), Ok),
        (Defund(yen(101)), InsufficientFunds),
        (Defund(yen(30)), Ok),
        (
            SetSuspended {
                bank_id,
                is_suspended: true,
            },
            Ok,
        ),
    ]);
    ledger.expect_results([
        (9, build_transfer_command(90, 91, 1), BankSuspended),
        (1, build_transfer_command(91, 90, 1), BankSuspended),
    ]);
    ledger.expect_governance([(
        SetSuspended {
            bank_id,
            is_suspended: false,
        },
        Ok,
    )]);
    ledger.expect_results([
        (9, build_transfer_command(90, 91, 121), InsufficientFunds),
        (9, build_transfer_command(90, 91, 120), Ok),
    ]);
    assert_eq!(
        ledger.follower.get_position(BankId::OPERATORS, currency),
        -70
    );
}

/// Adds the key `key_number`, with a proof for bank 1.
pub fn build_addition(cluster_id: ClusterId, key_number: u32) -> Command<'static> {
    Command::AddKey(NewKey::sign_proof(cluster_id, BankId(1), &build_bank_key(key_number)).into())
}

#[test]
fn charge_key_proofs_to_the_read_budget() {
    let mut ledger = TestLedger::default();
    let addition = build_addition(CLUSTER_ID, 50);
    let writes =
        Vec::from_iter((0..200).map(|_| Operation::Write(ledger.build_write(addition.clone()))));
    let requests = [ledger.build_request(2, &writes)];
    let replies = ledger.try_execute_block(&requests).unwrap().replies;
    let results = decode_reply(&replies[0], 200)
        .into_iter()
        .map(|outcome| outcome.result);
    assert_eq!(
        Vec::from_iter(results),
        [[InvalidProof; 100], [Throttled; 100]].concat()
    );
}

#[test]
fn rotate_a_key_with_an_overlap() {
    let mut ledger = TestLedger::default();
    let (old_key, new_key) = (get_bank_key(1), get_bank_key(50));
    let weak_key = NewKey {
        public_key: PublicKey([0; 32]),
        proof: Signature([0; 64]),
    };
    let retire_key = |public_key| Command::RetireKey {
        public_key,
        overlap_us: 1_000_000,
    };
    ledger.expect_results([
        (1, retire_key(old_key), LastKey),
        (1, build_addition(CLUSTER_ID, 2), KeyInUse),
        (1, Command::AddKey(weak_key.into()), WeakKey),
        (2, build_addition(CLUSTER_ID, 50), InvalidProof),
        (
            1,
            build_addition(ClusterId(Digest([0xee; 32])), 50),
            InvalidProof,
        ),
        (1, build_addition(CLUSTER_ID, 50), Ok),
        (2, retire_key(new_key), UnknownKey),
        (1, retire_key(old_key), Ok),
        (1, retire_key(new_key), LastKey),
    ]);
    assert_eq!(
        [old_key, new_key].map(|key| read_with_key(&mut ledger, 1, key)),
        [Ok, Ok]
    );
    let key_version = ledger.follower.get_key_version();
    ledger.now.0 += 1_000_000;
    assert_eq!(
        [old_key, new_key].map(|key| read_with_key(&mut ledger, 1, key)),
        [Unauthorized, Ok]
    );
    assert_ne!(ledger.follower.get_key_version(), key_version);
}

#[test]
fn end_stolen_keys_within_the_block() {
    end_stolen_keys(RulesVersion::V4, UnknownKey);
    end_stolen_keys(RulesVersion::V5, Ok);
}

fn end_stolen_keys(rules: RulesVersion, repeated_revocation_result: ResultCode) {
    let mut ledger = TestLedger::default();
    ledger.rules = rules;
    ledger.expect_results((38..54).map(|seed| {
        (
            1,
            build_addition(CLUSTER_ID, seed),
            if seed < 53 { Ok } else { QuotaExceeded },
        )
    }));
    ledger.expect_governance([
        (RevokeKey(get_bank_key(0)), UnknownKey),
        (RevokeKey(get_bank_key(50)), Ok),
        (RevokeKey(get_bank_key(50)), repeated_revocation_result),
        (RevokeKey(get_bank_key(59)), UnknownKey),
    ]);
    ledger.expect_results([(1, build_addition(CLUSTER_ID, 50), KeyInUse)]);
    let replacement = ReplaceKeys {
        bank_id: BankId(1),
        public_key: get_bank_key(60),
    };
    let writes = [
        (0, approve_proposal(&ledger.build_proposal(replacement))),
        (1, ledger.build_write(build_transfer_command(1, 2, 5))),
        (2, ledger.build_write(build_transfer_command(2, 1, 7))),
    ];
    let requests =
        writes.map(|(bank_id, write)| ledger.build_request(bank_id, &[Operation::Write(write)]));
    assert_eq!(
        list_results(&ledger.execute_block(&requests).concat()),
        [Ok, Unauthorized, Ok]
    );
    let results = [1, 50, 51, 52, 60].map(|seed| read_with_key(&mut ledger, 1, get_bank_key(seed)));
    assert_eq!(
        results,
        [Unauthorized, Unauthorized, Unauthorized, Unauthorized, Ok]
    );
    assert_eq!(ledger.get_balance(1), 1007);
}

#[test]
fn fit_the_largest_governance_write_in_a_record() {
    let proposal = TestLedger::default().build_proposal(Fund(build_euros(u64::MAX, i64::MAX)));
    let approvals = vec![proposal.sign_approval(CLUSTER_ID, &OPERATOR_KEYS[0]); MAX_APPROVALS];
    assert!(
        proposal
            .build_write(approvals.try_into().unwrap())
            .encode_to_vec()
            .len()
            + 100
            < MAX_RECORD_BYTES
    );
}

#[test]
fn find_banks_by_their_current_directory_entries_after_a_restart() {
    let mut ledger = TestLedger::default();
    let build_entry = |bank_id, bic: &str, account_id: Option<u64>| DirectoryEntry {
        bank_id: BankId(bank_id),
        bic: bic.parse().ok(),
        settlement_account: account_id.map(AccountId),
    };
    let set_entry =
        |bank_id, bic, account_id| SetDirectoryEntry(build_entry(bank_id, bic, account_id));
    ledger.expect_governance([
        (set_entry(1, "OLDDDEFF", Some(1)), Ok),
        (set_entry(1, "aaaadeff", Some(4)), Ok),
        (set_entry(1, "", Some(10)), Ok),
        (set_entry(2, "AAAADEFFXXX", None), BicInUse),
        (set_entry(2, "AAAADEFF002", Some(1)), UnknownAccount),
        (set_entry(2, "AAAADEFF002", None), Ok),
        (set_entry(0, "OPERDEFF", None), UnknownBank),
    ]);
    let parse_name = |bic: &str| BankName::Bic(bic.parse().unwrap());
    for _ in 0..2 {
        for (name, currency, expected) in [
            (
                BankName::Id(BankId(1)),
                Currency::EUR,
                Some((1, "AAAADEFF", Some(4))),
            ),
            (
                parse_name("AAAADEFF001"),
                Currency::USD,
                Some((1, "AAAADEFF", Some(10))),
            ),
            (
                parse_name("AAAADEFF002"),
                Currency::EUR,
                Some((2, "AAAADEFF002", None)),
            ),
            (BankName::Account(AccountId(1)), Currency::USD, None),
            (BankName::Account(AccountId(u64::MAX)), Currency::EUR, None),
            (parse_name("OLDDDEFF"), Currency::EUR, None),
            (BankName::Id(BankId::OPERATORS), Currency::EUR, None),
        ] {
            let outcome = ledger
                .submit_operations(3, &[Operation::FindBank { name, currency }])
                .remove(0);
            let expected =
                expected.map_or((UnknownBank, Detail::None), |(bank_id, bic, account_id)| {
                    (
                        Ok,
                        Detail::Bank(Box::new(build_entry(bank_id, bic, account_id))),
                    )
                });
            assert_eq!((outcome.result, outcome.detail), expected, "{name:?}");
        }
        ledger.restart_executor(7);
    }
}

#[test]
fn never_accept_a_revoked_key_again() {
    let replacement = ReplaceKeys {
        bank_id: BankId(1),
        public_key: get_bank_key(60),
    };
    for (action, signer) in [(RevokeKey(get_bank_key(50)), 1), (replacement, 60)] {
        const V2: RulesVersion = RulesVersion::V2;
        const V3: RulesVersion = RulesVersion::V3;
        for (revocation_rules, rules, expected) in
            [(V2, V2, Ok), (V2, V3, KeyInUse), (V3, V3, KeyInUse)]
        {
            let mut ledger = TestLedger::default();
            ledger.rules = revocation_rules;
            ledger.expect_results([(1, build_addition(CLUSTER_ID, 50), Ok)]);
            ledger.expect_governance([(action, Ok)]);
            ledger.restart_executor(1);
            ledger.rules = rules;
            let mut submit_command = |command| {
                let write = ledger.build_write(command);
                let mut request = ledger.build_request(1, &[Operation::Write(write)]);
                request.header.public_key = get_bank_key(signer);
                ledger.execute_block(&[request])[0][0].result
            };
            // Three valid keys and the signer's take every row that may be reused.
            for key_number in 70..73 {
                assert_eq!(submit_command(build_addition(CLUSTER_ID, key_number)), Ok);
            }
            let retirement = Command::RetireKey {
                public_key: get_bank_key(70),
                overlap_us: 0,
            };
            assert_eq!(submit_command(retirement), Ok);
            assert_eq!(
                submit_command(build_addition(CLUSTER_ID, 50)),
                expected,
                "rules={rules:?}"
            );
        }
    }
}
