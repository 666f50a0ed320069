//! Byzantine replicas, built by rewriting the messages of an honest one.
//!
//! A [`Liar`] sits between the real stages and the network and holds a copy of the consensus key.
//! It performs no I/O, so the simulator and the chaos harness share it.

mod ancestors;
mod corruption;
mod filler;
mod flood;
mod forks;
mod history;
mod kind;
mod lane_bursts;
mod monitoring;
mod private_chains;
mod provocation;
mod reports;
#[cfg(test)]
mod tests;
mod votes;

use std::time::Duration;

use heronfield_protocol::peer_message::{LatestCertificates, WitnessedVotes};
use heronfield_protocol::{
    BankId, BankMessage, Certificate, Commit, Committee, Digest, FastVote, Height, PeerMessage,
    Prepare, ReplicaIndex, Signed, SigningKey, Statement, Timeout, Timestamp, View,
};
use heronfield_state::TransferMessage;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use self::ancestors::FutureAncestors;
use self::filler::RelayedRequests;
use self::forks::{ForkKind, Forks};
use self::history::RecentItems;
pub use self::kind::Lie;
use self::lane_bursts::LaneBursts;
use self::private_chains::PrivateChains;
use self::provocation::Provocation;
use self::reports::ReportSelection;
use self::votes::VoteEviction;

/// How long [`Lie::SlowLeader`] delays a proposal: just below the default view timeout.
const PROPOSAL_DELAY: Duration = Duration::from_millis(400);
/// The banks that [`Lie::ThrottleLargeBanks`] ignores. In `month-end`, a lower id has a higher rate.
const LARGE_BANK_COUNT: u32 = 100;

/// Returns whether [`Lie::Censor`] ignores the requests of `bank_id`.
pub fn is_censored(bank_id: BankId) -> bool {
    bank_id.0 % 100 == 1
}

/// Removes from `message` what could show the stages of `index` a signature that a liar or a twin
/// has made with their key. They would conclude that their voting record is lost, and stop voting.
pub fn hide_own_signatures(message: &mut PeerMessage, index: ReplicaIndex) {
    let certificates = match message {
        PeerMessage::Heartbeat(heartbeat) => &mut heartbeat.certificates,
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

/// The identity and the consensus key of a lying replica.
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
pub struct Liar {
    lie: Lie,
    signer: Signer,
    random: Xoshiro256PlusPlus,
    forks: Forks,
    vote_eviction: VoteEviction,
    future_ancestors: FutureAncestors,
    lane_bursts: LaneBursts,
    private_chains: PrivateChains,
    provocation: Provocation,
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

impl Liar {
    /// Creates a liar for the replica `index`. `seed` determines its random choices.
    pub fn new(
        lie: Lie,
        committee: Committee,
        index: ReplicaIndex,
        consensus_key: SigningKey,
        seed: u64,
    ) -> Self {
        Self {
            lie,
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            forks: Forks::default(),
            vote_eviction: VoteEviction::new(committee.get_replica_count()),
            future_ancestors: FutureAncestors::default(),
            lane_bursts: LaneBursts::default(),
            private_chains: PrivateChains::default(),
            provocation: Provocation::default(),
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

    /// Adapts the lies to peers whose `window_block_count` is not the default.
    pub fn with_window(mut self, window_block_count: u64) -> Self {
        self.vote_eviction.window_block_count = window_block_count;
        self
    }

    /// Returns whether the stages receive the requests of `bank_id`.
    pub fn accepts_bank(&self, bank_id: BankId) -> bool {
        match self.lie {
            Lie::Censor => !is_censored(bank_id),
            Lie::IgnoreBanks | Lie::OverstateDelays | Lie::ThrottleLanes | Lie::BurstLanes => false,
            Lie::ThrottleLargeBanks => bank_id.0 > LARGE_BANK_COUNT,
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
        match (self.lie, &mut message) {
            (Lie::Censor, PeerMessage::Requests(requests)) => {
                requests.retain(|request| !is_censored(request.get_header().bank_id));
            }
            (Lie::Equivocate, PeerMessage::Prepare(vote)) => self.echo_vote(sender, vote.statement),
            (Lie::Equivocate, PeerMessage::Proposal(proposal)) => {
                self.echo_vote(sender, Prepare(proposal.block.get_ref()));
            }
            (Lie::RevertChain | Lie::InvalidProposal, PeerMessage::Proposal(proposal)) => {
                self.forks.record_block(&proposal.block);
            }
            (Lie::HideProposals, PeerMessage::GetBlocks { .. } | PeerMessage::GetBodies { .. }) => {
                return None;
            }
            (Lie::EvictCommitVotes, message) => {
                self.vote_eviction
                    .observe_message(sender, message, &self.signer);
            }
            (Lie::ProvokeSuspects, PeerMessage::Suspect(suspect)) => {
                self.provocation.record_suspect(suspect.statement)
            }
            (
                Lie::ReplayRequests | Lie::WithholdDirectReplies,
                PeerMessage::InlineRequests(inline),
            ) => self.relayed_requests.record_requests(&inline.requests),
            (
                Lie::FloodLanes | Lie::PadLoad | Lie::FloodFiller,
                PeerMessage::Proposal(proposal),
            ) => {
                self.calendar_time = proposal.block.calendar_time;
            }
            (Lie::ReportUnservedBlocks | Lie::HideProposals, PeerMessage::GetReportedBlock(_)) => {
                return None;
            }
            (Lie::SelectReports, PeerMessage::Report(report)) => {
                self.report_selection.record_report(sender, report)
            }
            (Lie::Replay, _) => self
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
        let messages = match (self.lie, message) {
            (Lie::SlowLeader, message @ PeerMessage::Proposal(_)) => {
                return vec![(PROPOSAL_DELAY, message)];
            }
            (Lie::EvictCommitVotes, message) => {
                return self
                    .vote_eviction
                    .rewrite_message(receiver, message, &self.signer);
            }
            (Lie::PrivateChains, message) => return self.send_private_chain(receiver, message),
            (Lie::ThrottleLanes, message) => {
                return vec![monitoring::delay_within_deadline(message)];
            }
            (Lie::BurstLanes, message) => {
                self.lane_bursts
                    .rewrite_message(receiver, message, lane_bursts::LONG_PERIOD)
            }
            (Lie::ThrottleLargeBanks, message) => {
                self.lane_bursts
                    .rewrite_message(receiver, message, lane_bursts::SHORT_PERIOD)
            }
            (Lie::PadLoad, message) => self.add_filler(receiver, message, filler::PADDING_COUNT),
            (Lie::FloodFiller, message) => self.add_filler(receiver, message, filler::FLOOD_COUNT),
            (Lie::ReplayRequests, message) => self.replay_requests(receiver, message),
            (Lie::ProvokeSuspects, message) => {
                self.provocation.rewrite_message(message, &self.signer)
            }

            (Lie::RepeatFetches, message) => self.repeat_fetches(receiver, message),
            (Lie::WithholdProposals, message) => {
                Vec::from_iter(monitoring::withhold_proposals(message))
            }
            (Lie::AccuseLeader, message) => self.accuse_leader(message),
            (Lie::OverstateDelays, message) => {
                Vec::from_iter(monitoring::overstate_delays(message))
            }
            (Lie::SkewRoundTrips, message) => vec![self.skew_round_trips(receiver, message)],
            (Lie::FloodLanes, message) => self.flood_lanes(message),
            (Lie::FutureAncestors, message) => {
                let committee = &self.signer.committee;
                Vec::from_iter(
                    self.future_ancestors
                        .rewrite_message(receiver, message, committee),
                )
            }
            (Lie::AlternatePrepares, PeerMessage::Commit(_) | PeerMessage::FastVote(_)) => vec![],
            (Lie::AlternatePrepares, PeerMessage::Prepare(vote))
                if vote.statement.0.height.0 % 2 != u64::from(receiver.0 % 2) =>
            {
                vec![]
            }
            (Lie::Silent, _) | (Lie::WithholdCheckpoints, PeerMessage::Checkpoint(_)) => vec![],
            (Lie::HideProposals, PeerMessage::Proposal(_))
                if self.signer.is_among_next_peers(receiver, fault_limit) =>
            {
                vec![]
            }
            (Lie::WrongCheckpoint, PeerMessage::Checkpoint(mut vote)) => {
                vote.statement.state_root = Digest([0xBA; 32]);
                let vote = self.signer.sign_statement(vote.statement);
                vec![PeerMessage::Checkpoint(vote)]
            }
            (Lie::AlternateChains, message)
                if self.signer.is_among_next_peers(receiver, fault_limit)
                    && find_proposed_height(&message).is_some_and(|height| height.0 % 8 < 3) =>
            {
                vec![self.fork_message(ForkKind::Sibling, message)]
            }
            (Lie::Equivocate, message) => self.equivocate_message(receiver, message),
            (Lie::RevertChain, message) => vec![self.fork_message(ForkKind::Reverted, message)],
            (Lie::InvalidProposal, message) => vec![self.fork_message(ForkKind::Invalid, message)],
            (Lie::BadState, message) => Vec::from_iter(self.corrupt_served_data(message)),
            (Lie::UnderstateHandshake, message) => self.understate_handshake(message),
            (Lie::InvalidSignatures, message) => {
                Vec::from_iter(self.invalidate_vote(receiver, message))
            }
            (Lie::InvalidRequestSignatures, PeerMessage::InlineRequests(mut inline)) => {
                for request in &mut inline.requests {
                    if request.get_header().route.is_direct() {
                        *request = corruption::invalidate_signature(request, 0.0, &mut self.random);
                    }
                }
                vec![PeerMessage::InlineRequests(inline)]
            }
            (Lie::UnderstateReports, PeerMessage::Report(report)) => {
                vec![self.signer.understate_report(*report)]
            }
            (Lie::ReportUnservedBlocks, PeerMessage::Report(report)) => {
                vec![self.signer.overstate_report(report)]
            }
            (Lie::ForkReports, message) => vec![self.fork_certified_chain(receiver, message)],
            (Lie::SelectReports, message) => vec![self.replace_view_start(message)],
            (Lie::Flood, message) => self.add_flood_messages(message),
            (Lie::Replay, message) => self.add_old_message(message),
            (Lie::Corrupt, message) if self.random.random_bool(0.3) => {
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
        match (self.lie, &message) {
            (Lie::Silent, _) => None,
            (Lie::BadState, TransferMessage::Response { .. }) => self.corrupt_response(message),
            (Lie::Corrupt, _) => corruption::corrupt_encoding(&message, &mut self.random)
                .map(|message| (Duration::ZERO, message)),
            _ => Some((Duration::ZERO, message)),
        }
    }

    /// Returns what a bank gets instead of `message`.
    pub fn rewrite_bank_message(&mut self, message: BankMessage) -> Option<BankMessage> {
        match (self.lie, message) {
            (Lie::Silent | Lie::HideProposals, _) => None,
            (Lie::WithholdDirectReplies, BankMessage::Reply(reply))
                if self.relayed_requests.has_request(reply.request_digest) =>
            {
                None
            }
            (Lie::DenyLeadership, BankMessage::Reply(mut reply)) => {
                reply.view = reply.view.get_next();
                Some(BankMessage::Reply(reply))
            }
            (Lie::ClaimLeadership, BankMessage::Reply(mut reply)) => {
                let replica_count = self.signer.committee.get_replica_count() as u64;
                reply.view = View(
                    (reply.view.0 + 1).next_multiple_of(replica_count)
                        + u64::from(self.signer.index.0),
                );
                Some(BankMessage::Reply(reply))
            }
            (Lie::WrongReply, BankMessage::Reply(reply)) => {
                Some(BankMessage::Reply(corruption::falsify_reply(reply)))
            }
            (Lie::Corrupt, message) => corruption::corrupt_encoding(&message, &mut self.random),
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
