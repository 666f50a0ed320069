//! Byzantine replicas, built by rewriting the messages of an honest one.
//!
//! A [`ByzantineReplica`] sits between the real stages and the network and holds a copy of the consensus key.
//! It performs no I/O, so the simulator and the chaos harness share it.

mod ancestors;
mod corruption;
mod deferred_suspect;
mod filler;
mod flood;
mod forks;
mod future_reports;
mod history;
mod kind;
mod lane_bursts;
mod monitoring;
mod private_chains;
mod relaying;
mod reports;
#[cfg(test)]
mod tests;
mod votes;

use std::time::Duration;

use heronfield_protocol::credit::Allowance;
use heronfield_protocol::peer_message::{LatestCertificates, WitnessedVotes};
use heronfield_protocol::{
    BankId, BankMessage, Certificate, Commit, Committee, Digest, FastVote, Height, InlineRequests,
    PeerMessage, Prepare, ReplicaIndex, Signed, SigningKey, Statement, Timeout, Timestamp, View,
};
use heronfield_state::TransferMessage;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use self::ancestors::FutureAncestors;
use self::deferred_suspect::DeferredSuspect;
use self::filler::RelayedRequests;
use self::forks::{ForkKind, Forks};
use self::future_reports::FutureReports;
use self::history::RecentItems;
pub use self::kind::ByzantineBehavior;
use self::lane_bursts::LaneBursts;
use self::private_chains::PrivateChains;
use self::reports::ReportSelection;
use self::votes::VoteEviction;

/// How long [`ByzantineBehavior::SlowLeader`] delays a proposal: above the timeout at round trips of 20 ms,
/// but too short for a complaint about a single wait.
const PROPOSAL_DELAY: Duration = Duration::from_millis(400);
/// The banks that [`ByzantineBehavior::ThrottleLargeBanks`] ignores. In `month-end`, a lower id has a higher rate.
const LARGE_BANK_COUNT: u32 = 100;

/// Returns whether [`ByzantineBehavior::Censor`] ignores the requests of `bank_id`.
pub fn is_censored(bank_id: BankId) -> bool {
    bank_id.0 % 100 == 1
}

/// Removes from `message` what could show the stages of `index` a signature that a Byzantine replica or a twin
/// has made with their key. They would conclude that their voting record is lost, and stop voting.
pub fn hide_own_signatures(message: &mut PeerMessage, index: ReplicaIndex) {
    let certificates = match message {
        PeerMessage::Heartbeat(heartbeat) => {
            heartbeat
                .prepared
                .take_if(|prepared| prepared.list_votes().any(|vote| vote.signer == index));
            &mut heartbeat.certificates
        }
        PeerMessage::HandshakeResponse(response) => {
            response.witnessed = WitnessedVotes::default();
            &mut response.certificates
        }
        _ => return,
    };
    let commit = &mut certificates.commit;
    commit.take_if(|commit| commit.list_votes().any(|vote| vote.signer == index));
    certificates
        .fast
        .take_if(|fast| fast.list_votes().any(|vote| vote.signer == index));
}

/// Returns the height of the block that `message` proposes, prepares or casts a fast vote for.
fn find_proposed_height(message: &PeerMessage) -> Option<Height> {
    match message {
        PeerMessage::Proposal(proposal) => Some(proposal.block.height),
        PeerMessage::Prepare(vote) => Some(vote.statement.0.height),
        PeerMessage::FastVote(vote) => Some(vote.statement.0.height),
        _ => None,
    }
}

/// A message to send after an extra delay.
pub type Delayed<M> = (Duration, M);

/// The identity and the consensus key of a Byzantine replica.
#[derive(Debug)]
struct Signer {
    committee: Committee,
    index: ReplicaIndex,
    key: SigningKey,
}

impl Signer {
    fn sign_statement<S: Statement>(&self, statement: S) -> Signed<S> {
        Signed::sign_statement(statement, self.index, &self.key, &self.committee)
    }

    /// Returns whether `peer` is one of the `peer_count` replicas that follow this one.
    fn is_among_next_peers(&self, peer: ReplicaIndex, peer_count: usize) -> bool {
        let replica_count = self.committee.get_replica_count();
        (usize::from(peer) + replica_count - usize::from(self.index)) % replica_count <= peer_count
    }
}

/// Rewrites the traffic of one replica. Its memory is bounded.
#[derive(Debug)]
pub struct ByzantineReplica {
    behavior: ByzantineBehavior,
    signer: Signer,
    random: Xoshiro256PlusPlus,
    forks: Forks,
    vote_eviction: VoteEviction,
    future_ancestors: FutureAncestors,
    future_reports: FutureReports,
    lane_bursts: LaneBursts,
    private_chains: PrivateChains,
    deferred_suspect: DeferredSuspect,
    report_selection: ReportSelection,
    relayed_requests: RelayedRequests,
    /// For each peer, the votes to send with the next message.
    echoed_votes: Vec<Vec<PeerMessage>>,
    old_messages: RecentItems<PeerMessage>,
    old_responses: RecentItems<TransferMessage>,
    oldest_certificates: Option<LatestCertificates>,
    flood_count: u64,
    /// The view of this replica's last heartbeat.
    view: View,
    /// The calendar time of the last proposal received.
    calendar_time: Timestamp,
}

impl ByzantineReplica {
    /// Creates a Byzantine replica for the replica `index`. `seed` determines its random choices.
    pub fn new(
        behavior: ByzantineBehavior,
        committee: Committee,
        index: ReplicaIndex,
        consensus_key: SigningKey,
        seed: u64,
    ) -> Self {
        Self {
            behavior,
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            forks: Forks::default(),
            vote_eviction: VoteEviction::new(committee.get_replica_count()),
            future_ancestors: FutureAncestors::default(),
            future_reports: FutureReports::default(),
            lane_bursts: LaneBursts::default(),
            private_chains: PrivateChains::default(),
            deferred_suspect: DeferredSuspect::default(),
            report_selection: ReportSelection::default(),
            relayed_requests: RelayedRequests::default(),
            echoed_votes: vec![Vec::new(); committee.get_replica_count()],
            old_messages: RecentItems::default(),
            old_responses: RecentItems::default(),
            oldest_certificates: None,
            flood_count: 0,
            view: View(0),
            calendar_time: Timestamp(0),
            signer: Signer {
                committee,
                index,
                key: consensus_key,
            },
        }
    }

    /// Adapts the Byzantine behaviors to peers whose `window_block_count` is not the default.
    pub fn with_window(mut self, window_block_count: u64) -> Self {
        self.vote_eviction.window_block_count = window_block_count;
        self
    }

    /// Returns whether the stages receive the requests of `bank_id`.
    pub fn accepts_bank(&self, bank_id: BankId) -> bool {
        match self.behavior {
            ByzantineBehavior::Censor => !is_censored(bank_id),
            ByzantineBehavior::IgnoreBanks
            | ByzantineBehavior::OverstateDelays
            | ByzantineBehavior::ThrottleLanes
            | ByzantineBehavior::BurstLanes => false,
            ByzantineBehavior::ThrottleLargeBanks => bank_id.0 > LARGE_BANK_COUNT,
            _ => true,
        }
    }

    /// Observes a message from `sender`, and returns what the stages receive instead.
    pub fn filter_inbound_message(
        &mut self,
        sender: ReplicaIndex,
        mut message: PeerMessage,
    ) -> Option<PeerMessage> {
        hide_own_signatures(&mut message, self.signer.index);
        match (self.behavior, &mut message) {
            (
                ByzantineBehavior::Censor,
                PeerMessage::Requests(requests)
                | PeerMessage::InlineRequests(InlineRequests { requests, .. }),
            ) => {
                requests.retain(|request| !is_censored(request.get_header().bank_id));
            }
            (ByzantineBehavior::Equivocate, PeerMessage::Prepare(vote)) => {
                self.echo_vote(sender, vote.statement)
            }
            (ByzantineBehavior::Equivocate, PeerMessage::Proposal(proposal)) => {
                self.echo_vote(sender, Prepare(proposal.block.get_ref()));
            }
            (
                ByzantineBehavior::RevertChain | ByzantineBehavior::InvalidProposal,
                PeerMessage::Proposal(proposal),
            ) => {
                self.forks.record_block(&proposal.block);
            }
            (
                ByzantineBehavior::HideProposals,
                PeerMessage::GetBlocks { .. } | PeerMessage::GetBodies { .. },
            ) => {
                return None;
            }
            (ByzantineBehavior::EvictCommitVotes, message) => {
                self.vote_eviction
                    .observe_message(sender, message, &self.signer);
            }
            (ByzantineBehavior::ProvokeSuspects, PeerMessage::Suspect(suspect)) => {
                self.deferred_suspect.record_suspect(suspect.statement)
            }
            (
                ByzantineBehavior::ReplayRequests | ByzantineBehavior::WithholdDirectReplies,
                PeerMessage::InlineRequests(inline),
            ) => self.relayed_requests.record_requests(&inline.requests),
            (
                ByzantineBehavior::FloodLanes
                | ByzantineBehavior::PadLoad
                | ByzantineBehavior::FloodFiller,
                PeerMessage::Proposal(proposal),
            ) => {
                self.calendar_time = proposal.block.calendar_time;
            }
            (
                ByzantineBehavior::ReportUnservedBlocks | ByzantineBehavior::HideProposals,
                PeerMessage::GetReportedBlock(_),
            ) => {
                return None;
            }
            (ByzantineBehavior::FutureReports, PeerMessage::GetReportedBlock(digest)) => {
                self.future_reports.record_fetch(sender, *digest)
            }
            (ByzantineBehavior::SelectReports, PeerMessage::Report(report)) => {
                self.report_selection.record_report(sender, report)
            }
            (ByzantineBehavior::Replay, _) => self
                .old_messages
                .add_item(message.clone(), &mut self.random),
            _ => {}
        }
        Some(message)
    }

    /// Returns what `receiver` gets instead of `message`. Call it for each receiver of a broadcast.
    pub fn rewrite_peer_message(
        &mut self,
        receiver: ReplicaIndex,
        message: PeerMessage,
    ) -> Vec<Delayed<PeerMessage>> {
        let fault_limit = self.signer.committee.get_fault_limit();
        let messages = match (self.behavior, message) {
            (ByzantineBehavior::SlowLeader, message @ PeerMessage::Proposal(_)) => {
                return vec![(PROPOSAL_DELAY, message)];
            }
            (ByzantineBehavior::EvictCommitVotes, message) => {
                return self
                    .vote_eviction
                    .rewrite_message(receiver, message, &self.signer);
            }
            (ByzantineBehavior::PrivateChains, message) => {
                return self.send_private_chain(receiver, message);
            }
            (ByzantineBehavior::WithholdVotes, message) => {
                Vec::from_iter(relaying::withhold_votes(message))
            }
            (ByzantineBehavior::WithholdRelays, message) => {
                Vec::from_iter(self.withhold_relays(receiver, message))
            }
            (ByzantineBehavior::HideCertificates, message) => {
                Vec::from_iter(self.hide_certificates(receiver, message))
            }
            (ByzantineBehavior::ThrottleLanes, message) => {
                return vec![monitoring::delay_within_deadline(message)];
            }
            (ByzantineBehavior::BurstLanes, message) => {
                self.lane_bursts
                    .rewrite_message(receiver, message, lane_bursts::LONG_PERIOD)
            }
            (ByzantineBehavior::ThrottleLargeBanks, message) => {
                self.lane_bursts
                    .rewrite_message(receiver, message, lane_bursts::SHORT_PERIOD)
            }
            (ByzantineBehavior::PadLoad, message) => {
                self.add_filler(receiver, message, filler::PADDING_COUNT)
            }
            (ByzantineBehavior::FloodFiller, message) => {
                self.add_filler(receiver, message, filler::FLOOD_COUNT)
            }
            (ByzantineBehavior::ReplayRequests, message) => self.replay_requests(receiver, message),
            (ByzantineBehavior::ProvokeSuspects, message) => {
                self.deferred_suspect.rewrite_message(message, &self.signer)
            }

            (ByzantineBehavior::RepeatFetches, message) => self.repeat_fetches(receiver, message),
            (ByzantineBehavior::WithholdProposals, message) => {
                Vec::from_iter(monitoring::withhold_proposals(message))
            }
            (ByzantineBehavior::AccuseLeader, message) => self.accuse_leader(message),
            (ByzantineBehavior::OverstateDelays, message) => {
                Vec::from_iter(monitoring::overstate_delays(message))
            }
            (ByzantineBehavior::SkewRoundTrips, message) => {
                vec![self.skew_round_trips(receiver, message)]
            }
            (ByzantineBehavior::FloodLanes, message) => self.flood_lanes(message),
            (ByzantineBehavior::FutureAncestors, message) => {
                let committee = &self.signer.committee;
                Vec::from_iter(
                    self.future_ancestors
                        .rewrite_message(receiver, message, committee),
                )
            }
            (
                ByzantineBehavior::AlternatePrepares,
                PeerMessage::Commit(_) | PeerMessage::FastVote(_),
            ) => vec![],
            (ByzantineBehavior::AlternatePrepares, PeerMessage::Prepare(vote))
                if vote.statement.0.height.0 % 2 != u64::from(receiver.0 % 2) =>
            {
                vec![]
            }
            (ByzantineBehavior::Silent, _)
            | (ByzantineBehavior::WithholdCheckpoints, PeerMessage::Checkpoint(_)) => vec![],
            (ByzantineBehavior::HideProposals, PeerMessage::Proposal(_))
                if self.signer.is_among_next_peers(receiver, fault_limit) =>
            {
                vec![]
            }
            (ByzantineBehavior::WrongCheckpoint, PeerMessage::Checkpoint(mut vote)) => {
                vote.statement.state_root = Digest([0xBA; 32]);
                let vote = self.signer.sign_statement(vote.statement);
                vec![PeerMessage::Checkpoint(vote)]
            }
            (ByzantineBehavior::AlternateChains, message)
                if self.signer.is_among_next_peers(receiver, fault_limit)
                    && find_proposed_height(&message).is_some_and(|height| height.0 % 8 < 3) =>
            {
                vec![self.fork_message(ForkKind::Sibling, message)]
            }
            (ByzantineBehavior::Equivocate, message) => self.equivocate_message(receiver, message),
            (ByzantineBehavior::RevertChain, message) => {
                vec![self.fork_message(ForkKind::Reverted, message)]
            }
            (ByzantineBehavior::InvalidProposal, message) => {
                vec![self.fork_message(ForkKind::Invalid, message)]
            }
            (ByzantineBehavior::BadState, message) => {
                Vec::from_iter(self.corrupt_served_data(message))
            }
            (ByzantineBehavior::UnderstateHandshake, message) => self.understate_handshake(message),
            (ByzantineBehavior::InvalidSignatures, message) => {
                Vec::from_iter(self.invalidate_vote(receiver, message))
            }
            (
                ByzantineBehavior::InvalidRequestSignatures,
                PeerMessage::InlineRequests(mut inline),
            ) => {
                for request in &mut inline.requests {
                    if request.get_header().route.is_direct() {
                        *request = corruption::invalidate_signature(request, 0.0, &mut self.random);
                    }
                }
                vec![PeerMessage::InlineRequests(inline)]
            }
            (ByzantineBehavior::UnderstateReports, PeerMessage::Report(report)) => {
                vec![self.signer.understate_report(*report)]
            }
            (ByzantineBehavior::ReportUnservedBlocks, PeerMessage::Report(report)) => {
                vec![self.signer.overstate_report(report)]
            }
            (ByzantineBehavior::FutureReports, message) => {
                self.future_reports
                    .rewrite_message(receiver, message, &self.signer)
            }
            (ByzantineBehavior::ForkReports, message) => {
                vec![self.fork_certified_chain(receiver, message)]
            }
            (ByzantineBehavior::SelectReports, message) => vec![self.replace_view_start(message)],
            (ByzantineBehavior::Flood, message) => self.add_flood_messages(message),
            (ByzantineBehavior::Replay, message) => self.add_old_message(message),
            (ByzantineBehavior::Corrupt, message) if self.random.random_bool(0.3) => {
                Vec::from_iter(corruption::corrupt_encoding(&message, &mut self.random))
            }
            (_, message) => vec![message],
        };
        let messages = messages.into_iter();
        messages.map(|message| (Duration::ZERO, message)).collect()
    }

    /// Returns what a peer gets instead of the state-transfer message `message`.
    pub fn rewrite_transfer_message(
        &mut self,
        message: TransferMessage,
    ) -> Option<Delayed<TransferMessage>> {
        match (self.behavior, &message) {
            (ByzantineBehavior::Silent, _) => None,
            (ByzantineBehavior::BadState, TransferMessage::Response { .. }) => {
                self.corrupt_response(message)
            }
            (ByzantineBehavior::Corrupt, _) => {
                corruption::corrupt_encoding(&message, &mut self.random)
                    .map(|message| (Duration::ZERO, message))
            }
            _ => Some((Duration::ZERO, message)),
        }
    }

    /// Returns what a bank gets instead of `message`.
    pub fn rewrite_bank_message(&mut self, message: BankMessage) -> Option<BankMessage> {
        match (self.behavior, message) {
            (ByzantineBehavior::Silent | ByzantineBehavior::HideProposals, _) => None,
            (ByzantineBehavior::WithholdDirectReplies, BankMessage::Reply(reply))
                if self.relayed_requests.has_request(reply.request_digest) =>
            {
                None
            }
            (ByzantineBehavior::WithholdRelays, BankMessage::Reply(reply)) => {
                Some(self.misdirect_bank(reply))
            }
            (ByzantineBehavior::DenyLeadership, BankMessage::Reply(mut reply)) => {
                reply.view = reply.view.get_next();
                Some(BankMessage::Reply(reply))
            }
            (ByzantineBehavior::ClaimLeadership, BankMessage::Reply(mut reply)) => {
                let replica_count = self.signer.committee.get_replica_count() as u64;
                reply.view = View(
                    (reply.view.0 + 1).next_multiple_of(replica_count)
                        + u64::from(self.signer.index.0),
                );
                Some(BankMessage::Reply(reply))
            }
            (ByzantineBehavior::InflateCredit, BankMessage::Grant(mut grant)) => {
                grant.byte_count = u32::MAX;
                Some(BankMessage::Grant(grant))
            }
            (ByzantineBehavior::InflateCredit, BankMessage::Allowance(_)) => {
                Some(BankMessage::Allowance(Allowance::Burst(u32::MAX)))
            }
            (ByzantineBehavior::WrongReply, BankMessage::Reply(reply)) => {
                Some(BankMessage::Reply(corruption::falsify_reply(reply)))
            }
            (ByzantineBehavior::Corrupt, message) => {
                corruption::corrupt_encoding(&message, &mut self.random)
            }
            (_, message) => Some(message),
        }
    }

    /// Prepares to tell `peer` that this replica supports the block for which `peer` has voted.
    fn echo_vote(&mut self, peer: ReplicaIndex, prepare: Prepare) {
        let Some(votes) = self.echoed_votes.get_mut(usize::from(peer)) else {
            return;
        };
        if votes.len() < history::MAX_ITEM_COUNT {
            votes.push(PeerMessage::Prepare(self.signer.sign_statement(prepare)));
            let commit = self.signer.sign_statement(Commit(prepare.0));
            votes.push(PeerMessage::Commit(commit));
            votes.push(PeerMessage::FastVote(
                self.signer.sign_statement(FastVote(prepare.0)),
            ));
        }
    }

    fn equivocate_message(
        &mut self,
        receiver: ReplicaIndex,
        mut message: PeerMessage,
    ) -> Vec<PeerMessage> {
        let half_peer_count = self.signer.committee.get_replica_count() / 2;
        let mut messages = std::mem::take(&mut self.echoed_votes[usize::from(receiver)]);
        if let PeerMessage::Timeout(timeout) = &mut message {
            timeout.high_certificate = Certificate::for_genesis(&self.signer.committee);
            timeout.timeout = self.signer.sign_statement(Timeout {
                view: timeout.timeout.statement.view,
                high_slot: timeout.high_certificate.get_slot(),
            });
        } else if let PeerMessage::Report(report) = message {
            message = self.signer.understate_report(*report);
        } else if self.signer.is_among_next_peers(receiver, half_peer_count) {
            // Now and then a peer gets both versions, which proves the equivocation.
            if self.random.random_bool(0.03) {
                messages.push(message.clone());
            }
            message = self.fork_message(ForkKind::Sibling, message);
        }
        messages.push(message);
        messages
    }

    fn fork_message(&mut self, kind: ForkKind, message: PeerMessage) -> PeerMessage {
        self.forks
            .rewrite_message(kind, message, &self.signer, &mut self.random)
    }

    fn understate_handshake(&mut self, mut message: PeerMessage) -> Vec<PeerMessage> {
        match &mut message {
            PeerMessage::HandshakeResponse(response) => {
                response.view_proof = None;
                response.evidence = None;
                response.witnessed = WitnessedVotes::default();
                response.is_record_lost = false;
                response.certificates = LatestCertificates::default();
            }
            PeerMessage::Heartbeat(heartbeat) => {
                return vec![PeerMessage::ViewChangeRequest(heartbeat.view), message];
            }
            _ => {}
        }
        vec![message]
    }

    fn add_old_message(&mut self, message: PeerMessage) -> Vec<PeerMessage> {
        let mut messages = vec![message.clone()];
        if self.random.random_bool(0.5) {
            messages.extend(self.old_messages.choose_item(&mut self.random).cloned());
        }
        self.old_messages.add_item(message, &mut self.random);
        messages
    }
}
