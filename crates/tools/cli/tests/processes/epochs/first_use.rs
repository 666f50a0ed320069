//! No repeated set-up gives a key an intact voting record twice.

use heronfield_setup::cluster::ReplicaProcesses;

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

#[test]
fn give_only_the_first_of_two_copies_of_a_new_key_an_intact_record() {
    let mut network = start_small_network();
    let variables = format!("NEW=new INDEX=3 ADDRESS={}", network.format_address(53));
    let script = r#"heronfield keys replica "$NEW"
        heronfield governance propose replace.json replace-replica --index 3 --descriptor "$NEW/descriptor.json" --address "$ADDRESS"
        enact_proposal replace"#;
    let result = network.run_script(script, "0 1 2", &variables);
    assert_eq!(result.exit_code, Some(0), "{result:#?}");
    network.wait_for_epoch(1, 0..3);
    let cluster = &network.cluster;
    let genesis = Genesis::read_file(&cluster.directory.get_genesis_path()).unwrap();
    let join = format!(
        "join --genesis genesis.json --fingerprint {} --addresses {}",
        genesis.compute_cluster_id(),
        cluster.fetch_addresses()
    );
    assert!(set_up_copy(cluster, "new", "first", &join));
    network.cluster.kill_replicas(0..3);
    network.cluster.restart_replicas(0..3);
    assert!(!set_up_copy(&network.cluster, "new", "second", &join));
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
