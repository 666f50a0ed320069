//! The replica processes of a test network.
//!
//! No process outlives its [`ReplicaProcesses`]: dropping it kills and reaps every child, and on
//! Linux the kernel kills them if the parent itself is killed.

use std::ffi::OsString;
use std::fs::{self, OpenOptions};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
pub use rustix::process::Signal;
use rustix::process::{Pid, kill_process};

use super::ClusterDirectory;
use super::spawner::Spawner;

const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Starts, signals and reaps `PROGRAM replica run --config DIR/replica-N/replica.toml`.
///
/// Each process appends its standard error to [`ClusterDirectory::get_log_path`].
#[derive(Debug)]
pub struct ReplicaProcesses {
    directory: ClusterDirectory,
    /// The executable of each replica.
    programs: Vec<PathBuf>,
    spawner: Spawner,
    children: Vec<Option<Child>>,
}

impl ReplicaProcesses {
    /// Prepares to run the replicas of `directory` with the executable `program`. Starts none.
    pub fn new(directory: ClusterDirectory, program: impl Into<PathBuf>) -> Self {
        let children = Vec::from_iter((0..directory.count_replicas()).map(|_| None));
        Self {
            directory,
            programs: vec![program.into(); children.len()],
            spawner: Spawner::start_thread(),
            children,
        }
    }

    /// Like [`Self::new`], with the executable of the current process.
    pub fn with_current_program(directory: ClusterDirectory) -> Result<Self> {
        let program = std::env::current_exe().context("cannot find this program's executable")?;
        Ok(Self::new(directory, program))
    }

    /// Returns the number of replicas in the directory, running or not.
    pub fn get_replica_count(&self) -> usize {
        self.children.len()
    }

    /// Makes `program` the executable of the later processes of replica `index`.
    pub fn set_program(&mut self, index: usize, program: PathBuf) {
        self.programs[index] = program;
    }

    /// Starts every replica.
    pub fn start_all_replicas(&mut self) -> Result<()> {
        (0..self.children.len()).try_for_each(|index| self.start_replica(index))
    }

    /// Starts replica `index`, which must not be running.
    pub fn start_replica(&mut self, index: usize) -> Result<()> {
        self.start_replica_with_arguments(index, [])
    }

    /// Starts replica `index` with `extra_arguments` appended to its command line.
    pub fn start_replica_with_arguments(
        &mut self,
        index: usize,
        extra_arguments: impl IntoIterator<Item = OsString>,
    ) -> Result<()> {
        let replica_count = self.children.len();
        ensure!(
            index < replica_count,
            "replica index {index} is not below replica_count {replica_count}"
        );
        ensure!(
            !self.is_running(index),
            "replica {index} is already running"
        );
        let log_path = self.directory.get_log_path(index);
        let log = OpenOptions::new()
            .create(true)
            .append(true)
            .open(&log_path)
            .with_context(|| format!("cannot open {}", log_path.display()))?;
        let mut command = Command::new(&self.programs[index]);
        command
            .args(["replica", "run", "--config"])
            .arg(self.directory.get_replica_config_path(index))
            .args(extra_arguments)
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .stderr(log)
            // Ctrl-C reaches only the parent, which then stops the replicas.
            .process_group(0);
        let child = self.spawner.spawn_child(command).with_context(|| {
            format!(
                "cannot start {} as replica {index}",
                self.programs[index].display()
            )
        })?;
        self.children[index] = Some(child);
        Ok(())
    }

    /// Returns whether replica `index` was started and has not exited. A paused one is running.
    pub fn is_running(&mut self, index: usize) -> bool {
        matches!(self.get_exit_status(index), Ok(None))
    }

    /// Returns the id of the most recent process of replica `index`.
    pub fn get_process_id(&self, index: usize) -> Option<u32> {
        self.children.get(index)?.as_ref().map(Child::id)
    }

    /// Returns the exit status of the most recent process of replica `index`, or `None` while it runs.
    pub fn get_exit_status(&mut self, index: usize) -> Result<Option<ExitStatus>> {
        Ok(self.get_child(index)?.try_wait()?)
    }

    /// Sends `signal` to replica `index`, which must be running.
    pub fn send_signal(&mut self, index: usize, signal: Signal) -> Result<()> {
        // The id of a reaped process may already belong to another program.
        if let Some(status) = self.get_exit_status(index)? {
            bail!("{}", self.describe_exit(index, status));
        }
        kill_process(Pid::from_child(self.get_child(index)?), signal)
            .with_context(|| format!("cannot send {signal:?} to replica {index}"))
    }

    /// Waits up to `timeout` for replica `index` to exit.
    pub fn wait_for_exit(&mut self, index: usize, timeout: Duration) -> Result<ExitStatus> {
        let deadline = Instant::now() + timeout;
        loop {
            if let Some(status) = self.get_exit_status(index)? {
                return Ok(status);
            }
            ensure!(
                Instant::now() < deadline,
                "replica {index} did not exit within {timeout:?}"
            );
            thread::sleep(EXIT_POLL_INTERVAL);
        }
    }

    /// Sends SIGKILL to replica `index`, which must be running, and waits for it to exit.
    pub fn kill_replica(&mut self, index: usize) -> Result<()> {
        self.send_signal(index, Signal::KILL)?;
        self.get_child(index)?.wait()?;
        Ok(())
    }

    /// Sends SIGTERM to replica `index` and waits up to `timeout` for it to exit.
    pub fn stop_replica(&mut self, index: usize, timeout: Duration) -> Result<ExitStatus> {
        self.send_signal(index, Signal::TERM)?;
        self.wait_for_exit(index, timeout)
    }

    /// Sends SIGTERM to every running or paused replica, and SIGKILL to those that still run after `timeout`.
    pub fn stop_all_replicas(&mut self, timeout: Duration) {
        let deadline = Instant::now() + timeout;
        // Each step fails only for a replica that has exited or that the last step kills.
        for index in 0..self.children.len() {
            let _ = self.send_signal(index, Signal::TERM);
            let _ = self.send_signal(index, Signal::CONT);
        }
        for index in 0..self.children.len() {
            let _ = self.wait_for_exit(index, deadline.saturating_duration_since(Instant::now()));
        }
        self.kill_all_replicas();
    }

    /// Sends SIGKILL to every running replica, and only then waits for each.
    pub fn kill_all_replicas(&mut self) {
        for child in self.children.iter_mut().flatten() {
            let _ = child.kill();
        }
        for child in self.children.iter_mut().flatten() {
            let _ = child.wait();
        }
    }

    /// Fails if a replica has exited with an error or crashed, as opposed to being stopped or killed.
    pub fn check_for_failure(&mut self) -> Result<()> {
        for index in 0..self.children.len() {
            if let Ok(Some(status)) = self.get_exit_status(index) {
                let was_signalled = [Signal::KILL, Signal::TERM]
                    .iter()
                    .any(|signal| status.signal() == Some(signal.as_raw()));
                ensure!(
                    status.success() || was_signalled,
                    self.describe_exit(index, status)
                );
            }
        }
        Ok(())
    }

    /// Describes the exit of replica `index`, with the last line of its log as the cause.
    pub fn describe_exit(&self, index: usize, status: ExitStatus) -> String {
        let log = fs::read_to_string(self.directory.get_log_path(index)).unwrap_or_default();
        let last_line = log.lines().next_back().unwrap_or_default();
        format!("replica {index} exited ({status}); last log line: {last_line}")
    }

    fn get_child(&mut self, index: usize) -> Result<&mut Child> {
        let child = self.children.get_mut(index).and_then(Option::as_mut);
        child.with_context(|| format!("replica {index} was not started"))
    }
}

impl Drop for ReplicaProcesses {
    fn drop(&mut self) {
        self.kill_all_replicas();
    }
}
