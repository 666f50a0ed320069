//! Statements of periods that have not ended, and long statements.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::{Command, Stdio};

use heronfield_client::{QueryError, WriteId};
use heronfield_formats::time::format_time;
use heronfield_protocol::{AccountId, Amount, Operation, Reference, Timestamp, Transfer};
use pollster::block_on;
use serde_json::Value;

use super::Gateway;
use crate::support::{OPENING_BALANCE, PROGRAM, TestCluster};

fn build_transfer() -> Operation<'static> {
    WriteId::generate_unique().build_write(heronfield_protocol::Command::Transfer(Transfer {
        debit_account: AccountId(1),
        credit_account: AccountId(2),
        amount: Amount(1),
        currency: None,
        reference: Reference::default(),
    }))
}

/// Each query is sent with a transfer, so that many share a block with it.
#[test]
fn start_a_statement_where_the_last_one_without_an_end_closed() {
    let cluster = TestCluster::start_cluster("");
    let client = cluster.connect_bank(1);
    let mut previous = block_on(client.open_statement(AccountId(1), None, None)).unwrap();
    for saved_count in 0..100 {
        let transfer = client.execute_submission(&[build_transfer()], None);
        let from = Some(previous.range.timestamp);
        let statement = block_on(client.open_statement(AccountId(1), from, None)).unwrap();
        assert_eq!(statement.opening_balance, previous.closing_balance);
        assert!(statement.closing_balance.0 <= OPENING_BALANCE - saved_count);
        assert!(block_on(transfer)[0].is_ok());
        previous = statement;
    }
}

#[test]
fn close_a_statement_only_after_its_period() {
    let cluster = TestCluster::start_cluster("");
    let client = cluster.connect_bank(1);
    let now = block_on(client.find_range(None, None, None))
        .unwrap()
        .timestamp;
    let to = Timestamp(now.0 + 2_000_000);
    let statement = block_on(client.open_statement(AccountId(1), None, Some(to))).unwrap();
    assert!(statement.range.timestamp >= to);

    let tomorrow = format_time(Timestamp(now.0 + 86_400_000_000));
    let gateway = Gateway::start_gateway(&cluster, 1, "");
    for extension in ["", ".csv", ".xml"] {
        let (status, problem) = gateway.get_json(&format!(
            "/v1/accounts/1/statement{extension}?to={tomorrow}"
        ));
        assert_eq!(status, 422, "{problem}");
    }
    cluster
        .run_command(&format!(
            "statement 1 --to {tomorrow} --config bank-1/bank.toml"
        ))
        .expect_failure("has not ended");
}

#[test]
fn open_a_statement_only_after_its_start() {
    let cluster = TestCluster::start_cluster("");
    let client = cluster.connect_bank(1);
    let open_from = |from| block_on(client.open_statement(AccountId(1), Some(from), None));
    let from = Timestamp(Timestamp::read_clock().0 + 2_000_000);
    let tomorrow = Timestamp(from.0 + 86_400_000_000);
    let gateway = Gateway::start_gateway(&cluster, 1, "");
    for extension in ["", ".csv", ".xml"] {
        let path = format!(
            "/v1/accounts/1/statement{extension}?from={}",
            format_time(tomorrow)
        );
        let (status, problem) = gateway.get_json(&path);
        assert_eq!(status, 422, "{problem}");
    }
    cluster
        .run_command(&format!(
            "statement 1 --from {} --config bank-1/bank.toml",
            format_time(tomorrow)
        ))
        .expect_failure("`from`");
    assert!(matches!(
        open_from(tomorrow),
        Err(QueryError::OpenPeriod { .. })
    ));
    assert!(open_from(from).unwrap().range.timestamp >= from);
}

#[test]
fn refuse_an_export_over_http_1_0() {
    let cluster = TestCluster::start_cluster("");
    let gateway = Gateway::start_gateway(&cluster, 1, "");
    for (extension, expected_status) in [("", "200"), (".csv", "505"), (".xml", "505")] {
        let mut stream = TcpStream::connect(gateway.url.trim_start_matches("http://")).unwrap();
        let request = format!(
            "GET /v1/accounts/1/statement{extension} HTTP/1.0\r\nAuthorization: Bearer {}\r\n\r\n",
            gateway.token
        );
        stream.write_all(request.as_bytes()).unwrap();
        let status_line = BufReader::new(stream).lines().next().unwrap().unwrap();
        assert_eq!(status_line.split(' ').nth(1), Some(expected_status));
    }
}

/// Returns the peak resident memory of a process in kB, or `None` once it has exited.
fn read_peak_memory(process_id: u32) -> Option<u64> {
    let status = std::fs::read_to_string(format!("/proc/{process_id}/status")).ok()?;
    let value = status
        .lines()
        .find_map(|line| line.strip_prefix("VmHWM:"))?;
    value.trim_end_matches("kB").trim().parse().ok()
}

#[test]
fn print_a_long_statement_as_json_in_bounded_memory() {
    const BATCH_COUNT: usize = 25;
    const BATCH_SIZE: usize = 4000;
    let cluster = TestCluster::start_cluster("");
    let client = cluster.connect_bank(1);
    for _ in 0..BATCH_COUNT {
        let writes = (0..BATCH_SIZE).map(|_| build_transfer());
        assert!(
            block_on(client.execute_batch(&Vec::from_iter(writes)))
                .iter()
                .all(Result::is_ok)
        );
    }
    let mut process = Command::new(PROGRAM)
        .current_dir(cluster.directory.get_root())
        .args("statement 1 --json --config bank-1/bank.toml".split(' '))
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    // The process cannot exit while more than the capacity of the pipe is unread.
    let (mut stdout, mut text, mut peak_kb) = (process.stdout.take().unwrap(), Vec::new(), None);
    while (&mut stdout).take(1 << 20).read_to_end(&mut text).unwrap() > 0 {
        peak_kb = peak_kb.max(read_peak_memory(process.id()));
    }
    assert!(process.wait().unwrap().success());
    let statement: Value = serde_json::from_slice(&text).unwrap();
    let entries = statement["entries"].as_array().unwrap();
    assert_eq!(entries.len(), BATCH_COUNT * BATCH_SIZE);
    assert_eq!(
        entries[entries.len() - 1]["balance"],
        statement["closing_balance"]
    );
    assert!(peak_kb.unwrap() < 150_000, "peak_kb={peak_kb:?}");
}
