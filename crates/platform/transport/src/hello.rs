//! The first frame in each direction.
//!
//! The dialer sends the lowest version that it speaks as a `u16`, a [`Hello`], and its highest version
//! if that differs. The listener answers with a `Result<(), Refusal>`. If it accepts a range of
//! versions, it appends the highest one that both ends speak. All of this is borsh-encoded, and no
//! version may change this layout, so that any two can agree or refuse each other clearly.

use std::sync::atomic::{AtomicU16, Ordering};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::CloseReason;

/// The newest version of the wire format, including the messages inside frames, that this release speaks.
pub const WIRE_VERSION: u16 = 5;

static OWN_WIRE_VERSION: AtomicU16 = AtomicU16::new(WIRE_VERSION);

/// Makes this process offer the version after [`WIRE_VERSION`], so that a test needs no second build for an upgrade.
/// The product never calls it.
pub fn offer_next_wire_version() {
    OWN_WIRE_VERSION.store(WIRE_VERSION + 1, Ordering::Relaxed);
}

/// Returns the versions that this process speaks: its own and the one before.
pub(crate) fn get_format_versions() -> VersionRange {
    let max = OWN_WIRE_VERSION.load(Ordering::Relaxed);
    VersionRange { min: max - 1, max }
}

/// The wire versions from `min` to `max`, inclusive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct VersionRange {
    pub(crate) min: u16,
    pub(crate) max: u16,
}

impl VersionRange {
    /// Returns the highest version in both this range, which is the listener's, and `offered`.
    fn select_version(self, offered: Self) -> Result<u16, Refusal> {
        let version = self.max.min(offered.max);
        if version >= self.min.max(offered.min) {
            return Ok(version);
        }
        Err(Refusal::UnsupportedVersion {
            offered: version.max(offered.min),
            supported: version.max(self.min),
        })
    }

    /// Decodes the answer to a hello that offered this range, and returns the selected version.
    pub(crate) fn decode_answer(self, mut frame: &[u8]) -> Result<u16, CloseReason> {
        Result::<(), Refusal>::deserialize(&mut frame)??;
        if self.min == self.max && frame.is_empty() {
            return Ok(self.min);
        }
        let (version, versions) = (u16::try_from_slice(frame)?, self.min..=self.max);
        if !versions.contains(&version) {
            let text =
                format!("the listener selected format_version={version}, expected {versions:?}");
            return Err(std::io::Error::new(std::io::ErrorKind::InvalidData, text).into());
        }
        Ok(version)
    }
}

/// The largest accepted [`Hello::injected_delay_us`].
pub const MAX_INJECTED_DELAY: Duration = Duration::from_secs(1);

/// The size limit of the hello and of its answer.
pub(crate) const MAX_HELLO_SIZE: usize = 512;

/// What a connection is used for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum ConnectionKind {
    /// Ordering messages between two replicas.
    Consensus,
    /// State transfer between two replicas.
    StateTransfer,
    /// Requests of one bank and the replies to them.
    Bank {
        /// The bank that owns the TLS key.
        bank_id: u32,
        /// The session whose replies are routed to this connection.
        session_id: u64,
    },
    /// Status queries.
    Status,
    /// Reads of sealed history segments by another replica's operator.
    Archive,
}

impl ConnectionKind {
    /// Returns whether both ends are running replicas.
    pub fn is_between_replicas(self) -> bool {
        matches!(self, Self::Consensus | Self::StateTransfer)
    }
}

/// Bytes that are never printed.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Secret(pub [u8; 32]);

impl std::fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Secret")
    }
}

/// The dialer's description of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Hello {
    /// The cluster that the dialer expects.
    pub cluster_id: [u8; 32],
    /// What the connection is used for.
    pub kind: ConnectionKind,
    /// The one-way delay that both ends add to everything they receive, the close included.
    /// Zero outside test networks; see [`crate::ListenerOptions::is_injected_delay_allowed`].
    pub injected_delay_us: u32,
    /// A secret that the dialer shares with the listener for the application's use.
    pub secret: Option<Secret>,
}

/// Why a listener refused a dialer whose key it knows.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Refusal {
    /// The two ends have no wire version in common.
    #[error(
        "unsupported format_version={offered}; the listener supports format_version={supported}"
    )]
    UnsupportedVersion {
        /// The dialer's version that is nearest to the listener's.
        offered: u16,
        /// The listener's version that is nearest to the dialer's.
        supported: u16,
    },
    /// The hello could not be decoded, or a value is out of range.
    #[error("malformed hello")]
    MalformedHello,
    /// The listener belongs to another cluster.
    #[error("the listener belongs to another cluster: cluster_id={}", hex::encode(.0))]
    WrongCluster([u8; 32]),
    /// The key may not open this kind of connection, or belongs to another bank.
    #[error("this key may not open a connection of kind={0:?}")]
    Forbidden(ConnectionKind),
}

impl Hello {
    /// Returns a hello without injected delay.
    pub fn new(cluster_id: [u8; 32], kind: ConnectionKind) -> Self {
        Self {
            cluster_id,
            kind,
            injected_delay_us: 0,
            secret: None,
        }
    }

    /// Returns this hello with a one-way delay. The listener refuses one above
    /// [`MAX_INJECTED_DELAY`].
    pub fn with_injected_delay(self, one_way_delay: Duration) -> Self {
        let injected_delay_us = u32::try_from(one_way_delay.as_micros()).unwrap_or(u32::MAX);
        Self {
            injected_delay_us,
            ..self
        }
    }

    /// Returns the injected one-way delay.
    pub fn get_injected_delay(&self) -> Duration {
        Duration::from_micros(self.injected_delay_us.into())
    }

    pub(crate) fn encode_frame(&self, versions: VersionRange) -> Vec<u8> {
        let mut frame =
            borsh::to_vec(&(versions.min, self)).expect("writing to a Vec does not fail");
        if versions.max > versions.min {
            frame.extend(versions.max.to_le_bytes());
        }
        frame
    }
}

/// A hello that the listener has checked, and the version that it has selected.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ReceivedHello {
    pub(crate) hello: Hello,
    pub(crate) format_version: u16,
    offered: VersionRange,
}

impl ReceivedHello {
    /// Decodes `frame` and checks that it offers one of the `supported` versions, its delay, and that
    /// it names `cluster_id`.
    pub(crate) fn decode_frame(
        mut frame: &[u8],
        supported: VersionRange,
        cluster_id: &[u8; 32],
    ) -> Result<Self, Refusal> {
        let min = u16::deserialize(&mut frame).map_err(|_| Refusal::MalformedHello)?;
        let decoded = Hello::deserialize(&mut frame)
            .ok()
            .and_then(|hello| match frame {
                [] => Some((hello, min)),
                _ => Some((
                    hello,
                    u16::try_from_slice(frame).ok().filter(|&max| max > min)?,
                )),
            });
        // A version mismatch is the more useful refusal of a frame that does not decode.
        let max = decoded.map_or(min, |(_, max)| max);
        let offered = VersionRange { min, max };
        let format_version = supported.select_version(offered)?;
        let (hello, _) = decoded.ok_or(Refusal::MalformedHello)?;
        if hello.cluster_id != *cluster_id {
            return Err(Refusal::WrongCluster(*cluster_id));
        }
        if hello.get_injected_delay() > MAX_INJECTED_DELAY {
            return Err(Refusal::MalformedHello);
        }
        Ok(Self {
            hello,
            format_version,
            offered,
        })
    }

    pub(crate) fn encode_acceptance(&self) -> Vec<u8> {
        let mut frame =
            borsh::to_vec(&Ok::<(), Refusal>(())).expect("writing to a Vec does not fail");
        if self.offered.max > self.offered.min {
            frame.extend(self.format_version.to_le_bytes());
        }
        frame
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn decode_hello(frame: &[u8]) -> Result<Hello, Refusal> {
        Ok(ReceivedHello::decode_frame(frame, get_format_versions(), &[1; 32])?.hello)
    }

    /// Returns the version on which a dialer and a listener with these `(min, max)` agree.
    fn negotiate_version(dialer: (u16, u16), listener: (u16, u16)) -> Result<u16, Refusal> {
        let [dialer, listener] = [dialer, listener].map(|(min, max)| VersionRange { min, max });
        let frame = Hello::new([1; 32], ConnectionKind::Consensus).encode_frame(dialer);
        let received = ReceivedHello::decode_frame(&frame, listener, &[1; 32])?;
        let version = dialer.decode_answer(&received.encode_acceptance()).unwrap();
        assert_eq!(version, received.format_version);
        Ok(version)
    }

    #[test]
    fn select_highest_common_version_in_both_directions() {
        for (first, second, expected) in [
            ((4, 4), (4, 4), 4),
            ((4, 4), (4, 5), 4),
            ((4, 5), (4, 5), 5),
            ((4, 5), (5, 6), 5),
            ((4, 9), (5, 6), 6),
        ] {
            assert_eq!(negotiate_version(first, second), Ok(expected));
            assert_eq!(negotiate_version(second, first), Ok(expected));
        }
    }

    #[test]
    fn name_nearest_versions_of_disjoint_ranges() {
        let build_refusal =
            |offered, supported| Err(Refusal::UnsupportedVersion { offered, supported });
        assert_eq!(negotiate_version((3, 3), (4, 5)), build_refusal(3, 4));
        assert_eq!(negotiate_version((4, 5), (7, 8)), build_refusal(5, 7));
        assert_eq!(negotiate_version((7, 8), (4, 5)), build_refusal(7, 5));
    }

    /// The next version's dialer depends on these bytes.
    #[test]
    fn answer_a_range_with_the_selected_version() {
        let compute_answer = |suffix: &[u8]| {
            let frame = [&[4, 0], &[1; 32][..], &[0; 6], suffix].concat();
            ReceivedHello::decode_frame(&frame, get_format_versions(), &[1; 32])
                .map(|received| received.encode_acceptance())
        };
        assert_eq!(compute_answer(&[]), Ok(vec![1]));
        assert_eq!(compute_answer(&[5, 0]), Ok(vec![1, 5, 0]));
        assert_eq!(compute_answer(&[6, 0]), Ok(vec![1, 5, 0]));
        for suffix in [&[3, 0][..], &[4, 0], &[5], &[5, 0, 0]] {
            assert_eq!(compute_answer(suffix), Err(Refusal::MalformedHello));
        }
    }

    #[test]
    fn reject_an_answer_without_an_offered_version() {
        for answer in [&[1][..], &[1, 3, 0], &[1, 6, 0]] {
            let result = VersionRange { min: 4, max: 5 }.decode_answer(answer);
            assert!(result.is_err(), "answer={answer:?}, result={result:?}");
        }
    }

    #[test]
    fn refuse_other_version_before_reading_the_rest() {
        let expected = Refusal::UnsupportedVersion {
            offered: 9,
            supported: 5,
        };
        assert_eq!(decode_hello(&[9, 0, 0xff]), Err(expected));
    }

    #[test]
    fn refuse_previous_version_from_bank_and_replica() {
        let bank = ConnectionKind::Bank {
            bank_id: 1,
            session_id: 2,
        };
        for kind in [bank, ConnectionKind::Consensus] {
            let frame = borsh::to_vec(&(3_u16, Hello::new([1; 32], kind))).unwrap();
            let expected = Refusal::UnsupportedVersion {
                offered: 3,
                supported: 4,
            };
            assert_eq!(decode_hello(&frame), Err(expected));
        }
    }

    /// Every version must read these bytes, so that any two can refuse each other.
    #[test]
    fn decode_version_refusal_from_fixed_bytes() {
        let answer: Result<(), Refusal> = borsh::from_slice(&[0, 0, 1, 0, 9, 0]).unwrap();
        assert_eq!(
            answer.unwrap_err().to_string(),
            "unsupported format_version=1; the listener supports format_version=9"
        );
    }

    #[test]
    fn refuse_truncated_hello_and_excessive_delay() {
        let hello = Hello::new([1; 32], ConnectionKind::Status);
        let frame = hello.encode_frame(get_format_versions());
        assert_eq!(decode_hello(&frame), Ok(hello));
        // Without its last two bytes, it is the complete hello of a dialer with one version.
        for size in (0..frame.len()).filter(|&size| size != frame.len() - 2) {
            assert_eq!(decode_hello(&frame[..size]), Err(Refusal::MalformedHello));
        }
        let frame = hello
            .with_injected_delay(2 * MAX_INJECTED_DELAY)
            .encode_frame(get_format_versions());
        assert_eq!(decode_hello(&frame), Err(Refusal::MalformedHello));
    }
}
