//! The optional `[wal]` and `[state]` tables of `replica.toml`. An absent key keeps its default.

use std::num::{NonZeroU32, NonZeroU64};

use heronfield_state::StateConfig;
use heronfield_storage::WalConfig;
use serde::{Deserialize, Serialize};

/// Overrides of [`WalConfig`]. They apply when a WAL is created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WalTuning {
    /// See [`WalConfig::segment_size`].
    pub segment_size: Option<NonZeroU64>,
    /// See [`WalConfig::prewritten_segment_count`].
    pub prewritten_segment_count: Option<NonZeroU32>,
}

impl WalTuning {
    /// Returns the parameters of a new WAL.
    pub fn build_config(&self) -> WalConfig {
        let defaults = WalConfig::default();
        WalConfig {
            segment_size: self.segment_size.map_or(defaults.segment_size, Into::into),
            prewritten_segment_count: self
                .prewritten_segment_count
                .map_or(defaults.prewritten_segment_count, Into::into),
        }
    }
}

/// Overrides of [`StateConfig`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StateTuning {
    /// See [`StateConfig::hashing_thread_count`].
    pub hashing_thread_count: Option<usize>,
    /// See [`StateConfig::image_bytes_per_second`].
    pub image_bytes_per_second: Option<NonZeroU64>,
    /// See [`StateConfig::serve_bytes_per_second`].
    pub serve_bytes_per_second: Option<NonZeroU64>,
    /// See [`StateConfig::observer_bytes_per_second`].
    pub observer_bytes_per_second: Option<NonZeroU64>,
    /// See [`StateConfig::catch_up_bytes_per_second`].
    pub catch_up_bytes_per_second: Option<NonZeroU64>,
    /// See [`StateConfig::archive_refill_bytes_per_second`].
    pub archive_refill_bytes_per_second: Option<NonZeroU64>,
    /// See [`StateConfig::scrub_bytes_per_second`].
    pub scrub_bytes_per_second: Option<u64>,
    /// See [`StateConfig::index_bytes_per_second`].
    pub index_bytes_per_second: Option<u64>,
    /// See [`StateConfig::history_cache_bytes`].
    pub history_cache_bytes: Option<u64>,
    /// See [`StateConfig::low_disk_bytes`].
    pub low_disk_bytes: Option<u64>,
}

impl StateTuning {
    pub(crate) fn apply_to(&self, config: &mut StateConfig) {
        config.hashing_thread_count = self
            .hashing_thread_count
            .unwrap_or(config.hashing_thread_count);
        for (value, field) in [
            (
                self.image_bytes_per_second.map(Into::into),
                &mut config.image_bytes_per_second,
            ),
            (
                self.serve_bytes_per_second.map(Into::into),
                &mut config.serve_bytes_per_second,
            ),
            (
                self.observer_bytes_per_second.map(Into::into),
                &mut config.observer_bytes_per_second,
            ),
            (
                self.catch_up_bytes_per_second.map(Into::into),
                &mut config.catch_up_bytes_per_second,
            ),
            (
                self.scrub_bytes_per_second,
                &mut config.scrub_bytes_per_second,
            ),
            (
                self.index_bytes_per_second,
                &mut config.index_bytes_per_second,
            ),
            (
                self.archive_refill_bytes_per_second.map(Into::into),
                &mut config.archive_refill_bytes_per_second,
            ),
            (self.history_cache_bytes, &mut config.history_cache_bytes),
            (self.low_disk_bytes, &mut config.low_disk_bytes),
        ] {
            *field = value.unwrap_or(*field);
        }
    }
}
