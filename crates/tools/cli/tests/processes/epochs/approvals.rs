//! Approvals and repeated submissions across a change of the replicas.

use serde_json::json;

use super::*;

/// Writes `NAME.json` and the approvals of `approvers`. Returns the command that submits them as operator 0.
fn approve_proposal(
    cluster: &TestCluster,
    name: &str,
    action: &str,
    approvers: &[usize],
) -> String {
    cluster
        .run_command(&format!("governance propose {name}.json {action}"))
        .expect_success();
    let mut command = format!("governance submit --config replica-0/operator.toml {name}.json");
    for index in approvers {
        let options = format!("--config replica-{index}/operator.toml --output {name}.{index}");
        cluster
            .run_command(&format!("governance approve {name}.json {options}"))
            .expect_success();
        command += &format!(" {name}.{index}");
    }
    command
}

/// Returns the body of `POST /v1/governance` for `NAME.json` and the approvals of operators 0 to 2.
fn build_request(cluster: &TestCluster, name: &str) -> Value {
    let read_json =
        |name: String| serde_json::from_str::<Value>(&cluster.read_file(&name)).unwrap();
    let approvals = [0, 1, 2].map(|index| read_json(format!("{name}.{index}")));
    json!({ "proposal": read_json(format!("{name}.json")), "approvals": approvals })
}

fn build_admission(network: &Network, index: u16) -> String {
    network
        .cluster
        .run_command(&format!("keys replica observer-{index}"))
        .expect_success();
    let address = network.format_address(index - 45);
    format!(
        "admit-observer --index {index} --descriptor observer-{index}/descriptor.json --address {address}"
    )
}

#[test]
fn enact_a_change_only_in_the_epoch_of_its_approvals() {
    let network = start_small_network();
    let cluster = &network.cluster;
    let [first, second] = [100, 101].map(|index| {
        approve_proposal(
            cluster,
            &format!("admit-{index}"),
            &build_admission(&network, index),
            &[0, 1, 2],
        )
    });
    let outcome = cluster.run_command(&first).expect_success();
    cluster
        .run_command(&second)
        .expect_failure("do not count in the present epoch 1");
    assert_eq!(cluster.run_command(&first).expect_success(), outcome);

    for index in 0..3 {
        fs::remove_file(
            cluster
                .directory
                .get_root()
                .join(format!("admit-101.{index}")),
        )
        .unwrap();
        let options = format!("--config replica-{index}/operator.toml --output admit-101.{index}");
        cluster
            .run_command(&format!("governance approve admit-101.json {options}"))
            .expect_success();
    }
    cluster.run_command(&second).expect_success();
}

#[test]
fn report_an_enacted_funding_after_an_approver_has_been_replaced() {
    let mut network = start_small_network();
    let funding = "fund --account 1 --amount 5 --currency EUR";
    let [enacted, waiting, spare] =
        [("enacted", 3), ("waiting", 3), ("spare", 4)].map(|(name, count)| {
            approve_proposal(&network.cluster, name, funding, &[0, 1, 2, 3][..count])
        });
    let outcome = network.cluster.run_command(&enacted).expect_success();
    let variables = format!("NEW=new INDEX=2 ADDRESS={}", network.format_address(52));
    network.enact_section("Replace a replica", "0 1 3", &variables);

    let cluster = &mut network.cluster;
    assert_eq!(cluster.run_command(&enacted).expect_success(), outcome);
    let gateway = Gateway::start_with_config(cluster, "replica-0/operator.toml", "");
    let post_files = |name| gateway.post_json("/v1/governance", &build_request(cluster, name));
    assert_eq!(post_files("enacted").1["sequence"], outcome["sequence"]);
    assert_eq!(post_files("waiting").1["code"], "not_approved");
    let result = cluster.run_command(&waiting);
    assert_eq!(result.expect_failure("waiting.2").exit_code, Some(1));
    cluster.run_command(&spare).expect_success();

    cluster.kill_replicas([1]);
    let result = cluster.run_command(&format!("{enacted} --timeout 1"));
    assert_eq!(
        result.expect_failure("may have been applied").exit_code,
        Some(3)
    );
}

#[test]
fn answer_a_change_through_the_gateway_only_once_its_epoch_has_begun() {
    let network = start_small_network();
    let cluster = &network.cluster;
    approve_proposal(
        cluster,
        "admit",
        &build_admission(&network, 100),
        &[0, 1, 2],
    );
    // A copy of the operator's files shows what only the gateway has saved.
    let root = cluster.directory.get_root();
    fs::create_dir(root.join("operator")).unwrap();
    for name in ["operator.toml", "operator.key"] {
        fs::copy(
            root.join("replica-0").join(name),
            root.join("operator").join(name),
        )
        .unwrap();
    }
    let gateway = Gateway::start_with_config(cluster, "operator/operator.toml", "");
    let (status, response) = gateway.post_json("/v1/governance", &build_request(cluster, "admit"));
    assert_eq!(status, 200, "{response}");
    assert!(root.join("operator/epochs.json").exists());
}

#[test]
fn see_the_retirement_of_a_replica_whose_successor_keeps_its_tls_key() {
    let mut network = start_small_network();
    let cluster = &network.cluster;
    let tls_key = cluster
        .run_command("keys show replica-3/tls.key")
        .expect_success()["public_key"]
        .clone();
    let keys = format!(
        "keys replica new --keep-tls-key {}",
        tls_key.as_str().unwrap()
    );
    cluster.run_command(&keys).expect_success();
    let action = format!(
        "replace-replica --index 3 --descriptor new/descriptor.json --address {}",
        network.format_address(53)
    );
    cluster
        .run_command(&approve_proposal(cluster, "replace", &action, &[0, 1, 2]))
        .expect_success();
    network.wait_for_epoch(1, 0..3);
    let can_stop = "replica can-stop --config replica-3/replica.toml --spare 1";
    network
        .cluster
        .run_command(can_stop)
        .expect_failure("keep the data directory");
}
