//! One bank of a payment load, on its own thread.

use std::cell::RefCell;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use futures_executor::block_on;
use futures_timer::Delay;
use futures_util::FutureExt;
use futures_util::future::{try_join, try_join_all};
use futures_util::stream::{self, TryStreamExt};
use heronfield_checker::payments::{EndState, Observation};
use heronfield_client::payments::{NewPayment, PaymentError};
use heronfield_client::{Client, Feed, WriteId, get_record_index};
use heronfield_protocol::{
    AccountId, AccountState, Amount, BankId, Command, Detail, Event, Operation, Page, PaymentState,
    ReasonCode, Record, Reference, ResultCode, Transfer,
};

use super::Plan;

/// A call fails the run if it has no outcome after this long.
const CALL_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The least time between two batches of the feed, which keeps their queries within the read budget.
const BATCH_INTERVAL: Duration = Duration::from_millis(25);

/// What a bank has seen.
#[derive(Default)]
pub struct BankLog {
    pub observations: Vec<(u64, Observation)>,
    pub latencies: Vec<Duration>,
    pub readable_count: u64,
    /// When its last payment had an outcome.
    pub sent_at: Option<Instant>,
    /// When it then read `held` as 0.
    pub released_at: Option<Instant>,
}

pub struct Bank<'a> {
    plan: &'a Plan,
    clients: [Client; 2],
    bank_id: BankId,
    log: RefCell<BankLog>,
}

/// Repeats a call while its outcome is unknown.
pub async fn retry_call<T, F: Future<Output = Result<T, PaymentError>>>(
    call: impl Fn() -> F,
) -> Result<T, PaymentError> {
    let deadline = Instant::now() + CALL_TIMEOUT;
    loop {
        match call().await {
            Err(PaymentError::Call(_) | PaymentError::Query(_)) if Instant::now() < deadline => {
                Delay::new(POLL_INTERVAL).await
            }
            result => return result,
        }
    }
}

pub async fn read_account(client: &Client) -> Result<AccountState> {
    let read = Operation::GetAccount(AccountId(client.get_bank_id().0.into()));
    match retry_call(async || Ok(client.execute_operation(read.clone()).await?))
        .await?
        .detail
    {
        Detail::Account(account) => Ok(account),
        _ => bail!("bank {0} has no account {0}", client.get_bank_id()),
    }
}

/// Returns the plain text of payment `number`. Without `byte_count` it has 342 bytes on average, with encryption.
fn build_details(number: u64, byte_count: Option<usize>) -> Vec<u8> {
    let mut details = format!("Erika Mustermann DE89370400440532013000 {number} ").into_bytes();
    details.resize(byte_count.unwrap_or(107 + number as usize % 285), b'.');
    details
}

fn to_end_state(state: PaymentState) -> Result<EndState> {
    Ok(match state {
        PaymentState::Pending { .. } | PaymentState::Queued { .. } | PaymentState::Cancelled => {
            bail!("an offer has the final state {}", state.as_str())
        }
        PaymentState::Settled => EndState::Settled,
        PaymentState::Refused(_) | PaymentState::Rejected(_) => EndState::Refused,
        PaymentState::Expired => EndState::Expired,
    })
}

impl<'a> Bank<'a> {
    pub fn new(plan: &'a Plan, clients: &[Client; 2]) -> Self {
        Self {
            plan,
            clients: clients.clone(),
            bank_id: clients[0].get_bank_id(),
            log: RefCell::default(),
        }
    }

    pub fn run_bank(self) -> Result<BankLog> {
        let result = block_on(try_join(self.send_payments(), self.receive_payments()));
        result.inspect_err(|_| self.plan.end_index.store(0, Relaxed))?;
        Ok(self.log.into_inner())
    }

    fn add_observation(&self, number: u64, observation: Observation) {
        self.log
            .borrow_mut()
            .observations
            .push((number, observation));
    }

    /// Sends this bank's payments and waits for their ends. The last bank to finish tells the feeds where to stop.
    async fn send_payments(&self) -> Result<()> {
        let (plan, client) = (self.plan, &self.clients[0]);
        let numbers = (u64::from(self.bank_id.0) - 1..plan.count_payments())
            .step_by(plan.bank_count as usize);
        let due_numbers = stream::unfold(numbers, async |mut numbers| {
            let number = numbers.next()?;
            let delay = plan
                .get_start(number)
                .saturating_duration_since(Instant::now());
            if !delay.is_zero() {
                Delay::new(delay.max(Duration::from_millis(1))).await;
            }
            Some((Ok(number), numbers))
        });
        due_numbers
            .try_for_each_concurrent(None, |number| self.send_payment(number))
            .await?;
        self.log.borrow_mut().sent_at = Some(Instant::now());
        let deadline = Instant::now() + CALL_TIMEOUT;
        while read_account(client).await?.held != Amount(0) {
            ensure!(
                Instant::now() < deadline,
                "bank {} still holds funds",
                self.bank_id
            );
            Delay::new(POLL_INTERVAL).await;
        }
        self.log.borrow_mut().released_at = Some(Instant::now());
        let numbers = 0..plan.options.return_count.min(plan.count_payments());
        try_join_all(
            numbers
                .filter(|&number| plan.get_banks(number)[1] == self.bank_id)
                .map(|number| self.return_payment(number)),
        )
        .await?;
        if plan.sending_count.fetch_sub(1, Relaxed) == 1 {
            let range = retry_call(async || Ok(client.find_range(None, None, None).await?)).await?;
            plan.end_index.fetch_min(range.record_count, Relaxed);
        }
        Ok(())
    }

    async fn send_payment(&self, number: u64) -> Result<()> {
        let plan = self.plan;
        let details = build_details(number, plan.options.details_bytes);
        let [debit_bank_id, credit_bank_id] = plan.get_banks(number);
        let transfer = Transfer {
            debit_account: AccountId(debit_bank_id.0.into()),
            credit_account: AccountId(credit_bank_id.0.into()),
            amount: Amount(1),
            currency: None,
            reference: Reference::default(),
        };
        let write_id = WriteId {
            id: plan.get_key(number).id,
            created_at: plan
                .start_time
                .saturating_add(plan.get_start(number) - plan.started_at),
        };
        let payment = NewPayment {
            timeout: Duration::from_secs(plan.options.offer_timeout),
            ..NewPayment::new(write_id, transfer, credit_bank_id).with_details(&details)
        };
        let observation = match retry_call(|| self.clients[0].send_payment(payment.clone()))
            .await?
            .result
        {
            ResultCode::Ok => Observation::Sent(Some(EndState::Settled)),
            ResultCode::Offered => Observation::Sent(None),
            ResultCode::PaymentExpired => Observation::Sent(Some(EndState::Expired)),
            ResultCode::AlreadyRefused => Observation::Sent(Some(EndState::Refused)),
            _ => Observation::Rejected,
        };
        self.add_observation(number, observation);
        self.log
            .borrow_mut()
            .latencies
            .push(plan.get_start(number).elapsed());
        Ok(())
    }

    async fn return_payment(&self, number: u64) -> Result<()> {
        let key = self.plan.get_key(number);
        let send_return = async |client: &Client| {
            match retry_call(|| client.return_payment(key, ReasonCode::NOT_SPECIFIED.into())).await
            {
                Ok(outcome) => self
                    .add_observation(number, Observation::Returned(outcome.payment.record_index)),
                Err(PaymentError::NotSettled(_) | PaymentError::UnknownPayment(_)) => {}
                Err(error) => return Err(error),
            }
            Ok(())
        };
        try_join(send_return(&self.clients[0]), send_return(&self.clients[1])).await?;
        Ok(())
    }

    async fn receive_payments(&self) -> Result<()> {
        let feed = self.clients[0].open_live_feed(Some(self.plan.start_cursor));
        let batches = stream::try_unfold(feed, async |mut feed| {
            let pages = self.read_pages(&mut feed).await?;
            anyhow::Ok((!pages.is_empty()).then_some((pages, feed)))
        });
        batches
            .try_for_each_concurrent(None, |pages| self.handle_pages(pages))
            .await
    }

    /// Returns the pages that have arrived, or none once the feed has reached its end.
    async fn read_pages(&self, feed: &mut Feed) -> Result<Vec<Page>> {
        Delay::new(BATCH_INTERVAL).await;
        let mut pages = Vec::new();
        while feed.get_cursor().map(get_record_index) < Some(self.plan.end_index.load(Relaxed)) {
            let page = match pages.is_empty() {
                true => Some(feed.read_page().await),
                false => feed.read_page().now_or_never(),
            };
            match page {
                None => break,
                Some(Err(error)) if error.is_transient() => {}
                Some(page) => pages.push(page?),
            }
        }
        Ok(pages)
    }

    async fn handle_pages(&self, pages: Vec<Page>) -> Result<()> {
        let records = pages.iter().flat_map(|page| page.entries.iterate_records());
        let received = Vec::from_iter(records.filter_map(|(index, record)| {
            Some((self.observe_record(index, &record)?, index, record))
        }));
        let records = Vec::from_iter(received.iter().map(|(_, index, record)| (*index, record)));
        let details = retry_call(async || {
            self.clients[0]
                .read_details(&records)
                .await
                .into_iter()
                .collect::<Result<Vec<_>, _>>()
        })
        .await?;
        let is_equal = |(entry, details): &(&(u64, _, _), Option<Vec<u8>>)| {
            *details == Some(build_details(entry.0, self.plan.options.details_bytes))
        };
        self.log.borrow_mut().readable_count +=
            received.iter().zip(details).filter(is_equal).count() as u64;
        let numbers = received
            .iter()
            .map(|entry| entry.0)
            .filter(|_| self.plan.options.answer);
        try_join_all(numbers.map(|number| self.answer_offer(number))).await?;
        Ok(())
    }

    /// Notes what `record` says, and returns the number of the payment to this bank that it starts.
    fn observe_record(&self, record_index: u64, record: &Record<'_>) -> Option<u64> {
        let observe_end = |number, state| {
            let is_payer = self.plan.get_banks(number)[0] == self.bank_id;
            self.add_observation(
                number,
                Observation::Ended {
                    is_payer,
                    record_index,
                    state,
                },
            );
        };
        match &record.event {
            Event::PaymentEnded(ended) => observe_end(
                self.plan.find_number(ended.offer.hold_id)?,
                to_end_state(ended.end.into()).ok()?,
            ),
            Event::Write(write) => match &write.command {
                Command::ReturnPayment(link) => self.add_observation(
                    self.plan.find_number(link.original.key.id)?,
                    Observation::Returned(record_index),
                ),
                command => {
                    let number = self.plan.find_number(write.id)?;
                    if matches!(command, Command::Transfer(_)) {
                        observe_end(number, EndState::Settled);
                    }
                    return (write.bank_id != self.bank_id).then_some(number);
                }
            },
            _ => {}
        }
        None
    }

    async fn answer_offer(&self, number: u64) -> Result<()> {
        let (client, key) = (&self.clients[0], self.plan.get_key(number));
        let (is_acceptance, state) =
            match (number / self.plan.bank_count + number % self.plan.bank_count) % 20 {
                0 => return Ok(()),
                1 => (
                    false,
                    retry_call(|| client.reject_payment(key, ReasonCode::NOT_SPECIFIED)).await?,
                ),
                _ => (true, retry_call(|| client.accept_payment(key)).await?),
            };
        self.add_observation(
            number,
            Observation::Answered {
                is_acceptance,
                state: to_end_state(state)?,
            },
        );
        Ok(())
    }
}
