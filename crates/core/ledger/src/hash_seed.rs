//! The secret that keys the in-memory hash tables.

use foldhash::quality::FixedState;
use heronfield_protocol::{BankId, Digest, OperationId};

use crate::tag_table::KeyHash;

/// The key of the in-memory hash tables.
///
/// It never affects a record, a reply or a root. A replica draws it at random on every start, so
/// that a bank cannot choose colliding ids.
#[derive(Clone, Copy)]
pub struct HashSeed(pub [u8; 16]);

/// A hash map keyed by a [`HashSeed`]. Its iteration order must not reach any output.
pub(crate) type SeededMap<K, V> = hashbrown::HashMap<K, V, FixedState>;

impl HashSeed {
    /// Returns the `index`-th of a sequence of independent secret values.
    fn derive_secret(self, index: u128) -> u128 {
        let digest = Digest::compute_encoded("heronfield/hash-seed", &(self.0, index));
        u128::from_le_bytes(digest.0.as_chunks().0[0])
    }

    pub(crate) fn build_id_hasher(self) -> IdHasher {
        IdHasher([1, 2, 3, 4].map(|index| self.derive_secret(index)))
    }

    /// Builds the hasher for keys whose number is limited by a quota.
    pub(crate) fn build_fast_hasher(self) -> FixedState {
        FixedState::with_seed(self.derive_secret(0) as u64)
    }

    pub(crate) fn build_map<K, V>(self) -> SeededMap<K, V> {
        SeededMap::with_hasher(self.build_fast_hasher())
    }
}

/// The hash of operation ids, where a collision costs a disk read.
///
/// It is vector multiply-shift (Dietzfelbinger, 1996), which is strongly universal: whichever two ids
/// a bank chooses, they collide as rarely as random values. The bijective SplitMix64 finalizer then
/// removes the linear structure, so consecutive ids spread evenly, and a collision in the stored bits
/// that a bank detects by timing does not give it another.
pub(crate) struct IdHasher([u128; 4]);

impl IdHasher {
    #[inline]
    pub fn hash_id(&self, bank_id: BankId, id: OperationId) -> KeyHash {
        let id = u128::from_le_bytes(id.0);
        let words = [id as u64, (id >> 64) as u64, bank_id.0.into(), 1];
        let products = words
            .iter()
            .zip(&self.0)
            .map(|(&word, secret)| secret.wrapping_mul(word.into()));
        let mut hash = (products.fold(0, u128::wrapping_add) >> 64) as u64;
        hash = (hash ^ hash >> 30).wrapping_mul(0xBF58_476D_1CE4_E5B9);
        hash = (hash ^ hash >> 27).wrapping_mul(0x94D0_49BB_1331_11EB);
        KeyHash(hash ^ hash >> 31)
    }
}
