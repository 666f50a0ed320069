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
