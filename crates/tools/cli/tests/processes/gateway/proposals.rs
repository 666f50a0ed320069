//! Proposals whose records have left the ledger's state.

use std::time::{Duration, Instant};

use super::{FUNDING, Gateway, build_governance_request};
use crate::exactly_once::expired_ids::{expire_records, start_cluster};

/// The first submission may be in time or not. Either outcome is recorded.
#[test]
fn answer_an_expired_proposal_with_its_first_outcome() {
    let cluster = start_cluster("keep");
    let request = build_governance_request(&cluster, "fund", &format!("--valid-for 2 {FUNDING}"));
    let expires_at = Instant::now() + Duration::from_secs(3);
    let command = "governance submit --config replica-6/operator.toml fund.json fund.0 fund.1 fund.2 fund.3 fund.4";
    let first_result = cluster.run_command(command).parse_json();
    assert_eq!(first_result["sequence"], 1);
    std::thread::sleep(expires_at.saturating_duration_since(Instant::now()));
    expire_records(&cluster);
    assert_eq!(cluster.run_command(command).parse_json(), first_result);
    let gateway = Gateway::start_with_config(&cluster, "replica-5/operator.toml", "");
    let (_, response) = gateway.post_json("/v1/governance", &request);
    let write = response.get("write").unwrap_or(&response);
    assert_eq!(write["result"], first_result["result"]);
    assert_eq!(write["sequence"], 1);
}

#[test]
fn enact_no_expired_proposal_again_that_is_approved_with_a_later_expiry() {
    let cluster = start_cluster("keep");
    let submit_file = |name: &str| {
        let mut command = format!("governance submit --config replica-6/operator.toml {name}.json");
        for index in 0..5 {
            let options = format!("--config replica-{index}/operator.toml --output {name}.{index}");
            cluster
                .run_command(&format!("governance approve {name}.json {options}"))
                .expect_success();
            command += &format!(" {name}.{index}");
        }
        cluster.run_command(&command).parse_json()
    };
    cluster
        .run_command(&format!(
            "governance propose first.json --valid-for 0 {FUNDING}"
        ))
        .expect_success();
    let first_result = submit_file("first");
    assert_eq!(first_result["sequence"], 1);
    expire_records(&cluster);
    let mut proposal: serde_json::Value =
        serde_json::from_str(&cluster.read_file("first.json")).unwrap();
    proposal["content"]["expires_at"] = "2100-01-01T00:00:00Z".into();
    let root = cluster.directory.get_root();
    std::fs::write(root.join("second.json"), proposal.to_string()).unwrap();
    assert_eq!(submit_file("second"), first_result);

    let read_json = |name: String| {
        serde_json::from_str::<serde_json::Value>(&cluster.read_file(&name)).unwrap()
    };
    let approvals = Vec::from_iter((0..5).map(|index| read_json(format!("second.{index}"))));
    let request = serde_json::json!({ "proposal": proposal, "approvals": approvals });
    let gateway = Gateway::start_with_config(&cluster, "replica-5/operator.toml", "");
    let (_, response) = gateway.post_json("/v1/governance", &request);
    assert_eq!(response.get("write").unwrap_or(&response)["sequence"], 1);
}
