//! The secret that keys the in-memory hash tables.

use foldhash::quality::FixedState;
use siphasher::sip::SipHasher13;

/// The key of the in-memory hash tables.
///
/// It never affects a record, a reply or a root. A replica draws it at random on every start, so
/// that a bank cannot choose colliding ids.
#[derive(Clone, Copy)]
pub struct HashSeed(pub [u8; 16]);

/// A hash map keyed by a [`HashSeed`]. Its iteration order must not reach any output.
pub(crate) type SeededMap<K, V> = hashbrown::HashMap<K, V, FixedState>;

impl HashSeed {
    /// Builds the hasher for operation ids, where a collision costs a disk read.
    pub(crate) fn build_strong_hasher(self) -> SipHasher13 {
        SipHasher13::new_with_key(&self.0)
    }

    /// Builds the hasher for keys whose number is limited by a quota.
    pub(crate) fn build_fast_hasher(self) -> FixedState {
        FixedState::with_seed(self.build_strong_hasher().hash(b"fast hasher"))
    }

    pub(crate) fn build_map<K, V>(self) -> SeededMap<K, V> {
        SeededMap::with_hasher(self.build_fast_hasher())
    }
}
