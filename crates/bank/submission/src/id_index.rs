//! Calls that answer an expired id from the [bank's id index](heronfield_client::id_index).

use std::path::PathBuf;
use std::time::Duration;

use heronfield_client::id_index::IdIndex;
use heronfield_client::{CallResult, Client, is_absent_write};
use heronfield_protocol::{Operation, Timestamp};

use crate::execution::{TimeoutScope, run_operations};

/// A client that returns the first outcome of an id that has left the ledger's state, where [`Client`]
/// answers `too_old`. Its calls need a Tokio runtime, and answer `index_behind` for a new id while the
/// index cannot be updated.
///
/// ```no_run
/// use std::sync::Arc;
///
/// use heronfield_submission::id_index::IndexedClient;
///
/// # async fn run_example(client: heronfield_client::Client, write: heronfield_protocol::Operation<'_>) {
/// let client = Arc::new(IndexedClient::new(client, vec!["id-index".into()], || false));
/// let follower = client.clone();
/// tokio::spawn(async move { follower.follow_history().await });
/// println!("{:?}", client.execute_operation(write).await);
/// # }
/// ```
pub struct IndexedClient {
    client: Client,
    update_timeout: Duration,
}

impl IndexedClient {
    /// See [`Client::with_id_index`] for the parameters.
    pub fn new(
        client: Client,
        directories: Vec<PathBuf>,
        is_archive_discarded: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Self {
        Self {
            client: client.with_id_index(directories, is_archive_discarded),
            update_timeout: Duration::MAX,
        }
    }

    /// Limits how long a call waits for the index. By default it waits even for a rebuild.
    pub fn with_update_timeout(self, update_timeout: Duration) -> Self {
        Self {
            update_timeout,
            ..self
        }
    }

    /// Returns the plain client, which uses the same index.
    pub fn get_client(&self) -> &Client {
        &self.client
    }

    pub(crate) fn get_index(&self) -> &IdIndex {
        self.client
            .get_id_index()
            .expect("the constructor has set the index")
    }

    /// Like [`Client::execute_operation`]. The timeout starts again after a wait for the index.
    pub async fn execute_operation(&self, operation: Operation<'_>) -> CallResult {
        let (client, started_at) = (self.client.with_shared_timeout(), Timestamp::read_clock());
        let (operations, scope) = ([operation], TimeoutScope::Call);
        let mut answers =
            run_operations(&self.client, Some(self), &operations, scope, None, |_| {}).await;
        if is_absent_write(&operations[0], &answers[0]) {
            // Only a wait for the index can have outlasted the timeout.
            let has_waited_for_index = client.get_remaining_time().is_zero();
            let client = if has_waited_for_index {
                self.client.with_shared_timeout()
            } else {
                client
            };
            client.wait_for_ledger_time(started_at).await?;
            answers = run_operations(&client, Some(self), &operations, scope, None, |_| {}).await;
        }
        answers.remove(0)
    }

    /// Like [`execute_in_order`](crate::execution::execute_in_order).
    pub async fn execute_in_order(
        &self,
        operations: &[Operation<'_>],
        report_progress: impl Fn(usize),
    ) -> Vec<CallResult> {
        self.execute_with_deadline(operations, None, report_progress)
            .await
    }

    /// Like [`Self::execute_in_order`], with the `deadline` of [`Client::submit_with_deadline`].
    pub async fn execute_with_deadline(
        &self,
        operations: &[Operation<'_>],
        deadline: Option<Timestamp>,
        report_progress: impl Fn(usize),
    ) -> Vec<CallResult> {
        run_operations(
            &self.client,
            Some(self),
            operations,
            TimeoutScope::Request,
            deadline,
            report_progress,
        )
        .await
    }

    /// See [`IdIndex::follow_history`].
    pub async fn follow_history(&self) {
        self.get_index().follow_history().await
    }

    /// See [`IdIndex::save_recent_writes`].
    pub async fn save_recent_writes(&self) {
        self.get_index().save_recent_writes().await
    }

    /// Handles `index_behind` for a request that stated `end_index`. Returns whether to send it again.
    pub(crate) async fn advance_index(&self, end_index: u64) -> bool {
        self.get_index()
            .advance_index(end_index, self.update_timeout)
            .await
    }
}
