use super::*;

#[test]
fn count_a_weak_quorum_of_the_new_committee_alone() {
    let mut harness = Harness::connect_session(Limits::default());
    harness.submit_operation(0);
    let old_request = harness.take_requests().remove(0);
    harness.send_replies(&[5, 6], &old_request, b"ok");

    let committee = Committee::new(ClusterId::default(), vec![PublicKey([0; 32]); 10]);
    let mut actions = Vec::new();
    harness
        .session
        .enter_epoch(committee, Now::default(), &mut actions);
    let Some(Action::Send(_, request)) = actions.pop() else {
        panic!("the call was not signed again");
    };
    harness.send_replies(&[0, 1, 2], &request, b"ok");
    assert_eq!(harness.completions.len(), 0);
    harness.send_replies(&[3], &request, b"ok");
    assert_eq!(harness.completions.len(), 1);
}
