//! The lists of a bank's accounts, open holds and keys, and those of the scheme.

use heronfield_primitives::compact::{
    Compact, FormatError, Output, decode_length, implement_compact_enum, implement_compact_struct,
};
use heronfield_primitives::{PublicKey, Timestamp};

use crate::{
    AccountState, Currency, DelegateState, HoldState, OperationId, PaymentKey, Permissions,
    PositionList, QueueEntry,
};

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
    /// The positions of all members, for the operators and the delegates that supervise.
    Positions {
        /// Their currency.
        currency: Currency,
        /// The number of members to skip.
        offset: u32,
    },
    /// The valid delegations, for the operators and every delegate.
    Delegates,
    /// The queued transfers from or to the bank, in the order of their keys.
    Queue {
        /// Whether the bank is their payee.
        is_incoming: bool,
        /// The last key of the previous page.
        after: Option<PaymentKey>,
    },
}

implement_compact_enum!(<'a> ListQuery {
    0 => Accounts { offset },
    1 => Holds { after },
    2 => Keys,
    80 => Positions { currency, offset },
    81 => Delegates,
    95 => Queue { is_incoming, after },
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
    /// The answer to [`ListQuery::Positions`].
    Positions(PositionList),
    /// The answer to [`ListQuery::Delegates`].
    Delegates(ListEntries<DelegateState>),
    /// The answer to [`ListQuery::Queue`].
    Queue(ListEntries<QueueEntry>),
}

implement_compact_enum!(<'a> Listing {
    0 => Accounts(accounts),
    1 => Holds(holds),
    2 => Keys(keys),
    80 => Positions(list),
    81 => Delegates(delegates),
    95 => Queue(entries),
});

/// Up to `MAX_LENGTH` entries, or none.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListEntries<T, const MAX_LENGTH: usize = MAX_LISTING_LENGTH>(Vec<T>);

impl<T, const MAX_LENGTH: usize> ListEntries<T, MAX_LENGTH> {
    /// Takes the first `MAX_LENGTH` of `entries`.
    pub fn collect_page(entries: impl Iterator<Item = T>) -> Self {
        Self(entries.take(MAX_LENGTH).collect())
    }
}

impl<T, const MAX_LENGTH: usize> std::ops::Deref for ListEntries<T, MAX_LENGTH> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        &self.0
    }
}

impl<'a, T: Compact<'a>, const MAX_LENGTH: usize> Compact<'a> for ListEntries<T, MAX_LENGTH> {
    fn encode_into(&self, output: &mut impl Output) {
        (self.len() as u64).encode_into(output);
        self.iter().for_each(|entry| entry.encode_into(output));
    }

    fn decode_from(input: &mut &'a [u8]) -> Result<Self, FormatError> {
        let length = decode_length(input, "listing length", MAX_LENGTH)?;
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
