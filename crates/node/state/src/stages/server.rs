//! Answers peers' transfer requests from whatever the replica has verified or archived.
//!
//! All that the server keeps of a transfer is [one open image](crate::pinned_images) per peer.
//! Peers take turns, each with a bounded queue, and answers are paced. Observers come after the voters, and all of them
//! share one smaller budget of bytes and of this thread's time.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use heronfield_archive::ArchiveReader;
use heronfield_protocol::{Committee, Digest, ImageRef, Now, ReplicaIndex, encode_value};
use heronfield_state_files::details::MAX_SPAN_BYTES;
use heronfield_state_files::directory::StateFile;
use heronfield_state_files::history::ReadError;
use heronfield_state_files::ids::{IdManifest, PartitionError};
use heronfield_state_files::image::ImageLayout;
use heronfield_state_files::pacer::Pacer;

use crate::context::ServerContext;
use crate::internal::Message;
use crate::message::{
    FULL_ANSWER_BYTES, ID_CHUNK_PAGE_COUNT, IdRequest, MAX_REQUEST_PAGES, MAX_REQUESTS_IN_FLIGHT,
    RootGroup, STORED_STATE_REQUEST_ID, get_request_factor,
};
use crate::{
    StageId, StateAction, StateError, StateInput, StateStage, TransferMessage, TransferRequest,
};

/// The least that an answer is charged, so that a flood of small requests is paced too.
const MIN_ANSWER_COST_BYTES: usize = 16 << 10;
const RATE_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// The time that an answer to an observer has taken, times this, passes before the next one.
const OBSERVER_PAUSE_FACTOR: u32 = 3;

/// The payload, `None` if the replica lacks the piece, or the file that is damaged.
type Lookup = Result<Option<Bytes>, StateFile>;

/// The waiting requests of the peers that share one budget.
#[derive(Default)]
struct RequestQueues {
    /// Only peers with waiting requests have an entry.
    queues: BTreeMap<ReplicaIndex, VecDeque<(u64, TransferRequest)>>,
    next_peer: ReplicaIndex,
    pacer: Pacer,
    paused_until: Duration,
}

impl RequestQueues {
    fn get_deadline(&self) -> Option<Duration> {
        (!self.queues.is_empty()).then(|| self.pacer.get_next_start().max(self.paused_until))
    }

    fn take_request(&mut self, now: Duration) -> Option<(ReplicaIndex, u64, TransferRequest)> {
        self.get_deadline().filter(|&deadline| deadline <= now)?;
        let mut peers = self.queues.range(self.next_peer..).chain(&self.queues);
        let peer = *peers.next()?.0;
        self.next_peer = ReplicaIndex(peer.0 + 1);
        let queue = self.queues.get_mut(&peer)?;
        let (request_id, request) = queue.pop_front()?;
        if queue.is_empty() {
            self.queues.remove(&peer);
        }
        Some((peer, request_id, request))
    }
}

/// See the module documentation.
pub struct ServerStage {
    context: ServerContext,
    archive: ArchiveReader,
    voters: RequestQueues,
    observers: RequestQueues,
    /// When the last step began, if it has answered an observer. The next step follows at once, and so measures it.
    observer_step_start: Option<Duration>,
    /// When the certified `history_bytes` were last sampled, and their value.
    rate_sample: Option<(Duration, u64)>,
    commit_bytes_per_second: u64,
}

impl ServerStage {
    pub fn new(context: ServerContext) -> Self {
        Self {
            archive: ArchiveReader::new(Arc::clone(&context.store)),
            context,
            voters: RequestQueues::default(),
            observers: RequestQueues::default(),
            observer_step_start: None,
            rate_sample: None,
            commit_bytes_per_second: 0,
        }
    }

    fn serve_next_request(&mut self, now: Duration, actions: &mut Vec<StateAction>) {
        let next = self.voters.take_request(now);
        let Some((receiver, request_id, request)) =
            next.or_else(|| self.observers.take_request(now))
        else {
            return;
        };
        let payload = self
            .look_up(receiver, request_id, request, now)
            .unwrap_or_else(|file| {
                actions.push(Message::Damaged(file).address_to(StageId::Recovery));
                None
            });
        let cost = MIN_ANSWER_COST_BYTES.max(payload.as_ref().map_or(0, Bytes::len));
        if receiver.is_observer() {
            let rate = self.context.observer_bytes_per_second;
            self.observers.pacer.charge_work(cost, rate, now);
            self.observer_step_start = Some(now);
        } else {
            self.context.served_bytes.fetch_add(cost, Ordering::Relaxed);
            let rate = self.update_rate(now);
            self.voters.pacer.charge_work(cost, rate, now);
        }
        let message = TransferMessage::Response {
            request_id,
            payload,
        };
        actions.push(StateAction::Peer { receiver, message });
    }

    /// Returns the serving rate, at which a peer catches up even if this is its only source.
    fn update_rate(&mut self, now: Duration) -> u64 {
        if let Some(certified) = self.context.store.get_certified() {
            let history_bytes = certified.summary.history_bytes;
            let (time, bytes) = *self.rate_sample.get_or_insert((now, history_bytes));
            if now - time >= RATE_SAMPLE_INTERVAL {
                let growth = history_bytes.saturating_sub(bytes) as f64;
                self.commit_bytes_per_second = (growth / (now - time).as_secs_f64()) as u64;
                self.rate_sample = Some((now, history_bytes));
            }
        }
        let configured_rate = self.context.serve_bytes_per_second;
        configured_rate.max(2 * self.commit_bytes_per_second)
    }

    fn look_up(
        &self,
        peer: ReplicaIndex,
        request_id: u64,
        request: TransferRequest,
        now: Duration,
    ) -> Lookup {
        let context = &self.context;
        let history_result = match request {
            TransferRequest::Checkpoint => {
                let certified = match request_id {
                    STORED_STATE_REQUEST_ID => context.stored_state.read().clone(),
                    _ => context.store.get_certified(),
                };
                return Ok(certified.map(|state| encode_value(&state.to_claim()).into()));
            }
            TransferRequest::StoredSegments => {
                let status = context.archive.get_status();
                return Ok(status
                    .as_ref()
                    .map(|status| encode_value(&status.stored_segments).into()));
            }
            TransferRequest::Details {
                number,
                offset,
                length,
            } => {
                let range = offset.into()..u64::from(offset) + MAX_SPAN_BYTES.min(length.into());
                let mut parts = context
                    .store
                    .details
                    .list_files(number)
                    .filter_map(|file| file.read_range(range.clone()).ok());
                return Ok(parts.find(|bytes| !bytes.is_empty()).map(Bytes::from));
            }
            TransferRequest::SegmentRoots {
                sealed_count,
                group,
            } => return Ok(self.build_root_group(sealed_count, group)),
            TransferRequest::Blocks {
                height,
                digest,
                min_height,
            } => {
                return Ok(context
                    .recent_blocks
                    .encode_blocks(height, digest, min_height));
            }
            TransferRequest::EpochProof(epoch) => {
                let committee = context.committee.read().clone();
                let mut proofs = committee
                    .list_committees()
                    .filter_map(Committee::get_opening_proof);
                let proof = proofs.find(|proof| proof.get_epoch() == epoch);
                return Ok(proof.map(|proof| encode_value(proof).into()));
            }
            TransferRequest::Ids(request) => return self.look_up_ids(request),
            TransferRequest::ImageManifest(image) => {
                let layout = self.pin_stored_image(peer, image, now);
                return Ok(layout.map(|layout| layout.encode_manifest()));
            }
            TransferRequest::ImageChunk(image, index) => {
                return self.look_up_chunk(peer, image, index as usize, now);
            }
            TransferRequest::PageHashes {
                number,
                record_count,
            } => self
                .read_page_hashes(number, record_count.into())
                .map(|hashes| hashes.iter().flat_map(|hash| hash.0).collect()),
            TransferRequest::Records {
                first_index,
                record_count,
            } => self.read_records(first_index, record_count.into()),
        };
        match history_result {
            Ok(payload) => Ok(Some(payload)),
            Err(ReadError::Missing(_) | ReadError::Unavailable(_)) => Ok(None),
            Err(ReadError::Damaged(number)) => Err(StateFile::Segment(number)),
        }
    }

    /// Returns the layout of `image` and pins it for `peer`, unless it is absent or has expired.
    fn pin_stored_image(
        &self,
        peer: ReplicaIndex,
        image: ImageRef,
        now: Duration,
    ) -> Option<Arc<ImageLayout>> {
        let (directory, pins) = (&self.context.store.directory, &self.context.pinned_images);
        let layout = self.context.get_image(image)?;
        pins.pin_image(directory, peer, Arc::clone(&layout), now);
        Some(layout)
    }

    fn look_up_chunk(
        &self,
        peer: ReplicaIndex,
        image: ImageRef,
        index: usize,
        now: Duration,
    ) -> Lookup {
        let (directory, pins) = (&self.context.store.directory, &self.context.pinned_images);
        let stored = self.pin_stored_image(peer, image, now);
        let chunk = stored
            .filter(|layout| index < layout.get_chunk_count())
            .and_then(|layout| layout.read_chunk(directory, index).ok());
        // The image may have expired during that read.
        if self.context.get_image(image).is_some() {
            let damaged_file = StateFile::Image(image.record_count);
            return chunk.map(|chunk| chunk.ok_or(damaged_file)).transpose();
        }
        let free_space = directory.file_system.get_free_space(&directory.path);
        if free_space.is_ok_and(|free_bytes| free_bytes < self.context.low_disk_bytes) {
            pins.release_pins(Duration::MAX);
        }
        Ok(pins.read_chunk(directory, peer, image, index, now))
    }

    fn look_up_ids(&self, request: IdRequest) -> Lookup {
        let ids = &self.context.store.ids;
        let find_partition = |name, digest| {
            ids.find_partition(name..=name)
                .filter(|partition| partition.reference.digest == digest)
        };
        match request {
            IdRequest::Manifest { end_segment, root } => {
                // A replica that is loading has only the file, and its peers may have the partitions that it lacks.
                let read_file = || {
                    IdManifest::read_file(&self.context.store.directory, end_segment, root).ok()?
                };
                let manifest = ids
                    .find_index(end_segment, root)
                    .map(|index| index.manifest.clone());
                Ok(manifest
                    .or_else(read_file)
                    .map(|manifest| manifest.encode_manifest().into()))
            }
            IdRequest::PageDigests(name, digest) => {
                Ok(find_partition(name, digest).map(|partition| partition.get_page_digests()))
            }
            IdRequest::Pages(name, digest, chunk) => {
                let Some(partition) = find_partition(name, digest) else {
                    return Ok(None);
                };
                let start = chunk as usize * ID_CHUNK_PAGE_COUNT;
                let pages = start
                    ..partition
                        .reference
                        .get_page_count()
                        .min(start + ID_CHUNK_PAGE_COUNT);
                match (!pages.is_empty()).then(|| partition.read_pages(pages)) {
                    Some(Err(PartitionError::Damaged(_))) => Err(StateFile::IdPartition(name)),
                    result => Ok(result.and_then(Result::ok)),
                }
            }
        }
    }

    fn build_root_group(&self, sealed_count: u64, group: u64) -> Option<Bytes> {
        let tree = self.context.store.get_sealed_tree(sealed_count)?;
        let (height, size) = RootGroup::get_dimensions(sealed_count);
        let mut groups = tree.get_level(0).chunks(size as usize);
        let answer = RootGroup {
            roots: groups.nth(group as usize)?.to_vec(),
            path: tree.build_path(height, group as usize),
        };
        Some(encode_value(&answer).into())
    }

    fn read_page_hashes(&self, number: u64, record_count: u64) -> Result<Vec<Digest>, ReadError> {
        match self
            .context
            .store
            .history
            .read_page_hashes(number, record_count)
        {
            Err(error @ ReadError::Missing(_))
                if record_count == self.context.store.geometry.get_segment_size() =>
            {
                let table = self.archive.get_page_table(number).ok_or(error)?;
                Ok(table.get_page_hashes().to_vec())
            }
            result => result,
        }
    }

    fn read_records(&self, first_index: u64, record_count: u64) -> Result<Bytes, ReadError> {
        let geometry = self.context.store.geometry;
        let page_size = geometry.get_page_size();
        let offset = geometry.get_record_offset(first_index);
        let number = geometry.get_segment_number(first_index);
        let index = self
            .context
            .store
            .history
            .get_segment(number)
            .or_else(|| self.archive.get_page_table(number))
            .filter(|index| record_count > 0 && offset + record_count <= index.get_record_count())
            .ok_or(ReadError::Missing(number))?;
        let first_page = (offset / page_size) as usize;
        let is_full = |&page_count: &usize| {
            let bytes = index.get_byte_range(first_page..first_page + page_count);
            bytes.len() >= FULL_ANSWER_BYTES
        };
        let max_page_count = MAX_REQUEST_PAGES.min(record_count.div_ceil(page_size) as usize);
        let page_count = (1..max_page_count).find(is_full).unwrap_or(max_page_count);
        let end = first_index + record_count.min(page_count as u64 * page_size);
        match self.context.store.history.read_records(first_index..end) {
            Err(error @ ReadError::Missing(_)) => {
                self.archive.read_records(first_index..end).ok_or(error)
            }
            result => result,
        }
    }
}

impl StateStage for ServerStage {
    fn handle_input(
        &mut self,
        input: StateInput,
        now: Now,
        actions: &mut Vec<StateAction>,
    ) -> Result<(), StateError> {
        if let Some(start) = self.observer_step_start.take() {
            self.observers.paused_until =
                now.monotonic + (now.monotonic - start) * OBSERVER_PAUSE_FACTOR;
        }
        match input {
            StateInput::Peer {
                sender,
                message:
                    TransferMessage::Request {
                        request_id,
                        request,
                    },
            } => {
                let class = match sender.is_observer() {
                    true => &mut self.observers,
                    false => &mut self.voters,
                };
                let queue = class.queues.entry(sender).or_default();
                let request_factor = get_request_factor(self.context.store.geometry);
                if queue.len() < 2 * MAX_REQUESTS_IN_FLIGHT * request_factor {
                    queue.push_back((request_id, request));
                }
            }
            StateInput::Timer => {
                self.context.pinned_images.release_pins(now.monotonic);
                self.serve_next_request(now.monotonic, actions);
            }
            _ => {}
        }
        Ok(())
    }

    fn get_deadline(&self) -> Option<Duration> {
        let deadlines = [
            self.observer_step_start,
            self.voters.get_deadline(),
            self.observers.get_deadline(),
            self.context.pinned_images.get_deadline(),
        ];
        deadlines.into_iter().flatten().min()
    }
}
