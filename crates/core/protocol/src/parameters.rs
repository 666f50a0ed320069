//! The settings in the genesis file, and their defaults.

use std::io;
use std::time::Duration;

use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};

const DEFAULT_ID_SPAN_SEGMENT_COUNT: u64 = 4096;
const DEFAULT_ID_RETENTION_US: u64 = 7 * 24 * 3_600_000_000;

/// Settings that affect replicated state, and so must be equal on all replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    /// A checkpoint follows the first block that completes this many operations since the last.
    #[serde(with = "heronfield_primitives::json_integer")]
    pub checkpoint_operation_count: u64,
    /// A checkpoint also follows this much block time.
    #[serde(with = "heronfield_primitives::json_integer")]
    pub checkpoint_interval_us: u64,
    /// A checkpoint also follows this many blocks.
    #[serde(with = "heronfield_primitives::json_integer")]
    pub checkpoint_block_count: u64,
    /// How far a request's `expires_at` may be ahead of the block that contains it.
    #[serde(with = "heronfield_primitives::json_integer")]
    pub max_request_lifetime_us: u64,
    /// The size of the history that stays in the state.
    #[serde(with = "heronfield_primitives::json_integer")]
    pub retention_bytes: u64,
    /// History younger than this stays in the state whatever its size.
    #[serde(with = "heronfield_primitives::json_integer")]
    pub min_retention_us: u64,
    /// The number of records in one history segment, the unit of retention.
    #[serde(with = "heronfield_primitives::json_integer")]
    pub segment_record_count: u64,
    /// This many of the newest records count as recent, and are cheap to read.
    #[serde(with = "heronfield_primitives::json_integer")]
    pub recent_record_count: u64,
    /// What a duplicate or look-up of a recent record takes from its bank's read budget.
    #[serde(with = "heronfield_primitives::json_integer")]
    pub recent_read_cost_us: u64,
    /// What a duplicate or look-up of an older record takes from its bank's read budget.
    #[serde(with = "heronfield_primitives::json_integer")]
    pub old_read_cost_us: u64,
    /// The size of each bank's read budget, which refills at the speed of block time.
    #[serde(with = "heronfield_primitives::json_integer")]
    pub read_budget_us: u64,
    /// How many accounts a bank may open, on top of its opening ones, until governance changes it.
    pub account_quota: u32,
    /// How many open holds a bank may have, until governance changes it.
    pub hold_quota: u32,
    /// The least number of records between two base images. With 0 it follows from the retention and the accounts.
    #[serde(
        default,
        skip_serializing_if = "is_default::<0>",
        with = "heronfield_primitives::json_integer"
    )]
    #[borsh(serialize_with = "serialize_optional::<0, 0, _>")]
    pub image_record_count: u64,
    /// The id index keeps an id for at least this long after its write.
    #[borsh(serialize_with = "serialize_optional::<1, DEFAULT_ID_RETENTION_US, _>")]
    #[serde(
        with = "heronfield_primitives::json_integer",
        default = "get_default::<DEFAULT_ID_RETENTION_US>",
        skip_serializing_if = "is_default::<DEFAULT_ID_RETENTION_US>"
    )]
    pub id_retention_us: u64,
    /// The id index drops the ids of this many segments together.
    #[borsh(serialize_with = "serialize_optional::<2, DEFAULT_ID_SPAN_SEGMENT_COUNT, _>")]
    #[serde(
        with = "heronfield_primitives::json_integer",
        default = "get_default::<DEFAULT_ID_SPAN_SEGMENT_COUNT>",
        skip_serializing_if = "is_default::<DEFAULT_ID_SPAN_SEGMENT_COUNT>"
    )]
    pub id_span_segment_count: u64,
}

fn get_default<const VALUE: u64>() -> u64 {
    VALUE
}

fn is_default<const DEFAULT: u64>(value: &u64) -> bool {
    *value == DEFAULT
}

/// Writes nothing for `DEFAULT`, which can therefore never change, so that a genesis file without the parameter
/// keeps its fingerprint. The tag differs from the replica count, which follows the parameters.
fn serialize_optional<const TAG: u32, const DEFAULT: u64, W: io::Write>(
    value: &u64,
    writer: &mut W,
) -> io::Result<()> {
    match *value == DEFAULT {
        true => Ok(()),
        false => BorshSerialize::serialize(&(u32::MAX - TAG, value), writer),
    }
}

impl Default for Parameters {
    fn default() -> Self {
        Self {
            checkpoint_operation_count: 4096,
            checkpoint_interval_us: 1_000_000,
            checkpoint_block_count: 1024,
            max_request_lifetime_us: 300_000_000,
            retention_bytes: 60_000_000_000,
            min_retention_us: 3_600_000_000,
            segment_record_count: 1 << 18,
            recent_record_count: 1 << 21,
            recent_read_cost_us: 20,
            old_read_cost_us: 200,
            read_budget_us: 500_000,
            account_quota: 10_000,
            hold_quota: 10_000,
            image_record_count: 0,
            id_retention_us: DEFAULT_ID_RETENTION_US,
            id_span_segment_count: DEFAULT_ID_SPAN_SEGMENT_COUNT,
        }
    }
}

impl Parameters {
    /// The most records in the `id_span_segment_count` segments of a span.
    pub const MAX_ID_SPAN_RECORD_COUNT: u64 = 1 << 30;
    /// The id index has at most this many spans, whatever their age: by default 51 billion ids, in 100 GB of memory.
    pub const MAX_ID_SPAN_COUNT: u64 = 48;

    /// Returns how far a request's `expires_at` may be ahead of its block.
    pub fn get_max_request_lifetime(&self) -> Duration {
        Duration::from_micros(self.max_request_lifetime_us)
    }
}
