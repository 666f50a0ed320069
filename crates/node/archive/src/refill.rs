//! Fetches the segments that the archive lacks, newest first, in batches that share their round trips and syncs.
//!
//! Peers report what they store, and take turns in selecting the next batch, whose pages then come
//! from all of them. So segments that nobody has cost no request, and a peer that claims them falsely
//! wastes only its own turn.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use heronfield_ledger::build_activity_index;
use heronfield_protocol::record::MAX_RECORD_BYTES;
use heronfield_protocol::status::ArchiveStatus;
use heronfield_protocol::{ReplicaIndex, decode_value};
use heronfield_state_files::StateStore;
use heronfield_state_files::directory::{Directory, StateFile};
use heronfield_state_files::history::{Segment, SegmentTarget};
use heronfield_storage::{AlignedBuffer, IoError};
use rangemap::RangeSet;

use crate::{ArchiveConfig, ArchiveHost, DownloadProgress};

/// The id of every [`ArchiveHost::request_stored_segments`].
const POLL_REQUEST_ID: u64 = u64::MAX;
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A peer that has not answered the first poll after this long counts as having no segment.
const FIRST_ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_POLL_ANSWER_BYTES: usize =
    size_of::<u32>() + ArchiveStatus::MAX_RANGE_COUNT * size_of::<Range<u64>>();
/// A peer is excluded after this many of its selections in a row have stalled. An honest one may
/// offer a damaged segment, which says nothing about its others.
const MAX_STALL_COUNT: u32 = 2;
/// An excluded peer has no turn, and its offers do not count, for this many request timeouts.
const EXCLUSION_FACTOR: u32 = 40;

struct Source {
    peer: ReplicaIndex,
    stored_segments: Vec<Range<u64>>,
    /// Until when its first answer is awaited.
    awaited_until: Duration,
    /// The oldest segment of the peer's last selection. The next is older, so an unobtainable segment blocks no other.
    last_number: u64,
    /// The number of its selections that have stalled since one was completed.
    stall_count: u32,
    excluded_until: Duration,
}

impl Source {
    fn new(peer: ReplicaIndex) -> Self {
        Self {
            peer,
            stored_segments: Vec::new(),
            awaited_until: Duration::ZERO,
            last_number: u64::MAX,
            stall_count: 0,
            excluded_until: Duration::ZERO,
        }
    }

    /// Returns up to `max_count` of the `needed` segments that the peer offers.
    fn select_segments(
        &mut self,
        needed: &RangeSet<u64>,
        max_count: usize,
    ) -> Option<BTreeSet<u64>> {
        let find_newest = |end: u64| {
            let ranges = self
                .stored_segments
                .iter()
                .rev()
                .map(|range| range.start..range.end.min(end));
            ranges.filter(|range| !range.is_empty()).find_map(|range| {
                Some(needed.overlapping(&range).next_back()?.end.min(range.end) - 1)
            })
        };
        let newest_number = find_newest(self.last_number).or_else(|| find_newest(u64::MAX));
        let numbers = std::iter::successors(newest_number, |&number| find_newest(number));
        let numbers = BTreeSet::from_iter(numbers.take(max_count));
        self.last_number = *numbers.first()?;
        Some(numbers)
    }
}

struct CurrentDownload {
    /// The segments of the batch that are not yet stored.
    numbers: BTreeSet<u64>,
    byte_count: usize,
    last_progress_at: Duration,
}

/// See the module documentation.
pub struct Refill {
    config: ArchiveConfig,
    store: Arc<StateStore>,
    archive: Directory,
    /// In the order of their turns. The last has selected the current download.
    sources: VecDeque<Source>,
    current: Option<CurrentDownload>,
    /// The most segments of the next batch. It starts small, so that a faulty peer is found before it gets many requests.
    batch_size: usize,
    /// `None` while no segment is needed.
    next_poll: Option<Duration>,
    /// Whether a download may be ready to start.
    has_changed: bool,
}

impl Refill {
    pub fn new(config: ArchiveConfig, store: Arc<StateStore>, archive: Directory) -> Self {
        Self {
            sources: config.peers.iter().copied().map(Source::new).collect(),
            config,
            store,
            archive,
            current: None,
            batch_size: 1,
            next_poll: None,
            has_changed: false,
        }
    }

    /// Continues with the `peers` of a new epoch, of which any may be another machine.
    pub fn replace_peers(&mut self, peers: &[ReplicaIndex]) {
        self.sources = peers.iter().copied().map(Source::new).collect();
        (self.next_poll, self.has_changed) = (None, true);
    }

    /// Keeps `payload` if it answers a poll.
    pub fn handle_response(&mut self, sender: ReplicaIndex, request_id: u64, payload: &[u8]) {
        if request_id == POLL_REQUEST_ID
            && payload.len() <= MAX_POLL_ANSWER_BYTES
            && self.next_poll.is_some()
            && let Some(source) = self.sources.iter_mut().find(|source| source.peer == sender)
        {
            source.stored_segments = decode_value(payload).unwrap_or_default();
            source.awaited_until = Duration::ZERO;
            self.has_changed = true;
        }
    }

    /// Removes from the missing `segments` those that a peer offers, or may be about to offer.
    pub fn remove_expected_segments(&self, segments: &mut RangeSet<u64>, now: Duration) {
        for source in self
            .sources
            .iter()
            .filter(|source| source.excluded_until <= now)
        {
            if self.next_poll.is_some() && now < source.awaited_until {
                return segments.clear();
            }
            for range in source
                .stored_segments
                .iter()
                .filter(|range| !range.is_empty())
            {
                segments.remove(range.clone());
            }
        }
    }

    /// Returns when [`Self::advance_refill`] must next run, apart from the downloads' deadline.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.has_changed
            .then_some(Duration::ZERO)
            .or(self.next_poll)
    }

    /// Starts, abandons or completes the download of `needed` segments. Returns the number and the
    /// length of each that it has stored.
    pub fn advance_refill(
        &mut self,
        host: &mut impl ArchiveHost,
        needed: &RangeSet<u64>,
        now: Duration,
    ) -> Result<Vec<(u64, u64)>, IoError> {
        self.has_changed = false;
        self.poll_peers(!needed.is_empty(), now, host);
        let is_obsolete = |current: &mut CurrentDownload| {
            current
                .numbers
                .iter()
                .any(|number| !needed.contains(number))
        };
        if self.current.take_if(is_obsolete).is_some() {
            host.cancel_downloads();
        }
        let segments = host.finish_downloads(&self.archive).inspect_err(|_| {
            (self.current, self.has_changed) = (None, true);
            host.cancel_downloads();
        })?;
        if !segments.is_empty() {
            self.record_progress(&segments, now);
            self.publish_segments(&segments)?;
            let lengths = segments
                .iter()
                .map(|(target, segment)| (target.number, segment.bytes.len() as u64));
            return Ok(lengths.collect());
        }
        self.abandon_if_stalled(host, now);
        if self.current.is_none() {
            self.start_download(host, needed, now);
        }
        Ok(Vec::new())
    }

    fn record_progress(&mut self, segments: &[(SegmentTarget, Segment)], now: Duration) {
        self.has_changed = true;
        let Some(current) = &mut self.current else {
            return;
        };
        for (target, _) in segments {
            current.numbers.remove(&target.number);
        }
        (current.byte_count, current.last_progress_at) = (0, now);
        if current.numbers.is_empty() {
            self.current = None;
            self.batch_size =
                (2 * self.batch_size).min(self.store.geometry.get_batch_segment_count());
            if let Some(source) = self.sources.back_mut() {
                source.stall_count = 0;
            }
        }
    }

    fn poll_peers(&mut self, is_needed: bool, now: Duration, host: &mut impl ArchiveHost) {
        if !is_needed {
            self.next_poll = None;
            self.sources
                .iter_mut()
                .for_each(|source| source.stored_segments.clear());
        } else if self.next_poll.is_none_or(|time| time <= now) {
            if self.next_poll.replace(now + POLL_INTERVAL).is_none() {
                self.sources
                    .iter_mut()
                    .for_each(|source| source.awaited_until = now + FIRST_ANSWER_TIMEOUT);
            }
            for source in &self.sources {
                host.request_stored_segments(source.peer, POLL_REQUEST_ID);
            }
        }
    }

    fn abandon_if_stalled(&mut self, host: &mut impl ArchiveHost, now: Duration) {
        let Some((current, source)) = self.current.as_mut().zip(self.sources.back_mut()) else {
            return;
        };
        let DownloadProgress {
            byte_count,
            is_active,
            stall_timeout,
        } = host.get_download_progress();
        if byte_count > current.byte_count || !is_active {
            (current.byte_count, current.last_progress_at) = (byte_count, now);
        } else if now >= current.last_progress_at + stall_timeout {
            source.stall_count += 1;
            if source.stall_count >= MAX_STALL_COUNT {
                source.stored_segments.clear();
                source.excluded_until = now + self.config.request_timeout * EXCLUSION_FACTOR;
            }
            (self.current, self.batch_size) = (None, 1);
            host.cancel_downloads();
        }
    }

    fn start_download(
        &mut self,
        host: &mut impl ArchiveHost,
        needed: &RangeSet<u64>,
        now: Duration,
    ) {
        let numbers = (0..self.sources.len()).find_map(|_| {
            self.sources.rotate_left(1);
            let source = self
                .sources
                .back_mut()
                .filter(|source| source.excluded_until <= now)?;
            source.select_segments(needed, self.batch_size)
        });
        let numbers = numbers.into_iter().flatten();
        let targets =
            Vec::from_iter(numbers.filter_map(|number| self.store.find_sealed_target(number)));
        let Some(certified) = self.store.get_certified().filter(|_| !targets.is_empty()) else {
            return;
        };
        let record_size = certified
            .summary
            .history_bytes
            .div_ceil(certified.summary.record_count);
        let records_per_second = self.config.refill_bytes_per_second / record_size;
        for &target in &targets {
            host.start_download(target, self.read_local_pages(target), records_per_second);
        }
        self.current = Some(CurrentDownload {
            numbers: targets.iter().map(|target| target.number).collect(),
            byte_count: 0,
            last_progress_at: now,
        });
    }

    /// Returns what a damaged or partial file holds. Whatever cannot be read is fetched.
    fn read_local_pages(&self, target: SegmentTarget) -> Segment {
        let max_length = target.record_count * MAX_RECORD_BYTES as u64;
        let files = [
            StateFile::Segment(target.number),
            StateFile::PartialSegment(target.number),
        ];
        let bytes = files.into_iter().find_map(|file| {
            let mut bytes = AlignedBuffer::default();
            self.archive.read_file(file, max_length, &mut bytes).ok()?;
            (!bytes.is_empty()).then_some(bytes)
        });
        Segment::scan_bytes(self.store.geometry, target, bytes.unwrap_or_default())
    }

    /// Makes the synced `segments` durable and available to queries.
    fn publish_segments(&self, segments: &[(SegmentTarget, Segment)]) -> Result<(), IoError> {
        let (files, mut indexes) = (&self.store.index_files, Vec::new());
        self.archive.sync_entries()?;
        for (target, segment) in segments {
            let number = target.number;
            self.archive
                .remove_file(StateFile::PartialSegment(number))?;
            files.damaged_segments.lock().remove(&number);
            if self.config.is_indexing_enabled
                && let Ok(activity) =
                    build_activity_index(number, target.record_count, target.root, &segment.bytes)
            {
                indexes.push((number, &segment.index, activity));
            }
        }
        files.write_segment_indexes(&self.archive, &indexes);
        files.check_writes()
    }
}
