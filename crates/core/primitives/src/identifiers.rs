//! Identifiers and counters.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::Digest;

macro_rules! define_identifier {
    ($(#[$documentation:meta])* $name:ident($inner:ty)) => {
        $(#[$documentation])*
        #[derive(
            Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash,
            BorshSerialize, BorshDeserialize, Serialize, Deserialize,
        )]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_identifier! {
    /// A member bank. Members are numbered from 1.
    BankId(u32)
}

define_identifier! {
    /// A random number that tells the clients of one bank apart, so that replies reach the sender.
    SessionId(u64)
}

define_identifier! {
    /// A replica's index in the genesis file, from 0.
    ReplicaIndex(u16)
}

define_identifier! {
    /// A period with one committee. The genesis file defines epoch 0.
    Epoch(u32)
}

define_identifier! {
    /// A period with one leader.
    View(u64)
}

define_identifier! {
    /// A block's position in the chain. It rises by one per block, and jumps at the start of an [`Epoch`].
    Height(u64)
}

define_identifier! {
    /// The digest of the genesis file. Every signature covers it.
    ClusterId(Digest)
}

impl BankId {
    /// The operators, acting together as the owner of the issuance accounts.
    pub const OPERATORS: Self = Self(0);
}

impl From<ReplicaIndex> for usize {
    fn from(index: ReplicaIndex) -> Self {
        index.0.into()
    }
}

impl View {
    /// A view reset continues at a multiple of this, which view changes alone never reach.
    const RESET_STRIDE: u64 = 1_000_000_000;

    /// Returns the view in which the replicas approve view reset `reset_number`.
    pub fn for_reset(reset_number: u32) -> Self {
        Self(u64::from(reset_number) * Self::RESET_STRIDE)
    }

    /// Returns the number of the last view reset at or before this view, or 0 if there was none.
    pub fn get_reset_number(self) -> u64 {
        self.0 / Self::RESET_STRIDE
    }

    /// Returns whether a view reset lies between this view and `later`.
    pub fn precedes_reset_of(self, later: Self) -> bool {
        self.get_reset_number() < later.get_reset_number()
    }

    /// Returns the number of the view reset that is approved in this view, if there is one.
    pub fn to_reset_number(self) -> Option<u32> {
        let reset_number = u32::try_from(self.get_reset_number()).ok();
        reset_number.filter(|&number| number > 0 && self == Self::for_reset(number))
    }

    /// Returns the lowest view with the same reset number.
    pub fn get_reset_view(self) -> Self {
        Self(self.get_reset_number() * Self::RESET_STRIDE)
    }

    /// Returns the leader of this view among `replica_count` replicas.
    pub fn get_leader(self, replica_count: usize) -> ReplicaIndex {
        ReplicaIndex((self.0 % replica_count as u64) as u16)
    }

    /// Returns the following view.
    pub fn get_next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

impl Epoch {
    /// The heights and the checkpoint numbers of an epoch start at its number times this, so stored state ranks by
    /// epoch without a field for it. At 1,000 blocks per second, one epoch would reach the next after 31 years.
    const STRIDE: u64 = 1_000_000_000_000;

    /// The last epoch whose heights fit in 64 bits.
    pub const MAX: Self = Self((u64::MAX / Self::STRIDE - 1) as u32);

    /// Returns the following epoch.
    pub fn get_next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    /// Returns the height of the epoch's start block, which is also the number of the checkpoint at that block.
    pub fn get_start_height(self) -> Height {
        Height(u64::from(self.0).saturating_mul(Self::STRIDE))
    }
}

impl Height {
    /// Returns the epoch that has this height.
    pub fn get_epoch(self) -> Epoch {
        Epoch((self.0 / Epoch::STRIDE) as u32)
    }

    /// Returns the height of a child block.
    pub fn get_next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    /// Returns the number of blocks from `lower` up to this height, or 0 if `lower` is higher.
    pub fn count_since(self, lower: Self) -> u64 {
        self.0.saturating_sub(lower.0)
    }
}
