//! A set of replicas as a bit mask.

use std::ops::{Range, Sub};

use crate::ReplicaIndex;
use crate::compact::{Compact, FormatError, Output};

/// The largest supported number of replicas.
pub const MAX_REPLICA_COUNT: usize = 100;

/// The indexes of observers. They lie above those of all voters.
pub const OBSERVER_INDEXES: Range<usize> = MAX_REPLICA_COUNT..MAX_REPLICA_COUNT + 8;

const _: () = assert!(OBSERVER_INDEXES.end <= u128::BITS as usize);

impl ReplicaIndex {
    /// Returns whether this is one of [`OBSERVER_INDEXES`].
    pub fn is_observer(self) -> bool {
        OBSERVER_INDEXES.contains(&self.into())
    }
}

/// Bit `i` stands for replica `i`. It is encoded as two integers, the low 64 bits first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReplicaMask(u128);

impl ReplicaMask {
    /// Returns whether `replica` is a member.
    pub fn contains_replica(self, replica: ReplicaIndex) -> bool {
        self.0 & (1 << replica.0) != 0
    }

    /// Adds `replica`, and returns whether it was missing.
    pub fn insert_replica(&mut self, replica: ReplicaIndex) -> bool {
        let is_new = !self.contains_replica(replica);
        self.0 |= 1 << replica.0;
        is_new
    }

    /// Removes `replica`.
    pub fn remove_replica(&mut self, replica: ReplicaIndex) {
        self.0 &= !(1 << replica.0);
    }

    /// Returns the number of members.
    pub fn count_replicas(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Returns the members in index order.
    pub fn list_replicas(self) -> impl Iterator<Item = ReplicaIndex> {
        let end_index = (u128::BITS - self.0.leading_zeros()) as u16;
        ((0..end_index).map(ReplicaIndex)).filter(move |&replica| self.contains_replica(replica))
    }

    /// Returns whether there is no member.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }
}

impl Sub for ReplicaMask {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl FromIterator<ReplicaIndex> for ReplicaMask {
    fn from_iter<I: IntoIterator<Item = ReplicaIndex>>(replicas: I) -> Self {
        Self(
            replicas
                .into_iter()
                .fold(0, |bits, replica| bits | (1 << replica.0)),
        )
    }
}

impl Compact<'_> for ReplicaMask {
    fn encode_into(&self, output: &mut impl Output) {
        (self.0 as u64).encode_into(output);
        ((self.0 >> u64::BITS) as u64).encode_into(output);
    }

    fn decode_from(input: &mut &[u8]) -> Result<Self, FormatError> {
        let (low_bits, high_bits) = (u64::decode_from(input)?, u64::decode_from(input)?);
        Ok(Self(
            u128::from(low_bits) | (u128::from(high_bits) << u64::BITS),
        ))
    }
}
