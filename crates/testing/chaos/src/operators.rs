//! The operators' commands that enact a change, as `docs/epochs.md` and `docs/runbook.md` list them.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use heronfield_protocol::{Committee, Genesis, OperationId, RulesVersion};
use heronfield_replica::ReplicaConfig;
use heronfield_setup::cluster::ClusterDirectory;
use serde::Deserialize;

/// The directory of a change's new keys, within [`Operators::work_directory`].
pub(super) const NEW_DIRECTORY_NAME: &str = "new";
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// What `governance submit --json` prints once the ledger has answered.
#[derive(Clone, Debug, Deserialize)]
pub struct ProposalOutcome {
    /// The id of the proposal.
    pub id: OperationId,
    /// The ledger's result.
    pub result: String,
    /// The position of the write.
    pub sequence: u64,
}

/// The operators of a test network, for one change.
pub(super) struct Operators {
    /// The `heronfield` binary.
    pub program: PathBuf,
    pub directory: ClusterDirectory,
    /// The working directory of every command.
    pub work_directory: PathBuf,
    /// The committee before the change.
    pub committee: Committee,
    /// The replica that changes. Its operator neither approves nor submits.
    pub index: usize,
    /// A command that needs the network is repeated until then.
    pub deadline: Instant,
}

impl Operators {
    /// Generates three keys and gives them to the replica, at `address`.
    pub fn enact_new_keys(&self, address: &str) -> Result<ProposalOutcome> {
        self.run_command(&mut self.build_command(&format!("keys replica {NEW_DIRECTORY_NAME}")))?;
        self.enact_proposal(&format!(
            "replace-replica --index {} --descriptor {NEW_DIRECTORY_NAME}/descriptor.json --address {address}",
            self.index
        ))
    }

    /// Sets up the replica that [`Self::enact_new_keys`] has admitted.
    pub fn join_network(&self, addresses: &[String]) -> Result<()> {
        let mut command = self.build_command(&format!(
            "replica join {NEW_DIRECTORY_NAME} --fingerprint {} --addresses {} --genesis",
            self.committee.get_cluster_id(),
            addresses.join(",")
        ));
        self.repeat_command(command.arg(self.directory.get_genesis_path()))
            .map(drop)
    }

    /// Has the replica save the proof of its new keys, without which it starts only while a peer runs.
    pub fn fetch_proof(&self) -> Result<()> {
        let config_path = self.directory.get_replica_config_path(self.index);
        let config = ReplicaConfig::read_file(&config_path)?;
        let genesis = Genesis::read_file(&config.genesis_file)?;
        loop {
            self.repeat_command(self.build_command("status --config").arg(&config_path))?;
            if config.read_committee(&genesis).get_epoch() > self.committee.get_epoch() {
                return Ok(());
            }
            thread::sleep(RETRY_INTERVAL);
        }
    }

    pub fn activate_rules(&self, version: RulesVersion) -> Result<ProposalOutcome> {
        self.enact_proposal(&format!("activate-rules --rules-version {version}"))
    }

    /// Waits until the others are a quorum, and hold all that the replica of `config_path` does.
    pub fn wait_until_stoppable(&self, config_path: &Path) -> Result<()> {
        let mut command = self.build_command("replica can-stop --spare 0 --config");
        self.repeat_command(command.arg(config_path)).map(drop)
    }

    fn enact_proposal(&self, action: &str) -> Result<ProposalOutcome> {
        self.run_command(
            &mut self.build_command(&format!("governance propose proposal.json {action}")),
        )?;
        let get_config_path = |distance: usize| {
            let index = (self.index + distance) % self.committee.get_replica_count();
            self.directory
                .get_replica_directory(index)
                .join("operator.toml")
        };
        let mut submission = self.build_command("governance submit proposal.json");
        for distance in 1..=self.committee.get_quorum_size() {
            let name = format!("approval-{distance}.json");
            let mut approval = self.build_command(&format!(
                "governance approve proposal.json --output {name} --config"
            ));
            self.repeat_command(approval.arg(get_config_path(distance)))?;
            submission.arg(name);
        }
        let line = self.repeat_command(submission.arg("--config").arg(get_config_path(1)))?;
        serde_json::from_str(&line)
            .with_context(|| format!("governance submit has printed {line:?}"))
    }

    /// `arguments` are separated by spaces.
    fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(&self.program);
        command
            .current_dir(&self.work_directory)
            .arg("--json")
            .args(arguments.split(' '));
        command
    }

    /// Returns the last line of the standard output.
    fn run_command(&self, command: &mut Command) -> Result<String> {
        let output = command
            .output()
            .with_context(|| format!("cannot run {}", self.program.display()))?;
        let [stdout, stderr] =
            [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
        ensure!(
            output.status.success(),
            "{command:?} has failed: {}",
            stderr.trim_end()
        );
        Ok(stdout.lines().next_back().unwrap_or_default().to_owned())
    }

    /// Like [`Self::run_command`], for one that a fault of the replicas can fail.
    fn repeat_command(&self, command: &mut Command) -> Result<String> {
        let mut last_error = String::new();
        while Instant::now() < self.deadline {
            match self.run_command(command) {
                Ok(line) => return Ok(line),
                Err(error) if error.to_string() == last_error => {}
                Err(error) => {
                    last_error = error.to_string();
                    tracing::info!("repeating a command: {last_error}");
                }
            }
            thread::sleep(RETRY_INTERVAL);
        }
        bail!("a command has not succeeded within recovery_timeout: {last_error}")
    }
}
