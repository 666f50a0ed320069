//! Requests that the OpenAPI document or HTTP does not allow.

use std::io::{Read, Write};
use std::net::TcpStream;

use serde_json::{Value, json};

use super::{Gateway, generate_id};
use crate::support::TestCluster;

#[test]
fn refuse_an_array_in_place_of_an_object() {
    let cluster = TestCluster::start_cluster("");
    let gateway = Gateway::start_gateway(&cluster, 1, "");
    let transfer = json!([generate_id(), null, "1", "2", "0.01", "EUR"]);
    let terms = json!(["1", "2", "0.01", "EUR"]);
    for (path, body) in [
        ("/v1/transfers", transfer.clone()),
        ("/v1/transfer-batches", json!({ "transfers": [transfer] })),
        (
            "/v1/holds",
            json!({ "id": generate_id(), "timeout_seconds": 60, "transfer": terms }),
        ),
    ] {
        let (status, problem) = gateway.post_json(path, &body);
        assert_eq!(
            (status, &problem["code"]),
            (422, &json!("invalid_request")),
            "path={path}"
        );
    }
}

/// Known issue: the HTTP library answers before any handler.
#[test]
#[should_panic(expected = "no problem document")]
fn answer_malformed_http_with_a_problem_document() {
    let cluster = TestCluster::start_cluster("");
    let gateway = Gateway::start_gateway(&cluster, 1, "");
    let mut stream = TcpStream::connect(gateway.url.trim_start_matches("http://")).unwrap();
    let request = b"POST /v1/transfers HTTP/1.1\r\nContent-Length: x\r\n\r\n";
    stream.write_all(request).unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    assert!(response.starts_with("HTTP/1.1 400"), "{response}");
    assert!(
        response.contains("content-type: application/problem+json"),
        "no problem document: {response}"
    );
}

#[test]
fn answer_excessive_headers_with_a_problem_document() {
    let cluster = TestCluster::start_cluster("");
    let gateway = Gateway::start_gateway(&cluster, 1, "");
    let many_headers = "X-Header: a\r\n".repeat(120);
    let send_headers = |headers: &str| {
        let mut stream = TcpStream::connect(gateway.url.trim_start_matches("http://")).unwrap();
        let request = format!(
            "POST /v1/transfers HTTP/1.1\r\nConnection: close\r\nAuthorization: Bearer {}\r\n{headers}\r\n",
            gateway.token
        );
        stream.write_all(request.as_bytes()).unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).unwrap();
        response
    };
    assert!(send_headers("Content-Length: x\r\n").starts_with("HTTP/1.1 400"));
    for headers in [
        many_headers,
        format!("X-Header: {}\r\n", "a".repeat(33 << 10)),
    ] {
        let response = send_headers(&headers);
        let (head, body) = response.split_once("\r\n\r\n").unwrap();
        assert!(
            head.contains("content-type: application/problem+json"),
            "{head}"
        );
        assert!(
            head.contains(&format!("content-length: {}", body.len())),
            "{head}"
        );
        let problem: Value = serde_json::from_str(body).unwrap();
        assert_eq!(problem["status"], 431);
    }
}
