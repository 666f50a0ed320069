//! Removes the files that have left the state, and moves their segments to the archive.

use std::collections::VecDeque;
use std::sync::atomic::Ordering;
use std::time::Duration;

use heronfield_protocol::StateSummary;
use heronfield_state_files::directory::{Directory, StateFile};
use heronfield_state_files::history::Segment;
use heronfield_state_files::sync_batch::UnsyncedFile;
use heronfield_storage::IoError;

use crate::context::RecoveryContext;
use crate::{StateAction, StateCounter, StateError};

/// The files that one step copies to the archive, and that it removes if segments have the default size.
const BATCH_FILE_COUNT: usize = 8;
/// A longer backlog raises an alarm.
pub const MAX_EXPIRY_LAG: Duration = Duration::from_secs(30);

/// Removes what a stored state no longer needs, a delay after it was stored.
#[derive(Debug, Default)]
pub struct Expiry {
    schedule: VecDeque<(Duration, StateSummary)>,
    /// The first stored segment and the older image of the last scheduled state.
    last_bounds: Option<(u64, u64)>,
    /// Whether the archive was unavailable for the last removal.
    is_blocked: bool,
}

impl Expiry {
    /// Notes that the state with `summary` is now the stored one.
    pub fn schedule_removal(
        &mut self,
        context: &RecoveryContext,
        summary: StateSummary,
        now: Duration,
    ) {
        let bounds = Some(get_bounds(context, &summary));
        if std::mem::replace(&mut self.last_bounds, bounds) != bounds {
            self.schedule
                .push_back((now + context.config.removal_delay, summary));
        }
    }

    /// Returns when [`Self::remove_files`] is due.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.schedule.front().map(|&(time, _)| time)
    }

    /// Returns whether files have been due for [`MAX_EXPIRY_LAG`] or longer.
    pub fn is_lagging(&self, context: &RecoveryContext, now: Duration) -> bool {
        context
            .store
            .details
            .is_expiry_lagging
            .load(Ordering::Relaxed)
            || self
                .get_deadline()
                .is_some_and(|time| time + MAX_EXPIRY_LAG <= now)
    }

    /// Returns whether expired segments accumulate, because the archive is slow or unavailable.
    pub fn has_backlog(&self, context: &RecoveryContext, now: Duration) -> bool {
        self.is_blocked || self.is_lagging(context, now)
    }

    /// Removes a few of the files that are due.
    pub fn remove_files(
        &mut self,
        context: &RecoveryContext,
        now: Duration,
        actions: &mut Vec<StateAction>,
    ) -> Result<(), IoError> {
        let Some(&(_, summary)) = self.schedule.front().filter(|&&(time, _)| time <= now) else {
            return Ok(());
        };
        let mut files = list_expired_files(context, &summary)?;
        // The details stage moves those, because a copy of up to 2 GB must not delay an image.
        files.retain(|file| !matches!(file, StateFile::Details(_)));
        let removed_count =
            remove_expired_files(context, &summary, &files, FileReuse::AsSpares, actions)?;
        self.is_blocked = removed_count == 0 && !files.is_empty();
        if removed_count == files.len() {
            self.schedule.pop_front();
        } else if self.is_blocked {
            self.schedule[0].0 = now + context.config.removal_delay;
        }
        Ok(())
    }
}

/// Whether removed files may keep their space, to be overwritten.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileReuse {
    AsSpares,
    Never,
}

/// Returns whether the state with `summary` has left `file` behind.
pub fn is_expired(context: &RecoveryContext, summary: &StateSummary, file: StateFile) -> bool {
    let (first_segment, first_image) = get_bounds(context, summary);
    file.is_before(first_segment, first_image)
}

/// Returns the files in the state directory that the state with `summary` has left behind.
pub fn list_expired_files(
    context: &RecoveryContext,
    summary: &StateSummary,
) -> Result<Vec<StateFile>, IoError> {
    let mut files = context.store.directory.list_files()?;
    files.retain(|&file| is_expired(context, summary, file));
    Ok(files)
}

/// Archives and removes the first few of `files`, and returns their count: 0 while the archive is
/// unavailable. The sealed roots of `summary` must be known. Details follow once `files` has nothing else.
pub fn remove_expired_files(
    context: &RecoveryContext,
    summary: &StateSummary,
    files: &[StateFile],
    reuse: FileReuse,
    actions: &mut Vec<StateAction>,
) -> Result<usize, IoError> {
    let is_details = |file: &StateFile| matches!(file, StateFile::Details(_));
    if files.iter().all(is_details) {
        forget_expired_images(context, summary);
        return expire_details(context, files);
    }
    let batch = files.iter().copied().filter(|file| !is_details(file));
    let mut files = &Vec::from_iter(batch.take(get_batch_file_count(context)))[..];
    if let Some(archive) = &context.archive.directory {
        let result = archive_files(context, archive, summary, files);
        let Some(archived_count) = context.archive.tolerate_removal(result)? else {
            return Ok(0);
        };
        files = &files[..archived_count];
    }
    forget_expired_images(context, summary);
    for &file in files {
        if let StateFile::Segment(number) = file {
            context
                .store
                .history
                .remove_segments(|stored| stored <= number);
            actions.push(StateAction::Count(StateCounter::SegmentExpired));
        }
        let directory = &context.store.directory;
        match file {
            _ if reuse == FileReuse::Never => directory.remove_file(file)?,
            StateFile::Segment(_) if context.archive.directory.is_none() => context
                .store
                .history
                .spare_files
                .remove_file(directory, file)?,
            StateFile::Image(record_count) if !context.pinned_images.is_pinned(record_count) => {
                context.spare_images.remove_file(directory, file)?
            }
            _ => directory.remove_file(file)?,
        }
    }
    Ok(files.len())
}

fn get_batch_file_count(context: &RecoveryContext) -> usize {
    BATCH_FILE_COUNT * context.geometry.get_batch_segment_count()
}

fn forget_expired_images(context: &RecoveryContext, summary: &StateSummary) {
    let (_, first_image) = get_bounds(context, summary);
    let mut images = context.images.write();
    images.retain(|image, _| image.record_count >= first_image);
}

/// Archives and removes the first few details among `files` that need no merge, and returns their count.
fn expire_details(context: &RecoveryContext, files: &[StateFile]) -> Result<usize, IoError> {
    let numbers = Vec::from_iter(files.iter().filter_map(|&file| match file {
        StateFile::Details(number) => Some(number),
        _ => None,
    }));
    let mut moved_count = 0;
    for numbers in numbers.chunks(context.geometry.get_batch_segment_count()) {
        let result = context.store.details.expire_details(numbers);
        let Some(count) = context.archive.tolerate_removal(result)? else {
            break;
        };
        moved_count += count;
        if moved_count >= get_batch_file_count(context) {
            break;
        }
    }
    Ok(moved_count)
}

/// Returns whether the expiry of the segments among `files` frees their space, which it does not if
/// the archive is on the same volume. Tries a temporary hard link to find out.
pub fn probe_segment_expiry(
    context: &RecoveryContext,
    files: &[StateFile],
) -> Result<bool, IoError> {
    let Some(archive) = &context.archive.directory else {
        return Ok(true);
    };
    for &file in files
        .iter()
        .filter(|file| matches!(file, StateFile::Segment(_) | StateFile::Details(_)))
    {
        match context.store.directory.can_link_file(file, archive) {
            Err(error) if is_unreadable_source(context, file, &error)? => {}
            result => return result.map(|is_same_volume| !is_same_volume),
        }
    }
    Ok(false)
}

/// Fails if the segments and details among the expired `files`, which the archive has not accepted, are about to
/// fill the state's volume: less is free than they occupy, and than half of `low_disk_bytes`.
///
/// Deleting them could lose history, and a full volume would also stop the WAL and an export.
pub fn check_backlog(
    context: &RecoveryContext,
    list_files: impl FnOnce() -> Result<Vec<StateFile>, IoError>,
) -> Result<(), StateError> {
    let (Some(archive), directory) = (&context.archive.directory, &context.store.directory) else {
        return Ok(());
    };
    let free_bytes = directory.file_system.get_free_space(&directory.path)?;
    if free_bytes >= context.config.low_disk_bytes / 2 {
        return Ok(());
    }
    let mut backlog_bytes = 0;
    for file in list_files()? {
        if let StateFile::Segment(_) | StateFile::Details(_) = file {
            backlog_bytes += directory.get_file_length(file)?;
        }
    }
    if free_bytes >= backlog_bytes {
        return Ok(());
    }
    Err(StateError::ArchiveBacklog {
        state_path: directory.path.clone(),
        archive_path: archive.path.clone(),
        backlog_bytes,
        free_bytes,
    })
}

/// Archives the first of `files`, and returns their count.
fn archive_files(
    context: &RecoveryContext,
    archive: &Directory,
    summary: &StateSummary,
    files: &[StateFile],
) -> Result<usize, IoError> {
    let (mut intact_segments, mut copies, mut archived_count) = (Vec::new(), Vec::new(), 0);
    while copies.len() < BATCH_FILE_COUNT
        && let Some(&file) = files.get(archived_count)
    {
        match archive_file(context, archive, summary, file, &mut intact_segments) {
            // A segment is then fetched as a gap of the archive, and an index is rebuilt.
            Err(error) if is_unreadable_source(context, file, &error)? => {}
            result => copies.extend(result?),
        }
        archived_count += 1;
    }
    archive.commit_files(copies.into_iter().map(Ok))?;
    for (number, length) in intact_segments {
        let mut verdicts = context.store.verdicts.lock();
        verdicts.add_expired_segment(number, length);
    }
    archive.sync_entries().map(|()| archived_count)
}

/// Returns whether `error` arose because `file` in the state directory is missing or unreadable.
fn is_unreadable_source(
    context: &RecoveryContext,
    file: StateFile,
    error: &IoError,
) -> Result<bool, IoError> {
    let directory = &context.store.directory;
    Ok(
        (error.is_damage() && error.path == directory.get_path(file))
            || directory.open_file(file)?.is_none(),
    )
}

fn get_bounds(context: &RecoveryContext, summary: &StateSummary) -> (u64, u64) {
    let first_segment = context
        .geometry
        .get_segment_number(summary.get_first_stored_index());
    (first_segment, summary.images[1].record_count)
}

/// Links `file` into `archive` if it is a segment or its index. An incomplete segment gets another name, and
/// the number and the length of any other are added to `intact_segments`. Returns the copy, if one was necessary.
fn archive_file(
    context: &RecoveryContext,
    archive: &Directory,
    summary: &StateSummary,
    file: StateFile,
    intact_segments: &mut Vec<(u64, u64)>,
) -> Result<Option<UnsyncedFile>, IoError> {
    let share_as = |name| {
        context
            .store
            .directory
            .link_or_copy_file(file, archive, name)
    };
    let number = match file {
        StateFile::Segment(number) => number,
        StateFile::Index(_) => return share_as(file),
        _ => return Ok(None),
    };
    let target = context
        .store
        .find_segment_target(summary, number)
        .expect("the segment is sealed");
    let index = context.store.history.get_segment(number);
    let intact_length = match index.filter(|index| index.compute_root() == target.root) {
        Some(index) => Some(index.get_byte_count()),
        None => {
            let segment = Segment::read_file(&context.store.directory, context.geometry, target)?;
            segment
                .matches_target(target)
                .then_some(segment.bytes.len())
        }
    };
    let Some(length) = intact_length else {
        return share_as(StateFile::PartialSegment(number));
    };
    let copy = share_as(file)?;
    intact_segments.push((number, length as u64));
    Ok(copy)
}
