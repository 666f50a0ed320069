//! The operators' procedure that resumes a cluster after more than f lost voting records.
//!
//! 1. Each stopped replica writes a signed [`Report`] of its certificates and blocks.
//! 2. Each derives the same [`Plan`] from all reports, logs the plan's blocks and approves it.
//! 3. Each combines q approvals into the certificate that opens the next view.
//!
//! `journal/decisions/view-reset.md` has the safety argument.

mod fast_votes;
mod pending_epoch;
mod plan;
mod report;
mod reported_tree;
mod restrictions;

use std::collections::HashSet;

use heronfield_consensus::LogEntry;
use heronfield_consensus_stage::{RecoveredLog, WalStage};
use heronfield_protocol::{
    BlockRef, CertificateError, Committee, ReplicaIndex, SigningKey, StableCertificate, View,
};
pub use heronfield_safety::ResetApproval;
use heronfield_safety::{ResetRefusal, ResetSigner, Verified};
use heronfield_storage::WalError;

use self::pending_epoch::excludes_next_quorum;
pub use self::plan::{Plan, PlanError};
pub use self::report::{Report, ReportError};
pub use self::restrictions::{ReportedRestrictions, RestrictingWrite};

/// Why a step of the procedure failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum ResetError {
    #[error("the reports include none of this replica, {0}")]
    MissingOwnReport(ReplicaIndex),
    #[error(
        "replicas {0} and {1} have approved different plans; all must use the same reports and reset number"
    )]
    DifferentPlans(ReplicaIndex, ReplicaIndex),
    #[error("{approval_count} different replicas have approved, {quorum_size} are required")]
    ApprovalCount {
        approval_count: usize,
        quorum_size: usize,
    },
    #[error(
        "the reset may drop saved transfers: {confirmation_count} of the approvals are of a lossless \
         plan by a replica with an intact voting record, {required_count} are required; add such \
         approvals, or pass --accept-loss"
    )]
    PossibleLoss {
        confirmation_count: usize,
        required_count: usize,
    },
    #[error(
        "the reset may drop transfers of the next epoch: the approvals of a lossless plan must include f+1 of its \
         voters with an intact voting record; add such approvals, or pass --accept-loss"
    )]
    PossibleLossInNextEpoch,
    #[error("the approvals are invalid: {0}")]
    InvalidApproval(#[from] CertificateError),
    #[error(transparent)]
    Refused(#[from] ResetRefusal<WalError>),
    #[error(transparent)]
    Wal(#[from] WalError),
}

/// The WAL and the consensus key of a replica that does not run.
#[derive(Debug)]
pub struct StoppedReplica {
    index: ReplicaIndex,
    committee: Committee,
    signer: ResetSigner,
    wal: WalStage,
    entry: LogEntry,
}

impl StoppedReplica {
    /// Takes over the result of [`WalStage::open_log`].
    pub fn new(
        committee: Committee,
        index: ReplicaIndex,
        consensus_key: SigningKey,
        (wal, log): (WalStage, RecoveredLog),
    ) -> Self {
        Self {
            index,
            signer: ResetSigner::new(index, committee.clone(), consensus_key, log.record),
            committee,
            wal,
            entry: log.entry,
        }
    }

    /// Reports what survives here. `stored` certifies the state on disk if it is intact, and `nonce` is random.
    pub fn create_report(
        mut self,
        stored: Option<StableCertificate>,
        nonce: u64,
    ) -> Result<Report, ResetError> {
        let append = self.build_empty_entry();
        self.signer
            .record_report(nonce, self.wal.build_append(&append))?;
        let stored_height = stored.as_ref().map(|stored| stored.statement.block.height);
        let mut blocks = self.entry.blocks;
        blocks.retain(|full| Some(full.block.height) >= stored_height);
        Ok(Report {
            nonce,
            certificates: self.entry.certificates,
            stored,
            blocks,
            ..Report::from_record(self.index, self.signer.get_record())
        })
    }

    /// Logs the blocks of `plan` and approves it. The replica can then never vote in an earlier view.
    pub fn approve_plan(mut self, plan: &Plan) -> Result<ResetApproval, ResetError> {
        let nonce = plan
            .report_nonces
            .get(&self.index)
            .ok_or(ResetError::MissingOwnReport(self.index))?;
        let logged_blocks = self.entry.blocks.iter();
        let logged: HashSet<_> = logged_blocks.map(|full| full.block.get_digest()).collect();
        let mut append = plan.entry.clone();
        append
            .blocks
            .retain(|full| !logged.contains(&full.block.get_digest()));
        let log = self.wal.build_append(&append);
        Ok(self
            .signer
            .approve_reset(plan.reset_block, *nonce, plan.is_lossless, log)?)
    }

    /// Enters the view that `approvals` open, and returns it.
    ///
    /// Unless `accepts_loss`, f+1 of them must confirm a lossless plan. Only an approval proves that
    /// a replica has not voted since its report.
    pub fn apply_approvals(
        mut self,
        approvals: Vec<ResetApproval>,
        accepts_loss: bool,
    ) -> Result<View, ResetError> {
        let confirmers: HashSet<_> = approvals
            .iter()
            .filter(|approval| approval.confirms_lossless_plan(&self.committee))
            .map(|approval| approval.signer)
            .collect();
        let (block, approvals) = select_quorum(approvals, self.committee.get_quorum_size())?;
        let required_count = self.committee.get_weak_quorum_size();
        let replicas = Vec::from_iter(confirmers.iter().copied());
        if !accepts_loss
            && confirmers.len() >= required_count
            && !excludes_next_quorum(&self.committee, &self.entry.blocks, &replicas)
        {
            return Err(ResetError::PossibleLossInNextEpoch);
        }
        if !accepts_loss && confirmers.len() < required_count {
            return Err(ResetError::PossibleLoss {
                confirmation_count: confirmers.len(),
                required_count,
            });
        }
        let proof = ResetApproval::build_view_proof(block, &approvals);
        let proof = Verified::new(proof, &self.committee)?;
        let append = self.build_empty_entry();
        self.signer
            .apply_reset(&proof, self.wal.build_append(&append))?;
        Ok(proof.get_opened_view())
    }

    /// Returns an entry that changes nothing: each one replaces the certificates of the one before.
    fn build_empty_entry(&self) -> LogEntry {
        LogEntry {
            certificates: self.entry.certificates.clone(),
            ..LogEntry::default()
        }
    }
}

/// Returns the block that all `approvals` name, and exactly a quorum of them in order of signer.
fn select_quorum(
    mut approvals: Vec<ResetApproval>,
    quorum_size: usize,
) -> Result<(BlockRef, Vec<ResetApproval>), ResetError> {
    approvals.sort_by_key(|approval| approval.signer);
    let mut pairs = approvals.array_windows();
    if let Some([first, second]) = pairs.find(|[first, second]| first.block != second.block) {
        return Err(ResetError::DifferentPlans(first.signer, second.signer));
    }
    approvals.dedup_by_key(|approval| approval.signer);
    if approvals.len() < quorum_size {
        return Err(ResetError::ApprovalCount {
            approval_count: approvals.len(),
            quorum_size,
        });
    }
    approvals.truncate(quorum_size);
    Ok((approvals[0].block, approvals))
}
