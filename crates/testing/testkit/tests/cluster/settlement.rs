//! Every command, the statements, the positions and the feeds, checked against the model.

use heronfield_chaos::Target;
use heronfield_chaos::settlement::SettlementLoad;

use crate::harness::{FOLLOWERS, ScenarioSteps, check_scenario};

const SEED: u64 = 1;
const REQUESTS_PER_FAULT: u64 = 200;
const EXPECTED_EVENTS: [&str; 20] = [
    "account_closure",
    "consented_group",
    "hold_expired",
    "hold_posted",
    "hold_voided",
    "proposal_enacted",
    "offer_accepted",
    "offer_refused",
    "offer_expired",
    "late_answer",
    "payment_returned",
    "payment_recalled",
    "missing_role",
    "key_limit_exceeded",
    "delegated_restriction",
    "bank_restricted",
    "delegated_funding",
    "daily_limit_exceeded",
    "queued_transfer_cancelled",
    "cycle_settled",
];

#[test]
fn match_model_for_every_command_despite_faults() {
    check_scenario("", |cluster, transfer_load| {
        let mut load = SettlementLoad::start_load(cluster, SEED)?;
        load.wait_for_requests(cluster, 10)?;
        for fault in ["kill", "pause", "lie wrong_reply", "lie equivocate"] {
            cluster.inject_at(fault, Target::Follower)?;
            cluster.inject_at(fault, Target::Leader)?;
            load.wait_for_requests(cluster, REQUESTS_PER_FAULT)?;
            cluster.restore_replicas()?;
        }
        cluster.inject_at("power_loss", Target::All)?;
        cluster.restore_replicas()?;
        cluster.inject_steps(&["kill", "wipe_disk"], &FOLLOWERS[..2])?;
        cluster.restore_replicas()?;
        cluster.inject_steps(&["lie wrong_reply"], &[0, 1])?;
        load.wait_for_requests(cluster, REQUESTS_PER_FAULT)?;
        for kind in EXPECTED_EVENTS {
            cluster.wait_for_condition(kind, |_| load.has_seen_event(kind))?;
        }

        let report = load.verify_load(cluster, transfer_load)?;
        tracing::info!("{report:?}");
        Ok(())
    });
}
