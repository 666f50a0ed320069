//! The members of the load: their keys, their admission and the final reads.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use anyhow::{Context, Result};
use heronfield_client::{BankConfig, WriteId};
use heronfield_protocol::{
    AccountAmount, AccountId, ActivityQuery, Amount, AmountLimit, BankId, Command, Currency,
    DelegateRole, Delegation, GovernanceAction, KeyGrant, ListQuery, NewKey, Operation,
    Permissions, Role, SigningKey, Timestamp,
};
use heronfield_setup::cluster::ClusterDirectory;
use heronfield_workload::settlement::OperatorKeys;

use super::coverage::Coverage;
use super::day::ReceivedDay;
use super::member::{AnsweredCall, Member};
use super::statement::ReceivedStatement;

/// Each is the partner of the one before it.
pub const BANK_IDS: [BankId; 3] = [BankId(91), BankId(92), BankId(93)];
pub const SUPERVISOR_ID: BankId = BankId(9011);
pub const CONTROLLER_ID: BankId = BankId(9012);
/// These keep their roles and keys, because a replica accepts no connection with an ended key.
pub const DELEGATES: [(BankId, DelegateRole); 3] = [
    (SUPERVISOR_ID, DelegateRole::Supervisor),
    (CONTROLLER_ID, DelegateRole::Controller),
    (BankId(9013), DelegateRole::Funder(build_limit(150))),
];
/// The currencies in which every bank has an account.
pub const CURRENCIES: [Currency; 2] = [Currency::EUR, Currency::USD];

const fn build_limit(amount: i64) -> AmountLimit {
    AmountLimit {
        amount: Amount(amount),
        currency: Currency::EUR,
    }
}

/// Returns whether this load sends the writes of `bank_id`.
pub fn is_member(bank_id: BankId) -> bool {
    bank_id == BankId::OPERATORS
        || BANK_IDS.contains(&bank_id)
        || DELEGATES.iter().any(|delegate| delegate.0 == bank_id)
}

/// What the members received, apart from their feeds.
#[derive(Default)]
pub struct Answers {
    pub calls: Vec<AnsweredCall>,
    pub statements: Vec<ReceivedStatement>,
    pub days: Vec<ReceivedDay>,
}

/// What the threads share.
pub struct Driver {
    /// The banks, the delegates and one operator.
    pub members: BTreeMap<BankId, Member>,
    /// Each bank's further keys, one for each of [`Role::ALL`].
    pub role_keys: BTreeMap<BankId, Vec<Member>>,
    pub operator_keys: OperatorKeys,
    /// Counts only the requests of [`Self::run_bank`].
    pub request_count: AtomicU64,
    pub is_stopping: AtomicBool,
    /// The record index at which the feeds stop.
    pub feed_end_index: AtomicU64,
    pub coverage: Coverage,
}

impl Driver {
    /// Admits the banks and the delegates, and connects each of their keys.
    pub fn admit_members(directory: &ClusterDirectory, answers: &mut Answers) -> Result<Self> {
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
        let mut driver = Self {
            members: BTreeMap::from([(BankId::OPERATORS, operator)]),
            role_keys: BTreeMap::new(),
            operator_keys,
            request_count: AtomicU64::new(0),
            is_stopping: AtomicBool::new(false),
            feed_end_index: AtomicU64::new(u64::MAX),
            coverage: Coverage::default(),
        };
        let generate_key = |bank_id, name: &str| -> Result<_> {
            let key_file = directory.get_root().join(format!("{name}-{bank_id}.key"));
            let key = SigningKey::generate_random();
            key.write_file(&key_file)?;
            let config = BankConfig {
                bank_id,
                key_file,
                ..load_config(0)?
            };
            Ok((key, config))
        };
        let (mut actions, mut configs) = (
            vec![GovernanceAction::AddCurrency(Currency::USD)],
            Vec::new(),
        );
        for (delegate_id, role) in DELEGATES {
            let (key, config) = generate_key(delegate_id, "delegate")?;
            actions.push(GovernanceAction::Delegate(Delegation {
                delegate_id,
                public_key: key.get_public_key(),
                role,
                expires_at: Timestamp::read_clock().saturating_add(Duration::from_secs(86_400)),
            }));
            configs.push(config);
        }
        for bank_id in BANK_IDS {
            let (key, config) = generate_key(bank_id, "bank")?;
            actions.push(GovernanceAction::AdmitBank {
                bank_id,
                public_key: key.get_public_key(),
            });
            configs.push(config);
        }
        driver.enact_actions(actions, answers)?;
        for config in configs {
            let bank_id = config.bank_id;
            driver
                .members
                .insert(bank_id, Member::connect_client(&config)?);
            if !BANK_IDS.contains(&bank_id) {
                continue;
            }
            let keys = Role::ALL.map(|role| generate_key(bank_id, role.as_str()));
            let (keys, role_configs): (Vec<_>, Vec<_>) = Result::from_iter(keys)?;
            driver.set_up_bank(bank_id, &keys, answers)?;
            let role_keys = Result::from_iter(role_configs.iter().map(Member::connect_client))?;
            driver.role_keys.insert(bank_id, role_keys);
        }
        Ok(driver)
    }

    pub fn execute_request(
        &self,
        bank_id: BankId,
        operations: Vec<Operation<'static>>,
        answers: &mut Answers,
    ) -> Result<()> {
        self.execute_with_key(&self.members[&bank_id], operations, answers)
    }

    /// Omits the operations that the model cannot check from an answer of the SDK's `execute_batch`.
    pub fn execute_with_key(
        &self,
        member: &Member,
        mut operations: Vec<Operation<'static>>,
        answers: &mut Answers,
    ) -> Result<()> {
        operations.retain(|operation| match operation {
            Operation::Query(ActivityQuery::List(_) | ActivityQuery::ListOfBank { .. }) => true,
            _ => !matches!(
                operation,
                Operation::Query(_) | Operation::RequireWrite { .. }
            ),
        });
        let calls = member.execute_with_lookups(operations)?;
        self.coverage.add_calls(&calls);
        answers.calls.extend(calls);
        Ok(())
    }

    fn enact_actions(&self, actions: Vec<GovernanceAction>, answers: &mut Answers) -> Result<()> {
        let writes = actions.into_iter().map(|action| {
            let WriteId { id, created_at } = WriteId::generate_unique();
            self.operator_keys
                .build_governance((id, created_at), action, 0)
        });
        self.execute_request(BankId::OPERATORS, writes.collect(), answers)
    }

    /// Gives each of `keys` one of [`Role::ALL`], opens the bank's accounts, and funds all but the last.
    fn set_up_bank(
        &self,
        bank_id: BankId,
        keys: &[SigningKey],
        answers: &mut Answers,
    ) -> Result<()> {
        let grants = keys.iter().zip(Role::ALL).map(|(key, role)| {
            Command::from(KeyGrant {
                new_key: NewKey::sign_proof(self.operator_keys.cluster_id, bank_id, key),
                permissions: Permissions {
                    roles: role.into(),
                    max_amount: (role == Role::Pay).then_some(build_limit(40)),
                },
            })
        });
        let account_ids = (compute_first_account_id(bank_id)..).map(AccountId);
        let accounts =
            account_ids.zip([Currency::EUR, Currency::EUR, Currency::USD, Currency::EUR]);
        let openings = accounts
            .clone()
            .map(|(account_id, currency)| Command::OpenAccount {
                account_id,
                currency,
            });
        let writes = grants
            .chain(openings)
            .map(|command| WriteId::generate_unique().build_write(command));
        self.execute_request(bank_id, writes.collect(), answers)?;
        let fundings = accounts.take(3).map(|(account_id, currency)| {
            GovernanceAction::Fund(AccountAmount {
                account_id,
                amount: Amount(1_000),
                currency,
            })
        });
        self.enact_actions(fundings.collect(), answers)
    }

    /// Reads every position, account and statement once all holds and payments have ended, and returns the
    /// length of the history. The model's positions sum to zero in each currency.
    pub fn read_final_state(&self, answers: &mut Answers) -> Result<u64> {
        let accounts = Vec::from_iter(
            answers
                .calls
                .iter()
                .filter_map(AnsweredCall::get_opened_account),
        );
        let currencies = BTreeSet::from_iter(accounts.iter().map(|&(_, _, currency)| currency));
        for bank_id in [BankId::OPERATORS].into_iter().chain(BANK_IDS) {
            // The marker's block time makes the model expire the holds before the reads.
            let marker = WriteId::generate_unique().build_write(Command::Marker);
            let reads = currencies.iter().copied().map(Operation::GetPosition);
            self.execute_request(
                bank_id,
                [marker].into_iter().chain(reads).collect(),
                answers,
            )?;
        }
        for &currency in &currencies {
            let query = ActivityQuery::List(ListQuery::Positions {
                currency,
                offset: 0,
            });
            self.execute_request(SUPERVISOR_ID, vec![Operation::Query(query)], answers)?;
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

pub fn compute_first_account_id(bank_id: BankId) -> u64 {
    u64::from(bank_id.0) << 32
}

/// Returns the account whose balance stays 0, so that only offsetting settles its transfers.
pub fn get_unfunded_account(bank_id: BankId) -> AccountId {
    AccountId(compute_first_account_id(bank_id) + 3)
}
