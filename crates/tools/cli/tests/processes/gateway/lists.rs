//! The lists of accounts, holds and keys, and pages of the feed.

use serde_json::{Value, json};

use super::{Gateway, build_terms, build_transfer, generate_id};
use crate::support::{PROGRAM, SMALL_SIZES, TestCluster, run_command};

fn list_fields(entries: &Value, name: &str) -> Vec<Value> {
    let entries = entries.as_array().unwrap().iter();
    entries.map(|entry| entry[name].clone()).collect()
}

#[test]
fn list_the_own_accounts_holds_and_keys() {
    let mut cluster = TestCluster::build_cluster(|directory, base_port| {
        let command = format!(
            "cluster init . --base-port {base_port} --banks 2 --accounts 6100 {SMALL_SIZES}"
        );
        run_command(directory.get_root(), &command).expect_success();
    });
    cluster.restart_replicas(0..7);
    let gateway = Gateway::start_gateway(&cluster, 1, "");
    let run_list = |command: &str, bank_id: u32| {
        let result = cluster.run_command(&format!("{command} --config bank-{bank_id}/bank.toml"));
        result.expect_success()
    };
    let first_page = gateway.get_json("/v1/accounts").1;
    assert_eq!(first_page["next_offset"], 500);
    let last_page = gateway.get_json("/v1/accounts?offset=3000").1;
    assert_eq!(last_page.get("next_offset"), None);
    let expected_ids = (1..6100_u64).step_by(2);
    let account_ids =
        [first_page, last_page].map(|page| list_fields(&page["accounts"], "account_id"));
    assert_eq!(
        account_ids.concat(),
        Vec::from_iter(
            (1..1000)
                .chain(6000..6100)
                .filter(|id| id % 2 == 1)
                .map(|id| id.to_string())
        )
    );
    assert_eq!(
        list_fields(&run_list("account list", 1)["accounts"], "account_id"),
        Vec::from_iter(expected_ids)
    );
    let mut command = std::process::Command::new(PROGRAM);
    command.current_dir(cluster.directory.get_root());
    let output = command
        .args(["account", "list", "--config", "bank-1/bank.toml"])
        .output();
    let table = String::from_utf8(output.unwrap().stdout).unwrap();
    let lines = Vec::from_iter(table.lines());
    assert_eq!(lines.len(), 1 + 3050);
    assert!(lines[0].starts_with("ACCOUNT ID  CURRENCY  BALANCE        HELD"));
    assert!(lines[3050].starts_with("6099        EUR       1000000000.00  0.00"));

    let hold_id = generate_id();
    let hold =
        json!({ "id": hold_id, "timeout_seconds": 3600, "transfer": build_terms(1, 2, "5") });
    assert_eq!(gateway.post_write("/v1/holds", hold), "ok");
    for page in [gateway.get_json("/v1/holds").1, run_list("hold list", 1)] {
        assert_eq!(
            list_fields(&page["holds"], "hold_id"),
            std::slice::from_ref(&hold_id)
        );
    }
    let path = format!("/v1/holds?after={}", hold_id.as_str().unwrap());
    for page in [gateway.get_json(&path).1, run_list("hold list", 2)] {
        assert_eq!(page, json!({ "holds": [] }));
    }

    let public_key = cluster
        .run_command("keys show bank-1/bank.key")
        .parse_json()["public_key"]
        .take();
    for list in [
        gateway.get_json("/v1/keys").1,
        run_list("bank list-keys", 1),
    ] {
        assert_eq!(
            list_fields(&list["keys"], "public_key"),
            std::slice::from_ref(&public_key)
        );
    }
}

#[test]
fn poll_each_event_once_with_and_without_waiting() {
    let cluster = TestCluster::start_cluster("");
    let [sender, receiver] = [1, 2].map(|bank_id| Gateway::start_gateway(&cluster, bank_id, ""));
    assert_eq!(
        sender.post_write("/v1/transfers", build_transfer("9")),
        "ok"
    );
    let start = receiver.get_json("/v1/feed-pages").1;
    assert_eq!(
        (&start["events"], &start["has_more"]),
        (&json!([]), &json!(false))
    );
    let transfers = json!(Vec::from_iter((0..5).map(|_| build_transfer("1"))));
    let expected_ids = list_fields(&transfers, "id");
    let poll_ids = |options: &str| {
        let (mut ids, mut cursor) = (Vec::new(), start["next_cursor"].clone());
        while ids.len() < expected_ids.len() {
            let (status, page) =
                receiver.get_json(&format!("/v1/feed-pages?cursor={cursor}&limit=2{options}"));
            assert_eq!(status, 200, "{page}");
            assert!(page["events"].as_array().unwrap().len() <= 2, "{page}");
            ids.extend(list_fields(&page["events"], "id"));
            cursor = page["next_cursor"].clone();
        }
        ids
    };
    std::thread::scope(|scope| {
        let waiter = scope.spawn(|| poll_ids("&wait=25"));
        assert_eq!(
            sender
                .post_json("/v1/transfer-batches", &json!({ "transfers": transfers }))
                .0,
            200
        );
        assert_eq!(waiter.join().unwrap(), expected_ids);
    });
    assert_eq!(poll_ids(""), expected_ids);
    for query in ["limit=0", "wait=26", "cursor=999999"] {
        assert_eq!(
            receiver.get_json(&format!("/v1/feed-pages?{query}")).0,
            422,
            "query={query}"
        );
    }
}
