//! Everything that the replica is fetching, and the routing of answers to it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use heronfield_protocol::{Digest, ImageRef, ReplicaIndex};
use heronfield_state_files::history::{Segment, SegmentIndex, SegmentTarget};
use heronfield_state_files::ids::PartitionRef;
use heronfield_state_files::image::PartialImage;
use heronfield_state_files::pacer::Pacer;
use heronfield_storage::IoError;

use super::fetcher::{Answer, Fetcher};
use super::id_download::{IdDownloads, PartitionDownload};
use super::image_download::ImageDownload;
use super::roots_download::RootsDownload;
use super::segment_download::SegmentDownload;
use crate::context::RecoveryContext;
use crate::message::get_request_factor;
use crate::{IdRequest, StateAction, StateCounter, TransferRequest};

/// This many requests may lack an answer beyond the peers' windows, queued or awaiting verification.
const SPARE_REQUEST_COUNT: usize = 96;
/// Beyond this many bytes of pages in memory, only the oldest segment gets new requests.
const MAX_BUFFERED_BYTES: usize = 192 << 20;

/// Beyond this many downloads the peers share the work without a split of each small segment.
const MAX_SPLIT_SEGMENT_COUNT: usize = 32;

/// The fixed part of [`Downloads::get_stall_timeout`], in request timeouts.
const STALL_TIMEOUT_FACTOR: u32 = 8;
/// Its part per peer, in round trips: two sequential requests may each ask every peer, with a margin.
const STALL_ROUND_TRIP_COUNT: u32 = 4;

/// With a rate limit, requests run this far ahead of it, which covers a step and a round trip.
const PACING_LEAD: Duration = Duration::from_millis(60);

/// The expensive part of verifying an answer.
struct PayloadHashes {
    /// Empty unless records were requested.
    pages: SegmentIndex,
    /// Whether an image chunk was requested and the payload is that chunk.
    is_valid_chunk: bool,
}

/// The downloads in progress.
#[derive(Debug)]
pub struct Downloads {
    context: Arc<RecoveryContext>,
    fetcher: Fetcher,
    roots: Option<RootsDownload>,
    image: Option<ImageDownload>,
    segments: BTreeMap<u64, SegmentDownload>,
    pub(super) ids: IdDownloads,
    unverified: Vec<(Answer, Bytes)>,
    /// The limit on requesting records, if there is one.
    pub(super) records_per_second: Option<u64>,
    pacer: Pacer,
    /// When the limit allows the requests that it has held back.
    paced_until: Option<Duration>,
    /// Whether a download has started or an answer has arrived since requests were last sent.
    has_changed: bool,
    /// Increases while a download makes progress.
    pub(super) valid_answer_count: u64,
}

impl Downloads {
    /// Continues with the peers of a new epoch.
    pub fn update_peers(&mut self) {
        let fault_limit = self.context.get_committee().get_fault_limit();
        self.fetcher
            .replace_peers(&self.context.list_peers(), fault_limit);
        self.unverified.clear();
        self.has_changed = true;
    }

    /// The request ids start within 2^32 above `request_id_base`.
    pub fn new(context: Arc<RecoveryContext>, request_id_base: u64) -> Self {
        // An answer to an earlier process must not be taken for a lie.
        let random = Digest::hash_bytes("heronfield/request_id", &context.config.hash_seed);
        let first_request_id =
            u64::from(u32::from_le_bytes(random.0.as_chunks().0[0])) + 1 + request_id_base;
        let timeout = context.config.request_timeout;
        Self {
            fetcher: Fetcher::new(
                &context.list_peers(),
                context.get_committee().get_fault_limit(),
                get_request_factor(context.geometry),
                timeout,
                first_request_id,
            ),
            roots: None,
            image: None,
            segments: BTreeMap::new(),
            ids: IdDownloads::default(),
            unverified: Vec::new(),
            records_per_second: None,
            pacer: Pacer::default(),
            paced_until: None,
            has_changed: false,
            valid_answer_count: 0,
            context,
        }
    }

    /// Starts fetching segment roots.
    pub(super) fn start_roots(&mut self, download: RootsDownload) {
        download
            .list_requests()
            .for_each(|request| self.add_request(request));
        self.roots = Some(download);
    }

    /// Returns the roots once all have arrived.
    pub(super) fn take_roots(&mut self) -> Option<Vec<Digest>> {
        let roots = self.roots.as_ref()?.get_roots()?;
        self.roots = None;
        Some(roots)
    }

    /// Starts fetching `image` in place of any other.
    pub(super) fn start_image(&mut self, image: ImageRef) {
        self.cancel_image();
        self.add_request(TransferRequest::ImageManifest(image));
        self.image = Some(ImageDownload::new(image));
    }

    /// Returns the image that is being fetched.
    pub(super) fn get_image(&self) -> Option<ImageRef> {
        self.image.as_ref().map(|download| download.image)
    }

    /// Returns the file of the image that is being fetched, once its manifest has arrived.
    pub(super) fn get_partial_image(&self) -> Option<&PartialImage> {
        self.image.as_ref()?.partial.as_ref()
    }

    /// Completes and publishes the image if every chunk has arrived, and returns whether it did.
    pub(super) fn finish_image(&mut self) -> Result<bool, IoError> {
        let Some(file) = self
            .image
            .as_mut()
            .and_then(ImageDownload::take_complete_file)
        else {
            return Ok(false);
        };
        self.image = None;
        self.context
            .publish_image(file.finish_file(&self.context.store.directory)?);
        Ok(true)
    }

    /// Stops fetching the image. Its partial file stays for the next attempt.
    pub(super) fn cancel_image(&mut self) {
        if self.image.take().is_some() {
            self.fetcher.cancel_requests(TransferRequest::is_for_image);
        }
    }

    /// Starts fetching what the `local` file lacks of `target`.
    pub(super) fn start_segment(&mut self, target: SegmentTarget, local: Segment) {
        let mut download = SegmentDownload::new(self.context.geometry, target, local);
        if let Some(request) =
            download.take_first_request(self.segments.len() >= MAX_SPLIT_SEGMENT_COUNT)
        {
            self.add_request(request);
        }
        self.has_changed = true;
        self.segments.insert(target.number, download);
    }

    /// Returns whether segment `number` is being fetched.
    pub(super) fn has_segment(&self, number: u64) -> bool {
        self.segments.contains_key(&number)
    }

    /// Returns the size of the verified pages of all unfinished segments.
    pub(super) fn count_buffered_bytes(&self) -> usize {
        self.segments
            .values()
            .map(SegmentDownload::get_byte_count)
            .sum()
    }

    /// Removes and returns the segments whose pages have all arrived.
    pub(super) fn take_segments(&mut self) -> Vec<SegmentDownload> {
        let is_complete = |_: &u64, download: &mut SegmentDownload| download.is_complete();
        let complete = self.segments.extract_if(.., is_complete);
        let complete: Vec<_> = complete.map(|(_, download)| download).collect();
        self.has_changed |= !complete.is_empty();
        complete
    }

    /// Stops fetching roots, the open segment, and the sealed segments before `first_number`.
    pub(super) fn cancel_history(&mut self, first_number: u64) {
        let geometry = self.context.geometry;
        self.roots = None;
        self.segments.retain(|&number, download| {
            number >= first_number && download.target.record_count == geometry.get_segment_size()
        });
        self.fetcher.cancel_requests(|request| match *request {
            TransferRequest::PageHashes { number, .. } => !self.segments.contains_key(&number),
            TransferRequest::Records { first_index, .. } => !self
                .segments
                .contains_key(&geometry.get_segment_number(first_index)),
            TransferRequest::Ids(_) => false,
            _ => !request.is_for_image(),
        });
    }

    /// Starts fetching the manifest of the id index with `end_segment` and `root`, in place of any other.
    pub(super) fn start_id_manifest(&mut self, end_segment: u64, root: Digest) {
        self.retain_id_partitions(|_| true);
        self.add_request(TransferRequest::Ids(IdRequest::Manifest {
            end_segment,
            root,
        }));
    }

    /// Starts fetching what the local file lacks of the partition of `reference`.
    pub(super) fn start_id_partition(&mut self, reference: PartitionRef) -> Result<(), IoError> {
        let request = self.ids.start_partition(&self.context, reference)?;
        self.add_request(TransferRequest::Ids(request));
        Ok(())
    }

    /// Removes and returns the partitions whose pages have all arrived.
    pub(super) fn take_id_partitions(&mut self) -> Vec<PartitionDownload> {
        self.ids.take_partitions()
    }

    /// Stops fetching a manifest, and the partitions for which `is_needed` returns false.
    pub(super) fn retain_id_partitions(&mut self, is_needed: impl Fn(&PartitionRef) -> bool) {
        self.ids.manifest = None;
        self.ids.retain_partitions(is_needed);
        self.fetcher.cancel_requests(|request| {
            matches!(*request, TransferRequest::Ids(request) if !self.ids.has_partition_of(request))
        });
    }

    /// Stops fetching anything.
    pub fn cancel_all(&mut self) {
        self.cancel_image();
        self.cancel_history(u64::MAX);
        self.retain_id_partitions(|_| false);
        self.unverified.clear();
        self.records_per_second = None;
    }

    /// Returns whether any request lacks a valid answer.
    pub(super) fn is_active(&self) -> bool {
        self.fetcher.get_request_count() > 0
    }

    /// See [`Fetcher::take_unavailable_request`].
    pub(super) fn take_unavailable_request(&mut self) -> Option<TransferRequest> {
        self.fetcher.take_unavailable_request()
    }

    /// See [`Fetcher::get_capacity`].
    pub(super) fn get_capacity(&self) -> usize {
        self.fetcher.get_capacity()
    }

    /// Returns the time in which a download makes progress if any peer can supply it.
    pub(super) fn get_stall_timeout(&self) -> Duration {
        let peer_count = self.context.list_peers().len() as u32;
        self.context.config.request_timeout * STALL_TIMEOUT_FACTOR
            + self.fetcher.get_round_trip() * peer_count * STALL_ROUND_TRIP_COUNT
    }

    /// Queues a peer's response for [`Self::verify_answers`].
    pub fn add_response(
        &mut self,
        sender: ReplicaIndex,
        request_id: u64,
        payload: Option<Bytes>,
        now: Duration,
    ) {
        self.has_changed |= self.is_active();
        let answer = self
            .fetcher
            .accept_response(sender, request_id, payload.is_some(), now);
        self.unverified.extend(answer.zip(payload));
    }

    /// Verifies the queued answers and adds them to their downloads. They are hashed in parallel.
    pub(super) fn verify_answers(
        &mut self,
        now: Duration,
        actions: &mut Vec<StateAction>,
    ) -> Result<(), IoError> {
        let answers = std::mem::take(&mut self.unverified);
        let hash_answer = |(answer, payload): (Answer, Bytes)| {
            (answer, self.hash_payload(answer.request, &payload), payload)
        };
        for (answer, hashes, payload) in self.context.map_all(answers, hash_answer) {
            // The request may have been cancelled, or answered by another peer.
            if !self.fetcher.is_needed(answer.request) {
                continue;
            }
            let is_valid = self.add_answer(answer.request, &payload, &hashes)?;
            self.fetcher.report_verdict(answer, is_valid, now);
            self.has_changed = true;
            self.valid_answer_count += u64::from(is_valid);
            if !is_valid {
                actions.push(StateAction::Count(StateCounter::InvalidAnswer));
            }
        }
        Ok(())
    }

    fn hash_payload(&self, request: TransferRequest, payload: &[u8]) -> PayloadHashes {
        let record_count = match request {
            TransferRequest::Records { record_count, .. } => record_count.into(),
            _ => 0,
        };
        let is_valid_chunk = matches!(
            (request, &self.image),
            (TransferRequest::ImageChunk(_, index), Some(download))
                if download.verify_chunk(index as usize, payload)
        );
        PayloadHashes {
            pages: SegmentIndex::scan_records(self.context.geometry, payload, record_count),
            is_valid_chunk,
        }
    }

    fn add_answer(
        &mut self,
        request: TransferRequest,
        payload: &Bytes,
        hashes: &PayloadHashes,
    ) -> Result<bool, IoError> {
        const MESSAGE: &str = "a request is cancelled with its download";
        Ok(match request {
            TransferRequest::Checkpoint
            | TransferRequest::StoredSegments
            | TransferRequest::Blocks { .. }
            | TransferRequest::EpochProof(_)
            | TransferRequest::Details { .. } => {
                unreachable!("polls, blocks and details bypass the fetcher")
            }
            TransferRequest::Ids(request) => self.ids.add_answer(request, payload),
            TransferRequest::SegmentRoots { group, .. } => self
                .roots
                .as_mut()
                .expect(MESSAGE)
                .add_group(group, payload),
            TransferRequest::ImageManifest(_) => self
                .image
                .as_mut()
                .expect(MESSAGE)
                .add_manifest(&self.context, payload)?,
            TransferRequest::ImageChunk(_, chunk) => {
                if hashes.is_valid_chunk {
                    self.image
                        .as_mut()
                        .expect(MESSAGE)
                        .write_chunk(chunk as usize, payload)?;
                }
                hashes.is_valid_chunk
            }
            TransferRequest::PageHashes { number, .. } => self
                .segments
                .get_mut(&number)
                .expect(MESSAGE)
                .add_page_hashes(payload),
            TransferRequest::Records {
                first_index,
                record_count,
            } => {
                let number = self.context.geometry.get_segment_number(first_index);
                let download = self.segments.get_mut(&number).expect(MESSAGE);
                let indexes = first_index..first_index + u64::from(record_count);
                let result = download.add_records(indexes, payload, &hashes.pages);
                if let Ok(Some(rest)) = result {
                    self.add_request(rest);
                }
                result.is_ok()
            }
        })
    }

    /// Sends requests if that is due, and returns whether it was.
    pub fn send_requests(&mut self, now: Duration, actions: &mut Vec<StateAction>) -> bool {
        if self.get_deadline().is_none_or(|deadline| now < deadline) {
            return false;
        }
        while self.fetcher.get_request_count() < self.get_capacity() + SPARE_REQUEST_COUNT
            && self.pacer.is_due(now + PACING_LEAD)
            && let Some(request) = self.take_request()
        {
            if let (TransferRequest::Records { record_count, .. }, Some(rate)) =
                (request, self.records_per_second)
            {
                self.pacer.charge_work(record_count as usize, rate, now);
            }
            self.fetcher.add_request(request);
        }
        let next_start = self.pacer.get_next_start().saturating_sub(PACING_LEAD);
        self.paced_until = (next_start > now).then_some(next_start);
        self.fetcher.send_requests(now, actions);
        self.has_changed = false;
        true
    }

    /// Returns when [`Self::send_requests`] is due.
    pub fn get_deadline(&self) -> Option<Duration> {
        let immediately = self.has_changed.then_some(Duration::ZERO);
        let deadlines = [immediately, self.paced_until, self.fetcher.get_deadline()];
        deadlines.into_iter().flatten().min()
    }

    fn take_request(&mut self) -> Option<TransferRequest> {
        let image_request = self.image.as_mut().and_then(ImageDownload::take_request);
        let id_request = || self.ids.take_request().map(TransferRequest::Ids);
        image_request.or_else(id_request).or_else(|| {
            let is_full = self.count_buffered_bytes() > MAX_BUFFERED_BYTES;
            let segments = self.segments.values_mut();
            let mut segments = segments.take(if is_full { 1 } else { usize::MAX });
            segments.find_map(SegmentDownload::take_request)
        })
    }

    fn add_request(&mut self, request: TransferRequest) {
        self.fetcher.add_request(request);
        self.has_changed = true;
    }
}
