//! The governance action that ends an epoch, and names the replicas and the rules of the next.

use std::fmt;
use std::str::FromStr;

use heronfield_primitives::compact::{
    Compact, FormatError, Output, decode_length, implement_compact_struct, take_bytes,
};
use heronfield_primitives::{Epoch, PublicKey, ReplicaIndex};
use serde::{Deserialize, Serialize};

use crate::RulesVersion;

/// The most members that one change sets. A step from 3f+1 to 3(f+1)+1 replicas needs three.
pub const MAX_CHANGED_MEMBER_COUNT: usize = 3;

const MAX_ADDRESS_BYTES: usize = 128;

/// A `host:port` of at most 128 printable ASCII characters.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct HostAddress {
    length: u8,
    bytes: [u8; MAX_ADDRESS_BYTES],
}

/// Text that is not a [`HostAddress`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected HOST:PORT, of at most {MAX_ADDRESS_BYTES} printable ASCII characters")]
pub struct HostAddressError;

impl HostAddress {
    /// Returns the text.
    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.bytes[..self.length.into()]).expect("an address is ASCII")
    }
}

impl FromStr for HostAddress {
    type Err = HostAddressError;

    fn from_str(text: &str) -> Result<Self, HostAddressError> {
        let (host, port) = text.rsplit_once(':').ok_or(HostAddressError)?;
        let is_valid = text.len() <= MAX_ADDRESS_BYTES
            && text.bytes().all(|byte| byte.is_ascii_graphic())
            && !host.is_empty()
            && port.parse::<std::num::NonZeroU16>().is_ok();
        if !is_valid {
            return Err(HostAddressError);
        }
        let mut bytes = [0; MAX_ADDRESS_BYTES];
        bytes[..text.len()].copy_from_slice(text.as_bytes());
        let length = text.len() as u8;
        Ok(Self { length, bytes })
    }
}

impl TryFrom<String> for HostAddress {
    type Error = HostAddressError;

    fn try_from(text: String) -> Result<Self, HostAddressError> {
        text.parse()
    }
}

impl From<HostAddress> for String {
    fn from(address: HostAddress) -> Self {
        address.as_str().to_owned()
    }
}

impl fmt::Debug for HostAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_str().fmt(formatter)
    }
}

impl Compact<'_> for HostAddress {
    fn encode_into(&self, output: &mut impl Output) {
        u64::from(self.length).encode_into(output);
        output.write_bytes(self.as_str().as_bytes());
    }

    fn decode_from(input: &mut &[u8]) -> Result<Self, FormatError> {
        let length = decode_length(input, "address length", MAX_ADDRESS_BYTES)?;
        let text = str::from_utf8(take_bytes(input, length)?).ok();
        text.and_then(|text| text.parse().ok())
            .map_or(FormatError::reject_value("address", length as u64), Ok)
    }
}

/// The keys and the address of one replica from the next epoch on. It may keep any of its present keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewMember {
    /// An index that is in use, or that the change adds. It tells a voter from an observer.
    pub index: ReplicaIndex,
    /// Signs votes.
    pub consensus_key: PublicKey,
    /// Authenticates connections.
    pub tls_key: PublicKey,
    /// Approves governance actions.
    pub operator_key: PublicKey,
    /// Where peers and banks reach it.
    pub address: HostAddress,
}

implement_compact_struct!(<'a> NewMember { index, consensus_key, tls_key, operator_key, address });

impl NewMember {
    /// Returns the consensus key, the TLS key and the operator key.
    pub fn list_keys(&self) -> [PublicKey; 3] {
        [self.consensus_key, self.tls_key, self.operator_key]
    }
}

/// The difference between two consecutive epochs. A replica that stays keeps its index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReplicaChange {
    /// If given, the change is `wrong_epoch` unless it ends this epoch.
    pub epoch: Option<Epoch>,
    /// The next number of replicas, if it differs. A lower one removes the highest indexes.
    pub replica_count: Option<u16>,
    /// The voters and observers that differ. An observer whose three keys a voter gets is promoted, and leaves its index.
    pub members: [Option<NewMember>; MAX_CHANGED_MEMBER_COUNT],
    /// The next rules, if they differ. A program that lacks them accepts the change too, and stops at the next epoch.
    pub rules_version: Option<RulesVersion>,
    /// An observer that leaves.
    pub removed_observer: Option<ReplicaIndex>,
}

impl ReplicaChange {
    /// Returns the voters among `members`.
    pub fn list_members(&self) -> impl Iterator<Item = &NewMember> + Clone {
        self.list_all_members()
            .filter(|member| !member.index.is_observer())
    }

    /// Returns the voters and the observers in `members`.
    pub fn list_all_members(&self) -> impl Iterator<Item = &NewMember> + Clone {
        self.members.iter().flatten()
    }
}

impl Compact<'_> for ReplicaChange {
    fn encode_into(&self, output: &mut impl Output) {
        self.epoch.encode_into(output);
        self.replica_count.encode_into(output);
        self.removed_observer.encode_into(output);
        for member in &self.members {
            member.encode_into(output);
        }
        self.rules_version.encode_into(output);
    }

    fn decode_from(input: &mut &[u8]) -> Result<Self, FormatError> {
        let mut change = Self {
            epoch: Compact::decode_from(input)?,
            replica_count: Compact::decode_from(input)?,
            removed_observer: Compact::decode_from(input)?,
            ..Self::default()
        };
        for member in &mut change.members {
            *member = Compact::decode_from(input)?;
        }
        change.rules_version = Compact::decode_from(input)?;
        Ok(change)
    }
}
