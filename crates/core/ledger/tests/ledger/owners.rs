//! What a bank can learn about the owner of another bank's account.

use heronfield_protocol::ResultCode::*;
use heronfield_protocol::*;

use crate::harness::*;

fn build_check(number: u64, owner: Option<&str>) -> Operation<'static> {
    Operation::CheckOwner {
        account_id: AccountId(number),
        owner: owner.map(|name| name.parse().unwrap()),
    }
}

#[test]
fn name_the_owner_of_another_banks_account_only_under_rules_version_3() {
    let mut ledger = TestLedger::default();
    let lookup = Operation::FindBank {
        name: BankName::Account(AccountId(2)),
        currency: Currency::EUR,
    };
    for (rules, bank_id, operation, expected) in [
        (RulesVersion::V3, 1, lookup.clone(), Ok),
        (RulesVersion::V3, 1, build_check(2, None), Malformed),
        (RulesVersion::V4, 1, lookup.clone(), UnknownBank),
        (RulesVersion::V4, 2, lookup, Ok),
    ] {
        ledger.rules = rules;
        assert_eq!(
            ledger.submit_operations(bank_id, &[operation])[0].result,
            expected,
            "rules={rules:?}"
        );
    }
}

#[test]
fn confirm_only_the_stated_owner() {
    let mut ledger = TestLedger::default();
    let entry = DirectoryEntry {
        bank_id: BankId(2),
        bic: "BBBBFRPP".parse().ok(),
        settlement_account: None,
    };
    ledger.expect_governance([(GovernanceAction::SetDirectoryEntry(entry), Ok)]);
    for (number, owner, expected) in [
        (2, None, Ok),
        (2, Some("2"), Ok),
        (2, Some("BBBBFRPP001"), Ok),
        (2, Some("3"), UnknownBank),
        (2, Some("CCCCITMM"), UnknownBank),
        (3, Some("BBBBFRPP"), UnknownBank),
        (3, Some("CCCCITMM"), Ok),
        (99, Some("2"), UnknownAccount),
    ] {
        let outcomes = ledger.submit_operations(1, &[build_check(number, owner)]);
        assert_eq!(
            outcomes,
            [Outcome::new(expected, 1)],
            "account={number}, owner={owner:?}"
        );
    }
}

#[test]
fn throttle_every_check_after_50_wrong_owners() {
    let mut ledger = TestLedger::default();
    let owners = [["2"; 1000], ["3"; 1000], ["2"; 1000]].concat();
    let checks = Vec::from_iter(owners.into_iter().map(|owner| build_check(2, Some(owner))));
    let expected = [vec![Ok; 1000], vec![UnknownBank; 50], vec![Throttled; 1950]];
    assert_eq!(
        list_results(&ledger.submit_operations(1, &checks)),
        expected.concat()
    );
    assert_eq!(
        ledger.submit_command(1, build_transfer_command(1, 2, 1)),
        Ok
    );
}
