//! The lists of a bank's accounts, open holds and keys.

use heronfield_primitives::compact::{
    Compact, FormatError, Output, decode_length, implement_compact_enum, implement_compact_struct,
};
use heronfield_primitives::{PublicKey, Timestamp};

use crate::{AccountState, HoldState, OperationId, Permissions};

/// The number of entries in a full [`Listing`]. A shorter one is the last of its list.
pub const MAX_LISTING_LENGTH: usize = 500;

/// Which entries [`ActivityQuery::List`](crate::ActivityQuery::List) reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ListQuery {
    /// The bank's accounts in the order of opening, closed ones included. An account keeps its offset.
    Accounts {
        /// The number of accounts to skip.
        offset: u32,
    },
    /// The open holds that the bank has created, in the order of their ids.
    Holds {
        /// The last id of the previous page.
        after: Option<OperationId>,
    },
    /// The bank's valid keys.
    Keys,
}

implement_compact_enum!(<'a> ListQuery {
    0 => Accounts { offset },
    1 => Holds { after },
    2 => Keys,
});

/// One page of the answer to a [`ListQuery`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Listing {
    /// The answer to [`ListQuery::Accounts`].
    Accounts(ListEntries<AccountState>),
    /// The answer to [`ListQuery::Holds`].
    Holds(ListEntries<HoldState>),
    /// The answer to [`ListQuery::Keys`].
    Keys(ListEntries<KeyState>),
}

implement_compact_enum!(<'a> Listing {
    0 => Accounts(accounts),
    1 => Holds(holds),
    2 => Keys(keys),
});

/// Up to [`MAX_LISTING_LENGTH`] entries, or none.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListEntries<T>(Vec<T>);

impl<T> ListEntries<T> {
    /// Takes the first [`MAX_LISTING_LENGTH`] of `entries`.
    pub fn collect_page(entries: impl Iterator<Item = T>) -> Self {
        Self(entries.take(MAX_LISTING_LENGTH).collect())
    }
}

impl<T> std::ops::Deref for ListEntries<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        &self.0
    }
}

impl<'a, T: Compact<'a>> Compact<'a> for ListEntries<T> {
    fn encode_into(&self, output: &mut impl Output) {
        (self.len() as u64).encode_into(output);
        self.iter().for_each(|entry| entry.encode_into(output));
    }

    fn decode_from(input: &mut &'a [u8]) -> Result<Self, FormatError> {
        let length = decode_length(input, "listing length", MAX_LISTING_LENGTH)?;
        let entries = (0..length).map(|_| T::decode_from(input));
        entries.collect::<Result<_, _>>().map(Self)
    }
}

/// A key that signs a bank's requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyState {
    /// The key.
    pub public_key: PublicKey,
    /// The first block time at which it is invalid, if it is being retired.
    pub expires_at: Option<Timestamp>,
    /// What it may do.
    pub permissions: Permissions,
}

implement_compact_struct!(<'a> KeyState { public_key, expires_at, permissions });
