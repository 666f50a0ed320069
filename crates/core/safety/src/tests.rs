mod epochs;
mod fast_votes;
mod first_use;

use heronfield_protocol::view_start::*;
use heronfield_protocol::*;

use crate::{Anchor, DurableLog, RuleViolation, Signer, Verified, Vote, VotingRecord};

const OWN_INDEX: ReplicaIndex = ReplicaIndex(1);

fn build_key(index: u16) -> SigningKey {
    SigningKey::from_seed([index as u8; 32])
}

fn build_committee() -> Committee {
    let keys = (0..4).map(|index| build_key(index).get_public_key());
    Committee::new(ClusterId(Digest([7; 32])), keys.collect())
}

fn sign_statement<S: Statement>(statement: S, index: u16) -> Signed<S> {
    Signed::sign_statement(
        statement,
        ReplicaIndex(index),
        &build_key(index),
        &build_committee(),
    )
}

fn build_child(parent: &BlockRef, view: u64, branch: u64) -> Block {
    Block::new(BlockHeader {
        rules: heronfield_protocol::RulesVersion::CURRENT,
        epoch: heronfield_protocol::Epoch(0),
        view: View(view),
        height: parent.height.get_next(),
        parent_digest: parent.digest,
        timestamp: Timestamp(branch),
        calendar_time: Timestamp(branch),
        request_digests: Vec::new(),
    })
}

/// Returns `length` blocks of view 0 on top of genesis. Each `branch` gives different blocks.
fn build_chain(length: usize, branch: u64) -> Vec<Block> {
    let first = build_child(&build_committee().get_start_block(), 0, branch);
    let children = std::iter::successors(Some(first), |block| {
        Some(build_child(&block.get_ref(), 0, branch))
    });
    children.take(length).collect()
}

fn certify_block(block: &Block) -> Verified<Certificate<Prepare>> {
    let statement = Prepare(block.get_ref());
    let signatures = [0, 2, 3].map(|index| {
        (
            ReplicaIndex(index),
            sign_statement(statement, index).signature,
        )
    });
    let certificate = Certificate {
        statement,
        signatures: signatures.into(),
    };
    Verified::new(certificate, &build_committee()).unwrap()
}

fn build_view_proof(view: u64, high_block: Option<&Block>) -> Verified<TimeoutCertificate> {
    let high_certificate = high_block
        .map_or(Certificate::for_genesis(&build_committee()), |block| {
            (*certify_block(block)).clone()
        });
    let (view, high_slot) = (View(view - 1), high_certificate.get_slot());
    let timeouts = [0, 2, 3].map(|index| {
        (
            ReplicaIndex(index),
            high_slot,
            sign_statement(Timeout { view, high_slot }, index).signature,
        )
    });
    let proof = TimeoutCertificate {
        view,
        timeouts: timeouts.into(),
        high_certificate,
    };
    Verified::new(proof, &build_committee()).unwrap()
}

/// Returns the start of the view that `proof` opens, from reports without fast votes.
fn build_view_start(proof: &TimeoutCertificate) -> Verified<ViewStart> {
    let high_block = proof.high_certificate.statement.0;
    let statement = ViewReport {
        view: proof.view,
        high_block,
        last_digest: high_block.digest,
    };
    let reports = [0, 2, 3].map(|index| ChainReport {
        report: sign_statement(statement, index),
        chain: FastChain::default(),
    });
    let start = ViewStart {
        view: proof.get_opened_view(),
        reports: reports.into(),
        high_certificate: proof.high_certificate.clone(),
    };
    Verified::new(start, &build_committee()).unwrap()
}

fn build_handover(view: u64) -> Verified<Evidence> {
    let evidence = Evidence::Handover(sign_statement(Suspect(View(view)), view as u16 % 4));
    Verified::new(evidence, &build_committee()).unwrap()
}

fn build_checkpoint(number: u64, block: &Block, root: u8) -> Checkpoint {
    Checkpoint {
        number,
        block: block.get_ref(),
        timestamp: block.timestamp,
        state_root: Digest([root; 32]),
    }
}

fn start_signer(record: VotingRecord, fence: u64) -> Signer {
    let mut signer = Signer::new(OWN_INDEX, build_committee(), build_key(1), record);
    signer.complete_handshake(View(fence));
    signer
}

fn start_unused_signer() -> Signer {
    start_signer(VotingRecord::new_unused(&build_committee()), 0)
}

impl DurableLog for Option<&mut Vec<u8>> {
    type Error = &'static str;

    fn append_and_sync(self, record: &VotingRecord) -> Result<(), Self::Error> {
        *self.ok_or("sync failed")? = encode_value(record);
        Ok(())
    }
}

/// Returns the released messages and the record as a restart would read it.
fn persist_record(signer: &mut Signer) -> (Vec<PeerMessage>, VotingRecord) {
    let mut bytes = Vec::new();
    let messages = signer
        .take_pending_record()
        .persist_and_sign(Some(&mut bytes))
        .unwrap();
    (messages, decode_value(&bytes).unwrap())
}

#[test]
fn sign_nothing_before_handshake() {
    let record = VotingRecord::new_unused(&build_committee());
    let mut signer = Signer::new(OWN_INDEX, build_committee(), build_key(1), record);
    let chain = build_chain(1, 0);
    let expected = Err(RuleViolation::HandshakePending);
    assert_eq!(
        signer.vote_prepare(&chain, Anchor::ViewStart(None)),
        expected
    );
    assert_eq!(signer.vote_commit(&certify_block(&chain[0])), expected);
    assert_eq!(signer.suspect_leader(), expected);
    assert_eq!(signer.time_out(&build_handover(0)), expected);
    assert_eq!(
        signer.sign_checkpoint(build_checkpoint(1, &chain[0], 0)),
        expected
    );
    assert_eq!(persist_record(&mut signer).0, []);
}

#[test]
fn release_no_signature_after_failed_sync() {
    let mut signer = start_unused_signer();
    signer
        .vote_prepare(&build_chain(1, 0), Anchor::ViewStart(None))
        .unwrap();
    assert_eq!(
        signer.take_pending_record().persist_and_sign(None),
        Err("sync failed")
    );
}

#[test]
fn repeat_identical_messages_after_restart() {
    let mut signer = start_unused_signer();
    let chain = build_chain(1, 0);
    signer
        .vote_prepare(&chain, Anchor::ViewStart(None))
        .unwrap();
    signer.vote_commit(&certify_block(&chain[0])).unwrap();
    signer.suspect_leader().unwrap();
    signer.time_out(&build_handover(0)).unwrap();
    signer
        .sign_checkpoint(build_checkpoint(1, &chain[0], 0))
        .unwrap();
    let (expected, record) = persist_record(&mut signer);
    assert_eq!(expected.len(), 6);
    assert_eq!(
        encode_value(&persist_record(&mut start_signer(record, 0)).0),
        encode_value(&expected)
    );
}

#[test]
fn refuse_conflicting_statements_after_restart() {
    let mut signer = start_unused_signer();
    let (chain, fork) = (build_chain(1, 0), build_chain(2, 1));
    signer
        .vote_prepare(&chain, Anchor::ViewStart(None))
        .unwrap();
    signer.vote_commit(&certify_block(&chain[0])).unwrap();
    signer
        .sign_checkpoint(build_checkpoint(1, &chain[0], 0))
        .unwrap();
    let mut signer = start_signer(persist_record(&mut signer).1, 0);
    let expected = Err(RuleViolation::NotAboveLast((0, 1)));
    assert_eq!(
        signer.vote_prepare(&fork[..1], Anchor::ViewStart(None)),
        expected
    );
    assert_eq!(signer.vote_commit(&certify_block(&fork[0])), expected);
    assert_eq!(
        signer.vote_prepare(&fork, Anchor::ViewStart(None)),
        Err(RuleViolation::Unanchored)
    );
    assert_eq!(
        signer.sign_checkpoint(build_checkpoint(1, &chain[0], 9)),
        expected
    );
}

#[test]
fn change_branch_only_at_certificate_as_high_as_last_vote() {
    let mut signer = start_unused_signer();
    let (chain, fork) = (build_chain(2, 0), build_chain(3, 1));
    signer
        .vote_prepare(&chain, Anchor::ViewStart(None))
        .unwrap();
    let expected = Err(RuleViolation::Unanchored);
    assert_eq!(signer.vote_prepare(&fork[2..], Anchor::LastVote), expected);
    assert_eq!(
        signer.vote_prepare(&fork[1..], Anchor::Prepared(&certify_block(&fork[0]))),
        expected
    );
    assert_eq!(
        signer.vote_prepare(&fork[2..], Anchor::Prepared(&certify_block(&fork[1]))),
        Ok(())
    );
}

#[test]
fn refuse_chain_with_gap() {
    let chain = build_chain(3, 0);
    let result = start_unused_signer().vote_prepare(
        &[chain[0].clone(), chain[2].clone()],
        Anchor::ViewStart(None),
    );
    assert_eq!(result, Err(RuleViolation::Unanchored));
}

#[test]
fn extend_only_high_certificate_of_view_proof() {
    let mut signer = start_unused_signer();
    let chain = build_chain(2, 0);
    let proof = build_view_proof(2, Some(&chain[1]));
    signer.enter_view(&proof);
    let proof = build_view_start(&proof);
    let on_lower_block = [build_child(&chain[0].get_ref(), 2, 0)];
    let older_proof = build_view_start(&build_view_proof(1, Some(&chain[0])));
    let older_certificate = certify_block(&chain[0]);
    for anchor in [
        Anchor::ViewStart(Some(&proof)),
        Anchor::ViewStart(Some(&older_proof)),
        Anchor::Prepared(&older_certificate),
    ] {
        assert_eq!(
            signer.vote_prepare(&on_lower_block, anchor),
            Err(RuleViolation::Unanchored)
        );
    }
    let on_high_block = [build_child(&chain[1].get_ref(), 2, 0)];
    assert_eq!(
        signer.vote_prepare(&on_high_block, Anchor::ViewStart(Some(&proof))),
        Ok(())
    );
}

#[test]
fn report_high_certificate_and_stop_voting_at_timeout() {
    let mut signer = start_unused_signer();
    let chain = build_chain(2, 0);
    signer.vote_commit(&certify_block(&chain[0])).unwrap();
    signer.time_out(&build_handover(0)).unwrap();
    let (messages, record) = persist_record(&mut signer);
    let Some(PeerMessage::Timeout(message)) = messages.last() else {
        panic!("no timeout in {messages:?}")
    };
    assert_eq!(
        message.timeout.statement.high_slot,
        chain[0].get_ref().get_slot()
    );
    let mut signer = start_signer(record, 0);
    let expected = Err(RuleViolation::TimedOut(View(0)));
    assert_eq!(
        signer.vote_prepare(&chain, Anchor::ViewStart(None)),
        expected
    );
    assert_eq!(signer.vote_commit(&certify_block(&chain[1])), expected);
    assert_eq!(signer.time_out(&build_handover(0)), expected);
    assert_eq!(
        signer.time_out(&build_handover(1)),
        Err(RuleViolation::WrongView(View(1)))
    );
}

#[test]
fn propose_only_above_start_fence() {
    let mut signer = start_unused_signer();
    signer.enter_view(&build_view_proof(1, None));
    assert!(signer.can_propose());
    let mut signer = start_signer(persist_record(&mut signer).1, 0);
    assert!(!signer.can_propose());
    signer.enter_view(&build_view_proof(2, None));
    assert!(!signer.can_propose());
    signer.enter_view(&build_view_proof(5, None));
    assert!(signer.can_propose());
}

/// The earlier process may have proposed in the next view, which its record does not show.
#[test]
fn propose_in_the_view_after_a_timeout_only_without_a_restart() {
    let mut signer = start_unused_signer();
    signer.enter_view(&build_view_proof(4, None));
    assert!(signer.suspect_next_leader().is_err());
    signer.time_out(&build_handover(4)).unwrap();
    signer.suspect_next_leader().unwrap();
    let mut restarted = start_signer(persist_record(&mut signer).1, 0);
    let can_propose = [&mut signer, &mut restarted].map(|signer| {
        signer.enter_view(&build_view_proof(5, None));
        signer.can_propose()
    });
    assert_eq!(can_propose, [true, false], "can_propose");
}

#[test]
fn sign_only_above_fence_after_loss() {
    let mut signer = start_signer(VotingRecord::new_lost(&build_committee()), 2);
    signer.enter_view(&build_view_proof(2, None));
    // The fence survives a restart whose handshake shows less.
    let mut signer = start_signer(persist_record(&mut signer).1, 0);
    assert_eq!(signer.suspect_leader(), Err(RuleViolation::Fenced(View(2))));
    let old_block = &build_chain(1, 0)[0];
    signer.enter_view(&build_view_proof(3, Some(old_block)));
    assert_eq!(
        signer.sign_checkpoint(build_checkpoint(1, old_block, 0)),
        Err(RuleViolation::Fenced(View(0)))
    );
    signer.pass_fence(&certify_block(old_block));
    assert_eq!(
        signer.time_out(&build_handover(3)),
        Err(RuleViolation::Fenced(View(3)))
    );
    let new_block = build_child(&old_block.get_ref(), 3, 0);
    signer.pass_fence(&certify_block(&new_block));
    signer.time_out(&build_handover(3)).unwrap();
    let messages = persist_record(&mut signer).0;
    let [PeerMessage::Report(report), PeerMessage::Timeout(timeout)] = &messages[..] else {
        panic!("expected one report and one timeout: {messages:?}")
    };
    assert_eq!(report.high_certificate.statement.0, new_block.get_ref());
    assert_eq!(timeout.high_certificate, report.high_certificate);
}

#[test]
fn detect_loss_only_from_own_signature_above_record() {
    let mut signer = start_unused_signer();
    let chain = build_chain(3, 0);
    signer
        .vote_prepare(&chain[..2], Anchor::ViewStart(None))
        .unwrap();
    let [older, _, newer] = [0, 1, 2].map(|index| Prepare(chain[index].get_ref()));
    let forged = Signed {
        signer: OWN_INDEX,
        ..sign_statement(newer, 0)
    };
    for vote in [sign_statement(older, 1), sign_statement(newer, 0), forged] {
        assert!(!signer.detect_loss(&vote.into()));
    }
    assert!(signer.detect_loss(&sign_statement(newer, 1).into()));
    let (messages, record) = persist_record(&mut signer);
    assert_eq!(messages, []);
    assert!(record.is_lost());
    assert!(!start_signer(record, 0).detect_loss(&sign_statement(newer, 1).into()));
}

#[test]
fn reject_certificates_without_distinct_quorum() {
    let certificate = (*certify_block(&build_chain(1, 0)[0])).clone();
    let verify_changed = |change: fn(&mut Certificate<Prepare>)| {
        let mut changed = certificate.clone();
        change(&mut changed);
        changed.verify_signatures(&build_committee()).unwrap_err()
    };
    assert!(matches!(
        verify_changed(|changed| changed.signatures.truncate(2)),
        CertificateError::SignatureCount { .. }
    ));
    assert_eq!(
        verify_changed(|changed| changed.signatures[1] = changed.signatures[0]),
        CertificateError::Signer(ReplicaIndex(0))
    );
    assert_eq!(
        verify_changed(|changed| changed.signatures[2].0 = ReplicaIndex(4)),
        CertificateError::Signer(ReplicaIndex(4))
    );
    assert_eq!(
        verify_changed(|changed| changed.statement.0.view = View(1)),
        CertificateError::Signature
    );
    let as_commit = Certificate {
        statement: Commit(certificate.statement.0),
        signatures: certificate.signatures,
    };
    assert_eq!(
        as_commit.verify_signatures(&build_committee()),
        Err(CertificateError::Signature)
    );
}

#[test]
fn reject_view_proof_that_hides_highest_certificate() {
    let chain = build_chain(2, 0);
    let mut proof = (*build_view_proof(1, Some(&chain[1]))).clone();
    proof.high_certificate = (*certify_block(&chain[0])).clone();
    assert!(matches!(
        proof.verify_signatures(&build_committee()),
        Err(CertificateError::HighCertificate { .. })
    ));
    let follower_handover = Evidence::Handover(sign_statement(Suspect(View(0)), 2));
    assert_eq!(
        follower_handover.verify_signatures(&build_committee()),
        Err(CertificateError::Evidence(View(0)))
    );
}

#[test]
fn vote_to_commit_only_ancestors_in_the_view_of_the_certificate() {
    let mut signer = start_unused_signer();
    let (chain, conflicting) = (build_chain(3, 0), build_chain(3, 1));
    let certificate = certify_block(&chain[2]);
    for invalid in [
        &conflicting[..],
        &[conflicting[1].clone(), chain[2].clone()],
    ] {
        let result = signer.vote_commit_with_ancestors(&certificate, invalid);
        assert_eq!(result, Err(RuleViolation::Unanchored));
    }
    signer.vote_commit(&certify_block(&chain[0])).unwrap();
    signer
        .vote_commit_with_ancestors(&certificate, &chain)
        .unwrap();
    let (messages, record) = persist_record(&mut signer);
    let build_vote =
        |block: &Block| PeerMessage::Commit(sign_statement(Commit(block.get_ref()), 1));
    assert_eq!(messages, Vec::from_iter(chain.iter().map(build_vote)));
    assert_eq!(record.get_high_certificate(), &*certificate);

    let mut signer = start_unused_signer();
    signer.enter_view(&build_view_proof(1, Some(&chain[2])));
    let child = build_child(&chain[2].get_ref(), 1, 0);
    let result =
        signer.vote_commit_with_ancestors(&certify_block(&child), &[chain[2].clone(), child]);
    assert_eq!(result, Err(RuleViolation::Unanchored));
}

#[test]
fn certify_only_verified_votes_of_distinct_members_for_one_statement() {
    let (committee, statement) = (build_committee(), Suspect(View(0)));
    let certify_with = |last_vote, verified_count| {
        let [first, second] = [2, 0].map(|index| sign_statement(statement, index));
        let mut votes = [first, second, last_vote].map(Vote::from);
        Vote::verify_batch(&mut votes.each_mut()[..verified_count], &committee);
        Verified::from_votes(statement, &votes, &committee)
    };
    let valid = sign_statement(statement, 1);
    let certificate = certify_with(valid, 3).unwrap();
    assert_eq!(certificate.verify_signatures(&committee), Ok(()));
    assert!(certify_with(valid, 2).is_none());
    let [repeated, non_member] = [2, 4].map(|index| sign_statement(statement, index));
    let forged = Signed {
        signer: ReplicaIndex(3),
        ..valid
    };
    let other_statement = sign_statement(Suspect(View(1)), 1);
    for vote in [repeated, non_member, forged, other_statement] {
        assert!(certify_with(vote, 3).is_none(), "{vote:?}");
    }
}
