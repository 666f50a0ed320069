//! `heronfield-testkit replica run`: the product's replica with its disk and traffic wrapped.

#[cfg(target_os = "linux")]
mod cpu_limit;
mod disk;
mod divergence;
mod next_version;
mod settings;
mod traffic;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;

use anyhow::Result;
use heronfield_checker::MessageLog;
use heronfield_protocol::{Genesis, SigningKey, Timestamp};
use heronfield_replica::{Environment, ReplicaConfig, run_replica};

use self::disk::FaultyFileSystem;
pub use self::disk::{DiskFault, FAULT_LOG_PREFIX, SITE_LOG_PREFIX, apply_power_loss};
pub use self::next_version::NEXT_MESSAGE_LOG_PREFIX;
use self::next_version::adopt_next_version;
pub use self::settings::FaultSettings;
use self::settings::{POLL_INTERVAL, SharedSettings};
use self::traffic::FaultyTraffic;

/// The `replica` command of the testkit's binaries.
#[derive(clap::Subcommand)]
pub enum ReplicaCommand {
    /// Run one replica with its disk and traffic wrapped
    Run {
        /// The replica's configuration
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
}

/// The files that the harness and a replica share, beside `replica.toml`.
pub struct HarnessPaths {
    /// The replica's [`FaultSettings`].
    pub settings_file: PathBuf,
    /// The journal of its unsynced changes.
    pub journal_directory: PathBuf,
    /// The cluster's [`MessageLog`].
    pub message_directory: PathBuf,
}

impl HarnessPaths {
    /// Returns the paths of the replica whose configuration is `config_path`.
    pub fn new(config_path: &Path) -> Self {
        Self {
            settings_file: config_path.with_file_name("faults.json"),
            journal_directory: config_path.with_file_name("unsynced"),
            message_directory: config_path.with_file_name("..").join("messages"),
        }
    }
}

/// Runs the replica of `config_path` until it stops. With `is_next_version` it is that of an imaginary next release.
pub fn run_faulty_replica(config_path: &Path, is_next_version: bool) -> Result<()> {
    let next_message = is_next_version.then(adopt_next_version);
    let paths = HarnessPaths::new(config_path);
    let config = ReplicaConfig::read_file(config_path)?;
    let genesis = Genesis::read_file(&config.genesis_file)?;
    let settings = watch_settings(paths.settings_file)?;
    let file_system = FaultyFileSystem::new(
        &config.data_directory,
        &paths.journal_directory,
        settings.clone(),
    )?;
    let stored_config = config.clone();
    let traffic = FaultyTraffic {
        settings: settings.clone(),
        messages: MessageLog::new(paths.message_directory).create_writer(config.index)?,
        read_committee: Box::new(move || stored_config.read_committee(&genesis)),
        epoch: Default::default(),
        next_message,
        index: config.index,
        consensus_seed: SigningKey::read_file(&config.consensus_key_file)?.expose_seed(),
        byzantine_replica: Default::default(),
    };
    let environment = Environment {
        file_system: Arc::new(file_system),
        traffic_filter: Some(Arc::new(traffic)),
        wall_clock: Arc::new(move || {
            let offset_us = i64::from(settings.load().clock_offset_s) * 1_000_000;
            Timestamp(Timestamp::read_clock().0.saturating_add_signed(offset_us))
        }),
    };
    Ok(run_replica(&config, environment)?)
}

/// Reads the settings file, and starts a thread that keeps the result current.
fn watch_settings(path: PathBuf) -> Result<Arc<SharedSettings>> {
    let shared = Arc::new(SharedSettings::from_pointee(FaultSettings::read_file(
        &path,
    )?));
    let current = shared.clone();
    thread::spawn(move || {
        #[cfg(target_os = "linux")]
        let mut cpu_limit = None;
        loop {
            thread::sleep(POLL_INTERVAL);
            let settings =
                FaultSettings::read_file(&path).expect("the harness writes valid settings");
            if settings != **current.load() {
                tracing::info!("new fault settings: {settings:?}");
                if settings.is_diverged && !current.load().is_diverged {
                    let row_count =
                        divergence::corrupt_balances().expect("diverge needs /proc/self/mem");
                    tracing::warn!("corrupted {row_count} account rows in memory");
                }
                #[cfg(target_os = "linux")]
                if settings.busy_thread_count != current.load().busy_thread_count {
                    drop(cpu_limit.take());
                    cpu_limit = settings.busy_thread_count.map(|count| {
                        cpu_limit::CpuLimit::apply_limit(count)
                            .expect("limit_cpu needs /proc/self/task")
                    });
                }
                current.store(Arc::new(settings));
            }
        }
    });
    Ok(shared)
}
