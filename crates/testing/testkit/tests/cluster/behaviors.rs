//! Two Byzantine replicas, one of them the leader.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use heronfield_chaos::{ChaosCluster, Target};
use heronfield_checker::ViolationKind;

use crate::harness::{ScenarioSteps, check_scenario};

/// Makes the leader and the next leader adopt `behavior`, and returns the leader's view.
fn start_byzantine_behavior(cluster: &mut ChaosCluster, behavior: &str) -> Result<u64> {
    let (step, view) = (format!("lie {behavior}"), cluster.get_view());
    cluster.inject_at(&step, Target::NextLeader)?;
    cluster.inject_at(&step, Target::Leader)?;
    Ok(view)
}

#[test]
fn replace_leaders_that_obstruct_commits() {
    let report = check_scenario("", |cluster, _| {
        for behavior in ["silent", "censor", "slow_leader"] {
            let view = start_byzantine_behavior(cluster, behavior)?;
            cluster
                .wait_for_condition("two view changes", |cluster| cluster.get_view() >= view + 2)?;
            cluster.wait_for_checkpoints(2)?;
            cluster.restore_replicas()?;
        }
        Ok(())
    });
    assert_eq!(report.bench.unanswered, 0);
}

/// Returns once a status has evidence against an equivocating leader. Its view may end before any follower has seen two
/// of its votes, and another leader then equivocates instead.
fn equivocate_until_proven(cluster: &mut ChaosCluster) -> Result<()> {
    const MAX_ATTEMPT_COUNT: usize = 20;
    for _ in 0..MAX_ATTEMPT_COUNT {
        let leader = cluster.resolve_target(Target::Leader)?[0];
        let view = start_byzantine_behavior(cluster, "equivocate")?;
        let has_evidence = |cluster: &ChaosCluster| {
            let statuses = (0..7).filter_map(|index| cluster.get_status(index));
            let mut evidence = statuses.flat_map(|status| status.equivocations);
            evidence.any(|pair| usize::from(pair.0.get_signer()) == leader)
        };
        cluster.wait_for_condition("evidence or another leader", |cluster| {
            has_evidence(cluster) || cluster.get_view() > view
        })?;
        cluster.wait_for_checkpoints(2)?;
        if has_evidence(cluster) {
            return Ok(());
        }
        cluster.restore_replicas()?;
        cluster.wait_for_checkpoints(2)?;
    }
    bail!("no replica has evidence against a leader after {MAX_ATTEMPT_COUNT} attempts")
}

#[test]
fn keep_evidence_against_equivocating_leader() {
    check_scenario("", |cluster, _| {
        equivocate_until_proven(cluster)?;
        cluster.wait_for_checkpoints(5)?;
        // The check of P3 finds the same conflict once the Byzantine replicas are not exempt.
        let log = cluster.get_message_log();
        log.write_byzantine_keys(&BTreeSet::new())?;
        assert!(
            log.check_signatures()?
                .violations
                .contains_kind(ViolationKind::ConflictingSignatures)
        );
        log.write_byzantine_keys(cluster.get_byzantine_keys())
    });
}

#[test]
fn answer_correctly_despite_wrong_replies() {
    let report = check_scenario("", |cluster, _| {
        start_byzantine_behavior(cluster, "wrong_reply")?;
        cluster.wait_for_checkpoints(10)
    });
    assert_eq!(report.bench.unanswered, 0);
}

#[test]
fn keep_committing_despite_other_behaviors() {
    check_scenario("", |cluster, _| {
        for behavior in [
            "hide_proposals",
            "wrong_checkpoint",
            "replay",
            "corrupt",
            "invalid_proposal",
            "revert_chain",
            "alternate_prepares",
            "future_ancestors",
        ] {
            start_byzantine_behavior(cluster, behavior)?;
            cluster.wait_for_checkpoints(6)?;
            cluster.restore_replicas()?;
        }
        Ok(())
    });
}

/// The small run-ahead bound stops commits within seconds unless the excluded replicas execute.
#[test]
fn keep_checkpoints_stable_although_byzantine_replicas_evict_their_commit_votes() {
    let options =
        "--parameter checkpoint_block_count=16 --replica-setting consensus.run_ahead_bytes=1";
    let report = check_scenario(options, |cluster, _| {
        start_byzantine_behavior(cluster, "evict_commit_votes")?;
        cluster.wait_for_checkpoints(20)
    });
    assert_eq!(report.bench.unanswered, 0);
}
