//! The life cycle of an account, and net positions.

use heronfield_protocol::*;

use crate::harness::*;

fn build_opening(number: u64, currency: Currency) -> Command<'static> {
    Command::OpenAccount {
        account_id: AccountId(number),
        currency,
    }
}

fn build_blocks(number: u64, is_debit_blocked: bool, is_credit_blocked: bool) -> Command<'static> {
    Command::SetAccountBlocks {
        account_id: AccountId(number),
        is_debit_blocked,
        is_credit_blocked,
    }
}

#[test]
fn open_block_unblock_and_close_an_account() {
    use ResultCode::*;
    let close = Command::CloseAccount(AccountId(0));
    TestLedger::new(Parameters {
        account_quota: 1,
        ..Parameters::default()
    })
    .expect_results([
        (1, build_opening(2, Currency::EUR), AccountExists),
        (1, build_opening(0, "JPY".parse().unwrap()), UnknownCurrency),
        (1, build_opening(0, Currency::EUR), Ok),
        (1, build_opening(50, Currency::EUR), QuotaExceeded),
        (1, build_transfer_command(0, 2, 1), InsufficientFunds),
        (2, build_blocks(0, true, true), Unauthorized),
        (1, build_blocks(0, false, true), Ok),
        (2, build_transfer_command(2, 0, 5), AccountBlocked),
        (1, build_blocks(0, true, false), Ok),
        (2, build_transfer_command(2, 0, 5), Ok),
        (1, build_transfer_command(0, 2, 5), AccountBlocked),
        (1, close.clone(), AccountNotEmpty),
        (1, build_blocks(0, false, false), Ok),
        (1, build_transfer_command(0, 2, 5), Ok),
        (2, close.clone(), Unauthorized),
        (1, close.clone(), Ok),
        (1, close, AccountClosed),
        (2, build_transfer_command(2, 0, 5), AccountClosed),
        (2, build_opening(0, Currency::EUR), AccountExists),
    ]);
}

#[test]
fn report_each_position_per_currency() {
    let mut ledger = TestLedger::default();
    ledger.submit_command(1, build_transfer_command(1, 2, 70));
    ledger.restart_executor(1);
    ledger.submit_command(1, build_transfer_command(10, 12, 9));
    let reads = [Currency::EUR, Currency::USD].map(Operation::GetPosition);
    for (bank_id, expected) in [
        (0, [-9000, -3000]),
        (1, [2930, 991]),
        (2, [3070, 1000]),
        (3, [3000, 1009]),
    ] {
        let details: Vec<_> = ledger
            .submit_operations(bank_id, &reads)
            .into_iter()
            .map(|outcome| outcome.detail)
            .collect();
        assert_eq!(details, expected.map(Detail::Position), "bank_id={bank_id}");
    }
}
