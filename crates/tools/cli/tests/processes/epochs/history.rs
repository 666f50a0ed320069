//! No change of the replicas leaves history only on retired ones.

use super::*;

#[test]
fn refuse_to_replace_the_only_holder_of_payment_details() {
    let mut network = start_small_network();
    let cluster = &mut network.cluster;
    send_payments(&cluster.connect_bank(1), 0..10, ResultCode::Ok);
    // No start replays the payments once a later checkpoint is stored.
    (0..3).for_each(|_| cluster.wait_for_new_checkpoint());
    cluster.kill_replicas(0..4);
    for index in 0..3 {
        let directory = cluster.directory.get_data_directory(index);
        fs::remove_file(directory.join("state/details-0000000000.v1")).unwrap();
    }
    cluster.restart_replicas(0..3);
    let variables = format!("NEW=new INDEX=3 ADDRESS={}", network.format_address(53));
    network.expect_section_failure("Replace a replica", &variables, &["may have segment 0"]);

    network.cluster.restart_replicas([3]);
    network.enact_section("Replace a replica", "0 1 2", &variables);
    expect_all_details(&network.cluster.connect_bank(2), 10);
}
