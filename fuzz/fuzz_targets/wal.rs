//! Arbitrary damage to a WAL: it opens as lost, or with the synced appends unchanged. Only the newest
//! append may be dropped, as a torn tail.
//!
//! Run it with `-- -use_cmp=0`. Otherwise the fuzzer copies the expected checksum into its damage.

#![no_main]

use std::path::Path;

use heronfield_simulated_disk::SimulatedDisk;
use heronfield_storage::{OpenMode, Wal, WalConfig, WalRecovery};

const CONFIG: WalConfig = WalConfig {
    segment_size: 16 << 10,
    prewritten_segment_count: 1,
};

libfuzzer_sys::fuzz_target!(|input: (Vec<u16>, (u8, u16, &[u8]))| {
    let (append_lengths, (file_selector, offset, garbage)) = input;
    let (disk, directory) = (SimulatedDisk::new(0), Path::new("/wal"));
    let mut expected = vec![vec![0]];
    let mut wal =
        Wal::create_log(disk.mount_file_system(), directory, CONFIG, &expected[0]).unwrap();
    for (height, length) in (1..8).zip(append_lengths) {
        let append = vec![height; usize::from(length % 10_000)];
        wal.append_parts(&[&append], height.into()).unwrap();
        expected.push(append);
    }
    drop(wal);

    let files = disk.list_files(directory);
    let (path, length) = &files[usize::from(file_selector) % files.len()];
    let file = disk
        .mount_file_system()
        .open_file(path, OpenMode::ReadWrite)
        .unwrap();
    file.write_at(
        u64::from(offset) % length,
        &garbage[..garbage.len().min(64)],
    )
    .unwrap();

    if let Ok(WalRecovery::Intact { appends, .. }) =
        Wal::open_log(disk.mount_file_system(), directory)
    {
        let recovered: Vec<_> = appends.into_iter().map(|append| append.bytes).collect();
        assert!(expected.starts_with(&recovered));
        // Sixty-four bytes can reach across a sector boundary into both of the newest two appends.
        assert!(recovered.len() + 2 >= expected.len());
    }
});
