//! Replicas that speak the real transport but order nothing.

mod receipt;

use std::collections::{HashSet, VecDeque};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use heronfield_client::{BankConfig, ReplicaEndpoint};
use heronfield_protocol::activity::{HistoryRange, Page};
use heronfield_protocol::bank_message::{AddressedMessage, RefusalReason};
use heronfield_protocol::credit::Demand;
use heronfield_protocol::operation::decode_operations;
use heronfield_protocol::outcome::encode_outcomes;
use heronfield_protocol::request::{BANK_WINDOW_BYTES, MAX_REQUEST_BYTES};
use heronfield_protocol::{
    AccountId, ActivityQuery, BankId, BankMessage, BankName, Command, Compact, Detail, Digest,
    Event, Genesis, GenesisReplica, Operation, OperationId, Outcome, Parameters, Receiver,
    ReceivingMode, Record, RecordedReset, Reply, Request, ResetList, ResultCode, SigningKey,
    Timestamp, WriteEvent, encode_value,
};
use heronfield_transport::{
    Admission, Authorizer, CloseReason, ConnectionId, ConnectionKind, ConnectionLimits,
    Connections, Dialer, EventLoop, Handler, Identity, Listener, ListenerOptions, LoopAddress,
    Peer, RawPublicKey, Refusal, ThreadGuard,
};
use tempfile::TempDir;

/// How a mock replica answers. An honest one returns a read's account number as its sequence.
#[derive(Clone, Copy, PartialEq)]
pub enum Behavior {
    /// Answers every request.
    Honest,
    /// Answers `throttled` to the first read of each odd account.
    ThrottlesOnce,
    /// Answers `malformed` to a request with an operation that rules 3 lack.
    HasRules3,
    /// Answers `unauthorized` to a request that reads account 1, as if the key became valid after it.
    RefusesRequestOfAccount1,
    /// Answers `queued` to each write, and `unauthorized` to each read.
    QueuesWritesAndRefusesReads,
    /// Sends a wrong reply three times.
    Lies,
    /// Sends frames that are not messages.
    SendsGarbage,
    /// Accepts connections and never reads from them.
    NeverReads,
    /// Closes its first connection instead of answering.
    DropsFirstConnection,
    /// Does not know the bank's key.
    RefusesKey,
    /// Refuses the first copy of each request with `not_ready`.
    RefusesFirstCopy,
    /// Ignores `ReadPage` until a subscription arrives at least a second after the first one.
    RequiresRenewal,
    /// Closes the connection instead of answering the first copy of each `ReadPage`.
    DisconnectsBeforeEachPage,
    /// Answers `too_old` to everything but a subscription, which needs no history.
    LacksHistory,
    /// Has every record, and answers each query with a page that has no details.
    LacksDetails,
    /// Lists every bank without an encryption key, but answers `unauthorized` to a `GetReceiver` of bank 2.
    FailsKeyLookupOfBank2,
    /// Answers `ok` with the `expires_at` of the request as the sequence.
    EchoesExpiry,
    /// Answers `history_unavailable` to everything.
    HasArchiveGap,
    /// Sends its pages over a link that takes this long per record index.
    SendsPagesSlowly(Duration),
    /// Answers no request that has more operations than this, as if the bank's link were too slow for it.
    AnswersUpTo(usize),
    /// Answers no request that requires an earlier one, as if that had taken the link for the whole timeout.
    IgnoresPipelinedRequests,
    /// Has the history of `answer_archive_query`, with both writes at a block time that never advances.
    /// A view reset precedes the first subscription after `reset` is set. If `is_lossy`, the writes follow it.
    ResetsWithFrozenTime {
        /// Triggers the reset.
        reset: &'static OnceLock<()>,
        /// Whether the reset drops records.
        is_lossy: bool,
    },
    /// What [`Self::ResetsWithFrozenTime`] becomes.
    HasResetWithFrozenTime {
        /// Whether the reset has dropped records.
        is_lossy: bool,
    },
    /// Counts queries and answers none.
    IgnoresQueries,
    /// Counts and ignores a query for details that names one replica, and answers `too_old` to any other.
    IgnoresSingleReplicaQueries,
    /// Answers `throttled` for this long after its first request, and then nothing.
    ThrottlesFor(Duration),
    /// Is in the first view after a reset, and answers a query with a receipt of the history after this reset.
    SendsReceiptOfReset(u32),
    /// Has no write, and a calendar time that is this far behind the bank's clock.
    LagsBy(Duration),
    /// Has this block time, and answers `too_new` to a write whose request expires more than this much later.
    LimitsExpiry(Timestamp, Duration),
}

const DAY_US: u64 = 24 * 3600 * 1_000_000;

type DigestSet = Arc<Mutex<HashSet<Digest>>>;

struct MockReplica {
    behavior: Behavior,
    genesis: Genesis,
    seen_accounts: HashSet<AccountId>,
    status_connections: HashSet<ConnectionId>,
    refused_digests: HashSet<Digest>,
    first_subscription_at: Option<Instant>,
    first_request_at: Option<Instant>,
    ignored_queries: DigestSet,
    /// The replies on the slow link, with the times at which they arrive.
    delayed_replies: VecDeque<(Instant, ConnectionId, Vec<u8>)>,
}

impl MockReplica {
    fn decide_outcome(&mut self, operation: &Operation<'_>) -> Outcome {
        if *operation == Operation::Query(ActivityQuery::ListResets) {
            // The other behaviors' resets are from before rules version 4.
            let mut list = Box::<ResetList>::default();
            if let Behavior::HasResetWithFrozenTime { is_lossy } = self.behavior {
                let record_index = if is_lossy { 10 } else { 30 };
                list.resets.push(RecordedReset {
                    reset_number: 1,
                    record_index,
                });
            }
            return Outcome {
                detail: Detail::Resets(list),
                ..Outcome::new(ResultCode::Ok, 0)
            };
        }
        if self.behavior == Behavior::HasArchiveGap {
            return Outcome::new(ResultCode::HistoryUnavailable, 0);
        }
        if matches!(
            self.behavior,
            Behavior::LacksHistory | Behavior::IgnoresSingleReplicaQueries
        ) && !matches!(operation, Operation::Query(ActivityQuery::Subscribe { .. }))
        {
            return Outcome::new(ResultCode::TooOld, 0);
        }
        if let Behavior::SendsPagesSlowly(_) = self.behavior
            && let Operation::Query(ActivityQuery::ReadPage {
                start_index,
                end_index,
                max_entry_count,
                ..
            }) = *operation
        {
            let page = Page {
                end_index: end_index.min(start_index + u64::from(max_entry_count)),
                ..Page::build_empty(start_index)
            };
            return Outcome {
                detail: Detail::Page(Box::new(page)),
                ..Outcome::new(ResultCode::Ok, 0)
            };
        }
        match (self.behavior, operation) {
            (Behavior::SendsReceiptOfReset(number), Operation::Query(_)) => {
                return Outcome {
                    detail: Detail::Receipt(receipt::build_receipt(&self.genesis, number).into()),
                    ..Outcome::new(ResultCode::Ok, 0)
                };
            }
            (Behavior::LacksDetails, Operation::Query(_)) => {
                let page = heronfield_protocol::DetailsPage {
                    end_index: 1,
                    entries: Vec::new(),
                };
                return Outcome {
                    detail: Detail::Details(Box::new(page)),
                    ..Outcome::new(ResultCode::Ok, 0)
                };
            }
            (Behavior::FailsKeyLookupOfBank2, &Operation::GetReceiver(BankName::Id(bank_id))) => {
                let receiver = Receiver {
                    bank_id,
                    mode: ReceivingMode::Automatic,
                    encryption_key: None,
                };
                return match bank_id {
                    BankId(2) => Outcome::new(ResultCode::Unauthorized, 0),
                    _ => Outcome {
                        detail: Detail::Receiver(Box::new(receiver)),
                        ..Outcome::new(ResultCode::Ok, 0)
                    },
                };
            }
            (Behavior::LagsBy(lag), Operation::CheckTime(time))
                if time.saturating_add(lag) > Timestamp::read_clock() =>
            {
                return Outcome::new(ResultCode::Throttled, 0);
            }
            (
                Behavior::ResetsWithFrozenTime { .. } | Behavior::HasResetWithFrozenTime { .. },
                Operation::Query(query),
            ) => {
                if let Behavior::ResetsWithFrozenTime { reset, is_lossy } = self.behavior
                    && reset.get().is_some()
                    && matches!(query, ActivityQuery::Subscribe { .. })
                {
                    self.behavior = Behavior::HasResetWithFrozenTime { is_lossy };
                }
                let is_after_writes = matches!(query, ActivityQuery::FindRange { from, .. } if *from > Some(Timestamp(30 * DAY_US)));
                let mut outcome = match is_after_writes {
                    true => answer_archive_query(*query),
                    false => answer_archive_query(select_whole_history(*query)),
                };
                if let Behavior::ResetsWithFrozenTime { is_lossy: true, .. } = self.behavior
                    && let Detail::Page(page) = &mut outcome.detail
                {
                    page.entries = Default::default();
                }
                return outcome;
            }
            (Behavior::LimitsExpiry(timestamp, _), &Operation::Query(query)) => {
                let mut outcome = answer_archive_query(query);
                if let Detail::Range(range) = &mut outcome.detail {
                    range.timestamp = timestamp;
                }
                return outcome;
            }
            (Behavior::QueuesWritesAndRefusesReads, Operation::Write(_)) => {
                return Outcome::new(ResultCode::Queued, 1);
            }
            (Behavior::QueuesWritesAndRefusesReads, _) => {
                return Outcome::new(ResultCode::Unauthorized, 0);
            }
            (Behavior::LagsBy(_), Operation::GetTransfer { .. }) => {
                return Outcome::new(ResultCode::NotFound, 0);
            }
            _ => {}
        }
        if let Operation::Query(query) = operation {
            return answer_query(*query, self.behavior == Behavior::Lies);
        }
        let account = if let Operation::GetAccount(account) = operation {
            *account
        } else {
            AccountId(0)
        };
        match self.behavior {
            Behavior::Lies => Outcome::new(ResultCode::InsufficientFunds, 0),
            Behavior::ThrottlesFor(_) => Outcome::new(ResultCode::Throttled, 0),
            Behavior::ThrottlesOnce if account.0 % 2 == 1 && self.seen_accounts.insert(account) => {
                Outcome::new(ResultCode::Throttled, 0)
            }
            _ => Outcome::new(ResultCode::Ok, account.0),
        }
    }
}

/// The history has 30 records, one per day, of which the last is retained. The bank's writes are on
/// days 13 and 25.
fn answer_archive_query(query: ActivityQuery) -> Outcome {
    let detail = match query {
        ActivityQuery::FindRange { from, .. } => {
            let start_index = from.map_or(29, |time| time.0.div_ceil(DAY_US).min(30));
            let range = HistoryRange {
                start_index,
                end_index: 30,
                record_count: 30,
                timestamp: Timestamp(30 * DAY_US),
                account: None,
            };
            Detail::Range(Box::new(range))
        }
        ActivityQuery::ReadWrites {
            start_index,
            end_index,
            ..
        } => {
            let mut page = Page {
                end_index,
                ..Page::build_empty(start_index)
            };
            let writes = [13, 25].into_iter();
            for day in writes.filter(|day| (start_index..end_index).contains(day)) {
                let record = Record {
                    sequence: 1,
                    timestamp: Timestamp(day * DAY_US),
                    event: Event::Write(WriteEvent {
                        bank_id: BankId(1),
                        id: OperationId::from_u128(day.into()),
                        age_us: 0,
                        result: ResultCode::Ok,
                        counterparty_id: None,
                        terms_digest: None,
                        details: None,
                        command: Command::Marker,
                    }),
                };
                page.entries.push_record(day, &record.encode_to_vec());
            }
            Detail::Page(Box::new(page))
        }
        query => panic!("query={query:?}"),
    };
    Outcome {
        detail,
        ..Outcome::new(ResultCode::Ok, 0)
    }
}

/// Returns the query by which a feed gets the whole history of `answer_archive_query`.
fn select_whole_history(query: ActivityQuery) -> ActivityQuery {
    match query {
        ActivityQuery::FindRange { .. } => ActivityQuery::FindRange {
            account_id: None,
            from: Some(Timestamp(0)),
            to: None,
        },
        _ => ActivityQuery::ReadWrites {
            start_index: 0,
            end_index: 30,
            max_entry_count: 2,
        },
    }
}

/// The history has 10 records, of which the bank may see none. A liar claims another length.
fn answer_query(query: ActivityQuery, is_lying: bool) -> Outcome {
    let record_count = if is_lying { 99 } else { 10 };
    let page = match query {
        ActivityQuery::Subscribe { .. } => Page::build_empty(record_count),
        ActivityQuery::ReadPage { start_index, .. } => Page {
            end_index: record_count,
            ..Page::build_empty(start_index)
        },
        _ => {
            return Outcome::new(
                if is_lying {
                    ResultCode::Ok
                } else {
                    ResultCode::NotFound
                },
                0,
            );
        }
    };
    Outcome {
        detail: Detail::Page(Box::new(page)),
        ..Outcome::new(ResultCode::Ok, 0)
    }
}

impl Handler for MockReplica {
    type Command = ();

    fn handle_command(&mut self, _: &mut Connections, (): ()) {}

    fn handle_disconnected(&mut self, _: &mut Connections, _: ConnectionId, _: &CloseReason) {}

    fn handle_connected(&mut self, connections: &mut Connections, id: ConnectionId, peer: &Peer) {
        if peer.hello.kind == ConnectionKind::Status {
            self.status_connections.insert(id);
        }
        connections.set_paused(id, self.behavior == Behavior::NeverReads);
    }

    fn finish_iteration(&mut self, connections: &mut Connections) -> Option<Instant> {
        let now = Instant::now();
        while let Some((_, id, reply)) = self.delayed_replies.pop_front_if(|reply| reply.0 <= now) {
            connections.send_frame(id, &reply);
        }
        self.delayed_replies.front().map(|reply| reply.0)
    }

    fn handle_frame(&mut self, connections: &mut Connections, id: ConnectionId, frame: &[u8]) {
        // After a failed handshake the SDK asks for epoch proofs, of which the mock has none.
        if self.status_connections.remove(&id) {
            return connections.close_connection(id);
        }
        if let Some(demand) = Demand::parse_frame(frame) {
            connections.send_frame(
                id,
                &encode_value(&BankMessage::Grant(demand.build_full_grant())),
            );
            return;
        }
        let request = Request::parse_bytes(frame).unwrap();
        let mut operations = Vec::new();
        decode_operations(
            request.get_payload(),
            request.get_operation_count(),
            &mut operations,
        )
        .unwrap();
        let refusal = operations.iter().find_map(|operation| match self.behavior {
            Behavior::HasRules3
                if operation.get_min_rules() > heronfield_protocol::RulesVersion::V3 =>
            {
                Some(ResultCode::Malformed)
            }
            Behavior::LimitsExpiry(time, lifetime)
                if matches!(operation, Operation::Write(_))
                    && request.get_header().expires_at > time.saturating_add(lifetime) =>
            {
                Some(ResultCode::TooNew)
            }
            Behavior::RefusesRequestOfAccount1
                if *operation == Operation::GetAccount(AccountId(1)) =>
            {
                Some(ResultCode::Unauthorized)
            }
            _ => None,
        });
        let outcomes = Vec::from_iter(operations.iter().map(|operation| match refusal {
            Some(result) => Outcome::new(result, 0),
            None if self.behavior == Behavior::EchoesExpiry => {
                Outcome::new(ResultCode::Ok, request.get_header().expires_at.0)
            }
            None => self.decide_outcome(operation),
        }));
        let has_reset = matches!(
            self.behavior,
            Behavior::SendsReceiptOfReset(_) | Behavior::HasResetWithFrozenTime { .. }
        );
        let reply = Reply {
            view: heronfield_protocol::View::for_reset(has_reset.into()),
            request_digest: request.get_digest(),
            payload: encode_outcomes(&outcomes).into(),
        };
        let reply = encode_value(&BankMessage::Reply(reply));
        let first_request_at = *self.first_request_at.get_or_insert_with(Instant::now);
        let is_ignored_query = match operations.first() {
            Some(Operation::Query(ActivityQuery::ReadDetails { repliers, .. })) => {
                self.behavior == Behavior::IgnoresQueries || repliers.list_replicas().count() == 1
            }
            Some(Operation::Query(_)) => self.behavior == Behavior::IgnoresQueries,
            _ => false,
        };
        match self.behavior {
            Behavior::ThrottlesFor(duration) if first_request_at.elapsed() > duration => {}
            Behavior::AnswersUpTo(max_count) if operations.len() > max_count => {
                self.ignored_queries
                    .lock()
                    .unwrap()
                    .insert(request.get_digest());
            }
            Behavior::IgnoresPipelinedRequests
                if matches!(operations[0], Operation::RequireWrite { .. }) => {}
            Behavior::IgnoresQueries | Behavior::IgnoresSingleReplicaQueries
                if is_ignored_query =>
            {
                self.ignored_queries
                    .lock()
                    .unwrap()
                    .insert(request.get_digest());
            }
            Behavior::SendsPagesSlowly(record_duration) => {
                let Detail::Page(page) = &outcomes[0].detail else {
                    panic!("operations={operations:?}")
                };
                let start = self
                    .delayed_replies
                    .back()
                    .map_or_else(Instant::now, |reply| reply.0);
                let duration = record_duration * (page.end_index - page.start_index) as u32;
                self.delayed_replies
                    .push_back((start + duration, id, reply));
            }
            Behavior::SendsGarbage => _ = connections.send_frame(id, &[0xff; 9]),
            Behavior::Lies => (0..3).for_each(|_| _ = connections.send_frame(id, &reply)),
            Behavior::RefusesFirstCopy if self.refused_digests.insert(request.get_digest()) => {
                let refusal = AddressedMessage::build_refusal(&request, RefusalReason::NotReady);
                connections.send_frame(id, &encode_value(&refusal.message));
            }
            Behavior::RequiresRenewal => {
                if let [Operation::Query(ActivityQuery::Subscribe { .. })] = operations[..] {
                    let first_at = self.first_subscription_at.get_or_insert_with(Instant::now);
                    if first_at.elapsed() >= Duration::from_secs(1) {
                        self.behavior = Behavior::Honest;
                    }
                    connections.send_frame(id, &reply);
                }
            }
            Behavior::DisconnectsBeforeEachPage
                if matches!(
                    operations[0],
                    Operation::Query(ActivityQuery::ReadPage { .. })
                ) && self.refused_digests.insert(request.get_digest()) =>
            {
                connections.close_connection(id);
            }
            Behavior::DropsFirstConnection => {
                self.behavior = Behavior::Honest;
                connections.close_connection(id);
            }
            _ => _ = connections.send_frame(id, &reply),
        }
    }
}

struct MockAuthorizer(LoopAddress, Behavior);

impl Authorizer for MockAuthorizer {
    fn is_known_key(&self, _: &RawPublicKey) -> bool {
        self.1 != Behavior::RefusesKey
    }

    fn admit_peer(&self, _: &Peer) -> Result<Admission, Refusal> {
        let limits = ConnectionLimits {
            max_frame_size: MAX_REQUEST_BYTES,
            max_queued_size: BANK_WINDOW_BYTES,
        };
        Ok(Admission {
            event_loop: self.0.clone(),
            limits,
            tag: 0,
        })
    }
}

/// Mock replicas on free loopback ports, and the configuration of one bank.
pub struct MockCluster {
    /// The configuration of bank 1.
    pub config: BankConfig,
    /// The requests that any replica with [`Behavior::IgnoresQueries`] or [`Behavior::AnswersUpTo`] has ignored.
    pub ignored_queries: DigestSet,
    _replicas: Vec<(Listener, ThreadGuard)>,
    _directory: TempDir,
}

impl MockCluster {
    /// Starts one replica for each of `behaviors`.
    pub fn start_replicas(behaviors: [Behavior; 7]) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let tls_keys = behaviors.map(|_| SigningKey::generate_random());
        let describe_replica = |(index, tls_key): (usize, &SigningKey)| GenesisReplica {
            consensus_key: receipt::build_consensus_key(index).get_public_key(),
            tls_key: tls_key.get_public_key(),
            operator_key: SigningKey::generate_random().get_public_key(),
        };
        let genesis = Genesis::new(
            Timestamp::read_clock(),
            Parameters {
                segment_record_count: 4,
                ..Parameters::default()
            },
            tls_keys.iter().enumerate().map(describe_replica).collect(),
            Vec::new(),
        );
        let ignored_queries = DigestSet::default();
        let replicas = Vec::from_iter(behaviors.iter().zip(&tls_keys).map(|(&behavior, key)| {
            start_replica(&genesis, behavior, key, ignored_queries.clone())
        }));
        let describe_endpoint = |(listener, _): &(Listener, _)| ReplicaEndpoint {
            address: listener.get_local_address().to_string(),
            delay_us: 0,
        };
        let config = BankConfig {
            bank_id: BankId(1),
            key_file: directory.path().join("bank.key"),
            genesis_file: directory.path().join("genesis.json"),
            spare_feed_replica_count: 0,
            csv: Default::default(),
            time_zone: None,
            replicas: replicas.iter().map(describe_endpoint).collect(),
        };
        SigningKey::generate_random()
            .write_file(&config.key_file)
            .unwrap();
        genesis.write_file(&config.genesis_file).unwrap();
        Self {
            config,
            ignored_queries,
            _replicas: replicas,
            _directory: directory,
        }
    }
}

fn start_replica(
    genesis: &Genesis,
    behavior: Behavior,
    tls_key: &SigningKey,
    ignored_queries: DigestSet,
) -> (Listener, ThreadGuard) {
    let event_loop = EventLoop::new(&Dialer::start_threads(1).unwrap()).unwrap();
    let authorizer = Arc::new(MockAuthorizer(
        event_loop.get_handle().get_address(),
        behavior,
    ));
    let options = ListenerOptions {
        address: "127.0.0.1:0".into(),
        identity: Identity::from_seed(&tls_key.expose_seed()).unwrap(),
        cluster_id: genesis.compute_cluster_id().0.0,
        thread_count: 1,
        max_handshake_count: 64,
        descriptor_limit: u64::MAX,
        is_injected_delay_allowed: true,
        gate: None,
    };
    let replica = MockReplica {
        behavior,
        genesis: genesis.clone(),
        seen_accounts: HashSet::new(),
        status_connections: HashSet::new(),
        refused_digests: HashSet::new(),
        first_subscription_at: None,
        first_request_at: None,
        delayed_replies: VecDeque::new(),
        ignored_queries,
    };
    (
        Listener::bind_address(options, authorizer).unwrap(),
        event_loop.spawn_thread("mock-replica", replica).unwrap(),
    )
}
