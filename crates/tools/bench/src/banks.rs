//! The SDK clients of the selected banks, and the two ways in which `bench` calls them.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use crossbeam_channel::Sender;
use heronfield_client::{BankConfig, Client, ClientPool, Limits};
use heronfield_console::progress::start_item_progress;
use heronfield_console::system::raise_file_limit;
use heronfield_protocol::{Genesis, Operation, Reference, Timestamp};
use heronfield_setup::cluster::ClusterDirectory;
use smallvec::SmallVec;

use super::call::{Answer, Arrival, Call, CompletedArrival};
use super::details::DetailsSource;

/// Open files beyond the connections: pollers, timers and output files.
const SPARE_FILE_COUNT: usize = 256;
/// Replicas that are still not connected after this time without a new connection count as down.
const CONNECT_IDLE_TIMEOUT: Duration = Duration::from_secs(2);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(20);
/// [`Banks::execute_until_answered`] fails after this time without any answer.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(60);
/// The most calls that [`Banks::execute_until_answered`] has in flight.
const MAX_PENDING_CALLS: usize = 100_000;
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Time 0 of a run on both clocks.
#[derive(Clone, Copy)]
pub(super) struct RunClock {
    start: Instant,
    start_time: Timestamp,
}

impl RunClock {
    pub(super) fn start_now() -> Self {
        Self {
            start: Instant::now(),
            start_time: Timestamp::read_clock(),
        }
    }

    pub(super) fn get_start(self) -> Instant {
        self.start
    }

    pub(super) fn read_offset_us(self) -> u64 {
        self.start.elapsed().as_micros() as u64
    }
}

/// One client per selected bank, by bank index.
pub(super) struct Banks {
    clients: Vec<Client>,
    reference: Reference<'static>,
    details: Option<DetailsSource>,
}

impl Banks {
    /// Connects every bank to every replica that is up. Transfers carry `reference` and `details`.
    pub(super) fn connect_all(
        directory: &ClusterDirectory,
        bank_ids: &[u32],
        thread_count: usize,
        limits: Limits,
        reference: Reference<'static>,
        details: Option<DetailsSource>,
    ) -> Result<Self> {
        let genesis = Genesis::read_file(&directory.get_genesis_path())?;
        let replica_count = genesis.replicas.len();
        raise_file_limit((bank_ids.len() * replica_count + SPARE_FILE_COUNT) as u64)?;
        let pool = ClientPool::start_threads(genesis, thread_count)?;
        let connect_bank = |&bank_id| {
            pool.connect_bank(
                &BankConfig::load_file(directory.get_bank_config_path(bank_id))?,
                limits,
            )
            // The load never changes the date of an id, and measures the ledger alone.
        };
        let banks = Self {
            clients: bank_ids
                .iter()
                .map(connect_bank)
                .collect::<Result<_, _>>()?,
            reference,
            details,
        };
        banks.wait_until_connected(replica_count)?;
        Ok(banks)
    }

    fn wait_until_connected(&self, replica_count: usize) -> Result<()> {
        let expected_count = (self.clients.len() * replica_count) as u64;
        let progress = start_item_progress("Connecting", expected_count);
        let mut progress_at = Instant::now();
        while progress.position() < expected_count {
            std::thread::sleep(POLL_INTERVAL);
            let connected_count = self
                .clients
                .iter()
                .map(|client| client.get_connected_count() as u64)
                .sum();
            if connected_count > progress.position() {
                progress.set_position(connected_count);
                progress_at = Instant::now();
            }
            match self.clients.iter().find(|client| {
                client.get_connected_count() < client.get_current_committee().get_weak_quorum_size()
            }) {
                None if progress_at.elapsed() >= CONNECT_IDLE_TIMEOUT => break,
                Some(client) if progress_at.elapsed() >= CONNECT_TIMEOUT => {
                    let errors = client
                        .list_connection_errors()
                        .into_iter()
                        .map(|(index, error)| format!("replica {index}: {error}"));
                    bail!(
                        "bank {} cannot reach the cluster ({})",
                        client.get_bank_id(),
                        Vec::from_iter(errors).join("; ")
                    );
                }
                _ => {}
            }
        }
        Ok(())
    }

    pub(super) fn get_clients(&self) -> &[Client] {
        &self.clients
    }

    pub(super) fn get_details_source(&self) -> Option<&DetailsSource> {
        self.details.as_ref()
    }

    /// Returns how many requests all banks have signed.
    pub(super) fn count_requests(&self) -> u64 {
        self.clients.iter().map(Client::get_request_count).sum()
    }

    /// Submits `arrival` once, without blocking, and sends it to `sender` when it completes.
    pub(super) fn submit_arrival(
        &self,
        arrival: Arrival,
        clock: RunClock,
        sender: &Sender<CompletedArrival>,
    ) {
        let build_operation = |call: &Call| {
            let details = self.details.as_ref().zip(call.get_transfer());
            call.build_operation(clock.start_time, &self.reference)
                .with_details(details.map(|(source, transfer)| source.get_details(transfer.id)))
        };
        let operations: SmallVec<[Operation<'_>; 1]> =
            arrival.calls.iter().map(build_operation).collect();
        let (sender, invoke_us) = (sender.clone(), clock.read_offset_us());
        self.clients[arrival.bank_index].submit_operations(&operations, move |results| {
            let (complete_us, answers) = (
                clock.read_offset_us() + 1,
                results.iter().map(Answer::from).collect(),
            );
            // The receiver is gone only if the run has already failed.
            let _ = sender.send(CompletedArrival {
                arrival,
                invoke_us,
                complete_us,
                answers,
            });
        });
    }

    /// Submits `arrivals`, and each call again until it has a result. `record` sees every attempt.
    pub(super) fn execute_until_answered(
        &self,
        arrivals: impl IntoIterator<Item = Arrival>,
        clock: RunClock,
        mut record: impl FnMut(&CompletedArrival) -> Result<()>,
    ) -> Result<()> {
        let (sender, receiver) = crossbeam_channel::unbounded();
        let mut arrivals = arrivals.into_iter().fuse();
        let mut retries: VecDeque<(Instant, Arrival)> = VecDeque::new();
        let (mut pending_count, mut answered_at) = (0, Instant::now());
        loop {
            while pending_count < MAX_PENDING_CALLS
                && let Some(arrival) = arrivals.next()
            {
                pending_count += arrival.calls.len();
                self.submit_arrival(arrival, clock, &sender);
            }
            while let Some((_, arrival)) =
                retries.pop_front_if(|(due_at, _)| *due_at <= Instant::now())
            {
                self.submit_arrival(arrival, clock, &sender);
            }
            if pending_count == 0 {
                return Ok(());
            }
            ensure!(
                answered_at.elapsed() < ANSWER_TIMEOUT,
                "the cluster answered no call for {ANSWER_TIMEOUT:?}"
            );
            let Ok(completed) = receiver.recv_timeout(POLL_INTERVAL) else {
                continue;
            };
            record(&completed)?;
            let unanswered = completed
                .iterate_calls()
                .filter(|(_, answer)| !matches!(answer, Answer::Result { .. }));
            let calls: SmallVec<_> = unanswered.map(|(call, _)| *call).collect();
            if calls.len() < completed.answers.len() {
                pending_count -= completed.answers.len() - calls.len();
                answered_at = Instant::now();
            }
            if !calls.is_empty() {
                retries.push_back((
                    Instant::now() + POLL_INTERVAL,
                    Arrival {
                        calls,
                        ..completed.arrival
                    },
                ));
            }
        }
    }
}
