//! `/ready` and `/metrics`.

use super::{Gateway, build_transfer};
use crate::support::{TestCluster, wait_until};

#[test]
fn report_readiness_only_while_the_ledger_answers() {
    let mut cluster = TestCluster::start_cluster("");
    let gateway = Gateway::start_gateway(&cluster, 1, "");
    let operator_gateway = Gateway::start_with_config(&cluster, "replica-0/operator.toml", "");
    let fetch_without_token = |gateway: &Gateway, path| {
        gateway
            .agent
            .get(format!("{}{path}", gateway.url))
            .call()
            .unwrap()
            .status()
    };
    assert_eq!(fetch_without_token(&gateway, "/ready"), 200);
    assert_eq!(fetch_without_token(&operator_gateway, "/ready"), 200);
    assert_eq!(fetch_without_token(&gateway, "/metrics"), 401);
    assert_eq!(
        gateway.post_write("/v1/transfers", build_transfer("1")),
        "ok"
    );
    cluster.kill_replicas(4..7);
    wait_until("the gateway is not ready", || {
        fetch_without_token(&gateway, "/ready") == 503
    });
    let metrics = Vec::from_iter(gateway.stream_lines("/metrics"));
    for sample in [
        "connected_replicas 4.0",
        "write_seconds_count 1",
        "responses_total{status=\"401\"} 1",
        concat!("build_info{version=\"", env!("CARGO_PKG_VERSION"), "\"} 1"),
    ] {
        assert!(
            metrics.contains(&format!("heronfield_gateway_{sample}")),
            "{sample}: {metrics:#?}"
        );
    }
    cluster.start_replicas([4]);
    wait_until("the gateway is ready", || {
        fetch_without_token(&gateway, "/ready") == 200
    });
}
