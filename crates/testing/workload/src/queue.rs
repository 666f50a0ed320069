//! Queued transfers between two accounts of one bank, which often lack their funds or wait for each other.

use heronfield_protocol::{
    AccountId, ActivityQuery, Amount, BankId, Command, ListQuery, Operation, OperationId,
    PaymentKey, QueuedTransfer, Reference, Timestamp, Transfer,
};

use crate::Random;
use crate::settlement::draw_write_id;

/// The newest transfers, which later operations name.
const RECENT_COUNT: usize = 8;

/// The queue of one bank.
pub(crate) struct QueueTraffic {
    bank_id: BankId,
    first_account_id: u64,
    recent: Vec<(OperationId, Timestamp, Transfer<'static>)>,
}

impl QueueTraffic {
    pub fn new(bank_id: BankId, first_account_id: u64) -> Self {
        Self {
            bank_id,
            first_account_id,
            recent: Vec::new(),
        }
    }

    pub fn draw_operations(
        &mut self,
        now: Timestamp,
        random: &mut Random,
    ) -> Vec<Operation<'static>> {
        if random.draw_bool(0.1) {
            let after = self
                .recent
                .last()
                .filter(|_| random.draw_bool(0.3))
                .map(|entry| self.build_key(entry.0));
            let query = ListQuery::Queue {
                is_incoming: random.draw_bool(0.5),
                after,
            };
            return vec![Operation::Query(ActivityQuery::List(query))];
        }
        (0..=random.draw_index(4))
            .map(|_| self.draw_operation(now, random))
            .collect()
    }

    fn build_key(&self, id: OperationId) -> PaymentKey {
        PaymentKey {
            debit_bank_id: self.bank_id,
            id,
        }
    }

    fn draw_operation(&mut self, now: Timestamp, random: &mut Random) -> Operation<'static> {
        let (mut id, mut created_at) = draw_write_id(now, random);
        let earlier = (!self.recent.is_empty()).then(|| random.draw_item(&self.recent));
        let command = match (random.draw_index(12), earlier) {
            (0, Some((id, ..))) => return Operation::GetPayment(self.build_key(id)),
            (1, Some((id, ..))) => return Operation::GetPaymentState(self.build_key(id)),
            (2, Some((id, ..))) => Command::CancelQueued(id),
            (3, Some((id, ..))) => Command::SetUrgent {
                id,
                is_urgent: random.draw_bool(0.5),
            },
            (4, Some((id, ..))) if random.draw_bool(0.3) => Command::AnswerPayment {
                key: self.build_key(id),
                refusal: None,
            },
            (5, Some(first)) => {
                (id, created_at) = (first.0, first.1);
                match random.draw_bool(0.3) {
                    true => Command::Transfer(first.2),
                    false => draw_command(first.2, now, random),
                }
            }
            _ => {
                let (index, max_amount) = (
                    random.draw_number(0..2),
                    random.draw_item(&[60, 3000, 1 << 40]),
                );
                let transfer = Transfer {
                    debit_account: AccountId(self.first_account_id + index),
                    credit_account: AccountId(self.first_account_id + 1 - index),
                    // Nearly equal amounts in both directions can settle only together.
                    amount: Amount(
                        max_amount - random.draw_number(0..max_amount.min(2000) as u64) as i64,
                    ),
                    currency: None,
                    reference: Reference::default(),
                };
                self.recent.truncate(RECENT_COUNT - 1);
                self.recent.insert(0, (id, created_at, transfer.clone()));
                draw_command(transfer, now, random)
            }
        };
        Operation::build_write(id, created_at, command)
    }
}

fn draw_command(
    transfer: Transfer<'static>,
    now: Timestamp,
    random: &mut Random,
) -> Command<'static> {
    Command::QueueTransfer(Box::new(QueuedTransfer {
        transfer,
        is_urgent: random.draw_bool(0.1),
        not_before: Some(Timestamp(now.0 + random.draw_number(0..500_000)))
            .filter(|_| random.draw_bool(0.2)),
        expires_at: Timestamp(now.0 + random.draw_number(0..3_000_000)),
    }))
}
