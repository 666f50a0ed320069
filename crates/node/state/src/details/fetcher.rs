//! Asks the peers for missing details, each peer at most once per span. One honest holder suffices.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use heronfield_protocol::ReplicaIndex;
use heronfield_state_files::details::{DetailsSpan, MAX_SPAN_BYTES};

use crate::context::RecoveryContext;
use crate::message::MAX_REQUESTS_IN_FLIGHT;
use crate::{StateAction, TransferMessage, TransferRequest};

/// The top byte of the request ids, by which answers are routed.
const REQUEST_ID_PREFIX: u64 = 0x20;
/// The size of the spans that are requested at a time.
const WINDOW_BYTES: u64 = 8 * MAX_SPAN_BYTES;
/// Each span counts as at least this large, so a peer's queue holds all of them even if it is the only source.
const MIN_SPAN_COST_BYTES: u64 = WINDOW_BYTES / 2 / MAX_REQUESTS_IN_FLIGHT as u64;
/// A peer has this many request timeouts for a span, so that a link of 4 Mbit/s suffices.
const TIMEOUT_FACTOR: u32 = 8;
/// The cost of a peer that has not been asked yet.
const INITIAL_PEER_COST: Duration = Duration::from_millis(1);

/// Returns whether the details stage has sent the request `request_id`.
pub fn is_details_request(request_id: u64) -> bool {
    request_id >> 56 == REQUEST_ID_PREFIX
}

type Runs<'a> = Vec<(u64, &'a [u8])>;

struct Task {
    /// The segment.
    number: u64,
    span: DetailsSpan,
    asked_peers: Vec<ReplicaIndex>,
}

impl Task {
    fn get_cost_bytes(&self) -> u64 {
        let range = self.span.get_byte_range();
        (range.end - range.start).max(MIN_SPAN_COST_BYTES)
    }
}

struct Request {
    task: Task,
    peer: ReplicaIndex,
    sent_at: Duration,
}

/// See the module documentation.
pub struct Fetcher {
    /// What each peer's last answer has cost: its delay, or `timeout` if it was incomplete, or twice that
    /// if there was none.
    peer_costs: BTreeMap<ReplicaIndex, Duration>,
    timeout: Duration,
    tasks: VecDeque<Task>,
    /// By request id, and so by age.
    requests: BTreeMap<u64, Request>,
    next_request_id: u64,
}

impl Fetcher {
    pub fn new(context: &RecoveryContext) -> Self {
        Self {
            peer_costs: BTreeMap::new(),
            timeout: context.config.request_timeout * TIMEOUT_FACTOR,
            tasks: VecDeque::new(),
            requests: BTreeMap::new(),
            next_request_id: REQUEST_ID_PREFIX << 56,
        }
    }

    pub fn add_span(&mut self, number: u64, span: DetailsSpan) {
        self.tasks.push_back(Task {
            number,
            span,
            asked_peers: Vec::new(),
        });
    }

    pub fn cancel_all(&mut self) {
        self.tasks.clear();
        self.requests.clear();
    }

    /// Returns whether a span of segment `number` waits for a peer or for its answer.
    pub fn has_span(&self, number: u64) -> bool {
        let requested = self.requests.values().map(|request| &request.task);
        requested
            .chain(&self.tasks)
            .any(|task| task.number == number)
    }

    pub fn has_capacity(&self) -> bool {
        let waiting_bytes: u64 = self.tasks.iter().map(Task::get_cost_bytes).sum();
        waiting_bytes + self.count_requested_bytes() < WINDOW_BYTES
    }

    fn count_requested_bytes(&self) -> u64 {
        let requests = self.requests.values();
        requests.map(|request| request.task.get_cost_bytes()).sum()
    }

    /// Returns when [`Self::send_requests`] is due.
    pub fn get_deadline(&self) -> Option<Duration> {
        if !self.tasks.is_empty() && self.count_requested_bytes() < WINDOW_BYTES {
            return Some(Duration::ZERO);
        }
        Some(self.requests.first_key_value()?.1.sent_at + self.timeout)
    }

    /// Asks `peers`, which an epoch may change, for the spans that wait or are overdue.
    /// Returns the segment of each that it has given up, because it has asked every peer.
    pub fn send_requests(
        &mut self,
        peers: &[ReplicaIndex],
        now: Duration,
        actions: &mut Vec<StateAction>,
    ) -> Vec<u64> {
        let timeout = self.timeout;
        for (_, request) in self
            .requests
            .extract_if(.., |_, request| request.sent_at + timeout <= now)
        {
            self.peer_costs.insert(request.peer, 2 * timeout);
            self.tasks.push_back(request.task);
        }
        let mut incomplete_numbers = Vec::new();
        while self.count_requested_bytes() < WINDOW_BYTES
            && let Some(mut task) = self.tasks.pop_front()
        {
            let Some(peer) = self.select_peer(&task, peers) else {
                incomplete_numbers.push(task.number);
                continue;
            };
            task.asked_peers.push(peer);
            let (range, request_id) = (task.span.get_byte_range(), self.next_request_id);
            let request = TransferRequest::Details {
                number: task.number,
                offset: range.start as u32,
                length: (range.end - range.start) as u32,
            };
            let message = TransferMessage::Request {
                request_id,
                request,
            };
            actions.push(StateAction::Peer {
                receiver: peer,
                message,
            });
            self.requests.insert(
                request_id,
                Request {
                    task,
                    peer,
                    sent_at: now,
                },
            );
            self.next_request_id += 1;
        }
        incomplete_numbers
    }

    /// Returns the peer that is expected to answer first, of those that `task` has not asked.
    fn select_peer(&self, task: &Task, peers: &[ReplicaIndex]) -> Option<ReplicaIndex> {
        let peers = peers.iter().filter(|peer| !task.asked_peers.contains(peer));
        peers.copied().min_by_key(|&peer| {
            let cost = *self.peer_costs.get(&peer).unwrap_or(&INITIAL_PEER_COST);
            let requests = self
                .requests
                .values()
                .filter(|request| request.peer == peer);
            cost * (requests.count() as u32 + 1)
        })
    }

    /// Returns the segment of the answer `payload`, and its verified details as runs after their offsets. The rest of
    /// its span waits for another peer.
    pub fn take_answer<'a>(
        &mut self,
        sender: ReplicaIndex,
        request_id: u64,
        payload: &'a [u8],
        now: Duration,
    ) -> Option<(u64, Runs<'a>)> {
        let mut answered = self
            .requests
            .extract_if(request_id..=request_id, |_, request| request.peer == sender);
        let (
            _,
            Request {
                mut task, sent_at, ..
            },
        ) = answered.next()?;
        let (number, runs) = (task.number, task.span.take_intact_runs(payload));
        if task.span.is_empty() {
            self.peer_costs.insert(sender, now - sent_at);
        } else {
            self.peer_costs.insert(sender, self.timeout);
            self.tasks.push_back(task);
        }
        Some((number, runs))
    }
}
