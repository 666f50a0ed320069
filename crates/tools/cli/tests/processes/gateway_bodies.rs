//! Chunked, concurrent and oversized request bodies.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::process::Command;
use std::time::Duration;

use heronfield_client::WriteId;
use serde_json::json;

use crate::support::{BackgroundCommand, PROGRAM, TIMEOUT, TestCluster};

pub const CHUNKED: &str = "Transfer-Encoding: chunked";

/// A gateway of bank 1, to which the test writes HTTP/1.1 itself.
pub struct RawGateway {
    pub command: BackgroundCommand,
    pub port: u16,
    pub token: String,
}

impl RawGateway {
    pub fn start_gateway(cluster: &TestCluster) -> Self {
        Self::start_with_file_limit(cluster, "$(ulimit -Hn)")
    }

    /// `file_limit` is a word for the shell.
    pub fn start_with_file_limit(cluster: &TestCluster, file_limit: &str) -> Self {
        let port = cluster.base_port + 14;
        let script = format!(
            r#"ulimit -n {file_limit} && exec "$0" gateway --json --config bank-1/bank.toml --listen 127.0.0.1:{port}"#
        );
        let mut command = BackgroundCommand::start_command(
            Command::new("sh")
                .args(["-c", &script, PROGRAM])
                .current_dir(cluster.directory.get_root()),
        );
        command.wait_for_message("token_file");
        let token = cluster.read_file("bank-1/gateway.token").trim().to_owned();
        Self {
            command,
            port,
            token,
        }
    }

    /// Sends the headers of a transfer, with `framing_header` among them.
    pub fn start_request(&self, framing_header: &str) -> TcpStream {
        let mut stream = TcpStream::connect((Ipv4Addr::LOCALHOST, self.port)).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        stream.set_write_timeout(Some(TIMEOUT)).unwrap();
        let headers = format!(
            "POST /v1/transfers HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {}\r\n\
            Content-Type: application/json\r\n{framing_header}\r\n\r\n",
            self.token
        );
        stream.write_all(headers.as_bytes()).unwrap();
        stream
    }

    /// Starts `request_count` chunked transfers of 1.00, each with `padding_size` leading spaces,
    /// completes none before all are started, and returns their status codes.
    pub fn post_chunked_transfers(&self, request_count: usize, padding_size: usize) -> Vec<u16> {
        let mut streams = Vec::from_iter((0..request_count).map(|_| self.start_request(CHUNKED)));
        for chunk in " ".repeat(padding_size).as_bytes().chunks(1 << 20) {
            streams
                .iter_mut()
                .for_each(|stream| write_chunk(stream, chunk));
        }
        for stream in &mut streams {
            let id = WriteId::generate_unique().id;
            let body = json!({ "id": id, "debit_account": "1", "credit_account": "2", "amount": "1.00", "currency": "EUR" });
            write_chunk(stream, body.to_string().as_bytes());
            write_chunk(stream, &[]);
        }
        streams.into_iter().map(read_status_code).collect()
    }
}

pub fn write_chunk(stream: &mut TcpStream, data: &[u8]) {
    let header = format!("{:x}\r\n", data.len());
    stream
        .write_all(&[header.as_bytes(), data, b"\r\n"].concat())
        .unwrap();
}

fn read_status_code(mut stream: TcpStream) -> u16 {
    let mut start = *b"HTTP/1.1 000";
    stream.read_exact(&mut start).unwrap();
    str::from_utf8(&start[9..]).unwrap().parse().unwrap()
}

#[test]
fn accept_concurrent_chunked_bodies() {
    let cluster = TestCluster::start_cluster("");
    let gateway = RawGateway::start_gateway(&cluster);
    assert_eq!(gateway.post_chunked_transfers(300, 1), [200; 300]);
    assert_eq!(gateway.post_chunked_transfers(100, 2_500_000), [200; 100]);
    assert_eq!(cluster.read_balance(2), "1000000400.00");
}

#[test]
fn refuse_write_with_terms_outside_body() {
    let cluster = TestCluster::start_cluster("");
    let gateway = RawGateway::start_gateway(&cluster);
    let id = WriteId::generate_unique().id;
    let body = json!({ "id": id, "debit_account": "1", "credit_account": "2", "amount": "1.00", "currency": "EUR" });
    let agent = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build());
    let result = agent
        .post(format!(
            "http://127.0.0.1:{}/v1/transfers?dry_run=true",
            gateway.port
        ))
        .header("Authorization", format!("Bearer {}", gateway.token))
        .content_type("application/json")
        .send(body.to_string());
    assert!(
        matches!(result, Err(ureq::Error::StatusCode(422))),
        "{result:?}"
    );
    assert_eq!(cluster.read_balance(2), "1000000000.00");
}

/// The refusal is not read before the whole body is sent, as with most HTTP clients.
#[test]
fn deliver_the_refusal_of_a_body_whose_sender_pauses() {
    let cluster = TestCluster::init_cluster("");
    let gateway = RawGateway::start_gateway(&cluster);
    let mut stream = gateway.start_request(&format!("Content-Length: {}", 40 << 20));
    // The gateway has begun to discard the body when its refusal arrives.
    stream.peek(&mut [0]).unwrap();
    std::thread::sleep(Duration::from_millis(1500));
    stream.write_all(&vec![b' '; 40 << 20]).unwrap();
    assert_eq!(read_status_code(stream), 413);
}

#[test]
fn answer_bodies_beyond_limits_and_release_their_memory() {
    let cluster = TestCluster::start_cluster("");
    let gateway = RawGateway::start_gateway(&cluster);
    assert_eq!(gateway.post_chunked_transfers(1, 40 << 20), [413]);
    let mut stream = gateway.start_request(&format!("Content-Length: {}", 40 << 20));
    stream.write_all(&vec![b' '; 40 << 20]).unwrap();
    assert_eq!(read_status_code(stream), 413);

    let mut codes = gateway.post_chunked_transfers(100, 8_000_000);
    codes.sort_unstable();
    codes.dedup();
    assert_eq!(codes, [200, 503]);
    assert_eq!(gateway.post_chunked_transfers(33, 8_000_000), [200; 33]);
}
