//! What the threads of the load send. Each has one request in flight until the load stops.

use std::sync::atomic::Ordering;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use heronfield_client::WriteId;
use heronfield_formats::business_day::{BusinessDay, Date};
use heronfield_protocol::{
    AccountId, ActivityQuery, Amount, BankId, Command, Operation, QueuedTransfer, Reference,
    Timestamp, Transfer,
};
use heronfield_workload::Random;
use heronfield_workload::controls::{ControlTraffic, DELEGATE_IDS};
use heronfield_workload::payments::{PaymentParty, PaymentTraffic};
use heronfield_workload::settlement::{Sender, SettlementTraffic};

use super::day::ReceivedDay;
use super::driver::{
    Answers, BANK_IDS, DELEGATES, Driver, compute_first_account_id, get_unfunded_account,
};
use super::member::Member;
use super::statement::ReceivedStatement;

const REQUESTS_PER_NEW_ACCOUNT: u64 = 16;
/// The longest deadline of an offer, which is the time of about ten requests.
const OFFER_TIME_SCALE: Duration = Duration::from_millis(500);
const MAX_DELEGATION_US: u64 = 5_000_000;
const CYCLE_INTERVAL: Duration = Duration::from_millis(300);
const CYCLE_LIFETIME: Duration = Duration::from_millis(2500);
const DAY_LENGTH: Duration = Duration::from_secs(2);

fn get_partner_id(bank_id: BankId) -> BankId {
    let later_id = BANK_IDS.into_iter().find(|&id| id > bank_id);
    later_id.unwrap_or(BANK_IDS[0])
}

impl Driver {
    fn is_running(&self) -> bool {
        !self.is_stopping.load(Ordering::Relaxed)
    }

    /// Sends accounts, holds, groups, keys and governance.
    pub fn run_bank(&self, bank_id: BankId, mut random: Random) -> Result<Answers> {
        let (partner_id, mut answers) = (get_partner_id(bank_id), Answers::default());
        let mut traffic = SettlementTraffic::new(
            bank_id,
            compute_first_account_id(bank_id),
            compute_first_account_id(partner_id),
            Timestamp::read_clock(),
            self.operator_keys.clone(),
        );
        while self.is_running() {
            let (sender, operations) = traffic.draw_request(Timestamp::read_clock(), &mut random);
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

    /// Sends offers, answers, returns and recalls between the bank and its partner.
    pub fn run_payments(&self, bank_id: BankId, mut random: Random) -> Result<Answers> {
        let parties = [bank_id, get_partner_id(bank_id)].map(|bank_id| PaymentParty {
            bank_id,
            account_ids: [0, 1].map(|index| AccountId(compute_first_account_id(bank_id) + index)),
        });
        let (mut traffic, mut answers) = (
            PaymentTraffic::new(parties, OFFER_TIME_SCALE),
            Answers::default(),
        );
        while self.is_running() {
            let (index, operations) = traffic.draw_request(Timestamp::read_clock(), 0, &mut random);
            let member = self.draw_key(parties[index].bank_id, 0.3, &mut random);
            self.execute_with_key(member, operations, &mut answers)?;
        }
        Ok(answers)
    }

    /// Changes the bank's keys, uses its queue, and supervises, restricts and funds it.
    pub fn run_controls(&self, bank_id: BankId, mut random: Random) -> Result<Answers> {
        let mut answers = Answers::default();
        let mut traffic = ControlTraffic::new(
            bank_id,
            compute_first_account_id(bank_id),
            MAX_DELEGATION_US,
            self.operator_keys.clone(),
        );
        while self.is_running() {
            let (sender, operations) = traffic.draw_request(Timestamp::read_clock(), &mut random);
            // The keys that the traffic adds and revokes have no connection, so the permanent ones sign for them.
            let member = match sender {
                Sender::Operator(_) => &self.members[&BankId::OPERATORS],
                Sender::Key(id, _) => match DELEGATE_IDS.iter().position(|&other| other == id) {
                    Some(index) => &self.members[&DELEGATES[index].0],
                    None => self.draw_key(bank_id, 1.0, &mut random),
                },
                Sender::Bank | Sender::Partner => self.draw_key(bank_id, 0.2, &mut random),
            };
            self.execute_with_key(member, operations, &mut answers)?;
        }
        Ok(answers)
    }

    /// Queues equal transfers in a cycle of all banks. The first has a future date.
    pub fn run_cycles(&self) -> Result<Answers> {
        let mut answers = Answers::default();
        while self.is_running() {
            for bank_id in BANK_IDS {
                let now = Timestamp::read_clock();
                let queued = QueuedTransfer {
                    transfer: Transfer {
                        debit_account: get_unfunded_account(bank_id),
                        credit_account: get_unfunded_account(get_partner_id(bank_id)),
                        amount: Amount(5000),
                        currency: None,
                        reference: Reference::default(),
                    },
                    is_urgent: false,
                    not_before: (bank_id == BANK_IDS[0])
                        .then(|| now.saturating_add(CYCLE_INTERVAL)),
                    expires_at: now.saturating_add(CYCLE_LIFETIME),
                };
                let command = Command::QueueTransfer(queued.into());
                let write = WriteId::generate_unique().build_write(command);
                self.execute_request(bank_id, vec![write], &mut answers)?;
            }
            thread::sleep(CYCLE_INTERVAL);
        }
        Ok(answers)
    }

    /// Exports consecutive days while the other threads write.
    pub fn run_days(&self) -> Result<Answers> {
        let mut answers = Answers::default();
        while self.is_running() {
            self.export_next_day(&mut answers)?;
            thread::sleep(DAY_LENGTH);
        }
        Ok(answers)
    }

    /// Exports for each bank the time from the end of the last day of `answers` until now.
    pub fn export_next_day(&self, answers: &mut Answers) -> Result<()> {
        let previous = answers.days.last().map(|received| received.day);
        let day = BusinessDay {
            date: Date::default(),
            number: previous.map_or(1, |day| day.number + 1),
            start: previous.map_or(Timestamp(0), |day| day.end),
            end: Timestamp::read_clock(),
        };
        for bank_id in BANK_IDS {
            let client = &self.members[&bank_id].retry_client;
            answers.days.push(ReceivedDay::export_day(client, day)?);
        }
        Ok(())
    }

    /// Draws a key with a single role with `probability`, and otherwise the bank's first key.
    fn draw_key(&self, bank_id: BankId, probability: f64, random: &mut Random) -> &Member {
        let role_keys = &self.role_keys[&bank_id];
        match random.draw_bool(probability) {
            true => &role_keys[random.draw_index(role_keys.len())],
            false => &self.members[&bank_id],
        }
    }
}
