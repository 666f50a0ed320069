//! The reads before a run, and the resends and reads after it.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hashbrown::HashSet;
use heronfield_console::progress::{start_item_progress, start_spinner};
use heronfield_protocol::{Amount, ResultCode};
use smallvec::smallvec;

use super::accounts::{AccountReference, AccountTable};
use super::banks::{Banks, RunClock};
use super::call::{Answer, Arrival, Call, CompletedArrival};
use super::recorder::Recorder;

const READS_PER_SUBMISSION: usize = 1000;
/// The time between two banks' warm-up reads.
const WARM_UP_SPACING: Duration = Duration::from_micros(100);

/// The verified accounts of the selected banks, by bank index. Each bank has at least one.
pub(super) struct BankAccounts(Vec<Vec<AccountReference>>);

impl BankAccounts {
    /// Selects the accounts whose index passes `is_verified`.
    pub(super) fn group_accounts(
        table: &AccountTable,
        is_verified: impl Fn(usize) -> bool,
    ) -> Self {
        let mut accounts = vec![Vec::new(); table.get_bank_ids().len()];
        for (account, bank_index) in table.iterate_selected_accounts() {
            if accounts[bank_index].is_empty() || account.get_index().is_some_and(&is_verified) {
                accounts[bank_index].push(account);
            }
        }
        Self(accounts)
    }

    /// Reads every account. `record` gets each attempt, and the balance and sequence of an answer.
    fn read_balances(
        &self,
        banks: &Banks,
        clock: RunClock,
        message: &'static str,
        mut record: impl FnMut(&CompletedArrival, AccountReference, Answer) -> Result<()>,
    ) -> Result<()> {
        let progress = start_item_progress(
            message,
            self.0.iter().map(|accounts| accounts.len() as u64).sum(),
        );
        let arrivals = self
            .0
            .iter()
            .enumerate()
            .flat_map(|(bank_index, accounts)| {
                accounts
                    .chunks(READS_PER_SUBMISSION)
                    .map(move |chunk| Arrival {
                        scheduled_us: 0,
                        bank_index,
                        calls: chunk.iter().copied().map(Call::GetAccount).collect(),
                    })
            });
        banks.execute_until_answered(
            arrivals.inspect(|arrival| progress.inc(arrival.calls.len() as u64)),
            clock,
            |completed| {
                completed
                    .iterate_calls()
                    .try_for_each(|(call, answer)| match (*call, answer) {
                        (Call::GetAccount(account), Answer::Result { result, .. })
                            if result != ResultCode::Ok =>
                        {
                            anyhow::bail!(
                                "get_account of account {} was answered {result}",
                                account.id
                            )
                        }
                        (Call::GetAccount(account), answer) => record(completed, account, answer),
                        _ => Ok(()),
                    })
            },
        )
    }

    /// Reads the opening balances, then makes one light call per bank, so that the SDK's batching
    /// starts from the latency of an idle cluster and not from that of these bulk reads.
    pub(super) fn read_opening_balances(
        &self,
        banks: &Banks,
        recorder: &mut Recorder,
    ) -> Result<()> {
        let clock = RunClock::start_now();
        self.read_balances(
            banks,
            clock,
            "Reading opening balances",
            |_, account, answer| {
                if let Answer::Result {
                    sequence, balance, ..
                } = answer
                {
                    recorder
                        .model
                        .set_opening_balance(account, balance, sequence);
                }
                Ok(())
            },
        )
        .context("cannot read the opening balances")?;
        let warm_up_reads = self.0.iter().enumerate().map(|(bank_index, accounts)| {
            std::thread::sleep(WARM_UP_SPACING);
            Arrival {
                scheduled_us: 0,
                bank_index,
                calls: smallvec![Call::GetAccount(accounts[0])],
            }
        });
        banks.execute_until_answered(warm_up_reads, clock, |_| Ok(()))
    }

    /// Resolves every unknown outcome, then compares each balance outside `excluded_accounts` with
    /// the model. Returns how many were compared, or why the run is not verified.
    pub(super) fn verify_balances(
        &self,
        banks: &Banks,
        clock: RunClock,
        excluded_accounts: &HashSet<u64>,
        recorder: &mut Recorder,
    ) -> Result<u64> {
        let spinner = start_spinner("Resending unanswered transfers");
        let unresolved = std::mem::take(&mut recorder.unresolved);
        banks
            .execute_until_answered(unresolved, clock, |completed| {
                recorder.record_resend(completed)
            })
            .context("cannot resolve the unanswered transfers")?;
        recorder.model.apply_effective_retries();
        drop(spinner);

        let (mut compared_count, mut mismatch_count, mut first_mismatch) = (0, 0, String::new());
        self.read_balances(
            banks,
            clock,
            "Verifying balances",
            |completed, account, answer| {
                if recorder.model.is_changed(account) {
                    recorder.write_history(completed, &Call::GetAccount(account), answer)?;
                }
                let expected = recorder
                    .model
                    .get_expected_balance(account)
                    .filter(|_| !excluded_accounts.contains(&account.id));
                if let (Answer::Result { balance, .. }, Some(expected)) = (answer, expected) {
                    compared_count += 1;
                    mismatch_count += u64::from(balance != expected);
                    if balance != expected && first_mismatch.is_empty() {
                        let [actual, expected] = [balance, expected].map(|amount| {
                            Amount(amount).format_decimal(recorder.table.get_currency(account))
                        });
                        first_mismatch = format!(
                            "account {} has balance {actual}, expected {expected}",
                            account.id
                        );
                    }
                }
                Ok(())
            },
        )
        .context("cannot read the closing balances")?;

        let too_old_count = recorder.model.too_old_count;
        ensure!(
            too_old_count == 0,
            "{too_old_count} fresh transfers ended as too_old"
        );
        ensure!(
            mismatch_count == 0,
            "{mismatch_count} of {compared_count} balances differ from the saved transfers: {first_mismatch}"
        );
        ensure!(
            compared_count > 0,
            "other processes credit every account of this bank range, so no balance can be compared"
        );
        Ok(compared_count)
    }
}
