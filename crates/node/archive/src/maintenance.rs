//! Keeps the archive complete: finds absent and damaged segments, reports them and fetches them.
//!
//! A file counts as verified only if this process has hashed or written it, and its length has not
//! changed since: between two starts the archive may have been copied, or have lost unsynced data.
//! A segment counts as verified only with its payment details, which the details stage checks after its records.
//!
//! The archive is listed every second, or every 90 s at 1 TB, and counts as unavailable if it does not
//! respond within 5 s. A file that cannot be opened is reported like a gap, but is not replaced. Refilling
//! pauses while the volume is low on space.
//!
//! Without an intact `pruned-segments`, as on a new disk with a copied archive, every absent segment is a gap.
//! The next `archive export --prune-above` records as pruned each gap beyond that size that it has verified in its store.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use heronfield_protocol::status::ArchiveStatus;
use heronfield_protocol::{ReplicaIndex, StateSummary};
use heronfield_state_files::StateStore;
use heronfield_state_files::directory::{Directory, StateFile};
use heronfield_storage::IoError;
use rangemap::RangeSet;

use crate::access_check::AccessCheck;
use crate::inventory::{ArchiveInventory, build_unit_range};
use crate::refill::Refill;
use crate::scrubber::{
    ArchiveScrubber, MIN_SCRUBBER_STEP_BYTES, MIN_VERIFIER_STEP_BYTES, ScrubResult,
};
use crate::{ArchiveConfig, ArchiveHost, ArchiveState};

const ALARM_KIND: &str = "archive_incomplete";
const MIN_LISTING_INTERVAL: Duration = Duration::from_secs(1);
/// Keeps listing a small fraction of the stage's time: 90 s for an archive of 1 TB.
const LISTING_INTERVAL_PER_FILE: Duration = Duration::from_millis(1);
/// The least time between two passes over the damaged segments that no peer offers.
const DAMAGE_RECHECK_INTERVAL: Duration = Duration::from_secs(10);

/// See the module documentation.
pub struct ArchiveMaintenance {
    store: Arc<StateStore>,
    state: Arc<ArchiveState>,
    archive: Directory,
    inventory: Option<ArchiveInventory>,
    /// The archived and the expiring segments that are not known to be intact.
    unverified: RangeSet<u64>,
    /// The archived ones among them that are not known to be damaged or unreadable, and that
    /// `verifier` has not tried since the last listing, and the rest of a pass over damaged ones.
    verification_queue: RangeSet<u64>,
    next_damage_recheck: Duration,
    /// The segments that were not found. One that the next listing has is a dangling link, and
    /// any other was pruned or deleted.
    absent_segments: BTreeSet<u64>,
    next_listing: Duration,
    /// Set while the directory is unavailable.
    next_probe: Option<Duration>,
    /// Whether the next listing must create or correct the list of pruned segments.
    is_list_update_due: bool,
    /// Whether a segment was fetched since the last listing.
    has_refilled: bool,
    /// The last status and the text of its alarm, or `None` before the first.
    published: Option<(ArchiveStatus, Option<String>)>,
    is_expiry_lagging: bool,
    access_check: AccessCheck,
    scrubber: ArchiveScrubber,
    /// Reads `verification_queue` at the rate of a refill.
    verifier: ArchiveScrubber,
    refill: Refill,
}

impl ArchiveMaintenance {
    /// Returns `None` if the replica keeps no archive.
    pub fn new(
        config: ArchiveConfig,
        store: &Arc<StateStore>,
        state: &Arc<ArchiveState>,
        summary: &StateSummary,
    ) -> Option<Self> {
        let archive = state.directory.clone()?;
        state.unobtainable_segments.write().clear();
        let expired_count = count_expired_segments(store, summary);
        let create_scrubber = |rate, min_step_bytes| {
            ArchiveScrubber::new(&config.random_seed, expired_count, rate, min_step_bytes)
        };
        Some(Self {
            store: Arc::clone(store),
            state: Arc::clone(state),
            inventory: None,
            unverified: RangeSet::new(),
            verification_queue: RangeSet::new(),
            next_damage_recheck: Duration::ZERO,
            absent_segments: BTreeSet::new(),
            next_listing: Duration::ZERO,
            next_probe: None,
            is_list_update_due: false,
            has_refilled: false,
            published: None,
            is_expiry_lagging: false,
            access_check: AccessCheck::default(),
            scrubber: create_scrubber(config.scrub_bytes_per_second, MIN_SCRUBBER_STEP_BYTES),
            verifier: create_scrubber(config.refill_bytes_per_second, MIN_VERIFIER_STEP_BYTES),
            refill: Refill::new(config, Arc::clone(store), archive.clone()),
            archive,
        })
    }

    /// Refills from the `peers` of a new epoch.
    pub fn replace_peers(&mut self, peers: &[ReplicaIndex]) {
        self.refill.replace_peers(peers);
    }

    /// Keeps `payload` if it answers [`ArchiveHost::request_stored_segments`].
    pub fn handle_response(&mut self, sender: ReplicaIndex, request_id: u64, payload: &[u8]) {
        self.refill.handle_response(sender, request_id, payload);
    }

    /// Returns when [`Self::advance_jobs`] must next run.
    pub fn get_deadline(&self, download_deadline: Option<Duration>) -> Duration {
        if let Some(time) = self.next_probe {
            return time;
        }
        let deadlines = [
            self.inventory
                .as_ref()
                .and_then(|inventory| self.scrubber.get_deadline(&inventory.archived)),
            self.verifier.get_deadline(&self.verification_queue),
            self.access_check.is_in_progress().then_some(Duration::ZERO),
            self.refill.get_deadline(),
            download_deadline,
        ];
        deadlines
            .into_iter()
            .flatten()
            .fold(self.next_listing, Duration::min)
    }

    /// Notes whether the last step was slow, and whether expired segments are accumulating.
    pub fn set_speed(&mut self, is_step_slow: bool, is_expiry_lagging: bool) {
        self.access_check.adapt_batch_size(is_step_slow);
        self.is_expiry_lagging = is_expiry_lagging;
    }

    /// Creates the directory again if it was deleted.
    ///
    /// If it does not respond or links to a missing mount, this withdraws the status and pauses the jobs.
    pub fn restore_directory(
        &mut self,
        now: Duration,
        host: &mut impl ArchiveHost,
    ) -> Result<(), IoError> {
        let archive = &self.archive;
        let failure = match archive.file_system.get_free_space(&archive.path) {
            Err(error) if error.is_not_found() => match archive.prepare_directory() {
                Err(cause) if archive.is_removal(&cause) => Some(error),
                result => result.map(|()| None)?,
            },
            result => result.err(),
        };
        let was_paused = self.next_probe.take().is_some();
        let Some(error) = failure else {
            // The spans that reach into the archive could not be indexed meanwhile.
            if was_paused {
                self.store.index_files.report_missing_index();
            }
            return Ok(());
        };
        self.next_probe = Some(now + MIN_LISTING_INTERVAL);
        if !was_paused {
            (self.inventory, self.published) = (None, None);
            self.access_check = AccessCheck::default();
            // Another file system may be mounted in its place.
            self.store.verdicts.lock().forget_segments(|_| true);
            *self.state.status.write() = None;
            self.state.unobtainable_segments.write().insert(0..u64::MAX);
            let text = format!("{error}; expired segments stay in the state directory");
            tracing::warn!("{text}");
            host.set_alarm(ALARM_KIND, Some(text));
            host.publish_status(None);
        }
        Ok(())
    }

    /// Does one step of each job that is due. Nothing is fetched without `has_free_space`, because
    /// a full disk stops the replica.
    pub fn advance_jobs(
        &mut self,
        summary: &StateSummary,
        has_free_space: bool,
        now: Duration,
        host: &mut impl ArchiveHost,
    ) -> Result<(), IoError> {
        if self.next_probe.is_some() {
            return Ok(());
        }
        let mut inventory = match self.inventory.take() {
            Some(inventory) if now < self.next_listing => inventory,
            _ => self.list_segments(summary, now)?,
        };
        self.check_segments(&inventory.archived, now);
        host.verify_answers(now)?;
        let needed = match has_free_space {
            true => self.find_missing_segments(&inventory),
            false => RangeSet::new(),
        };
        for (number, length) in self.refill.advance_refill(host, &needed, now)? {
            inventory.archived.insert(build_unit_range(number));
            self.scrubber.skip_segment(number);
            self.verifier.skip_segment(number);
            self.absent_segments.remove(&number);
            self.record_result(number, Ok(Some(length)));
            self.store.verdicts.lock().report_loss(number);
            self.has_refilled = true;
            host.count_refill();
        }
        host.send_requests(now);
        let pruned = inventory.find_pruned_segments();
        for numbers in pruned.iter() {
            self.store.verdicts.lock().drop_details(numbers.clone());
        }
        self.publish_status(self.build_status(&inventory, summary), host);
        *self.state.pruned_segments.write() = pruned;
        *self.state.unobtainable_segments.write() =
            self.find_unobtainable_segments(&inventory, now);
        self.inventory = Some(inventory);
        Ok(())
    }

    /// Does one step of the access check, the verifier and the scrubber.
    fn check_segments(&mut self, archived: &RangeSet<u64>, now: Duration) {
        for (number, result) in self.access_check.open_next_files(&self.archive, archived) {
            let verified_length = self.store.verdicts.lock().get_segment_length(number);
            match result {
                Ok(length) if verified_length.is_none_or(|expected| expected == length) => {
                    self.check_details_length(number)
                }
                Ok(_) => self.record_result(number, Ok(None)),
                Err(error) => self.record_result(number, Err(error)),
            }
        }
        let (store, archive) = (&self.store, &self.archive);
        let results = [
            self.verifier
                .scrub_next(store, archive, &self.verification_queue, now),
            self.scrubber.scrub_next(store, archive, archived, now),
        ];
        for (number, result) in results.into_iter().flatten() {
            self.record_result(number, result);
        }
    }

    /// Withdraws the verdict on the details of segment `number` if their file is gone or has shrunk.
    fn check_details_length(&self, number: u64) {
        let Some(expected_length) = self.store.verdicts.lock().get_details_length(number) else {
            return;
        };
        let mut files = self.store.details.list_files(number);
        if !files.any(|file| {
            file.get_length()
                .is_ok_and(|length| length >= expected_length)
        }) {
            self.store.verdicts.lock().report_loss(number);
        }
    }

    fn record_result(&mut self, number: u64, result: ScrubResult) {
        let store = &self.store;
        let damaged_segments = &store.index_files.damaged_segments;
        self.verification_queue.remove(build_unit_range(number));
        match result {
            Ok(Some(length)) => {
                damaged_segments.lock().remove(&number);
                store.verdicts.lock().add_checked_segment(number, length);
                self.unverified.remove(build_unit_range(number));
            }
            Err(error) if error.is_not_found() => _ = self.absent_segments.insert(number),
            Err(error) if !error.is_damage() => {
                tracing::warn!(%error, "cannot read an archived segment")
            }
            _ => {
                damaged_segments.lock().insert(number);
                store
                    .verdicts
                    .lock()
                    .forget_segments(|other| other == number);
            }
        }
    }

    /// Lists the directories. The first time, and after the loss of the list of pruned segments, it also updates that.
    fn read_inventory(&mut self, summary: &StateSummary) -> Result<ArchiveInventory, IoError> {
        let (directory, archive) = (&self.store.directory, &self.archive);
        let is_due = self.is_list_update_due || self.published.is_none();
        // An export or a fetch holds this lock while it may write the list. Only contention postpones the update,
        // because some file systems cannot lock a directory.
        let lock = is_due
            .then(|| directory.file_system.lock_directory(&directory.path))
            .filter(
                |lock| !matches!(lock, Err(error) if error.cause.kind() == ErrorKind::WouldBlock),
            );
        let mut inventory = ArchiveInventory::read_directories(
            &archive.file_system,
            &directory.path,
            &archive.path,
            count_expired_segments(&self.store, summary),
        )?;
        self.is_list_update_due = lock.is_none() && (is_due || !inventory.has_pruned_list);
        if lock.is_some() && (inventory.forget_present_segments() || !inventory.has_pruned_list) {
            match inventory.record_pruned_segments(&[]) {
                // The directory was removed, or cannot be locked and an export has renamed the temporary file.
                Err(error) if error.is_not_found() => {}
                result => result?,
            }
        }
        Ok(inventory)
    }

    fn list_segments(
        &mut self,
        summary: &StateSummary,
        now: Duration,
    ) -> Result<ArchiveInventory, IoError> {
        let inventory = self.read_inventory(summary)?;
        let (store, archive) = (&self.store, &self.archive);
        self.access_check.start_pass(&inventory.archived);
        let is_archived = |number: &u64| inventory.archived.contains(number);
        for number in inventory.partial.iter().copied().filter(is_archived) {
            archive.remove_file(StateFile::PartialSegment(number))?;
        }
        let mut damaged_segments = store.index_files.damaged_segments.lock();
        damaged_segments.append(&mut self.absent_segments);
        damaged_segments.retain(is_archived);
        drop(damaged_segments);
        let mut verdicts = store.verdicts.lock();
        verdicts.forget_segments(|number| !is_archived(&number));
        self.unverified = inventory.archived.clone();
        for number in verdicts.list_verified_segments() {
            self.unverified.remove(build_unit_range(number));
        }
        for numbers in self.unverified.iter().chain(inventory.find_gaps().iter()) {
            verdicts.request_check(numbers.clone());
        }
        verdicts.report_absent_files(0..inventory.expired_count, &inventory.details_numbers);
        drop(verdicts);
        self.rebuild_verification_queue(&inventory, now);
        let store = &self.store;
        let is_unverified = |&number: &u64| {
            store
                .history
                .get_segment(number)
                .is_none_or(|index| !index.is_sealed())
        };
        let expiring = inventory.expiring.iter().copied().filter(is_unverified);
        self.unverified.extend(expiring.map(build_unit_range));
        // The spans above the fetched segments need their indexes.
        if std::mem::take(&mut self.has_refilled) {
            store.index_files.report_missing_index();
        }
        let interval = LISTING_INTERVAL_PER_FILE * inventory.file_count as u32;
        self.next_listing = now + interval.max(MIN_LISTING_INTERVAL);
        Ok(inventory)
    }

    /// Damaged segments that no peer offers are queued periodically, because an operator may have
    /// replaced their files between two listings.
    fn rebuild_verification_queue(&mut self, inventory: &ArchiveInventory, now: Duration) {
        let damaged = &self.find_missing_segments(inventory) & &inventory.archived;
        let mut rechecked = &damaged & &self.verification_queue;
        if rechecked.is_empty() && self.next_damage_recheck <= now {
            rechecked = &damaged & &*self.state.unobtainable_segments.read();
            self.next_damage_recheck = now + DAMAGE_RECHECK_INTERVAL;
        }
        self.verification_queue = self.unverified.clone();
        for range in self.find_unusable_segments(inventory) {
            self.verification_queue.remove(range);
        }
        self.verification_queue.extend(rechecked);
    }

    fn find_missing_segments(&self, inventory: &ArchiveInventory) -> RangeSet<u64> {
        let mut missing = inventory.find_gaps();
        let damaged = self.store.index_files.damaged_segments.lock();
        missing.extend(damaged.iter().copied().map(build_unit_range));
        missing
    }

    fn list_inaccessible_segments(&self) -> impl Iterator<Item = Range<u64>> {
        let numbers = self.access_check.failures.keys();
        numbers.copied().map(build_unit_range)
    }

    /// Returns the missing segments and those that cannot be opened.
    fn find_unusable_segments(&self, inventory: &ArchiveInventory) -> RangeSet<u64> {
        let mut segments = self.find_missing_segments(inventory);
        segments.extend(self.list_inaccessible_segments());
        segments
    }

    fn find_unobtainable_segments(
        &self,
        inventory: &ArchiveInventory,
        now: Duration,
    ) -> RangeSet<u64> {
        let mut segments = self.find_missing_segments(inventory);
        self.refill.remove_expected_segments(&mut segments, now);
        segments.extend(inventory.find_pruned_segments());
        segments.extend(self.list_inaccessible_segments());
        segments
    }

    fn build_status(&self, inventory: &ArchiveInventory, summary: &StateSummary) -> ArchiveStatus {
        let missing = self.find_unusable_segments(inventory);
        let mut unverified = self.store.verdicts.lock().list_unverified_details();
        unverified.remove(inventory.expired_count..u64::MAX);
        unverified.extend(self.unverified.iter().cloned());
        missing
            .iter()
            .for_each(|range| unverified.remove(range.clone()));
        let mut stored = inventory.archived.clone();
        let expiring = inventory.expiring.iter().copied();
        stored.extend(
            expiring
                .filter(|number| !self.unverified.contains(number))
                .map(build_unit_range),
        );
        stored.insert(inventory.expired_count..u64::MAX);
        let mut verified = stored.clone();
        unverified
            .iter()
            .chain(missing.iter())
            .for_each(|range| verified.remove(range.clone()));
        ArchiveStatus {
            stored_segments: list_newest_ranges(&stored),
            verified_segments: list_newest_ranges(&verified),
            missing_segments: list_newest_ranges(&missing),
            expired_count: count_expired_segments(&self.store, summary),
            segment_count: summary
                .record_count
                .div_ceil(self.store.geometry.get_segment_size()),
            missing_count: count_segments(&missing),
            unverified_count: count_segments(&unverified),
        }
    }

    fn publish_status(&mut self, status: ArchiveStatus, host: &mut impl ArchiveHost) {
        let text =
            describe_gaps(&status, self.access_check.failures.values().next()).or_else(|| {
                let text =
                    "the archive is too slow; expired segments accumulate in the state directory";
                self.is_expiry_lagging.then(|| text.into())
            });
        let previous = self.published.replace((status.clone(), text.clone()));
        if previous == self.published {
            return;
        }
        *self.state.status.write() = Some(status.clone());
        // An alarm from before the last load may still be raised.
        let previous_text = previous.map(|(_, text)| text);
        match (previous_text.as_ref().and_then(Option::as_ref), &text) {
            (None, Some(text)) => tracing::warn!("{text}"),
            (Some(_), None) => tracing::info!("the archive is complete again"),
            _ => {}
        }
        if previous_text.as_ref() != Some(&text) {
            host.set_alarm(ALARM_KIND, text);
        }
        host.publish_status(Some(status));
    }
}

fn count_expired_segments(store: &StateStore, summary: &StateSummary) -> u64 {
    store
        .geometry
        .get_segment_number(summary.get_first_stored_index())
}

fn count_segments(numbers: &RangeSet<u64>) -> u64 {
    numbers.iter().map(|range| range.end - range.start).sum()
}

fn list_newest_ranges(numbers: &RangeSet<u64>) -> Vec<Range<u64>> {
    let skipped_count = numbers.len().saturating_sub(ArchiveStatus::MAX_RANGE_COUNT);
    numbers.iter().skip(skipped_count).cloned().collect()
}

fn describe_gaps(status: &ArchiveStatus, open_error: Option<&IoError>) -> Option<String> {
    let remedy = match open_error {
        Some(error) => format!("a file that cannot be opened is not replaced: {error}"),
        None => "they are fetched if a peer has them and the disk has space".into(),
    };
    Some(format!(
        "the archive lacks {} segments between numbers {} and {}; {remedy}",
        status.missing_count,
        status.missing_segments.first()?.start,
        status.missing_segments.last()?.end - 1,
    ))
}
