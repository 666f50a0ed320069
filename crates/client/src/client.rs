//! The handle through which a bank calls the ledger.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use futures_channel::oneshot;
use futures_timer::Delay;
use heronfield_protocol::{
    BankId, Committee, Genesis, Operation, ReplicaIndex, ResultCode, Timestamp,
};

use crate::network_thread::{Command, SharedSession};
use crate::query::QueryCommand;
use crate::{BankConfig, CallResult, ClientError, ClientPool, ConfigError, Limits, OutcomeUnknown};

/// [`Client::execute_batch`] submits this many operations at a time, which always fit in a request.
pub(crate) const CHUNK_OPERATION_COUNT: usize = 32;
/// The time until an operation that was answered `throttled` is sent again.
pub(crate) const THROTTLE_DELAY: Duration = Duration::from_millis(50);

/// One bank's connections to every replica. Clones share them, and the last one closes them.
///
/// Concurrent calls are batched into signed requests automatically and are not ordered among
/// themselves. The futures work on any executor.
#[derive(Clone)]
pub struct Client(Arc<ClientState>);

struct ClientState {
    pool: ClientPool,
    client_index: u32,
    shared: Arc<SharedSession>,
    bank_id: BankId,
    time_zone: Option<String>,
    limits: Limits,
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
    ) -> Self {
        Self(Arc::new(ClientState {
            pool,
            client_index,
            shared,
            bank_id: config.bank_id,
            time_zone: config.time_zone.clone(),
            limits,
        }))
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

    /// Executes one operation. Dropping the future does not withdraw it.
    pub async fn execute_operation(&self, operation: Operation<'_>) -> CallResult {
        self.execute_batch(&[operation]).await.remove(0)
    }

    /// Executes any number of independent operations and returns their results in the same order.
    ///
    /// Operations that exceed the bank's budget of history reads are sent again until the timeout.
    /// Operations beyond [`Limits::max_queued_bytes`] are not sent.
    ///
    /// A UUIDv7 that has left the ledger's state is `too_old`, even under a `created_at` up to seven
    /// days after its own time. Any other id is then a new write under a later `created_at`.
    pub async fn execute_batch(&self, operations: &[Operation<'_>]) -> Vec<CallResult> {
        let started_at = Instant::now();
        let mut results = self.execute_once(operations).await;
        loop {
            let is_throttled = |&index: &usize| matches!(results[index], Err(error) if error.get_result_code() == Some(ResultCode::Throttled));
            let indexes = Vec::from_iter((0..results.len()).filter(is_throttled));
            if indexes.is_empty() || started_at.elapsed() >= self.0.limits.timeout {
                return results;
            }
            Delay::new(THROTTLE_DELAY).await;
            let throttled = Vec::from_iter(indexes.iter().map(|&index| operations[index].clone()));
            for (index, result) in indexes.into_iter().zip(self.execute_once(&throttled).await) {
                // The first attempt was sent, so the call as a whole cannot be "not sent".
                if !matches!(result, Err(ClientError::NotSent(_))) {
                    results[index] = result;
                }
            }
        }
    }

    /// Submits each `chunk_length` of `operations` together.
    pub(crate) async fn execute_chunks(
        &self,
        operations: &[Operation<'_>],
        chunk_length: usize,
    ) -> Vec<CallResult> {
        let mut receivers = Vec::new();
        for chunk in operations.chunks(chunk_length) {
            let (sender, receiver) = oneshot::channel();
            self.submit_operations(chunk, move |results| drop(sender.send(results.to_vec())));
            receivers.push((receiver, chunk.len()));
        }
        let mut results = Vec::with_capacity(operations.len());
        for (receiver, operation_count) in receivers {
            let build_errors = |_| vec![Err(OutcomeUnknown::Closed.into()); operation_count];
            results.extend(receiver.await.unwrap_or_else(build_errors));
        }
        results
    }

    /// Queues `operations`, which execute consecutively and in order within one request, and
    /// returns without blocking. This is the cheapest call: one allocation per submission. Unlike
    /// [`Self::execute_batch`], it does not check a UUIDv7 that has a later `created_at`.
    ///
    /// `callback` runs exactly once, with one result per operation: on the network thread, where it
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
        } = &*self.0;
        let (callback, now) = (Box::new(callback), pool.read_clock());
        let result = shared
            .queue
            .lock()
            .push_submission(operations, deadline, callback, now);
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

    pub(crate) fn send_query_command(&self, command: QueryCommand) {
        let client_index = self.0.client_index;
        self.0.pool.send_command(
            client_index,
            Command::Query {
                client_index,
                command,
            },
        );
    }

    /// Returns the timeout and the queue size.
    pub fn get_limits(&self) -> Limits {
        self.0.limits
    }

    /// Returns the bank that this client acts for.
    pub fn get_bank_id(&self) -> BankId {
        self.0.bank_id
    }

    /// Returns [`BankConfig::time_zone`].
    pub fn get_configured_time_zone(&self) -> Option<&str> {
        self.0.time_zone.as_deref()
    }

    /// Returns the genesis file of the cluster.
    pub fn get_genesis(&self) -> &Genesis {
        self.0.pool.get_genesis()
    }

    /// Returns the replica set of the cluster, which verifies receipts.
    pub fn get_committee(&self) -> &Committee {
        self.0.pool.get_committee()
    }

    /// Returns how many replicas are connected now.
    pub fn get_connected_count(&self) -> usize {
        let errors = self.0.shared.connection_errors.lock();
        errors.iter().filter(|error| error.is_none()).count()
    }

    /// Returns each replica that is not connected now, with the reason.
    pub fn list_connection_errors(&self) -> Vec<(ReplicaIndex, String)> {
        let errors = self.0.shared.connection_errors.lock();
        (0..)
            .zip(errors.iter())
            .filter_map(|(index, error)| Some((ReplicaIndex(index), error.clone()?)))
            .collect()
    }

    /// Returns how many requests this client has signed.
    pub fn get_request_count(&self) -> u64 {
        self.0.shared.request_count.load(Ordering::Relaxed)
    }
}
