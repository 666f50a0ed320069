//! The checks that run at every step: P2, P3, P4, P6, P7, the voting rules and agreement.
//!
//! They see the outputs of every stage, and trust nothing that a replica reports about others: a
//! block is committed, and a checkpoint stable, only if enough votes were really released.

mod agreement;
mod catch_up;
mod credit;
mod epochs;
mod expiry;
mod outcomes;
mod read_shares;
mod signatures;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::time::Duration;

use hashbrown::HashMap;
use heronfield_checker::{SigningScope, ViolationKind, Violations};
use heronfield_pipeline::CommittedBlock;
use heronfield_protocol::{
    Block, BlockRef, Checkpoint, Committee, Digest, Epoch, Height, ReplicaIndex, ResultCode,
    SignedStatement, Slot, Statement, View,
};
use heronfield_safety::VotingRecord;

use self::credit::CreditChecker;
use self::expiry::ExpiryChecker;
use self::outcomes::{ExpectedReply, OutcomeChecker};
pub use self::read_shares::ReadShareChecker;
use super::cluster_keys::{ClusterKeys, build_opening_tables};
use super::machine::Machine;
use super::settings::Settings;
use super::{Coverage, NodeId};

/// See [`Statement::get_position`].
type Position = (u64, u64);
type Statements = BTreeMap<(&'static str, Position), SignedStatement>;

/// What [`Invariants::check_release`] knows about a statement.
pub enum Release {
    First,
    /// No honest replica has voted or timed out in its view before.
    FirstInView,
    Repeated,
    /// It is the first commit vote above everything that a disk fault erased.
    AboveErased,
}

/// The progress of the `SetLoaded(false)` that execution sends to the query stage when it discards
/// its state. Until that stage has handled it, it may answer queries from the discarded state.
#[derive(Clone, Copy, PartialEq, Eq)]
enum QueryCancellation {
    /// Execution has reported `Unavailable`. The message is its next one to the query stage.
    Unsent,
    Queued,
}

/// What one process has shown.
#[derive(Default)]
struct ProcessFacts {
    has_been_ready: bool,
    has_been_ready_in_epoch: bool,
    /// Whether it has learned that its voting record is incomplete.
    is_loss_known: bool,
    /// Whether the state has matched a stable checkpoint since it was last unavailable.
    is_state_certified: bool,
    pending_cancellation: Option<QueryCancellation>,
    initial_record: Option<VotingRecord>,
    /// The highest position at which an earlier process voted.
    earlier_position: Option<Position>,
    /// Set if a peer showed a forgotten signature before the process became ready.
    fence: Option<View>,
    /// By generation of the state: the height of the last block that was loaded or sent to execution.
    fed_heights: BTreeMap<u64, Height>,
    /// The number of the last checkpoint that was loaded or computed, while the state is available.
    last_root_number: Option<u64>,
}

/// The latest votes since the last disk fault.
#[derive(Default)]
struct LastVotes {
    prepare: Option<BlockRef>,
    commit_slot: Option<Slot>,
    fast_vote: Option<BlockRef>,
    timeout_view: Option<View>,
    report_view: Option<View>,
}

/// What one machine has signed, across restarts.
#[derive(Default)]
struct MachineFacts {
    index: ReplicaIndex,
    is_byzantine: bool,
    statements: Statements,
    /// The unsigned proposals since the last disk fault.
    proposals: BTreeMap<Slot, Digest>,
    /// The highest position of any vote. A timeout is above every slot of its view.
    highest_position: Option<Position>,
    last_votes: LastVotes,
    /// The views whose suspect has left the machine.
    suspected_views: BTreeSet<View>,
    last_commit_time: Duration,
    /// `highest_position` at the last disk fault, until the machine has voted to commit above it.
    erased_position: Option<Position>,
    /// The highest view in which the machine had voted when its WAL last reported a loss.
    fence: Option<View>,
    /// Whether the machine has executed an altered block since it last loaded its state.
    has_diverged: bool,
    /// Whether a change has begun before its claim was known to be granted, until it has voted to commit. It exempts from no check.
    is_claim_overtaken: bool,
    /// The epoch of the signatures above.
    epoch: Epoch,
    /// The `statements` and `highest_position` of each other one.
    other_epochs: BTreeMap<Epoch, (Statements, Option<Position>)>,
    process: ProcessFacts,
}

/// What the executions of one request must answer.
#[derive(Debug, Default)]
struct RequestFacts {
    is_query: bool,
    /// One for each time that the request was ordered.
    expected_replies: Vec<ExpectedReply>,
}

/// The voters for each block or checkpoint, and how many it needs in its epoch.
#[derive(Default)]
struct VoteCounts(BTreeMap<Digest, (BTreeSet<ReplicaIndex>, usize)>);

impl VoteCounts {
    /// Adds `voters` and returns whether `digest` has `quorum_size` of them.
    fn add_votes(
        &mut self,
        digest: Digest,
        voters: impl Iterator<Item = ReplicaIndex>,
        quorum_size: usize,
    ) -> bool {
        let (known_voters, _) = self
            .0
            .entry(digest)
            .or_insert((BTreeSet::new(), quorum_size));
        known_voters.extend(voters);
        self.has_quorum(digest)
    }

    fn has_quorum(&self, digest: Digest) -> bool {
        self.0
            .get(&digest)
            .is_some_and(|(voters, quorum_size)| voters.len() >= *quorum_size)
    }
}

pub struct Invariants {
    pub violations: Violations,
    machines: Vec<MachineFacts>,
    /// What each honest key has signed last, on any machine and under any operator.
    signed_statements: HashMap<SigningScope, SignedStatement>,
    highest_view: View,
    genesis_block: BlockRef,
    newest_committee: Committee,
    proposed_blocks: BTreeMap<Digest, Block>,
    /// Byzantine replicas are taken to vote for every block.
    prepare_votes: VoteCounts,
    commit_votes: VoteCounts,
    fast_votes: VoteCounts,
    checkpoint_votes: VoteCounts,
    /// The highest block of each view that has q prepare votes.
    certified_blocks: BTreeMap<(Epoch, View), BlockRef>,
    /// The highest block of each view that has q commit votes or 3f fast votes.
    committed_blocks: BTreeMap<(Epoch, View), BlockRef>,
    executed_blocks: BTreeMap<Height, Digest>,
    /// The executed blocks, if a view reset may have to replay them.
    executed_chain: Option<Vec<CommittedBlock>>,
    executed_requests: HashMap<Digest, RequestFacts>,
    outcome_checker: OutcomeChecker,
    /// The result of a query whose expired records a replica lacks. The simulator prunes no archive.
    absence_result: ResultCode,
    pub expiry_checker: ExpiryChecker,
    pub credit_checker: CreditChecker,
    computed_checkpoints: BTreeMap<u64, Checkpoint>,
    stable_checkpoints: BTreeMap<u64, Checkpoint>,
    /// The stable checkpoints that a view reset has dropped.
    dropped_checkpoints: Vec<Checkpoint>,
}

fn create_outcome_checker(keys: &ClusterKeys, settings: &Settings) -> OutcomeChecker {
    let tables = build_opening_tables(&keys.genesis, settings);
    OutcomeChecker::new(&keys.genesis, tables, settings.has_exhaustive_checks)
}

fn get_view_key(block: BlockRef) -> (Epoch, View) {
    (block.height.get_epoch(), block.view)
}

fn raise_highest_block(highest_blocks: &mut BTreeMap<(Epoch, View), BlockRef>, block: BlockRef) {
    let highest = highest_blocks.entry(get_view_key(block)).or_insert(block);
    *highest = std::cmp::max_by_key(*highest, block, |block| block.height);
}

impl Invariants {
    pub fn new(keys: &ClusterKeys, settings: &Settings, machines: &[Machine]) -> Self {
        let committee = &keys.committee;
        let create_facts = |machine: &Machine| MachineFacts {
            index: machine.index,
            is_byzantine: machine.is_byzantine,
            ..MachineFacts::default()
        };
        Self {
            violations: Violations::default(),
            machines: machines.iter().map(create_facts).collect(),
            signed_statements: HashMap::new(),
            highest_view: View(0),
            genesis_block: committee.get_start_block(),
            newest_committee: committee.clone(),
            proposed_blocks: BTreeMap::new(),
            prepare_votes: VoteCounts::default(),
            commit_votes: VoteCounts::default(),
            checkpoint_votes: VoteCounts::default(),
            fast_votes: VoteCounts::default(),
            certified_blocks: BTreeMap::new(),
            committed_blocks: BTreeMap::new(),
            executed_blocks: BTreeMap::new(),
            executed_chain: settings.has_exhaustive_checks.then(Vec::new),
            executed_requests: HashMap::new(),
            outcome_checker: create_outcome_checker(keys, settings),
            absence_result: match settings.has_archive {
                true => ResultCode::HistoryUnavailable,
                false => ResultCode::TooOld,
            },
            credit_checker: CreditChecker::default(),
            expiry_checker: ExpiryChecker::default(),
            computed_checkpoints: BTreeMap::new(),
            stable_checkpoints: BTreeMap::new(),
            dropped_checkpoints: Vec::new(),
        }
    }

    pub fn add_violation(&mut self, kind: ViolationKind, machine: NodeId, message: impl Display) {
        tracing::error!(?kind, %message);
        let message = format_args!("machine {machine}: {message}");
        self.violations.add_violation(kind, message);
    }

    pub fn get_highest_view(&self) -> View {
        self.highest_view
    }

    /// Returns the height of the highest block that has q commit votes or 3f fast votes.
    pub fn get_committed_height(&self) -> Height {
        let heights = self.committed_blocks.values().map(|block| block.height);
        heights.max().unwrap_or(self.genesis_block.height)
    }

    /// Returns whether an honest replica has suspected the leader of `view`.
    pub fn is_suspected(&self, view: View) -> bool {
        let mut honest_machines = self.machines.iter().filter(|facts| !facts.is_byzantine);
        honest_machines.any(|facts| facts.suspected_views.contains(&view))
    }

    pub fn get_last_commit_time(&self, machine: NodeId) -> Duration {
        self.machines[machine].last_commit_time
    }

    /// Returns whether `machine` has forgotten signatures, diverged or missed its claim, and not yet recovered.
    pub fn is_recovering_from_fault(&self, machine: NodeId) -> bool {
        let facts = &self.machines[machine];
        facts.erased_position.is_some() || facts.has_diverged || facts.is_claim_overtaken
    }

    pub fn record_overtaken_claim(&mut self, machine: NodeId) {
        self.machines[machine].is_claim_overtaken = true;
    }

    pub fn record_behavior(&mut self, machine: NodeId) {
        self.machines[machine].is_byzantine = true;
    }

    pub fn record_divergence(&mut self, machine: NodeId) {
        self.machines[machine].has_diverged = true;
    }

    /// Returns to the facts as of the block at `height`.
    pub fn forget_blocks_above(&mut self, height: Height, keys: &ClusterKeys, settings: &Settings) {
        self.executed_blocks.split_off(&height.get_next());
        self.committed_blocks
            .retain(|_, block| block.height <= height);
        let stable = self.stable_checkpoints.values();
        self.dropped_checkpoints
            .extend(stable.filter(|stable| stable.block.height > height));
        for checkpoints in [&mut self.computed_checkpoints, &mut self.stable_checkpoints] {
            checkpoints.retain(|_, checkpoint| checkpoint.block.height <= height);
        }
        let chain = self
            .executed_chain
            .as_mut()
            .expect("settings.has_exhaustive_checks is set");
        chain.retain(|committed| committed.block.height <= height);
        let last_block = chain.last().map(|committed| committed.block.get_ref());
        self.committed_blocks
            .extend(last_block.map(|block| (get_view_key(block), block)));
        self.outcome_checker = create_outcome_checker(keys, settings);
        for committed in chain {
            let result = self.outcome_checker.check_block(
                committed,
                &self.newest_committee,
                &mut Coverage::default(),
            );
            result.expect("the block has passed this check before");
        }
    }

    /// Notes a block that a leader, honest or not, has proposed.
    pub fn record_block(&mut self, block: &Block) {
        let entry = self.proposed_blocks.entry(block.get_digest());
        entry.or_insert_with(|| block.clone());
    }

    /// Iterates from `block` down to the genesis block, or to a block that was never sent.
    fn list_ancestors(&self, block: BlockRef) -> impl Iterator<Item = BlockRef> {
        std::iter::successors(Some(block), |child| {
            let parent_digest = self.proposed_blocks.get(&child.digest)?.parent_digest;
            let genesis_block =
                Some(self.genesis_block).filter(|block| block.digest == parent_digest);
            genesis_block.or_else(|| Some(self.proposed_blocks.get(&parent_digest)?.get_ref()))
        })
    }

    fn is_descendant(&self, block: BlockRef, ancestor: &BlockRef) -> bool {
        let mut ancestors = self.list_ancestors(block);
        ancestors
            .find(|block| block.height <= ancestor.height)
            .is_none_or(|block| block == *ancestor)
    }

    /// Counts `statement` towards the quorums that the checks rely on.
    pub fn count_vote(&mut self, statement: &SignedStatement) {
        let signer = std::iter::once(statement.get_signer());
        let byzantine_replicas = self.machines.iter().filter(|facts| facts.is_byzantine);
        let block_voters = byzantine_replicas
            .map(|facts| facts.index)
            .chain(signer.clone());
        let count_replicas = |block: BlockRef| {
            let committee = self
                .newest_committee
                .find_committee(block.height.get_epoch());
            committee
                .unwrap_or(&self.newest_committee)
                .get_replica_count()
        };
        let get_quorum_size = |block| count_replicas(block) / 3 * 2 + 1;
        match statement {
            SignedStatement::Prepare(vote) => {
                let block = vote.statement.0;
                if self
                    .prepare_votes
                    .add_votes(block.digest, block_voters, get_quorum_size(block))
                {
                    raise_highest_block(&mut self.certified_blocks, block);
                }
            }
            SignedStatement::Commit(vote) => {
                let block = vote.statement.0;
                if self
                    .commit_votes
                    .add_votes(block.digest, block_voters, get_quorum_size(block))
                {
                    raise_highest_block(&mut self.committed_blocks, block);
                }
            }
            SignedStatement::Checkpoint(vote) => {
                let checkpoint = vote.statement;
                let digest = Digest::compute_encoded(Checkpoint::DOMAIN, &checkpoint);
                if self.checkpoint_votes.add_votes(
                    digest,
                    signer,
                    get_quorum_size(checkpoint.block),
                ) {
                    self.stable_checkpoints
                        .insert(checkpoint.number, checkpoint);
                }
            }
            SignedStatement::FastVote(vote) => {
                let block = vote.statement.0;
                if self
                    .fast_votes
                    .add_votes(block.digest, block_voters, count_replicas(block) - 1)
                {
                    raise_highest_block(&mut self.committed_blocks, block);
                }
            }
            SignedStatement::Suspect(_)
            | SignedStatement::Timeout(_)
            | SignedStatement::ViewReport(_) => {}
        }
    }
}
