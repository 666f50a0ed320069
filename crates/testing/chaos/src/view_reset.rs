//! The operators' view reset, through the commands of the `heronfield` binary.

use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, ensure};

use super::cluster::ChaosCluster;
use super::command::find_program;
use super::damage::clear_directory;

impl ChaosCluster {
    /// Resets the view of the replicas `indexes`, which are down. Fails unless the plan is lossless.
    pub(super) fn reset_view(&mut self, indexes: &[usize]) -> Result<()> {
        let program = find_program(true)?;
        let exchange_directory = self.directory.get_root().join("view-reset");
        clear_directory(&exchange_directory)?;
        for &index in indexes {
            // The commands bypass the journal, so a later power loss must undo nothing before them.
            clear_directory(&self.get_harness_paths(index).journal_directory)?;
        }
        let mut input_paths: Vec<PathBuf> = Vec::new();
        for step in ["report", "approve", "apply"] {
            let get_output_path =
                |index: &usize| exchange_directory.join(format!("{step}-{index}"));
            for index in indexes {
                let mut command = Command::new(&program);
                command.args(["view-reset", step]).args(&input_paths);
                command.arg("--config");
                command.arg(self.directory.get_replica_config_path(*index));
                if step != "apply" {
                    command.arg("--output").arg(get_output_path(index));
                }
                let output = command
                    .output()
                    .with_context(|| format!("cannot run {}", program.display()))?;
                ensure!(
                    output.status.success(),
                    "view-reset {step} failed on replica {index}: {}",
                    String::from_utf8_lossy(&output.stderr)
                );
            }
            input_paths = indexes.iter().map(get_output_path).collect();
        }
        Ok(())
    }
}
