//! Warns before the disk fills.

use std::path::Path;
use std::time::Duration;

use heronfield_pipeline::StateEvent;
use heronfield_protocol::StateSummary;
use heronfield_state_files::directory::StateFile;
use heronfield_storage::IoError;

use crate::StateAction;
use crate::context::RecoveryContext;

const CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// The alarm is raised when the history's growth would fill the disk within this time.
const WARNING_TIME: Duration = Duration::from_secs(24 * 3600);
/// Growth is averaged over at least this time, so that a burst raises no alarm.
const MIN_AVERAGING_TIME: Duration = Duration::from_secs(3600);

/// What each expired record adds to the id index.
const ID_INDEX_BYTES_PER_RECORD: u64 = 18;

/// The WAL reuses its files, and needs room only for a burst.
const MAX_WAL_RESERVE_BYTES: u64 = 256 << 20;

/// Compares the free space with the growth of the history and its payment details.
#[derive(Debug)]
pub struct DiskMonitor {
    started_at: Duration,
    start_history_bytes: u64,
    start_details_bytes: u64,
    next_check: Duration,
    is_alarm_raised: Option<bool>,
    has_archive_space: bool,
}

impl DiskMonitor {
    pub fn new(context: &RecoveryContext, summary: &StateSummary, now: Duration) -> Self {
        Self {
            started_at: now,
            start_history_bytes: summary.history_bytes,
            start_details_bytes: context.store.details.get_executed_bytes(),
            next_check: now,
            is_alarm_raised: None,
            has_archive_space: false,
        }
    }

    /// Returns when the next check is due.
    pub fn get_deadline(&self) -> Duration {
        self.next_check
    }

    /// Returns whether the last check found enough free space for the archive.
    pub fn has_archive_space(&self) -> bool {
        self.has_archive_space
    }

    /// Raises, updates or clears the `disk_space` alarm if a check is due. With `has_backlog`,
    /// expired segments stay in the state directory.
    pub fn check_space(
        &mut self,
        context: &RecoveryContext,
        summary: &StateSummary,
        has_backlog: bool,
        now: Duration,
        actions: &mut Vec<StateAction>,
    ) -> Result<(), IoError> {
        if now < self.next_check {
            return Ok(());
        }
        // The retention bounds the state, apart from its id index. The archive may share its file system, so it is charged
        // the whole growth.
        let reserve = context.config.low_disk_bytes;
        let details_bytes = context.store.details.get_executed_bytes();
        let record_growth =
            self.predict_growth(summary.history_bytes - self.start_history_bytes, now);
        let details_growth = self.predict_growth(details_bytes - self.start_details_bytes, now);
        let growth = record_growth + details_growth;
        let (final_record_bytes, final_details_bytes) =
            predict_retained_bytes(context, record_growth, details_growth);
        let retained_record_growth =
            record_growth.min(final_record_bytes.saturating_sub(summary.history_bytes));
        let retained_growth = retained_record_growth
            + match details_growth {
                0 => 0,
                _ => details_growth
                    .min(final_details_bytes.saturating_sub(measure_stored_details(context)?)),
            };
        let id_growth = predict_id_growth(
            context,
            summary,
            record_growth,
            record_growth - retained_record_growth,
        );
        let state_growth = id_growth + if has_backlog { growth } else { retained_growth };
        let archive_text = match &context.archive.directory {
            Some(archive) => match describe_shortage(context, &archive.path, reserve + growth) {
                // That has an alarm of its own.
                Err(error) if archive.is_removal(&error) => None,
                result => result?,
            },
            None => None,
        };
        self.has_archive_space = archive_text.is_none();
        let state_text = describe_shortage(
            context,
            &context.store.directory.path,
            reserve + state_growth,
        )?;
        let wal_text = match &context.config.wal_directory {
            Some(path) => describe_shortage(context, path, reserve.min(MAX_WAL_RESERVE_BYTES))?,
            None => None,
        };
        let text = wal_text.or(state_text).or(archive_text);
        self.next_check = now + CHECK_INTERVAL;
        let has_changed = self.is_alarm_raised.replace(text.is_some()) != Some(text.is_some());
        if let Some(text) = text.as_ref().filter(|_| has_changed) {
            tracing::warn!("{text}");
        }
        if has_changed || text.is_some() {
            let kind = "disk_space";
            actions.push(StateAction::Event(StateEvent::Alarm { kind, text }));
        }
        Ok(())
    }

    /// Returns the growth within [`WARNING_TIME`] of what has grown by `past_growth` bytes since the start.
    fn predict_growth(&self, past_growth: u64, now: Duration) -> u64 {
        let averaging_time = MIN_AVERAGING_TIME.max(now - self.started_at);
        (past_growth as f64 * WARNING_TIME.div_duration_f64(averaging_time)) as u64
    }
}

/// Returns the bytes of records and of details in a full retention, for traffic that adds them in the ratio of
/// `record_growth` to `details_growth`.
fn predict_retained_bytes(
    context: &RecoveryContext,
    record_growth: u64,
    details_growth: u64,
) -> (u64, u64) {
    let retention_bytes = context.parameters.retention_bytes;
    if details_growth == 0 {
        return (retention_bytes, 0);
    }
    let rules = context.get_committee().get_rules_version();
    let counts_details =
        rules.require_support().is_ok() && rules.get_switches().counts_details_in_retention;
    let counted_growth = record_growth + if counts_details { details_growth } else { 0 };
    let scale = retention_bytes as f64 / counted_growth.max(1) as f64;
    (
        (record_growth as f64 * scale) as u64,
        (details_growth as f64 * scale) as u64,
    )
}

/// Returns the size of the details in the state directory.
fn measure_stored_details(context: &RecoveryContext) -> Result<u64, IoError> {
    let directory = &context.store.directory;
    let files = directory.list_files()?.into_iter();
    let details = files.filter(|file| matches!(file, StateFile::Details(_)));
    details.map(|file| directory.get_file_length(file)).sum()
}

/// Returns the bytes that the id index will gain within [`WARNING_TIME`], while the history grows by `growth`
/// bytes and `expired_bytes` leave it. It grows until it has `id_retention_us` of such traffic and one span.
fn predict_id_growth(
    context: &RecoveryContext,
    summary: &StateSummary,
    growth: u64,
    expired_bytes: u64,
) -> u64 {
    let (parameters, record_size) = (
        &context.parameters,
        (summary.history_bytes / summary.record_count.max(1)).max(1),
    );
    let period_count =
        Duration::from_micros(parameters.id_retention_us).div_duration_f64(WARNING_TIME);
    let final_count = (((growth / record_size) as f64 * period_count) as u64)
        .saturating_add(parameters.id_span_segment_count * parameters.segment_record_count);
    let index = context.store.ids.find_certified_index(summary);
    let record_count = index.map_or(0, |index| {
        summary.first_retained_index - index.get_first_record_index()
    });
    final_count
        .saturating_sub(record_count)
        .min(expired_bytes / record_size)
        * ID_INDEX_BYTES_PER_RECORD
}

/// Returns the text of the alarm if the directory `path` has less than `required_bytes` free.
fn describe_shortage(
    context: &RecoveryContext,
    path: &Path,
    required_bytes: u64,
) -> Result<Option<String>, IoError> {
    let free_bytes = context.store.directory.file_system.get_free_space(path)?;
    Ok((free_bytes < required_bytes).then(|| {
        format!(
            "{} has {free_bytes} bytes free, but the next {} hours need {required_bytes}; \
             the replica stops when the disk is full",
            path.display(),
            WARNING_TIME.as_secs() / 3600,
        )
    }))
}
