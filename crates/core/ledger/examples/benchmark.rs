//! Measures the ledger alone: execution, replay, roots, snapshots and the index rebuild.
//!
//! `cargo run --release -p heronfield-ledger --example benchmark -- --help`

use std::convert::Infallible;
use std::time::{Duration, Instant};

use clap::Parser;
use heronfield_ledger::*;
use heronfield_protocol::outcome::decode_outcomes;
use heronfield_protocol::record::split_records;
use heronfield_protocol::*;
use rand::rngs::SmallRng;
use rand::{RngExt as _, SeedableRng as _};
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BANK_COUNT: u64 = 1800;
const BLOCK_SIZE: u64 = 4096;
const REFERENCE: &str = "INV-2027-000123456-PO-9876543210-EU";

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 2_000_000)]
    account_count: u64,
    #[arg(long, default_value_t = 20_000_000)]
    transfer_count: u64,
    /// Transfers per request; a divisor of 4,096.
    #[arg(long, default_value_t = 1024)]
    request_size: u64,
    /// Draw accounts uniformly instead of log-uniformly (Zipf with s = 1).
    #[arg(long)]
    uniform: bool,
    /// Send no reference, like the `bulk` profile.
    #[arg(long)]
    no_reference: bool,
    #[arg(long, default_value_t = 60_000_000_000)]
    retention_bytes: u64,
    /// Hold a snapshot of the mirror during execution, as the writer of a base image does.
    #[arg(long)]
    snapshot: bool,
    /// Threads of each root.
    #[arg(long, default_value_t = 1)]
    root_thread_count: usize,
    /// Threads of the index rebuild.
    #[arg(long, default_value_t = 4)]
    thread_count: usize,
}

/// The records of each block, with the index of its first record.
#[derive(Default)]
struct MemoryHistory {
    blocks: Vec<(u64, Vec<u8>)>,
    /// The records of the last block, which a resend reads.
    last_records: Vec<Vec<u8>>,
}

impl MemoryHistory {
    fn push_block(&mut self, first_index: u64, bytes: &[u8]) {
        self.last_records = split_records(bytes)
            .map(|record| record.unwrap().to_vec())
            .collect();
        self.blocks.push((first_index, bytes.to_vec()));
    }
}

impl HistoryReader for MemoryHistory {
    type Error = Infallible;

    fn get_first_id_index(&self) -> Option<u64> {
        Some(0)
    }

    fn filter_expired_ids(&self, _: &[(BankId, OperationId)]) -> Vec<usize> {
        Vec::new()
    }

    fn read_record(&self, record_index: u64, output: &mut Vec<u8>) -> Result<(), Infallible> {
        let block_count = self.blocks.partition_point(|block| block.0 <= record_index);
        let (first_index, bytes) = &self.blocks[block_count - 1];
        let offset = (record_index - first_index) as usize;
        if block_count == self.blocks.len() {
            output.extend(&self.last_records[offset]);
        } else {
            output.extend(split_records(bytes).nth(offset).unwrap().unwrap());
        }
        Ok(())
    }
}

fn get_bank_key(bank_id: u64) -> PublicKey {
    PublicKey(Digest::hash_bytes("key", &bank_id.to_le_bytes()).0)
}

fn build_tables(options: &Options, parameters: &Parameters) -> Tables {
    let banks: Vec<_> = (1..=BANK_COUNT)
        .map(|id| GenesisBank::new(BankId(id as u32), get_bank_key(id)))
        .collect();
    let accounts = (0..options.account_count).map(|index| OpeningAccount {
        account_id: AccountId(index + 1),
        bank_id: BankId((index % BANK_COUNT + 1) as u32),
        currency: Currency::EUR,
        balance: Amount(1 << 50),
        credit_limit: Amount(0),
    });
    Tables::build_opening(parameters, &[], &banks, accounts, HashSeed(rand::random())).unwrap()
}

fn generate_request(
    options: &Options,
    random: &mut SmallRng,
    now: Timestamp,
) -> (RequestHeader, Vec<u8>) {
    let draw_rank = |random: &mut SmallRng, count: u64| match options.uniform {
        true => random.random_range(0..count),
        false => ((count as f64).powf(random.random()) as u64).clamp(1, count) - 1,
    };
    let bank_id = draw_rank(random, BANK_COUNT) + 1;
    let mut payload = operation::PayloadEncoder::default();
    for _ in 0..options.request_size {
        let debit_account =
            draw_rank(random, options.account_count / BANK_COUNT) * BANK_COUNT + bank_id;
        // The multiplier is prime, so it spreads the busy accounts over the table.
        let credit_account =
            draw_rank(random, options.account_count) * 1_000_003 % options.account_count + 1;
        let transfer = Transfer {
            debit_account: AccountId(debit_account),
            credit_account: AccountId(credit_account + u64::from(credit_account == debit_account)),
            amount: Amount(random.random_range(1..1_000_000)),
            currency: None,
            reference: Reference::new(if options.no_reference { "" } else { REFERENCE }).unwrap(),
        };
        Operation::build_write(
            OperationId(random.random()),
            now,
            Command::Transfer(transfer),
        )
        .encode_into(&mut payload);
    }
    let header = RequestHeader {
        bank_id: BankId(bank_id as u32),
        public_key: get_bank_key(bank_id),
        session_id: SessionId(0),
        route: Route::BROADCAST,
        nonce: 0,
        expires_at: now,
        operation_count: options.request_size as u16,
    };
    (header, payload.into_bytes())
}

/// Executes every transfer and checks that each one succeeds.
fn measure_execution(
    options: &Options,
    executor: &mut Executor,
    mirror: &mut Mirror,
) -> MemoryHistory {
    let (mut random, mut history) = (
        SmallRng::from_rng(&mut rand::rng()),
        MemoryHistory::default(),
    );
    let (mut block_times, mut resend_times) = (Vec::new(), Vec::new());
    let mut pending_changes = Vec::new();
    let (mut mirror_times, mut root_times) = (Vec::new(), Vec::new());
    let block_count = options.transfer_count / BLOCK_SIZE;
    for block_index in 0..block_count {
        let now = Timestamp(1_800_000_000_000_000 + block_index * 2000);
        let requests: Vec<_> = (0..BLOCK_SIZE / options.request_size)
            .map(|_| generate_request(options, &mut random, now))
            .collect();
        let contents: Vec<_> = requests
            .iter()
            .map(|(header, payload)| RequestContent {
                header,
                digest: Digest::default(),
                payload,
                should_reply: true,
            })
            .collect();
        let output = record_time(&mut block_times, || {
            let output = executor.execute_requests(now, &contents, &history).unwrap();
            pending_changes.push(executor.take_changes());
            output
        });
        // The mirror has its own thread in a replica, so it must not evict the executor's cache often.
        if pending_changes.len() == 64 || block_index + 1 == block_count {
            for changes in pending_changes.drain(..) {
                record_time(&mut mirror_times, || mirror.apply_changes(&changes));
                record_time(&mut root_times, || {
                    mirror.compute_root(options.root_thread_count)
                });
            }
        }
        for reply in output.replies {
            let outcomes = decode_outcomes(&reply.payload, options.request_size as usize).unwrap();
            assert!(
                outcomes
                    .iter()
                    .all(|outcome| outcome.result == ResultCode::Ok)
            );
        }
        history.push_block(output.first_record_index, &output.records);
        if block_index % 64 == 0 {
            let output = record_time(&mut resend_times, || {
                executor.execute_requests(now, &contents, &history).unwrap()
            });
            assert_eq!(output.record_count, 0);
        }
    }
    print_block_times("execute", block_times);
    print_block_times("execute again", resend_times);
    print_block_times("mirror", mirror_times);
    print_block_times("root", root_times);
    history
}

fn measure_replay(history: &MemoryHistory, tables: &mut Tables) {
    let mut apply_times = Vec::new();
    for (_, bytes) in &history.blocks {
        record_time(&mut apply_times, || tables.apply_records(bytes).unwrap());
    }
    print_block_times("replay", apply_times);
}

fn measure_rebuild(
    options: &Options,
    parameters: &Parameters,
    history: MemoryHistory,
    record_count: u64,
) {
    let pieces: Vec<(u64, Vec<u8>)> = history
        .blocks
        .chunks((parameters.segment_record_count / BLOCK_SIZE) as usize)
        .map(|blocks| {
            (
                blocks[0].0,
                blocks
                    .iter()
                    .map(|block| &block.1[..])
                    .collect::<Vec<_>>()
                    .concat(),
            )
        })
        .collect();
    measure_activity_index(&pieces[0].1, parameters.segment_record_count);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(options.thread_count);
    let (pool, start) = (pool.build().unwrap(), Instant::now());
    let mut index = HistoryIndex::new(parameters, HashSeed(rand::random()), 0..record_count);
    for batch in pieces.chunks(options.thread_count) {
        let batch: Vec<_> = batch.iter().map(|piece| (piece.0, &piece.1[..])).collect();
        pool.install(|| {
            batch.par_iter().for_each(|(_, bytes)| {
                let mut leaves = Vec::new();
                merkle::hash_records(bytes, &mut leaves).unwrap();
                std::hint::black_box(merkle::compute_root(&leaves));
            });
            index.add_records(&batch, true).unwrap();
        });
    }
    let byte_count = pieces.iter().map(|piece| piece.1.len()).sum::<usize>() as f64;
    println!(
        "hash and index: {:.2} GB/s on {} threads, {:.1} history bytes and {:.1} index bytes per record",
        byte_count / start.elapsed().as_nanos() as f64,
        options.thread_count,
        byte_count / record_count as f64,
        index.get_memory_bytes() as f64 / record_count as f64,
    );
}

/// Does nothing if the run was too short to seal a segment.
fn measure_activity_index(first_segment: &[u8], record_count: u64) {
    let start = Instant::now();
    if let Ok(index) = build_activity_index(0, record_count, Default::default(), first_segment) {
        let size = index.len() as f64 / record_count as f64;
        println!(
            "activity index: {:.1?} per segment, {size:.1} bytes per record",
            start.elapsed()
        );
    }
}

fn record_time<T>(times: &mut Vec<Duration>, function: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = function();
    times.push(start.elapsed());
    result
}

fn print_block_times(name: &str, mut times: Vec<Duration>) {
    times.sort_unstable();
    let mean =
        times.iter().sum::<Duration>().as_nanos() / (times.len() as u128 * u128::from(BLOCK_SIZE));
    let [p50, p99, max] = [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
    println!(
        "{name}: {mean} ns per transfer; per block p50 {p50:.2?}, p99 {p99:.2?}, max {max:.2?}"
    );
}

fn main() {
    let options = Options::parse();
    let parameters = Parameters {
        retention_bytes: options.retention_bytes,
        min_retention_us: 0,
        recent_read_cost_us: 0,
        ..Parameters::default()
    };
    let mut times = Vec::new();
    let mut follower = record_time(&mut times, || build_tables(&options, &parameters));
    record_time(&mut times, || follower.compute_root());
    drop(record_time(&mut times, || {
        follower.take_snapshot(MAX_CHUNK_HEIGHT)
    }));
    println!("opening tables, first root, snapshot: {times:.1?}");

    let index = HistoryIndex::new(&parameters, HashSeed(rand::random()), 0..0);
    let mut tables = follower.fork_tables();
    let mut mirror = tables.split_mirror();
    mirror.compute_root(1);
    let mut executor = Executor::new(tables, index, parameters, ClusterId::default()).unwrap();
    let snapshot = options
        .snapshot
        .then(|| mirror.take_snapshot(MAX_CHUNK_HEIGHT));
    let history = measure_execution(&options, &mut executor, &mut mirror);
    drop(snapshot);
    let (tables, index) = executor.into_parts();
    let retained_count = tables.get_record_count() - tables.get_first_retained_index();
    println!(
        "live index: {:.1} bytes per retained record",
        index.get_memory_bytes() as f64 / retained_count as f64
    );
    drop(index);

    measure_replay(&history, &mut follower);
    assert_eq!(follower.compute_root(), mirror.compute_root(1));
    measure_rebuild(&options, &parameters, history, tables.get_record_count());
}
