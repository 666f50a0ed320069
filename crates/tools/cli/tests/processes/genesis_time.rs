//! Files that are older than the network, and a genesis file from a fast clock.

use crate::support::TestCluster;

#[test]
fn pay_nothing_from_a_file_dated_before_genesis() {
    for genesis_time in ["2026-12-16T00:00:00Z", "2126-12-16T00:00:00Z"] {
        let cluster = TestCluster::start_cluster(&format!("--genesis-time {genesis_time}"));
        let expected_balance = cluster.read_balance(2);
        let text = "id,created_at,debit_account,credit_account,amount\na,2026-12-15,1,2,1\n";
        std::fs::write(cluster.directory.get_root().join("old.csv"), text).unwrap();
        cluster
            .run_command("submit old.csv --config bank-1/bank.toml")
            .expect_failure("unknown");
        assert!(
            cluster
                .read_file("old.csv.results.csv")
                .contains("unknown,too_old")
        );
        assert_eq!(cluster.read_balance(2), expected_balance);
        let command = "transfer --config bank-1/bank.toml --from 1 --to 2 --amount 1";
        assert_eq!(
            cluster.run_command(command).expect_success()["result"],
            "ok"
        );
    }
}
