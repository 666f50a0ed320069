use heronfield_protocol::peer_message::FirstUse;

use super::epochs::{build_successor_with_key, build_successor_with_rules};
use super::*;

const NEW_INDEX: ReplicaIndex = ReplicaIndex(0);

fn build_next_committee() -> Committee {
    build_successor_with_key(5, &build_key(30))
}

/// Returns the records of the three witnesses.
fn build_witnesses() -> [VotingRecord; 3] {
    [(); 3].map(|()| VotingRecord::new_unused(&build_next_committee()))
}

/// Claims with an empty disk from the witnesses at `offsets`. Returns whether that is answered, and the record complete.
fn claim_first_use(nonce: u64, witnesses: &mut [VotingRecord], offsets: &[u16]) -> (bool, bool) {
    let committee = build_next_committee();
    let mut record = VotingRecord::new_lost(&committee);
    let mut claim = record.start_claim(&committee, NEW_INDEX, nonce).unwrap();
    for &offset in offsets {
        let answer = FirstUse {
            epoch: Epoch(1),
            replica: NEW_INDEX,
            nonce: witnesses[usize::from(offset)].witness_claim(NEW_INDEX, nonce),
        };
        claim.record_answer(ReplicaIndex(offset + 1), answer);
    }
    assert_eq!(record.accept_claim(&claim), !record.is_lost());
    (claim.is_answered(), !record.is_lost())
}

#[test]
fn grant_no_claim_after_a_witness_quorum_has_answered_another() {
    let quorums: [&[u16]; 4] = [&[0, 1], &[0, 2], &[1, 2], &[0, 1, 2]];
    for (first, second) in quorums
        .iter()
        .flat_map(|first| quorums.map(|second| (first, second)))
    {
        let mut witnesses = build_witnesses();
        assert_eq!(claim_first_use(1, &mut witnesses, first), (true, true));
        assert_eq!(claim_first_use(2, &mut witnesses, second), (true, false));
    }
}

#[test]
fn count_a_witness_once_and_never_after_the_loss_of_its_record() {
    let mut witnesses = build_witnesses();
    assert_eq!(claim_first_use(1, &mut witnesses, &[0, 0]), (false, false));
    witnesses[1] = VotingRecord::new_lost(&build_next_committee());
    assert_eq!(claim_first_use(1, &mut witnesses, &[0, 1]), (true, false));
    assert_eq!(claim_first_use(1, &mut witnesses, &[0, 1, 2]), (true, true));
}

#[test]
fn keep_the_nonce_of_an_interrupted_claim() {
    let committee = build_next_committee();
    let mut record = VotingRecord::new_lost(&committee);
    let [first, second] =
        [1, 2].map(|nonce| record.start_claim(&committee, NEW_INDEX, nonce).unwrap());
    assert_eq!(first.get_message(), second.get_message());
}

#[test]
fn carry_no_intact_record_over_to_a_new_key() {
    let (record, committee) = (
        VotingRecord::new_unused(&build_committee()),
        build_next_committee(),
    );
    let is_lost_for = |replica| record.enter_epoch(&committee, replica).unwrap().is_lost();
    assert_eq!([NEW_INDEX, OWN_INDEX].map(is_lost_for), [true, false]);
    let mut lost_record = VotingRecord::new_lost(&committee);
    assert!(lost_record.start_claim(&committee, OWN_INDEX, 1).is_none());
}

#[test]
fn count_the_record_of_a_new_voter_as_lost_until_a_claim_is_granted() {
    let committee = build_next_committee();
    // Release 0.4's `replica join` writes this record.
    let joined = VotingRecord::new_unused(&committee);
    assert_eq!(joined.enter_epoch(&committee, OWN_INDEX).unwrap(), joined);
    let mut record = joined.enter_epoch(&committee, NEW_INDEX).unwrap();
    assert!(record.is_lost());

    let mut claim = record.start_claim(&committee, NEW_INDEX, 1).unwrap();
    let answer = FirstUse {
        epoch: Epoch(1),
        replica: NEW_INDEX,
        nonce: Some(1),
    };
    for witness in committee.list_witnesses() {
        claim.record_answer(witness, answer);
    }
    assert!(record.accept_claim(&claim));
    assert!(!record.enter_epoch(&committee, NEW_INDEX).unwrap().is_lost());
}

/// The known issue: four voters that release 0.4 grows to seven do not commit with new voters of this release.
#[test]
#[should_panic(expected = "the new voter cannot get an intact record")]
fn claim_a_first_use_under_rules_4() {
    let committee =
        build_next_committee().with_rules_version(heronfield_protocol::RulesVersion::V4);
    let claim = VotingRecord::new_lost(&committee).start_claim(&committee, NEW_INDEX, 1);
    claim.expect("the new voter cannot get an intact record");
}

#[test]
fn carry_no_empty_record_of_a_founder_out_of_an_epoch_that_release_0_4_can_initialize() {
    let [empty, used] = [false, true].map(|has_signed| {
        let mut signer = start_unused_signer();
        if has_signed {
            signer.suspect_leader().unwrap();
        }
        [RulesVersion::V4, RulesVersion::V5].map(|rules_version| {
            let next = build_successor_with_rules(5, &build_key(0), rules_version);
            let record = signer.get_record().enter_epoch(&next, OWN_INDEX);
            record.unwrap().is_lost()
        })
    });
    assert_eq!([empty, used], [[true, false], [false, false]]);
}

/// The known issue: within the key's first epoch, these bytes are also those of a founder that starts late.
#[test]
#[should_panic(expected = "the record of a repeated init is intact")]
fn distrust_the_record_of_a_repeated_init_of_release_0_4_within_the_first_epoch() {
    let committee = build_committee().with_rules_version(RulesVersion::V4);
    let record = VotingRecord::new_unused(&committee).enter_epoch(&committee, OWN_INDEX);
    assert!(
        record.unwrap().is_lost(),
        "the record of a repeated init is intact"
    );
}
