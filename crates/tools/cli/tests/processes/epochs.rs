//! The procedures of `docs/epochs.md`, and those of the runbook for observers, run as written.

mod approvals;
mod first_use;
mod history;
mod observers;
mod resets;
mod saved_proofs;
mod trust;

use std::path::Path;
use std::process::Command;
use std::{env, fs};

use heronfield_protocol::status::Phase;
use heronfield_protocol::{Epoch, Genesis, ReplicaIndex, ResultCode};
use heronfield_replica::ReplicaConfig;
use pollster::block_on;
use serde_json::Value;

use crate::archive::start_expiring_cluster;
use crate::gateway::Gateway;
use crate::payments::{expect_all_details, send_payments};
use crate::support::{
    BackgroundCommand, CommandResult, Load, PROGRAM, TestCluster, flip_bit, wait_until,
};
use crate::view_reset::{reset_stopped_cluster, reset_view};

const PAGES: &str = concat!(
    include_str!("../../../../../docs/epochs.md"),
    include_str!("../../../../../docs/runbook.md")
);
/// It prints the outcome to `outcome.json`.
const ENACT_PROPOSAL: &str = r#"enact_proposal() {
  for index in $APPROVERS; do
    heronfield governance approve "$1.json" --config "replica-$index/operator.toml" --output "$1-$index.json" ${APPROVE_OPTIONS-}
  done
  heronfield --json governance submit "$1.json" "$1"-?.json --config "replica-$index/operator.toml" ${SUBMIT_OPTIONS-} > outcome.json
  mv "$1.json" last-proposal.json && rm -rf approvals && mkdir approvals && mv "$1"-?.json approvals
}
"#;

struct Network {
    cluster: TestCluster,
    /// The sequence of each proposal.
    sequences: Vec<u64>,
}

impl Network {
    fn format_address(&self, offset: u16) -> String {
        format!("127.0.0.1:{}", self.cluster.base_port + offset)
    }

    fn rename_path(&self, from: &str, to: &str) {
        let root = self.cluster.directory.get_root();
        fs::rename(root.join(from), root.join(to)).unwrap();
    }

    /// Writes the descriptor of the genesis replica `index` into `directory`. `cluster init` writes none.
    fn write_descriptor(&self, directory: &str, index: usize) {
        let genesis = Genesis::read_file(&self.cluster.directory.get_genesis_path()).unwrap();
        let root = self.cluster.directory.get_root();
        self.cluster
            .run_command("keys replica template")
            .expect_success();
        let mut descriptor: Value =
            serde_json::from_str(&self.cluster.read_file("template/descriptor.json")).unwrap();
        descriptor["content"]["replica"] = serde_json::to_value(&genesis.replicas[index]).unwrap();
        fs::write(
            root.join(directory).join("descriptor.json"),
            descriptor.to_string(),
        )
        .unwrap();
    }

    /// Runs the script of the section `title`, with the space-separated `NAME=value` of `variables`.
    fn run_section(&self, title: &str, approvers: &str, variables: &str) -> CommandResult {
        let section = PAGES.split_once(&format!("## {title}\n")).unwrap().1;
        let script = section
            .split("```sh\n")
            .nth(1)
            .unwrap()
            .split_once("```")
            .unwrap()
            .0;
        self.run_script(script, approvers, variables)
    }

    fn run_script(&self, script: &str, approvers: &str, variables: &str) -> CommandResult {
        let genesis = Genesis::read_file(&self.cluster.directory.get_genesis_path()).unwrap();
        let program_directory = Path::new(PROGRAM).parent().unwrap().display();
        let mut command = Command::new("sh");
        command
            .args(["-euxc", &format!("{ENACT_PROPOSAL}{script}")])
            .current_dir(self.cluster.directory.get_root())
            .env(
                "PATH",
                format!("{program_directory}:{}", env::var("PATH").unwrap()),
            )
            .env("FINGERPRINT", genesis.compute_cluster_id().to_string())
            .env("ADDRESSES", self.cluster.fetch_addresses())
            .env("APPROVERS", approvers)
            .envs(
                variables
                    .split_whitespace()
                    .map(|pair| pair.split_once('=').unwrap()),
            );
        BackgroundCommand::start_command(&mut command).wait_for_exit()
    }

    #[track_caller]
    fn enact_section(&mut self, title: &str, approvers: &str, variables: &str) {
        let result = self.run_section(title, approvers, variables);
        assert_eq!(result.exit_code, Some(0), "{result:#?}");
        self.record_outcome("ok");
    }

    /// Asserts that the script fails with `expected_messages`, and removes the proposal, approvals and keys that it leaves.
    #[track_caller]
    fn expect_section_failure(&self, title: &str, variables: &str, expected_messages: &[&str]) {
        let root = self.cluster.directory.get_root();
        let list_paths = || {
            Vec::from_iter(
                fs::read_dir(root)
                    .unwrap()
                    .map(|entry| entry.unwrap().path()),
            )
        };
        let old_paths = list_paths();
        let result = self.run_section(title, "0 1 2 3 4", variables);
        for message in expected_messages {
            result.expect_failure(message);
        }
        for path in list_paths().iter().filter(|path| !old_paths.contains(path)) {
            fs::remove_dir_all(path)
                .or_else(|_| fs::remove_file(path))
                .unwrap();
        }
    }

    #[track_caller]
    fn record_outcome(&mut self, expected_result: &str) {
        let outcome: Value = serde_json::from_str(&self.cluster.read_file("outcome.json")).unwrap();
        assert_eq!(outcome["result"], expected_result);
        self.sequences.push(outcome["sequence"].as_u64().unwrap());
    }

    /// Waits until the replicas `indexes` are ready in `epoch`.
    #[track_caller]
    fn wait_for_epoch(&mut self, epoch: u32, indexes: impl IntoIterator<Item = usize> + Clone) {
        self.cluster.wait_for_status(
            &format!("the replicas are ready in epoch {epoch}"),
            |report| {
                indexes.clone().into_iter().all(|index| {
                    report.replicas.get(index).is_some_and(|replica| {
                        replica.is_ready() && replica.epoch == Some(Epoch(epoch))
                    })
                })
            },
        );
    }

    /// Gives the joined replica in `directory` the small sizes of the test cluster.
    fn copy_settings(&self, directory: &str) {
        let template =
            ReplicaConfig::read_file(&self.cluster.directory.get_replica_config_path(0)).unwrap();
        let path = self
            .cluster
            .directory
            .get_root()
            .join(directory)
            .join("replica.toml");
        let mut config: ReplicaConfig =
            toml::from_str(&fs::read_to_string(&path).unwrap()).unwrap();
        (config.wal, config.bank_thread_count) = (template.wal, template.bank_thread_count);
        config.write_file(&path).unwrap();
    }

    fn start_joined_replica(&self, directory: &str) -> BackgroundCommand {
        self.copy_settings(directory);
        let arguments = format!("replica run --config {directory}/replica.toml");
        BackgroundCommand::start_program(self.cluster.directory.get_root(), &arguments)
    }

    /// Moves the stopped replica `index` to `old-N`, and starts the one in `new` instead.
    fn swap_replica(&mut self, index: usize) {
        self.copy_settings("new");
        self.rename_path(&format!("replica-{index}"), &format!("old-{index}"));
        self.rename_path("new", &format!("replica-{index}"));
        self.cluster.start_replicas([index]);
    }

    #[track_caller]
    fn write_receipt(&self, name: &str) -> Value {
        let arguments =
            format!("receipt get --record-index 0 --output {name} --config bank-1/bank.toml");
        self.cluster.run_command(&arguments).expect_success()
    }
}

/// Returns the network and its load. The first write, at record 0, is one of bank 1 that moves no money.
fn start_network() -> (Network, Load) {
    let cluster = TestCluster::start_cluster("");
    let opening = "account open 9001 --currency EUR --config bank-1/bank.toml";
    cluster.run_command(opening).expect_success();
    let load = Load::start_load(&cluster);
    load.wait_for_transfers(500);
    (
        Network {
            cluster,
            sequences: vec![1],
        },
        load,
    )
}

/// Returns four ready replicas without load.
fn start_small_network() -> Network {
    let mut cluster = TestCluster::init_cluster("--replicas 4");
    cluster.restart_replicas(0..4);
    Network {
        cluster,
        sequences: Vec::new(),
    }
}

/// Posts `own.json`, which retires the key of operator 2, as that operator. Then offers it without a proof of possession.
fn expect_gateway_refusals(cluster: &TestCluster) {
    let read_json =
        |name: String| serde_json::from_str::<Value>(&cluster.read_file(&name)).unwrap();
    let approvals = Vec::from_iter((1..6).map(|index| read_json(format!("own-{index}.json"))));
    let mut request =
        serde_json::json!({ "proposal": read_json("own.json".into()), "approvals": approvals });
    let post_request = |index: usize, request: &Value| {
        let gateway =
            Gateway::start_with_config(cluster, &format!("replica-{index}/operator.toml"), "");
        let (status, problem) = gateway.post_json("/v1/governance", request);
        assert_eq!(status, 422, "{problem}");
        problem.to_string()
    };
    assert!(post_request(2, &request).contains("another operator must submit it"));

    let keys = &mut request["proposal"]["content"]["action"]["replace_replica"]["keys"];
    keys["tls_proof"] = keys["consensus_proof"].clone();
    let expected = "has no valid proof of possession";
    assert!(post_request(3, &request).contains(expected));
    let path = cluster.directory.get_root().join("unproven.json");
    fs::write(path, request["proposal"].to_string()).unwrap();
    for command in [
        "approve unproven.json --output unproven-3.json",
        "submit unproven.json own-1.json own-2.json own-3.json own-4.json own-5.json",
    ] {
        let command = format!("governance {command} --config replica-3/operator.toml");
        cluster.run_command(&command).expect_failure(expected);
    }
}

#[test]
fn replace_replicas_and_rotate_keys_under_load_while_one_replica_sleeps() {
    let (mut network, load) = start_network();
    assert_eq!(network.write_receipt("old-receipt.json")["epoch"], 0);
    let gateway = Gateway::start_gateway(&network.cluster, 1, "");
    network.cluster.kill_replicas([6]);

    let variables = format!("NEW=new INDEX=1 ADDRESS={}", network.format_address(51));
    network.enact_section("Replace a replica", "0 1 2 3 4", &variables);
    wait_until("the replaced replica has retired", || {
        network
            .cluster
            .fetch_monitoring_path(1, "/metrics")
            .contains(&format!(
                "heronfield_phase{{phase=\"{}\"}} 1",
                Phase::Retired.get_name()
            ))
    });
    let retirement = "This replica is retired: its keys belong to no replica of epoch 1.";
    let status = network
        .cluster
        .run_command("status --config replica-1/replica.toml")
        .expect_success();
    for text in [
        status.to_string(),
        network.cluster.fetch_monitoring_path(1, "/cluster.json"),
    ] {
        assert!(text.contains(retirement), "{text}");
    }
    wait_until("a voter's page shows the new member", || {
        let response = network.cluster.fetch_monitoring_path(0, "/cluster.json");
        response.contains("\"epoch\":1,") && response.matches("\"since_epoch\":1,").count() == 1
    });
    load.wait_for_transfers(500);
    let repeat = "governance submit last-proposal.json approvals/replace-0.json approvals/replace-1.json \
        approvals/replace-2.json approvals/replace-3.json approvals/replace-4.json --config replica-2/operator.toml";
    assert_eq!(
        network.cluster.run_command(repeat).expect_success()["sequence"],
        network.sequences[1]
    );
    network.cluster.stop_replica(1);
    network.swap_replica(1);
    network.wait_for_epoch(1, 0..6);

    // The old replica is dead, and the new one has its address.
    network.cluster.kill_replicas([0]);
    let variables = format!("NEW=new INDEX=0 ADDRESS={}", network.format_address(0));
    network.enact_section("Replace a replica", "1 2 3 4 5", &variables);
    load.wait_for_transfers(500);
    let can_stop = "replica can-stop --config replica-0/replica.toml --spare 1";
    network
        .cluster
        .run_command(can_stop)
        .expect_failure("keep the data directory");
    network.swap_replica(0);
    network.wait_for_epoch(2, 0..6);

    let variables = format!(
        "NEW=keys OLD=replica-2 INDEX=2 ADDRESS={}",
        network.format_address(2)
    );
    // An operator cannot submit the retirement of its own key.
    network
        .cluster
        .run_command("keys replica unused")
        .expect_success();
    let address = network.format_address(2);
    let propose = format!(
        "governance propose own.json replace-replica --index 2 --descriptor unused/descriptor.json --address {address}"
    );
    let approve = (1..6).map(|index| format!("governance approve own.json --config replica-{index}/operator.toml --output own-{index}.json"));
    for command in std::iter::once(propose).chain(approve) {
        network.cluster.run_command(&command).expect_success();
    }
    let submit = "governance submit own.json own-1.json own-2.json own-3.json own-4.json own-5.json \
        --config replica-2/operator.toml";
    network
        .cluster
        .run_command(submit)
        .expect_failure("another operator must submit it");
    expect_gateway_refusals(&network.cluster);
    network.enact_section("Rotate keys", "0 1 3 4 5", &variables);
    network.cluster.kill_replicas([2]);
    network.cluster.start_replicas([2, 6]);
    network.wait_for_epoch(3, 0..7);
    let result = network.run_section("Retire the old replica", "", "OLD=old-1");
    assert_eq!(result.exit_code, Some(0), "{result:#?}");

    // Retired keys approve nothing, read nothing and cannot return.
    let cluster = &network.cluster;
    cluster
        .run_command(
            "governance approve last-proposal.json --config old-1/operator.toml --output late.json",
        )
        .expect_failure("not an operator's key");
    let report = cluster
        .run_command("status --config old-1/replica.toml")
        .expect_success();
    assert!(
        report["replicas"]
            .as_array()
            .unwrap()
            .iter()
            .all(|replica| replica["state"] == "unreachable"),
        "{report}"
    );
    network.write_descriptor("old-1", 1);
    let variables = format!("OLD=old-1 INDEX=1 ADDRESS={}", network.format_address(51));
    network.expect_section_failure(
        "Move a replica",
        &variables,
        &["would reject this change as key_in_use"],
    );
    network.expect_section_failure(
        "Move a replica",
        &format!("{variables} APPROVE_OPTIONS=--offline"),
        &["key_in_use"],
    );
    network.record_outcome("key_in_use");

    // A quorum now needs the three replicas with new keys and the one that has slept.
    network.cluster.kill_replicas([3, 4]);
    load.wait_for_transfers(500);
    let (status, account) = gateway.get_json("/v1/accounts/1");
    assert_eq!(status, 200, "{account}");
    drop(gateway);
    network.cluster.restart_replicas([3, 4]);
    load.verify_ledger_with(&network.sequences);

    fs::remove_file(
        network
            .cluster
            .directory
            .get_bank_directory(1)
            .join("epochs.json"),
    )
    .unwrap();
    assert_eq!(network.write_receipt("new-receipt.json")["epoch"], 3);
    let cluster = &mut network.cluster;
    for name in ["old-receipt.json", "new-receipt.json"] {
        cluster
            .run_command(&format!("receipt verify {name} --genesis genesis.json"))
            .expect_success();
    }
    let verify = "receipt verify --genesis genesis.json --epochs bank-1/epochs.json";
    cluster
        .run_command(&format!("{verify} new-receipt.json"))
        .expect_success();
    cluster
        .run_command(&format!("{verify} old-receipt.json"))
        .expect_failure("superseded");
    cluster
        .run_command("backup create saved --config replica-0/replica.toml")
        .expect_success();
    cluster
        .run_command("audit saved --genesis genesis.json")
        .expect_success();

    cluster.wait_for_new_checkpoint();
    reset_view(cluster);
    cluster
        .run_command("transfer --config bank-1/bank.toml --from 1 --to 2 --amount 1")
        .expect_success();
}

#[test]
fn refill_payment_details_from_replicas_that_were_added_after_the_start() {
    let mut network = Network {
        cluster: TestCluster::start_cluster(""),
        sequences: Vec::new(),
    };
    let payer = network.cluster.connect_bank(1);
    let key = send_payments(&payer, 0..1, ResultCode::Ok)[0];
    let payment = block_on(payer.get_payment(key)).unwrap();
    let [h, i, j] = [57, 58, 59].map(|offset| network.format_address(offset));
    network.enact_section(
        "Add three replicas",
        "0 1 2 3 4",
        &format!("EPOCH=0 ADDRESS_H={h} ADDRESS_I={i} ADDRESS_J={j}"),
    );
    let _added = ["h", "i", "j"].map(|directory| network.start_joined_replica(directory));
    network.wait_for_epoch(1, 0..10);
    let root = network.cluster.directory.get_root();
    let get_path = |directory: &str| {
        root.join(directory)
            .join("data/state/details-0000000000.v1")
    };
    let original_paths = Vec::from_iter((0..7).map(|index| get_path(&format!("replica-{index}"))));
    let expected = fs::read(&original_paths[0]).unwrap();
    let is_complete = |path: &Path| fs::read(path).is_ok_and(|bytes| bytes == expected);
    wait_until("the added replicas have the details", || {
        ["h", "i", "j"]
            .iter()
            .all(|directory| is_complete(&get_path(directory)))
    });

    original_paths.iter().for_each(|path| flip_bit(path));
    wait_until("the original replicas have repaired the details", || {
        // The read shows the replicas the damage, and may fail until they have repaired it.
        let _ = block_on(payer.get_payment_details(&payment));
        original_paths.iter().all(|path| is_complete(path))
    });
    expect_all_details(&payer, 1);
}

#[test]
fn grow_to_ten_replicas_shrink_to_seven_and_move_one_under_load() {
    let (mut network, load) = start_network();
    let [h, i, j] = [57, 58, 59].map(|offset| network.format_address(offset));
    network.enact_section(
        "Add three replicas",
        "0 1 2 3 4",
        &format!("EPOCH=0 ADDRESS_H={h} ADDRESS_I={i} ADDRESS_J={j}"),
    );
    load.wait_for_transfers(500);
    let _added = ["h", "i", "j"].map(|directory| network.start_joined_replica(directory));
    network.wait_for_epoch(1, 0..10);
    network.cluster.kill_replicas(4..7);
    load.wait_for_transfers(500);
    network.cluster.restart_replicas(4..7);

    network.enact_section("Remove three replicas", "0 1 2 3 4 5 6", "EPOCH=1");
    network.wait_for_epoch(2, 0..7);
    assert_eq!(network.cluster.fetch_report().replicas.len(), 7);
    let mut config =
        ReplicaConfig::read_file(&network.cluster.directory.get_replica_config_path(0)).unwrap();
    let genesis = Genesis::read_file(&config.genesis_file).unwrap();
    for (index, is_valid) in [(9, true), (10, false)] {
        config.blocked_peers = [ReplicaIndex(index)].into();
        assert_eq!(
            config.load_keys(&genesis).is_ok(),
            is_valid,
            "index={index}"
        );
    }

    network.write_descriptor("replica-3", 3);
    let address = network.format_address(53);
    network.enact_section(
        "Move a replica",
        "0 1 2 3 4",
        &format!("OLD=replica-3 INDEX=3 ADDRESS={address}"),
    );
    network.cluster.stop_replica(3);
    let path = network.cluster.directory.get_replica_config_path(3);
    let mut config = ReplicaConfig::read_file(&path).unwrap();
    config.listen_address = address;
    config.write_file(&path).unwrap();
    network.cluster.start_replicas([3]);
    network.wait_for_epoch(3, 0..7);
    network.cluster.kill_replicas([0, 1]);
    load.wait_for_transfers(500);
    load.verify_ledger_with(&network.sequences);
}

#[test]
fn reset_the_view_in_an_epoch_that_has_never_committed() {
    let (mut network, load) = start_network();
    network.cluster.kill_replicas([5, 6]);
    let variables = format!(
        "NEW=new INDEX=4 ADDRESS={} APPROVE_OPTIONS=--accept-outage SUBMIT_OPTIONS=--accept-outage",
        network.format_address(4)
    );
    network.enact_section("Replace a replica", "4 3 2 1 0", &variables);
    network
        .cluster
        .wait_for_status("four replicas are in epoch 1", |report| {
            report.replicas[..4]
                .iter()
                .all(|replica| replica.epoch == Some(Epoch(1)))
        });
    network.cluster.kill_replicas(0..5);
    network.copy_settings("new");
    network.rename_path("replica-4", "old-4");
    network.rename_path("new", "replica-4");
    let root = network.cluster.directory.get_root();
    for index in 0..3 {
        fs::remove_dir_all(network.cluster.directory.get_data_directory(index)).unwrap();
    }
    for index in [5, 6] {
        fs::copy(
            root.join("replica-3/epochs.json"),
            root.join(format!("replica-{index}/epochs.json")),
        )
        .unwrap();
    }
    reset_stopped_cluster(&mut network.cluster);
    load.wait_for_transfers(500);
    load.verify_ledger_with(&network.sequences);
}

#[test]
fn refill_the_archive_from_replicas_that_were_added_after_the_start() {
    let (cluster, load) = start_expiring_cluster();
    drop(load);
    let mut network = Network {
        cluster,
        sequences: Vec::new(),
    };
    let [h, i, j] = [57, 58, 59].map(|offset| network.format_address(offset));
    network.enact_section(
        "Add three replicas",
        "0 1 2 3 4",
        &format!("EPOCH=0 ADDRESS_H={h} ADDRESS_I={i} ADDRESS_J={j}"),
    );
    let _added = network.start_joined_replica("h");
    network.wait_for_epoch(1, 0..8);
    network
        .cluster
        .run_command("archive status --config h/replica.toml --wait 50")
        .expect_success();

    let root = network.cluster.directory.get_root();
    let paths = Vec::from_iter((0..7).map(|index| {
        root.join(format!(
            "replica-{index}/data/archive/segment-0000000000.v1"
        ))
    }));
    wait_until("every replica has archived the segment", || {
        paths.iter().all(|path| path.exists())
    });
    paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    wait_until("the original replicas have refilled it", || {
        paths.iter().all(|path| path.exists())
    });
}
