//! `heronfield bench`: open-loop load through the SDK, with one key and one set of connections per
//! bank, followed by a check of every balance.
//!
//! ```text
//! profile or trace ─► generator threads ─► SDK threads ─► cluster
//!                                              └─► recorder: statistics, history, balance model
//! ```

mod accounts;
mod balances;
mod banks;
mod call;
mod commit_gap;
mod cpu_usage;
mod details;
mod details_check;
mod feeds;
mod history;
mod latency;
mod load;
mod options;
mod plot;
mod profile;
mod recorder;
mod report;
mod resender;
mod statistics;
mod timeline;
mod trace;
mod verification;

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use clap::Args;
pub use cpu_usage::CpuCores;
use heronfield_client::Limits;
use heronfield_console::Output;
use heronfield_protocol::time::convert_to_microseconds;
use heronfield_protocol::{Reference, Timestamp};
use heronfield_replica::HeapReserve;
use heronfield_setup::cluster::ClusterDirectory;
pub use load::RunControl;
pub use options::{BankRange, LoadOptions};
pub use profile::Profile;
pub use report::BenchReport;

use self::accounts::AccountTable;
use self::banks::{Banks, RunClock};
use self::cpu_usage::CpuMeter;
use self::feeds::Feeds;
use self::history::HistoryWriter;
use self::load::Workload;
use self::profile::{Population, StreamSettings};
use self::recorder::Recorder;
use self::verification::BankAccounts;

const MONTH_END_REFERENCE: &str = "INV/2027-01/HERONFIELD/000000012345";
const _: () = assert!(MONTH_END_REFERENCE.len() == 35);
/// Keeps the closing reads of one process out of the last calls of those that started with it.
const CONCURRENT_VERIFICATION_DELAY: Duration = Duration::from_secs(1);

/// The arguments of `heronfield bench`.
#[derive(Debug, Args)]
pub struct BenchArguments {
    /// The directory that `cluster init` wrote
    #[arg(long, value_name = "DIR")]
    pub cluster: PathBuf,
    /// The load.
    #[command(flatten)]
    pub options: LoadOptions,
}

/// Runs `heronfield bench`, which fails if the balances are not verified.
pub fn run_bench_command(arguments: BenchArguments, output: &Output) -> Result<()> {
    let report = run_bench(&arguments.cluster, &arguments.options, |_| ())?;
    output.print_result(&report, &report)?;
    match report.verification_error {
        Some(error) => bail!("verification failed: {error}"),
        None => Ok(()),
    }
}

/// Loads the running cluster in `cluster_directory` and verifies its balances. Blocks until done.
///
/// `on_start` is called once the banks are connected and the opening balances are read, as the
/// schedule begins; it must not block. A failed verification is reported in
/// [`BenchReport::verification_error`], not as an error.
pub fn run_bench(
    cluster_directory: &Path,
    options: &LoadOptions,
    on_start: impl FnOnce(RunControl),
) -> Result<BenchReport> {
    let directory = ClusterDirectory::open_existing(cluster_directory)?;
    let end_us = options
        .get_duration()
        .map_or(u64::MAX, convert_to_microseconds);

    let table = Arc::new(AccountTable::read_file(
        &directory.get_accounts_path(),
        options.bank_range,
        options.seed,
    )?);
    let workload = build_workload(options, &table, end_us)?;
    let account_count = table.get_account_count();
    let used_accounts = (account_count > options.sample_count)
        .then(|| workload.mark_used_accounts(account_count, end_us))
        .flatten();
    let accounts = BankAccounts::group_accounts(&table, |index| {
        index < options.sample_count || used_accounts.as_ref().is_none_or(|is_used| is_used[index])
    });
    let history = options.history.as_deref().map(|path| {
        HistoryWriter::create_file(path)
            .with_context(|| format!("cannot create {}", path.display()))
    });
    let mut recorder = Recorder::new(table.clone(), history.transpose()?);

    let _heap_reserve = HeapReserve::start_thread().context("cannot start a thread")?;
    let banks = connect_banks(&directory, options, &table)?;
    accounts.read_opening_balances(&banks, &mut recorder)?;

    let feeds = options
        .has_feeds
        .then(|| Feeds::open_feeds(banks.get_clients()))
        .transpose()?;
    options.start_at.map(sleep_until_start).transpose()?;
    let opening_request_count = banks.count_requests();
    let pid_paths = (0..directory.count_replicas()).map(|index| directory.get_pid_path(index));
    let cpu_meter =
        CpuMeter::start_sampling(pid_paths.collect()).context("cannot start a thread")?;
    let clock = RunClock::start_now();
    let control = RunControl::new(clock);
    on_start(control.clone());
    load::run_load(
        &workload,
        &banks,
        clock,
        end_us,
        options.get_max_held_count(),
        &control,
        &mut recorder,
    )?;
    let request_count = banks.count_requests() - opening_request_count;
    let duration_us = if options.trace.is_some() || control.is_stopped() {
        recorder.statistics.last_scheduled_us
    } else {
        end_us
    };
    let cpu_cores = cpu_meter.finish_sampling(duration_us);

    let feeds = feeds.map(Feeds::finish_feeds).transpose()?;
    if options.start_at.is_some() {
        std::thread::sleep(CONCURRENT_VERIFICATION_DELAY);
    }

    let excluded_accounts = workload.finish_workload()?;
    let verification = accounts.verify_balances(&banks, clock, &excluded_accounts, &mut recorder);
    let verification = verification
        .and_then(|account_count| Ok((account_count, recorder.payments.verify_details(&banks)?)));
    recorder.flush_history()?;
    let statistics = recorder.statistics;
    if let Some(path) = &options.histogram {
        std::fs::write(path, statistics.latencies.format_csv())
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    if let Some(path) = &options.plot {
        plot::write_plot(path, &describe_load(options), &statistics.timeline)?;
    }
    Ok(BenchReport::build_from_run(
        &statistics,
        duration_us,
        request_count,
        cpu_cores,
        verification,
        feeds,
    ))
}

fn build_workload(
    options: &LoadOptions,
    table: &Arc<AccountTable>,
    end_us: u64,
) -> Result<Workload> {
    if let Some(path) = &options.trace {
        let stream_count = get_core_count().div_ceil(8);
        return Workload::open_trace(path, table.clone(), stream_count, end_us);
    }
    let population = Population::build_for_profile(options.profile, table);
    let rate = options.rate.get() as f64 * population.traffic_share;
    let stream_count = options.profile.compute_stream_count(rate);
    // Processes that share a seed and a load must not share arrival times.
    let seed = options
        .seed
        .wrapping_add((table.get_selected_bank_ranks().start as u64) << 24);
    let streams = (0..stream_count).map(|index| StreamSettings {
        rate: rate / stream_count as f64,
        seed: seed.wrapping_add(index << 48),
        variation_seed: options.seed,
        duration_us: end_us,
    });
    Ok(Workload::Profile {
        population,
        streams: streams.collect(),
    })
}

fn connect_banks(
    directory: &ClusterDirectory,
    options: &LoadOptions,
    table: &AccountTable,
) -> Result<Banks> {
    let thread_count = options
        .client_threads
        .map_or(get_core_count().div_ceil(3), NonZeroUsize::get);
    let profile = options.trace.is_none().then_some(options.profile);
    let has_reference = matches!(
        profile,
        Some(Profile::MonthEnd | Profile::National | Profile::Payments)
    );
    let reference = Reference::new(if has_reference {
        MONTH_END_REFERENCE
    } else {
        ""
    })?;
    let limits = Limits {
        timeout: options.call_timeout,
        ..Limits::default()
    };
    Banks::connect_all(
        directory,
        table.get_bank_ids(),
        thread_count.min(table.get_bank_ids().len()),
        limits,
        reference,
        (profile == Some(Profile::Payments)).then(details::DetailsSource::generate_random),
    )
}

fn sleep_until_start(start_at: Timestamp) -> Result<()> {
    let now = Timestamp::read_clock();
    let Some(remaining_us) = start_at.0.checked_sub(now.0) else {
        bail!(
            "--start-at passed {:?} before the opening balances were read",
            Duration::from_micros(now.0 - start_at.0)
        );
    };
    std::thread::sleep(Duration::from_micros(remaining_us));
    Ok(())
}

fn get_core_count() -> usize {
    std::thread::available_parallelism().map_or(1, NonZeroUsize::get)
}

fn describe_load(options: &LoadOptions) -> String {
    match &options.trace {
        Some(path) => format!("trace {}", path.display()),
        None => format!("{} at {} transfers/s", options.profile, options.rate),
    }
}
