//! What a running replica tells systemd and its operator, and how it follows changes of a bank's keys.

use std::os::unix::net::UnixDatagram;
use std::process::Command as ProcessCommand;

use heronfield_client::{BankConfig, Client, WriteId};
use heronfield_protocol::{Command, NewKey, ResultCode, SigningKey};
use heronfield_setup::cluster::Signal;

use crate::support::{BackgroundCommand, PROGRAM, TIMEOUT, TestCluster, wait_until};

#[test]
fn notify_systemd_of_readiness_and_stop() {
    let mut cluster = TestCluster::init_cluster("");
    let socket_path = cluster.directory.get_root().join("notify");
    let socket = UnixDatagram::bind(&socket_path).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    let receive_until = |expected_message: &str| {
        let (mut messages, mut buffer) = (String::new(), [0; 256]);
        while !messages.contains(expected_message) {
            let size = socket.recv(&mut buffer).unwrap();
            messages.push_str(str::from_utf8(&buffer[..size]).unwrap());
        }
        messages
    };
    let replica = BackgroundCommand::start_command(
        ProcessCommand::new(PROGRAM)
            .args(["replica", "run", "--config"])
            .arg(cluster.directory.get_replica_config_path(0))
            .env("NOTIFY_SOCKET", &socket_path),
    );
    assert!(!receive_until("STATUS=handshake").contains("READY=1"));
    cluster.start_replicas(1..7);
    assert!(receive_until("READY=1").contains("STATUS=ready"));
    replica.send_signal(Signal::TERM);
    receive_until("STOPPING=1");
    assert_eq!(replica.wait_for_exit().exit_code, Some(0));
}

#[test]
fn report_no_readiness_while_cut_off_from_quorum() {
    let mut cluster = TestCluster::start_cluster("");
    // A paused peer keeps its connections open and sends nothing, as behind a partition.
    (4..7).for_each(|index| cluster.processes.send_signal(index, Signal::STOP).unwrap());
    wait_until("replica 0 is not ready", || {
        let response = cluster.fetch_monitoring_path(0, "/readyz");
        response.contains(" 503 ") && response.ends_with("no_quorum\n")
    });
    let metrics = cluster.fetch_monitoring_path(0, "/metrics");
    assert!(metrics.contains("\nheronfield_ready 0"), "{metrics}");
    cluster
        .run_command("replica can-stop --config replica-1/replica.toml")
        .expect_failure("replica 0: no quorum");

    cluster.processes.send_signal(4, Signal::CONT).unwrap();
    wait_until("replica 0 is ready", || {
        cluster
            .fetch_monitoring_path(0, "/readyz")
            .contains(" 200 ")
    });
    assert_eq!(cluster.read_balance(1), "1000000000.00");
}

#[test]
fn connect_added_key_and_disconnect_retired_key() {
    let mut cluster = TestCluster::start_cluster("");
    let runtime = tokio::runtime::Builder::new_current_thread()
        .build()
        .unwrap();
    let execute_command = |client: &Client, command| {
        let outcome = runtime
            .block_on(client.execute_operation(WriteId::generate_unique().build_write(command)));
        assert_eq!(outcome.unwrap().result, ResultCode::Ok);
    };
    let old_config = BankConfig::load_file(cluster.directory.get_bank_config_path(1)).unwrap();
    let new_config = BankConfig {
        key_file: old_config.key_file.with_file_name("new.key"),
        ..old_config.clone()
    };
    let new_key = SigningKey::generate_random();
    new_key.write_file(&new_config.key_file).unwrap();
    let [old_client, new_client] =
        [&old_config, &new_config].map(|config| Client::connect_bank(config).unwrap());

    let cluster_id = old_client.get_genesis().compute_cluster_id();
    let addition = NewKey::sign_proof(cluster_id, old_config.bank_id, &new_key);
    execute_command(&old_client, Command::AddKey(addition.into()));
    let get_connected_counts = || [&old_client, &new_client].map(Client::get_connected_count);
    wait_until("both keys are connected", || {
        get_connected_counts() == [7, 7]
    });
    let public_key = SigningKey::read_file(&old_config.key_file)
        .unwrap()
        .get_public_key();
    execute_command(
        &new_client,
        Command::RetireKey {
            public_key,
            overlap_us: 0,
        },
    );
    wait_until("only the new key is connected", || {
        get_connected_counts() == [0, 7]
    });

    // A restarted replica begins with the genesis keys and must replace them from its state.
    cluster.wait_for_new_checkpoint();
    cluster.kill_replicas([3]);
    cluster.restart_replicas([3]);
    wait_until("only the new key has reconnected", || {
        get_connected_counts() == [0, 7]
    });
}
