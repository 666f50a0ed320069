//! Chooses the chain that a view reset keeps. Every replica derives it from the same reports.
//!
//! The chain starts at the newest intact state, or at a newer one whose files are intact on different
//! replicas if that keeps more blocks. It passes through the highest certified block that
//! the reported blocks reach, and the fast votes above it, as a view change would. It then follows the
//! highest valid blocks: their certificates may be among the lost ones, so they may have committed.
//! If no state of the present epoch survives, the chain is empty, and starts on the newest state of an earlier one.
//! A plan that drops a block with a fast vote is lossless only if f+2 intact records of followers have no fast
//! vote for it, or f+1 after a fork.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::pending_epoch::excludes_next_quorum;
use heronfield_consensus::validation::get_min_timestamp;
use heronfield_consensus::{FullBlock, LogEntry};
use heronfield_protocol::peer_message::LatestCertificates;
use heronfield_protocol::{
    Block, BlockContext, BlockHeader, BlockRef, Checkpoint, Committee, EpochConfig, Genesis,
    Height, ReplicaIndex, Request, Statement, Timestamp, View,
};

use super::Report;
use super::fast_votes::FastVotes;
use super::reported_tree::ReportedTree;
use super::restrictions::{ReportedRestrictions, build_reset_requests, collect_restrictions};
use crate::SplitState;

/// Why the reports give no plan.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum PlanError {
    #[error("there are two reports of replica {0}")]
    DuplicateReport(ReplicaIndex),
    #[error("{report_count} replicas have reported, at least {quorum_size} are required")]
    ReportCount {
        report_count: usize,
        quorum_size: usize,
    },
    #[error(
        "the report of replica {0} lacks a vote that the replica has cast; use a new report of it, \
         after deleting its `wal` if that is an older copy"
    )]
    OutdatedReport(ReplicaIndex),
    #[error("no replica has a certified state; restore a backup, then report again")]
    NoState,
    #[error("reset_number must be above {0}, the number of the last reset")]
    ResetNumber(u64),
    #[error(
        "replica {0} has applied reset_number={1}, which fewer than f+1 reports confirm; pass a higher \
         --reset-number, or the next one if its report is false"
    )]
    UnconfirmedReset(ReplicaIndex, u32),
    #[error(
        "the state of replica {0} has ended this epoch; run the replicas until `status` shows the next epoch on each, \
         and report again"
    )]
    PendingEpoch(ReplicaIndex),
}

/// What a view reset keeps.
#[derive(Debug)]
pub struct Plan {
    /// The stored state from which the chain continues.
    pub checkpoint: Checkpoint,
    /// The state of an earlier epoch that takes the place of `checkpoint`, which is then the start of the present one.
    pub earlier_state: Option<Checkpoint>,
    /// The kept state, if no single replica has all its files.
    pub split_state: Option<SplitState>,
    /// The last block that is kept.
    pub last_block: BlockRef,
    /// The timestamp of the last kept block that is proven committed. Every dropped transfer is later.
    /// The kept blocks after it may be a branch that never committed.
    pub last_timestamp: Timestamp,
    /// Every write up to this sequence is kept, according to the reports of the stored state.
    pub last_sequence: Option<u64>,
    /// The child of `last_block` that the replicas approve. It holds only `restrictions`.
    pub reset_block: BlockRef,
    /// The number of reports with an intact voting record.
    pub intact_record_count: usize,
    /// The highest block that a certificate proves committed, if the chain does not include it.
    pub dropped_height: Option<Height>,
    /// Whether the chain provably includes every committed block, if the reports are truthful and current.
    pub is_lossless: bool,
    /// What the dropped history may have withdrawn, and the reset withdraws again.
    pub restrictions: ReportedRestrictions,
    /// Those that have fewer than f+1 approvals of one epoch, need later rules, or exceed what a reset can carry.
    pub omitted_restrictions: ReportedRestrictions,
    pub(crate) report_nonces: BTreeMap<ReplicaIndex, u64>,
    /// The blocks after the checkpoint up to the reset block, and their newest certificates.
    pub(crate) entry: LogEntry,
}

impl Plan {
    /// Returns the stored state that an approver must hold.
    pub fn get_kept_state(&self) -> Checkpoint {
        self.earlier_state.unwrap_or(self.checkpoint)
    }

    /// Derives the plan from verified `reports`, in any order. `reset_number` defaults to the next.
    pub fn derive_plan(
        genesis: &Genesis,
        committee: &Committee,
        reports: &[Report],
        reset_number: Option<u32>,
        clock: Timestamp,
    ) -> Result<Self, PlanError> {
        let derive_from = |state: Option<Checkpoint>| {
            Self::derive_from_state(genesis, committee, reports, state, reset_number, clock)
        };
        let get_rank = |&state: &Checkpoint| {
            let state = committee.to_own_checkpoint(state).unwrap_or(state);
            (state.get_epoch(), state.get_position())
        };
        let stored = reports.iter().flat_map(|report| &report.stored);
        let intact_state = stored.map(|stored| stored.statement).max_by_key(get_rank);
        let intact_plan = derive_from(intact_state);
        let inventories = Vec::from_iter(reports.iter().map(|report| &report.inventory));
        let is_newer = |state: &SplitState| {
            state.get_checkpoint().as_ref().map(get_rank) > intact_state.as_ref().map(get_rank)
        };
        let Some(split_state) =
            SplitState::find_newest_state(genesis, committee, &inventories).filter(is_newer)
        else {
            return intact_plan;
        };
        let split_plan = derive_from(split_state.get_checkpoint())?;
        // An intact state depends on fewer replicas.
        Ok(match intact_plan {
            Ok(plan) if plan.reset_block == split_plan.reset_block => plan,
            _ => Self {
                split_state: Some(split_state),
                ..split_plan
            },
        })
    }

    fn derive_from_state(
        genesis: &Genesis,
        committee: &Committee,
        reports: &[Report],
        state: Option<Checkpoint>,
        reset_number: Option<u32>,
        clock: Timestamp,
    ) -> Result<Self, PlanError> {
        let report_nonces = collect_nonces(reports, committee.get_quorum_size())?;
        check_reports_current(reports)?;
        let checkpoint = state.and_then(|state| committee.to_own_checkpoint(state));
        let earlier_state = state.filter(|_| checkpoint.is_none());
        let checkpoint = checkpoint
            .or(earlier_state.and(committee.build_start_checkpoint()))
            .ok_or(PlanError::NoState)?;
        let kept_state = earlier_state.unwrap_or(checkpoint);
        let locks = Vec::from_iter(reports.iter().flat_map(list_locks));
        let view_proofs = reports.iter().flat_map(|report| &report.view_proof);
        let last_view = locks
            .iter()
            .map(|block| block.view)
            .chain(view_proofs.map(|proof| proof.get_opened_view()))
            .fold(View(0), View::max);
        let reset_view = choose_reset_view(committee, reports, last_view, reset_number)?;

        let epoch = EpochConfig::from_genesis(genesis, committee);
        // The blocks of this epoch have other outcomes on an earlier state.
        let block_reports = earlier_state.map_or(reports, |_| &[]);
        let tree = ReportedTree::build_tree(&epoch, checkpoint, block_reports);
        let (locked, is_highest_lock) = choose_locked_block(locks, checkpoint.block, &tree);
        let fast_votes = FastVotes::collect_chains(committee, reports, locked);
        let attested = fast_votes.follow_branch(locked, |block, support_count| {
            // The leader's signature adds one.
            tree.has_block(block) && support_count >= committee.get_fault_limit()
        });
        let valid_blocks = tree.list_valid_descendants(attested, last_view, clock);
        let voted = fast_votes.follow_branch(attested, |block, _| valid_blocks.contains(block));
        let last_block = tree
            .list_valid_descendants(voted, last_view, clock)
            .into_iter()
            .max_by_key(|block| (block.get_slot(), block.digest))
            .unwrap_or(voted);

        let last_context = tree.get_context(&last_block.digest);
        let mut blocks = tree.list_chain(&last_block);
        // A certified sealed state proves the next epoch, in which the reset then runs.
        if checkpoint.block != committee.get_start_block()
            && let Some(report) = reports
                .iter()
                .find(|report| report.inventory.has_sealed_state(checkpoint.state_root))
        {
            return Err(PlanError::PendingEpoch(report.index));
        }
        let is_kept = |block: &BlockRef| {
            *block == checkpoint.block || blocks.iter().any(|full| full.block.get_ref() == *block)
        };
        let certificates = select_certificates(reports, is_kept);
        let dropped_height = reports
            .iter()
            .flat_map(list_committed_blocks)
            .filter(|block| block.get_slot() > checkpoint.block.get_slot() && !is_kept(block))
            .map(|block| block.height)
            .max();
        let last_timestamp = reports
            .iter()
            .flat_map(list_committed_blocks)
            .filter(|block| *block != checkpoint.block && is_kept(block))
            .map(|block| tree.get_context(&block.digest).timestamp)
            .fold(kept_state.timestamp, Timestamp::max);
        let holders = reports
            .iter()
            .filter(|report| report.has_state(&kept_state));
        let last_sequence = holders.filter_map(|report| report.last_sequence).min();
        let intact_reports = reports.iter().filter(|report| report.is_record_intact);
        let intact_replicas = Vec::from_iter(intact_reports.map(|report| report.index));
        let intact_record_count = intact_replicas.len();
        let may_drop_fast_commit = fast_votes
            .list_possible_commits()
            .any(|block| !is_kept(block));
        // Any f+1 replicas include one of the q that voted for a committed block.
        let is_lossless = committee.is_weak_quorum(intact_record_count)
            && excludes_next_quorum(committee, &blocks, &intact_replicas)
            && is_highest_lock
            && earlier_state.is_none()
            && dropped_height.is_none()
            && !may_drop_fast_commit;
        let calendar_time = last_context.calendar_time;
        let calendar_lag = last_context.timestamp.duration_since(calendar_time);
        let (restrictions, omitted_restrictions) = match is_lossless {
            true => Default::default(),
            false => collect_restrictions(
                committee,
                reports,
                kept_state.get_epoch(),
                last_timestamp,
                calendar_lag,
                is_kept,
            ),
        };
        let reported_at = (!is_lossless).then(|| choose_report_time(committee, reports));
        let requests = build_reset_requests(
            committee,
            &restrictions,
            reported_at,
            earlier_state,
            calendar_time,
        );
        let reset = build_reset_block(&epoch, reset_view, last_block, &last_context, requests);
        let reset_block = reset.block.get_ref();
        blocks.push(reset);
        Ok(Self {
            checkpoint,
            earlier_state,
            split_state: None,
            last_block,
            last_timestamp,
            last_sequence,
            reset_block,
            intact_record_count,
            dropped_height,
            is_lossless,
            restrictions,
            omitted_restrictions,
            report_nonces,
            entry: LogEntry {
                blocks,
                certificates,
                ..LogEntry::default()
            },
        })
    }
}

fn list_voters(reports: &[Report]) -> impl Iterator<Item = &Report> {
    reports.iter().filter(|report| report.is_voter())
}

/// Returns a time by which f+1 voters had stopped, so that no block committed later. No f clocks can move it
/// beyond all correct ones.
fn choose_report_time(committee: &Committee, reports: &[Report]) -> Timestamp {
    let mut times = Vec::from_iter(list_voters(reports).map(|report| report.reported_at));
    times.sort_unstable_by_key(|&time| Reverse(time));
    times[committee.get_fault_limit()]
}

fn collect_nonces(
    reports: &[Report],
    quorum_size: usize,
) -> Result<BTreeMap<ReplicaIndex, u64>, PlanError> {
    let mut nonces = BTreeMap::new();
    for report in list_voters(reports) {
        if nonces.insert(report.index, report.nonce).is_some() {
            return Err(PlanError::DuplicateReport(report.index));
        }
    }
    if nonces.len() < quorum_size {
        return Err(PlanError::ReportCount {
            report_count: nonces.len(),
            quorum_size,
        });
    }
    Ok(nonces)
}

/// Refuses a report from an earlier incident, which would claim an intact record without the votes.
fn check_reports_current(reports: &[Report]) -> Result<(), PlanError> {
    let is_outdated = |report: &&Report| reports.iter().any(|other| report.lacks_vote_in(other));
    match reports.iter().find(is_outdated) {
        Some(report) => Err(PlanError::OutdatedReport(report.index)),
        None => Ok(()),
    }
}

/// Cursors and votes tell two histories apart only by their reset numbers, so none may be used twice.
fn choose_reset_view(
    committee: &Committee,
    reports: &[Report],
    last_view: View,
    reset_number: Option<u32>,
) -> Result<View, PlanError> {
    let mut claims =
        Vec::from_iter(list_voters(reports).map(|report| (report.last_reset_number, report.index)));
    claims.sort_unstable_by_key(|&claim| Reverse(claim));
    let (confirmed_number, _) = claims[committee.get_fault_limit()];
    let last_number = last_view.get_reset_number().max(confirmed_number.into());
    let (highest_number, index) = claims[0];
    if reset_number.is_none() && u64::from(highest_number) > last_number {
        return Err(PlanError::UnconfirmedReset(index, highest_number));
    }
    reset_number
        .or_else(|| u32::try_from(last_number + 1).ok())
        .filter(|&number| u64::from(number) > last_number)
        .map(View::for_reset)
        .ok_or(PlanError::ResetNumber(last_number))
}

fn list_committed_blocks(report: &Report) -> impl Iterator<Item = BlockRef> {
    let commit = report
        .certificates
        .commit
        .iter()
        .map(|commit| commit.statement.0);
    let fast = report.certificates.fast.iter().map(|fast| fast.statement.0);
    let stable = report
        .list_stable_certificates()
        .map(|stable| stable.statement.block);
    commit.chain(fast).chain(stable)
}

/// Returns the certified blocks. Each extends all that committed in lower slots.
fn list_locks(report: &Report) -> impl Iterator<Item = BlockRef> {
    let certificates = report
        .view_proof
        .iter()
        .map(|proof| &proof.high_certificate);
    certificates
        .chain([&report.high_certificate])
        .map(|certificate| certificate.statement.0)
        .chain(list_committed_blocks(report))
}

/// Returns the highest lock that `tree` reaches, and whether no lock is higher.
fn choose_locked_block(
    mut locks: Vec<BlockRef>,
    root: BlockRef,
    tree: &ReportedTree<'_>,
) -> (BlockRef, bool) {
    locks.retain(|block| block.get_slot() > root.get_slot());
    locks.sort_by_key(|block| (block.get_slot(), block.digest));
    let locked = locks.iter().rfind(|block| tree.has_block(block));
    (*locked.unwrap_or(&root), locked == locks.last())
}

/// Returns the newest certificates among those for blocks that satisfy `is_kept`.
fn select_certificates(
    reports: &[Report],
    is_kept: impl Fn(&BlockRef) -> bool,
) -> LatestCertificates {
    let commits = reports
        .iter()
        .flat_map(|report| &report.certificates.commit);
    let stable = reports.iter().flat_map(Report::list_stable_certificates);
    LatestCertificates {
        commit: commits
            .filter(|commit| is_kept(&commit.statement.0))
            .max_by_key(|commit| commit.statement.0.height)
            .cloned(),
        fast: reports
            .iter()
            .flat_map(|report| &report.certificates.fast)
            .filter(|fast| is_kept(&fast.statement.0))
            .max_by_key(|fast| fast.statement.0.height)
            .cloned(),
        stable: stable
            .filter(|stable| is_kept(&stable.statement.block))
            .max_by_key(|stable| stable.statement.number)
            .cloned(),
    }
}

fn build_reset_block(
    epoch: &EpochConfig,
    view: View,
    parent: BlockRef,
    parent_context: &BlockContext,
    requests: Vec<Request>,
) -> FullBlock {
    FullBlock {
        block: Block::new(BlockHeader {
            rules: epoch.rules,
            epoch: epoch.committee.get_epoch(),
            view,
            height: parent.height.get_next(),
            parent_digest: parent.digest,
            timestamp: get_min_timestamp(parent_context.timestamp),
            calendar_time: parent_context.calendar_time,
            request_digests: requests.iter().map(Request::get_digest).collect(),
        }),
        requests: requests.into_iter().collect(),
    }
}
