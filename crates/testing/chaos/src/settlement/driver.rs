//! What the members send: their admission, their traffic and the final reads.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use anyhow::{Context, Result};
use heronfield_client::{BankConfig, WriteId};
use heronfield_protocol::{
    AccountAmount, AccountId, ActivityQuery, Amount, BankId, Command, Currency, GovernanceAction,
    Operation, SigningKey, Timestamp,
};
use heronfield_setup::cluster::ClusterDirectory;
use heronfield_workload::Random;
use heronfield_workload::settlement::{OperatorKeys, Sender, SettlementTraffic};

use super::feed::FeedProgress;
use super::member::{AnsweredCall, Member};
use super::statement::ReceivedStatement;

/// Each is the partner of the one before it.
pub const BANK_IDS: [BankId; 3] = [BankId(91), BankId(92), BankId(93)];
const REQUESTS_PER_NEW_ACCOUNT: u64 = 16;

/// What the members received, apart from their feeds.
#[derive(Default)]
pub struct Answers {
    pub calls: Vec<AnsweredCall>,
    pub statements: Vec<ReceivedStatement>,
}

/// What the threads share.
pub struct Driver {
    /// The banks, and one operator.
    pub members: BTreeMap<BankId, Member>,
    operator_keys: OperatorKeys,
    pub request_count: AtomicU64,
    pub is_stopping: AtomicBool,
    pub feed_progress: FeedProgress,
}

impl Driver {
    pub fn connect_members(directory: &ClusterDirectory) -> Result<Self> {
        let load_config = |index| {
            BankConfig::load_file(directory.get_replica_directory(index).join("operator.toml"))
        };
        let keys = (0..directory.count_replicas())
            .map(|index| Ok(SigningKey::read_file(&load_config(index)?.key_file)?));
        let operator = Member::connect_client(&load_config(0)?)?;
        let operator_keys = OperatorKeys {
            cluster_id: operator.client.get_genesis().compute_cluster_id(),
            keys: keys.collect::<Result<_>>()?,
        };
        let mut members = BTreeMap::from([(BankId::OPERATORS, operator)]);
        for bank_id in BANK_IDS {
            let key_file = directory.get_root().join(format!("bank-{bank_id}.key"));
            SigningKey::generate_random().write_file(&key_file)?;
            let config = BankConfig {
                bank_id,
                key_file,
                ..load_config(0)?
            };
            members.insert(bank_id, Member::connect_client(&config)?);
        }
        Ok(Self {
            members,
            operator_keys,
            request_count: AtomicU64::new(0),
            is_stopping: AtomicBool::new(false),
            feed_progress: FeedProgress {
                end_index: AtomicU64::new(u64::MAX),
                event_kinds: Default::default(),
            },
        })
    }

    fn execute_request(
        &self,
        bank_id: BankId,
        operations: Vec<Operation<'static>>,
        answers: &mut Answers,
    ) -> Result<()> {
        answers
            .calls
            .extend(self.members[&bank_id].execute_with_lookups(operations)?);
        Ok(())
    }

    fn enact_action(&self, action: GovernanceAction, answers: &mut Answers) -> Result<()> {
        let WriteId { id, created_at } = WriteId::generate_unique();
        let operation = self
            .operator_keys
            .build_governance((id, created_at), action, 0);
        self.execute_request(BankId::OPERATORS, vec![operation], answers)
    }

    /// Admits the bank, and opens and funds the accounts with which its traffic starts.
    fn admit_bank(&self, bank_id: BankId, answers: &mut Answers) -> Result<()> {
        let public_key = self.members[&bank_id].public_key;
        self.enact_action(
            GovernanceAction::AdmitBank {
                bank_id,
                public_key,
            },
            answers,
        )?;
        self.enact_action(GovernanceAction::AddCurrency(Currency::USD), answers)?;
        let account_ids = (compute_first_account_id(bank_id)..).map(AccountId);
        for (account_id, currency) in account_ids.zip([Currency::EUR, Currency::EUR, Currency::USD])
        {
            let opening = WriteId::generate_unique().build_write(Command::OpenAccount {
                account_id,
                currency,
            });
            self.execute_request(bank_id, vec![opening], answers)?;
            let funding = AccountAmount {
                account_id,
                amount: Amount(1_000),
                currency,
            };
            self.enact_action(GovernanceAction::Fund(funding), answers)?;
        }
        Ok(())
    }

    /// Sends one request at a time until the load stops.
    pub fn run_bank(
        &self,
        bank_id: BankId,
        partner_id: BankId,
        mut random: Random,
    ) -> Result<Answers> {
        let mut answers = Answers::default();
        let mut traffic = SettlementTraffic::new(
            bank_id,
            compute_first_account_id(bank_id),
            compute_first_account_id(partner_id),
            Timestamp::read_clock(),
            self.operator_keys.clone(),
        );
        self.admit_bank(bank_id, &mut answers)?;
        while !self.is_stopping.load(Ordering::Relaxed) {
            let (sender, mut operations) =
                traffic.draw_request(Timestamp::read_clock(), &mut random);
            if let [
                Operation::Query(ActivityQuery::OpenStatement {
                    account_id,
                    from,
                    to,
                    ..
                }),
            ] = operations[..]
            {
                let client = &self.members[&bank_id].client;
                answers.statements.extend(ReceivedStatement::read_statement(
                    client,
                    account_id,
                    [from, to],
                )?);
            }
            // `execute_batch` takes independent operations that may share a request.
            operations.retain(|operation| {
                !matches!(
                    operation,
                    Operation::Query(_) | Operation::RequireWrite { .. }
                )
            });
            let sender_id = match sender {
                Sender::Bank => bank_id,
                Sender::Partner => partner_id,
                Sender::Operator(_) => BankId::OPERATORS,
                Sender::Key(..) => unreachable!("only ControlTraffic has further keys"),
            };
            self.execute_request(sender_id, operations, &mut answers)?;
            // The banks compete for the same new account ids, and so pay each other.
            let request_count = self.request_count.fetch_add(1, Ordering::Relaxed);
            traffic.set_new_account_offset(request_count / REQUESTS_PER_NEW_ACCOUNT);
        }
        Ok(answers)
    }

    /// Reads every position, account and statement once all holds have expired, and returns the
    /// length of the history. The model's positions sum to zero in each currency.
    pub fn read_final_state(&self, answers: &mut Answers) -> Result<u64> {
        let accounts = Vec::from_iter(
            answers
                .calls
                .iter()
                .filter_map(AnsweredCall::get_opened_account),
        );
        let currencies = BTreeSet::from_iter(accounts.iter().map(|&(_, _, currency)| currency));
        for &bank_id in self.members.keys() {
            // The marker's block time makes the model expire the holds before the reads.
            let marker = WriteId::generate_unique().build_write(Command::Marker);
            let reads = currencies.iter().copied().map(Operation::GetPosition);
            self.execute_request(
                bank_id,
                [marker].into_iter().chain(reads).collect(),
                answers,
            )?;
        }
        let mut record_count = 0;
        for (bank_id, account_id, _) in accounts {
            self.execute_request(bank_id, vec![Operation::GetAccount(account_id)], answers)?;
            let statement = ReceivedStatement::read_statement(
                &self.members[&bank_id].client,
                account_id,
                [None; 2],
            )?
            .with_context(|| {
                format!("bank {bank_id} got no statement of its account {account_id}")
            })?;
            record_count = statement.record_count;
            answers.statements.push(statement);
        }
        Ok(record_count)
    }
}

fn compute_first_account_id(bank_id: BankId) -> u64 {
    u64::from(bank_id.0) << 32
}
