//! A small test network in a temporary directory.

use std::io::{self, Write};
use std::net::TcpStream;
use std::num::NonZeroUsize;
use std::sync::{Condvar, Mutex};
use std::{fs, thread};

use heronfield::status::{ClusterMonitor, ReplicaReport, StatusReport};
use heronfield_client::{BankConfig, Client};
use heronfield_replica::ReplicaConfig;
use heronfield_setup::cluster::{ClusterDirectory, PortReservation, ReplicaProcesses};
use tempfile::TempDir;

use super::{CommandResult, PROGRAM, TIMEOUT, run_command};

pub const BANK_COUNT: u32 = 4;
pub const ACCOUNT_COUNT: u64 = 200;
/// The balance of a generated account, in minor units.
pub const OPENING_BALANCE: i64 = 100_000_000_000;
/// Small sizes, so that seconds of load pass many checkpoints, segments and WAL truncations.
pub const SMALL_SIZES: &str = "--parameter checkpoint_operation_count=256 --parameter segment_record_count=4096 \
    --replica-setting wal.segment_size=1048576 --replica-setting bank_thread_count=1";
const CORES_PER_CLUSTER: usize = 6;
const PRINTED_LOG_LINE_COUNT: usize = 25;

static RUNNING_CLUSTER_COUNT: Mutex<usize> = Mutex::new(0);
static CLUSTER_STOPPED: Condvar = Condvar::new();

/// Limits the number of clusters that run at once, since the test harness assumes one core per test.
pub struct ClusterPermit(());

impl ClusterPermit {
    pub fn acquire_permit() -> Self {
        let limit = thread::available_parallelism()
            .map_or(1, NonZeroUsize::get)
            .div_ceil(CORES_PER_CLUSTER);
        let count = RUNNING_CLUSTER_COUNT.lock().unwrap();
        *CLUSTER_STOPPED
            .wait_while(count, |count| *count >= limit)
            .unwrap() += 1;
        Self(())
    }
}

impl Drop for ClusterPermit {
    fn drop(&mut self) {
        *RUNNING_CLUSTER_COUNT.lock().unwrap() -= 1;
        CLUSTER_STOPPED.notify_one();
    }
}

/// A network of seven replicas. If its test fails, the end of each replica's log is printed.
pub struct TestCluster {
    pub processes: ReplicaProcesses,
    pub directory: ClusterDirectory,
    pub base_port: u16,
    _resources: (TempDir, PortReservation, ClusterPermit),
}

impl TestCluster {
    /// Runs `cluster init` with generated accounts and `extra_options`, and starts no replica.
    pub fn init_cluster(extra_options: &str) -> Self {
        Self::build_cluster(|directory, base_port| {
            let options = format!(
                "--banks {BANK_COUNT} --accounts {ACCOUNT_COUNT} {SMALL_SIZES} {extra_options}"
            );
            run_command(
                directory.get_root(),
                &format!("cluster init . --base-port {base_port} {options}"),
            )
            .expect_success();
        })
    }

    /// Lets `write_files` fill an empty directory with a network that listens from a given port.
    pub fn build_cluster(write_files: impl FnOnce(&ClusterDirectory, u16)) -> Self {
        let permit = ClusterPermit::acquire_permit();
        let (root, ports) = (
            TempDir::new().unwrap(),
            PortReservation::reserve_ports().unwrap(),
        );
        let (directory, base_port) = (ClusterDirectory::new(root.path()), ports.get_base_port());
        write_files(&directory, base_port);
        let processes = ReplicaProcesses::new(directory.clone(), PROGRAM);
        Self {
            processes,
            directory,
            base_port,
            _resources: (root, ports, permit),
        }
    }

    /// Like [`Self::init_cluster`], then starts every replica and waits until it is ready.
    pub fn start_cluster(extra_options: &str) -> Self {
        let mut cluster = Self::init_cluster(extra_options);
        cluster.restart_replicas(0..7);
        cluster
    }

    /// Runs a command in the cluster's directory.
    #[track_caller]
    pub fn run_command(&self, arguments: &str) -> CommandResult {
        run_command(self.directory.get_root(), arguments)
    }

    /// Writes an unrelated network, which is never started, into the subdirectory `other`.
    pub fn init_other_cluster(&self) {
        self.run_command(
            "cluster init other --banks 1 --accounts 1 --replica-setting wal.segment_size=65536",
        )
        .expect_success();
    }

    pub fn connect_bank(&self, bank_id: u32) -> Client {
        Client::connect_bank(
            &BankConfig::load_file(self.directory.get_bank_config_path(bank_id)).unwrap(),
        )
        .unwrap()
    }

    /// Returns the balance that `account get` prints.
    #[track_caller]
    pub fn read_balance(&self, account_id: u64) -> String {
        let bank_id = (account_id - 1) % u64::from(BANK_COUNT) + 1;
        let account = self.run_command(&format!(
            "account get {account_id} --config bank-{bank_id}/bank.toml"
        ));
        account.expect_success()["balance"]
            .as_str()
            .unwrap()
            .to_owned()
    }

    pub fn kill_replicas(&mut self, indexes: impl IntoIterator<Item = usize>) {
        indexes
            .into_iter()
            .for_each(|index| self.processes.kill_replica(index).unwrap());
    }

    pub fn start_replicas(&mut self, indexes: impl IntoIterator<Item = usize>) {
        indexes
            .into_iter()
            .for_each(|index| self.processes.start_replica(index).unwrap());
    }

    /// Starts the replicas `indexes` and waits until they are ready.
    #[track_caller]
    pub fn restart_replicas(&mut self, indexes: impl IntoIterator<Item = usize> + Clone) {
        self.start_replicas(indexes.clone());
        self.wait_for_status("the started replicas are ready", |report| {
            indexes
                .clone()
                .into_iter()
                .all(|index| report.replicas[index].is_ready())
        });
    }

    /// Returns whether every replica has segment `number` in its archive alone. A replica that is
    /// killed before it unlinks the segment from `state` archives it again.
    pub fn is_segment_only_in_archives(&self, number: u64) -> bool {
        let name = format!("segment-{number:010}.v1");
        (0..7).all(|index| {
            let data = self.directory.get_data_directory(index);
            data.join("archive").join(&name).exists() && !data.join("state").join(&name).exists()
        })
    }

    /// Stops replica `index` with SIGTERM and asserts exit code 0.
    #[track_caller]
    pub fn stop_replica(&mut self, index: usize) {
        let status = self.processes.stop_replica(index, TIMEOUT).unwrap();
        assert!(
            status.success(),
            "{}",
            self.processes.describe_exit(index, status)
        );
    }

    /// Returns the whole HTTP response of the monitoring server of replica `index` for `path`.
    pub fn fetch_monitoring_path(&self, index: usize, path: &str) -> String {
        let config = ReplicaConfig::read_file(&self.directory.get_replica_config_path(index));
        let mut stream = TcpStream::connect(config.unwrap().monitoring_address.unwrap()).unwrap();
        write!(stream, "GET {path} HTTP/1.0\r\nHost: localhost\r\n\r\n").unwrap();
        io::read_to_string(stream).unwrap()
    }

    pub fn fetch_report(&self) -> StatusReport {
        ClusterMonitor::open_cluster(&self.directory)
            .unwrap()
            .fetch_report()
            .unwrap()
    }

    /// Waits until `is_done` holds. Fails at once if a replica crashes or holds evidence.
    #[track_caller]
    pub fn wait_for_status(
        &mut self,
        description: &str,
        is_done: impl Fn(&StatusReport) -> bool,
    ) -> StatusReport {
        let monitor = ClusterMonitor::open_cluster(&self.directory).unwrap();
        let check_report = |report: &StatusReport| {
            self.processes.check_for_failure().unwrap();
            assert!(
                report
                    .replicas
                    .iter()
                    .all(|replica| replica.evidence.is_empty()),
                "{report}"
            );
            is_done(report)
        };
        let report = monitor.poll_until(TIMEOUT, check_report).unwrap();
        assert!(
            is_done(&report),
            "timeout waiting until {description}:\n{report}"
        );
        report
    }

    #[track_caller]
    pub fn wait_for_leader(&mut self) -> ReplicaReport {
        let report =
            self.wait_for_status("a replica leads", |report| report.find_leader().is_some());
        report.find_leader().unwrap().clone()
    }

    /// Waits until every replica has matched a checkpoint that covers all that is committed now.
    #[track_caller]
    pub fn wait_for_new_checkpoint(&mut self) {
        let newest = self
            .fetch_report()
            .replicas
            .iter()
            .filter_map(|replica| replica.stable_checkpoint)
            .max();
        let minimum = newest.map(|number| number + 2);
        self.wait_for_status("every replica matches a new checkpoint", |report| {
            report.is_all_ready()
                && report
                    .replicas
                    .iter()
                    .all(|replica| replica.stable_checkpoint >= minimum)
        });
    }

    /// Returns the replicas' addresses as the value of `--addresses`.
    pub fn fetch_addresses(&self) -> String {
        let replicas = self.fetch_report().replicas.into_iter();
        Vec::from_iter(replicas.map(|replica| replica.address)).join(",")
    }

    /// Reads the file `name` in the cluster's directory.
    pub fn read_file(&self, name: &str) -> String {
        fs::read_to_string(self.directory.get_root().join(name)).unwrap()
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        for index in (0..self.processes.get_replica_count()).filter(|_| thread::panicking()) {
            let log = fs::read_to_string(self.directory.get_log_path(index)).unwrap_or_default();
            let skipped_count = log.lines().count().saturating_sub(PRINTED_LOG_LINE_COUNT);
            log.lines()
                .skip(skipped_count)
                .for_each(|line| eprintln!("replica {index}: {line}"));
        }
    }
}
