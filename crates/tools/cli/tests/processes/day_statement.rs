//! The statement of a business day for all of a bank's accounts.

use std::collections::BTreeMap;

use heronfield_client::Client;
use heronfield_formats::business_day::BusinessDay;
use heronfield_formats::time::format_time;
use heronfield_protocol::Timestamp;
use heronfield_statement_export::{DayExport, DayFormat};
use pollster::block_on;
use serde_json::{Value, json};

use crate::support::{ACCOUNT_COUNT, BANK_COUNT, Load, OPENING_BALANCE, TestCluster};

fn export_day(client: &Client, day: BusinessDay, format: DayFormat) -> String {
    let mut export = block_on(DayExport::open_period(client, day, day.end, format)).unwrap();
    let chunks = std::iter::from_fn(|| block_on(export.read_chunk()).unwrap());
    String::from_utf8(chunks.flatten().collect()).unwrap()
}

fn parse_cents(amount: &Value) -> i64 {
    amount.as_str().unwrap().replace('.', "").parse().unwrap()
}

/// The days are a few seconds long, and the load continues across their ends and during the exports.
#[test]
fn reconcile_consecutive_days_of_all_banks_through_a_restart() {
    let mut cluster = TestCluster::start_cluster("");
    let (load, mut boundaries) = (Load::start_load(&cluster), vec![Timestamp(0)]);
    for is_restarted in [false, true] {
        if is_restarted {
            let leader = cluster.wait_for_leader().index;
            cluster.kill_replicas([leader]);
            cluster.restart_replicas([leader]);
        }
        load.wait_for_transfers(2000);
        boundaries.push(Timestamp::read_clock());
    }
    let clients = Vec::from_iter((1..=BANK_COUNT).map(|bank_id| cluster.connect_bank(bank_id)));
    let mut balances = BTreeMap::new();
    for (number, period) in (1..).zip(boundaries.windows(2)) {
        let day = BusinessDay {
            date: format!("2027-01-0{number}").parse().unwrap(),
            number,
            start: period[0],
            end: period[1],
        };
        let (mut position_sum, mut count_difference, mut debit_count) = (0, 0, 0);
        for client in &clients {
            let [text, csv, xml] = [DayFormat::Json, DayFormat::Csv, DayFormat::Xml]
                .map(|format| export_day(client, day, format));
            let summary: Value = serde_json::from_str(&text).unwrap();
            let accounts = summary["accounts"].as_array().unwrap();
            let statements = Vec::from_iter(xml.split("<Stmt>").skip(1));
            assert_eq!(statements.len(), accounts.len());
            for (account, statement) in accounts.iter().zip(statements) {
                let id = account["account_id"].as_str().unwrap().to_owned();
                let rows = csv.lines().filter(|row| row.starts_with(&format!("{id},")));
                let amounts =
                    Vec::from_iter(rows.map(|row| parse_cents(&json!(row.split(',').nth(8)))));
                let [opening, closing] =
                    ["opening_balance", "closing_balance"].map(|name| parse_cents(&account[name]));
                assert_eq!(opening + amounts.iter().sum::<i64>(), closing, "{account}");
                assert_eq!(
                    balances.insert(id, closing).unwrap_or(OPENING_BALANCE),
                    opening,
                    "{account}"
                );
                let value_date = format!("<ValDt><Dt>{}</Dt>", day.date);
                assert_eq!(statement.matches(&value_date).count(), amounts.len());
                assert_eq!(
                    statement
                        .matches(&format!(" <Dt>{}</Dt>", day.date))
                        .count(),
                    2
                );
                assert!(statement.contains(&format!("<ElctrncSeqNb>{number}<")));
                assert!(statement.contains(&format!("<NbOfNtries>{}<", amounts.len())));
            }
            let total = &summary["totals"][0];
            position_sum += parse_cents(&total["closing_balance"]);
            debit_count += total["debit_count"].as_i64().unwrap();
            count_difference +=
                total["credit_count"].as_i64().unwrap() - total["debit_count"].as_i64().unwrap();
        }
        assert_eq!(
            (position_sum, count_difference),
            (OPENING_BALANCE * ACCOUNT_COUNT as i64, 0)
        );
        assert!(debit_count >= 1000, "debit_count={debit_count}");
    }
    load.verify_ledger();
}

#[test]
fn export_the_previous_and_the_current_day_by_command() {
    // It is about noon in this zone, so no day ends during the test.
    let now = format_time(Timestamp::read_clock());
    let hours_behind = now.as_second() / 3600 % 24 - 12;
    let cluster = TestCluster::start_cluster(&format!("--time-zone Etc/GMT{hours_behind:+}"));
    let run_command =
        |arguments: &str| cluster.run_command(&format!("{arguments} --config bank-1/bank.toml"));
    let own_account = BANK_COUNT + 1;
    for arguments in [
        "transfer --from 1 --to 2 --to-bank 2 --amount 12.50 --creditor-name A&B --remittance =rent".to_owned(),
        format!("transfer --from 1 --to {own_account} --amount 1"),
        "account open 900000 --currency EUR".to_owned(),
        "account close 900000".to_owned(),
    ] {
        run_command(&arguments).expect_success();
    }
    let previous = run_command("day-statement").expect_success();
    let current = run_command("day-statement --intraday --output day.xml").expect_success();
    assert_eq!(
        (&previous["is_final"], &current["is_final"]),
        (&json!(true), &json!(false))
    );
    assert_eq!(previous["to"], current["from"]);
    assert_eq!(
        previous["number"].as_u64().map(|number| number + 1),
        current["number"].as_u64()
    );
    assert_eq!(
        previous["accounts"].as_array().unwrap().len() as u64,
        ACCOUNT_COUNT / u64::from(BANK_COUNT)
    );
    let total = &current["totals"][0];
    assert_eq!(
        total["opening_balance"],
        previous["totals"][0]["closing_balance"]
    );
    assert_eq!(
        (&total["debit_sum"], &total["credit_sum"]),
        (&json!("13.50"), &json!("1.00"))
    );
    let position = run_command("account position EUR").expect_success();
    assert_eq!(total["closing_balance"], position["position"]);
    let report = cluster.read_file("day.xml");
    for expected in ["camt.052.001.08", "<Cd>ITBD</Cd>", "<Nm>A&amp;B</Nm>"] {
        assert!(report.contains(expected), "expected={expected}");
    }
    run_command("day-statement --intraday --format csv --output day.csv").expect_success();
    assert!(
        cluster
            .read_file("day.csv")
            .contains(r#"-12.50,"EUR","'=rent""#)
    );
    let today = current["date"].as_str().unwrap();
    run_command(&format!("day-statement --date {today}")).expect_failure("ends only at");
    run_command("day-statement --date 1999-01-01").expect_failure("first business day");
}

#[test]
fn keep_the_accounts_of_an_ended_day_after_later_openings_and_closings() {
    let cluster = TestCluster::start_cluster("");
    let run_commands = |commands: [&str; 2]| {
        for arguments in commands {
            let command = format!("account {arguments} --config bank-1/bank.toml");
            cluster.run_command(&command).expect_success();
        }
    };
    run_commands(["open 900001 --currency EUR", "open 900002 --currency EUR"]);
    run_commands(["open 900003 --currency EUR", "close 900003"]);
    let client = cluster.connect_bank(1);
    let now = block_on(client.find_range(None, None, None)).unwrap();
    let day = BusinessDay {
        date: "2027-01-01".parse().unwrap(),
        number: 1,
        start: Timestamp(0),
        end: Timestamp(now.timestamp.0 + 1),
    };
    let expected = export_day(&client, day, DayFormat::Json);
    let is_listed =
        ["900001", "900002", "900003"].map(|id| expected.contains(&format!("\"{id}\"")));
    assert_eq!(is_listed, [true, true, false]);
    run_commands(["close 900002", "open 900004 --currency EUR"]);
    run_commands(["open 900005 --currency EUR", "close 900005"]);
    assert_eq!(export_day(&client, day, DayFormat::Json), expected);
}
