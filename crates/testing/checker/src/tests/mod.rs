mod cross_check;
mod files;
mod signatures;
mod violations;

use super::*;

/// Accounts 1 and 2 belong to bank 1 and account 3 to bank 2. Account 4 has another currency.
fn create_accounts() -> [OpeningAccount; 4] {
    [(1, 1, 978), (2, 1, 978), (3, 2, 978), (4, 2, 840)].map(|(account_id, bank_id, currency)| {
        OpeningAccount {
            account_id,
            bank_id,
            currency,
            balance: 100,
            credit_limit: 10,
        }
    })
}

fn check_calls(calls: &[Call], options: &LivenessOptions) -> HistoryReport {
    let mut checker = HistoryChecker::new(create_accounts());
    calls.iter().for_each(|call| checker.add_call(call));
    checker.check_calls(options)
}
