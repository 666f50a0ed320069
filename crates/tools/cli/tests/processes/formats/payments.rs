//! The payments of release 0.4 keep their ends, and each is returned once, before and after rules 5 are activated.

use serde_json::Value;

use super::network::{assert_balances, copy_network, get_list, repeat_commands};
use crate::support::TestCluster;

/// Returns the payment of `kind` of each period.
fn return_payments(cluster: &TestCluster, expected: &Value, kind: &str) {
    for period in ["expired", "retained", "logged"] {
        let id = expected["payments"][period][kind].as_str().unwrap();
        let options = "--from-bank 2 --reason AC04 --config bank-1/bank.toml";
        let result = cluster.run_command(&format!("payment return {id} {options}"));
        result.expect_success();
    }
}

#[test]
fn return_each_payment_of_format_4_once_across_the_activation() {
    let (mut cluster, mut expected) = copy_network("format-4-network");
    cluster.restart_replicas(0..4);
    return_payments(&cluster, &expected, "returned");
    cluster.activate_rules(3);
    repeat_commands(&cluster, get_list(&expected, "reads"));
    return_payments(&cluster, &expected, "returned");
    assert_balances(&cluster, &expected);

    (0..2).for_each(|_| return_payments(&cluster, &expected, "recalled"));
    for (account_id, change) in [("5", -90.0), ("10", 90.0)] {
        let balance = &mut expected["balances"][account_id];
        let amount: f64 = balance.as_str().unwrap().parse().unwrap();
        *balance = format!("{:.2}", amount + change).into();
    }
    cluster.kill_replicas(0..4);
    cluster.restart_replicas(0..4);
    assert_balances(&cluster, &expected);
}
