//! What a key may do: its roles, and the largest amount that one of its writes may pay.

use std::fmt;
use std::str::FromStr;

use heronfield_primitives::compact::{Compact, FormatError, Output, implement_compact_struct};
use serde::{Deserialize, Serialize};

use crate::{Amount, Command, Currency, NoticeKind, Write};

/// A set of writes that a key or a gateway token may send.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// No write. Every other role includes it, because a write's outcome can need reads.
    Read,
    /// Accepts and rejects offers, refuses recalls and selects the receiving mode.
    Answer,
    /// Moves and reserves money. That includes returns, whose amount the ledger does not compare with the original.
    Pay,
    /// Opens, blocks and closes accounts, and changes keys.
    Administer,
}

impl Role {
    /// Every role.
    pub const ALL: [Self; 4] = [Self::Read, Self::Answer, Self::Pay, Self::Administer];

    /// Returns the snake-case name.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Read => "read",
            Self::Answer => "answer",
            Self::Pay => "pay",
            Self::Administer => "administer",
        }
    }

    #[inline]
    fn get_bit(self) -> u8 {
        (1 << self as u8) >> 1
    }
}

/// Text that is not the name of a [`Role`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("unknown role {0:?}; expected read, answer, pay or administer")]
pub struct UnknownRoleError(String);

impl FromStr for Role {
    type Err = UnknownRoleError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut roles = Role::ALL.into_iter();
        roles
            .find(|role| role.as_str().eq_ignore_ascii_case(text.trim()))
            .ok_or_else(|| UnknownRoleError(text.to_owned()))
    }
}

/// A set of roles, which always includes [`Role::Read`]. Its text is a comma-separated list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Role>", into = "Vec<Role>")]
pub struct Roles(u8);

impl Roles {
    /// Only [`Role::Read`].
    pub const READ: Self = Self(0);
    /// Every role.
    pub const ALL: Self = Self(0b111);

    /// Returns the roles that are not in `bits`, so that 0 stands for all.
    #[inline]
    pub fn from_denied_bits(bits: u8) -> Self {
        Self(Self::ALL.0 & !bits)
    }

    /// The inverse of [`Self::from_denied_bits`].
    pub fn to_denied_bits(self) -> u8 {
        Self::ALL.0 & !self.0
    }

    /// Returns whether this set has all of `other`.
    #[inline]
    pub fn includes_roles(self, other: impl Into<Self>) -> bool {
        other.into().0 & !self.0 == 0
    }

    /// Returns whether a key with these roles may send `command`.
    pub fn permits_command(self, command: &Command<'_>) -> bool {
        self.includes_roles(match command {
            Command::Transfer(_)
            | Command::TransferGroup(_)
            | Command::CreateHold(_)
            | Command::PostHold { .. }
            | Command::PostHoldInCurrency(_)
            | Command::VoidHold(_)
            | Command::OfferPayment(_)
            | Command::ReturnPayment(_)
            | Command::QueueTransfer(_) | Command::CancelQueued(_) | Command::SetUrgent { .. } | Command::CancelId => Role::Pay,
            Command::SendNotice(notice) if notice.kind == NoticeKind::Recall => Role::Pay,
            Command::SendNotice(_) | Command::AnswerPayment { .. } | Command::SetReceiving(_) => {
                Role::Answer
            }
            Command::OpenAccount { .. }
            | Command::SetAccountBlocks { .. }
            | Command::CloseAccount(_)
            | Command::AddKey(_)
            | Command::AddKeyWithPermissions(_)
            | Command::RetireKey { .. }
            | Command::SetEncryptionKey(_)
            // The ledger also checks that the sender is the operators or a delegate.
            | Command::Govern(_) | Command::Restrict(_) | Command::Fund(_) | Command::Defund(_) => Role::Administer,
            // The SDK adds these to any writes.
            Command::Marker | Command::Tombstone => return self != Self::READ,
        })
    }

    /// Returns whether a key with these roles may take the unused id of `write`.
    ///
    /// The id of a payment can be known in advance, as a UETR or a hash, unless it is a UUIDv7. Without
    /// [`Role::Pay`], a write therefore needs a UUIDv7, or the id that derives from its own notice.
    pub fn permits_id(self, write: &Write<'_>) -> bool {
        self.includes_roles(Role::Pay)
            || write.id.get_created_at().is_some()
            || matches!(&write.command, Command::SendNotice(notice)
                if write.id == notice.derive_message_id(write.terms_digest.as_ref()))
    }
}

impl From<Role> for Roles {
    #[inline]
    fn from(role: Role) -> Self {
        Self(role.get_bit())
    }
}

impl FromIterator<Role> for Roles {
    fn from_iter<T: IntoIterator<Item = Role>>(roles: T) -> Self {
        Self(
            roles
                .into_iter()
                .fold(0, |bits, role| bits | role.get_bit()),
        )
    }
}

impl From<Vec<Role>> for Roles {
    fn from(roles: Vec<Role>) -> Self {
        Self::from_iter(roles)
    }
}

impl From<Roles> for Vec<Role> {
    fn from(roles: Roles) -> Self {
        Self::from_iter(
            Role::ALL
                .into_iter()
                .filter(|&role| roles.includes_roles(role)),
        )
    }
}

impl FromStr for Roles {
    type Err = UnknownRoleError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.split(',').map(Role::from_str).collect()
    }
}

impl fmt::Display for Roles {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names = Vec::from(*self).into_iter().map(Role::as_str);
        formatter.pad(&Vec::from_iter(names).join(","))
    }
}

impl Compact<'_> for Roles {
    fn encode_into(&self, output: &mut impl Output) {
        self.0.encode_into(output);
    }

    fn decode_from(input: &mut &[u8]) -> Result<Self, FormatError> {
        match u8::decode_from(input)? {
            bits if bits <= Self::ALL.0 => Ok(Self(bits)),
            bits => FormatError::reject_value("roles", bits.into()),
        }
    }
}

/// An upper bound in one currency. The ledger has no exchange rates, so it permits no other currency.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AmountLimit {
    /// Minor units; must be positive.
    pub amount: Amount,
    /// The currency.
    pub currency: Currency,
}

implement_compact_struct!(<'a> AmountLimit { amount, currency });

impl AmountLimit {
    /// Returns whether `minor_units` of `currency` are within the limit.
    #[inline]
    pub fn permits_amount(self, minor_units: i128, currency: Currency) -> bool {
        currency == self.currency && minor_units <= self.amount.0.into()
    }
}

/// What one key may do. It never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Permissions {
    /// The writes that it may send.
    pub roles: Roles,
    /// The most that one write may move or reserve. For a group, that is the sum of the legs without a hold.
    pub max_amount: Option<AmountLimit>,
}

implement_compact_struct!(<'a> Permissions { roles, max_amount });

impl Permissions {
    /// Those of a bank's first key, and of any key from [`Command::AddKey`].
    pub const UNRESTRICTED: Self = Self {
        roles: Roles::ALL,
        max_amount: None,
    };

    /// Returns whether a key with these permissions can do all that one with `other` can.
    pub fn includes_permissions(self, other: Self) -> bool {
        let includes_limit = |limit: AmountLimit| {
            other
                .max_amount
                .is_some_and(|other| limit.permits_amount(other.amount.0.into(), other.currency))
        };
        self.roles.includes_roles(other.roles)
            && (!other.roles.includes_roles(Role::Pay)
                || self.max_amount.is_none_or(includes_limit))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parse_and_format_roles() {
        let roles = "Pay, answer".parse::<Roles>().unwrap();
        assert_eq!(roles.to_string(), "read,answer,pay");
        assert_eq!("read".parse(), Ok(Roles::READ));
        assert_eq!(Roles::ALL.to_string().parse(), Ok(Roles::ALL));
        for text in ["", "pay,", "admin"] {
            assert!(text.parse::<Roles>().is_err(), "text={text:?}");
        }
        assert!(Roles::decode_exact(&[8]).is_err());
    }
}
