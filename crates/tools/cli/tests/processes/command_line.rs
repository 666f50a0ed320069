//! Invalid input is refused with its cause, and `cluster init` writes what its options say.

use std::fs;
use std::os::unix::fs::MetadataExt;

use heronfield_client::BankConfig;
use heronfield_replica::ReplicaConfig;
use serde_json::json;
use tempfile::TempDir;

use crate::support::{OPENING_BALANCE, TestCluster, list_entries, run_command};

#[test]
fn refuse_invalid_init_options_and_leave_nothing() {
    let directory = TempDir::new().unwrap();
    let header = "account_id,bank_id,currency,balance,credit_limit";
    fs::write(
        directory.path().join("ambiguous.csv"),
        format!("{header}\n1,1,EUR,\"1,250\",0\n"),
    )
    .unwrap();
    fs::write(
        directory.path().join("bank-9.csv"),
        format!("{header}\n1,9,EUR,1,0\n"),
    )
    .unwrap();
    for (options, expected_message) in [
        ("--replicas 6", "expected 3f+1"),
        ("--banks 0", "--banks"),
        ("--accounts 99999999999", "--accounts"),
        (
            "--accounts 5 --accounts-file bank-9.csv",
            "cannot be used with",
        ),
        ("--accounts-file missing.csv", "missing.csv: No such file"),
        ("--accounts-file ambiguous.csv", "row 2, column balance"),
        ("--accounts-file bank-9.csv --banks 2", "bank_id 9"),
        ("--base-port 65530", "--base-port 65530"),
        ("--hosts localhost:80", "without a port"),
        ("--rtt-ms nan", "not a number of milliseconds"),
        ("--rtt-file bank-9.csv", "line 2"),
        ("--history-size much", "--history-size"),
        ("--parameter colour=1", "unknown field `colour`"),
        ("--replica-setting colour=1", "unknown field `colour`"),
        (
            "--banks 1 --accounts 1 --retention 0",
            "retention_bytes must be positive",
        ),
        (
            "--banks 1 --accounts 1 --parameter segment_record_count=1000",
            "segment_record_count",
        ),
    ] {
        run_command(directory.path(), &format!("cluster init network {options}"))
            .expect_failure(expected_message);
        assert!(
            !directory.path().join("network").exists(),
            "options={options:?}"
        );
    }
    run_command(directory.path(), "cluster init .").expect_failure("is not empty");
    assert_eq!(list_entries(directory.path()).len(), 2);
}

#[test]
fn refuse_invalid_arguments_without_sending() {
    let cluster = TestCluster::init_cluster("");
    let transfer = "transfer --config bank-1/bank.toml --from 1 --to 2 --currency EUR";
    let long_reference = "x".repeat(457);
    for (arguments, expected_message) in [
        ("status", "--cluster"),
        ("status --cluster bank-1", "is not a cluster directory"),
        ("status --config genesis.json", "genesis.json"),
        ("status --cluster . --wait-ready 1e30", "expected seconds"),
        ("cluster up missing", "is not a cluster directory"),
        (
            "replica run --config bank-1/bank.toml",
            "unknown field `bank_id`",
        ),
        (
            "account get 1 --config replica-0/replica.toml",
            "replica-0/replica.toml",
        ),
        ("account get one --config bank-1/bank.toml", "'one'"),
        (
            &format!("{transfer} --amount 1,250"),
            "\"1,250\" is not a decimal number",
        ),
        (&format!("{transfer} --amount 1.250"), "decimal places"),
        (&format!("{transfer} --amount -5"), "not positive"),
        (
            &format!("{transfer} --amount 99999999999999999999"),
            "exceeds the range",
        ),
        (
            &format!("{transfer} --amount 1 --reference {long_reference}"),
            "457 bytes",
        ),
        (
            &format!("{transfer} --amount 1 --id 8a562c67-ca16-48ba-b074-65581be6f011"),
            "--created-at",
        ),
        (
            &format!(
                "{transfer} --amount 1 --id 8a562c67-ca16-48ba-b074-65581be6f011 --created-at 03/04/2027"
            ),
            "03/04/2027",
        ),
    ] {
        let result = cluster.run_command(arguments);
        assert!(
            !result
                .expect_failure(expected_message)
                .stderr
                .contains("Sending"),
            "{result:#?}"
        );
        assert!(
            result.exit_code == Some(2) || result.parse_json()["error"].is_string(),
            "{result:#?}"
        );
    }
}

#[test]
fn write_private_keys_and_injected_delays() {
    let cluster = TestCluster::init_cluster("--rtt-ms 20 --hosts 127.0.0.1,localhost");
    let member_directories = list_entries(cluster.directory.get_root())
        .into_iter()
        .filter(|path| path.is_dir());
    let files = member_directories.flat_map(|directory| list_entries(&directory));
    let key_files =
        files.filter(|path| path.extension().is_some_and(|extension| extension == "key"));
    let key_modes = Vec::from_iter(key_files.map(|path| path.metadata().unwrap().mode() & 0o777));
    assert_eq!(key_modes, [0o600; 7 * 3 + 4 * 2]);

    let expected = (format!("localhost:{}", cluster.base_port + 1), 10_000);
    let peer = ReplicaConfig::read_file(&cluster.directory.get_replica_config_path(0))
        .unwrap()
        .replicas
        .remove(1);
    assert_eq!((peer.address, peer.injected_delay_us), expected);
    let endpoint = BankConfig::load_file(cluster.directory.get_bank_config_path(2))
        .unwrap()
        .replicas
        .remove(1);
    assert_eq!((endpoint.address, endpoint.delay_us), expected);
}

#[test]
fn run_four_replicas_with_accounts_file() {
    let mut cluster = TestCluster::build_cluster(|directory, base_port| {
        let file = tempfile::NamedTempFile::new().unwrap();
        let text = "Account ID;Bank ID;Currency;Balance;Credit limit\r\n18446744073709551615;1;JPY;100;50\r\n0;2;JPY;0;0\r\n";
        fs::write(&file, text).unwrap();
        let options = format!(
            "--replicas 4 --base-port {base_port} --accounts-file {}",
            file.path().display()
        );
        run_command(directory.get_root(), &format!("cluster init . {options}")).expect_success();
    });
    cluster.restart_replicas(0..4);
    let transfer = "transfer --config bank-1/bank.toml --from 18446744073709551615 --to 0 --amount";
    cluster
        .run_command(&format!("{transfer} 0.5"))
        .expect_failure("0 decimal places of JPY");
    cluster
        .run_command(&format!("{transfer} 151"))
        .expect_failure("insufficient_funds");
    cluster
        .run_command(&format!("{transfer} 150"))
        .expect_success();
    let account = cluster
        .run_command("account get 18446744073709551615 --config bank-1/bank.toml")
        .expect_success();
    let fields = ["account_id", "currency", "balance", "credit_limit"].map(|name| &account[name]);
    assert_eq!(
        json!(fields),
        json!([u64::MAX.to_string(), "JPY", "-50", "50"])
    );
}

#[test]
fn prefill_shared_history_and_list_resulting_balances() {
    let mut cluster = TestCluster::init_cluster("--history-size 2MB");
    let state_files = list_entries(&cluster.directory.get_data_directory(6).join("state"));
    let shared_files = state_files
        .iter()
        .map(|path| path.metadata().unwrap())
        .filter(|metadata| metadata.nlink() == 7);
    assert!(shared_files.map(|metadata| metadata.len()).sum::<u64>() >= 2_000_000);

    let accounts = heronfield_setup::accounts_file::read_accounts(
        &cluster.directory.get_accounts_path(),
        Default::default(),
    )
    .unwrap();
    assert!(
        accounts
            .iter()
            .any(|account| account.balance.0 != OPENING_BALANCE)
    );
    assert_eq!(
        accounts
            .iter()
            .map(|account| account.balance.0 - OPENING_BALANCE)
            .sum::<i64>(),
        0
    );
    cluster.restart_replicas(0..7);
    for account in &accounts[..4] {
        assert_eq!(
            cluster.read_balance(account.account_id.0),
            account.balance.format_decimal(account.currency)
        );
    }
}

#[test]
fn keep_prefilled_history_near_small_retention() {
    let directory = TempDir::new().unwrap();
    let options = "--banks 2 --accounts 10 --replica-setting wal.segment_size=65536 --history-size 10MB --retention 1MB";
    run_command(directory.path(), &format!("cluster init . {options}")).expect_success();
    let state_files = list_entries(&directory.path().join("replica-0/data/state"));
    let [state_bytes, id_bytes] = [false, true].map(|is_id_file| {
        let paths = state_files.iter().filter(|path| {
            path.file_name()
                .unwrap()
                .to_str()
                .unwrap()
                .starts_with("ids-")
                == is_id_file
        });
        paths
            .map(|path| path.metadata().unwrap().len())
            .sum::<u64>()
    });
    // The 9 MB that have expired are about 100,000 records, with 18 bytes each in the id index.
    assert!(
        (1_700_000..2_300_000).contains(&id_bytes),
        "id_bytes={id_bytes}"
    );
    assert!(
        (1_000_000..2_000_000).contains(&state_bytes),
        "state_bytes={state_bytes}"
    );
}

#[test]
fn print_json_object_for_invalid_command_line() {
    let directory = TempDir::new().unwrap();
    for (arguments, expected_text) in [
        ("submit rows.csv --dry-run --encoding ansi", "--encoding"),
        ("transfer --unknown", "--unknown"),
        ("unknown", "unknown"),
    ] {
        let result = run_command(directory.path(), arguments);
        assert_eq!(result.exit_code, Some(2), "{result:#?}");
        let error = result.parse_json()["error"].to_string();
        assert!(error.contains(expected_text), "error={error}");
    }
}
