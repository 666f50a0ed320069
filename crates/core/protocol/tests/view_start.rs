//! The block that a view extends, for seven replicas. Replica 1 has led the view of the reports.

use heronfield_protocol::view_start::*;
use heronfield_protocol::*;

const LEADER: u16 = 1;
const HIGH_BLOCK: BlockRef = BlockRef {
    view: View(1),
    height: Height(10),
    digest: Digest([1; 32]),
};

fn build_key(index: u16) -> SigningKey {
    SigningKey::from_seed([index as u8; 32])
}

fn build_committee() -> Committee {
    let keys = (0..7).map(|index| build_key(index).get_public_key());
    Committee::new(ClusterId::default(), keys.collect())
}

fn sign_statement<S: Statement>(statement: S, signer: u16) -> Signed<S> {
    Signed::sign_statement(
        statement,
        ReplicaIndex(signer),
        &build_key(signer),
        &build_committee(),
    )
}

fn build_certificate<S: Statement>(statement: S, signature_count: u16) -> Certificate<S> {
    let votes = (0..signature_count).map(|signer| sign_statement(statement, signer));
    let signatures = votes.map(|vote| (vote.signer, vote.signature)).collect();
    Certificate {
        statement,
        signatures,
    }
}

/// Each character of `path` stands for the contents of one block.
fn list_digests(path: &str) -> impl Iterator<Item = Digest> {
    path.bytes().map(|byte| Digest([byte; 32]))
}

fn derive_block(path: &str) -> BlockRef {
    list_digests(path).fold(HIGH_BLOCK, BlockRef::derive_child)
}

fn build_report(signer: u16, view: View, high_block: BlockRef, path: &str) -> ChainReport {
    let last_block = list_digests(path).fold(high_block, BlockRef::derive_child);
    let leader = build_committee().get_leader(high_block.view).0;
    let statement = ViewReport {
        view,
        high_block,
        last_digest: last_block.digest,
    };
    ChainReport {
        report: sign_statement(statement, signer),
        chain: FastChain {
            contents_digests: list_digests(path).collect(),
            leader_signature: (signer != leader && !path.is_empty())
                .then(|| sign_statement(Prepare(last_block), leader).signature),
        },
    }
}

/// Returns the start of view 2 from one report per path, by consecutive signers from `first_signer`.
fn build_start(first_signer: u16, paths: &[&str]) -> ViewStart {
    let reports = (first_signer..).zip(paths);
    ViewStart {
        view: View(2),
        reports: Vec::from_iter(
            reports.map(|(signer, path)| build_report(signer, View(1), HIGH_BLOCK, path)),
        ),
        high_certificate: build_certificate(Prepare(HIGH_BLOCK), 5),
    }
}

#[track_caller]
fn assert_blocks(start: &ViewStart, parent_path: &str, attested_path: &str) {
    let expected = StartBlocks {
        parent: derive_block(parent_path),
        attested: derive_block(attested_path),
    };
    assert_eq!(start.verify_signatures(&build_committee()), Ok(()));
    assert_eq!(start.derive_blocks(&build_committee()), Ok(expected));
}

#[track_caller]
fn assert_error(start: &ViewStart, expected: CertificateError) {
    assert_eq!(start.verify_signatures(&build_committee()), Err(expected));
}

#[test]
fn require_six_signatures_in_a_fast_certificate() {
    let verify_certificate = |count| {
        build_certificate(FastVote(HIGH_BLOCK), count).verify_signatures(&build_committee())
    };
    let expected = CertificateError::SignatureCount {
        signature_count: 5,
        expected_count: 6,
    };
    assert_eq!(verify_certificate(5), Err(expected));
    assert_eq!(verify_certificate(6), Ok(()));
}

#[test]
fn extend_highest_block_with_two_supporters_without_a_fork() {
    assert_blocks(&build_start(2, &["", "", "", "", ""]), "", "");
    assert_blocks(&build_start(2, &["", "", "abc", "", ""]), "", "");
    assert_blocks(&build_start(2, &["a", "", "", "", "a"]), "a", "a");
    assert_blocks(&build_start(2, &["a", "abcd", "", "ab", "a"]), "ab", "ab");
}

#[test]
fn count_leader_as_supporter_but_only_once_as_attester() {
    assert_blocks(&build_start(LEADER, &["ab", "", "", "", ""]), "", "");
    assert_blocks(&build_start(LEADER, &["ab", "a", "", "", ""]), "a", "");
    assert_blocks(&build_start(LEADER, &["abc", "ab", "a", "", ""]), "ab", "a");
    assert_blocks(&build_start(LEADER, &["", "ab", "ab", "", ""]), "ab", "ab");
}

#[test]
fn extend_highest_block_with_three_supporters_after_a_fork() {
    for (mut paths, expected) in [
        (["a", "a", "a", "xy", "xy"], "a"),
        (["a", "a", "", "x", "x"], ""),
        (["ab", "ab", "", "", "x"], ""),
        (["ab", "ab", "ax", "", ""], "a"),
        (["abc", "abc", "ab", "axyz", "axyz"], "ab"),
    ] {
        for _ in 0..paths.len() {
            paths.rotate_left(1);
            assert_blocks(&build_start(2, &paths), expected, expected);
        }
    }
}

#[test]
fn reject_report_of_a_leader_that_has_signed_two_branches() {
    for paths in [
        ["", "a", "a", "x", "x"],
        ["x", "a", "a", "", ""],
        ["a", "ab", "ab", "ab", "ax"],
    ] {
        let (start, expected) = (
            build_start(LEADER, &paths),
            CertificateError::Equivocator(ReplicaIndex(LEADER)),
        );
        assert_eq!(
            start.derive_blocks(&build_committee()),
            Err(expected.clone())
        );
        assert_error(&start, expected);
    }
}

#[test]
fn exclude_leader_of_the_certificate_after_views_without_one() {
    let build_later_start = |first_signer| ViewStart {
        view: View(4),
        reports: ((first_signer..).zip(["a", "a", "a", "x", "x"]))
            .map(|(signer, path)| build_report(signer, View(3), HIGH_BLOCK, path))
            .collect(),
        high_certificate: build_certificate(Prepare(HIGH_BLOCK), 5),
    };
    assert_blocks(&build_later_start(2), "a", "a");
    assert_error(
        &build_later_start(LEADER),
        CertificateError::Equivocator(ReplicaIndex(LEADER)),
    );
}

#[test]
fn count_only_chains_that_extend_the_high_certificate() {
    let mut start = build_start(LEADER, &["", "abc", "xyz", "xyz", ""]);
    start.high_certificate = build_certificate(Prepare(derive_block("a")), 5);
    assert_blocks(&start, "a", "a");
    start.reports[4] = build_report(5, View(1), derive_block("a"), "b");
    assert_blocks(&start, "ab", "ab");
    let genesis_block = build_committee().get_start_block();
    start.reports[2] = build_report(3, View(1), genesis_block, &"x".repeat(20));
    start.reports[3] = build_report(4, View(1), genesis_block, &"x".repeat(20));
    assert_blocks(&start, "ab", "ab");
}

#[test]
fn reject_chain_without_leader_signature_on_its_last_block() {
    for signature in [
        None,
        Some(sign_statement(Prepare(derive_block("a")), LEADER).signature),
        Some(sign_statement(Prepare(derive_block("ab")), 2).signature),
        Some(sign_statement(Commit(derive_block("ab")), LEADER).signature),
    ] {
        let mut start = build_start(2, &["ab", "", "", "", ""]);
        start.reports[0].chain.leader_signature = signature;
        assert_error(&start, CertificateError::FastChain(ReplicaIndex(2)));
    }
}

#[test]
fn reject_chain_that_its_report_does_not_name() {
    for signer in [LEADER, 2] {
        for path in ["", "a", "ax", "abc"] {
            let mut start = build_start(signer, &["ab", "", "", "", ""]);
            start.reports[0].chain = build_report(signer, View(1), HIGH_BLOCK, path).chain;
            assert_error(&start, CertificateError::FastChain(ReplicaIndex(signer)));
            start.reports[0].report.statement.last_digest = derive_block(path).digest;
            assert_error(&start, CertificateError::Signature);
        }
    }
}

#[test]
fn reject_chain_above_the_maximum_length() {
    let [longest, oversized] = [0, 1].map(|excess| "a".repeat(MAX_FAST_CHAIN_LENGTH + excess));
    for signer in [LEADER, 2] {
        assert_blocks(
            &build_start(signer, &[longest.as_str(); 5]),
            &longest,
            &longest,
        );
        let start = build_start(signer, &[&oversized, "", "", "", ""]);
        assert_error(&start, CertificateError::FastChain(ReplicaIndex(signer)));
    }
}

#[test]
fn reject_certificate_below_a_report_or_from_the_new_view() {
    let mut start = build_start(2, &[""; 5]);
    start.reports[4] = build_report(6, View(1), derive_block("a"), "");
    for (view, height) in [(1, 10), (0, 99), (2, 99)] {
        let block = BlockRef {
            view: View(view),
            height: Height(height),
            ..HIGH_BLOCK
        };
        start.high_certificate = build_certificate(Prepare(block), 5);
        assert_error(
            &start,
            CertificateError::HighCertificate {
                view: View(1),
                slot: block.get_slot(),
            },
        );
    }
}

#[test]
fn reject_forged_high_certificate() {
    let mut start = build_start(2, &["a"; 5]);
    start.high_certificate.statement = Prepare(derive_block("x"));
    assert_error(&start, CertificateError::Signature);
}

#[test]
fn reject_report_of_another_view() {
    for view in [0, 2, u64::MAX] {
        let mut start = build_start(2, &[""; 5]);
        start.reports[3] = build_report(5, View(view), HIGH_BLOCK, "");
        assert_error(&start, CertificateError::ReportView(ReplicaIndex(5)));
    }
}

#[test]
fn require_exactly_five_distinct_members_in_order() {
    for signature_count in [0, 4, 6] {
        let start = build_start(0, &vec![""; signature_count]);
        assert_error(
            &start,
            CertificateError::SignatureCount {
                signature_count,
                expected_count: 5,
            },
        );
    }
    for signer in [0, 5, 7] {
        let mut start = build_start(2, &[""; 5]);
        start.reports[4] = build_report(signer, View(1), HIGH_BLOCK, "");
        assert_error(&start, CertificateError::Signer(ReplicaIndex(signer)));
    }
}
