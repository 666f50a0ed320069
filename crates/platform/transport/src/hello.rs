//! The first frame in each direction.
//!
//! The dialer sends `format_version: u16` followed by a [`Hello`]. The listener answers with a
//! `Result<(), Refusal>`. Both are borsh-encoded. The version prefix and the encoding of
//! [`Refusal::UnsupportedVersion`] never change, so any two versions can refuse each other clearly.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

/// The version of the wire format, including the messages inside frames.
pub const FORMAT_VERSION: u16 = 4;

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
    /// The two ends use different wire formats.
    #[error(
        "unsupported format_version={offered}; the listener supports format_version={supported}"
    )]
    UnsupportedVersion {
        /// The dialer's version.
        offered: u16,
        /// The listener's version.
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

    pub(crate) fn encode_frame(&self) -> Vec<u8> {
        borsh::to_vec(&(FORMAT_VERSION, self)).expect("writing to a Vec does not fail")
    }

    /// Decodes `frame` and checks its version, its delay and that it names `cluster_id`.
    pub(crate) fn decode_frame(mut frame: &[u8], cluster_id: &[u8; 32]) -> Result<Self, Refusal> {
        let offered = u16::deserialize(&mut frame).map_err(|_| Refusal::MalformedHello)?;
        if offered != FORMAT_VERSION {
            return Err(Refusal::UnsupportedVersion {
                offered,
                supported: FORMAT_VERSION,
            });
        }
        let hello = Self::try_from_slice(frame).map_err(|_| Refusal::MalformedHello)?;
        if hello.cluster_id != *cluster_id {
            return Err(Refusal::WrongCluster(*cluster_id));
        }
        if hello.get_injected_delay() > MAX_INJECTED_DELAY {
            return Err(Refusal::MalformedHello);
        }
        Ok(hello)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuse_other_version_before_reading_the_rest() {
        let expected = Refusal::UnsupportedVersion {
            offered: 9,
            supported: FORMAT_VERSION,
        };
        assert_eq!(Hello::decode_frame(&[9, 0, 0xff], &[1; 32]), Err(expected));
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
                supported: FORMAT_VERSION,
            };
            assert_eq!(Hello::decode_frame(&frame, &[1; 32]), Err(expected));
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
        let frame = hello.encode_frame();
        assert_eq!(Hello::decode_frame(&frame, &[1; 32]), Ok(hello));
        for size in 0..frame.len() {
            assert_eq!(
                Hello::decode_frame(&frame[..size], &[1; 32]),
                Err(Refusal::MalformedHello)
            );
        }
        let frame = hello
            .with_injected_delay(2 * MAX_INJECTED_DELAY)
            .encode_frame();
        assert_eq!(
            Hello::decode_frame(&frame, &[1; 32]),
            Err(Refusal::MalformedHello)
        );
    }
}
