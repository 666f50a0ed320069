//! Keeps open the image that each peer is fetching, so that a fetch can outlast the image's expiry.
//!
//! Expiry still unlinks the file on time, and so waits for no peer. A peer pins at most one image, until it asks for
//! another, has asked for no chunk for [`PIN_TIMEOUT`], or free space is low.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use heronfield_protocol::{ImageRef, ReplicaIndex};
use heronfield_state_files::directory::{Directory, StateFile};
use heronfield_state_files::image::ImageLayout;
use heronfield_storage::File;
use parking_lot::Mutex;

/// Between the manifest and the first chunk, a peer copies the chunks that its own files hold.
const PIN_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Debug)]
struct Pin {
    layout: Arc<ImageLayout>,
    file: Arc<dyn File>,
    expires_at: Duration,
}

/// See the module documentation. No file is read or closed under the lock, because closing an unlinked one is slow.
#[derive(Debug, Default)]
pub struct PinnedImages {
    pins: Mutex<BTreeMap<ReplicaIndex, Pin>>,
}

impl PinnedImages {
    /// Pins the image of `layout` for `peer`, in place of any other, if its file can be opened.
    pub fn pin_image(
        &self,
        directory: &Directory,
        peer: ReplicaIndex,
        layout: Arc<ImageLayout>,
        now: Duration,
    ) {
        if let Ok(Some(file)) = directory.open_file(StateFile::Image(layout.image.record_count)) {
            let pin = Pin {
                layout,
                file,
                expires_at: now + PIN_TIMEOUT,
            };
            let _replaced_pin = self.pins.lock().insert(peer, pin);
        }
    }

    /// Renews the pin of `peer` on `image`, and returns chunk `index` if it is intact.
    pub fn read_chunk(
        &self,
        directory: &Directory,
        peer: ReplicaIndex,
        image: ImageRef,
        index: usize,
        now: Duration,
    ) -> Option<Bytes> {
        let Pin { layout, file, .. } = {
            let mut pins = self.pins.lock();
            let pin = pins
                .get_mut(&peer)
                .filter(|pin| pin.layout.image == image && index < pin.layout.get_chunk_count())?;
            pin.expires_at = now + PIN_TIMEOUT;
            pin.clone()
        };
        let bytes = directory.read_open_range(&*file, layout.get_chunk_range(index));
        bytes.ok().filter(|bytes| layout.verify_chunk(index, bytes))
    }

    /// Returns whether the image at `record_count` is pinned, and so must not be overwritten as a spare file.
    pub fn is_pinned(&self, record_count: u64) -> bool {
        let pins = self.pins.lock();
        pins.values()
            .any(|pin| pin.layout.image.record_count == record_count)
    }

    /// Returns when the first pin expires.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.pins.lock().values().map(|pin| pin.expires_at).min()
    }

    /// Releases the pins that expire until `time`.
    pub fn release_pins(&self, time: Duration) {
        let is_expired = |_: &ReplicaIndex, pin: &mut Pin| pin.expires_at <= time;
        let _released_pins = Vec::from_iter(self.pins.lock().extract_if(.., is_expired));
    }
}
