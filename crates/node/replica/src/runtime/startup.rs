//! Builds the queues and starts the threads of a replica.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, bounded, unbounded};
use heronfield_admission::{CreditScheduler, KeyDirectory, compute_bank_loop_count};
use heronfield_consensus_stage::{ConsensusSetup, RoleStage, WalCommand, WalStage};
use heronfield_protocol::{Committee, EpochConfig, Genesis, OBSERVER_INDEXES};
use heronfield_state::{FeedInput, StageId, StateConfig};
use heronfield_storage::{DataDirectory, FileSystem, RetryingFileSystem, TimeoutFileSystem};
use heronfield_transport::{
    ConnectionKind, Dialer, EventLoop, Identity, Listener, ListenerOptions, raise_file_limit,
};
use parking_lot::RwLock;

use super::announcer::Announcer;
use super::archive_loop::ArchiveLoop;
use super::bank_loop::{BankCommand, BankLoop};
use super::busy_polling::BusyPolling;
use super::epochs::{EpochFiles, load_identity, start_proof_polling};
use super::ordering_loop::{OrderingCommand, OrderingLoop};
use super::peer_links::{PeerDialer, PeerLinks};
use super::router::{ChargedStateInput, Router};
use super::status_loop::StatusLoop;
use super::transfer_loop::{TransferCommand, TransferLoop};
use super::verifier::{CountedJob, VerifierQueue, run_verifier};
use super::worker::{
    MAX_FEED_BLOCK_COUNT, Worker, WorkerMessage, run_feed_stage, run_state_stage, run_wal_stage,
};
use super::{Environment, Replica};
use crate::monitoring::{Metrics, MonitoringServer, MonitoringSources, SharedStatus};
use crate::peer_table::PeerTable;
use crate::{ArchivePolicy, ReplicaConfig, ReplicaError, ReplicaKeys, open_data_directory};

/// File descriptors for everything but banks: files, pollers, peers and status queries.
const RESERVED_FILE_COUNT: u64 = 512;
/// The part of those that no accepted socket may have.
const EXCLUSIVE_FILE_COUNT: u64 = 256;
/// The most unauthenticated connections. Reconnecting banks beyond it back off and retry.
const MAX_HANDSHAKE_COUNT: usize = 2048;

/// The limit on a call to the archive, which may be a network mount. The threads that use it also
/// store certificates and serve peers.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(5);

/// A shortage of descriptors or of kernel memory that lasts this long fails the call, which may end the process.
pub(super) const EXHAUSTION_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) fn start_replica(
    config: &ReplicaConfig,
    environment: Environment,
    is_stop_requested: &Arc<AtomicBool>,
) -> Result<Replica, ReplicaError> {
    let genesis = Genesis::read_file(&config.genesis_file)?;
    let (keys, newest) = load_identity(config, &genesis)?;
    // The proofs are stored before any block of their epoch, so no file of later rules is ever opened.
    newest.get_rules_version().require_support()?;
    let committee = keys.committee.clone();
    let identity = Identity::from_seed(&keys.tls_key.expose_seed())?;
    let file_limit = raise_file_limit(genesis.banks.len() as u64 + RESERVED_FILE_COUNT)?;
    let (router, inputs) = build_router(config, &genesis, &keys, &environment)?;
    let directory = open_data_directory(&*environment.file_system, config, &committee)?;
    let [.., archive_marker] = DataDirectory::build_volume_markers(&config.data_directory);
    let file_system = Arc::new(
        TimeoutFileSystem::new(
            Arc::new(RetryingFileSystem::new(
                environment.file_system,
                EXHAUSTION_TIMEOUT,
                Arc::clone(is_stop_requested),
            )),
            directory.get_archive_path(),
            ARCHIVE_TIMEOUT,
        )
        .with_volume_marker(archive_marker, EXHAUSTION_TIMEOUT),
    );

    let monitoring_server = MonitoringServer::start_server(MonitoringSources {
        metrics: router.metrics.clone(),
        status: router.status.clone(),
        peers: router.peers.clone(),
        file_system: file_system.clone(),
        directories: [
            ("wal", directory.get_wal_path()),
            ("state", directory.get_state_path()),
            ("archive", directory.get_archive_path()),
        ],
        config: config.clone(),
        tls_key: keys.tls_key.clone(),
    })?;
    let listener = start_listener(config, &identity, file_limit, &router)?;
    let dialer = PeerDialer::new(ConnectionKind::Status, &identity, &router);
    let status_loop = StatusLoop::new(router.clone(), Announcer::new(dialer));
    let mut replica = Replica {
        event_loops: vec![
            inputs.status_loop.spawn_thread("status", status_loop)?,
            inputs.archive_loop.spawn_thread(
                "archive",
                ArchiveLoop::new(
                    file_system.clone(),
                    &directory,
                    genesis.parameters,
                    router.clone(),
                ),
            )?,
        ],
        listener,
        monitoring_server,
        workers: Vec::new(),
        data_directory: directory,
        file_system: file_system.clone(),
        router: router.clone(),
        outcome_queue: inputs.outcome_queue,
    };
    let epoch_files = EpochFiles {
        file_system: file_system.clone(),
        state_path: replica.data_directory.get_state_path(),
        key_file: config.tls_key_file.clone(),
        is_stop_requested: Arc::clone(is_stop_requested),
    };
    let stage = replica.start_wal_stage(config, &genesis, &keys, &epoch_files, inputs.wal_queue)?;
    let committee = stage.get_committee().clone();
    router.peers.set_committee(&committee);
    router
        .ordering_loop
        .send_command(OrderingCommand::Committee(newest));
    replica.start_feed_stage(inputs.feed_queue)?;
    replica.start_verifiers(inputs.verifier_queues)?;
    let build_links = |kind| PeerLinks::new(kind, &identity, &router);
    let ordering_loop = OrderingLoop::new(
        stage,
        epoch_files,
        build_links(ConnectionKind::Consensus),
        BusyPolling::new(config.busy_poll_us, get_core_count()),
        router.clone(),
    );
    replica.event_loops.push(
        inputs
            .ordering_loop
            .spawn_thread("ordering", ordering_loop)?,
    );
    let transfer_loop =
        TransferLoop::new(build_links(ConnectionKind::StateTransfer), router.clone());
    replica.event_loops.push(
        inputs
            .transfer_loop
            .spawn_thread("transfer", transfer_loop)?,
    );
    for (index, bank_loop) in inputs.bank_loops.into_iter().enumerate() {
        replica.event_loops.push(bank_loop.spawn_thread(
            &format!("bank-{index}"),
            BankLoop::new(config, router.clone()),
        )?);
    }
    replica.start_state_stages(
        config,
        &genesis,
        &committee,
        file_system,
        inputs.state_queues,
    )?;
    start_proof_polling(Arc::downgrade(&router), keys.tls_key)?;
    tracing::info!(index = %keys.index, address = config.listen_address, "replica started");
    Ok(replica)
}

/// The receiving ends of the [`Router`]'s queues.
struct Inputs {
    ordering_loop: EventLoop<OrderingCommand>,
    transfer_loop: EventLoop<TransferCommand>,
    status_loop: EventLoop<()>,
    archive_loop: EventLoop<()>,
    bank_loops: Vec<EventLoop<BankCommand>>,
    wal_queue: Receiver<WorkerMessage<WalCommand>>,
    feed_queue: Receiver<WorkerMessage<FeedInput>>,
    verifier_queues: Vec<Receiver<WorkerMessage<CountedJob>>>,
    state_queues: Vec<Receiver<WorkerMessage<ChargedStateInput>>>,
    outcome_queue: Receiver<Result<(), ReplicaError>>,
}

fn build_router(
    config: &ReplicaConfig,
    genesis: &Genesis,
    ReplicaKeys {
        committee, index, ..
    }: &ReplicaKeys,
    environment: &Environment,
) -> Result<(Arc<Router>, Inputs), ReplicaError> {
    let dialer = Dialer::start_threads(1)?;
    let default_thread_count = compute_bank_loop_count(get_core_count());
    let bank_thread_count = config
        .bank_thread_count
        .map_or(default_thread_count, NonZeroUsize::get);
    let (wal_sender, wal_queue) = unbounded();
    let (feed_sender, feed_queue) = bounded(MAX_FEED_BLOCK_COUNT);
    let (state_senders, state_queues) = StageId::ALL.iter().map(|_| unbounded()).unzip();
    let (verifier_senders, verifier_queues) =
        (0..bank_thread_count).map(|_| VerifierQueue::new()).unzip();
    let (outcome_sender, outcome_queue) = bounded(1);
    let inputs = Inputs {
        ordering_loop: EventLoop::new(&dialer)?,
        transfer_loop: EventLoop::new(&dialer)?,
        status_loop: EventLoop::new(&dialer)?,
        archive_loop: EventLoop::new(&dialer)?,
        bank_loops: (0..bank_thread_count)
            .map(|_| EventLoop::new(&dialer))
            .collect::<Result<_, _>>()?,
        wal_queue,
        feed_queue,
        verifier_queues,
        state_queues,
        outcome_queue,
    };
    let mut status = SharedStatus::new(*index);
    status.is_archive_discarded = config.archive == ArchivePolicy::Discard;
    let router = Router {
        block_schedule: Default::default(),
        cluster_id: committee.get_cluster_id(),
        peers: Arc::new(PeerTable::new(
            committee.clone(),
            *index,
            config.list_locations(),
        )),
        blocked_flags: (0..OBSERVER_INDEXES.end).map(|_| false.into()).collect(),
        credit_scheduler: CreditScheduler::new_shared(Instant::now()),
        bank_keys: RwLock::new(KeyDirectory::from_genesis(genesis)),
        status: Arc::new(status),
        metrics: Arc::new(Metrics::default()),
        traffic_filter: environment.traffic_filter.clone(),
        wall_clock: environment.wall_clock.clone(),
        origin: Instant::now(),
        ordering_loop: inputs.ordering_loop.get_handle(),
        transfer_loop: inputs.transfer_loop.get_handle(),
        status_loop: inputs.status_loop.get_handle(),
        archive_loop: inputs.archive_loop.get_handle(),
        bank_loops: inputs
            .bank_loops
            .iter()
            .map(EventLoop::get_handle)
            .collect(),
        wal_queue: wal_sender,
        feed_queue: feed_sender,
        verifier_queues: verifier_senders,
        state_queues: state_senders,
        outcome_queue: outcome_sender,
    };
    router.set_blocked_peers(&config.blocked_peers);
    Ok((Arc::new(router), inputs))
}

pub(crate) fn get_core_count() -> usize {
    std::thread::available_parallelism().map_or(1, NonZeroUsize::get)
}

fn start_listener(
    config: &ReplicaConfig,
    identity: &Identity,
    file_limit: u64,
    router: &Arc<Router>,
) -> Result<Listener, ReplicaError> {
    let options = ListenerOptions {
        address: config.listen_address.clone(),
        identity: identity.clone(),
        cluster_id: router.cluster_id.0.0,
        thread_count: (get_core_count() / 8).clamp(1, 2),
        max_handshake_count: MAX_HANDSHAKE_COUNT,
        descriptor_limit: file_limit - EXCLUSIVE_FILE_COUNT,
        is_injected_delay_allowed: config.has_injected_delay(),
        gate: router.get_link_gate(),
    };
    Ok(Listener::bind_address(options, router.clone())?)
}

impl Replica {
    /// Reads the WAL, starts its thread and returns the ordering stage that continues from it.
    fn start_wal_stage(
        &mut self,
        config: &ReplicaConfig,
        genesis: &Genesis,
        keys: &ReplicaKeys,
        epoch_files: &EpochFiles,
        queue: Receiver<WorkerMessage<WalCommand>>,
    ) -> Result<RoleStage, ReplicaError> {
        let (router, wal_path) = (&self.router, self.data_directory.get_wal_path());
        let (wal_stage, recovered_log) = WalStage::open_log(
            epoch_files.file_system.clone(),
            &wal_path,
            config.wal.build_config(),
            &keys.committee,
        )
        .map_err(ReplicaError::Wal)?;
        if let Some(block) = recovered_log.get_record().get_unapplied_reset() {
            return Err(ReplicaError::UnappliedReset(block.view.get_reset_number()));
        }
        let run = move |router: &Router| run_wal_stage(wal_stage, &queue, router);
        self.workers.push(Worker::spawn_thread(
            "wal",
            router,
            router.wal_queue.clone(),
            run,
        )?);
        let committee =
            epoch_files.choose_committee(keys, recovered_log.get_record().get_epoch())?;
        epoch_files.store_committee(&committee)?;
        let setup = ConsensusSetup {
            epoch: EpochConfig::from_genesis(genesis, &committee),
            index: keys.index,
            consensus_key: keys.consensus_key.clone(),
            config: config.consensus,
        };
        Ok(RoleStage::new(
            setup,
            recovered_log,
            rand::random(),
            router.read_clocks(),
        )?)
    }

    fn start_verifiers(
        &mut self,
        queues: Vec<Receiver<WorkerMessage<CountedJob>>>,
    ) -> Result<(), ReplicaError> {
        for (receiver, queue) in queues.into_iter().zip(&self.router.verifier_queues) {
            let run = move |router: &Router| {
                run_verifier(&receiver, router);
                Ok(())
            };
            self.workers.push(Worker::spawn_thread(
                "verifier",
                &self.router,
                queue.sender.clone(),
                run,
            )?);
        }
        Ok(())
    }

    fn start_feed_stage(
        &mut self,
        queue: Receiver<WorkerMessage<FeedInput>>,
    ) -> Result<(), ReplicaError> {
        let run = move |router: &Router| {
            run_feed_stage(&queue, router);
            Ok(())
        };
        let sender = self.router.feed_queue.clone();
        self.workers
            .push(Worker::spawn_thread("feed", &self.router, sender, run)?);
        Ok(())
    }

    fn start_state_stages(
        &mut self,
        config: &ReplicaConfig,
        genesis: &Genesis,
        committee: &Committee,
        file_system: Arc<dyn FileSystem>,
        queues: Vec<Receiver<WorkerMessage<ChargedStateInput>>>,
    ) -> Result<(), ReplicaError> {
        let archive_path =
            (config.archive == ArchivePolicy::Keep).then(|| self.data_directory.get_archive_path());
        let mut state_config = StateConfig::new(
            self.router.peers.get_own_index(),
            self.data_directory.get_state_path(),
            archive_path,
            rand::random(),
        );
        state_config.wal_directory = Some(self.data_directory.get_wal_path());
        config.state.apply_to(&mut state_config);
        let stages = heronfield_state::build_stages(state_config, genesis, committee, file_system);
        for ((stage_id, stage), queue) in StageId::ALL.into_iter().zip(stages).zip(queues) {
            let sender = self.router.state_queues[stage_id as usize].clone();
            let run = move |router: &Router| run_state_stage(stage_id, stage, &queue, router);
            self.workers.push(Worker::spawn_thread(
                stage_id.get_name(),
                &self.router,
                sender,
                run,
            )?);
        }
        Ok(())
    }
}
