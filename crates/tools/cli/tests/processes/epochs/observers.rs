//! A standby and a regulator's copy, from their admission to their promotion or removal.

use heronfield_protocol::{ReplicaIndex, SigningKey, encode_value};
use heronfield_replica::list_dial_options;
use heronfield_state::{TransferMessage, TransferRequest};
use heronfield_transport::{
    CloseReason, ConnectionKind, ConnectionLimits, Hello, QueryConnection, QueryError, Refusal,
};
use rustix::process::Signal;
use serde_json::json;

use super::*;
use crate::support::TIMEOUT;

impl Network {
    /// Returns the row of `index` in `status --json`, or `null`.
    fn fetch_row(&self, index: u16) -> Value {
        let report = self
            .cluster
            .run_command("status --config bank-2/bank.toml")
            .expect_success();
        let mut rows = report["replicas"].as_array().unwrap().iter();
        rows.find(|row| row["index"] == index)
            .cloned()
            .unwrap_or_default()
    }

    /// Waits until replica `index` is ready with `role`, and has matched a checkpoint that covers all that is committed now.
    #[track_caller]
    fn wait_until_current(&self, index: u16, role: &str) {
        let replicas = self.cluster.fetch_report().replicas.into_iter();
        let minimum = replicas
            .filter_map(|replica| replica.stable_checkpoint)
            .max()
            .map(|number| number + 2);
        wait_until(&format!("replica {index} is a current {role}"), || {
            let row = self.fetch_row(index);
            row["state"] == "ready"
                && row["role"] == role
                && row["stable_checkpoint"].as_u64() >= minimum
        });
    }

    /// Connects to voter 5 with the TLS key in `directory`.
    fn connect_with_key(&self, directory: &str, kind: ConnectionKind) -> QueryConnection {
        self.connect_to_voter(5, directory, kind)
    }

    fn connect_to_voter(
        &self,
        voter_index: usize,
        directory: &str,
        kind: ConnectionKind,
    ) -> QueryConnection {
        let committee = Genesis::read_file(&self.cluster.directory.get_genesis_path())
            .unwrap()
            .build_committee();
        let key = SigningKey::read_file(
            &self
                .cluster
                .directory
                .get_root()
                .join(directory)
                .join("tls.key"),
        )
        .unwrap();
        let limits = ConnectionLimits {
            max_frame_size: 1 << 20,
            max_queued_size: 1 << 20,
        };
        let hello = Hello::new(committee.get_cluster_id().0.0, kind);
        let addresses = (0..7).map(|index| self.format_address(index));
        let mut targets = list_dial_options(&committee, addresses, &key, hello, limits).unwrap();
        QueryConnection::start_dial(targets.remove(voter_index)).unwrap()
    }

    #[track_caller]
    fn expect_refusal(&self, directory: &str, kind: ConnectionKind) {
        let answer = self
            .connect_with_key(directory, kind)
            .send_question(vec![0], TIMEOUT);
        assert!(
            matches!(
                answer,
                Err(QueryError::Closed(CloseReason::Refused(
                    Refusal::Forbidden(_)
                )))
            ),
            "kind={kind:?}, answer={answer:?}"
        );
    }
}

fn request_checkpoint(connection: &QueryConnection) -> Result<Vec<u8>, QueryError> {
    let message = TransferMessage::Request {
        request_id: 1,
        request: TransferRequest::Checkpoint,
    };
    connection.send_question(encode_value(&message), TIMEOUT)
}

#[test]
fn promote_a_standby_without_a_restart_and_remove_a_regulators_copy_under_load() {
    let (mut network, load) = start_network();
    let [standby_address, regulator_address] =
        [57, 58].map(|offset| network.format_address(offset));
    let variables = format!("NEW=standby INDEX=100 ADDRESS={standby_address}");
    network.enact_section("Admit an observer", "0 1 2 3 4", &variables);
    let mut standby = network.start_joined_replica("standby");
    network.wait_until_current(100, "observer");
    let variables = format!("NEW=regulator INDEX=101 ADDRESS={regulator_address}");
    network.enact_section("Admit an observer", "0 1 2 3 4", &variables);

    // An observer that is down fails no procedure, and its keys only fetch.
    let cluster = &network.cluster;
    cluster
        .run_command("status --config replica-0/replica.toml --wait-ready 60")
        .expect_success();
    let row = network.fetch_row(101);
    assert_eq!(
        [&row["role"], &row["state"]],
        [&json!("observer"), &json!("unreachable")]
    );
    cluster
        .run_command("governance approve last-proposal.json --config regulator/operator.toml --output late.json")
        .expect_failure("not an operator's key");
    let bank = ConnectionKind::Bank {
        bank_id: 1,
        session_id: 1,
    };
    for kind in [ConnectionKind::Consensus, ConnectionKind::Archive, bank] {
        network.expect_refusal("regulator", kind);
    }
    let connection = network.connect_with_key("regulator", ConnectionKind::StateTransfer);
    request_checkpoint(&connection).unwrap();
    let response = TransferMessage::Response {
        request_id: 0,
        payload: None,
    };
    let answer = connection.send_question(encode_value(&response), TIMEOUT);
    assert!(matches!(answer, Err(QueryError::Closed(_))), "{answer:?}");

    let mut regulator = network.start_joined_replica("regulator");
    network.wait_until_current(101, "observer");
    for command in [
        "status --config regulator/replica.toml --wait-ready 60",
        "replica can-stop --config regulator/replica.toml --spare 2",
        "backup create saved --config regulator/replica.toml",
        "audit saved --genesis genesis.json",
    ] {
        cluster.run_command(command).expect_success();
    }

    // With replica 2 dead, the promoted standby belongs to every quorum after two more failures.
    network.cluster.kill_replicas([2]);
    let variables = format!("NEW=standby INDEX=2 ADDRESS={standby_address}");
    network.enact_section("Promote an observer", "0 1 3 4 5", &variables);
    network.wait_for_epoch(3, 0..7);
    standby.expect_running();
    assert_eq!(network.fetch_row(100), Value::Null);
    network.cluster.kill_replicas([1, 6]);
    load.wait_for_transfers(500);
    network
        .cluster
        .run_command("replica can-stop --config standby/replica.toml")
        .expect_failure("replica 2 must keep running");
    network.cluster.restart_replicas([1, 6]);
    network.wait_until_current(101, "observer");

    // It restarts as a voter, from its unchanged configuration, and its operator approves.
    standby.send_signal(Signal::TERM);
    standby.wait_for_exit().expect_success();
    network.rename_path("replica-2", "old-2");
    network.rename_path("standby", "replica-2");
    let path = network.cluster.directory.get_replica_config_path(2);
    assert_eq!(
        ReplicaConfig::read_file(&path).unwrap().index,
        ReplicaIndex(100)
    );
    network.cluster.restart_replicas([2]);
    network.enact_section("Remove an observer", "0 1 3 4 2", "INDEX=101");
    regulator.wait_for_message("phase=\"retired\"");
    network.wait_for_epoch(4, 0..7);
    network.expect_refusal("regulator", ConnectionKind::StateTransfer);
    load.verify_ledger_with(&network.sequences);
}

#[test]
fn refuse_changes_that_leave_no_ready_quorum_until_a_joiner_is_a_current_observer() {
    let (mut network, load) = start_network();
    let [h, i, j] = [57, 58, 59].map(|offset| network.format_address(offset));
    network.cluster.kill_replicas([6]);
    let variables = format!("EPOCH=0 ADDRESS_H={h} ADDRESS_I={i} ADDRESS_J={j}");
    let reasons = "replica 6 has not answered, replica 7 has new keys";
    for (options, prefix) in [
        ("", "nothing was approved"),
        ("APPROVE_OPTIONS=--offline", "nothing was sent"),
    ] {
        let summary = format!("{prefix}: commits would stop");
        let expected = [summary.as_str(), "and 7 must be", reasons];
        network.expect_section_failure(
            "Add three replicas",
            &format!("{variables} {options}"),
            &expected,
        );
    }

    // A replica that has yet to move does not answer at its next address.
    network.cluster.kill_replicas([5]);
    network.write_descriptor("replica-3", 3);
    let variables = format!("OLD=replica-3 INDEX=3 ADDRESS={h}");
    let expected = ["and 5 must be", "replica 3 has not answered"];
    network.expect_section_failure("Move a replica", &variables, &expected);
    load.wait_for_transfers(500);
    network.cluster.restart_replicas([5]);

    let variables = format!("NEW=standby INDEX=100 ADDRESS={h}");
    network.enact_section("Admit an observer", "0 1 2 3 4", &variables);
    let propose = format!(
        "governance propose grow.json resize --epoch 1 --replica-count 10 --descriptor standby/descriptor.json --address {h} \
         --descriptor i/descriptor.json --address {i} --descriptor j/descriptor.json --address {j}"
    );
    for command in ["keys replica i", "keys replica j", &propose] {
        network.cluster.run_command(command).expect_success();
    }
    network
        .run_script("enact_proposal grow", "0 1 2 3 4", "")
        .expect_failure("replica 6 has not answered, replica 7 has not answered");
    let _standby = network.start_joined_replica("standby");
    network.wait_until_current(100, "observer");
    let result = network.run_script("enact_proposal grow", "0 1 2 3 4", "");
    assert_eq!(result.exit_code, Some(0), "{result:#?}");
    network.record_outcome("ok");
    network.wait_for_epoch(2, [0, 1, 2, 3, 4, 5, 7]);
    load.wait_for_transfers(500);
    load.verify_ledger_with(&network.sequences);
}

/// A request that was lost with the connection would delay the promotion by a timeout.
#[test]
fn answer_a_promoted_observer_on_its_connection_until_the_next_epoch() {
    let (mut network, _load) = start_network();
    let variables = format!("NEW=standby ADDRESS={}", network.format_address(57));
    network.enact_section(
        "Admit an observer",
        "0 1 2 3 4",
        &format!("{variables} INDEX=100"),
    );
    network.wait_for_epoch(1, 0..7);
    let connection = network.connect_with_key("standby", ConnectionKind::StateTransfer);
    request_checkpoint(&connection).unwrap();
    let blocked_connection = network.connect_to_voter(4, "standby", ConnectionKind::StateTransfer);
    request_checkpoint(&blocked_connection).unwrap();

    let script = "heronfield governance propose promote.json replace-replica --index 6 \
        --descriptor standby/descriptor.json --address $ADDRESS; enact_proposal promote";
    let result = network.run_script(script, "0 1 2 3 4", &variables);
    assert_eq!(result.exit_code, Some(0), "{result:#?}");
    network.wait_for_epoch(2, 0..6);
    request_checkpoint(&connection).unwrap();

    // `blocked_peers` names it by its index as a voter.
    request_checkpoint(&blocked_connection).unwrap();
    let config_path = network.cluster.directory.get_replica_config_path(4);
    let mut config = ReplicaConfig::read_file(&config_path).unwrap();
    config.blocked_peers = [ReplicaIndex(6)].into();
    config.write_file(&config_path).unwrap();
    wait_until("voter 4 closes the connection of the blocked peer", || {
        matches!(
            request_checkpoint(&blocked_connection),
            Err(QueryError::Closed(_))
        )
    });

    let variables = format!(
        "NEW=other INDEX=100 ADDRESS={} APPROVE_OPTIONS=--max-stopped=1 SUBMIT_OPTIONS=--max-stopped=1",
        network.format_address(58)
    );
    network.enact_section("Admit an observer", "0 1 2 3 4", &variables);
    network.wait_for_epoch(3, 0..6);
    let answer = request_checkpoint(&connection);
    assert!(matches!(answer, Err(QueryError::Closed(_))), "{answer:?}");
}
