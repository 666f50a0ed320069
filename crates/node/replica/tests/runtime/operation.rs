use std::io::{Read, Write};
use std::net::TcpStream;

use heronfield_admin::format_segment_name;
use heronfield_protocol::ReplicaIndex;
use heronfield_replica::{Environment, PeerArchive, Replica, ReplicaConfig};

use crate::support::{SingleReplica, TIMEOUT, build_bank_key, build_tls_key};

pub fn fetch_path(single: &SingleReplica, method: &str, path: &str) -> String {
    let mut stream = TcpStream::connect(single.replica.get_monitoring_address().unwrap()).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    write!(
        stream,
        "{method} {path} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n"
    )
    .unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    response
}

#[test]
fn report_liveness_and_traffic_but_no_readiness_while_recovering() {
    let single = SingleReplica::start_replica();
    let connection = single.connect_bank(1, 10);
    connection.submit_request(&single.sign_request(1, 10, &build_bank_key(1)));
    for (method, path, expected_texts) in [
        ("GET", "/livez", &["HTTP/1.1 200"][..]),
        ("GET", "/readyz", &["HTTP/1.1 503"]),
        (
            "GET",
            "/",
            &["HTTP/1.1 200", "content-security-policy", "page.js"],
        ),
        ("POST", "/", &["HTTP/1.1 405"]),
        (
            "GET",
            "/cluster.json",
            &[r#""local_index":3,"quorum_size":3"#],
        ),
        (
            "GET",
            "/metrics",
            &[
                "\nheronfield_ready 0",
                "\nheronfield_bank_connections 1\n",
                "\nheronfield_refused_requests_total{reason=\"not_ready\"} 1\n",
                "\nheronfield_disk_free_bytes ",
            ],
        ),
    ] {
        let response = fetch_path(&single, method, path);
        for expected_text in expected_texts {
            assert!(
                response.contains(expected_text),
                "path={path}, expected_text={expected_text}: {response}"
            );
        }
    }
}

#[test]
fn name_the_cause_of_a_refused_start() {
    let single = SingleReplica::start_replica();
    let config = single.config.clone();
    for (config, expected_text) in [
        (config.clone(), "in use by another process"),
        (
            ReplicaConfig {
                index: ReplicaIndex(1),
                ..config.clone()
            },
            "consensus.key does not hold the key",
        ),
        (
            ReplicaConfig {
                index: ReplicaIndex(4),
                ..config.clone()
            },
            "index=4 must be below replica_count=4",
        ),
        (
            ReplicaConfig {
                replicas: Vec::new(),
                ..config.clone()
            },
            "lists 0 replicas",
        ),
        (
            ReplicaConfig {
                data_directory: config.data_directory.with_file_name("other"),
                listen_address: single.replica.get_listen_address().to_string(),
                ..config
            },
            "cannot listen on address=127.0.0.1:",
        ),
    ] {
        let message = Replica::start_threads(&config, Environment::default())
            .err()
            .unwrap()
            .to_string();
        assert!(
            message.contains(expected_text),
            "expected_text={expected_text}, message={message}"
        );
    }
}

#[test]
fn release_directory_and_port_on_stop() {
    let single = SingleReplica::start_replica();
    let _connection = single.connect_bank(1, 10);
    let listen_address = single.replica.get_listen_address().to_string();
    single.replica.hand_over().unwrap();
    drop(single.replica);
    Replica::start_threads(
        &ReplicaConfig {
            listen_address,
            ..single.config
        },
        Environment::default(),
    )
    .unwrap();
}

#[test]
fn serve_archived_segments_of_several_chunks() {
    let single = SingleReplica::start_replica();
    let (address, key) = (single.replica.get_listen_address(), build_tls_key(0));
    let archive = PeerArchive::connect_peer(
        &single.genesis.build_committee(),
        single.config.index,
        address.to_string().as_str(),
        &key,
    );
    let archive = archive.unwrap();
    let read_segment =
        |number| Vec::from_iter(archive.read_chunks(number).flat_map(Result::unwrap));
    // The second size is a multiple of the chunk size.
    for (number, size) in [(0, (5 << 20) + 1), (1, 4 << 20)] {
        let contents = Vec::from_iter((0..size).map(|offset| (offset % 251) as u8));
        let directory = single.config.data_directory.join("archive");
        std::fs::write(directory.join(format_segment_name(number)), &contents).unwrap();
        assert!(read_segment(number) == contents, "size={size}");
    }
    assert!(read_segment(2).is_empty() && archive.read_page_hashes(2).unwrap().is_empty());
}

#[test]
fn report_liveness_while_clients_read_no_response() {
    let single = SingleReplica::start_replica();
    let requests = "GET /page.js HTTP/1.1\r\nHost: localhost\r\n\r\n".repeat(1500);
    let _streams = [(); 64].map(|()| {
        let mut stream =
            TcpStream::connect(single.replica.get_monitoring_address().unwrap()).unwrap();
        // The server may close the connection before it has read them all.
        let _ = stream.write_all(requests.as_bytes());
        stream
    });
    assert!(fetch_path(&single, "GET", "/livez").starts_with("HTTP/1.1 200"));
}
