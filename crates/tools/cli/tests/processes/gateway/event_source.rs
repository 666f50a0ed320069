//! What a standard client of server-sent events, and a proxy, need from the feed.

use std::io::{BufRead, BufReader};

use super::{Gateway, build_terms};
use crate::support::TestCluster;

/// Requests the feed as an `EventSource` does, and returns the lines of the stream.
fn open_event_source(
    gateway: &Gateway,
    last_event_id: &str,
) -> impl Iterator<Item = String> + use<> {
    let request = gateway
        .agent
        .get(format!("{}/v1/feed", gateway.url))
        .header("Authorization", format!("Bearer {}", gateway.token))
        .header("Accept", "text/event-stream")
        .header("Last-Event-ID", last_event_id);
    let response = request.call().unwrap();
    assert_eq!(response.status(), 200);
    assert_eq!(response.headers()["x-accel-buffering"], "no");
    BufReader::new(response.into_body().into_reader())
        .lines()
        .map(Result::unwrap)
}

fn read_first_id(mut lines: impl Iterator<Item = String>) -> String {
    lines
        .find_map(|line| Some(line.strip_prefix("id: ")?.to_owned()))
        .unwrap()
}

#[test]
fn miss_no_transfer_when_the_gateway_restarts_during_an_outage() {
    let mut cluster = TestCluster::start_cluster("");
    let gateway = Gateway::start_gateway(&cluster, 2, "--timeout 3");
    assert_eq!(
        gateway.post_write("/v1/transfers", build_terms(2, 1, "1")),
        "ok"
    );
    cluster.wait_for_new_checkpoint();
    cluster.kill_replicas(0..7);
    let last_event_id = read_first_id(open_event_source(&gateway, ""));
    drop(gateway);
    let gateway = Gateway::start_gateway(&cluster, 2, "--timeout 3");
    drop(open_event_source(&gateway, &last_event_id));
    cluster.restart_replicas(0..7);
    cluster
        .run_command("transfer --from 1 --to 2 --amount 7 --config bank-1/bank.toml")
        .expect_success();
    assert!(open_event_source(&gateway, &last_event_id).any(|line| line.contains("\"7.00\"")));
}

#[test]
fn let_an_event_source_reconnect_while_too_many_streams_are_open() {
    let cluster = TestCluster::start_cluster("");
    let gateway = Gateway::start_gateway(&cluster, 2, "");
    let _streams = std::thread::scope(|scope| {
        let threads = [(); 256].map(|()| scope.spawn(|| gateway.send_get("/v1/feed")));
        threads.map(|thread| thread.join().unwrap())
    });
    assert_eq!(gateway.get_json("/v1/feed").0, 503);
    let text = String::from_iter(open_event_source(&gateway, ""));
    assert!(
        ["retry: 1000", "id: ", "\"busy\""]
            .iter()
            .all(|part| text.contains(part)),
        "text={text}"
    );
}

#[test]
fn confirm_no_feed_without_a_position() {
    let cluster = TestCluster::init_cluster("");
    let gateway = Gateway::start_gateway(&cluster, 2, "--timeout 1");
    std::thread::scope(|scope| {
        scope.spawn(|| assert_eq!(gateway.send_get("/v1/feed").status(), 504));
        let text = String::from_iter(open_event_source(&gateway, "").take(20));
        assert!(text.contains("event: error"), "text={text}");
    });
}
