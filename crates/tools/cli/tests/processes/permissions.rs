//! Modes, owners and durability of the files that commands write.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::Value;

use crate::support::{BackgroundCommand, PROGRAM, TestCluster, list_entries, wait_until};

const REPLICA: &str = "--config replica-0/replica.toml";
const BANK: &str = "--config bank-1/bank.toml";
const SERVICE_USER_ID: u32 = 54_321;

/// Runs the program in `directory` under `umask`, through the command `wrapper` if there is one.
#[track_caller]
fn run_with_umask(directory: &Path, umask: &str, wrapper: &str, arguments: &str) -> Value {
    let script = format!("umask {umask}; exec {wrapper} \"$0\" --json {arguments}");
    let mut command = Command::new("sh");
    command
        .current_dir(directory)
        .args(["-c", &script, PROGRAM]);
    BackgroundCommand::start_command(&mut command)
        .wait_for_exit()
        .expect_success()
}

/// Returns `path` and everything below it.
fn list_tree(path: &Path) -> Vec<PathBuf> {
    let entries = path
        .is_dir()
        .then(|| list_entries(path))
        .into_iter()
        .flatten();
    Vec::from_iter(
        entries
            .flat_map(|entry| list_tree(&entry))
            .chain([path.to_owned()]),
    )
}

#[track_caller]
fn assert_private(root: &Path) {
    for path in list_tree(root) {
        let expected_mode = if path.is_dir() { "700" } else { "600" };
        let mode = format!("{:o}", path.metadata().unwrap().mode() & 0o777);
        assert_eq!(mode, expected_mode, "{}", path.display());
    }
}

/// Gives `root` and its contents the modes that version 0.1.0 left under the usual umask.
fn make_world_readable(root: &Path) {
    for path in list_tree(root) {
        let mode = if path.is_dir() { 0o755 } else { 0o644 };
        fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
    }
}

#[test]
fn keep_bank_data_private_under_any_umask() {
    let mut cluster = TestCluster::build_cluster(|directory, base_port| {
        let arguments = format!(
            "cluster init . --banks 4 --accounts 8 --base-port {base_port} --replica-setting wal.segment_size=1048576"
        );
        run_with_umask(directory.get_root(), "000", "", &arguments);
    });
    let root = cluster.directory.get_root().to_owned();
    let data_directory = cluster.directory.get_data_directory(0);
    assert_private(&data_directory);
    assert_private(&root.join("accounts.csv"));
    for name in ["genesis.json", "replica-0/replica.toml", "bank-1/bank.toml"] {
        assert_eq!(root.join(name).metadata().unwrap().mode() & 0o777, 0o644);
    }

    make_world_readable(&data_directory);
    cluster.restart_replicas(0..7);
    let transfer = cluster.run_command(&format!("transfer {BANK} --from 1 --to 2 --amount 1"));
    let id = transfer.expect_success()["id"].as_str().unwrap().to_owned();
    let row = format!("id,debit_account,credit_account,amount\n{id},1,2,1.00\n");
    fs::write(root.join("transfers.csv"), row).unwrap();
    for umask in ["000", "277"] {
        for (name, command) in [
            ("receipt", format!("receipt get {id} {BANK} --output")),
            ("statement", format!("statement 1 {BANK} --output")),
            ("results", format!("submit transfers.csv {BANK} --results")),
            ("inbox", format!("inbox {BANK} --output-directory")),
            ("backup", format!("backup create {REPLICA}")),
            ("store", format!("archive export {REPLICA}")),
        ] {
            run_with_umask(&root, umask, "", &format!("{command} {name}-{umask}"));
            assert_private(&root.join(format!("{name}-{umask}")));
        }
    }
    for (name, command) in [
        ("backup-000", "backup create"),
        ("store-000", "archive export"),
    ] {
        make_world_readable(&root.join(name));
        run_with_umask(&root, "000", "", &format!("{command} {name} {REPLICA}"));
        assert_private(&root.join(name));
    }
    cluster.stop_replica(0);
    assert_private(&data_directory);
}

/// Only root can create another user's files, so any other user checks that it keeps its own.
#[test]
fn restore_backup_for_owner_of_replica_keys() {
    let cluster = TestCluster::init_cluster("");
    let data_directory = cluster.directory.get_data_directory(0);
    let key_path = data_directory.with_file_name("consensus.key");
    if rustix::process::geteuid().is_root() {
        chown(&key_path, Some(SERVICE_USER_ID), Some(SERVICE_USER_ID)).unwrap();
    }
    cluster
        .run_command(&format!("backup create saved {REPLICA}"))
        .expect_success();
    fs::remove_dir_all(&data_directory).unwrap();
    cluster
        .run_command(&format!("backup restore saved {REPLICA}"))
        .expect_success();
    let get_owner = |path: &Path| {
        path.metadata()
            .map(|entry| (entry.uid(), entry.gid()))
            .unwrap()
    };
    for path in list_tree(&data_directory) {
        assert_eq!(get_owner(&path), get_owner(&key_path), "{}", path.display());
    }
    assert_private(&data_directory);
}

/// Only root can create another user's files, so any other user checks that it keeps its own.
#[test]
fn initialize_replica_for_owner_of_its_directory() {
    let root = tempfile::tempdir().unwrap();
    let (options, _ports) = crate::setup::assemble_unstarted_genesis(root.path());
    let directory = root.path().join("replica-0");
    if rustix::process::geteuid().is_root() {
        for path in list_tree(&directory) {
            chown(path, Some(SERVICE_USER_ID), Some(SERVICE_USER_ID)).unwrap();
        }
    }
    let init = format!("replica init replica-0 {options} --accounts-file public/accounts.csv");
    crate::support::run_command(root.path(), &init).expect_success();
    let expected = directory.metadata().unwrap().uid();
    for path in list_tree(&directory) {
        assert_eq!(path.metadata().unwrap().uid(), expected, "{path:?}");
    }
}

#[test]
#[cfg(target_os = "linux")]
fn sync_new_files_and_then_their_directory() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path().canonicalize().unwrap();
    let wrapper = "strace -f -y -o trace -e trace=fsync,fdatasync,/^rename,/^link";
    for (arguments, names) in [
        (
            "keys bank bank --bank-id 1",
            &["bank/bank.key", "bank/descriptor.json"][..],
        ),
        (
            "cluster init net --replicas 4 --banks 1 --accounts 1 --replica-setting wal.segment_size=65536",
            &[
                "net/genesis.json",
                "net/accounts.csv",
                "net/bank-1/bank.toml",
                "net/replica-0/consensus.key",
                "net/replica-0/replica.toml",
            ],
        ),
        (
            "governance propose net/fund.json fund --account 1 --amount 5 --currency EUR",
            &["net/fund.json"],
        ),
    ] {
        run_with_umask(&root, "022", wrapper, arguments);
        let trace = fs::read_to_string(root.join("trace")).unwrap();
        let has_sync = |calls: &str, path: &Path| {
            let descriptor = format!("<{}>", path.display());
            calls
                .lines()
                .any(|call| call.contains("sync(") && call.contains(&descriptor))
        };
        for name in names {
            let (before, after) = trace
                .split_once(&format!("\"{name}\""))
                .unwrap_or_else(|| panic!("no file is renamed to {name}: {trace}"));
            let temporary_path = root.join(before.rsplit('"').nth(1).unwrap());
            assert!(has_sync(before, &temporary_path), "{name}: {trace}");
            assert!(
                has_sync(after, root.join(name).parent().unwrap()),
                "{name}: {trace}"
            );
        }
    }
}

#[test]
#[cfg(target_os = "linux")]
fn sync_many_banks_at_once_before_writing_genesis() {
    let directory = tempfile::tempdir().unwrap();
    run_with_umask(
        directory.path(),
        "022",
        "strace -f -o trace -e trace=fsync,fdatasync,syncfs,/^rename,/^link",
        "cluster init net --replicas 4 --banks 400 --accounts 400 --replica-setting wal.segment_size=65536",
    );
    let trace = fs::read_to_string(directory.path().join("trace")).unwrap();
    let sync_count = trace.matches("sync(").count();
    assert!(sync_count < 400, "sync_count={sync_count}");
    let (before, after) = trace.split_once("syncfs(").unwrap();
    assert!(before.contains("net/bank-400/bank.key") && !after.contains("net/bank-"));
    assert!(after.contains("net/genesis.json"));
}

#[test]
fn make_old_stores_and_backups_private_at_any_use() {
    let cluster = TestCluster::init_cluster("");
    let root = cluster.directory.get_root().to_owned();
    for command in ["backup create backup", "archive export store"] {
        run_with_umask(&root, "022", "", &format!("{command} {REPLICA}"));
    }
    let segment = root.join("store/segment-0000000000.v1");
    fs::write(&segment, "records").unwrap();
    for (name, command) in [
        ("backup", format!("backup restore backup {REPLICA}")),
        ("backup", "audit backup --genesis genesis.json".into()),
        ("store", format!("archive fetch store {REPLICA}")),
        ("store", format!("audit {REPLICA} --archive store")),
    ] {
        make_world_readable(&root.join(name));
        run_with_umask(&root, "022", "", &command);
        assert_private(&root.join(name));
    }

    let readme = root.join("store/README");
    fs::write(&readme, "").unwrap();
    make_world_readable(&root.join("store"));
    run_with_umask(&root, "022", "", &format!("archive export store {REPLICA}"));
    assert_private(&segment);
    assert_eq!(readme.metadata().unwrap().mode() & 0o777, 0o644);

    let mut command = Command::new("sh");
    let script = format!("umask 000; exec \"$0\" replica run {REPLICA}");
    let _replica =
        BackgroundCommand::start_command(command.current_dir(&root).args(["-c", &script, PROGRAM]));
    let pid_path = root.join("replica-0/replica.pid");
    wait_until("the pid file exists", || pid_path.exists());
    assert_eq!(pid_path.metadata().unwrap().mode() & 0o777, 0o644);
}

#[test]
fn append_output_to_a_redirected_descriptor() {
    let cluster = TestCluster::start_cluster("");
    let root = cluster.directory.get_root();
    for (path, redirection) in [
        ("/dev/stdout", ">>"),
        ("/dev/stderr", "2>>"),
        ("/dev/fd/3", "3>>"),
        ("/proc/self/fd/1", ">>"),
        ("/proc/$$/fd/1", ">>"),
        ("/proc/$$/task/$$/fd/3", "3>>"),
    ] {
        fs::write(root.join("all.csv"), "earlier content\n").unwrap();
        let script = format!(
            "exec {redirection} all.csv; \"$0\" statement 1 {BANK} --output {path}; exit $?"
        );
        let mut command = Command::new("sh");
        command.current_dir(root).args(["-c", &script, PROGRAM]);
        let result = BackgroundCommand::start_command(&mut command).wait_for_exit();
        assert_eq!(result.exit_code, Some(0), "{result:#?}");
        let text = cluster.read_file("all.csv");
        assert!(
            text.starts_with("earlier content\n") && text.contains(",amount,"),
            "path={path}: {text}"
        );
    }
}
