//! The signatures of a view reset, which resumes a cluster that has lost more than f records.
//!
//! A reset is one view that is run offline, far above every view in which a signature can have been
//! forgotten. In it each replica prepares one empty block and times out with that block as its high
//! slot. q such approvals form an ordinary timeout certificate, so the next view extends that block.

use heronfield_protocol::keys::{Message, SignatureClaim};
use heronfield_protocol::view_start::FastChain;
use heronfield_protocol::{
    BlockRef, Certificate, Committee, Prepare, ReplicaIndex, Signature, SigningKey, Timeout,
    TimeoutCertificate, View,
};
use serde::{Deserialize, Serialize};

use crate::pending_record::Identity;
use crate::record::Coverage;
use crate::{DurableLog, Verified, VotingRecord};

/// One replica's prepare vote and timeout in the view of a reset.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ResetApproval {
    /// The replica.
    pub signer: ReplicaIndex,
    /// The only block of the view. Its parent is the last block that the reset keeps.
    pub block: BlockRef,
    prepare_signature: Signature,
    timeout_signature: Signature,
    /// Present if the signer's record is intact and the plan keeps all that it may have committed.
    /// A report cannot show that, because the replica may have run since.
    lossless_signature: Option<Signature>,
}

fn build_lossless_message(committee: &Committee, block: BlockRef) -> Message {
    Message::new(
        "heronfield/reset-lossless",
        committee.get_cluster_id(),
        block.digest,
    )
}

impl ResetApproval {
    /// Returns whether the approval has a valid `lossless_signature`.
    pub fn confirms_lossless_plan(&self, committee: &Committee) -> bool {
        let key_and_signature = committee.get_key(self.signer).zip(self.lossless_signature);
        key_and_signature.is_some_and(|(public_key, signature)| {
            let message = build_lossless_message(committee, self.block);
            SignatureClaim {
                public_key,
                message,
                signature,
            }
            .verify_signature()
        })
    }

    /// Combines approvals of `block`. They form a valid certificate if there are exactly q, in
    /// increasing order of signer.
    pub fn build_view_proof(block: BlockRef, approvals: &[Self]) -> TimeoutCertificate {
        let get_timeout = |approval: &Self| {
            (
                approval.signer,
                block.get_slot(),
                approval.timeout_signature,
            )
        };
        let get_prepare = |approval: &Self| (approval.signer, approval.prepare_signature);
        TimeoutCertificate {
            view: block.view,
            timeouts: approvals.iter().map(get_timeout).collect(),
            high_certificate: Certificate {
                statement: Prepare(block),
                signatures: approvals.iter().map(get_prepare).collect(),
            },
        }
    }
}

/// Why a step of a view reset is refused.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ResetRefusal<E> {
    /// The report does not describe this voting record.
    #[error("this replica has run, reported again or changed its disk since its report")]
    OutdatedReport,
    /// The replica has entered this reset or a later one, or approved another block for it.
    #[error(
        "this replica has already taken part in reset_number={0}; a new reset needs a higher one"
    )]
    ResetNumberUsed(u64),
    /// The certificate is not for the block that the replica has approved.
    #[error("this replica has not approved the reset that the approvals are for")]
    NotApproved,
    /// The replica has left every view that the certificate opens.
    #[error(
        "this replica has approved reset_number={0}, which is higher than that of the approvals; if 2f+1 others apply \
         these, delete its `wal` and start it, which counts as a lost voting record"
    )]
    HigherResetApproved(u64),
    /// The write or the sync failed.
    #[error(transparent)]
    Log(#[from] E),
}

impl VotingRecord {
    /// Returns the block of a reset that the replica has approved and not applied. Until it does,
    /// it can sign nothing.
    pub fn get_unapplied_reset(&self) -> Option<BlockRef> {
        let block = self.last_prepare?.0;
        (block.view > self.get_view()).then_some(block)
    }
}

/// The owner of the consensus key of a stopped replica. Each step is durable when it returns.
#[derive(Debug)]
pub struct ResetSigner {
    identity: Identity,
    record: VotingRecord,
}

impl ResetSigner {
    /// Creates the signer of replica `index`.
    pub fn new(
        index: ReplicaIndex,
        committee: Committee,
        key: SigningKey,
        record: VotingRecord,
    ) -> Self {
        let identity = Identity::new(index, committee, key);
        Self { identity, record }
    }

    /// Returns the record.
    pub fn get_record(&self) -> &VotingRecord {
        &self.record
    }

    /// Records that the report with the random `nonce` describes the record, until the replica runs.
    pub fn record_report<L: DurableLog>(&mut self, nonce: u64, log: L) -> Result<(), L::Error> {
        self.record.report_nonce = Some(nonce);
        log.append_and_sync(&self.record)
    }

    /// Leaves every view up to that of `block`, and approves `block`. A repetition gives the same
    /// result.
    ///
    /// The caller has derived `block` from a set of reports in which this replica's has `report_nonce`.
    pub fn approve_reset<L: DurableLog>(
        &mut self,
        block: BlockRef,
        report_nonce: u64,
        is_plan_lossless: bool,
        log: L,
    ) -> Result<ResetApproval, ResetRefusal<L::Error>> {
        let record = &mut self.record;
        // Without this check, a replica that loses its disk again after the reset could repeat the
        // approval, and then vote a second time in the views that followed it.
        if record.report_nonce != Some(report_nonce) {
            return Err(ResetRefusal::OutdatedReport);
        }
        let approved = record.get_unapplied_reset();
        let last_view = approved.map_or(record.get_view(), |approved| approved.view);
        if approved != Some(block) && block.view <= last_view {
            return Err(ResetRefusal::ResetNumberUsed(last_view.get_reset_number()));
        }
        let timeout = Timeout {
            view: block.view,
            high_slot: block.get_slot(),
        };
        record.last_prepare = Some(Prepare(block));
        record.last_timeout = Some(timeout);
        log.append_and_sync(record)?;
        let lossless_message = build_lossless_message(&self.identity.committee, block);
        Ok(ResetApproval {
            signer: self.identity.index,
            block,
            prepare_signature: self.identity.sign_statement(Prepare(block)).signature,
            timeout_signature: self.identity.sign_statement(timeout).signature,
            lossless_signature: (is_plan_lossless && !record.is_fenced())
                .then(|| self.identity.key.sign_message(&lossless_message)),
        })
    }

    /// Enters the view that `proof` opens, with a record that covers every view from the reset's.
    /// A repetition changes nothing.
    ///
    /// A replica that has approved another plan, of this reset or an earlier one, enters the view as
    /// one that approved none: it keeps its fence and its certificates.
    pub fn apply_reset<L: DurableLog>(
        &mut self,
        proof: &Verified<TimeoutCertificate>,
        log: L,
    ) -> Result<(), ResetRefusal<L::Error>> {
        let (record, block) = (&mut self.record, proof.high_certificate.statement.0);
        let approved = record.get_unapplied_reset();
        if approved == Some(block) && proof.view == block.view {
            record.coverage = Coverage::AboveFence(View(block.view.0 - 1));
            record.view_proof = Some((**proof).clone());
            record.high_certificate = proof.high_certificate.clone();
            record.fast_chain = FastChain::default();
            record.timeout_evidence = None;
            record.report_nonce = None;
        } else if approved.is_some_and(|approved| approved.view <= proof.view) {
            record.view_proof = Some((**proof).clone());
            record.timeout_evidence = None;
            record.report_nonce = None;
        } else if let Some(approved) = approved {
            let reset_number = approved.view.get_reset_number();
            return Err(ResetRefusal::HigherResetApproved(reset_number));
        } else if record.get_view() <= proof.view {
            return Err(ResetRefusal::NotApproved);
        }
        Ok(log.append_and_sync(record)?)
    }
}
