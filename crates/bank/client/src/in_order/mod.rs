//! Executes any number of operations in order. This file performs the I/O that [`OrderedCall`] asks for.

mod batch;
mod call;
#[cfg(test)]
mod tests;
mod window;

use std::collections::VecDeque;
use std::pin::pin;
use std::time::Instant;

use futures_timer::Delay;
use futures_util::future::{Either, select};
use heronfield_protocol::{AccountId, Operation, Timestamp};

use self::batch::{BatchReply, PendingBatch};
use self::call::{Action, OrderedCall, THROTTLED, is_timeout};
use crate::session::Batchable;
use crate::{CallResult, Client, NotSent, WriteId};

impl Client {
    /// Executes `operations` and returns one answer each. `report_progress` receives the number of
    /// answers so far. The timeout applies to each request.
    ///
    /// The ledger may reorder concurrent requests, and a transfer may spend what an earlier one
    /// received. So each request requires the marker that ends the one in flight before it, and is sent
    /// again if it overtook that. Nothing is executed after an operation that stays unanswered or throttled;
    /// the remaining operations share its error, unless the ledger has answered them. A request that times out
    /// behind another, or with 8 operations or more, is first sent again in parts, so an outage can take three timeouts.
    ///
    /// After a write that is refused but [may execute later](heronfield_protocol::ResultCode::is_deferral), such as
    /// one that is `limit_exceeded`, each write with an unused id is `skipped`. Repeats and reads are still answered.
    ///
    /// A request without a write has no marker, and is answered before the next one is sent.
    /// A call with both reads and writes starts with one more read.
    ///
    /// A `RequireWrite` is repeated like a throttled operation while its write has no outcome. A query, a
    /// `RequireIndex`, a `RequireHistory`, a `RequireNoLoss` or a `RequireOrder` beside other operations fails the call with `NotSent`.
    pub async fn execute_in_order(
        &self,
        operations: &[Operation<'_>],
        report_progress: impl Fn(usize),
    ) -> Vec<CallResult> {
        self.execute_with_deadline(operations, None, report_progress)
            .await
    }

    /// Like [`Self::execute_in_order`], with the `deadline` of [`Self::submit_with_deadline`].
    pub async fn execute_with_deadline(
        &self,
        operations: &[Operation<'_>],
        deadline: Option<Timestamp>,
        report_progress: impl Fn(usize),
    ) -> Vec<CallResult> {
        let is_unsupported = |operation: &Operation| {
            matches!(
                operation,
                Operation::Query(_)
                    | Operation::RequireIndex { .. }
                    | Operation::RequireHistory { .. }
                    | Operation::RequireNoLoss { .. }
                    | Operation::RequireOrder { .. }
            )
        };
        if let Some(index) = operations.iter().position(is_unsupported) {
            return match operations {
                [_] => self.execute_batch(operations).await,
                _ => vec![Err(NotSent::UnsupportedOperation { index }.into()); operations.len()],
            };
        }
        if Batchable::has_ordered_reads(operations) {
            // The session accepts reads beside a repeated write only once it has seen a later sequence.
            let read = [Operation::GetAccount(AccountId(0))];
            let answer = self.execute_submission(&read, None).await.remove(0);
            if is_timeout(&answer) {
                return vec![answer; operations.len()];
            }
        }
        let call = OrderedCall::new(operations, self.get_limits().timeout);
        self.run_call(call, operations, deadline, report_progress)
            .await
    }

    /// Looks up any number of `write_ids` like [`Self::execute_in_order`], but in any order, with several requests in flight.
    pub async fn look_up_writes(
        &self,
        write_ids: impl IntoIterator<Item = WriteId>,
    ) -> Vec<CallResult> {
        let lookups = Vec::from_iter(write_ids.into_iter().map(WriteId::build_lookup));
        let call = OrderedCall::new(&lookups, self.get_limits().timeout).with_any_order();
        self.run_call(call, &lookups, None, |_| {}).await
    }

    async fn run_call(
        &self,
        mut call: OrderedCall<'_>,
        operations: &[Operation<'_>],
        deadline: Option<Timestamp>,
        report_progress: impl Fn(usize),
    ) -> Vec<CallResult> {
        let (started_at, mut batches) = (Instant::now(), VecDeque::new());
        let (mut link_bytes, mut can_require_order) = (0, true);
        loop {
            match call.take_action() {
                Action::Send(plan) => {
                    let unsent = &operations[plan.start_index..];
                    let (batch, request) = PendingBatch::submit_prefix(
                        self,
                        unsent,
                        plan,
                        deadline,
                        can_require_order,
                    );
                    link_bytes = self.get_link_bytes();
                    batches.push_back(Box::pin(batch.receive_answers(self)));
                    call.handle_sent_request(request, started_at.elapsed());
                }
                Action::Receive => {
                    let batch = batches.front_mut().expect("a request is in flight");
                    let faster_link = pin!(self.wait_for_link_bytes(2 * link_bytes));
                    let Either::Left((reply, _)) = select(batch, faster_link).await else {
                        link_bytes = self.get_link_bytes();
                        call.handle_faster_link();
                        continue;
                    };
                    batches.pop_front();
                    let (answers, has_overtaken) = match reply {
                        BatchReply::Answered {
                            answers,
                            has_overtaken,
                        } => (answers, has_overtaken),
                        BatchReply::Refused(error) => {
                            call.handle_refused_request(error);
                            continue;
                        }
                        // Like an overtaking request, it has executed nothing and is sent again at once.
                        BatchReply::OrderRefused { length } => {
                            can_require_order = false;
                            (vec![Err(THROTTLED); length], true)
                        }
                    };
                    if deadline.is_some_and(|deadline| deadline <= Timestamp::read_clock()) {
                        call.handle_deadline();
                    }
                    call.handle_answers(answers, has_overtaken, started_at.elapsed());
                    batches.truncate(call.get_in_flight_count());
                    report_progress(call.get_answer_count());
                }
                Action::Sleep(duration) => Delay::new(duration).await,
                Action::Finish => return call.into_answers(),
            }
        }
    }
}
