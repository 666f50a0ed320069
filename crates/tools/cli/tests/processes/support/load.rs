//! Continuous transfers through the SDK, checked against a model that shares no code with `bench`.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use heronfield_client::{Client, WriteId};
use heronfield_protocol::{
    AccountId, Amount, Command, Detail, Operation, Outcome, Reference, ResultCode, Transfer,
};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::{ACCOUNT_COUNT, BANK_COUNT, OPENING_BALANCE, TIMEOUT, TestCluster, wait_until};

const BATCH_SIZE: usize = 16;
const BATCH_INTERVAL: Duration = Duration::from_millis(5);
const LOOKUP_BATCH_SIZE: usize = 2048;

/// A transfer for which the bank holds f+1 matching replies.
struct SavedTransfer {
    write_id: WriteId,
    transfer: Transfer<'static>,
    sequence: u64,
}

#[derive(Default)]
struct SharedState {
    saved_count: AtomicU64,
    is_stopped: AtomicBool,
}

/// One thread per bank, each of which resends a batch until it is saved and then sends the next.
pub struct Load {
    shared: Arc<SharedState>,
    banks: Vec<(Client, JoinHandle<Vec<SavedTransfer>>)>,
}

impl Load {
    /// Starts the load on a cluster that has executed no other write.
    pub fn start_load(cluster: &TestCluster) -> Self {
        let shared = Arc::<SharedState>::default();
        let start_bank = |bank_id| {
            let (client, shared) = (cluster.connect_bank(bank_id), shared.clone());
            (
                client.clone(),
                thread::spawn(move || send_transfers(&client, &shared)),
            )
        };
        Self {
            banks: (1..=BANK_COUNT).map(start_bank).collect(),
            shared,
        }
    }

    pub fn get_saved_count(&self) -> u64 {
        self.shared.saved_count.load(Ordering::Relaxed)
    }

    /// Waits until `transfer_count` more transfers are saved.
    #[track_caller]
    pub fn wait_for_transfers(&self, transfer_count: u64) {
        let expected_count = self.get_saved_count() + transfer_count;
        wait_until(
            &format!("{transfer_count} more transfers are saved"),
            || self.get_saved_count() >= expected_count,
        );
    }

    /// Stops the load, and waits until its last transfers are saved.
    #[track_caller]
    pub fn stop_transfers(&self) {
        self.shared.is_stopped.store(true, Ordering::Relaxed);
        wait_until("the last transfers are saved", || {
            self.banks.iter().all(|(_, thread)| thread.is_finished())
        });
    }

    /// Stops the load and asserts that the ledger holds exactly the saved transfers: each under its
    /// original sequence number, with no gap or repetition, and with the balances that follow.
    pub fn verify_ledger(self) {
        self.verify_ledger_with(&[]);
    }

    /// Like [`Self::verify_ledger`], after other writes that have `other_sequences` and move no money.
    pub fn verify_ledger_with(mut self, other_sequences: &[u64]) {
        self.shared.is_stopped.store(true, Ordering::Relaxed);
        let banks = Vec::from_iter(
            self.banks
                .drain(..)
                .map(|(client, thread)| (client, thread.join().unwrap())),
        );
        let all_transfers = || banks.iter().flat_map(|(_, transfers)| transfers);
        let mut sequences = Vec::from_iter(all_transfers().map(|saved| saved.sequence));
        sequences.extend(other_sequences);
        sequences.sort_unstable();
        let mismatch = sequences
            .into_iter()
            .zip(1..)
            .find(|(actual, expected)| actual != expected);
        assert_eq!(
            mismatch, None,
            "the sequence numbers have a gap or a repetition"
        );

        let mut expected_balances = vec![OPENING_BALANCE; ACCOUNT_COUNT as usize + 1];
        for SavedTransfer { transfer, .. } in all_transfers() {
            expected_balances[transfer.debit_account.0 as usize] -= transfer.amount.0;
            expected_balances[transfer.credit_account.0 as usize] += transfer.amount.0;
        }
        thread::scope(|scope| {
            for (client, transfers) in &banks {
                scope.spawn(|| verify_balances(client, &expected_balances));
                scope.spawn(|| verify_lookups(client, transfers));
            }
        });
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.shared.is_stopped.store(true, Ordering::Relaxed);
    }
}

fn list_accounts(client: &Client) -> Vec<AccountId> {
    (client.get_bank_id().0.into()..=ACCOUNT_COUNT)
        .step_by(BANK_COUNT as usize)
        .map(AccountId)
        .collect()
}

fn send_transfers(client: &Client, shared: &SharedState) -> Vec<SavedTransfer> {
    let mut random = SmallRng::seed_from_u64(client.get_bank_id().0.into());
    let own_accounts = list_accounts(client);
    let mut saved_transfers: Vec<SavedTransfer> = Vec::new();
    while !shared.is_stopped.load(Ordering::Relaxed) {
        let batch: [_; BATCH_SIZE] = std::array::from_fn(|_| {
            (
                WriteId::generate_unique(),
                draw_transfer(&own_accounts, &mut random),
            )
        });
        let operations = batch
            .clone()
            .map(|(write_id, transfer)| write_id.build_write(Command::Transfer(transfer)));
        let previous_sequence = saved_transfers
            .iter()
            .rev()
            .take(BATCH_SIZE)
            .map(|saved| saved.sequence)
            .max();
        for ((write_id, transfer), outcome) in batch
            .into_iter()
            .zip(execute_until_answered(client, &operations))
        {
            assert_eq!(outcome.result, ResultCode::Ok, "{transfer:?}");
            assert!(
                Some(outcome.sequence) > previous_sequence,
                "{write_id:?} precedes a transfer saved before it was sent"
            );
            saved_transfers.push(SavedTransfer {
                write_id,
                transfer,
                sequence: outcome.sequence,
            });
        }
        shared
            .saved_count
            .fetch_add(BATCH_SIZE as u64, Ordering::Relaxed);
        thread::sleep(BATCH_INTERVAL);
    }
    saved_transfers
}

fn draw_transfer(own_accounts: &[AccountId], random: &mut SmallRng) -> Transfer<'static> {
    let debit_account = own_accounts[random.random_range(0..own_accounts.len())];
    Transfer {
        debit_account,
        credit_account: AccountId(
            (debit_account.0 - 1 + random.random_range(1..ACCOUNT_COUNT)) % ACCOUNT_COUNT + 1,
        ),
        amount: Amount(random.random_range(1..100_000)),
        currency: None,
        reference: Reference::new("load").unwrap(),
    }
}

fn execute_until_answered(client: &Client, operations: &[Operation<'_>]) -> Vec<Outcome> {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        match Result::from_iter(pollster::block_on(client.execute_batch(operations))) {
            Ok(outcomes) => return outcomes,
            Err(error) => assert!(
                Instant::now() < deadline,
                "no answer within {TIMEOUT:?}: {error}"
            ),
        }
    }
}

fn verify_balances(client: &Client, expected_balances: &[i64]) {
    let reads = Vec::from_iter(list_accounts(client).into_iter().map(Operation::GetAccount));
    for outcome in execute_until_answered(client, &reads) {
        let Detail::Account(account) = outcome.detail else {
            panic!("a read failed: {outcome:?}")
        };
        assert_eq!(
            account.balance.0, expected_balances[account.account_id.0 as usize],
            "{account:?}"
        );
    }
}

fn verify_lookups(client: &Client, transfers: &[SavedTransfer]) {
    for batch in transfers.chunks(LOOKUP_BATCH_SIZE) {
        let lookups = Vec::from_iter(batch.iter().map(|saved| saved.write_id.build_lookup()));
        for (saved, outcome) in batch.iter().zip(execute_until_answered(client, &lookups)) {
            let Detail::StoredWrite(stored) = outcome.detail else {
                panic!("{:?} is lost: {outcome:?}", saved.write_id)
            };
            assert_eq!(
                (outcome.result, stored.sequence),
                (ResultCode::Ok, saved.sequence),
                "{:?}",
                saved.write_id
            );
        }
    }
}
