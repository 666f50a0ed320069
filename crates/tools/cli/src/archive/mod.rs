//! `archive`: copies expired history segments to a store, and back from a store or the peers.

mod index_ids;
mod peers;
mod status;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use clap::{Args, Subcommand};
use heronfield_admin::OfflineError;
use heronfield_admin::archive::{
    ExportOptions, StoreLocation, StoreSource, Summary, export_segments, fetch_segments,
    lock_archive,
};
use heronfield_console::Output;
use heronfield_console::parsers::parse_seconds;
use heronfield_console::progress::start_item_progress;
use heronfield_replica::{ArchivePolicy, ReplicaConfig};
use heronfield_state::StateConfig;

use self::index_ids::{IndexIdsArguments, run_index_ids};
use self::peers::PeerSources;
use self::status::{StatusArguments, run_status};
use crate::replica::locate_replica_files;

/// The subcommands of `archive`.
#[derive(Debug, Subcommand)]
pub enum ArchiveCommand {
    /// Copy the replica's archived segments to a store, and verify the copies
    ///
    /// The export verifies each object that is new to it, has changed or was last read 90 days ago, and replaces a damaged one, so after a disk
    /// replacement it reads the whole store. If a segment has no intact copy or cannot be written, it exports the
    /// others and then fails with that one in `failed_segments`. So a new replica needs a copy of another operator's store,
    /// without its `store-id-N`, if all peers have pruned. The export also rebuilds the missing indexes by which feeds skip pruned segments.
    ///
    /// It refuses a store that is the archive or lies in the data directory. With --prune-above it refuses a store
    /// without the `store-id-N` of the first export, such as an unmounted one; if you have replaced the store, delete
    /// `state/export-stores`. It prunes nothing into a new store until you have copied the old one into it. A new
    /// directory could be beneath an unmounted volume, so create it by an export without --prune-above, unless it is at
    /// the top of a mounted volume, or beside the data directory or a parent of that.
    #[command(
        after_help = "Example:\n  heronfield archive export https://s3.example.net/ledger/replica-2 \\\n    \
        --config replica.toml --prune-above 2TB --follow 60"
    )]
    Export(ExportArguments),
    /// Copy the segments and payment details that the replica's archive lacks from a store or from the other replicas
    ///
    /// Each replica serves up to 100 MiB/s. To replace a damaged segment that no peer has, delete it and fetch. A
    /// fetch fails before it would leave less than `state.low_disk_bytes` free.
    #[command(
        after_help = "Example:\n  heronfield archive fetch /mnt/archive --config replica.toml --from-segment 1200\n  \
        heronfield archive fetch --peers --config replica.toml"
    )]
    Fetch(FetchArguments),
    /// Index the ids that expired before release 0.4, for the proposal `import-ids`; continues an earlier run
    #[command(after_help = "Example:\n  heronfield archive index-ids --config replica.toml")]
    IndexIds(IndexIdsArguments),
    /// Succeed if the running replica's archive and payment details are verified and have no gap
    #[command(
        after_help = "Example:\n  heronfield archive status --config replica.toml --wait 86400"
    )]
    Status(StatusArguments),
}

/// The options that name a store.
#[derive(Debug, Args)]
struct StoreOptions {
    /// A directory, or https://ENDPOINT/BUCKET/PREFIX with AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY set
    #[arg(value_name = "STORE")]
    location: String,
    /// The region of an S3 store
    #[arg(long, default_value = "us-east-1")]
    region: String,
}

impl StoreOptions {
    fn to_location(&self) -> StoreLocation {
        StoreLocation {
            location: self.location.clone(),
            region: self.region.clone(),
        }
    }
}

/// The arguments of `archive export`.
#[derive(Debug, Args)]
pub struct ExportArguments {
    #[command(flatten)]
    store: StoreOptions,
    /// The replica's replica.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Delete the oldest local segments beyond this size, each after reading its copy back
    #[arg(long, value_name = "SIZE")]
    prune_above: Option<ByteSize>,
    /// Export again at this interval until interrupted, and log errors; exit if the replica needs a later release
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    follow: Option<Duration>,
}

/// The arguments of `archive fetch`.
#[derive(Debug, Args)]
#[command(mut_arg("location", |argument| argument.required(false).required_unless_present("peers")))]
pub struct FetchArguments {
    #[command(flatten)]
    store: Option<StoreOptions>,
    /// Fetch from the running replicas instead of a store
    #[arg(long, conflicts_with = "location")]
    peers: bool,
    /// The replica's replica.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The number of the oldest segment to fetch
    #[arg(long, value_name = "NUMBER", default_value_t = 0)]
    from_segment: u64,
}

impl ArchiveCommand {
    /// Runs the subcommand and prints its result to `output`.
    pub fn run_command(self, output: &Output) -> Result<()> {
        match self {
            Self::Export(arguments) => run_export(&arguments, output),
            Self::IndexIds(arguments) => run_index_ids(&arguments, output),
            Self::Status(arguments) => run_status(&arguments, output),
            Self::Fetch(arguments) => run_fetch(&arguments, output),
        }
    }
}

fn print_summary(summary: &Summary, source: &str, output: &Output) -> Result<()> {
    output.print_result(summary, summary.format_counts())?;
    summary.check_success(source)
}

/// Returns the free space that a command leaves on a volume of the replica with `config`.
pub(crate) fn get_low_disk_bytes(config: &ReplicaConfig) -> u64 {
    let low_disk_bytes = config.state.low_disk_bytes;
    low_disk_bytes.unwrap_or(StateConfig::DEFAULT_LOW_DISK_BYTES)
}

fn run_fetch(arguments: &FetchArguments, output: &Output) -> Result<()> {
    let files = locate_replica_files(&arguments.config)?;
    let _lock = lock_archive(&files)?;
    let state = files.read_archive_state()?;
    let numbers = arguments.from_segment..state.count_expired_segments();
    let config = ReplicaConfig::read_file(&arguments.config)?;
    let low_disk_bytes = get_low_disk_bytes(&config);
    let Some(options) = &arguments.store else {
        let mut peers = PeerSources::connect_peers(&config, &files.genesis, &files.committee)?;
        let summary = fetch_segments(
            &files,
            numbers,
            low_disk_bytes,
            start_item_progress,
            &mut peers,
        )?;
        return print_summary(&summary, "every reachable peer's archive", output);
    };
    let store = options.to_location().open_store()?;
    let mut source = StoreSource::list_store(&*store, numbers.clone())?;
    let summary = fetch_segments(
        &files,
        numbers,
        low_disk_bytes,
        start_item_progress,
        &mut source,
    )?;
    print_summary(&summary, &options.location, output)
}

fn run_export(arguments: &ExportArguments, output: &Output) -> Result<()> {
    if arguments.follow.is_some() {
        heronfield_console::system::ignore_reload_signals()?;
    }
    let files = locate_replica_files(&arguments.config)?;
    let config = ReplicaConfig::read_file(&arguments.config)?;
    let options = ExportOptions {
        store: arguments.store.to_location(),
        replica_index: config.index,
        has_archive: config.archive == ArchivePolicy::Keep,
        prune_above: arguments.prune_above.map(|size| size.as_u64()),
        is_repeated: arguments.follow.is_some(),
        low_disk_bytes: get_low_disk_bytes(&config),
    };
    let store = options.open_store(&files)?;
    let source = format!("{} and in the store", files.get_archive_path().display());
    loop {
        let result = export_segments(&files, &*store, &options, start_item_progress)
            .and_then(|summary| print_summary(&summary, &source, output));
        let Some(interval) = arguments.follow else {
            return result;
        };
        if let Err(error) = result {
            // The service manager then starts the program that the upgrade has installed.
            if error
                .downcast_ref()
                .is_some_and(OfflineError::needs_other_release)
            {
                return Err(error);
            }
            tracing::error!("{error:#}");
        }
        std::thread::sleep(interval);
    }
}
