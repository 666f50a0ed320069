//! ISO 20022 payments that must not settle, or not yet, on a running cluster.

use std::time::Duration;
use std::{fs, thread};

use heronfield_formats::time::format_time;
use heronfield_iso20022::{BusinessTimeZone, LedgerCache, process_document, read_document};
use heronfield_protocol::{Amount, Currency, Timestamp};
use heronfield_submission::execution::WriteStatus;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, waitid};
use tokio::runtime::Runtime;

use crate::membership::enact_action;
use crate::support::{OPENING_BALANCE, TestCluster, wait_until};

/// Pays 100.00 EUR from bank 1 to bank 2.
const MESSAGE: &str =
    include_str!("../../../../../bank/iso20022/tests/fixtures/pacs.008.single.xml");
const CREATION_TIME: &str = "2026-12-01T09:30:00Z";
const HOUR: Duration = Duration::from_secs(3600);

fn build_message() -> String {
    MESSAGE.replace(
        CREATION_TIME,
        &format_time(Timestamp::read_clock()).to_string(),
    )
}

/// Submits `text` as bank 1, and checks that the report has `status` and contains `reason`.
#[track_caller]
fn assert_status(cluster: &TestCluster, text: &str, status: &str, reason: &str) {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("message.xml");
    fs::write(&path, text).unwrap();
    let result = cluster.run_command(&format!(
        "submit {} --config bank-1/bank.toml",
        path.display()
    ));
    match status {
        "ACSC" => _ = result.expect_success(),
        "RJCT" => _ = result.expect_failure("rejected"),
        _ => _ = result.expect_failure(reason),
    }
    let report = fs::read_to_string(path.with_added_extension("pacs.002.xml")).unwrap();
    assert!(
        report.contains(&format!("<TxSts>{status}<")) && report.contains(reason),
        "{report}"
    );
}

#[track_caller]
fn assert_payment_count(cluster: &TestCluster, account_id: u64, payment_count: i64) {
    let expected = Amount(OPENING_BALANCE + 10_000 * payment_count);
    assert_eq!(
        cluster.read_balance(account_id),
        expected.format_decimal(Currency::EUR)
    );
}

#[test]
fn leave_the_id_of_an_announcement_to_the_cover() {
    let cluster = TestCluster::start_cluster("");
    let cover = build_message();
    let announcement = cover
        .replace("CLRG", "COVE")
        .replace("<MmbId>2", "<MmbId>3")
        .replace("E-1", "E-0");
    let copy = format!("<E><AppHdr><CpyDplct>COPY</CpyDplct></AppHdr>{cover}</E>");
    let advice = cover.replace("CLRG", "INDA");
    for (text, reason) in [(&announcement, "COVE"), (&copy, "COPY"), (&advice, "INDA")] {
        assert_status(&cluster, text, "PDNG", reason);
    }
    assert_payment_count(&cluster, 2, 0);
    for text in [&cover, &copy, &advice] {
        assert_status(&cluster, text, "ACSC", "");
    }
    assert_status(&cluster, &announcement, "PDNG", "COVE");
    assert_payment_count(&cluster, 2, 1);
    assert_payment_count(&cluster, 3, 0);
}

#[test]
fn settle_only_between_the_requested_times() {
    let cluster = TestCluster::start_cluster("");
    let boundary = Timestamp::read_clock().saturating_add(Duration::from_secs(8));
    let boundary_text = format_time(boundary).to_string();
    let (date, time) = boundary_text.split_once('T').unwrap();
    let [early, on_time, late] = [("T-1", "FrTm"), ("T-2", "RjctTm"), ("T-3", "RjctTm")].map(|(id, name)| {
        let request = format!("<IntrBkSttlmDt>{date}</IntrBkSttlmDt><SttlmTmReq><{name}>{time}</{name}></SttlmTmReq><ChrgBr>");
        build_message().replace("T-1", id).replace("<ChrgBr>", &request)
    });
    assert_status(&cluster, &early, "PDNG", "FrTm");
    assert_status(&cluster, &on_time, "ACSC", "");
    assert_payment_count(&cluster, 2, 1);
    wait_until("the requested time has passed", || {
        Timestamp::read_clock() > boundary
    });
    assert_status(&cluster, &early, "ACSC", "");
    assert_status(&cluster, &on_time, "ACSC", "");
    for _ in 0..2 {
        assert_status(&cluster, &late, "RJCT", "TM01");
    }
    assert_status(
        &cluster,
        &late.replace("RjctTm", "FrTm"),
        "RJCT",
        "cancelled",
    );
    assert_payment_count(&cluster, 2, 2);
}

#[test]
fn reject_a_payment_whose_deadline_passes_during_an_outage() {
    let mut cluster = TestCluster::start_cluster("");
    let client = cluster.connect_bank(1);
    // As in a gateway, the cache lets the second document be sent without a read.
    let (cache, runtime) = (LedgerCache::default(), Runtime::new().unwrap());
    let process_text = |text: &str| {
        let document = read_document(text.as_bytes(), &BusinessTimeZone::UTC).unwrap();
        let statuses = runtime.block_on(process_document(&client, &cache, &document, |_| {}));
        Vec::from_iter(
            statuses
                .unwrap()
                .iter()
                .map(|status| (status.status, status.reason_code)),
        )
    };
    let settled = (WriteStatus::Applied, None);
    assert_eq!(process_text(&build_message()), [settled]);

    let process_ids =
        Vec::from_iter((0..7).flat_map(|index| cluster.processes.get_process_id(index)));
    let mut signal_replicas =
        |signal| (0..7).for_each(|index| cluster.processes.send_signal(index, signal).unwrap());
    signal_replicas(Signal::STOP);
    // The threads of a process keep running until one of them has received the signal.
    for process_id in process_ids {
        let id = WaitId::Pid(Pid::from_raw(process_id as i32).unwrap());
        waitid(id, WaitIdOptions::STOPPED).unwrap();
    }
    let deadline = format_time(Timestamp::read_clock().saturating_add(Duration::from_secs(1)));
    let expiring = build_message().replace("T-1", "T-2").replace(
        "<NbOfTxs>",
        &format!("<XpryDtTm>{deadline}</XpryDtTm><NbOfTxs>"),
    );
    let text = format!("<E>{expiring}{}</E>", build_message().replace("T-1", "T-3"));
    let statuses = thread::scope(|scope| {
        let submission = scope.spawn(|| process_text(&text));
        thread::sleep(Duration::from_secs(3));
        signal_replicas(Signal::CONT);
        submission.join().unwrap()
    });
    assert_eq!(statuses, [(WriteStatus::Rejected, Some("TM01")), settled]);
    assert_payment_count(&cluster, 2, 2);
}

#[test]
fn read_local_times_in_the_time_zone_of_the_genesis_file() {
    let cluster = TestCluster::start_cluster("--time-zone Asia/Tokyo");
    let format_local_time = |delay: Duration, format: &str| {
        format_time(Timestamp::read_clock().saturating_add(9 * HOUR + delay))
            .strftime(format)
            .to_string()
    };
    let text = MESSAGE.replace(CREATION_TIME, &format_local_time(Duration::ZERO, "%FT%T"));
    let add_date = |delay| {
        text.replace(
            "<ChrgBr>",
            &format!(
                "<IntrBkSttlmDt>{}</IntrBkSttlmDt><ChrgBr>",
                format_local_time(delay, "%F")
            ),
        )
    };
    assert_status(&cluster, &add_date(25 * HOUR), "PDNG", "T15:00:00Z");
    assert_status(&cluster, &add_date(Duration::ZERO), "ACSC", "");
    assert_payment_count(&cluster, 2, 1);
}

#[test]
fn identify_banks_by_clearing_system_ids() {
    let cluster = TestCluster::start_cluster("");
    let name_system = |code: &str| {
        build_message().replace(
            "<MmbId>",
            &format!("<ClrSysId><Cd>{code}</Cd></ClrSysId><MmbId>00000000"),
        )
    };
    let non_member = build_message().replace(
        "<ClrSysMmbId><MmbId>2",
        "<BICFI>HSBCHKHH</BICFI><ClrSysMmbId><MmbId>002",
    );
    assert_status(&cluster, &name_system("CACPA"), "PDNG", "CACPA");
    assert_status(&cluster, &non_member, "PDNG", "HSBCHKHH");
    assert_status(&cluster, &name_system("USABA"), "ACSC", "");
    enact_action(
        &cluster,
        "listing",
        "set-directory-entry --bank-id 2 --bic BBBBFRPP --settlement-account 2",
    );
    assert_status(&cluster, &non_member.replace("T-1", "T-2"), "RJCT", "CNOR");
    assert_payment_count(&cluster, 2, 1);
}

#[test]
fn bind_the_time_zone_to_the_fingerprint() {
    let cluster = TestCluster::init_cluster("--time-zone Asia/Tokyo");
    let edit_file = |name: &str, original: &str, replacement: &str| {
        let text = cluster.read_file(name).replacen(original, replacement, 1);
        super::write_file(&cluster, name, &text);
    };
    super::write_file(&cluster, "message.xml", MESSAGE);
    edit_file("bank-1/bank.toml", "", "time_zone = 'Asia/Dubai'\n");
    cluster
        .run_command("submit message.xml --config bank-1/bank.toml")
        .expect_failure("\"Asia/Tokyo\" in the genesis file");
    let show_genesis = || cluster.run_command("genesis show genesis.json");
    let original = show_genesis().expect_success();
    edit_file("genesis.json", "Asia/Tokyo", "Asia/Dubai");
    assert_ne!(
        show_genesis().expect_success()["fingerprint"],
        original["fingerprint"]
    );
    edit_file(
        "genesis.json",
        "\"format_version\": 3",
        "\"format_version\": 1",
    );
    show_genesis().expect_failure("not allowed in format_version 1");
}
