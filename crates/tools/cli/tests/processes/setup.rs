//! The set-up in which each member holds only its own private keys.

use std::fs;
use std::path::Path;

use heronfield_protocol::Genesis;
use heronfield_replica::verify_unused_directory;
use heronfield_setup::cluster::{ClusterDirectory, PortReservation};
use serde_json::{Value, json};

use crate::support::{TestCluster, list_entries, run_command, wait_until};

const ACCOUNTS: &str = "account_id,bank_id,currency,balance,credit_limit\n1,1,EUR,100.00,0\n2,2,EUR,0,0\n3,1,EUR,0,0\n";
const MEMBERS: [&str; 6] = [
    "replica-0",
    "replica-1",
    "replica-2",
    "replica-3",
    "bank-1",
    "bank-2",
];

/// Generates every member's keys, assembles `genesis.json` in a directory without any private key,
/// and returns the options with which a member joins.
pub fn assemble_genesis(root: &Path, base_port: u16) -> String {
    let public_directory = root.join("public");
    fs::create_dir(&public_directory).unwrap();
    for member in MEMBERS {
        let arguments = match member.strip_prefix("bank-") {
            Some(bank_id) => format!("keys bank {member} --bank-id {bank_id}"),
            None => format!("keys replica {member}"),
        };
        run_command(root, &arguments).expect_success();
        fs::copy(
            root.join(member).join("descriptor.json"),
            public_directory.join(member),
        )
        .unwrap();
    }
    fs::write(public_directory.join("accounts.csv"), ACCOUNTS).unwrap();
    let create = format!(
        "genesis create --accounts-file accounts.csv {}",
        MEMBERS.join(" ")
    );
    let summary = run_command(&public_directory, &create).expect_success();
    assert_eq!(
        run_command(&public_directory, "genesis show genesis.json").expect_success(),
        summary
    );
    let addresses =
        Vec::from_iter((base_port..base_port + 4).map(|port| format!("localhost:{port}")));
    format!(
        "--genesis public/genesis.json --fingerprint {} --addresses {}",
        summary["fingerprint"].as_str().unwrap(),
        addresses.join(",")
    )
}

/// Like [`assemble_genesis`], on ports at which `replica init` finds no listener.
pub fn assemble_unstarted_genesis(root: &Path) -> (String, PortReservation) {
    let ports = PortReservation::reserve_ports().unwrap();
    (assemble_genesis(root, ports.get_base_port()), ports)
}

fn join_members(directory: &ClusterDirectory, base_port: u16) {
    let root = directory.get_root();
    let options = assemble_genesis(root, base_port);
    for member in MEMBERS {
        let arguments = match member.starts_with("bank") {
            true => format!("bank init {member} {options}"),
            false => format!("replica init {member} {options} --accounts-file public/accounts.csv"),
        };
        run_command(root, &arguments).expect_success();
        run_command(root, &arguments).expect_failure("already exists");
    }
}

#[test]
fn write_no_file_when_init_refuses_an_existing_data_directory() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path();
    let (options, _ports) = assemble_unstarted_genesis(root);
    let init = format!("replica init replica-0 {options} --accounts-file public/accounts.csv");
    run_command(root, &init).expect_success();
    let paths = ["genesis.json", "replica.toml", "operator.toml"]
        .map(|name| root.join("replica-0").join(name));
    paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    run_command(root, &init).expect_failure("replica-0/data");
    assert_eq!(paths.iter().find(|path| path.exists()), None);
}

#[test]
fn repeat_an_init_that_could_not_write_the_genesis_file() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path();
    let (options, _ports) = assemble_unstarted_genesis(root);
    let init = format!("replica init replica-0 {options} --accounts-file public/accounts.csv");
    let genesis_path = root.join("replica-0/genesis.json");
    fs::create_dir(&genesis_path).unwrap();
    run_command(root, &init).expect_failure("genesis.json");
    fs::remove_dir(&genesis_path).unwrap();
    run_command(root, &init).expect_success();
}

#[test]
fn repeat_an_init_that_could_not_create_the_data_directory() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path();
    let (options, _ports) = assemble_unstarted_genesis(root);
    let init = format!("replica init replica-0 {options} --accounts-file public/accounts.csv");
    std::os::unix::fs::symlink(root.join("volume"), root.join("replica-0/data")).unwrap();
    run_command(root, &init).expect_failure("replica-0/data");
    fs::create_dir(root.join("volume")).unwrap();
    run_command(root, &init).expect_success();
}

/// Runs `command` until `SIGXFSZ` kills it, at its first write beyond `max_block_count` blocks of a file.
fn kill_at_file_size(root: &Path, command: &str, max_block_count: u32) {
    let script = format!("ulimit -c 0; ulimit -f {max_block_count}; exec \"$0\" {command}");
    let output = std::process::Command::new("sh")
        .args(["-c", &script, env!("CARGO_BIN_EXE_heronfield")])
        .current_dir(root)
        .output()
        .unwrap();
    assert_eq!(output.status.code(), None, "output={output:?}");
}

#[test]
fn repeat_each_setup_command_after_a_kill() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path();
    let (options, _ports) = assemble_unstarted_genesis(root);
    let replica_init =
        format!("replica init replica-0 {options} --accounts-file public/accounts.csv");
    let bank_init = format!("bank init bank-1 {options}");
    // Only the WAL exceeds 1,000 blocks.
    for (command, limits, refusal) in [
        (replica_init.as_str(), &[0, 1000][..], "already exists"),
        (&bank_init, &[0], "already exists"),
        (
            "cluster init network --replicas 4 --accounts 12 --banks 4",
            &[0, 1000],
            "is not empty",
        ),
        ("keys replica operator", &[0], "File exists"),
    ] {
        limits
            .iter()
            .for_each(|&limit| kill_at_file_size(root, command, limit));
        run_command(root, command).expect_success();
        run_command(root, command).expect_failure(refusal);
    }
    let mut subdirectories = list_entries(&root.join("replica-0"));
    subdirectories.retain(|path| path.is_dir());
    assert_eq!(subdirectories, [root.join("replica-0/data")]);
}

#[test]
fn keep_the_first_key_when_an_interrupted_generation_is_repeated() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path();
    std::os::unix::fs::symlink("missing/file", root.join("tls.key")).unwrap();
    run_command(root, "keys replica .").expect_failure("tls.key");
    let expected_key = fs::read(root.join("consensus.key")).unwrap();
    fs::remove_file(root.join("tls.key")).unwrap();
    run_command(root, "keys replica .").expect_success();
    assert_eq!(fs::read(root.join("consensus.key")).unwrap(), expected_key);
}

/// A kill just after `replica.toml` is written leaves a replica that can start and vote.
#[test]
fn refuse_to_repeat_an_unfinished_init_once_the_replica_has_run() {
    let mut cluster = TestCluster::build_cluster(join_members);
    let data_directory = cluster.directory.get_data_directory(0);
    fs::write(data_directory.join("unfinished"), "").unwrap();
    let genesis = Genesis::read_file(&data_directory.with_file_name("genesis.json")).unwrap();
    let committee = genesis.build_committee();
    verify_unused_directory(&data_directory, &committee).unwrap();
    cluster.restart_replicas(0..4);
    verify_unused_directory(&data_directory, &committee).unwrap_err();

    // An earlier release votes without removing the marker.
    cluster.stop_replica(0);
    fs::write(data_directory.join("unfinished"), "").unwrap();
    fs::remove_file(data_directory.with_file_name("replica.toml")).unwrap();
    let summary = cluster
        .run_command("genesis show public/genesis.json")
        .expect_success();
    let init = format!(
        "replica init replica-0 --genesis public/genesis.json --fingerprint {} \
         --addresses a:1,a:2,a:3,a:4 --accounts-file public/accounts.csv",
        summary["fingerprint"].as_str().unwrap()
    );
    let read_wal = || {
        let paths = list_entries(&data_directory.join("wal"));
        Vec::from_iter(paths.iter().map(|path| fs::read(path).unwrap()))
    };
    let expected_wal = read_wal();
    cluster
        .run_command(&init)
        .expect_failure("holds a voting record");
    assert!(read_wal() == expected_wal);
}

#[test]
fn write_no_key_when_another_key_of_the_replica_exists() {
    let directory = tempfile::tempdir().unwrap();
    let key_path = directory.path().join("replica/consensus.key");
    run_command(directory.path(), "keys replica replica").expect_success();
    fs::remove_file(&key_path).unwrap();
    run_command(directory.path(), "keys replica replica").expect_failure("tls.key");
    assert!(!key_path.exists());
}

#[test]
fn run_network_assembled_from_descriptors_and_move_replica() {
    let mut cluster = TestCluster::build_cluster(join_members);
    cluster.restart_replicas(0..4);
    cluster
        .run_command("transfer --config bank-1/bank.toml --from 1 --to 2 --amount 40")
        .expect_success();

    // Replica 3 moves to another port without a new genesis file.
    let root = cluster.directory.get_root().to_owned();
    let (old_port, new_port) = (
        format!(":{}", cluster.base_port + 3),
        format!(":{}", cluster.base_port + 9),
    );
    for member in MEMBERS {
        let path = root.join(member).join(if member.starts_with("bank") {
            "bank.toml"
        } else {
            "replica.toml"
        });
        fs::write(
            &path,
            fs::read_to_string(&path)
                .unwrap()
                .replace(&old_port, &new_port),
        )
        .unwrap();
    }
    (0..4).for_each(|index| cluster.stop_replica(index));
    cluster.restart_replicas(1..4);
    assert_eq!(cluster.read_balance(2), "40.00");

    let mut published_files = list_entries(&root.join("public"));
    published_files.extend((0..4).map(|index| cluster.directory.get_log_path(index)));
    let published_text = String::from_iter(
        published_files
            .iter()
            .map(|path| fs::read_to_string(path).unwrap()),
    );
    for key_file in [
        "replica-0/consensus.key",
        "replica-0/tls.key",
        "replica-0/operator.key",
        "bank-1/bank.key",
    ] {
        assert!(
            !published_text.contains(fs::read_to_string(root.join(key_file)).unwrap().trim()),
            "{key_file}"
        );
    }
}

#[test]
fn refuse_mismatched_inputs_and_allow_another_attempt() {
    let directory = tempfile::TempDir::new().unwrap();
    let root = directory.path();
    let (options, ports) = assemble_unstarted_genesis(root);
    fs::write(
        root.join("inflated.csv"),
        ACCOUNTS.replace("100.00", "100.01"),
    )
    .unwrap();
    run_command(root, "keys replica non-member").expect_success();
    let init = format!("replica init replica-0 {options} --accounts-file public/accounts.csv");
    let create = "genesis create --accounts-file inflated.csv public/replica-0 public/replica-1 public/replica-2";
    for (arguments, expected_message) in [
        (
            init.replace("--fingerprint ", "--fingerprint 00"),
            "has fingerprint",
        ),
        (
            init.replace("public/accounts.csv", "inflated.csv"),
            "assembled from other accounts",
        ),
        (
            init.replace("replica-0", "non-member"),
            "has no replica with consensus key",
        ),
        (
            init.replace(&format!(",localhost:{}", ports.get_base_port() + 3), ""),
            "--addresses lists 3 replicas",
        ),
        (
            "keys replica replica-0".into(),
            "consensus.key: File exists",
        ),
        (
            format!("{create} public/bank-1 public/bank-2"),
            "replica_count is 3",
        ),
        (
            format!("{create} public/replica-2 public/bank-1 public/bank-2"),
            "appears twice",
        ),
        (
            format!("{create} public/replica-3 public/bank-1"),
            "bank_id 2, which is not a member",
        ),
        (format!("{create} inflated.csv"), "cannot read inflated.csv"),
    ] {
        run_command(root, &arguments).expect_failure(expected_message);
    }
    assert_eq!(run_command(root, &init).expect_success()["index"], 0);
}

#[test]
fn refuse_genesis_file_that_alters_the_entry_of_the_member() {
    let directory = tempfile::TempDir::new().unwrap();
    let root = directory.path();
    let (options, _ports) = assemble_unstarted_genesis(root);
    let read_json = |name: &str| -> Value {
        serde_json::from_slice(&fs::read(root.join(name)).unwrap()).unwrap()
    };
    let mut descriptor = read_json("bank-2/descriptor.json");
    descriptor["content"]["bank"]["settlement_accounts"] = json!({ "EUR": 2 });
    fs::write(root.join("bank-2/descriptor.json"), descriptor.to_string()).unwrap();
    run_command(root, "keys replica assembler").expect_success();
    let other_key = &read_json("assembler/descriptor.json")["content"]["replica"]["tls_key"];
    let addresses = options.rsplit(' ').next().unwrap();
    let build_command = |member: &str, options: &str| match member.starts_with("bank") {
        true => format!("bank init {member} {options}"),
        false => format!("replica init {member} {options} --accounts-file public/accounts.csv"),
    };

    let build_options = |genesis_name: &str| {
        let summary = run_command(root, &format!("genesis show {genesis_name}")).expect_success();
        format!(
            "--genesis {genesis_name} --fingerprint {} --addresses {addresses}",
            summary["fingerprint"].as_str().unwrap()
        )
    };
    // `member` may be followed by options.
    let assert_refused = |member: &str, genesis_name: &str, field: &str| {
        let directory = root.join(member.split(' ').next().unwrap());
        let expected_entries = list_entries(&directory);
        run_command(root, &build_command(member, &build_options(genesis_name)))
            .expect_failure(field);
        assert_eq!(list_entries(&directory), expected_entries);
    };

    // The state root covers the operator keys and the settlement accounts, so this file is assembled
    // from altered descriptors.
    let mut descriptor = read_json("public/bank-1");
    descriptor["content"]["bank"]["settlement_accounts"] = json!({ "EUR": 3 });
    fs::write(root.join("public/bank-1"), descriptor.to_string()).unwrap();
    let mut descriptor = read_json("public/replica-0");
    descriptor["content"]["replica"]["operator_key"] = other_key.clone();
    fs::write(root.join("public/replica-0"), descriptor.to_string()).unwrap();
    let create = format!(
        "genesis create --accounts-file accounts.csv --output swapped.json {}",
        MEMBERS.join(" ")
    );
    run_command(&root.join("public"), &create).expect_success();
    assert_refused("replica-0", "public/swapped.json", "operator_key");
    assert_refused("bank-1", "public/swapped.json", "settlement_accounts");
    fs::rename(
        root.join("replica-0/operator.key"),
        root.join("offline.key"),
    )
    .unwrap();
    assert_refused("replica-0", "public/swapped.json", "operator_key");

    let (bic, accounts) = (json!("OTHRDEFFXXX"), json!({ "EUR": 1 }));
    for (member, entry, field, value) in [
        ("bank-2 --bank-id 2", "/banks/1", "public_key", other_key),
        ("bank-2 --bank-id 9", "/banks/1", "public_key", other_key),
        ("replica-0", "/banks/0", "settlement_accounts", &json!({})),
        ("replica-0", "/replicas/0", "tls_key", other_key),
        ("replica-0", "/banks/1", "settlement_accounts", &accounts),
        ("bank-2", "/banks/1", "public_key", other_key),
        ("bank-2", "/banks/1", "bank_id", &json!(3)),
        ("bank-2", "/banks/1", "bic", &bic),
        ("bank-2", "/banks/1", "settlement_accounts", &accounts),
    ] {
        let mut genesis = read_json("public/genesis.json");
        genesis.pointer_mut(entry).unwrap()[field] = value.clone();
        fs::write(root.join("public/altered.json"), genesis.to_string()).unwrap();
        assert_refused(member, "public/altered.json", field);
    }
    run_command(root, &format!("bank init bank-2 --bank-id 1 {options}")).expect_failure("bank_id");
    run_command(root, "keys bank bank-next --bank-id 2").expect_success();
    for member in [
        "replica-0",
        "bank-1",
        "bank-2",
        "bank-next --bank-id 2 --rotated-key",
    ] {
        run_command(root, &build_command(member, &options)).expect_success();
    }
}

#[test]
fn follow_a_moved_replica_without_restarting_the_others() {
    let mut cluster = TestCluster::build_cluster(join_members);
    cluster.restart_replicas(0..4);
    let [old_port, new_port] = [3, 9].map(|offset| format!(":{}", cluster.base_port + offset));
    for index in 0..4 {
        let path = cluster.directory.get_replica_config_path(index);
        let text = fs::read_to_string(&path).unwrap();
        fs::write(&path, text.replace(&old_port, &new_port)).unwrap();
    }
    cluster.stop_replica(3);
    cluster.restart_replicas([3]);
    cluster
        .run_command("replica can-stop --config replica-0/replica.toml --wait 50")
        .expect_success();
}

#[test]
fn raise_an_alarm_while_the_configuration_is_invalid() {
    let cluster = TestCluster::start_cluster("");
    let path = cluster.directory.get_replica_config_path(0);
    let valid_text = fs::read_to_string(&path).unwrap();
    for (text, is_invalid) in [
        (format!("unknown_key = 1\n{valid_text}"), true),
        (valid_text, false),
    ] {
        fs::write(&path, text).unwrap();
        wait_until("the alarm follows the file", || {
            cluster
                .fetch_monitoring_path(1, "/cluster.json")
                .contains("config_invalid")
                == is_invalid
        });
    }
}

#[test]
fn query_a_peer_at_its_new_address_for_the_status_page() {
    let cluster = TestCluster::start_cluster("");
    let path = cluster.directory.get_replica_config_path(0);
    let text = fs::read_to_string(&path).unwrap();
    // Replica 5 cannot prove the key of replica 6.
    let [old_port, new_port] = [6, 5].map(|index| format!(":{}\"", cluster.base_port + index));
    for (text, expected_count) in [(text.replace(&old_port, &new_port), 1), (text, 0)] {
        fs::write(&path, text).unwrap();
        wait_until("the page's source follows the file", || {
            let response = cluster.fetch_monitoring_path(0, "/cluster.json");
            response.matches("\"error\":").count() == expected_count
        });
    }
}

#[test]
fn write_equal_networks_from_one_seed_and_audit_the_records_after_their_image() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path();
    let init_network = |name: &str, seed: &str| {
        let options = "--replicas 4 --banks 3 --accounts 50 --history-size 100kB --retention 200kB \
             --parameter image_record_count=9000 --records-until-image 1000 \
             --replica-setting wal.segment_size=65536";
        run_command(
            root,
            &format!("cluster init {name} --network-seed {seed} {options}"),
        )
        .expect_success();
        ["genesis.json", "accounts.csv", "bank-2/bank.key"]
            .map(|file| fs::read(root.join(name).join(file)).unwrap())
    };
    let files = init_network("first", "a");
    assert!(files == init_network("second", "a"));
    let other_files = init_network("third", "b");
    assert!(
        files
            .iter()
            .zip(&other_files)
            .all(|(file, other)| file != other)
    );

    let report = run_command(root, "audit --config first/replica-0/replica.toml").expect_success();
    let [image_index, record_count] =
        ["first_replayed_index", "record_count"].map(|name| report[name].as_u64().unwrap());
    assert!(
        image_index > 0 && (8000..9000).contains(&(record_count - image_index)),
        "{report}"
    );
}

#[test]
fn refuse_more_accounts_than_an_image_of_tiny_segments_can_list() {
    let directory = tempfile::tempdir().unwrap();
    let init = "cluster init network --replicas 4 --banks 1 --accounts 530000 --parameter segment_record_count=16";
    run_command(directory.path(), init)
        .expect_failure("too small for a base image of 530000 accounts");
}
