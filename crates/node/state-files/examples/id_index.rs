//! Generates an id index without records, and measures its memory, its load and its searches.
//!
//! ```text
//! cargo run --release -p heronfield-state-files --example id_index -- DIRECTORY SEGMENT_COUNT [SPAN_SEGMENT_COUNT]
//! ```
//!
//! A segment has 262,144 ids and takes 4.7 MB. A smaller span gives as many runs as a larger index has.
//! A second run finds the files, so its resident memory is that of a restarted replica.

use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use heronfield_protocol::{BankId, OperationId, Parameters, Timestamp};
use heronfield_state_files::block_read_pool::BlockReadPool;
use heronfield_state_files::directory::Directory;
use heronfield_state_files::ids::{
    IdGeometry, IdIndex, IdKey, IdManifest, IdStore, Partition, SegmentIds,
};
use heronfield_storage::OsFileSystem;
use rayon::iter::{IntoParallelIterator, ParallelIterator};

/// As in a replica, which gets huge pages from it.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The operations of one block at 70,000 transfers/s.
const BLOCK_ID_COUNT: u64 = 1000;
const BLOCK_COUNT: u64 = 300;

fn build_id(number: u64) -> (BankId, OperationId) {
    (BankId(1), OperationId::from_u128(number.into()))
}

fn generate_index(
    directory: &Directory,
    parameters: &Parameters,
    segment_count: u64,
) -> Result<IdManifest, Box<dyn Error>> {
    let (mut index, size) = (
        IdIndex::new_empty(IdGeometry::new(parameters), 0),
        parameters.segment_record_count,
    );
    let (mut step_times, mut written_bytes) = (Vec::new(), 0);
    for step in 0..segment_count {
        let segment = SegmentIds {
            ids: (step * size..(step + 1) * size).map(build_id).collect(),
            offsets: (0..size as u32).collect(),
            last_timestamp: Timestamp(step),
        };
        let started_at = Instant::now();
        index = index.add_segment(directory, &segment)?;
        index.write_files(directory)?;
        step_times.push(started_at.elapsed());
        let new_partitions = index
            .manifest
            .iterate_partitions()
            .filter(|partition| partition.name.step == step);
        written_bytes += new_partitions
            .map(|partition| partition.get_file_length() as u64)
            .sum::<u64>();
        let mut files = directory.list_files()?;
        files.retain(|&file| index.manifest.has_dropped_file(file));
        files
            .into_iter()
            .try_for_each(|file| directory.remove_file(file))?;
    }
    let id_count = segment_count * size;
    println!(
        "steps: {} ns and {} written bytes per id; longest {:?}",
        step_times.iter().sum::<Duration>().as_nanos() / u128::from(id_count),
        written_bytes / id_count,
        step_times.iter().max().ok_or("SEGMENT_COUNT is 0")?
    );
    Ok(index.manifest)
}

fn read_resident_bytes() -> Result<u64, Box<dyn Error>> {
    let text = std::fs::read_to_string("/proc/self/statm")?;
    Ok(text
        .split(' ')
        .nth(1)
        .ok_or("statm is empty")?
        .parse::<u64>()?
        * 4096)
}

/// Searches blocks of the ids of `get_number`, as execution does, and checks each answer.
fn measure_searches(
    name: &str,
    index: &Arc<IdIndex>,
    id_count: u64,
    get_number: impl Fn(u64) -> u64,
) {
    let pool = BlockReadPool::new(true);
    let (mut filter_time, mut read_time, mut read_count) = (Duration::ZERO, Duration::ZERO, 0);
    for block in 0..BLOCK_COUNT {
        let numbers =
            Vec::from_iter((block * BLOCK_ID_COUNT..(block + 1) * BLOCK_ID_COUNT).map(&get_number));
        let (ids, started_at) = (
            Vec::from_iter(numbers.iter().copied().map(build_id)),
            Instant::now(),
        );
        let keys = IdKey::hash_ids(&ids);
        let candidates = index.filter_keys(&keys);
        let filtered_at = Instant::now();
        let (candidate_keys, index) = (
            Vec::from_iter(candidates.iter().map(|&candidate| keys[candidate])),
            Arc::clone(index),
        );
        let results = pool.finish_reads(
            &pool.build_reads(candidate_keys, move |_, &key| index.find_record_index(key)),
        );
        (filter_time, read_time) = (
            filter_time + (filtered_at - started_at),
            read_time + filtered_at.elapsed(),
        );
        read_count += candidates.len();
        let found = results.into_iter().filter_map(Result::unwrap);
        assert!(found.eq(numbers.into_iter().filter(|&number| number < id_count)));
    }
    let search_count = BLOCK_COUNT * BLOCK_ID_COUNT;
    println!(
        "{name}: {} ns per id to hash and filter; {:.2}% read a page, for {:?} per block of {BLOCK_ID_COUNT}",
        filter_time.as_nanos() / u128::from(search_count),
        100.0 * read_count as f64 / search_count as f64,
        read_time / BLOCK_COUNT as u32
    );
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [path, segment_count, rest @ ..] = &arguments[..] else {
        return Err("expected DIRECTORY SEGMENT_COUNT [SPAN_SEGMENT_COUNT]".into());
    };
    let mut parameters = Parameters::default();
    if let Some(count) = rest.first() {
        parameters.id_span_segment_count = count.parse()?;
    }
    let directory = Directory::new(Arc::new(OsFileSystem), Path::new(path));
    directory.prepare_directory()?;
    let manifest = match IdManifest::read_unverified_file(&directory, segment_count.parse()?)? {
        Some(manifest) => manifest,
        None => generate_index(&directory, &parameters, segment_count.parse()?)?,
    };
    let id_count = manifest.end_segment * parameters.segment_record_count;

    let (store, started_at) = (
        IdStore::new(IdGeometry::new(&parameters), directory.clone()),
        Instant::now(),
    );
    Vec::from_iter(manifest.iterate_partitions())
        .into_par_iter()
        .for_each(|&reference| {
            store.publish_partition(
                Partition::open_file(&directory, reference)
                    .unwrap()
                    .unwrap(),
            );
        });
    store.publish_index(&manifest);
    let index = store.start_steps(id_count, Some(manifest.compute_root()));
    let memory_bytes: usize = index
        .iterate_partitions()
        .map(|partition| partition.get_memory_bytes())
        .sum();
    let file_bytes: usize = manifest
        .iterate_partitions()
        .map(|partition| partition.get_file_length())
        .sum();
    println!(
        "{id_count} ids: loaded in {:?}; per id {:.3} bytes of memory, {:.3} resident in the process and {:.2} on disk",
        started_at.elapsed(),
        memory_bytes as f64 / id_count as f64,
        read_resident_bytes()? as f64 / id_count as f64,
        file_bytes as f64 / id_count as f64
    );
    measure_searches("new ids", &index, id_count, |number| id_count + number);
    measure_searches("used ids", &index, id_count, |number| {
        number * 2_654_435_761 % id_count
    });
    Ok(())
}
