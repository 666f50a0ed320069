//! Queries and transfers through host names with several addresses, and over long distances.

use std::fs;
use std::net::{TcpListener, TcpStream};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use heronfield_protocol::status::Phase;
use serde_json::Value;

use crate::support::{BackgroundCommand, PROGRAM, TestCluster, wait_until};

const CAN_STOP: &str = "replica can-stop --config replica-0/replica.toml --spare 1 --wait 20";

/// Waits until the data of replica 0's status page has seven ready replicas and one leader.
#[track_caller]
fn wait_for_healthy_page(cluster: &TestCluster) {
    wait_until("the page shows every replica as ready", || {
        let response = cluster.fetch_monitoring_path(0, "/cluster.json");
        let view: Value = serde_json::from_str(response.lines().last().unwrap()).unwrap();
        let rows = view["replicas"].as_array().unwrap();
        ["is_ready", "is_leader"].map(|field| rows.iter().filter(|row| row[field] == true).count())
            == [7, 1]
    });
}

/// Returns sockets that make the kernel drop further connection requests, as a firewall does.
fn fill_backlog(listener: TcpListener) -> (TcpListener, TcpStream) {
    // SAFETY: the call takes no pointer, and `listener` keeps the descriptor open.
    assert_eq!(unsafe { libc::listen(listener.as_raw_fd(), 0) }, 0);
    let stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    (listener, stream)
}

/// Returns the path of the library that it builds in `output_directory`.
fn compile_resolver(output_directory: &Path) -> PathBuf {
    let source = include_str!("support/resolver.c");
    fs::write(output_directory.join("resolver.c"), source).unwrap();
    let status = Command::new("cc")
        .args("-shared -fPIC -o resolver.so resolver.c -ldl".split(' '))
        .current_dir(output_directory)
        .status();
    assert!(status.unwrap().success());
    output_directory.join("resolver.so")
}

/// The name's first address refuses connections, the next eight drop them, and one never answers.
#[test]
#[cfg(target_os = "linux")]
fn reach_replicas_at_last_address_of_their_name() {
    let cluster = TestCluster::init_cluster("--hosts 127.128.0.1");
    let root = cluster.directory.get_root();
    let resolver_path = compile_resolver(root);
    let mut addresses = String::from("::1");
    let (mut full_listeners, mut silent_listeners) = (Vec::new(), Vec::new());
    for number in 1..=9 {
        let host = format!("127.0.0.{number}");
        addresses += &format!(" {host}");
        let listeners =
            (0..7).map(|index| TcpListener::bind((&*host, cluster.base_port + index)).unwrap());
        match number {
            9 => silent_listeners.extend(listeners),
            _ => full_listeners.extend(listeners.map(fill_backlog)),
        }
    }
    addresses += " 127.128.0.1";
    for name in ["replica-0/replica.toml", "bank-1/bank.toml"] {
        let text = cluster
            .read_file(name)
            .replace("\naddress = \"127.128.0.1:", "\naddress = \"replica.test:");
        assert_eq!(text.matches("replica.test").count(), 7);
        fs::write(root.join(name), text).unwrap();
    }
    let start_program = |arguments: &str| {
        let mut command = Command::new(PROGRAM);
        command.env("LD_PRELOAD", &resolver_path);
        command.env("REPLICA_TEST_ADDRESSES", &addresses);
        BackgroundCommand::start_command(
            command
                .current_dir(root)
                .arg("--json")
                .args(arguments.split(' ')),
        )
    };
    let _supervisor = start_program("cluster up .");
    for arguments in [
        "status --config bank-1/bank.toml --wait-ready 30",
        CAN_STOP,
        "transfer --config bank-1/bank.toml --from 1 --to 2 --amount 1",
    ] {
        start_program(arguments).wait_for_exit().expect_success();
    }
    wait_for_healthy_page(&cluster);
    for listener in silent_listeners {
        listener.set_nonblocking(true).unwrap();
        listener
            .accept()
            .expect("the resolver lists the working address last");
    }
}

#[test]
fn show_no_leader_that_reaches_no_peer() {
    let mut cluster = TestCluster::init_cluster("");
    cluster.start_replicas([0]);
    cluster.wait_for_status("replica 0 waits for its peers", |report| {
        report.replicas[0]
            .recovery
            .is_some_and(|progress| progress.phase == Phase::Handshake)
    });
    for (path, expected) in [
        ("/cluster.json", "\"is_leader\":false"),
        ("/metrics", "\nheronfield_leader 0"),
    ] {
        let response = cluster.fetch_monitoring_path(0, path);
        assert!(response.contains(expected), "{response}");
    }
}

#[test]
fn show_distant_replicas_as_ready() {
    let cluster = TestCluster::start_cluster("--rtt-ms 200");
    for source in ["--cluster .", "--config bank-1/bank.toml"] {
        let started_at = Instant::now();
        cluster
            .run_command(&format!("status {source} --wait-ready 20"))
            .expect_success();
        let elapsed = started_at.elapsed();
        assert!(
            elapsed >= Duration::from_millis(790),
            "four round trips took {elapsed:?}"
        );
    }
    cluster.run_command(CAN_STOP).expect_success();
    wait_for_healthy_page(&cluster);
}
