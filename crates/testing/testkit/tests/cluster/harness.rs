//! A small test network, and shorthands for the steps of a scenario.

use std::fs;
use std::num::{NonZeroU64, NonZeroUsize};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use heronfield_bench::{BankRange, LoadOptions};
use heronfield_chaos::{
    Action, ChaosCluster, ChaosReport, ChaosSetup, LoadHandle, Target, run_scenario,
};
use heronfield_protocol::ReplicaStatus;
use heronfield_setup::cluster::{InitOptions, PortReservation, init_cluster};
use parking_lot::{Condvar, Mutex};
use tempfile::TempDir;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_heronfield-testkit");
/// The limit on any wait. No test depends on anything being faster.
pub const TIMEOUT: Duration = Duration::from_secs(90);
/// Replicas that lead no view before the fourth, and so stay followers in most tests.
pub const FOLLOWERS: [usize; 3] = [6, 5, 4];

/// Sizes at which checkpoints, base images, WAL truncation and state transfer happen in seconds.
pub const SMALL_NETWORK: &str = "--banks 8 --accounts 400 \
    --parameter checkpoint_operation_count=256 --parameter segment_record_count=1024 \
    --parameter retention_bytes=300000 \
    --replica-setting bank_thread_count=1 --replica-setting consensus.tail_bytes=100000 \
    --replica-setting consensus.min_block_interval_us=10000 \
    --replica-setting wal.segment_size=1048576";
/// Lifts the one-hour floor, so that history leaves the state after about three seconds.
pub const SHORT_RETENTION: &str = "--parameter min_retention_us=0";
const TRANSFERS_PER_SECOND: NonZeroU64 = NonZeroU64::new(1000).unwrap();
const CORES_PER_CLUSTER: usize = 6;

/// A directory, and the right to run one cluster. Seven processes per test thread would starve
/// each other into view changes.
pub struct TestSlot {
    pub directory: TempDir,
}

static RUNNING_COUNT: (Mutex<usize>, Condvar) = (Mutex::new(0), Condvar::new());

impl TestSlot {
    pub fn acquire_slot() -> Self {
        let limit = std::thread::available_parallelism()
            .map_or(1, |count| count.get().div_ceil(CORES_PER_CLUSTER));
        let mut running_count = RUNNING_COUNT.0.lock();
        RUNNING_COUNT
            .1
            .wait_while(&mut running_count, |count| *count >= limit);
        *running_count += 1;
        Self {
            directory: TempDir::with_prefix_in("chaos-", env!("CARGO_TARGET_TMPDIR")).unwrap(),
        }
    }
}

impl Drop for TestSlot {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.directory.disable_cleanup(true);
            eprintln!(
                "logs and records are in {}",
                self.directory.path().display()
            );
        }
        *RUNNING_COUNT.0.lock() -= 1;
        RUNNING_COUNT.1.notify_one();
    }
}

/// Runs `scenario` on a new network with `extra_options` of `cluster init`, and asserts that no
/// promise was broken.
pub fn check_scenario(
    extra_options: &str,
    scenario: impl FnOnce(&mut ChaosCluster, &LoadHandle) -> Result<()>,
) -> ChaosReport {
    check_scenario_with_banks(extra_options, None, scenario)
}

/// Like [`check_scenario`], with load only from the banks in `bank_range`.
pub fn check_scenario_with_banks(
    extra_options: &str,
    bank_range: Option<BankRange>,
    scenario: impl FnOnce(&mut ChaosCluster, &LoadHandle) -> Result<()>,
) -> ChaosReport {
    let _ = tracing_subscriber::fmt()
        .with_ansi(false)
        .with_test_writer()
        .try_init();
    let slot = TestSlot::acquire_slot();
    let ports = PortReservation::reserve_ports().unwrap();
    let options = format!(
        "{SMALL_NETWORK} --base-port {} {extra_options}",
        ports.get_base_port()
    );
    let options = InitOptions::parse_options(options.split_whitespace()).unwrap();
    let setup = ChaosSetup {
        directory: init_cluster(slot.directory.path(), &options).unwrap(),
        program: PROGRAM.into(),
        load: LoadOptions {
            rate: TRANSFERS_PER_SECOND,
            duration: Some(Duration::from_secs(900)),
            bank_range,
            client_threads: Some(NonZeroUsize::MIN),
            ..LoadOptions::default()
        },
        recovery_timeout: TIMEOUT,
        requires_throughput: false,
        is_interrupted: Arc::default(),
    };
    let report = run_scenario(&setup, |cluster, load| {
        cluster.wait_for_checkpoints(2)?;
        scenario(cluster, load)
    });
    let report = report.unwrap();
    println!("{report}");
    report.check.require_no_violation().unwrap();
    assert!(report.bench.saved_count > 0 && report.check.signatures.signed_messages_checked > 0);
    report
}

pub trait ScenarioSteps {
    /// Applies `step`, which is an action of `faults.csv` and any argument, to `target`.
    fn inject_at(&mut self, step: &str, target: Target) -> Result<Vec<usize>>;
    /// Applies each of `steps` to all of `indexes`.
    fn inject_steps(&mut self, steps: &[&str], indexes: &[usize]) -> Result<()>;
    /// Fails unless `condition` holds within [`TIMEOUT`].
    fn wait_for_condition(
        &mut self,
        description: &str,
        condition: impl FnMut(&Self) -> bool,
    ) -> Result<()>;
    /// Waits for a status of replica `index` that satisfies `condition`, and returns it.
    fn wait_for_status(
        &mut self,
        index: usize,
        description: &str,
        condition: impl Fn(&ReplicaStatus) -> bool,
    ) -> Result<ReplicaStatus>;
    /// Waits until `checkpoint_count` more checkpoints are stable.
    fn wait_for_checkpoints(&mut self, checkpoint_count: u64) -> Result<()>;
    /// Waits until the log of replica `index` contains `text` beyond `offset`.
    fn wait_for_log(&mut self, index: usize, offset: usize, text: &str) -> Result<()>;
    /// Returns the number of the newest stable checkpoint that any replica has matched.
    fn get_checkpoint_number(&self) -> Option<u64>;
    /// Returns the standard error of all processes of replica `index`.
    fn read_log(&self, index: usize) -> String;
}

impl ScenarioSteps for ChaosCluster {
    fn inject_at(&mut self, step: &str, target: Target) -> Result<Vec<usize>> {
        let (name, argument) = step.split_once(' ').unwrap_or((step, ""));
        self.apply_action(&Action::parse_columns(name, argument)?, target)
    }

    fn inject_steps(&mut self, steps: &[&str], indexes: &[usize]) -> Result<()> {
        for step in steps {
            for &index in indexes {
                self.inject_at(step, Target::Index(index))?;
            }
        }
        Ok(())
    }

    fn wait_for_condition(
        &mut self,
        description: &str,
        condition: impl FnMut(&Self) -> bool,
    ) -> Result<()> {
        ensure!(
            self.wait_until(TIMEOUT, condition)?,
            "timed out waiting for {description}"
        );
        Ok(())
    }

    fn wait_for_status(
        &mut self,
        index: usize,
        description: &str,
        condition: impl Fn(&ReplicaStatus) -> bool,
    ) -> Result<ReplicaStatus> {
        let mut status = None;
        self.wait_for_condition(description, |cluster| {
            status = cluster.get_status(index);
            status.as_ref().is_some_and(&condition)
        })
        .with_context(|| format!("replica {index}: {status:?}"))?;
        status.context("the condition holds for no status")
    }

    fn wait_for_checkpoints(&mut self, checkpoint_count: u64) -> Result<()> {
        let mut first_number = None;
        self.wait_for_condition("stable checkpoints", |cluster| {
            let number = cluster.get_checkpoint_number();
            number.is_some_and(|number| {
                number >= *first_number.get_or_insert(number) + checkpoint_count
            })
        })
    }

    fn wait_for_log(&mut self, index: usize, offset: usize, text: &str) -> Result<()> {
        let description = format!("{text:?} in the log of replica {index}");
        self.wait_for_condition(&description, |cluster| {
            cluster.read_log(index)[offset..].contains(text)
        })
    }

    fn get_checkpoint_number(&self) -> Option<u64> {
        (0..7)
            .filter_map(|index| Some(self.get_status(index)?.stable_checkpoint?.number))
            .max()
    }

    fn read_log(&self, index: usize) -> String {
        fs::read_to_string(self.get_directory().get_log_path(index)).unwrap()
    }
}
