use super::*;

/// Returns a follower that has prepared `chain` and holds the certificate of its first block.
fn start_fast_voter(chain: &[Block]) -> Signer {
    let mut signer = start_unused_signer();
    signer.vote_prepare(chain, Anchor::ViewStart(None)).unwrap();
    signer.vote_commit(&certify_block(&chain[0])).unwrap();
    signer
}

fn sign_prepare(block: &Block, index: u16) -> Verified<Signed<Prepare>> {
    Verified::new(
        sign_statement(Prepare(block.get_ref()), index),
        &build_committee(),
    )
    .unwrap()
}

fn vote_fast(
    signer: &mut Signer,
    chain: &[Block],
    block_count: usize,
) -> Result<(), RuleViolation> {
    signer.vote_fast(
        chain,
        block_count,
        Some(&sign_prepare(&chain[block_count - 1], 0)),
    )
}

fn list_reports(messages: Vec<PeerMessage>) -> Vec<ReportMessage> {
    let reports = messages.into_iter().filter_map(|message| match message {
        PeerMessage::Report(report) => Some(*report),
        _ => None,
    });
    reports.collect()
}

#[test]
fn vote_fast_only_for_prepared_blocks_that_the_leader_has_signed() {
    let chain = build_chain(4, 0);
    let mut signer = start_fast_voter(&chain);
    for vote in [
        None,
        Some(sign_prepare(&chain[1], 2)),
        Some(sign_prepare(&chain[2], 0)),
    ] {
        assert!(signer.vote_fast(&chain[1..], 1, vote.as_ref()).is_err());
    }
    let conflicting = build_child(&chain[0].get_ref(), 0, 1);
    let spliced = [conflicting.clone(), chain[2].clone(), chain[3].clone()];
    for refused in [&[conflicting][..], &spliced, &chain[2..], &chain] {
        assert!(vote_fast(&mut signer, refused, 1).is_err());
    }
    assert_eq!(vote_fast(&mut signer, &chain[1..], 2), Ok(()));
    assert!(vote_fast(&mut signer, &chain[1..], 2).is_err());
    signer.time_out(&build_handover(0)).unwrap();
    assert!(vote_fast(&mut signer, &chain[3..], 1).is_err());
}

#[test]
fn vote_fast_only_shortly_above_a_certificate_of_the_view() {
    let chain = build_chain(MAX_FAST_CHAIN_LENGTH + 2, 0);
    let mut signer = start_fast_voter(&chain);
    assert!(vote_fast(&mut signer, &chain[1..], MAX_FAST_CHAIN_LENGTH + 1).is_err());
    let proof = build_view_proof(4, Some(&chain[0]));
    signer.enter_view(&proof);
    let first = [build_child(&chain[0].get_ref(), 4, 0)];
    signer
        .vote_prepare(&first, Anchor::ViewStart(Some(&build_view_start(&proof))))
        .unwrap();
    assert!(vote_fast(&mut signer, &first, 1).is_err());
}

#[test]
fn report_the_same_fast_votes_with_or_without_a_timeout_and_after_a_restart() {
    let chain = build_chain(4, 0);
    let [first, second] = [false, true].map(|has_timed_out| {
        let mut signer = start_fast_voter(&chain);
        vote_fast(&mut signer, &chain[1..], 3).unwrap();
        signer.vote_commit(&certify_block(&chain[1])).unwrap();
        if has_timed_out {
            signer.time_out(&build_handover(0)).unwrap();
        }
        signer.enter_view(&build_view_proof(1, Some(&chain[2])));
        let (messages, record) = persist_record(&mut signer);
        let reports = list_reports(messages);
        assert_eq!(
            list_reports(persist_record(&mut start_signer(record, 1)).0),
            reports
        );
        reports
    });
    assert_eq!(first, second);
    assert_eq!(first[0].verify_report(&build_committee()), Ok(()));
    let supported = first[0].chain_report.list_supported(chain[1].get_ref());
    assert_eq!(supported, [chain[2].get_ref(), chain[3].get_ref()]);
}

#[test]
fn sign_no_report_before_the_handshake() {
    let record = VotingRecord::new_unused(&build_committee());
    let mut signer = Signer::new(OWN_INDEX, build_committee(), build_key(1), record);
    signer.enter_view(&build_view_proof(1, None));
    assert_eq!(persist_record(&mut signer).0, []);
}
