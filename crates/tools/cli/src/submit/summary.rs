//! What `submit` prints after a run.

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use heronfield_console::UnknownOutcome;
use heronfield_iso20022::TransactionStatus;
use heronfield_submission::execution::WriteStatus;
use serde::Serialize;

#[derive(Default, Serialize)]
pub(super) struct Summary {
    transfer_count: u64,
    applied_count: u64,
    rejected_count: u64,
    unknown_count: u64,
    /// The applied and rejected transfers that repeat a write with another `created_at` or message.
    repeat_count: u64,
    /// ISO 20022 payments that were not sent, and whose ids remain unused.
    refused_count: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    first_refusal: Option<String>,
    /// Counts by the ledger's result, or by the ISO 20022 reason code.
    results: BTreeMap<String, u64>,
    result_file: String,
}

impl Summary {
    /// Each result has its status, its name and whether it is a repeat.
    pub(super) fn count_results<'a>(
        results: impl Iterator<Item = (WriteStatus, &'a str, bool)>,
        result_file: PathBuf,
    ) -> Self {
        let mut summary = Self {
            result_file: result_file.display().to_string(),
            ..Self::default()
        };
        for (status, result_name, is_repeat) in results {
            summary.repeat_count += u64::from(is_repeat);
            summary.transfer_count += 1;
            match summary.results.get_mut(result_name) {
                Some(count) => *count += 1,
                None => drop(summary.results.insert(result_name.into(), 1)),
            }
            *match status {
                WriteStatus::Applied => &mut summary.applied_count,
                WriteStatus::Rejected => &mut summary.rejected_count,
                WriteStatus::Unknown => &mut summary.unknown_count,
            } += 1;
        }
        summary
    }

    /// Counts the refused payments among `statuses` separately from the unknown ones.
    pub(super) fn count_refusals(mut self, statuses: &[TransactionStatus]) -> Self {
        for (number, status) in (1_usize..)
            .zip(statuses)
            .filter(|(_, status)| status.is_refused)
        {
            self.unknown_count -= 1;
            self.refused_count += 1;
            self.first_refusal
                .get_or_insert_with(|| format!("transaction {number} was {}", status.description));
        }
        self
    }

    pub(super) fn require_all_applied(&self) -> Result<()> {
        let Self {
            transfer_count,
            rejected_count,
            unknown_count,
            result_file,
            ..
        } = self;
        ensure!(
            *unknown_count == 0,
            UnknownOutcome(format!(
                "the outcome of {unknown_count} of {transfer_count} transfers is unknown (see {result_file}); \
             submitting the unchanged file again is safe"
            ))
        );
        if let Some(refusal) = &self.first_refusal {
            let count = self.refused_count;
            anyhow::bail!(
                "{count} of {transfer_count} transfers were not sent (see {result_file}); {refusal}"
            );
        }
        ensure!(
            *rejected_count == 0,
            "{rejected_count} of {transfer_count} transfers were rejected (see {result_file})"
        );
        Ok(())
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "{} transfers: {} applied, {} rejected, {} unknown",
            self.transfer_count, self.applied_count, self.rejected_count, self.unknown_count
        )?;
        if self.repeat_count > 0 {
            writeln!(
                formatter,
                "{} repeat earlier transfers under another date or message, and were not executed again",
                self.repeat_count
            )?;
        }
        if self.refused_count > 0 {
            writeln!(
                formatter,
                "{} refused without using their ids",
                self.refused_count
            )?;
        }
        for (result_name, count) in self.results.iter().filter(|(name, _)| *name != "ok") {
            writeln!(formatter, "  {result_name}: {count}")?;
        }
        write!(formatter, "Results are in {}", self.result_file)
    }
}
