//! Random payments between two banks, with their answers, returns and recalls, valid or not.

use std::time::Duration;

use heronfield_protocol::{
    AccountId, Amount, BankId, BankName, Command, Details, EncryptionKey, Notice, NoticeKind,
    Offer, Operation, OperationId, PaymentKey, PaymentRef, PaymentReturn, ReasonCode,
    ReceivingMode, Reference, Timestamp, Transfer,
};

use crate::Random;

/// The newest payments, which later operations name.
const RECENT_PAYMENT_COUNT: usize = 6;

/// A bank with two accounts of one currency.
#[derive(Clone, Copy)]
pub struct PaymentParty {
    /// The bank.
    pub bank_id: BankId,
    /// The accounts.
    pub account_ids: [AccountId; 2],
}

/// Offers often have a deadline within `time_scale`, so that answers race with their expiry.
pub struct PaymentTraffic {
    parties: [PaymentParty; 2],
    time_scale: Duration,
    /// The index of the paying party, and the write.
    payments: Vec<(usize, PaymentRef, Timestamp, Transfer<'static>)>,
    /// Drawn once. Those brief blocks also end the random ones, which must last in other runs.
    has_brief_blocks: Option<bool>,
}

impl PaymentTraffic {
    /// Creates the traffic of two banks that send a request about every tenth of `time_scale`.
    pub fn new(parties: [PaymentParty; 2], time_scale: Duration) -> Self {
        Self {
            parties,
            time_scale,
            payments: Vec::new(),
            has_brief_blocks: None,
        }
    }

    /// Draws a request, and returns it after the index of its sender. Returns name records below `record_count`.
    pub fn draw_request(
        &mut self,
        now: Timestamp,
        record_count: u64,
        random: &mut Random,
    ) -> (usize, Vec<Operation<'static>>) {
        let sender = random.draw_index(2);
        let operations = (0..=random.draw_index(5))
            .map(|_| self.draw_operation(sender, now, record_count, random));
        let mut operations = Vec::from_iter(operations);
        // An accepted offer is rejected only if its account was blocked after the offer, which chance rarely does.
        let has_brief_blocks = *self
            .has_brief_blocks
            .get_or_insert_with(|| random.draw_bool(0.5));
        if has_brief_blocks && random.draw_bool(0.4) {
            let [block, unblock] = [true, false].map(|is_credit_blocked| {
                let command = Command::SetAccountBlocks {
                    account_id: self.parties[sender].account_ids[1],
                    is_debit_blocked: false,
                    is_credit_blocked,
                };
                Operation::build_write(OperationId::from_u128(random.draw_id(now)), now, command)
            });
            operations.insert(0, block);
            operations.push(unblock);
        }
        (sender, operations)
    }

    fn draw_operation(
        &mut self,
        sender: usize,
        now: Timestamp,
        record_count: u64,
        random: &mut Random,
    ) -> Operation<'static> {
        let (own, other) = (self.parties[sender], self.parties[1 - sender]);
        let mut id = OperationId::from_u128(random.draw_id(now));
        let recent = &self.payments[self.payments.len().saturating_sub(RECENT_PAYMENT_COUNT)..];
        let earlier = (!recent.is_empty()).then(|| random.draw_item(recent));
        let reason = ReasonCode::NOT_SPECIFIED;
        let mut created_at = now;
        let command = match (random.draw_index(32), earlier) {
            (0, _) => Command::SetReceiving(
                random.draw_item(&[ReceivingMode::ALL, [ReceivingMode::Answer; 3]].concat()),
            ),
            (1, _) if random.draw_bool(0.5) => {
                Command::SetEncryptionKey(EncryptionKey([random.draw_index(3) as u8; 32]))
            }
            (1, _) => return Operation::GetReceiver(BankName::Id(other.bank_id)),
            (2, _) => Command::SetAccountBlocks {
                account_id: own.account_ids[1],
                is_debit_blocked: random.draw_bool(0.3),
                is_credit_blocked: random.draw_bool(0.3),
            },
            (3, _) => return Operation::GetAccount(random.draw_item(&own.account_ids)),
            (4..10, Some((_, original, ..))) => return Operation::GetPayment(original.key),
            (10..18, Some((_, original, ..))) => {
                // A uniform choice would rarely name an open offer to `sender`.
                let received = self.payments.iter().rfind(|(payer, ..)| *payer != sender);
                let received = received.filter(|_| random.draw_bool(0.7));
                Command::AnswerPayment {
                    key: received.map_or(original.key, |(_, newest, ..)| newest.key),
                    refusal: random.draw_bool(0.5).then_some(reason),
                }
            }
            (18, Some((_, original, ..))) => Command::VoidHold(original.key.id),
            (19, Some((payer, original, ..))) => Command::SendNotice(Box::new(Notice {
                kind: random.draw_item(&[NoticeKind::Recall, NoticeKind::RecallRefused]),
                original,
                credit_bank_id: random.draw_item(&[self.parties[1 - payer].bank_id, BankId(9999)]),
                reason,
            })),
            (20..23, Some((_, original, _, transfer))) => {
                let attempt = random.draw_number(0..2) as u32;
                id = random.draw_item(&[
                    id,
                    original.derive_return_id(0),
                    original.derive_return_id(attempt),
                ]);
                let transfer = Transfer {
                    debit_account: transfer.credit_account,
                    credit_account: transfer.debit_account,
                    ..transfer
                };
                Command::ReturnPayment(Box::new(PaymentReturn {
                    transfer,
                    original,
                    attempt,
                    reason,
                }))
            }
            // A resend, perhaps as the other kind of payment.
            (23, Some((payer, original, first_created_at, transfer))) if payer == sender => {
                (id, created_at) = (original.key.id, random.draw_item(&[first_created_at, now]));
                self.draw_payment(transfer, other.bank_id, now, random)
            }
            _ => {
                let transfer = Transfer {
                    debit_account: random.draw_item(&own.account_ids),
                    credit_account: random.draw_item(&other.account_ids),
                    amount: Amount(random.draw_number(0..60) as i64),
                    currency: None,
                    reference: Reference::default(),
                };
                self.draw_payment(transfer, other.bank_id, now, random)
            }
        };
        if let Some(transfer) = command.get_payment_transfer() {
            let key = PaymentKey {
                debit_bank_id: own.bank_id,
                id,
            };
            let record_index = random.draw_item(&[0, record_count, record_count]);
            self.payments.push((
                sender,
                PaymentRef { key, record_index },
                created_at,
                transfer.clone(),
            ));
        }
        let details = (command.can_have_details() && random.draw_bool(0.7)).then(|| {
            Details::new(id.0.repeat(1 + random.draw_index(40)))
                .expect("the length is within the limits")
        });
        Operation::build_write(id, created_at, command).with_details(details)
    }

    fn draw_payment(
        &self,
        transfer: Transfer<'static>,
        credit_bank_id: BankId,
        now: Timestamp,
        random: &mut Random,
    ) -> Command<'static> {
        if random.draw_bool(0.15) {
            return Command::Transfer(transfer);
        }
        Command::OfferPayment(Box::new(Offer {
            transfer,
            credit_bank_id: if random.draw_bool(0.03) {
                BankId(9999)
            } else {
                credit_bank_id
            },
            timeout_us: if random.draw_bool(0.03) {
                999_999
            } else {
                1_000_000
            },
            deadline: random
                .draw_bool(0.5)
                .then(|| now.saturating_add(random.draw_duration(self.time_scale))),
        }))
    }
}
