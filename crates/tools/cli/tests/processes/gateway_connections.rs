//! The gateway bounds its connections, closes those without progress, and finishes the others after SIGTERM.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::time::{Duration, Instant};

use heronfield_client::WriteId;
use heronfield_client::session::REQUEST_LIFETIME;
use heronfield_formats::time::format_time;
use heronfield_protocol::{Event, Timestamp};
use heronfield_setup::cluster::Signal;
use pollster::block_on;
use serde_json::json;

use crate::gateway::Gateway;
use crate::gateway_bodies::{CHUNKED, RawGateway, write_chunk};
use crate::support::{CSV_HEADER, TIMEOUT, TestCluster, wait_until};

/// The types of HTTP/2 frames.
const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const GOAWAY: u8 = 7;

fn encode_frame(frame_type: u8, flags: u8, stream_id: u16, payload: &[u8]) -> Vec<u8> {
    let [high, low] = u16::try_from(payload.len()).unwrap().to_be_bytes();
    [
        &[0, high, low, frame_type, flags, 0, 0][..],
        &stream_id.to_be_bytes(),
        payload,
    ]
    .concat()
}

/// Returns the HPACK block of a request. `method` is an indexed field.
fn encode_headers(method: u8, path: &str, token: &str) -> Vec<u8> {
    // Indexed `http`, then literals under the indexes of `:path`, `:authority`, `authorization` and `content-type`.
    let mut headers = vec![method, 0x86];
    for (index, value) in [
        (4, path),
        (1, "localhost"),
        (23, &format!("Bearer {token}")),
        (31, "application/json"),
    ] {
        headers.extend(
            [0x40 | index, value.len() as u8]
                .iter()
                .chain(value.as_bytes()),
        );
    }
    headers
}

/// Requests `/openapi.json` over HTTP/2 with a window of 0, and waits for the headers of the response.
fn open_stalled_stream(gateway: &RawGateway, token: &str) -> TcpStream {
    send_http2_request(gateway, &encode_headers(0x82, "/openapi.json", token)).0
}

/// Sends the HPACK block `headers` with a window of 0. Also returns the flags of the response's headers.
fn send_http2_request(gateway: &RawGateway, headers: &[u8]) -> (TcpStream, u8) {
    let mut stream = open_connection(gateway);
    let request = [encode_preface(), encode_frame(HEADERS, 5, 1, headers)];
    stream.write_all(&request.concat()).unwrap();
    let flags = read_response_flags(&mut stream);
    (stream, flags)
}

/// Starts an HTTP/2 connection whose streams have a window of 0.
fn encode_preface() -> Vec<u8> {
    let settings = encode_frame(SETTINGS, 0, 0, &[0, 4, 0, 0, 0, 0]);
    [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", &settings[..]].concat()
}

/// Returns the flags of the next `HEADERS` frame.
fn read_response_flags(stream: &mut TcpStream) -> u8 {
    let mut header = [0; 9];
    while header[3] != HEADERS {
        header = read_frame_header(stream);
    }
    header[4]
}

/// Reads one frame, and returns its header.
fn read_frame_header(stream: &mut TcpStream) -> [u8; 9] {
    let mut header = [0; 9];
    stream.read_exact(&mut header).unwrap();
    let length = u16::from_be_bytes([header[1], header[2]]);
    stream.read_exact(&mut vec![0; length.into()]).unwrap();
    header
}

fn encode_transfer(gateway: &RawGateway, stream_id: u16, amount: &str) -> Vec<u8> {
    let id = WriteId::generate_unique().id;
    let body = json!({ "id": id, "debit_account": "1", "credit_account": "2", "amount": amount, "currency": "EUR" });
    let headers = encode_headers(0x83, "/v1/transfers", &gateway.token);
    [
        encode_frame(HEADERS, 4, stream_id, &headers),
        encode_frame(DATA, 1, stream_id, body.to_string().as_bytes()),
    ]
    .concat()
}

fn pause_gateway(gateway: &RawGateway) {
    gateway.command.send_signal(Signal::STOP);
    let status_path = format!("/proc/{}/status", gateway.command.get_process_id());
    wait_until("the gateway has stopped", || {
        std::fs::read_to_string(&status_path)
            .unwrap()
            .contains("(stopped)")
    });
}

/// The caller sends no cancellation, because one behind a full TCP window does not arrive in time either.
#[test]
fn pay_no_request_that_may_have_waited_for_its_lifetime_and_pay_its_resend() {
    let cluster = TestCluster::start_cluster("");
    let gateway = RawGateway::start_gateway(&cluster);
    let open_stream = || {
        let mut stream = open_connection(&gateway);
        stream.write_all(&encode_preface()).unwrap();
        stream
    };
    let accepted_stream = open_stalled_stream(&gateway, &gateway.token);
    pause_gateway(&gateway);
    let mut streams = [accepted_stream, open_stream(), open_stream()];
    let requests = [(); 3].map(|()| encode_transfer(&gateway, 3, "1.00"));
    for (stream, request) in streams.iter_mut().zip(&requests) {
        stream.write_all(request).unwrap();
    }
    std::thread::sleep(REQUEST_LIFETIME);
    gateway.command.send_signal(Signal::CONT);
    for stream in &mut streams {
        let mut missing_types = vec![HEADERS, GOAWAY];
        while !missing_types.is_empty() {
            let header = read_frame_header(stream);
            missing_types.retain(|&frame_type| frame_type != header[3]);
            assert_eq!(cluster.read_balance(2), "1000000000.00");
        }
    }
    for request in &requests {
        let mut stream = open_stream();
        stream.write_all(request).unwrap();
        read_response_flags(&mut stream);
    }
    assert_eq!(cluster.read_balance(2), "1000000003.00");
}

#[test]
fn name_the_pause_in_the_refusal_of_a_write_on_an_outdated_connection() {
    let cluster = TestCluster::start_cluster("");
    let gateway = RawGateway::start_gateway(&cluster);
    let mut stream = open_connection(&gateway);
    request_account(&gateway, &stream);
    expect_account(&stream);
    pause_gateway(&gateway);
    std::thread::sleep(REQUEST_LIFETIME);
    let id = WriteId::generate_unique().id;
    let body = json!({ "id": id, "debit_account": "1", "credit_account": "2", "amount": "1.00", "currency": "EUR" }).to_string();
    let request = format!(
        "POST /v1/transfers HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {}\r\n\
         Content-Type: application/json\r\nContent-Length: {}\r\n\r\n{body}",
        gateway.token,
        body.len()
    );
    stream.write_all(request.as_bytes()).unwrap();
    gateway.command.send_signal(Signal::CONT);
    let response = std::io::read_to_string(stream).unwrap();
    assert!(
        response.starts_with("HTTP/1.1 503") && response.contains("pause"),
        "response={response}"
    );
    assert_eq!(cluster.read_balance(2), "1000000000.00");
}

#[test]
fn pay_only_the_http2_requests_that_were_not_cancelled_during_a_pause() {
    const CANCEL: [u8; 4] = [0, 0, 0, 8];
    const CONNECTION_COUNT: usize = 20;
    let cluster = TestCluster::start_cluster("");
    let gateway = RawGateway::start_gateway(&cluster);
    // One connection has shown its token, so the gateway reads all of its requests before it starts one.
    let mut streams = vec![open_stalled_stream(&gateway, &gateway.token)];
    pause_gateway(&gateway);
    streams.resize_with(CONNECTION_COUNT, || {
        let mut stream = open_connection(&gateway);
        stream.write_all(&encode_preface()).unwrap();
        stream
    });
    let stream_ids = (1..=100).map(|index| 2 * index + 1);
    for stream in &mut streams {
        let requests = stream_ids
            .clone()
            .map(|id| encode_transfer(&gateway, id, "100.00"));
        let resets = stream_ids
            .clone()
            .map(|id| encode_frame(RST_STREAM, 0, id, &CANCEL));
        let frames = requests
            .chain(resets)
            .chain([encode_transfer(&gateway, 301, "1.00")]);
        stream.write_all(&Vec::from_iter(frames.flatten())).unwrap();
    }
    gateway.command.send_signal(Signal::CONT);
    for stream in &mut streams {
        read_response_flags(stream);
    }
    assert_eq!(cluster.read_balance(2), "1000000020.00");
}

/// The gateway cannot tell the request that a proxy has held back from a retry, which it must execute.
#[test]
#[should_panic(expected = "is_paid")]
fn pay_no_request_that_a_proxy_delivers_after_a_final_404() {
    let cluster = TestCluster::start_cluster("");
    let gateway = Gateway::start_gateway(&cluster, 1, "");
    let id = "7c9e6679-7425-40de-944b-e07fc1f90ae7";
    // The caller has sent the request to the proxy and left a minute ago.
    let created_at = format_time(Timestamp::read_clock().saturating_sub(Duration::from_secs(60)));
    let body = json!({ "id": id, "created_at": created_at.to_string(), "debit_account": "1", "credit_account": "2", "amount": "1.00", "currency": "EUR" });
    assert_eq!(
        gateway
            .get_json(&format!("/v1/transfers/{id}?created_at={created_at}"))
            .0,
        404
    );
    let is_paid = gateway.post_json("/v1/transfers", &body).0 == 200;
    assert!(!is_paid);
}

#[test]
fn pay_no_request_that_a_proxy_delivers_after_its_id_was_resolved() {
    let cluster = TestCluster::start_cluster("");
    let gateway = Gateway::start_gateway(&cluster, 1, "");
    let created_at = format_time(Timestamp::read_clock().saturating_sub(Duration::from_secs(60)));
    for (id, is_delayed, expected_result, expected_status) in [
        (
            "7c9e6679-7425-40de-944b-e07fc1f90ae7",
            true,
            "cancelled",
            409,
        ),
        ("8a562c67-ca16-48ba-b074-65581be6f011", false, "ok", 200),
    ] {
        let body = json!({ "id": id, "created_at": created_at.to_string(), "debit_account": "1", "credit_account": "2", "amount": "1.00", "currency": "EUR" });
        if !is_delayed {
            assert_eq!(gateway.post_json("/v1/transfers", &body).0, 200);
        }
        let path = format!("/v1/transfers/{id}/resolve");
        assert_eq!(gateway.post_json(&path, &json!({})).0, 422);
        let resolve_id =
            || gateway.post_json(&path, &json!({ "created_at": created_at.to_string() }));
        let (status, record) = resolve_id();
        assert_eq!(status, 200, "record={record}");
        assert_eq!(record["write"]["result"], expected_result);
        assert_eq!(gateway.post_json("/v1/transfers", &body).0, expected_status);
        assert_eq!(resolve_id(), (200, record.clone()));
        assert_eq!(
            gateway.get_json(&format!("/v1/transfers/{id}")),
            (200, record)
        );
    }
    let id = WriteId::generate_unique().id;
    let (status, record) = gateway.post_json(&format!("/v1/transfers/{id}/resolve"), &json!({}));
    assert_eq!(
        (status, &record["write"]["result"]),
        (200, &json!("cancelled"))
    );
    let path = format!("/v1/transfers/{id}/resolve");
    assert_eq!(gateway.post_json(&path, &json!({})), (200, record));
    assert_eq!(cluster.read_balance(2), "1000000001.00");
}

/// A cancellation after the look-up would be recorded as the outcome if the id left the index between the two.
/// One that is dated after the write leaves a `Repeat` record at any other time, which shows that it was sent.
#[test]
fn send_no_cancellation_for_an_id_that_the_look_up_has_found() {
    let cluster = TestCluster::start_cluster("");
    let (gateway, client) = (
        Gateway::start_gateway(&cluster, 1, ""),
        cluster.connect_bank(1),
    );
    let WriteId { id, created_at } = WriteId::generate_unique();
    let earlier_time = format_time(created_at.saturating_sub(Duration::from_millis(1)));
    let body = json!({ "id": id, "created_at": earlier_time.to_string(), "debit_account": "1", "credit_account": "2", "amount": "1.00", "currency": "EUR" });
    assert_eq!(gateway.post_json("/v1/transfers", &body).0, 200);
    let count_repeats = |body| {
        let (status, record) = gateway.post_json(&format!("/v1/transfers/{id}/resolve"), &body);
        assert_eq!((status, &record["write"]["result"]), (200, &json!("ok")));
        let end_index = block_on(client.find_range(None, None, None))
            .unwrap()
            .record_count;
        let start_index = record["record_index"].as_u64().unwrap();
        let page = block_on(client.read_writes(start_index..end_index, 100)).unwrap();
        let records = page.entries.iterate_records();
        records
            .filter(|(_, record)| matches!(record.event, Event::Repeat(_)))
            .count()
    };
    assert_eq!(count_repeats(json!({})), 0);
    // With a date there is no look-up first.
    assert_eq!(
        count_repeats(json!({ "created_at": format_time(created_at).to_string() })),
        1
    );
}

#[test]
fn answer_oversized_http2_headers_with_a_problem_document() {
    const END_STREAM: u8 = 1;
    let cluster = TestCluster::init_cluster("");
    let gateway = RawGateway::start_gateway(&cluster);
    // `GET`, `http` and `/`, a literal header of 127 bytes, and references to that.
    let start = [0x82, 0x86, 0x84, 0x40, 1, b'x', 126];
    for reference_count in [110, 300] {
        let headers = [&start[..], &[b'a'; 126], &vec![0x80 | 62; reference_count]].concat();
        let (_, flags) = send_http2_request(&gateway, &headers);
        assert_eq!(flags & END_STREAM, 0, "the response has no body");
    }
}

#[test]
fn close_unused_and_idle_http2_connections_at_the_idle_timeout() {
    const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
    let cluster = TestCluster::init_cluster("");
    let (gateway, opened_at) = (RawGateway::start_gateway(&cluster), Instant::now());
    let streams = [
        open_connection(&gateway),
        open_stalled_stream(&gateway, "wrong"),
    ];
    // The permit for a cluster is not needed during the wait.
    drop(cluster);
    for mut stream in streams {
        stream
            .set_read_timeout(Some(IDLE_TIMEOUT + TIMEOUT - opened_at.elapsed()))
            .unwrap();
        stream.read_to_end(&mut Vec::new()).unwrap();
        let duration = opened_at.elapsed();
        assert!(duration >= IDLE_TIMEOUT, "duration={duration:?}");
    }
}

#[test]
fn finish_slow_request_after_sigterm_and_wait_for_no_idle_connection() {
    let cluster = TestCluster::start_cluster("");
    let gateway = RawGateway::start_gateway(&cluster);
    let mut idle_stream = open_stalled_stream(&gateway, "wrong");
    let mut stream = gateway.start_request(&format!("{CHUNKED}\r\nExpect: 100-continue"));
    stream
        .read_exact(&mut [0; "HTTP/1.1 100 Continue\r\n\r\n".len()])
        .unwrap();
    gateway.command.send_signal(Signal::TERM);
    idle_stream.read_to_end(&mut Vec::new()).unwrap();
    std::thread::sleep(Duration::from_secs(2));
    let id = WriteId::generate_unique().id;
    let body = json!({ "id": id, "debit_account": "1", "credit_account": "2", "amount": "1.00", "currency": "EUR" });
    write_chunk(&mut stream, body.to_string().as_bytes());
    write_chunk(&mut stream, b"");
    let response = std::io::read_to_string(stream).unwrap();
    assert!(response.starts_with("HTTP/1.1 200"), "response={response}");
    assert_eq!(gateway.command.wait_for_exit().exit_code, Some(0));
}

#[test]
fn exit_after_sigterm_despite_pings_beside_unread_response() {
    let cluster = TestCluster::init_cluster("");
    let gateway = RawGateway::start_gateway(&cluster);
    let mut stream = open_stalled_stream(&gateway, &gateway.token);
    gateway.command.send_signal(Signal::TERM);
    wait_until("the connection is closed", || {
        std::thread::sleep(Duration::from_secs(1));
        stream
            .write_all(&encode_frame(PING, 0, 0, &[0; 8]))
            .is_err()
    });
    assert_eq!(gateway.command.wait_for_exit().exit_code, Some(0));
}

#[test]
fn finish_slowly_read_export_after_sigterm() {
    const ROW_COUNT: usize = 40_000;
    let cluster = TestCluster::start_cluster("");
    let (now, reference) = (format_time(Timestamp::read_clock()), "a".repeat(175));
    let rows = (0..ROW_COUNT).map(|index| format!("row-{index},{now},1,2,1,{reference}\n"));
    let text = format!("{CSV_HEADER}{}", String::from_iter(rows));
    cluster.submit_content("rows.csv", &text).expect_success();
    let gateway = RawGateway::start_gateway(&cluster);
    let agent = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build());
    let url = format!(
        "http://127.0.0.1:{}/v1/accounts/1/statement.csv",
        gateway.port
    );
    let request = agent
        .get(url)
        .header("Authorization", format!("Bearer {}", gateway.token));
    let mut reader = request.call().unwrap().into_body().into_reader();
    gateway.command.send_signal(Signal::TERM);
    // 50 kB/s for longer than the idle timeout of a shutdown.
    let mut content = vec![0; 1_000_000];
    for chunk in content.chunks_mut(5000) {
        reader.read_exact(chunk).unwrap();
        std::thread::sleep(Duration::from_millis(100));
    }
    reader.read_to_end(&mut content).unwrap();
    assert_eq!(
        str::from_utf8(&content)
            .unwrap()
            .matches(&reference)
            .count(),
        ROW_COUNT
    );
}

fn open_connection(gateway: &RawGateway) -> TcpStream {
    let stream = TcpStream::connect((Ipv4Addr::LOCALHOST, gateway.port)).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream
}

fn request_account(gateway: &RawGateway, mut stream: &TcpStream) {
    let token = &gateway.token;
    let request = format!(
        "GET /v1/accounts/1 HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\n\r\n"
    );
    stream.write_all(request.as_bytes()).unwrap();
}

#[track_caller]
fn expect_account(stream: &TcpStream) {
    let mut response = Vec::new();
    BufReader::new(stream)
        .read_until(b'}', &mut response)
        .unwrap();
    let response = String::from_utf8(response).unwrap();
    assert!(response.starts_with("HTTP/1.1 200"), "response={response}");
}

#[test]
fn reconnect_to_replicas_and_exit_with_more_callers_than_descriptors() {
    let mut cluster = TestCluster::start_cluster("");
    let mut gateway = RawGateway::start_with_file_limit(&cluster, "256");
    let mut pool = Vec::from_iter((0..300).map(|_| {
        let stream = open_connection(&gateway);
        request_account(&gateway, &stream);
        stream
    }));
    expect_account(&pool[0]);
    cluster.kill_replicas(0..7);
    std::thread::sleep(Duration::from_secs(2));
    cluster.restart_replicas(0..7);
    request_account(&gateway, &pool[0]);
    expect_account(&pool[0]);
    gateway.command.wait_for_message("limit on connections");
    // A caller that has waited is served once others leave.
    pool.drain(..100);
    expect_account(&pool[100]);
    gateway.command.send_signal(Signal::TERM);
    assert_eq!(gateway.command.wait_for_exit().exit_code, Some(0));
}

#[test]
fn serve_a_caller_while_connections_without_a_token_fill_the_limit() {
    let cluster = TestCluster::start_cluster("");
    let gateway = RawGateway::start_with_file_limit(&cluster, "256");
    let _idle_streams = Vec::from_iter((0..600).map(|_| open_connection(&gateway)));
    let stream = open_connection(&gateway);
    stream.set_read_timeout(Some(TIMEOUT / 2)).unwrap();
    request_account(&gateway, &stream);
    expect_account(&stream);
}

/// Returns 3,999 requests of `GET`, `http` and `/`, without a token.
fn encode_anonymous_requests() -> Vec<u8> {
    Vec::from_iter(
        (1..4000).flat_map(|index| encode_frame(HEADERS, 5, 2 * index + 1, &[0x82, 0x86, 0x84])),
    )
}

#[test]
fn bound_the_memory_of_simultaneous_http2_requests_without_a_token() {
    let cluster = TestCluster::init_cluster("");
    let gateway = RawGateway::start_gateway(&cluster);
    let requests = encode_anonymous_requests();
    let mut streams = Vec::from_iter((0..150).map(|_| open_stalled_stream(&gateway, "wrong")));
    gateway.command.send_signal(Signal::STOP);
    streams
        .iter_mut()
        .for_each(|stream| stream.write_all(&requests).unwrap());
    gateway.command.send_signal(Signal::CONT);
    wait_for_excess_connections_to_close(streams);
    let status =
        std::fs::read_to_string(format!("/proc/{}/status", gateway.command.get_process_id()))
            .unwrap();
    let mut words = status
        .split_whitespace()
        .skip_while(|&word| word != "VmHWM:");
    let peak_mib = words.nth(1).unwrap().parse::<u64>().unwrap() >> 10;
    assert!(peak_mib < 256, "peak_mib={peak_mib}");
}

#[test]
fn close_connections_that_leave_too_many_refusals_unread() {
    let cluster = TestCluster::init_cluster("");
    let gateway = RawGateway::start_gateway(&cluster);
    let requests = encode_anonymous_requests();
    let streams = Vec::from_iter((0..8).filter_map(|_| {
        let mut stream = open_stalled_stream(&gateway, "wrong");
        stream.write_all(&requests).ok().map(|()| stream)
    }));
    wait_for_excess_connections_to_close(streams);
    open_stalled_stream(&gateway, &gateway.token);
}

fn wait_for_excess_connections_to_close(mut streams: Vec<TcpStream>) {
    wait_until("the open connections have at most 16,384 refusals", || {
        streams.retain_mut(|stream| stream.write_all(&encode_frame(PING, 0, 0, &[0; 8])).is_ok());
        streams.len() <= 4
    });
}
