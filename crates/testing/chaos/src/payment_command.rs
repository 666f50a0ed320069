//! `heronfield-testkit payments`: the load of [`run_payment_load`] on a running test network.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::Args;
use heronfield_client::{BankConfig, Client, ClientPool, Limits};
use heronfield_console::Output;
use heronfield_protocol::Genesis;
use heronfield_setup::cluster::ClusterDirectory;
use heronfield_workload::payment_load::{PaymentLoadOptions, run_payment_load};

/// The options of `payments`.
#[derive(Debug, Args)]
pub struct PaymentsOptions {
    /// The directory of a running test network with generated accounts
    #[arg(long, value_name = "DIR")]
    cluster: PathBuf,
    /// How many of its first banks take part
    #[arg(long, value_name = "N", default_value_t = 16)]
    banks: u32,
    #[command(flatten)]
    load: PaymentLoadOptions,
}

/// Runs the load, and fails if a promise was broken.
pub fn run_payments(options: &PaymentsOptions, output: &Output) -> Result<()> {
    let directory = ClusterDirectory::new(&options.cluster);
    let thread_count = std::thread::available_parallelism()?.get().div_ceil(4);
    let pool = ClientPool::start_threads(
        Genesis::read_file(&directory.get_genesis_path())?,
        thread_count,
    )?;
    let connect_bank = |bank_id| -> Result<Client> {
        let config = BankConfig::load_file(directory.get_bank_config_path(bank_id))?;
        Ok(pool.connect_bank(&config, Limits::default())?)
    };
    // The first clients carry the load, so they are spread over the pool's threads first.
    let [first, second] =
        [(); 2].map(|()| Result::<Vec<_>>::from_iter((1..=options.banks).map(connect_bank)));
    let clients = Vec::from_iter(first?.into_iter().zip(second?).map(<[_; 2]>::from));
    let report = run_payment_load(&clients, &options.load, || {})?;
    output.print_fields(&serde_json::to_value(&report)?)?;
    ensure!(report.violations.is_empty(), "a promise was broken");
    Ok(())
}
