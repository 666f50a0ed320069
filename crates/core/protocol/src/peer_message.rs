//! The messages on the consensus connection between two replicas.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::view_start::{ReportMessage, ViewStart};
use crate::{
    Block, BlockRef, Certificate, Checkpoint, Commit, Digest, Epoch, EpochProof, Evidence,
    FastVote, Height, InlineRequests, Prepare, ReplicaIndex, Request, Signed, SignedStatement,
    StableCertificate, Suspect, Timeout, TimeoutCertificate, TimeoutMessage, Timestamp, View,
};

/// The largest encoded [`PeerMessage`].
pub const MAX_PEER_MESSAGE_BYTES: usize = 4 << 20;

/// A message between replicas. The connection authenticates the sender.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PeerMessage {
    /// The leader's next block.
    Proposal(Box<Proposal>),
    /// A prepare vote.
    Prepare(Signed<Prepare>),
    /// A commit vote.
    Commit(Signed<Commit>),
    /// A fast vote.
    FastVote(Signed<FastVote>),
    /// What the leader of the next view must know of the sender's votes.
    Report(Box<ReportMessage>),
    /// Asks for a block of the receiver's [`Self::Report`], by its digest.
    GetReportedBlock(Digest),
    /// Answers [`Self::GetReportedBlock`].
    ReportedBlock {
        /// The block.
        block: Block,
        /// All of its requests.
        requests: Vec<Request>,
    },
    /// A vote to end a view.
    Suspect(Signed<Suspect>),
    /// The sender has stopped voting in a view.
    Timeout(Box<TimeoutMessage>),
    /// A checkpoint vote.
    Checkpoint(Signed<Checkpoint>),
    /// Brings a replica from an earlier view into the sender's.
    NewView(Box<TimeoutCertificate>),
    /// The sender's progress, sent periodically.
    Heartbeat(Box<Heartbeat>),
    /// Echoes [`Heartbeat::sent_at_us`], to measure the round trip.
    HeartbeatEcho(u64),
    /// The requests that a [`Self::Acknowledgement`] has listed as missing.
    Requests(Vec<Request>),
    /// Asks for a block and its ancestors down to `min_height`.
    GetBlocks {
        /// The digest of the highest block.
        digest: Digest,
        /// The lowest height of interest.
        min_height: Height,
    },
    /// Answers [`Self::GetBlocks`], highest block first. Empty if the sender lacks the block.
    Blocks {
        /// The digest that was asked for.
        digest: Digest,
        /// The block and some of its ancestors.
        blocks: Vec<Block>,
    },
    /// Asks for requests of a block, by their index in it.
    GetBodies {
        /// The digest of the block.
        block_digest: Digest,
        /// Strictly increasing indexes.
        indexes: Vec<u16>,
    },
    /// Answers [`Self::GetBodies`] with those of the requests that the sender holds, in order.
    Bodies {
        /// The digest of the block.
        block_digest: Digest,
        /// The requests.
        requests: Vec<Request>,
    },
    /// Opens the start-up handshake with a fresh nonce.
    HandshakeRequest(u64),
    /// Answers [`Self::HandshakeRequest`].
    HandshakeResponse(Box<HandshakeResponse>),
    /// The sender has lost its voting record and can vote again only after this view.
    ViewChangeRequest(View),
    /// Bodies that the leader, or a follower that relays them, sends ahead of the proposal that names them.
    InlineRequests(InlineRequests),
    /// A follower's overdue requests.
    Announcement {
        /// The timestamp of the last block that the sender had committed.
        committed_until: Timestamp,
        /// Counts the sender's announcements.
        number: u64,
        /// Empty when repeated after [`Self::Requests`].
        digests: Vec<Digest>,
    },
    /// Answers [`Self::Announcement`].
    Acknowledgement {
        /// The announcement's number.
        number: u64,
        /// The requests that the sender lacks, in increasing order.
        missing_indexes: Vec<u16>,
    },
    /// What a follower has received. It goes only to the leader.
    Inventory {
        /// The height of the newest proposal.
        received_height: Height,
        /// The first 64 bits of the digest of each request that is new since the last report and that no
        /// proposal has named.
        short_ids: Vec<u64>,
    },
    /// The sender's further messages on this connection belong to this epoch. Until then they belong to epoch 0.
    Epoch(Epoch),
    /// The proof that ends the receiver's epoch.
    EpochProof(Box<EpochProof>),
    /// A new voter asks the receiver to witness its first use. Only an epoch with rules 5 has this and the next message.
    FirstUseClaim {
        /// The epoch in which the sender's key is new.
        epoch: Epoch,
        /// A random number from the sender's voting record.
        nonce: u64,
    },
    /// Answers [`Self::FirstUseClaim`].
    FirstUse(FirstUse),
}

/// What a witness has stored of the first use of a new voter's key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FirstUse {
    /// The epoch in which the key is new.
    pub epoch: Epoch,
    /// The new voter.
    pub replica: ReplicaIndex,
    /// The nonce of its first claim; `None` if the witness has lost its voting record in this epoch.
    pub nonce: Option<u64>,
}

/// A block of the sender's view. It carries no new signature, so it leaves before the leader's WAL
/// sync, and the leader's prepare vote follows like any other.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    /// The proposed block.
    pub block: Block,
    /// The certificate that opened the view, attached until a block of the view is certified.
    pub view_proof: Option<TimeoutCertificate>,
    /// The proof of the first block's parent, attached for as long.
    pub view_start: Option<ViewStart>,
}

/// What a follower finds wrong with its leader, by increasing severity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum ComplaintSeverity {
    /// Another replica would be faster. 2f+1 simultaneous complaints end the view, or 2f if few followers are live.
    Slow,
    /// The same, and the round trip to the leader is over twice the (f+1)-th shortest. 2f simultaneous complaints end the view.
    Distant,
    /// The leader has missed a deadline. f+1 simultaneous complaints end the view.
    Faulty,
}

/// A replica's progress.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Heartbeat {
    /// The sender's monotonic clock, which the receiver echoes.
    pub sent_at_us: u64,
    /// The sender's view.
    pub view: View,
    /// Whether the sender votes and answers banks.
    pub is_ready: bool,
    /// Whether it is not ready only because it lags, and so asks the leader for the bodies of new blocks.
    pub is_joining: bool,
    /// Whether its clock is skewed, or its votes or execution lag. Only the peers' status shows it.
    pub is_impaired: bool,
    /// The sender's current complaint about the leader of `view`.
    pub complaint: Option<ComplaintSeverity>,
    /// The smoothed duration of the sender's WAL syncs.
    pub sync_time_us: u64,
    /// The duration of its last one, or the age of the current one if that is more.
    pub last_sync_time_us: u64,
    /// The sender's clocks.
    pub clocks: ClockReport,
    /// The lowest height of the committed blocks that the sender still serves.
    pub tail_start: Height,
    /// The sender's newest certificates.
    pub certificates: LatestCertificates,
    /// Its highest prepare certificate of `view`, unless it knows that the block has committed.
    pub prepared: Option<Certificate<Prepare>>,
}

/// One reading of a replica's calendar clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClockReport {
    /// The wall clock.
    pub wall: Timestamp,
    /// The wall clock without a forward step that is not yet confirmed.
    pub filtered: Timestamp,
}

/// The newest certificates that a replica holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LatestCertificates {
    /// The certificate of the highest committed block, if it consists of commit votes.
    pub commit: Option<Certificate<Commit>>,
    /// The same if it consists of fast votes.
    pub fast: Option<Certificate<FastVote>>,
    /// The stable certificate with the highest number.
    pub stable: Option<StableCertificate>,
}

impl LatestCertificates {
    /// Drops each certificate whose block does not satisfy `should_keep`.
    pub fn retain_blocks(&mut self, should_keep: impl Fn(&BlockRef) -> bool) {
        self.commit
            .take_if(|commit| !should_keep(&commit.statement.0));
        self.fast.take_if(|fast| !should_keep(&fast.statement.0));
        self.stable
            .take_if(|stable| !should_keep(&stable.statement.block));
    }

    fn list_votes(&self) -> impl Iterator<Item = SignedStatement> {
        let commits = self.commit.iter().flat_map(Certificate::list_votes);
        let checkpoints = self.stable.iter().flat_map(Certificate::list_votes);
        let fast_votes = self.fast.iter().flat_map(Certificate::list_votes);
        commits
            .map(Into::into)
            .chain(fast_votes.map(Into::into))
            .chain(checkpoints.map(Into::into))
    }
}

/// The latest statements that one replica has seen from another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WitnessedVotes {
    /// The latest prepare vote.
    pub prepare: Option<Signed<Prepare>>,
    /// The latest commit vote.
    pub commit: Option<Signed<Commit>>,
    /// The latest fast vote.
    pub fast_vote: Option<Signed<FastVote>>,
    /// The latest timeout.
    pub timeout: Option<Signed<Timeout>>,
}

impl WitnessedVotes {
    /// Returns the statements that are present.
    pub fn list_votes(&self) -> impl Iterator<Item = SignedStatement> + use<> {
        let prepare = self.prepare.map(Into::into);
        let commit = self.commit.map(Into::into);
        [
            prepare,
            commit,
            self.fast_vote.map(Into::into),
            self.timeout.map(Into::into),
        ]
        .into_iter()
        .flatten()
    }
}

/// What a peer knows that a starting replica may have forgotten.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HandshakeResponse {
    /// The nonce of the request.
    pub nonce: u64,
    /// The certificate that opened the sender's view; `None` for view 0.
    pub view_proof: Option<TimeoutCertificate>,
    /// Evidence against the sender's view.
    pub evidence: Option<Evidence>,
    /// The latest statements that the sender holds signed by the asker.
    pub witnessed: WitnessedVotes,
    /// Whether the sender has lost its own voting record and not yet passed its fence.
    pub is_record_lost: bool,
    /// The sender's newest certificates.
    pub certificates: LatestCertificates,
}

impl PeerMessage {
    /// Returns the statement that the message exists to deliver, if any.
    pub fn get_statement(&self) -> Option<SignedStatement> {
        match self {
            Self::Prepare(vote) => Some((*vote).into()),
            Self::Commit(vote) => Some((*vote).into()),
            Self::FastVote(vote) => Some((*vote).into()),
            Self::Report(message) => Some(message.chain_report.report.into()),
            Self::Suspect(suspect) => Some((*suspect).into()),
            Self::Timeout(message) => Some(message.timeout.into()),
            Self::Checkpoint(vote) => Some((*vote).into()),
            _ => None,
        }
    }

    /// Returns every signed statement in the message, those inside certificates included.
    pub fn list_statements(&self) -> Vec<SignedStatement> {
        let mut statements = Vec::from_iter(self.get_statement());
        let (view_proof, evidence) = match self {
            Self::Proposal(proposal) => {
                let reports = proposal.view_start.iter().flat_map(|start| &start.reports);
                statements.extend(reports.map(|report| SignedStatement::from(report.report)));
                (proposal.view_proof.as_ref(), None)
            }
            Self::NewView(view_proof) => (Some(&**view_proof), None),
            Self::Timeout(message) => {
                statements.extend(
                    message
                        .high_certificate
                        .list_votes()
                        .map(SignedStatement::from),
                );
                (message.view_proof.as_ref(), Some(&message.evidence))
            }
            Self::Heartbeat(heartbeat) => {
                statements.extend(heartbeat.certificates.list_votes());
                let prepares = heartbeat.prepared.iter().flat_map(Certificate::list_votes);
                statements.extend(prepares.map(SignedStatement::from));
                (None, None)
            }
            Self::HandshakeResponse(response) => {
                statements.extend(response.witnessed.list_votes());
                statements.extend(response.certificates.list_votes());
                (response.view_proof.as_ref(), response.evidence.as_ref())
            }
            _ => (None, None),
        };
        if let Some(view_proof) = view_proof {
            statements.extend(view_proof.list_timeouts().map(SignedStatement::from));
            statements.extend(
                view_proof
                    .high_certificate
                    .list_votes()
                    .map(SignedStatement::from),
            );
        }
        statements.extend(evidence.into_iter().flat_map(Evidence::list_statements));
        statements
    }
}
