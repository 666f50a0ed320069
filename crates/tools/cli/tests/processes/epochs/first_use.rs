//! No repeated set-up gives a key an intact voting record twice.

use heronfield_setup::cluster::{ReplicaProcesses, Signal};

use super::*;

/// Runs `replica SUBCOMMAND` on the new `directory`, with copies of the keys and other files in `source`. Returns `is_record_intact`.
fn set_up_copy(cluster: &TestCluster, source: &str, directory: &str, subcommand: &str) -> bool {
    let root = cluster.directory.get_root();
    fs::create_dir(root.join(directory)).unwrap();
    for entry in fs::read_dir(root.join(source)).unwrap().map(Result::unwrap) {
        if entry.path().is_file()
            && entry.file_name() != "replica.toml"
            && entry.file_name() != "operator.toml"
        {
            fs::copy(entry.path(), root.join(directory).join(entry.file_name())).unwrap();
        }
    }
    let command = format!("replica {subcommand} {directory}");
    cluster.run_command(&command).expect_success()["is_record_intact"] == true
}

/// Returns four replicas that have replaced replica 3 by the keys in `new`.
fn admit_new_key() -> Network {
    let mut network = start_small_network();
    let variables = format!("NEW=new INDEX=3 ADDRESS={}", network.format_address(53));
    let script = r#"heronfield keys replica "$NEW"
        heronfield governance propose replace.json replace-replica --index 3 --descriptor "$NEW/descriptor.json" --address "$ADDRESS"
        enact_proposal replace"#;
    let result = network.run_script(script, "0 1 2", &variables);
    assert_eq!(result.exit_code, Some(0), "{result:#?}");
    network.wait_for_epoch(1, 0..3);
    network
}

#[test]
fn give_only_the_first_of_two_copies_of_a_new_key_an_intact_record() {
    let mut network = admit_new_key();
    let cluster = &network.cluster;
    let join = format!("join {}", format_join_options(cluster));
    assert!(set_up_copy(cluster, "new", "first", &join));
    network.cluster.kill_replicas(0..3);
    network.cluster.restart_replicas(0..3);
    assert!(!set_up_copy(&network.cluster, "new", "second", &join));
}

#[test]
fn refuse_a_change_until_the_rotated_key_has_voted() {
    let mut network = start_small_network();
    let variables = format!(
        "NEW=keys OLD=replica-3 INDEX=3 ADDRESS={}",
        network.format_address(3)
    );
    network.enact_section("Rotate keys", "0 1 2", &variables);
    network.cluster.kill_replicas([3]);
    network.wait_for_epoch(1, 0..3);
    let propose = format!(
        "governance propose admit.json admit-observer --index 100 --descriptor standby/descriptor.json --address {}",
        network.format_address(57)
    );
    for command in ["keys replica standby", &propose] {
        network.cluster.run_command(command).expect_success();
    }
    let approve = "governance approve admit.json --config replica-0/operator.toml --output";
    let result = network.cluster.run_command(&format!("{approve} refused"));
    result.expect_failure("replica 3 has a new consensus key and is not known to have voted");
    let result = network
        .cluster
        .run_command(&format!("{approve} forced --max-stopped 1"));
    result.expect_success();
    // Offline approvals ask nobody, so only the submitter checks.
    for index in 0..3 {
        let approve = format!(
            "governance approve admit.json --offline --config replica-{index}/operator.toml --output offline-{index}"
        );
        network.cluster.run_command(&approve).expect_success();
    }
    let submit = "governance submit admit.json offline-0 offline-1 offline-2 --config replica-0/operator.toml";
    let result = network.cluster.run_command(submit);
    result.expect_failure("replica 3 has a new consensus key and is not known to have voted");

    // Once it has voted, the others attest that while it is down.
    network.cluster.restart_replicas([3]);
    network.cluster.wait_for_new_checkpoint();
    network.cluster.kill_replicas([3]);
    let result = network.run_script("enact_proposal admit", "0 1 2", "");
    assert_eq!(result.exit_code, Some(0), "{result:#?}");
    network.wait_for_epoch(2, 0..3);
    network.cluster.kill_replicas([2]);
    network.cluster.start_replicas([3]);
    network.wait_for_epoch(2, [0, 1, 3]);
    let transfer = "transfer --config bank-1/bank.toml --from 1 --to 2 --amount 1";
    network.cluster.run_command(transfer).expect_success();
}

#[test]
fn give_a_founder_an_intact_record_only_once() {
    let mut options = String::new();
    let mut cluster = TestCluster::build_cluster(|directory, base_port| {
        options = crate::setup::assemble_genesis(directory.get_root(), base_port);
    });
    let init = format!("init {options} --accounts-file public/accounts.csv");
    let root = cluster.directory.get_root().to_owned();
    for index in 0..4 {
        let [directory, backup] = ["replica", "backup"].map(|name| format!("{name}-{index}"));
        fs::rename(root.join(&directory), root.join(&backup)).unwrap();
        assert!(set_up_copy(&cluster, &backup, &directory, &init));
    }
    assert!(!set_up_copy(&cluster, "replica-0", "later-copy", &init));
    fs::remove_file(root.join("backup-1/consensus.uses")).unwrap();
    assert!(!set_up_copy(&cluster, "backup-1", "keys-only", &init));

    cluster.processes = ReplicaProcesses::new(cluster.directory.clone(), PROGRAM);
    cluster.restart_replicas(0..4);
    cluster.wait_for_new_checkpoint();
    assert!(!set_up_copy(&cluster, "backup-2", "earlier-copy", &init));
}

#[test]
fn give_no_intact_record_to_a_founder_that_has_run_without_init() {
    let mut options = String::new();
    let mut cluster = TestCluster::build_cluster(|directory, base_port| {
        options = crate::setup::assemble_genesis(directory.get_root(), base_port);
    });
    let init = format!("init {options} --accounts-file public/accounts.csv");
    let root = cluster.directory.get_root().to_owned();
    let marker_path = root.join("replica-0/consensus.uses");
    let unused_marker = fs::read(&marker_path).unwrap();
    let result = cluster.run_command(&format!("replica join replica-0 {options}"));
    assert_eq!(result.expect_success()["is_record_intact"], false);
    assert!(!set_up_copy(&cluster, "replica-0", "after-join", &init));

    // Release 0.4's `replica init` and a hand-written configuration leave the marker as it is.
    fs::write(&marker_path, unused_marker).unwrap();
    assert!(set_up_copy(&cluster, "replica-0", "before-run", &init));
    cluster.processes = ReplicaProcesses::new(cluster.directory.clone(), PROGRAM);
    cluster.start_replicas([0]);
    wait_until("the marker is deleted", || !marker_path.exists());
    cluster.kill_replicas([0]);
    assert!(!set_up_copy(&cluster, "replica-0", "after-run", &init));
}

fn format_join_options(cluster: &TestCluster) -> String {
    let genesis = Genesis::read_file(&cluster.directory.get_genesis_path()).unwrap();
    format!(
        "--genesis genesis.json --fingerprint {} --addresses {}",
        genesis.compute_cluster_id(),
        cluster.fetch_addresses()
    )
}

#[test]
fn repeat_a_join_that_was_killed_during_its_claim() {
    let mut network = admit_new_key();
    let join = format!("replica join new {}", format_join_options(&network.cluster));
    let root = network.cluster.directory.get_root().to_owned();
    network.cluster.kill_replicas(1..3);
    let command = BackgroundCommand::start_program(&root, &join);
    wait_until("the claim has begun", || root.join("new/data/wal").exists());
    command.send_signal(Signal::KILL);
    assert_eq!(command.wait_for_exit().exit_code, None);
    network.cluster.restart_replicas(1..3);
    let result = network.cluster.run_command(&join).expect_success();
    assert_eq!(result["is_record_intact"], true);
}

/// The known issue: a founder's repeated `replica init` gives a lost record even if its key has never run.
#[test]
#[should_panic(expected = "the repeated init has given a lost record")]
fn keep_the_record_of_a_founder_that_repeats_init_before_its_first_start() {
    let mut options = String::new();
    let cluster = TestCluster::build_cluster(|directory, base_port| {
        options = crate::setup::assemble_genesis(directory.get_root(), base_port);
    });
    let init = format!("init {options} --accounts-file public/accounts.csv");
    assert!(set_up_copy(&cluster, "replica-0", "first", &init));
    assert!(
        set_up_copy(&cluster, "first", "second", &init),
        "the repeated init has given a lost record"
    );
}
