//! Payments that are resent under a later date while their ids expire.

use anyhow::Result;
use heronfield_bench::BankRange;
use heronfield_chaos::redating::RedatingLoad;
use heronfield_chaos::{ChaosCluster, Target};
use heronfield_client::{BankConfig, Client};
use heronfield_protocol::{BankId, Event, ResultCode};
use heronfield_setup::accounts_file::read_accounts;
use pollster::block_on;

use crate::harness::{FOLLOWERS, SHORT_RETENTION, ScenarioSteps, check_scenario_with_banks};

/// The transfer load verifies no balance of this bank, but the history checker does.
const BANK_ID: BankId = BankId(8);

/// Waits until every current record has expired, and returns their number.
fn wait_for_expiry(cluster: &mut ChaosCluster, client: &Client) -> Result<u64> {
    let find_retained_range = || block_on(client.find_range(None, None, None));
    let record_count = find_retained_range()?.record_count;
    cluster.wait_for_condition("the expiry of the history", |_| {
        find_retained_range().is_ok_and(|range| range.start_index >= record_count)
    })?;
    Ok(record_count)
}

#[test]
fn pay_no_redated_resend_after_its_id_expires() {
    let mut has_repeated_payment = false;
    let bank_range = Some(BankRange { first: 1, last: 7 });
    check_scenario_with_banks(SHORT_RETENTION, bank_range, |cluster, transfer_load| {
        let directory = cluster.get_directory().clone();
        let client = Client::connect_bank(&BankConfig::load_file(
            directory.get_bank_config_path(BANK_ID.0),
        )?)?;
        let mut accounts = read_accounts(&directory.get_accounts_path(), Default::default())?;
        accounts.retain(|account| account.bank_id == BANK_ID);
        let load = RedatingLoad::start_load(
            &directory,
            transfer_load,
            (accounts[0], accounts[1].account_id),
            1,
        )?;
        wait_for_expiry(cluster, &client)?;
        // Replicas that rebuild their id index must answer like those that kept it.
        cluster.inject_at("power_loss", Target::Leader)?;
        cluster.inject_steps(&["kill", "wipe_disk"], &FOLLOWERS[..1])?;
        cluster.restore_replicas()?;
        let expired_count = wait_for_expiry(cluster, &client)?;
        load.finish_load(
            cluster,
            transfer_load,
            &directory.get_root().join("history.csv"),
        )?;

        let mut reader = client.open_write_reader(0..expired_count);
        while let Some(page) = block_on(reader.read_page())? {
            for (_, record) in page.entries.iterate_records() {
                if let Event::Repeat(repeat) = record.event {
                    has_repeated_payment |= repeat.first.write.result == ResultCode::Ok;
                }
            }
        }
        Ok(())
    });
    assert!(
        has_repeated_payment,
        "the archive holds no repeat of a payment"
    );
}
