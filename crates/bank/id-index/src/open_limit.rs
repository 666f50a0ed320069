//! Bounds the indexes that a process has open, so that those of many banks leave it its descriptors.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};

use super::connections::Connections;

/// An open index has 11 descriptors, so all of them use at most a sixth of the limit.
const DESCRIPTOR_LIMIT_PER_INDEX: u64 = 64;
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// The connections of an index, or `None` while they are closed.
pub(crate) type ConnectionSlot = Mutex<Option<Arc<Connections>>>;

static OPEN_COUNT: AtomicU64 = AtomicU64::new(0);
/// In order of opening.
static OPEN_SLOTS: Mutex<VecDeque<Weak<ConnectionSlot>>> = Mutex::new(VecDeque::new());

/// The right to have one index open.
pub(crate) struct OpenPermit(());

impl OpenPermit {
    /// Closes an idle index if the limit is reached, and blocks while all are in use.
    pub fn acquire_permit() -> Self {
        let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let max_count = (descriptor_limit / DESCRIPTOR_LIMIT_PER_INDEX).max(2);
        let increment = |count| (count < max_count).then_some(count + 1);
        while OPEN_COUNT
            .fetch_update(Ordering::Relaxed, Ordering::Relaxed, increment)
            .is_err()
        {
            if take_idle_connections().is_none() {
                std::thread::sleep(POLL_INTERVAL);
            }
        }
        Self(())
    }
}

impl Drop for OpenPermit {
    fn drop(&mut self) {
        OPEN_COUNT.fetch_sub(1, Ordering::Relaxed);
    }
}

/// Allows the connections that were just put into `slot` to be closed whenever nothing uses them.
pub(crate) fn register_slot(slot: &Arc<ConnectionSlot>) {
    let mut slots = OPEN_SLOTS.lock();
    slots.retain(|slot| slot.strong_count() > 0);
    slots.push_back(Arc::downgrade(slot));
}

fn take_idle_connections() -> Option<Arc<Connections>> {
    let mut slots = OPEN_SLOTS.lock();
    let (index, connections) = slots.iter().enumerate().find_map(|(index, slot)| {
        let is_idle = |connections: &mut Arc<_>| Arc::strong_count(connections) == 1;
        Some((index, slot.upgrade()?.try_lock()?.take_if(is_idle)?))
    })?;
    slots.remove(index);
    Some(connections)
}
