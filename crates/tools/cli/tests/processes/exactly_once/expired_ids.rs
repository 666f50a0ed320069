//! Ids that have left the ledger's state, which the id index refuses and the archives answer.

use std::fmt::Write;
use std::fs;

use heronfield_client::{QueryError, WriteId, get_result_code};
use heronfield_csv::TransferFile;
use heronfield_formats::identity::{convert_to_id, derive_id};
use heronfield_formats::time::{format_time, parse_time};
use heronfield_protocol::{
    AccountId, Command, Digest, Operation, ResultCode, TermsDigest, Timestamp,
};
use heronfield_submission::duplicates::hash_digit_mask;
use pollster::block_on;
use serde_json::json;

use super::redated_writes::build_transfer;
use crate::gateway::Gateway;
use crate::support::{
    BackgroundCommand, CSV_HEADER, IsoPayment, TestCluster, list_entries, wait_until,
};

pub(super) const CONFIG: &str = "--config bank-1/bank.toml";
pub(super) const ID: &str = "8a562c67-ca16-48ba-b074-65581be6f011";
pub(super) const OTHER_ID: &str = "0d6f2b7e-5c1a-4e0b-9a43-7be1c2d94f55";
pub(super) const FIRST_DATE: &str = IsoPayment::FIRST.created_at;
pub(super) const LATER_DATE: &str = IsoPayment::REGENERATED.created_at;

pub fn start_cluster(archive_policy: &str) -> TestCluster {
    TestCluster::start_cluster(&format!(
        "--retention 50KB --replica-setting archive=\"{archive_policy}\""
    ))
}

/// Writes as bank 3 until every present record has left the state.
pub fn expire_records(cluster: &TestCluster) {
    let client = cluster.connect_bank(3);
    let read_range = || block_on(client.find_range(None, None, None)).unwrap();
    let record_count = read_range().record_count;
    wait_until("the records have expired", || {
        let markers = (0..2048).map(|_| WriteId::generate_unique().build_write(Command::Marker));
        block_on(client.execute_batch(&Vec::from_iter(markers)));
        read_range().start_index >= record_count
    });
}

/// Writes as bank 3 until `is_removed` holds. An expired segment is archived or deleted only once the
/// older base image is past it, and only new records cause images.
pub fn wait_for_segment_removal(cluster: &TestCluster, is_removed: impl Fn() -> bool) {
    let client = cluster.connect_bank(3);
    wait_until("the expired segment has left the state directory", || {
        let markers = (0..64).map(|_| WriteId::generate_unique().build_write(Command::Marker));
        block_on(client.execute_batch(&Vec::from_iter(markers)));
        is_removed()
    });
}

/// Lets every present record expire and leave the state directories, and stops the replicas.
fn archive_records(cluster: &mut TestCluster) {
    (0..3).for_each(|_| expire_records(cluster));
    let client = cluster.connect_bank(3);
    let range = block_on(client.find_range(None, None, None)).unwrap();
    let number = range.start_index / client.get_genesis().parameters.segment_record_count - 1;
    let directories =
        Vec::from_iter((0..7).map(|index| cluster.directory.get_data_directory(index)));
    let name = format!("state/segment-{number:010}.v1");
    wait_for_segment_removal(cluster, || {
        directories
            .iter()
            .all(|directory| !directory.join(&name).exists())
    });
    (0..7).for_each(|index| cluster.stop_replica(index));
}

/// Lets every present record expire, and removes the expired ones from all replicas and their archives.
pub fn delete_records(cluster: &mut TestCluster) {
    archive_records(cluster);
    for index in 0..7 {
        let archive = cluster.directory.get_data_directory(index).join("archive");
        if archive.exists() {
            fs::remove_dir_all(archive).unwrap();
        }
    }
    cluster.restart_replicas(0..7);
}

pub(super) fn format_transfer(id: &str, created_at: &str) -> String {
    format!("transfer --from 1 --to 2 --amount 1 --id {id} --created-at {created_at} {CONFIG}")
}

#[test]
fn answer_expired_id_under_later_date_in_commands() {
    let cluster = start_cluster("keep");
    let version_7_id = WriteId::generate_unique().id;
    let commands = [
        format!("transfer --from 1 --to 2 --amount 1 --id {version_7_id}"),
        format!("hold create --from 1 --to 2 --amount 4 --expires-in 600 --id {ID}"),
        format!("hold post {ID} --amount 2 --id {OTHER_ID}"),
    ];
    let run_commands = |date: &str| {
        commands.each_ref().map(|command| {
            cluster
                .run_command(&format!("{command} --created-at {date} {CONFIG}"))
                .expect_success()
        })
    };
    let first_results = run_commands(FIRST_DATE);
    expire_records(&cluster);
    let now = format_time(Timestamp::read_clock()).to_string();
    for (first, repeat) in first_results.iter().zip(run_commands(&now)) {
        assert_eq!(repeat["sequence"], first["sequence"]);
        assert_eq!(repeat["repeat_of"], FIRST_DATE);
    }
    assert_eq!(cluster.read_balance(2), "1000000003.00");
}

#[test]
fn answer_expired_ids_under_later_date_in_files() {
    let cluster = start_cluster("keep");
    cluster
        .run_command(&format!(
            "account open 1001 --currency EUR --id {ID} --created-at {FIRST_DATE} {CONFIG}"
        ))
        .expect_success();
    // The last row funds the second, which is rejected before it.
    let rows = format!("{CSV_HEADER}a1,DATE,1,2,1,\na2,DATE,1001,2,5,\na3,DATE,1,1001,5,\n");
    cluster.submit_content("rows.csv", &rows.replace("DATE", FIRST_DATE));
    cluster.expect_status_report(&IsoPayment::FIRST.format_payment(), 0, &["ACSC"]);
    expire_records(&cluster);
    let summary = cluster
        .submit_content("rows.csv", &rows.replace("DATE", LATER_DATE))
        .parse_json();
    assert_eq!(
        summary["results"],
        json!({ "ok": 2, "insufficient_funds": 1 })
    );
    cluster.expect_status_report(
        &IsoPayment::REGENERATED.format_payment(),
        0,
        &["ACSC", "repeat"],
    );
    let other_payment = IsoPayment {
        creditor: "Shop Three",
        ..IsoPayment::REGENERATED
    };
    cluster.expect_status_report(&other_payment.format_payment(), 1, &["RJCT", "AM05"]);
    assert_eq!(cluster.read_balance(2), "1000000009.50");
}

#[test]
fn pay_no_expired_id_again_without_its_diacritics() {
    let mut cluster = start_cluster("keep");
    let submit_ids = |cluster: &TestCluster, ids: &[&str], date: &str| {
        let rows = String::from_iter(ids.iter().map(|id| format!("{id},{date},1,2,1,\n")));
        cluster.submit_content("rows.csv", &format!("{CSV_HEADER}{rows}"))
    };
    submit_ids(&cluster, &["Łódź-1", "rent-1"], FIRST_DATE).expect_success();
    expire_records(&cluster);
    submit_ids(&cluster, &["Lodz-1"], FIRST_DATE).expect_failure("1 of 1 transfers is unknown");
    submit_ids(&cluster, &["Lodz-1"], LATER_DATE).expect_failure("already paid under another id");
    submit_ids(&cluster, &["Łódź-1", "rent-1"], FIRST_DATE).expect_success();
    // With a gap in the archives, only the used id and its possible conversion stay unknown.
    delete_records(&mut cluster);
    submit_ids(&cluster, &["Lodz-1"], LATER_DATE).expect_failure("history_unavailable");
    let summary = submit_ids(&cluster, &["rent-1", "rent-2"], LATER_DATE).parse_json();
    assert_eq!(summary["results"], json!({ "ok": 1, "id_used": 1 }));
    assert_eq!(cluster.read_balance(2), "1000000003.00");
}

/// Writes what the release with format 3 wrote before it paid `minor_units` from account 1 to account 2 under `id`.
fn write_spelling_marker(cluster: &TestCluster, id: &str, spelling: &str, minor_units: i64) {
    let fields = (spelling, 1_u64, 2_u64, minor_units);
    let marker_id = convert_to_id(Digest::compute_encoded("heronfield/simplified-id", &fields));
    let created_at = parse_time(FIRST_DATE, None).unwrap();
    let write = Operation::build_write(marker_id, created_at, Command::Marker)
        .with_terms_digest(Some(TermsDigest::hash_fields(&[id])));
    block_on(cluster.connect_bank(1).execute_operation(write)).unwrap();
}

#[test]
fn settle_no_expired_id_again_without_its_diacritics() {
    let mut cluster = TestCluster::start_cluster(
        "--retention 50KB --rules-version 4 --replica-setting archive=\"keep\"",
    );
    let original = IsoPayment::FIRST
        .format_payment()
        .replace("TILL01", "Łódź-1");
    let converted = IsoPayment::FIRST
        .format_payment()
        .replace("TILL01", "Lodz-1");
    cluster.expect_status_report(&IsoPayment::FIRST.format_payment(), 0, &["ACSC"]);
    write_spelling_marker(&cluster, "Łódź-1", "Lodz-1", 850);
    cluster.settle_as_earlier_release(&original);
    expire_records(&cluster);
    let redated = converted.replace(FIRST_DATE, LATER_DATE);
    cluster.expect_status_report(&redated, 3, &["PDNG", "AM05", "diacritics"]);
    let row = format!("{CSV_HEADER}Lodz-1,{LATER_DATE},1,2,8.50,\n");
    cluster
        .submit_csv(row, "")
        .expect_failure("differs only in diacritics");
    cluster.expect_status_report(&converted, 3, &["PDNG", "AM05", "diacritics"]);
    cluster.expect_status_report(&original, 0, &["ACSC"]);
    // With a gap in the archives, neither has an outcome.
    delete_records(&mut cluster);
    cluster.expect_status_report(&IsoPayment::FIRST.format_payment(), 3, &["PDNG", "id_used"]);
    cluster.expect_status_report(&redated, 3, &["PDNG"]);
    cluster.expect_status_report(&converted.replace("Lodz-1", "Lodz-2"), 3, &["PDNG", "NARR"]);
    assert_eq!(cluster.read_balance(2), "1000000017.00");
}

#[test]
fn pay_other_file_after_markers_of_an_appended_row_have_expired() {
    let cluster = start_cluster("keep");
    let submit_rows = |rows: &[(&str, &str)]| {
        let rows = rows
            .iter()
            .map(|(id, date)| format!("{id},{date},1,2,1,\n"));
        cluster.submit_content(
            "rows.csv",
            &format!("{CSV_HEADER}{}", String::from_iter(rows)),
        )
    };
    let other_date = format_time(Timestamp::read_clock()).to_string();
    let rows = [("Łódź-1", FIRST_DATE), ("Łódź-2", LATER_DATE)];
    submit_rows(&rows[..1]).expect_success();
    expire_records(&cluster);
    submit_rows(&rows).expect_success();
    expire_records(&cluster);
    submit_rows(&[("invoice-9", &other_date)]).expect_success();
    let now = format_time(Timestamp::read_clock()).to_string();
    submit_rows(&[("Lodz-2", &now)]).expect_failure("already paid under another id");
    assert_eq!(cluster.read_balance(2), "1000000003.00");
}

#[test]
fn refuse_a_copy_of_an_appended_row_after_the_first_row_has_left_the_id_index() {
    const SPAN_RECORD_COUNT: u64 = 64 * 256;
    let cluster = TestCluster::start_cluster(
        "--parameter segment_record_count=256 --parameter retention_bytes=50000 --parameter min_retention_us=0 \
         --parameter id_retention_us=1 --parameter id_span_segment_count=64 --replica-setting archive=\"keep\"",
    );
    let (payer, other_bank) = (cluster.connect_bank(1), cluster.connect_bank(3));
    let first_content = format!("{CSV_HEADER}Łódź-1,{FIRST_DATE},1,2,1,\n");
    cluster.submit_csv(&first_content, "").expect_success();
    let lookup = payer.build_lookup(derive_id("Łódź-1"), Some(Timestamp(u64::MAX)));
    expire_records(&cluster);
    wait_for_segment_removal(&cluster, || {
        let range = block_on(other_bank.find_range(None, None, None)).unwrap();
        range.record_count >= SPAN_RECORD_COUNT
    });
    let content = format!("{first_content}Kraków-2,{LATER_DATE},1,2,7,\n");
    cluster.submit_csv(content, "").expect_success();
    wait_for_segment_removal(&cluster, || {
        get_result_code(&block_on(payer.execute_operation(lookup.clone())))
            == Some(ResultCode::NotFound)
    });
    let now = format_time(Timestamp::read_clock());
    let copy = format!("{CSV_HEADER}Krakow-2,{now},1,2,7,\n");
    cluster
        .submit_csv(copy, "")
        .expect_failure("already paid under another id");
    assert_eq!(cluster.read_balance(2), "1000000008.00");
}

#[test]
fn refuse_a_copy_of_a_row_whose_markers_have_left_the_id_index() {
    let cluster = TestCluster::start_cluster(
        "--parameter segment_record_count=256 --parameter retention_bytes=50000 --parameter min_retention_us=0 \
         --parameter id_retention_us=1 --parameter id_span_segment_count=4 --replica-setting archive=\"keep\"",
    );
    let content = format!("{CSV_HEADER}000018,{FIRST_DATE},1,2,7,\n");
    cluster.submit_csv(content, "").expect_success();
    let payer = cluster.connect_bank(1);
    let lookup = payer.build_lookup(derive_id("000018"), Some(Timestamp(u64::MAX)));
    wait_until("the id has left the id index", || {
        expire_records(&cluster);
        get_result_code(&block_on(payer.execute_operation(lookup.clone())))
            == Some(ResultCode::NotFound)
    });
    cluster
        .submit_csv(format!("{CSV_HEADER}18,{LATER_DATE},1,2,7,\n"), "")
        .expect_failure("already paid under another id");
    assert_eq!(cluster.read_balance(2), "1000000007.00");
}

/// Neither the id index nor an archive has anything of the row, so even its unchanged id would be paid under a new date.
#[test]
#[should_panic(expected = "is_paid_twice")]
fn refuse_a_copy_of_a_row_whose_markers_and_record_are_gone() {
    let mut cluster = TestCluster::start_cluster(
        "--parameter segment_record_count=256 --parameter retention_bytes=50000 --parameter min_retention_us=0 \
         --parameter id_retention_us=1 --parameter id_span_segment_count=4 --replica-setting archive=\"keep\"",
    );
    let content = format!("{CSV_HEADER}Kraków-1,{FIRST_DATE},1,2,7,\n");
    cluster.submit_csv(content, "").expect_success();
    let payer = cluster.connect_bank(1);
    // The markers precede the row.
    let lookup = payer.build_lookup(derive_id("Kraków-1"), Some(Timestamp(u64::MAX)));
    wait_until("the id has left the id index", || {
        expire_records(&cluster);
        get_result_code(&block_on(payer.execute_operation(lookup.clone())))
            == Some(ResultCode::NotFound)
    });
    delete_records(&mut cluster);
    cluster.submit_csv(format!("{CSV_HEADER}Krakow-1,{LATER_DATE},1,2,7,\n"), "");
    let is_paid_twice = cluster.read_balance(2) == "1000000014.00";
    assert!(!is_paid_twice);
}

#[test]
fn repeat_a_file_whose_markers_exceed_the_retention() {
    let cluster = start_cluster("keep");
    let rows =
        (0..10_000).map(|index| format!("Łódź-{index},2026-12-01T09:00:00.{index:06}Z,1,2,1,\n"));
    let content = format!("{CSV_HEADER}{}", String::from_iter(rows));
    for _ in 0..3 {
        cluster.submit_csv(&content, "").expect_success();
    }
    expect_later_file_paid_after_expiry(&cluster);
    assert_eq!(cluster.read_balance(2), "1000010001.00");
}

/// Acts like a submission that is interrupted between its markers and its payments.
fn write_file_markers(cluster: &TestCluster, content: &str) {
    let mut file = TransferFile::read_file(content.as_bytes(), Default::default()).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(async {
        let client = cluster.connect_bank(1);
        file.prepare_rows(&client, Default::default(), Timestamp::read_clock())
            .await
            .unwrap();
        file.check_duplicates(&client, |_| {}).await.unwrap();
    });
}

#[test]
fn pay_file_whose_markers_have_expired() {
    let cluster = start_cluster("keep");
    let content = format!("{CSV_HEADER}Łódź-1,{FIRST_DATE},1,2,1,\n");
    write_file_markers(&cluster, &content);
    expire_records(&cluster);
    cluster
        .submit_content("rows.csv", &content)
        .expect_success();
    assert_eq!(cluster.read_balance(2), "1000000001.00");
}

#[test]
fn write_markers_before_the_payments_of_a_file_with_an_expired_row() {
    let cluster = start_cluster("keep");
    let old_content = format!("{CSV_HEADER}invoice-1,{FIRST_DATE},1,2,1,\n");
    cluster
        .submit_content("rows.csv", &old_content)
        .expect_success();
    expire_records(&cluster);
    let content = format!("{old_content}Łódź-1,{LATER_DATE},1,2,2,\n");
    write_file_markers(&cluster, &content);
    cluster
        .submit_content("rows.csv", &content.replace("Łódź", "Lodz"))
        .expect_failure("is being submitted under other ids, or was interrupted");
    expect_later_file_paid_after_expiry(&cluster);
}

/// Checks that no record raises the horizon of bank 1 to `LATER_DATE`.
fn expect_later_file_paid_after_expiry(cluster: &TestCluster) {
    expire_records(cluster);
    let content = format!("{CSV_HEADER}salary-1,{LATER_DATE},1,2,1,\n");
    cluster
        .submit_content("later.csv", &content)
        .expect_success();
}

#[test]
fn pay_later_file_after_the_ordering_markers_of_writes_have_expired() {
    let cluster = start_cluster("keep");
    let rows =
        (0..5000).map(|index| format!("row-{index},2026-12-01T09:00:00.{index:06}Z,1,2,1,\n"));
    let content = format!("{CSV_HEADER}{}", String::from_iter(rows));
    cluster
        .submit_content("rows.csv", &content)
        .expect_success();
    expect_later_file_paid_after_expiry(&cluster);
    // The ordering markers are now `too_old`.
    cluster
        .submit_content("rows.csv", &content)
        .expect_success();
    assert_eq!(cluster.read_balance(2), "1000005001.00");
}

#[test]
fn pay_later_file_after_several_requests_of_reads() {
    let cluster = start_cluster("keep");
    let reads = vec![Operation::GetAccount(AccountId(1)); 5000];
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let answers = runtime.block_on(cluster.connect_bank(1).execute_in_order(&reads, |_| {}));
    assert!(answers.iter().all(Result::is_ok));
    expect_later_file_paid_after_expiry(&cluster);
}

#[test]
fn pay_later_file_after_the_markers_of_messages_have_expired() {
    let cluster = start_cluster("keep");
    // The second refusal follows the expiry of a marker for the same date.
    for id in ["TILL02", "TILL03"] {
        let refused = IsoPayment::FIRST
            .format_payment()
            .replace("TILL01", id)
            .replace(
                "<ChrgBr>",
                "<IntrBkSttlmDt>2099-01-01</IntrBkSttlmDt><ChrgBr>",
            );
        cluster.expect_status_report(&refused, 1, &["DT01"]);
        expire_records(&cluster);
    }
    cluster.expect_status_report(&IsoPayment::FIRST.format_payment(), 0, &["ACSC"]);
    // The second conflict has an expired date.
    for message_id in ["M-3", "M-4"] {
        let conflict = IsoPayment {
            message_id,
            amount: "9.00",
            ..IsoPayment::FIRST
        };
        cluster.expect_status_report(&conflict.format_payment(), 1, &["RJCT", "AM05"]);
        expire_records(&cluster);
    }
    expect_later_file_paid_after_expiry(&cluster);
}

#[test]
fn answer_expired_ids_through_old_and_new_gateway() {
    let cluster = start_cluster("keep");
    let terms =
        json!({ "debit_account": "1", "credit_account": "2", "amount": "1", "currency": "EUR" });
    let send_writes = |gateway: &Gateway, date: &str| {
        let mut transfer = terms.clone();
        (transfer["id"], transfer["created_at"]) = (ID.into(), date.into());
        let group = json!({ "id": OTHER_ID, "created_at": date, "legs": [terms] });
        let batch = json!({ "transfers": [transfer] });
        [
            gateway.post_json("/v1/transfers", &transfer).1,
            gateway.post_json("/v1/groups", &group).1,
            gateway.post_json("/v1/transfer-batches", &batch).1["results"][0].take(),
        ]
    };
    let old_gateway = Gateway::start_gateway(&cluster, 1, "");
    let mut expected = send_writes(&old_gateway, FIRST_DATE);
    expected
        .iter_mut()
        .for_each(|result| result["repeat_of"] = FIRST_DATE.into());
    expire_records(&cluster);
    for gateway in [old_gateway, Gateway::start_gateway(&cluster, 1, "")] {
        assert_eq!(send_writes(&gateway, LATER_DATE), expected);
        assert_eq!(
            gateway.get_json(&format!("/v1/transfers/{ID}")).1["write"]["sequence"],
            1
        );
    }
    assert_eq!(cluster.read_balance(2), "1000000002.00");
}

#[test]
fn report_outcome_of_expired_id() {
    let cluster = start_cluster("keep");
    let rows = format!("{CSV_HEADER}a,{FIRST_DATE},1,2,1,\n");
    cluster.submit_content("rows.csv", &rows).expect_success();
    let expected_results = cluster.read_file("rows.csv.results.csv");
    cluster.expect_status_report(&IsoPayment::FIRST.format_payment(), 0, &["ACSC"]);
    expire_records(&cluster);
    let run_command = |command: &str| {
        cluster
            .run_command(&format!("{command} {CONFIG}"))
            .expect_success()
    };
    for command in [
        "lookup a",
        &format!("lookup a --created-at {LATER_DATE}"),
        "receipt get a --output receipt.json",
    ] {
        // The lock of the file is the first write.
        assert_eq!(run_command(command)["sequence"], 2, "{command}");
    }
    cluster.expect_status_report(&IsoPayment::FIRST.format_status_request(true), 0, &["ACSC"]);
    cluster.submit_content("rows.csv", &rows).expect_success();
    assert_eq!(cluster.read_file("rows.csv.results.csv"), expected_results);
}

#[test]
fn include_archive_in_statement_without_start() {
    let cluster = start_cluster("keep");
    cluster
        .run_command(&format_transfer(ID, FIRST_DATE))
        .expect_success();
    expire_records(&cluster);
    let statement = cluster
        .run_command(&format!("statement 1 {CONFIG}"))
        .expect_success();
    assert_eq!(statement["entries"][0]["id"], ID);
    let gateway = Gateway::start_gateway(&cluster, 1, "");
    let (_, response) = gateway.get_json("/v1/accounts/1/statement");
    assert_eq!(response["first_page"]["entries"], statement["entries"]);
}

/// Account 1001 starts empty, so every second row needs the one before it. The file is larger than the
/// retention, and its second revision alternates between expired and new pairs.
#[test]
fn keep_row_order_in_concurrent_submissions() {
    const PAIR_COUNT: u64 = 2500;
    let cluster = start_cluster("keep");
    let root = cluster.directory.get_root();
    for revision in 0..2 {
        expire_records(&cluster);
        let now = Timestamp::read_clock();
        let mut text = String::from(CSV_HEADER);
        for index in 0..PAIR_COUNT {
            let suffix = index % 2 * revision;
            let [first_date, second_date] =
                [0, 1].map(|offset| format_time(Timestamp(now.0 + 2 * index + offset)));
            writeln!(text, "in-{index}-{suffix},{first_date},1,1001,1,").unwrap();
            writeln!(text, "out-{index}-{suffix},{second_date},1001,2,1,").unwrap();
        }
        fs::write(root.join("chain.csv"), text).unwrap();
        cluster
            .run_command(&format!(
                "account open 1001 --currency EUR --id {ID} --created-at {FIRST_DATE} {CONFIG}"
            ))
            .expect_success();
        let commands = [(); 3].map(|()| {
            BackgroundCommand::start_program(root, &format!("submit chain.csv {CONFIG}"))
        });
        let [killed, first, second] = commands;
        let balance = cluster.read_balance(2);
        wait_until("rows are applied", || {
            cluster.read_balance(2) != balance || root.join("chain.csv.results.csv").exists()
        });
        drop(killed);
        for command in [first, second] {
            command.wait_for_exit().expect_success();
        }
        fs::remove_file(root.join("chain.csv.results.csv")).unwrap();
    }
    assert_eq!(cluster.read_balance(2), "1000003750.00");
}

#[test]
fn execute_no_used_id_while_archives_have_gap() {
    let mut cluster = start_cluster("keep");
    cluster
        .run_command(&format_transfer(ID, FIRST_DATE))
        .expect_success();
    expire_records(&cluster);
    let archives = Vec::from_iter(
        (0..7).map(|index| cluster.directory.get_data_directory(index).join("archive")),
    );
    wait_for_segment_removal(&cluster, || {
        archives
            .iter()
            .all(|archive| archive.join("segment-0000000000.v1").exists())
    });
    // Keeps the files in `to`: a restarted replica may have archived another segment there.
    let rename_archives = |cluster: &mut TestCluster, from: &str, to: &str| {
        cluster.kill_replicas(0..7);
        for archive in &archives {
            let [source, destination] = [from, to].map(|name| archive.with_file_name(name));
            fs::create_dir_all(&destination).unwrap();
            for path in list_entries(&source) {
                fs::rename(&path, destination.join(path.file_name().unwrap())).unwrap();
            }
            // `rename` keeps a file if its destination is a hard link to it, as one that was archived again is.
            fs::remove_dir_all(source).unwrap();
        }
        cluster.restart_replicas(0..7);
    };
    rename_archives(&mut cluster, "archive", "../saved");
    let attempt = cluster.run_command(&format_transfer(ID, LATER_DATE));
    assert_eq!(attempt.expect_failure("id_used").exit_code, Some(3));
    cluster
        .run_command(&format!("statement 1 {CONFIG}"))
        .expect_failure("set `from` to");
    cluster
        .run_command(&format!("transfer --from 1 --to 2 --amount 2 {CONFIG}"))
        .expect_success();
    rename_archives(&mut cluster, "../saved", "archive");
    assert_eq!(
        cluster
            .run_command(&format_transfer(ID, LATER_DATE))
            .expect_success()["sequence"],
        1
    );
    assert_eq!(cluster.read_balance(2), "1000000003.00");
}

#[test]
fn pay_new_file_once_on_network_without_archive() {
    let mut cluster = start_cluster("discard");
    let genesis = cluster.connect_bank(1).get_genesis().clone();
    for (offset, date) in [(1, FIRST_DATE), (2, LATER_DATE)] {
        let marker = Operation::build_write(
            WriteId::generate_unique().id,
            Timestamp(genesis.timestamp.0 + offset),
            Command::Marker,
        );
        block_on(cluster.connect_bank(1).execute_operation(marker)).unwrap();
        expire_records(&cluster);
        let range = block_on(cluster.connect_bank(3).find_range(None, None, None)).unwrap();
        let name = format!(
            "state/segment-{:010}.v1",
            range.start_index / genesis.parameters.segment_record_count - 1
        );
        wait_for_segment_removal(&cluster, || {
            (0..7).all(|index| {
                !cluster
                    .directory
                    .get_data_directory(index)
                    .join(&name)
                    .exists()
            })
        });
        // A running replica may still read a discarded segment from memory.
        (0..7).for_each(|index| cluster.stop_replica(index));
        cluster.restart_replicas(0..7);
        let result = cluster.submit_content("rows.csv", &format!("{CSV_HEADER}a1,{date},1,2,1,\n"));
        let expected_results = [json!({ "ok": 1 }), json!({ "too_old": 1 })];
        assert_eq!(
            result.parse_json()["results"],
            expected_results[offset as usize - 1]
        );
    }
    assert_eq!(cluster.read_balance(2), "1000000001.00");
}

#[test]
fn look_up_an_expired_id_in_another_history() {
    let mut cluster =
        TestCluster::init_cluster("--retention 50KB --replica-setting archive=\"keep\"");
    let directories =
        Vec::from_iter((0..7).map(|index| cluster.directory.get_data_directory(index)));
    for directory in &directories {
        let mut copy = std::process::Command::new("cp");
        assert!(
            copy.arg("-r")
                .args([directory, &directory.with_file_name("initial")])
                .status()
                .unwrap()
                .success()
        );
    }
    // The same id has another sequence number in the second history.
    for (ids, expected_sequence) in [([ID, OTHER_ID], 1), ([OTHER_ID, ID], 2)] {
        cluster.restart_replicas(0..7);
        for id in ids {
            cluster
                .run_command(&format_transfer(id, FIRST_DATE))
                .expect_success();
        }
        (0..expected_sequence).for_each(|_| expire_records(&cluster));
        let lookup = cluster.run_command(&format!("lookup {ID} {CONFIG}"));
        assert_eq!(lookup.expect_success()["sequence"], expected_sequence);
        cluster.kill_replicas(0..7);
        for directory in directories.iter().filter(|_| expected_sequence == 1) {
            fs::remove_dir_all(directory).unwrap();
            fs::rename(directory.with_file_name("initial"), directory).unwrap();
        }
    }
}

#[test]
fn report_the_lookups_that_precede_a_repeated_payment() {
    let cluster = start_cluster("keep");
    let settled = IsoPayment::FIRST.format_payment();
    cluster.expect_status_report(&settled, 0, &["ACSC"]);
    expire_records(&cluster);
    let refused = IsoPayment {
        identifier: ("TxId", "TILL02"),
        ..IsoPayment::REGENERATED
    };
    let refused = refused.format_payment().replace(
        "<ChrgBr>",
        "<IntrBkSttlmDt>2099-01-01</IntrBkSttlmDt><ChrgBr>",
    );
    let request = IsoPayment::FIRST.format_status_request(true);
    let envelope = format!("<E>{refused}{request}{settled}</E>");
    cluster.expect_status_report(&envelope, 1, &["DT01", "ACSC"]);
    assert_eq!(cluster.read_balance(2), "1000000008.50");
}

/// The markers exceed the retention, so the first expire while the others are written.
#[test]
fn pay_file_whose_markers_expire_during_its_submission() {
    let cluster = start_cluster("keep");
    let now = Timestamp::read_clock();
    let rows = (0..5_000).map(|index| {
        let date = format_time(Timestamp(now.0 - 3_600_000_000 + index));
        format!("Łódź-{index},{date},1,2,1,\n")
    });
    let content = format!("{CSV_HEADER}{}", String::from_iter(rows));
    let summary = cluster
        .submit_content("rows.csv", &content)
        .expect_success();
    assert_eq!(summary["applied_count"], 5_000);
}

#[test]
fn compare_zero_padded_ids_without_their_records() {
    let mut cluster = start_cluster("keep");
    let submit_id = |cluster: &TestCluster, id: &str, date: &str, amount: u32| {
        cluster.submit_content(
            "rows.csv",
            &format!("{CSV_HEADER}{id},{date},1,2,{amount},\n"),
        )
    };
    submit_id(&cluster, "000017", FIRST_DATE, 1).expect_success();
    delete_records(&mut cluster);
    submit_id(&cluster, "17", LATER_DATE, 1).expect_failure("history_unavailable");
    submit_id(&cluster, "000018", LATER_DATE, 2).expect_success();
    submit_id(&cluster, "invoice-1", LATER_DATE, 4).expect_success();
    assert_eq!(cluster.read_balance(2), "1000000007.00");
}

#[test]
fn pay_another_id_after_the_record_of_one_with_diacritics_is_deleted() {
    let mut cluster = start_cluster("keep");
    let submit_row = |cluster: &TestCluster, id, date, amount| {
        cluster.submit_csv(format!("{CSV_HEADER}{id},{date},1,2,{amount},\n"), "")
    };
    let conversions = [
        ("Kraków-1", "Krakow-1", 1),
        ("Č1001", "1001", 2),
        ("2027-01", "janv-27", 3),
        ("Feb-27", "46419", 4),
        ("Счёт-5", "Счет-5", 5),
        ("3234567890123450000", "3234567890123456789", 6),
        ("SEPT2", "2-Sep", 7),
    ];
    let rows = conversions.map(|(id, _, amount)| format!("{id},{FIRST_DATE},1,2,{amount},\n"));
    cluster
        .submit_csv(format!("{CSV_HEADER}{}", rows.concat()), "")
        .expect_success();
    delete_records(&mut cluster);
    for (_, copy, amount) in conversions {
        submit_row(&cluster, copy, LATER_DATE, amount).expect_failure("history_unavailable");
    }
    for (id, amount) in [("invoice-1", 2), ("invoice-2", 1)] {
        submit_row(&cluster, id, LATER_DATE, amount).expect_success();
    }
    assert_eq!(cluster.read_balance(2), "1000000031.00");
}

#[test]
fn refuse_a_conversion_of_a_plain_id_whose_record_is_deleted() {
    let mut cluster = start_cluster("keep");
    let conversions = [
        ("12345678901234521", "12345678901234500", 1),
        ("SEPT2", "2-Sep", 2),
        ("1001", "1,001", 3),
        ("18", "000018", 4),
    ];
    let rows = conversions.map(|(id, _, amount)| format!("{id},{FIRST_DATE},1,2,{amount},\n"));
    cluster
        .submit_csv(format!("{CSV_HEADER}{}", rows.concat()), "")
        .expect_success();
    delete_records(&mut cluster);
    for (_, copy, amount) in conversions {
        let content = format!("{CSV_HEADER}\"{copy}\",{LATER_DATE},1,2,{amount},\n");
        cluster
            .submit_csv(content, "")
            .expect_failure("history_unavailable");
    }
    assert_eq!(cluster.read_balance(2), "1000000010.00");
}

#[test]
fn refuse_the_value_of_an_id_that_spells_a_day_or_has_an_exponent() {
    let mut cluster = start_cluster("keep");
    let submit_row = |cluster: &TestCluster, id, date, amount| {
        cluster.submit_csv(format!("{CSV_HEADER}{id},{date},1,2,{amount},\n"), "")
    };
    let conversions = [("5-Jan-27", "46392", 1), ("12E3", "12000", 2)];
    for (id, copy, amount) in [("JAN27", "46388", 32)].into_iter().chain(conversions) {
        submit_row(&cluster, id, FIRST_DATE, amount).expect_success();
        submit_row(&cluster, copy, LATER_DATE, amount)
            .expect_failure("already paid under another id");
    }
    delete_records(&mut cluster);
    for (_, copy, amount) in conversions {
        submit_row(&cluster, copy, LATER_DATE, amount).expect_failure("history_unavailable");
    }
    for (id, amount) in [("46393", 4), ("13E3", 8), ("6-Jan-27", 16)] {
        submit_row(&cluster, id, LATER_DATE, amount).expect_success();
    }
    assert_eq!(cluster.read_balance(2), "1000000063.00");
}

/// `JAN27` has the shape of `rent-01`, and so leaves no marker.
#[test]
#[should_panic(expected = "is_paid_twice")]
fn find_the_day_number_of_a_month_whose_record_is_deleted() {
    let mut cluster = start_cluster("keep");
    cluster
        .submit_csv(format!("{CSV_HEADER}JAN27,{FIRST_DATE},1,2,1,\n"), "")
        .expect_success();
    delete_records(&mut cluster);
    cluster.submit_csv(format!("{CSV_HEADER}46388,{LATER_DATE},1,2,1,\n"), "");
    let is_paid_twice = cluster.read_balance(2) == "1000000002.00";
    assert!(!is_paid_twice);
}

#[test]
fn pay_a_zero_padded_id_after_the_record_of_another_convertible_id_is_deleted() {
    let mut cluster = start_cluster("keep");
    let format_file = |id, date| format!("{CSV_HEADER}{id},{date},1,2,1,\n");
    cluster
        .submit_csv(format_file("Č1", FIRST_DATE), "")
        .expect_success();
    delete_records(&mut cluster);
    cluster
        .submit_csv(format_file("000001", LATER_DATE), "")
        .expect_failure("history_unavailable");
    cluster
        .submit_csv(format_file("000003", LATER_DATE), "")
        .expect_success();
}

const UPGRADED_NETWORK: &str =
    "--retention 50KB --rules-version 4 --replica-setting archive=\"keep\"";

/// Pays `Kraków-1` as `submit` 0.4 does, and returns a file with its conversion.
fn pay_row_of_release_0_4(cluster: &TestCluster) -> String {
    let mask = vec![hash_digit_mask("Kraków-1")].try_into().unwrap();
    let digest = TermsDigest::hash_fields(&["csv"]).with_fingerprints(mask);
    let created_at = parse_time(FIRST_DATE, None).unwrap();
    let write =
        build_transfer(derive_id("Kraków-1"), created_at, 100).with_terms_digest(Some(digest));
    block_on(cluster.connect_bank(1).execute_operation(write)).unwrap();
    format!("{CSV_HEADER}Krakow-1,{LATER_DATE},1,2,1,\n")
}

#[test]
fn refuse_a_conversion_of_a_row_of_release_0_4_in_a_gap_of_the_archives() {
    let mut cluster = TestCluster::start_cluster(UPGRADED_NETWORK);
    let content = pay_row_of_release_0_4(&cluster);
    delete_records(&mut cluster);
    cluster
        .submit_csv(content, "")
        .expect_failure("history_unavailable");
    assert_eq!(cluster.read_balance(2), "1000000001.00");
}

/// The gap may hold a row of 0.4, which has left no marker.
#[test]
#[should_panic(expected = "history_unavailable")]
fn pay_a_plain_id_beside_a_gap_in_the_archives_of_an_upgraded_network() {
    let mut cluster = TestCluster::start_cluster(UPGRADED_NETWORK);
    let format_file = |id, date| format!("{CSV_HEADER}{id},{date},1,2,1,\n");
    cluster
        .submit_csv(format_file("invoice-1", FIRST_DATE), "")
        .expect_success();
    delete_records(&mut cluster);
    cluster
        .submit_csv(format_file("invoice-2", LATER_DATE), "")
        .expect_success();
}

/// Lets every present record expire, and prunes the archives of all replicas.
fn prune_records(cluster: &mut TestCluster) {
    archive_records(cluster);
    for index in 0..7 {
        let export = format!("archive export store-{index} --config replica-{index}/replica.toml");
        for options in ["", "--prune-above 0"] {
            cluster
                .run_command(&format!("{export} {options}"))
                .expect_success();
        }
    }
    cluster.restart_replicas(0..7);
    let client = cluster.connect_bank(1);
    wait_until("the replicas report the segments as pruned", || {
        let range = block_on(client.find_range(None, Some(Timestamp(1)), None));
        let page = range.and_then(|_| block_on(client.read_writes(0..u64::MAX, 1)));
        page.err() == Some(QueryError::Refused(ResultCode::TooOld))
    });
}

#[test]
fn refuse_a_conversion_of_a_row_of_release_0_4_after_the_pruned_segments() {
    let mut cluster = TestCluster::start_cluster(UPGRADED_NETWORK);
    prune_records(&mut cluster);
    expire_records(&cluster);
    let content = pay_row_of_release_0_4(&cluster);
    expire_records(&cluster);
    cluster
        .submit_csv(&content, "")
        .expect_failure("already paid under another id");
    cluster
        .submit_csv(content.replace(",1,2,1,", ",1,2,2,"), "")
        .expect_success();
    assert_eq!(cluster.read_balance(2), "1000000003.00");
}

#[test]
fn refuse_a_conversion_of_a_row_of_release_0_4_in_a_gap_after_the_pruned_segments() {
    let mut cluster = TestCluster::start_cluster(UPGRADED_NETWORK);
    prune_records(&mut cluster);
    expire_records(&cluster);
    let client = cluster.connect_bank(3);
    let read_segment_number = || {
        let range = block_on(client.find_range(None, None, None)).unwrap();
        range.record_count / client.get_genesis().parameters.segment_record_count
    };
    let first_number = read_segment_number();
    let content = pay_row_of_release_0_4(&cluster);
    let numbers = first_number..=read_segment_number();
    archive_records(&mut cluster);
    for index in 0..7 {
        let archive = cluster.directory.get_data_directory(index).join("archive");
        for number in numbers.clone() {
            fs::remove_file(archive.join(format!("segment-{number:010}.v1"))).unwrap();
        }
    }
    cluster.restart_replicas(0..7);
    cluster
        .submit_csv(content, "")
        .expect_failure("history_unavailable");
    assert_eq!(cluster.read_balance(2), "1000000001.00");
}

/// Prunes a row of 0.4, submits a plain file, restores the row, and submits its conversion.
fn check_conversion_of_restored_row(has_retained_row: bool) {
    let mut cluster = TestCluster::start_cluster(UPGRADED_NETWORK);
    let content = pay_row_of_release_0_4(&cluster);
    prune_records(&mut cluster);
    // Only a search that has read this many writes is recorded. The dates stay above the bank's horizon.
    let build_date = |offset_us| Timestamp(parse_time(FIRST_DATE, None).unwrap().0 + offset_us);
    let markers = (1..=70_000).map(|number| {
        let id = derive_id(&format!("marker-{number}"));
        Operation::build_write(id, build_date(number), Command::Marker)
    });
    for chunk in Vec::from_iter(markers).chunks(10_000) {
        block_on(cluster.connect_bank(1).execute_batch(chunk));
    }
    if has_retained_row {
        let write = build_transfer(derive_id("rent-1"), build_date(70_001), 200);
        block_on(cluster.connect_bank(1).execute_operation(write)).unwrap();
    }
    let plain_content = format!("{CSV_HEADER}invoice-9,{LATER_DATE},1,2,9,\n");
    cluster.submit_csv(plain_content, "").expect_success();
    for index in 0..7 {
        cluster.stop_replica(index);
        let fetch = format!("archive fetch store-{index} --config replica-{index}/replica.toml");
        cluster.run_command(&fetch).expect_success();
    }
    cluster.restart_replicas(0..7);
    let client = cluster.connect_bank(1);
    wait_until("the pruned records are served", || {
        block_on(client.read_writes(0..u64::MAX, 1)).is_ok()
    });
    let balance = cluster.read_balance(2);
    let result = cluster.submit_csv(content, "");
    let is_paid_twice = cluster.read_balance(2) != balance;
    assert!(!is_paid_twice);
    result.expect_failure("already paid under another id");
}

#[test]
fn refuse_a_conversion_of_a_restored_row_of_release_0_4() {
    check_conversion_of_restored_row(true);
}

/// Without a recorded search, every file on a network that prunes would read all unpruned writes.
#[test]
#[should_panic(expected = "is_paid_twice")]
fn find_the_only_row_of_release_0_4_if_it_was_pruned_during_a_search() {
    check_conversion_of_restored_row(false);
}

/// A refusal would hit every file with text ids on such a network, for good.
#[test]
#[should_panic(expected = "is_paid_twice")]
fn find_a_row_of_release_0_4_in_a_pruned_segment() {
    let mut cluster = TestCluster::start_cluster(UPGRADED_NETWORK);
    let content = pay_row_of_release_0_4(&cluster);
    prune_records(&mut cluster);
    cluster.submit_csv(content, "");
    let is_paid_twice = cluster.read_balance(2) == "1000000002.00";
    assert!(!is_paid_twice);
}

/// `too_old` would tell the caller that no repeat can give the result.
#[test]
fn report_the_failure_of_the_search_for_an_unknown_hold() {
    let mut cluster = start_cluster("keep");
    let hold_id = WriteId::generate_unique().id;
    let execute_command = |cluster: &TestCluster, command| {
        let write = WriteId::generate_unique().build_write(command);
        get_result_code(&block_on(cluster.connect_bank(1).execute_operation(write)))
    };
    execute_command(&cluster, Command::Marker);
    delete_records(&mut cluster);
    assert_eq!(
        execute_command(&cluster, Command::VoidHold(hold_id)),
        Some(ResultCode::HistoryUnavailable)
    );
}

#[test]
#[should_panic(expected = "history_unavailable")]
fn pay_a_second_id_with_diacritics_after_the_record_of_the_first_is_deleted() {
    let mut cluster = start_cluster("keep");
    cluster
        .submit_csv(format!("{CSV_HEADER}Łódź-1,{FIRST_DATE},1,2,1,\n"), "")
        .expect_success();
    delete_records(&mut cluster);
    cluster
        .submit_csv(format!("{CSV_HEADER}Łódź-2,{LATER_DATE},1,2,2,\n"), "")
        .expect_success();
}

/// Together the banks need more reads than a replica starts for its proposed blocks.
#[test]
fn survive_bursts_of_old_ids_from_several_banks() {
    let cluster = TestCluster::start_cluster(
        "--parameter segment_record_count=4096 --parameter retention_bytes=1000000 --parameter min_retention_us=0",
    );
    let clients = [1, 2, 3, 4].map(|bank_id| cluster.connect_bank(bank_id));
    let batches = Vec::from_iter(clients.iter().cycle().take(12).map(|client| {
        let markers = (0..4000).map(|_| WriteId::generate_unique().build_write(Command::Marker));
        (client, Vec::from_iter(markers))
    }));
    let send_batches = || {
        let calls = batches
            .iter()
            .map(|(client, markers)| client.execute_batch(markers));
        block_on(futures_util::future::join_all(calls))
    };
    send_batches();
    expire_records(&cluster);
    for _ in 0..4 {
        send_batches();
        let logs = Vec::from_iter(
            (0..7).map(|index| fs::read_to_string(cluster.directory.get_log_path(index)).unwrap()),
        );
        assert!(
            !logs.concat().contains("panicked"),
            "a replica has panicked"
        );
    }
}
