//! Runs the `heronfield` binary as a user does.

use std::fs;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::NamedTempFile;

use super::wait_until;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_heronfield");

/// What a finished command left.
#[derive(Debug)]
pub struct CommandResult {
    pub exit_code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl CommandResult {
    /// Parses the last line of standard output.
    #[track_caller]
    pub fn parse_json(&self) -> Value {
        let last_line = self.stdout.lines().next_back().unwrap_or_default();
        serde_json::from_str(last_line).unwrap_or_else(|error| panic!("{error}: {self:#?}"))
    }

    /// Asserts exit code 0 and returns the JSON result.
    #[track_caller]
    pub fn expect_success(&self) -> Value {
        assert_eq!(self.exit_code, Some(0), "{self:#?}");
        self.parse_json()
    }

    /// Asserts the exit code of a payment that has not ended, and returns the JSON result.
    #[track_caller]
    pub fn expect_pending(&self) -> Value {
        assert_eq!(self.exit_code, Some(3), "{self:#?}");
        self.expect_failure("has moved no money yet").parse_json()
    }

    /// Asserts an error exit, not a panic, with `expected_message` on standard error.
    #[track_caller]
    pub fn expect_failure(&self, expected_message: &str) -> &Self {
        let is_expected =
            matches!(self.exit_code, Some(1..=3)) && self.stderr.contains(expected_message);
        assert!(
            is_expected,
            "expected_message={expected_message:?}: {self:#?}"
        );
        self
    }
}

/// Runs `heronfield --json` in `directory` with the space-separated `arguments`.
#[track_caller]
pub fn run_command(directory: &Path, arguments: &str) -> CommandResult {
    BackgroundCommand::start_program(directory, arguments).wait_for_exit()
}

/// A running command, which is killed when dropped.
pub struct BackgroundCommand {
    child: Child,
    stdout: NamedTempFile,
    stderr: NamedTempFile,
}

impl BackgroundCommand {
    /// Starts what [`run_command`] runs.
    pub fn start_program(directory: &Path, arguments: &str) -> Self {
        Self::start_command(
            Command::new(PROGRAM)
                .current_dir(directory)
                .arg("--json")
                .args(arguments.split_whitespace()),
        )
    }

    pub fn start_command(command: &mut Command) -> Self {
        let (stdout, stderr) = (NamedTempFile::new().unwrap(), NamedTempFile::new().unwrap());
        command
            .stdin(Stdio::null())
            .stdout(stdout.reopen().unwrap())
            .stderr(stderr.reopen().unwrap());
        Self {
            child: command.spawn().unwrap(),
            stdout,
            stderr,
        }
    }

    pub fn get_process_id(&self) -> u32 {
        self.child.id()
    }

    pub fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    /// Asserts that the command has not exited.
    #[track_caller]
    pub fn expect_running(&mut self) {
        let status = self.child.try_wait().unwrap();
        let stderr = fs::read_to_string(&self.stderr).unwrap();
        assert_eq!(status, None, "the command exited: {stderr}");
    }

    /// Waits until standard output or standard error contains `expected_message`.
    #[track_caller]
    pub fn wait_for_message(&mut self, expected_message: &str) {
        wait_until(&format!("the command prints {expected_message:?}"), || {
            let has_exited = self.child.try_wait().unwrap().is_some();
            let text = [&self.stdout, &self.stderr]
                .map(|file| fs::read_to_string(file).unwrap())
                .concat();
            assert!(
                !has_exited || text.contains(expected_message),
                "the command exited: {text}"
            );
            text.contains(expected_message)
        });
    }

    #[track_caller]
    pub fn wait_for_exit(mut self) -> CommandResult {
        wait_until("the command exits", || {
            self.child.try_wait().unwrap().is_some()
        });
        CommandResult {
            exit_code: self.child.wait().unwrap().code(),
            stdout: fs::read_to_string(&self.stdout).unwrap(),
            stderr: fs::read_to_string(&self.stderr).unwrap(),
        }
    }
}

impl Drop for BackgroundCommand {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
