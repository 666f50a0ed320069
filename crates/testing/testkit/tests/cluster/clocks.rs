//! Wall clocks that step, and what the status says of a replica that does not vote or execute.

use std::time::Duration;

use anyhow::Result;
use heronfield_chaos::ChaosCluster;
use heronfield_client::{BankConfig, Client, Limits, WriteId};
use heronfield_console::system::run_async;
use heronfield_formats::time::format_time;
use heronfield_iso20022::{BusinessTimeZone, LedgerCache, process_document, read_document};
use heronfield_protocol::status::Phase;
use heronfield_protocol::{
    AccountId, Amount, Command, Hold, Operation, ResultCode, Timestamp, Transfer,
};

use crate::harness::{FOLLOWERS, ScenarioSteps, check_scenario};

fn execute_operation(client: &Client, operation: Operation<'_>) -> Result<ResultCode> {
    run_async(async { Ok(client.execute_operation(operation).await?.result) })
}

fn step_five_clocks(cluster: &mut ChaosCluster) -> Result<()> {
    cluster.inject_steps(&["set_clock 86400"], &[0, 1, 2, 3, 4])?;
    cluster.wait_for_status(0, "the alarm", |status| {
        status.alarms.contains_key("clock_step")
    })?;
    cluster.wait_for_checkpoints(3)?;
    cluster.restore_replicas()
}

#[test]
fn keep_hold_and_resume_after_five_clocks_step_a_day_ahead() {
    let report = check_scenario("", |cluster, load| {
        step_five_clocks(cluster)?;
        // The check of P5 needs more than 5 s without a fault.
        cluster.wait_until(Duration::from_secs(6), |_| false)?;
        load.stop_load();
        cluster.wait_for_condition("the end of the load", |_| load.is_finished())?;

        let config = BankConfig::load_file(cluster.get_directory().get_bank_config_path(8))?;
        let client = Client::connect_bank(&config)?;
        let hold = Hold {
            transfer: Transfer {
                debit_account: AccountId(8),
                credit_account: AccountId(16),
                amount: Amount(1),
                currency: None,
                reference: Default::default(),
            },
            timeout_us: 3_600_000_000,
            group_digest: None,
        };
        let hold_id = WriteId::generate_unique();
        let write = hold_id.build_write(Command::CreateHold(Box::new(hold)));
        assert_eq!(execute_operation(&client, write)?, ResultCode::Ok);

        step_five_clocks(cluster)?;
        let read = Operation::GetHold(hold_id.id);
        assert_eq!(execute_operation(&client, read)?, ResultCode::Ok);
        Ok(())
    });
    assert_eq!(report.bench.unanswered, 0);
}

fn wait_until_not_ready(cluster: &mut ChaosCluster, index: usize, phase: Phase) -> Result<()> {
    let status = cluster.wait_for_status(index, phase.get_name(), |status| {
        status.progress.phase == phase
    })?;
    assert!(!status.is_ready);
    Ok(())
}

#[test]
fn report_not_ready_while_not_voting_or_not_executing() {
    check_scenario(
        "--replica-setting consensus.tail_bytes=100000000",
        |cluster, _| {
            for (step, expected_phase) in [
                ("set_clock 30", Phase::ClockSkewed),
                ("hold_sync wal", Phase::NotVoting),
                ("hold_sync state", Phase::NotExecuting),
            ] {
                cluster.inject_steps(&[step], &FOLLOWERS[..2])?;
                for &index in &FOLLOWERS[..2] {
                    wait_until_not_ready(cluster, index, expected_phase)?;
                }
                cluster.restore_replicas()?;
            }
            Ok(())
        },
    );
}

/// The other four hear from six ready peers, and have no fault that they could name.
#[test]
fn report_no_commits_while_the_syncs_of_three_replicas_hang() {
    check_scenario("", |cluster, _| {
        cluster.inject_steps(&["hold_sync wal"], &FOLLOWERS)?;
        for index in (0..7).filter(|index| !FOLLOWERS.contains(index)) {
            wait_until_not_ready(cluster, index, Phase::NoCommits)?;
        }
        cluster.restore_replicas()
    });
}

/// The ledger's time is 5 s behind the bank's. A request that has expired by the bank's clock, and that was
/// delayed until after the look-up, must not execute.
#[test]
fn execute_no_expired_request_after_a_lookup_has_answered_not_found() {
    check_with_slow_ledger(|client| {
        for has_index in [false, true] {
            let (mut write_id, expires_at) = (WriteId::generate_unique(), Timestamp::read_clock());
            if has_index {
                write_id.id = heronfield_client::generate_undated_id();
            }
            let outcome = pollster::block_on(client.execute_operation(write_id.build_lookup()))?;
            assert_eq!(outcome.result, ResultCode::NotFound);
            let write = [write_id.build_write(Command::Marker)];
            let answers = pollster::block_on(client.execute_submission(&write, Some(expires_at)));
            assert!(
                answers[0].is_err(),
                "has_index={has_index}, answers={answers:?}"
            );
        }
        Ok(())
    });
}

#[test]
fn keep_not_found_final_after_all_clocks_step_back() {
    check_scenario("", |cluster, load| {
        // The check of P5 needs more than 5 s without a fault.
        cluster.wait_until(Duration::from_secs(6), |_| false)?;
        load.stop_load();
        cluster.wait_for_condition("the end of the load", |_| load.is_finished())?;
        let config = BankConfig::load_file(cluster.get_directory().get_bank_config_path(8))?;
        let client = Client::connect_bank(&config)?;
        let (write_id, expires_at) = (WriteId::generate_unique(), Timestamp::read_clock());
        assert_eq!(
            execute_operation(&client, write_id.build_lookup())?,
            ResultCode::NotFound
        );

        cluster.inject_steps(&["set_clock -100"], &[0, 1, 2, 3, 4, 5, 6])?;
        let check = [Operation::CheckTime(expires_at)];
        cluster.wait_for_condition("the step of calendar time", |_| {
            let answer = pollster::block_on(client.execute_submission(&check, None)).remove(0);
            answer.is_err_and(|error| error.get_result_code() == Some(ResultCode::Throttled))
        })?;
        let write = [write_id.build_write(Command::Marker)];
        let answers = pollster::block_on(client.execute_submission(&write, Some(expires_at)));
        assert!(answers[0].is_err(), "answers={answers:?}");
        let cancellation = write_id.build_write(Command::CancelId);
        assert_eq!(
            execute_operation(&client, cancellation)?,
            ResultCode::Cancelled
        );
        cluster.restore_replicas()
    });
}

#[test]
fn execute_no_request_for_a_payment_after_it_is_refused_as_late() {
    check_with_slow_ledger(|client| {
        let deadline = Timestamp::read_clock();
        let deadline_text = format_time(deadline).to_string();
        let (date, time) = deadline_text.split_once('T').unwrap();
        let request = format!(
            "<IntrBkSttlmDt>{date}</IntrBkSttlmDt><SttlmTmReq><TillTm>{time}</TillTm></SttlmTmReq><ChrgBr>"
        );
        let text = include_str!("../../../../bank/iso20022/tests/fixtures/pacs.008.single.xml")
            .replace("2026-12-01T09:30:00Z", &deadline_text)
            .replace(
                "<TxId>T-1</TxId>",
                "<UETR>3f1c2a9e-7b4d-4e6a-9c1f-5d8e2b7a4c60</UETR>",
            )
            .replace("<MmbId>1", "<MmbId>8")
            .replace("<ChrgBr>", &request);
        let document = read_document(text.as_bytes(), &BusinessTimeZone::UTC)?;
        let statuses = run_async(async {
            let cache = LedgerCache::default();
            Ok(process_document(client, &cache, &document, |_| {}).await?)
        })?;
        assert!(statuses[0].is_refused, "statuses={statuses:?}");
        // It stands for a request that was sent before the deadline and is still in flight.
        let write = [Operation::build_write(
            document.transactions[0].id,
            deadline,
            Command::Marker,
        )];
        let answers = pollster::block_on(client.execute_submission(&write, Some(deadline)));
        assert!(answers[0].is_err(), "answers={answers:?}");
        Ok(())
    });
}

/// By the ledger's time the second payment is late, but not by the bank's clock.
#[test]
fn settle_the_other_payments_if_only_the_ledger_has_passed_a_deadline() {
    check_with_ledger_offset(8, |client| {
        let now = Timestamp::read_clock();
        let deadline = format_time(now.saturating_add(Duration::from_secs(4)));
        let [first, second, third] = ["T-1", "T-2", "T-3"].map(|id| {
            include_str!("../../../../bank/iso20022/tests/fixtures/pacs.008.single.xml")
                .replace("2026-12-01T09:30:00Z", &format_time(now).to_string())
                .replace("T-1", id)
                .replace("<MmbId>1", "<MmbId>8")
        });
        let expiry = format!("<XpryDtTm>{deadline}</XpryDtTm><NbOfTxs>");
        let text = format!(
            "<E>{first}{}{third}</E>",
            second.replace("<NbOfTxs>", &expiry)
        );
        let document = read_document(text.as_bytes(), &BusinessTimeZone::UTC)?;
        let statuses = run_async(async {
            let cache = LedgerCache::default();
            Ok(process_document(client, &cache, &document, |_| {}).await?)
        })?;
        let reason_codes = Vec::from_iter(statuses.iter().map(|status| status.reason_code));
        assert_eq!(
            reason_codes,
            [None, Some("TM01"), None],
            "statuses={statuses:?}"
        );
        Ok(())
    });
}

/// The first payment is late only by the ledger's time, and the last expires before the bank's clock shows that.
#[test]
fn settle_later_parts_of_a_document_before_a_postponed_payment() {
    const LAST_INDEX: usize = 2100;
    check_with_ledger_offset(20, |client| {
        let now = Timestamp::read_clock();
        let format_expiry = |delay_s| {
            let deadline = format_time(now.saturating_add(Duration::from_secs(delay_s)));
            format!("<XpryDtTm>{deadline}</XpryDtTm>")
        };
        let messages = String::from_iter((0..=LAST_INDEX).map(|index| {
            let expiry = match index {
                0 => format_expiry(19),
                LAST_INDEX => format_expiry(37),
                _ => String::new(),
            };
            include_str!("../../../../bank/iso20022/tests/fixtures/pacs.008.single.xml")
                .replace("2026-12-01T09:30:00Z", &format_time(now).to_string())
                .replace("T-1", &format!("T-{index}"))
                .replace("<MmbId>1", "<MmbId>8")
                .replace("<NbOfTxs>", &format!("{expiry}<NbOfTxs>"))
        }));
        let text = format!("<E>{messages}</E>");
        let document = read_document(text.as_bytes(), &BusinessTimeZone::UTC)?;
        let statuses = run_async(async {
            let cache = LedgerCache::default();
            Ok(process_document(client, &cache, &document, |_| {}).await?)
        })?;
        let refusals = statuses
            .iter()
            .enumerate()
            .filter_map(|(index, status)| Some((index, status.reason_code?)));
        assert_eq!(Vec::from_iter(refusals), [(0, "TM01")]);
        Ok(())
    });
}

/// Runs `scenario` as bank 8, while the ledger's calendar time is 5 s behind that bank's clock.
fn check_with_slow_ledger(scenario: impl FnOnce(&Client) -> Result<()>) {
    check_with_ledger_offset(-5, scenario);
}

/// Runs `scenario` as bank 8, while the replicas' clocks are `offset_s` ahead of that bank's clock.
fn check_with_ledger_offset(offset_s: i32, scenario: impl FnOnce(&Client) -> Result<()>) {
    check_scenario("", |cluster, load| {
        cluster.inject_steps(&[&format!("set_clock {offset_s}")], &[0, 1, 2, 3, 4, 5, 6])?;
        load.stop_load();
        cluster.wait_for_condition("the end of the load", |_| load.is_finished())?;
        // After a backward step, calendar time stands still until the clocks have reached it again.
        cluster.wait_until(
            Duration::from_secs(offset_s.min(0).unsigned_abs().into()),
            |_| false,
        )?;

        let config = BankConfig::load_file(cluster.get_directory().get_bank_config_path(8))?;
        let limits = Limits {
            timeout: Duration::from_secs(30),
            ..Limits::default()
        };
        let client = Client::connect_with_limits(&config, limits)?;
        scenario(&client)?;
        cluster.restore_replicas()
    });
}
