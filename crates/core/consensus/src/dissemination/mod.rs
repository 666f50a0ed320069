//! Moves requests from banks to blocks: the pool, the followers' lanes, inventories and the leader's
//! flow control.
//!
//! [`Dissemination`] decides which requests the leader proposes, when, and who is sent their bodies.
//! It signs nothing and only reads the block store, so it cannot affect which blocks commit.

mod admission;
mod announcing;
mod batching;
mod flow_control;
mod inventory;
mod joining_window;
mod lane;
mod lane_window;
mod links;
mod recent_requests;
mod relay_budget;
mod relaying;
mod request_pool;
mod session_keys;
mod uplink;

use std::time::Duration;

use heronfield_protocol::{
    Committee, Digest, Height, Now, Parameters, ReplicaIndex, Request, View,
};

use self::flow_control::FlowControl;
use self::lane::{Lane, TOTAL_LANE_WEIGHT};
use self::lane_window::LaneWindow;
use self::links::Links;
use self::recent_requests::RecentRequests;
use self::relay_budget::RelayBudget;
use self::request_pool::RequestPool;
use self::session_keys::SessionKeys;
use crate::block_clock::BlockClock;
use crate::block_store::{BlockStore, BodySource};
use crate::peers::Peers;
use crate::role::Role;
use crate::verification::VerificationQueue;
use crate::{ConsensusConfig, FullBlock, Outbox, Participation};

/// The limits on waiting requests and on the rate of blocks.
#[derive(Clone, Copy, Debug)]
pub(crate) struct DisseminationConfig {
    window_block_count: u64,
    min_block_interval: Duration,
    relay_budget_mbit: u64,
    pool_bytes: usize,
    /// The memory for the requests that a replica refuses while it does not vote. It equals the size of
    /// the tail, because a replica that lacks more blocks than that skips them.
    refused_bytes: usize,
    max_request_lifetime: Duration,
}

impl DisseminationConfig {
    pub(crate) fn new(config: &ConsensusConfig, parameters: &Parameters) -> Self {
        Self {
            window_block_count: config.window_block_count,
            min_block_interval: Duration::from_micros(config.min_block_interval_us),
            relay_budget_mbit: config.relay_budget_mbit,
            pool_bytes: config.pool_bytes,
            refused_bytes: config.tail_bytes,
            max_request_lifetime: parameters.get_max_request_lifetime(),
        }
    }
}

/// What [`Dissemination`] borrows for one call.
pub(crate) struct Context<'a> {
    pub(crate) role: Role,
    pub(crate) store: &'a BlockStore,
    pub(crate) clock: &'a BlockClock,
    pub(crate) peers: &'a mut Peers,
    pub(crate) verification: &'a mut VerificationQueue,
    pub(crate) outbox: &'a mut Outbox,
    pub(crate) now: Now,
}

/// The uncommitted requests, and what this replica knows of the peers that hold them.
#[derive(Debug)]
pub(crate) struct Dissemination {
    index: ReplicaIndex,
    committee: Committee,
    config: DisseminationConfig,
    pool: RequestPool,
    recent_requests: RecentRequests,
    lane: Lane,
    flow_control: FlowControl,
    links: Links,
    session_keys: SessionKeys,
    relay_budget: RelayBudget,
    /// Whether the pool may hold requests that this replica has yet to relay as a follower.
    has_unrelayed_requests: bool,
    /// The earliest time of its next batch of them.
    next_relay_at: Duration,
}

impl Dissemination {
    pub(crate) fn new(
        index: ReplicaIndex,
        committee: Committee,
        config: DisseminationConfig,
    ) -> Self {
        let lane_window = LaneWindow::with_size(TOTAL_LANE_WEIGHT / committee.get_peer_count());
        Self {
            index,
            config,
            pool: RequestPool::new(config.pool_bytes).with_operator_keys(
                committee
                    .get_members()
                    .iter()
                    .map(|member| member.operator_key)
                    .collect(),
            ),
            recent_requests: RecentRequests::default(),
            lane: Lane::new(lane_window),
            flow_control: FlowControl::default(),
            links: Links::new(&committee),
            session_keys: SessionKeys::default(),
            relay_budget: RelayBudget::new(config.relay_budget_mbit),
            has_unrelayed_requests: false,
            next_relay_at: Duration::ZERO,
            committee,
        }
    }

    pub(crate) fn handle_participation_change(
        &mut self,
        previous: Participation,
        current: Participation,
    ) {
        // A replica that starts to vote keeps the bodies that the leader has sent ahead.
        if previous != current && !current.is_voting() {
            self.pool.clear_requests();
        }
        if previous.is_voting() != current.is_voting() {
            self.lane.clear_announcements();
        }
    }

    /// Makes every request wait again, and sends the due announcements to the new leader.
    pub(crate) fn enter_view(&mut self, context: &mut Context<'_>) {
        self.flow_control = FlowControl::default();
        self.pool.reschedule_all();
        self.has_unrelayed_requests = true;
        if context.role.is_leader() {
            return self.lane.clear_announcements();
        }
        for message in self.lane.enter_view() {
            context.outbox.send_message(context.role.leader, message);
        }
    }

    /// Removes the requests of the committed block `full`.
    pub(crate) fn handle_commit(&mut self, full: &FullBlock) {
        for digest in &full.block.request_digests {
            self.pool.remove_request(digest);
        }
        self.recent_requests.insert_block(full);
    }

    /// Releases the windows that the blocks up to `height` occupy.
    pub(crate) fn record_execution(&mut self, height: Height, now: Duration) {
        self.lane.record_execution(height);
        self.flow_control.record_execution(height, now);
    }

    /// Drops all waiting requests, because blocks that this replica has not seen may have committed them.
    pub(crate) fn clear_requests(&mut self) {
        self.pool.clear_requests();
    }

    pub(crate) fn get_pool_bytes(&self) -> usize {
        self.pool.get_memory_bytes()
    }

    pub(crate) fn check_invariants(&self) {
        self.pool.check_invariants();
        self.flow_control.check_invariants();
    }
}

impl BodySource for Dissemination {
    fn claim_request(&mut self, digest: &Digest, view: View) -> Option<Request> {
        self.pool.claim_request(digest, view)
    }
}
