//! CSV files whose ids or references another program has rewritten.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use heronfield_client::{BankConfig, Client, Limits, WriteId};
use heronfield_csv::TransferFile;
use heronfield_formats::identity::derive_id;
use heronfield_protocol::{Command, TermsDigest, Timestamp};
use heronfield_submission::Progress;
use heronfield_submission::duplicates::{WriteLimit, hash_digit_mask, read_paid_range};

use super::csv::{HEADER, TERMS};
use super::{format_balance, write_file};
use crate::exactly_once::redated_writes::build_transfer;
use crate::support::{BackgroundCommand, IsoPayment, TestCluster};

const TIME: &str = "2026-12-15T09:30:45Z";

fn format_file(id: &str, time: &str, amount: i64) -> String {
    format!("{HEADER},currency\n{id},{time},1,2,{amount}.00,EUR\n")
}

#[test]
fn refuse_a_paid_row_under_a_rewritten_id() {
    let cluster = TestCluster::start_cluster("");
    // Like a row that an earlier release paid, this one has no id pattern on the ledger.
    let hashed_id = derive_id("Łódź-1").to_string();
    let cases = [
        (hashed_id.as_str(), "Lodz-1", TIME),
        ("Dvoák-1", "Dvorak-1", TIME),
        ("3-27", "adr.27", TIME),
        ("2027-01", "Jan-27", TIME),
        ("2027/1", "acme-27", TIME),
        ("Ж1004", "1004", TIME),
        ("ΤΙΜ-1001", "TIM-1001", TIME),
        ("12345678901234567", "12345678901234500", TIME),
        ("007", "7", "2026-12-15 09:30"),
        ("20270109-01", "20270109-1", "2026-12-15T09:40:45Z"),
        ("OCT1", "1-Okt", "2026-12-15T09:40:45Z"),
    ];
    for (amount, (original, copy, copy_time)) in (1..).zip(cases) {
        let original = format_file(original, TIME, amount);
        cluster.submit_csv(&original, "").expect_success();
        let copy = format_file(copy, copy_time, amount) + &format!("new-1,{TERMS},99,EUR\n");
        cluster
            .submit_csv(copy, "")
            .expect_failure("already paid under another id")
            .expect_failure("--new-payments");
        cluster.submit_csv(&original, "").expect_success();
    }
    assert_eq!(cluster.read_balance(2), format_balance(6600));
}

#[test]
fn pay_equal_amounts_that_are_other_payments() {
    let cluster = TestCluster::start_cluster("");
    for (id, time, options) in [
        ("invoice-17", TIME, ""),
        ("invoice-18", TIME, ""),
        ("order-17", "2026-12-15T09:30:46Z", ""),
        ("acme-27", "2026-12-15T09:40:45Z", ""),
        ("6d0f8a52-1c3e-4b7a-8e94-2f5a7c1d9b38", TIME, ""),
        ("bonus-1", TIME, "--new-payments"),
        ("bonus-1", TIME, ""),
    ] {
        cluster
            .submit_csv(format_file(id, time, 1), options)
            .expect_success();
    }
    // The file has the id under which its content was paid.
    let text = format_file("a-1", TIME, 2);
    cluster.submit_csv(&text, "").expect_success();
    cluster
        .submit_csv(format!("{text}b-1,{TIME},1,2,2,EUR\n"), "")
        .expect_success();
    assert_eq!(cluster.read_balance(2), format_balance(1000));
}

/// `acme-27` has the shape of `janv-27`, into which a spreadsheet turns `2027/1`.
#[test]
#[should_panic(expected = "may be a duplicate")]
fn pay_an_equal_amount_after_an_id_in_the_shape_of_a_date() {
    let cluster = TestCluster::start_cluster("");
    for (id, time) in [("2027/1", TIME), ("acme-27", "2026-12-15T09:40:45Z")] {
        cluster
            .submit_csv(format_file(id, time, 1), "")
            .expect_success();
    }
}

#[test]
#[should_panic(expected = "is_paid_twice")]
fn find_a_converted_row_that_returns_as_an_iso_payment() {
    let cluster = TestCluster::start_cluster("");
    let text = format!(
        "{HEADER}\nŁódź-1,{},1,2,8.50\n",
        IsoPayment::FIRST.created_at
    );
    cluster.submit_csv(text, "").expect_success();
    let document = IsoPayment::REGENERATED
        .format_payment()
        .replace("TILL01", "Lodz-1");
    cluster.submit_content("message.xml", &document);
    let is_paid_twice = cluster.read_balance(2) == format_balance(1700);
    assert!(!is_paid_twice);
}

#[test]
fn pay_a_file_once_under_any_encoding() {
    let cluster = TestCluster::start_cluster("");
    let text = format_file("Zamówienie-1", TIME, 5) + "a-1,1970-01-01,1,3,1,EUR\n";
    cluster.submit_csv(&text, "");
    for encoding in ["windows-1250", "windows-1252", "koi8-r", "gbk"] {
        cluster
            .submit_csv(&text, &format!("--encoding {encoding}"))
            .expect_failure("already paid under another id");
    }
    assert_eq!(cluster.read_balance(2), format_balance(500));
}

#[test]
fn pay_one_of_several_concurrent_copies() {
    let cluster = TestCluster::start_cluster("--rtt-ms 100");
    let copies = [
        ("Łódź-1", TIME),
        ("Lodz-1", TIME),
        ("odz-1", "2026-12-15 09:30"),
    ];
    let commands = copies.map(|(id, time)| {
        write_file(&cluster, id, &format_file(id, time, 5));
        let arguments = format!("submit {id} --config bank-1/bank.toml");
        BackgroundCommand::start_program(cluster.directory.get_root(), &arguments)
    });
    let mut results = commands.map(BackgroundCommand::wait_for_exit);
    results.sort_by_key(|result| result.exit_code);
    assert_eq!(cluster.read_balance(2), format_balance(500));
    results[0].expect_success();
    for result in &results[1..] {
        result.expect_failure("may be a duplicate");
    }
}

#[test]
fn pay_a_rejected_row_under_a_new_id() {
    let cluster = TestCluster::start_cluster("");
    let submit_id = |id| cluster.submit_csv(format!("{HEADER}\n{id},{TIME},1,1001,5.00\n"), "");
    submit_id("a-1").expect_failure("1 of 1 transfers were rejected");
    cluster
        .run_command("account open 1001 --currency EUR --config bank-1/bank.toml")
        .expect_success();
    submit_id("a-1-retry").expect_success();
    submit_id("A-1-RETRY").expect_failure("may be a duplicate");
    assert_eq!(cluster.read_balance(1), format_balance(-500));
}

#[test]
fn keep_the_first_result_of_an_id_that_is_used_again() {
    let cluster = TestCluster::start_cluster("");
    let text = format!("{HEADER},reference\nrent,{TIME},1,2,17.00,Müller\n");
    cluster.submit_csv(&text, "").expect_success();
    let first_results = cluster.read_file("rows.csv.results.csv");
    for (old, new, exit_code, expected) in [
        ("ü", "?", 3, "unknown,id_conflict"),
        ("12-15", "12-16", 3, "unknown,id_conflict"),
        ("17.00", "18.00", 1, "rejected,id_conflict"),
    ] {
        let result = cluster.submit_csv(text.replace(old, new), "");
        assert_eq!(result.exit_code, Some(exit_code), "{result:#?}");
        assert_eq!(cluster.read_file("rows.csv.results.csv"), first_results);
        assert_eq!(
            cluster.read_file("rows.csv.results.2.csv"),
            first_results.replace("applied,ok", expected)
        );
    }
    let document = IsoPayment::FIRST.format_payment();
    cluster.expect_status_report(&document, 0, &["ACSC"]);
    cluster.expect_status_report(&document.replace("8.50", "9.50"), 1, &["RJCT"]);
    assert!(
        cluster
            .read_file("message.xml.pacs.002.xml")
            .contains("ACSC")
    );
    assert_eq!(cluster.read_balance(2), format_balance(2550));
}

#[test]
fn give_the_first_outcome_to_a_payment_in_the_other_format() {
    let cluster = TestCluster::start_cluster("");
    let (document, time) = (
        IsoPayment::FIRST.format_payment(),
        IsoPayment::FIRST.created_at,
    );
    let text =
        format!("{HEADER},reference\nTILL01,{time},1,2,8.50,E-1\nTILL02,{time},1,2,8.50,E-1\n");
    cluster.expect_status_report(&document, 0, &["ACSC"]);
    cluster.submit_csv(text, "").expect_success();
    cluster.expect_status_report(&document.replace("TILL01", "TILL02"), 0, &["ACSC"]);
    assert_eq!(cluster.read_balance(2), format_balance(1700));
}

fn write_70000_markers(client: &Client) {
    let markers = (0..70_000).map(|_| WriteId::generate_unique().build_write(Command::Marker));
    pollster::block_on(client.execute_batch(&Vec::from_iter(markers)));
}

#[test]
fn stop_a_search_whose_estimate_exceeds_the_limit() {
    let cluster = TestCluster::start_cluster("");
    let client = cluster.connect_bank(1);
    write_70000_markers(&client);
    for (sample_count, max_count, expected) in [
        (1000, 60_000, false),
        (1000, 80_000, true),
        (80_000, 60_000, true),
    ] {
        let (limit, last_count) = (
            WriteLimit {
                sample_count,
                max_count,
            },
            Cell::new(0),
        );
        let record_progress = |progress| {
            if let Progress::CheckingDuplicates { read_count, .. } = progress {
                last_count.set(read_count);
            }
        };
        let read = read_paid_range(&client, 0..70_000, Some(limit), |_, _| {}, record_progress);
        let is_complete = pollster::block_on(read).map(|write_count| write_count.is_some());
        assert_eq!(is_complete, Ok(expected), "limit={limit:?}");
        assert_eq!(last_count.get() > 1000, expected, "limit={limit:?}");
    }
}

#[test]
fn continue_a_long_search_after_an_outage() {
    let cluster = TestCluster::start_cluster("");
    write_70000_markers(&cluster.connect_bank(1));
    let config = BankConfig::load_file(cluster.directory.get_bank_config_path(1)).unwrap();
    let limits = Limits {
        timeout: Duration::from_secs(4),
        ..Limits::default()
    };
    let client = Client::connect_with_limits(&config, limits).unwrap();
    let (cluster, read_counts) = (RefCell::new(cluster), RefCell::new(Vec::new()));
    let has_restarted = Cell::new(false);
    let inject_outage = |progress| {
        let Progress::CheckingDuplicates { read_count, .. } = progress else {
            return;
        };
        let mut read_counts = read_counts.borrow_mut();
        match read_counts[..] {
            // This stands for a long read.
            [] => std::thread::sleep(3 * limits.timeout),
            [_] => cluster.borrow_mut().kill_replicas(0..3),
            [.., last_count] if last_count == read_count && !has_restarted.replace(true) => {
                cluster.borrow_mut().restart_replicas(0..3)
            }
            _ => {}
        }
        read_counts.push(read_count);
    };
    let result = pollster::block_on(read_paid_range(
        &client,
        0..70_000,
        None,
        |_, _| {},
        inject_outage,
    ));
    let is_complete = result.map(|write_count| write_count.is_some());
    assert_eq!((is_complete, has_restarted.get()), (Ok(true), true));
    assert_eq!(read_counts.borrow().last(), Some(&70_000));
}

#[test]
fn search_the_records_once_for_rows_of_earlier_releases() {
    expect_single_search(&TestCluster::start_cluster("--rules-version 4"));
}

fn pay_row_of_release_0_4(client: &Client, id: &str, amount: i64) {
    let mask = vec![hash_digit_mask(id)].try_into().unwrap();
    let digest = TermsDigest::hash_fields(&["csv"]).with_fingerprints(mask);
    let write = build_transfer(derive_id(id), Timestamp::read_clock(), amount)
        .with_terms_digest(Some(digest));
    pollster::block_on(client.execute_operation(write)).unwrap();
}

#[test]
fn search_the_records_after_a_row_of_release_0_4_once() {
    let cluster = TestCluster::start_cluster("--rules-version 4");
    pay_row_of_release_0_4(&cluster.connect_bank(1), "Kraków-1", 500);
    expect_single_search(&cluster);
    cluster
        .submit_csv(format_file("Krakow-1", TIME, 5), "")
        .expect_failure("already paid under another id");
}

/// Checks a file with one row under a limit of 60,000 writes. Drops the check when a second read passes `stop_count`
/// records; the first is that for equal times. Returns the error of the file, if any, and each new record count of a read.
fn check_row_with_limit(
    client: &Client,
    id: &str,
    amount: i64,
    stop_count: u64,
) -> (String, Vec<u64>) {
    let limit = WriteLimit {
        sample_count: 1000,
        max_count: 60_000,
    };
    let text = format_file(id, TIME, amount);
    let mut file = TransferFile::read_file(text.as_bytes(), Default::default()).unwrap();
    let (stop_signal, record_counts) = (tokio::sync::Notify::new(), RefCell::new(Vec::new()));
    let (last_read_count, pass_count) = (Cell::new(0), Cell::new(0));
    let record_progress = |progress| {
        let Progress::CheckingDuplicates {
            read_count,
            record_count,
        } = progress
        else {
            return;
        };
        record_counts.borrow_mut().push(record_count);
        record_counts.borrow_mut().dedup();
        if last_read_count.replace(read_count) < stop_count
            && read_count >= stop_count
            && pass_count.replace(pass_count.get() + 1) == 1
        {
            stop_signal.notify_one();
        }
    };
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        tokio::select! {
            biased;
            () = stop_signal.notified() => {}
            result = file.check_duplicates_with_limit(client, limit, record_progress) => {
                result.unwrap();
            }
        }
    });
    let error = file.get_errors().map(ToString::to_string);
    (error.unwrap_or_default(), record_counts.into_inner())
}

#[test]
fn index_more_writes_than_the_limit_once_and_resume_after_an_interruption() {
    let cluster = TestCluster::start_cluster("--rules-version 4");
    let client = cluster.connect_bank(1);
    for (id, amount) in [("Kraków-1", 500), ("Poznań-1", 600)] {
        pay_row_of_release_0_4(&client, id, amount);
        write_70000_markers(&client);
    }
    // Only the search for rows of earlier releases is exempt from the limit.
    let (error, _) = check_row_with_limit(&client, "Łódź-1", 1, u64::MAX);
    assert!(error.contains("or more writes"), "error={error}");
    let (error, record_counts) = check_row_with_limit(&client, "invoice-1", 1, 100_000);
    assert!(
        error.is_empty() && record_counts.last() > Some(&140_000),
        "error={error} record_counts={record_counts:?}"
    );
    let (error, record_counts) = check_row_with_limit(&client, "invoice-1", 1, u64::MAX);
    assert!(
        error.is_empty()
            && (70_000..100_000).contains(&record_counts[1])
            && record_counts.last() < Some(&30_000),
        "error={error} record_counts={record_counts:?}"
    );
    for (id, amount) in [("Krakow-1", 5), ("Poznan-1", 6)] {
        let (error, record_counts) = check_row_with_limit(&client, id, amount, u64::MAX);
        assert!(
            error.contains("already paid under another id") && record_counts[1] < 30_000,
            "error={error} record_counts={record_counts:?}"
        );
    }
}

#[test]
#[should_panic(expected = "or more writes")]
fn pay_a_zero_padded_id_after_more_writes_than_the_limit() {
    let cluster = TestCluster::start_cluster("");
    let client = cluster.connect_bank(1);
    write_70000_markers(&client);
    let (error, _) = check_row_with_limit(&client, "000017", 1, u64::MAX);
    assert!(error.is_empty(), "error={error}");
}

/// Checks that of two files, only the first reads the 70,000 writes before them.
fn expect_single_search(cluster: &TestCluster) {
    let client = cluster.connect_bank(1);
    write_70000_markers(&client);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    // The last read is that of the week.
    let record_counts = [(); 2].map(|()| {
        let text = format_file("invoice-1", TIME, 1);
        let mut file = TransferFile::read_file(text.as_bytes(), Default::default()).unwrap();
        let last_count = Cell::new(0);
        let record_progress = |progress| {
            if let Progress::CheckingDuplicates { record_count, .. } = progress {
                last_count.set(record_count);
            }
        };
        assert!(
            runtime
                .block_on(file.check_duplicates(&client, record_progress))
                .is_ok()
        );
        last_count.get()
    });
    assert!(
        record_counts[0] >= 70_000 && record_counts[1] < 10_000,
        "record_counts={record_counts:?}"
    );
}
