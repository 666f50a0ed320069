//! The handle through which a bank calls the ledger.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_channel::oneshot;
use heronfield_protocol::{
    BankId, Committee, Genesis, Operation, OperationId, RefusalReason, ReplicaIndex, ResultCode,
    Timestamp,
};

use parking_lot::Mutex;

use crate::network_thread::{Command, SharedSession};
use crate::payments::{Encryption, Keyring, PaymentReads};
use crate::query::{QueryCommand, QueryLimiter, RenewalTimer};
use crate::session::{Batchable, MAX_VALIDITY_AFTER_ATTEMPT};
use crate::{
    BankConfig, CallResult, ClientError, ClientPool, ConfigError, Limits, NotSent, OutcomeUnknown,
    QueryError,
};

/// One bank's connections to every replica. Clones share them, and the last one closes them.
///
/// Concurrent calls are batched into signed requests automatically and are not ordered among
/// themselves. The futures work on any executor.
///
/// An id that has left the ledger's state gets its first outcome for seven days, whatever its `created_at` is now.
/// That takes a query, which [`Self::submit_operations`] and its variants omit: they report [`OutcomeUnknown::IdUsed`].
#[derive(Clone)]
pub struct Client {
    state: Arc<ClientState>,
    /// When the timeout started that all calls of this handle share, by the pool's clock.
    started_at: Option<Arc<Mutex<Duration>>>,
    /// See [`Self::with_bounded_validity`].
    get_caller_time: Option<fn() -> Timestamp>,
    /// See [`Self::with_fair_queries`].
    get_caller_id: fn() -> Option<u64>,
}

struct ClientState {
    pool: ClientPool,
    client_index: u32,
    shared: Arc<SharedSession>,
    bank_id: BankId,
    time_zone: Option<String>,
    limits: Limits,

    subscription_timer: Mutex<RenewalTimer>,
    query_limiter: QueryLimiter,
    known_cursor: Mutex<Option<u64>>,
    encryption: Encryption,
    payment_reads: PaymentReads,
}

impl Drop for ClientState {
    fn drop(&mut self) {
        let client_index = self.client_index;
        self.pool
            .send_command(client_index, Command::Close { client_index });
    }
}

impl Client {
    pub(crate) fn new(
        pool: ClientPool,
        client_index: u32,
        shared: Arc<SharedSession>,
        config: &BankConfig,
        limits: Limits,
        keyring: Keyring,
    ) -> Self {
        let state = Arc::new(ClientState {
            encryption: Encryption::new(
                pool.get_committee().get_cluster_id(),
                config.bank_id,
                keyring,
            ),
            pool,
            client_index,
            shared,
            bank_id: config.bank_id,
            time_zone: config.time_zone.clone(),
            limits,
            subscription_timer: Mutex::default(),
            query_limiter: QueryLimiter::default(),
            known_cursor: Mutex::default(),
            payment_reads: PaymentReads::default(),
        });
        Self {
            state,
            started_at: None,
            get_caller_time: None,
            get_caller_id: || None,
        }
    }

    /// Creates a client with its own network thread and the default [`Limits`]. It dials in the
    /// background and accepts calls at once.
    pub fn connect_bank(config: &BankConfig) -> Result<Self, ConfigError> {
        Self::connect_with_limits(config, Limits::default())
    }

    /// Like [`Self::connect_bank`], with a chosen timeout and queue size.
    pub fn connect_with_limits(config: &BankConfig, limits: Limits) -> Result<Self, ConfigError> {
        ClientPool::start_threads(Genesis::read_file(&config.genesis_file)?, 1)?
            .connect_bank(config, limits)
    }

    /// Returns a handle whose calls all end within one [`Limits::timeout`] from now, or by the end of
    /// the timeout that this handle already shares. Use it for the steps of one larger call.
    pub fn with_shared_timeout(&self) -> Self {
        let start_timeout = || Arc::new(Mutex::new(self.state.pool.read_clock()));
        Self {
            started_at: Some(self.started_at.clone().unwrap_or_else(start_timeout)),
            ..self.clone()
        }
    }

    /// Returns a handle whose writes can execute only within [`MAX_VALIDITY_AFTER_ATTEMPT`] from the start of their timeout, however
    /// often they are signed. They time out then at the latest. Use it if a caller may stop waiting before the timeout.
    ///
    /// `get_caller_time` returns a time at which the caller was still waiting, such as [`Timestamp::read_clock`]. If that is
    /// earlier, the validity starts then.
    pub fn with_bounded_validity(&self, get_caller_time: fn() -> Timestamp) -> Self {
        Self {
            get_caller_time: Some(get_caller_time),
            ..self.clone()
        }
    }

    /// Returns a handle for callers that must not delay each other. They get equal shares of the queries that the client
    /// has in flight, and of the bank's read budget for queries, however many each has waiting.
    ///
    /// `get_caller_id` runs in the future of each query, and returns its caller. Queries without one, like those of other
    /// handles, share one queue and are not paced.
    pub fn with_fair_queries(&self, get_caller_id: fn() -> Option<u64>) -> Self {
        Self {
            get_caller_id,
            ..self.clone()
        }
    }

    pub(crate) fn get_caller_id(&self) -> Option<u64> {
        (self.get_caller_id)()
    }

    /// Returns the deadline that [`Self::with_bounded_validity`] gives `operations`. Only submissions with equal
    /// deadlines share a request, so it is in whole seconds, and reads have one too.
    fn get_validity_deadline(&self, operations: &[Operation<'_>]) -> Option<Timestamp> {
        const SECOND_US: u64 = 1_000_000;
        let is_write = |operation: &Operation<'_>| matches!(operation, Operation::Write(_));
        self.get_caller_time.map(|get_caller_time| {
            let mut started_at = Timestamp::read_clock();
            if operations.iter().any(is_write) {
                let elapsed_time = self
                    .state
                    .pool
                    .read_clock()
                    .saturating_sub(self.get_start_time());
                started_at = started_at
                    .saturating_sub(elapsed_time)
                    .min(get_caller_time());
            }
            Timestamp(
                started_at.saturating_add(MAX_VALIDITY_AFTER_ATTEMPT).0 / SECOND_US * SECOND_US,
            )
        })
    }

    /// Returns the timeout of a call that starts now.
    pub fn get_remaining_time(&self) -> Duration {
        let (timeout, now) = (self.state.limits.timeout, self.state.pool.read_clock());
        let started_at = self.started_at.as_ref().map_or(now, |time| *time.lock());
        (started_at + timeout).saturating_sub(now)
    }

    fn get_start_time(&self) -> Duration {
        self.started_at
            .as_ref()
            .map_or_else(|| self.state.pool.read_clock(), |time| *time.lock())
    }

    /// Like [`Self::submit_with_deadline`], with a future instead of a callback.
    pub fn execute_submission(
        &self,
        operations: &[Operation<'_>],
        deadline: Option<Timestamp>,
    ) -> impl Future<Output = Vec<CallResult>> + Send + use<> {
        let ((sender, receiver), operation_count) = (oneshot::channel(), operations.len());
        self.submit_with_deadline(operations, deadline, move |results| {
            drop(sender.send(results.to_vec()))
        });
        let build_errors = move |_| vec![Err(OutcomeUnknown::Closed.into()); operation_count];
        let shared = self.state.shared.clone();
        async move {
            let mut results: Vec<CallResult> = receiver.await.unwrap_or_else(build_errors);
            for result in &mut results {
                if let Err(ClientError::OutcomeUnknown(OutcomeUnknown::Timeout {
                    last_refusal: last_refusal @ None,
                    ..
                })) = result
                {
                    *last_refusal = shared
                        .is_key_unknown()
                        .then_some(RefusalReason::Unauthorized);
                }
            }
            results
        }
    }

    /// Queues `operations`, which execute consecutively and in order within one request, and
    /// returns without waiting for the network. This is the cheapest call.
    ///
    /// `callback` runs exactly once, with one result per operation: on a thread of the SDK, where it
    /// must not block, or before this returns if the submission is refused.
    ///
    /// ```no_run
    /// # use heronfield_protocol::{Committee, AccountId, Operation};
    /// # fn run_example(client: heronfield_client::Client) {
    /// let reads = [1, 2, 3].map(|number| Operation::GetAccount(AccountId(number)));
    /// client.submit_operations(&reads, |results| println!("{results:?}"));
    /// # }
    /// ```
    pub fn submit_operations(
        &self,
        operations: &[Operation<'_>],
        callback: impl FnOnce(&[CallResult]) + Send + 'static,
    ) {
        self.submit_with_deadline(operations, None, callback);
    }

    /// Like [`Self::submit_operations`], but no block that is dated after `deadline` executes
    /// `operations`. If they are unanswered then, they time out early.
    pub fn submit_with_deadline(
        &self,
        operations: &[Operation<'_>],
        deadline: Option<Timestamp>,
        callback: impl FnOnce(&[CallResult]) + Send + 'static,
    ) {
        let ClientState {
            pool,
            client_index,
            shared,
            ..
        } = &*self.state;
        let validity_deadline = self.get_validity_deadline(operations);
        if validity_deadline.is_some_and(|time| time <= Timestamp::read_clock()) {
            return callback(&vec![Err(NotSent::Expired.into()); operations.len()]);
        }
        let callback = Box::new(callback);
        let deadlines = deadline.into_iter().chain(validity_deadline);
        let can_share_request = Operation::can_share_request(operations);
        let result = shared.queue.lock().push_submission(
            operations,
            can_share_request,
            deadlines.min(),
            callback,
            self.get_start_time(),
        );
        match result {
            Ok(false) => {}
            Ok(true) => pool.send_command(
                *client_index,
                Command::Wake {
                    client_index: *client_index,
                },
            ),
            Err((callback, reason)) => callback(&vec![Err(reason.into()); operations.len()]),
        }
    }

    /// Makes the pending operations of all handles of this client time out now, so that none of them is sent, or sent again.
    /// One request holds the operations of many callers, so a single one cannot be withdrawn.
    pub fn abandon_operations(&self) {
        let client_index = self.state.client_index;
        (self.state.pool).send_command(client_index, Command::Abandon { client_index });
    }

    pub(crate) fn send_query_command(&self, command: QueryCommand) {
        let client_index = self.state.client_index;
        self.state.pool.send_command(
            client_index,
            Command::Query {
                client_index,
                command,
            },
        );
    }

    pub(crate) fn get_subscription_timer(&self) -> &Mutex<RenewalTimer> {
        &self.state.subscription_timer
    }

    pub(crate) fn get_targets(&self) -> &crate::targets::ReplicaTargets {
        &self.state.shared.targets
    }

    pub(crate) fn get_payment_reads(&self) -> &PaymentReads {
        &self.state.payment_reads
    }

    pub(crate) fn get_encryption(&self) -> &Encryption {
        &self.state.encryption
    }

    pub(crate) fn get_query_limiter(&self) -> &QueryLimiter {
        &self.state.query_limiter
    }

    /// Returns the number of the last view reset, as f+1 replicas state it in their replies to one read.
    pub(crate) async fn read_reset_number(&self) -> Result<u64, QueryError> {
        let ((sender, receiver), shared) = (oneshot::channel(), self.state.shared.clone());
        let read = [Operation::GetHold(OperationId([0; 16]))];
        self.submit_operations(&read, move |results| {
            let reset_number = shared.reset_number.load(Ordering::Relaxed);
            drop(sender.send((results[0].clone(), reset_number)))
        });
        match receiver.await {
            Ok((
                Ok(_) | Err(ClientError::OutcomeUnknown(OutcomeUnknown::Indeterminate(_))),
                reset_number,
            )) => Ok(reset_number),
            Ok((Err(ClientError::NotSent(_)), _)) => {
                Err(QueryError::Refused(ResultCode::Throttled))
            }
            _ => Err(self.explain_timeout(QueryError::Timeout(self.get_limits().timeout))),
        }
    }

    /// Replaces a timeout with [`QueryError::UnknownKey`] if that is its cause.
    pub(crate) fn explain_timeout(&self, error: QueryError) -> QueryError {
        match error {
            QueryError::Timeout(_) if self.state.shared.is_key_unknown() => QueryError::UnknownKey,
            error => error,
        }
    }

    /// Returns the highest reset number of any answer to a query so far.
    pub(crate) fn get_query_reset_number(&self) -> u64 {
        self.state.shared.query_reset_number.load(Ordering::Relaxed)
    }

    /// Returns the reset number of the last answer to a call.
    pub(crate) fn get_call_reset_number(&self) -> u64 {
        self.state.shared.reset_number.load(Ordering::Relaxed)
    }

    pub(crate) fn record_query_reset_number(&self, reset_number: u64) {
        self.state
            .shared
            .query_reset_number
            .fetch_max(reset_number, Ordering::Relaxed);
    }

    /// Returns the end of the history when [`Self::find_feed_range`] last asked for it.
    /// It needs no answer from the ledger, and precedes every record that is saved from now on.
    pub fn get_known_cursor(&self) -> Option<u64> {
        *self.state.known_cursor.lock()
    }

    pub(crate) fn record_known_cursor(&self, cursor: u64) {
        *self.state.known_cursor.lock() = Some(cursor);
    }

    /// Returns the timeout and the queue size.
    pub fn get_limits(&self) -> Limits {
        self.state.limits
    }

    /// Returns the bank that this client acts for.
    pub fn get_bank_id(&self) -> BankId {
        self.state.bank_id
    }

    /// Returns [`BankConfig::time_zone`].
    pub fn get_configured_time_zone(&self) -> Option<&str> {
        self.state.time_zone.as_deref()
    }

    /// Returns the genesis file of the cluster.
    pub fn get_genesis(&self) -> &Genesis {
        self.state.pool.get_genesis()
    }

    /// Returns the newest committee that the client has verified. It follows each change of the replicas by itself.
    pub fn get_current_committee(&self) -> Committee {
        self.state.pool.get_current_committee()
    }

    /// Like [`Self::get_current_committee`], but first asks the replicas for later epochs. It blocks while it does.
    pub fn fetch_current_committee(&self) -> Committee {
        self.state
            .pool
            .get_follower()
            .fetch_committee(&self.state.shared.targets);
        self.get_current_committee()
    }

    /// Returns the evidence, if a replica has shown a valid proof that contradicts this client's. Either may be forged, so
    /// the client keeps its own.
    pub fn get_epoch_conflict(&self) -> Option<heronfield_protocol::EpochConflict> {
        self.state.pool.get_follower().conflict.get().copied()
    }

    /// Returns the committee of the genesis file, which verifies receipts of any epoch.
    pub fn get_committee(&self) -> &Committee {
        self.state.pool.get_committee()
    }

    /// Returns whether 2f+1 replicas state that they keep no archive. It blocks while it asks them.
    pub fn is_archive_discarded(&self) -> bool {
        let replicas = self
            .state
            .shared
            .targets
            .list_dial_options(&self.get_current_committee());
        crate::archive_policy::is_archive_discarded(&replicas)
    }

    /// Returns how many replicas are connected now.
    pub fn get_connected_count(&self) -> usize {
        let errors = self.state.shared.connection_errors.lock();
        errors.iter().filter(|error| error.is_none()).count()
    }

    /// Returns each replica that is not connected now, with the reason.
    pub fn list_connection_errors(&self) -> Vec<(ReplicaIndex, String)> {
        let errors = self.state.shared.connection_errors.lock();
        (0..)
            .zip(errors.iter())
            .filter_map(|(index, error)| {
                Some((ReplicaIndex(index), error.as_ref()?.description.to_string()))
            })
            .collect()
    }

    /// Returns how many bytes of operations the bank's link is known to carry in a second, from 5 KiB to 512 KiB.
    /// A submission is never divided, so a caller that can choose should keep it below this size.
    pub fn get_link_bytes(&self) -> usize {
        *self.state.shared.link_bytes.borrow()
    }

    /// Waits until [`Self::get_link_bytes`] is at least `min_bytes`.
    pub(crate) async fn wait_for_link_bytes(&self, min_bytes: usize) {
        let mut receiver = self.state.shared.link_bytes.subscribe();
        // The sender lives as long as `self`.
        let _ = receiver
            .wait_for(|&link_bytes| link_bytes >= min_bytes)
            .await;
    }

    /// Returns how many requests this client has signed.
    pub fn get_request_count(&self) -> u64 {
        self.state.shared.request_count.load(Ordering::Relaxed)
    }
}
